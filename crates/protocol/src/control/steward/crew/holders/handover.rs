//! Lets a host leave with the flows of a coflow that has failed, or has no verdict yet.
//!
//! Such a lot has no recorded sum, so holders are compared with each other, by their *tallies*. A holder that
//! leaves is a *donor*. It feeds a copy as a receiver feeds its second, and the copy becomes whole once
//! their tallies are equal. A whole copy is told the verdict, and then serves what it has.
//!
//! 1. **No donor deletes anything.** It is only [excused](super::departures), while a whole holder that stays has its tally.
//! 2. **A whole copy goes only for the receiver's sake:** that stays and has read all its flows back, or a reroute has changed its lot.

use std::cmp::Reverse;

use super::super::Crew;
use super::plan::{Condition, Holder};
use super::review::{MOST_HOLDERS, Outlook, Review};
use super::{CopyView, Lot};
use crate::control::context::Context;
use crate::control::message::Order;
use crate::control::record::Record;
use crate::control::shares::Part;
use crate::{HostId, Run};

impl Record {
    /// Whether its lots are handed over in this way. Two copies promise two hosts that are there at the verdict.
    pub fn hands_over(&self) -> bool {
        let is_open = self.verdict.is_none() && self.wanted_copies() == 1;
        (is_open || self.failure().is_some()) && self.independent.is_none()
    }
}

impl Holder {
    pub(super) fn is_level_with(&self, other: &Self) -> bool {
        self.tally.is_some() && self.tally == other.tally
    }

    fn is_covered_by(&self, holders: &[Self]) -> bool {
        let stays = |it: &&Self| it.is_whole && it.condition == Condition::Sound;
        holders
            .iter()
            .filter(stays)
            .any(|it| it.is_level_with(self))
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

    /// In a failed coflow, a holder that may have more of a lot than this host. One that answers comes first, and then the fullest.
    pub fn fuller_holder(
        &self,
        cx: &Context,
        record: &Record,
        name: HostId,
        than: HostId,
    ) -> Option<HostId> {
        let holders = self.bare_holders_of(cx, record, name);
        let count = |it: &Holder| it.tally.map(|it| it.0);
        let own = holders
            .iter()
            .find(|it| it.host == than && it.is_whole)
            .and_then(count);
        let may_have_more = |it: &&Holder| {
            let serves = it.is_whole && it.condition != Condition::Gone;
            serves && it.host != than && (it.tally.is_none() || count(it) > own)
        };
        let others = holders.iter().filter(may_have_more);
        Some(
            others
                .min_by_key(|it| (!it.answers(), Reverse(count(it))))?
                .host,
        )
    }

    /// A verdict can do without a receiver only if that has all its flows.
    pub(super) fn donor_of(&self, cx: &Context, record: &Record, name: HostId) -> Option<Holder> {
        let holders = self.bare_holders_of(cx, record, name);
        let is_ready = |(saved, _)| match record.verdict {
            Some(_) => saved > 0,
            None => saved == self.flows_of_lot(name),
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
        if let Some(view) = views.find(|it| !it.copy.is_whole && it.poll_at <= cx.now()) {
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
        let (receiver, copies) = holders.split_at(holders.len().saturating_sub(lot.copies.len()));
        let receiver = receiver
            .first()
            .filter(|it| it.condition == Condition::Sound);
        let mut is_under_way = false;
        for (copy, view) in copies.iter().zip(&lot.copies) {
            let is_level = donor.is_some_and(|it| it.is_level_with(copy));
            // A donor that is silent may never send the rest.
            let has_last_bytes =
                donor.is_none() && holders.iter().all(|it| !it.is_whole || !it.answers());
            let is_behind = |donor: Holder| copy.tally.map(|it| it.0) < donor.tally.map(|it| it.0);
            let is_spare = receiver.is_some_and(|it| it.is_read_back);
            if is_spare || crew.is_outdated(record, view) || copy.condition == Condition::Gone {
                self.holdings().take_from(name, copy.host);
            } else if copy.is_whole {
                self.unread
                    .extend(receiver.filter(|it| it.has_all()).and(Some(name)));
            } else if is_level || (has_last_bytes && record.verdict.is_some()) {
                self.holdings().mark_whole(name, copy.host);
                is_under_way = true;
            } else if copy.condition == Condition::Sound && donor.is_some_and(is_behind) {
                is_under_way = true;
            } else {
                self.holdings().take_from(name, copy.host);
            }
        }
        if donor.is_none() {
            return Outlook::Safe;
        } else if !is_under_way && holders.len() < MOST_HOLDERS {
            let hosts = Vec::from_iter(holders.iter().map(|it| it.host));
            if let Some(host) = self.choose(lot, &hosts, &[], false) {
                self.place(name, host);
            }
        }
        Outlook::Unsettled
    }
}
