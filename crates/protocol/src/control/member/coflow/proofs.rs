//! Proves each copy on its own, where the verdict may have counted another version than a disk has.
//!
//! The verdict's sum proves a receiver's flows only all together, so one lost flow would cost all
//! their proof. A receiver that has them all therefore stores the terms of that sum, which can be
//! checked against it whatever else is lost. A flow that was read before the verdict has its reading.

use std::collections::BTreeMap;

use super::Member;
use crate::control::context::{Context, Records};
use crate::control::disk::{self, Key};
use crate::control::member::content::term;
use crate::control::record::Reading;
use crate::control::tally::ContentSum;
use crate::io::FlowCopy;
use crate::{Digest, FlowId};

#[derive(Default)]
pub struct Proofs {
    /// What the disk had, in order of flow, until it has been checked.
    found: Vec<Digest>,
    terms: BTreeMap<FlowId, Digest>,
    is_stored: bool,
}

impl Member {
    pub fn restore_proofs(&mut self, found: Vec<Digest>) {
        self.proofs.get_or_insert_default().found = found;
    }

    /// The coflow is complete. [`Member::settle`] must follow.
    pub(super) fn take_proofs(&mut self, read: Vec<Reading>) {
        if self.proofs.is_none() && !self.may_have_had_others() {
            return;
        }
        let proofs = self.proofs.get_or_insert_default();
        let (before, found) = (proofs.terms.len(), std::mem::take(&mut proofs.found));
        proofs.terms.extend(read);
        let sum = found.iter().copied().reduce(Digest::plus);
        if sum.is_some_and(|sum| self.content.recorded == Some(ContentSum::Digests(sum))) {
            let mut flows = Vec::from_iter(self.incoming.iter().map(|(&flow, _)| flow));
            flows.sort_unstable();
            proofs.terms.extend(flows.into_iter().zip(found));
            proofs.is_stored = true;
        }
        if let Some(doubts) = self
            .content
            .doubts
            .as_mut()
            .filter(|_| proofs.terms.len() > before)
        {
            doubts.due.extend(&doubts.unproven);
        }
    }

    fn may_have_had_others(&self) -> bool {
        self.content.revised == Some(true) || self.has_inherited()
    }

    /// Whether an unproven flow's digest is all that it takes to settle it.
    pub(super) fn has_proof(&self, flow: FlowId) -> bool {
        self.proof(flow).is_some()
    }

    pub(super) fn is_proved(&self, flow: FlowId, copy: FlowCopy) -> bool {
        self.proof(flow)
            .is_some_and(|it| Some(it) == term(flow, copy))
    }

    fn proof(&self, flow: FlowId) -> Option<Digest> {
        let proofs = self
            .proofs
            .as_ref()
            .filter(|_| self.content.is_unproven(flow))?;
        proofs.terms.get(&flow).copied()
    }

    /// Stores the terms, once they make the verdict's sum.
    pub fn store_proofs(&mut self, cx: &mut Context) {
        if self.proofs.as_ref().is_none_or(|it| it.is_stored)
            || !self.admission.is_stored()
            || self.content.recorded.is_none()
            || self.content.recorded != self.content_sum().map(ContentSum::Digests)
        {
            return;
        }
        let saved = self.incoming.iter();
        let terms = BTreeMap::from_iter(saved.filter_map(|(&f, &copy)| Some((f, term(f, copy?)?))));
        let added = (self.since_ms, Vec::from_iter(terms.values()));
        cx.persist_with(
            Key::Admitted(self.ticket),
            Some(disk::encode(&self.id)),
            &added,
            None,
        );
        self.proofs.get_or_insert_default().is_stored = true;
    }
}
