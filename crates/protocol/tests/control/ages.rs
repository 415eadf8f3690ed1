//! Ages that lead to a deletion are time that has really passed, and they go on after a restart.

use tagflow_protocol::request::{Call, Code, Response, Selection};
use tagflow_protocol::{CoflowId, HostId, SECOND};

use crate::cluster::*;
use crate::proof::{RETENTION, brisk, complete};

const DAY: i64 = 86_400 * SECOND as i64;

fn age_s(cluster: &mut Cluster, host: HostId, id: CoflowId) -> Option<u64> {
    match cluster.call(host, id, Call::List(Selection::These(vec![id]))) {
        Response::Listed(found) => found.first().map(|listed| listed.age_ms / 1_000),
        other => panic!("{other:?}"),
    }
}

#[test]
fn no_wall_clock_makes_a_coflow_look_old() {
    let mut cluster = Cluster::new(6);
    cluster.clock_jumps.insert(2, -2 * DAY);
    let id = cluster.submit(2, shuffle(&[0], &[1]));
    cluster.clock_jumps = [(1, 2 * DAY)].into();
    cluster.sleep(10 * SECOND + SECOND / 2);
    assert_eq!(
        [0, 1, 2].map(|host| age_s(&mut cluster, host, id)),
        [Some(10); 3]
    );
}

#[test]
fn a_coflows_age_outlasts_restarts_and_takeovers() {
    let mut cluster = Cluster::new(6);
    let id = cluster.submit(2, shuffle(&[0], &[1]));
    for _ in 0..3 {
        cluster.sleep(1_000 * SECOND);
        (0..6).for_each(|host| cluster.boot(host));
    }
    [0, 1, 2].into_iter().for_each(|host| cluster.boot(host));
    cluster.sleep(5 * SECOND);
    let is_right = |age: Option<u64>| age.is_some_and(|age| (2_820..=3_005).contains(&age));
    assert!(is_right(age_s(&mut cluster, 1, id)));
    // Whichever keeper takes over speaks for it, though it is no member.
    (0..2).for_each(|host| cluster.kill(host));
    cluster.sleep(5 * SECOND);
    let ages = Vec::from_iter((2..6).filter_map(|host| age_s(&mut cluster, host, id)));
    assert!(matches!(ages[..], [2_820..=3_010]), "{ages:?}");
}

#[test]
fn released_records_expire_however_often_hosts_restart() {
    // In turn, so that each asks peers that still have the record, or all at once.
    for (at_once, pause) in [(1, RETENTION * 7 / 8), (6, RETENTION / 3)] {
        let mut cluster = brisk(6);
        let id = complete(&mut cluster, 1)[0];
        cluster.ok(0, id, Call::Release);
        let released = cluster.now;
        for hosts in [0, 1, 2, 3, 4, 5].chunks(at_once).cycle().take(6) {
            cluster.sleep(pause);
            hosts.iter().for_each(|&host| cluster.boot(host));
            if cluster.now < released + RETENTION {
                assert_eq!(cluster.total(|stats| stats.coflows_kept), 6);
            }
        }
        cluster.sleep(SECOND);
        assert_eq!(cluster.total(|stats| stats.coflows_kept), 0);
        assert_eq!(cluster.refusal(0, id, Call::Status).code, Code::Expired);
    }
}

#[test]
fn a_keeper_takes_no_record_back_that_it_has_let_expire() {
    let mut cluster = brisk(6);
    let id = complete(&mut cluster, 1)[0];
    cluster.ok(0, id, Call::Release);
    cluster.sleep(RETENTION / 2);
    cluster.replace(1);
    cluster.sleep(RETENTION * 3 / 4);
    cluster.boot(2);
    cluster.sleep(SECOND);
    assert_eq!(cluster.total(|stats| stats.coflows_kept), 1);
}
