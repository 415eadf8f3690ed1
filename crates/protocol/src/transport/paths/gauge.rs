//! A link's real rate: the bytes that it carries while others wait for it.

use super::{MEMORY, Sizes};
use crate::Nanos;

/// The most that one reading moves the estimate by. That makes it a running median, which a late
/// thread's few bad readings leave alone: `journal/gray-links.md`.
const STEP: f64 = 1.25;
/// Ranks go by the worst reading of the last one or two such spans.
const PEAK_SPAN: Nanos = MEMORY / 4;

/// The same for the uplink, the downlink and a slow path.
#[derive(Clone, Copy)]
pub(super) struct Gauge {
    slowness: f64,
    /// Since the last reading: the bytes, and for how long the link was seen to be busy with them.
    bytes: u64,
    busy: Nanos,
    used_at: Nanos,
    /// Of the last span and of this one, and when this one ends.
    peaks: ([f64; 2], Nanos),
}

impl Gauge {
    pub const SOUND: Self = Self {
        slowness: 1.0,
        bytes: 0,
        busy: 0,
        used_at: 0,
        peaks: ([1.0; 2], 0),
    };

    /// The configured rate over the real one.
    pub fn slowness(&self) -> f64 {
        self.slowness
    }

    /// The same, but for short dips. A mesh whose bound fell in one would keep that rank.
    pub fn lasting(&self) -> f64 {
        self.peaks.0[0].max(self.peaks.0[1])
    }

    /// The bytes that may be on their way, where `sound` may at the configured rate. On a slow link they
    /// take as long as that and one more window, so that it is still seen to be busy.
    pub fn scale(&self, sizes: &Sizes, sound: u64) -> u64 {
        let scaled = ((sound + sizes.window) as f64 / self.slowness) as u64;
        sound.min(scaled.max(sizes.narrowest))
    }

    /// Counts bytes that took the link `busy`, or 0 if none waited. Reads the rate after `span` of them.
    pub fn count(&mut self, now: Nanos, sizes: &Sizes, (bytes, busy): (u64, Nanos), span: u64) {
        self.used_at = now;
        self.bytes += bytes;
        self.busy += busy;
        if self.bytes >= span {
            let read = self.busy as f64 / sizes.time_of(self.bytes).max(1) as f64;
            let (least, most) = (self.slowness / STEP, self.slowness * STEP);
            self.slowness = read.clamp(least, most).max(1.0);
            (self.bytes, self.busy) = (0, 0);
            let ([last, this], ends_at) = self.peaks;
            self.peaks = match now < ends_at {
                true => ([last, this.max(self.slowness)], ends_at),
                false => ([this, self.slowness], now + PEAK_SPAN),
            };
        }
    }

    /// Counts bytes that have come after a wait in a queue. For so long the link was busy before them.
    pub fn arrive(&mut self, now: Nanos, sizes: &Sizes, (bytes, waited): (u64, Nanos), span: u64) {
        let busy = now.saturating_sub(self.used_at).min(waited);
        self.count(now, sizes, (bytes, busy), span);
    }

    pub fn forget_if_idle(&mut self, now: Nanos) {
        if now > self.used_at + MEMORY {
            *self = Self::SOUND;
        }
    }
}
