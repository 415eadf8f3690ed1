//! How many records a keeper holds for each tenant, so that none can take the room of the others.

use std::collections::BTreeMap;

use crate::control::config::Config;
use crate::control::context::stewarded::Holding;
use crate::control::context::{Context, Stewardship};
use crate::control::message::Full;
use crate::control::record::payer::Payer;

/// What [`Config::max_records`] allows for each. A last record that packs to more counts for more.
pub const RECORD_BYTES: usize = 48;
/// A register takes twenty times that until it is released. So there may be only so many, or so many
/// for each coflow that the host may keep.
const REGISTERS: usize = 400_000;
const REGISTERS_PER_COFLOW: usize = 4;

/// What one register counts as.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Charge {
    pub payer: Payer,
    /// It holds an unreleased coflow, and the keeper has yet to catch up on that.
    pub live: bool,
    pub unsure: bool,
    /// The size of the coflow's compressed manifests.
    pub bytes: u64,
    pub reading_bytes: u64,
    pub is_released: bool,
    /// At least [`RECORD_BYTES`].
    pub record_bytes: u32,
}

impl Charge {
    /// That of a register which only waits to expire.
    pub fn record(payer: Payer) -> Self {
        Self {
            payer,
            live: false,
            unsure: false,
            bytes: 0,
            reading_bytes: 0,
            is_released: false,
            record_bytes: RECORD_BYTES as u32,
        }
    }

    pub fn last_record(payer: Payer, packed_bytes: usize) -> Self {
        Self {
            is_released: true,
            record_bytes: packed_bytes.max(RECORD_BYTES) as u32,
            ..Self::record(payer)
        }
    }
}

#[derive(Clone, Copy, Default)]
pub struct Counts {
    pub records: usize,
    record_bytes: usize,
    unreleased: usize,
    pub live: usize,
    pub unsure: usize,
    pub bytes: u64,
    reading_bytes: u64,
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
                counts.record_bytes =
                    (counts.record_bytes).strict_add_signed(step * charge.record_bytes as isize);
                counts.unreleased =
                    (counts.unreleased).strict_add_signed(step * isize::from(!charge.is_released));
                counts.bytes = (counts.bytes).strict_add_signed(step as i64 * charge.bytes as i64);
                counts.reading_bytes = (counts.reading_bytes)
                    .strict_add_signed(step as i64 * charge.reading_bytes as i64);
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
            let own = self.payers.get(&payer).copied().unwrap_or_default();
            let kept = Holding {
                coflows: own.live as u64,
                manifest_bytes: own.bytes,
                reading_bytes: own.reading_bytes,
            };
            cx.stewarded_mut().set_kept(payer, kept);
        }
    }

    /// What the tenant has used up its portion of.
    pub fn check(&self, config: &Config, payer: Payer) -> Option<Full> {
        let own = self.payers.get(&payer).copied().unwrap_or_default();
        let is_over = |count: fn(Counts) -> usize, limit: usize| {
            let others = count(self.total) - count(own);
            count(own) as u64 >= config.portion(limit as u64, others as u64)
        };
        let most_bytes = config.max_records.saturating_mul(RECORD_BYTES);
        let registers = REGISTERS.max(config.max_coflows.saturating_mul(REGISTERS_PER_COFLOW));
        if is_over(|it| it.record_bytes, most_bytes) || is_over(|it| it.unreleased, registers) {
            Some(Full::Records)
        } else {
            is_over(|counts| counts.live, config.max_coflows).then_some(Full::Coflows)
        }
    }
}
