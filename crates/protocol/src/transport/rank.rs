//! A coflow's rank. Every host computes it from the same carried fields and merged progress.

use super::progress::{Level, Progress};
use super::{Config, Policy, Profile};
use crate::{MICROSECOND, MILLISECOND, Nanos};

/// Under `fifo-lm`, a coflow is heavy once it has moved this much of one link.
const HEAVY: Nanos = 10 * MILLISECOND;

/// Under `fifo-tiers`, a second of bottleneck counts as arriving this many seconds later.
const LATENESS: f64 = 128.0;

/// A wide coflow delays more others than a narrow one with the same bottleneck. At 0 only the
/// bottleneck counts, and at 1 only the total bytes.
const WIDTH_EXPONENT: f64 = 0.4;

/// A projection can fall short, so a coflow is taken to have at least this fraction of what it has
/// moved still to go.
const LEAST_LEFT_DIVISOR: u32 = 8;

/// A coflow of unknown size starts as if it had this much bottleneck.
const LEAST_GUESS: Nanos = MILLISECOND;

/// A coflow's standing on every link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Rank {
    /// Microseconds on the tickets' clock. The lowest goes first.
    pub time: u64,
    /// Under `fifo-lm`, a heavy coflow lets the next in line share its links.
    pub heavy: bool,
}

/// The part of the rank that is fixed at admission: how much each second of bottleneck counts.
pub(super) fn weight(profile: &Profile) -> f64 {
    let width = match profile.size {
        Some(size) => size.total as f64 / size.most_sent.max(size.most_received).max(1) as f64,
        None => profile.senders.min(profile.receivers).into(),
    };
    LATENESS * width.max(1.0).powf(WIDTH_EXPONENT)
}

pub(super) fn rank(config: &Config, profile: &Profile, weight: f64, progress: &Progress) -> Rank {
    let mut rank = Rank {
        time: profile.ticket.micros,
        heavy: false,
    };
    match config.policy {
        Policy::Fair => {}
        Policy::FifoLm => rank.heavy = config.time_of(progress.projected().bytes()) > HEAVY,
        Policy::FifoTiers => {
            let left = progress.bottleneck_left();
            let bytes = left.map_or_else(|| guess_left(config, progress), Level::bytes);
            let delay = (config.time_of(bytes) as f64 * weight) as Nanos;
            rank.time = rank.time.saturating_add(delay / MICROSECOND);
        }
    }
    rank
}

/// The remaining bottleneck of a coflow whose size is unknown. With no pilots the projection is
/// just what has moved, and the guess is that as much again is to come.
fn guess_left(config: &Config, progress: &Progress) -> u64 {
    let moved = progress.bottleneck_moved().bytes();
    let least = moved / u64::from(progress.stride().min(LEAST_LEFT_DIVISOR));
    progress
        .projected()
        .bytes()
        .saturating_sub(moved)
        .max(least)
        + config.bytes_in(LEAST_GUESS)
}
