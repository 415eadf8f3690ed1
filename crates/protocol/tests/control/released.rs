//! Released coflows answer as they did for the whole retention time, though their records lie in pages.

use tagflow_protocol::control::Config;
use tagflow_protocol::request::{Call, Code, Response, Status};
use tagflow_protocol::{CoflowId, HostId, SECOND};

use crate::cluster::*;

/// One every 10 s, of which some complete and some are cut short.
fn release(cluster: &mut Cluster, count: usize) -> Vec<(CoflowId, Status)> {
    let one = |n: usize| {
        cluster.caller.label = format!("stage {}", n % 7);
        let id = cluster.submit(0, shuffle(&[1], &[2]));
        if !n.is_multiple_of(3) {
            cluster.ok(0, id, Call::Wait);
        }
        let status = cluster.ok(0, id, Call::Release);
        cluster.sleep(10 * SECOND);
        (id, status)
    };
    (0..count).map(one).collect()
}

/// The host answers by itself.
fn assert_kept(cluster: &mut Cluster, host: HostId, all: &[(CoflowId, Status)]) {
    (cluster.network.cuts).extend((0..9).map(|other| (host, other)));
    for (id, status) in all {
        assert_eq!(cluster.ok(host, *id, Call::Status), *status);
        assert_eq!(cluster.ok(host, *id, whole(shuffle(&[1], &[2]))), *status);
        assert_eq!(cluster.refusal(host, *id, open()).code, Code::Conflict);
    }
    cluster.network.cuts.clear();
}

fn cut_power(cluster: &mut Cluster) {
    (0..3).for_each(|host| cluster.kill(host));
    (0..3).for_each(|host| cluster.boot(host));
}

#[test]
fn they_outlast_a_power_cut_an_empty_disk_and_a_move() {
    let mut cluster = Cluster::new(3);
    let all = release(&mut cluster, 100);
    cut_power(&mut cluster);
    assert_kept(&mut cluster, 0, &all);
    cluster.sleep(10 * SECOND);
    cluster.replace(1);
    cluster.sleep(10 * SECOND);
    assert_kept(&mut cluster, 1, &all);
    cluster.join(3, true);
    cluster.boot(3);
    cluster.sleep(120 * SECOND);
    assert_kept(&mut cluster, 3, &all);
}

#[test]
fn a_crash_at_any_write_of_a_page_loses_none() {
    for writes in 0..45 {
        let mut cluster = Cluster::new(3);
        let all = release(&mut cluster, 31);
        let id = cluster.submit(0, shuffle(&[0], &[2]));
        cluster.ok(0, id, Call::Wait);
        cluster.writes_left.insert(1, writes);
        cluster.ok(0, id, Call::Release);
        cluster.sleep(SECOND);
        (0..3).for_each(|host| cluster.kill(host));
        cluster.writes_left.clear();
        cluster.boot(1);
        assert_kept(&mut cluster, 1, &all);
        assert_eq!(cluster.total(|stats| stats.coflows_kept), 32);
    }
}

#[test]
fn each_expires_at_its_own_time_and_leaves_no_page() {
    let mut cluster = Cluster::new(3);
    let (began, all) = (cluster.now, release(&mut cluster, 100));
    let records = cluster.disks[&0].records.len();
    for gone in [10, 32, 45, 98, 100] {
        cluster.sleep(began + (3_595 + 10 * gone as u64) * SECOND - cluster.now);
        assert_kept(&mut cluster, 0, &all[gone..]);
        cluster.kill(1);
        cluster.boot(1);
        for (id, _) in &all[..gone] {
            assert_eq!(cluster.refusal(0, *id, open()).code, Code::Expired);
        }
    }
    cluster.sleep(600 * SECOND);
    assert_eq!(cluster.total(|stats| stats.coflows_kept), 0);
    // Three pages and four loose records have made way for a page of tombstones.
    assert_eq!(cluster.disks[&0].records.len(), records - 6);
}

#[test]
fn records_with_long_labels_count_for_more() {
    let limits = Config {
        max_records: 200,
        ..Config::default()
    };
    let (mut cluster, mut rng) = (Cluster::with(1, limits), fastrand::Rng::with_seed(1));
    let is_refused = |_| {
        cluster.caller.label = (0..200).map(|_| rng.alphanumeric()).collect();
        let id = cluster.id();
        let answer = cluster.call(0, id, open());
        cluster.call(0, id, Call::Release);
        matches!(answer, Response::Error(error) if error.code == Code::Overloaded)
    };
    let taken = (0..200).position(is_refused);
    assert!(taken.is_some_and(|taken| taken <= 64), "{taken:?}");
}
