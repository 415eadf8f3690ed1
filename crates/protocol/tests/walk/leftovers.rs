//! Copies that a host has and the record does not expect there. None is deleted on the record's word alone, and none
//! that others have keeps its host.

use tagflow_protocol::io::StoredFlow;
use tagflow_protocol::request::{Call, Code, Response};
use tagflow_protocol::*;

use crate::cluster::{locate, shuffle, sums_of};
use crate::restored::{forget_all_of, lose_sources};
use crate::stories::after;
use crate::world::{Start::*, Step::*, Who::*, *};

fn flows_on(w: &World, host: HostId) -> Vec<StoredFlow> {
    w.c.disks[&host].flows.values().copied().collect()
}

fn serves_all(w: &mut World, host: HostId) -> bool {
    let (id, flows) = (w.id, w.saved.clone());
    let mut reads = flows
        .iter()
        .map(|it| w.c.call(host, id, locate(it.batch, it.index)));
    reads.all(|it| matches!(it, Response::Located(_)))
}

/// The receiver hands its lot to a stand-in, and then has it again: from an old disk, or a late one.
fn relieve_and_return(is_late: bool, meanwhile: impl FnOnce(&mut World)) -> World {
    let mut w = after(Complete, &[]);
    let (disk, flows) = (w.c.disks[&R].clone(), flows_on(&w, R));
    w.take(Reroute).unwrap();
    w.c.sleep(5 * SECOND);
    assert!(flows_on(&w, R).is_empty());
    lose_sources(&mut w);
    meanwhile(&mut w);
    if is_late {
        flows.into_iter().for_each(|it| w.bring(R, it));
    } else {
        w.c.disks.insert(R, disk);
        w.c.boot(R);
    }
    w.c.sleep(30 * SECOND);
    w
}

#[test]
fn a_relieved_receiver_with_the_last_copy_gives_it_to_the_stand_in() {
    for is_late in [false, true] {
        let mut w = relieve_and_return(is_late, |w| w.c.replace(STAND_IN));
        assert!(serves_all(&mut w, STAND_IN), "{is_late}");
        assert!(flows_on(&w, R).is_empty(), "{is_late}");
    }
}

#[test]
fn a_relieved_receiver_keeps_its_copy_and_stays_while_the_stand_in_is_silent() {
    for is_late in [false, true] {
        let mut w = relieve_and_return(is_late, |w| w.c.kill(STAND_IN));
        assert!(serves_all(&mut w, R), "{is_late}");
        w.set_moving(R, true);
        assert!(w.may_stop(R));
        w.c.kill(R);
        assert_eq!(w.check_copies(), Ok(()), "{is_late}");
    }
}

#[test]
fn a_relieved_receiver_deletes_a_copy_that_the_stand_in_has_read_back() {
    for is_late in [false, true] {
        let mut w = relieve_and_return(is_late, |_| {});
        assert!(flows_on(&w, R).is_empty(), "{is_late}");
        assert!(serves_all(&mut w, STAND_IN));
    }
}

#[test]
fn a_former_copy_that_a_late_disk_brings_goes_through_the_gate_again() {
    for has_lost in [false, true] {
        let mut w = after(Open, &[Reroute, Seal]);
        w.c.sleep(5 * SECOND);
        assert!(flows_on(&w, R).is_empty());
        lose_sources(&mut w);
        if has_lost {
            w.c.replace(STAND_IN);
        }
        w.take(Bring(Receiver)).unwrap();
        w.c.sleep(30 * SECOND);
        assert!(serves_all(&mut w, STAND_IN), "{has_lost}");
        w.c.sleep(10 * SECOND);
        assert!(flows_on(&w, R).is_empty(), "{has_lost}");
    }
}

#[test]
fn a_forgotten_copy_stays_though_another_has_been_given_its_ticket() {
    let mut w = after(OpenTwoCopies, &[]);
    let listed = w.find(Heir).unwrap();
    forget_all_of(&mut w, |w| w.take(Seal).unwrap());
    // A record that has gone back gives its next copy the ticket that it once gave a forgotten one.
    let forgotten = if listed == 6 { 7 } else { 6 };
    let theirs = w.c.disks[&listed].clone();
    let disk = w.c.disks.get_mut(&forgotten).unwrap();
    (disk.flows, disk.names) = (theirs.flows, theirs.names);
    w.c.boot(forgotten);
    w.c.sleep(60 * SECOND);
    assert_eq!(flows_on(&w, forgotten).len(), 2);
    w.c.ok(0, w.id, Call::Release);
    w.c.sleep(60 * SECOND);
    assert!(flows_on(&w, forgotten).is_empty());
}

#[test]
fn a_clearance_that_the_keepers_choose_late_deletes_nothing() {
    let mut w = after(Complete, &[SlowReads]);
    w.take(Reroute).unwrap();
    lose_sources(&mut w);
    w.c.sleep(3 * SECOND);
    w.c.record_times.extend((0..3).map(|it| (it, 8 * SECOND)));
    w.c.sleep(4 * SECOND);
    assert_eq!(flows_on(&w, R).len(), 2);
    w.c.kill(STAND_IN);
    w.c.record_times.clear();
    w.c.sleep(30 * SECOND);
    assert_eq!(w.check_copies(), Ok(()));
    assert!(serves_all(&mut w, R));
}

#[test]
fn a_late_disks_second_copy_keeps_no_host_in_an_open_coflow() {
    for (is_same, is_moving) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut w = after(Open, &[]);
        let mut found = flows_on(&w, R)[0];
        if !is_same {
            found.sums = Some(sums_of(1));
        }
        w.set_moving(R, is_moving);
        w.bring(R, found);
        w.set_moving(R, true);
        // A verdict could yet rest on a receipt for the other version.
        assert_eq!(w.may_stop(R), is_same, "{is_moving}");
    }
}

#[test]
fn a_late_disks_second_copy_keeps_no_host_that_has_lost_another_flow() {
    for version in [0, 1] {
        let mut w = after(Complete, &[]);
        let [kept, lost] = flows_on(&w, R)[..] else {
            panic!()
        };
        lose_sources(&mut w);
        w.c.disks.get_mut(&R).unwrap().flows.remove(&lost.key);
        w.c.boot(R);
        let read = locate(0, lost.key.flow.index);
        assert_eq!(w.c.refusal(R, w.id, read).code, Code::DataLost);
        let sums = Some(sums_of(version));
        w.bring(R, StoredFlow { sums, ..kept });
        w.set_moving(R, true);
        assert!(w.may_stop(R), "{version}");
        assert_eq!(w.holders_of(kept.key.flow).len(), 2);
    }
}

#[test]
fn a_new_home_that_goes_on_refusing_keeps_no_other_host_from_taking_the_lot() {
    for start in [Complete, TwoCopies] {
        let mut w = after(start, &[]);
        let home = if w.find(Heir) == Some(6) { 7 } else { 6 };
        w.set_moving(home, true);
        assert!(w.may_stop(home) && w.call(reroute(0, R, home)));
        w.c.sleep(60 * SECOND);
        w.set_moving(R, true);
        assert!(w.may_stop(R), "{start:?}");
        w.c.kill(R);
        assert_eq!(w.check_copies(), Ok(()));
    }
}

#[test]
fn a_late_disks_copy_of_a_withdrawn_batch_keeps_no_host() {
    for end in [Seal, Cancel] {
        let mut w = after(Independent, &[Add]);
        let withdrawn = flows_on(&w, R)[2];
        w.saved.remove(&withdrawn.key.flow);
        assert!(w.call(Call::Withdraw { number: 1 }));
        w.take(end).unwrap();
        w.bring(R, withdrawn);
        w.set_moving(R, true);
        assert!(w.may_stop(R), "{end:?}");
        assert!(w.holders_of(withdrawn.key.flow).is_empty(), "{end:?}");
    }
}

#[test]
fn a_late_disks_copy_of_a_failed_coflows_unsaved_batch_keeps_no_host() {
    let mut w = after(Independent, &[]);
    w.c.kill(6);
    w.c.files.clear();
    let (number, batch) = (1, shuffle(&[S], &[R, 6]));
    assert!(w.call(Call::Add { number, batch }));
    let unsaved = flows_on(&w, R)[2];
    w.take(Cancel).unwrap();
    w.bring(R, unsaved);
    w.set_moving(R, true);
    assert!(w.may_stop(R));
}
