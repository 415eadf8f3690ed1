//! Sends registers to the peers that should keep them, no faster than the links take them. A link
//! that overflows starts afresh, and so would a repair that queued everything at once.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};

use super::Keeper;
use crate::control::context::{Context, Timer};
use crate::control::message::{Hello, Message, ToKeeper, Want};
use crate::{CoflowId, HostId, MILLISECOND, Nanos};

/// Registers looked at in one step, and the pause that lets the host do its other work.
const STEP_IDS: usize = 256;
const STEP_PAUSE: Nanos = MILLISECOND;
const MAX_QUESTIONS: usize = 64;

/// A peer's question, and what this keeper could say of its memory when the pass for it began.
#[derive(Clone, Copy)]
pub struct Question {
    pub hello: Hello,
    pub vouches: bool,
    pub whole: bool,
}

/// One pass over the registers, in order of ID.
#[derive(Default)]
pub struct Pass {
    after: Option<CoflowId>,
    /// The last page of tombstones that was sent. They follow the registers.
    after_page: Option<u32>,
    /// The peer's questions that are answered when it ends. It heeds only the answer to its latest,
    /// but a link that starts afresh may deliver an earlier one after that.
    questions: VecDeque<Question>,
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
        let pass = self.passes.entry(to).or_default();
        (pass.after, pass.after_page) = (None, None);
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
                match self.send_tombstones(cx, to, pass.after_page) {
                    None => return self.end_pass(cx, to, pass),
                    page => pass.after_page = page,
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

    /// Sends the next page to those who should keep its IDs, and returns its number.
    fn send_tombstones(
        &mut self,
        cx: &mut Context,
        to: Option<HostId>,
        after: Option<u32>,
    ) -> Option<u32> {
        let (number, page) = self.archive.tombstones.to_pass_on(after)?;
        let mut parts = BTreeMap::<HostId, Vec<_>>::new();
        for &tombstone in page {
            for peer in self.peers_for(cx, tombstone.0, to) {
                parts.entry(peer).or_default().push(tombstone);
            }
        }
        self.handed_to.extend(parts.keys().filter(|_| to.is_none()));
        for (peer, part) in parts {
            cx.send(peer, Message::Tombstones(part));
        }
        Some(number)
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
