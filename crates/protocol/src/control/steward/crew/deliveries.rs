//! Finds out from its receivers whether a silent sender has work left.
//!
//! What a sender has reported is lost in a takeover or a reroute, and it may die before it reports.
//! What its receivers hold is not. Only a sender knows which stamps belong to one opening of a source,
//! so the log keeps its tally if there may have been two.

use std::collections::BTreeMap;

use super::{Crew, MemberView};
use crate::control::context::Context;
use crate::control::message::{Delivery, Order};
use crate::control::record::Log;
use crate::control::shares::routes::{Plans, Routed};
use crate::control::sizes;
use crate::control::tally::Tally;
use crate::{FlowId, HostId, Nanos, Run, Ticket};

/// Each pause between two rounds is this many times the last.
const BACKOFF: u64 = 4;

/// The last questions about one sender. Any change in its work ends them.
pub struct Round {
    again_at: Nanos,
    pause: Nanos,
    /// The receivers that have yet to say that they have its flows, with the serials of their orders.
    awaited: BTreeMap<HostId, u32>,
    found: Delivery,
}

/// By receiver, and then by sender.
type Flows = BTreeMap<HostId, BTreeMap<HostId, Vec<FlowId>>>;

impl Crew {
    /// Begins a round for each silent sender whose time has come, or for all of them `at_once`.
    pub fn ask_after_senders(&mut self, cx: &mut Context, log: &Log, at_once: bool) {
        let is_due = |member: &&MemberView| {
            let last = self.rounds.get(&member.host).filter(|_| !at_once);
            !member.has_sent()
                && cx.link().is_suspect(member.host)
                && last.is_none_or(|round| round.again_at <= cx.now())
        };
        let senders = Vec::from_iter(self.members.iter().filter(is_due).map(|it| it.host));
        if senders.is_empty() {
            return;
        }
        let (ticket, mut rounds) = (self.ticket(), self.rounds.take());
        for &sender in &senders {
            let pause = rounds.get(&sender).map(|last| last.pause * BACKOFF);
            let pause = pause
                .unwrap_or(cx.link().patience())
                .min(cx.config().host_timeout);
            let (again_at, awaited, found) =
                (cx.now() + pause, BTreeMap::new(), Delivery::default());
            rounds.insert(
                sender,
                Round {
                    again_at,
                    pause,
                    awaited,
                    found,
                },
            );
        }
        for (receiver, flows) in self.flows_of(log, &senders).unwrap_or_default() {
            let Some(member) = self.find(receiver).map(|at| &mut self.members[at]) else {
                continue;
            };
            if cx.link().is_suspect(receiver) {
                continue;
            }
            for &sender in flows.keys() {
                let await_answer =
                    |it: &mut Round| _ = it.awaited.insert(receiver, member.serial + 1);
                rounds.entry(sender).and_modify(await_answer);
            }
            let runs = flows
                .into_iter()
                .map(|(sender, flows)| (sender, Run::cover(flows)));
            member.order(cx, ticket, Order::Poll(runs.collect()));
        }
        self.rounds.edit(|all| *all = rounds);
    }

    /// The tallies that the log lacks, if it is time to note them.
    pub fn take_unnoted(&mut self, cx: &Context) -> Vec<(HostId, Tally)> {
        if self.note_at.take_if(|at| *at <= cx.now()).is_none() {
            return Vec::new();
        }
        let note = |member: &mut MemberView| {
            member.noted = member.opened;
            (member.host, member.opened)
        };
        let unnoted = self.members.iter_mut().filter(|it| it.is_unnoted());
        unnoted.map(note).collect()
    }

    pub(super) fn recall_tallies(&mut self, log: &Log) {
        let pages = (0..self.shared).filter_map(|at| log.get(at).unpack_tallies());
        for (host, tally) in pages.flatten() {
            if let Some(at) = self.find(host) {
                self.members[at].noted = tally;
            }
        }
    }

    /// `senders` must be in order.
    fn flows_of(&self, log: &Log, senders: &[HostId]) -> Option<Flows> {
        let (plans, mut flows) = (Plans::of(log, self.shared).ok()?, Flows::new());
        for position in 0..self.shared {
            let Some(batch) = log.get(position).batch_number() else {
                continue;
            };
            let mut routed = Routed::new(batch, position, log.get(position).unpack()?);
            plans
                .concerning(batch)
                .try_for_each(|plan| routed.apply(plan, |_| false).ok().map(drop))?;
            for (first, group) in sizes::groups(&routed.batch) {
                let rows = group
                    .senders
                    .iter()
                    .zip((first..).step_by(group.receivers.len()));
                for (sender, first) in rows.filter(|row| senders.binary_search(&row.0.host).is_ok())
                {
                    for (receiver, index) in group.receivers.iter().zip(first..) {
                        let of_pair = flows.entry(receiver.host).or_default().entry(sender.host);
                        of_pair.or_default().push(FlowId { batch, index });
                    }
                }
            }
        }
        Some(flows)
    }

    pub fn on_delivered(
        &mut self,
        from: HostId,
        ticket: Ticket,
        serial: u32,
        senders: &[(HostId, Delivery)],
    ) {
        for &(sender, more) in senders {
            let add = |all: &mut BTreeMap<_, Round>| {
                let round = all
                    .get_mut(&sender)
                    .filter(|it| it.awaited.get(&from) == Some(&serial))?;
                round.awaited.remove(&from);
                round.found.tally = round.found.tally.plus(more.tally);
                round.found.reopened |= more.reopened;
                Some(round.found)
            };
            let at = self.find(sender).filter(|_| ticket == self.ticket());
            if let Some(at) = at
                && let Some(found) = self.rounds.edit(add)
            {
                self.members[at].credit(found);
            }
        }
    }
}

impl MemberView {
    pub(super) fn is_unnoted(&self) -> bool {
        self.reopens && self.sends > 0 && self.has_opened() && self.opened != self.noted
    }

    /// Takes what its receivers have for all that it sent, if that must be one version of each source.
    fn credit(&mut self, found: Delivery) {
        let is_one_version =
            [self.opened, self.noted].contains(&found.tally) || !(found.reopened || self.stands_in);
        if found.tally.flows == self.sends && is_one_version {
            (self.opened, self.sending) = (found.tally, false);
        }
    }
}
