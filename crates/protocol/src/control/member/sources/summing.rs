//! Gets the sums that answers wait for: a call's, which the steward asks for, and that of `ready`.
//!
//! A source whose flows are delivered has its sum from their acknowledgements. So it is read a second time only if an
//! answer is due before that.

use super::{Links, Note, Phase, Sources};
use crate::control::context::Context;
use crate::control::member::source::Source;
use crate::io::SourceInfo;
use crate::request::Logging;
use crate::{FlowId, Nanos};

impl Sources {
    /// The steward is told the batch's sums together, once this host has them all.
    pub fn sum_batch(&mut self, cx: &mut Context, (net, tokens): Links, batch: u32) {
        let sources = self.own.sources.range(FlowId::all_of(batch));
        let due = sources.filter(|it| it.1.needs_sum() && !it.1.late);
        let firsts = Vec::from_iter(due.map(|it| *it.0));
        if !firsts.is_empty() {
            self.own.due.edit(|all| all.extend(&firsts));
            (firsts.into_iter()).for_each(|first| self.pursue_sum(cx, (net, tokens), first));
        }
    }

    /// Asks for the sums of the late sources that are in place to be logged. Answers for those that had been
    /// asked for `by` then.
    pub fn log_sums(&mut self, cx: &mut Context, (net, tokens): Links, by: Nanos) -> Logging {
        let unasked = self.own.unlogged.iter().filter(|it| it.1.is_none());
        for first in Vec::from_iter(unasked.map(|it| *it.0)) {
            (self.own.unlogged).edit(|all| all.insert(first, Some(cx.now())));
            self.pursue_sum(cx, (net, tokens), first);
        }
        let awaited = self.own.unlogged.iter().filter(|it| *it.1 <= Some(by));
        let awaited = awaited.filter_map(|it| self.own.sources.get(it.0));
        let stage = |source: &Source| match source.has_sum() {
            true => Logging::AwaitsKeepers,
            false => Logging::Reading,
        };
        awaited.map(|it| stage(it)).max().unwrap_or(Logging::Done)
    }

    /// For a source that is known to be in place.
    pub(super) fn note_if_late(&mut self, first: FlowId) {
        let source = &self.own.sources[&first];
        if source.late && source.needs_sum() && self.phase == Phase::Undecided {
            self.own
                .unlogged
                .edit(|all| _ = all.entry(first).or_default());
        }
    }

    /// Takes the next step towards a source's sum, if an answer waits for that.
    pub(super) fn pursue_sum(&mut self, cx: &mut Context, (net, tokens): Links, first: FlowId) {
        let is_readied = matches!(self.own.unlogged.get(&first), Some(Some(_)));
        if !is_readied && !self.own.due.contains(&first) {
            return;
        }
        let (source, rank) = (&self.own.sources[&first], self.rank);
        if let Some(sum) = source.content().filter(|_| is_readied) {
            // The steward answers for the sums of later openings. It is shown that this is no second version.
            (self.untold.firsts).edit(|all| source.list_narrow_sums(all));
            self.untold.reopened.edit(|all| all.push((first, sum)));
        } else if source.has_sum() || source.has_failed() {
            self.forgo_sum(first);
        } else if source.is_open() || source.is_wanted() {
            self.with(first, |source| source.ask_for_sum(cx, rank));
        } else if source.is_sheaf() {
            self.break_up(cx, (net, tokens), first);
        } else {
            // A receiver was spared its flow, and gave no digest.
            self.with(first, |source| {
                source.open(cx, tokens, net, Phase::Undecided)
            });
        }
    }

    /// No answer waits for the source's sum any longer, or it will get none.
    pub(super) fn forgo_sum(&mut self, first: FlowId) {
        let Some(own) = self.own.made() else { return };
        own.unlogged.edit(|all| all.remove(&first));
        let batch = FlowId::all_of(first.batch);
        if own.due.edit(|all| all.remove(&first)) && own.due.range(batch.clone()).next().is_none() {
            let sources = own.sources.range(batch).filter(|it| !it.1.late);
            (self.untold.firsts).edit(|all| sources.for_each(|it| it.1.list_narrow_sums(all)));
        }
    }

    pub(super) fn on_digests(
        &mut self,
        cx: &mut Context,
        links: Links,
        first: FlowId,
        info: &SourceInfo,
    ) {
        let stamps = self.with(first, |source| source.take_digests(info));
        for (flow, fingerprint) in stamps.unwrap_or_default() {
            self.own.notes.add(flow, Note::Stamp(fingerprint));
        }
        self.pursue_sum(cx, links, first);
    }
}
