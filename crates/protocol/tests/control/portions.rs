//! One tenant takes all that it can of a limit, and another is served all the same.

use tagflow_protocol::control::{Config, Quota};
use tagflow_protocol::manifest::{Batch, Source};
use tagflow_protocol::request::{Call, Code, Response, Verdict};
use tagflow_protocol::transport::{self, Policy};
use tagflow_protocol::{CoflowId, FlowKey, MILLISECOND, SECOND};

use crate::cluster::*;
use crate::holders::{start_moving, unmoved};

fn shared(limits: Config) -> Cluster {
    let quotas = ["hog", "other"].map(|name| (name.into(), Default::default()));
    let quotas = quotas.into();
    let mut cluster = Cluster::with(20, Config { quotas, ..limits });
    cluster.files.insert("data-1".into(), None);
    cluster.caller.tenant = "hog".into();
    cluster
}

/// One flow to host 2, which never starts.
fn late() -> Batch {
    let mut batch = shuffle(&[1], &[2]);
    batch.groups[0].senders[0].late = true;
    batch
}

/// How many calls were taken before one was refused for now.
fn until_refused(cluster: &mut Cluster, start: impl Fn(&mut Cluster) -> u64) -> usize {
    let refused = |_: &usize| {
        let request = start(cluster);
        cluster.sleep(10 * MILLISECOND);
        let Some(Response::Error(error)) = cluster.take_reply(request) else {
            return false;
        };
        assert!(error.code == Code::Overloaded && error.retry_after_ms.is_some());
        true
    };
    (0..1_000).find(refused).expect("there is a limit")
}

fn submit(cluster: &mut Cluster, host: u32, call: Call) -> u64 {
    let id = cluster.id();
    cluster.start(host, id, call)
}

#[track_caller]
fn serves_another_tenant(cluster: &mut Cluster) -> CoflowId {
    cluster.caller.tenant = "other".into();
    let id = cluster.submit(2, shuffle(&[3], &[2]));
    let read = cluster.call(2, id, locate(0, 0));
    assert!(matches!(read, Response::Located { .. }), "{read:?}");
    id
}

#[test]
fn of_calls() {
    let mut cluster = shared(Config {
        max_calls: 64,
        ..Config::default()
    });
    let id = cluster.submit(0, late());
    // Each stands for a connection, and those have a limit of their own.
    (0..100).for_each(|_| _ = cluster.start(2, id, Call::Hold));
    let taken = until_refused(&mut cluster, |cluster| cluster.start(2, id, locate(0, 0)));
    assert_eq!(taken, 53);
    serves_another_tenant(&mut cluster);
    cluster.caller.tenant = "hog".into();
    cluster.ok(2, id, Call::Release);
    cluster.sleep(10 * MILLISECOND);
    cluster.submit(2, late());
}

#[test]
fn of_calls_whose_clients_have_left() {
    let mut cluster = shared(Config {
        max_calls: 64,
        ..Config::default()
    });
    let id = cluster.submit(0, late());
    let taken = until_refused(&mut cluster, |cluster| {
        let request = cluster.start(2, id, Call::Wait);
        cluster.on(2, |host, _| host.abandon_request(request));
        request
    });
    assert_eq!(taken, 106);
    let id = serves_another_tenant(&mut cluster);
    (0..200).for_each(|_| _ = cluster.ok(2, id, Call::Status));
}

#[test]
fn of_a_members_flows_and_coflows() {
    let flows = Config {
        max_host_flows: 32,
        ..Config::default()
    };
    let coflows = Config {
        max_coflows: 32,
        ..Config::default()
    };
    for limits in [flows, coflows] {
        let mut cluster = shared(limits);
        let anywhere = |cluster: &mut Cluster| {
            let host = (cluster.now / (10 * MILLISECOND) % 16) as u32 + 4;
            submit(cluster, host, whole(late()))
        };
        assert_eq!(until_refused(&mut cluster, anywhere), 27);
        serves_another_tenant(&mut cluster);
    }
}

#[test]
fn of_a_stewards_coflows() {
    let mut cluster = shared(Config {
        max_coflows: 32,
        ..Config::default()
    });
    let taken = until_refused(&mut cluster, |cluster| submit(cluster, 2, open()));
    assert_eq!(taken, 27);
    serves_another_tenant(&mut cluster);
    let taken = until_refused(&mut cluster, |cluster| submit(cluster, 2, open()));
    assert_eq!(taken, 2);
}

#[test]
fn a_coflow_that_is_larger_than_any_portion_is_not_told_to_retry() {
    let mut cluster = shared(Config {
        max_host_flows: 32,
        ..Config::default()
    });
    let id = cluster.id();
    let error = cluster.refusal(0, id, whole(shuffle(&[3; 28], &[2])));
    assert_eq!((error.code, error.retry_after_ms), (Code::TooLarge, None));
    cluster.submit(0, shuffle(&[3; 27], &[2]));
}

#[test]
fn of_the_names_of_sources() {
    let mut cluster = shared(Config::default());
    // These expand to 66 MB.
    let mut batch = late();
    batch.groups[0].senders[0].source = Source::Slices {
        prefix: "p".repeat(4_000),
        files: vec![("d".into(), "i".into()); 8_200],
        first: 0,
        end: 1,
    };
    let taken = until_refused(&mut cluster, |c| submit(c, 0, whole(batch.clone())));
    assert_eq!(taken, 6);
    cluster.caller.tenant = "other".into();
    batch.groups[0].senders[0].source = Source::Slices {
        prefix: "p".repeat(4_000),
        files: vec![("d".into(), "i".into()); 4_000],
        first: 0,
        end: 1,
    };
    let taken = until_refused(&mut cluster, |c| submit(c, 0, whole(batch.clone())));
    assert_eq!(taken, 2);
}

#[test]
fn of_manifests_that_wait_to_be_sent() {
    let mut cluster = shared(Config::default());
    let mut rng = fastrand::Rng::with_seed(1);
    let mut name = || String::from_iter((0..4_000).map(|_| rng.alphanumeric()));
    let mut batch = late();
    batch.groups[0].senders[0].source = Source::Slices {
        prefix: String::new(),
        files: (0..2_200).map(|_| (name(), name())).collect(),
        first: 0,
        end: 1,
    };
    // No time passes, so none of them leaves.
    let is_taken = |cluster: &mut Cluster, tenant: &str| {
        cluster.caller.tenant = tenant.into();
        let request = submit(cluster, 0, whole(batch.clone()));
        cluster.take_reply(request).is_none()
    };
    assert!((0..8).any(|_| !is_taken(&mut cluster, "hog")));
    assert!(is_taken(&mut cluster, "other") && !is_taken(&mut cluster, "other"));
}

#[test]
fn of_the_disk_unless_a_quota_says_otherwise() {
    let flows_to_2 = |cluster: &mut Cluster, flows| {
        let id = cluster.id();
        match cluster.call(0, id, whole(shuffle(&vec![3; flows], &[2]))) {
            Response::Error(error) => Err((error.code, error.retry_after_ms.is_some())),
            _ => Ok(cluster.ok(0, id, Call::Wait).flows_saved),
        }
    };
    let mut cluster = shared(Config::default());
    cluster.capacities.insert(2, 100 * FLOW_BYTES);
    cluster.report_space(2);
    assert_eq!(flows_to_2(&mut cluster, 83), Err((Code::NoSpace, false)));
    assert_eq!(flows_to_2(&mut cluster, 80), Ok(80));
    assert_eq!(flows_to_2(&mut cluster, 3), Err((Code::NoSpace, true)));
    assert_eq!(flows_to_2(&mut cluster, 2), Ok(2));
    serves_another_tenant(&mut cluster);

    let mut limits = cluster.limits.clone();
    limits.quotas.get_mut("hog").unwrap().bytes = Some(1 << 40);
    cluster.on(2, |host, _| host.set_limits(limits));
    cluster.caller.tenant = "hog".into();
    assert_eq!(flows_to_2(&mut cluster, 16), Ok(16));
}

/// Host 2 has room for a hundred flows.
fn with_hogs_quota(quota: Quota) -> Cluster {
    let mut cluster = shared(Config::default());
    cluster.limits.quotas.insert("hog".into(), quota);
    let limits = cluster.limits.clone();
    cluster.on(2, |host, _| host.set_limits(limits));
    cluster.capacities.insert(2, 100 * FLOW_BYTES);
    cluster.report_space(2);
    cluster
}

fn undeclared(from: &[u32]) -> Batch {
    let mut batch = shuffle(from, &[2]);
    let group = &mut batch.groups[0];
    group.receivers[0].bytes = None;
    for sender in &mut group.senders {
        (sender.bytes, sender.late) = (None, sender.host == 1);
    }
    batch
}

#[test]
fn of_the_room_that_undeclared_coflows_look_set_to_need() {
    for (quota, left) in [(Some(20), 80), (None, 10), (Some(1_000), 10)] {
        let (bytes, coflows) = (quota.map(|flows| flows * FLOW_BYTES), None);
        let mut cluster = with_hogs_quota(Quota { bytes, coflows });
        for _ in 0..10 {
            cluster.submit(0, undeclared(&[3, 1, 1, 1, 1, 1, 1, 1, 1, 1]));
        }
        cluster.sleep(SECOND);
        cluster.caller.tenant = "other".into();
        let id = cluster.submit(0, undeclared(&vec![3; left * 3 / 4]));
        let verdict = cluster.ok(0, id, Call::Wait).verdict;
        assert_eq!(verdict, Some(Verdict::Complete), "{quota:?}");
    }
}

#[test]
fn of_a_receiver_that_first_hears_from_a_second_steward() {
    for (coflows, is_independent, most) in [(None, false, 8), (None, true, 8), (Some(3), false, 3)]
    {
        let bytes = None;
        let mut cluster = with_hogs_quota(Quota { bytes, coflows });
        cluster.caller.is_independent = is_independent;
        cluster.network.cuts.extend((0..20).map(|host| (host, 2)));
        let ids = [(); 10].map(|()| {
            let (id, number, batch) = (cluster.id(), 0, shuffle(&[3; 10], &[2]));
            cluster.ok(4, id, open());
            cluster.ok_unbound(4, id, Call::Add { number, batch });
            id
        });
        cluster.kill(4);
        cluster.network.cuts.clear();
        let saved = ids.map(|id| {
            cluster.call(0, id, Call::Seal);
            cluster.ok(0, id, Call::Wait).flows_saved
        });
        assert_eq!(saved.iter().sum::<u64>(), 10 * most, "{saved:?}");
        assert_eq!(cluster.stored_bytes(2), 10 * most * FLOW_BYTES);
        cluster.caller.is_independent = false;
        serves_another_tenant(&mut cluster);
    }
}

#[test]
fn of_a_receiver_that_was_down_while_batches_were_added() {
    for is_independent in [false, true] {
        let mut cluster = with_hogs_quota(Quota::default());
        cluster.caller.is_independent = is_independent;
        let add = |number, flows| {
            let batch = shuffle(&vec![3; flows], &[2]);
            Call::Add { number, batch }
        };
        let ids = [(); 9].map(|()| {
            let id = cluster.id();
            cluster.ok(4, id, open());
            cluster.ok(4, id, add(0, 1));
            id
        });
        cluster.sleep(SECOND);
        cluster.kill(2);
        ids.iter()
            .for_each(|&id| _ = cluster.ok_unbound(4, id, add(1, 10)));
        cluster.boot(2);
        for id in ids {
            cluster.call(0, id, Call::Seal);
            cluster.ok(0, id, Call::Wait);
        }
        assert_eq!(cluster.stored_bytes(2), 79 * FLOW_BYTES);
    }
}

#[test]
fn of_the_turns_for_early_reads() {
    const FLOWS: u32 = 130;
    let transport = transport::Config::new(Policy::FifoTiers, 12_500_000, 8972);
    let mut cluster = Cluster::starting(8, Config::default(), transport);
    cluster.sleep(SECOND);
    let save = |cluster: &mut Cluster, tenant: &str, coflows| {
        cluster.caller.tenant = tenant.into();
        let saved = |receiver| {
            let (id, batch) = (cluster.id(), shuffle(&[1], &[receiver; FLOWS as usize]));
            cluster.ok(0, id, open());
            cluster.ok(0, id, Call::Add { number: 0, batch });
            (receiver, id)
        };
        Vec::from_iter((2..8).cycle().take(coflows).map(saved))
    };
    let all = [("hog", 100), ("other", 1)].map(|it| (it.0, save(&mut cluster, it.0, it.1)));
    cluster.sleep(30 * SECOND);
    let mut requests = Vec::new();
    for (tenant, coflows) in all {
        (cluster.caller.tenant, requests) = (tenant.into(), Vec::new());
        for (host, id) in coflows {
            requests.extend((0..FLOWS).map(|index| cluster.start(host, id, locate(0, index))));
        }
        cluster.sleep(2 * SECOND);
    }
    for request in requests {
        let reply = cluster.take_reply(request);
        assert!(matches!(reply, Some(Response::Located { .. })), "{reply:?}");
    }
}

#[test]
fn of_the_turns_for_moves() {
    let mut cluster = Cluster::new(4);
    for (tenant, coflows) in [("hog", 1_500), ("other", 20)] {
        cluster.caller.tenant = tenant.into();
        (0..coflows).for_each(|_| _ = cluster.submit(0, shuffle(&[1], &[2])));
    }
    cluster.sleep(SECOND);
    let theirs = Vec::from_iter(cluster.disks[&2].flows.keys().rev().take(20).copied());
    start_moving(&mut cluster, 2);
    let is_copied = |cluster: &Cluster, key: &FlowKey| {
        let mut copies = [0, 1, 3]
            .iter()
            .flat_map(|it| cluster.disks[it].flows.keys());
        copies.any(|it| it.ticket.derives_from(key.ticket))
    };
    while !theirs.iter().all(|it| is_copied(&cluster, it)) {
        cluster.sleep(20 * MILLISECOND);
        assert!(unmoved(&cluster, 2) > Some(1_000));
    }
}
