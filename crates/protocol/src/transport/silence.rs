//! Peers that have stopped answering. Their flows sleep, holding no credit and no place in a
//! queue, until a ping comes back.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;

use super::config::PATIENCE;
use super::wire::Handle;
use crate::{HostId, Nanos};

/// What was set aside while a peer was silent.
#[derive(Debug, Default)]
pub(super) struct Silent {
    pub outgoing: Vec<Handle>,
    pub incoming: Vec<Handle>,
    /// Credit that lapsed. If the peer answers the first ping, it was lost on the way.
    pub lapsed_bytes: u64,
    pub pings: u32,
    next_ping: Nanos,
}

#[derive(Default)]
pub(super) struct Silence {
    peers: FxHashMap<HostId, Silent>,
    pings: BTreeSet<(Nanos, HostId)>,
}

impl Silence {
    pub fn suspect(&mut self, now: Nanos, peer: HostId) -> &mut Silent {
        self.peers.entry(peer).or_insert_with(|| {
            self.pings.insert((now, peer));
            Silent {
                next_ping: now,
                ..Silent::default()
            }
        })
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
        silent.next_ping = now + (timeout << silent.pings.min(8)).min(PATIENCE);
        silent.pings += 1;
        self.pings.insert((silent.next_ping, peer));
        Some((peer, silent))
    }

    pub fn deadline(&self) -> Option<Nanos> {
        self.pings.first().map(|&(due, _)| due)
    }
}
