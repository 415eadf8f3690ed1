//! Every keeper stores the same wrong record, as a faulty release could leave it. That may stop its coflow, but
//! no host and no other coflow. `TAGFLOW_FUZZ_SEEDS` sets the length of the run.

use fastrand::Rng;
use tagflow_protocol::control::check_boot;
use tagflow_protocol::request::{Call, Verdict};
use tagflow_protocol::{CoflowId, SECOND};

use crate::cluster::*;
use crate::holders::start_moving;
use crate::reroutes::reroute;

/// The second bytes of the keys of a register's log and slot.
const REGISTER: [u8; 2] = [3, 4];
/// Far more than any of a run's seconds needs.
const MOST_STEPS: usize = 20_000;

fn add(number: u32) -> Call {
    let batch = shuffle(&[0, 1], &[2, 3]);
    Call::Add { number, batch }
}

/// Makes each call at a random host, or leaves it out. Returns false if the hosts never rest.
fn call_some(cluster: &mut Cluster, rng: &mut Rng, id: CoflowId, calls: &[Call]) -> bool {
    for call in calls {
        if rng.u8(..3) > 0 {
            cluster.start(rng.u32(..5), id, call.clone());
        }
        let until = cluster.now + SECOND;
        if (0..MOST_STEPS).all(|_| cluster.step(until)) {
            return false;
        }
        cluster.now = until;
    }
    true
}

fn spoil(cluster: &mut Cluster, rng: &mut Rng) {
    let all = cluster.disks.values().flat_map(|disk| disk.records.clone());
    let (kind, all) = (REGISTER[rng.usize(..2)], Vec::from_iter(all));
    let all = Vec::from_iter(all.into_iter().filter(|(key, _)| key[1] == kind));
    loop {
        let (key, mut value) = all[rng.usize(..all.len())].clone();
        let at = rng.usize(..value.len());
        value[at] ^= rng.choice([1, 2, 3, 4, 7, 16]).unwrap();
        if check_boot(&[(key.clone(), value.clone())]).is_ok() {
            let held = cluster
                .disks
                .values_mut()
                .filter_map(|it| it.records.get_mut(&key));
            return held.for_each(|it| it.clone_from(&value));
        }
    }
}

fn run(seed: u64) -> bool {
    let (rng, cluster) = (&mut Rng::with_seed(seed), &mut Cluster::new(5));
    (cluster.caller.spare_copies, cluster.caller.is_independent) = (rng.u8(..2), rng.bool());
    let id = cluster.id();
    cluster.ok(0, id, open());
    cluster.ok(0, id, add(0));
    call_some(
        cluster,
        rng,
        id,
        &[
            add(1),
            reroute(0, &[], &[(2, 4)]),
            Call::Withdraw { number: 1 },
            reroute(1, &[(1, 2)], &[]),
            Call::Seal,
        ],
    );
    spoil(cluster, rng);
    (0..5).for_each(|host| cluster.boot(host));
    if rng.bool() {
        start_moving(cluster, 3);
    }
    let calls = [
        Call::Status,
        add(2),
        Call::Withdraw { number: 0 },
        reroute(2, &[], &[(3, 1)]),
        Call::Seal,
        locate(0, 1),
        Call::Status,
        Call::Release,
    ];
    let rests = call_some(cluster, rng, id, &calls);
    cluster.caller = Default::default();
    let other = cluster.submit(0, shuffle(&[0], &[1]));
    assert_eq!(
        cluster.ok(0, other, Call::Wait).verdict,
        Some(Verdict::Complete)
    );
    rests
}

fn seeds(usual: u64) -> std::ops::Range<u64> {
    0..std::env::var("TAGFLOW_FUZZ_SEEDS").map_or(usual, |text| text.parse().unwrap())
}

#[test]
fn no_wrong_record_keeps_its_hosts_busy() {
    let busy = Vec::from_iter(seeds(2_000).filter(|&seed| !run(seed)));
    assert!(busy.is_empty(), "these seeds never rest: {busy:?}");
}

#[test]
fn a_wrong_record_stops_only_its_own_coflow() {
    let crashes = |&seed: &u64| std::panic::catch_unwind(|| run(seed)).is_err();
    let crashed = Vec::from_iter(seeds(300).filter(crashes));
    assert!(crashed.is_empty(), "these seeds crashed: {crashed:?}");
}
