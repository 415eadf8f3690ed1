//! What all peers share of this host's ports: the budget for copies of retries, and when to take new ports.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use tagflow_protocol::{MILLISECOND, Nanos, SECOND};

use crate::seal::way::{MESSAGE_PORTS, draw};

/// Copies take at most one byte in so many of the link, over about a second. More would deepen an overload.
const LINK_BYTES_PER_COPIED: u64 = 1_000;

/// A handshake knows no way to its peer yet, and takes each port for so long.
const SPELL: Nanos = 20 * MILLISECOND;

/// Tracked connections outlive their ports by 30 s, so ports are replaced no more often than this.
const RENEWAL_PAUSE: Nanos = 20 * SECOND;

pub(super) struct Ports {
    link_bytes_per_s: u64,
    copies_paid_at: AtomicU64,
    renewable_at: AtomicU64,
}

impl Ports {
    pub fn new(link_bytes_per_s: u64) -> Self {
        Self {
            link_bytes_per_s: link_bytes_per_s.max(1),
            copies_paid_at: AtomicU64::new(0),
            renewable_at: AtomicU64::new(0),
        }
    }

    /// The listed port is taken more often, since a firewall may pass no other.
    pub fn for_handshake(now: Nanos) -> u8 {
        draw(now / SPELL, MESSAGE_PORTS + 2).saturating_sub(2)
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
