//! Which messages an earlier boot of their receiver can have had too.
//!
//! Hosts ask each other which boot they are in, and messages arrive in order. So whatever follows an
//! answer was sent after the asking boot began. The answer also dates a share that came before it: **that was dealt no
//! earlier than its age before the question,** however long any datagram took.

use std::collections::{BTreeMap, BTreeSet};

use crate::control::message::Message;
use crate::{HostId, MILLISECOND, Nanos};

/// An age counts twice, and this much more, since steady clocks differ in rate and lag each other.
const SLACK: Nanos = 100 * MILLISECOND;

pub struct Greetings {
    /// No host has had an earlier boot.
    founding: bool,
    /// The peers that have answered this boot, and those that it has answered.
    heard: BTreeSet<HostId>,
    answered: BTreeSet<HostId>,
    /// When the others were first asked.
    asked: BTreeMap<HostId, Nanos>,
    /// By peer, a share and all that has followed it, and until when they wait for the answer.
    waiting: BTreeMap<HostId, (Nanos, Vec<Message>)>,
}

impl Greetings {
    pub fn new(host: HostId, founding: bool) -> Self {
        Self {
            founding,
            heard: [host].into(),
            answered: [host].into(),
            asked: BTreeMap::new(),
            waiting: BTreeMap::new(),
        }
    }

    pub fn on_asked(&mut self, peer: HostId, now: Nanos) {
        if !self.has_heard(peer) {
            self.asked.entry(peer).or_insert(now);
        }
    }

    pub fn on_heard(&mut self, peer: HostId) {
        self.heard.insert(peer);
        self.asked.remove(&peer);
    }

    /// Whether a share that has this age at the peer's answer was dealt after `born_at`.
    pub fn shows_later(&self, peer: HostId, age: Nanos, born_at: Nanos) -> bool {
        (self.asked.get(&peer)).is_some_and(|&at| born_at + 2 * age + SLACK <= at)
    }

    pub fn is_waiting(&self, peer: HostId) -> bool {
        self.waiting.contains_key(&peer)
    }

    /// Returns when the wait ends: at `until`, unless it had begun.
    pub fn put_off(&mut self, peer: HostId, message: Message, until: Nanos) -> Nanos {
        let (until, all) = self.waiting.entry(peer).or_insert((until, Vec::new()));
        all.push(message);
        *until
    }

    pub fn take_waiting(&mut self, peer: HostId) -> Vec<Message> {
        self.waiting.remove(&peer).unwrap_or_default().1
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
