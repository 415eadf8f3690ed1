//! The sources of an independent coflow's batches, once those are saved or dropped.

use std::collections::BTreeSet;

use super::{Links, Note, Phase, Sources};
use crate::control::context::Context;
use crate::control::member::source::Fingerprint;
use crate::{Digest, FlowId, Run};

impl Sources {
    /// What is mixed into the keys of a source's files. Independent batches may have other versions of one path.
    pub(super) fn salt(&self, first: FlowId) -> u64 {
        if self.are_independent {
            first.batch.into()
        } else {
            0
        }
    }

    /// A saved batch's source is opened as if its coflow were complete.
    pub(super) fn phase_of(&self, first: FlowId) -> Phase {
        match self.own.sources.get(&first).and_then(|it| it.recorded) {
            Some(_) => Phase::Complete,
            None => self.phase,
        }
    }

    /// The source's batch is saved with this sum, so it is opened again only for a receiver that asks.
    pub fn let_go(&mut self, cx: &mut Context, (net, tokens): Links, first: FlowId, sum: Digest) {
        self.stop_checking(first);
        self.forgo_sum(first);
        let unstored = self.with(first, |source| {
            source.close(cx, tokens, net);
            source.fingerprint = Some(Fingerprint { content: Some(sum) });
            (source.again, source.looked_at) = (true, None);
            source.record(sum)
        });
        if let Some(terms) = unstored.flatten() {
            self.own.notes.add(first, Note::Terms(terms.into()));
        }
    }

    /// The flows of a saved batch's source, if their terms are not known.
    pub fn without_terms(&self, first: FlowId) -> Option<Run> {
        let source = self.own.sources.get(&first).filter(|it| it.lacks_terms())?;
        let (count, stride) = (source.parts() as u32, 1);
        Some(Run {
            first,
            count,
            stride,
        })
    }

    /// Takes what a holder says of saved flows. Returns whether that has proved the terms of a source.
    pub fn hear_terms(&mut self, terms: Vec<(FlowId, Digest)>) -> bool {
        let (mut heard, mut has_proved) = (BTreeSet::new(), false);
        for (flow, term) in terms {
            if let Some((first, part)) = self.find(flow) {
                self.with(first, |source| source.hear_term(part, term));
                heard.insert(first);
            }
        }
        for first in heard {
            if let Some(Some(terms)) = self.with(first, |source| source.prove_terms()) {
                self.own.notes.add(first, Note::Terms(terms.into()));
                has_proved = true;
            }
        }
        has_proved
    }

    pub fn remove_batch(&mut self, cx: &mut Context, (net, tokens): Links, batch: u32) {
        for first in Vec::from_iter(
            self.own
                .sources
                .range(FlowId::all_of(batch))
                .map(|it| *it.0),
        ) {
            self.stop_checking(first);
            self.remove(cx, (net, tokens), first);
        }
    }

    fn stop_checking(&mut self, first: FlowId) {
        let salt = self.salt(first);
        let Some(own) = self.own.made() else { return };
        let Some(source) = own.sources.get(&first) else {
            return;
        };
        own.checking.edit(|all| all.remove(&(source.before, first)));
        own.absent.edit(|all| all.remove(&first));
        own.shared
            .forget(first, source.paths().into_iter().map(|path| path ^ salt));
        if let Some(shaken) = &mut own.shaken {
            shaken.0.retain(|&it| it != first);
        }
    }
}
