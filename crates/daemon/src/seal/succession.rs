//! A machine that replaces another tells the hosts which still list the old one, so that they wait
//! for the new list and fail no coflow.
//!
//! It proves its claim with the old machine's key, in a handshake that makes no session. So it cannot
//! act as that host until it is listed. `journal/early-replacements.md` has the other designs.

use std::net::SocketAddr;

use rustc_hash::FxHashMap;
use snow::HandshakeState;
use tagflow_protocol::{HostId, MILLISECOND, Nanos};

use super::envelope::{HEADER_BYTES, Kind};
use super::handshake::{Identity, Message, begin, read_message, write_message};
use super::vigil::{Stance, Vigil};
use crate::config::{HostEntry, HostList, PrivateKeys};

/// Rounds of notices in a host timeout, so that a few may be lost.
const ROUNDS_PER_TIMEOUT: u64 = 8;
/// The list is out once the cluster has accepted this host, and so many rounds go unanswered.
const LAST_ROUNDS: u32 = 3;
/// In a vigil, a round takes this long at first, or this long for each host, and then ever longer.
const QUICK_ROUND: Nanos = 200 * MILLISECOND;
const QUICK_TURN: Nanos = 2 * MILLISECOND;
/// In a notice's header, in place of a session: which key it is made with.
const BY_FORMER_KEY: u32 = 0;
pub const BY_OWN_KEY: u32 = 1;
/// In an answer: its sender keeps a vigil too, or has had a session with the key that it lists.
pub const IS_NEW: &[u8] = &[1];
pub const HAS_MET: &[u8] = &[2];

pub struct Succession {
    /// When the next notice is to be sent.
    pub due: Option<Nanos>,
    /// The place in the host list that the round has come to.
    next: usize,
    unanswered_rounds: u32,
    /// The latest notices to each peer, and which key each was made with.
    sent: FxHashMap<HostId, Vec<(HandshakeState, u32)>>,
    /// While there is one, this machine makes no session.
    pub vigil: Option<Vigil>,
}

impl Succession {
    pub fn new(host: HostId, keys: &PrivateKeys) -> Self {
        Self {
            due: keys.former().first().map(|_| 0),
            vigil: keys
                .former()
                .first()
                .map(|_| Vigil::new(host, keys.mates.clone())),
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
        if due == 0 && !joining() {
            // The cluster accepted it before this start.
            self.vigil = None;
        }
        if self.next >= all.len() {
            self.next = 0;
            self.vigil.take_if(|vigil| {
                vigil.rounds += 1;
                vigil.is_over(now, hosts, host_timeout)
            });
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
        let mut round = host_timeout / ROUNDS_PER_TIMEOUT;
        if let Some(vigil) = &self.vigil {
            let quick = QUICK_ROUND.max(QUICK_TURN * all.len() as u64);
            round = round.min(quick * (1 + vigil.rounds / 8));
        }
        let turn = round / all.len() as u64;
        self.due = Some(due.max(now.saturating_sub(turn * (all.len() as u64 / 64))) + turn);
        self.next += 1;
        all.get(self.next - 1).copied()
    }

    /// One for each key that the peer may list for this host. It names the address to answer at.
    /// In a vigil that includes its own, so that peers with the new list wait for it too.
    pub fn notices(&mut self, own: &Identity, hosts: &HostList, peer: &HostEntry) -> Vec<Message> {
        let Some(entry) = hosts.get(own.host).filter(|_| peer.host != own.host) else {
            return Vec::new();
        };
        let address = entry.address.to_string();
        let notice = |(key, by)| {
            let header = own.header(peer, Kind::Notice, by);
            let mut state = begin(key, peer, &header, true)?;
            Some((
                write_message(&mut state, &header, address.as_bytes())?,
                (state, by),
            ))
        };
        let former = own.keys.former().iter().map(|key| (key, BY_FORMER_KEY));
        let present = own.keys.iter().filter(|_| self.vigil.is_some());
        let keys = former.chain(present.map(|key| (key, BY_OWN_KEY)));
        let (notices, states) = keys.filter_map(notice).unzip();
        self.sent.insert(peer.host, states);
        notices
    }

    /// Returns whether this is the peer's first authentic answer to its latest notices.
    pub fn take_answer(&mut self, now: Nanos, from: HostId, answer: &[u8]) -> bool {
        let mut states = self.sent.get_mut(&from).into_iter().flatten();
        let read = states.find_map(|(state, by)| Some((read_message(state, answer)?, *by)));
        let Some((payload, by)) = read else {
            return false;
        };
        self.unanswered_rounds = 0;
        if by == BY_OWN_KEY && payload == HAS_MET {
            // Its vigil ended before this start, on a disk that it has lost.
            self.vigil = None;
        }
        if let Some(vigil) = &mut self.vigil {
            let stance = match by {
                BY_OWN_KEY if payload.is_empty() => Stance::ListsNew,
                BY_OWN_KEY => Stance::IsNew,
                _ => Stance::ListsOld(now),
            };
            vigil.note(from, stance);
        }
        true
    }
}

/// The answer to a notice that is made with the key that this host lists, and where to send it.
pub fn answer(
    own: &Identity,
    peer: &HostEntry,
    notice: &[u8],
    payload: &[u8],
) -> Option<(SocketAddr, Message)> {
    own.keys.iter().find_map(|key| {
        let mut state = begin(key, peer, &notice[..HEADER_BYTES], false)?;
        let address = String::from_utf8(read_message(&mut state, notice)?).ok()?;
        let answer = write_message(&mut state, &own.header(peer, Kind::Noted, 0), payload)?;
        Some((address.parse().ok()?, answer))
    })
}
