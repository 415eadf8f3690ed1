//! A quiet source is offered at once, and its digests follow. Its call waits for them, so that whatever
//! happens to its files after the answer, there is a sum to compare them with.

use super::{Note, Sources};
use crate::control::context::Context;
use crate::io::SourceInfo;
use crate::{FlowId, Nanos, SECOND};

/// The digests of a larger source come after the answer. A write before they do fails it.
const LONGEST_HOLD: Nanos = SECOND / 2;

impl Sources {
    pub(super) fn hold_call(&mut self, cx: &Context, first: FlowId, call: u32) {
        let before = self.with(first, |source| {
            (source.call, source.holds_call) = (Some(call), true);
            source.before
        });
        let held = before.map(|before| ((before, first), cx.now() + LONGEST_HOLD));
        self.own.summing.edit(|all| all.extend(held));
    }

    pub(super) fn on_digests(&mut self, first: FlowId, info: &SourceInfo) {
        let stamps = self.with(first, |source| source.take_digests(info));
        for (flow, fingerprint) in stamps.unwrap_or_default() {
            self.own.notes.add(flow, Note::Stamp(fingerprint));
        }
    }

    pub(super) fn end_overdue_holds(&mut self, cx: &Context) {
        while let Some((&held, &until)) = self.own.summing.first_key_value()
            && until <= cx.now()
        {
            self.own.summing.edit(|all| all.remove(&held));
            self.with(held.1, |source| source.holds_call = false);
        }
    }
}
