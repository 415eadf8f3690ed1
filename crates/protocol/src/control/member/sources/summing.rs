//! A quiet source is offered at once, and its digests follow. Its call waits for them, so that whatever
//! happens to its files after the answer, there is a sum to compare them with. If that is too soon for the files'
//! times to show a later write, the call also waits for the log to have the sums.

use std::collections::VecDeque;

use super::{Note, Sources};
use crate::control::context::Context;
use crate::control::shares::date::LEAST_DATED_CALL;
use crate::io::SourceInfo;
use crate::{FlowId, Nanos, SECOND};

/// The digests of a larger source come after the answer. A write before they do fails it.
const LONGEST_HOLD: Nanos = SECOND / 2;
/// Summing fewer takes a few milliseconds.
const MANY_BYTES: u64 = 16 << 20;

/// A call whose sums the steward must hear, if its sources are checked `until` then.
pub(super) struct YoungCall {
    /// The length of the log that came before it.
    before: u32,
    batch: u32,
    until: Nanos,
}

impl Sources {
    pub(super) fn note_young_call(&mut self, cx: &Context, before: u32, batch: u32) {
        let until = cx.now() + LEAST_DATED_CALL;
        (self.own.young_calls).edit(|all| {
            all.push_back(YoungCall {
                before,
                batch,
                until,
            })
        });
    }

    /// Lists the sums that must precede the next report, which is of a log of length `upto`.
    pub fn list_sums_of_calls(&mut self, cx: &Context, upto: u32) {
        let checked = self.checked(upto);
        let Some(own) = self.own.made() else { return };
        while own
            .young_calls
            .front()
            .is_some_and(|it| it.before < checked)
            && let Some(call) = own.young_calls.edit(VecDeque::pop_front)
        {
            if cx.now() < call.until {
                let sources = own.sources.range(FlowId::all_of(call.batch));
                (self.untold.firsts).edit(|all| sources.for_each(|it| it.1.list_narrow_sums(all)));
            }
        }
    }

    pub(super) fn hold_call(&mut self, cx: &Context, first: FlowId, call: u32) {
        let before = self.with(first, |source| {
            (source.call, source.holds_call) = (Some(call), true);
            source.before
        });
        let own = &mut *self.own;
        if own.summed_bytes < MANY_BYTES {
            own.summed_bytes += own.sources[&first].bytes().min(MANY_BYTES);
            self.untold.is_summing_much |= own.summed_bytes >= MANY_BYTES;
        }
        let held = before.map(|before| ((before, first), cx.now() + LONGEST_HOLD));
        self.own.summing.edit(|all| all.extend(held));
    }

    pub(super) fn on_digests(&mut self, first: FlowId, info: &SourceInfo) {
        let stamps = self.with(first, |source| source.take_digests(info));
        for (flow, fingerprint) in stamps.unwrap_or_default() {
            self.own.notes.add(flow, Note::Stamp(fingerprint));
        }
        // No date says anything of a late source, so only its sum shows a later write.
        if let Some(source) = self.own.sources.get(&first).filter(|it| it.late) {
            (self.untold.firsts).edit(|all| source.list_narrow_sums(all));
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
