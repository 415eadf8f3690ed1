//! Peers that have stopped answering. Their flows sleep, holding no credit and no place in a
//! queue, until a ping comes back.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;

use super::Config;
use super::config::PATIENCE;
use super::window::Issue;
use super::wire::Handle;
use crate::{HostId, Nanos};

/// Pings to all peers together take about a twentieth of the link, at some 50 bytes each. With no
/// cap, a stall that makes thousands of peers suspect fills the link with pings, whose loss then
/// keeps every peer suspect.
const LINK_BYTES_PER_PING: u64 = 1000;
/// How many may leave at once.
const PING_BURST: u64 = 64;
/// One ping from each of 10,000 hosts is half of this. Pings to one peer back off to the time that
/// its link needs for it, if that is over [`PATIENCE`], or a stalled host would be buried in them.
const PING_ROUND_BYTES: u64 = 1 << 20;

/// What was set aside while a peer was silent.
#[derive(Debug, Default)]
pub(super) struct Silent {
    pub outgoing: Vec<Handle>,
    pub incoming: Vec<Handle>,
    /// Credit that lapsed. If the peer answers one of the first two pings, it was lost on the way.
    pub lapsed: Option<Issue>,
    pub pings: u32,
    next_ping: Nanos,
}

pub(super) struct Silence {
    peers: FxHashMap<HostId, Silent>,
    pings: BTreeSet<(Nanos, HostId)>,
    ping_time: Nanos,
    longest_pause: Nanos,
    /// When the pings sent so far will have been paid for.
    paid_at: Nanos,
}

impl Silence {
    pub fn new(config: &Config) -> Self {
        Self {
            peers: FxHashMap::default(),
            pings: BTreeSet::new(),
            ping_time: config.time_of(LINK_BYTES_PER_PING),
            longest_pause: config.time_of(PING_ROUND_BYTES).max(PATIENCE),
            paid_at: 0,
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
        Some(silent)
    }

    /// A peer that is due a ping. Pings back off from `timeout`.
    pub fn poll_ping(&mut self, now: Nanos, timeout: Nanos) -> Option<(HostId, &mut Silent)> {
        self.deadline().filter(|&due| due <= now)?;
        let (_, peer) = self.pings.pop_first()?;
        let silent = self.peers.get_mut(&peer)?;
        silent.next_ping = now + (timeout << silent.pings.min(8)).min(self.longest_pause);
        silent.pings += 1;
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
}
