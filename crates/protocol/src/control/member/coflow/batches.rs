//! This host's part in each batch of an independent coflow. It tells the steward when it has a batch's
//! flows or cannot get them, and acts on the [fate](crate::control::record::fates) that is chosen.
//!
//! Before the coflow is complete, a flow is served only once its batch is saved.

use std::collections::{BTreeMap, BTreeSet};

use super::repair::{code_of_loss, refetch_interval};
use super::room::RETRY;
use super::{Availability, Member};
use crate::control::context::{Context, Flows};
use crate::control::member::content::term;
use crate::control::member::reserves::Reserves;
use crate::control::member::resources::Resources;
use crate::control::message::{Shortage, ToSteward};
use crate::control::record::fates::{BatchWord, Dropped, Fates};
use crate::control::shares::{Part, Receives};
use crate::io::Output;
use crate::request::{Code, Error};
use crate::transport::{Offered, Port};
use crate::{Digest, FlowId, FlowKey, FlowMeta, MILLISECOND, Nanos, Run, Stamp};

#[derive(Default)]
pub struct Batches {
    all: BTreeMap<u32, Batch>,
    /// Those of which the steward may have yet to hear something.
    stirred: BTreeSet<u32>,
    /// The saved ones that lack flows here, and when to ask for those.
    wanting: BTreeSet<u32>,
    pub repair_at: Option<Nanos>,
    pub has_dropped: bool,
    /// See [`Fates::owed`].
    pub owed: BTreeSet<u32>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum State {
    #[default]
    Moving,
    Saved,
    Dropped,
}

/// The last word to the steward, since the last share or fate.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Told {
    #[default]
    Nothing,
    /// With the sum of the terms.
    Whole(Digest),
    Fault,
    Inherited,
    Unknown,
}

#[derive(Default)]
struct Batch {
    state: State,
    receives: Vec<Receives>,
    /// How many of those flows are not saved here.
    lacking: u32,
    /// A reroute has given it some of them.
    is_heir: bool,
    /// A reroute has taken others.
    is_former: bool,
    /// What it counts for in the coflow's charge.
    flows: u64,
    source_bytes: u64,
    declared_bytes: u64,
    offered_bytes: u64,
    /// Flows that it lacks may have taken room, or wait for it.
    is_on_offer: bool,
    fault: Option<Box<Error>>,
    /// It is saved and has no room, but a disk that is away may have its flows. So the steward hears of no loss.
    awaits_disk: bool,
    told: Told,
}

impl Batch {
    /// Whether its offers have come without its part.
    fn is_unknown(&self) -> bool {
        self.state == State::Moving && self.flows == 0 && self.offered_bytes > 0
    }

    fn is_lost(&self) -> bool {
        self.state == State::Saved && self.fault.is_some()
    }

    fn incoming(&self, batch: u32) -> impl Iterator<Item = FlowId> {
        Receives::woven(&self.receives).map(move |(_, index)| FlowId { batch, index })
    }
}

impl Batches {
    fn edit(&mut self, number: u32) -> &mut Batch {
        self.stirred.insert(number);
        self.all.entry(number).or_default()
    }

    pub fn stir(&mut self, number: u32) {
        self.stirred.insert(number);
    }

    pub fn is_saved(&self, number: u32) -> bool {
        self.all
            .get(&number)
            .is_some_and(|it| it.state == State::Saved)
    }

    pub fn is_dropped(&self, number: u32) -> bool {
        self.all
            .get(&number)
            .is_some_and(|it| it.state == State::Dropped)
    }

    /// Whether it has been a receiver of a saved batch that an heir lacks.
    pub fn is_owing(&self) -> bool {
        (self.owed.iter()).any(|number| self.all.get(number).is_some_and(|it| it.is_former))
    }

    pub fn has_handed_on(&self) -> bool {
        self.all
            .values()
            .any(|it| it.is_former && it.state == State::Saved)
    }

    /// Whether it has a part in a batch with no fate.
    pub fn is_moving(&self) -> bool {
        self.all
            .values()
            .any(|it| it.state == State::Moving && it.flows > 0)
    }

    /// The part adds and frees so much [memory](Part::footprint).
    pub fn take_on(&mut self, part: &Part, (added, freed): (u64, u64)) {
        let batch = self.edit(part.batch);
        batch.receives.extend(&part.receives);
        batch.lacking += part.flows_in() as u32;
        batch.flows += part.flows_in() + part.flows_out();
        batch.source_bytes = batch.source_bytes + added - freed;
        batch.declared_bytes = batch.declared_bytes.saturating_add(part.reserve);
        if let Some(change) = &part.change {
            batch.is_heir |= !part.receives.is_empty();
            batch.is_former |= !change.leaving.is_empty();
            batch.flows -= change.flows_in() + change.flows_out;
            let left = BTreeSet::from_iter(change.leaving.iter().map(|it| it.0.first));
            let resized = BTreeSet::from_iter(&change.resized);
            batch.receives.retain_mut(|run| {
                run.bytes.take_if(|_| resized.contains(&run.first));
                !left.contains(&run.first)
            });
        }
    }

    /// A flow has come to be missing here, or has ceased to be.
    pub fn count(&mut self, flow: FlowId, was_missing: bool, is_missing: bool) {
        let batch = self.edit(flow.batch);
        batch.lacking = batch.lacking + u32::from(is_missing) - u32::from(was_missing);
    }

    pub fn note_offer(&mut self, Offered { flow, bytes, .. }: Offered) {
        let batch = self.all.entry(flow.batch).or_default();
        batch.offered_bytes = batch.offered_bytes.saturating_add_signed(bytes);
        batch.is_on_offer |= bytes > 0;
        self.stirred
            .extend(batch.is_unknown().then_some(flow.batch));
    }

    pub fn fail(&mut self, number: u32, cause: Error) {
        let batch = self.edit(number);
        if std::mem::take(&mut batch.awaits_disk) || batch.fault.is_none() {
            batch.fault = Some(Box::new(cause));
        }
    }

    /// Those that have no fate yet, and the saved ones that a reroute has yet to bring here.
    pub fn newcomers(&self) -> Vec<u32> {
        let is_new = |it: &Batch| {
            (it.state == State::Moving && it.flows > 0) || (it.is_heir && it.lacking > 0)
        };
        Vec::from_iter(self.all.iter().filter(|it| is_new(it.1)).map(|it| *it.0))
    }

    /// Why this host does not fetch a saved batch, while its drain lasts.
    pub fn refusal(&self, cx: &Context, number: u32) -> Option<&Error> {
        let fault = self.all.get(&number)?.fault.as_deref();
        fault.filter(|it| it.code == Code::Draining && cx.is_draining())
    }

    /// How many flows it lacks for that reason.
    pub fn refused_flows(&self, cx: &Context) -> usize {
        let refused = self
            .wanting
            .iter()
            .filter(|&&it| self.refusal(cx, it).is_some());
        refused.map(|it| self.all[it].lacking as usize).sum()
    }

    /// Fails the unfinished batch that needs the most room, since the others may fit without it. That stays the same
    /// one until it is dropped or has made way. A saved one comes last, unless it would not fit even alone.
    /// Given `reserves` that stand, the bytes that those do not cover count first.
    pub fn fail_largest(
        &mut self,
        (cause, doubt): (Error, Option<Error>),
        reserves: Option<&Reserves>,
        fits_alone: impl Fn(u64) -> bool,
    ) -> Option<u32> {
        let takes_room = |it: &Batch| {
            let has_made_way = it.is_lost() && !it.is_on_offer;
            (it.lacking > 0 && !has_made_way) || it.is_unknown()
        };
        let need = |number, it: &Batch| {
            let uncovered = reserves
                .map(|all| u128::from(it.offered_bytes).saturating_sub(all.used_by(number)));
            let bytes = it.declared_bytes.max(it.offered_bytes);
            (
                it.state == State::Moving || !fits_alone(bytes),
                uncovered,
                bytes,
            )
        };
        let unfinished = self.all.iter().filter(|it| takes_room(it.1));
        let (&number, batch) = unfinished.max_by_key(|it| need(*it.0, it.1))?;
        let may_wait = batch.state == State::Saved && (batch.awaits_disk || !batch.is_lost());
        let doubt = doubt.filter(|_| may_wait);
        let awaits_disk = doubt.is_some();
        self.fail(number, doubt.unwrap_or(cause));
        let batch = self.edit(number);
        (batch.is_on_offer, batch.awaits_disk) = (true, awaits_disk);
        Some(number)
    }

    /// For a whole share. Its steward has heard nothing yet.
    pub fn start_again(&mut self) {
        self.wanting.clear();
        for (&number, batch) in &mut self.all {
            batch.told = Told::Nothing;
            self.stirred.insert(number);
        }
    }

    /// A reader waits for a flow.
    pub fn hurry(&mut self, by: Nanos) {
        self.repair_at = self.repair_at.map(|at| at.min(by));
    }
}

impl Member {
    pub fn is_saved_batch(&self, number: u32) -> bool {
        self.batches.as_ref().is_some_and(|it| it.is_saved(number))
    }

    pub fn is_independent_and_open(&self) -> bool {
        self.batches.is_some() && !self.is_decided()
    }

    /// Takes fates that are chosen. With a share, this comes before its parts are taken on, and
    /// [`Self::follow_fates`] after.
    pub(super) fn hear_fates(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        net: &mut Port,
        fates: &Fates,
    ) {
        let batches = self.batches.get_or_insert_default();
        for &number in &fates.saved {
            batches.owed.remove(&number);
            let batch = batches.edit(number);
            if batch.state == State::Moving {
                (batch.state, batch.fault, batch.told) = (State::Saved, None, Told::Nothing);
            }
        }
        batches.owed.extend(&fates.owed);
        for dropped in &fates.dropped {
            self.drop_batch(cx, all, net, dropped);
        }
    }

    /// [`Member::settle`] must follow.
    pub(super) fn follow_fates(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        net: &mut Port,
        fates: Fates,
    ) {
        for (first, sum) in fates.sums {
            self.sources.let_go(cx, (net, &mut all.tokens), first, sum);
            self.note_saved_source(cx, first);
            self.source_faults.edit(|all| all.remove(&first));
        }
        self.add_readings(fates.read);
        if fates.routed > 0 {
            self.rerouted.get_or_insert_default();
            self.set_routed(fates.routed);
        }
        for number in fates.saved {
            for flow in all.readers.flows_in(self.ticket, number) {
                self.serve(cx, all, flow);
            }
        }
        if !fates.dropped.is_empty() {
            self.report_at = Some(cx.now());
        }
    }

    fn drop_batch(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        net: &mut Port,
        dropped: &Dropped,
    ) {
        let batches = self.batches.get_or_insert_default();
        let gone = Batch {
            state: State::Dropped,
            ..Batch::default()
        };
        let batch = std::mem::replace(batches.edit(dropped.batch), gone);
        if batch.state == State::Dropped {
            return;
        }
        batches.has_dropped = true;
        self.sources
            .remove_batch(cx, (net, &mut all.tokens), dropped.batch);
        self.source_faults
            .edit(|all| all.retain(|first, _| first.batch != dropped.batch));
        for flow in dropped.flows.iter().copied().flat_map(Run::flows) {
            self.delete(cx, net, flow);
            if all.supplies.on_unwanted(cx, self.key_of(flow)) {
                net.cancel(self.key_of(flow));
            }
            all.readers.refuse(cx, self.key_of(flow), &dropped.cause);
        }
        if batch.fault.is_some() && batch.offered_bytes > 0 {
            self.room.clear_at = cx.now() + RETRY;
        }
        self.room.reserves.remove(dropped.batch);
        let mut charge = self.room.charge;
        charge.flows -= batch.flows;
        charge.source_bytes -= batch.source_bytes;
        self.set_charge(all, charge);
    }

    /// The coflow has failed. The whole flows of those batches stay on the disk until its release, and count for nothing.
    pub(super) fn stop_unsaved_batches(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        net: &mut Port,
        failure: &Error,
    ) {
        let batches = self.batches.get_or_insert_default();
        batches.has_dropped = true;
        let unsaved = batches.all.iter().filter(|it| it.1.state == State::Moving);
        let flows = Vec::from_iter(
            unsaved
                .clone()
                .flat_map(|(&number, it)| it.incoming(number)),
        );
        for (&number, _) in unsaved {
            self.sources
                .remove_batch(cx, (net, &mut all.tokens), number);
        }
        for flow in flows {
            self.count(flow, None);
            self.copies.forget_all(flow);
            self.incoming.remove(&flow);
            all.readers.refuse(cx, self.key_of(flow), failure);
            net.bar(self.key_of(flow), None);
            net.abandon(self.key_of(flow));
        }
        self.room.reserves.give_up();
        self.sources.complete(cx, (net, &mut all.tokens));
    }

    /// Whether it fetches a saved batch's lost flows as such.
    pub(super) fn repairs(&self, batch: u32) -> bool {
        self.is_saved_batch(batch) && !self.is_complete()
    }

    /// Deletes every copy of a flow, and takes no more of it.
    fn delete(&mut self, cx: &mut Context, net: &mut Port, flow: FlowId) {
        let key = self.key_of(flow);
        let saved = self.count(flow, None).or_else(|| net.take_saved(key));
        self.incoming.remove(&flow);
        let mut numbers = BTreeSet::from_iter(saved.map(|it| it.number).into_iter().chain([0]));
        for other in self.copies.others(flow) {
            numbers.extend(other.next.into_iter().chain([other.copy.number]));
        }
        self.copies.forget_all(flow);
        net.bar(key, None);
        net.forget(key);
        for number in numbers {
            cx.output(Output::DiscardFlow(key.with_copy(number)));
        }
    }

    /// Tells the steward what has changed. This goes before any report, and before the word that a debt is paid.
    pub fn tell_batches(&mut self, cx: &mut Context) {
        let (Some(term), Some(batches)) = (self.term(), &mut self.batches) else {
            return;
        };
        let mut stirred = std::mem::take(&mut batches.stirred);
        if self.is_complete() {
            stirred.clear();
        }
        let words = stirred
            .into_iter()
            .filter_map(|number| Some((number, self.next_word(cx, number)?)));
        let words = Vec::from_iter(words);
        if !words.is_empty() && !self.is_decided() {
            let message = ToSteward::Batches(self.ticket, (term, self.brief_serial), words);
            cx.tell_steward(term.host, self.id, message);
        }
    }

    fn next_word(&mut self, cx: &Context, number: u32) -> Option<BatchWord> {
        let terms = self.terms_of(cx, number);
        let is_whole = self.whole(number).is_some();
        let batches = self.batches.as_mut()?;
        let batch = batches.all.get_mut(&number)?;
        if batch.state != State::Saved || batch.lacking == 0 {
            batches.wanting.remove(&number);
            batch.fault.take_if(|_| batch.state != State::Moving);
        } else if batches.wanting.insert(number) {
            batches.repair_at = Some(cx.now());
        }
        let fault = batch.fault.as_deref().filter(|_| !batch.awaits_disk);
        let outcome = fault.cloned().map(Err).or(terms);
        let (told, word) = match outcome {
            Some(Err(cause)) if batch.state == State::Saved => {
                (Told::Fault, BatchWord::Lost(cause))
            }
            Some(Err(cause)) => (Told::Fault, BatchWord::Fault(cause)),
            Some(Ok(terms)) => {
                let sum = terms
                    .iter()
                    .fold(Digest::default(), |sum, it| sum.plus(it.1));
                (Told::Whole(sum), BatchWord::Whole(terms))
            }
            None if is_whole && batch.is_heir && batch.state == State::Saved => {
                (Told::Inherited, BatchWord::Inherited)
            }
            None if batch.is_unknown() => (Told::Unknown, BatchWord::Unknown),
            None => (Told::Nothing, BatchWord::TakenBack),
        };
        (std::mem::replace(&mut batch.told, told) != told).then_some(word)
    }

    /// The batch, if this host has all its flows and doubts none.
    fn whole(&self, number: u32) -> Option<&Batch> {
        let batch = self.batches.as_ref()?.all.get(&number)?;
        (batch.lacking == 0 && !batch.receives.is_empty() && !self.copies.any_unjudged_in(number))
            .then_some(batch)
    }

    /// The terms of a moving batch's flows, once it is whole.
    fn terms_of(&self, cx: &Context, number: u32) -> Option<Result<Vec<(FlowId, Digest)>, Error>> {
        let batch = self.whole(number).filter(|it| it.state == State::Moving)?;
        let terms = batch
            .incoming(number)
            .map(|flow| Some((flow, term(flow, self.copy_of(flow)?)?)));
        let terms = terms.collect::<Option<_>>()?;
        Some(
            self.check_sizes(cx, number, &batch.receives)
                .map(|()| terms),
        )
    }

    /// Asks for the flows of saved batches that this host lacks, when it is time.
    pub(super) fn repair_batches(&mut self, cx: &mut Context, all: &mut Resources, net: &Port) {
        let repairs = !self.is_complete();
        let Some(batches) = &mut self.batches else {
            return;
        };
        if batches.repair_at.take_if(|at| *at <= cx.now()).is_none()
            || !repairs
            || batches.wanting.is_empty()
        {
            return;
        } else if net.reopens() {
            // Until the transport has dropped a flow, it would tell the sender that it is saved.
            return batches.repair_at = Some(cx.now() + MILLISECOND);
        }
        let wanting = || {
            batches
                .wanting
                .iter()
                .map(|number| (*number, &batches.all[number]))
        };
        let flows = Vec::from_iter(wanting().flat_map(|(number, batch)| batch.incoming(number)));
        // A silent host or an unreadable source may be back at any time, and a seal must not find the old loss.
        let is_lasting = |it: &Batch| {
            it.fault
                .as_ref()
                .is_some_and(|it| it.code != Code::HostLost)
        };
        let is_hopeless = wanting().all(|it| is_lasting(it.1)) && !all.readers.any_of(self.ticket);
        let pause = if is_hopeless {
            cx.config().host_timeout
        } else {
            refetch_interval(cx)
        };
        batches.repair_at = Some(cx.now() + pause);
        self.fetch_unsaved(cx, flows);
        let Some(doubt) = self.doubt(cx) else { return };
        for flow in all.readers.flows(self.ticket) {
            let batch = self.batches.as_ref().and_then(|it| it.all.get(&flow.batch));
            if batch.is_some_and(|it| it.is_lost() && it.awaits_disk)
                && self.copy_of(flow).is_none()
            {
                all.readers.refuse(cx, self.key_of(flow), &doubt);
            }
        }
    }

    /// Another host is sent only what a reader would be served.
    pub(super) fn availability_in_batch(&mut self, cx: &mut Context, flow: FlowId) -> Availability {
        if !self.is_saved_batch(flow.batch) {
            return Availability::Later;
        } else if !self.incoming.contains_key(&flow) {
            return self.availability_of_former(cx, flow);
        }
        let Some(copy) = self.copy_of(flow) else {
            // Any other answer is found afresh for each borrower.
            let fault = self
                .batches
                .as_ref()
                .and_then(|it| it.all[&flow.batch].fault.as_deref());
            return Availability::Lacking(
                fault
                    .filter(|it| {
                        !matches!(it.code, Code::DataLost | Code::HostLost) && !self.is_decided()
                    })
                    .cloned()
                    .map_or(Shortage::Passing, Shortage::Lasting),
            );
        };
        match (self.located(flow), copy.digest()) {
            (Some(location), Some(digest)) => Availability::Now(
                location.key,
                FlowMeta {
                    length: location.length,
                    stamp: Stamp::Proven(digest),
                },
            ),
            (_, None) => {
                self.reread(cx, flow, copy);
                Availability::Later
            }
            (None, _) => Availability::Later,
        }
    }

    /// Reads its flows of those of these batches that it has inherited, and then says afresh that it has them.
    pub(super) fn read_back(&mut self, cx: &mut Context, numbers: &[u32]) {
        for &number in numbers {
            let Some(batches) = &mut self.batches else {
                return;
            };
            let batch = batches.edit(number);
            if !batch.is_heir {
                continue;
            } else if batch.told == Told::Inherited {
                batch.told = Told::Nothing;
            }
            for flow in Vec::from_iter(batch.incoming(number)) {
                if let Some(copy) = self.copy_of(flow) {
                    self.on_damage(cx, self.key_of(flow).with_copy(copy.number));
                }
            }
        }
    }

    pub(super) fn refuse_batches(&mut self, numbers: Vec<u32>, cause: &Error) {
        let Some(batches) = &mut self.batches else {
            return;
        };
        for number in numbers {
            batches.fail(number, cause.clone());
            self.room.reserves.remove(number);
        }
    }

    /// A lost batch is never dropped, so it gives up the room of the flows that it lacks until they are next asked for.
    /// Returns whether there was such a batch.
    pub(super) fn make_way(&mut self, cx: &Context, net: &mut Port) -> bool {
        let (ticket, mut any) = (self.ticket, false);
        let is_in_doubt = self.doubt(cx).is_some();
        let Some(batches) = &mut self.batches else {
            return false;
        };
        for &number in &batches.wanting {
            if let Some(batch) = batches
                .all
                .get_mut(&number)
                .filter(|it| it.is_lost() && it.is_on_offer)
            {
                if batch.awaits_disk && !is_in_doubt {
                    // The disk is back or given up, so the batch is judged afresh.
                    batch.fault = None;
                    self.room.waiting_since = cx.now();
                    continue;
                }
                (batch.is_on_offer, any) = (false, true);
                batch
                    .incoming(number)
                    .for_each(|flow| net.abandon(FlowKey { ticket, flow }));
            }
        }
        batches.has_dropped |= any;
        any
    }

    /// Refuses the readers of the saved batches' flows that this host lacks, and has no room for.
    pub(super) fn refuse_roomless(&self, cx: &mut Context, all: &mut Resources, cause: &Error) {
        for flow in all.readers.flows(self.ticket) {
            let batch = self.batches.as_ref().and_then(|it| it.all.get(&flow.batch));
            if let Some(batch) = batch.filter(|it| it.is_lost() && self.copy_of(flow).is_none()) {
                let doubt = batch.fault.as_deref().filter(|_| batch.awaits_disk);
                all.readers
                    .refuse(cx, self.key_of(flow), doubt.unwrap_or(cause));
            }
        }
    }

    /// The sender cannot send a flow of a saved batch again.
    pub(super) fn on_saved_flow_lost(&mut self, cx: &mut Context, flow: FlowId, cause: &Error) {
        if self.incoming.get(&flow) != Some(&None) {
            return;
        }
        let (FlowId { batch, index }, host) = (flow, cx.host());
        let message = format!(
            "host {host} lacks flow {index} of batch {batch}, which was saved, and {cause}"
        );
        let error = Error {
            host: cause.host,
            ..Error::new(code_of_loss(cx, cause), message)
        };
        match self.copies.aside(flow) {
            Some(aside) => self.read_or_refuse(cx, flow, aside.copy, Some(error)),
            None => self.deny(flow, error),
        }
    }
}
