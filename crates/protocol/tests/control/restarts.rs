//! What a member keeps, refuses and proves after it restarts, or its steward does.

use tagflow_protocol::request::{Call, Response, Selection};
use tagflow_protocol::{CoflowId, HostId, SECOND};

use crate::cluster::*;

/// Six hosts, and a complete coflow from `senders` to host 2.
fn complete(senders: &[HostId]) -> (Cluster, CoflowId) {
    let mut cluster = Cluster::new(6);
    let id = cluster.submit(0, shuffle(senders, &[2]));
    cluster.ok(0, id, Call::Wait);
    cluster.sleep(SECOND);
    (cluster, id)
}

#[test]
fn flows_that_no_host_knows_stay_until_an_operator_releases_them() {
    let (mut cluster, id) = complete(&[1]);
    let flows = &mut cluster.disks.get_mut(&2).unwrap().flows;
    let (&key, &(mut orphan)) = flows.first_key_value().unwrap();
    orphan.key.ticket.salt ^= 1;
    flows.insert(orphan.key, orphan);
    (3..6).for_each(|host| cluster.kill(host));
    cluster.boot(2);
    cluster.sleep(100 * SECOND);
    assert_eq!(cluster.disks[&2].flows.len(), 2);
    // Only now can every host say that it has never heard of the ticket.
    (3..6).for_each(|host| cluster.boot(host));
    cluster.sleep(200 * SECOND);
    assert_eq!(cluster.disks[&2].flows.len(), 2);
    cluster.caller.operator = true;
    let all = Selection::Page {
        after: None,
        limit: 10,
    };
    let Response::Listed(listed) = cluster.call(2, id, Call::List(all)) else {
        panic!("an operator may list");
    };
    let made_up = listed.iter().find(|it| it.ticket == orphan.key.ticket);
    cluster.call(2, made_up.unwrap().id, Call::Release);
    assert!(cluster.disks[&2].flows.keys().eq([&key]));
}

#[test]
fn a_draining_host_takes_back_a_share_that_it_lost() {
    let (mut cluster, id) = complete(&[1]);
    cluster.replace(2);
    cluster.on(2, |host, _| host.set_draining(true));
    let read = cluster.call(2, id, locate(0, 0));
    assert!(matches!(read, Response::Located { .. }), "{read:?}");
}

#[test]
fn a_deposed_stewards_late_share_takes_no_member_from_the_new_one() {
    let mut cluster = Cluster::new(6);
    let id = cluster.id();
    let add = |number| Call::Add {
        number,
        batch: shuffle(&[1], &[2]),
    };
    cluster.ok(0, id, open());
    cluster.kill(2);
    cluster.ok(0, id, add(0));
    cluster
        .network
        .cuts
        .extend((1..6).flat_map(|host| [(0, host), (host, 0)]));
    cluster.boot(2);
    cluster.sleep(5 * SECOND);
    cluster.ok(1, id, Call::Status);
    cluster.network.cuts.clear();
    for number in 1..50 {
        let start = cluster.now;
        cluster.ok(1, id, add(number));
        assert!(cluster.now - start < SECOND / 2, "batch {number}");
        cluster.sleep(SECOND / 5);
    }
}

#[test]
fn a_sender_that_counted_as_lost_sends_again_when_it_returns() {
    let mut cluster = Cluster::new(8);
    let id = cluster.id();
    cluster.ok(0, id, open());
    let batch = shuffle(&[1], &[2]);
    cluster.ok(0, id, Call::Add { number: 0, batch });
    cluster.sleep(5 * SECOND);
    let paused = cluster.hosts.remove(&1).unwrap();
    cluster.sleep(80 * SECOND);
    cluster.replace(2);
    cluster.sleep(SECOND);
    cluster.hosts.insert(1, paused);
    // That is well before a stall has the receiver ask again.
    cluster.sleep(10 * SECOND);
    assert_eq!(cluster.stored_bytes(2), FLOW_BYTES);
}
