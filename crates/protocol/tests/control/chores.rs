//! What one event or one caller asks of many coflows is spread out.

use tagflow_protocol::request::{Call, Code, Response};
use tagflow_protocol::{HostId, MILLISECOND, SECOND};

use crate::cluster::*;
use crate::holders::{start_moving, unmoved};
use crate::reroutes::reroute;

const COFLOWS: usize = 600;

/// Host 2 receives them all, and host 0 is their steward.
fn filled(copies: u8) -> Cluster {
    let mut cluster = Cluster::new(4);
    cluster.caller.spare_copies = copies - 1;
    for _ in 0..COFLOWS {
        cluster.submit(0, shuffle(&[1], &[2]));
    }
    cluster.sleep(SECOND);
    cluster
}

/// Waits until each coflow has a new copy. Returns the most that were made in a tenth of a second.
fn most_new_copies(cluster: &mut Cluster) -> usize {
    let copies =
        |it: &Cluster| -> usize { [0, 1, 3].iter().map(|h| it.disks[h].flows.len()).sum() };
    let (wanted, until) = (copies(cluster) + COFLOWS, cluster.now + 30 * SECOND);
    let mut most = 0;
    while let before = copies(cluster)
        && before < wanted
    {
        assert!(cluster.now < until, "{before} of {wanted}");
        cluster.sleep(100 * MILLISECOND);
        most = most.max(copies(cluster) - before);
    }
    most
}

#[test]
fn a_dead_holders_coflows_are_all_repaired_but_not_at_once() {
    let mut cluster = filled(2);
    cluster.kill(2);
    let most = most_new_copies(&mut cluster);
    assert!(most < COFLOWS / 3, "{most}");
}

#[test]
fn a_leaving_holders_coflows_all_move_but_not_at_once() {
    let mut cluster = filled(1);
    start_moving(&mut cluster, 2);
    let most = most_new_copies(&mut cluster);
    assert!(most < COFLOWS / 3, "{most}");
    cluster.sleep(5 * SECOND);
    assert_eq!(unmoved(&cluster, 2), Some(0));
}

#[test]
fn a_dead_stewards_complete_coflows_are_all_taken_over_but_not_at_once() {
    let mut cluster = filled(1);
    for _ in 0..3 * COFLOWS {
        cluster.submit(0, shuffle(&[1], &[2]));
    }
    cluster.sleep(SECOND);
    cluster.kill(0);
    let stewarded = |it: &Cluster| it.total(|stats| stats.coflows_stewarded) as usize;
    let until = cluster.now + 30 * SECOND;
    while let before = stewarded(&cluster)
        && before < 4 * COFLOWS
    {
        cluster.sleep(100 * MILLISECOND);
        let after = stewarded(&cluster);
        assert!(
            after < before + COFLOWS && cluster.now < until,
            "{before}, {after}"
        );
    }
}

/// Host 0 is the steward of many coflows until this befalls it. Returns the most that one host takes over in a tenth of a second.
fn most_takeovers(submit: Call, event: fn(&mut Cluster, HostId)) -> u64 {
    let (mut cluster, all) = (Cluster::new(4), 4 * COFLOWS as u64);
    for _ in 0..all {
        let id = cluster.id();
        cluster.ok(0, id, submit.clone());
    }
    cluster.sleep(SECOND);
    event(&mut cluster, 0);
    let stewarded =
        |it: &Cluster| Vec::from_iter(it.hosts.values().map(|it| it.stats().coflows_stewarded));
    let (mut most, until) = (0, cluster.now + 100 * SECOND);
    while let before = stewarded(&cluster)
        && before.iter().sum::<u64>() < all
    {
        assert!(cluster.now < until, "{before:?} of {all}");
        cluster.sleep(100 * MILLISECOND);
        for (after, before) in stewarded(&cluster).into_iter().zip(before) {
            most = most.max(after.saturating_sub(before));
        }
    }
    most
}

#[test]
fn nor_are_its_undecided_coflows_taken_over_at_once() {
    let most = most_takeovers(open(), Cluster::kill);
    assert!(most < COFLOWS as u64 / 3, "{most}");
}

#[test]
fn nor_are_the_coflows_of_a_steward_that_restarts() {
    let most = most_takeovers(whole(shuffle(&[1], &[2])), Cluster::boot);
    assert!(most < COFLOWS as u64 / 3, "{most}");
}

#[test]
fn a_flood_of_reroutes_of_a_wide_coflow_is_refused_for_a_while() {
    let mut cluster = Cluster::new(5);
    let id = cluster.id();
    cluster.ok(0, id, open());
    let batch = shuffle(&[1; 4_000], &[2]);
    cluster.ok(0, id, Call::Add { number: 0, batch });
    let nth = |number| reroute(number, &[], &[(3, 4)]);
    let calls = Vec::from_iter((0..100).map(|number| cluster.start(0, id, nth(number))));
    let is_taken = |&call: &u64| match cluster.finish(call) {
        Response::Status(_) => true,
        Response::Error(it) if it.code == Code::Overloaded && it.retry_after_ms.is_some() => false,
        other => panic!("{other:?}"),
    };
    let taken = calls.into_iter().filter(is_taken).count();
    assert!((20..80).contains(&taken), "{taken}");
    // A repeat of one that was taken is never refused.
    cluster.ok(0, id, nth(0));
    cluster.sleep(SECOND / 5);
    cluster.ok(0, id, nth(99));
}
