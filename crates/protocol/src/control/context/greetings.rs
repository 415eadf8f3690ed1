//! Which messages an earlier boot of their receiver can have had too.
//!
//! Hosts ask each other which boot they are in, and messages arrive in order. So whatever follows an
//! answer was sent after the asking boot began.

use std::collections::BTreeSet;

use crate::HostId;

pub struct Greetings {
    /// No host has had an earlier boot.
    founding: bool,
    /// The peers that have answered this boot, and those that it has answered.
    heard: BTreeSet<HostId>,
    answered: BTreeSet<HostId>,
}

impl Greetings {
    pub fn new(host: HostId, founding: bool) -> Self {
        Self {
            founding,
            heard: [host].into(),
            answered: [host].into(),
        }
    }

    pub fn on_heard(&mut self, peer: HostId) {
        self.heard.insert(peer);
    }

    pub fn on_answered(&mut self, peer: HostId) {
        self.answered.insert(peer);
    }

    /// Whether the peer's messages from now on are for this boot alone.
    pub fn has_heard(&self, peer: HostId) -> bool {
        self.founding || self.heard.contains(&peer)
    }

    /// Whether the peer can tell that of this host's, unless it has restarted.
    pub fn has_answered(&self, peer: HostId) -> bool {
        self.founding || self.answered.contains(&peer)
    }
}
