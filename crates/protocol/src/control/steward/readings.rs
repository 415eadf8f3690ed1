//! Records the bytes that readers get before the verdict, so that the coflow completes with no others.
//!
//! Only the register outlasts every receiver. Each share lists its flows' readings, and a receiver
//! counts no copy that differs from one.

use super::Steward;
use super::calls::Hold;
use crate::Nanos;
use crate::control::context::Context;
use crate::control::record::Entry;
use crate::request::{Code, Error};

const PAGE_READINGS: usize = 65_536;
/// Writes are as far apart as this takes on the link. They then take about 1% of it.
const LINK_BYTES_PER_WRITE: u64 = 200_000;

/// The last write of readings. Those that come meanwhile share the next.
#[derive(Default)]
pub struct Recording {
    write: u32,
    pub next_at: Nanos,
}

impl Steward {
    pub(super) fn record_readings(&mut self, cx: &Context) {
        let undecided = (self.term.value.as_ref()).is_some_and(|record| record.verdict.is_none());
        let is_due =
            self.recording.write <= self.term.chosen.number && self.recording.next_at <= cx.now();
        let Some(crew) = self.crew.as_ref().filter(|_| undecided && is_due) else {
            return;
        };
        if crew.is_behind_on_reroutes(&self.term.log) {
            return;
        }
        let mut flows = Vec::new();
        self.held.edit(|all| {
            for held in all {
                let Hold::Readings(readings) = &mut held.hold else {
                    continue;
                };
                held.hold = if crew.has_briefed(held.from, readings.brief) {
                    flows.append(&mut readings.flows);
                    held.write = self.term.touch();
                    Hold::Confirm
                } else {
                    // It may not know of a reroute, or of what an earlier boot gave its readers.
                    Hold::Error(Error::new(Code::Conflict, "the host has an old share"))
                };
            }
        });
        if flows.is_empty() {
            return;
        }
        let log = &mut self.term.log;
        (flows.chunks(PAGE_READINGS))
            .for_each(|page| log.push(Entry::pack_readings(log.len(), page)));
        let tip = log.tip();
        self.change(|record| record.tip = tip);
        self.recording = Recording {
            write: self.term.latest_write(),
            next_at: cx.now() + cx.link().pace().time_of(LINK_BYTES_PER_WRITE),
        };
    }
}
