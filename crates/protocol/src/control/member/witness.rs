//! Keeps back the digests of files that may have writers, until the steward says whether their call was
//! still unanswered when they had been taken. If it was, the log has their sums.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use crate::control::message::DigestStage;
use crate::io::SourceInfo;
use crate::{Digest, FlowId, Nanos};

/// Sources, by first flow, and what the driver found.
pub type Found = Vec<(FlowId, SourceInfo)>;

const SUMS_PER_QUESTION: usize = 8_192;

#[derive(Default)]
pub struct Witness {
    /// By position in the log, the calls that are held for digests.
    held: BTreeMap<u32, Held>,
    /// When each call may next be told that this host is still getting through its sources.
    working: BTreeMap<u32, Nanos>,
    untold: Vec<(u32, DigestStage)>,
}

#[derive(Default)]
struct Held {
    taking: BTreeSet<FlowId>,
    /// With their sums. One question serves all that are taken while the one before is out.
    taken: Vec<(FlowId, (Digest, SourceInfo))>,
    asked: Option<(u64, Found)>,
}

impl Witness {
    /// Asks for the call to wait a little longer if it `has_more` to do, at most once in each `pause`.
    pub fn work_on(
        &mut self,
        call: u32,
        (now, pause): (Nanos, Nanos),
        has_more: impl Fn() -> bool,
    ) {
        let due = self.working.entry(call).or_default();
        if *due <= now {
            *due = now + pause;
            (self.untold).extend(has_more().then_some((call, DigestStage::Working)));
        }
    }

    /// The driver has been asked for a source's digests.
    pub fn begin(&mut self, call: u32, first: FlowId) {
        let held = self.held.entry(call).or_insert_with(|| {
            self.untold.push((call, DigestStage::Begun));
            Held::default()
        });
        held.taking.insert(first);
    }

    /// It has answered.
    pub fn end(&mut self, call: u32, first: FlowId, taken: Option<(Digest, SourceInfo)>) {
        if let Some(held) = self.held.get_mut(&call) {
            held.taking.remove(&first);
            held.taken.extend(taken.map(|taken| (first, taken)));
        }
    }

    pub fn take_answered(&mut self, question: u64) -> Option<Found> {
        (self.held.values_mut()).find_map(|held| Some(held.asked.take_if(|it| it.0 == question)?.1))
    }

    /// By call. No boot may use a `question` again.
    pub fn take_untold(&mut self, mut question: impl FnMut() -> u64) -> Vec<(u32, DigestStage)> {
        self.held.retain(|&call, held| {
            if held.asked.is_none() && !held.taken.is_empty() {
                let taken = held.taken.drain(..held.taken.len().min(SUMS_PER_QUESTION));
                let (sums, found) =
                    (taken.map(|(first, (sum, info))| ((first, sum), (first, info)))).unzip();
                let asked = held.asked.insert((question(), found));
                self.untold.push((call, DigestStage::Taken(asked.0, sums)));
            }
            let is_over = held.taking.is_empty() && held.asked.is_none();
            (self.untold).extend(is_over.then_some((call, DigestStage::Done)));
            !is_over
        });
        take(&mut self.untold)
    }
}
