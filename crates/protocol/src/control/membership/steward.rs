//! The root's steward: it judges proposals, and writes them to the register an epoch at a time.
//!
//! One write is in flight at a time. Every proposal, refused or not, is answered only once a write
//! that was made after it came is chosen, which shows that it was judged against the latest epoch.

use std::collections::{BTreeMap, BTreeSet};

use super::{Chain, Change, Entry, GroupId, Proposal, Tip};
use crate::control::context::Context;
use crate::control::message::membership::{Head, Message, Numbered, ToSteward, ToVoter};
use crate::control::register::{Ballot, Proposer, Version};
use crate::request::{Code, Error};
use crate::{HostId, MILLISECOND, Nanos, SECOND};

const MAX_CHANGES: usize = 2_048;
/// Every host takes every epoch, so the time between two grows with the cluster, up to a second.
const PAUSE_PER_HOST: Nanos = MILLISECOND;
/// A term takes several syncs, and a rival that starts within them beats it. So the rest after a defeat
/// doubles, at most so often, until one of them finishes: `journal/the-chain.md`.
const MOST_DOUBLINGS: u32 = 6;

/// A proposal's host and number.
type Name = (HostId, u64);

struct Queued {
    numbered: Numbered,
    /// An eviction waits while the steward listens for the host itself.
    ready_at: Nanos,
    /// The steward has lacked a quorum since it came.
    was_cut_off: bool,
}

struct Write {
    number: u32,
    head: Head,
    answers: Vec<(Name, Option<Error>)>,
}

struct Term {
    proposer: Proposer<Head>,
    prepared: bool,
    /// The latest poll that every voter has been sent.
    polled: u32,
    /// The latest head of an earlier term, until this one has made its first write.
    found: Option<Head>,
    write: Option<Write>,
    repeat_at: Nanos,
}

#[derive(Default)]
pub struct RootSteward {
    queue: BTreeMap<Name, Queued>,
    term: Option<Term>,
    /// The highest ballot that has beaten one of this host's.
    beaten_by: Ballot,
    /// Terms that were beaten since this host last answered a proposal, or saw an epoch or a voter come.
    defeats: u32,
    /// How many other voters seemed to answer at the last look.
    voters_heard: usize,
    /// No term and no epoch begins before then.
    rests_until: Nanos,
    /// Work that has waited until then is dropped. Its hosts propose it again if they still want it.
    gives_up_at: Nanos,
}

impl RootSteward {
    pub fn take(&mut self, cx: &mut Context, from: HostId, proposals: Vec<Numbered>) {
        if self.queue.is_empty() {
            self.gives_up_at = cx.now() + patience(cx);
        }
        for numbered in proposals {
            let mut ready_at = cx.now();
            if let Some(host) = numbered.proposal.suspect()
                && cx.chain().is_member(host)
            {
                cx.probe(host);
                ready_at += 2 * cx.link().suspect_after();
            }
            let name = (from, numbered.number);
            (self.queue.entry(name)).or_insert(Queued {
                numbered,
                ready_at,
                was_cut_off: false,
            });
        }
    }

    /// Returns the head that the vote has made chosen, if any. Its entry must then be adopted.
    pub fn on_vote(&mut self, cx: &mut Context, from: HostId, vote: ToSteward) -> Option<Head> {
        let term = self.term.as_mut()?;
        let ours = term.proposer.ballot;
        match vote {
            ToSteward::Promise {
                ballot,
                poll,
                slot,
                memory,
                bonds,
            } if ballot == ours && !term.prepared => {
                term.proposer.note_bonds(from, bonds);
                term.proposer.on_promise(from, poll, slot, (memory, 0));
                if term.proposer.is_prepared() {
                    (term.prepared, term.found) = (true, term.proposer.take_latest());
                    term.repeat(cx);
                } else if term.proposer.is_nearly_prepared() && term.polled != term.proposer.poll()
                {
                    term.repeat(cx);
                }
            }
            ToSteward::Accepted {
                version,
                memory,
                bonds,
            } if version.ballot == ours => {
                term.proposer.note_bonds(from, bonds);
                for (voter, boot) in term.proposer.on_accepted(from, version.write, memory) {
                    tell(cx, voter, ToVoter::CaughtUp { ballot: ours, boot });
                }
                let write = term
                    .write
                    .take_if(|it| term.proposer.is_chosen(it.number))?;
                return Some(self.announce(cx, write));
            }
            ToSteward::Refused { ballot, promised } if ballot == ours => {
                (self.term, self.beaten_by) = (None, self.beaten_by.max(promised));
                let longest = (cx.link().patience() / 4) << self.defeats.min(MOST_DOUBLINGS);
                self.rests_until = cx.now() + cx.rng().u64(..=longest);
                self.defeats += 1;
            }
            _ => {}
        }
        None
    }

    fn announce(&mut self, cx: &mut Context, write: Write) -> Head {
        let mut answers = BTreeMap::<HostId, Vec<_>>::new();
        for (name, refusal) in write.answers {
            self.queue.remove(&name);
            answers.entry(name.0).or_default().push((name.1, refusal));
        }
        let tip = match &write.head {
            Head::At(tip) => *tip,
            Head::Next(entry) => {
                let pause = PAUSE_PER_HOST * cx.chain().active().len() as Nanos;
                self.rests_until = cx.now() + pause.min(SECOND);
                entry.tip()
            }
        };
        for (host, answers) in answers {
            self.defeats = 0;
            cx.send(host, Message::Decided(tip, answers).into());
        }
        self.gives_up_at = cx.now() + patience(cx);
        write.head
    }

    /// Rivals also beat each other while the root lacks voters. That must not hold it up afterwards.
    pub fn forget_defeats(&mut self, cx: &Context) {
        if std::mem::take(&mut self.defeats) > 0 {
            self.rests_until = self.rests_until.min(cx.now() + cx.link().patience() / 4);
        }
    }

    pub fn on_reset(&mut self, cx: &mut Context, peer: HostId) {
        if other_voters(cx).contains(&peer) {
            self.forget_defeats(cx);
        }
        if let Some(term) = &mut self.term
            && term.proposer.keepers().any(|voter| voter == peer)
        {
            term.proposer.on_restart(peer);
            term.repeat_to(cx, peer);
        }
    }

    /// Does what is due, and returns when to call it again.
    pub fn advance(&mut self, cx: &mut Context) -> Option<Nanos> {
        let (now, voters) = (cx.now(), cx.generation(GroupId::ROOT)?.clone());
        (self.term).take_if(|term| term.proposer.ballot.generation != voters.generation);
        let is_busy = |term: &Term| term.write.is_some() || term.proposer.wants_write();
        if self.queue.is_empty() && !self.term.as_ref().is_some_and(is_busy) {
            return None;
        } else if now >= self.gives_up_at {
            for host in BTreeSet::from_iter(self.queue.keys().map(|name| name.0)) {
                cx.send(host, Message::GaveUp.into());
            }
            (self.queue, self.term) = (BTreeMap::new(), None);
            return None;
        }
        let others = other_voters(cx);
        let heard = others.iter().filter(|&&it| !cx.link().is_suspect(it));
        let heard = heard.count();
        if std::mem::replace(&mut self.voters_heard, heard) < heard {
            self.forget_defeats(cx);
        }
        if 2 * heard < others.len() {
            for queued in self.queue.values_mut() {
                queued.was_cut_off = true;
            }
        }
        let term = match &mut self.term {
            Some(term) => term,
            None if now < self.rests_until => {
                return Some(self.rests_until.min(now + cx.link().patience()));
            }
            None => {
                let known = self.beaten_by.max(cx.root.slot().promised);
                let ballot = Ballot {
                    generation: voters.generation,
                    round: known.round.saturating_add(1),
                    host: cx.host(),
                    nonce: cx.rng().u32(..),
                };
                self.term.insert(Term {
                    proposer: Proposer::new(ballot, voters.keepers()),
                    prepared: false,
                    polled: 0,
                    found: None,
                    write: None,
                    repeat_at: now,
                })
            }
        };
        if term.is_free(cx.chain()) {
            let first = self.queue.values().map(|queued| queued.ready_at).min();
            let due = match term.proposer.wants_write() {
                true => now,
                false => first?.max(self.rests_until),
            };
            if now < due {
                return Some(due);
            }
            // Another steward may have confirmed a later boot meanwhile. A live host asks again.
            self.queue.retain(|_, it| {
                let is_update = matches!(
                    it.numbered.proposal,
                    Proposal::Change(Change::Update { .. })
                );
                !(it.was_cut_off && is_update)
            });
            // An entry that was found may have been chosen, so it is written again before any other.
            let unsettled =
                |head: &Head| matches!(head, Head::Next(it) if it.parent == cx.chain().tip());
            // No entry is proposed until some write has been chosen, which `founding` relies on.
            let may_be_first = cx.chain().epoch() == 1 && term.proposer.last_write() == 0;
            let (head, answers) = match term.found.take().filter(unsettled) {
                Some(head) => (head, Vec::new()),
                None => draft(cx, &self.queue, now >= self.rests_until && !may_be_first),
            };
            let number = term.proposer.next_write();
            term.write = Some(Write {
                number,
                head,
                answers,
            });
            term.repeat_at = now;
        }
        if now >= term.repeat_at {
            term.repeat(cx);
        }
        Some(term.repeat_at)
    }
}

impl Term {
    fn is_free(&self, chain: &Chain) -> bool {
        self.prepared
            && self.write.is_none()
            && self.found.as_ref().is_none_or(|head| head.follows(chain))
    }

    fn repeat(&mut self, cx: &mut Context) {
        self.polled = self.proposer.poll();
        self.repeat_at = cx.now() + cx.link().patience();
        for voter in self.proposer.keepers() {
            self.repeat_to(cx, voter);
        }
    }

    fn repeat_to(&self, cx: &mut Context, voter: HostId) {
        let ballot = self.proposer.ballot;
        if cx.link().is_suspect(voter) {
            // What it has been sent is still on its way.
        } else if !self.prepared {
            let poll = self.proposer.poll();
            tell(cx, voter, ToVoter::Prepare { ballot, poll });
        } else if let Some(Write { number, head, .. }) = &self.write {
            let (write, head) = (*number, head.clone());
            let version = Version { ballot, write };
            tell(cx, voter, ToVoter::Accept { version, head });
        } else if !self.is_free(cx.chain()) {
            cx.send(voter, Message::Beat(cx.chain().tip()).into());
        }
    }
}

/// Judges the proposals that are ready, each after those before it.
fn draft(
    cx: &mut Context,
    queue: &BTreeMap<Name, Queued>,
    is_rested: bool,
) -> (Head, Vec<(Name, Option<Error>)>) {
    let (parent, id): (Tip, _) = (cx.chain().tip(), cx.rng().u64(..));
    let (mut next, mut changes, mut answers) = (Chain::clone(cx.chain()), Vec::new(), Vec::new());
    next.begin(id);
    // The root's own move comes first. Or a voter could leave, and lose its key, before any group names it.
    if let Some(voters) = cx.generation(GroupId::ROOT).cloned() {
        let (group, seen) = (GroupId::ROOT, parent.epoch);
        let moved = Proposal::Change(Change::Moved { group, voters });
        if let Ok(Some(change)) = next.judge(&moved, seen, cx.wall_ms()) {
            next.change(&change);
            changes.push(change);
        }
    }
    for (
        &name,
        Queued {
            numbered, ready_at, ..
        },
    ) in queue
    {
        if !is_rested || cx.now() < *ready_at || changes.len() == MAX_CHANGES {
            continue;
        }
        let outcome = match numbered.proposal.suspect() {
            Some(host) if next.is_member(host) && !cx.link().is_suspect(host) => {
                Err(Error::new(Code::Conflict, format!("host {host} answers")))
            }
            _ => next.judge(&numbered.proposal, numbered.seen, cx.wall_ms()),
        };
        let outcome = match outcome {
            Ok(Some(change)) if !may_propose(cx.chain(), name.0, &change) => {
                let message = format!("host {} has left: repeat this on a host that stays", name.0);
                Err(Error::new(Code::Conflict, message))
            }
            outcome => outcome,
        };
        if let Ok(Some(change)) = &outcome {
            next.change(change);
            changes.push(change.clone());
        }
        answers.push((name, outcome.err()));
    }
    changes.extend(next.nominations(&changes));
    debug_assert_eq!(next.check(), Ok(()));
    match changes.is_empty() {
        true => (Head::At(parent), answers),
        false => {
            let entry = Entry {
                parent,
                id,
                changes,
            };
            (Head::Next(entry), answers)
        }
    }
}

/// A host that has left keeps its sessions only to hand over its votes. The root checks an eviction itself.
fn may_propose(chain: &Chain, host: HostId, change: &Change) -> bool {
    chain.seat(host).is_none_or(|seat| !seat.has_left())
        || matches!(change, Change::Moved { .. } | Change::Evict(_))
        || change.host() == Some(host)
}

fn other_voters(cx: &Context) -> Vec<HostId> {
    let voters = cx
        .generation(GroupId::ROOT)
        .into_iter()
        .flat_map(|it| it.hosts.iter().copied());
    voters.filter(|&voter| voter != cx.host()).collect()
}

fn patience(cx: &Context) -> Nanos {
    cx.config().call_timeout + 4 * cx.link().patience()
}

fn tell(cx: &mut Context, voter: HostId, request: ToVoter) {
    cx.send(voter, Message::Voter(request).into());
}
