//! Keeps back the digests of files that have writers, until the steward says whether their call was
//! still unanswered when they had been taken.

use std::collections::{BTreeMap, BTreeSet};

use crate::control::message::{DigestStage, Digesting};
use crate::io::SourceInfo;
use crate::{FlowId, Nanos};

/// Sources, by first flow, and what the driver found.
pub type Found = Vec<(FlowId, SourceInfo)>;

#[derive(Default)]
pub struct Witness {
    /// By position in the log, until all of a call's digests are taken. One question serves them all.
    taking: BTreeMap<u32, (BTreeSet<FlowId>, Found)>,
    asked: BTreeMap<u64, Found>,
    /// When each call may next be told that this host is still getting through its sources.
    searching: BTreeMap<u32, Nanos>,
    untold: Vec<Digesting>,
}

impl Witness {
    /// Asks for the call to wait a little longer, unless it has asked within the last `pause`.
    pub fn search_on(&mut self, call: u32, now: Nanos, pause: Nanos) {
        let due = self.searching.entry(call).or_default();
        if *due <= now {
            *due = now + pause;
            let stage = DigestStage::Searching;
            self.untold.push(Digesting { call, stage });
        }
    }

    /// The driver has been asked for a source's digests.
    pub fn begin(&mut self, call: u32, first: FlowId) {
        let (left, _) = self.taking.entry(call).or_default();
        if left.is_empty() {
            let stage = DigestStage::Begun;
            self.untold.push(Digesting { call, stage });
        }
        left.insert(first);
    }

    /// It has answered. No boot may use a `question` again.
    pub fn end(&mut self, call: u32, first: FlowId, info: Option<SourceInfo>, question: u64) {
        let Some((left, found)) = self.taking.get_mut(&call) else {
            return;
        };
        left.remove(&first);
        found.extend(info.map(|info| (first, info)));
        if left.is_empty() {
            self.asked.insert(question, std::mem::take(found));
            self.taking.remove(&call);
            let stage = DigestStage::Taken(question);
            self.untold.push(Digesting { call, stage });
        }
    }

    pub fn take_answered(&mut self, question: u64) -> Found {
        self.asked.remove(&question).unwrap_or_default()
    }

    pub fn take_untold(&mut self) -> Vec<Digesting> {
        std::mem::take(&mut self.untold)
    }
}
