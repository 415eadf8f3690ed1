//! Peers that have stopped answering. Their flows sleep, holding no credit and no place in a
//! queue, until a ping comes back.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;

use super::config::{Config, PATIENCE};
use super::window::Issue;
use super::wire::Handle;
use crate::{HostId, MILLISECOND, Nanos};

/// Pings to all peers together take about a twentieth of the link, at some 50 bytes each. With no
/// cap, a stall that makes thousands of peers suspect fills the link with pings, whose loss then
/// keeps every peer suspect.
const LINK_BYTES_PER_PING: u64 = 1000;
/// How many may leave at once.
const PING_BURST: u64 = 64;
/// One ping from each of 10,000 hosts is half of this. Pings to one peer back off to the time that
/// its link needs for it, if that is over [`PATIENCE`], or a stalled host would be buried in them.
const PING_ROUND_BYTES: u64 = 1 << 20;
/// Pings to a peer also back off to this much for each silent peer. A share of a fast link would be
/// no limit at all for a host that is short of CPU.
const PAUSE_PER_SILENT_PEER: Nanos = 2 * MILLISECOND;
/// An answer after such a pause brings forward this many other pings, so that a host that is back
/// from a partition finds all its peers within a few round trips of the first.
const HASTENED_PER_ANSWER: usize = 2;

/// What was set aside while a peer was silent.
#[derive(Debug, Default)]
pub(super) struct Silent {
    pub outgoing: Vec<Handle>,
    pub incoming: Vec<Handle>,
    /// Credit that lapsed, and its bytes. If the peer answers one of the first two pings, it was lost on the way.
    pub lapsed: Option<(Issue, u64)>,
    pub pings: u32,
    next_ping: Nanos,
    /// Its next ping was put off because so many peers are silent.
    put_off: bool,
}

pub(super) struct Silence {
    peers: FxHashMap<HostId, Silent>,
    pings: BTreeSet<(Nanos, HostId)>,
    ping_time: Nanos,
    longest_pause: Nanos,
    /// When the pings sent so far will have been paid for.
    paid_at: Nanos,
    pinged_at: Nanos,
}

impl Silence {
    pub fn new(config: &Config) -> Self {
        Self {
            peers: FxHashMap::default(),
            pings: BTreeSet::new(),
            ping_time: config.time_of(LINK_BYTES_PER_PING),
            longest_pause: config.time_of(PING_ROUND_BYTES).max(PATIENCE),
            paid_at: 0,
            pinged_at: 0,
        }
    }

    pub fn suspect(&mut self, now: Nanos, peer: HostId) -> &mut Silent {
        self.peers.entry(peer).or_insert_with(|| {
            self.pings.insert((now, peer));
            Silent {
                next_ping: now,
                ..Silent::default()
            }
        })
    }

    pub fn peers(&self) -> impl Iterator<Item = HostId> {
        self.peers.keys().copied()
    }

    pub fn has(&self, peer: HostId) -> bool {
        self.peers.contains_key(&peer)
    }

    pub fn get(&mut self, peer: HostId) -> Option<&mut Silent> {
        self.peers.get_mut(&peer)
    }

    /// Ends a peer's silence.
    pub fn clear(&mut self, peer: HostId) -> Option<Silent> {
        let silent = self.peers.remove(&peer)?;
        self.pings.remove(&(silent.next_ping, peer));
        if silent.put_off {
            (0..HASTENED_PER_ANSWER).for_each(|_| _ = self.hasten_one());
        }
        Some(silent)
    }

    /// Takes the ping that is due soonest of those put off, as that peer has waited longest.
    fn hasten_one(&mut self) -> Option<()> {
        let now = self.pinged_at;
        let mut coming = self.pings.range((now + 1, 0)..).copied();
        let (due, peer) = coming.find(|(_, peer)| self.peers[peer].put_off)?;
        self.pings.remove(&(due, peer));
        self.pings.insert((now, peer));
        self.peers.get_mut(&peer)?.next_ping = now;
        Some(())
    }

    /// A peer that is due a ping. Pings back off from `timeout`.
    pub fn poll_ping(&mut self, now: Nanos, timeout: Nanos) -> Option<(HostId, &mut Silent)> {
        self.deadline().filter(|&due| due <= now)?;
        let (_, peer) = self.pings.pop_first()?;
        // Pings that come faster than answers can would only add to the delay.
        let usual = self.longest_pause.max(timeout);
        let crowded = self.peers.len() as u64 * PAUSE_PER_SILENT_PEER;
        let silent = self.peers.get_mut(&peer)?;
        let pause = (timeout << silent.pings.min(12)).min(usual.max(crowded));
        (silent.next_ping, silent.put_off) = (now + pause, pause > usual);
        silent.pings += 1;
        self.pinged_at = now;
        self.paid_at = self.paid_at.max(now) + self.ping_time;
        self.pings.insert((silent.next_ping, peer));
        Some((peer, silent))
    }

    pub fn deadline(&self) -> Option<Nanos> {
        let allowed = self.paid_at.saturating_sub(PING_BURST * self.ping_time);
        self.pings.first().map(|&(due, _)| due.max(allowed))
    }
}

#[cfg(test)]
mod tests {
    use super::super::Policy;
    use super::*;
    use crate::{MILLISECOND, SECOND};

    #[test]
    fn thousands_of_suspects_are_all_pinged_within_a_small_share_of_the_link() {
        let mut silence = Silence::new(&Config::new(Policy::default(), 625_000, 8972));
        (0..4000).for_each(|peer| _ = silence.suspect(0, peer));
        let mut pinged = Vec::new();
        while let Some(now) = silence.deadline().filter(|&due| due < 10 * SECOND) {
            pinged.push(silence.poll_ping(now, 10 * MILLISECOND).unwrap().0);
        }
        assert!(pinged.len() * 50 < 10 * 625_000 / 19, "{}", pinged.len());
        assert_eq!(BTreeSet::from_iter(pinged).len(), 4000);
    }

    #[test]
    fn on_a_fast_link_pings_stay_few_and_a_healed_partition_is_crossed_at_once() {
        let mut silence = Silence::new(&Config::new(Policy::default(), 3_125_000_000, 8972));
        (0..4000).for_each(|peer| _ = silence.suspect(0, peer));
        let mut pings = 0;
        while let Some(now) = silence.deadline().filter(|&due| due < 56 * SECOND) {
            silence.poll_ping(now, 10 * MILLISECOND).unwrap();
            pings += u64::from(now >= 16 * SECOND);
        }
        assert!(pings <= 40 * 500, "{pings}");

        let mut now = 56 * SECOND;
        let first = silence.deadline().unwrap();
        while let Some(due) = silence.deadline() {
            now = now.max(due);
            let peer = silence.poll_ping(now, 10 * MILLISECOND).unwrap().0;
            silence.clear(peer);
        }
        assert!(now < first + 10 * MILLISECOND);
    }
}
