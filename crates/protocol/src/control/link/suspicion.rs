//! The link's side of the [hints](super::hints): what roles may ask of them, and what feeds them.

use super::hints::Counts;
use super::{Ailment, Condition, Event, Hint, Link, Note};
use crate::control::chain::{Chain, Change};
use crate::{HostId, Nanos};

impl Link {
    /// Why to put no work on any host, this one too, as far as this one has seen or heard. It is only a hint.
    pub fn ailment(&self, host: HostId) -> Option<Ailment> {
        self.hints.ailment(host)
    }

    /// Whether the host has been silent to its neighbours for most of a second, and has not denied that.
    pub fn is_said_to_be_silent(&self, host: HostId) -> bool {
        self.hints.is_said_to_be_silent(host)
    }

    /// The bytes that a host could be promised, as it last said. `None` if it has not, or has no limit.
    pub fn room(&self, host: HostId) -> Option<u64> {
        self.hints.room(host)
    }

    /// Every active host, in order.
    pub fn hints(&self, now: Nanos, chain: &Chain) -> Vec<Hint> {
        self.hints.list(now, chain)
    }

    pub fn hint_counts(&self) -> Counts {
        self.hints.counts
    }

    /// Has a peer's silence show as its ailment within a few round trips. It costs nothing for the first 40 ms.
    pub fn look_out_for(&mut self, now: Nanos, host: HostId) {
        self.hints.look_out_for(now, host);
    }

    pub fn stop_looking_out_for(&mut self, now: Nanos, host: HostId) {
        self.hints.stop_looking_out_for(now, host);
    }

    pub fn tell_slow(&mut self, now: Nanos, chain: &Chain, host: HostId) {
        self.hints.complain(now, chain, host, Ailment::Slow);
        self.follow_hints();
    }

    #[inline]
    pub fn set_condition(&mut self, now: Nanos, condition: Condition) {
        self.hints.set_condition(now, condition);
        self.follow_hints();
    }

    /// The chain has gained these changes, or with `None` any at all.
    pub fn on_epoch(&mut self, now: Nanos, chain: &Chain, changes: Option<&[Change]>) {
        self.hints.on_epoch(now, chain, changes);
        self.follow_hints();
    }

    /// Takes the datagram if it is of the hints, and returns whether it is.
    pub fn receive_hint(&mut self, now: Nanos, chain: &Chain, from: HostId, bytes: &[u8]) -> bool {
        if !Note::is_in(bytes) {
            return false;
        }
        match Note::decode(bytes) {
            Some(note) => self.hints.receive(now, chain, from, note),
            None => self.events.push_back(Event::Unknown(from)),
        }
        self.follow_hints();
        true
    }

    pub fn review_hints(&mut self, now: Nanos, chain: &Chain) {
        if self.hints.deadline().is_some_and(|at| at <= now) {
            let strained_step = 2 * self.strain.delay(now);
            self.hints.set_strained_step(strained_step);
            let has_met = |host| self.peers.get(&host).is_some_and(|it| it.boot.is_some());
            self.hints.handle_timeout(now, chain, has_met);
            self.follow_hints();
        }
    }

    #[inline]
    fn follow_hints(&mut self) {
        while let Some(host) = self.hints.changed.pop() {
            self.review_doubt(host);
            self.events.push_back(Event::Hint(host));
        }
    }
}
