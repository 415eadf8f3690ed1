//! A crash, and then a start without a disk whose latest frames no other disk has heard of.

use super::*;

fn open(disks: &[MemoryDisk]) -> Host {
    Host::on_all(disks, Options::default()).unwrap()
}

/// Saves a piece on one of two disks, by making the other look full.
fn save_on(host: &mut Host, disks: &[MemoryDisk], disk: usize, flow: Flow, range: Range<u64>) {
    disks[disk].state().capacity = None;
    disks[1 - disk].state().capacity = Some(4 << 20);
    host.store.free_bytes();
    host.set("measured", None);
    let before = host.store.stats().disks[disk].bytes_written;
    host.append(flow, range);
    host.wait_for_pieces();
    assert!(host.store.stats().disks[disk].bytes_written > before);
    disks[1 - disk].state().capacity = None;
}

/// Two disks. The second's journal lacks all that `work` did, as if that took under a second.
fn crash_after(work: impl FnOnce(&mut Host, &[MemoryDisk])) -> Vec<MemoryDisk> {
    crash_between(|_, _| (), work)
}

/// The same, but both journals know what was done `before`.
fn crash_between(
    before: impl FnOnce(&mut Host, &[MemoryDisk]),
    work: impl FnOnce(&mut Host, &[MemoryDisk]),
) -> Vec<MemoryDisk> {
    let disks = vec![MemoryDisk::default(), MemoryDisk::default()];
    let mut host = open(&disks);
    save_on(&mut host, &disks, 0, Flow::new(9, 0, 10), 0..10);
    before(&mut host, &disks);
    await_journals(&mut host, &disks);
    crash_lagging(host, &disks[1..], |host| work(host, &disks));
    disks
}

fn await_journals(host: &mut Host, disks: &[MemoryDisk]) {
    let mark = fastrand::u128(..).to_le_bytes();
    host.set("key", Some(&mark));
    eventually("both have the journal", || {
        disks.iter().all(|disk| disk.holds(&mark))
    });
}

/// The journals of `disks` lack all that `work` did.
fn crash_lagging(mut host: Host, disks: &[MemoryDisk], work: impl FnOnce(&mut Host)) {
    let files = disks
        .iter()
        .flat_map(|disk| disk.journals().into_iter().map(move |name| (disk, name)));
    let journals = Vec::from_iter(files.map(|(disk, name)| (disk, disk.contents(&name), name)));
    work(&mut host);
    drop(host);
    for (disk, before, name) in journals {
        disk.edit(&name, |bytes| *bytes = before);
    }
}

/// Runs on the second disk until its journal is the later, and has frames of its own.
fn run_without_the_first(disks: &[MemoryDisk], work: impl FnOnce(&mut Host)) -> Host {
    disks[0].state().dead = true;
    let mut host = open(disks);
    (0..5).for_each(|index| host.save(Flow::new(8, index, 10)));
    work(&mut host);
    host.set("key", None);
    disks[0].state().dead = false;
    host
}

#[test]
fn what_a_missing_disk_saved_last_is_found_when_it_returns() {
    let (alone, spread) = (Flow::new(1, 0, 30_000), Flow::new(1, 1, 30_000));
    let disks = crash_after(|host, disks| {
        save_on(host, disks, 0, alone, 0..30_000);
        save_on(host, disks, 0, spread, 0..10_000);
        save_on(host, disks, 1, spread, 10_000..30_000);
    });
    for _ in 0..2 {
        let host = run_without_the_first(&disks, |_| ());
        assert_eq!(host.durable_at_boot(alone), None);
    }
    for _ in 0..2 {
        let mut host = open(&disks);
        for flow in [alone, spread] {
            assert_one_whole_copy(&host, flow);
        }
        host.set("key", None);
    }
}

#[test]
fn a_disk_that_returns_to_a_running_store_keeps_them_for_the_next_start() {
    let flow = Flow::new(1, 0, 30_000);
    let disks = crash_after(|host, disks| save_on(host, disks, 0, flow, 0..30_000));
    let mut host = run_without_the_first(&disks, |_| ());
    host.wait(|host| host.notices.iter().any(|n| n.contains("works again")));
    // This leaves nothing in the segment that the store knew of.
    host.store.discard(Flow::new(9, 0, 0).key.ticket);
    host.save(Flow::new(7, 0, 10));
    host.store.discard(Flow::new(7, 0, 0).key.ticket);
    host.store.discard(Flow::new(8, 0, 0).key.ticket);
    host.store.commit();
    eventually("the other segments are removed", || {
        disks[1].files().len() == 2
    });
    drop(host);
    assert_one_whole_copy(&open(&disks), flow);
}

/// The whole copies of a flow that the store has told of, under any number.
fn whole_copies(host: &Host, flow: Flow) -> Vec<Flow> {
    let found = (host.found.flows.iter()).filter(|it| it.key.with_copy(0) == flow.key);
    let whole = found.filter(|it| it.whole().is_some());
    Vec::from_iter(whole.map(|it| Flow {
        key: it.key,
        meta: it.meta,
    }))
}

/// Three whole flows, whose starts the second disk's journal has on the first disk, has on its own,
/// and lacks. With the first missing, each is begun again in another version, as the owner would.
fn begin_refetches() -> (Host, Vec<MemoryDisk>, [Flow; 3]) {
    let flows = [0, 1, 2].map(|index| Flow::new(1, index, 30_000));
    let disks = crash_between(
        |host, disks| (0..2).for_each(|n| save_on(host, disks, n, flows[n], 0..10_000)),
        |host, disks| {
            (0..2).for_each(|n| save_on(host, disks, 0, flows[n], 10_000..30_000));
            await_journals(host, disks);
            save_on(host, disks, 0, flows[2], 0..30_000);
        },
    );
    let host = run_without_the_first(&disks, |host| {
        let durable = flows.map(|flow| host.durable_at_boot(flow));
        assert_eq!(durable, [Some(0), Some(10_000), None]);
        let own = host.found.flows.iter().filter(|it| !it.key.is_spare());
        assert_eq!(own.count(), 3);
        host.store.discard_flow(flows[1].key);
        for mut flow in flows {
            flow.meta.stamp = Stamp::Doubted(77);
            host.append(flow, 0..5_000);
        }
        host.wait_for_pieces();
    });
    (host, disks, flows)
}

fn assert_one_whole_copy(host: &Host, flow: Flow) {
    let copies = whole_copies(host, flow);
    assert_eq!(Vec::from_iter(copies.iter().map(|it| it.meta)), [flow.meta]);
    host.assert_holds(copies[0]);
}

#[test]
fn a_refetch_that_never_ends_costs_none_of_the_flows_that_a_missing_disk_completes() {
    let (host, disks, flows) = begin_refetches();
    drop(host);
    drop(run_without_the_first(&disks, |_| ()));
    for _ in 0..2 {
        let mut host = open(&disks);
        (flows.into_iter()).for_each(|flow| assert_one_whole_copy(&host, flow));
        host.set("key", None);
    }
    let host = open(&disks);
    for coflow in [1, 8, 9] {
        host.store.discard(Flow::new(coflow, 0, 0).key.ticket);
    }
    host.store.commit();
    eventually("all is freed", || host.store.stats().disk_bytes == 0);
}

#[test]
fn a_disk_that_returns_to_a_running_store_completes_them_at_once() {
    let (mut host, disks, flows) = begin_refetches();
    host.wait(|host| host.notices.iter().any(|n| n.contains("works again")));
    (flows.into_iter()).for_each(|flow| assert_one_whole_copy(&host, flow));
    host.store
        .discard_flow(whole_copies(&host, flows[0])[0].key);
    host.set("key", None);
    drop(host);
    let host = open(&disks);
    assert_eq!(whole_copies(&host, flows[0]), []);
    (flows[1..].iter()).for_each(|&flow| assert_one_whole_copy(&host, flow));
}

#[test]
fn a_replacement_that_was_sent_in_doubt_does_not_displace_what_a_missing_disk_saved() {
    let old = Flow::new(1, 0, 30_000);
    let disks = crash_after(|host, disks| save_on(host, disks, 0, old, 0..30_000));
    let mut new = old;
    new.meta.stamp = Stamp::Doubted(77);
    drop(run_without_the_first(&disks, |host| host.save(new)));
    let host = open(&disks);
    let copies = whole_copies(&host, old);
    assert_eq!(
        Vec::from_iter(copies.iter().map(|it| it.meta)),
        [new.meta, old.meta]
    );
    copies.into_iter().for_each(|copy| host.assert_holds(copy));
}

/// Neither proves anything of bytes that the owner never saw, so those return as spares.
#[test]
fn a_disk_that_returns_brings_nothing_back_under_a_key_that_was_discarded_or_written_again() {
    let [discarded, replaced] = [0, 1].map(|index| Flow::new(1, index, 30_000));
    let disks = crash_after(|host, disks| {
        save_on(host, disks, 0, discarded, 0..30_000);
        save_on(host, disks, 0, replaced, 0..30_000);
    });
    let mut newer = replaced;
    newer.meta.stamp = Stamp::Quiet(77);
    drop(run_without_the_first(&disks, |host| {
        host.store.discard_flow(discarded.key);
        host.save(newer);
    }));
    drop(run_without_the_first(&disks, |_| ()));
    let host = open(&disks);
    assert_eq!(host.durable_at_boot(discarded), None);
    assert_one_whole_copy(&host, discarded);
    assert!(whole_copies(&host, discarded)[0].key.is_spare());
    let key = replaced.key.with_copy(FlowKey::FIRST_SPARE);
    assert_eq!(
        whole_copies(&host, replaced),
        [newer, Flow { key, ..replaced }]
    );
    host.assert_holds(newer);
}

/// Otherwise a start from the other copy would look for moved bytes where they no longer are.
#[test]
fn space_is_freed_only_once_every_working_journal_knows_that_it_may_be() {
    let disks = vec![MemoryDisk::default(), MemoryDisk::default()];
    let mut host = open(&disks);
    for round in 0..3 {
        let flow = Flow::new(round, 0, 30_000);
        save_on(&mut host, &disks, 0, flow, 0..30_000);
        let witness = [b'a' + round as u8; 20];
        host.store.persist("key".into(), Some(witness.into()), None);
        host.store.discard(flow.key.ticket);
        host.store.commit();
        eventually("it is removed", || disks[0].files().len() == 2);
        assert!(disks.iter().all(|disk| disk.holds(&witness)));
    }
    let flow = Flow::new(5, 0, 30_000);
    save_on(&mut host, &disks, 0, flow, 0..30_000);
    disks[1].hold_syncs(Some("journal"));
    host.store.discard(flow.key.ticket);
    host.store.commit();
    eventually("a hung disk holds up nothing", || {
        disks[0].files().len() == 2
    });
    disks[1].hold_syncs(None);
}

/// A flow of which the first disk had bytes 20,000 to 50,000, and has died.
fn with_a_dead_disk(flow: Flow) -> (Host, Vec<MemoryDisk>) {
    let disks = vec![MemoryDisk::default(), MemoryDisk::default()];
    let mut host = open(&disks);
    for (disk, range) in [(1, 0..20_000), (0, 20_000..50_000), (1, 50_000..900_000)] {
        save_on(&mut host, &disks, disk, flow, range);
    }
    disks[0].state().dead = true;
    host.set("key", None);
    host.wait(|host| host.lost == [flow.key]);
    (host, disks)
}

#[test]
fn a_replacement_takes_what_the_other_disks_have_and_keeps_it_when_the_old_copy_goes() {
    let old = Flow::new(1, 0, 900_000);
    let digest = tagflow_store::digest::of(&old.bytes(0..900_000));
    for stamp in [old.meta.stamp, Stamp::Proven(digest)] {
        let (mut host, disks) = with_a_dead_disk(old);
        let (key, meta) = (old.key.with_copy(1), FlowMeta { stamp, ..old.meta });
        let append = |host: &mut Host, range: Range<u64>| {
            host.appended_bytes += range.end - range.start;
            (host.store).append(Flow { key, meta }.piece(range.clone()), &old.bytes(range));
            host.wait_for_pieces();
        };
        append(&mut host, 0..7_000);
        host.wait(|host| !host.salvaged.is_empty());
        assert_eq!(host.salvaged, [0..20_000, 50_000..900_000]);
        append(&mut host, 20_000..50_000);
        assert_eq!(host.store.reader().reread(key).unwrap().digest, digest);
        drop(host);

        // A start frees what nothing points at, at once.
        let mut host = open(&disks);
        host.store.discard_flow(old.key);
        host.set("key", None);
        drop(host);
        let mut host = open(&disks);
        (0..2).for_each(|_| host.set("key", None));
        host.assert_holds(Flow { key, ..old });
        assert!(host.store.stats().disk_bytes > 900_000);
        host.store.discard(key.ticket);
        host.store.commit();
        eventually("all is freed", || host.store.stats().disk_bytes == 0);
    }
}

#[test]
fn a_replacement_takes_nothing_from_a_copy_that_may_differ_or_has_already_given() {
    let old = Flow::new(1, 0, 900_000);
    let (other, doubted) = (Stamp::Quiet(77), Stamp::Doubted(old.opening()));
    for stamp in [other, doubted, Stamp::Proven(1.into()), old.meta.stamp] {
        let (mut host, _disks) = with_a_dead_disk(old);
        let (key, meta) = (old.key.with_copy(1), FlowMeta { stamp, ..old.meta });
        if stamp == old.meta.stamp {
            host.append(Flow { key, meta }, 0..7_000);
            host.wait(|host| !host.salvaged.is_empty());
            host.store.discard_flow(key);
        }
        host.append(Flow { key, meta }, 0..7_000);
        host.wait_for_pieces();
        assert!(host.read(Flow { key, meta }, 60_000..70_000).is_err());
    }
}

/// A start from a journal that lacked the discard would join the two versions.
#[test]
fn bytes_that_follow_a_discard_of_their_flow_wait_until_every_journal_has_it() {
    let disks = vec![MemoryDisk::default(), MemoryDisk::default()];
    let (mut host, flow) = (open(&disks), Flow::new(1, 0, 30_000));
    save_on(&mut host, &disks, 1, flow, 0..10_000);
    // This keeps the segment in use, and so nothing else hurries the second journal.
    save_on(&mut host, &disks, 1, Flow::new(2, 0, 10), 0..10);
    let witness = [b'w'; 20];
    host.store.persist("key".into(), Some(witness.into()), None);
    host.store.discard_flow(flow.key);
    host.save(flow);
    assert!(disks.iter().all(|disk| disk.holds(&witness)));
}

#[test]
fn disks_that_take_turns_lose_none_of_each_others_flows() {
    let disks = vec![MemoryDisk::default(), MemoryDisk::default()];
    let flows = [0, 1].map(|index| Flow::new(1, index, 30_000));
    let mut host = open(&disks);
    await_journals(&mut host, &disks);
    drop(host);
    for (disk, flow) in disks.iter().zip(flows) {
        disk.state().dead = true;
        let mut host = open(&disks);
        // A hole at the start of its segment leaves the flow to the journal alone.
        host.save(Flow::new(2, 0, 300_000));
        host.save(flow);
        host.store.discard(Flow::new(2, 0, 0).key.ticket);
        host.set("key", None);
        drop(host);
        let mut host = open(&disks);
        host.set("key", None);
        eventually("it is punched", || host.store.stats().disk_bytes < 100_000);
        drop(host);
        disk.state().dead = false;
    }
    let host = open(&disks);
    (flows.into_iter()).for_each(|flow| assert_one_whole_copy(&host, flow));
}

#[test]
fn bytes_on_a_disk_that_is_gone_do_not_hide_those_that_were_sent_again() {
    for restarts in [true, false] {
        let mut disks = vec![MemoryDisk::default(), MemoryDisk::default()];
        let (mut host, flow) = (open(&disks), Flow::new(1, 0, 30_000));
        save_on(&mut host, &disks, 0, flow, 0..10_000);
        await_journals(&mut host, &disks);
        drop(host);
        disks[0] = MemoryDisk::default();
        crash_lagging(open(&disks), &disks, |host| {
            save_on(host, &disks, 1, flow, 0..10_000);
            save_on(host, &disks, 0, flow, 10_000..30_000);
        });
        let mut host = run_without_the_first(&disks, |_| ());
        if restarts {
            drop(host);
            host = open(&disks);
        } else {
            host.wait(|host| host.notices.iter().any(|n| n.contains("works again")));
        }
        let read = |copy| host.read(copy, 0..30_000).ok();
        let copies = Vec::from_iter(whole_copies(&host, flow).into_iter().filter_map(read));
        assert!(copies == [flow.bytes(0..30_000)]);
    }
}

#[test]
fn a_release_that_only_a_returned_disk_knows_is_kept() {
    let (key, page) = ("release", b"a page of tombstones".to_vec());
    let has_it = |host: &Host| host.found.records.iter().any(|it| it.1 == page);
    let disks = [MemoryDisk::default(), MemoryDisk::default()];
    let start = |disks: &[MemoryDisk]| Host::on_all(disks, merging()).unwrap();
    start(&disks).store.close();
    let host = start(&disks[..1]);
    host.store.persist(key.into(), Some(page.clone()), None);
    host.store.close();
    // The other's journal is the later one.
    for _ in 0..2 {
        let mut host = start(&disks[1..]);
        assert!(!has_it(&host));
        host.set("key", Some(b"value"));
        host.store.close();
    }
    for _ in 0..2 {
        let host = start(&disks);
        assert!(has_it(&host));
        host.store.close();
    }
}
