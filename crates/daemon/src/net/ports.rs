//! What all peers share of this host's ports: which retries get copies, and when to take new ports.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use rustc_hash::FxHashMap;
use tagflow_protocol::{HostId, MILLISECOND, Nanos, SECOND};

use crate::latch::Latch;
use crate::seal::way::{MESSAGE_PORTS, draw};

/// Copies take at most one byte in so many of the link, over about a second. More would deepen an overload.
const LINK_BYTES_PER_COPIED: u64 = 1_000;

/// A handshake knows no way to its peer yet, and takes each port for so long.
const SPELL: Nanos = 20 * MILLISECOND;

/// Tracked connections outlive their ports by 30 s, so ports are replaced no more often than this.
const RENEWAL_PAUSE: Nanos = 20 * SECOND;

/// A peer's word that it is behind holds for so long, unless it takes that back.
const LATENESS: Nanos = 30 * SECOND;

pub struct Ports {
    link_bytes_per_s: u64,
    copies_paid_at: AtomicU64,
    renewable_at: AtomicU64,
    is_late_itself: AtomicBool,
    late_until: Latch<FxHashMap<HostId, Nanos>>,
}

impl Ports {
    pub fn new(link_bytes_per_s: u64) -> Self {
        Self {
            link_bytes_per_s: link_bytes_per_s.max(1),
            copies_paid_at: AtomicU64::new(0),
            renewable_at: AtomicU64::new(0),
            is_late_itself: AtomicBool::new(false),
            late_until: Latch::default(),
        }
    }

    /// The listed port is taken more often, since a firewall may pass no other.
    pub fn for_handshake(now: Nanos) -> u8 {
        draw(now / SPELL, MESSAGE_PORTS + 2).saturating_sub(2)
    }

    /// Notes whether this host is behind, and each of the peers that it has just heard.
    pub fn note_lateness(
        &self,
        now: Nanos,
        own: bool,
        heard: impl Iterator<Item = (HostId, bool)>,
    ) {
        self.is_late_itself.store(own, Relaxed);
        let mut late_until = self.late_until.lock();
        for (peer, is_late) in heard {
            match is_late {
                true => late_until.insert(peer, now + LATENESS),
                false => late_until.remove(&peer),
            };
        }
    }

    /// Whether either end is behind. A queue is then the likely cause of a retry, and copies would lengthen it.
    pub fn spares(&self, now: Nanos, peer: HostId) -> bool {
        self.is_late_itself.load(Relaxed) || self.late_until.lock().get(&peer) > Some(&now)
    }

    pub fn affords_copy(&self, now: Nanos, bytes: usize) -> bool {
        let cost = bytes as u64 * LINK_BYTES_PER_COPIED * SECOND / self.link_bytes_per_s;
        let pay = |paid_at: Nanos| (paid_at <= now + SECOND).then_some(paid_at.max(now) + cost);
        (self.copies_paid_at.fetch_update(Relaxed, Relaxed, pay)).is_ok()
    }

    pub fn may_renew(&self, now: Nanos) -> bool {
        let pause = |at| (at <= now).then_some(now + RENEWAL_PAUSE);
        (self.renewable_at.fetch_update(Relaxed, Relaxed, pause)).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_take_a_thousandth_of_the_link_however_many_peers_are_silent() {
        let (ports, times) = (
            Ports::new(12_500_000),
            (0..10_000).map(|ms| ms * MILLISECOND),
        );
        let copies = times.filter(|&now| ports.affords_copy(now, 100));
        assert_eq!(copies.count(), 1_375);
    }
}
