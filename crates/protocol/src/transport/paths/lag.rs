//! Finds the peers that keep this host waiting for reasons of their own.
//!
//! A queue before this host's link delays all peers alike, in the order that they were asked. So a peer
//! *lags* if it answers only after others have that were asked much later: it is slow, throttled or far,
//! or its own path is. What it has yet to answer must not keep the link from the others. Where it holds
//! all that they could have, nothing can pass it, so it also lags once the link has idled for it, until it
//! answers. See `journal/bugs/two-slow-senders-starve-healthy-stage.md` and `journal/noisy-hosts.md`.

use rustc_hash::FxHashMap;

use super::{MEMORY, Sizes};
use crate::transport::config::PATIENCE;
use crate::{HostId, Nanos};

/// A peer that is only a little late must stay so for this long, which is less than between two turns.
/// A queue in the core comes and goes sooner.
const LASTING: Nanos = PATIENCE / 2;
/// At most so many prompt answers end a doubt. A few follow each probe, even on a slow path.
const MOST_TO_CLEAR: u8 = 16;

struct Doubt {
    since: Nanos,
    passed_at: Nanos,
    /// Late answers less prompt ones.
    late: u8,
}

/// For grants and their data, or for offers and their answers.
#[derive(Default)]
pub(in crate::transport) struct Laggards {
    /// When the latest question that has been answered was asked, and of whom.
    latest: (Nanos, HostId),
    /// Peers that were passed, and have mostly been late since.
    doubts: FxHashMap<HostId, Doubt>,
    /// When each that lags was last passed.
    passed_at: FxHashMap<HostId, Nanos>,
    /// Those that lag only until their next answer, and since when.
    overdue: FxHashMap<HostId, Nanos>,
}

impl Laggards {
    /// A peer has answered what was asked at `asked_at`. It is late, or passed, only beyond `margin`.
    pub fn answered(
        &mut self,
        now: Nanos,
        sizes: &Sizes,
        peer: HostId,
        [asked_at, margin]: [Nanos; 2],
    ) {
        self.overdue.remove(&peer);
        if self.passed_by(peer, asked_at) > margin {
            let doubt = self.doubts.entry(peer).or_insert(Doubt {
                since: now,
                passed_at: now,
                late: 0,
            });
            doubt.passed_at = now;
            if now >= (doubt.since + LASTING).min(asked_at + sizes.least_timeout)
                || self.passed_at.contains_key(&peer)
            {
                self.passed_at.insert(peer, now);
            }
        }
        self.latest = self.latest.max((asked_at, peer));
        if let Some(doubt) = self.doubts.get_mut(&peer) {
            match (now > asked_at + margin, doubt.late) {
                (true, late) => doubt.late = MOST_TO_CLEAR.min(late + 1),
                (false, 0 | 1) => _ = self.doubts.remove(&peer),
                (false, late) => doubt.late = late - 1,
            }
        }
    }

    /// How much later than this peer another was asked that has answered.
    pub(super) fn passed_by(&self, peer: HostId, asked_at: Nanos) -> Nanos {
        self.latest.0.saturating_sub(asked_at) * u64::from(peer != self.latest.1)
    }

    /// A question from before this time has been passed, unless it has been answered.
    pub(super) fn passed_before(&self, sizes: &Sizes) -> Nanos {
        self.latest.0.saturating_sub(sizes.least_timeout)
    }

    /// The peer's answer is no longer counted on. It need not answer to lag, since each of a wide stage's
    /// senders is asked only once.
    pub fn owes(&mut self, now: Nanos, sizes: &Sizes, peer: HostId, asked_at: Nanos) {
        match self.passed_by(peer, asked_at) > sizes.least_timeout {
            true => self.passed_at.insert(peer, now),
            false => self.overdue.insert(peer, now),
        };
    }

    pub fn has(&self, peer: HostId) -> bool {
        self.passed_at.contains_key(&peer) || self.overdue.contains_key(&peer)
    }

    /// One that lags for both reasons counts twice.
    pub fn len(&self) -> usize {
        self.passed_at.len() + self.overdue.len()
    }

    pub(super) fn sweep(&mut self, now: Nanos) {
        self.doubts.retain(|_, it| now <= it.passed_at + MEMORY);
        self.passed_at.retain(|_, at| now <= *at + MEMORY);
        self.overdue.retain(|_, at| now <= *at + MEMORY);
    }
}
