//! Keeps each flow's term on two hosts once its independent batch is saved: its receiver, and its sender.
//!
//! A sender gets [the terms](super::super::source) with the acknowledgements. If it has missed one or lost its disk,
//! it asks the flows' holders for as long as it lacks any. What they say counts only if it makes the source's sum.

use std::collections::BTreeSet;

use super::Member;
use crate::control::context::Context;
use crate::control::message::{ToMember, ToSteward};
use crate::control::record::Reading;
use crate::{FlowId, HostId, Nanos, Run};

/// Each takes about 20 bytes of the sender's link.
const FLOWS_PER_QUESTION: u32 = 4_096;

/// While no answer proves a source, the pause between questions doubles up to this many host timeouts.
const LONGEST_PAUSE_TIMEOUTS: u64 = 16;

pub struct MissingTerms {
    /// By their first flows.
    sources: BTreeSet<FlowId>,
    /// Where the next question starts, so that a source whose terms are gone for good holds up no other.
    next: FlowId,
    ask_at: Nanos,
    pause: Nanos,
}

impl MissingTerms {
    pub fn deadline(&self) -> Nanos {
        self.ask_at
    }

    fn hurry(&mut self, cx: &Context) {
        self.pause = cx.link().patience();
        self.ask_at = self.ask_at.min(cx.now() + self.pause);
    }
}

impl Member {
    /// The batch of this source is saved.
    pub(super) fn note_saved_source(&mut self, cx: &Context, first: FlowId) {
        if self.sources.without_terms(first).is_some() {
            let missing = self.missing_terms.get_or_insert_with(|| {
                Box::new(MissingTerms {
                    sources: BTreeSet::new(),
                    next: first,
                    ask_at: Nanos::MAX,
                    pause: 0,
                })
            });
            missing.sources.insert(first);
            missing.hurry(cx);
        }
    }

    pub(super) fn ask_for_terms(&mut self, cx: &mut Context) {
        let Some(mut missing) = self.missing_terms.take_if(|it| it.ask_at <= cx.now()) else {
            return;
        };
        missing
            .sources
            .retain(|&it| self.sources.without_terms(it).is_some());
        let (mut runs, mut flows) = (Vec::new(), 0);
        for &first in
            (missing.sources.range(missing.next..)).chain(missing.sources.range(..missing.next))
        {
            if flows >= FLOWS_PER_QUESTION {
                missing.next = first;
                break;
            }
            runs.extend(
                self.sources
                    .without_terms(first)
                    .inspect(|it| flows += it.count),
            );
        }
        if let Some(term) = self.term().filter(|_| !runs.is_empty()) {
            cx.tell_steward(term.host, self.id, ToSteward::LacksTerms(runs));
            missing.pause =
                (2 * missing.pause).min(LONGEST_PAUSE_TIMEOUTS * cx.config().host_timeout);
            missing.ask_at = cx.now() + missing.pause;
            self.missing_terms = Some(missing);
        }
    }

    /// As a holder. It leaves out a flow that it must first read, until it is asked again.
    pub fn tell_terms(&mut self, cx: &mut Context, sender: HostId, flows: Vec<Run>) {
        let flows = Vec::from_iter(flows.into_iter().flat_map(Run::flows));
        self.read_for_terms(cx, &flows);
        let term = |flow| Some((flow, self.likeliest_term(flow)?));
        let terms = Vec::from_iter(flows.into_iter().filter_map(term));
        if !terms.is_empty() {
            cx.tell_member(sender, self.coflow_ticket(), ToMember::SavedTerms(terms));
        }
    }

    pub fn on_saved_terms(&mut self, cx: &Context, terms: Vec<Reading>) {
        if self.sources.hear_terms(terms)
            && let Some(missing) = &mut self.missing_terms
        {
            missing.hurry(cx);
        }
    }
}
