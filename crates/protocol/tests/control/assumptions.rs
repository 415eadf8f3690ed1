//! What goes wrong if an assumption of `docs/guarantees.md` is broken. Each test asserts the promise, and fails there
//! with that assumption's name. No host can tell these cases from sound ones.

use tagflow_protocol::SECOND;
use tagflow_protocol::request::{Call, Code, Verdict};

use crate::behind::declare;
use crate::behind::verdicts_agree_beside_declared_hosts_that_run;
use crate::cluster::*;
use crate::moves::{admit, ask, isolate};
use crate::proof::complete;
use crate::restored::issue;

#[test]
#[should_panic(expected = "assumption A1")]
fn keepers_that_all_go_back_with_no_sign_give_no_second_verdict() {
    let mut cluster = Cluster::new(3);
    let (ids, snapshots) = (admit(&mut cluster, 0), cluster.disks.clone());
    ask(&mut cluster, 0, &ids, Call::Seal);
    let verdicts = ask(&mut cluster, 0, &ids, Call::Wait);
    cluster.disks = snapshots;
    (0..3).for_each(|host| cluster.boot(host));
    let answer = ask(&mut cluster, 0, &ids, Call::Cancel).remove(0);
    assert!(answer.is_err() || answer == verdicts[0], "assumption A1");
}

#[test]
#[should_panic(expected = "assumption A2")]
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
    assert!(answer.is_err() || answer == verdicts[0], "assumption A2");
}

/// Two equal runs give two machines with one memory.
#[test]
#[should_panic(expected = "assumption A2")]
fn a_clone_of_a_keepers_memory_gives_no_second_verdict() {
    let [(mut cluster, ids), (mut twin, _)] = [(); 2].map(|()| {
        let mut cluster = Cluster::new(3);
        let ids = admit(&mut cluster, 0);
        cluster.sleep(SECOND);
        (cluster, ids)
    });
    isolate(&mut cluster, &[0]);
    let verdicts = ask(&mut cluster, 1, &ids[..1], Call::Cancel);
    assert!(matches!(verdicts[0], Ok(Some(Verdict::Failed(_)))));
    cluster.network.cuts.clear();
    isolate(&mut cluster, &[1]);
    cluster.kill(2);
    cluster.disks.insert(2, twin.disks[&2].clone());
    cluster.hosts.insert(2, twin.hosts.remove(&2).unwrap());
    cluster.on(2, |host, now| host.handle_timeout(now));
    let answer = ask(&mut cluster, 0, &ids[..1], Call::Seal).remove(0);
    assert!(answer.is_err() || answer == verdicts[0], "assumption A2");
}

/// They have kept copies of their `founder` files.
#[test]
#[should_panic(expected = "assumption A3")]
fn wiped_founders_that_hear_no_sound_voter_give_no_second_verdict() {
    let mut cluster = Cluster::new(3);
    let ids = admit(&mut cluster, 0);
    cluster.sleep(SECOND);
    isolate(&mut cluster, &[2]);
    let verdicts = ask(&mut cluster, 0, &ids, Call::Cancel);
    cluster.unstarted.extend([0, 1]);
    (0..2).for_each(|host| cluster.kill(host));
    (0..2).for_each(|host| cluster.replace(host));
    cluster.sleep(10 * SECOND);
    cluster.network.cuts.clear();
    let answers = ask(&mut cluster, 2, &ids, Call::Seal);
    for (answer, verdict) in answers.into_iter().zip(verdicts) {
        assert!(answer.is_err() || answer == verdict, "assumption A3");
    }
}

#[test]
#[should_panic(expected = "assumption A3")]
fn a_cluster_that_is_founded_again_from_another_list_admits_no_old_id() {
    let mut cluster = Cluster::new(3);
    let id = complete(&mut cluster, 1)[0];
    (0..3).for_each(|host| cluster.kill(host));
    cluster.disks.clear();
    cluster.found(4);
    assert!(
        ask(&mut cluster, 0, &[id], open())[0].is_err(),
        "assumption A3"
    );
}

#[test]
fn a_quorum_that_is_declared_destroyed_and_runs_on_gives_no_second_verdict() {
    for (size, declared) in [(3, 2), (4, 3), (6, 4)] {
        let agree = verdicts_agree_beside_declared_hosts_that_run(size, declared);
        assert!(agree, "{declared} of {size}");
    }
}

/// Host 0 has given up the others a day ago, and they run on.
fn split_cluster() -> Cluster {
    let mut cluster = Cluster::new(3);
    isolate(&mut cluster, &[1, 2]);
    cluster.on(0, |host, now| host.handle_restore_accepted(now));
    assert!(declare(&mut cluster, 0, &[1, 2]));
    cluster.sleep(25 * 3_600 * SECOND);
    cluster
}

#[test]
fn no_issued_id_is_admitted_on_both_sides_of_a_quorum_that_was_given_up_however_late() {
    let mut cluster = split_cluster();
    let ids = [issue(&mut cluster, 0), issue(&mut cluster, 1)];
    cluster.boot(0);
    assert_eq!(
        ask(&mut cluster, 0, &ids, open()),
        [Ok(None), Err(Code::Conflict)]
    );
    assert_eq!(
        ask(&mut cluster, 1, &ids, open()),
        [Err(Code::Conflict), Ok(None)]
    );
}

#[test]
#[should_panic(expected = "assumption A3")]
fn nor_is_a_clients_own_id() {
    let mut cluster = split_cluster();
    let id = cluster.id();
    cluster.ok(0, id, open());
    assert!(
        ask(&mut cluster, 1, &[id], open())[0].is_err(),
        "assumption A3"
    );
}
