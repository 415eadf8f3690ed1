//! Every short walk from a failed coflow whose places have two versions of a flow. Readers must get one of them,
//! and must get it for as long as no fault has taken its last copy.

use std::collections::BTreeSet;

use tagflow_protocol::control::membership::Change;
use tagflow_protocol::request::{Call, Code, Response};
use tagflow_protocol::reroute::{Move, Reroute, SenderMove};
use tagflow_protocol::*;

use crate::cluster::{Disk, HOP};
use crate::world::{self, R, S, STAND_IN, STEWARD, World};
use {Place::*, Split::*, Step::*};

const FLOW: FlowId = FlowId { batch: 0, index: 0 };

/// How the old version has stayed behind, when the flow got a new sender.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Split {
    FormerReceiver,
    /// Its holder was cut off.
    SecondCopy,
    /// Both of those.
    FormerLot,
    /// Only in the receiver's backup.
    Backup,
}

/// By the version that it has at the failure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Place {
    Old,
    New,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    Read(Place),
    /// On a host that has no copy.
    Borrow,
    /// At every host at once.
    Race,
    /// Until the end.
    Cut(Place),
    Restart(Place),
    NewSteward,
    Drain(Place),
    /// On the word of that drain, however long ago.
    SwitchOff(Place),
    /// Nobody is told.
    Flip(Place),
    /// The first receiver restarts on its disk from before the new sender.
    Revert,
}

#[rustfmt::skip]
const STEPS: [Step; 16] = [
    Read(Old), Read(New), Borrow, Race, Cut(Old), Cut(New), Restart(Old), Restart(New), NewSteward, Drain(Old),
    Drain(New), SwitchOff(Old), SwitchOff(New), Flip(Old), Flip(New), Revert,
];

struct Walk {
    w: World,
    backup: Disk,
    hosts: [HostId; 2],
    served: BTreeSet<u128>,
    /// A read has ended with no answer, and its call may yet choose a version.
    may_choose: bool,
    /// The hosts that have said that they may stop, since the last fault.
    drained: BTreeSet<HostId>,
    /// A fault has taken the last copy that could be served.
    is_lost: bool,
    /// Every step has been a read, so a drain must end.
    is_calm: bool,
    is_stuck: bool,
}

impl Walk {
    fn new(split: Split) -> Self {
        let has_two = matches!(split, SecondCopy | FormerLot);
        let start = [world::Start::Open, world::Start::OpenTwoCopies][usize::from(has_two)];
        let mut w = World::new(start, &[]);
        let (backup, heir) = (w.c.disks[&R].clone(), w.find(world::Who::Heir));
        if has_two {
            w.take(world::Step::Cut(world::Who::Heir)).unwrap();
        }
        let (moves, flow) = (matches!(split, FormerReceiver | FormerLot), None);
        let to = [STAND_IN, STAND_IN + 1][usize::from(heir == Some(STAND_IN))];
        let mut reroute = Reroute::default();
        reroute.senders.push(SenderMove {
            hosts: Move {
                from: S,
                to: 0,
                flow,
            },
            source: None,
            late: false,
        });
        (reroute.receivers).extend(moves.then_some(Move { from: R, to, flow }));
        w.c.files.insert(format!("data-{S}"), Some(1));
        w.c.ok(STEWARD, w.id, Call::Reroute { number: 0, reroute });
        w.c.sleep(2 * SECOND);
        w.c.ok(STEWARD, w.id, Call::Cancel);
        w.heal();
        let hosts = match split {
            SecondCopy => [heir.unwrap(), R],
            Backup => [R, R],
            FormerReceiver | FormerLot => [R, to],
        };
        let this = Self {
            w,
            backup,
            hosts,
            served: BTreeSet::new(),
            may_choose: false,
            drained: BTreeSet::new(),
            is_lost: false,
            is_calm: true,
            is_stuck: false,
        };
        assert_eq!(this.versions().len(), 2 - usize::from(split == Backup));
        this
    }

    /// Those on the disks of the hosts that run.
    fn versions(&self) -> BTreeSet<u128> {
        let disks = self.w.c.hosts.keys().map(|it| &self.w.c.disks[it]);
        let copies = disks.flat_map(|it| it.flows.values());
        let copies =
            copies.filter(|it| it.key.with_copy(0).flow == FLOW && !it.key.ticket.is_loan());
        copies
            .filter_map(|it| Some(it.sums?.digest?.into()))
            .collect()
    }

    fn has_copy(&self) -> bool {
        let mut versions = self.versions().into_iter();
        versions.any(|it| self.served.iter().all(|&served| served == it))
    }

    /// Reads at all these hosts at once, and says how each ends within so long. A reader goes where it is sent.
    fn read(&mut self, readers: &[(HostId, bool)], seconds: u64) -> Vec<Option<Result<(), Code>>> {
        let (c, id, mut reads) = (&mut self.w.c, self.w.id, Vec::new());
        for &(host, anywhere) in readers {
            let number = anywhere.then_some(c.now + reads.len() as u64);
            c.caller.loan = number;
            let (flows, in_order) = (Run::cover([FLOW]), true);
            let loan = anywhere.then(|| c.start(host, id, Call::Borrow { flows, in_order }));
            let request = c.start(host, id, Call::Locate { flow: FLOW });
            reads.push((host, request, (number, loan), None));
        }
        for _ in 0..20 * seconds {
            c.sleep(50 * MILLISECOND);
            for (host, request, (number, _), end) in &mut reads {
                match c.take_reply(*request) {
                    None => continue,
                    Some(Response::Located(it)) if c.disks[host].flows.contains_key(&it.key) => {
                        let sums = c.disks[host].flows[&it.key].sums;
                        self.served.insert(sums.unwrap().digest.unwrap().into());
                        *end = Some(Ok(()));
                        continue;
                    }
                    Some(Response::Located(it)) => {
                        c.on(*host, |host, now| host.handle_damage(now, it.key))
                    }
                    Some(Response::Error(error)) if error.code == Code::WrongHost => {
                        let next = error.host.filter(|it| c.hosts.contains_key(it));
                        *host = next.filter(|_| number.is_none()).unwrap_or(*host);
                    }
                    Some(Response::Error(error)) => {
                        *end = Some(Err(error.code));
                        continue;
                    }
                    Some(other) => panic!("{other:?}"),
                }
                c.caller.loan = *number;
                *request = c.start(*host, id, Call::Locate { flow: FLOW });
            }
            if reads.iter().all(|it| it.3.is_some()) {
                break;
            }
        }
        c.caller.loan = None;
        for &(host, request, (_, loan), _) in &reads {
            for request in loan.into_iter().chain([request]) {
                c.on(host, |it, _| it.abandon_request(request));
            }
        }
        self.may_choose |= reads.iter().any(|it| it.3.is_none());
        reads.into_iter().map(|it| it.3).collect()
    }

    fn everyone(&self) -> Vec<(HostId, bool)> {
        let hosts = self.w.c.hosts.keys().filter(|it| (R..STEWARD).contains(it));
        hosts.flat_map(|&it| [(it, false), (it, true)]).collect()
    }

    fn host(&self, place: Place) -> Option<HostId> {
        Some(self.hosts[place as usize]).filter(|it| self.w.c.hosts.contains_key(it))
    }

    /// `None` if the step makes no sense now.
    fn take(&mut self, step: Step) -> Option<()> {
        let before = self.versions();
        match step {
            Read(place) => _ = self.read(&[(self.host(place)?, false)], 2),
            Borrow => _ = self.read(&[(STEWARD - 1, true)], 5),
            Race => _ = self.read(&self.everyone(), 5),
            Cut(place) => {
                let host = self.host(place)?;
                let others = (0..=STEWARD).filter(|&it| it != host);
                (self.w.c.network.cuts).extend(others.flat_map(|it| [(it, host), (host, it)]));
                self.drained.clear();
                self.w.c.sleep(5 * SECOND);
            }
            Restart(place) => {
                let host = self.host(place)?;
                self.drained.clear();
                self.w.c.boot(host);
            }
            NewSteward => {
                self.drained.clear();
                self.w.c.kill(STEWARD);
            }
            Drain(place) => {
                let host = self.host(place)?;
                self.w.set_moving(host, true);
                let may_stop = self.w.may_stop(host);
                self.drained.extend(may_stop.then_some(host));
                self.is_stuck |= self.is_calm && !may_stop;
            }
            SwitchOff(place) => {
                let host = self.drained.take(&self.host(place)?)?;
                self.w.c.kill(host);
            }
            Flip(place) => {
                let host = self.host(place)?;
                let flows = &mut self.w.c.disks.get_mut(&host)?.flows;
                flows.retain(|key, _| key.with_copy(0).flow != FLOW);
            }
            Revert => {
                self.w.c.hosts.get(&R)?;
                self.w.c.kill(R);
                self.w.c.disks.insert(R, self.backup.clone());
                self.w.c.boot(R);
            }
        }
        self.is_calm &= matches!(step, Read(_) | Borrow | Race);
        if matches!(step, Flip(_) | Revert) {
            self.drained.clear();
            let is_open = self.may_choose && self.served.is_empty();
            self.is_lost |= !self.has_copy() || (is_open && !before.is_subset(&self.versions()));
        }
        Some(())
    }

    fn check_end(&mut self) -> Result<(), String> {
        self.w.heal();
        self.w.c.sleep(20 * SECOND);
        let readers = self.everyone();
        let ends = self.read(&readers, 20);
        let failure = readers.iter().zip(ends).find(|it| it.1 != Some(Ok(())));
        match failure {
            _ if self.served.len() > 1 => Err("readers have had two versions".into()),
            _ if self.is_stuck => Err("a drain has not ended, with no fault".into()),
            _ if self.is_lost && (failure.is_none() || !self.has_copy()) => Ok(()),
            _ if !self.has_copy() => Err("the last copy is gone".into()),
            Some(failure) => Err(format!("in the end, {failure:?}")),
            None => Ok(()),
        }
    }
}

fn play(split: Split, steps: &[Step]) -> Option<Result<(), String>> {
    let mut walk = Walk::new(split);
    steps.iter().try_for_each(|&step| walk.take(step))?;
    Some(walk.check_end())
}

fn walk_from(split: Split) {
    let (mut walks, mut broken) = (vec![Vec::new()], 0);
    for length in 1..=crate::depth() {
        let longer = Vec::from_iter(walks.drain(..).flat_map(|steps: Vec<Step>| {
            let next = STEPS.into_iter().filter(|it| !steps.contains(it));
            Vec::from_iter(next.map(|it| [&steps[..], &[it]].concat()))
        }));
        let ends = crate::play_all(
            longer,
            |it| play(split, it),
            |it| format!("{split:?} {it:?}"),
        );
        println!("{} walks of {length} steps from {split:?}", ends.len());
        broken += ends.iter().filter(|it| it.1.is_err()).count();
        walks.extend(ends.into_iter().filter(|it| it.1.is_ok()).map(|it| it.0));
    }
    assert_eq!(broken, 0);
}

#[test]
fn a_former_receiver_and_its_stand_in_serve_one_version() {
    walk_from(FormerReceiver);
}

#[test]
fn so_do_a_receiver_and_its_old_second_copy() {
    walk_from(SecondCopy);
}

#[test]
fn so_do_two_holders_of_each() {
    walk_from(FormerLot);
}

#[test]
fn so_do_a_receiver_and_its_backup() {
    walk_from(Backup);
}

#[test]
fn a_host_whose_version_is_chosen_at_any_moment_of_its_drain_stays_until_it_is_copied() {
    let mut firsts = BTreeSet::new();
    for (pause, sync) in (0..100).flat_map(|it| [0, 300].map(|ms| (it * HOP, ms * MILLISECOND))) {
        let mut walk = Walk::new(FormerReceiver);
        walk.w.c.sleep(SECOND);
        (walk.w.c.record_times).extend((0..S).map(|keeper| (keeper, sync)));
        let (id, c) = (walk.w.id, &mut walk.w.c);
        // The read and the drain start in either order.
        let mut read = (pause < 50 * HOP).then(|| c.start(R, id, Call::Locate { flow: FLOW }));
        c.sleep((50 * HOP).saturating_sub(pause));
        walk.w.set_moving(R, true);
        let (began, c) = (walk.w.c.now, &mut walk.w.c);
        let mut left_behind = None;
        c.sleep(pause.saturating_sub(50 * HOP));
        let read = read.get_or_insert_with(|| c.start(R, id, Call::Locate { flow: FLOW }));
        while c.step(began + 10 * SECOND) {
            if c.hosts[&R].stats().coflows_unmoved == Some(0) && left_behind.is_none() {
                let others = c.disks.iter().filter(|it| *it.0 != R);
                let copies = others.flat_map(|it| it.1.flows.values());
                let copies = copies.filter(|it| it.key.with_copy(0).flow == FLOW);
                let digests = Vec::from_iter(copies.filter_map(|it| it.sums?.digest));
                left_behind = Some((digests, c.now - began));
            }
        }
        let (left_behind, took) = left_behind.unwrap_or_else(|| panic!("{pause} ns, {sync} ns"));
        let served = match c.take_reply(*read) {
            Some(Response::Located(it)) => Some(it.digest.unwrap()),
            _ => None,
        };
        // Only a copy takes longer.
        let is_prompt = served.is_some() || took <= 3 * SECOND;
        assert!(is_prompt, "{pause} ns, {sync} ns: {took} ns");
        let is_kept = served.is_none_or(|it| left_behind.contains(&it));
        assert!(is_kept, "{pause} ns, {sync} ns");
        firsts.insert(served.is_some());
    }
    assert_eq!(firsts.len(), 2, "the pauses span the leave");
}

/// The old version's host has said that it may stop. Something befalls the steward, and a first read comes there after
/// each of many pauses. The host is then switched off.
fn read_after_the_word(befall: impl Fn(&mut Walk)) {
    for pause in (0..40).map(|it| it * HOP).chain([SECOND, 5 * SECOND]) {
        let mut walk = Walk::new(FormerReceiver);
        walk.take(Drain(Old));
        befall(&mut walk);
        walk.w.c.sleep(pause);
        walk.read(&[(R, false)], 10);
        walk.take(SwitchOff(Old)).expect("it had the word");
        assert_eq!(walk.check_end(), Ok(()), "{pause} ns");
    }
}

#[test]
fn a_new_steward_chooses_no_version_on_a_host_that_may_stop() {
    read_after_the_word(|walk| walk.w.c.kill(STEWARD));
}

#[test]
fn nor_does_one_that_hears_that_host_afresh() {
    read_after_the_word(|walk| walk.w.c.boot(R));
}

#[test]
fn nor_one_that_cannot_reach_the_host_that_stays() {
    read_after_the_word(|walk| {
        walk.take(Cut(New));
        walk.drained.insert(R);
    });
}

#[test]
fn a_host_that_may_stop_serves_a_flow_that_only_it_is_left_with() {
    for is_removed in [false, true] {
        let mut walk = Walk::new(FormerReceiver);
        walk.take(Drain(Old));
        let new = walk.hosts[1];
        walk.w.c.kill(new);
        match is_removed {
            true => walk.w.c.propose(Change::Destroyed(new)),
            false => walk.w.c.replace(new),
        }
        walk.w.c.sleep(5 * SECOND);
        assert_eq!(walk.read(&[(R, false)], 10), [Some(Ok(()))]);
    }
}
