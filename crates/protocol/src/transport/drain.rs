//! How fast this host's own machine gets rid of what it is handed, which is the uplink's real rate.
//!
//! A link that has gone slow, or is shared, backs up into the machine. Bytes that wait there are in no
//! order, so only a few are let in. The constants are from `journal/gray-links.md`.

use super::config::Config;
use crate::{MILLISECOND, Nanos};

/// What may wait, as time at the real rate. Beside other traffic that keeps a shorter queue than this,
/// the share of the link then only grows.
const WAIT: Nanos = 12 * MILLISECOND;
/// With less the link would idle, and more is never needed to keep a third of it.
const LEAST_QUANTA: f64 = 2.0;
const MOST_QUANTA: f64 = 8.0;
/// The rate is taken over so many quanta.
const SPAN_QUANTA: u64 = 8;
/// A link that is this many times slower than it should be counts as slow in new coflows' ranks.
const SLOW: f64 = 3.0;

pub(super) struct Drain {
    /// The configured rate over the real one.
    slowness: f64,
    /// In this span: the bytes sent, and for how long the machine was backed up.
    sent: u64,
    held: Nanos,
    /// When it was last found so, unless it has taken a burst since.
    held_at: Option<Nanos>,
}

impl Default for Drain {
    fn default() -> Self {
        Self {
            slowness: 1.0,
            sent: 0,
            held: 0,
            held_at: None,
        }
    }
}

impl Drain {
    pub fn most_unsent(&self, config: &Config) -> u64 {
        let bytes = (config.bytes_in(WAIT) as f64 / self.slowness) as u64;
        bytes.clamp(config.quanta(LEAST_QUANTA), config.quanta(MOST_QUANTA))
    }

    /// The bytes a second that ranks should go by.
    pub fn rate(&self, config: &Config) -> u64 {
        match self.slowness >= SLOW {
            true => (config.link_bytes_per_s as f64 / self.slowness) as u64,
            false => config.link_bytes_per_s,
        }
    }

    /// The machine is backed up.
    pub fn hold(&mut self, now: Nanos, config: &Config) {
        if let Some(before) = self.held_at.replace(now) {
            // While there is credit it is asked after each quantum's time. A longer gap was idle.
            let most = config.time_of(SPAN_QUANTA * config.quantum());
            self.held += now.saturating_sub(before).min(most);
        }
    }

    /// Counts a burst. Returns whether that has moved the rate.
    pub fn send(&mut self, config: &Config, bytes: u32) -> bool {
        self.held_at = None;
        self.sent += u64::from(bytes);
        let is_over = self.sent >= SPAN_QUANTA * config.quantum();
        if is_over {
            let slowness = 1.0 + self.held as f64 / config.time_of(self.sent) as f64;
            self.slowness = (self.slowness + slowness) / 2.0;
            (self.sent, self.held) = (0, 0);
        }
        is_over
    }
}
