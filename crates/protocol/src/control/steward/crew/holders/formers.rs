//! Lets a rerouted receiver delete its [former copies](crate::control::member::coflow), or leave with them.
//!
//! If a failed coflow has [chosen](super::choices) its version of a flow, the new receiver has deleted its own and takes
//! no other. The lot then gets a copy, with all that its fullest holder has and the [`Shortfall`], to be the witness.

use std::collections::{BTreeMap, BTreeSet};

use super::super::Crew;
use super::gate::{Cover, Place, Wish};
use crate::control::context::Context;
use crate::control::message::{Excuse, ToMember};
use crate::control::record::{Log, Record};
use crate::request::Verdict;
use crate::{Digest, FlowId, HostId, Run};

/// The flows of a former receiver that leaves, which a lot's fullest holder lacks.
pub struct Shortfall {
    pub flows: Vec<Run>,
    /// How many that holder has listed.
    pub listed: u32,
}

impl Shortfall {
    /// `None` unless one of them has been read.
    pub fn of(needed: &[FlowId], saved: &[Run], read: &BTreeMap<FlowId, Digest>) -> Option<Self> {
        let saved = BTreeSet::from_iter(saved.iter().copied().flat_map(Run::flows));
        let flows = Vec::from_iter(needed.iter().copied().filter(|it| !saved.contains(it)));
        (flows.iter().any(|it| read.contains_key(it))).then(|| Self {
            flows: Run::cover(flows),
            listed: saved.len() as u32,
        })
    }
}

impl Crew {
    pub(super) fn shortfall(&self, cx: &Context, lot: HostId) -> Option<(Place, &Shortfall)> {
        self.holders.as_ref()?.gate.shortfall(cx, lot)
    }

    pub(super) fn tend_formers(&mut self, cx: &mut Context, log: &Log, record: &Record) {
        let (is_complete, ticket) = (record.verdict == Some(Verdict::Complete), record.ticket);
        for host in self.holders_mut().formers.clone() {
            let Some(at) = self.find(host) else { continue };
            let (lot, member) = (host, &self.members[at]);
            let wish = Wish {
                place: Place { lot, host, ticket },
                is_of_formers: true,
                departure: member.departure.filter(|_| !is_complete),
            };
            if !member.has_former_copies {
                continue;
            } else if is_complete {
                if let Some(clearance) = self.clear(cx, (log, record), wish, Cover::Succeeded) {
                    self.members
                        .edit(at)
                        .drop_former_copies(cx, record, clearance);
                    self.stir(host);
                }
            } else if record.verdict.is_none()
                && self.batches.is_some()
                && let Some(number) = wish.departure
            {
                let held = Digest::default();
                let clearance = self.clear(cx, (log, record), wish, Cover::Succeeded);
                let excuse = clearance.map(|_| Excuse::new(number, held));
                let word = excuse.and(Some(number));
                if std::mem::replace(&mut self.members.edit(at).excused_departure, word) != word {
                    cx.tell_member(host, ticket, ToMember::Excused(excuse));
                }
            }
        }
    }
}
