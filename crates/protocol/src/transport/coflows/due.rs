//! Keeps the downlink's window for short coflows whose bytes are due, and not yet on offer.
//!
//! Ranks order only the flows that are on offer. On hosts that are short of CPU, a giant takes all the credit
//! that a short coflow leaves, and with it the cores that would have opened, offered and sent that one's flows.
//! So what is due counts against a giant's credit and its unsynced bytes.
//! The giant keeps enough to fill the link while hosts
//! answer promptly, and so slows down only as far as they do. `journal/due-bytes.md` has the measurements.

use std::collections::VecDeque;

use super::Coflows;
use crate::transport::config::Policy;
use crate::transport::queue::Slot;
use crate::transport::side::Side;
use crate::{MILLISECOND, Nanos};

/// Late threads cost a coflow with a longer bottleneck little, and room that is kept for it can idle the link.
const LONGEST: Nanos = 50 * MILLISECOND;
/// A coflow's bytes count for at most so many times their time on this link, and for so long on top, and only
/// while some have come within that grace. So one whose senders are late or dead costs others little.
const SPANS: u64 = 3;
const GRACE: Nanos = 20 * MILLISECOND;
/// They count against coflows whose bottleneck is at least so many times as large.
const RATIO: u64 = 8;
/// Only the latest coflows count, which bounds the work for a grant.
const MOST_COFLOWS: usize = 32;

#[derive(Clone, Copy)]
struct Claim {
    slot: Slot,
    bytes: u64,
    since: Nanos,
    until: Nanos,
}

/// The latest first.
#[derive(Default)]
pub(super) struct Due(VecDeque<Claim>);

impl Due {
    pub fn remove(&mut self, slot: Slot) {
        self.0.retain(|it| it.slot != slot);
    }
}

impl Coflows {
    /// For a coflow that has just declared so many more `bytes` for this downlink.
    pub fn expect(&mut self, now: Nanos, slot: Slot, bytes: u64) {
        let size = self.all[slot].progress.profile().size;
        let most = self.config.bytes_in(LONGEST);
        let is_short = size.is_some_and(|size| size.bottleneck().max(bytes) <= most);
        if bytes == 0 || !is_short || self.config.policy != Policy::FifoTiers {
            return;
        }
        let Due(mut claims) = std::mem::take(&mut self.due);
        claims.retain(|it| self.stands(now, it));
        claims.truncate(MOST_COFLOWS - 1);
        let until = now + GRACE + SPANS * self.config.time_of(bytes);
        claims.push_front(Claim {
            slot,
            bytes,
            since: now,
            until,
        });
        self.due = Due(claims);
    }

    /// The bytes that a coflow leaves room for, and when that changes unless they are saved first.
    pub fn due_before(&self, now: Nanos, slot: Slot) -> Option<(u64, Nanos)> {
        let counts = |it: &&Claim| {
            self.stands(now, it)
                && self.downlink.rank_of(it.slot) < self.downlink.rank_of(slot)
                && self.bottleneck(it.slot) <= self.bottleneck(slot) / RATIO
        };
        let claims = self.due.0.iter().filter(counts);
        (claims.map(|it| (it.bytes, self.ends_at(it)))).reduce(|a, b| (a.0 + b.0, a.1.min(b.1)))
    }

    fn ends_at(&self, claim: &Claim) -> Nanos {
        let quiet_since = claim.since.max(self.downlink.last_served(claim.slot));
        claim.until.min(quiet_since + GRACE)
    }

    fn stands(&self, now: Nanos, claim: &Claim) -> bool {
        now < self.ends_at(claim) && {
            let coflow = &self.all[claim.slot];
            coflow.progress.is_unfinished(Side::Receives) || !coflow.incoming.is_empty()
        }
    }

    fn bottleneck(&self, slot: Slot) -> u64 {
        let progress = &self.all[slot].progress;
        progress.view().extent(progress.profile()).bytes()
    }
}
