//! Has lower priorities make way for a coflow's first messages and its last.
//!
//! Those cross queues that know no order, which is most of a short coflow's time. So each of its hosts
//! *rushes* it as it starts and as it ends: lower priorities stop, which lets the queues drain. That
//! can idle a link, so it has a budget. In between, and for a while after, they keep the queues short.
//! The senders that hold such a host's credit do the same, since their bytes are the next in its queue.
//! So do a few that wait for it, since a crawling host has credit out with very few.
//! `journal/tenants.md` has the reasons for the constants.

use crate::transport::config::Config;
use crate::transport::types::{PRIORITIES, Profile};
use crate::{MILLISECOND, Nanos, SECOND};

/// About three hops of a busy network and a sync, and at least what they take with late threads.
/// Lower priorities stop for so long, and the last rush begins so long before the last byte.
const HOPS_QUANTA: f64 = 8.0;
const LEAST_HOPS: Nanos = 6 * MILLISECOND;
/// The first message meets the queue that was there, and a job's stages follow one another. So lower
/// priorities crawl for this long after a higher one's last bytes.
const CRAWL: Nanos = SECOND;
/// They then have so many quanta of a short path's window, and at least what covers a late thread.
const CRAWL_QUANTA: f64 = 4.0;
const LEAST_CRAWL: Nanos = 2 * MILLISECOND;
/// A coflow with a larger bottleneck would gain under 5%, and idle the links as much.
const MOST_QUANTA: f64 = 400.0;
/// Beyond what its own bytes take of the two links, one priority's rushes have at most one part in so
/// many of the time, and this much at once.
const ONE_PART_IN: u64 = 5;
const MOST_AT_ONCE: Nanos = 100 * MILLISECOND;

#[derive(Clone, Copy, Default)]
struct Rush {
    ends: Nanos,
    crawl_ends: Nanos,
    /// When the rushes so far will have been paid for.
    paid_at: Nanos,
}

/// How a coflow makes way, and until when.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::transport) enum Way {
    /// It gets no credit, and hands back what it has.
    Stops(Nanos),
    /// It leaves so many bytes of the window unused.
    Crawls(Nanos, u64),
}

#[derive(Default)]
pub(super) struct Rushes {
    /// By priority, from the lowest.
    all: [Rush; 7],
    /// The highest priority that has begun one for a coflow of this host, until its senders are told.
    pub begun: Option<i8>,
}

fn index(priority: i8) -> usize {
    (priority.clamp(*PRIORITIES.start(), *PRIORITIES.end()) - PRIORITIES.start()) as usize
}

/// Whether lower priorities make way for a coflow.
pub(super) fn is_worthwhile(config: &Config, profile: &Profile) -> bool {
    (profile.size).is_none_or(|size| size.bottleneck() <= config.quanta(MOST_QUANTA))
}

impl Rushes {
    pub fn begin(&mut self, now: Nanos, config: &Config, priority: i8) {
        let is_on = |it: &Self| now < it.all[index(priority)].ends;
        let was_on = is_on(self);
        self.follow(now, config, priority);
        if is_on(self) && !was_on {
            self.begun = self.begun.max(Some(priority));
        }
    }

    /// Begins one that goes no further.
    pub fn follow(&mut self, now: Nanos, config: &Config, priority: i8) {
        let rush = &mut self.all[index(priority)];
        rush.crawl_ends = now + CRAWL;
        if rush.paid_at <= now + ONE_PART_IN * MOST_AT_ONCE {
            let hops = config.time_of(config.quanta(HOPS_QUANTA)).max(LEAST_HOPS);
            let from = rush.ends.max(now);
            rush.ends = from.max(now + hops);
            rush.paid_at = rush.paid_at.max(now) + ONE_PART_IN * (rush.ends - from);
        }
    }

    /// A link has carried `bytes` of a coflow, which has so many `left` for it.
    pub fn carried(&mut self, now: Nanos, config: &Config, priority: i8, bytes: u64, left: u64) {
        let rush = &mut self.all[index(priority)];
        rush.crawl_ends = now + CRAWL;
        if now < rush.ends {
            let refund = config.time_of(bytes).saturating_mul(ONE_PART_IN) / 2;
            rush.paid_at = rush.paid_at.saturating_sub(refund);
        }
        if left <= config.quanta(HOPS_QUANTA) {
            self.begin(now, config, priority);
        }
    }

    pub fn way(&self, now: Nanos, config: &Config, priority: i8) -> Option<Way> {
        let higher = || self.all[index(priority) + 1..].iter();
        let crawl_ends = higher().map(|rush| rush.crawl_ends).find(|&at| now < at)?;
        let ends = higher().map(|rush| rush.ends).find(|&at| now < at);
        let kept = (config.quanta(CRAWL_QUANTA)).max(config.bytes_in(LEAST_CRAWL));
        let spared = config.margins().window.saturating_sub(kept);
        Some(ends.map_or(Way::Crawls(crawl_ends, spared), Way::Stops))
    }
}
