//! Coflows that go on without a host.

use tagflow_protocol::io::StoredFlow;
use tagflow_protocol::manifest::Source;
use tagflow_protocol::request::{Call, Code, Response, Trouble, Verdict};
use tagflow_protocol::reroute::{Move, Reroute, SenderMove};
use tagflow_protocol::{CoflowId, FlowId, HostId, MILLISECOND, SECOND};

use crate::cluster::*;
use crate::troubles::{half_done, inventory};

fn hosts(from: HostId, to: HostId) -> Move {
    Move {
        from,
        to,
        flow: None,
    }
}

pub fn reroute(number: u32, senders: &[(HostId, HostId)], receivers: &[(HostId, HostId)]) -> Call {
    let sender = |&(from, to): &_| SenderMove {
        hosts: hosts(from, to),
        source: None,
        late: false,
    };
    let reroute = Reroute {
        senders: senders.iter().map(sender).collect(),
        receivers: receivers
            .iter()
            .map(|&(from, to)| hosts(from, to))
            .collect(),
        user: None,
    };
    Call::Reroute { number, reroute }
}

/// The entry with flow `index` is sent from the file `rerun` on another host.
pub fn rerun(number: u32, index: u32, from: HostId, to: HostId) -> Call {
    let (path, flow) = ("rerun".into(), Some(FlowId { batch: 0, index }));
    let sender = SenderMove {
        hosts: Move { from, to, flow },
        source: Some((
            Source::Partitioned {
                path,
                index: "index".into(),
            },
            None,
        )),
        late: false,
    };
    let reroute = Reroute {
        senders: vec![sender],
        ..Reroute::default()
    };
    Call::Reroute { number, reroute }
}

pub fn cut_off(cluster: &mut Cluster, host: HostId) {
    let others = cluster.list.iter().filter(|&&other| other != host);
    (cluster.network.cuts).extend(others.flat_map(|&other| [(host, other), (other, host)]));
}

#[track_caller]
pub fn completes(cluster: &mut Cluster, id: CoflowId) {
    let start = cluster.now;
    assert_eq!(
        cluster.ok(5, id, Call::Wait).verdict,
        Some(Verdict::Complete)
    );
    assert!(
        cluster.now - start < SECOND / 4,
        "{} ns",
        cluster.now - start
    );
}

#[track_caller]
pub fn fails(cluster: &mut Cluster, id: CoflowId) -> Code {
    match cluster.ok(5, id, Call::Wait).verdict {
        Some(Verdict::Failed(error)) => error.code,
        other => panic!("{other:?}"),
    }
}

pub fn flows_received(cluster: &Cluster, host: HostId) -> u64 {
    cluster.hosts[&host].transport().counters().bytes_received / FLOW_BYTES
}

/// Every copy on any disk: its flow, its host and its version.
pub fn copies(cluster: &Cluster) -> Vec<(u32, HostId, u64)> {
    let version = |flow: &StoredFlow| (0..10).find(|&version| flow.sums == Some(sums_of(version)));
    let mut copies = Vec::new();
    for (&host, disk) in &cluster.disks {
        let copy = |flow: &StoredFlow| {
            (
                flow.key.with_copy(0).flow.index,
                host,
                version(flow).unwrap(),
            )
        };
        copies.extend(disk.flows.values().map(copy));
    }
    copies.sort_unstable();
    copies
}

/// An open coflow from hosts 1 and 2 to hosts 3 and 4, with every flow saved.
pub fn saved_and_open(cluster: &mut Cluster) -> CoflowId {
    let (id, batch) = (cluster.id(), shuffle(&[1, 2], &[3, 4]));
    cluster.ok(0, id, open());
    cluster.ok(0, id, Call::Add { number: 0, batch });
    cluster.sleep(2 * SECOND);
    id
}

/// Bytes move before the admission is chosen. Only those of one that is never chosen may move again.
#[test]
fn no_flow_moves_again_once_the_host_that_dies_has_admitted_its_coflow() {
    let mut answered = 0;
    for hops in 0..40 {
        let mut cluster = Cluster::with_all_groups(8);
        let (id, submit) = (cluster.id(), || whole(shuffle(&[1, 2], &[3, 4])));
        // It saves nothing, so there is no verdict before it dies.
        cluster.paces.insert(3, (1, 0));
        let request = cluster.start(3, id, submit());
        cluster.sleep(hops * HOP);
        let is_answered = cluster.take_reply(request).is_some();
        answered += u64::from(is_answered);
        cluster.kill(3);
        let is_kept = cluster.ok(5, id, submit()).ticket.host == 3;
        assert!(is_kept || !is_answered, "after {hops} hops");
        cluster.ok(5, id, reroute(0, &[], &[(3, 6)]));
        completes(&mut cluster, id);
        let received = [4, 6].map(|host| flows_received(&cluster, host));
        assert!(!is_kept || received == [2, 2], "after {hops} hops");
    }
    assert!((1..40).contains(&answered));
}

#[test]
fn a_dead_receivers_flows_go_to_its_stand_in_and_no_others_move() {
    let mut cluster = Cluster::new(8);
    let id = saved_and_open(&mut cluster);
    let ticket = cluster.ok(0, id, Call::Status).ticket;
    cluster.kill(3);
    let start = cluster.now;
    let status = cluster.ok(5, id, reroute(0, &[], &[(3, 6)]));
    assert!(
        cluster.now - start < 100 * MILLISECOND,
        "the dead host is not waited for"
    );
    assert_eq!((status.ticket, status.flows), (ticket, 4));
    cluster.ok(5, id, Call::Seal);
    completes(&mut cluster, id);
    assert_eq!([4, 6].map(|host| flows_received(&cluster, host)), [2, 2]);
    let saved = |flows: [u32; 2]| Some([flows.into(), Vec::new()]);
    assert_eq!(
        inventory(&mut cluster, id),
        [(4, saved([1, 3])), (6, saved([0, 2]))]
    );
    assert!(matches!(
        cluster.call(6, id, locate(0, 2)),
        Response::Located { .. }
    ));
    assert_eq!(cluster.refusal(4, id, locate(0, 2)).host, Some(6));
}

#[test]
fn a_dead_mappers_late_flows_come_from_its_rerun() {
    let mut cluster = Cluster::new(8);
    let id = half_done(&mut cluster);
    cluster.kill(2);
    assert_eq!(
        cluster.ok(5, id, Call::Watch(Vec::new())).troubles,
        [(2, Trouble::Silent)]
    );
    assert_eq!(cluster.ok(5, id, rerun(0, 3, 2, 6)).troubles, []);
    completes(&mut cluster, id);
    assert_eq!([3, 4].map(|host| flows_received(&cluster, host)), [2, 2]);
}

#[test]
fn a_stand_in_may_be_late_too() {
    let mut cluster = Cluster::new(8);
    let id = cluster.id();
    cluster.kill(1);
    cluster.ok_unbound(0, id, whole(shuffle(&[1], &[3])));
    cluster.files.insert("data-1".into(), None);
    let Call::Reroute {
        number,
        mut reroute,
    } = reroute(0, &[(1, 6)], &[])
    else {
        unreachable!()
    };
    reroute.senders[0].late = true;
    cluster.ok(5, id, Call::Reroute { number, reroute });
    cluster.sleep(200 * SECOND);
    assert_eq!(cluster.ok(5, id, Call::Status).verdict, None);
    cluster.files.clear();
    cluster.boot(6);
    assert_eq!(
        cluster.ok(5, id, Call::Wait).verdict,
        Some(Verdict::Complete)
    );
}

#[test]
fn a_former_receiver_that_wakes_frees_its_copies_and_sends_readers_on() {
    let mut cluster = Cluster::new(8);
    let id = saved_and_open(&mut cluster);
    cut_off(&mut cluster, 3);
    cluster.ok(5, id, reroute(0, &[], &[(3, 6)]));
    cluster.ok(5, id, Call::Seal);
    completes(&mut cluster, id);
    cluster.network.cuts.clear();
    cluster.sleep(2 * SECOND);
    assert_eq!(cluster.stored_bytes(3), 0);
    assert_eq!(cluster.hosts[&3].stats().bytes_reserved, 0);
    let error = cluster.refusal(3, id, locate(0, 0));
    assert_eq!((error.code, error.host), (Code::WrongHost, Some(6)));
    cluster.ok(5, id, Call::Release);
    cluster.sleep(SECOND);
    assert_eq!(cluster.total(|stats| stats.coflows_joined), 0);
}

#[test]
fn a_reader_that_waits_at_the_former_receiver_is_sent_on_and_its_room_is_freed() {
    let mut cluster = Cluster::new(8);
    let id = half_done(&mut cluster);
    let read = cluster.start(3, id, locate(0, 2));
    cluster.sleep(SECOND);
    assert!(cluster.hosts[&3].stats().bytes_reserved > 0);
    cluster.ok(5, id, reroute(0, &[], &[(3, 6)]));
    let Response::Error(error) = cluster.finish(read) else {
        panic!("it was served");
    };
    assert_eq!((error.code, error.host), (Code::WrongHost, Some(6)));
    cluster.sleep(SECOND);
    assert_eq!(cluster.hosts[&3].stats().bytes_reserved, 0);
}

/// Only the receiver can reach the former sender, so that never hears of the reroute.
#[test]
fn a_former_sender_that_has_not_heard_gets_nothing_saved() {
    let mut cluster = Cluster::new(8);
    cluster.network.cuts.extend([(1, 3), (3, 1)]);
    let id = cluster.submit(0, shuffle(&[1], &[3]));
    cut_off(&mut cluster, 1);
    cluster.hung.insert(6);
    cluster.ok_unbound(5, id, rerun(0, 0, 1, 6));
    cluster
        .network
        .cuts
        .retain(|&cut| cut != (1, 3) && cut != (3, 1));
    cluster.network.deaf_to_control.insert(1);
    cluster.sleep(20 * SECOND);
    assert_eq!(flows_received(&cluster, 3), 0);
}

#[test]
fn a_reroute_is_safe_to_repeat_and_outlives_its_steward_and_every_restart() {
    let mut cluster = Cluster::new(8);
    let id = saved_and_open(&mut cluster);
    let calls = [reroute(7, &[(1, 6)], &[(3, 6)]), reroute(2, &[], &[(6, 7)])];
    for call in calls.iter().chain(&calls) {
        cluster.ok(5, id, call.clone());
    }
    assert_eq!(
        cluster.refusal(5, id, reroute(7, &[], &[(4, 6)])).code,
        Code::Conflict
    );
    (0..8).for_each(|host| cluster.boot(host));
    cluster.ok(5, id, Call::Seal);
    assert_eq!(
        cluster.ok(5, id, Call::Wait).verdict,
        Some(Verdict::Complete)
    );
    cluster.sleep(10 * MILLISECOND);
    assert_eq!(
        [3, 4, 6, 7].map(|host| cluster.stored_bytes(host) / FLOW_BYTES),
        [0, 2, 0, 2]
    );
    cluster.ok(5, id, calls[0].clone());
    assert_eq!(
        cluster
            .refusal(5, id, reroute(8, &[(7, 6)], &[(4, 6)]))
            .code,
        Code::Decided
    );

    // A lost copy now comes from the stand-in.
    cluster.kill(1);
    cluster.replace(7);
    assert!(matches!(
        cluster.call(7, id, locate(0, 0)),
        Response::Located { .. }
    ));
}

#[test]
fn a_reroute_moves_the_batches_before_it_and_no_later_one() {
    let mut cluster = Cluster::new(8);
    let id = saved_and_open(&mut cluster);
    let add = |number| Call::Add {
        number,
        batch: shuffle(&[1], &[3]),
    };
    cluster.ok(0, id, add(9));
    cluster.ok(0, id, reroute(0, &[], &[(3, 6)]));
    cluster.ok(0, id, add(5));
    cluster.kill(0);
    cluster.ok(5, id, Call::Seal);
    completes(&mut cluster, id);
    // The former receiver deletes its copies once the new one has read them back.
    cluster.sleep(10 * MILLISECOND);
    assert_eq!(
        [3, 6].map(|host| cluster.stored_bytes(host) / FLOW_BYTES),
        [1, 3]
    );
}

#[test]
fn bad_reroutes_are_refused_and_change_nothing() {
    let mut cluster = Cluster::new(8);
    let id = saved_and_open(&mut cluster);
    cluster.ok(5, id, reroute(0, &[], &[(3, 6)]));
    let mut one_source_for_all = rerun(1, 0, 1, 6);
    if let Call::Reroute { reroute, .. } = &mut one_source_for_all {
        reroute.senders[0].hosts.flow = None;
    }
    for (call, code) in [
        (one_source_for_all, Code::BadManifest),
        (reroute(1, &[], &[]), Code::BadManifest),
        (reroute(1, &[(1, 1)], &[]), Code::BadManifest),
        (reroute(1, &[], &[(4, 80)]), Code::BadManifest),
        (reroute(1, &[], &[(4, 5), (4, 7)]), Code::BadManifest),
        (reroute(1, &[], &[(4, 5), (6, 3)]), Code::Conflict),
        (rerun(1, 4, 1, 6), Code::NotFound),
        (rerun(1, 2, 1, 6), Code::Conflict),
    ] {
        assert_eq!(cluster.refusal(5, id, call.clone()).code, code, "{call:?}");
    }
    cluster.caller.key = [1; 16];
    assert_eq!(
        cluster.refusal(5, id, reroute(1, &[], &[(4, 7)])).code,
        Code::Forbidden
    );
    cluster.caller.key = [0; 16];
    cluster.ok(5, id, Call::Seal);
    completes(&mut cluster, id);
    assert_eq!(
        [4, 6].map(|host| cluster.stored_bytes(host) / FLOW_BYTES),
        [2, 2]
    );
}

#[test]
fn a_stand_in_that_cannot_take_its_part_fails_the_coflow_as_with_a_batch() {
    type Setup = fn(&mut Cluster) -> Call;
    let setups: [(Setup, Code); 4] = [
        (
            |c| (c.files.insert("rerun".into(), None), rerun(0, 0, 1, 6)).1,
            Code::SourceMissing,
        ),
        (
            |c| {
                (
                    c.on(6, |host, _| host.set_draining(true)),
                    reroute(0, &[], &[(3, 6)]),
                )
                    .1
            },
            Code::Draining,
        ),
        (
            |c| {
                (
                    c.capacities.insert(6, 1_500),
                    c.report_space(6),
                    reroute(0, &[], &[(3, 6)]),
                )
                    .2
            },
            Code::NoSpace,
        ),
        (
            |c| {
                (
                    c.capacities.insert(4, 3_500),
                    c.report_space(4),
                    reroute(0, &[], &[(3, 4)]),
                )
                    .2
            },
            Code::NoSpace,
        ),
    ];
    for (setup, code) in setups {
        let mut cluster = Cluster::new(8);
        let id = saved_and_open(&mut cluster);
        let call = setup(&mut cluster);
        assert_eq!(cluster.refusal(5, id, call).code, code);
        assert_eq!(fails(&mut cluster, id), code);
    }
}

/// Host 1 is cut off just before it blames host 3, so its report comes after the reroute.
#[test]
fn a_blame_that_the_reroute_explains_is_dropped() {
    let start = || {
        let mut cluster = Cluster::new(8);
        cluster.network.cuts.extend([(1, 3), (3, 1)]);
        let id = cluster.submit(0, shuffle(&[1], &[3]));
        (cluster, id)
    };
    let (mut unaided, id) = start();
    assert_eq!(fails(&mut unaided, id), Code::HostLost);
    let (mut cluster, id) = start();
    cluster.sleep(unaided.now - cluster.now - SECOND / 2);
    cut_off(&mut cluster, 1);
    cluster.sleep(SECOND);
    cluster.ok(5, id, reroute(0, &[], &[(3, 6)]));
    cluster.network.cuts.clear();
    let verdict = cluster.ok(5, id, Call::Wait).verdict;
    assert_eq!(verdict, Some(Verdict::Complete));
}

#[test]
fn a_former_receivers_own_fault_fails_nothing() {
    let mut cluster = Cluster::new(8);
    let id = half_done(&mut cluster);
    cluster.sleep(SECOND);
    cut_off(&mut cluster, 3);
    cluster.capacities.insert(3, cluster.stored_bytes(3));
    cluster.report_space(3);
    cluster.ok(5, id, reroute(0, &[], &[(3, 6)]));
    cluster.network.cuts.clear();
    cluster.sleep(10 * SECOND);
    assert_eq!(cluster.ok(5, id, Call::Status).verdict, None);
}

#[test]
fn a_moved_late_entry_stays_late_and_its_move_can_be_asked_for_again() {
    let mut cluster = Cluster::new(8);
    let id = half_done(&mut cluster);
    cluster.ok(5, id, reroute(0, &[(2, 6)], &[]));
    cluster.sleep(5 * SECOND);
    for number in [1, 2] {
        let mut call = rerun(number, 3, 6, 7);
        if let Call::Reroute { reroute, .. } = &mut call {
            reroute.senders[0].source = None;
        }
        assert_eq!(cluster.ok(5, id, call).verdict, None);
    }
}

#[test]
fn a_rerun_may_be_shorter_than_its_receivers_declared() {
    let mut cluster = Cluster::new(8);
    let id = half_done(&mut cluster);
    cluster.sleep(SECOND);
    cluster.flow_bytes = FLOW_BYTES / 2;
    let mut call = rerun(0, 3, 2, 6);
    if let Call::Reroute { reroute, .. } = &mut call {
        reroute.receivers.push(hosts(3, 7));
        let hosts = Move {
            flow: Some(FlowId { batch: 0, index: 0 }),
            ..hosts(1, 5)
        };
        let other = SenderMove {
            hosts,
            ..reroute.senders[0].clone()
        };
        reroute.senders.push(other);
    }
    cluster.ok(5, id, call);
    completes(&mut cluster, id);
}

/// Host 1 has sent part of a long flow, and only the receiver can still reach it.
#[test]
fn a_stand_in_takes_over_a_flow_under_way_even_with_another_length() {
    for longer in [0, 1] {
        let (mut cluster, mut batch) = (Cluster::new(8), shuffle(&[1], &[3]));
        (
            batch.groups[0].senders[0].bytes,
            batch.groups[0].receivers[0].bytes,
        ) = (None, None);
        cluster.flow_bytes = 20_000_000;
        cluster.network.narrow.insert(1, 1_000);
        let id = cluster.submit(0, batch);
        cluster.sleep(2 * SECOND);
        cut_off(&mut cluster, 1);
        (cluster.network.cuts).retain(|&cut| cut != (1, 3) && cut != (3, 1));
        cluster.network.deaf_to_control.insert(1);
        let received = |cluster: &Cluster| cluster.hosts[&3].transport().counters().bytes_received;
        cluster.hung.insert(6);
        cluster.ok_unbound(5, id, rerun(0, 0, 1, 6));
        cluster.sleep(SECOND);
        let before = received(&cluster);
        cluster.sleep(2 * SECOND);
        assert!(before > 0 && received(&cluster) == before);

        cluster.flow_bytes += longer;
        cluster.ok(5, id, rerun(1, 0, 6, 7));
        let verdict = cluster.ok(5, id, Call::Wait).verdict;
        assert_eq!(verdict, Some(Verdict::Complete));
        let again = received(&cluster) - cluster.flow_bytes;
        assert_eq!(again > before / 2, longer > 0, "{again} of {before}");
    }
}

#[test]
fn a_receiver_that_dies_with_all_its_flows_is_trouble() {
    let mut cluster = Cluster::new(8);
    let id = saved_and_open(&mut cluster);
    cluster.kill(3);
    let watch = cluster.start(5, id, Call::Watch(Vec::new()));
    cluster.sleep(2 * SECOND);
    let Some(Response::Status(status)) = cluster.take_reply(watch) else {
        panic!("no news");
    };
    assert_eq!(status.troubles, [(3, Trouble::Silent)]);
}

/// Runs the shipped roles with a reroute after each `stride`th event of a coflow's life, and a host
/// cut off or restarted after each one that follows. Hosts 3 and 4 swap their flows, so that a stale
/// report has the right counts, and host 6 has other bytes than host 1.
fn race(stride: usize) {
    type Fault = fn(&mut Cluster);
    let faults: [Fault; 7] = [
        |_| {},
        |cluster| cut_off(cluster, 0),
        |cluster| cut_off(cluster, 1),
        |cluster| cut_off(cluster, 3),
        |cluster| cut_off(cluster, 6),
        |cluster| cluster.boot(0),
        |cluster| cluster.boot(6),
    ];
    let steps = |cluster: &mut Cluster, count| (0..count).for_each(|_| _ = cluster.step(u64::MAX));
    let moments = || (0..160).step_by(stride);
    let (mut rerouted, mut too_late) = (0, 0);
    for (before, after) in moments().flat_map(|before| moments().map(move |after| (before, after)))
    {
        for ((kind, fault), swaps) in faults
            .iter()
            .enumerate()
            .flat_map(|f| [(f, false), (f, true)])
        {
            let case = format!("fault {kind}, {before} and {after} steps, swaps: {swaps}");
            let (mut cluster, mut call) = (Cluster::new(7), rerun(0, 0, 1, 6));
            if let (Call::Reroute { reroute, .. }, true) = (&mut call, swaps) {
                reroute.receivers = vec![hosts(3, 4), hosts(4, 3)];
            }
            cluster.files.insert("rerun".into(), Some(9));
            let id = cluster.id();
            let submit = cluster.start(0, id, whole(shuffle(&[1, 2], &[3, 4])));
            steps(&mut cluster, before);
            cluster.start(0, id, call.clone());
            steps(&mut cluster, after);
            fault(&mut cluster);
            cluster.sleep(3 * SECOND);
            cluster.network.cuts.clear();
            if !matches!(cluster.take_reply(submit), Some(Response::Status(_))) {
                cluster.ok(5, id, whole(shuffle(&[1, 2], &[3, 4])));
            }
            let chosen = match cluster.call(5, id, call) {
                Response::Status(_) => true,
                Response::Error(error) if error.code == Code::Decided => false,
                other => panic!("{case}: {other:?}"),
            };
            let verdict = cluster.ok(5, id, Call::Wait).verdict;
            assert_eq!(verdict, Some(Verdict::Complete), "{case}");
            let expected = |index: u32| {
                let host = 3 + (index as HostId + HostId::from(chosen && swaps)) % 2;
                (index, host, if chosen && index < 2 { 9 } else { 0 })
            };
            let expected = Vec::from_iter((0..4).map(expected));
            let copies_now = copies(&cluster);
            assert!(
                expected.iter().all(|copy| copies_now.contains(copy)),
                "{case}: {copies_now:?}"
            );
            cluster.sleep(3 * SECOND);
            assert_eq!(copies(&cluster), expected, "{case}");
            *(if chosen { &mut rerouted } else { &mut too_late }) += 1;
        }
    }
    assert!(rerouted > 0 && too_late > 0, "{rerouted} and {too_late}");
}

#[test]
fn whenever_a_reroute_and_a_fault_come_each_flow_is_saved_once_from_one_version() {
    race(23);
}

#[test]
#[ignore = "takes minutes"]
fn so_it_is_at_every_step() {
    race(1);
}
