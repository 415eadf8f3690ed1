//! Reads sources again whose [files are shared](crate::control::member::shared_files) with later ones.

use super::{Links, Sources};
use crate::FlowId;
use crate::control::context::Context;
use crate::control::member::source::{Source, Tokens};
use crate::control::message::Debt;
use crate::io::FileState;
use crate::transport::Port;

impl Sources {
    pub(super) fn note_files(
        &mut self,
        cx: &mut Context,
        tokens: &mut Tokens,
        first: FlowId,
        mut files: Vec<FileState>,
        is_free: bool,
    ) {
        for file in &mut files {
            file.path ^= self.salt(first);
        }
        let own = &mut *self.own;
        if let Some(source) = own.sources.get_mut(&first) {
            let look = source.look(tokens, &files, is_free);
            let files = (files.into_iter().enumerate()).map(|(nth, it)| (it, source.start_in(nth)));
            own.shared.note(cx, &look, files);
        }
    }

    pub fn seal(&mut self, cx: &mut Context, (net, tokens): Links) {
        self.is_sealed = true;
        if self.own.made().is_some() {
            self.check_shared_if_due(cx, (net, tokens));
        }
    }

    /// Starts a round of checks after a lull, or once no further source can cause another.
    pub(super) fn check_shared_if_due(&mut self, cx: &mut Context, (net, tokens): Links) {
        let is_last = self.is_sealed && self.has_opened_all();
        if is_last {
            self.own.shared.close();
        }
        if (self.own.shared.deadline()).is_some_and(|at| at <= cx.now() || is_last) {
            let own = &mut *self.own;
            for first in own.shared.start_round(|it| own.sources.get(&it)?.looked_at) {
                self.close_if_delivered(cx, (net, tokens), first);
            }
        }
    }

    /// A check that a source awaits starts once its flows are delivered, when its sum is known.
    pub(super) fn close_if_delivered(
        &mut self,
        cx: &mut Context,
        (net, tokens): Links,
        first: FlowId,
    ) {
        let is_done = |source: &Source| !source.is_wanted() && !source.is_opening();
        if self.own.sources.get(&first).is_some_and(|it| is_done(it)) {
            if self.own.sheaves.contains(&first) && self.own.shared.is_due(first) {
                return self.break_up(cx, (net, tokens), first);
            }
            let due = self.own.shared.take_due(first);
            self.with(first, |source| {
                source.close(cx, tokens, net);
                due.inspect(|&may_grow| source.verify(cx, tokens, net, may_grow));
            });
            self.pursue_sum(cx, (net, tokens), first);
        }
    }

    /// For a whole share, once it is taken on.
    pub fn review_debt(&mut self, is_listed: bool) {
        if let Some(own) = self.own.made() {
            own.shared.review(is_listed);
        }
    }

    pub fn take_debt(&mut self, is_sound: bool) -> Option<Debt> {
        let has_opened_all =
            is_sound && self.own.shared.may_be_paid() && self.has_opened_all_shared();
        self.own.made()?.shared.take_word(has_opened_all)
    }

    /// A late source that has no part in the debt must not hold up the batches beside it.
    fn has_opened_all_shared(&self) -> bool {
        let flows_apart = |first: &FlowId| {
            let source = &self.own.sources[first];
            let is_own = |path| {
                !self
                    .own
                    .shared
                    .may_be_owed(path ^ self.salt(*first), *first)
            };
            (source.fingerprint.is_none() && source.paths().into_iter().all(is_own))
                .then(|| source.parts() as u32)
        };
        self.is_vouched_for()
            || (self.are_independent
                && self.own.checking.is_empty()
                && self.own.absent.iter().map(flows_apart).sum::<Option<u32>>()
                    == Some(self.own.flows - self.opened()))
    }

    pub fn on_debt_noted(&mut self, cx: &Context, net: &mut Port, question: u64) {
        if let Some(own) = self.own.made() {
            own.shared.on_noted(question);
            self.offer_opened(cx, net);
        }
    }
}
