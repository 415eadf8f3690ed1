//! Has lower priorities make way as a coflow starts.
//!
//! Its first messages and its last cross queues that know no order, and that is most of a short
//! coflow's time. So each of its hosts *rushes* it: lower priorities first stop, which lets the queues
//! drain, and then have too little credit to build them again. That can idle a link, so it has a budget.
//! `journal/tenants.md` has the reasons for the constants.

use crate::transport::config::Config;
use crate::transport::types::{PRIORITIES, Profile};
use crate::{MILLISECOND, Nanos};

/// About three hops of a busy network, and at least what they take with late threads. Lower
/// priorities stop for so long.
const HOPS_QUANTA: f64 = 6.0;
const LEAST_HOPS: Nanos = 6 * MILLISECOND;
/// The rush then lasts for 1.5 times the coflow's bottleneck, its syncs and the hops of its verdict.
/// The bottleneck counts up to so many quanta, since a longer coflow would gain little.
const SYNCS: Nanos = 3 * MILLISECOND;
const MOST_QUANTA: f64 = 100.0;
/// Beyond what its own bytes take of the downlink, one priority's rushes have at most one part in so
/// many of the time, and this much at once.
const ONE_PART_IN: u64 = 5;
const MOST_AT_ONCE: Nanos = 100 * MILLISECOND;

#[derive(Clone, Copy, Default)]
struct Rush {
    stop_ends: Nanos,
    ends: Nanos,
    /// When the rushes so far will have been paid for.
    paid_at: Nanos,
}

/// How a coflow makes way, and until when.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::transport) enum Way {
    /// It gets no credit, and hands back what it has.
    Stops(Nanos),
    /// It gets credit only while none is out.
    Crawls(Nanos),
}

/// By priority, from the lowest.
#[derive(Default)]
pub(super) struct Rushes([Rush; 7]);

fn index(priority: i8) -> usize {
    (priority - PRIORITIES.start()) as usize
}

impl Rushes {
    pub fn begin(&mut self, now: Nanos, config: &Config, priority: i8, profile: &Profile) {
        let rush = &mut self.0[index(priority)];
        if rush.paid_at <= now + ONE_PART_IN * MOST_AT_ONCE {
            let bottleneck = profile.size.map_or(u64::MAX, |size| size.bottleneck());
            let moves = config.time_of(bottleneck.min(config.quanta(MOST_QUANTA))) * 3 / 2;
            let hops = config.time_of(config.quanta(HOPS_QUANTA)).max(LEAST_HOPS);
            rush.stop_ends = now + hops;
            let ends = rush.ends.max(rush.stop_ends + moves + SYNCS + hops);
            rush.paid_at = rush.paid_at.max(now) + ONE_PART_IN * (ends - rush.ends.max(now));
            rush.ends = ends;
        }
    }

    /// The downlink has carried a priority's bytes for so long.
    pub fn refund(&mut self, priority: i8, time: Nanos) {
        let rush = &mut self.0[index(priority)];
        rush.paid_at = rush
            .paid_at
            .saturating_sub(time.saturating_mul(ONE_PART_IN));
    }

    pub fn way(&self, now: Nanos, priority: i8) -> Option<Way> {
        let higher = || self.0[index(priority) + 1..].iter();
        let ends = higher().map(|rush| rush.ends).find(|&at| now < at)?;
        let stop_ends = higher().map(|rush| rush.stop_ends).find(|&at| now < at);
        Some(stop_ends.map_or(Way::Crawls(ends), Way::Stops))
    }
}
