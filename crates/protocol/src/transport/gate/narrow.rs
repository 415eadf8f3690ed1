//! A link that carries far less than it is configured to, as when it has silently gone slow.
//!
//! Its queue then holds whole windows, in no order. Bursts that stay late for longer than that queue is
//! long show the real rate. The gate shuts until the queue has drained, and then holds the traffic to
//! that rate. The constants are from `journal/gray-links.md`.

use rustc_hash::FxHashSet;

use super::Rate;
use super::capacity::Capacity;
use crate::transport::config::Config;
use crate::{HostId, Nanos, SECOND, knob};

/// Late bursts in a row.
struct Spell {
    began: Nanos,
    /// The queue at its start and lately, and when that was.
    first_delay: Nanos,
    delay: Nanos,
    latest: Nanos,
    /// After the first burst.
    bytes: f32,
    peers: FxHashSet<HostId>,
}

pub struct Narrow {
    /// The peers that are behind it, or `None` for all.
    peers: Option<FxHashSet<HostId>>,
    capacity: Capacity,
    /// When the limit will have paid for all that has passed.
    paid_at: Nanos,
    /// When the limit may next rise.
    rises_at: Nanos,
    spell: Option<Spell>,
    /// The delay that the last pause should have removed, and when its effect shows.
    drained: (Nanos, Nanos),
    /// A delay that no pause removes, and until when it is ignored.
    foreign: (Nanos, Nanos),
    link: Rate,
    burst: f32,
    quantum: f32,
}

impl Narrow {
    pub fn new(config: &Config, for_all: bool) -> Self {
        Self {
            peers: (!for_all).then(FxHashSet::default),
            capacity: Capacity::UNKNOWN,
            paid_at: 0,
            rises_at: 0,
            spell: None,
            drained: (0, 0),
            foreign: (0, 0),
            link: super::rate_of(config),
            burst: config.burst_bytes as f32,
            quantum: config.quantum_bytes as f32,
        }
    }

    pub fn is_engaged(&self) -> bool {
        self.capacity.is_known()
    }

    pub fn is_crossed_to(&self, peer: HostId) -> bool {
        self.is_engaged() && self.peers.as_ref().is_none_or(|all| all.contains(&peer))
    }

    /// Whether late bursts are this host's own link's doing, so far as it can tell.
    pub fn is_to_blame(&self) -> bool {
        self.is_engaged() || self.spell.as_ref().is_some_and(|s| s.peers.len() > 1)
    }

    fn open(&mut self) {
        if knob!("NTRACE", 0) > 0.0 {
            crate::trace!("open {}", self.peers.is_none());
        }
        self.capacity = Capacity::UNKNOWN;
        self.peers
            .iter_mut()
            .for_each(|peers| *peers = FxHashSet::default());
        self.paid_at = 0;
    }

    fn time_of(&self, bytes: f32) -> Nanos {
        (bytes / self.capacity.limit()) as Nanos
    }

    /// When no more than `debt` bytes will be owed.
    pub fn opens_at(&mut self, now: Nanos, debt: f32) -> Nanos {
        let at = self.paid_at.saturating_sub(self.time_of(debt));
        self.spell
            .take_if(|spell| now > spell.latest + 2 * spell.delay);
        if at > now && now >= self.rises_at && self.spell.is_none() {
            self.capacity.held_back();
            self.rises_at = now
                + self
                    .time_of(knob!("NROUND", 1) as f32 * self.quantum)
                    .max((8.0 * self.quantum / self.link) as Nanos);
            if self.capacity.limit() > self.link {
                self.open();
                return now;
            }
        }
        at.max(now)
    }

    pub fn charge(&mut self, now: Nanos, bytes: f32) {
        let time = self.time_of(bytes.abs());
        self.paid_at = match bytes < 0.0 {
            true => self.paid_at.saturating_sub(time),
            false => {
                self.paid_at
                    .max(now.saturating_sub(self.time_of(knob!("NBANK", 1) as f32 * self.quantum)))
                    + time
            }
        };
    }

    /// A burst came in good time, so no queue stands on the link.
    pub fn prompt(&mut self) {
        self.spell = None;
    }

    /// So many bytes to or from `peer` waited in a queue for `delay`.
    pub fn late(&mut self, now: Nanos, peer: HostId, bytes: u32, delay: Nanos) {
        if now < self.drained.1 || (delay < self.foreign.0 && now < self.foreign.1) {
            return;
        }
        self.spell
            .take_if(|spell| now > spell.latest + 2 * spell.delay);
        let spell = self.spell.get_or_insert_with(|| Spell {
            began: now,
            first_delay: delay,
            delay,
            latest: now,
            bytes: -(bytes as f32),
            peers: FxHashSet::default(),
        });
        spell.bytes += bytes as f32;
        (spell.delay, spell.latest) = (delay, now);
        spell.peers.insert(peer);
        // After a stall, late bursts come all at once.
        let has_stood = now >= spell.began + spell.first_delay
            && spell.bytes >= knob!("NBURSTS", 4) as f32 * self.burst;
        let is_own = self.peers.is_some() || self.capacity.is_known() || spell.peers.len() > 1;
        if let Some(spell) = self.spell.take_if(|_| has_stood && is_own) {
            self.conclude(now, spell);
        }
    }

    fn conclude(&mut self, now: Nanos, spell: Spell) {
        let delivered = spell.bytes / (now - spell.began) as f32;
        let (before, shows_at) = self.drained;
        let is_unmoved =
            spell.began < shows_at + before && spell.first_delay.abs_diff(before) < before / 4;
        if knob!("NTRACE", 0) > 0.0 {
            crate::trace!(
                "N {:p} {} own {} delivered {:.3} limit {:.3} delay {}..{} span {} peers {} unmoved {}",
                self,
                now / 1000000,
                self.peers.is_none(),
                delivered / self.link,
                self.capacity.limit() / self.link,
                spell.first_delay / 1000000,
                spell.delay / 1000000,
                (now - spell.began) / 1000000,
                spell.peers.len(),
                is_unmoved
            );
        }
        if is_unmoved || delivered > knob!("NMOST", 0.5) as f32 * self.link {
            self.foreign = (2 * spell.delay, now + 2 * SECOND);
            return self.open();
        }
        self.capacity.set(delivered.max(self.link / 1024.0));
        self.peers
            .iter_mut()
            .for_each(|peers| peers.extend(&spell.peers));
        self.paid_at = now + spell.delay;
        self.rises_at = self.paid_at;
        self.drained = (spell.delay, now + 3 * spell.delay / 2);
    }
}
