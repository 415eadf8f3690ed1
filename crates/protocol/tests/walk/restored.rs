//! The keepers go back to before a coflow's last steps.

use tagflow_protocol::request::{Call, Code, Response};
use tagflow_protocol::reroute::{self, Move, SenderMove};
use tagflow_protocol::*;

use crate::cluster::{locate, shuffle, sums_of};
use crate::stories::after;
use crate::world::{Start::*, Step::*, Who::*, *};

/// Every host then restarts.
fn forget(w: &mut World, steps: &[Step]) {
    forget_all_of(w, |w| take(w, steps));
}

fn take(w: &mut World, steps: &[Step]) {
    for &step in steps {
        w.take(step).unwrap();
        w.c.sleep(10 * SECOND);
    }
}

pub fn forget_all_of(w: &mut World, story: impl FnOnce(&mut World)) {
    let backups = w.c.disks.clone();
    story(w);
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

fn read(w: &mut World, host: HostId, flow: FlowId) -> Result<Option<Digest>, Code> {
    match w.c.call(host, w.id, locate(flow.batch, flow.index)) {
        Response::Located(found) => Ok(found.digest),
        Response::Error(error) => Err(error.code),
        other => panic!("{other:?}"),
    }
}

const FIRST: FlowId = FlowId { batch: 0, index: 0 };
const SECOND_FLOW: FlowId = FlowId { batch: 0, index: 1 };

pub fn lose_sources(w: &mut World) {
    w.c.files
        .extend([0, S, R].map(|it| (format!("data-{it}"), None)));
}

#[test]
fn each_holder_serves_a_forgotten_verdicts_flows() {
    let stories: [&[Step]; 6] = [
        &[Seal],
        &[Add, Seal],
        &[Reroute, Seal],
        &[Add, Reroute, Seal],
        &[Seal, Reroute],
        &[Add, Seal, Drain(Receiver)],
    ];
    for start in [Open, Independent, OpenTwoCopies] {
        for steps in stories {
            let (mut w, mut served) = (after(start, &[]), Vec::new());
            forget_all_of(&mut w, |w| {
                take(w, steps);
                lose_sources(w);
                for flow in w.saved.clone() {
                    let mut hosts = w.holders_of(flow);
                    hosts.retain(|&host| read(w, host, flow).is_ok());
                    assert!(!hosts.is_empty(), "{start:?} {steps:?}");
                    served.extend(hosts.into_iter().map(|host| (host, flow)));
                }
            });
            for _ in 0..2 {
                for &(host, flow) in &served {
                    let context = format!("{start:?} {steps:?}: {flow:?} on {host}");
                    assert_eq!(read(&mut w, host, flow), Ok(sums_of(0).digest), "{context}");
                }
                served.iter().for_each(|it| w.c.boot(it.0));
                w.c.sleep(5 * SECOND);
            }
            release(w);
        }
    }
}

#[test]
fn a_holder_that_has_lost_one_flow_serves_the_rest_and_keeps_no_reader_waiting() {
    let mut w = after(Open, &[]);
    forget_all_of(&mut w, |w| {
        take(w, &[Reroute, Seal]);
        lose_sources(w);
        w.c.disks.get_mut(&STAND_IN).unwrap().flows.pop_first();
    });
    assert_eq!(read(&mut w, STAND_IN, FIRST), Err(Code::Conflict));
    assert_eq!(read(&mut w, STAND_IN, SECOND_FLOW), Ok(sums_of(0).digest));
    // The record names the former receiver, which has given its copies up.
    assert_eq!(read(&mut w, R, FIRST), Err(Code::Conflict));
}

#[test]
fn a_replaced_holder_serves_no_other_bytes_than_the_forgotten_verdicts() {
    let mut w = after(Open, &[Reroute]);
    w.c.sleep(5 * SECOND);
    forget_all_of(&mut w, |w| {
        // It misses all that follows, and keeps the first version.
        w.c.kill(R);
        w.c.files.insert(format!("data-{S}"), Some(1));
        let mut reroute = reroute::Reroute::default();
        let stand_ins = [(S, 0), (R, 0)].map(|(from, to)| SenderMove {
            hosts: Move {
                from,
                to,
                flow: None,
            },
            source: None,
            late: false,
        });
        reroute.senders.extend(stand_ins);
        reroute.receivers.push(Move {
            from: STAND_IN,
            to: 6,
            flow: None,
        });
        w.c.kill(STAND_IN);
        assert!(w.call(Call::Reroute { number: 1, reroute }));
        take(w, &[Seal]);
        assert_eq!(read(w, 6, FIRST), Ok(sums_of(1).digest));
        lose_sources(w);
        w.c.kill(STEWARD);
    });
    w.c.boot(R);
    w.c.sleep(5 * SECOND);
    assert!(w.holders_of(FIRST).contains(&R));
    assert!(read(&mut w, R, FIRST).is_err());
    assert_eq!(read(&mut w, 6, FIRST), Ok(sums_of(1).digest));
}

#[test]
fn a_second_copy_that_heard_no_verdict_serves_only_what_readers_have_had() {
    let mut w = after(OpenTwoCopies, &[]);
    let second = w.find(Heir).unwrap();
    assert!(read(&mut w, R, FIRST).is_ok());
    w.c.sleep(SECOND);
    forget_all_of(&mut w, |w| w.c.kill(R));
    assert_eq!(read(&mut w, second, FIRST), Ok(sums_of(0).digest));
    assert_eq!(read(&mut w, second, SECOND_FLOW), Err(Code::Conflict));
}

#[test]
fn a_stand_in_that_heard_no_verdict_says_why_it_serves_nothing() {
    let mut w = after(Open, &[]);
    forget(&mut w, &[Reroute]);
    // The forgotten reroute could as well have replaced the sender, and with it the old receiver's bytes.
    for host in [STAND_IN, R] {
        assert_eq!(read(&mut w, host, FIRST), Err(Code::Conflict));
        let refusal = w.c.refusal(host, w.id, locate(0, 0));
        assert!(refusal.message.contains("`tagflow rescue`"), "{refusal}");
    }
}

#[test]
fn a_receiver_that_has_handed_its_flows_over_is_not_sent_them_again() {
    let mut w = after(Open, &[]);
    // The record gets the sum of a source whose flow is slow, so its sender could send that again.
    w.c.network.data_delay = 3 * SECOND;
    w.take(Add).unwrap();
    w.c.network.data_delay = 0;
    w.c.sleep(10 * SECOND);
    forget_all_of(&mut w, |w| {
        take(w, &[Drain(Receiver), Seal]);
        w.c.replace(R);
    });
    let heir = w.find(Heir).unwrap();
    assert_eq!(read(&mut w, R, FIRST), Err(Code::Conflict));
    w.c.sleep(60 * SECOND);
    assert_eq!(w.holders_of(FlowId { batch: 1, index: 0 }), [heir]);
    release(w);
}

/// The heir has closed the coflow at its failure. If it were to feed the receiver, it would open that again, and take
/// its own saved flow for a new one.
#[test]
fn a_receiver_that_heard_a_forgotten_failure_stores_no_flow_twice() {
    let mut w = after(OpenTwoCopies, &[]);
    let heir = w.find(Heir).unwrap();
    let (number, batch) = (1, shuffle(&[S], &[heir]));
    assert!(w.call(Call::Add { number, batch }));
    let backups = w.c.disks.clone();
    w.c.kill(R);
    w.c.ok(STEWARD, w.id, Call::Cancel);
    w.c.sleep(10 * MILLISECOND);
    let hosts = [0, 1, 2, S, STEWARD];
    hosts.iter().for_each(|&it| w.c.kill(it));
    w.c.disks.extend(backups.into_iter().take(3));
    w.c.copies = vec![0, 1, 2];
    w.c.files.insert(format!("data-{R}"), None);
    // Only a second write can bring it back.
    let own = FlowId { batch: 1, index: 0 };
    (w.c.disks.get_mut(&heir).unwrap().flows).retain(|key, _| key.flow != own);
    hosts.iter().for_each(|&it| w.c.boot(it));
    w.c.replace(R);
    w.c.on(0, |it, now| it.handle_restore_accepted(now));
    w.c.sleep(60 * SECOND);
    assert_eq!(w.c.refusal(0, w.id, Call::Status).code, Code::Conflict);
    assert!(!w.holders_of(own).contains(&heir));
}
