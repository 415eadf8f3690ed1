//! The keepers go back to before a coflow's last steps.

use tagflow_protocol::request::{Call, Code, Response};
use tagflow_protocol::*;

use crate::cluster::{locate, sums_of};
use crate::refetches::read;
use crate::stories::after;
use crate::world::{Start::*, Step::*, Who::*, *};

/// Every host then restarts.
fn forget(w: &mut World, steps: &[Step]) {
    let backups = w.c.disks.clone();
    for &step in steps {
        w.take(step).unwrap();
        w.c.sleep(10 * SECOND);
    }
    let hosts = Vec::from_iter(w.c.hosts.keys().copied());
    hosts.iter().for_each(|&it| w.c.kill(it));
    w.c.disks.extend(backups.into_iter().take(3));
    w.c.copies = vec![0, 1, 2];
    hosts.iter().for_each(|&it| w.c.boot(it));
    w.c.on(0, |it, now| it.handle_restore_accepted(now));
    w.c.sleep(60 * SECOND);
    assert_eq!(w.c.refusal(0, w.id, Call::Status).code, Code::Conflict);
}

fn release(mut w: World) {
    w.c.ok(0, w.id, Call::Release);
    w.c.sleep(5 * SECOND);
    assert!(w.saved.iter().all(|&it| w.holders_of(it).is_empty()));
}

#[test]
fn a_forgotten_stand_in_serves_its_flows_to_their_owner() {
    for start in [Open, Independent] {
        let mut w = after(start, &[]);
        forget(&mut w, &[Reroute, Seal]);
        for index in 0..2 {
            assert_eq!(read(&mut w, STAND_IN, index), Ok(sums_of(0).digest));
        }
        let owner = w.c.caller.clone();
        (w.c.caller.key, w.c.caller.operator) = ([99; 16], false);
        assert_eq!(read(&mut w, STAND_IN, 0), Err(Code::Forbidden));
        w.c.caller = owner;
        release(w);
    }
}

#[test]
fn it_serves_no_other_bytes_than_were_read() {
    let mut w = after(Open, &[]);
    assert_eq!(read(&mut w, R, 0), Ok(sums_of(0).digest));
    forget(&mut w, &[Reroute, Seal]);
    for flow in w.c.disks.get_mut(&STAND_IN).unwrap().flows.values_mut() {
        (flow.sums, flow.meta.stamp) = (Some(sums_of(1)), Stamp::First(1.into()));
    }
    w.c.boot(STAND_IN);
    w.c.sleep(5 * SECOND);
    assert_eq!(read(&mut w, STAND_IN, 0), Err(Code::WrongHost));
    assert_eq!(read(&mut w, STAND_IN, 1), Ok(sums_of(1).digest));
}

#[test]
fn both_holders_serve_a_forgotten_batch() {
    let mut w = after(OpenTwoCopies, &[]);
    forget(&mut w, &[Add, Seal]);
    for host in [R, w.find(Heir).unwrap()] {
        for batch in 0..2 {
            let answer = w.c.call(host, w.id, locate(batch, 0));
            assert!(matches!(answer, Response::Located(_)), "{answer:?}");
        }
        assert_eq!(w.c.refusal(host, w.id, locate(2, 0)).code, Code::NotFound);
    }
    release(w);
}

#[test]
fn no_host_leaves_with_forgotten_flows() {
    for (step, host) in [(Add, R), (Reroute, STAND_IN)] {
        for start in [Open, Independent] {
            let mut w = after(start, &[]);
            forget(&mut w, &[step, Seal]);
            w.set_moving(host, true);
            assert!(!w.may_stop(host), "{start:?} {step:?}");
            release(w);
        }
    }
}
