//! Sends registers to the peers that should keep them, no faster than the links take them. A link
//! that overflows starts afresh, and so would a repair that queued everything at once.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};

use super::Keeper;
use super::tombstones::last_id_before;
use crate::control::context::{Context, Timer};
use crate::control::message::{Hello, Message, ToKeeper, Want};
use crate::{CoflowId, HostId, MILLISECOND, Nanos};

/// Registers looked at in one step, and the pause that lets the host do its other work.
const STEP_IDS: usize = 256;
const STEP_PAUSE: Nanos = MILLISECOND;
/// A handover finds the keepers of every tombstone, which takes a hash for each host.
const HOSTS_PER_PAUSE: u64 = 100;
const MAX_QUESTIONS: usize = 64;

/// A peer's question, and what this keeper could say of its memory when the pass for it began.
#[derive(Clone, Copy)]
pub struct Question {
    pub hello: Hello,
    pub vouches: bool,
    pub whole: bool,
    /// Tombstones of IDs made before this time are not sent.
    pub held_back_ms: u64,
}

/// One pass over the registers, in order of ID.
#[derive(Default)]
pub struct Pass {
    after: Option<CoflowId>,
    /// Tombstones follow the registers. Those up to the first of these are held back, and up to the second sent.
    held_back: Option<CoflowId>,
    after_tombstone: Option<CoflowId>,
    /// The peer's questions that are answered when it ends. It heeds only the answer to its latest,
    /// but a link that starts afresh may deliver an earlier one after that.
    questions: VecDeque<Question>,
}

impl Pass {
    pub fn restart(&mut self) {
        (self.after, self.after_tombstone) = (None, self.held_back);
    }
}

/// The passes under way: for one peer, or with `None` the handover of released coflows.
pub type Passes = BTreeMap<Option<HostId>, Pass>;

impl Keeper {
    /// Sends a peer every register that it should keep, and then the answer to its question.
    pub(super) fn supply(
        &mut self,
        cx: &mut Context,
        to: Option<HostId>,
        question: Option<Question>,
    ) {
        let held_back = question.and_then(|it| last_id_before(it.held_back_ms));
        let pass = self.passes.entry(to).or_insert(Pass {
            held_back,
            ..Pass::default()
        });
        pass.held_back = pass.held_back.min(held_back);
        pass.restart();
        pass.questions.extend(question);
        if pass.questions.len() > MAX_QUESTIONS {
            pass.questions.pop_front();
        }
        self.step(cx, to);
    }

    pub fn continue_supply(&mut self, cx: &mut Context) {
        for to in self.passes.keys().copied().collect::<Vec<_>>() {
            self.step(cx, to);
        }
    }

    fn step(&mut self, cx: &mut Context, to: Option<HostId>) {
        let Some(mut pass) = self.passes.remove(&to) else {
            return;
        };
        let mut pause = STEP_PAUSE;
        for _ in 0..STEP_IDS {
            let Some(id) = self.next_id(pass.after) else {
                if self
                    .archive
                    .tombstones
                    .after(pass.after_tombstone)
                    .next()
                    .is_none()
                {
                    return self.end_pass(cx, to, pass);
                }
                if !self.send_tombstones(cx, to, &mut pass) {
                    pause *= 10;
                } else if to.is_none() {
                    pause *= 1 + cx.placement().current().len() as u64 / HOSTS_PER_PAUSE;
                }
                break;
            };
            let peers = self.peers_for(cx, id, to);
            if peers.iter().any(|&peer| cx.link().is_congested(peer)) {
                pause *= 10;
                break;
            }
            self.handed_to.extend(peers.iter().filter(|_| to.is_none()));
            for peer in peers {
                self.send_register(cx, id, peer);
            }
            pass.after = Some(id);
        }
        self.passes.insert(to, pass);
        cx.hasten_timer(Timer::Supply, cx.now() + pause);
    }

    /// Sends the next few to those who should keep their IDs, unless a link is congested.
    fn send_tombstones(&mut self, cx: &mut Context, to: Option<HostId>, pass: &mut Pass) -> bool {
        let (mut parts, mut last) = (BTreeMap::<HostId, Vec<_>>::new(), None);
        for tombstone in self
            .archive
            .tombstones
            .after(pass.after_tombstone)
            .take(STEP_IDS)
        {
            last = Some(tombstone.0);
            for peer in self.peers_for(cx, tombstone.0, to) {
                parts.entry(peer).or_default().push(tombstone);
            }
        }
        if parts.keys().any(|&peer| cx.link().is_congested(peer)) {
            return false;
        }
        self.handed_to.extend(parts.keys().filter(|_| to.is_none()));
        for (peer, part) in parts {
            cx.send(peer, Message::Tombstones(part));
        }
        pass.after_tombstone = last;
        true
    }

    fn next_id(&self, after: Option<CoflowId>) -> Option<CoflowId> {
        let rest = (after.map_or(Unbounded, Excluded), Unbounded);
        let live = self.copies.range(rest).next().map(|(id, _)| *id);
        live.into_iter().chain(self.archive.first_in(rest)).min()
    }

    fn peers_for(&self, cx: &Context, id: CoflowId, to: Option<HostId>) -> Vec<HostId> {
        let mut peers = match to {
            Some(peer) => Vec::from_iter(cx.placement().is_keeper(id, peer).then_some(peer)),
            None => match &cx.placement().sets(id)[..] {
                // To all its keepers, since an old one may have missed the release.
                [now, _] if !self.copies.contains_key(&id) => now.hosts.clone(),
                _ => Vec::new(),
            },
        };
        peers.retain(|&peer| peer != cx.host());
        peers
    }

    pub(super) fn send_register(&self, cx: &mut Context, id: CoflowId, to: HostId) {
        if let Some(last) = self.archive.get(id) {
            cx.send(to, Message::Final(id, last));
        } else if let Some(copy) = self.copies.get(&id) {
            cx.tell_keeper(to, id, ToKeeper::Copy(copy.slot.clone(), copy.log.since(0)));
        }
    }

    fn end_pass(&mut self, cx: &mut Context, to: Option<HostId>, pass: Pass) {
        let Some(peer) = to else {
            let mut told = Vec::from_iter(std::mem::take(&mut self.handed_to));
            // A peer with a pass of its own is asked when that ends.
            told.retain(|&peer| {
                !(self.passes.contains_key(&Some(peer)) && self.catch_up.owes(Want::Receipt, peer))
            });
            return self.catch_up.ask(cx, Want::Receipt, &told);
        };
        for question in pass.questions {
            self.welcome(cx, peer, question);
        }
        if self.catch_up.owes(Want::Receipt, peer) {
            self.catch_up.ask(cx, Want::Receipt, &[peer]);
        }
    }
}
