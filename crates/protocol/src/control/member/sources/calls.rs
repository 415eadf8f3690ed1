//! Holds a call while the digests of its sources that have writers are taken.

use std::collections::BTreeSet;

use super::{Links, Sources};
use crate::control::context::Context;
use crate::control::member::source::Phase;
use crate::control::member::witness::Found;
use crate::control::message::{DigestStage, Finding};
use crate::control::shares::Part;
use crate::{FlowId, Nanos};

impl Sources {
    /// Holds the call of a source that is `done`, if another of its sources has yet to be looked at.
    pub(super) fn work_on(&mut self, call: u32, done: (u32, FlowId), times: (Nanos, Nanos)) {
        let own = &mut *self.own;
        let has_more = || {
            let others = own
                .checking
                .range((done.0, FlowId { batch: 0, index: 0 })..);
            (others.take_while(|it| it.0 == done.0))
                .any(|it| *it != done && own.sources[&it.1].is_unseen_for(call))
        };
        (own.witness.get_or_insert_default()).work_on(call, times, has_more);
    }

    /// Has the digests of a source with a writer taken, if its call may still be unanswered.
    pub(super) fn race(&mut self, cx: &mut Context, (net, tokens): Links, first: FlowId) {
        let phase = self.phase;
        let call = self.with(first, |source| {
            source.call.take_if(|_| phase == Phase::Complete);
            match source.call {
                Some(_) => source.allow_writers(cx, tokens, net),
                None => source.ask_afresh(cx, tokens, net, phase),
            }
            source.call
        });
        if let Some(call) = call.flatten() {
            self.own.witness.get_or_insert_default().begin(call, first);
        }
    }

    pub fn take_digesting(&mut self, cx: &mut Context) -> Vec<(u32, DigestStage)> {
        let Some(own) = self.own.made() else {
            return Vec::new();
        };
        let untold = own
            .witness
            .as_mut()
            .map(|witness| witness.take_untold(cx.now(), || cx.rng().u64(..)));
        (own.witness).take_if(|_| own.checking.is_empty());
        untold.unwrap_or_default()
    }

    /// Returns the openings that now count. The others start again. Those that were late then wait for the
    /// writers that they saw.
    pub fn on_witnessed(
        &mut self,
        cx: &mut Context,
        (net, tokens): Links,
        question: u64,
        finding: Finding,
    ) -> Option<Found> {
        let mut found = self.own.made()?.witness.as_mut()?.take_answered(question)?;
        found.retain(|&(first, _)| {
            let raced = self.with(first, |source| {
                let raced = source.races();
                match finding {
                    Finding::Unwatched => source.history.was_unwatched = true,
                    Finding::InTime | Finding::Late => source.call = None,
                }
                raced
            });
            let (stands, in_time) = (raced.flatten().is_some(), finding == Finding::InTime);
            if stands && !in_time {
                self.race(cx, (net, tokens), first);
            }
            stands && in_time
        });
        Some(found)
    }

    /// For a whole share, before it is taken on. Questions or their answers may have been lost, and only
    /// the calls that it names are still unanswered.
    pub fn review_calls(&mut self, cx: &mut Context, (net, tokens): Links, parts: &[Part]) {
        let Some(own) = self.own.made() else { return };
        own.witness = None;
        let calls = BTreeSet::from_iter(parts.iter().filter_map(|part| part.call));
        for &call in &calls {
            (own.witness.get_or_insert_default()).queue(call, cx.now(), cx.link().patience());
        }
        let leaving = BTreeSet::from_iter(parts.iter().flat_map(|part| {
            let (batch, changes) = (part.batch, part.change.iter());
            changes.flat_map(move |it| it.closing.iter().map(move |&index| FlowId { batch, index }))
        }));
        // An earlier share may have waited through a jump of the steward's clock.
        for part in parts {
            for feed in part.sends.iter().flat_map(|it| &it.feeds) {
                let (batch, index) = (part.batch, feed.first);
                let source = own.sources.get_mut(&FlowId { batch, index });
                if let Some((source, date)) = source.filter(|it| it.call.is_some()).zip(part.date) {
                    source.history.called_at = Some(cx.called_at(date));
                    source.history.awaited_until =
                        cx.awaited_until(date).filter(|_| source.is_opening());
                }
            }
        }
        let mut racing = Vec::new();
        for (&first, source) in &mut own.sources {
            racing.extend(source.races().map(|_| first));
            // An earlier term has found its digests in time, and its answer was lost.
            if let Some(&sum) = own
                .expected
                .get(&first)
                .filter(|_| source.races().is_some())
            {
                (source.expected, source.again, source.call) = (Some(sum), true, None);
            }
            (source.call).take_if(|call| !calls.contains(call) || leaving.contains(&first));
        }
        (racing.into_iter()).for_each(|first| self.race(cx, (net, tokens), first));
    }
}
