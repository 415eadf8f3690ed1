//! Looks for flows in every place that may have them, before a holder [denies](crate::control::member) them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::super::Crew;
use super::super::member::MemberView;
use super::gate::{List, Place};
use super::standing::answers;
use crate::control::context::Context;
use crate::control::message::{Order, ToMember, Whereabouts};
use crate::control::record::holdings::{self, out_of_reach};
use crate::control::record::{Log, Record};
use crate::request::{Code, Error};
use crate::{FlowId, HostId, Nanos, Run, Ticket};

pub struct Search {
    /// Unless the steward has begun it, only to have the flows sent.
    question: Option<u64>,
    /// By lot, in order.
    flows: BTreeMap<HostId, Vec<FlowId>>,
    /// Each place that has been asked: the serials of its share and of that order, and its answer.
    asked: BTreeMap<Place, (u32, u32, Option<List>)>,
    until: Nanos,
}

impl Search {
    pub fn hear(&mut self, from: HostId, serial: u32, list: &List) {
        let mut asked = self.asked.iter_mut();
        if let Some((_, it)) = asked.find(|(place, it)| (place.host, it.1) == (from, serial)) {
            it.2 = Some(list.clone());
        }
    }
}

impl Crew {
    /// Every place that may have some of these flows of a lot, with those flows: its receiver and its former receivers,
    /// and all the listed copies of either. The flows must be in order.
    pub(super) fn places_of(
        &self,
        cx: &Context,
        record: &Record,
        name: HostId,
        flows: &[FlowId],
    ) -> Vec<(Place, Vec<FlowId>)> {
        let (mut places, formers) = (Vec::new(), self.holders.iter().flat_map(|it| &it.formers));
        for lot in [name]
            .into_iter()
            .chain(formers.copied().filter(|&it| it != name))
        {
            let past = self.lot(lot).map_or(&[][..], |it| &it.past);
            let past = past.iter().filter(|it| {
                flows
                    .binary_search_by_key(&it.first.batch, |it| it.batch)
                    .is_ok()
            });
            let past = past
                .flat_map(|it| it.flows())
                .filter(|it| flows.binary_search(it).is_ok());
            let own = match lot == name {
                true => flows.to_vec(),
                false => Vec::from_iter(BTreeSet::from_iter(past)),
            };
            let has_refused = self
                .batches
                .as_ref()
                .is_some_and(|it| it.refusal(lot).is_some())
                || self.member(lot).is_some_and(|it| it.has_refused);
            let holds = self.member(lot).is_some_and(|it| {
                if lot == name {
                    it.receives > 0
                } else {
                    it.has_former_copies
                }
            });
            let receiver = (holds && !has_refused).then_some((lot, record.ticket));
            let copies = self.lot(lot).into_iter().flat_map(|it| &it.copies);
            let copies = copies.filter(|it| lot == name || self.is_outdated(record, it));
            let copies = copies.map(|it| (it.copy.host, it.copy.ticket(record.ticket)));
            for (host, ticket) in receiver.into_iter().chain(copies) {
                let place = Place { lot, host, ticket };
                if !own.is_empty() && !self.is_void(cx, record, place) {
                    places.push((place, own.clone()));
                }
            }
        }
        places
    }

    /// In a failed coflow, whether a place serves what it has. A copy does once it is fed no more.
    pub(super) fn serves(&self, place: Place) -> bool {
        self.view_at(place)
            .is_none_or(|it| it.copy.is_whole || it.copy.is_retired())
    }

    /// The host that can best tell a reader about a flow of a failed coflow, and whether the reader's own has a copy that can.
    pub fn guide(
        &self,
        cx: &Context,
        record: &Record,
        (lot, flow): (HostId, FlowId),
        reader: HostId,
    ) -> (HostId, bool) {
        let places = self
            .places_of(cx, record, lot, &[flow])
            .into_iter()
            .map(|it| it.0);
        let places = Vec::from_iter(places.filter(|&it| self.serves(it)));
        let has_copy = places
            .iter()
            .any(|it| it.host == reader && it.ticket != record.ticket);
        // A former receiver that lacks the flow does not search, so readers go through those in one order.
        let is_former = |it: &Place| it.lot != lot && it.ticket == record.ticket;
        let last = places
            .iter()
            .any(|it| is_former(it) && it.host == reader)
            .then_some(reader);
        let ahead = places
            .iter()
            .filter(|it| it.host != reader && !(is_former(it) && Some(it.host) < last));
        // A receiver has at least as much as any copy of it.
        let saved = |it: Place| {
            let copy = self.view_at(it);
            copy.map_or(u32::MAX, |it| it.report.as_ref().map_or(0, |it| it.saved))
        };
        let best = ahead.min_by_key(|&&it| {
            let is_silent = !answers(cx, it.host);
            (is_silent, is_former(&it), it.lot != lot, Reverse(saved(it)))
        });
        (best.map_or(lot, |it| it.host), has_copy)
    }

    /// It takes the place of that holder's last search, unless the holder waits for that one.
    pub fn start_search(
        &mut self,
        cx: &mut Context,
        log: &Log,
        (host, ticket): (HostId, Ticket),
        question: Option<u64>,
        flows: &[Run],
    ) {
        match (&mut self.holders, question) {
            (Some(holders), _) => {
                let search = Search {
                    question,
                    flows: (self.layouts.get_or_insert_default()).sort(log, self.shared, flows),
                    asked: BTreeMap::new(),
                    until: cx.now() + 8 * cx.link().patience(),
                };
                holders
                    .searches
                    .insert((host, ticket, question.is_some()), search);
                // The proof of an earlier question would go on to a search, in the place of this one.
                if question.is_some() {
                    holders.proofs.remove(&(host, ticket));
                }
            }
            (None, Some(question)) => {
                let doubt = || (flows.to_vec(), Whereabouts::Lost(perhaps_elsewhere()));
                let found = Vec::from_iter(self.may_lack_holders.then(doubt));
                cx.tell_member(host, ticket, ToMember::Sought(question, found))
            }
            (None, None) => {}
        }
    }

    /// Before an ordinary coflow's verdict, has other places send these receivers the flows of silent senders.
    pub fn stand_in_for_senders(
        &mut self,
        cx: &mut Context,
        log: &Log,
        is_meant: impl Fn(HostId) -> bool,
    ) {
        if self.holders.is_none() || self.batches.is_some() {
            return;
        }
        let silent = self.members.iter().filter(|it| {
            let lacks_source = it.waiver.as_ref().is_some_and(|it| !it.hinders_nothing());
            it.sends > 0 && (lacks_source || !answers(cx, it.host))
        });
        let silent = Vec::from_iter(silent.map(|it| it.host));
        let lots = (!silent.is_empty())
            .then(|| self.flows_of(log, &silent))
            .flatten();
        for (lot, senders) in lots.into_iter().flatten() {
            if is_meant(lot) && self.member(lot).is_some_and(|it| !it.is_saved()) {
                let flows = Run::cover(BTreeSet::from_iter(senders.into_values().flatten()));
                self.start_search(cx, log, (lot, self.ticket()), None, &flows);
            }
        }
    }

    /// Has that done before the present event ends.
    pub fn seek_relays(&mut self, cx: &Context) {
        if let Some(holders) = &mut self.holders {
            holders.needs_relays = true;
            holders.awaits_disks_until = cx.now() + cx.config().host_timeout;
            holders.unrelayed.clear();
        }
    }

    /// Has the search repeated once a silent place that it has counted on is back or lost, and while it counts on a disk.
    pub(super) fn review_awaited(&mut self, cx: &Context, record: &Record) {
        let holders = self.holders_mut();
        holders.needs_relays |= holders
            .relays_due_at
            .take_if(|at| *at <= cx.now())
            .is_some();
        if holders.relays_due_at.is_some() {
            (holders.review_at).get_or_insert(cx.now() + cx.link().patience() / 2);
        }
        for place in std::mem::take(&mut self.holders_mut().awaited) {
            if record.verdict.is_some() {
                return;
            } else if answers(cx, place.host)
                || cx.is_lost(place.host)
                || self.is_void(cx, record, place)
            {
                self.holders_mut().needs_relays = true;
            } else {
                self.holders_mut().awaited.insert(place);
                self.holders_mut().look_again(cx, place.lot);
            }
        }
    }

    /// Whether a missing source's fault waits for a search.
    pub fn seeks_relays(&self) -> bool {
        let mut searches = self.holders.iter().flat_map(|it| it.searches.values());
        self.has_waivers && searches.any(|it| it.question.is_none())
    }

    /// Whether former receivers may yet bring a receiver those flows. One that stalls has them sought again.
    pub fn may_be_relayed_to(&self, name: HostId) -> bool {
        (self.holders.as_ref())
            .is_some_and(|it| !it.formers.is_empty() && !it.unrelayed.contains(&name))
            && self.lot(name).is_some_and(|lot| lot.cuts.is_empty())
    }

    /// A reroute may have given those flows a new sender, whose bytes the old ones must not race. The others are sought again.
    pub(super) fn stop_standing_in(&mut self, cx: &mut Context, log: &Log) {
        let (ticket, mut wanted) = (self.ticket(), BTreeMap::<_, BTreeSet<_>>::new());
        self.holders_mut().unrelayed.clear();
        for ((place, to), flows) in std::mem::take(&mut self.holders_mut().relays) {
            cx.tell_member(place.host, place.ticket, ToMember::Unsupply(ticket));
            wanted.entry(to).or_default().extend(flows);
        }
        for (to, flows) in wanted {
            let mut lots = self.sort_by_lot(log, &Run::cover(flows));
            let flows = Run::cover(lots.remove(&to).unwrap_or_default());
            self.start_search(cx, log, (to, ticket), None, &flows);
        }
    }

    pub(super) fn tend_searches(&mut self, cx: &mut Context, record: &Record) {
        let mut searches = std::mem::take(&mut self.holders_mut().searches);
        searches.retain(|&(host, ticket, _), search| {
            self.tend_search(cx, record, (host, ticket), search)
        });
        self.holders_mut().searches = searches;
    }

    /// Returns whether it goes on.
    fn tend_search(
        &mut self,
        cx: &mut Context,
        record: &Record,
        seeker: (HostId, Ticket),
        search: &mut Search,
    ) -> bool {
        let lots = search.flows.iter();
        let mut places =
            Vec::from_iter(lots.flat_map(|(&lot, flows)| self.places_of(cx, record, lot, flows)));
        // Unless it has asked, only its own list tells which flows it lacks.
        places.retain(|it| search.question.is_none() || (it.0.host, it.0.ticket) != seeker);
        // A place that has gone may have given its flows to one that has answered already.
        if search
            .asked
            .keys()
            .any(|asked| places.iter().all(|it| it.0 != *asked))
        {
            search.asked.clear();
        }
        let mut waits = false;
        for &(place, _) in places.iter() {
            if !answers(cx, place.host) {
                continue;
            } else if let Some(brief) = self.brief_at(place)
                && search.asked.get(&place).is_none_or(|it| it.0 != brief)
            {
                let serial = self.order_holder(cx, place.host, place.ticket, Order::TakeStock);
                search.asked.insert(place, (brief, serial, None));
            }
            if search.asked.get(&place).is_none_or(|it| it.2.is_none()) && cx.now() < search.until {
                self.holders_mut().look_again(cx, place.lot);
                waits = true;
            }
        }
        let mut unknown = Vec::new();
        for (&lot, flows) in &search.flows {
            if search.question.is_some() && self.may_be_listed_again(cx, record, lot) {
                let message = format!("host {lot} gave the flow up, and may have it again");
                unknown.push((flows.clone(), passing(lot, message), false));
                self.holders_mut().look_again(cx, lot);
                waits |= cx.now() < search.until;
            }
        }
        if waits {
            return true;
        }
        let (mut found, mut sent) = (Vec::new(), BTreeSet::new());
        let mut lacking = BTreeSet::from_iter(search.flows.values().flatten().copied());
        if record.failure().is_some() && self.batches.is_some() && seeker.1 != record.ticket {
            // A copy does not know of batches, and would give the coflow's failure.
            let message = "the flow's batch was saved, and its last copy is lost";
            let flows = search.flows.values().flatten().copied().collect();
            unknown.push((flows, Error::new(Code::DataLost, message), true));
        }
        if self.may_lack_holders {
            let flows = search.flows.values().flatten().copied().collect();
            unknown.push((flows, perhaps_elsewhere(), true));
        }
        for (place, mut flows) in places {
            let host = place.host;
            let Some(List {
                saved,
                formers,
                unprovable,
            }) = search.asked.get(&place).and_then(|it| it.2.as_ref())
            else {
                if !cx.is_lost(host) {
                    flows.iter().for_each(|it| _ = lacking.remove(it));
                    if search.question.is_none() && !answers(cx, host) {
                        self.holders_mut().awaited.insert(place);
                        self.holders_mut().look_again(cx, place.lot);
                    }
                }
                unknown.push((flows, out_of_reach(host), cx.is_lost(host)));
                continue;
            };
            if formers.is_none() {
                let message =
                    format!("host {host} may have the flow on a disk that it cannot read now");
                unknown.push((flows.clone(), passing(host, message), false));
                if cx.now() < self.holders_mut().awaits_disks_until {
                    flows.iter().for_each(|it| _ = lacking.remove(it));
                    if search.question.is_none() {
                        let holders = self.holders_mut();
                        (holders.relays_due_at).get_or_insert(cx.now() + cx.link().patience());
                        holders.look_again(cx, place.lot);
                    }
                }
            }
            let listed = BTreeSet::from_iter(
                saved
                    .iter()
                    .chain(formers.iter().flatten())
                    .flat_map(|it| it.flows()),
            );
            flows.retain(|it| listed.contains(it));
            // It will never send those, so their readers must not wait for it.
            let barren = BTreeSet::from_iter(unprovable.iter().flat_map(|it| it.flows()));
            let barren = Vec::from_iter(flows.extract_if(.., |it| barren.contains(it)));
            if !barren.is_empty() {
                unknown.push((barren, holdings::unprovable(host), true));
            }
            if (host, place.ticket) == seeker {
                flows.iter().for_each(|it| _ = lacking.remove(it));
            } else if let Some(is_for_good) = self
                .cut_between(cx, place, seeker.0)
                .filter(|_| record.failure().is_none())
            {
                unknown.push((flows, out_of_reach(host), is_for_good));
            } else if record.failure().is_some() && !self.serves(place) {
                unknown.push((
                    flows,
                    passing(host, format!("the flow is being moved to host {host}")),
                    false,
                ));
            } else {
                flows.retain(|&it| sent.insert(it));
                for flow in self.supply_from(cx, record, place, seeker, &flows) {
                    lacking.remove(&flow);
                }
                found.push((Run::cover(flows), Whereabouts::At(host)));
            }
        }
        if let Some(question) = search.question {
            // The last word on a flow counts, and any hope outranks `data_lost`.
            unknown.sort_by_key(|it| (!it.2, it.1.code != Code::DataLost));
            let unknown = unknown
                .into_iter()
                .map(|(flows, error, is_lost)| match is_lost {
                    true => (Run::cover(flows), Whereabouts::Lost(error)),
                    false => (Run::cover(flows), Whereabouts::Unknown(error)),
                });
            cx.tell_member(
                seeker.0,
                seeker.1,
                ToMember::Sought(question, unknown.chain(found).collect()),
            );
        } else if lacking.is_empty() {
            self.holders_mut().unrelayed.remove(&seeker.0);
        } else {
            self.holders_mut().unrelayed.insert(seeker.0);
        }
        false
    }

    /// A relieved receiver answers its share only if it has no flow. One whose disk has gone back asks to be listed.
    fn may_be_listed_again(&self, cx: &Context, record: &Record, host: HostId) -> bool {
        let owes_answer = |it: &MemberView| it.brief_serial > Some(it.heard_serial);
        record.is_relieved(host) && answers(cx, host) && self.member(host).is_some_and(owes_answer)
    }

    /// If a place cannot send to a host, whether that has lasted for the host timeout.
    fn cut_between(&self, cx: &Context, place: Place, to: HostId) -> Option<bool> {
        let mut cuts = self.lot(place.lot).into_iter().flat_map(|lot| &lot.cuts);
        let is_cut = cuts.any(|it| (it.0, it.1) == (place.host, to));
        let of_former = self
            .batches
            .as_ref()
            .and_then(|it| it.reach.cut(cx, (place.host, to)));
        of_former.or(is_cut.then_some(false))
    }
}

fn perhaps_elsewhere() -> Error {
    let message = "most of this coflow's keepers were restored or lost, so a host that its record has \
                   forgotten may have the flow. Read it again once all hosts run";
    Error::new(Code::Conflict, message)
}

fn passing(host: HostId, message: String) -> Error {
    Error::new(Code::Unavailable, message)
        .at(host)
        .retry_after(1_000)
}
