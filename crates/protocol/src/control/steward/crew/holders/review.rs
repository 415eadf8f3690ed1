//! Changes the holdings: places the copies that lots need, and drops those that they can do without.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::super::Crew;
use super::gate::{Cover, Place, Wish};
use super::placement::{Candidates, Racks, Weight, weight};
use super::plan::{Condition, Holder, Need, Stock, plan};
use super::standing::answers;
use super::{Holders, Lot};
use crate::control::context::Context;
use crate::control::context::turns::Chore;
use crate::control::record::holdings::{Holdings, LotCopy};
use crate::control::record::{Log, Record};
use crate::request::{Code, Error, Verdict};
use crate::{HostId, Nanos};

/// After so many setbacks, a lot's next copies are placed at growing intervals.
const HASTY_TRIES: u32 = 3;
/// Before the verdict, so many setbacks fail the coflow, once they have gone on for the host timeout.
const MOST_TRIES: u32 = 6;
/// A lot with so many copies that answer gets no more. They have a part of it each.
const MOST_COPIES: usize = 8;
/// The same with the silent and the retired ones, which its record has to list too.
const MOST_LISTED: usize = 64;

pub fn too_few_hosts() -> Error {
    Error::new(Code::BadManifest, "two copies need a cluster of two hosts")
}

/// One look at the lots that have changed.
pub struct Review<'a> {
    pub cx: &'a Context,
    pub crew: &'a Crew,
    holders: &'a Holders,
    pub record: &'a Record,
    racks: Racks<'a>,
    /// Each is made when it is first needed.
    candidates: Option<Candidates>,
    holdings: Option<Holdings>,
    pub unwanted: Vec<(Place, Cover)>,
}

/// What a lot waits for, after its review.
#[derive(PartialEq, Eq)]
pub enum Outlook {
    /// It has all its copies.
    Safe,
    /// For a holder's report.
    Busy,
    /// For time to pass.
    Unsettled,
    /// The same, and its repair has just begun.
    Repairing,
    /// For its turn to be repaired.
    Queued,
}

impl Crew {
    /// The holdings as they should be, if that is not as they are, or else why the coflow must fail.
    /// `record` must have been chosen.
    pub fn review_holdings(
        &mut self,
        cx: &mut Context,
        log: &Log,
        record: &Record,
    ) -> Result<Option<Holdings>, Error> {
        let is_due = |it: &&mut Box<Holders>| it.is_current() && !it.unreviewed.is_empty();
        let Some(holders) = self.holders.as_mut().filter(is_due) else {
            return Ok(None);
        };
        let mut names = Vec::from_iter(std::mem::take(&mut holders.unreviewed));
        let mut review = Review {
            cx,
            crew: self,
            holders: self.holders.as_ref().expect("it was just seen"),
            record,
            racks: Racks::of(cx.chain()),
            candidates: None,
            holdings: None,
            unwanted: Vec::new(),
        };
        let lots = &review.holders.lots;
        names.sort_by_key(|name| Reverse(review.weigh(*name, lots[name].work)));
        let mut outlooks = Vec::new();
        for name in names {
            let outlook = match record.verdict {
                _ if record.hands_over() => review.hand_over(name, &lots[&name]),
                Some(Verdict::Failed(_)) => Outlook::Safe,
                None if record.wanted_copies() == 1 => Outlook::Safe,
                None => review.before_verdict(name, &lots[&name])?,
                Some(Verdict::Complete) => review.after_verdict(name, &lots[&name]),
            };
            outlooks.push((name, outlook));
            for view in lots[&name].copies.iter().filter(|it| it.copy.is_retired()) {
                review.give_up(view.copy, Cover::Succeeded);
            }
        }
        let (mut holdings, unwanted) = (review.holdings, review.unwanted);
        for (place, cover) in unwanted {
            if let Some(clearance) = self.clear(cx, (log, record), Wish::to_drop(place), cover) {
                let recorded = || record.holdings.as_deref().cloned().unwrap_or_default();
                (holdings.get_or_insert_with(recorded)).take(record.ticket, &clearance);
            }
        }
        if outlooks.iter().any(|it| it.1 == Outlook::Repairing) {
            cx.charge_chore();
        }
        let (id, holders) = (self.id, self.holders_mut());
        for (name, outlook) in outlooks {
            match outlook {
                Outlook::Safe => holders.lots.entry(name).or_default().setbacks = None,
                Outlook::Busy => {}
                Outlook::Unsettled | Outlook::Repairing => holders.look_again(cx, name),
                Outlook::Queued => {
                    holders.unrepaired.insert(name);
                    cx.queue_chore(&record.tenant, Chore::Repair(id));
                }
            }
        }
        Ok(holdings)
    }

    /// This write changes the holdings.
    pub fn await_holdings(&mut self, write: u32) {
        self.holders_mut().written = write;
    }
}

impl Review<'_> {
    fn weigh(&self, host: HostId, bytes: u64) -> Weight {
        weight(host, bytes, self.record.ticket.salt)
    }

    pub fn holdings(&mut self) -> &mut Holdings {
        let recorded = || self.record.holdings.as_deref().cloned().unwrap_or_default();
        self.holdings.get_or_insert_with(recorded)
    }

    pub fn give_up(&mut self, copy: LotCopy, cover: Cover) {
        let (lot, host, ticket) = (copy.lot, copy.host, copy.ticket(self.record.ticket));
        self.unwanted.push((Place { lot, host, ticket }, cover));
    }

    /// A lot has one copy, in another rack. One that will not do is retired.
    fn before_verdict(&mut self, name: HostId, lot: &Lot) -> Result<Outlook, Error> {
        let (crew, cx) = (self.crew, self.cx);
        if let Some(setbacks) = &lot.setbacks
            && setbacks.count >= MOST_TRIES
            && setbacks.last_at - setbacks.first_at >= cx.config().host_timeout
        {
            return Err(setbacks.last.clone());
        }
        let holders = crew.holders_of(cx, self.record, name);
        if let Some(view) = lot.current().next() {
            let has_other_bytes =
                (crew.member(name).zip(view.report.as_ref())).is_some_and(|(member, report)| {
                    let is_full = report.saved == member.receives && report.content.is_some();
                    is_full && member.has_content() && member.content != report.content
                });
            let is_useless = crew.is_outdated(self.record, view)
                || has_other_bytes
                || view.fault.is_some()
                || !self.racks.are_apart(name, view.copy.host)
                || view
                    .report
                    .as_ref()
                    .and_then(|it| it.upkeep)
                    .is_some_and(|it| it.is_broken);
            match holders.last().map(|it| it.0.condition) {
                _ if is_useless => {}
                Some(Condition::Gone) => {}
                Some(Condition::Sound) if crew.is_copied(cx, name) => return Ok(Outlook::Safe),
                Some(Condition::Sound) if crew.is_level(view) => return Ok(Outlook::Unsettled),
                Some(Condition::Sound | Condition::Stuck) => return Ok(Outlook::Busy),
                Some(Condition::Absent | Condition::Leaving) => {
                    if let Some(host) = self.choose(lot, &[name, view.copy.host], &[name], false) {
                        self.holdings().retire(name, view.copy.host);
                        self.place(name, host);
                    }
                    return Ok(Outlook::Unsettled);
                }
                Some(Condition::Silent) | None => return Ok(Outlook::Unsettled),
            }
            self.holdings().retire(name, view.copy.host);
        }
        if lot.flows == 0 {
            return Ok(Outlook::Safe);
        } else if !(cx.chain().seats()).any(|(host, seat)| host != name && !seat.has_left()) {
            return Err(too_few_hosts());
        }
        // If only silent hosts are left, the coflow waits for one as for any member.
        let host = self.choose(lot, &[name], &[name], false);

        if let Some(host) = host.or_else(|| self.choose(lot, &[name], &[name], true)) {
            self.place(name, host);
        }
        Ok(Outlook::Unsettled)
    }

    fn after_verdict(&mut self, name: HostId, lot: &Lot) -> Outlook {
        let holders = self.crew.holders_of(self.cx, self.record, name);
        let (mut holders, tickets): (Vec<_>, Vec<_>) = holders.into_iter().unzip();
        if holders.is_empty() {
            return Outlook::Safe;
        } else if self.record.sum_of_lot(name).is_none() {
            // An earlier format's verdict has yet to get the sum that would prove a copy.
            return Outlook::Unsettled;
        }
        for holder in holders
            .iter_mut()
            .filter(|it| !it.is_whole && it.stock == Stock::Proved)
        {
            holder.is_whole = true;
            self.holdings().mark_whole(name, holder.host);
        }
        let is_exposed = self.crew.is_exposed(name);
        let plan = plan(&holders, self.record.wanted_copies(), is_exposed, |a, b| {
            self.racks.are_apart(a, b)
        });
        // A receiver that is relieved deletes all that it has, so its former copies must go first.
        let has_formers = self
            .crew
            .member(name)
            .is_some_and(|it| it.has_former_copies);
        for (holder, ticket) in holders.iter().zip(tickets) {
            if let Some((_, cover)) = plan.unwanted.iter().find(|it| it.0 == holder.host)
                && !(has_formers && ticket == self.record.ticket)
            {
                (self.unwanted).push((holder.place(name, ticket), cover.clone()));
            }
        }
        let hosts = Vec::from_iter(holders.iter().map(|it| it.host));
        if plan.need != Need::Nothing {
            let mut host = (self.choose_apart_from_sender(lot, &hosts, &plan.kept))
                .or_else(|| self.choose(lot, &hosts, &plan.kept, false));
            if plan.need == Need::Holder {
                // Two copies in one rack are better than one, until another rack can take it.
                host = host.or_else(|| self.choose(lot, &hosts, &[], false));
            }
            // A host that leaves has paced its own moves.
            let is_move = is_exposed || holders.iter().any(|it| it.condition == Condition::Leaving);
            match host {
                Some(host) if is_move => self.place(name, host),
                Some(host) if self.cx.may_begin_chore() => {
                    self.place(name, host);
                    return Outlook::Repairing;
                }
                Some(_) => return Outlook::Queued,
                None => {}
            }
        }
        let is_calm = |it: &Holder| matches!(it.condition, Condition::Sound | Condition::Leaving);
        let is_calm = holders.iter().all(is_calm) && lot.cuts.is_empty() && !is_exposed;
        if plan.need != Need::Nothing || !is_calm {
            Outlook::Unsettled
        } else if holders.iter().all(|it| it.stock >= Stock::All) {
            Outlook::Safe
        } else {
            Outlook::Busy
        }
    }

    /// When a lot may be given its next copy.
    fn rests_until(&self, lot: &Lot) -> Nanos {
        let pause = |doublings: u32| (self.cx.link().patience() / 2) << doublings.min(3);
        let setbacks = lot.setbacks.as_ref();
        let until =
            setbacks.and_then(|it| Some(it.last_at + pause(it.count.checked_sub(HASTY_TRIES)?)));
        until.unwrap_or(0)
    }

    /// A lone copy beside all its sources would die with them. So a coflow's only sender gets it only if
    /// there is no other host, or others have refused it.
    pub(super) fn choose_apart_from_sender(
        &mut self,
        lot: &Lot,
        holders: &[HostId],
        kept: &[HostId],
    ) -> Option<HostId> {
        let mut senders = self.crew.members.iter().filter(|it| it.sends > 0);
        let sender = senders.next()?.host;
        let was_refused = (lot.setbacks.as_ref()).is_some_and(|it| it.count >= HASTY_TRIES);
        if senders.next().is_some() || !kept.is_empty() || was_refused {
            return None;
        }
        self.choose(lot, &[holders, &[sender]].concat(), &[], false)
    }

    /// A host for a lot's next copy that is none of `holders`, and in another rack than each of `apart`.
    pub(super) fn choose(
        &mut self,
        lot: &Lot,
        holders: &[HostId],
        apart: &[HostId],
        may_be_silent: bool,
    ) -> Option<HostId> {
        let (cx, link) = (self.cx, self.cx.link());
        let answering = lot
            .current()
            .filter(|it| answers(cx, it.copy.host) && !it.has_refused);
        let is_full = answering.count() >= MOST_COPIES || lot.copies.len() >= MOST_LISTED;
        if is_full || cx.now() < self.rests_until(lot) {
            return None;
        }
        let mut candidates = self.candidates.take().unwrap_or_else(|| {
            let mut held = BTreeMap::<HostId, u64>::new();
            for (&name, lot) in &self.holders.lots {
                for host in lot.copies.iter().map(|it| it.copy.host).chain([name]) {
                    let bytes = held.entry(host).or_default();
                    *bytes = bytes.saturating_add(lot.work);
                }
            }
            let weigh = |host| self.weigh(host, held.get(&host).copied().unwrap_or(0));
            Candidates::of(cx.chain(), &self.holders.failed_at, weigh)
        });
        let found = candidates.take(lot.work, |host| {
            let answers = cx.chain().is_active(host) && !link.is_silent(host);
            (answers || may_be_silent)
                && !holders.contains(&host)
                && !self.holders.shuns(cx, host)
                && apart.iter().all(|&other| self.racks.are_apart(host, other))
        });
        self.candidates = Some(candidates);
        found
    }

    pub fn place(&mut self, lot: HostId, host: HostId) {
        let copy = LotCopy {
            moved: Some(self.crew.member(lot).map_or(0, |it| it.moved)),
            ..LotCopy::new(
                self.record,
                lot,
                host,
                self.cx.chain().epoch(),
                self.cx.wall_ms(),
            )
        };
        self.holdings().add(copy);
    }
}
