//! Checks [`Slot`] and [`Proposer`] in every interleaving of a few terms.
//!
//! A value is the list of all writes that it builds on, and the property is that of any two chosen
//! values one starts with the other. Every race between two changes to a record comes down to
//! that: complete against cancel or timeout, seal against add, and two admissions of one ID.
//!
//! A request that was sent can arrive at any time, any number of times, or never. A reply arrives
//! at once or never: a late one does no more than a term that is slow to act on it.

use std::collections::HashSet;
use std::hash::{BuildHasher, Hash};

use super::*;

/// The writes so far, one in each four bits, with the latest lowest.
type History = u32;
const RELEASE: History = 0xf;

#[derive(Clone, Copy, Default)]
struct Rules {
    keepers: u16,
    terms: usize,
    writes: u32,
    /// These keepers, as bits, can go back to an empty disk or to any earlier state.
    forgetful: u8,
    /// The first term's last write is a release, after which keepers may let their copies expire.
    expiry: bool,
    /// The last term runs under a host list that has this many keepers replaced.
    replaced: u16,
    /// A part of the protocol to leave out, to show that the search can tell.
    without: Option<Safeguard>,
}

#[derive(Clone, Copy, PartialEq)]
enum Safeguard {
    CatchUp,
    Floor,
    OldKeepers,
}

#[derive(Clone, Hash)]
struct Node {
    slot: Slot<History>,
    backup: Option<Slot<History>>,
    /// Peers, as bits, that it has not caught up with, and a copy on its way from one of them.
    behind: u8,
    copy: Option<(usize, Slot<History>)>,
}

#[derive(Clone)]
struct Term {
    proposer: Proposer<History>,
    started: bool,
    /// Its host restarted, so it only leaves requests in flight.
    dead: bool,
    writes: Vec<History>,
}

#[derive(Clone)]
struct State {
    nodes: Vec<Node>,
    terms: Vec<Term>,
    /// The longest chosen value, and the round in which a release was chosen.
    chosen: History,
    released_in: Option<u32>,
    broken: bool,
}

fn starts_with(mut long: History, short: History) -> bool {
    while long > short {
        long >>= 4;
    }
    long == short
}

impl Rules {
    fn start(self) -> State {
        let set = |first: u16| Keepers {
            hosts: (first..first + self.keepers).collect(),
            size: self.keepers as u8,
        };
        let term = |n: usize| {
            let mut proposer = Proposer::new(Ballot {
                round: n as u32 + 1,
                host: n as HostId % self.keepers,
                nonce: 0,
            });
            let moved = n + 1 == self.terms && self.replaced > 0;
            proposer.require(set(if moved { self.replaced } else { 0 }));
            if self.without != Some(Safeguard::OldKeepers) {
                proposer.require(set(0));
            }
            Term {
                proposer,
                started: false,
                dead: false,
                writes: Vec::new(),
            }
        };
        let node = Node {
            slot: Slot::new(None),
            backup: None,
            behind: 0,
            copy: None,
        };
        State {
            nodes: vec![node; usize::from(self.keepers + self.replaced)],
            terms: (0..self.terms).map(term).collect(),
            chosen: 0,
            released_in: None,
            broken: false,
        }
    }

    /// In a cluster of three every steward is a keeper too, and hears itself first.
    fn home(self, term: &Term) -> Option<usize> {
        (self.keepers == 3).then_some(term.proposer.ballot.host.into())
    }

    fn prepare(self, state: &mut State, t: usize, k: usize, heard: bool) -> bool {
        let (node, term) = (&mut state.nodes[k], &mut state.terms[t]);
        let promised = node.slot.promise(term.proposer.ballot).is_ok();
        if promised && heard && !term.dead && term.writes.is_empty() {
            term.proposer.on_promise(
                k as HostId,
                node.slot.clone(),
                Memory::sure_if(node.behind == 0),
            );
        }
        promised
    }

    fn write(self, state: &mut State, t: usize) {
        let term = &mut state.terms[t];
        let before = term.writes.last().copied();
        let before = before.or_else(|| term.proposer.take_latest()).unwrap_or(0);
        if before == 0 && term.proposer.saw_blank() {
            return term.dead = true;
        }
        let number = term.writes.len() as u32 + 1;
        let releases = self.expiry && t == 0 && number == self.writes;
        term.writes.push(match before & 0xf {
            RELEASE => before,
            _ if releases => before << 4 | RELEASE,
            _ => before << 4 | (t as u32 * self.writes + number),
        });
        if let Some(home) = self.home(term) {
            state.terms[t].dead |= !self.accept(state, t, home, number);
        }
    }

    fn accept(self, state: &mut State, t: usize, k: usize, write: u32) -> bool {
        let (node, term) = (&mut state.nodes[k], &mut state.terms[t]);
        let (ballot, value) = (term.proposer.ballot, term.writes[write as usize - 1]);
        if node.slot.accept(Version { ballot, write }, value).is_err() {
            return false;
        } else if term.dead {
            return true;
        }
        term.proposer
            .on_accepted(k as HostId, write, Memory::sure_if(node.behind == 0));
        for (write, &value) in (1..).zip(&term.writes) {
            if term.proposer.is_chosen(write) {
                let (short, long) = (value.min(state.chosen), value.max(state.chosen));
                state.broken |= !starts_with(long, short);
                state.chosen = long;
                if value & 0xf == RELEASE {
                    state.released_in.get_or_insert(ballot.round);
                }
            }
        }
        true
    }

    fn restart(self, state: &mut State, k: usize, slot: Slot<History>) {
        let catches_up = self.keepers == 3 && self.without != Some(Safeguard::CatchUp);
        let node = &mut state.nodes[k];
        (node.slot, node.copy) = (slot, None);
        node.behind = if catches_up { 0b111 & !(1 << k) } else { 0 };
        for term in &mut state.terms {
            term.dead |= term.started && self.home(term) == Some(k);
        }
    }

    fn term_steps(self, state: &State, t: usize, step: &mut impl FnMut(&dyn Fn(&mut State))) {
        let term = &state.terms[t];
        if !term.started {
            return step(&|next| {
                next.terms[t].started = true;
                let refused = self
                    .home(term)
                    .is_some_and(|k| !self.prepare(next, t, k, true));
                next.terms[t].dead |= refused;
            });
        }
        if !term.dead && term.proposer.is_prepared() && (term.writes.len() as u32) < self.writes {
            step(&|next| self.write(next, t));
        }
        for k in term.proposer.keepers().map(usize::from) {
            step(&|next| _ = self.prepare(next, t, k, true));
            step(&|next| _ = self.prepare(next, t, k, false));
            for write in 1..=term.writes.len() as u32 {
                step(&|next| _ = self.accept(next, t, k, write));
            }
        }
    }

    fn keeper_steps(self, state: &State, k: usize, step: &mut impl FnMut(&dyn Fn(&mut State))) {
        let node = &state.nodes[k];
        if self.forgetful >> k & 1 == 1 {
            step(&|next| next.nodes[k].backup = Some(node.slot.clone()));
            step(&|next| self.restart(next, k, Slot::new(None)));
            if let Some(backup) = &node.backup {
                step(&|next| self.restart(next, k, backup.clone()));
            }
        }
        for peer in (0..state.nodes.len()).filter(|peer| node.behind >> peer & 1 == 1) {
            step(&|next| next.nodes[k].copy = Some((peer, state.nodes[peer].slot.clone())));
        }
        if let Some((peer, slot)) = &node.copy {
            step(&|next| {
                next.nodes[k].slot.merge(slot.clone());
                (next.nodes[k].behind, next.nodes[k].copy) = (node.behind & !(1 << peer), None);
            });
        }
        if let Some(round) = state.released_in {
            let floor = (self.without != Some(Safeguard::Floor)).then_some(round);
            step(&|next| next.nodes[k].slot = Slot::new(floor));
        }
    }

    /// Keepers that play the same part can swap places, so their order is left out.
    fn fingerprint(self, state: &State) -> u64 {
        fn hash(value: impl Hash) -> u64 {
            std::hash::BuildHasherDefault::<xxhash_rust::xxh3::Xxh3Default>::default()
                .hash_one(value)
        }
        let keeper = |(k, node): (usize, &Node)| {
            let host = k as HostId;
            let vote = |term: &Term| {
                let vote = term.proposer.votes.iter().find(|vote| vote.host == host)?;
                // Promises no longer matter once a term writes, and nothing does once it is dead.
                let promise = term
                    .writes
                    .is_empty()
                    .then_some((vote.promised, vote.blank));
                (!term.dead).then_some((promise, vote.accepted, vote.accepted_sure))
            };
            let lists = (host < self.keepers, host >= self.replaced);
            let part = (
                self.forgetful >> k & 1,
                lists,
                (self.keepers == 3).then_some(k),
            );
            hash((part, node, state.terms.iter().map(vote).collect::<Vec<_>>()))
        };
        let term = |t: &Term| hash((t.started, t.dead, &t.writes, &t.proposer.latest));
        let keepers = state
            .nodes
            .iter()
            .enumerate()
            .map(keeper)
            .fold(0, u64::wrapping_add);
        let terms: Vec<_> = state.terms.iter().map(term).collect();
        hash((keepers, terms, state.chosen, state.released_in))
    }

    /// Returns whether every reachable state is safe.
    fn holds(self) -> bool {
        let (mut seen, mut open) = (HashSet::new(), vec![self.start()]);
        let (mut broken, mut longest) = (false, 0);
        while let Some(state) = open.pop().filter(|_| !broken) {
            longest = longest.max(state.chosen);
            let mut step = |change: &dyn Fn(&mut State)| {
                let mut next = state.clone();
                change(&mut next);
                broken |= next.broken;
                if seen.insert(self.fingerprint(&next)) {
                    open.push(next);
                }
            };
            (0..self.terms).for_each(|t| self.term_steps(&state, t, &mut step));
            (0..state.nodes.len()).for_each(|k| self.keeper_steps(&state, k, &mut step));
        }
        let name = std::thread::current().name().unwrap_or_default().to_owned();
        println!("{name}: {} keepers, {} states", self.keepers, seen.len());
        assert!(broken || longest > 0xf, "no term ever built on a write");
        !broken
    }
}

fn rules(keepers: u16, forgetful: u8) -> Rules {
    Rules {
        keepers,
        forgetful,
        terms: 2,
        writes: 1,
        ..Rules::default()
    }
}

#[test]
fn one_keeper_is_safe_only_while_it_remembers() {
    assert!(
        Rules {
            terms: 3,
            writes: 2,
            ..rules(1, 0)
        }
        .holds()
    );
    assert!(!rules(1, 0b1).holds());
}

#[test]
fn one_of_two_four_or_six_keepers_may_forget() {
    assert!(
        Rules {
            writes: 2,
            ..rules(2, 0b1)
        }
        .holds()
    );
    assert!(rules(4, 0b1).holds());
    assert!(rules(6, 0b1).holds());
}

#[test]
fn two_keepers_may_not() {
    assert!(!rules(4, 0b11).holds());
    assert!(!rules(6, 0b11).holds());
}

#[test]
fn one_of_three_may_forget_because_it_catches_up() {
    for keeper in 0..3 {
        assert!(rules(3, 1 << keeper).holds());
    }
    assert!(
        !Rules {
            without: Some(Safeguard::CatchUp),
            ..rules(3, 0b100)
        }
        .holds()
    );
}

#[test]
fn an_expired_id_gets_no_second_life() {
    let expiry = Rules {
        expiry: true,
        writes: 2,
        ..rules(4, 0)
    };
    assert!(expiry.holds());
    assert!(
        !Rules {
            keepers: 2,
            without: Some(Safeguard::Floor),
            ..expiry
        }
        .holds()
    );
}

#[test]
fn keepers_can_be_replaced_while_old_terms_run() {
    let moving = Rules {
        replaced: 2,
        ..rules(4, 0)
    };
    assert!(moving.holds());
    assert!(
        !Rules {
            without: Some(Safeguard::OldKeepers),
            ..moving
        }
        .holds()
    );
}

#[test]
#[ignore = "takes minutes"]
fn longer_races_are_safe() {
    assert!(
        Rules {
            writes: 2,
            ..rules(4, 0b1)
        }
        .holds()
    );
    assert!(
        Rules {
            terms: 3,
            ..rules(4, 0b1)
        }
        .holds()
    );
    assert!(
        Rules {
            writes: 2,
            ..rules(6, 0b1)
        }
        .holds()
    );
    assert!(
        Rules {
            expiry: true,
            writes: 2,
            ..rules(4, 0b1)
        }
        .holds()
    );
    assert!(
        Rules {
            replaced: 2,
            ..rules(4, 0b100)
        }
        .holds()
    );
    for keeper in 0..3 {
        assert!(
            Rules {
                writes: 2,
                ..rules(3, 1 << keeper)
            }
            .holds()
        );
    }
}
