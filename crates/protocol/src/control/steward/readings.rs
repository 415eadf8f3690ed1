//! Records the bytes that readers get before the verdict, so that the coflow completes with no others.
//!
//! Only the register outlasts every receiver. Each share lists its flows' readings, and a receiver
//! counts no copy that differs from one.

use super::Steward;
use super::calls::{Held, Hold};
use crate::Nanos;
use crate::control::context::{Context, Stewardship};
use crate::control::record::Entry;
use crate::request::{Code, Error};

const PAGE_READINGS: usize = 65_536;
/// About what a write to six keepers takes of the steward's link, and each reading in it.
const WRITE_BYTES: u64 = 1_500;
const READING_BYTES: u64 = 120;

/// The last write of readings. Those that come meanwhile share the next.
#[derive(Default)]
pub struct Recording {
    write: u32,
    /// The next one's turn among those of this host's coflows.
    pub next_at: Option<Nanos>,
}

impl Steward {
    pub(super) fn record_readings(&mut self, cx: &mut Context) {
        let undecided = (self.term.value.as_ref()).is_some_and(|record| record.verdict.is_none());
        let is_wanted = undecided && self.held.iter().any(Held::has_readings);
        let Some(crew) = self.crew.as_ref().filter(|_| is_wanted) else {
            return self.recording.next_at = None;
        };
        if self.recording.write > self.term.chosen.number
            || *self.recording.next_at.get_or_insert(cx.readings_paid_at()) > cx.now()
            || crew.is_behind_on_reroutes(&self.term.log)
        {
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
        cx.charge_readings(WRITE_BYTES + READING_BYTES * flows.len() as u64);
        let (write, next_at) = (self.term.latest_write(), None);
        self.recording = Recording { write, next_at };
    }
}
