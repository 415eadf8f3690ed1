//! Finds the datagram size that the path to a peer carries.
//!
//! A switch with a small MTU drops large datagrams in silence. Probing every peer up front would
//! cost a full datagram for each, so the data is the probe: a sender that has to repeat bytes asks
//! what arrived. A path that loses nothing costs nothing.

use std::sync::atomic::Ordering::Relaxed;

use tagflow_protocol::{MILLISECOND, Nanos, SECOND};

use super::Session;
use crate::config::MIN_DATAGRAM_BYTES;

/// The sizes to fall back on: those of MTUs of 9000 (IPv6), 1500 (IPv4, IPv6), a tunnel's 1400,
/// and any path.
const STEPS: [usize; 5] = [8_952, 1_472, 1_452, 1_352, MIN_DATAGRAM_BYTES as usize];
const ASK_INTERVAL: Nanos = 10 * MILLISECOND;
/// How long a good answer is trusted although bytes are being lost.
const TRUST: Nanos = 100 * MILLISECOND;
/// Large datagrams that must be lost in a row, while small ones pass, before the size is lowered.
const STRIKES: u8 = 6;

/// Padding on paths that prove sound takes about one part in this many of the link.
const NEEDLESS_PARTS: u64 = 1_000;
/// It delays the check of a path that is not sound by at most this.
const LONGEST_REST: Nanos = 800 * MILLISECOND;

/// When a host may next put a path in doubt. A full queue also drops all of a burst, and padding would
/// only add to that.
pub struct Doubts {
    link_bytes_per_s: u64,
    allowed_at: Nanos,
}

impl Doubts {
    pub fn new(link_bytes_per_s: u64) -> Self {
        Self {
            link_bytes_per_s,
            allowed_at: 0,
        }
    }

    fn charge(&mut self, now: Nanos, needless_bytes: usize) {
        let rest = needless_bytes as u64 * NEEDLESS_PARTS * SECOND / self.link_bytes_per_s;
        self.allowed_at = (self.allowed_at.max(now) + rest).min(now + LONGEST_REST);
    }
}

#[derive(Default)]
pub struct PathCheck {
    /// The largest size that was sent, and has not been seen to arrive. 0 if there is none.
    unproven: usize,
    next_ask: Nanos,
    strikes: u8,
}

impl PathCheck {
    /// Notes that a datagram of `size` is being sent, perhaps as a `repeat` of lost bytes. Returns
    /// whether to ask the peer now.
    pub fn sending(&mut self, now: Nanos, size: usize, repeat: bool) -> bool {
        if size <= MIN_DATAGRAM_BYTES as usize || now < self.next_ask {
            return false;
        }
        let ask = repeat && self.unproven > 0;
        if ask {
            // The question leaves ahead of this datagram, so it is only about earlier ones.
            self.next_ask = now + ASK_INTERVAL;
        } else {
            self.unproven = self.unproven.max(size);
        }
        ask
    }

    /// Takes the peer's answer. Returns a size to try before asking again, if one is in doubt.
    pub fn answered(
        &mut self,
        now: Nanos,
        session: &Session,
        largest: usize,
        doubts: &mut Doubts,
    ) -> Option<usize> {
        if self.unproven == 0 {
            return None;
        }
        self.unproven = self.unproven.min(session.datagram_bytes());
        if largest >= self.unproven || self.unproven <= MIN_DATAGRAM_BYTES as usize {
            doubts.charge(now, usize::from(self.strikes) * self.unproven);
            *self = Self {
                next_ask: now + TRUST,
                ..Self::default()
            };
            return None;
        }
        if self.strikes == 0 && now < doubts.allowed_at {
            self.next_ask = now + TRUST;
            return None;
        }
        self.strikes += 1;
        if self.strikes > STRIKES {
            self.strikes = 0;
            session.shrink_below(self.unproven);
            self.unproven = session.datagram_bytes();
        }
        // Answers now drive the check, so data need not start a second chain of questions.
        self.next_ask = now + 10 * ASK_INTERVAL;
        Some(self.unproven)
    }
}

impl Session {
    /// Stops using datagrams of `size` or more. Returns false if there is no smaller size.
    pub fn shrink_below(&self, size: usize) -> bool {
        let step = STEPS.into_iter().find(|&step| step < size);
        step.map(|step| self.datagram_bytes.fetch_min(step, Relaxed))
            .is_some()
    }
}
