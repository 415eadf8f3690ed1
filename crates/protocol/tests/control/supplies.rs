//! A holder that sends its saved flows to another.

use tagflow_protocol::control::Config;
use tagflow_protocol::request::{Call, Verdict};
use tagflow_protocol::{CoflowId, HostId, MILLISECOND, SECOND};

use crate::cluster::*;
use crate::holders::{second, set_capacities};
use crate::moves::isolate;

fn add(number: u32) -> Call {
    let batch = shuffle(&[0, 1], &[2]);
    Call::Add { number, batch }
}

/// Host 5 is the steward. Returns the coflow, and the host of its second copy.
fn copied_and_open(cluster: &mut Cluster) -> (CoflowId, HostId) {
    cluster.caller.spare_copies = 1;
    let id = cluster.id();
    cluster.ok(5, id, open());
    cluster.ok(5, id, add(0));
    cluster.sleep(SECOND);
    (id, second(cluster))
}

#[test]
fn a_former_stewards_late_order_hides_no_cut_from_the_next() {
    let mut cluster = Cluster::new(8);
    set_capacities(&mut cluster, [0, 1, 5], 0);
    let (id, second) = copied_and_open(&mut cluster);
    (cluster.network.cuts).extend([(2, second), (second, 2), (5, 2)]);
    cluster.start(5, id, add(1));
    cluster.sleep(20 * MILLISECOND);
    isolate(&mut cluster, &[5]);
    cluster.ok(0, id, Call::Seal);
    cluster.sleep(100 * MILLISECOND);
    (cluster.network.cuts).retain(|it| ![(5, 2), (2, 5)].contains(it));
    cluster.sleep(15 * SECOND);
    let verdict = cluster.ok(0, id, Call::Status).verdict;
    assert_eq!(verdict, Some(Verdict::Complete));
}

#[test]
fn no_receiver_is_blamed_for_bursts_that_its_sender_could_not_read() {
    let limits = Config {
        host_timeout: 4 * SECOND,
        ..Config::default()
    };
    let mut cluster = Cluster::with(8, limits);
    let (id, second) = copied_and_open(&mut cluster);
    // Another coflow has sent all its bytes, and waits for a slow disk.
    cluster.paces.insert(second, (FLOW_BYTES / 12, 0));
    cluster.caller.spare_copies = 0;
    let other = cluster.submit(5, shuffle(&[2], &[second]));
    // The transport repeats each burst before it hears that the read has failed.
    cluster.on(2, |host, _| host.set_lag(50 * MILLISECOND));
    cluster.flow_bytes = 100 * FLOW_BYTES;
    cluster.ok(5, id, add(1));
    let end = cluster.now + 10 * SECOND;
    while cluster.step(end) {
        cluster.unreadable.extend(cluster.disks[&2].flows.keys());
    }
    assert_eq!(
        cluster.ok(5, other, Call::Wait).verdict,
        Some(Verdict::Complete)
    );
}
