//! What a steward says of where a coflow's time went.

use std::ops::Range;

use tagflow_protocol::manifest::Batch;
use tagflow_protocol::request::{Call, Code, Delay, Explanation, Hindrance, Holdup};
use tagflow_protocol::transport::{self, Policy};
use tagflow_protocol::{CoflowId, HostId, SECOND, control};

use crate::cluster::*;
use crate::troubles::half_done;

/// Each flow takes a second of a link.
fn slow_links() -> Cluster {
    let transport = transport::Config::new(Policy::FifoTiers, 4_000_000, 8972);
    let mut cluster = Cluster::starting(12, control::Config::default(), transport);
    cluster.flow_bytes = 4_000_000;
    cluster.sleep(SECOND);
    cluster
}

fn sized(from: &[HostId], to: &[HostId]) -> Batch {
    let mut batch = shuffle(from, to);
    let group = &mut batch.groups[0];
    (group.senders.iter_mut()).for_each(|it| it.bytes = Some(4_000_000 * to.len() as u64));
    (group.receivers.iter_mut()).for_each(|it| it.bytes = Some(4_000_000 * from.len() as u64));
    batch
}

/// Waits for its verdict, which must be explained once.
fn explained(cluster: &mut Cluster, id: CoflowId) -> Explanation {
    let status = cluster.ok(7, id, Call::Wait);
    cluster.ok(7, id, Call::Release);
    let all = Vec::from_iter(cluster.explained.iter().filter(|it| it.id == id));
    assert_eq!(all.len(), 1);
    assert_eq!(
        all[0].duration_micros,
        status.duration_micros.unwrap().get()
    );
    all[0].clone()
}

#[track_caller]
fn assert_delay(it: &Explanation, host: HostId, holdup: Holdup, ms: Range<u32>) {
    let is_it = |it: &&Delay| (it.host, it.cause) == (host, Hindrance::Holdup(holdup));
    let found = it.delays.iter().find(is_it);
    assert!(found.is_some_and(|delay| ms.contains(&delay.ms)), "{it:#?}");
}

#[test]
fn a_coflow_that_nothing_held_up_has_its_time_alone_and_no_delay() {
    let mut cluster = slow_links();
    // The flow within host 3 uses no link.
    let id = cluster.submit(0, sized(&[1, 2, 3], &[3, 4]));
    let it = explained(&mut cluster, id);
    assert_eq!((it.alone_micros, it.bytes), (Some(3_000_000), 24_000_000));
    assert_eq!(
        (it.open_micros, it.failure, &it.delays[..]),
        (None, None, &[][..])
    );
}

#[test]
fn a_coflow_is_behind_another_on_a_downlink_or_an_uplink() {
    let into = [1, 2, 3].map(|n| sized(&[n, n + 3, n + 7], &[11]));
    let out_of = [1, 2, 3].map(|n| sized(&[11], &[n, n + 3, n + 7]));
    for batches in [into, out_of] {
        let mut cluster = slow_links();
        let [first, second, _] = batches.map(|batch| cluster.submit(0, batch));
        let it = explained(&mut cluster, second);
        assert_delay(&it, 11, Holdup::Behind(first), 2_400..3_400);
        assert_eq!(it.delays.len(), 1);
        assert!(it.unknown_micros() < it.duration_micros / 5, "{it:#?}");
        assert_eq!(explained(&mut cluster, first).delays, []);
    }
}

#[test]
fn only_a_few_of_many_that_went_first_are_named() {
    let mut cluster = slow_links();
    let large = cluster.submit(0, sized(&[1, 2, 3, 4, 5, 6, 7, 8], &[11]));
    for _ in 0..6 {
        let small = cluster.submit(0, sized(&[9], &[11]));
        explained(&mut cluster, small);
    }
    let it = explained(&mut cluster, large);
    assert_eq!(it.delays.len(), 4);
    assert_delay(&it, 11, Holdup::BEHIND_OTHERS, 2_000..4_000);
}

#[test]
fn a_late_source_and_a_slow_disk_are_named() {
    let mut cluster = Cluster::new(8);
    let id = half_done(&mut cluster);
    cluster.sleep(5 * SECOND);
    cluster.ok(5, id, Call::Cancel);
    assert_delay(
        &explained(&mut cluster, id),
        2,
        Holdup::LateSource,
        3_700..5_100,
    );

    let mut cluster = slow_links();
    cluster.paces.insert(4, (1_000_000, 0));
    let id = cluster.submit(0, sized(&[1, 2, 3], &[4]));
    assert_delay(
        &explained(&mut cluster, id),
        4,
        Holdup::SlowDisk,
        7_000..12_500,
    );
}

#[test]
fn a_lossy_link_is_charged_no_more_than_the_stage_has_lost() {
    let mut cluster = slow_links();
    cluster.network.loss = 0.03;
    let id = cluster.submit(0, sized(&[1, 2, 3, 5], &[4]));
    let it = explained(&mut cluster, id);
    let lost_ms = (it.duration_micros - it.alone_micros.unwrap()) / 1_000;
    let is_loss = |it: &&Delay| it.cause == Hindrance::Holdup(Holdup::LossyLink);
    let charged = it.delays.iter().find(is_loss).expect("it is named").ms;
    assert!(u64::from(charged) <= lost_ms, "{it:#?}");
}

#[test]
fn a_host_that_was_away_is_not_taken_for_a_lossy_link() {
    let mut cluster = Cluster::new(8);
    let id = cluster.id();
    cluster.ok(0, id, open());
    cluster.kill(4);
    let (number, batch) = (0, shuffle(&[1, 2, 3], &[4]));
    cluster.start(0, id, Call::Add { number, batch });
    cluster.sleep(10 * SECOND);
    cluster.boot(4);
    cluster.sleep(10 * SECOND);
    cluster.ok(0, id, Call::Seal);
    let it = explained(&mut cluster, id);
    assert_delay(&it, 4, Holdup::Silent, 8_500..10_500);
    assert_eq!((it.delays.len(), &it.restarted[..]), (1, &[4][..]));
}

#[test]
fn a_paused_host_says_so_itself_and_counts_once() {
    for seconds in [3, 20] {
        let mut cluster = Cluster::new(8);
        let id = half_done(&mut cluster);
        cluster.sleep(SECOND);
        let paused = cluster.hosts.remove(&3).unwrap();
        cluster.sleep(u64::from(seconds) * SECOND);
        cluster.hosts.insert(3, paused);
        cluster.sleep(5 * SECOND);
        cluster.ok(5, id, Call::Cancel);
        let it = explained(&mut cluster, id);
        assert_delay(
            &it,
            3,
            Holdup::NoAnswer,
            seconds * 1_000 - 100..seconds * 1_000 + 1,
        );
        assert_eq!(it.delays.iter().filter(|it| it.host == 3).count(), 1);
    }
}

#[test]
fn a_failure_is_explained_too() {
    let mut cluster = Cluster::new(8);
    let id = half_done(&mut cluster);
    cluster.sleep(4 * SECOND);
    cluster.ok(5, id, Call::Release);
    let it = explained(&mut cluster, id);
    assert_eq!((it.failure, it.alone_micros), (Some(Code::Released), None));
    assert_delay(&it, 2, Holdup::LateSource, 3_000..4_100);
    let unused = cluster.id();
    cluster.call(5, unused, Call::Release);
    assert_eq!(cluster.explained.len(), 1);
}

#[test]
fn an_open_coflow_sums_its_batches_and_knows_how_long_it_was_open() {
    for is_declared in [true, false] {
        let mut cluster = slow_links();
        let id = cluster.id();
        cluster.ok(0, id, open());
        for (number, from) in [(0, 1), (1, 2)] {
            let mut batch = sized(&[from], &[4]);
            if number == 1 && !is_declared {
                batch.groups[0].senders[0].bytes = None;
                batch.groups[0].receivers[0].bytes = None;
            }
            cluster.ok(0, id, Call::Add { number, batch });
            cluster.sleep(3 * SECOND);
        }
        cluster.ok(0, id, Call::Seal);
        let it = explained(&mut cluster, id);
        assert_eq!(it.alone_micros, Some(2_000_000));
        assert!(it.open_micros >= Some(6_000_000) && it.unknown_micros() < 100_000);
    }
}

#[test]
fn a_keeper_that_takes_over_hears_the_members_totals() {
    let mut cluster = Cluster::new(8);
    let id = half_done(&mut cluster);
    cluster.sleep(5 * SECOND);
    cluster.kill(0);
    cluster.sleep(5 * SECOND);
    cluster.ok(5, id, Call::Cancel);
    let it = explained(&mut cluster, id);
    assert!(it.was_taken_over);
    assert_delay(&it, 2, Holdup::LateSource, 8_000..10_100);
}
