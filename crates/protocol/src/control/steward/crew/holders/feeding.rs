//! Finds each holder the flows that it lacks.
//!
//! Before the verdict a copy is fed by its lot's receiver alone, flow by flow as those are saved. After it,
//! a request goes to each other holder in turn, which sends what it has and returns the rest, and last to
//! the sources. Whenever a lot's holders change, those that lack flows are told to ask again.

use super::super::Crew;
use super::gate::Place;
use super::load_of;
use super::plan::{Condition, Holder, Stock};
use crate::control::context::Context;
use crate::control::message::{Supply, ToMember, Wanted};
use crate::control::record::holdings::cut_off;
use crate::control::record::{Log, Record};
use crate::control::shares::Part;
use crate::request::Verdict;
use crate::transport::Stake;
use crate::{FlowId, HostId, Run, Ticket};

impl Crew {
    /// The lot that a host holds under this ticket, and the serial of its last share.
    pub(super) fn holding(&self, host: HostId, ticket: Ticket) -> Option<(HostId, Option<u32>)> {
        if ticket == self.ticket() {
            let member = self.member(host).filter(|it| it.receives > 0)?;
            return Some((host, member.brief_serial));
        }
        let name = self.holders.as_ref()?.lot_of.get(&ticket.micros)?;
        let mut views = self.lot(*name)?.current();
        let view =
            views.find(|it| (it.copy.host, it.copy.ticket(self.ticket())) == (host, ticket))?;
        Some((*name, view.brief_serial))
    }

    /// An order, with no flows yet, to feed this holder.
    fn supply_to(&self, record: &Record, host: HostId, ticket: Ticket) -> Option<Supply> {
        let (name, brief) = self.holding(host, ticket)?;
        let mut views = self.lot(name)?.copies.iter();
        let view = views.find(|it| it.copy.micros == ticket.micros);
        let profile = view.map_or(self.survey.profile, |it| self.profile_of(record, &it.copy));
        Some(Supply::new(name, host, profile, brief?))
    }

    /// Has a copy sent the flows of its lot's parts from `start` on, without waiting for it to ask.
    pub(super) fn feed_parts(
        &mut self,
        cx: &mut Context,
        log: &Log,
        record: &Record,
        (name, at): (HostId, usize),
        start: usize,
    ) {
        let lot = self.lot(name).expect("it has a copy");
        let (copy, parts) = (lot.copies[at].copy, &lot.parts[start..]);
        if let Some(mut supply) = self.supply_to(record, copy.host, copy.ticket(record.ticket))
            && !record.has_gone_back()
        {
            supply.flows = parts.iter().flat_map(Part::runs).collect();
            supply.stake = Some(Stake {
                loads: [load_of(parts), load_of(&[])],
                ..Stake::default()
            });
            self.pass_on(cx, log, record, supply);
        }
    }

    /// Has a former receiver send its [shortfall](super::formers) to the lot's unfinished copy, once for each share.
    pub(super) fn feed_shortfall(
        &mut self,
        cx: &mut Context,
        record: &Record,
        name: HostId,
    ) -> Option<()> {
        let (former, shortfall) = self.shortfall(cx, name)?;
        let copy = self.lot(name)?.current().find(|it| !it.copy.is_whole)?.copy;
        let ticket = copy.ticket(record.ticket);
        let mut supply = self.supply_to(record, copy.host, ticket)?;
        (supply.flows, supply.tried) = (shortfall.flows.clone(), vec![former.host]);
        let order = Some((former, self.brief_at(former)?, supply.flows.clone()));
        let view = self.holders_mut().view_mut(copy.host, ticket)?;
        if view.shortfall != order {
            view.shortfall = order;
            cx.tell_member(former.host, former.ticket, ToMember::Supply(supply.into()));
        }
        self.poll_unfinished_copy(cx, record, name);
        Some(())
    }

    /// Whether another holder may have the flows that a host asks for under this ticket.
    pub fn has_other_holders(&self, record: &Record, host: HostId, ticket: Ticket) -> bool {
        let has_copies = self.lot(host).is_some_and(|lot| !lot.copies.is_empty());
        ticket != self.ticket() || (has_copies && record.verdict == Some(Verdict::Complete))
    }

    pub fn on_fetch_of_holder(
        &mut self,
        cx: &mut Context,
        log: &Log,
        record: &Record,
        (host, ticket): (HostId, Ticket),
        mut wanted: Wanted,
    ) {
        let found = (self.holding(host, ticket)).zip(self.supply_to(record, host, ticket));
        let Some((_, mut supply)) = found else {
            return;
        };
        if ticket == self.ticket() {
            self.confirm_member(cx, record, host);
        }
        wanted.flows.sort_unstable();
        wanted.flows.dedup();
        (supply.flows, supply.terms) = (Run::cover(wanted.flows), wanted.terms);
        self.pass_on(cx, log, record, supply);
    }

    fn can_feed(&self, name: HostId, supplier: &Holder, to: HostId) -> bool {
        let mut cuts = self.lot(name).into_iter().flat_map(|lot| &lot.cuts);
        supplier.answers() && !cuts.any(|it| (it.0, it.1) == (supplier.host, to))
    }

    /// Gives an order to the best holder that has not had it, or else to the senders.
    pub fn pass_on(&mut self, cx: &mut Context, log: &Log, record: &Record, mut supply: Supply) {
        let name = supply.lot;
        if supply.profile.ticket.is_loan_of(record.ticket) {
            return self.pass_on_loan(cx, log, record, supply);
        } else if self.holding(supply.to, supply.profile.ticket).is_none() {
            return;
        } else if self.batches.is_some() && record.verdict.is_none() {
            return self.pass_to_former(cx, (log, record), supply);
        } else if record.verdict != Some(Verdict::Complete) {
            let donor = record
                .hands_over()
                .then(|| self.donor_of(cx, record, name))
                .flatten();
            let fullest = || {
                self.shortfall(cx, name)?;
                let holders = self.bare_holders_of(cx, record, name).into_iter().rev();
                let staying = holders.filter(|it| it.is_whole && it.condition == Condition::Sound);
                staying.max_by_key(|it| it.saved)
            };
            let from = donor.or_else(fullest).map_or(name, |it| it.host);
            let mut views = self.lot(name).into_iter().flat_map(|lot| lot.current());
            let view = views.find(|it| it.copy.host == from);
            let ticket = view.map_or(record.ticket, |it| it.copy.ticket(record.ticket));
            if supply.tried.is_empty() {
                supply.tried.push(from);
                cx.tell_member(from, ticket, ToMember::Supply(supply.into()));
            }
            return;
        }
        let mut holders = self.holders_of(cx, record, name);
        holders.retain(|(it, _)| {
            let is_untried = it.host != supply.to && !supply.tried.contains(&it.host);
            is_untried && it.stock != Stock::Nothing && self.can_feed(name, it, supply.to)
        });
        // A host that leaves has all its lots to send, and their other holders have one each.
        let merit = |(it, _): &(Holder, _)| {
            (
                it.is_broken,
                !it.is_whole,
                it.stock == Stock::Some,
                it.condition == Condition::Leaving,
            )
        };
        let Some((supplier, ticket)) = holders.into_iter().min_by_key(merit) else {
            let flows = supply.flows.into_iter().flat_map(Run::flows).collect();
            let to = (supply.to, supply.profile.ticket);
            return self.fetch_from_sources(
                cx,
                log,
                Some(record),
                (name, to),
                (flows, supply.terms),
            );
        };
        if ticket == record.ticket {
            self.confirm_member(cx, record, supplier.host);
        }
        supply.tried.push(supplier.host);
        supply.is_complete = record.verdict == Some(Verdict::Complete);
        cx.tell_member(supplier.host, ticket, ToMember::Supply(supply.into()));
    }

    /// Has a place that a search has found send these flows, unless every request goes there anyway. Returns those that it is to send.
    pub(super) fn supply_from(
        &mut self,
        cx: &mut Context,
        record: &Record,
        place: Place,
        (to, ticket): (HostId, Ticket),
        flows: &[FlowId],
    ) -> Vec<FlowId> {
        let Some(mut supply) = self.supply_to(record, to, ticket) else {
            return Vec::new();
        };
        let is_holder = self
            .holding(place.host, place.ticket)
            .is_some_and(|it| it.0 == supply.lot);
        let is_wanted = |&flow: &FlowId| match record.verdict {
            Some(Verdict::Complete) => !is_holder,
            Some(Verdict::Failed(_)) => false,
            None if record.has_gone_back() => false,
            // It may have been the receiver only before the batch was saved, and then no request goes there.
            None if self.batches.is_some() => true,
            None if self.awaits_opening(flow) => false,
            // Any other place may have an earlier version.
            None => is_holder || !self.is_reopened(flow),
        };
        let wanted = Vec::from_iter(flows.iter().copied().filter(is_wanted));
        (supply.flows, supply.tried) = (Run::cover(wanted.iter().copied()), vec![place.host]);
        if !supply.flows.is_empty() {
            if record.verdict.is_none() && ticket == record.ticket && self.batches.is_none() {
                let relayed = self.holders_mut().relays.entry((place, to)).or_default();
                relayed.extend(&wanted);
            }
            cx.tell_member(place.host, place.ticket, ToMember::Supply(supply.into()));
        }
        wanted
    }

    /// Has the holders that lack flows ask again, if the others have changed. Those that were just `fed` need not.
    pub(super) fn follow_roster(
        &mut self,
        cx: &mut Context,
        record: &Record,
        name: HostId,
        fed: &[HostId],
    ) {
        let lot = self.holders_mut().lots.entry(name).or_default();
        let has_healed = lot.cuts.extract_if(.., |it| it.2 <= cx.now()).count() > 0;
        let is_cut = !lot.cuts.is_empty();
        let all = self.holders_mut();
        if (has_healed || is_cut) && all.relays.keys().any(|it| it.1 == name) {
            all.needs_relays |= has_healed;
            all.look_again(cx, name);
        }
        let holders = self.holders_of(cx, record, name);
        let is_complete = record.verdict == Some(Verdict::Complete);
        let entry = |(holder, ticket): &(Holder, Ticket)| {
            let brief = self.holding(holder.host, *ticket).and_then(|it| it.1);
            // One that was asked while it lacked flows too may have got them since.
            let stock = if holder.is_right {
                Stock::Proved
            } else {
                holder.stock
            };
            let stock = Some(stock).filter(|&it| it >= Stock::All && is_complete);
            (
                holder.host,
                brief,
                holder.answers() && !holder.is_broken,
                stock,
            )
        };
        let roster = Vec::from_iter(holders.iter().map(entry));
        let lot = self.holders_mut().lots.entry(name).or_default();
        if lot.roster == roster && !has_healed {
            return;
        }
        lot.roster = roster;
        for (holder, ticket) in holders {
            let is_unproven = is_complete && holder.stock == Stock::All && !holder.is_reading;
            let lacks = (holder.stock == Stock::Some && record.failure().is_none())
                || is_unproven
                || !holder.is_whole;
            let is_fed_by_holders = ticket != record.ticket || record.verdict.is_some();
            if lacks && is_fed_by_holders && holder.answers() && !fed.contains(&holder.host) {
                cx.tell_member(holder.host, ticket, ToMember::AskAgain);
            }
        }
    }

    /// A holder has given up on feeding another, which it cannot reach.
    pub fn on_cut_off(&mut self, cx: &Context, supplier: HostId, ticket: Ticket, to: HostId) {
        let Some((name, _)) = self.holding(to, ticket).filter(|_| self.holders.is_some()) else {
            return;
        };
        let is_receiver = ticket == self.ticket();
        let holders = self.holders_mut();
        if is_receiver && cx.link().is_suspect(to) && holders.relays.keys().any(|it| it.1 == to) {
            // It may only be paused, and would not ask for the flows when it wakes.
            return holders.needs_relays = true;
        }
        let error = cut_off(supplier, to);
        if let Some(view) = holders.view_mut(to, ticket).filter(|it| !it.copy.is_whole) {
            view.fault = Some(Box::new(error.clone()));
        }
        let lot = holders.lots.entry(name).or_default();
        (lot.cuts).push((supplier, to, cx.now() + 4 * cx.link().patience()));
        lot.roster.clear();
        holders.note_setback(cx, name, to, error.at(to));
    }
}
