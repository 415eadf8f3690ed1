//! Disks that stop answering, and files that are away for a while.

use rustix::io::Errno;

use super::*;

/// Two disks, and a flow on each.
fn start() -> (Host, [MemoryDisk; 2], [Flow; 2]) {
    let disks = [MemoryDisk::default(), MemoryDisk::default()];
    let mut host = Host::on_all(&disks, Options::default()).unwrap();
    let flows = [0, 1].map(|at| {
        // The other looks full.
        disks[1 - at].state().capacity = Some(4 << 20);
        host.store.free_bytes();
        host.set("measured", None);
        let flow = Flow::new(1, at as u32, 5_000);
        host.save(flow);
        disks[1 - at].state().capacity = None;
        flow
    });
    host.store.close();
    let host = Host::on_all(&disks, Options::default()).unwrap();
    (host, disks, flows)
}

fn is_damaged(host: &Host, flow: Flow) -> bool {
    matches!(host.read(flow, 0..1), Err(ReadError::Damaged { .. }))
}

#[test]
fn a_disk_that_hangs_holds_no_caller_and_counts_again_once_it_answers() {
    let (mut host, disks, flows) = start();
    disks[0].state().hangs = true;
    assert_eq!(host.store.stats().disks[0].fault, None);
    assert!(is_damaged(&host, flows[0]));
    assert!(host.store.reader().is_stalled());
    let stalled_at = std::time::Instant::now();
    eventually("it is named", || {
        host.store.stats().disks[0].fault.is_some()
    });
    assert!(stalled_at.elapsed().as_secs() < 2);
    host.assert_holds(flows[1]);
    host.save(Flow::new(2, 0, 10));
    disks[0].hold_syncs(None);
    eventually("it works", || host.store.stats().disks[0].fault.is_none());
    host.assert_holds(flows[0]);
}

#[test]
fn a_disk_whose_journal_hangs_is_named_and_can_still_be_read() {
    let (mut host, disks, flows) = start();
    disks[0].hold_syncs(Some("journal"));
    host.set("key", None);
    host.wait(|host| {
        host.notices
            .iter()
            .any(|it| it.contains("stopped answering"))
    });
    host.assert_holds(flows[0]);
    assert_eq!(host.store.close().len(), 1);
    disks[0].hold_syncs(None);
}

#[test]
fn a_start_goes_on_without_a_disk_that_hangs_and_takes_it_up_later() {
    let (host, disks, flows) = start();
    drop(host);
    disks[0].state().hangs = true;
    let mut host = Host::on_all(&disks, Options::default()).unwrap();
    host.assert_holds(flows[1]);
    host.set("key", None);
    assert_eq!(host.lost, [flows[0].key]);
    assert!(host.store.reader().is_stalled());
    disks[0].hold_syncs(None);
    host.wait(|host| host.notices.iter().any(|it| it.contains("works again")));
    host.assert_holds(flows[0]);
    eventually("no loss is doubted", || !host.store.reader().is_stalled());
}

#[test]
fn a_disk_whose_reads_take_longer_than_the_patience_can_be_read() {
    let (host, disks, flows) = start();
    disks[0].state().read_time = Duration::from_secs(12);
    eventually("it is read", || host.read(flows[0], 0..1).is_ok());
}

#[test]
fn a_copy_on_a_disk_that_is_offline_is_to_be_fetched_again() {
    for (errno, is_gone) in [(Errno::NODEV, true), (Errno::MFILE, false)] {
        // Only a store's first read meets the error, since the disk is then taken out of use.
        let (host, disks, flows) = start();
        disks[0].state().errno = Some(errno);
        disks[0].state().dead = true;
        assert_eq!(is_damaged(&host, flows[0]), is_gone, "{errno}");
    }
}

#[test]
fn a_segment_that_is_put_back_is_read_and_in_time_freed() {
    let (host, disks, flows) = start();
    drop(host);
    let is_segment = |name: &String, _: &mut usize| name.starts_with("segment-0");
    let away = Vec::from_iter(disks[0].state().names.extract_if(.., is_segment));
    let mut host = Host::on_all(&disks, Options::default()).unwrap();
    assert!(is_damaged(&host, flows[0]));
    disks[0].state().names.extend(away);
    host.assert_holds(flows[0]);
    host.wait(|host| host.notices.iter().any(|it| it.contains("works again")));
    host.store.discard(flows[0].key.ticket);
    host.store.commit();
    eventually("it is removed", || disks[0].files().len() == 2);
}

#[test]
fn a_disk_that_hangs_is_replaced_and_its_late_jobs_do_no_harm() {
    let run = |count: usize| {
        let disks = Vec::from_iter((0..count).map(|_| MemoryDisk::default()));
        let mut host = Host::on_all(&disks, Options::default()).unwrap();
        host.set("first", Some(b""));
        disks[0].hold_syncs(Some(""));
        let flows = Vec::from_iter((1..40).map(|coflow| Flow::new(coflow, 0, 5_000)));
        flows.iter().for_each(|flow| host.append(*flow, 0..5_000));
        host.store.persist(b"second".into(), Some(vec![]), None);
        host.wait(|host| host.notices.iter().any(|it| it.contains("stopped")));
        let mut state = disks[0].state();
        (state.holds_left, state.mounted) = (Some(0), Some(Default::default()));
        drop(state);
        host.wait(|host| host.notices.iter().any(|it| it.contains("works again")));
        host.wait_for_pieces();
        assert_eq!(host.store.stats().disks[0].fault, None);

        let failures = host.store.stats().failures;
        disks[0].hold_syncs(None);
        eventually("the old calls end", || disks[0].state().holding == 0);
        host.set("third", Some(b""));
        assert_eq!(host.store.stats().failures, failures);
        assert_eq!(host.store.close(), [""; 0]);
        let host = Host::on_all(&disks, Options::default()).unwrap();
        flows.iter().for_each(|flow| host.assert_holds(*flow));
        drop(host);
        assert_eq!(
            Host::on(&disks[0], Options::default()).found.records.len(),
            3
        );
    };
    std::thread::scope(|scope| (1..=2).for_each(|count| _ = scope.spawn(move || run(count))));
}
