//! Has every place of a failed coflow obey the record's [choices](crate::control::steward::choices).
//!
//! A place that hears of one deletes any other version, and so lists none to a search or to the gate.

use std::collections::BTreeMap;

use super::super::Crew;
use crate::control::context::Context;
use crate::control::message::ToMember;
use crate::control::record::{Log, Record};
use crate::request::{Code, Error};
use crate::{Digest, FlowId, HostId, Run, Ticket};

impl Crew {
    /// The hosts whose versions of these flows go before the place's, since it has been let go on their word.
    ///
    /// The gate forgets that at a change of steward or verdict, and when a witness is silent. The place's host does not,
    /// so with `may_stop` this fails until the gate has heard the witnesses again.
    pub fn successors(
        &mut self,
        cx: &Context,
        (log, record): (&Log, &Record),
        place @ (host, _): (HostId, Ticket),
        may_stop: bool,
        flows: Vec<FlowId>,
    ) -> Result<BTreeMap<FlowId, HostId>, Error> {
        let (mut successors, mut unheard) = (BTreeMap::new(), Vec::new());
        for flow in flows {
            let gate = self.holders.as_ref().map(|it| &it.gate);
            match gate.and_then(|it| it.successor_for(place, flow, may_stop)) {
                Some(successor) => successors.extend(successor.map(|it| (flow, it))),
                None => unheard.extend(may_stop.then_some(flow)),
            }
        }
        if unheard.is_empty() {
            return Ok(successors);
        }
        let lots = self.sort_by_lot(log, &Run::cover(unheard)).into_iter();
        let places = lots.flat_map(|(lot, flows)| self.places_of(cx, record, lot, &flows));
        let Some(other) = places.map(|it| it.0.host).find(|&it| it != host) else {
            return Ok(successors);
        };
        let message = format!(
            "host {host} has said that it may stop, and host {other} has yet to say if it has another version of \
             the flow. To read this one without its word, cancel the drain"
        );
        Err(Error::new(Code::Unavailable, message)
            .at(other)
            .retry_after(100))
    }

    /// The next write chooses this place's version of some flow.
    pub fn await_choice(&mut self, place: (HostId, Ticket)) {
        if let Some(holders) = &mut self.holders {
            holders.gate.await_choice(place);
        }
    }

    /// A place that misses this gets them with its next share.
    pub fn tell_choices(
        &mut self,
        cx: &mut Context,
        (log, record): (&Log, &Record),
        readings: BTreeMap<FlowId, Digest>,
    ) {
        let Some(holders) = &mut self.holders else {
            return;
        };
        let choosers = std::mem::take(&mut holders.gate.choosers);
        if let Some(read) = &mut holders.read {
            read.extend(&readings);
        }
        for (lot, flows) in self.sort_by_lot(log, &Run::cover(readings.keys().copied())) {
            for (place, flows) in self.places_of(cx, record, lot, &flows) {
                // A lone chooser has had its answer.
                if choosers.iter().ne([&(place.host, place.ticket)]) {
                    let own = flows.into_iter().map(|it| (it, readings[&it])).collect();
                    cx.tell_member(place.host, place.ticket, ToMember::Chosen(own, Vec::new()));
                }
            }
        }
    }
}
