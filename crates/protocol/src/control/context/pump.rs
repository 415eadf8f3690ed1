//! The context's other side: what comes in from the driver, and what goes out to it.

use super::turns::Chore;
use super::{Context, Timer};
use crate::control::config::{Config, Stats};
use crate::control::link;
use crate::control::message::Message;
use crate::io::{ENVELOPE_BYTES, Output};
use crate::{HostId, Nanos, earlier};

/// For [`Control`](crate::control::Control) alone. No role moves time or takes another's message.
pub trait Pump {
    fn set_now(&mut self, now: Nanos);
    fn set_wall_clock(&mut self, unix_nanos: u64);
    fn set_config(&mut self, config: Config);
    fn handle_datagram(&mut self, from: HostId, bytes: &[u8]);
    fn handle_link_timeout(&mut self);
    fn poll_timer(&mut self) -> Option<Timer>;
    fn poll_chore(&mut self) -> Option<Chore>;
    /// Whether some group may have moved since the last call.
    fn poll_moved(&mut self) -> bool;
    /// The next message from one of this host's roles to another.
    fn poll_local(&mut self) -> Option<Message>;
    fn poll_link_event(&mut self) -> Option<link::Event>;
    fn has_output(&self) -> bool;
    fn poll_output(&mut self) -> Option<Output>;
    fn poll_transmit(&mut self, now: Nanos) -> Option<(HostId, Vec<u8>)>;
    fn next_deadline(&self) -> Option<Nanos>;
    /// The figures that no role holds.
    fn stats(&self) -> Stats;
}

impl Pump for Context {
    #[inline]
    fn set_now(&mut self, now: Nanos) {
        self.now = self.now.max(now);
    }

    fn set_wall_clock(&mut self, unix_nanos: u64) {
        self.clock.set_wall(self.now, unix_nanos);
    }

    fn set_config(&mut self, config: Config) {
        self.link.set_host_timeout(config.host_timeout);
        self.config = config;
    }

    fn handle_datagram(&mut self, from: HostId, bytes: &[u8]) {
        self.stats.bytes_received += (bytes.len() + ENVELOPE_BYTES) as u64;
        if self.is_peer(from)
            && let Some(reading) = self.link.receive(self.now, from, bytes)
        {
            self.clock.observe(self.now, reading);
        }
    }

    fn handle_link_timeout(&mut self) {
        self.link.handle_timeout(self.now);
    }

    fn poll_timer(&mut self) -> Option<Timer> {
        self.timers.pop_due(self.now)
    }

    fn poll_chore(&mut self) -> Option<Chore> {
        self.turns.chores.pop_due(self.now, &mut self.rng)
    }

    fn poll_moved(&mut self) -> bool {
        std::mem::take(&mut self.has_moved)
    }

    fn poll_local(&mut self) -> Option<Message> {
        self.local.pop_front()
    }

    fn poll_link_event(&mut self) -> Option<link::Event> {
        self.link.poll_event()
    }

    #[inline]
    fn has_output(&self) -> bool {
        !self.outputs.is_empty()
    }

    #[inline]
    fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    #[inline]
    fn poll_transmit(&mut self, now: Nanos) -> Option<(HostId, Vec<u8>)> {
        while self.link.can_transmit(now) {
            self.set_now(now);
            let (to, bytes) = self.link.poll_transmit(self.now, &self.clock)?;
            // A host that has left is as good as dead.
            if self.is_peer(to) {
                self.stats.bytes_sent += (bytes.len() + ENVELOPE_BYTES) as u64;
                return Some((to, bytes));
            }
        }
        None
    }

    #[inline]
    fn next_deadline(&self) -> Option<Nanos> {
        let own = earlier(self.timers.earliest(), self.turns.chores.deadline());
        earlier(own, self.link.next_deadline())
    }

    fn stats(&self) -> Stats {
        Stats {
            calls_in_progress: self.requests.len() as u64,
            peers_silent: self.link.suspects() as u64,
            draining: self.draining,
            retransmits: self.link.retransmits,
            ..self.stats
        }
    }
}
