//! Has every place of a failed coflow obey the record's [choices](crate::control::steward::choices).
//!
//! A place that hears of one deletes any other version, and so lists none to a search or to the gate.

use std::collections::BTreeMap;

use super::super::Crew;
use crate::control::context::Context;
use crate::control::message::ToMember;
use crate::control::record::{Log, Record};
use crate::{Digest, FlowId, HostId, Run, Ticket};

impl Crew {
    /// See [`Gate::successor_for`](super::gate::Gate::successor_for).
    pub fn successor_for(&self, place: (HostId, Ticket), flow: FlowId) -> Option<HostId> {
        self.holders.as_ref()?.gate.successor_for(place, flow)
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
