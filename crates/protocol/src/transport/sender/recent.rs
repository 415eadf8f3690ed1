//! What the uplink has sent in the last round trip, and so what credit it can expect in the next.
//!
//! Demand that is raised now brings credit only a round trip later. A sender that went by the credit
//! in hand alone would go on raising it meanwhile, and then have to hand most of that back.
//!
//! `journal/long-paths.md` has the measurements behind its numbers.

use std::collections::VecDeque;

use crate::Nanos;
use crate::transport::config::Config;

/// A round trip of fewer quanta leaves no time to ask for too much.
const LONG_QUANTA: u64 = 2;
/// Bursts that are forgotten early only let demand rise faster.
const MOST_BURSTS: usize = 256;

pub(super) struct Sent {
    pub at: Nanos,
    /// Its coflow's place in the uplink's order.
    pub key: u64,
    pub bytes: u32,
    /// It asked for one more quantum.
    pub raised: bool,
}

#[derive(Default)]
pub(super) struct Recent {
    /// The round trip, or 0 if that is short.
    span: Nanos,
    bursts: VecDeque<Sent>,
}

impl Recent {
    /// Forgets what was sent over a round trip ago.
    pub fn advance(&mut self, now: Nanos, config: &Config, round_trip: Nanos) {
        let is_long = config.bytes_in(round_trip) >= LONG_QUANTA * config.quantum();
        self.span = if is_long { round_trip } else { 0 };
        let old = |sent: &mut Sent| sent.at + self.span <= now;
        while self.bursts.pop_front_if(old).is_some() {}
    }

    pub fn add(&mut self, sent: Sent) {
        if self.bursts.len() == MOST_BURSTS {
            self.bursts.pop_front();
        }
        self.bursts.push_back(sent);
    }

    /// How much the credit in hand will change within a round trip, for coflows up to `key` that
    /// have so many `offers` unanswered.
    pub fn expected(&self, config: &Config, key: u64, offers: usize) -> i64 {
        if self.span == 0 {
            return 0;
        }
        let quantum = config.quantum();
        let (mut used, mut coming) = (0, offers as u64 * quantum / 2);
        for sent in self.bursts.iter().filter(|sent| sent.key <= key) {
            used += u64::from(sent.bytes);
            coming += u64::from(sent.raised) * quantum;
        }
        // New credit first fills the part of the link that these coflows have left unused.
        coming as i64 - config.bytes_in(self.span).saturating_sub(used) as i64
    }
}
