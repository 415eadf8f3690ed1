//! The known issues of hosts and keepers. Each test asserts the promise, and is expected to fail there.

use tagflow_protocol::SECOND;
use tagflow_protocol::request::{Call, Code};

use crate::behind::declare;
use crate::cluster::*;
use crate::moves::{admit, ask, isolate};
use crate::proof::{complete, drop_tombstones, forgetful};

#[test]
#[should_panic(expected = "a known issue")]
fn survivors_of_a_lost_quorum_give_no_verdict_that_it_overruled() {
    let mut cluster = Cluster::new(3);
    let ids = admit(&mut cluster, 0);
    cluster.sleep(SECOND);
    isolate(&mut cluster, &[0]);
    ask(&mut cluster, 0, &ids, Call::Cancel);
    ask(&mut cluster, 1, &ids, Call::Seal);
    let verdicts = ask(&mut cluster, 1, &ids, Call::Wait);
    (1..3).for_each(|host| cluster.kill(host));
    cluster.on(0, |host, now| host.handle_restore_accepted(now));
    assert!(declare(&mut cluster, 0, &[1, 2]));
    for (answer, verdict) in ask(&mut cluster, 0, &ids, Call::Status)
        .into_iter()
        .zip(verdicts)
    {
        assert!(answer.is_err() || answer == verdict, "a known issue");
    }
}

#[test]
#[should_panic(expected = "a known issue")]
fn a_coflow_that_only_a_wiped_quorum_had_is_not_denied() {
    let mut cluster = Cluster::new(3);
    cluster.kill(2);
    let ids = admit(&mut cluster, 0);
    (0..2).for_each(|host| cluster.replace(host));
    cluster.boot(2);
    assert!(
        !ask(&mut cluster, 2, &ids, Call::Status).contains(&Err(Code::NotFound)),
        "a known issue"
    );
}

#[test]
#[should_panic(expected = "a known issue")]
fn a_cluster_that_is_founded_again_from_another_list_admits_no_old_id() {
    let mut cluster = Cluster::new(3);
    let id = complete(&mut cluster, 1)[0];
    (0..3).for_each(|host| cluster.kill(host));
    cluster.disks.clear();
    cluster.found(4);
    assert!(
        ask(&mut cluster, 0, &[id], open())[0].is_err(),
        "a known issue"
    );
}

#[test]
#[should_panic(expected = "a known issue")]
fn keepers_that_all_go_back_with_no_sign_give_no_second_verdict() {
    let mut cluster = Cluster::new(3);
    let (ids, snapshots) = (admit(&mut cluster, 0), cluster.disks.clone());
    ask(&mut cluster, 0, &ids, Call::Seal);
    let verdicts = ask(&mut cluster, 0, &ids, Call::Wait);
    cluster.disks = snapshots;
    (0..3).for_each(|host| cluster.boot(host));
    let answer = ask(&mut cluster, 0, &ids, Call::Cancel).remove(0);
    assert!(answer.is_err() || answer == verdicts[0], "a known issue");
}

#[test]
#[should_panic(expected = "a known issue")]
fn a_resumed_twin_and_a_restored_keeper_of_four_give_no_second_verdict() {
    let mut cluster = Cluster::new(4);
    let ids = admit(&mut cluster, 1);
    cluster.sleep(SECOND);
    let (frozen, old) = (cluster.hosts.remove(&3).unwrap(), cluster.disks.clone());
    cluster.boot(3);
    cluster.sleep(10 * SECOND);
    isolate(&mut cluster, &[0]);
    let verdicts = ask(&mut cluster, 1, &ids, Call::Cancel);
    [1, 3].into_iter().for_each(|host| cluster.kill(host));
    cluster.network.cuts.clear();
    cluster
        .disks
        .extend([2, 3].map(|host| (host, old[&host].clone())));
    cluster.hosts.insert(3, frozen);
    cluster.boot(2);
    let answer = ask(&mut cluster, 0, &ids, Call::Seal).remove(0);
    assert!(answer.is_err() || answer == verdicts[0], "a known issue");
}

#[test]
#[should_panic(expected = "a known issue")]
fn a_live_coflow_that_is_older_than_all_tombstones_is_not_disputed() {
    let mut cluster = forgetful(4);
    let id = complete(&mut cluster, 1)[0];
    drop_tombstones(&mut cluster);
    let records = &mut cluster.disks.get_mut(&2).unwrap().records;
    records.retain(|key, _| !key.windows(16).any(|part| part == id.0));
    (0..4).for_each(|host| cluster.boot(host));
    cluster.sleep(100 * SECOND);
    assert!(
        ask(&mut cluster, 0, &[id], Call::Status)[0].is_ok(),
        "a known issue"
    );
}

#[test]
#[should_panic(expected = "a known issue")]
fn a_released_id_from_days_ahead_is_not_admitted_however_many_there_are() {
    use crate::overload::{HOUR_MS, dated};
    use crate::proof::{TOMBSTONES, bury};
    let mut cluster = forgetful(3);
    bury(&mut cluster, TOMBSTONES, 9_000 * HOUR_MS);
    let (id, made) = (dated(&mut cluster, 48 * HOUR_MS), cluster.now);
    cluster.call(0, id, Call::Release);
    bury(&mut cluster, 9, 0);
    let lead = 48 * 3_600 * SECOND + made - cluster.now;
    cluster.clock_jumps = (0..3).map(|host| (host, lead as i64)).collect();
    assert!(
        ask(&mut cluster, 0, &[id], open())[0].is_err(),
        "a known issue"
    );
}
