//! A machine that replaces another tells the hosts which still list the old one, so that they wait
//! for the new list and fail no coflow.
//!
//! It proves its claim with the old machine's key, in a handshake that makes no session. So it cannot
//! act as that host until it is listed. `journal/early-replacements.md` has the other designs.

use std::net::SocketAddr;

use rustc_hash::FxHashMap;
use snow::HandshakeState;
use tagflow_protocol::{HostId, Nanos};

use super::envelope::{HEADER_BYTES, Kind};
use super::handshake::{Identity, Message, begin, read_message, write_message};
use crate::config::{HostEntry, HostList, PrivateKeys};

/// Rounds of notices in a host timeout, so that a few may be lost.
const ROUNDS_PER_TIMEOUT: u64 = 8;
/// The list is out once the cluster has accepted this host, and so many rounds go unanswered.
const LAST_ROUNDS: u32 = 3;

pub struct Succession {
    /// When the next notice is to be sent.
    pub due: Option<Nanos>,
    /// The place in the host list that the round has come to.
    next: usize,
    unanswered_rounds: u32,
    /// The latest notices to each peer.
    sent: FxHashMap<HostId, Vec<HandshakeState>>,
}

impl Succession {
    pub fn new(keys: &PrivateKeys) -> Self {
        Self {
            due: keys.former().first().map(|_| 0),
            next: 0,
            unanswered_rounds: 0,
            sent: FxHashMap::default(),
        }
    }

    /// The host whose turn has come. A round is spread evenly over its time.
    pub fn next_peer(
        &mut self,
        now: Nanos,
        hosts: &HostList,
        host_timeout: Nanos,
        joining: impl Fn() -> bool,
    ) -> Option<HostEntry> {
        let (due, all) = (self.due.take_if(|due| *due <= now)?, hosts.entries());
        if self.next >= all.len() {
            self.next = 0;
            self.unanswered_rounds = if joining() {
                0
            } else {
                self.unanswered_rounds + 1
            };
            if self.unanswered_rounds > LAST_ROUNDS {
                self.sent = FxHashMap::default();
                return None;
            }
        }
        // After a pause it goes on at its pace, and makes up for only a few turns.
        let turn = host_timeout / ROUNDS_PER_TIMEOUT / all.len() as u64;
        self.due = Some(due.max(now.saturating_sub(turn * (all.len() as u64 / 64))) + turn);
        self.next += 1;
        all.get(self.next - 1).copied()
    }

    /// One for each key that the peer may list for this host. It names the address to answer at.
    pub fn notices(&mut self, own: &Identity, hosts: &HostList, peer: &HostEntry) -> Vec<Message> {
        let Some(entry) = hosts.get(own.host).filter(|_| peer.host != own.host) else {
            return Vec::new();
        };
        let (header, address) = (own.header(peer, Kind::Notice, 0), entry.address.to_string());
        let notice = |key| {
            let mut state = begin(key, peer, &header, true)?;
            Some((
                write_message(&mut state, &header, address.as_bytes())?,
                state,
            ))
        };
        let (notices, states) = own.keys.former().iter().filter_map(notice).unzip();
        self.sent.insert(peer.host, states);
        notices
    }

    /// Returns whether this is the peer's first authentic answer to its latest notices.
    pub fn take_answer(&mut self, from: HostId, answer: &[u8]) -> bool {
        let mut states = self.sent.get_mut(&from).into_iter().flatten();
        let authentic = states.any(|state| read_message(state, answer).is_some());
        if authentic {
            self.unanswered_rounds = 0;
        }
        authentic
    }
}

/// The answer to a notice that is made with the key that this host lists, and where to send it.
pub fn answer(own: &Identity, peer: &HostEntry, notice: &[u8]) -> Option<(SocketAddr, Message)> {
    own.keys.iter().find_map(|key| {
        let mut state = begin(key, peer, &notice[..HEADER_BYTES], false)?;
        let address = String::from_utf8(read_message(&mut state, notice)?).ok()?;
        let answer = write_message(&mut state, &own.header(peer, Kind::Noted, 0), &[])?;
        Some((address.parse().ok()?, answer))
    })
}
