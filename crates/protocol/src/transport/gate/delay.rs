//! Priority by delay: a receiver paces each coflow's grants to other racks, and cuts the pace when the
//! round trip passes a target that is lower for heavier coflows. `DELAY=1 RACK=2` turns it on alone.

use rustc_hash::FxHashMap;

use super::Rate;
use crate::transport::config::Config;
use crate::transport::queue::Slot;
use crate::{Nanos, knob};

struct Pace {
    rate: Rate,
    paid_at: Nanos,
    cut_at: Nanos,
    sampled_at: Nanos,
}

pub struct ByDelay {
    paces: FxHashMap<Slot, Pace>,
    link: Rate,
    quantum: f32,
}

impl ByDelay {
    pub fn new(config: &Config) -> Self {
        Self {
            paces: FxHashMap::default(),
            link: super::rate_of(config),
            quantum: config.quantum_bytes as f32,
        }
    }

    pub fn opens_at(&self, slot: Slot) -> Nanos {
        self.paces.get(&slot).map_or(0, |pace| pace.paid_at)
    }

    pub fn charge(&mut self, now: Nanos, slot: Slot, bytes: f32) {
        if let Some(pace) = self.paces.get_mut(&slot) {
            let from = pace
                .paid_at
                .max(now.saturating_sub((self.quantum / self.link) as Nanos));
            pace.paid_at = from.saturating_add_signed((bytes / pace.rate) as i64);
        }
    }

    pub fn remove(&mut self, slot: Slot) {
        self.paces.remove(&slot);
    }

    /// `lateness` is what the coflow's size adds to its rank, in microseconds.
    pub fn sample(&mut self, now: Nanos, slot: Slot, lateness: u64, issued: Nanos, delay: Nanos) {
        let quantum_time = self.quantum / self.link;
        let octaves = (lateness as f32 * 1e3 / quantum_time / knob!("LIGHT", 4096) as f32)
            .max(1.0)
            .log2();
        let heavy = (octaves / knob!("OCTAVES", 10) as f32).min(1.0);
        let (high, low) = (knob!("HIGH", 16) as f32, knob!("LOW", 3) as f32);
        let target = quantum_time * high * (low / high).powf(heavy);
        let new = || Pace {
            rate: self.link,
            paid_at: 0,
            cut_at: 0,
            sampled_at: now,
        };
        if delay as f32 > target {
            let pace = self.paces.entry(slot).or_insert_with(new);
            if issued >= pace.cut_at {
                let kept = 1.0 - knob!("CUT", 0.8) as f32 * (1.0 - target / delay as f32);
                (pace.rate, pace.cut_at) =
                    ((pace.rate * kept.max(0.5)).max(self.link / 128.0), now);
            }
            pace.sampled_at = now;
        } else if let Some(pace) = self.paces.get_mut(&slot) {
            let time = (now - std::mem::replace(&mut pace.sampled_at, now)) as f32 / quantum_time;
            pace.rate +=
                self.link * time * knob!("RISE", 0.004) as f32 * ((1.0 - heavy) * 7.0).exp2();
            if pace.rate >= self.link {
                self.paces.remove(&slot);
            }
        }
    }
}
