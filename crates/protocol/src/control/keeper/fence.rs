//! Which requests a keeper may vote on: those of the generation that it votes in, until that is sealed.
//! One that it may be able to vote on soon is held until then.

use std::collections::{BTreeMap, BTreeSet};

use super::Keeper;
use super::returned::lacks_witness;
use crate::control::chain::{GroupId, Voters};
use crate::control::context::Context;
use crate::control::message::groups::ToVoter;
use crate::control::message::{Message, ToKeeper};
use crate::control::register::Ballot;
use crate::{CoflowId, HostId};

/// Stewards and movers are asked to repeat the requests past this many.
const MAX_POSTPONED: usize = 4_096;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fence {
    Open,
    /// The host has yet to hear of that generation, or to have its chain confirmed.
    NotYet,
    Shut,
}

pub enum Request {
    Coflow(CoflowId, ToKeeper),
    Move(Voters, ToVoter),
}

#[derive(Default)]
pub struct Postponed {
    groups: BTreeMap<GroupId, Vec<(HostId, Request)>>,
    count: usize,
    /// The hosts of the requests that found no room.
    dropped: BTreeSet<HostId>,
}

impl Postponed {
    pub fn push(&mut self, group: GroupId, from: HostId, request: Request) {
        if self.count < MAX_POSTPONED {
            self.count += 1;
            self.groups.entry(group).or_default().push((from, request));
        } else {
            self.dropped.insert(from);
        }
    }

    pub fn withdraw(&mut self, group: GroupId, id: CoflowId, term: Ballot) {
        let Some(held) = self.groups.get_mut(&group) else {
            return;
        };
        let is_withdrawn = |(_, request): &mut (HostId, Request)| matches!(request, Request::Coflow(of, ToKeeper::Prepare(it)) if (*of, it.ballot) == (id, term));
        self.count -= held.extract_if(.., is_withdrawn).count();
    }
}

impl Keeper {
    /// Whether the host is in this generation of the group. If the two differ, the one behind is told.
    pub(super) fn compare(
        cx: &mut Context,
        from: HostId,
        group: GroupId,
        generation: u32,
    ) -> Fence {
        match cx.generation(group) {
            Some(known) if known.generation > generation => {
                cx.send(from, Message::Generation(group, known.clone().into()));
                Fence::Shut
            }
            Some(known) if known.generation == generation => {
                // An empty disk may have learned that generation from a stale host, long after its end.
                match (group == GroupId::ROOT || cx.is_confirmed()) && !cx.is_behind() {
                    true => Fence::Open,
                    false => Fence::NotYet,
                }
            }
            _ => {
                cx.send(from, Message::WhichGeneration(group));
                Fence::NotYet
            }
        }
    }

    /// Whether the keeper may vote on a register of the group, other than `next`.
    pub(super) fn fence(
        &mut self,
        cx: &mut Context,
        from: HostId,
        group: GroupId,
        generation: u32,
    ) -> Fence {
        let compared = Self::compare(cx, from, group, generation);
        if compared != Fence::Open {
            return compared;
        }
        match self.tenures.get_mut(&group) {
            Some(tenure) if tenure.is_voter && tenure.generation() == generation => {
                if !tenure.is_sealed() {
                    return Fence::Open;
                }
                tenure.turned_away.insert(from);
                Fence::Shut
            }
            _ => Fence::Shut,
        }
    }

    /// Whether the keeper votes in this generation of the group, even if that is sealed.
    pub fn is_in(&self, cx: &mut Context, from: HostId, group: GroupId, generation: u32) -> bool {
        Self::compare(cx, from, group, generation) == Fence::Open && self.office(group).is_some()
    }

    pub fn admits(
        &mut self,
        cx: &mut Context,
        from: HostId,
        group: GroupId,
        generation: u32,
    ) -> bool {
        // It could otherwise choose an epoch a second time.
        self.fence(cx, from, group, generation) == Fence::Open
            && !lacks_witness(cx, group)
            && !self.awaits_vouchers(cx, group)
    }

    /// Whether a live mate has yet to help stock this disk. A promise made meanwhile could be counted
    /// long after, together with that of the next host to lose its disk.
    pub(super) fn awaits_stock(&self, cx: &Context, group: GroupId) -> bool {
        let lacking = self.office(group).filter(|it| !it.stored.is_stocked);
        lacking.is_some_and(|it| it.unheard(cx.host()).any(|mate| !self.is_down(cx, mate)))
    }

    pub(super) fn retry_postponed(&mut self, cx: &mut Context, group: GroupId) {
        let held = self.postponed.groups.remove(&group).unwrap_or_default();
        self.postponed.count -= held.len();
        for (from, request) in held {
            match request {
                Request::Coflow(id, message) => self.handle(cx, from, id, message),
                Request::Move(voters, message) => self.on_move(cx, from, group, voters, message),
            }
        }
        // An idle steward does not repeat a write that the others have chosen.
        if self.postponed.count == 0 {
            for host in std::mem::take(&mut self.postponed.dropped) {
                if host != cx.host() {
                    cx.ask_again(host);
                }
            }
        }
    }

    pub(super) fn retry_all_postponed(&mut self, cx: &mut Context) {
        for group in Vec::from_iter(self.postponed.groups.keys().copied()) {
            self.retry_postponed(cx, group);
        }
    }
}
