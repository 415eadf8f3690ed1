//! What keeps a coflow's bytes, and what lets them go.

use tagflow_protocol::control::Config;
use tagflow_protocol::manifest::Source;
use tagflow_protocol::request::{Call, Code, Lapse, Location, Response, Selection, Verdict};
use tagflow_protocol::transport::{self, Policy};
use tagflow_protocol::{CoflowId, HostId, MILLISECOND, SECOND};

use crate::cluster::*;
use crate::reroutes::{fails, saved_and_open};

fn leased(lease_ms: u64) -> Call {
    Call::Submit {
        whole: Some(shuffle(&[1], &[2])),
        estimate: None,
        lease_ms: Some(lease_ms),
    }
}

fn list(cluster: &mut Cluster, host: HostId, after: Option<CoflowId>) -> Vec<(CoflowId, u64)> {
    let page = Call::List(Selection::Page { after, limit: 2 });
    let Response::Listed(page) = cluster.call(host, CoflowId([0; 16]), page) else {
        panic!("no list");
    };
    assert!(page.iter().all(|coflow| coflow.label == "nightly"));
    page.iter().map(|c| (c.id, c.bytes)).collect()
}

#[test]
fn a_complete_coflow_goes_only_on_a_lease_that_someone_chose() {
    for operators in [None, Some(900 * SECOND)] {
        let limits = Config {
            complete_lease: operators,
            ..Config::default()
        };
        let mut cluster = Cluster::with(6, limits);
        let plain = cluster.submit(0, shuffle(&[1], &[2]));
        let [chosen, undecided, failed] = [(); 3].map(|()| cluster.id());
        cluster.ok(0, chosen, leased(600_000));
        cluster.ok(0, undecided, open());
        cluster.ok(0, failed, open());
        cluster.ok(0, failed, Call::Cancel);
        cluster.sleep(SECOND);
        cluster.boot(0);
        cluster.sleep(700 * SECOND);
        assert_eq!(cluster.total(|stats| stats.coflows_stewarded), 1);
        cluster.sleep(2_000 * SECOND);
        let status = cluster.ok(3, plain, Call::Status);
        assert_eq!(status.verdict, Some(Verdict::Complete));
        assert_eq!(status.released, operators.is_some());
        assert_eq!(cluster.disks[&2].flows.is_empty(), operators.is_some());
    }
}

#[test]
fn a_reader_keeps_the_lease_until_it_goes() {
    for (reader, operator) in [
        (locate(0, 0), false),
        (Call::Hold, false),
        (Call::Hold, true),
    ] {
        let mut cluster = Cluster::new(6);
        let mut call = leased(2_000);
        if let (Call::Locate { .. }, Call::Submit { whole, .. }) = (&reader, &mut call) {
            cluster.files.insert("data-1".into(), None);
            whole.as_mut().unwrap().groups[0].senders[0].late = true;
        }
        let id = cluster.id();
        cluster.ok(0, id, call);
        cluster.sleep(SECOND);
        (cluster.caller.operator, cluster.caller.key[0]) = (operator, operator.into());
        let request = cluster.start(2, id, reader);
        cluster.sleep(30 * SECOND);
        assert_eq!(cluster.total(|stats| stats.coflows_joined), 2);
        cluster.on(2, |host, _| host.abandon_request(request));
        cluster.sleep(2 * SECOND);
        assert_eq!(cluster.total(|stats| stats.coflows_joined), 2);
        cluster.sleep(SECOND);
        assert_eq!(cluster.total(|stats| stats.coflows_joined), 0);
    }
}

#[test]
fn a_reader_learns_what_a_lapse_would_do_from_every_steward() {
    let minutes = Some(600_000);
    for (owners, operators) in [(None, None), (minutes, None), (None, minutes)] {
        let limits = Config {
            complete_lease: operators.map(|ms| ms * MILLISECOND),
            ..Config::default()
        };
        let mut cluster = Cluster::with(6, limits);
        let [early, whole] = [None, Some(shuffle(&[1], &[2]))].map(|whole| {
            let (id, estimate, lease_ms) = (cluster.id(), None, owners);
            cluster.ok(
                0,
                id,
                Call::Submit {
                    whole,
                    estimate,
                    lease_ms,
                },
            );
            id
        });
        let batch = shuffle(&[1], &[2]);
        cluster.ok(0, early, Call::Add { number: 0, batch });
        for restarted in [0, 2, 2] {
            cluster.sleep(10 * SECOND);
            let lapses = [early, whole].map(|id| match cluster.call(2, id, locate(0, 0)) {
                Response::Located(Location { lapse, .. }) => lapse,
                other => panic!("{other:?}"),
            });
            match owners.or(operators) {
                Some(_) => assert_eq!(lapses, [Lapse::MayDelete; 2]),
                None => assert_eq!(lapses, [Lapse::Fails, Lapse::Never]),
            }
            cluster.boot(restarted);
        }
    }
}

#[test]
fn a_read_renews_the_lease_though_its_host_stops_before_it_says_so() {
    const LEASE: u64 = 4_000 * SECOND;
    for (read_after, returns) in [(LEASE / 10, true), (LEASE / 10, false), (LEASE / 2, true)] {
        let mut cluster = Cluster::new(6);
        let (id, whole) = (cluster.id(), Some(shuffle(&[1], &[2, 3])));
        let (estimate, lease_ms) = (None, Some(LEASE / MILLISECOND));
        cluster.ok(
            0,
            id,
            Call::Submit {
                whole,
                estimate,
                lease_ms,
            },
        );
        for pause in [read_after, LEASE / 100] {
            cluster.sleep(pause);
            let read = cluster.call(2, id, locate(0, 0));
            assert!(matches!(read, Response::Located { .. }), "{read:?}");
        }
        match returns {
            true => cluster.boot(2),
            false => cluster.kill(2),
        }
        cluster.sleep(LEASE - SECOND);
        assert_eq!(cluster.stored_bytes(3), FLOW_BYTES);
        // A silent receiver may go on serving for a lease.
        cluster.sleep(LEASE / 6 + if returns { 0 } else { LEASE });
        assert_eq!(cluster.stored_bytes(3), 0);
    }
}

#[test]
fn a_read_at_a_host_that_is_cut_off_until_it_restarts_renews_the_lease() {
    let mut cluster = Cluster::new(12);
    for id in [(); 10].map(|()| cluster.id()) {
        cluster.ok(0, id, leased(48_000));
        cluster.sleep(10 * SECOND);
        cut_off(&mut cluster, 2);
        cluster.sleep(SECOND / 2);
        let read = cluster.call(2, id, locate(0, 0));
        assert!(matches!(read, Response::Located { .. }), "{read:?}");
        cluster.boot(2);
        cluster.network.cuts.clear();
        cluster.sleep(47 * SECOND);
        let status = cluster.ok(0, id, Call::Status);
        assert!(!status.released, "the lease ran short");
    }
}

#[test]
fn no_one_else_can_keep_a_lease() {
    let mut cluster = Cluster::new(6);
    let id = cluster.id();
    cluster.ok(0, id, leased(2_000));
    cluster.sleep(SECOND);
    cluster.caller.tenant = "other".into();
    assert_eq!(cluster.refusal(2, id, locate(0, 0)).code, Code::Forbidden);
    let hold = cluster.call(2, id, Call::Hold);
    assert!(matches!(hold, Response::NothingToHold), "{hold:?}");
    cluster.sleep(3 * SECOND / 2);
    assert_eq!(cluster.total(|stats| stats.coflows_joined), 0);
}

#[test]
fn an_operator_who_looks_on_keeps_no_lease() {
    let mut cluster = Cluster::new(6);
    let id = cluster.id();
    cluster.ok(0, id, leased(2_000));
    (cluster.caller.operator, cluster.caller.key[0]) = (true, 1);
    let released = [(); 3].map(|()| {
        cluster.sleep(SECOND * 9 / 10);
        cluster.ok(3, id, Call::Status).released
    });
    assert_eq!(released, [false, false, true]);
}

#[test]
fn the_default_lease_fails_a_coflow_and_deletes_no_flow_before_the_operators() {
    for operators in [None, Some(2_000 * SECOND)] {
        let limits = Config {
            complete_lease: operators,
            ..Config::default()
        };
        let mut cluster = Cluster::with(6, limits);
        let id = saved_and_open(&mut cluster);
        cluster.sleep(2_000 * SECOND);
        assert_eq!(fails(&mut cluster, id), Code::LeaseExpired);
        let read = cluster.call(3, id, locate(0, 0));
        assert!(matches!(read, Response::Located { .. }), "{read:?}");
        cluster.sleep(2_200 * SECOND);
        assert_eq!(cluster.disks[&3].flows.is_empty(), operators.is_some());
    }
}

#[test]
fn a_lease_starts_afresh_however_late_its_steward_loses_the_quorum() {
    for (lease_ms, before_ms) in [(4_000, 3_900), (4_000, 300), (600_000, 2_000)] {
        let mut cluster = Cluster::new(6);
        let id = cluster.id();
        cluster.ok(0, id, leased(lease_ms));
        // The steward adds the time in which a read may be untold.
        let lease_ms = lease_ms + lease_ms / 8;
        cluster.sleep((lease_ms - before_ms) * MILLISECOND);
        cluster.network.deaf_to_control.extend([2, 3, 4, 5]);
        cluster.sleep(8 * SECOND);
        cluster.network.deaf_to_control.clear();
        cluster.sleep(3 * SECOND);
        assert_eq!(cluster.stored_bytes(2), FLOW_BYTES);
        cluster.sleep(lease_ms * MILLISECOND + 3 * SECOND);
        assert_eq!(cluster.stored_bytes(2), 0);
    }
}

/// Twelve hosts on links of 1 MB/s.
fn slow_cluster() -> Cluster {
    let transport = transport::Config::new(Policy::FifoTiers, 1 << 20, 1_472);
    let mut cluster = Cluster::starting(12, Config::default(), transport);
    cluster.sleep(5 * SECOND);
    cluster
}

/// Queues so many seconds of another client's manifest from one host to another.
fn clog(
    cluster: &mut Cluster,
    (from, to): (HostId, HostId),
    seconds: u64,
) -> impl FnOnce(&mut Cluster) + use<> {
    let id = cluster.submit(to, shuffle(&[from], &[to]));
    let mut rng = fastrand::Rng::with_seed(1);
    let mut batch = shuffle(&vec![1; 1_400 * seconds as usize], &[2]);
    for sender in &mut batch.groups[0].senders {
        let path = String::from_iter((0..1_000).map(|_| rng.alphanumeric()));
        let index = "index".into();
        sender.source = Source::Partitioned { path, index };
    }
    move |cluster| _ = cluster.start(from, id, Call::Add { number: 1, batch })
}

#[test]
fn a_backlog_toward_the_steward_lapses_no_lease_under_a_reader_or_a_waiter() {
    for (host, call) in [(2, Call::Hold)]
        .into_iter()
        .chain((3..12).map(|host| (host, Call::Wait)))
    {
        let mut cluster = slow_cluster();
        let start_backlog = clog(&mut cluster, (host, 0), 5);
        let (id, mut submit) = (cluster.id(), leased(2_000));
        if let (Call::Wait, Call::Submit { whole, .. }) = (&call, &mut submit) {
            *whole = None;
        }
        cluster.ok(0, id, submit);
        cluster.sleep(SECOND / 2);
        let request = cluster.start(host, id, call);
        cluster.sleep(SECOND);
        start_backlog(&mut cluster);
        cluster.sleep(15 * SECOND);
        assert!(!cluster.ok(0, id, Call::Status).released, "host {host}");
        cluster.on(host, |host, _| host.abandon_request(request));
        cluster.sleep(5 * SECOND);
        assert!(cluster.ok(0, id, Call::Status).released);
    }
}

/// Host 0 admits coflows, and their owner then waits at host 5, which has backlogs toward these hosts.
fn assert_first_waits_keep_leases(clogged: &[HostId], seconds: u64) {
    let mut cluster = slow_cluster();
    let backlogs = Vec::from_iter(
        clogged
            .iter()
            .map(|&to| clog(&mut cluster, (5, to), seconds)),
    );
    let ids = [(); 20].map(|()| cluster.id());
    for id in ids {
        let (whole, estimate, lease_ms) = (None, None, Some(2_000));
        cluster.ok(
            0,
            id,
            Call::Submit {
                whole,
                estimate,
                lease_ms,
            },
        );
    }
    backlogs.into_iter().for_each(|start| start(&mut cluster));
    for id in ids {
        cluster.start(5, id, Call::Wait);
    }
    cluster.sleep(15 * SECOND);
    let kept = ids.map(|id| !cluster.ok(0, id, Call::Status).released);
    assert_eq!(
        kept, [true; 20],
        "a lease lapsed, with backlogs toward {clogged:?}"
    );
}

#[test]
fn a_backlog_hides_no_waiter_at_a_host_where_the_owner_has_not_called_before() {
    for to in (0..12).filter(|&to| to != 5) {
        assert_first_waits_keep_leases(&[to], 5);
    }
}

#[test]
fn nor_do_backlogs_toward_every_keeper_and_not_the_steward() {
    assert_first_waits_keep_leases(&[1, 2, 3, 4, 6, 7, 8, 9, 10, 11], 1);
}

#[test]
fn a_new_steward_gives_a_waiter_time_to_find_it() {
    for host in 3..12 {
        let mut cluster = Cluster::new(12);
        let (id, mut submit) = (cluster.id(), leased(200));
        if let Call::Submit { whole, .. } = &mut submit {
            *whole = None;
        }
        cluster.ok(0, id, submit);
        cluster.start(host, id, Call::Wait);
        cluster.sleep(SECOND + u64::from(host) * 100 * MILLISECOND);
        cluster.kill(0);
        // Another call may be the first to find that the steward has gone.
        cluster.start(1, id, Call::Status);
        cluster.sleep(15 * SECOND);
        assert!(!cluster.ok(1, id, Call::Status).released, "host {host}");
    }
}

/// Host 0 admits a coflow that cannot complete.
fn admit_open(cluster: &mut Cluster, lease_ms: u64) -> CoflowId {
    let (id, mut submit) = (cluster.id(), leased(lease_ms));
    if let Call::Submit { whole, .. } = &mut submit {
        *whole = None;
    }
    cluster.ok(0, id, submit);
    id
}

fn cut_off(cluster: &mut Cluster, host: HostId) {
    (cluster.network.cuts).extend((0..12).flat_map(|other| [(host, other), (other, host)]));
}

#[test]
fn a_waiter_at_a_steward_that_is_cut_off_keeps_the_lease() {
    for lease_ms in [100, 3_000] {
        for cut_ms in (6_000..19_000).step_by(250) {
            let mut cluster = Cluster::new(12);
            let id = admit_open(&mut cluster, lease_ms);
            let wait = cluster.start(0, id, Call::Wait);
            cluster.sleep(SECOND);
            cut_off(&mut cluster, 0);
            cluster.start(1, id, Call::Status);
            cluster.sleep(cut_ms * MILLISECOND);
            cluster.network.cuts.clear();
            cluster.sleep(20 * SECOND);
            let reply = cluster.take_reply(wait);
            assert!(reply.is_none(), "{lease_ms} ms, {cut_ms} ms: {reply:?}");
            cluster.on(0, |host, _| host.abandon_request(wait));
            cluster.sleep(15 * SECOND);
            assert!(cluster.ok(1, id, Call::Status).released);
        }
    }
}

/// The waiter's host has found no keeper, and so has begun a term of its own, which holds the call.
#[test]
fn a_term_that_has_yet_to_hear_of_the_stewards_hides_no_waiter() {
    for host in 1..12 {
        let mut cluster = Cluster::new(12);
        cluster.network.delay = 10 * MILLISECOND;
        let id = admit_open(&mut cluster, 15_000);
        cut_off(&mut cluster, host);
        let wait = cluster.start(host, id, Call::Wait);
        cluster.sleep(14_950 * MILLISECOND);
        (cluster.network.cuts).retain(|&pair| pair != (0, host) && pair != (host, 0));
        cluster.sleep(SECOND);
        cluster.network.cuts.clear();
        cluster.sleep(3 * SECOND);
        let reply = cluster.take_reply(wait);
        assert!(reply.is_none(), "host {host}: {reply:?}");
    }
}

#[test]
fn a_dead_steward_holds_the_lease_only_until_it_is_lost() {
    let mut cluster = Cluster::new(12);
    let id = admit_open(&mut cluster, 2_000);
    cluster.kill(0);
    cluster.start(1, id, Call::Status);
    cluster.sleep(80 * SECOND);
    assert!(cluster.ok(1, id, Call::Status).released);
}

#[test]
fn a_waiter_that_is_cut_off_while_the_steward_restarts_keeps_the_lease() {
    for host in 2..12 {
        let mut cluster = Cluster::new(12);
        let id = admit_open(&mut cluster, 2_000);
        cluster.start(host, id, Call::Wait);
        cluster.sleep(SECOND);
        cut_off(&mut cluster, host);
        cluster.boot(0);
        cluster.start(1, id, Call::Status);
        cluster.sleep(16 * SECOND);
        assert!(!cluster.ok(1, id, Call::Status).released, "a lease lapsed");
    }
}

#[test]
fn a_backlog_from_a_keeper_hides_no_first_wait() {
    for from in (1..12).filter(|&from| from != 5) {
        let mut cluster = slow_cluster();
        let start_backlog = clog(&mut cluster, (from, 5), 5);
        let ids = [(); 20].map(|()| admit_open(&mut cluster, 1_000));
        start_backlog(&mut cluster);
        let waits = ids.map(|id| cluster.start(5, id, Call::Wait));
        cluster.sleep(15 * SECOND);
        for wait in waits {
            let reply = cluster.take_reply(wait);
            assert!(reply.is_none(), "from host {from}: {reply:?}");
            cluster.on(5, |host, _| host.abandon_request(wait));
        }
        cluster.sleep(3 * SECOND);
        assert!(
            ids.iter()
                .all(|&id| cluster.ok(0, id, Call::Status).released)
        );
    }
}

/// The owner at once waits at host 5 for 20 coflows of host 0. Their leases lapse only once it has gone.
fn assert_waits_outlast(cluster: &mut Cluster, lease_ms: u64, fault: impl FnOnce(&mut Cluster)) {
    let (ids, waits): (Vec<_>, Vec<_>) = std::iter::repeat_with(|| {
        let id = admit_open(cluster, lease_ms);
        (id, cluster.start(5, id, Call::Wait))
    })
    .take(20)
    .unzip();
    fault(cluster);
    cluster.sleep(5 * SECOND);
    for wait in waits {
        let reply = cluster.take_reply(wait);
        assert!(reply.is_none(), "{reply:?}");
        cluster.on(5, |host, _| host.abandon_request(wait));
    }
    cluster.sleep(70 * SECOND);
    assert!((ids.iter()).all(|&id| cluster.ok(0, id, Call::Status).released));
}

#[test]
fn a_first_wait_keeps_the_lease_while_it_is_on_its_way_from_a_keeper_to_the_steward() {
    let mut cluster = Cluster::new(12);
    cluster.network.cuts.insert((5, 0));
    assert_waits_outlast(&mut cluster, 100, |cluster| {
        cluster.sleep(3 * SECOND);
        cluster.network.cuts.clear();
    });
}

#[test]
fn a_first_wait_keeps_the_lease_while_its_host_is_too_busy_to_send_it() {
    let mut cluster = Cluster::new(12);
    cluster.sleep(5 * SECOND);
    cluster.network.narrow.insert(5, 10 * MILLISECOND);
    assert_waits_outlast(&mut cluster, 1_000, |cluster| {
        cluster.sleep(3 * SECOND);
        cluster.network.narrow.clear();
    });
}

#[test]
fn a_first_wait_keeps_the_lease_while_it_tries_dead_keepers() {
    let mut cluster = Cluster::new(12);
    cluster.network.delay = 10 * MILLISECOND;
    cluster.kill(7);
    cluster.kill(8);
    // Only the steward knows that they are dead.
    (0..5).for_each(|_| _ = admit_open(&mut cluster, 60_000));
    cluster.sleep(10 * SECOND);
    assert_waits_outlast(&mut cluster, 100, |_| {});
}

/// A daemon that has been paused reads its peers' datagrams sooner than its clients' sockets.
#[test]
fn a_call_that_a_host_takes_just_after_the_roll_call_keeps_the_lease() {
    for (hosts, host) in [(12, 5), (1, 0)] {
        let mut cluster = Cluster::new(hosts);
        let id = admit_open(&mut cluster, 1_000);
        cluster.sleep(1_030 * MILLISECOND);
        assert!(!cluster.ok(host, id, Call::Status).released);
        cluster.sleep(1_100 * MILLISECOND);
        assert!(cluster.ok(host, id, Call::Status).released);
    }
}

#[test]
fn a_waiter_keeps_the_lease_while_its_host_still_takes_the_steward_for_dead() {
    for cut_ms in (2_000..9_000).step_by(130) {
        let mut cluster = Cluster::new(12);
        let id = admit_open(&mut cluster, 100);
        let wait = cluster.start(5, id, Call::Wait);
        cut_off(&mut cluster, 5);
        cluster.sleep(cut_ms * MILLISECOND);
        cluster.network.cuts.clear();
        cluster.sleep(5 * SECOND);
        let reply = cluster.take_reply(wait);
        assert!(reply.is_none(), "{cut_ms} ms: {reply:?}");
    }
}

#[test]
fn a_call_that_is_held_up_keeps_no_lease_unless_it_is_the_owners() {
    for operator in [false, true] {
        let mut cluster = Cluster::new(12);
        let ids = [(); 20].map(|()| admit_open(&mut cluster, 1_000));
        (cluster.caller.operator, cluster.caller.key[0]) = (operator, 1);
        cluster.sleep(990 * MILLISECOND);
        (cluster.network.cuts).extend((1..12).map(|host| (host, 5)));
        ids.iter()
            .for_each(|&id| _ = cluster.start(5, id, Call::Wait));
        cluster.sleep(20 * MILLISECOND);
        cluster.network.cuts.clear();
        cluster.sleep(SECOND / 2);
        assert_eq!(cluster.total(|stats| stats.coflows_stewarded), 0);
    }
}

#[test]
fn roll_calls_of_many_hosts_keep_to_the_budget() {
    let transport = transport::Config::new(Policy::FifoTiers, 12_500_000, 1_472);
    let mut cluster = Cluster::starting(200, Config::default(), transport);
    cluster.sleep(5 * SECOND);
    (0..100).for_each(|_| _ = admit_open(&mut cluster, 10_000));
    for _ in 0..15 {
        let before = cluster.hosts[&0].stats().bytes_sent;
        cluster.sleep(10 * SECOND);
        let sent = cluster.hosts[&0].stats().bytes_sent - before;
        assert!(sent < 12_500_000 * 10 / 200, "{sent} bytes");
    }
    assert_eq!(cluster.total(|stats| stats.coflows_stewarded), 0);
}

#[test]
fn a_lease_starts_when_its_answer_has_come_through_a_backlog() {
    let mut cluster = slow_cluster();
    let start_backlog = clog(&mut cluster, (0, 3), 3);
    let id = cluster.id();
    cluster.ok(0, id, leased(4_000));
    start_backlog(&mut cluster);
    let asked_at = cluster.now;
    cluster.ok(3, id, Call::Status);
    assert!(cluster.now > asked_at + 2 * SECOND);
    cluster.sleep(3_900 * MILLISECOND);
    assert!(!cluster.ok(0, id, Call::Status).released);
}

#[test]
fn a_reader_that_is_cut_off_keeps_the_lease_for_the_eviction_time() {
    for (seconds, left) in [
        (3, FLOW_BYTES),
        (50, FLOW_BYTES),
        (70, FLOW_BYTES),
        (250, FLOW_BYTES),
        (400, 0),
    ] {
        let mut cluster = Cluster::new(12);
        let id = cluster.id();
        cluster.ok(0, id, leased(2_000));
        cluster.sleep(SECOND);
        cluster.start(2, id, Call::Hold);
        (cluster.network.cuts).extend((0..12).flat_map(|host| [(2, host), (host, 2)]));
        cluster.sleep(seconds * SECOND);
        cluster.network.cuts.clear();
        cluster.sleep(30 * SECOND);
        assert_eq!(cluster.stored_bytes(2), left, "after {seconds} s");
    }
}

#[test]
fn a_lease_starts_afresh_after_a_brief_lack_of_quorum_that_ends_before_it() {
    let mut cluster = Cluster::new(6);
    let id = cluster.id();
    cluster.ok(0, id, leased(2_000));
    cluster.sleep(SECOND / 2);
    cluster.network.deaf_to_control.extend([2, 3, 4, 5]);
    cluster.sleep(SECOND * 7 / 10);
    cluster.network.deaf_to_control.clear();
    cluster.sleep(SECOND * 3 / 2);
    assert_eq!(cluster.stored_bytes(2), FLOW_BYTES);
}

#[test]
fn many_short_leases_cost_little_while_they_run_and_all_lapse() {
    let mut cluster = slow_cluster();
    let ids = [(); 600].map(|()| cluster.id());
    let waits = ids.map(|id| {
        let (whole, estimate, lease_ms) = (None, None, Some(10_000));
        cluster.ok(
            0,
            id,
            Call::Submit {
                whole,
                estimate,
                lease_ms,
            },
        );
        cluster.start(0, id, Call::Wait)
    });
    for wait in waits {
        cluster.on(0, |host, _| host.abandon_request(wait));
    }
    cluster.sleep(6 * SECOND);
    for request in ids.map(|id| cluster.start(0, id, Call::Status)) {
        cluster.finish(request);
    }
    cluster.sleep(SECOND);
    let before = cluster.hosts[&0].stats().bytes_sent;
    cluster.sleep(6 * SECOND);
    let sent = cluster.hosts[&0].stats().bytes_sent - before;
    assert!(sent < (6 << 20) / 100, "{sent} bytes");
    assert_eq!(cluster.total(|stats| stats.coflows_stewarded), 600);
    cluster.sleep(20 * SECOND);
    assert_eq!(cluster.total(|stats| stats.coflows_stewarded), 0);
}

#[test]
fn a_lease_lapses_among_hosts_that_are_always_slow() {
    let mut cluster = Cluster::new(6);
    let id = cluster.id();
    cluster.ok(0, id, leased(400));
    cluster.network.narrow.insert(2, MILLISECOND);
    cluster.sleep(30 * SECOND);
    assert_eq!(cluster.total(|stats| stats.coflows_stewarded), 0);
}

#[test]
fn an_id_from_the_future_locks_out_no_other_when_it_is_released() {
    let mut cluster = Cluster::new(6);
    let ahead_ms: u128 = 10 * 3_600_000;
    let id = CoflowId((u128::from_be_bytes(cluster.id().0) + (ahead_ms << 80)).to_be_bytes());
    cluster.ok(0, id, open());
    cluster.ok(0, id, Call::Release);
    cluster.sleep(2 * cluster.limits.retention);
    cluster.submit(0, shuffle(&[1], &[2]));
}

#[test]
fn a_complete_coflow_is_read_with_no_steward_and_no_quorum() {
    let mut cluster = Cluster::new(6);
    let id = cluster.submit(0, shuffle(&[1], &[2]));
    cluster.sleep(SECOND);
    for host in [0, 1, 3, 4, 5] {
        cluster.kill(host);
    }
    for _ in 0..3 {
        let read = cluster.call(2, id, locate(0, 0));
        assert!(matches!(read, Response::Located { .. }), "{read:?}");
        cluster.sleep(300 * SECOND);
    }
    // A host that has restarted cannot know that its disk is current.
    cluster.boot(2);
    assert_eq!(cluster.refusal(2, id, locate(0, 0)).code, Code::Unavailable);
}

#[test]
fn a_host_lists_what_it_takes_part_in_or_is_steward_of() {
    let mut cluster = Cluster::new(6);
    cluster.caller.label = "nightly".into();
    let received = cluster.submit(0, shuffle(&[1, 3], &[2]));
    let sent = cluster.submit(2, shuffle(&[2], &[3]));
    let empty = cluster.id();
    cluster.ok(2, empty, open());
    cluster.submit(0, shuffle(&[1], &[3]));
    cluster.caller.label.clear();
    assert_eq!(cluster.ok(4, sent, Call::Wait).label, "nightly");
    let first = [(received, 2 * FLOW_BYTES), (sent, 0)];
    assert_eq!(list(&mut cluster, 2, None), first);
    assert_eq!(list(&mut cluster, 2, Some(sent)), [(empty, 0)]);
    cluster.ok(5, empty, Call::Release);
    cluster.boot(2);
    cluster.sleep(10 * SECOND);
    assert_eq!(list(&mut cluster, 2, None), first);
    assert_eq!(list(&mut cluster, 2, Some(sent)), []);
}

#[test]
fn a_wait_that_ends_in_trouble_leaves_the_whole_lease() {
    let mut cluster = Cluster::new(6);
    let (id, mut call) = (cluster.id(), leased(12_000));
    if let Call::Submit { whole, .. } = &mut call {
        cluster.files.insert("data-1".into(), None);
        whole.as_mut().unwrap().groups[0].senders[0].late = true;
    }
    cluster.ok(0, id, call);
    let watch = cluster.start(0, id, Call::Watch(Vec::new()));
    cluster.sleep(4 * SECOND);
    cluster.kill(1);
    cluster.finish(watch);
    cluster.sleep(11_900 * MILLISECOND);
    assert!(!cluster.ok(0, id, Call::Status).released);
}

#[test]
fn a_read_that_begins_while_the_roll_call_waits_for_a_dead_host_keeps_the_lease() {
    for (dead, cut_s) in (3..12).flat_map(|dead| [(dead, 25), (dead, 35)]) {
        let mut cluster = Cluster::new(12);
        let id = cluster.id();
        cluster.ok(0, id, leased(30_000));
        cluster.sleep(28 * SECOND);
        cluster.kill(dead);
        cluster.sleep(47 * SECOND);
        let read = cluster.call(2, id, locate(0, 0));
        assert!(matches!(read, Response::Located { .. }), "{read:?}");
        cut_off(&mut cluster, 2);
        let hold = cluster.start(2, id, Call::Hold);
        cluster.sleep(cut_s * SECOND);
        cluster.network.cuts.clear();
        cluster.sleep(100 * SECOND);
        assert_eq!(
            cluster.stored_bytes(2),
            FLOW_BYTES,
            "host {dead}, {cut_s} s"
        );
        cluster.on(2, |host, _| host.abandon_request(hold));
        cluster.sleep(200 * SECOND);
        assert_eq!(cluster.stored_bytes(2), 0);
    }
}

#[test]
fn a_read_that_begins_in_a_cut_during_the_roll_call_is_refused_or_keeps_the_lease() {
    for dead in 3..12 {
        let mut cluster = Cluster::new(12);
        let id = cluster.id();
        cluster.ok(0, id, leased(30_000));
        cluster.sleep(28 * SECOND);
        cluster.kill(dead);
        cluster.sleep(47 * SECOND);
        cut_off(&mut cluster, 2);
        let read = cluster.start(2, id, locate(0, 0));
        let hold = cluster.start(2, id, Call::Hold);
        cluster.sleep(25 * SECOND);
        cluster.network.cuts.clear();
        let is_served = matches!(cluster.finish(read), Response::Located { .. });
        cluster.sleep(100 * SECOND);
        assert!(
            !is_served || cluster.stored_bytes(2) == FLOW_BYTES,
            "host {dead}"
        );
        cluster.on(2, |host, _| host.abandon_request(hold));
        cluster.sleep(200 * SECOND);
        assert_eq!(cluster.stored_bytes(2), 0);
    }
}

#[test]
fn a_bystander_that_keeps_restarting_holds_no_lease_for_long() {
    for (up_ms, within) in [(1_000, 30), (30, 150)] {
        let mut cluster = Cluster::new(12);
        for id in [(); 20].map(|()| cluster.id()) {
            cluster.ok(0, id, leased(3_000));
        }
        cluster.sleep(SECOND);
        let end = cluster.now + within * SECOND;
        while cluster.now < end {
            cluster.kill(9);
            cluster.sleep(5 * SECOND);
            cluster.boot(9);
            cluster.sleep(up_ms * MILLISECOND);
        }
        assert_eq!(cluster.stored_bytes(2), 0, "up for {up_ms} ms");
    }
}

#[test]
fn a_lease_lapses_though_some_bystander_has_always_just_died() {
    let mut cluster = Cluster::new(60);
    let id = cluster.id();
    cluster.ok(0, id, leased(3_000));
    cluster.sleep(SECOND);
    for host in 10..20 {
        cluster.kill(host);
        cluster.sleep(8 * SECOND);
    }
    assert_eq!(cluster.stored_bytes(2), 0);
}

#[test]
fn a_lease_lapses_though_its_receivers_die_one_after_another() {
    let mut cluster = Cluster::new(60);
    let (id, whole) = (cluster.id(), Some(shuffle(&[1], &[2, 3, 4, 5])));
    let (estimate, lease_ms) = (None, Some(3_000));
    cluster.ok(
        0,
        id,
        Call::Submit {
            whole,
            estimate,
            lease_ms,
        },
    );
    cluster.sleep(SECOND);
    for host in 3..6 {
        cluster.kill(host);
        cluster.sleep(50 * SECOND);
    }
    cluster.sleep(Config::default().evict_after + 50 * SECOND);
    assert_eq!(cluster.stored_bytes(2), 0);
}

#[test]
fn a_call_that_is_still_being_parsed_keeps_the_lease_if_it_is_the_owners() {
    for (host, after_ms, is_owner) in [
        (0, 500, true),
        (0, 1_030, true),
        (5, 500, true),
        (0, 500, false),
        (5, 500, false),
    ] {
        let mut cluster = Cluster::new(12);
        let id = admit_open(&mut cluster, 1_000);
        cluster.sleep(after_ms * MILLISECOND);
        cluster.caller.key[0] ^= u8::from(!is_owner);
        let call = cluster.start(host, id, Call::Announce);
        cluster.sleep(10 * SECOND);
        assert_eq!(
            cluster.total(|stats| stats.coflows_stewarded) == 1,
            is_owner
        );
        cluster.on(host, |host, _| host.abandon_request(call));
        cluster.sleep(2 * SECOND);
        assert_eq!(cluster.total(|stats| stats.coflows_stewarded), 0);
    }
}

#[test]
fn there_is_nothing_to_hold_once_a_coflow_has_no_lease() {
    let mut cluster = Cluster::new(6);
    let (plain, chosen) = (cluster.submit(0, shuffle(&[1], &[2])), cluster.id());
    cluster.ok(0, chosen, leased(60_000));
    cluster.ok(0, chosen, Call::Release);
    cluster.sleep(SECOND);
    for id in [plain, chosen] {
        let reply = cluster.call(2, id, Call::Hold);
        assert!(matches!(reply, Response::NothingToHold), "{reply:?}");
    }
}
