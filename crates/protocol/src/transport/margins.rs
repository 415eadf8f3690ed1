//! How far ahead of the link each end works. Each margin trades an idle link against a queue.

use crate::{MICROSECOND, Nanos};

/// All in quanta, unless they are times.
pub(super) struct Margins {
    /// The window on a short path. It covers late threads and a short wait at the senders.
    pub window: u64,
    /// How far grants may run ahead of the link.
    pub grant_lead: f64,
    /// Grants are paced this much below the link's rate. That leaves room for messages, and lets a
    /// queue that has formed drain.
    pub pace_slack: f64,
    /// A flow is offered while less than this is in sight ahead of it.
    pub offer_below: f64,
    /// Credit that would wait behind more of other flows is handed back. Less makes for more
    /// messages, and more strands a receiver's window.
    pub hold: u64,
    /// The least wait for an answer, which may stand in two queues and at a busy sender.
    pub timeout: u64,
    /// How far a sender may run ahead of its link, to cover a late timer: a burst, within these.
    pub send_lead: (Nanos, Nanos),
}

impl Margins {
    /// Where late threads are what idles a link.
    pub const FAST: Self = Self {
        window: 8,
        grant_lead: 1.0,
        pace_slack: 0.005,
        offer_below: 2.0,
        hold: 5,
        timeout: 16,
        send_lead: (300 * MICROSECOND, 500 * MICROSECOND),
    };

    /// Where a quantum outlasts a late thread, and is so small that its messages come near 1% of
    /// the link.
    pub const SLOW: Self = Self {
        window: 10,
        grant_lead: 0.5,
        pace_slack: 0.015,
        offer_below: 2.5,
        hold: 12,
        timeout: 24,
        send_lead: (100 * MICROSECOND, 100 * MICROSECOND),
    };

    /// The same where coflows share a link. Their order then changes with each grant, so an early
    /// offer costs more messages, and gains less.
    pub const SLOW_SHARED: Self = Self {
        window: 12,
        offer_below: 1.75,
        ..Self::SLOW
    };
}
