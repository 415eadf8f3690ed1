//! Keeps back the digests of files that may have writers, until the steward says whether their call was
//! still unanswered when they had been taken. If it was, the log has their sums.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use super::turnover::Turnover;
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
    /// The calls that the steward holds because they may be waiting their turn here.
    queued: BTreeMap<u32, Queued>,
    untold: Vec<(u32, DigestStage)>,
}

struct Queued {
    /// When it came, or last had a turn. Only work that was here by then can be ahead of it, so a
    /// source that hangs is not waited for just because new work keeps coming.
    turn_at: Nanos,
    review_at: Nanos,
}

#[derive(Default)]
struct Held {
    taking: BTreeSet<FlowId>,
    /// With their sums. One question serves all that are taken while the one before is out.
    taken: Vec<(FlowId, (Digest, SourceInfo))>,
    asked: Option<(u64, Found)>,
}

impl Witness {
    pub fn queue(&mut self, call: u32, now: Nanos, patience: Nanos) {
        let (turn_at, review_at) = (now, now + patience);
        self.queued.insert(call, Queued { turn_at, review_at });
    }

    /// The driver has looked at one of the call's sources.
    pub fn note_turn(&mut self, call: u32, now: Nanos) {
        self.queued.entry(call).and_modify(|it| it.turn_at = now);
    }

    /// When to call [`Self::review_queued`].
    pub fn deadline(&self) -> Option<Nanos> {
        self.queued.values().map(|it| it.review_at).min()
    }

    /// A call stays queued while it `has_unseen` sources, and the work ahead never stands still for a `patience`.
    pub fn review_queued(
        &mut self,
        turnover: &Turnover,
        (now, patience): (Nanos, Nanos),
        has_unseen: impl Fn(u32) -> bool,
    ) {
        self.queued.retain(|&call, it| {
            if now < it.review_at {
                return true;
            }
            it.review_at = turnover.latest(it.turn_at).map_or(0, |at| at + patience);
            let stays = now < it.review_at && has_unseen(call);
            let stage = if stays {
                DigestStage::Queued
            } else {
                DigestStage::Unqueued
            };
            self.untold.push((call, stage));
            stays
        });
    }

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

    /// The driver has answered for this source.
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
    pub fn take_untold(
        &mut self,
        now: Nanos,
        mut question: impl FnMut() -> u64,
    ) -> Vec<(u32, DigestStage)> {
        self.held.retain(|&call, held| {
            if held.asked.is_none() && !held.taken.is_empty() {
                let taken = held.taken.drain(..held.taken.len().min(SUMS_PER_QUESTION));
                let (sums, found) =
                    (taken.map(|(first, (sum, info))| ((first, sum), (first, info)))).unzip();
                let asked = held.asked.insert((question(), found));
                let since = asked.1.iter().filter_map(|it| it.1.suspect_since).max();
                let watched_for = since.map(|since| now.saturating_sub(since));
                (self.untold).push((call, DigestStage::Taken(asked.0, sums, watched_for)));
            }
            let is_over = held.taking.is_empty() && held.asked.is_none();
            (self.untold).extend(is_over.then_some((call, DigestStage::Done)));
            !is_over
        });
        take(&mut self.untold)
    }
}
