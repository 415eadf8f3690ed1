//! A host's key starts on a second machine, at another address, while the first is only paused.

use tagflow_protocol::control::membership::Change;
use tagflow_protocol::request::{Call, Code, Verdict};
use tagflow_protocol::{Host, HostId, SECOND};

use crate::cluster::*;
use crate::membership::await_handovers;
use crate::moves::{admit, ask, isolate};

/// Starts the second machine with an empty disk, and returns the first.
fn supplant(cluster: &mut Cluster, host: HostId) -> (Host, Disk) {
    let first = cluster.hosts.remove(&host).unwrap();
    let disk = cluster.disks[&host].clone();
    cluster.elsewhere.push(host);
    cluster.replace(host);
    (first, disk)
}

fn record(cluster: &mut Cluster, host: HostId) {
    let machine = cluster.machine(host);
    cluster.propose(Change::Update { host, machine });
}

#[test]
fn the_two_never_both_make_a_quorum() {
    for is_recorded in [false, true] {
        let mut cluster = Cluster::new(3);
        let ids = admit(&mut cluster, 2);
        let (first, disk) = supplant(&mut cluster, 2);
        cluster.sleep(10 * SECOND);
        if is_recorded {
            record(&mut cluster, 2);
            await_handovers(&mut cluster);
        }
        isolate(&mut cluster, &[0]);
        let cancelled = ask(&mut cluster, 1, &ids, Call::Cancel);
        cluster.kill(2);
        cluster.network.cuts.clear();
        isolate(&mut cluster, &[1]);
        cluster.hosts.insert(2, first);
        cluster.disks.insert(2, disk);
        ask(&mut cluster, 2, &ids, Call::Seal);
        let sealed = ask(&mut cluster, 2, &ids, Call::Wait);
        for answers in cancelled.into_iter().zip(sealed) {
            match answers {
                (Ok(Some(Verdict::Failed(_))), Err(Code::Unavailable)) if is_recorded => {}
                (Err(Code::Unavailable), Ok(Some(Verdict::Complete))) if !is_recorded => {}
                other => panic!("{other:?}"),
            }
        }
    }
}

#[test]
fn a_quorum_of_second_machines_waits_for_an_operator_also_after_a_restart() {
    let mut cluster = Cluster::new(3);
    let ids = admit(&mut cluster, 0);
    for host in [1, 2] {
        supplant(&mut cluster, host);
    }
    for restarted in [1, 2] {
        let answers = ask(&mut cluster, 0, &ids, Call::Status);
        assert_eq!(answers, vec![Err(Code::Unavailable); 8]);
        cluster.boot(restarted);
    }
    for host in [1, 2] {
        cluster.on(host, |it, now| it.handle_restore_accepted(now));
    }
    for host in [1, 2] {
        record(&mut cluster, host);
    }
    await_handovers(&mut cluster);
    cluster.kill(0);
    assert_eq!(ask(&mut cluster, 1, &ids, Call::Status), vec![Ok(None); 8]);
}

#[test]
fn hosts_take_their_disks_to_new_addresses_in_turn_beside_a_dead_one() {
    let mut cluster = Cluster::new(6);
    let ids = admit(&mut cluster, 1);
    cluster.kill(0);
    for host in 1..6 {
        cluster.elsewhere.push(host);
        cluster.boot(host);
        record(&mut cluster, host);
        await_handovers(&mut cluster);
    }
    cluster.kill(5);
    assert_eq!(ask(&mut cluster, 1, &ids, Call::Status), vec![Ok(None); 8]);
}
