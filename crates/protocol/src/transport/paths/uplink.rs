//! The uplink's real rate. A link that has gone slow, or is shared, backs up into this host's own
//! machine. Bytes that wait there are in no order, so only a few are let in.

use super::gauge::Gauge;
use super::{GRANTS, Sizes};
use crate::Nanos;

pub(super) struct Uplink {
    pub gauge: Gauge,
    /// For how long the machine has been backed up since the last burst, and when it was last found so.
    held: Nanos,
    held_at: Option<Nanos>,
}

impl Uplink {
    pub const SOUND: Self = Self {
        gauge: Gauge::SOUND,
        held: 0,
        held_at: None,
    };

    pub fn most_unsent(&self, sizes: &Sizes) -> u64 {
        // In a plain queue that other traffic fills, the share of the link is the share of the queue.
        (self.gauge.scale(sizes, sizes.window)).max(sizes.window / GRANTS)
    }

    /// The machine is backed up.
    pub fn hold(&mut self, now: Nanos, sizes: &Sizes) {
        if let Some(before) = self.held_at.replace(now) {
            // While there is credit it is asked after each quantum's time. A longer gap was idle.
            self.held += now.saturating_sub(before).min(sizes.time_of(sizes.window));
        }
    }

    pub fn send(&mut self, now: Nanos, sizes: &Sizes, bytes: u64) {
        self.held_at = None;
        let busy = std::mem::take(&mut self.held) + sizes.time_of(bytes);
        (self.gauge).count(now, sizes, (bytes, busy), sizes.window / GRANTS);
    }
}
