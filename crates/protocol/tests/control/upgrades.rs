//! Hosts of this release among hosts that play the next, which add to all that they send and store.

use tagflow_protocol::control::check_boot;
use tagflow_protocol::request::{Call, Verdict};
use tagflow_protocol::{HostId, SECOND};

use crate::cluster::*;

const ADDED: &[u8] = b"from the next version";

fn restart_as(cluster: &mut Cluster, host: HostId, next: bool) {
    let records = Vec::from_iter(cluster.disks[&host].records.clone());
    check_boot(&records).unwrap();
    cluster.transport.as_next_version = next;
    cluster.boot(host);
    cluster.sleep(SECOND);
}

#[test]
fn coflows_outlast_a_roll_out_and_its_rollback() {
    let mut cluster = Cluster::new(6);
    let mut ids = Vec::new();
    for next in [true, false] {
        for host in 0..6 {
            // One is under way through the restart, and one is admitted by the host that restarted.
            let (id, batch) = (cluster.id(), shuffle(&[0, 1, 2], &[3, 4, 5]));
            cluster.ok(host, id, open());
            cluster.ok(host, id, Call::Add { number: 0, batch });
            restart_as(&mut cluster, host, next);
            cluster.ok(5 - host, id, Call::Seal);
            ids.extend([id, cluster.submit(host, shuffle(&[3, 4, 5], &[0, 1, 2]))]);
            for &id in &ids {
                let verdict = cluster.ok(host, id, Call::Wait).verdict;
                assert_eq!(verdict, Some(Verdict::Complete));
            }
            cluster.ok(host, ids[ids.len() / 2], Call::Release);
        }
    }
}

#[test]
fn older_keepers_and_stewards_keep_what_was_added_to_a_record() {
    let mut cluster = Cluster::new(6);
    restart_as(&mut cluster, 0, true);
    let id = cluster.id();
    cluster.ok(0, id, open());
    cluster.kill(0);
    restart_as(&mut cluster, 1, false);
    cluster.ok(1, id, Call::Seal);
    assert!(cluster.ok(2, id, Call::Release).released);
    cluster.sleep(SECOND);
    for host in 1..6 {
        let records = cluster.disks[&host].records.iter();
        let mut own = records.filter(|(key, _)| key.ends_with(&id.0));
        let (_, last) = own.next().unwrap();
        assert!(last.windows(ADDED.len()).any(|bytes| bytes == ADDED));
        assert!(own.next().is_none());
    }
}

#[test]
fn both_ends_hear_of_a_message_of_an_unknown_kind() {
    let mut cluster = Cluster::new(2);
    // Each is the host that says so, its peer, and whether it sent the message.
    for (next, reports) in [(false, vec![]), (true, vec![(0, 1, true), (1, 0, false)])] {
        restart_as(&mut cluster, 0, next);
        let id = cluster.submit(0, shuffle(&[0], &[1]));
        cluster.ok(0, id, Call::Release);
        cluster.sleep(SECOND);
        assert_eq!(Vec::from_iter(cluster.unknown.clone()), reports);
    }
}
