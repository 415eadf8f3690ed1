//! A holder that lacks a flow gets it from wherever it still is.

use tagflow_protocol::request::{Call, Code, Response, Verdict};
use tagflow_protocol::reroute::{self, Move, SenderMove};
use tagflow_protocol::*;

use crate::cluster::{Disk, HOP, locate, shuffle, sums_of};
use crate::stories::after;
use crate::world::{Start::*, Step::*, Who::*, *};

fn read(w: &mut World, host: HostId, index: u32) -> Result<Option<Digest>, Code> {
    match w.c.call(host, w.id, locate(0, index)) {
        Response::Located(found) => Ok(found.digest),
        Response::Error(error) => Err(error.code),
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_stand_ins_bytes_replace_those_that_a_holder_has_passed_on() {
    for pause in (0..30).map(|it| it * HOP).chain([SECOND]) {
        for (is_holder, reread_time) in [
            (true, MILLISECOND),
            (false, MILLISECOND),
            (false, 2 * SECOND),
        ] {
            let mut w = after(Open, &[Restart(Receiver), Cut(Sender)]);
            w.c.reread_time = reread_time;
            let hosts = |from, to| Move {
                from,
                to,
                flow: None,
            };
            let mut reroute = reroute::Reroute::default();
            reroute.receivers.push(hosts(R, STAND_IN));
            w.c.start(STEWARD, w.id, Call::Reroute { number: 0, reroute });
            w.c.sleep(pause);
            w.c.files.insert(format!("data-{S}"), Some(1));
            let mut reroute = reroute::Reroute::default();
            reroute.senders.push(SenderMove {
                hosts: hosts(S, if is_holder { R } else { 0 }),
                source: None,
                late: false,
            });
            w.c.ok(STEWARD, w.id, Call::Reroute { number: 1, reroute });
            w.c.sleep(5 * SECOND);
            w.take(Seal).unwrap();
            assert_eq!(w.c.ok(0, w.id, Call::Wait).verdict, Some(Verdict::Complete));
            assert_eq!(read(&mut w, STAND_IN, 0), Ok(sums_of(1).digest));
        }
    }
}

#[test]
fn a_former_copy_of_a_saved_batch_is_served_though_another_flow_is_lost() {
    let mut w = after(Independent, &[Reroute, Cut(Receiver), Seal]);
    assert_eq!(w.c.ok(0, w.id, Call::Wait).verdict, Some(Verdict::Complete));
    w.c.disks.get_mut(&R).unwrap().flows.pop_first();
    w.c.replace(STAND_IN);
    w.heal();
    w.c.sleep(30 * SECOND);
    assert_eq!(read(&mut w, STAND_IN, 1), Ok(sums_of(0).digest));
    assert_eq!(read(&mut w, STAND_IN, 0), Err(Code::DataLost));
}

#[test]
fn a_failed_coflows_saved_batch_is_fetched_again_from_an_unchanged_source() {
    for (version, answer) in [
        (Some(0), Ok(sums_of(0).digest)),
        (Some(1), Err(Code::DataLost)),
        (None, Err(Code::DataLost)),
    ] {
        for steps in [
            &[Cancel][..],
            &[Cancel, Restart(Sender)],
            &[Cancel, NewSteward],
        ] {
            let mut w = after(Independent, steps);
            w.c.files.insert(format!("data-{S}"), version);
            w.c.replace(R);
            assert_eq!(read(&mut w, R, 0), answer);
            assert_eq!(read(&mut w, R, 1), Err(Code::DataLost));
        }
    }
}

#[test]
fn a_saved_batchs_copy_needs_no_proof_by_a_flow_that_is_lost() {
    let mut w = after(Independent, &[]);
    let lost = std::mem::take(&mut w.c.files);
    w.c.replace(R);
    w.c.sleep(10 * SECOND);
    w.c.files = lost;
    w.take(Seal).unwrap();
    assert_eq!(w.c.ok(0, w.id, Call::Wait).verdict, Some(Verdict::Complete));
    let disk = w.c.disks.get_mut(&R).unwrap();
    disk.flows.pop_first();
    disk.records.clear();
    w.c.boot(R);
    assert_eq!(read(&mut w, R, 1), Ok(sums_of(0).digest));
}

#[test]
fn a_receiver_from_before_a_batch_was_saved_gives_it_back() {
    let mut w = after(Independent, &[]);
    let (number, batch) = (1, shuffle(&[0, 1], &[R]));
    w.c.queued.insert("data-1".into(), 10 * SECOND);
    w.c.start(0, w.id, Call::Add { number, batch });
    w.c.sleep(SECOND);
    assert_eq!(w.c.disks[&R].flows.len(), 3);
    w.take(Reroute).unwrap();
    let flow = locate(1, 0);
    assert!(matches!(
        w.c.call(STAND_IN, w.id, flow.clone()),
        Response::Located(_)
    ));
    w.c.files.insert("data-0".into(), None);
    w.c.replace(STAND_IN);
    assert!(matches!(
        w.c.call(STAND_IN, w.id, flow),
        Response::Located(_)
    ));
}

#[test]
fn the_unchanged_part_of_a_saved_batchs_source_repairs_its_flow() {
    let mishaps: [(fn(&mut World), _); 11] = [
        (|_| {}, Ok(())),
        (|w| w.c.kill(STEWARD), Ok(())),
        (|w| w.c.boot(6), Ok(())),
        // The sender has the flow's term.
        (|w| w.c.kill(6), Ok(())),
        (|w| w.c.replace(6), Ok(())),
        (|w| _ = (w.c.replace(6), w.c.boot(S)), Ok(())),
        // The other receiver has the rest of the source's sum.
        (|w| w.c.replace(S), Ok(())),
        (|w| _ = (w.c.replace(S), w.c.boot(6)), Ok(())),
        (|w| _ = (w.c.replace(S), w.c.kill(6)), Err(Code::HostLost)),
        // No disk is left that knows what the flow was.
        (
            |w| _ = (w.c.replace(S), w.c.replace(6)),
            Err(Code::DataLost),
        ),
        (
            |w| _ = w.c.files.insert(format!("data-{S}"), Some(1)),
            Err(Code::DataLost),
        ),
    ];
    for (case, (mishap, expected)) in mishaps.into_iter().enumerate() {
        for (is_cancelled, is_moved) in [(true, false), (false, false), (false, true)] {
            let mut w = after(Independent, &[]);
            w.c.files.clear();
            let (number, batch) = (1, shuffle(&[S], &[STAND_IN, 6]));
            assert!(w.call(Call::Add { number, batch }));
            let reader = if is_moved { 7 } else { STAND_IN };
            if is_cancelled {
                w.take(Cancel).unwrap();
            } else if is_moved {
                assert!(w.call(reroute(0, STAND_IN, reader)));
            }
            w.c.last_changed.insert(format!("data-{S}"));
            mishap(&mut w);
            w.c.replace(STAND_IN);
            w.c.replace(reader);
            let mut answer = |host, index| match w.c.call(host, w.id, locate(1, index)) {
                Response::Located(found) => Ok(found.digest),
                Response::Error(error) => Err(error.code),
                other => panic!("{other:?}"),
            };
            let context = format!("case {case}, {is_cancelled}, {is_moved}");
            let expected = expected.map(|()| sums_of(0).digest);
            assert_eq!(answer(reader, 0), expected, "{context}");
            if [4, 5].contains(&case) {
                assert_eq!(answer(6, 1), Err(Code::DataLost), "{context}");
            }
        }
    }
}

#[test]
fn a_missing_source_waits_for_a_former_receivers_disk_only_for_the_host_timeout() {
    let mut w = after(Open, &[Unmount(Receiver)]);
    w.c.files.insert(format!("data-{S}"), None);
    w.c.start(0, w.id, reroute(0, R, STAND_IN));
    w.c.sleep(30 * SECOND);
    assert_eq!(w.c.ok(0, w.id, Call::Seal).verdict, None);
    w.c.sleep(60 * SECOND);
    let verdict = w.c.ok(0, w.id, Call::Status).verdict;
    assert!(
        matches!(&verdict, Some(Verdict::Failed(it)) if it.code == Code::SourceMissing),
        "{verdict:?}"
    );
}

#[test]
fn a_sender_that_lacks_a_saved_sources_terms_has_them_again_before_the_receivers_are_lost() {
    let mishaps: [fn(&mut World, Disk); 4] = [
        |w, _| w.c.replace(S),
        // So it is after a lost acknowledgement, and after the upgrade from 0.6.0.
        |w, before| _ = (w.c.disks.insert(S, before), w.c.boot(S)),
        |w, _| _ = (w.c.replace(S), w.c.kill(STEWARD)),
        |w, _| {
            w.c.kill(6);
            w.c.replace(S);
            w.c.sleep(20 * SECOND);
            w.c.boot(6);
        },
    ];
    for (case, mishap) in mishaps.into_iter().enumerate() {
        for (is_cancelled, restarts) in [(false, false), (false, true), (true, false)] {
            let mut w = after(Independent, &[]);
            w.c.files.clear();
            let before = w.c.disks[&S].clone();
            let (number, batch) = (1, shuffle(&[S], &[STAND_IN, 6]));
            assert!(w.call(Call::Add { number, batch }));
            if is_cancelled {
                w.take(Cancel).unwrap();
            }
            w.c.last_changed.insert(format!("data-{S}"));
            mishap(&mut w, before);
            w.c.sleep(40 * SECOND);
            w.c.replace(6);
            w.c.replace(STAND_IN);
            if restarts {
                w.c.boot(S);
            }
            let context = format!("case {case}, {is_cancelled}, {restarts}");
            let read = w.c.call(STAND_IN, w.id, locate(1, 0));
            let is_right = matches!(&read, Response::Located(it) if it.digest == sums_of(0).digest);
            assert!(is_right, "{context}: {read:?}");
            let refusal = w.c.refusal(6, w.id, locate(1, 1));
            assert_eq!(refusal.code, Code::DataLost, "{context}");
        }
    }
}

#[test]
fn a_missing_source_fails_its_coflow_once_the_receivers_disk_is_given_up() {
    let mut w = after(Open, &[]);
    w.c.files.insert(format!("data-{S}"), None);
    w.take(Unmount(Receiver)).unwrap();
    w.c.sleep(10 * SECOND);
    assert_eq!(w.c.ok(0, w.id, Call::Status).verdict, None);
    let waiter = w.c.start(0, w.id, Call::Wait);
    w.c.sleep(SECOND);
    (w.c).on(R, |it, _| it.consult_on_disks(Box::new(|_| None)));
    w.c.sleep(35 * SECOND);
    let answer = w.c.take_reply(waiter);
    let Some(Response::Status(status)) = answer else {
        panic!("{answer:?}")
    };
    assert!(matches!(status.verdict, Some(Verdict::Failed(it)) if it.code == Code::SourceMissing));
}

#[test]
fn a_read_anywhere_ends_though_two_holders_find_its_flow_lost_at_different_times() {
    for offset in (0..8).map(|it| it * SECOND / 2) {
        let mut w = after(TwoCopies, &[]);
        let (heir, path) = (w.find(Heir).unwrap(), format!("data-{S}"));
        w.c.files.insert(path.clone(), Some(1));
        w.c.queued.insert(path, 3 * SECOND);
        w.c.replace(R);
        w.c.kill(heir);
        w.c.caller.loan = Some(1);
        let (flows, in_order) = (Run::cover(w.saved.first().copied()), true);
        let reader = (5..8).find(|&it| it != heir).unwrap();
        w.c.start(reader, w.id, Call::Borrow { flows, in_order });
        let read = w.c.start(reader, w.id, locate(0, 0));
        w.c.sleep(offset);
        w.c.replace(heir);
        w.c.sleep(30 * SECOND);
        let answer = w.c.take_reply(read);
        let is_refused = matches!(&answer, Some(Response::Error(it)) if it.code == Code::DataLost);
        assert!(is_refused, "{offset}: {answer:?}");
    }
}

#[test]
fn a_read_does_not_wait_for_a_sender_that_has_left_the_cluster() {
    let mut w = after(Complete, &[]);
    w.c.kill(S);
    w.c.list = (0..3).collect();
    w.c.propose(control::membership::Change::Leave(S));
    w.c.replace(R);
    w.c.sleep(2 * SECOND);
    let start = w.c.now;
    assert_eq!(w.c.refusal(R, w.id, locate(0, 0)).code, Code::DataLost);
    assert!(w.c.now - start < 5 * SECOND, "it has waited");
}

/// The stand-in has lost all. Its lot's second holder has only flow 0 of batch 1, and no proof. The sources have changed.
fn with_lone_unproven_copy(has_sibling: bool) -> World {
    let mut w = after(OpenTwoCopies, &[]);
    let (number, batch) = (1, shuffle(&[S], &[R, 7]));
    assert!(w.call(Call::Add { number, batch }));
    w.take(Reroute).unwrap();
    w.take(Seal).unwrap();
    w.c.sleep(20 * SECOND);
    (w.c.files).extend([S, R].map(|it| (format!("data-{it}"), Some(1))));
    for host in S..STEWARD {
        w.c.kill(host);
        let disk = w.c.disks.get_mut(&host).unwrap();
        disk.records.clear();
        disk.flows.retain(|key, _| match key.flow {
            FlowId { batch: 1, index: 0 } => host != STAND_IN,
            flow => flow.batch == 1 && has_sibling,
        });
    }
    (S..STEWARD).for_each(|host| w.c.boot(host));
    w
}

#[test]
fn a_holder_has_its_copy_proved_by_its_sources_sum_for_a_reader_at_another() {
    let mut w = with_lone_unproven_copy(true);
    let read = w.c.call(STAND_IN, w.id, locate(1, 0));
    let is_right = matches!(&read, Response::Located(it) if it.digest == sums_of(0).digest);
    assert!(is_right, "{read:?}");
}

#[test]
fn a_read_does_not_wait_for_a_copy_that_its_holder_cannot_prove() {
    let mut w = with_lone_unproven_copy(false);
    let error = w.c.refusal(STAND_IN, w.id, locate(1, 0));
    assert_eq!(error.code, Code::DataLost);
    assert!(error.message.contains("tagflow rescue"), "{error}");
}

/// The former receiver is cut off, and has not heard the verdict. The sources have changed since.
fn with_former_copy_out_of_reach() -> World {
    let mut w = after(Open, &[Cut(Receiver)]);
    let mut reroute = reroute::Reroute::default();
    let hosts = Move {
        from: R,
        to: STAND_IN,
        flow: None,
    };
    reroute.receivers.push(hosts);
    reroute.senders.push(SenderMove {
        hosts: Move { to: 6, ..hosts },
        source: None,
        late: false,
    });
    assert!(w.call(Call::Reroute { number: 0, reroute }) && w.call(Call::Seal));
    assert_eq!(w.c.ok(0, w.id, Call::Wait).verdict, Some(Verdict::Complete));
    w.c.files.insert(format!("data-{S}"), Some(1));
    w
}

#[test]
fn a_former_copy_repairs_a_flow_whose_source_has_changed_with_no_reader() {
    let mut w = with_former_copy_out_of_reach();
    w.c.kill(STAND_IN);
    w.c.network.cuts.clear();
    w.c.replace(STAND_IN);
    w.c.sleep(60 * SECOND);
    assert_eq!(w.holders_of(FlowId { batch: 0, index: 0 }), [STAND_IN]);
}

#[test]
fn wrong_bytes_from_elsewhere_do_not_discredit_a_former_copy() {
    let mut w = with_former_copy_out_of_reach();
    let disk = w.c.disks.get_mut(&STAND_IN).unwrap();
    disk.flows.values_mut().next().unwrap().sums = Some(sums_of(1));
    w.c.boot(STAND_IN);
    assert_eq!(read(&mut w, STAND_IN, 0), Err(Code::HostLost));
    w.c.reread_time = SECOND;
    w.c.network.cuts.clear();
    w.c.boot(R);
    w.c.sleep(SECOND / 2);
    assert_eq!(read(&mut w, STAND_IN, 0), Ok(sums_of(0).digest));
}

/// Its holder has another version, and nothing to prove or disprove that by.
#[test]
fn a_former_copy_takes_the_place_of_one_that_cannot_be_proved() {
    for (version, expected) in [(0, Ok(sums_of(0).digest)), (2, Err(Code::DataLost))] {
        let mut w = with_former_copy_out_of_reach();
        for (host, version) in [(STAND_IN, 1), (R, version)] {
            let disk = w.c.disks.get_mut(&host).unwrap();
            disk.flows.values_mut().next().unwrap().sums = Some(sums_of(version));
        }
        w.c.disks.get_mut(&STAND_IN).unwrap().records.clear();
        w.c.boot(STAND_IN);
        w.c.network.cuts.clear();
        w.c.boot(R);
        let answers = [(); 3].map(|()| {
            w.c.sleep(5 * SECOND);
            read(&mut w, STAND_IN, 0)
        });
        assert_eq!(answers[2], expected, "{answers:?}");
    }
}

#[test]
fn a_read_anywhere_of_a_failed_coflow_ends_however_seldom_its_host_asks() {
    let mut w = after(Failed, &[]);
    // The holder's patience follows this.
    w.c.limits.host_timeout = SECOND / 2;
    w.c.replace(R);
    w.c.sleep(5 * SECOND);
    w.c.caller.loan = Some(1);
    let (flows, in_order) = (Run::cover(w.saved.first().copied()), true);
    w.c.start(6, w.id, Call::Borrow { flows, in_order });
    let read = w.c.start(6, w.id, locate(0, 0));
    w.c.sleep(60 * SECOND);
    let answer = w.c.take_reply(read);
    let is_refused = matches!(&answer, Some(Response::Error(it)) if it.code == Code::Cancelled);
    assert!(is_refused, "{answer:?}");
}

#[test]
fn a_flow_whose_write_outlasts_the_failure_is_served_once_it_is_synced() {
    let mut w = after(Open, &[]);
    w.c.paces.insert(R, (u64::MAX, w.c.now + 10 * SECOND));
    let (number, batch) = (1, shuffle(&[S], &[R]));
    assert!(w.call(Call::Add { number, batch }) && w.call(Call::Cancel));
    assert_eq!(w.c.refusal(R, w.id, locate(1, 0)).code, Code::Cancelled);
    w.c.sleep(20 * SECOND);
    let read = w.c.call(R, w.id, locate(1, 0));
    assert!(matches!(read, Response::Located(_)), "{read:?}");
    w.c.boot(R);
    let read = w.c.call(R, w.id, locate(1, 0));
    assert!(matches!(read, Response::Located(_)), "{read:?}");
}

#[test]
fn a_read_anywhere_of_a_failed_coflow_asks_both_copies_that_one_host_has() {
    let mut w = after(OpenTwoCopies, &[]);
    let holder = w.find(Heir).unwrap();
    let former = *w.c.disks[&holder].names.keys().next().unwrap();
    let others = Vec::from_iter((STAND_IN..STEWARD).filter(|&it| it != holder));
    let limit_others = |w: &mut World, bytes| {
        for &host in &others {
            w.c.capacities.insert(host, bytes);
            w.c.report_space(host);
        }
    };
    limit_others(&mut w, 0);
    // The reroute changes the receiver's lot, whose former copy stays until the new one has been read back.
    let (number, batch) = (1, shuffle(&[S], &[holder]));
    assert!(w.call(Call::Add { number, batch }));
    w.c.reread_time = 5 * SECOND;
    assert!(w.call(reroute(0, holder, R)) && w.call(Call::Cancel));
    w.c.kill(R);
    w.c.kill(holder);
    let flows = &mut w.c.disks.get_mut(&holder).unwrap().flows;
    flows.retain(|key, _| key.ticket == former || key.flow.batch == 1);
    w.c.reread_time = MILLISECOND;
    w.c.replace(R);
    w.c.boot(holder);
    limit_others(&mut w, u64::MAX / 2);
    w.c.caller.loan = Some(1);
    let (flows, in_order) = (Run::cover(w.saved.first().copied()), true);
    w.c.start(others[0], w.id, Call::Borrow { flows, in_order });
    let read = w.c.start(others[0], w.id, locate(0, 0));
    w.c.sleep(10 * SECOND);
    let answer = w.c.take_reply(read);
    assert!(matches!(answer, Some(Response::Located(_))), "{answer:?}");
}

#[test]
fn no_flow_is_called_lost_while_a_relieved_receiver_asks_to_be_listed_again() {
    for pause in 0..12 {
        let mut w = after(Complete, &[Drain(Receiver), Undrain(Receiver)]);
        let heir = w.find(Heir).unwrap();
        (w.c.files).extend([S, R].map(|it| (format!("data-{it}"), None)));
        w.c.kill(STEWARD);
        w.c.disks.get_mut(&heir).unwrap().flows.clear();
        // The keepers are slow to list it.
        w.c.record_times
            .extend((0..3).map(|it| (it, 20 * MILLISECOND)));
        w.c.disks.insert(R, w.first_disk.clone());
        w.c.boot(R);
        w.c.sleep(pause * HOP);
        w.c.boot(heir);
        let early = w.c.start(heir, w.id, locate(0, 0));
        w.c.sleep(5 * SECOND);
        let answer = w.c.take_reply(early);
        let is_lost = matches!(&answer, Some(Response::Error(it)) if it.code == Code::DataLost);
        assert!(!is_lost, "{pause}: {answer:?}");
        assert!(read(&mut w, heir, 0).is_ok());
    }
}
