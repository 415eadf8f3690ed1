//! How each holder of a lot stands, and what clients are told of that.
//!
//! Operators remove one holder on the word that another is whole. So **a holder is shown as whole only if its flows
//! make the lot's sum, by a report that follows a [probe](super::probes) which was asked for after the call came.**
//! [`Crew::holdings_since`] decides that for every answer.

use std::collections::BTreeSet;

use super::super::Crew;
use super::CopyView;
use super::placement::Racks;
use super::plan::{Condition, Holder, Stock};
use crate::control::chain::Epoch;
use crate::control::context::Context;
use crate::control::message::{Order, Upkeep};
use crate::control::record::Record;
use crate::control::record::sums::ContentSum;
use crate::request::{Code, Error, HolderState, Holding, Holdup, Risk, Verdict};
use crate::{Digest, HostId, Nanos, Ticket};

const MOST_RISKS: usize = 64;

/// What a holder has last said.
struct Word {
    saved: u32,
    content: Option<Digest>,
    held: Option<Digest>,
    holdup: Option<Holdup>,
    is_leaving: bool,
    serial: u32,
    upkeep: Option<Upkeep>,
}

/// What it is judged against.
struct Yardstick {
    flows: u32,
    sum: Option<Digest>,
    has_failed: bool,
    is_complete: bool,
}

/// A whole holder is given the time of a restart before its lot is copied again.
fn grace(cx: &Context, is_whole: bool) -> Nanos {
    match is_whole {
        true => cx.config().host_timeout / 4,
        false => 0,
    }
}

pub(super) fn answers(cx: &Context, host: HostId) -> bool {
    cx.chain().is_member(host) && !cx.link().is_suspect(host)
}

impl Yardstick {
    fn judge(
        &self,
        cx: &Context,
        (host, epoch): (HostId, Epoch),
        is_whole: bool,
        word: Option<Word>,
    ) -> Holder {
        let (chain, link) = (cx.chain(), cx.link());
        let stock = match &word {
            None => Stock::Unknown,
            Some(word) if word.saved != self.flows => Stock::Some,
            Some(Word { content: None, .. }) => Stock::All,
            Some(word) if word.content == self.sum => Stock::Proved,
            Some(_) if self.sum.is_none() => Stock::All,
            Some(_) => Stock::Some,
        };
        let sum = word.as_ref().and_then(|it| match it.upkeep {
            Some(upkeep) if upkeep.is_reading => upkeep.sum,
            _ => it.content,
        });
        // Unless the coflow is complete, a lot whose receiver has gone has no sum to compare with.
        let is_right = stock >= Stock::All
            && sum.is_some_and(|sum| self.sum.map_or(!self.is_complete, |it| it == sum));
        let tally = word.as_ref().and_then(|it| Some((it.saved, it.held?)));
        let (saved, heard) = (
            word.as_ref().map(|it| it.saved),
            word.as_ref().map_or(0, |it| it.serial),
        );
        // One that does not say gives no sum meanwhile.
        let is_reading = word.as_ref().is_some_and(|it| match it.upkeep {
            Some(upkeep) => upkeep.is_reading,
            None => it.held.is_none() && (self.has_failed || it.content.is_none()),
        });
        let is_broken = word
            .as_ref()
            .and_then(|it| it.upkeep)
            .is_some_and(|it| it.is_broken);
        let condition = match word {
            _ if !chain.is_member(host) => Condition::Gone,
            _ if link.is_suspect(host) && link.silence(host) > grace(cx, is_whole) => {
                Condition::Absent
            }
            _ if link.is_suspect(host) => Condition::Silent,
            Some(word) if word.is_leaving => Condition::Leaving,
            _ if is_broken => Condition::Stuck,
            Some(word) if stock == Stock::Some && word.holdup == Some(Holdup::NoRoom) => {
                Condition::Stuck
            }
            _ => Condition::Sound,
        };
        // A chain that is behind the copy's does not know who has its number.
        let is_stranger = condition == Condition::Gone && chain.epoch() < epoch;
        let mut holder = Holder {
            host,
            is_home: false,
            saved,
            heard,
            is_reading,
            is_broken,
            is_whole,
            stock,
            is_right,
            tally,
            condition: if is_stranger {
                Condition::Silent
            } else {
                condition
            },
        };
        if !holder.answers() {
            (holder.stock, holder.tally, holder.saved) = (Stock::Unknown, None, None);
            holder.is_right = false;
        }
        holder
    }
}

impl Record {
    /// What the digests of a lot's flows summed to when the coflow completed.
    pub fn sum_of_lot(&self, name: HostId) -> Option<Digest> {
        let at = self.contents.binary_search_by_key(&name, |it| it.0).ok()?;
        match self.contents[at].1 {
            ContentSum::Digests(sum) => Some(sum),
            ContentSum::Crcs(_) => None,
        }
    }
}

impl Crew {
    /// A lot's holders, from the oldest, each with the ticket that it has the flows under.
    pub(super) fn holders_of(
        &self,
        cx: &Context,
        record: &Record,
        name: HostId,
    ) -> Vec<(Holder, Ticket)> {
        let (Some(member), lot) = (self.member(name), self.lot(name)) else {
            return Vec::new();
        };
        let copies = lot.into_iter().flat_map(|lot| lot.current());
        let home = lot.and_then(|it| it.home).unwrap_or(name);
        let yardstick = Yardstick {
            flows: lot.map_or(member.receives, |lot| lot.flows),
            sum: record.sum_of_lot(name).or(member.content),
            has_failed: record.failure().is_some(),
            is_complete: record.verdict == Some(Verdict::Complete),
        };
        let mut holders = Vec::new();
        if member.receives > 0 {
            let has_answered = (member.brief_serial).is_some_and(|it| member.heard_serial >= it);
            let word = has_answered.then_some(Word {
                saved: member.saved,
                content: member.content,
                held: member.held.as_deref().copied(),
                holdup: member.holdup,
                is_leaving: member.departure.is_some(),
                serial: member.heard_serial,
                upkeep: member.upkeep,
            });
            let is_whole = yardstick.is_complete || member.is_saved() || record.hands_over();
            let mut holder = yardstick.judge(cx, (name, record.epoch), is_whole, word);
            holder.is_home = home == name;
            holders.push((holder, record.ticket));
        }
        for view in copies {
            let word = view.report.as_ref().map(|it| Word {
                saved: it.saved,
                content: it.content,
                held: it.held.as_deref().copied(),
                holdup: it.holdup,
                is_leaving: it.departure.is_some(),
                serial: it.serial,
                upkeep: it.upkeep,
            });
            let copy = view.copy;
            let mut holder = yardstick.judge(cx, (copy.host, copy.epoch), copy.is_whole, word);
            holder.is_home = home == copy.host;
            if view.fault.is_some() && holder.answers() {
                holder.condition = Condition::Stuck;
                if view.has_refused {
                    holder.stock = Stock::Nothing;
                }
            }
            holders.push((holder, copy.ticket(record.ticket)));
        }
        holders
    }

    /// Before the verdict, whether a copy has synced all that its lot's receiver has, which is everything.
    pub(super) fn is_level(&self, view: &CopyView) -> bool {
        let member = self.member(view.copy.lot);
        let member = member.filter(|it| it.has_content() && Some(it.moved) == view.copy.moved);
        (member.zip(view.report.as_ref())).is_some_and(|(member, report)| {
            (report.saved, report.content) == (member.receives, member.content)
        })
    }

    /// Whether two hosts that answer have all of a lot.
    pub(super) fn is_copied(&self, cx: &Context, name: HostId) -> bool {
        let mut views = self.lot(name).into_iter().flat_map(|lot| &lot.copies);
        answers(cx, name) && views.any(|it| self.is_level(it) && answers(cx, it.copy.host))
    }

    /// Whether every flow is on as many hosts as a verdict needs. With two copies, each of those must have
    /// written all its flows shortly before the last was copied, or else have been probed since.
    pub fn confirm_all_copies(&mut self, cx: &mut Context, record: &Record) -> bool {
        let has_all = self.has_all_copies(cx, record);
        let Some(holders) = self.holders.as_mut().filter(|_| record.wanted_copies() > 1) else {
            return has_all;
        };
        let since = (holders.probed_since).unwrap_or(cx.now().saturating_sub(cx.link().patience()));
        holders.probed_since = has_all.then_some(since);
        if !has_all || (!self.is_resumed && since <= self.gathered_at) {
            return has_all;
        }
        let mut unprobed = self.places_of_holders(cx, record);
        unprobed.retain(|&it| !self.is_probed(it, since));
        for &holder in &unprobed {
            self.probe(cx, holder, since);
        }
        // Another host takes a copy's place, and none takes a receiver's.
        let hangs = |&&(host, ticket): &&(HostId, Ticket)| {
            let upkeep = self.member(host).and_then(|it| it.upkeep);
            ticket == record.ticket && upkeep.is_some_and(|it| it.is_broken)
        };
        let is_overdue = since + cx.config().host_timeout <= cx.now();
        if let Some(&(host, _)) = unprobed.iter().filter(|_| is_overdue).find(hangs) {
            let message = format!("host {host} cannot read its disk: no read has ended");
            let error = Error::new(Code::NoSpace, message).at(host);
            self.note_fault(None, error);
        }
        unprobed.is_empty()
    }

    fn has_all_copies(&self, cx: &Context, record: &Record) -> bool {
        let mut receivers = self.members.iter().filter(|it| it.receives > 0);
        // The views must be those of the copies that the verdict's write will list.
        let is_current = (self.holders.as_ref()).is_some_and(|it| it.is_current());
        match (&self.holders, record.wanted_copies()) {
            (None, 1) => true,
            (Some(holders), 1) => {
                is_current
                    && !holders
                        .views()
                        .any(|it| !it.copy.is_retired() && self.is_outdated(record, it))
            }
            _ => {
                let racks = Racks::of(cx.chain());
                let mut copies = self
                    .holders
                    .iter()
                    .flat_map(|it| it.views())
                    .map(|it| it.copy);
                let are_apart =
                    copies.all(|it| it.is_retired() || racks.are_apart(it.lot, it.host));
                record.flows == 0
                    || (is_current && are_apart && receivers.all(|it| self.is_copied(cx, it.host)))
            }
        }
    }

    /// A receiver has work left until its lot is copied.
    pub(super) fn note_debt_of_copy(&mut self, cx: &Context, record: &Record, name: HostId) {
        let owes =
            record.verdict.is_none() && record.wanted_copies() > 1 && !self.is_copied(cx, name);
        if let Some(at) = self.find(name) {
            let mut member = self.members.edit(at);
            if owes {
                member.rouse_to_answer(cx);
            }
            member.owes_copy = owes && member.receives > 0;
        }
    }

    /// Before the verdict, the copies that it waits for.
    fn awaited_copies(&self) -> impl Iterator<Item = &CopyView> {
        let views = self.holders.iter().flat_map(|it| it.views());
        let is_owed = |name| self.member(name).is_some_and(|it| it.owes_copy);
        views.filter(move |it| is_owed(it.copy.lot) && !it.copy.is_retired() && !self.is_level(it))
    }

    /// The hosts of those copies that have been awaited for so long. No other could take their place.
    pub(in super::super) fn holders_awaited_for(
        &self,
        cx: &Context,
        span: Nanos,
    ) -> impl Iterator<Item = HostId> {
        let now = cx.now();
        let awaited = self
            .awaited_copies()
            .filter(move |it| it.joined_at + span <= now);
        awaited.map(|it| it.copy.host)
    }

    pub(in super::super) fn holdups_of_copies(&self, cx: &Context) -> Vec<(HostId, Holdup)> {
        let mut holdups = Vec::new();
        for view in self.awaited_copies() {
            let holdup = match cx.link().is_silent(view.copy.host) {
                true => Some(Holdup::Silent),
                false => view.report.as_ref().and_then(|it| it.holdup),
            };
            holdups.push((view.copy.host, holdup.unwrap_or(Holdup::Transferring)));
        }
        let lots = self.holders.iter().flat_map(|it| it.lots.values());
        let refusals = lots.filter_map(|lot| {
            lot.setbacks
                .as_ref()
                .filter(|it| lot.current().next().is_none() || it.last.code != Code::HostLost)
        });
        holdups.extend(refusals.filter_map(|it| Some((it.last.host?, Holdup::NoRoom))));
        holdups
    }

    /// The names of the lots, in order.
    pub fn lots<'a>(&'a self, record: &'a Record) -> impl Iterator<Item = HostId> {
        let relieved = record.holdings.iter().flat_map(|it| &it.relieved);
        let relieved = relieved.filter(|&&host| self.has(host));
        BTreeSet::from_iter(self.members.receivers().iter().chain(relieved).copied()).into_iter()
    }

    pub(in super::super) fn flows_of_lot(&self, name: HostId) -> u32 {
        let received = || self.member(name).map_or(0, |it| it.receives);
        self.lot(name).map_or_else(received, |lot| lot.flows)
    }

    /// A lot's holders as they last reported, with its home first. That is good enough to guide a reader.
    pub fn holdings_of(&self, cx: &Context, record: &Record, name: HostId) -> Vec<Holding> {
        let mut holders = self.bare_holders_of(cx, record, name);
        holders.sort_by_key(|it| !it.is_home);
        let holding = |holder: Holder| Holding {
            host: holder.host,
            state: holder.state(),
        };
        holders.into_iter().map(holding).collect()
    }

    /// What a client is told of them, if its call came then. With 0 it goes by reports of any age.
    pub(in super::super) fn holdings_since(
        &self,
        cx: &Context,
        record: &Record,
        name: HostId,
        since: Nanos,
    ) -> Vec<Holding> {
        let mut holders = self.holders_of(cx, record, name);
        holders.sort_by_key(|it| !it.0.is_home);
        let holding = |&(holder, ticket): &(Holder, Ticket)| {
            let state = match holder.state() {
                _ if self.is_unheard(record, (&holder, ticket), since) => HolderState::Silent,
                // A failed coflow's holders get no more flows, so the one that has most has all that there is.
                HolderState::Copying if holder.is_whole && record.failure().is_some() => {
                    let has_other = |(it, _): &(Holder, _)| {
                        it.saved > holder.saved
                            || (it.saved == holder.saved
                                && it.tally.zip(holder.tally).is_some_and(|it| it.0 != it.1))
                    };
                    match holder.saved == Some(0) || holders.iter().any(has_other) {
                        true => HolderState::Blocked,
                        false if holder.tally.is_none() => HolderState::Copying,
                        false if holder.condition == Condition::Leaving => HolderState::Leaving,
                        false => HolderState::Whole,
                    }
                }
                state => state,
            };
            let host = holder.host;
            Holding { host, state }
        };
        holders.iter().map(holding).collect()
    }

    /// Whether a holder may be whole, and has yet to show that or to prove silent.
    fn is_unheard(&self, record: &Record, (it, ticket): (&Holder, Ticket), since: Nanos) -> bool {
        let is_stale = since > 0 && !self.is_probed((it.host, ticket), since);
        let may_have_all = it.stock >= Stock::All || record.failure().is_some();
        let is_at_work = matches!(it.condition, Condition::Sound | Condition::Leaving);
        it.is_whole && is_at_work && (it.stock == Stock::Unknown || (may_have_all && is_stale))
    }

    fn places_of_holders(&self, cx: &Context, record: &Record) -> Vec<(HostId, Ticket)> {
        let holders = (self.lots(record)).flat_map(|name| self.holders_of(cx, record, name));
        holders.map(|(it, ticket)| (it.host, ticket)).collect()
    }

    /// Has every holder probed. Returns the time from which probes count.
    pub fn poll_holders(&mut self, cx: &mut Context, record: &Record) -> Nanos {
        for holder in self.places_of_holders(cx, record) {
            self.probe(cx, holder, cx.now());
        }
        cx.now()
    }

    pub fn has_heard_all_holders(&self, cx: &Context, record: &Record, since: Nanos) -> bool {
        let mut holders = (self.lots(record)).flat_map(|name| self.holders_of(cx, record, name));
        !holders.any(|(it, ticket)| self.is_unheard(record, (&it, ticket), since))
    }

    /// The lots of a complete coflow that are on fewer hosts or racks than it wants.
    pub fn risks(&self, cx: &Context, record: &Record, since: Nanos) -> Vec<Risk> {
        let racks = std::cell::LazyCell::new(|| Racks::of(cx.chain()));
        let risk = |name| {
            let holders = self.holdings_since(cx, record, name, since);
            let whole = || holders.iter().filter(|it| it.state == HolderState::Whole);
            let has_partner =
                |a: &Holding| whole().any(|b| a != b && racks.are_apart(a.host, b.host));
            let is_safe = whole().any(|it| record.wanted_copies() == 1 || has_partner(it));
            let setbacks = self.lot(name).and_then(|lot| lot.setbacks.as_ref());
            (!is_safe).then(|| Risk {
                receiver: name,
                flows: self.flows_of_lot(name),
                holders,
                obstacle: (self.obstacle_to_leaving(name)).or(setbacks.map(|it| it.last.clone())),
            })
        };
        let lots = self.lots(record);
        lots.filter_map(risk).take(MOST_RISKS).collect()
    }

    /// Asks a lot's home which flows it has, if that is a copy. Returns the serial of the order.
    pub(in super::super) fn take_stock_of_copy(
        &mut self,
        cx: &mut Context,
        name: HostId,
    ) -> Option<u32> {
        let lot = self.lot(name)?;
        let is_home = |it: &&CopyView| it.copy.host == lot.home.unwrap_or(name);
        let home = lot.current().find(is_home)?.copy;
        let ticket = home.ticket(self.ticket());
        Some((self.holders_mut()).order(cx, home.host, ticket, Order::TakeStock))
    }
}
