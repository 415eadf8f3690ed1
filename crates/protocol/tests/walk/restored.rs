//! The keepers go back to before a coflow's last steps.

use tagflow_protocol::request::{Call, Code};
use tagflow_protocol::*;

use crate::stories::after;
use crate::world::{Start::*, Step::*, *};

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
    w.c.sleep(60 * SECOND);
    assert!(w.saved.iter().all(|&it| w.holders_of(it).is_empty()));
}

#[test]
fn both_holders_keep_a_forgotten_batch() {
    let mut w = after(OpenTwoCopies, &[]);
    forget(&mut w, &[Add, Seal]);
    assert_eq!(w.holders_of(FlowId { batch: 1, index: 0 }).len(), 2);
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
