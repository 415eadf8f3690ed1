//! Before the verdict a flow is served only once the register has recorded its bytes.
//!
//! This host may have been replaced without knowing, and it may lose its memory and its disk. Either
//! way, whoever has the flow next is told what was read, and counts no other copy.
//!
//! The same holds after a failure, at every place, if some flow [may have two versions](crate::control::steward::choices).

use std::collections::{BTreeMap, BTreeSet};

use super::{Availability, Member};
use crate::control::context::turns::most_readings;
use crate::control::context::{Context, Timer};
use crate::control::member::content::term;
use crate::control::member::resources::Resources;
use crate::control::message::Readings;
use crate::control::record::Reading;
use crate::control::register::Ballot;
use crate::control::shares::routes::wrong_host;
use crate::io::FlowCopy;
use crate::request::{Code, Location, Response};
use crate::transport::Port;
use crate::{Digest, FlowId, FlowMeta, HostId, Nanos, Stamp};

#[derive(Default)]
pub struct Read {
    /// What each of these flows must be, and whether the register is known to say so.
    terms: BTreeMap<FlowId, (Digest, bool)>,
    /// Saved flows whose readers wait for the next call.
    waiting: BTreeSet<FlowId>,
    asked: Option<Readings>,
    /// The flows that a loan has asked for, until it gets them.
    borrowed: BTreeSet<FlowId>,
    /// After a failure, the copies that have been read back for their first readers.
    read_back: BTreeSet<(FlowId, u8)>,
    /// The flows whose first readers have been sent to another host.
    elsewhere: BTreeSet<FlowId>,
    /// Since when the steward has put its calls off, to hear the hosts that stay.
    put_off_at: Option<Nanos>,
}

impl Read {
    pub fn recorded(&self) -> Vec<Reading> {
        let recorded = self.terms.iter().filter(|(_, it)| it.1);
        Vec::from_iter(recorded.map(|(&flow, it)| (flow, it.0)))
    }
}

impl Member {
    /// Takes the readings that came with a share. [`Member::settle`] must follow.
    pub(super) fn take_readings(&mut self, cx: &mut Context, recorded: Vec<Reading>) {
        if let Some(read) = &mut self.read {
            read.terms.values_mut().for_each(|it| it.1 = false);
            if !read.waiting.is_empty() {
                cx.hasten_timer(Timer::Readings(self.ticket), cx.now());
            }
        }
        self.add_readings(recorded);
    }

    pub(super) fn add_readings(&mut self, recorded: Vec<Reading>) {
        let asked = self.read.iter().flat_map(|it| &it.asked);
        let asked = BTreeSet::from_iter(asked.flat_map(|it| &it.flows).map(|it| it.0));
        for (flow, term) in recorded {
            let read = self.read.get_or_insert_default();
            read.terms.insert(flow, (term, true));
            // Its readers must not wait for another call, which a record that has gone back would refuse.
            let is_awaited = read.waiting.remove(&flow) || asked.contains(&flow);
            if let Some(copy) = self
                .copy_of(flow)
                .filter(|&it| is_awaited || !self.fits_reading(flow, it))
            {
                self.copies.question(flow, copy);
            }
        }
    }

    /// The register has chosen these versions, of a coflow that has failed.
    pub fn on_chosen(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        net: &mut Port,
        readings: Vec<Reading>,
        elsewhere: Vec<(FlowId, HostId)>,
    ) {
        for (flow, host) in elsewhere {
            let read = self.read.get_or_insert_default();
            read.borrowed.remove(&flow);
            read.elsewhere.insert(flow);
            (all.readers).refuse(cx, self.key_of(flow), &wrong_host(flow, host));
        }
        for &(flow, _) in &readings {
            all.supplies.on_settled(self.key_of(flow));
        }
        self.add_readings(readings);
        self.settle(cx, all, net);
    }

    /// Whether the coflow has failed, and other places may have other versions of its flows. A saved batch has one.
    pub(super) fn is_contested(&self) -> bool {
        self.failure().is_some() && self.batches.is_none() && self.content.revised != Some(false)
    }

    /// The coflow has failed, so what this host has only asked to record binds it no more.
    pub(super) fn forget_unrecorded(&mut self) {
        if let Some(read) = &mut self.read {
            read.terms.retain(|_, it| it.1);
        }
    }

    /// Whether the register may be choosing one of its versions, so that no other will do in its place.
    pub(super) fn awaits_choice(&self) -> bool {
        let mut asked = self.read.iter().flat_map(|it| &it.asked);
        asked.any(|it| it.are_choices && !it.may_stop)
    }

    pub(super) fn is_chosen_elsewhere(&self, flow: FlowId) -> bool {
        (self.read.iter()).any(|it| it.elsewhere.contains(&flow)) && !self.may_be_read(flow)
    }

    fn reading(&self, flow: FlowId) -> Option<(Digest, bool)> {
        let read = self.read.as_ref().filter(|_| !self.is_complete())?;
        read.terms.get(&flow).copied()
    }

    pub(super) fn has_readings(&self) -> bool {
        self.read.as_ref().is_some_and(|it| !it.terms.is_empty())
    }

    pub(super) fn was_read(&self, flow: FlowId) -> bool {
        self.reading(flow).is_some()
    }

    pub(super) fn fits_reading(&self, flow: FlowId, copy: FlowCopy) -> bool {
        (self.reading(flow)).is_none_or(|(read, _)| term(flow, copy) == Some(read))
    }

    pub fn may_be_read(&self, flow: FlowId) -> bool {
        match &self.batches {
            Some(batches) => self.is_complete() || batches.is_saved(flow.batch),
            None if self.is_decided() && !self.is_contested() => true,
            None => self.reading(flow).is_some_and(|(_, recorded)| recorded),
        }
    }

    /// Whether it is a receiver of an ordinary coflow that has no verdict.
    pub fn goes_by_readings(&self) -> bool {
        self.batches.is_none() && self.derived_from.is_none() && !self.is_decided()
    }

    /// Such a receiver takes a loan for a reader, and so does any place of a contested flow.
    pub(super) fn availability_as_read(&mut self, cx: &mut Context, flow: FlowId) -> Availability {
        self.content.has_readers = true;
        let Some(Location {
            key,
            length,
            digest: Some(digest),
            ..
        }) = self.located(flow)
        else {
            if self.awaits_stand_in(flow) {
                self.fetch_at.get_or_insert(cx.now());
                cx.set_timer(Timer::Member(self.ticket), self.deadline(cx));
            }
            return Availability::Later;
        };
        let (is_recorded, read) = (self.may_be_read(flow), self.read.get_or_insert_default());
        if is_recorded {
            read.borrowed.remove(&flow);
            let stamp = Stamp::Proven(digest);
            return Availability::Now(key, FlowMeta { length, stamp });
        }
        read.borrowed.insert(flow);
        self.queue_reading(cx, flow);
        Availability::Later
    }

    /// A saved flow has readers. Those of one moment share a call.
    pub(super) fn want_recorded(&mut self, cx: &mut Context, all: &mut Resources, flow: FlowId) {
        if self.batches.is_some() {
            // The saving of its batch records it, unless a failure has come first.
            if let Some(error) = self.failure() {
                all.readers.refuse(cx, self.key_of(flow), error);
            }
            return;
        }
        self.queue_reading(cx, flow);
    }

    fn queue_reading(&mut self, cx: &mut Context, flow: FlowId) {
        // To choose a damaged copy would bar the sound ones. Its readers come here again once it has been read.
        if let Some(copy) = self.copy_of(flow).filter(|_| self.is_contested()) {
            if (self.read.get_or_insert_default().read_back).insert((flow, copy.number)) {
                self.reread(cx, flow, copy);
            }
            if self.copies.is_being_read(flow, copy) {
                return;
            }
        }
        self.read.get_or_insert_default().waiting.insert(flow);
        cx.hasten_timer(Timer::Readings(self.ticket), cx.now());
    }

    /// The flows whose readers wait for the register, to be looked at again once there is a verdict.
    pub(super) fn take_unrecorded(&mut self) -> BTreeSet<FlowId> {
        let Some(read) = &mut self.read else {
            return BTreeSet::new();
        };
        let mut flows = std::mem::take(&mut read.waiting);
        flows.extend(read.asked.iter().flat_map(|it| &it.flows).map(|it| it.0));
        flows
    }

    /// What to ask the steward to record, unless a call is under way.
    pub fn start_readings(&mut self, cx: &Context, all: &Resources) -> Option<Readings> {
        let brief = self.brief()?;
        let read = self.read.as_mut().filter(|read| read.asked.is_none())?;
        let mut waiting = std::mem::take(&mut read.waiting);
        let is_wanted = |&flow: &FlowId| {
            let is_borrowed = self
                .read
                .as_ref()
                .is_some_and(|it| it.borrowed.contains(&flow));
            self.located(flow).is_some() && (is_borrowed || all.readers.wait_for(self.key_of(flow)))
        };
        // A flow with no digest yet comes here again once it has been read for one.
        let reading = |flow| Some((flow, term(flow, self.copy_of(flow)?)?));
        let firsts = std::iter::from_fn(|| waiting.pop_first());
        let flows = firsts.filter(is_wanted).filter_map(reading);
        let flows = Vec::from_iter(flows.take(most_readings(cx.link().pace())));
        let is_open = !self.is_decided();
        let read = self.read.as_mut().filter(|_| !flows.is_empty())?;
        read.waiting = waiting;
        if is_open {
            (read.terms).extend(flows.iter().map(|&(flow, term)| (flow, (term, false))));
        }
        read.asked = Some(Readings {
            ticket: self.ticket,
            brief,
            flows,
            are_choices: !is_open,
            may_stop: cx.may_stop,
        });
        let asked = read.asked.clone();
        // The steward must not go by an earlier sum once these bytes have been read.
        self.report_sum(cx);
        asked
    }

    fn brief(&self) -> Option<(Ballot, u32)> {
        Some((self.term()?, self.brief_serial))
    }

    fn ask_again_for(&mut self, cx: &mut Context, asked: &Readings) {
        for &(flow, _) in &asked.flows {
            if !self.may_be_read(flow) {
                self.queue_reading(cx, flow);
            }
        }
    }

    pub fn end_readings(&mut self, cx: &mut Context, all: &mut Resources, response: Response) {
        let Some(asked) = self.read.as_mut().and_then(|read| read.asked.take()) else {
            return;
        };
        let (mut next_at, put_off_at) =
            (cx.now(), &mut self.read.get_or_insert_default().put_off_at);
        let since = put_off_at.take().unwrap_or(cx.now());
        let is_put_off = asked.may_stop
            && cx.now() < since + 2 * cx.link().patience()
            && matches!(&response, Response::Error(it) if it.code == Code::Unavailable);
        *put_off_at = is_put_off.then_some(since);
        match response {
            _ if self.is_decided() && !self.is_contested() => {}
            _ if is_put_off => {
                next_at += cx.link().patience() / 10;
                self.ask_again_for(cx, &asked);
            }
            // The steward has said what it chose, unless it took them before the failure.
            Response::Status(_) if self.is_contested() => self.ask_again_for(cx, &asked),
            Response::Status(status) if status.verdict.is_none() => {
                for (flow, term) in asked.flows {
                    let terms = &mut self.read.get_or_insert_default().terms;
                    terms.entry(flow).and_modify(|it| it.1 |= it.0 == term);
                    self.serve(cx, all, flow);
                }
            }
            Response::Error(error) if !matches!(error.code, Code::Conflict | Code::WrongHost) => {
                // Those that did not fit the call would fare no better.
                let rest = std::mem::take(&mut self.read.get_or_insert_default().waiting);
                for flow in asked.flows.iter().map(|it| it.0).chain(rest) {
                    all.readers.refuse(cx, self.key_of(flow), &error);
                }
            }
            // This host has missed a share or the verdict, which may have come since.
            _ => {
                if self.brief() == Some(asked.brief) {
                    next_at += cx.link().patience() / 10;
                    self.tie.seek(next_at);
                }
                self.ask_again_for(cx, &asked);
            }
        }
        if self
            .read
            .as_ref()
            .is_some_and(|read| !read.waiting.is_empty())
        {
            cx.set_timer(Timer::Readings(self.ticket), next_at);
        }
    }
}
