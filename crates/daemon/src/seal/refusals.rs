//! Names the peers with which handshakes keep failing, and the cause.

use std::collections::BTreeMap;

use tagflow_protocol::{HostId, Nanos, SECOND};

use super::handshake::{Refusal, Versions};

/// A host with two keys may try the wrong one first, so failures count only if they last this long.
const PATIENCE: Nanos = SECOND;
/// They are over after this long without one.
const MEMORY: Nanos = 30 * SECOND;
/// Anyone can send a datagram, so what they cause is logged at most this often.
const LOG_INTERVAL: Nanos = 10 * SECOND;
/// Fewer than this could be two tries of the wrong key, far apart.
const FEWEST: u32 = 4;

struct Spell {
    first: Nanos,
    last: Nanos,
    count: u32,
    cause: Refusal,
}

impl Spell {
    fn is_news(&self, now: Nanos) -> bool {
        let lasts = self.count >= FEWEST && self.last >= self.first + PATIENCE;
        now < self.last + MEMORY && (lasts || self.cause != Refusal::Keys)
    }
}

/// It has at most one entry for each listed host.
#[derive(Default)]
pub struct Refusals {
    spells: BTreeMap<HostId, Spell>,
    next_log: Nanos,
}

impl Refusals {
    pub fn note(&mut self, now: Nanos, peer: HostId, cause: Refusal, own: Versions) {
        let earlier = self.spells.get(&peer).filter(|old| now < old.last + MEMORY);
        let (first, count) = earlier.map_or((now, 0), |old| (old.first, old.count));
        let spell = Spell {
            first,
            last: now,
            count: count.saturating_add(1),
            cause,
        };
        if spell.is_news(now) && now >= self.next_log {
            self.next_log = now + LOG_INTERVAL;
            tracing::warn!("{}", describe(peer, cause, own));
        }
        self.spells.insert(peer, spell);
    }

    /// A handshake with this peer has worked.
    pub fn clear(&mut self, peer: HostId) {
        self.spells.remove(&peer);
    }

    /// The peers that cannot get a session.
    pub fn current(&self, now: Nanos) -> impl Iterator<Item = (HostId, Refusal)> {
        let news = (self.spells.iter()).filter(move |(_, spell)| spell.is_news(now));
        news.map(|(&peer, spell)| (peer, spell.cause))
    }
}

pub fn describe(peer: HostId, cause: Refusal, own: Versions) -> String {
    match cause {
        Refusal::Keys => format!(
            "handshakes that name host {peer} fail: that host or this one lacks the key that the \
             cluster has for it. Put its key file back, or let its machine join as a new host"
        ),
        Refusal::Cluster => format!(
            "handshakes with host {peer} fail: it and this host began from different host lists, and \
             so are of two clusters. Start one of them with the other's list and an empty disk"
        ),
        Refusal::Branch(is_peers) => format!(
            "handshakes with host {peer} fail: {} has a membership that `tagflow restore accept` has given \
             up. Stop it, delete its `segment-journal-*` files, and start it. It keeps its flows",
            if is_peers { "this host" } else { "that host" }
        ),
        Refusal::Twin(address) => format!(
            "a second machine, at {address}, has started with host {peer}'s key, and is refused while \
             host {peer} answers. Stop one of the two"
        ),
        Refusal::OwnTwin => format!(
            "host {peer} refuses this machine, since another runs with the same key. Stop one of the two. \
             To use this one as a new host, delete its key and its data, and join with a token"
        ),
        Refusal::Versions(theirs) => format!(
            "handshakes with host {peer} fail: it speaks wire {theirs}, and this host {own}. \
             Upgrade one release at a time"
        ),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lasting_failures_are_logged_but_only_so_often() {
        let mut refusals = Refusals::default();
        let logs = |&second: &Nanos| {
            let before = refusals.next_log;
            refusals.note(second * SECOND, 1, Refusal::Keys, Versions::OWN);
            refusals.next_log != before
        };
        assert_eq!(Vec::from_iter((0..25).filter(logs)), [3, 13, 23]);
    }
}
