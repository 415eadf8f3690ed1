//! Proves a flow's term by its source's sum, before a holder denies the flow for want of proof.
//!
//! Only a complete coflow has a sum for each receiver, and that is of no use while another flow of the lot is
//! lost. But a source's sum is that of the flow and its *siblings*, whose holders can say what they have. Their words
//! are only guesses, and the sum proves them all together. Any copy may be another version, so **a proof fails only
//! if no choice among all the guesses makes the sum, and no holder that may know better is unheard.**

use std::collections::{BTreeMap, BTreeSet};

use super::super::Crew;
use super::standing::answers;
use crate::control::context::Context;
use crate::control::message::ToMember;
use crate::control::record::choice::choice_that_makes;
use crate::control::record::{Log, Reading, Record};
use crate::{Digest, FlowId, HostId, Nanos, Run, Ticket};

/// It comes before the [search](super::search) for the same question.
pub struct Proof {
    question: u64,
    sought: Vec<Run>,
    claims: BTreeSet<FlowId>,
    /// The flows of each claim's source, and its sum.
    sources: Vec<(Run, Digest)>,
    heard: BTreeMap<FlowId, Vec<Digest>>,
    /// The siblings whose terms some holder knows.
    known: BTreeSet<FlowId>,
    /// The holders that have yet to speak for these siblings.
    awaited: BTreeMap<(HostId, Ticket), Vec<FlowId>>,
    ask_at: Nanos,
    until: Nanos,
}

impl Crew {
    pub fn start_proof(
        &mut self,
        cx: &Context,
        (log, record): (&Log, &Record),
        seeker: (HostId, Ticket),
        (question, sought): (u64, Vec<Run>),
        guesses: Vec<Reading>,
    ) {
        let claims = BTreeSet::from_iter(guesses.iter().map(|it| it.0));
        let sources = self.sources_with(log, record, &Vec::from_iter(claims.iter().copied()));
        let siblings = sources.iter().flat_map(|it| it.0.flows());
        let siblings = Run::cover(siblings.filter(|it| !claims.contains(it)));
        let mut awaited = BTreeMap::new();
        for (lot, flows) in self.sort_by_lot(log, &siblings) {
            for (holder, ticket) in self.holders_of(cx, record, lot) {
                awaited.insert((holder.host, ticket), flows.clone());
            }
        }
        let mut proof = Proof {
            question,
            sought,
            heard: BTreeMap::new(),
            known: BTreeSet::new(),
            claims,
            sources,
            awaited,
            ask_at: cx.now(),
            until: cx.now() + 4 * cx.link().patience(),
        };
        proof.hear(guesses);
        self.holders_mut().proofs.insert(seeker, proof);
    }

    /// Those whose sums are recorded. The flows must be in order.
    fn sources_with(&mut self, log: &Log, record: &Record, flows: &[FlowId]) -> Vec<(Run, Digest)> {
        let (sums, mut sources) = (
            BTreeMap::from_iter(record.sums.of(log, flows)),
            BTreeSet::new(),
        );
        let layouts = self.layouts.get_or_insert_default();
        for &flow in flows {
            let layout = layouts.get(log, self.shared, flow.batch);
            if let Some(row) = layout.and_then(|it| it.row_of(flow.index)) {
                let index = row.first;
                sources.insert((FlowId { index, ..flow }, row.receivers.len() as u32));
            }
        }
        let with_sum = |(first, count)| {
            let (sum, stride) = (sums.get(&first).copied().or(self.saved_sum(first))?, 1);
            Some((
                Run {
                    first,
                    count,
                    stride,
                },
                sum,
            ))
        };
        sources.into_iter().filter_map(with_sum).collect()
    }

    /// Has the holders of these flows, by lot, tell their sender the terms that it lacks.
    pub fn have_terms_told(
        &self,
        cx: &mut Context,
        record: &Record,
        sender: HostId,
        lots: BTreeMap<HostId, Vec<FlowId>>,
    ) {
        for (lot, flows) in lots {
            for (holder, ticket) in self.holders_of(cx, record, lot) {
                let order = ToMember::TellTerms(sender, Run::cover(flows.iter().copied()));
                cx.tell_member(holder.host, ticket, order);
            }
        }
    }

    pub fn on_guesses(
        &mut self,
        holder: (HostId, Ticket),
        question: u64,
        terms: Vec<Reading>,
        known: &[Run],
    ) {
        let mut proofs = self
            .holders
            .iter_mut()
            .flat_map(|it| it.proofs.values_mut());
        if let Some(proof) = proofs.find(|it| it.question == question) {
            proof.awaited.remove(&holder);
            proof.known.extend(known.iter().flat_map(|it| it.flows()));
            proof.hear(terms);
        }
    }

    pub(super) fn tend_proofs(&mut self, cx: &mut Context, log: &Log) {
        for (seeker, mut proof) in std::mem::take(&mut self.holders_mut().proofs) {
            (proof.awaited).retain(|holder, _| cx.chain().is_member(holder.0));
            if proof.until <= cx.now() || proof.awaited.keys().all(|it| !answers(cx, it.0)) {
                cx.tell_member(seeker.0, seeker.1, proof.finding(cx));
                self.start_search(cx, log, seeker, Some(proof.question), &proof.sought);
                continue;
            } else if proof.ask_at <= cx.now() {
                // A holder that must first read its flows answers only when it is asked again.
                proof.ask_at = cx.now() + cx.link().patience();
                for (&(host, ticket), flows) in proof.awaited.iter() {
                    let flows = Run::cover(flows.iter().copied());
                    cx.tell_member(host, ticket, ToMember::Guess(proof.question, flows));
                }
            }
            let holders = self.holders_mut();
            (holders.review_at).get_or_insert(cx.now() + cx.link().patience() / 2);
            holders.proofs.insert(seeker, proof);
        }
    }
}

impl Proof {
    fn hear(&mut self, guesses: Vec<Reading>) {
        for (flow, term) in guesses {
            let terms = self.heard.entry(flow).or_default();
            if !terms.contains(&term) {
                terms.push(term);
            }
        }
    }

    fn finding(&self, cx: &Context) -> ToMember {
        let (mut proved, mut unheard) = (Vec::new(), Vec::new());
        let mut owed = BTreeMap::<_, Vec<_>>::new();
        for (&(host, _), flows) in &self.awaited {
            (flows.iter()).for_each(|&it| owed.entry(it).or_default().push(host));
        }
        for &(source, sum) in &self.sources {
            let guesses = |flow| (flow, self.heard.get(&flow).cloned().unwrap_or_default());
            let unknown = source.flows().filter(|it| !self.known.contains(it));
            // Any holder can speak for a flow, and the proof needs every flow.
            let best_for = |flow| {
                owed.get(&flow)?
                    .iter()
                    .map(|&it| (cx.is_lost(it), it))
                    .min()
            };
            if let Some(terms) =
                choice_that_makes(sum, &Vec::from_iter(source.flows().map(guesses)))
            {
                proved.extend(terms.into_iter().filter(|it| self.claims.contains(&it.0)));
            } else if let Some((is_lost, host)) = unknown.filter_map(best_for).max() {
                let claims = source.flows().filter(|it| self.claims.contains(it));
                unheard.extend(claims.map(|it| (it, host, is_lost)));
            }
        }
        ToMember::Proved(proved, unheard)
    }
}
