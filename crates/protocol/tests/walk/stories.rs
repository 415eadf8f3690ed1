//! Walks that are longer than the default, or need a step of their own.

use tagflow_protocol::request::{Call, Code, HolderState, Response, Verdict};
use tagflow_protocol::*;

use crate::cluster::{FLOW_BYTES, locate, shuffle, sums_of};
use crate::promises::play;
use crate::world::{Start::*, Step::*, Who::*, *};

pub fn after(start: Start, steps: &[Step]) -> World {
    let mut world = World::new(start, steps);
    steps.iter().for_each(|&step| world.take(step).unwrap());
    world
}

#[test]
fn a_restarted_sender_does_not_leave_on_an_earlier_read_back() {
    let mut w = after(Complete, &[Drain(Sender), Undrain(Sender), Restart(Sender)]);
    w.c.sleep(3 * SECOND);
    w.c.disks.get_mut(&R).unwrap().flows.pop_first();
    w.take(Leave(Sender)).unwrap();
    assert_eq!((w.find(Sender), w.check_copies()), (None, Ok(())));
}

#[test]
fn a_sender_that_has_lost_its_journal_does_not_leave_before_a_steward_tells_it() {
    for restarts in [false, true] {
        let mut w = after(Complete, &[]);
        w.c.disks.get_mut(&R).unwrap().flows.pop_first();
        w.c.kill(STEWARD);
        w.c.replace(S);
        if restarts {
            w.c.sleep(200 * MILLISECOND);
            w.c.boot(S);
        }
        w.set_moving(S, true);
        assert!((0..2).any(|_| w.may_stop(S)));
        assert_eq!(w.check_copies(), Ok(()), "{restarts}");
        w.set_moving(S, false);
        w.c.boot(S);
        w.set_moving(S, true);
        assert!(w.may_stop(S), "the wait is over for good");
    }
}

#[test]
fn a_sender_without_its_journal_stays_while_its_coflow_has_no_steward() {
    let mut w = after(Complete, &[]);
    w.c.disks.get_mut(&R).unwrap().flows.pop_first();
    assert_eq!(w.holders_of(*w.saved.first().unwrap()), []);
    w.c.kill(STEWARD);
    w.c.replace(S);
    // The root answers it, and then the keepers lose their quorum.
    w.c.sleep(200 * MILLISECOND);
    (0..2).for_each(|keeper| w.c.kill(keeper));
    w.set_moving(S, true);
    let leaves = (0..3).any(|_| w.may_stop(S));
    let is_saved = !w.holders_of(*w.saved.first().unwrap()).is_empty();
    assert!(is_saved || !leaves, "it leaves with the last source");
    (0..2).for_each(|keeper| w.c.boot(keeper));
    w.c.boot(STEWARD);
    assert!((0..3).any(|_| w.may_stop(S)));
    assert_eq!(w.check_copies(), Ok(()));
}

#[test]
fn an_open_coflows_sender_does_not_leave_on_a_dead_receivers_word() {
    let mut w = after(Open, &[]);
    w.set_moving(S, true);
    w.c.sleep(14_900 * MILLISECOND);
    w.c.kill(R);
    assert!(!w.may_stop(S));
}

#[test]
fn a_returning_receiver_drops_no_copy_for_a_third_holder_that_is_dead() {
    let mut w = after(TwoCopies, &[]);
    let (second, flow) = (w.find(Heir).unwrap(), *w.saved.first().unwrap());
    w.take(Cut(Receiver)).unwrap();
    w.c.sleep(20 * SECOND);
    let third = w
        .holders_of(flow)
        .into_iter()
        .find(|it| ![R, second].contains(it));
    w.c.kill(third.unwrap());
    w.heal();
    for _ in 0..3_000 {
        w.c.sleep(10 * MILLISECOND);
        assert!(w.holders_of(flow).len() >= 2);
    }
}

#[test]
fn nobody_leaves_while_the_only_other_copy_cannot_be_read() {
    for start in [Open, Complete, Failed] {
        let mut w = after(start, &[]);
        w.c.reread_time = 600 * SECOND;
        w.set_moving(R, true);
        assert!(!w.may_stop(R));
        assert_eq!(w.c.disks[&R].flows.len(), 2);
    }
}

#[test]
fn a_holder_with_no_working_disk_is_not_whole_and_is_replaced() {
    for (start, holders) in [(Complete, 1), (TwoCopies, 3)] {
        let mut w = after(start, &[]);
        w.c.on(R, |it, now| {
            it.handle_disk_fault(now, Some("no write has ended".into()))
        });
        w.c.sleep(5 * SECOND);
        assert_eq!(w.holders_of(*w.saved.first().unwrap()).len(), holders);
        let risks = w.c.ok(0, w.id, Call::Status).risks;
        let states = Vec::from_iter(risks.iter().map(|it| it.holders[0].state));
        assert_eq!(
            states,
            Vec::from_iter((holders == 1).then_some(HolderState::Blocked))
        );
    }
}

#[test]
fn a_host_that_is_emptied_and_drained_at_once_still_takes_its_old_share() {
    for start in [Open, Independent] {
        let mut w = after(start, &[]);
        w.c.files.clear();
        w.c.replace(R);
        w.c.on(R, |it, _| it.set_draining(true));
        w.c.sleep(10 * SECOND);
        w.take(Seal).unwrap();
        assert_eq!(w.c.ok(0, w.id, Call::Wait).verdict, Some(Verdict::Complete));
    }
}

#[test]
fn a_drained_host_takes_no_batch_after_a_restart_or_from_a_new_steward() {
    let (drain, restart, stop) = (Drain(Receiver), Restart(Receiver), SwitchOff(Receiver));
    for steps in [
        &[drain, NewSteward, Add, stop][..],
        &[drain, restart, Add, stop],
        &[drain, NewSteward, restart, Add, stop],
    ] {
        assert_eq!(play(Open, steps), Some(Ok(())), "{steps:?}");
    }
}

fn completes(mut w: World) {
    w.c.sleep(10 * SECOND);
    w.heal();
    w.take(Seal).unwrap();
    assert_eq!(w.c.ok(0, w.id, Call::Wait).verdict, Some(Verdict::Complete));
}

#[test]
fn other_places_stand_in_for_sources_that_have_left() {
    completes(after(Open, &[Leave(Sender), Reroute]));
    completes(after(Open, &[Reinstall(Receiver)]));
    completes(after(Open, &[Leave(Receiver), NewSteward, Reroute]));
    completes(after(Open, &[Leave(Receiver), Cut(Heir), Reroute]));
}

#[test]
fn any_heir_that_was_cut_off_stands_in_for_a_silent_sender_as_soon_as_it_is_back() {
    for heir in [6, 7] {
        let mut w = after(Open, &[]);
        for other in [STAND_IN, 13 - heir] {
            w.set_moving(other, true);
        }
        w.take(Leave(Receiver)).unwrap();
        assert_eq!(w.find(Heir), Some(heir));
        w.set_moving(STAND_IN, false);
        [Cut(Heir), Reroute, Seal]
            .into_iter()
            .for_each(|it| w.take(it).unwrap());
        w.c.sleep(10 * SECOND);
        w.heal();
        w.c.sleep(10 * SECOND);
        assert_eq!(
            w.c.ok(0, w.id, Call::Status).verdict,
            Some(Verdict::Complete)
        );
    }
}

#[test]
fn a_former_copy_stands_in_for_a_reinstalled_senders_source() {
    let mut w = after(Open, &[Reinstall(Sender), Reroute, Seal]);
    assert_eq!(w.c.ok(0, w.id, Call::Wait).verdict, Some(Verdict::Complete));
    completes(after(Open, &[Reinstall(Sender)]));
    completes(after(Open, &[Reinstall(Sender), Cut(Receiver), Reroute]));
    completes(after(
        Open,
        &[Reinstall(Sender), Unmount(Receiver), Reroute],
    ));
}

#[test]
fn a_missing_source_fails_its_coflow_if_no_former_copy_can_come() {
    let mishaps: [fn(&mut World); 4] = [
        |w| _ = w.c.disks.get_mut(&R).unwrap().flows.pop_first(),
        |w| w.c.network.cuts.extend([(R, STAND_IN), (STAND_IN, R)]),
        |w| w.c.kill(R),
        |w| {
            w.c.start(0, w.id, reroute(0, R, STAND_IN));
            w.c.replace(R)
        },
    ];
    for mishap in mishaps {
        let mut w = after(Open, &[Reinstall(Sender)]);
        mishap(&mut w);
        w.take(Reroute).unwrap();
        w.c.sleep(150 * SECOND);
        let verdict = w.c.ok(0, w.id, Call::Status).verdict;
        assert!(matches!(verdict, Some(Verdict::Failed(_))), "{verdict:?}");
    }
}

#[test]
fn it_fails_as_soon_as_a_dead_former_receiver_is_lost() {
    let mut w = after(Open, &[Reinstall(Sender)]);
    w.c.kill(R);
    w.c.sleep(20 * SECOND);
    w.take(Reroute).unwrap();
    w.c.sleep(30 * SECOND);
    assert_eq!(w.c.ok(0, w.id, Call::Status).verdict, None);
    w.c.sleep(17 * SECOND);
    let verdict = w.c.ok(0, w.id, Call::Status).verdict;
    assert!(matches!(verdict, Some(Verdict::Failed(_))), "{verdict:?}");
}

/// A former copy has stood in for the source of `S`.
fn with_waiver() -> World {
    let mut w = after(Open, &[]);
    w.c.files.insert(format!("data-{S}"), None);
    w.take(Reroute).unwrap();
    w.c.sleep(5 * SECOND);
    w
}

#[test]
fn a_source_that_nobody_needs_fails_no_later_batch() {
    let mut w = with_waiver();
    w.take(Add).unwrap();
    completes(w);
}

#[test]
fn nor_does_it_hide_a_later_batchs_missing_source() {
    let mut w = with_waiver();
    w.c.files.insert("data-0".into(), None);
    w.take(Add).unwrap();
    w.c.sleep(5 * SECOND);
    let Some(Verdict::Failed(error)) = w.c.ok(0, w.id, Call::Status).verdict else {
        panic!("it has not failed");
    };
    assert_eq!(error.code, Code::SourceMissing);
}

#[test]
fn it_counts_again_if_its_flow_is_lost_during_a_later_batch() {
    let mut w = with_waiver();
    w.c.hung.insert(S);
    w.take(Add).unwrap();
    w.c.replace(R);
    w.c.replace(STAND_IN);
    w.c.hung.clear();
    w.c.sleep(20 * SECOND);
    let verdict = w.c.ok(0, w.id, Call::Status).verdict;
    assert!(matches!(verdict, Some(Verdict::Failed(_))), "{verdict:?}");
}

#[test]
fn a_sources_loan_ends_if_its_open_coflow_has_lost_or_handed_over_the_flow() {
    for is_lost in [true, false] {
        let mut w = after(Open, &[]);
        if is_lost {
            w.c.hung.insert(S);
            w.c.replace(R);
        } else {
            w.take(Leave(Receiver)).unwrap();
        }
        w.c.sleep(5 * SECOND);
        let (flows, in_order) = (Run::cover(w.saved.first().copied()), false);
        (w.c.caller.loan, w.c.caller.waits_idly) = (Some(1), true);
        w.c.start(7, w.id, Call::Borrow { flows, in_order });
        w.c.caller.waits_idly = false;
        let read = w.c.start(7, w.id, locate(0, 0));
        w.c.sleep(125 * SECOND);
        let answer = w.c.take_reply(read);
        match answer {
            Some(Response::Stalled) if is_lost => {}
            Some(Response::Error(it)) if !is_lost => assert_eq!(it.code, Code::HostLost),
            _ => panic!("{is_lost}: {answer:?}"),
        }
    }
}

#[test]
fn an_ordinary_coflows_former_copy_is_served_though_another_flow_is_lost() {
    let mut w = after(Open, &[Reroute]);
    w.c.sleep(3 * SECOND);
    w.take(Cut(Receiver)).unwrap();
    w.take(Seal).unwrap();
    assert_eq!(w.c.ok(0, w.id, Call::Wait).verdict, Some(Verdict::Complete));
    w.c.files
        .extend([S, R].map(|it| (format!("data-{it}"), None)));
    w.c.disks.get_mut(&R).unwrap().flows.pop_first();
    w.c.replace(STAND_IN);
    w.heal();
    w.c.sleep(30 * SECOND);
    let read = w.c.call(STAND_IN, w.id, locate(0, 1));
    assert!(matches!(read, Response::Located(_)), "it is not served");
}

#[test]
fn a_stand_in_that_was_away_at_its_reroute_is_soon_sent_the_former_copy() {
    for others in [0..=STEWARD, R..=R] {
        let mut w = after(Open, &[Leave(Sender)]);
        let others = others.filter(|&it| it != STAND_IN);
        (w.c.network.cuts).extend(others.flat_map(|it| [(it, STAND_IN), (STAND_IN, it)]));
        w.take(Reroute).unwrap();
        w.c.sleep(40 * SECOND);
        w.heal();
        w.c.sleep(8 * SECOND);
        assert!(w.holders_of(*w.saved.first().unwrap()).contains(&STAND_IN));
        completes(w);
    }
}

#[test]
fn a_rerouted_receiver_leaves_an_open_ordinary_coflow() {
    let w = after(Open, &[Reroute, Leave(Receiver)]);
    assert_eq!((w.find(Receiver), w.check_copies()), (None, Ok(())));
    completes(w);
}

#[test]
fn it_stays_while_its_successor_is_silent_or_has_not_read_the_flows_back() {
    let mishaps: [fn(&mut World); 2] = [|w| w.c.kill(STAND_IN), |w| w.c.reread_time = 600 * SECOND];
    for mishap in mishaps {
        let mut w = after(Open, &[Reroute]);
        mishap(&mut w);
        w.set_moving(R, true);
        assert!(!w.may_stop(R));
    }
}

#[test]
fn a_refused_batch_does_not_keep_a_former_receiver() {
    let mut w = after(Independent, &[Reroute, Drain(Receiver)]);
    assert_eq!(w.unmoved(R), Some(0));
    w.take(Add).unwrap();
    assert!(w.may_stop(R));
}

#[test]
fn a_late_disk_fails_no_ordinary_coflow() {
    let mut w = after(Open, &[]);
    w.c.files.insert(format!("data-{S}"), None);
    let found = *w.c.disks[&R].flows.values().next().unwrap();
    w.take(Unmount(Receiver)).unwrap();
    w.c.sleep(5 * SECOND);
    let key = found.key.with_copy(FlowKey::FIRST_SPARE);
    let found = io::StoredFlow { key, ..found };
    w.c.disks.get_mut(&R).unwrap().flows.insert(key, found);
    w.c.on(R, |it, now| it.handle_found(now, found));
    w.take(Seal).unwrap();
    assert_eq!(w.c.ok(0, w.id, Call::Wait).verdict, Some(Verdict::Complete));
}

#[test]
fn a_late_disks_second_copy_keeps_no_host_whose_flows_others_have() {
    for (start, steps) in [(Independent, [Cancel]), (Complete, [Drain(Receiver)])] {
        let mut w = after(start, &[]);
        let found = *w.c.disks[&R].flows.values().next().unwrap();
        w.take(steps[0]).unwrap();
        let key = found.key.with_copy(FlowKey::FIRST_SPARE);
        let found = io::StoredFlow { key, ..found };
        w.c.disks.get_mut(&R).unwrap().flows.insert(key, found);
        w.c.on(R, |it, now| it.handle_found(now, found));
        w.set_moving(R, true);
        assert!(w.may_stop(R), "{start:?}");
        w.c.kill(R);
        assert_eq!(w.check_copies(), Ok(()));
    }
}

#[test]
fn a_host_does_not_leave_with_a_failed_coflows_other_version() {
    for (is_same, has_digest, is_moving) in (0..8).map(|it| (it & 1 > 0, it & 2 > 0, it & 4 > 0)) {
        let mut w = after(Independent, &[]);
        let mut found = *w.c.disks[&R].flows.values().next().unwrap();
        w.take(Cancel).unwrap();
        found.key = found.key.with_copy(FlowKey::FIRST_SPARE);
        if !is_same {
            found.sums = Some(sums_of(1));
        }
        w.c.disks
            .get_mut(&R)
            .unwrap()
            .flows
            .insert(found.key, found);
        if !has_digest {
            found.sums = None;
        }
        if is_moving {
            w.set_moving(R, true);
        }
        w.c.on(R, |it, now| it.handle_found(now, found));
        if !is_moving {
            w.set_moving(R, true);
        }
        assert_eq!(w.may_stop(R), is_same, "{has_digest} {is_moving}");
    }
}

#[test]
fn a_refused_reroute_leaves_an_independent_coflow_open() {
    for (is_member, is_drained) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut w = after(Independent, &[]);
        let host = if is_member { S } else { 6 };
        let room = if is_drained { 1 << 30 } else { FLOW_BYTES / 2 };
        w.c.capacities.insert(host, room);
        w.c.report_space(host);
        w.set_moving(host, is_drained);
        assert!(!is_drained || w.may_stop(host));
        assert!(w.call(reroute(0, R, host)));
        for _ in 0..2 {
            w.c.sleep(20 * SECOND);
            let code = if is_drained {
                Code::Draining
            } else {
                Code::NoSpace
            };
            assert_eq!(w.c.refusal(host, w.id, locate(0, 0)).code, code);
            assert_eq!(w.c.stored_bytes(host), 0);
            assert_eq!(w.unmoved(host), is_drained.then_some(0));
            w.c.boot(host);
        }
        assert!(w.call(reroute(1, host, STAND_IN)));
        completes(w);
    }
}

#[test]
fn a_host_leaves_a_failed_independent_coflow() {
    let mut w = after(Independent, &[]);
    let (number, batch) = (1, shuffle(&[0, 1], &[R]));
    w.c.hung.insert(1);
    w.c.start(0, w.id, Call::Add { number, batch });
    w.c.sleep(SECOND);
    assert_eq!(w.c.disks[&R].flows.len(), 3);
    w.take(Cancel).unwrap();
    w.take(Leave(Receiver)).unwrap();
    assert_eq!((w.find(Receiver), w.check_copies()), (None, Ok(())));
    let heir = w.find(Heir).unwrap();
    assert!(matches!(
        w.c.call(heir, w.id, locate(0, 0)),
        Response::Located(_)
    ));
    assert_eq!(w.c.refusal(heir, w.id, locate(1, 0)).code, Code::Cancelled);
    w.c.replace(heir);
    assert_eq!(w.c.refusal(heir, w.id, locate(0, 0)).code, Code::DataLost);
}

#[test]
fn a_failed_coflows_former_receiver_leaves_only_if_its_successor_has_the_flows() {
    for start in [Open, Independent] {
        let w = after(start, &[Reroute, Cancel, Leave(Receiver)]);
        assert_eq!((w.find(Receiver), w.check_copies()), (None, Ok(())));
        let w = after(start, &[Reroute, Cancel, Flip(Heir), Leave(Receiver)]);
        assert_eq!(w.check_copies(), Ok(()));
    }
}

#[test]
fn a_copy_whose_host_restarts_as_it_is_retired_is_asked_again() {
    for pause in (0..8).map(|it| it * 100 * MILLISECOND) {
        let mut w = after(OpenTwoCopies, &[]);
        let (second, flow) = (w.find(Heir).unwrap(), *w.saved.first().unwrap());
        w.c.record_times
            .extend((0..3).map(|it| (it, 300 * MILLISECOND)));
        let stand_in = if second == STAND_IN { 6 } else { STAND_IN };
        w.c.start(STEWARD, w.id, reroute(0, R, stand_in));
        w.c.sleep(pause);
        w.c.capacities.insert(second, FLOW_BYTES / 2);
        w.c.replace(second);
        w.c.sleep(10 * SECOND);
        w.take(Seal).unwrap();
        w.c.sleep(60 * SECOND);
        w.c.files.insert(format!("data-{S}"), None);
        w.holders_of(flow)
            .into_iter()
            .for_each(|it| w.c.replace(it));
        let denial = w.c.refusal(stand_in, w.id, locate(0, 0));
        assert_eq!(denial.code, Code::DataLost, "{pause}");
    }
}
