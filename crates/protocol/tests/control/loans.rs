//! Reads at hosts that do not hold the flows.

use tagflow_protocol::control::{Config, Quota};
use tagflow_protocol::request::{Call, Code, Response, Verdict};
use tagflow_protocol::{CoflowId, FlowId, HostId, MILLISECOND, Run, SECOND};

use crate::cluster::*;
use crate::holders::{complete, delete_sources, holders, second, start_moving};
use crate::readings::read;

/// Starts a read of the first flows, to which all further calls belong. Returns the call that ends it.
fn borrow(cluster: &mut Cluster, host: HostId, id: CoflowId, count: u32) -> u64 {
    cluster.caller.loan = Some(cluster.now);
    let (first, stride) = (FlowId { batch: 0, index: 0 }, 1);
    cluster.start(
        host,
        id,
        Call::Borrow {
            flows: vec![Run {
                first,
                count,
                stride,
            }],
            in_order: true,
        },
    )
}

fn end(cluster: &mut Cluster, host: HostId, request: u64) {
    cluster.on(host, |host, _| host.abandon_request(request));
    cluster.caller.loan = None;
}

/// A host that is no holder, sender or steward.
fn outsider(cluster: &Cluster) -> HostId {
    let holders = holders(cluster, 0);
    [3, 4].into_iter().find(|it| !holders.contains(it)).unwrap()
}

#[test]
fn a_read_borrows_only_what_its_host_lacks_and_only_for_itself() {
    for host in [2, 4, 5] {
        let mut cluster = Cluster::new(8);
        let id = cluster.submit(5, shuffle(&[0, 1], &[2, 3, 6]));
        let (start, loan) = (cluster.now, borrow(&mut cluster, host, id, 7));
        let locates = Vec::from_iter((0..6).map(|it| cluster.start(host, id, locate(0, it))));
        for request in locates {
            assert!(matches!(cluster.finish(request), Response::Located { .. }));
        }
        assert!(cluster.now - start < 20 * MILLISECOND);
        assert_eq!(cluster.refusal(host, id, locate(0, 6)).code, Code::NotFound);
        assert_eq!(cluster.stored_bytes(host), 6 * FLOW_BYTES);

        cluster.caller.loan = None;
        assert_eq!(
            cluster.refusal(host, id, locate(0, 1)).code,
            Code::WrongHost
        );
        end(&mut cluster, host, loan);
        assert_eq!(
            cluster.stored_bytes(host),
            if host == 2 { 2 * FLOW_BYTES } else { 0 }
        );
        cluster.sleep(10 * SECOND);
        assert_eq!(
            cluster.total(|it| it.calls_in_progress + it.handovers_left),
            0
        );
    }
}

#[test]
fn only_the_owner_borrows_and_only_after_the_verdict() {
    for (last, outcome) in [
        (Call::Seal, Ok(())),
        (Call::Cancel, Ok(())),
        (Call::Release, Err(Code::Released)),
    ] {
        let mut cluster = Cluster::new(8);
        let (id, batch) = (cluster.id(), shuffle(&[0, 1], &[2]));
        cluster.ok(5, id, open());
        cluster.ok(5, id, Call::Add { number: 0, batch });
        cluster.caller.key = [1; 16];
        borrow(&mut cluster, 3, id, 2);
        assert_eq!(read(&mut cluster, 3, id), Err(Code::Forbidden));

        cluster.caller.key = [0; 16];
        borrow(&mut cluster, 3, id, 2);
        let request = cluster.start(3, id, locate(0, 0));
        cluster.sleep(50 * SECOND);
        assert!(cluster.take_reply(request).is_none() && cluster.stored_bytes(3) == 0);
        cluster.ok(5, id, last);
        match cluster.finish(request) {
            Response::Error(error) => assert_eq!(Err(error.code), outcome),
            _ => assert_eq!(Ok(()), outcome),
        }
    }
}

/// In one case the holder that dies is the steward too.
#[test]
fn a_read_goes_on_from_the_other_copy_within_two_seconds() {
    for (steward, is_under_way) in [(5, false), (5, true), (2, false), (2, true)] {
        let mut cluster = Cluster::new(8);
        cluster.caller.spare_copies = 1;
        let id = cluster.submit(steward, shuffle(&[0, 1], &[2]));
        cluster.sleep(SECOND);
        delete_sources(&mut cluster);
        let host = outsider(&cluster);
        borrow(&mut cluster, host, id, 2);
        let request = cluster.start(host, id, locate(0, 1));
        while is_under_way && cluster.hosts[&host].stats().coflows_joined == 0 {
            cluster.step(u64::MAX);
        }
        cluster.kill(2);
        let start = cluster.now;
        assert!(matches!(cluster.finish(request), Response::Located { .. }));
        let took = cluster.now - start;
        assert!(
            (SECOND / 10..2 * SECOND).contains(&took),
            "{steward} {is_under_way}: {took} ns"
        );
    }
}

/// Hosts that have had late answers count a silence more slowly, for a while after the overload has ended.
#[test]
fn so_it_does_within_three_just_after_an_overload() {
    for relay_ms in [2, 5, 20] {
        let mut cluster = Cluster::new(8);
        let id = complete(&mut cluster, 2);
        delete_sources(&mut cluster);
        let host = outsider(&cluster);
        cluster.network.relay_time = relay_ms * MILLISECOND;
        for number in 0..400 {
            let other = cluster.id();
            cluster.start(number % 8, other, open());
            cluster.sleep(SECOND / 40);
        }
        cluster.network.relay_time = 0;
        cluster.sleep(SECOND);
        cluster.kill(2);
        let start = cluster.now;
        borrow(&mut cluster, host, id, 2);
        assert_eq!(read(&mut cluster, host, id), Ok(0));
        let took = cluster.now - start;
        assert!(took < 3 * SECOND, "{took} ns");
    }
}

#[test]
fn a_read_goes_round_a_cut_and_a_damaged_copy() {
    for is_cut in [true, false] {
        let mut cluster = Cluster::new(8);
        let id = complete(&mut cluster, 2);
        delete_sources(&mut cluster);
        let host = outsider(&cluster);
        match is_cut {
            true => cluster.network.cuts.extend([(2, host)]),
            false => cluster.unreadable.extend(cluster.disks[&2].flows.keys()),
        }
        borrow(&mut cluster, host, id, 2);
        assert_eq!(read(&mut cluster, host, id), Ok(0));
    }
}

#[test]
fn a_borrower_is_told_of_a_loss_only_when_no_holder_could_have_the_flow() {
    let mut cluster = Cluster::new(8);
    let id = complete(&mut cluster, 2);
    delete_sources(&mut cluster);
    let (host, second) = (outsider(&cluster), second(&cluster));
    cluster.kill(second);
    cluster.replace(2);
    borrow(&mut cluster, host, id, 2);
    assert_eq!(read(&mut cluster, host, id), Err(Code::HostLost));
    cluster.replace(second);
    cluster.sleep(20 * SECOND);
    assert_eq!(read(&mut cluster, host, id), Err(Code::DataLost));
}

#[test]
fn a_read_outlasts_the_move_of_its_hosts_own_flows() {
    let mut cluster = Cluster::new(8);
    let id = complete(&mut cluster, 1);
    borrow(&mut cluster, 2, id, 2);
    assert_eq!(read(&mut cluster, 2, id), Ok(0));
    start_moving(&mut cluster, 2);
    cluster.sleep(SECOND);
    assert_eq!(
        (cluster.stored_bytes(2), read(&mut cluster, 2, id)),
        (0, Ok(0))
    );
}

#[test]
fn a_host_that_has_refused_a_lot_can_borrow_from_it() {
    let mut cluster = Cluster::new(8);
    let id = complete(&mut cluster, 1);
    let mut limits = cluster.limits.clone();
    limits.default_quota.bytes = Some(3 * FLOW_BYTES / 2);
    cluster.on(3, |host, _| host.set_limits(limits));
    cluster.ok(5, id, crate::reroutes::reroute(0, &[], &[(2, 3)]));
    cluster.sleep(SECOND);
    borrow(&mut cluster, 3, id, 1);
    assert_eq!(read(&mut cluster, 3, id), Ok(0));
}

#[test]
fn a_restart_deletes_a_loan_and_its_holders_stop_offering() {
    let mut cluster = Cluster::new(8);
    let id = complete(&mut cluster, 1);
    borrow(&mut cluster, 3, id, 2);
    cluster.start(3, id, locate(0, 0));
    while cluster.stored_bytes(3) == 0 {
        cluster.step(u64::MAX);
    }
    cluster.boot(3);
    cluster.sleep(30 * SECOND);
    assert_eq!(
        (
            cluster.stored_bytes(3),
            cluster.hosts[&3].stats().coflows_joined
        ),
        (0, 0)
    );
    let offers = |cluster: &Cluster| cluster.hosts[&2].transport().counters().offers;
    let before = offers(&cluster);
    cluster.sleep(100 * SECOND);
    assert_eq!(offers(&cluster), before);
}

/// In one case the later flows fill the room before the first can come. In another the read had
/// that one before its loan began, so it is never spent, and the second comes late.
#[test]
fn a_loan_passes_through_less_room_than_it_takes() {
    for (first, late_holders) in [(0, &[][..]), (0, &[2]), (1, &[2, 6])] {
        let mut cluster = Cluster::new(8);
        let id = cluster.submit(5, shuffle(&[0, 1, 4, 5], &[2, 6, 7]));
        cluster.ok(5, id, Call::Wait);
        let mut limits = cluster.limits.clone();
        limits.default_quota.bytes = Some(5 * FLOW_BYTES / 2);
        cluster.on(3, |host, _| host.set_limits(limits));
        (cluster.network.cuts).extend(late_holders.iter().map(|&it| (it, 3)));
        let start = cluster.now;
        borrow(&mut cluster, 3, id, 12);
        for index in first..12 {
            cluster.start(3, id, locate(0, index));
        }
        cluster.sleep(SECOND);
        cluster.network.cuts.clear();
        for index in first..12 {
            let Response::Located(found) = cluster.call(3, id, locate(0, index)) else {
                panic!("flow {index} is refused");
            };
            assert!(cluster.disks[&3].flows.contains_key(&found.key));
            assert!(cluster.stored_bytes(3) <= 2 * FLOW_BYTES);
            cluster.start(3, id, Call::Spend(vec![FlowId { batch: 0, index }]));
        }
        assert!(cluster.now - start < 5 * SECOND);
    }
}

#[test]
fn a_read_that_pauses_leaves_room_for_other_reads_and_coflows() {
    let mut cluster = Cluster::new(8);
    let id = cluster.submit(5, shuffle(&[0, 1, 4, 5], &[2, 6, 7]));
    cluster.ok(5, id, Call::Wait);
    cluster.capacities.insert(3, 10 * FLOW_BYTES);
    cluster.report_space(3);
    for _ in 0..3 {
        borrow(&mut cluster, 3, id, 12);
        for index in 0..12 {
            cluster.start(3, id, locate(0, index));
        }
        cluster.sleep(3 * SECOND);
        let answer = cluster.call(3, id, locate(0, 0));
        assert!(matches!(answer, Response::Located(_)), "{answer:?}");
    }
    cluster.caller.loan = None;
    let other = cluster.submit(5, shuffle(&[0, 1], &[3]));
    let verdict = cluster.ok(5, other, Call::Wait).verdict;
    assert_eq!(verdict, Some(Verdict::Complete));
}

#[test]
fn a_read_whose_loan_is_over_quota_is_told_so() {
    let default_quota = Quota {
        bytes: Some(5 * FLOW_BYTES / 2),
        coflows: None,
    };
    let mut cluster = Cluster::with(
        4,
        Config {
            default_quota,
            ..Default::default()
        },
    );
    let [id, _] = [2, 3].map(|receiver| {
        let id = cluster.submit(0, shuffle(&[0, 1], &[receiver]));
        cluster.ok(0, id, Call::Wait);
        id
    });
    borrow(&mut cluster, 3, id, 2);
    let (start, refusal) = (cluster.now, cluster.refusal(3, id, locate(0, 0)));
    assert_eq!(refusal.code, Code::Unavailable);
    assert!(refusal.message.contains("allows tenant"), "{refusal}");
    assert!(cluster.now - start < 11 * SECOND);
}

#[test]
fn a_cut_from_the_only_holder_ends_a_read_only_after_the_host_timeout() {
    for seconds in [20, 50, 80] {
        let mut cluster = Cluster::new(8);
        let id = complete(&mut cluster, 1);
        cluster.network.cuts.insert((2, 3));
        borrow(&mut cluster, 3, id, 2);
        let request = cluster.start(3, id, locate(0, 0));
        cluster.sleep(seconds * SECOND);
        cluster.network.cuts.clear();
        match cluster.finish(request) {
            Response::Error(error) => assert_eq!((error.code, seconds), (Code::HostLost, 80)),
            _ => assert!(seconds < 60),
        }
    }
}

#[test]
fn a_loan_of_an_earlier_boot_is_deleted_with_no_record_and_no_keeper() {
    for is_late in [false, true] {
        let mut cluster = Cluster::new(8);
        let id = cluster.submit(5, shuffle(&[0], &[2]));
        cluster.ok(5, id, Call::Wait);
        let before = cluster.disks[&4].clone();
        borrow(&mut cluster, 4, id, 1);
        let read = cluster.call(4, id, locate(0, 0));
        assert!(matches!(read, Response::Located { .. }));
        (0..8).for_each(|host| cluster.kill(host));
        let flows = cluster.disks.insert(4, before).unwrap().flows;
        let found = *flows.values().next().unwrap();
        if is_late {
            cluster.boot(4);
        }
        cluster.disks.get_mut(&4).unwrap().flows = flows;
        match is_late {
            true => cluster.on(4, |host, now| host.handle_found(now, found)),
            false => cluster.boot(4),
        }
        cluster.sleep(SECOND);
        assert_eq!(cluster.stored_bytes(4), 0, "{is_late}");
    }
}
