//! When a repeat is worth sending.
//!
//! **What a peer is sent falls as its answers get later.** Each datagram lengthens the queue of a host
//! that is short of CPU, and hundreds of its peers cannot share a budget. So a repeat falls due as for a
//! prompt peer, which raises the same doubts, but it is *held* for as long as this one may need.
//!
//! `journal/slow-hosts.md` has the measurements behind its numbers.

use super::{Link, Peer};
use crate::{HostId, Nanos};

/// A silent peer may be far behind and have yet to say so. It is left alone for this part of its silence.
const SILENCE_PER_HOLD: Nanos = 2;
/// Unless the peer has asked for more, so a cut that heals is noticed within this many ticks.
const LONGEST_HOLD_TICKS: Nanos = 4;
/// For a peer that [is likely to be dead](Peer::is_forlorn). It is forgotten before a second hold ends.
const FORLORN_TICKS: Nanos = 3;
/// A host that has caught up tells so many peers in each tick.
const RETRACTIONS_PER_TICK: usize = 32;

/// How late one peer's answers are.
#[derive(Default)]
pub struct Lateness {
    /// What first sendings have lately taken to be acknowledged.
    took: Nanos,
    /// Twice the wait in its queues, if its last datagram said that they are long. Its strain will not do: loss
    /// causes that too, and held repeats would add to it.
    pub told: Nanos,
    /// When it first said so, and for how long it has kept saying so.
    told_since: Nanos,
    told_for: Nanos,
    /// Until then its strain excuses its silence.
    pub excused_until: Nanos,
    /// What this host has last told the peer of its own queues.
    pub said: Nanos,
    /// When the wait for its answer began.
    pub asked_at: Nanos,
    /// It has since been given something new, or has shown that it keeps up.
    pub is_worth_a_try: bool,
}

impl Lateness {
    pub fn on_answer(&mut self, took: Nanos) {
        self.took = took.max(self.took / 2);
    }

    pub fn on_datagram(&mut self, now: Nanos, [strain, told]: [Nanos; 2]) {
        if self.told == 0 {
            self.told_since = now;
        }
        self.told_for = now.saturating_sub(self.told_since);
        (self.told, self.excused_until) = (told, now + strain);
        self.is_worth_a_try |= told == 0;
    }

    /// The longest that its word may put off a probe. One pause also makes a host say that it is behind,
    /// and it may die before it can take that back.
    pub fn credit(&self) -> Nanos {
        self.told.max(self.told_for)
    }

    pub fn is_behind(&self, now: Nanos) -> bool {
        now < self.excused_until
    }
}

impl Peer {
    /// Whether it is likely to be dead, and nothing that matters waits for it.
    pub(super) fn is_forlorn(&self) -> bool {
        self.is_casual && self.rumoured && self.boot.is_none() && self.watchers == [0; 3]
    }
}

impl Link {
    /// No repeat leaves for the peer before then.
    pub(super) fn held_until(&self, now: Nanos, host: HostId) -> Nanos {
        let peer = &self.peers[&host];
        let late = &peer.lateness;
        if peer.is_forlorn() {
            return late.asked_at + FORLORN_TICKS * self.strained_tick;
        } else if late.told > 0 && late.is_behind(now) {
            return late.excused_until.min(late.asked_at + late.told);
        }
        // One late answer may have come from a pause. That must not keep a cut from being gone round in time.
        let measured = (2 * late.took).min(self.tick / 2);
        // A host that hears nobody is likely to be cut off itself, and must find out when that ends.
        let is_alone = self.heard_at < peer.moved_at + self.tick;
        let backoff = match late.is_worth_a_try || is_alone || late.asked_at < self.healed_at {
            true => 0,
            false => self.unanswered(host) / SILENCE_PER_HOLD,
        };
        // Only many losses in a row may end in a verdict.
        let time_left = self.host_timeout().checked_sub(self.silence(host));
        let longest = (LONGEST_HOLD_TICKS * self.tick)
            .min(time_left.map_or(Nanos::MAX, |left| left / SILENCE_PER_HOLD));
        late.asked_at + measured.max(backoff).max(late.told).min(longest)
    }

    /// Peers that take this host to be far behind would be slow to repeat, and to notice its death. So once it has
    /// caught up, they get an acknowledgement, which says so and needs no answer.
    pub(super) fn retract_excuses(&mut self, now: Nanos) {
        let is_misled = |it: &Peer| {
            it.boot.is_some() && it.lateness.said >= 2 * self.queued_tick.max(self.tick)
        };
        let misled = self.peers.iter_mut().filter(|(_, peer)| is_misled(peer));
        let told = misled.take(RETRACTIONS_PER_TICK).map(|(&host, peer)| {
            peer.got_repeat &= peer.ack_at.replace(now).is_some();
            host
        });
        for host in Vec::from_iter(told) {
            self.schedule(now, host);
        }
    }

    /// A queue keeps its order, so the bytes from `offset` were lost. That must not wait out a long hold or timeout.
    pub(super) fn fill_gap(&mut self, host: HostId, offset: u64) {
        if let Some(peer) = self.peers.get_mut(&host)
            && self.queued_tick.max(peer.lateness.told) > 0
            && (peer.retries, peer.outbound.acked) == (0, offset)
            && peer.outbound.in_flight()
        {
            (peer.retries, peer.retry_at) = (1, None);
            peer.outbound.rewind();
        }
    }

    /// Whether this host's answers wait in long queues.
    pub fn is_queued_up(&self) -> bool {
        self.queued_tick > 0
    }

    /// Whether its silence is likely to come from a queue, so that more ways to it would only add to that.
    pub fn is_late(&self, host: HostId) -> bool {
        (self.peers.get(&host)).is_some_and(|peer| peer.lateness.told > 0)
    }

    /// Turns a number of ticks into as many of a peer's that is behind, within half of the host timeout or one of them.
    pub(super) fn stretcher(&self) -> impl Fn(u32, &Lateness) -> u32 + use<> {
        let (tick, longest) = (self.strained_tick, self.host_timeout() / 2);
        move |ticks, late| {
            let span = (Nanos::from(ticks) * late.told).min(late.told.max(longest));
            ticks.max((span / tick) as u32)
        }
    }

    pub(super) fn host_timeout(&self) -> Nanos {
        Nanos::from(self.forget_ticks) * self.tick / 2
    }
}

#[test]
fn a_peer_that_dies_just_after_a_pause_is_probed_in_time() {
    use crate::control::link::{Watch, clock::Clock};
    use crate::{MILLISECOND, SECOND};
    let [mut watcher, mut paused] =
        [1, 2].map(|boot| Link::new(0, boot, 1 << 30, 1_200, 60 * SECOND));
    let clock = Clock::new(0, 0);
    // Its last word, after a pause of 3 s.
    (paused.strained_tick, paused.queued_tick) = (6 * SECOND, 6 * SECOND);
    paused.send(0, 0, b"message");
    watcher.watch(0, 1, Watch::Loose);
    watcher.receive(0, 1, &paused.poll_transmit(0, &clock).unwrap().1);
    let noticed_at = (0..60_000).map(|ms| ms * MILLISECOND).find(|&now| {
        watcher.handle_timeout(now);
        while watcher.poll_transmit(now, &clock).is_some() {}
        watcher.is_suspect(1)
    });
    assert!(noticed_at.unwrap() < 10 * SECOND, "{noticed_at:?}");
}
