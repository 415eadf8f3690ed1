//! Keeps back the digests of files that have writers, until the steward says whether their call was
//! still unanswered when they had been taken. The call then waits until their sums are on the disk.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use crate::control::message::{DigestStage, Digesting};
use crate::io::SourceInfo;
use crate::{FlowId, Nanos};

/// Sources, by first flow, and what the driver found.
pub type Found = Vec<(FlowId, SourceInfo)>;

#[derive(Default)]
pub struct Witness {
    /// By position in the log, the calls that are held for digests.
    held: BTreeMap<u32, Held>,
    /// When each call may next be told that this host is still getting through its sources.
    searching: BTreeMap<u32, Nanos>,
    untold: Vec<Digesting>,
}

#[derive(Default)]
struct Held {
    taking: BTreeSet<FlowId>,
    /// One question serves all that are taken while the one before is out.
    taken: Found,
    asked: Option<(u64, Found)>,
    /// The token of the last sum that was stored.
    unsynced: Option<u64>,
}

impl Witness {
    /// Asks for the call to wait a little longer if it `has_more` files to look at, at most once in each `pause`.
    pub fn search_on(
        &mut self,
        call: u32,
        (now, pause): (Nanos, Nanos),
        has_more: impl Fn() -> bool,
    ) {
        let due = self.searching.entry(call).or_default();
        if *due <= now {
            *due = now + pause;
            let stage = DigestStage::Searching;
            (self.untold).extend(has_more().then_some(Digesting { call, stage }));
        }
    }

    /// The driver has been asked for a source's digests.
    pub fn begin(&mut self, call: u32, first: FlowId) {
        let held = self.held.entry(call).or_insert_with(|| {
            let stage = DigestStage::Begun;
            self.untold.push(Digesting { call, stage });
            Held::default()
        });
        held.taking.insert(first);
    }

    /// It has answered.
    pub fn end(&mut self, call: u32, first: FlowId, info: Option<SourceInfo>) {
        if let Some(held) = self.held.get_mut(&call) {
            held.taking.remove(&first);
            held.taken.extend(info.map(|info| (first, info)));
        }
    }

    /// Also gives their call.
    pub fn take_answered(&mut self, question: u64) -> Option<(u32, Found)> {
        self.held
            .iter_mut()
            .find_map(|(&call, held)| Some((call, held.asked.take_if(|it| it.0 == question)?.1)))
    }

    pub fn await_sync(&mut self, call: u32, token: u64) {
        self.held.entry(call).or_default().unsynced = Some(token);
    }

    pub fn on_synced(&mut self, token: u64) {
        for held in self.held.values_mut() {
            held.unsynced.take_if(|it| *it == token);
        }
    }

    /// The first call whose sums a crash could lose.
    pub fn first_unsynced(&self) -> Option<u32> {
        let mut all = self.held.iter();
        all.find_map(|(&call, held)| held.unsynced.and(Some(call)))
    }

    /// Forgets all but the sums that are being stored, and holds their calls afresh.
    pub fn start_over(&mut self) {
        for (call, Held { unsynced, .. }) in take(self).held {
            if let Some(token) = unsynced {
                let stage = DigestStage::Begun;
                self.untold.push(Digesting { call, stage });
                self.await_sync(call, token);
            }
        }
    }

    /// No boot may use a `question` again.
    pub fn take_untold(&mut self, mut question: impl FnMut() -> u64) -> Vec<Digesting> {
        self.held.retain(|&call, held| {
            if held.asked.is_none() && !held.taken.is_empty() {
                let asked = held.asked.insert((question(), take(&mut held.taken)));
                let stage = DigestStage::Taken(asked.0);
                self.untold.push(Digesting { call, stage });
            }
            let is_over = held.taking.is_empty() && held.asked.is_none() && held.unsynced.is_none();
            let stage = DigestStage::Stored;
            (self.untold).extend(is_over.then_some(Digesting { call, stage }));
            !is_over
        });
        take(&mut self.untold)
    }
}
