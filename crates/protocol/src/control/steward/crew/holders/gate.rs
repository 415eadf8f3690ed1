//! The one gate through which a saved flow is given up, short of its owner's release or withdrawal.
//!
//! Verdicts, reroutes and reviews only make a copy unwanted. It goes, or its host is told that it may stop,
//! with a [`Clearance`], which only this module makes. That takes *witnesses*:
//!
//! 1. **Each witness stays,** answers, and has a disk that works.
//! 2. **It has read its flows from its disk for this very wish,** in its present boot and this term.
//! 3. **It has then passed a [probe](super::probes), and listed the flows in question.**
//! 4. **Every list answers a question that was asked just now,** and so does that of the holder that goes. So
//!    a silent host's copy stays, and is judged when the host returns.
//! 5. **The host hears of it at once, and from this term.** The record only says where flows are expected. A host
//!    that has some elsewhere is listed again, since the witnesses may have lost theirs, or the record gone back.

use std::collections::{BTreeMap, BTreeSet};

use super::super::Crew;
use super::formers::Shortfall;
use super::plan::{Condition, Holder, Stock};
use super::standing::answers;
use crate::control::context::Context;
use crate::control::message::Order;
use crate::control::record::holdings::Holdings;
use crate::control::record::{Log, Record};
use crate::request::Verdict;
use crate::{FlowId, HostId, Nanos, Run, Ticket};

/// Where flows of a lot are kept: on its receiver, or in a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    pub lot: HostId,
    pub host: HostId,
    pub ticket: Ticket,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Wish {
    pub place: Place,
    /// It is about the flows that reroutes have taken from that receiver, and not about its present ones.
    pub is_of_formers: bool,
    /// The host wants to stop, under this number. Otherwise the flows are to be deleted.
    pub departure: Option<u32>,
}

/// Who must have what.
#[derive(Clone, PartialEq, Eq)]
pub enum Cover {
    /// Each of these holders has the whole lot, with the verdict's sum.
    Whole(Vec<HostId>),
    /// This holder has the same flows, with the same bytes.
    Level(HostId),
    /// This holder has each flow that the other may have.
    Within(HostId),
    /// Each such flow is on holders of the lot that it is in now: on all that a complete coflow wants, or else on one.
    Succeeded,
}

impl Cover {
    /// Whether a witness with another version of a flow will do, unless the record has chosen one.
    fn goes_by_names(&self) -> bool {
        matches!(self, Self::Within(_) | Self::Succeeded)
    }
}

/// The gate's word that the coflow can do without a place.
pub struct Clearance {
    place: Place,
    witnesses: Vec<Place>,
}

impl Holdings {
    /// Takes a lot from a host, unless one of its witnesses has gone first. Nothing else shortens the holdings.
    pub(super) fn take(&mut self, coflow: Ticket, clearance: &Clearance) {
        let position = |ticket| {
            self.copies
                .iter()
                .position(|it| it.ticket(coflow) == ticket)
        };
        let mut witnesses = clearance.witnesses.iter();
        if !witnesses.all(|it| match it.ticket == coflow {
            true => !self.is_relieved(it.lot),
            false => position(it.ticket).is_some(),
        }) {
            return;
        }
        let (lot, ticket) = (clearance.place.lot, clearance.place.ticket);
        if let Some(at) = position(ticket) {
            self.copies.remove(at);
        } else if let (true, Err(at)) = (ticket == coflow, self.relieved.binary_search(&lot)) {
            self.relieved.insert(at, lot);
        }
        let home = self.home_of(lot);
        if home == clearance.place.host && !self.is_held_by(lot, home) {
            let witness = clearance.witnesses.iter().find(|it| it.lot == lot);
            let current = self.of(lot).iter().filter(|it| !it.is_retired());
            let latest = current.max_by_key(|it| it.is_whole).map(|it| it.host);
            self.set_home(lot, witness.map(|it| it.host).or(latest).unwrap_or(lot));
        }
    }
}

#[derive(Default)]
pub struct Gate {
    hearings: BTreeMap<Wish, Hearing>,
    /// When it last let flows be deleted.
    cleared_at: Option<Nanos>,
    /// How often the keepers have taken too long to choose that.
    lapses: u32,
    /// The places whose versions a write is [choosing](crate::control::steward::choices). No witness knows of that yet.
    pub choosers: BTreeSet<(HostId, Ticket)>,
}

struct Hearing {
    cover: Cover,
    /// To the holder that goes.
    own: Question,
    /// By the lot that they are in now, the flows that it may have.
    needed: Option<BTreeMap<HostId, Vec<FlowId>>>,
    witnesses: Vec<Witness>,
    /// How often the answers have been too old.
    repeats: u32,
    /// A leave stands for as long as its witnesses do.
    is_granted: bool,
    wished_at: Nanos,
    /// By lot.
    shortfalls: BTreeMap<HostId, Shortfall>,
}

/// A holder is asked for its list.
struct Question {
    place: Place,
    /// The serials of its last share, and of the order.
    brief: u32,
    serial: u32,
    asked_at: Nanos,
    answer: Option<List>,
}

#[derive(Clone)]
pub struct List {
    pub saved: Vec<Run>,
    /// See [`ToSteward::Stock`](crate::control::message::ToSteward::Stock).
    pub formers: Option<Vec<Run>>,
    pub unprovable: Vec<Run>,
}

struct Witness {
    question: Question,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// It reads nothing until it lists the flows.
    Looking,
    Lacking,
    /// Since the order with this serial.
    Reading(u32),
    /// Since then.
    Probing(Nanos),
    Listing,
    /// It has listed so many flows.
    Sworn(u32),
}

/// For how long an answer counts after its question. That grows if the answers keep taking longer.
pub fn shelf_life(cx: &Context, repeats: u32) -> Nanos {
    cx.link().patience() << repeats.saturating_sub(1).min(4)
}

impl Wish {
    pub fn to_drop(place: Place) -> Self {
        Self {
            place,
            is_of_formers: false,
            departure: None,
        }
    }
}

impl Gate {
    /// The lots whose wishes have a witness in one of these.
    pub fn depending_on(&self, lots: &BTreeSet<HostId>) -> Vec<HostId> {
        let is_in = |it: &Witness| lots.contains(&it.question.place.lot);
        let all = self
            .hearings
            .iter()
            .filter(|it| it.1.witnesses.iter().any(is_in));
        all.map(|it| it.0.place.lot).collect()
    }

    /// The witness on whose word the place has been let go with a flow, perhaps of another version. If its host
    /// `may_stop`, that was so at some time, and any witness with the flow counts. The outer `None` says that none is heard.
    pub fn successor_for(
        &self,
        place: (HostId, Ticket),
        flow: FlowId,
        may_stop: bool,
    ) -> Option<Option<HostId>> {
        let hearings = self.hearings.iter().filter(|(wish, it)| {
            (wish.place.host, wish.place.ticket) == place && (it.is_granted || may_stop)
        });
        let answer = |(_, hearing): (_, &Hearing)| {
            if !hearing.cover.goes_by_names() {
                return Some(None);
            }
            let mut needed = hearing.needed.iter().flatten();
            let (&lot, _) = needed.find(|it| it.1.binary_search(&flow).is_ok())?;
            let mut witnesses = hearing.witnesses.iter();
            let Witness { question, stage } = witnesses.find(|it| it.question.place.lot == lot)?;
            let has_it = match stage {
                Stage::Looking => return None,
                Stage::Lacking => (question.answer.as_ref()?.saved.iter())
                    .any(|run| run.flows().any(|it| it == flow)),
                _ => true,
            };
            Some(has_it.then_some(question.place.host))
        };
        hearings.filter_map(answer).max()
    }

    /// What the first former receiver that waits for this lot has to give it.
    pub fn shortfall(&self, cx: &Context, lot: HostId) -> Option<(Place, &Shortfall)> {
        let mut all = (self.hearings.iter()).filter(|it| it.0.is_of_formers);
        all.find_map(|(wish, it)| {
            let shortfall = it.shortfalls.get(&lot)?;
            answers(cx, wish.place.host).then_some((wish.place, shortfall))
        })
    }

    /// Has the place's witnesses heard afresh, once they know of the choice that it is making.
    pub fn await_choice(&mut self, place: (HostId, Ticket)) {
        self.choosers.insert(place);
        self.hearings.retain(|wish, it| {
            (wish.place.host, wish.place.ticket) != place || !it.cover.goes_by_names()
        });
    }

    /// Whether the hosts whose places the last write has taken may delete their flows. Any others ask again.
    pub fn take_clearance(&mut self, cx: &Context) -> bool {
        let Some(at) = self.cleared_at.take() else {
            return false;
        };
        let is_fresh = cx.now() <= at + shelf_life(cx, self.lapses + 1);
        self.lapses += u32::from(!is_fresh);
        is_fresh
    }

    /// A wish is repeated at every tick. One that is not loses its answers, unless it only waits for its own host.
    pub fn forget_given_up(&mut self, cx: &Context) {
        self.hearings.retain(|_, it| {
            let is_unheard = it.own.answer.is_none() && it.witnesses.is_empty();
            is_unheard || cx.now() < it.wished_at + 2 * cx.link().patience()
        });
    }
}

impl Crew {
    pub fn on_list(&mut self, from: HostId, serial: u32, list: List) {
        let Some(holders) = &mut self.holders else {
            return;
        };
        (holders.searches.values_mut()).for_each(|it| it.hear(from, serial, &list));
        for (wish, hearing) in &mut holders.gate.hearings {
            let others = hearing.witnesses.iter_mut().map(|it| &mut it.question);
            let mut all = others.chain([&mut hearing.own]);
            if let Some(question) = all.find(|it| (it.place.host, it.serial) == (from, serial)) {
                question.answer = Some(list);
                holders.stirred.insert(wish.place.lot);
                return;
            }
        }
    }

    /// Asks what has yet to be asked for a wish. It must be called at each look at the lot, while the wish lasts.
    pub(super) fn clear(
        &mut self,
        cx: &mut Context,
        (log, record): (&Log, &Record),
        wish: Wish,
        cover: Cover,
    ) -> Option<Clearance> {
        let place = wish.place;
        if wish.departure.is_none() && self.is_void(cx, record, place) {
            self.holders_mut().gate.hearings.remove(&wish);
            let witnesses = Vec::new();
            return Some(Clearance { place, witnesses });
        } else if record.has_gone_back() {
            // The place may have flows that no share names, and so no list.
            return None;
        } else if cover.goes_by_names()
            && (self.holders_mut().gate.choosers).contains(&(place.host, place.ticket))
        {
            self.holders_mut().look_again(cx, place.lot);
            return None;
        }
        let known = self.holders_mut().gate.hearings.remove(&wish);
        // A host that has left never counts as answering, so each of its lists would be asked for again.
        let brief = (self.brief_at(place)).filter(|_| cx.chain().is_member(place.host))?;
        let mut hearing = match known.filter(|it| it.own.brief == brief && it.cover == cover) {
            Some(hearing) => hearing,
            None => Hearing {
                cover,
                own: self.ask_for_list(cx, place, brief),
                needed: None,
                witnesses: Vec::new(),
                repeats: 0,
                is_granted: false,
                wished_at: 0,
                shortfalls: BTreeMap::new(),
            },
        };
        hearing.wished_at = cx.now();
        hearing.is_granted = self.hear(cx, (log, record), wish, &mut hearing).is_some();
        let witnesses = Vec::from_iter(hearing.witnesses.iter().map(|it| it.question.place));
        let holders = self.holders_mut();
        // A write that is under way may drop a witness.
        let is_cleared = hearing.is_granted && holders.is_current();
        if answers(cx, place.host) {
            holders.look_again(cx, place.lot);
        }
        holders.gate.hearings.insert(wish, hearing);
        if is_cleared && wish.departure.is_none() && !wish.is_of_formers {
            holders.gate.cleared_at = Some(cx.now());
        }
        is_cleared.then_some(Clearance { place, witnesses })
    }

    fn hear(
        &mut self,
        cx: &mut Context,
        (log, record): (&Log, &Record),
        wish: Wish,
        hearing: &mut Hearing,
    ) -> Option<()> {
        let (place, brief) = (wish.place, hearing.own.brief);
        let is_old = |it: &Question| it.asked_at + 4 * cx.link().patience() <= cx.now();
        let own = hearing.own.answer.as_ref();
        // It may since have found a flow lost, or a disk mended.
        let may_know_more = is_old(&hearing.own);
        if !answers(cx, place.host) {
            hearing.witnesses.clear();
        }
        let own = own?;
        if !answers(cx, place.host) || (may_know_more && !hearing.is_granted) {
            (hearing.own, hearing.needed) = (self.ask_for_list(cx, place, brief), None);
            return None;
        }
        let needed = hearing.needed.get_or_insert_with(|| {
            for witness in &mut hearing.witnesses {
                if matches!(witness.stage, Stage::Sworn(_)) {
                    witness.stage = Stage::Listing;
                }
            }
            match hearing.cover {
                Cover::Whole(_) => BTreeMap::from([(place.lot, Vec::new())]),
                Cover::Level(_) => self.sort_by_lot(log, &own.saved),
                Cover::Within(_) | Cover::Succeeded => self.may_have(log, wish, own),
            }
        });
        let (mut before, mut is_covered) = (std::mem::take(&mut hearing.witnesses), true);
        hearing.shortfalls.retain(|lot, _| needed.contains_key(lot));
        for (&lot, flows) in &*needed {
            for (holder, at) in self.witnesses_in(cx, record, lot, place, &hearing.cover)? {
                let brief = self.brief_at(at)?;
                let is_same =
                    |it: &mut Witness| (it.question.place, it.question.brief) == (at, brief);
                let known = before.extract_if(.., is_same).next();
                let mut witness = known.unwrap_or_else(|| Witness {
                    question: self.ask_for_list(cx, at, brief),
                    stage: Stage::Looking,
                });
                self.examine(cx, &mut witness, &holder, flows);
                if wish.is_of_formers && record.failure().is_some() {
                    self.follow_shortfall(cx, &mut hearing.shortfalls, &witness, flows);
                }
                is_covered &= matches!(witness.stage, Stage::Sworn(listed)
                    if self.has_right_bytes(cx, record, (&holder, listed), place, &hearing.cover));
                hearing.witnesses.push(witness);
                // Its death must take a leave back at once.
                cx.probe(holder.host);
            }
        }
        is_covered.then_some(())?;
        let others = hearing.witnesses.iter().map(|it| it.question.asked_at);
        let oldest = others.fold(hearing.own.asked_at, Nanos::min);
        if hearing.is_granted || cx.now() <= oldest + shelf_life(cx, hearing.repeats) {
            return Some(());
        }
        hearing.repeats += 1;
        (hearing.own, hearing.needed) = (self.ask_for_list(cx, place, brief), None);
        for Witness { question, stage } in &mut hearing.witnesses {
            *stage = self.begin_probing(cx, question.place);
        }
        None
    }

    fn follow_shortfall(
        &mut self,
        cx: &Context,
        shortfalls: &mut BTreeMap<HostId, Shortfall>,
        Witness { question, stage }: &Witness,
        flows: &[FlowId],
    ) {
        let (holders, lot) = (self.holders_mut(), question.place.lot);
        let found = match (stage, &question.answer, &holders.read) {
            (Stage::Looking, ..) => shortfalls.remove(&lot),
            (Stage::Lacking, Some(list), Some(read)) => Shortfall::of(flows, &list.saved, read),
            _ => None,
        };
        shortfalls.remove(&lot);
        if let Some(found) = found {
            shortfalls.insert(lot, found);
            holders.look_again(cx, lot);
        }
    }

    fn begin_probing(&mut self, cx: &mut Context, place: Place) -> Stage {
        self.probe(cx, (place.host, place.ticket), cx.now());
        Stage::Probing(cx.now())
    }

    /// Takes a witness as far as its answers allow.
    fn examine(
        &mut self,
        cx: &mut Context,
        witness: &mut Witness,
        holder: &Holder,
        flows: &[FlowId],
    ) {
        let Witness { question, stage } = witness;
        let (place @ Place { host, ticket, .. }, brief) = (question.place, question.brief);
        let age = cx.now() - question.asked_at;
        let Some(List { saved, .. }) = &question.answer else {
            return;
        };
        let listed = saved.iter().map(|it| it.count).sum();
        let has_changed = holder.heard >= question.serial && holder.saved != Some(listed);
        let has_flows = || {
            let saved = BTreeSet::from_iter(saved.iter().copied().flat_map(Run::flows));
            flows.iter().all(|it| saved.contains(it))
        };
        let next = match *stage {
            Stage::Looking | Stage::Listing if !flows.is_empty() && !has_flows() => {
                return *stage = Stage::Lacking;
            }
            Stage::Looking => {
                return *stage =
                    Stage::Reading(self.order_holder(cx, host, ticket, Order::ReadBack));
            }
            Stage::Listing => return *stage = Stage::Sworn(listed),
            Stage::Reading(serial) if holder.heard >= serial && !holder.is_reading => {
                return *stage = self.begin_probing(cx, place);
            }
            Stage::Probing(since)
                if self.is_probed((host, ticket), since) && !holder.is_reading =>
            {
                Stage::Listing
            }
            Stage::Lacking if has_changed || age >= 4 * cx.link().patience() => Stage::Looking,
            Stage::Sworn(_) if has_changed && (flows.is_empty() || holder.saved < Some(listed)) => {
                Stage::Looking
            }
            _ => return,
        };
        (*question, *stage) = (self.ask_for_list(cx, place, brief), next);
    }

    /// The holders of a lot that could speak for a place, if there are enough.
    fn witnesses_in(
        &self,
        cx: &Context,
        record: &Record,
        lot: HostId,
        going: Place,
        cover: &Cover,
    ) -> Option<Vec<(Holder, Place)>> {
        let holders = self.holders_of(cx, record, lot).into_iter();
        let mut all = Vec::from_iter(holders.map(|(it, ticket)| (it, it.place(lot, ticket))));
        all.retain(|(it, at)| {
            *at != going && it.condition == Condition::Sound && it.saved.is_some()
        });
        let named = match cover {
            Cover::Whole(hosts) => hosts,
            Cover::Level(host) | Cover::Within(host) => std::slice::from_ref(host),
            Cover::Succeeded => {
                let is_complete = record.verdict == Some(Verdict::Complete);
                let wanted = if is_complete {
                    record.wanted_copies()
                } else {
                    1
                };
                all.sort_by_key(|it| std::cmp::Reverse(it.0.saved));
                return all.get(..wanted).map(<[_]>::to_vec);
            }
        };
        all.retain(|it| named.contains(&it.0.host));
        (all.len() >= named.len().max(1)).then_some(all)
    }

    /// A list names flows, and only sums tell their versions apart.
    fn has_right_bytes(
        &self,
        cx: &Context,
        record: &Record,
        (witness, listed): (&Holder, u32),
        going: Place,
        cover: &Cover,
    ) -> bool {
        match cover {
            Cover::Whole(_) => witness.stock == Stock::Proved && Some(listed) == witness.saved,
            Cover::Level(_) => (self.bare_holders_of(cx, record, going.lot).iter())
                .any(|it| it.host == going.host && it.is_level_with(witness)),
            // Only a complete coflow's holder can have flows that it may not serve. It then gives no sum.
            Cover::Within(_) | Cover::Succeeded => {
                record.verdict != Some(Verdict::Complete)
                    || witness.stock == Stock::Proved
                    || witness.tally.is_some()
            }
        }
    }

    /// What a holder lists, or all that it has ever been given if it cannot be sure of its list.
    fn may_have(&mut self, log: &Log, wish: Wish, list: &List) -> BTreeMap<HostId, Vec<FlowId>> {
        let lot = self.holders_mut().lots.entry(wish.place.lot).or_default();
        let mut runs = match (&list.formers, wish.is_of_formers) {
            (Some(formers), true) => formers.clone(),
            (Some(_), false) => list.saved.clone(),
            (None, true) => lot.past.clone(),
            (None, false) => lot.ever(),
        };
        // No reader gets a flow of an independent batch that is not saved, and its source must stay.
        runs.retain(|it| self.batches.is_none() || log.saved_at(it.first.batch).is_some());
        self.sort_by_lot(log, &runs)
    }

    /// Whether there is nothing to give up: the host has left the cluster, or has refused the copy.
    pub(super) fn is_void(&self, cx: &Context, record: &Record, place: Place) -> bool {
        let view = self.view_at(place);
        let epoch = view.map_or(record.epoch, |it| it.copy.epoch);
        let has_left = !cx.chain().is_member(place.host) && cx.chain().epoch() >= epoch;
        has_left || view.is_some_and(|it| it.has_refused)
    }

    fn ask_for_list(&mut self, cx: &mut Context, place: Place, brief: u32) -> Question {
        Question {
            place,
            brief,
            serial: self.order_holder(cx, place.host, place.ticket, Order::TakeStock),
            asked_at: cx.now(),
            answer: None,
        }
    }
}
