//! Refusals, leases and expiry.

use tagflow_protocol::control::{Config, Quota};
use tagflow_protocol::manifest::{Extent, Source};
use tagflow_protocol::request::{Call, Code, Response, Verdict};
use tagflow_protocol::{HostId, SECOND};

use crate::cluster::*;

/// As records encode them.
const FALSE: u8 = 0xf4;
const TRUE: u8 = 0xf5;

/// Host 2 takes one flow, refuses a second, and takes that too once the first is released.
#[track_caller]
fn refuses_a_second(mut cluster: Cluster, code: Code) {
    cluster.files.insert("data-1".into(), None);
    let batch = |from: HostId| {
        let mut batch = shuffle(&[from], &[2]);
        batch.groups[0].senders[0].late = true;
        batch
    };
    let (first, second) = (cluster.submit(0, batch(1)), cluster.id());
    let error = cluster.refusal(4, second, whole(batch(3)));
    assert_eq!(error.code, code);
    assert!(error.retry_after_ms.is_some());
    cluster.ok(0, first, Call::Release);
    cluster.sleep(100 * SECOND);
    let second = if code == Code::Overloaded {
        cluster.id()
    } else {
        second
    };
    cluster.ok(4, second, whole(batch(3)));
}

#[test]
fn space_is_reserved_on_admission() {
    let mut cluster = Cluster::new(6);
    cluster.on(2, |host, now| {
        host.handle_free_space(now, FLOW_BYTES * 3 / 2)
    });
    refuses_a_second(cluster, Code::NoSpace);
}

#[test]
fn a_giant_admitted_while_its_receiver_was_down_blocks_no_one() {
    for space_is_known_first in [true, false] {
        let mut cluster = Cluster::new(8);
        cluster.files.insert("data-1".into(), None);
        let mut giant = shuffle(&[1], &[2]);
        giant.groups[0].senders[0].late = true;
        giant.groups[0].receivers[0].bytes = Some(1 << 44);
        cluster.kill(2);
        let id = cluster.submit(0, giant);
        cluster.boot(0);
        cluster.boot(2);
        cluster.sleep(if space_is_known_first { 0 } else { 10 * SECOND });
        cluster.on(2, |host, now| host.handle_free_space(now, 1 << 30));
        let verdict = cluster.ok(0, id, Call::Wait).verdict;
        assert!(matches!(verdict, Some(Verdict::Failed(e)) if e.code == Code::NoSpace));
        cluster.submit(0, shuffle(&[3], &[2]));
    }
}

#[test]
fn quotas_bind_one_tenant() {
    let bytes = Quota {
        bytes: Some(FLOW_BYTES),
        coflows: None,
    };
    let coflows = Quota {
        bytes: None,
        coflows: Some(1),
    };
    for quota in [bytes, coflows] {
        let quotas = [("small".into(), quota)].into();
        let mut cluster = Cluster::with(
            6,
            Config {
                quotas,
                ..Config::default()
            },
        );
        cluster.submit(0, shuffle(&[4, 5], &[2]));
        cluster.submit(0, shuffle(&[4, 5], &[2]));
        cluster.caller.tenant = "small".into();
        refuses_a_second(cluster, Code::OverQuota);
    }
}

#[test]
fn a_quota_counts_open_coflows_that_have_no_flows() {
    let default_quota = Quota {
        bytes: None,
        coflows: Some(1),
    };
    let mut cluster = Cluster::with(
        6,
        Config {
            default_quota,
            ..Config::default()
        },
    );
    let (first, second) = (cluster.id(), cluster.id());
    cluster.ok(0, first, open());
    assert_eq!(cluster.refusal(0, second, open()).code, Code::OverQuota);
    cluster.ok(0, first, open());
    cluster.ok(0, first, Call::Release);
    cluster.ok(0, second, open());
}

#[test]
fn a_full_host_refuses() {
    let limits = Config {
        max_host_flows: 1,
        ..Config::default()
    };
    refuses_a_second(Cluster::with(6, limits), Code::Overloaded);
    let limits = Config {
        max_coflows: 1,
        ..Config::default()
    };
    refuses_a_second(Cluster::with(6, limits), Code::Overloaded);
}

#[test]
fn manifests_queued_for_dead_keepers_do_not_stop_new_work() {
    let mut cluster = Cluster::new(6);
    cluster.kill(4);
    cluster.kill(5);
    let mut batch = shuffle(&[0], &[0]);
    let mut rng = fastrand::Rng::with_seed(1);
    let mut name = || (0..4_096).map(|_| rng.alphanumeric()).collect();
    batch.groups[0].senders[0].source = Source::Slices {
        prefix: String::new(),
        files: (0..(33 << 20) / 8_192).map(|_| (name(), name())).collect(),
        first: 0,
        end: 0,
    };
    cluster.submit_unbound(0, batch);
    cluster.sleep(2 * SECOND);
    cluster.submit(0, shuffle(&[1], &[2]));
}

#[test]
fn a_vanished_client_leaves_nothing_and_its_id_expires() {
    let limits = Config {
        complete_lease: Some(600 * SECOND),
        ..Config::default()
    };
    let mut cluster = Cluster::with(8, limits);
    let baseline = cluster.disks.clone();
    let id = cluster.submit(0, shuffle(&[1], &[2]));
    // A lease runs an eighth longer, for reads that a receiver has yet to tell of.
    cluster.sleep(665 * SECOND);
    assert_eq!(cluster.total(|stats| stats.coflows_joined), 2);
    cluster.sleep(20 * SECOND);
    assert!(cluster.disks[&2].flows.is_empty());
    assert_eq!(
        cluster.ok(3, id, Call::Status).verdict,
        Some(Verdict::Complete)
    );
    cluster.sleep(3_700 * SECOND);
    assert_eq!(
        cluster.total(|s| s.coflows_kept + s.coflows_joined + s.coflows_stewarded),
        0
    );
    // Nothing is left but each host's beats to its four neighbours: two messages and their acknowledgements.
    cluster.datagrams.clear();
    cluster.sleep(cluster.limits.evict_after);
    assert!(cluster.datagrams.len() <= cluster.hosts.len() * 4 * 10 * 4);
    // The low-water mark and a tombstone stay.
    assert!(
        cluster
            .disks
            .iter()
            .all(|(host, disk)| disk.records.len() <= baseline[host].records.len() + 2)
    );
    (0..8).for_each(|host| cluster.boot(host));
    assert_eq!(
        cluster.refusal(0, id, whole(shuffle(&[1], &[2]))).code,
        Code::Expired
    );
}

#[test]
fn waiting_or_reading_keeps_a_lease() {
    let mut cluster = Cluster::with(
        6,
        Config {
            lease: 4 * SECOND,
            complete_lease: Some(4 * SECOND),
            ..Config::default()
        },
    );
    let (waited, read) = (cluster.id(), cluster.submit(0, shuffle(&[1], &[2])));
    cluster.ok(0, waited, open());
    cluster.start(3, waited, Call::Wait);
    for _ in 0..20 {
        cluster.call(2, read, locate(0, 0));
        cluster.sleep(SECOND);
    }
    assert!(
        [waited, read]
            .iter()
            .all(|&id| !cluster.ok(0, id, Call::Status).released)
    );
}

#[test]
fn clocks_that_jump_ahead_expire_nothing_early() {
    let mut cluster = Cluster::new(6);
    let id = cluster.submit(0, shuffle(&[1], &[2]));
    cluster.ok(0, id, Call::Wait);
    cluster.ok(0, id, Call::Release);
    cluster.clock_jumps = (0..6)
        .map(|host| (host, 365 * 86_400 * SECOND as i64))
        .collect();
    cluster.sleep(3_000 * SECOND);
    assert_eq!(
        cluster.ok(3, id, Call::Status).verdict,
        Some(Verdict::Complete)
    );
    cluster.sleep(3_000 * SECOND);
    cluster.clock_jumps.clear();
    cluster.submit(0, shuffle(&[1], &[2]));
}

/// A flow from host 1 whose manifest is a few kilobytes, and expands to about `mib`.
fn expanding(mib: usize) -> tagflow_protocol::manifest::Batch {
    let mut batch = shuffle(&[1], &[2]);
    batch.groups[0].senders[0].late = true;
    batch.groups[0].senders[0].source = Source::Slices {
        prefix: "/".repeat(4_031),
        files: vec![("d".into(), "i".into()); mib * 128],
        first: 0,
        end: 0,
    };
    batch
}

#[test]
fn what_manifests_expand_to_is_limited_for_a_batch_a_host_and_a_coflow() {
    let mut cluster = Cluster::new(8);
    let mut refusal = |batch| {
        let id = cluster.id();
        match cluster.call(0, id, whole(batch)) {
            Response::Error(error) => Some(error.code),
            _ => None,
        }
    };
    assert_eq!(refusal(expanding(257)), Some(Code::TooLarge));
    let outcomes = [(); 3].map(|()| refusal(expanding(200)));
    assert_eq!(outcomes, [None, None, Some(Code::Overloaded)]);

    let id = cluster.id();
    cluster.ok(0, id, open());
    let add = |number: u32| {
        let mut batch = expanding(250);
        batch.groups[0].senders[0].host = 3 + number;
        Call::Add { number, batch }
    };
    (0..2).for_each(|number| drop(cluster.ok(0, id, add(number))));
    assert_eq!(cluster.refusal(0, id, add(2)).code, Code::TooLarge);
    let mut limits = cluster.limits.clone();
    limits.max_host_flows *= 4;
    cluster.on(0, |host, _| host.set_limits(limits));
    (2..4).for_each(|number| drop(cluster.ok(0, id, add(number))));
    assert_eq!(cluster.refusal(0, id, add(4)).code, Code::TooLarge);
}

#[test]
fn an_extent_counts_for_more_than_its_name() {
    let mut cluster = Cluster::new(3);
    (0..2).for_each(|_| _ = cluster.submit(0, expanding(250)));
    let of_extents = |count| {
        let extent = Extent {
            path: "d".into(),
            offset: 0,
            length: None,
        };
        let mut batch = expanding(0);
        batch.groups[0].senders[0].source = Source::Extents {
            extents: vec![extent; count].into(),
            crc32c: None,
        };
        batch
    };
    let id = cluster.id();
    let error = cluster.refusal(0, id, whole(of_extents(150_000)));
    assert_eq!(error.code, Code::Overloaded);
    cluster.submit(0, of_extents(100_000));
}

#[test]
fn a_coflow_keeps_the_weights_that_its_host_took_it_on_with() {
    for is_old in [true, false] {
        let mut cluster = Cluster::new(3);
        let limit = cluster.limits.max_host_flows;
        cluster.limits.max_host_flows *= 2;
        cluster.boot(1);
        let (id, mut wide) = (cluster.id(), shuffle(&[1; 10_000], &[2]));
        wide.groups[0]
            .senders
            .iter_mut()
            .for_each(|it| it.late = true);
        cluster.files.insert("data-1".into(), None);
        cluster.ok(0, id, open());
        for (number, batch) in (0..).zip([expanding(250), expanding(250), wide]) {
            cluster.ok(0, id, Call::Add { number, batch });
        }
        cluster.sleep(SECOND);
        cluster.kill(1);
        let records = cluster.disks.get_mut(&1).unwrap().records.iter_mut();
        let mut charges = records.filter(|(key, _)| key.starts_with(&[0x40, 8]));
        let charge = charges.next().unwrap().1;
        // Its last field says that all of the coflow's memory is counted.
        assert_eq!(charge.pop(), Some(TRUE));
        charge.push(if is_old { FALSE } else { TRUE });
        cluster.limits.max_host_flows = limit;
        // The second start reads what this release has stored.
        for number in 3..5 {
            cluster.boot(1);
            cluster.sleep(5 * SECOND);
            let batch = expanding(1);
            let answer = cluster.call(0, id, Call::Add { number, batch });
            assert_eq!(matches!(answer, Response::Status(_)), is_old, "{answer:?}");
        }
    }
}

#[test]
fn a_tenant_has_its_part_of_memory_that_another_has_overfilled() {
    let quotas = [("other".into(), Quota::default())].into();
    let limits = Config {
        quotas,
        ..Config::default()
    };
    let raised = Config {
        max_host_flows: 4 * limits.max_host_flows,
        ..limits.clone()
    };
    let (mut cluster, mut rng) = (Cluster::with(2, raised), fastrand::Rng::with_seed(1));
    let mut of_names = |pairs| {
        let mut name = || String::from_iter((0..4_000).map(|_| rng.alphanumeric()));
        let mut batch = expanding(0);
        batch.groups[0].receivers[0].host = 1;
        batch.groups[0].senders[0].source = Source::Slices {
            prefix: String::new(),
            files: (0..pairs).map(|_| (name(), name())).collect(),
            first: 0,
            end: 1,
        };
        batch
    };
    let (large, small) = (of_names(2_700), of_names(2));
    let mut long = expanding(210);
    long.groups[0].receivers[0].host = 1;
    for batch in [&large; 5].into_iter().chain([&long; 2]) {
        cluster.submit(1, batch.clone());
        cluster.datagrams.clear();
    }
    for host in 0..2 {
        cluster.on(host, |host, _| host.set_limits(limits.clone()));
    }
    let id = cluster.id();
    assert_eq!(
        cluster.refusal(0, id, whole(small.clone())).code,
        Code::Overloaded
    );
    cluster.caller.tenant = "other".into();
    cluster.submit(0, small);
}

#[test]
fn a_host_that_keeps_large_manifests_takes_only_small_ones_until_a_release() {
    let (mut cluster, batch) = (Cluster::new(2), incompressible());
    let add = |cluster: &mut Cluster, at| {
        let (id, batch) = (cluster.id(), batch.clone());
        cluster.ok(at, id, open());
        let answer = cluster.call(at, id, Call::Add { number: 0, batch });
        cluster.datagrams.clear();
        match answer {
            Response::Error(error) => Err(error.code),
            _ => Ok(id),
        }
    };
    let ids = [(); 5].map(|()| add(&mut cluster, 0).unwrap());
    assert_eq!(
        [0, 1].map(|at| add(&mut cluster, at)),
        [Err(Code::Overloaded); 2]
    );
    cluster.submit(1, shuffle(&[0], &[1]));
    let mut large = crate::reroutes::rerun(0, 0, 0, 1);
    if let Call::Reroute { reroute, .. } = &mut large {
        let source = batch.groups[0].senders[0].source.clone();
        reroute.senders[0].source = Some((source, None));
    }
    assert_eq!(cluster.refusal(0, ids[1], large).code, Code::Overloaded);
    cluster.ok(0, ids[1], crate::reroutes::reroute(0, &[], &[(0, 1)]));
    cluster.ok(0, ids[0], Call::Release);
    cluster.sleep(SECOND);
    add(&mut cluster, 1).unwrap();
}

/// A late source on host 0 whose names compress to about 19 MiB.
fn incompressible() -> tagflow_protocol::manifest::Batch {
    let mut rng = fastrand::Rng::with_seed(1);
    let mut name = || String::from_iter((0..4_000).map(|_| rng.alphanumeric()));
    let mut batch = expanding(0);
    batch.groups[0].senders[0].host = 0;
    batch.groups[0].receivers[0].host = 0;
    batch.groups[0].senders[0].source = Source::Slices {
        prefix: String::new(),
        files: (0..2_500).map(|_| (name(), name())).collect(),
        first: 0,
        end: 1,
    };
    batch
}

#[test]
fn manifests_that_wait_for_their_keepers_count_as_memory() {
    let (mut cluster, batch) = (Cluster::new(3), incompressible());
    (1..3).for_each(|host| cluster.kill(host));
    for _ in 0..2 {
        let batches = [&batch; 6].map(Clone::clone).into_iter();
        let calls = Vec::from_iter(batches.chain([shuffle(&[0], &[0])]).map(|batch| {
            let id = cluster.id();
            cluster.start(0, id, whole(batch))
        }));
        let is_refused = |call| match cluster.finish(call) {
            Response::Error(error) => error.code == Code::Overloaded,
            other => panic!("{other:?}"),
        };
        let refused = Vec::from_iter(calls.into_iter().map(is_refused));
        assert_eq!(refused, [false, false, false, false, true, true, false]);
    }
}

#[test]
fn open_coflows_do_not_wait_for_each_others_memory_for_ever() {
    let (mut cluster, batch) = (Cluster::new(1), incompressible());
    let add = |number| {
        let batch = batch.clone();
        Call::Add { number, batch }
    };
    let [large, other, empty] = [3, 2, 0].map(|batches| {
        let id = cluster.id();
        cluster.ok(0, id, open());
        (0..batches).for_each(|number| _ = cluster.ok(0, id, add(number)));
        id
    });
    let tries = [(); 3].map(|()| {
        let hints =
            [other, empty].map(|id| cluster.refusal(0, id, add(2)).retry_after_ms.is_some());
        cluster.sleep(35 * SECOND);
        hints
    });
    assert_eq!(tries, [[true, true], [true, true], [false, true]]);
    let verdict = cluster.ok(0, other, Call::Status).verdict;
    assert!(matches!(verdict, Some(Verdict::Failed(error)) if error.code == Code::Overloaded));
    cluster.ok(0, other, Call::Release);
    cluster.sleep(SECOND);
    cluster.ok(0, empty, add(2));
    cluster.ok(0, large, Call::Seal);
}

#[test]
fn a_coflow_that_was_opened_before_the_limit_on_manifests_is_not_held_to_it() {
    for is_old in [true, false] {
        let (mut cluster, batch) = (Cluster::new(1), incompressible());
        let (id, add) = (cluster.id(), |number| {
            let batch = batch.clone();
            Call::Add { number, batch }
        });
        cluster.ok(0, id, open());
        cluster.sleep(SECOND);
        cluster.kill(0);
        // The record ends with its list of readings, and whether it is limited.
        let added = [FALSE, 0x80, TRUE];
        let mut records = cluster.disks.get_mut(&0).unwrap().records.values_mut();
        let found = records.find_map(|it| Some((it.windows(3).position(|it| it == added)?, it)));
        let (at, record) = found.unwrap();
        if is_old {
            record[at + 2] = FALSE;
        }
        cluster.boot(0);
        cluster.ok(0, id, add(0));
        (0..4).for_each(|_| _ = cluster.submit(0, batch.clone()));
        let answer = cluster.call(0, id, add(1));
        assert_eq!(matches!(answer, Response::Status(_)), is_old, "{answer:?}");
        let other = cluster.id();
        cluster.ok(0, other, open());
        assert_eq!(cluster.refusal(0, other, add(0)).code, Code::Overloaded);
    }
}

#[test]
fn fewer_bytes_than_either_end_declares_fail_the_coflow() {
    for (sent, received) in [
        (Some(2 * FLOW_BYTES + 1), None),
        (None, Some(FLOW_BYTES + 1)),
    ] {
        let (mut cluster, mut batch) = (Cluster::new(4), shuffle(&[1], &[2, 3]));
        batch.groups[0].senders[0].bytes = sent;
        batch.groups[0].receivers[1].bytes = received;
        let id = cluster.id();
        let error = match cluster.call(0, id, whole(batch)) {
            Response::Error(error) => error,
            _ => match cluster.ok(0, id, Call::Wait).verdict {
                Some(Verdict::Failed(error)) => *error,
                other => panic!("{other:?}"),
            },
        };
        assert_eq!(error.code, Code::SourceChanged);
        assert_eq!(error.host, Some(if sent.is_some() { 1 } else { 3 }));
    }
}

#[test]
fn a_full_host_still_answers_a_repeat() {
    let limits = Config {
        max_coflows: 8,
        ..Config::default()
    };
    let mut cluster = Cluster::with(40, limits);
    let ids = [(); 4].map(|()| cluster.submit(1, shuffle(&[2], &[3])));
    for _ in 0..8 {
        let id = cluster.id();
        cluster.ok(0, id, open());
    }
    let id = cluster.id();
    assert_eq!(cluster.refusal(0, id, open()).code, Code::Overloaded);
    for id in ids {
        cluster.ok(0, id, whole(shuffle(&[2], &[3])));
    }
}
