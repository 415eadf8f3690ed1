//! A steward's view of the copies of its coflow's lots. See [`crate::control::record::holdings`].
//!
//! To its holder, a copy is a coflow with one receiver and this coflow's verdict. A copy is chosen first
//! and shared afterwards, and so is its dropping. [`review`] decides both, as far as the [`gate`] allows,
//! and [`feeding`] finds each holder the flows that it lacks.

mod briefing;
mod choices;
mod departures;
mod enlisting;
mod feeding;
mod formers;
mod gate;
mod handover;
mod lending;
mod placement;
mod plan;
mod probes;
mod review;
mod search;
mod siblings;
mod standing;

use std::collections::{BTreeMap, BTreeSet};

use self::departures::Leaver;
use self::enlisting::Enlistment;
pub use self::gate::{Clearance, List};
use self::gate::{Gate, Place};
pub use self::probes::Probing;
pub use self::review::too_few_hosts;
use self::search::Search;
use self::siblings::Proof;
use super::Crew;
use super::dealing::parts_of;
use crate::control::chain::Epoch;
use crate::control::context::Context;
use crate::control::context::turns::{Chore, Pause};
use crate::control::link::Watch;
use crate::control::message::{Excuse, Message, Order, Report, Share, ToMember};
use crate::control::record::holdings::LotCopy;
use crate::control::record::{Log, Record};
use crate::control::shares::routes::{Plans, Routed};
use crate::control::shares::survey::Survey;
use crate::control::shares::{Part, Receives, sizes};
use crate::request::{Error, Verdict};
use crate::transport::{Line, Load, Stake};
use crate::{Digest, FlowId, HostId, Nanos, Run, Ticket};

/// Orders to copies are numbered from here, apart from those to the same hosts as members.
const FIRST_SERIAL: u32 = 1 << 31;

#[derive(Default)]
pub struct Holders {
    lots: BTreeMap<HostId, Lot>,
    /// By the time in each copy's ticket, its lot.
    lot_of: BTreeMap<u64, HostId>,
    /// How much of the log `lots` has, and which write their copies are from.
    surveyed: u32,
    /// The log's reroutes, while a survey is under way. Whether it has found anything, or a reroute, that is yet to be acted on.
    plans: Option<Box<Plans>>,
    has_news: bool,
    is_rerouted: bool,
    followed: Option<u32>,
    /// The chain's epoch at the last look, and whether there was a verdict.
    era: (Epoch, bool),
    /// The last write that changed the holdings. The next review waits until that is chosen.
    written: u32,
    /// The lots whose holders may have changed: since they were last fed, and since their last review.
    stirred: BTreeSet<HostId>,
    unreviewed: BTreeSet<HostId>,
    /// The lots that wait for time to pass, and when to look at them again.
    unsettled: BTreeSet<HostId>,
    review_at: Option<Nanos>,
    /// The lots whose repair waits for its turn among this host's chores.
    unrepaired: BTreeSet<HostId>,
    /// The hosts that have failed to take a copy, and when each last did.
    failed_at: BTreeMap<HostId, Nanos>,
    /// Some source has been opened twice, so a copy's disk may have had another version.
    may_have_versions: bool,
    orders: u32,
    /// While the verdict waits only for that: since when every holder must have been probed.
    probed_since: Option<Nanos>,
    /// What readers have had of a failed or restored coflow, once a copy has needed that.
    read: Option<BTreeMap<FlowId, Digest>>,
    /// The members that ask to go.
    leavers: BTreeMap<HostId, Leaver>,
    /// The lots that have a past.
    formers: BTreeSet<HostId>,
    gate: Gate,
    /// None outlasts a round.
    enlistments: Vec<Enlistment>,
    /// By the holder that lacks the flows, and whether it has asked.
    searches: BTreeMap<(HostId, Ticket, bool), Search>,
    proofs: BTreeMap<(HostId, Ticket), Proof>,
    /// Before the verdict, the flows that each place has been told to send to each receiver since the last reroute.
    relays: BTreeMap<(Place, HostId), BTreeSet<FlowId>>,
    /// A sender has just turned out to lack a source.
    needs_relays: bool,
    /// Until then, a place that cannot be sure of its list may yet stand in for that.
    awaits_disks_until: Nanos,
    /// When to ask such a place again.
    relays_due_at: Option<Nanos>,
    /// The silent places that may yet stand in for a missing source or a silent sender.
    awaited: BTreeSet<Place>,
    /// The receivers for which the last such search has found some flow nowhere.
    unrelayed: BTreeSet<HostId>,
}

#[derive(Default)]
struct Lot {
    /// In the order of the log. They only receive.
    parts: Vec<Part>,
    flows: u32,
    /// Its declared bytes, with a guess for the rest.
    work: u64,
    copies: Vec<CopyView>,
    /// As the record had it when those were listed, unless it is the receiver.
    home: Option<HostId>,
    /// Its holders when they were last fed: each host, its last share, whether it answers, and what it has after the verdict.
    roster: Vec<(HostId, Option<u32>, bool, Option<plan::Stock>)>,
    /// Holders that cannot send to another, and until when they are not asked to.
    cuts: Vec<(HostId, HostId, Nanos)>,
    setbacks: Option<Setbacks>,
    /// The flows that reroutes have taken from it.
    past: Vec<Run>,
}

impl Lot {
    /// Its copies, but for the retired ones.
    fn current(&self) -> impl Iterator<Item = &CopyView> + Clone {
        self.copies.iter().filter(|it| !it.copy.is_retired())
    }

    /// Every flow that it has ever had, in order.
    fn ever(&self) -> Vec<Run> {
        let runs = self
            .parts
            .iter()
            .flat_map(Part::runs)
            .chain(self.past.iter().copied());
        Run::cover(BTreeSet::from_iter(runs.flat_map(Run::flows)))
    }
}

/// The failures of a lot's copies, since one last had all its flows.
struct Setbacks {
    count: u32,
    first_at: Nanos,
    last_at: Nanos,
    last: Error,
}

struct CopyView {
    copy: LotCopy,
    /// That of its last share, unless its host may have restarted or missed something since.
    brief_serial: Option<u32>,
    joined_at: Nanos,
    /// Once it has had a share: how many of the lot's parts it has been given, and their marks.
    parts: Option<usize>,
    line: Option<Line>,
    /// Its last report on that share.
    report: Option<Box<Report>>,
    fault: Option<Box<Error>>,
    /// Its host has no member for it, and would not make one.
    has_refused: bool,
    /// It has had a fault before the present one.
    has_failed: bool,
    knows_verdict: bool,
    poll_at: Nanos,
    /// What it was last told since that share, if its host leaves.
    excuse: Option<Excuse>,
    /// The senders that have joined its ticket, to send it flows from their sources.
    helpers: BTreeSet<HostId>,
    /// The former receiver that was last told to send it flows since that share, with the serial of its own.
    shortfall: Option<(Place, u32, Vec<Run>)>,
}

fn load_of(parts: &[Part]) -> Load {
    let bytes = |part: &Part| Some(part.reserve).filter(|&bytes| bytes > 0);
    Load {
        flows: parts.iter().map(Part::flows_in).sum::<u64>() as u32,
        bytes: (parts.iter()).try_fold(0, |sum: u64, it| Some(sum.saturating_add(bytes(it)?))),
    }
}

/// Gives parts that only receive their stakes, along a line that may have begun.
fn stake_out(parts: &mut [Part], line: &mut Option<Line>) {
    let (load, idle) = (load_of(parts), load_of(&[]));
    let line = line.get_or_insert_with(|| Line::new(load.work()));
    for part in parts {
        let load = load_of(std::slice::from_ref(part));
        let (span, mut marks) = line.extend(&[load.work()]);
        part.stake = Stake {
            loads: [idle, load],
            span,
            marks: marks.remove(0),
            ..Stake::default()
        };
    }
}

impl Holders {
    /// Brings the lots up to the first `len` entries of the log.
    fn survey(&mut self, cx: &mut Context, log: &Log, len: u32) -> Result<(), Pause> {
        if self.plans.is_none() && (self.surveyed..len).any(|at| log.get(at).is_reroute()) {
            (self.surveyed, self.is_rerouted) = (0, true);
            for (&name, lot) in &mut self.lots {
                (lot.parts, lot.past, lot.flows, lot.work) = Default::default();
                self.stirred.insert(name);
            }
        }
        let plans = self.plans.take();
        let plans = plans.unwrap_or_else(|| Plans::of(log, len).unwrap_or_default().into());
        for position in self.surveyed..len {
            let entry = log.get(position);
            if entry.batch_number().is_some() && cx.spend(3 * plans.work_on(entry)).is_err() {
                self.plans = Some(plans);
                return Err(Pause);
            }
            (self.surveyed, self.has_news) = (position + 1, true);
            self.may_have_versions |= entry.is_reroute() || entry.is_reopenings();
            let batch = (entry.batch_number()).and_then(|it| Routed::of(log, len, &plans, it));
            self.survey_past(log, &plans, position);
            let mut parts = BTreeMap::<HostId, Part>::new();
            for (first, group) in batch.iter().flat_map(sizes::groups) {
                let (total, stride) = (sizes::total(group).unwrap_or(0), group.receivers.len());
                for (receiver, first) in group.receivers.iter().zip(first..) {
                    let part = parts.entry(receiver.host).or_default();
                    let bytes = sizes::declared(receiver.bytes, total, stride);
                    (part.batch, part.reserve) =
                        (entry.number(), part.reserve.saturating_add(bytes));
                    part.receives.push(Receives {
                        first,
                        stride: stride as u32,
                        count: group.senders.len() as u32,
                        bytes: None,
                    });
                }
            }
            for (name, part) in parts {
                let (lot, load) = (
                    self.lots.entry(name).or_default(),
                    load_of(std::slice::from_ref(&part)),
                );
                (lot.flows, lot.work) =
                    (lot.flows + load.flows, lot.work.saturating_add(load.work()));
                cx.charge_step(part.work());
                lot.parts.push(part);
                self.stirred.insert(name);
            }
        }
        Ok(())
    }

    fn keep_batches(&mut self, is_kept: impl Fn(u32) -> bool) {
        for lot in self.lots.values_mut() {
            lot.parts.retain(|it| is_kept(it.batch));
            lot.past.retain(|it| is_kept(it.first.batch));
            lot.flows = load_of(&lot.parts).flows;
        }
    }

    /// Notes which lots the flows of the batch at this position have been taken from.
    fn survey_past(&mut self, log: &Log, plans: &Plans, position: u32) -> Option<()> {
        let entry = log.get(position);
        let batch = entry.batch_number()?;
        plans.concerning(batch).next()?;
        let (survey, added) = (&mut Survey::new(None, None), (position, entry.unpack()?));
        for (name, parts) in parts_of(survey, (log, plans), added, |_| true).ok()? {
            for (left, _) in parts
                .iter()
                .flat_map(|it| &it.change)
                .flat_map(|it| &it.leaving)
            {
                self.formers.insert(name);
                self.lots.entry(name).or_default().past.push(Run {
                    first: FlowId {
                        batch,
                        index: left.first,
                    },
                    count: left.count,
                    stride: left.stride,
                });
            }
        }
        Some(())
    }

    /// Whether the views are those of the last write to the holdings.
    fn is_current(&self) -> bool {
        Some(self.written) <= self.followed
    }

    /// Has a lot looked at at the next tick.
    fn look_again(&mut self, cx: &Context, name: HostId) {
        self.unsettled.insert(name);
        (self.review_at).get_or_insert(cx.now() + cx.link().patience() / 2);
    }

    fn views(&self) -> impl Iterator<Item = &CopyView> {
        self.lots.values().flat_map(|lot| &lot.copies)
    }

    /// The copy that a host holds under this ticket.
    fn view_mut(&mut self, host: HostId, ticket: Ticket) -> Option<&mut CopyView> {
        let lot = self.lots.get_mut(self.lot_of.get(&ticket.micros)?)?;
        (lot.copies.iter_mut()).find(|it| (it.copy.host, it.copy.micros) == (host, ticket.micros))
    }

    fn next_serial(&mut self) -> u32 {
        self.orders += 1;
        FIRST_SERIAL + self.orders
    }

    fn order(&mut self, cx: &mut Context, host: HostId, ticket: Ticket, order: Order) -> u32 {
        let serial = self.next_serial();
        cx.tell_member(host, ticket, ToMember::Order(serial, order));
        serial
    }

    /// Whether the host has failed too lately to be given a copy.
    fn shuns(&self, cx: &Context, host: HostId) -> bool {
        (self.failed_at.get(&host)).is_some_and(|at| cx.now() < at + 4 * cx.link().patience())
    }

    /// A host has failed again at a copy whose setback is noted.
    fn note_failure(&mut self, cx: &Context, name: HostId, host: HostId, error: Error) {
        match self.lots.get_mut(&name).and_then(|it| it.setbacks.as_mut()) {
            Some(setbacks) => {
                setbacks.last = error;
                self.failed_at.insert(host, cx.now());
            }
            None => self.note_setback(cx, name, host, error),
        }
    }

    /// A host has failed to take a lot, or to get the flows that it lacks.
    fn note_setback(&mut self, cx: &Context, name: HostId, host: HostId, error: Error) {
        let now = cx.now();
        self.failed_at.insert(host, now);
        self.stirred.insert(name);
        if let Some(lot) = self.lots.get_mut(&name) {
            let before = lot.setbacks.take();
            lot.setbacks = Some(Setbacks {
                count: before.as_ref().map_or(0, |it| it.count) + 1,
                first_at: before.map_or(now, |it| it.first_at),
                last_at: now,
                last: error,
            });
        }
    }
}

impl CopyView {
    /// The lot's parts that it has yet to be given.
    fn next_share(&mut self, all: &[Part]) -> Share {
        let mut parts = all[self.parts.replace(all.len()).unwrap_or(0)..].to_vec();
        stake_out(&mut parts, &mut self.line);
        Share { upto: 0, parts }
    }

    fn dismiss_helpers(&mut self, cx: &mut Context, coflow: Ticket) {
        for helper in std::mem::take(&mut self.helpers) {
            cx.tell_member(helper, self.copy.ticket(coflow), ToMember::Dropped);
        }
    }
}

impl Crew {
    /// Passes on to the holders what the keepers have chosen in this write.
    pub fn direct_holders(
        &mut self,
        cx: &mut Context,
        log: &Log,
        record: &Record,
        write: u32,
    ) -> Result<(), Pause> {
        let is_complete = record.verdict == Some(Verdict::Complete);
        if is_complete && self.has_leaver {
            // A mere sender is otherwise never told, and would not know that it can go.
            self.members.edit_marked(super::Mark::Leaving, |member| {
                if !member.knows_verdict {
                    member.tell_verdict(cx, record);
                }
            });
        }
        let has_leaver = self.has_leaver && (is_complete || record.hands_over());
        if self.holders.is_none()
            && record.holdings.is_none()
            && !has_leaver
            && log.reroutes().is_empty()
        {
            return Ok(());
        } else if (record.failure().is_some()
            || record.has_gone_back()
            || (is_complete && self.batches.is_some()))
            && self.holders_mut().read.is_none()
        {
            self.holders_mut().read = Some(self.readings(log, self.shared, record));
        }
        let holders = self.holders.get_or_insert_default();
        if holders.surveyed < self.shared {
            holders.may_have_versions |= record.unnoted_below > 0;
            holders.survey(cx, log, self.shared)?;
        }
        let has_news = std::mem::take(&mut holders.has_news);
        if (has_news || !holders.era.1) && record.verdict.is_some() && self.batches.is_some() {
            // Its other batches have been dropped or will never be served, so no copy gets them.
            holders.keep_batches(|it| log.keeps(it));
        }
        if holders.review_at.take_if(|at| *at <= cx.now()).is_some() {
            holders.stirred.append(&mut holders.unsettled);
        }
        if cx.may_begin_chore() {
            holders.stirred.append(&mut holders.unrepaired);
        } else if !holders.unrepaired.is_empty() {
            // Its turn may have come during a pause.
            cx.queue_chore(&record.tenant, Chore::Repair(self.id));
        }
        // A holder may have left, or be in another rack. A verdict changes what each lot needs.
        let era = (cx.chain().epoch(), record.verdict.is_some());
        if std::mem::replace(&mut holders.era, era) != era {
            holders.stirred.extend(holders.lots.keys());
        }
        if holders.followed.replace(write) != Some(write) {
            self.follow_holdings(cx, log, record);
            cx.unless_paused()?;
        }
        let is_rerouted = std::mem::take(&mut self.holders_mut().is_rerouted);
        if has_leaver {
            self.follow_departures(cx, log, record);
        }
        if record.hands_over() && record.verdict.is_none() {
            self.recall_donors(cx, log);
        }
        self.holders_mut().gate.forget_given_up(cx);
        self.tend_formers(cx, log, record);
        let holders = self.holders_mut();
        (holders.stirred).extend(holders.gate.depending_on(&holders.stirred));
        while let Some(name) = self.holders_mut().stirred.pop_first() {
            self.brief_copies(cx, log, record, name);
            self.seek_vouchers(cx, record, name);
            self.excuse_copies(cx, log, record, name);
            self.holders_mut().unreviewed.insert(name);
        }
        self.excuse_leavers(cx, log, record);
        if is_rerouted && record.verdict.is_none() {
            self.stop_standing_in(cx, log);
        }
        self.review_awaited(cx, record);
        let needs_relays = std::mem::take(&mut self.holders_mut().needs_relays);
        if (is_rerouted || needs_relays) && record.verdict.is_none() {
            self.stand_in_for_senders(cx, log, |_| true);
        }
        self.tend_proofs(cx, log);
        self.tend_searches(cx, record);
        Ok(())
    }

    fn view_at(&self, place: Place) -> Option<&CopyView> {
        let mut views = self.lot(place.lot)?.copies.iter();
        views.find(|it| it.copy.ticket(self.ticket()) == place.ticket)
    }

    /// The serial of a place's last share, unless its host may have restarted or missed something since.
    fn brief_at(&self, place: Place) -> Option<u32> {
        match place.ticket == self.ticket() {
            true => self.member(place.host)?.brief_serial,
            false => self.view_at(place)?.brief_serial,
        }
    }

    fn holders_mut(&mut self) -> &mut Holders {
        self.holders.get_or_insert_default()
    }

    fn lot(&self, name: HostId) -> Option<&Lot> {
        self.holders.as_ref()?.lots.get(&name)
    }

    /// Makes the views those of the record's copies, and tells the holders that it has dropped.
    fn follow_holdings(&mut self, cx: &mut Context, log: &Log, record: &Record) {
        let (Some(holders), Some(holdings)) = (&mut self.holders, &record.holdings) else {
            return;
        };
        let (coflow, mut dropped) = (record.ticket, Vec::new());
        let word = match holders.is_current() && holders.gate.take_clearance(cx) {
            true => ToMember::Cleared,
            false => ToMember::Dropped,
        };
        // Under an earlier term, a reroute may have emptied a lot that has a copy.
        for copy in &holdings.copies {
            holders.lots.entry(copy.lot).or_default();
        }
        for (&name, lot) in &mut holders.lots {
            let (listed, home) = (holdings.of(name), holdings.homes.get(&name).copied());
            if lot.copies.iter().map(|it| &it.copy).eq(listed) && lot.home == home {
                continue;
            }
            lot.home = home;
            holders.stirred.insert(name);
            let is_dropped = |it: &mut CopyView| listed.iter().all(|c| c.micros != it.copy.micros);
            for mut view in lot.copies.extract_if(.., is_dropped) {
                let (host, ticket) = (view.copy.host, view.copy.ticket(coflow));
                view.dismiss_helpers(cx, coflow);
                // It may be listed with another lot now.
                if record.has_dropped(host, ticket) {
                    holders.lot_of.remove(&ticket.micros);
                    cx.tell_member(host, ticket, word.clone());
                }
                cx.rewatch(Some(host), None, Watch::Loose);
                dropped.push((name, ticket));
            }
            for (at, &copy) in listed.iter().enumerate() {
                // One that was listed again has gone to the end.
                if let Some(from) = lot
                    .copies
                    .iter()
                    .position(|it| it.copy.micros == copy.micros)
                {
                    lot.copies.swap(at, from);
                    let view = &mut lot.copies[at];
                    if copy.is_retired() && !view.copy.is_retired() {
                        view.dismiss_helpers(cx, coflow);
                        // Its next share tells it so.
                        view.parts.take_if(|_| !view.has_refused);
                        dropped.push((name, copy.ticket(coflow)));
                    }
                    view.copy = copy;
                    continue;
                }
                holders.lot_of.insert(copy.micros, name);
                cx.rewatch(None, Some(copy.host), Watch::Loose);
                lot.copies.insert(
                    at,
                    CopyView {
                        copy,
                        brief_serial: None,
                        joined_at: cx.now(),
                        parts: None,
                        line: None,
                        report: None,
                        fault: None,
                        has_refused: false,
                        has_failed: false,
                        knows_verdict: false,
                        poll_at: cx.now(),
                        excuse: None,
                        helpers: BTreeSet::new(),
                        shortfall: None,
                    },
                );
            }
        }
        let still_has = |&host: &HostId| self.member(host).is_some_and(|it| it.receives > 0);
        let relieved = Vec::from_iter(holdings.relieved.iter().copied().filter(still_has));
        for &host in &relieved {
            cx.tell_member(host, coflow, word.clone());
            dropped.push((host, coflow));
        }
        let is_back = |&host: &HostId| {
            self.flows_of_lot(host) > 0 && !still_has(&host) && !holdings.is_relieved(host)
        };
        let hosts = self
            .members
            .iter()
            .map(|it| it.host)
            .filter(|_| record.verdict == Some(Verdict::Complete));
        let changed = BTreeSet::from_iter(hosts.filter(is_back).chain(relieved));
        _ = self.share_again(cx, log, record, changed);
        for (name, ticket) in dropped {
            self.stop_feeding(cx, record, name, ticket);
        }
    }

    fn stop_feeding(&self, cx: &mut Context, record: &Record, name: HostId, ticket: Ticket) {
        for (holder, own) in self.holders_of(cx, record, name) {
            cx.tell_member(holder.host, own, ToMember::Unsupply(ticket));
        }
    }

    /// The lot and place of each copy on these hosts that has had a share.
    fn copies_on(&self, wanted: impl Fn(HostId) -> bool) -> Vec<(HostId, usize)> {
        let lots = self.holders.iter().flat_map(|it| it.lots.values());
        let views = lots.flat_map(|lot| lot.copies.iter().enumerate());
        let views = views.filter(|(_, it)| it.parts.is_some() && wanted(it.copy.host));
        Vec::from_iter(views.map(|(at, it)| (it.copy.lot, at)))
    }

    /// Whether the host has said of each of its copies that it has no flow, and will get none.
    pub fn has_only_empty_copies(&self, host: HostId) -> bool {
        let is_empty = |it: &CopyView| {
            let is_stopped = it.copy.is_retired() || it.fault.is_some();
            it.has_refused || (is_stopped && it.report.as_ref().is_some_and(|it| it.saved == 0))
        };
        let views = self.holders.iter().flat_map(|it| it.views());
        views.filter(|it| it.copy.host == host).map(is_empty).min() == Some(true)
    }

    pub fn hosts_with_copies(&self) -> impl Iterator<Item = HostId> {
        let views = self.holders.iter().flat_map(|it| it.views());
        views.map(|it| it.copy.host)
    }

    /// The host restarted, and may no longer have what it reported.
    pub(super) fn forget_reports_of_copies(&mut self, host: HostId) {
        self.stir(host);
        for (name, at) in self.copies_on(|it| it == host) {
            let view = &mut self.holders_mut().lots.entry(name).or_default().copies[at];
            (view.brief_serial, view.report, view.has_refused) = (None, None, false);
            self.stir(name);
        }
    }

    pub(super) fn on_report_of_copy(
        &mut self,
        cx: &mut Context,
        from: HostId,
        ticket: Ticket,
        mut report: Report,
    ) {
        let coflow = self.ticket();
        self.has_leaver |= report.departure.is_some();
        let Some(holders) = &mut self.holders else {
            return;
        };
        let lot = holders.lot_of.get(&ticket.micros);
        let flows = lot.and_then(|it| holders.lots.get(it)).map(|it| it.flows);
        let Some(view) = holders.view_mut(from, ticket) else {
            return;
        };
        let (name, fault) = (view.copy.lot, report.fault.take());
        // Only a refusal has had no order.
        view.has_refused = report.serial == 0 && !view.copy.is_whole;
        if view.brief_serial.is_some_and(|it| report.serial >= it) {
            if Some(report.saved) == flows && report.content.is_some() {
                view.dismiss_helpers(cx, coflow);
            }
            view.report = Some(Box::new(report));
        }
        let is_fed = !view.copy.is_whole && !view.copy.is_retired();
        if let Some(fault) = fault.filter(|_| view.fault.is_none() && is_fed) {
            view.fault = Some(fault.clone());
            match std::mem::replace(&mut view.has_failed, true) {
                // A home is asked again for as long as it refuses, which must not put off the lot's next copy.
                true => holders.note_failure(cx, name, from, *fault),
                false => holders.note_setback(cx, name, from, *fault),
            }
        }
        holders.stirred.insert(name);
    }

    /// Returns the order's serial.
    fn order_holder(
        &mut self,
        cx: &mut Context,
        host: HostId,
        ticket: Ticket,
        order: Order,
    ) -> u32 {
        match self.find(host).filter(|_| ticket == self.ticket()) {
            Some(at) => {
                self.members.edit(at).order(cx, ticket, order);
                self.members[at].serial
            }
            None => self.holders_mut().order(cx, host, ticket, order),
        }
    }

    /// Has a lot looked at before the present event ends.
    pub(super) fn stir(&mut self, name: HostId) {
        if let Some(holders) = self
            .holders
            .as_mut()
            .filter(|it| it.lots.contains_key(&name))
        {
            holders.stirred.insert(name);
        }
    }

    pub fn stir_lots_of_suspects(&mut self, cx: &Context) {
        if let Some(holders) = &mut self.holders {
            for (&name, lot) in &holders.lots {
                let mut hosts = lot.copies.iter().map(|it| it.copy.host).chain([name]);
                if hosts.any(|host| cx.link().is_suspect(host)) {
                    holders.stirred.insert(name);
                }
            }
        }
    }

    pub fn holdings_deadline(&self) -> Option<Nanos> {
        self.holders.as_ref()?.review_at
    }

    pub fn has_stirred_lots(&self) -> bool {
        (self.holders.as_ref()).is_some_and(|it| !it.stirred.is_empty())
    }

    /// `farewell` is what the coflow's own members are told.
    pub(super) fn dismiss_copies(&mut self, cx: &mut Context, farewell: &Message) {
        let coflow = self.ticket();
        let lots = self.holders.take().into_iter().flat_map(|it| it.lots);
        for mut view in lots.flat_map(|(_, lot)| lot.copies) {
            let mut farewell = farewell.clone();
            if let Message::Member(ticket, _) = &mut farewell {
                *ticket = view.copy.ticket(coflow);
            }
            view.dismiss_helpers(cx, coflow);
            cx.send(view.copy.host, farewell);
            cx.rewatch(Some(view.copy.host), None, Watch::Loose);
        }
    }
}
