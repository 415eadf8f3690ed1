//! How many records a keeper holds for each tenant, so that none can take the room of the others.

use std::collections::BTreeMap;

use crate::control::Config;
use crate::control::context::{Context, Stewardship};
use crate::control::message::Full;
use crate::control::payer::Payer;

/// What one register counts as.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Charge {
    pub payer: Payer,
    /// It holds an unreleased coflow, and the keeper has yet to catch up on that.
    pub live: bool,
    pub unsure: bool,
    /// Those of its compressed manifests.
    pub bytes: u64,
}

impl Charge {
    /// That of a register which only waits to expire.
    pub fn record(payer: Payer) -> Self {
        Self {
            payer,
            live: false,
            unsure: false,
            bytes: 0,
        }
    }
}

#[derive(Clone, Copy, Default)]
pub struct Counts {
    pub records: usize,
    pub live: usize,
    pub unsure: usize,
    pub bytes: u64,
}

#[derive(Default)]
pub struct Usage {
    pub total: Counts,
    payers: BTreeMap<Payer, Counts>,
}

impl Usage {
    pub fn replace(&mut self, old: Option<Charge>, new: Option<Charge>) {
        for (charge, step) in [(new, 1), (old, -1)] {
            let Some(charge) = charge.filter(|_| old != new) else {
                continue;
            };
            let own = self.payers.entry(charge.payer).or_default();
            for counts in [&mut *own, &mut self.total] {
                counts.records = counts.records.strict_add_signed(step);
                counts.bytes = (counts.bytes).strict_add_signed(step as i64 * charge.bytes as i64);
                counts.live = counts
                    .live
                    .strict_add_signed(step * isize::from(charge.live));
                counts.unsure =
                    (counts.unsure).strict_add_signed(step * isize::from(charge.unsure));
            }
            if own.records == 0 {
                self.payers.remove(&charge.payer);
            }
        }
    }

    /// The same for an unreleased coflow's, whose bytes this host's stewards must know of.
    pub fn replace_live(&mut self, cx: &mut Context, old: Option<Charge>, new: Option<Charge>) {
        self.replace(old, new);
        for Charge { payer, .. } in [old, new].into_iter().flatten().filter(|_| old != new) {
            let bytes = self.payers.get(&payer).map_or(0, |own| own.bytes);
            cx.stewarded_mut().set_kept(payer, bytes);
        }
    }

    /// What the tenant has used up its portion of.
    pub fn check(&self, config: &Config, payer: Payer) -> Option<Full> {
        let own = self.payers.get(&payer).copied().unwrap_or_default();
        let is_over = |count: fn(Counts) -> usize, limit: usize| {
            let others = count(self.total) - count(own);
            count(own) as u64 >= config.portion(limit as u64, others as u64)
        };
        if is_over(|counts| counts.records, config.max_records) {
            Some(Full::Records)
        } else {
            is_over(|counts| counts.live, config.max_coflows).then_some(Full::Coflows)
        }
    }
}
