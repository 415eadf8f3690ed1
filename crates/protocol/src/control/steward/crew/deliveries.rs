//! Finds out whether a silent member's peers still need anything of it.
//!
//! What a sender has reported is lost in a takeover or a reroute, and it may die before it reports. So
//! its receivers are asked whether they have its flows. In turn, a sender cannot tell that a silent
//! receiver has all its flows, so it is told.

use std::collections::BTreeMap;

use super::{Crew, MemberView};
use crate::control::context::Context;
use crate::control::message::Order;
use crate::control::record::Log;
use crate::{FlowId, HostId, Nanos, Run, Ticket};

/// Each pause between two rounds is this many times the last.
const BACKOFF: u64 = 4;

/// The last questions about one sender. Any change in its work ends them.
pub struct Round {
    again_at: Nanos,
    pause: Nanos,
    /// The receivers that have yet to say that they have its flows, with the serials of their orders.
    /// A silent one is not asked.
    awaited: BTreeMap<HostId, Option<u32>>,
}

/// By receiver, and then by sender.
type Flows = BTreeMap<HostId, BTreeMap<HostId, Vec<FlowId>>>;

impl Round {
    /// The receivers that it waits for, if all of them were too silent to be asked.
    fn unasked(&self) -> impl Iterator<Item = HostId> {
        let is_stuck = self.awaited.values().all(Option::is_none);
        self.awaited.keys().copied().filter(move |_| is_stuck)
    }
}

impl Crew {
    /// Whether only silent receivers could say that a sender has work left. They are blamed in its place.
    pub(super) fn may_have_finished(&self, cx: &Context, sender: &MemberView) -> bool {
        let round = self.rounds.get(&sender.host);
        let mut unasked = round.into_iter().flat_map(Round::unasked);
        sender.has_content()
            && unasked.any(|host| {
                (self.member(host)).is_some_and(|it| !it.has_content() && self.waits_for(cx, it, 0))
            })
    }

    /// Begins a round for each silent sender whose time has come, or for all of them `at_once`.
    pub fn ask_after_senders(&mut self, cx: &mut Context, log: &Log, at_once: bool) {
        let is_due = |member: &&MemberView| {
            let last = self.rounds.get(&member.host).filter(|_| !at_once);
            !member.has_sent()
                && cx.link().is_suspect(member.host)
                && (at_once || !cx.link().is_behind(cx.now(), member.host))
                && last.is_none_or(|round| {
                    round.again_at <= cx.now()
                        || round.unasked().any(|it| !cx.link().is_suspect(it))
                })
        };
        let senders = Vec::from_iter(self.members.doubted(cx).filter(is_due).map(|it| it.host));
        if senders.is_empty() {
            return;
        }
        let Some(flows) = self.flows_of(log, &senders) else {
            return;
        };
        let (ticket, mut rounds) = (self.ticket(), self.rounds.take());
        for &sender in &senders {
            let pause = rounds.get(&sender).map(|last| last.pause * BACKOFF);
            let pause = pause
                .unwrap_or(cx.link().patience())
                .min(cx.config().host_timeout);
            let round = Round {
                again_at: cx.now() + pause,
                pause,
                awaited: BTreeMap::new(),
            };
            rounds.insert(sender, round);
        }
        for (receiver, flows) in flows {
            let Some(mut member) = self.members.edit_host(receiver) else {
                continue;
            };
            let answers = !cx.link().is_suspect(receiver);
            if !answers && member.seems_finished() {
                continue;
            }
            for sender in flows.keys() {
                if let Some(round) = rounds.get_mut(sender) {
                    (round.awaited).insert(receiver, answers.then_some(member.serial + 1));
                }
            }
            if answers {
                let runs = (flows.into_iter()).map(|(sender, flows)| (sender, Run::cover(flows)));
                member.order(cx, ticket, Order::Poll(runs.collect()));
            }
        }
        self.rounds.edit(|all| *all = rounds);
        for sender in senders {
            self.credit_if_delivered(sender);
        }
    }

    /// Has senders withdraw their offers to the silent receivers that have all their flows.
    pub fn spare_finished_receivers(&mut self, cx: &mut Context) {
        let is_spared = |it: &&MemberView| cx.link().is_suspect(it.host) && it.seems_finished();
        let hosts = Vec::from_iter(self.members.doubted(cx).filter(is_spared).map(|it| it.host));
        let has_more = (hosts.iter()).any(|host| self.spared.binary_search(host).is_err());
        let ticket = self.ticket();
        self.members.edit_each(
            |_| !hosts.is_empty(),
            |member| {
                member.is_spared &= !has_more;
                let may_offer = member.sending && !cx.link().is_suspect(member.host);
                if may_offer && !std::mem::replace(&mut member.is_spared, true) {
                    member.order(cx, ticket, Order::Spare(hosts.clone()));
                }
            },
        );
        self.spared.edit(|all| *all = hosts);
    }

    /// `senders` must be in order.
    pub(super) fn flows_of(&mut self, log: &Log, senders: &[HostId]) -> Option<Flows> {
        let (layouts, mut flows) = (self.layouts.get_or_insert_default(), Flows::new());
        for position in 0..self.shared {
            let Some(batch) = log.get(position).batch_number() else {
                continue;
            };
            if log.dropped_at(batch).is_some_and(|at| at < self.shared) {
                continue;
            }
            let rows = layouts.get(log, self.shared, batch)?.rows();
            for row in rows.filter(|row| senders.binary_search(&row.sender).is_ok()) {
                for (&receiver, index) in row.receivers.iter().zip(row.first..) {
                    let of_pair = flows.entry(receiver).or_default().entry(row.sender);
                    of_pair.or_default().push(FlowId { batch, index });
                }
            }
        }
        Some(flows)
    }

    pub fn on_delivered(&mut self, from: HostId, ticket: Ticket, serial: u32, senders: &[HostId]) {
        if ticket != self.ticket() {
            return;
        }
        for &sender in senders {
            self.rounds.edit(|all| {
                if let Some(round) = all.get_mut(&sender)
                    && round.awaited.get(&from) == Some(&Some(serial))
                {
                    round.awaited.remove(&from);
                }
            });
            self.credit_if_delivered(sender);
        }
    }

    fn credit_if_delivered(&mut self, sender: HostId) {
        let is_delivered = (self.rounds.get(&sender)).is_some_and(|it| it.awaited.is_empty());
        if let Some(at) = self.find(sender).filter(|_| is_delivered) {
            let mut member = self.members.edit(at);
            (member.opened, member.sending) = (member.sends, false);
        }
    }
}
