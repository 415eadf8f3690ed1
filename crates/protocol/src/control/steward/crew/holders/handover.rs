//! Lets a host leave with the flows of a coflow that has failed, or has no verdict yet.
//!
//! Such a lot has no recorded sum, so holders are compared with each other, by their *tallies*. A holder that
//! leaves is a *donor*. It feeds a copy as a receiver feeds its second, and the copy becomes whole once
//! their tallies are equal. A whole copy is told the verdict, and then serves what it has.
//!
//! 1. **No donor deletes anything.** It is only [excused](super::departures), while a whole holder that stays has its tally.
//! 2. **A whole copy is unwanted only for the sake of one that stays:** the receiver, or a fuller copy if its own host leaves.
//!    It is retired if a reroute changes its lot.

use std::collections::BTreeSet;

use super::super::Crew;
use super::super::receipts::Speaker;
use super::gate::Cover;
use super::plan::{Condition, Holder};
use super::review::{Outlook, Review};
use super::{CopyView, Lot};
use crate::control::context::Context;
use crate::control::message::Order;
use crate::control::record::{Log, Record};
use crate::control::shares::Part;
use crate::{HostId, Run};

impl Record {
    /// Whether its lots are handed over in this way. Two copies promise two hosts that are there at the verdict.
    pub fn hands_over(&self) -> bool {
        let is_open = self.verdict.is_none() && self.wanted_copies() == 1;
        (is_open && self.independent.is_none()) || self.failure().is_some()
    }
}

impl Holder {
    pub(super) fn is_level_with(&self, other: &Self) -> bool {
        self.tally.is_some() && self.tally == other.tally
    }

    /// The same, or it has yet to say: it has not answered its share, or is reading as many flows back.
    pub(super) fn may_be_level_with(&self, other: &Self) -> bool {
        self.is_level_with(other)
            || self.saved.is_none()
            || (self.is_reading && other.tally.is_some() && self.saved == other.saved)
    }

    fn is_covered_by(&self, holders: &[Self]) -> bool {
        let stays = |it: &&Self| it.is_whole && it.condition == Condition::Sound;
        holders
            .iter()
            .filter(stays)
            .any(|it| it.may_be_level_with(self))
    }
}

impl Crew {
    pub(super) fn bare_holders_of(
        &self,
        cx: &Context,
        record: &Record,
        name: HostId,
    ) -> Vec<Holder> {
        Vec::from_iter(self.holders_of(cx, record, name).into_iter().map(|it| it.0))
    }

    /// Whether the verdict can do without a receiver: it is finished, a host that answers has taken all its flows over,
    /// and it is not being asked to take a stand-in's bytes for one.
    pub fn has_heir(&self, cx: &Context, name: HostId) -> bool {
        let (Some(lot), Some(member)) = (self.lot(name), self.member(name)) else {
            return false;
        };
        let has_all = |it: &CopyView| {
            let is_behind = (it.report.as_ref()).is_some_and(|it| it.saved < lot.flows);
            it.copy.is_whole && !is_behind && !cx.link().is_suspect(it.copy.host)
        };
        let mut flows = lot.parts.iter().flat_map(Part::runs).flat_map(Run::flows);
        lot.copies.iter().any(has_all)
            && member.seems_finished()
            && !(member.is_questioned && flows.any(|it| self.is_reopened(it)))
    }

    /// Receipts are otherwise left until the host timeout, so that a client can reroute a dead receiver. A drained one
    /// needs no reroute, and never answers a later steward.
    pub(super) fn recall_donors(&mut self, cx: &Context, log: &Log) {
        let unheard = (self.members.doubted(cx)).filter(|it| it.speaker == Speaker::Unheard);
        if unheard.map(|it| self.has_heir(cx, it.host)).min() == Some(true) {
            self.recall_receipts(cx, log);
        }
    }

    /// Whether all of a lot has been handed over to a host that may send it back.
    pub fn has_full_copy(&self, cx: &Context, name: HostId) -> bool {
        self.lot(name).is_some_and(|lot| {
            let is_full = |it: &CopyView| it.report.as_ref().is_none_or(|it| it.saved == lot.flows);
            let may_send =
                |host| cx.chain().is_member(host) && !cx.is_lost(host) && lot.cuts.is_empty();
            lot.current()
                .any(|it| it.copy.is_whole && is_full(it) && may_send(it.copy.host))
        })
    }

    /// The lot that has all the flows which this one has ever had, if one does.
    fn successor_of(&self, lot: &Lot) -> Option<HostId> {
        let ever = BTreeSet::from_iter(lot.ever().into_iter().flat_map(Run::flows));
        let has_all = |other: &Lot| {
            let runs = || other.parts.iter().flat_map(Part::runs);
            other.flows as usize >= ever.len().max(1)
                && runs().any(|run| ever.contains(&run.first))
                && runs()
                    .flat_map(Run::flows)
                    .filter(|it| ever.contains(it))
                    .count()
                    == ever.len()
        };
        let mut lots = self.holders.as_ref()?.lots.iter();
        Some(*lots.find(|it| has_all(it.1))?.0)
    }

    pub fn is_departed(&self, cx: &Context, host: HostId) -> bool {
        !cx.chain().is_member(host) || self.member(host).is_some_and(|it| it.departure.is_some())
    }

    /// A verdict can do without a receiver only if that has all its flows.
    pub(super) fn donor_of(&self, cx: &Context, record: &Record, name: HostId) -> Option<Holder> {
        let holders = self.bare_holders_of(cx, record, name);
        let is_ready = |(saved, _)| {
            saved > 0 && (record.verdict.is_some() || saved == self.flows_of_lot(name))
        };
        let is_donor = |it: &&Holder| {
            let leaves = it.is_whole && it.condition == Condition::Leaving;
            leaves && it.tally.is_some_and(is_ready) && !it.is_covered_by(&holders)
        };
        holders.iter().find(is_donor).copied()
    }

    /// A copy cannot tell when it has all of the part that a leaver has, so it is asked.
    pub(super) fn poll_unfinished_copy(&mut self, cx: &mut Context, record: &Record, name: HostId) {
        let holders = self.holders_mut();
        let mut views = holders.lots.entry(name).or_default().copies.iter_mut();
        if let Some(view) =
            views.find(|it| !it.copy.is_whole && !it.copy.is_retired() && it.poll_at <= cx.now())
        {
            view.poll_at = cx.now() + cx.link().patience() / 4;
            let (host, ticket) = (view.copy.host, view.copy.ticket(record.ticket));
            holders.order(cx, host, ticket, Order::Poll(Vec::new()));
        }
    }
}

impl Review<'_> {
    pub(super) fn hand_over(&mut self, name: HostId, lot: &Lot) -> Outlook {
        let (crew, cx, record) = (self.crew, self.cx, self.record);
        let (holders, donor) = (
            crew.bare_holders_of(cx, record, name),
            crew.donor_of(cx, record, name),
        );
        let (receiver, copies) =
            holders.split_at(holders.len().saturating_sub(lot.current().count()));
        let receiver = receiver
            .first()
            .filter(|it| it.condition == Condition::Sound);
        let (has_failed, mut is_under_way) = (record.verdict.is_some(), false);
        let shortfall = (has_failed && donor.is_none())
            .then(|| crew.shortfall(cx, name))
            .flatten();

        let may_be_donor =
            |it: &Holder| it.is_whole && it.answers() && (it.saved.is_none() || it.is_reading);
        for (copy, view) in copies.iter().zip(lot.current()) {
            let is_behind = |donor: Holder| copy.tally.map(|it| it.0) < donor.tally.map(|it| it.0);
            let has_more =
                |it: &Holder| it.has_all() || (has_failed && it.saved >= copy.saved.max(Some(0)));
            let is_sound = copy.condition == Condition::Sound;
            // Nobody feeds it once its donor has gone, so it would never be level with another.
            let is_fuller = |it: &&Holder| {
                let stays = it.is_whole && it.condition == Condition::Sound;
                stays && copy.saved.is_some() && it.saved > copy.saved
            };
            let fuller =
                (copies.iter().find(is_fuller)).filter(|_| copy.condition == Condition::Leaving);
            if crew.is_outdated(record, view)
                || copy.condition == Condition::Gone
                || !(is_sound || copy.is_whole)
            {
                self.holdings().retire(name, copy.host);
            } else if receiver.is_some_and(has_more) && (copy.is_whole || !has_failed) {
                self.give_up(view.copy, Cover::Within(name));
            } else if let Some(fuller) = fuller {
                self.give_up(view.copy, Cover::Within(fuller.host));
            } else if copy.is_whole {
                // Until the verdict it is fed what it lacks.
                is_under_way |= !has_failed && is_sound && !copy.has_all() && lot.cuts.is_empty();
            } else if shortfall.is_some()
                || donor.map_or(!has_failed || holders.iter().any(may_be_donor), is_behind)
            {
                is_under_way = true;
            } else if has_failed || donor.is_some_and(|it| it.is_level_with(copy)) {
                // Whatever a failed coflow's copy has may be all that is left.
                self.holdings().mark_whole(name, copy.host);
                is_under_way = true;
            } else {
                self.holdings().retire(name, copy.host);
            }
        }
        if has_failed {
            self.reinstate_one(lot);
        }
        // A holder that may have more than the witness is heard first.
        let is_short = shortfall.is_some_and(|(_, shortfall)| {
            let mut sound = holders.iter().filter(|it| it.condition == Condition::Sound);
            sound.all(|it| it.saved.is_some_and(|it| it <= shortfall.listed))
        });
        if (donor.is_some() || is_short) && !is_under_way {
            let hosts = Vec::from_iter(holders.iter().map(|it| it.host));
            let host = self.choose_apart_from_sender(lot, &hosts, &[]);
            let host = host.or_else(|| self.choose(lot, &hosts, &[], false));
            if let Some(host) = host {
                self.place(name, host);
            }
            if let Some(donor) = donor
                && has_failed
                && (host.is_none() || lot.setbacks.is_some())
            {
                // A whole copy is fed no more. Once it is retired, its host can take another.
                let is_short = |it: &&Holder| it.saved.is_some() && it.saved < donor.saved;
                for copy in copies.iter().filter(is_short) {
                    if copy.condition == Condition::Sound {
                        self.holdings().retire(name, copy.host);
                    }
                }
            }
        }
        // Nothing tells of a holder that was only paused, when it returns.
        let is_silent = |it: &Holder| matches!(it.condition, Condition::Silent | Condition::Absent);
        match donor.is_some()
            || shortfall.is_some()
            || (!copies.is_empty() && holders.iter().any(is_silent))
        {
            true => Outlook::Unsettled,
            false => Outlook::Safe,
        }
    }

    /// A failed coflow's retired copy may have all that is left. It is then made a whole copy of the lot that its
    /// flows are in now, since only such a one can be handed over.
    fn reinstate_one(&mut self, lot: &Lot) -> Option<()> {
        let (crew, cx, record) = (self.crew, self.cx, self.record);
        let mut retired = lot
            .copies
            .iter()
            .filter(|it| it.copy.is_retired())
            .peekable();
        retired.peek()?;
        let name = crew.successor_of(lot)?;
        let holders = crew.bare_holders_of(cx, record, name);
        let view = retired.find(|view| {
            let is_needed = view.report.as_ref().is_some_and(|report| {
                let may_have_as_many =
                    |it: &Holder| it.answers() && it.saved.is_none_or(|it| it >= report.saved);
                report.departure.is_some()
                    || (report.saved > 0 && !holders.iter().any(may_have_as_many))
            });
            is_needed && holders.iter().all(|it| it.host != view.copy.host)
        })?;
        let moved = crew.member(name)?.moved;
        self.holdings().reinstate(view.copy, name, moved);
        Some(())
    }
}
