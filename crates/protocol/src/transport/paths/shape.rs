//! Finds the shape of burst that the path to a peer carries: how large its datagrams may be, and
//! whether they may go to the kernel in batches.
//!
//! A switch with a small MTU drops large datagrams in silence, and a faulty driver drops batches.
//! Padding would cost a full datagram for each peer, so the data is the probe: a burst can ask to be
//! acknowledged. A path that loses nothing costs nothing. See `journal/dead-paths.md`.

use crate::transport::config::Config;
use crate::transport::pieces::Shape;
use crate::transport::wire::DATA_OVERHEAD;
use crate::{MILLISECOND, Nanos, SECOND};

/// The sizes to fall back on: those of MTUs of 9000 (IPv6), 1500 (IPv4, IPv6), a tunnel's 1400,
/// and any path.
const SIZES: [u32; 5] = [8_952, 1_472, 1_452, 1_352, 1_200];
/// Repeats that must go unheard in a row, half a timeout apart, before other shapes are tried.
const STRIKES: u8 = 6;
/// How long an acknowledgement is trusted although bytes are being lost. It is also the first pause
/// between rounds of trials, each of which costs a few bursts if the path is still narrow.
pub(super) const TRUST: Nanos = 100 * MILLISECOND;
pub(super) const LONGEST_PAUSE: Nanos = 16 * SECOND;
/// Repeats further apart than this are not of one spell of loss. No timeout is longer.
const SPELL: Nanos = 3 * SECOND;

impl Shape {
    /// The rungs of a ladder, cheapest first. The last is the safest.
    fn ladder(config: &Config) -> impl Iterator<Item = Self> {
        let most = config.datagram_bytes;
        [true, false].into_iter().flat_map(move |batched| {
            let smaller = SIZES.into_iter().filter(move |&size| size < most);
            let sizes = std::iter::once(most).chain(smaller);
            sizes.map(move |datagram_bytes| Self {
                datagram_bytes,
                batched,
            })
        })
    }

    pub(in crate::transport) fn at(config: &Config, rung: u8) -> Self {
        let shape = Self::ladder(config).nth(rung.into());
        shape.expect("rungs come from the ladder")
    }

    /// Whether a burst of `length` flow bytes takes more than one datagram, and so tests the shape.
    fn is_tested_by(self, length: u32) -> bool {
        length as usize + DATA_OVERHEAD > self.datagram_bytes as usize
    }
}

/// The search on one path.
#[derive(Default)]
pub(super) struct Search {
    pub rung: u8,
    trusted_until: Nanos,
    /// Repeats that have gone unheard, and when the last was counted.
    strikes: u8,
    struck_at: Nanos,
    /// The longest of them, up to two datagrams. A shorter burst that is heard proves nothing.
    doubted_bytes: u32,
    /// For how long they have gone unheard.
    unheard: Nanos,
    /// The costlier rung that was tried last, and the costliest of all that were.
    lower: u8,
    lowest: u8,
    /// The next better rung to try in this round, when the round may start, and the pause after it.
    trial: u8,
    trials_at: Nanos,
    pause: Nanos,
}

impl Search {
    /// The rung for a burst, and whether it asks to be acknowledged. It is a `repeat` if its bytes
    /// were sent before.
    pub fn choose(
        &mut self,
        now: Nanos,
        config: &Config,
        (length, repeat): (u32, bool),
        timeout: Nanos,
    ) -> (u8, bool) {
        if now > self.struck_at + SPELL {
            (self.strikes, self.doubted_bytes, self.unheard) = (0, 0, 0);
        }
        if self.strikes <= STRIKES
            && let Some(rung) = self.next_trial(now, config, length)
        {
            return (rung, true);
        }
        let bytes = length.min(2 * Shape::at(config, self.rung).datagram_bytes);
        let doubts = (repeat || self.strikes > 0) && now >= self.trusted_until;
        let asks = doubts && bytes >= self.doubted_bytes;
        if asks && repeat && (self.strikes == 0 || now >= self.struck_at + timeout / 2) {
            self.strike(now, bytes);
        }
        if repeat && self.strikes > STRIKES {
            return (self.next_lower(config, length), true);
        }
        (self.rung, asks)
    }

    fn strike(&mut self, now: Nanos, bytes: u32) {
        if self.strikes > 0 {
            self.unheard += now - self.struck_at;
        }
        (self.strikes, self.struck_at) = (self.strikes.saturating_add(1), now);
        self.doubted_bytes = bytes;
    }

    /// The present rung and each costlier one in turn. A path that is only slow delivers them in that
    /// order, and so keeps its shape.
    fn next_lower(&mut self, config: &Config, length: u32) -> u8 {
        let safest = Shape::ladder(config).count() as u8 - 1;
        let is_tested = |&rung: &u8| rung == safest || Shape::at(config, rung).is_tested_by(length);
        let next = (self.lower.max(self.rung) + 1..=safest).find(is_tested);
        self.lower = next.unwrap_or(self.rung);
        self.lowest = self.lowest.max(self.lower);
        self.lower
    }

    /// A better rung that a burst of this length would test, if one is due.
    fn next_trial(&mut self, now: Nanos, config: &Config, length: u32) -> Option<u8> {
        if self.rung == 0 || now < self.trials_at {
            return None;
        }
        let is_tested = |&rung: &u8| Shape::at(config, rung).is_tested_by(length);
        let rung = (self.trial..self.rung).find(is_tested);
        if let Some(rung) = rung {
            self.trial = rung + 1;
        } else if self.trial > 0 {
            self.pause = (4 * self.pause).clamp(TRUST, LONGEST_PAUSE);
            (self.trial, self.trials_at) = (0, now + self.pause);
        }
        rung
    }

    /// Whether it knows no more than a new search does.
    pub fn is_at_rest(&self, now: Nanos) -> bool {
        self.rung == 0 && now > self.struck_at + SPELL
    }

    /// For how long nothing has been heard, if other shapes are failing too.
    pub fn unheard(&self, now: Nanos) -> Option<Nanos> {
        (self.strikes > STRIKES && now <= self.struck_at + SPELL).then_some(self.unheard)
    }

    /// Some of the repeats never left, so their silence says nothing of the peer.
    pub fn acquit(&mut self) {
        self.unheard = 0;
    }

    /// A burst on this rung has arrived.
    pub fn heard(&mut self, now: Nanos, rung: u8) {
        if rung > self.rung && (self.strikes <= STRIKES || rung > self.lowest) {
            return;
        }
        if rung != self.rung {
            // Better rungs may have failed only by chance.
            (self.trial, self.trials_at, self.pause) = (0, now + TRUST, 0);
        }
        (self.rung, self.lower, self.trusted_until) = (rung, rung, now + TRUST);
        (self.strikes, self.doubted_bytes, self.unheard) = (0, 0, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::transport::Policy;

    const TIMEOUT: Nanos = SECOND / 100;

    fn burst(search: &mut Search, now: Nanos, repeat: bool) -> (u8, bool) {
        let config = Config::new(Policy::default(), 1 << 30, 8_972);
        search.choose(now, &config, (100_000, repeat), TIMEOUT)
    }

    /// Repeats a burst until it is tried on a costlier rung. Returns that, and the time.
    fn strike_out(search: &mut Search) -> (u8, Nanos) {
        let times = (1..100).map(|step| step * TIMEOUT);
        let mut tries = times.map(|now| (burst(search, now, true).0, now));
        tries.find(|&(rung, _)| rung > 0).unwrap()
    }

    #[test]
    fn losses_that_are_far_apart_start_no_search() {
        let mut search = Search::default();
        assert!((1..100).all(|spell| burst(&mut search, spell * 2 * SPELL, true).0 == 0));
    }

    #[test]
    fn a_late_answer_for_a_costlier_rung_does_not_undo_a_better_one() {
        let mut search = Search::default();
        let (rung, now) = strike_out(&mut search);
        search.heard(now, 0);
        search.heard(now, rung);
        assert_eq!(search.rung, 0);
    }

    #[test]
    fn a_better_rung_is_tried_again_only_after_a_pause() {
        let mut search = Search::default();
        let (rung, now) = strike_out(&mut search);
        search.heard(now, rung);
        assert_eq!(burst(&mut search, now, false), (rung, false));
        assert_eq!(burst(&mut search, now + TRUST, false), (0, true));
    }
}
