//! Proves each copy on its own, where the verdict may have counted another version than a disk has.
//!
//! The verdict's sum proves a receiver's flows only all together, so one lost flow would cost all
//! their proof. A receiver therefore stores the terms of that sum before it reports it, and they can be
//! checked against it whatever else is lost. A flow that was read before the verdict has its reading.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use super::Member;
use crate::control::context::{Context, Records};
use crate::control::disk::{self, Key};
use crate::control::member::content::term;
use crate::control::member::resources::Resources;
use crate::control::record::Reading;
use crate::control::record::sums::ContentSum;
use crate::{Digest, FlowId, Nanos};

const PAGE_TERMS: usize = 4_096;

/// The terms that have changed since the page before.
pub type ProofPage = Vec<(FlowId, Digest)>;

#[derive(Default)]
pub struct Proofs {
    /// What the pages on the disk come to, and how many there are.
    stored: BTreeMap<FlowId, Digest>,
    pages: u32,
    /// The stored terms add up to the verdict's sum.
    are_sound: bool,
    /// The flows whose copies may have other terms.
    changed: BTreeSet<FlowId>,
    /// The token of the last page until it is synced, and for how long a report waits for that.
    unsynced: Option<(u64, Nanos)>,
    read: BTreeMap<FlowId, Digest>,
}

impl Member {
    /// Pages come in order.
    pub fn restore_proofs(&mut self, number: u32, page: ProofPage) {
        let proofs = self.proofs.get_or_insert_default();
        proofs.stored.extend(page);
        proofs.pages = number + 1;
    }

    fn proofs(&mut self) -> &mut Proofs {
        self.proofs.get_or_insert_with(|| {
            let changed = self.incoming.iter().map(|(&flow, _)| flow).collect();
            Box::new(Proofs {
                changed,
                ..Proofs::default()
            })
        })
    }

    /// Another copy of the flow is about to count.
    pub(super) fn note_change(&mut self, flow: FlowId) {
        if let Some(proofs) = self.proofs.as_mut().filter(|it| !it.are_sound) {
            proofs.changed.insert(flow);
        }
    }

    /// The coflow is complete. [`Member::settle`] must follow.
    pub(super) fn take_proofs(&mut self, read: Vec<Reading>) {
        if self.proofs.is_none() && self.content.revised != Some(true) && !self.has_inherited() {
            return;
        }
        let before = (self.proofs().read.len(), self.proofs().are_sound);
        self.proofs().read.extend(read);
        let Some(proofs) = &mut self.proofs else {
            return;
        };
        let add = |sum: Digest, (flow, _)| Some(sum.plus(*proofs.stored.get(flow)?));
        let sum = self.incoming.iter().try_fold(Digest::default(), add);
        proofs.are_sound = sum.is_some() && sum.map(ContentSum::Digests) == self.content.recorded;
        let has_more = (proofs.read.len(), proofs.are_sound) != before;
        if has_more {
            self.copies.make_due(Vec::from_iter(self.copies.unproven()));
        }
    }

    /// The flow's term in the verdict, if that is stored or was read.
    pub(super) fn proof(&self, flow: FlowId) -> Option<Digest> {
        let proofs = self.proofs.as_ref()?;
        let stored = proofs.stored.get(&flow).filter(|_| proofs.are_sound);
        stored.or(proofs.read.get(&flow)).copied()
    }

    /// Stores the terms that have changed: before a report that a verdict may rest on, and after
    /// the verdict once they make its sum.
    pub fn store_proofs(&mut self, cx: &mut Context, all: &mut Resources) {
        if self.proofs.is_none() && !self.content.reopened && !self.has_inherited() {
            return;
        }
        let now = cx.now();
        if (self.proofs().unsynced.take_if(|it| it.1 <= now)).is_some() {
            self.report_at = Some(now);
        }
        let sum = self.content_sum().map(ContentSum::Digests);
        let is_due = match self.is_decided() {
            true => sum.is_some() && sum == self.content.recorded,
            false => sum.is_some() && self.is_report_due(now),
        };
        let (ticket, is_decided) = (self.ticket, self.is_decided());
        let Some(proofs) = self.proofs.as_mut().filter(|it| is_due && !it.are_sound) else {
            return;
        };
        let row = |flow| {
            let term = term(flow, (*self.incoming.get(&flow)?)?)?;
            (proofs.stored.insert(flow, term) != Some(term)).then_some((flow, term))
        };
        let rows = ProofPage::from_iter(take(&mut proofs.changed).into_iter().filter_map(row));
        for page in rows.chunks(PAGE_TERMS) {
            let (key, token) = (Key::Proofs(ticket, proofs.pages), all.await_sync(ticket));
            cx.persist(key, Some(disk::encode(&page)), Some(token));
            proofs.pages += 1;
            // A disk that does not sync must not keep the coflow from its verdict.
            let until = proofs
                .unsynced
                .map_or(now + cx.link().patience(), |it| it.1);
            proofs.unsynced = (!is_decided).then_some((token, until));
        }
        proofs.are_sound = is_decided;
    }

    pub fn on_proofs_synced(&mut self, cx: &Context, token: u64) {
        let is_last = |it: &mut Proofs| it.unsynced.take_if(|it| it.0 == token).is_some();
        if self.proofs.as_deref_mut().is_some_and(is_last) && !self.lacks_flows() {
            self.report_at = Some(cx.now());
        }
    }

    pub(super) fn awaits_proofs(&self) -> bool {
        (self.proofs.as_ref()).is_some_and(|it| it.unsynced.is_some())
    }

    pub(super) fn proofs_deadline(&self) -> Option<Nanos> {
        Some(self.proofs.as_ref()?.unsynced?.1)
    }

    pub(super) fn erase_proofs(&self, cx: &mut Context) {
        let pages = self.proofs.as_ref().map_or(0, |it| it.pages);
        (0..pages).for_each(|page| cx.erase(Key::Proofs(self.ticket, page)));
    }
}
