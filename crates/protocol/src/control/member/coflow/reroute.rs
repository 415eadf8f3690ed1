//! Acts on what a reroute changes: gives up flows, aims sources at other hosts, and bars former senders.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;

use super::Member;
use crate::control::context::Context;
use crate::control::member::ledger::draining;
use crate::control::member::resources::Resources;
use crate::control::member::state::Outcome;
use crate::control::message::Share;
use crate::control::shares::{self, Change, Part};
use crate::io::FlowCopy;
use crate::request::Error;
use crate::transport::Port;
use crate::{FlowId, HostId, Stamp};

/// The reroutes that a member has acted on.
#[derive(Default)]
pub struct Rerouted {
    /// The position in the log just past the last.
    upto: u32,
    /// The batches that they changed, each with the position of its last change. It has had its first parts of those,
    /// though it may have no flow left. A record that has gone back may bring earlier changes of other batches.
    batches: BTreeMap<u32, u32>,
    gave_up: bool,
    /// See [`Member::former_bytes`] and [`Member::is_revived`].
    pub former_bytes: u64,
    pub revived: BTreeSet<FlowId>,
    /// It has deleted the former copies that the gate let go, since its last share.
    pub was_cleared: bool,
    /// The flows that have had another sender, and whether their first bytes may still be that one's.
    inherited: FxHashMap<FlowId, bool>,
}

impl Member {
    pub(super) fn routed(&self) -> u32 {
        self.rerouted.as_ref().map_or(0, |rerouted| rerouted.upto)
    }

    pub fn has_given_up_flows(&self) -> bool {
        self.rerouted
            .as_ref()
            .is_some_and(|rerouted| rerouted.gave_up)
    }

    pub(super) fn set_routed(&mut self, upto: u32) {
        if let Some(rerouted) = &mut self.rerouted {
            rerouted.upto = rerouted.upto.max(upto);
        }
    }

    /// Whether it has taken this part on before.
    pub fn has(&self, part: &Part) -> bool {
        let batch = part.batch;
        let has_failed = self.failure().is_some();
        if (self.batches.as_ref()).is_some_and(|it| has_failed || it.is_dropped(batch)) {
            return true;
        }
        let changed_at = (self.rerouted.as_ref()).and_then(|it| it.batches.get(&batch));
        if let Some(change) = &part.change {
            return Some(&change.position) <= changed_at;
        }
        let known = |index| self.incoming.contains_key(&FlowId { batch, index });
        changed_at.is_some()
            // A copy's lot may have gained flows of the batch since.
            || (part.incoming().next().is_some_and(known) && (self.derived_from.is_none() || part.incoming().all(known)))
            || self.sources.has(part)
    }

    pub fn gains_flows(&self, share: &Share) -> bool {
        (share.parts.iter()).any(|part| part.flows_in() + part.flows_out() > 0 && !self.has(part))
    }

    /// Prepares a running member for a share with new reroutes. Returns why it cannot take them.
    pub(super) fn vet_reroutes(
        &mut self,
        cx: &Context,
        (all, net): (&Resources, &Port),
        share: &Share,
    ) -> Option<Error> {
        if shares::routed(&share.parts) <= self.routed() {
            return None;
        }
        let adds_flows = |part: &Part| !part.receives.is_empty() && !self.has(part);
        if self.takes_no_more(cx) && share.parts.iter().any(adds_flows) {
            return Some(draining(cx));
        }
        // The steward has dropped its fault, which the reroute may explain. If not, it is found again.
        let changes = share.parts.iter().filter(|part| !self.has(part));
        let frees_room = (changes.flat_map(|part| &part.change)).any(|it| !it.leaving.is_empty());
        if matches!(self.outcome, Outcome::Blaming(_)) || (frees_room && self.is_doomed()) {
            (self.outcome, self.fetch_at) = (Outcome::Open, Some(cx.now()));
        }
        let (had, mut demand) = (self.room.charge, self.demand(net, &share.parts));
        let charge = &mut demand.charge;
        if charge.bytes() <= had.bytes() {
            (charge.declared, charge.allowed) = (had.declared, had.allowed);
        }
        if charge.flows <= had.flows {
            (charge.flows, charge.unsaved) = (had.flows, had.unsaved);
        }
        charge.source_bytes = charge.source_bytes.max(had.source_bytes);
        all.ledger
            .admit(cx, &self.tenant, Some(had), demand)
            .err()
            .filter(|_| demand.charge != had)
    }

    /// With `send`, flows that have new targets are offered to them.
    pub(super) fn change(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        net: &mut Port,
        (batch, change): (u32, &Change),
        send: bool,
    ) {
        let rerouted = self.rerouted.get_or_insert_default();
        rerouted.batches.insert(batch, change.position);
        rerouted.gave_up |= !change.leaving.is_empty();
        let flow = |index| FlowId { batch, index };
        for &(run, to) in &change.leaving {
            (run.indexes()).for_each(|index| self.give_up(cx, all, net, flow(index), to));
        }
        let left = change.leaving.iter().map(|(run, _)| run.first);
        let unbound = BTreeSet::from_iter(left.chain(change.resized.iter().copied()));
        for entries in [&mut self.declared, &mut self.met] {
            entries
                .edit(|all| all.retain(|(of, run)| *of != batch || !unbound.contains(&run.first)));
        }
        for &(index, sender) in &change.barred {
            net.bar(self.key_of(flow(index)), Some(sender));
            (self.rerouted.get_or_insert_default().inherited).insert(flow(index), true);
            if self
                .copies
                .claim_on(flow(index))
                .is_some_and(|it| it.1 == sender)
            {
                self.copies.take_claim(flow(index));
            }
        }
        for &first in &change.closing {
            self.sources.remove(cx, (net, &mut all.tokens), flow(first));
            self.source_faults.edit(|all| all.remove(&flow(first)));
        }
        for retarget in &change.retargets {
            let flows = self.sources.retarget(net, batch, retarget);
            if send && !self.is_saved_batch(batch) {
                self.sources.resend(cx, (net, &mut all.tokens), flows);
            }
        }
    }

    /// Whether bytes that do not fit their sender's may have come from the one before. That holds once.
    pub(super) fn disinherit(&mut self, flow: FlowId) -> bool {
        let inherited = (self.rerouted.as_mut()).and_then(|it| it.inherited.get_mut(&flow));
        inherited.is_some_and(std::mem::take)
    }

    /// Whether a saved flow is withheld until its stand-in says what it has. A copy that was found
    /// on the disk may be the former sender's, though a reader has had the stand-in's. After the
    /// verdict it is unproven instead. One that fits a reading is the only one that can count.
    pub(super) fn awaits_stand_in(&self, flow: FlowId) -> bool {
        let nameless = |it: FlowCopy| it.sender.is_none() && !it.meta.stamp.is_vouched_for();
        let is_open =
            |it: FlowCopy| nameless(it) && !(self.may_be_read(flow) && self.fits_reading(flow, it));
        self.is_inherited(flow) && !self.is_decided() && self.copy_of(flow).is_some_and(is_open)
    }

    pub(super) fn is_inherited(&self, flow: FlowId) -> bool {
        (self.rerouted.as_ref()).is_some_and(|it| it.inherited.contains_key(&flow))
    }

    /// Whether such bytes may be a former sender's, whoever has sent them. A stand-in's opening is never a first
    /// one, and a holder passes its copy on as if it were. That holder may be the stand-in itself.
    pub(super) fn predates_stand_in(&self, flow: FlowId, stamp: Stamp) -> bool {
        stamp.is_first() && self.is_inherited(flow)
    }

    pub(super) fn has_inherited(&self) -> bool {
        (self.rerouted.as_ref()).is_some_and(|it| !it.inherited.is_empty())
    }

    pub(super) fn awaiting_stand_ins(&self) -> impl Iterator<Item = FlowId> {
        let inherited = self.rerouted.iter().flat_map(|it| it.inherited.keys());
        inherited
            .copied()
            .filter(|&flow| self.awaits_stand_in(flow))
    }

    /// Whether a copy may give way to other bytes from `sender`. Those of a stand-in may differ, but
    /// a reader must not get some flows from each. An earlier boot's readers have left readings.
    pub(super) fn may_supersede(
        &self,
        flow: FlowId,
        copy: FlowCopy,
        sender: Option<HostId>,
    ) -> bool {
        // Nothing of an independent batch is served before it is saved.
        let is_hidden = self.batches.is_some() && !self.may_be_read(flow);
        let is_read = !is_hidden
            && (self.content.has_readers || (self.content.restarted && self.has_readings()));
        // The stand-in may have passed a former sender's bytes on as a holder. The log keeps it to one version of its own.
        let is_formers =
            self.is_inherited(flow) || copy.sender.zip(sender).is_some_and(|it| it.0 != it.1);
        is_formers && !is_read
    }
}
