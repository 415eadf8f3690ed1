//! A coflow's rank. Every host computes it from the same carried fields and merged progress.

use super::progress::{Level, View};
use super::{Config, Policy, Profile};
use crate::{MICROSECOND, MILLISECOND, Nanos};

/// Under `fifo-lm`, a coflow is heavy once it has moved this much of one link.
const HEAVY: Nanos = 10 * MILLISECOND;

/// Under `fifo-tiers`, a second of bottleneck counts as arriving this many seconds later.
const LATENESS: f64 = 128.0;

/// A wide coflow delays more others than a narrow one with the same bottleneck. At 0 only the
/// bottleneck counts, and at 1 only the total bytes.
const WIDTH_EXPONENT: f64 = 0.4;

/// The bottleneck falls more slowly than the share of the work that is left, because the hosts
/// that lag decide it.
const FALL_EXPONENT: f64 = 0.7;

/// A projection can fall short, and an open coflow can grow. So one of unknown size is taken to have
/// at least this fraction of what it has moved still to go.
const LEAST_LEFT_DIVISOR: u64 = 16;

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

pub(super) fn rank(config: &Config, profile: &Profile, view: View) -> Rank {
    let mut rank = Rank {
        time: profile.ticket.micros,
        heavy: false,
    };
    match config.policy {
        Policy::Fair => {}
        Policy::FifoLm => rank.heavy = config.time_of(view.projected.bytes()) > HEAVY,
        Policy::FifoTiers => {
            let left = match profile.size {
                Some(size) => sized_left(size.bottleneck(), view),
                None => unsized_left(view).saturating_add(config.bytes_in(LEAST_GUESS)),
            };
            let width = profile.width().unwrap_or(view.width());
            let weight = LATENESS * width.powf(WIDTH_EXPONENT);
            let delay = (config.time_of(Level::of(left).bytes()) as f64 * weight) as Nanos;
            rank.time = rank.time.saturating_add(delay / MICROSECOND);
        }
    }
    rank
}

fn by_marks(whole: u64, view: View) -> u64 {
    (whole as f64 * view.marks.share_left().powf(FALL_EXPONENT)) as u64
}

fn sized_left(estimate: u64, view: View) -> u64 {
    let whole = match view.projected > Level::of(estimate) {
        true => view.projected.bytes(),
        false => estimate,
    };
    // Understating a size gains nothing for long. The margin spares an honest estimate.
    if view.moved > Level::of(whole.saturating_add(whole / 4)) {
        return view.moved.bytes();
    }
    if let Some(bound) = view.bound {
        return bound.bytes();
    }
    // The marks know only the batches so far, but no link has moved more than the busiest.
    by_marks(whole, view).max(whole.saturating_sub(view.moved.bytes()))
}

/// A projection from uneven flows is too high, since it is the most that any host makes of a small
/// sample. So it falls with the marks alone, and not by the bytes moved.
fn unsized_left(view: View) -> u64 {
    let least = view.moved.bytes() / LEAST_LEFT_DIVISOR;
    by_marks(view.projected.bytes(), view).max(least)
}
