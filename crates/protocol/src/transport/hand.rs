//! The credit that a sender holds, in the order that it will spend it.

use std::ops::Range;

use super::config::Config;
use super::queue::{Key, Pending, Slot};
use super::wire::{Grant, Handle};
use crate::Nanos;

struct Credit {
    key: Key,
    slot: Slot,
    grant: Grant,
    came_at: Nanos,
    /// Bytes of other flows sent since it came. Waits are counted in bytes, not time, so that a
    /// thread that was descheduled hands nothing back.
    passed: u64,
}

/// Best first. Handing back keeps it short.
#[derive(Default)]
pub(super) struct Hand(Vec<Credit>);

impl Hand {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn insert(&mut self, now: Nanos, key: Key, slot: Slot, grant: Grant) {
        let at = self.0.partition_point(|held| held.key <= key);
        self.0.insert(
            at,
            Credit {
                key,
                slot,
                grant,
                came_at: now,
                passed: 0,
            },
        );
    }

    /// Drops a flow's credit for the bytes of `void`.
    pub fn discard(&mut self, flow: Handle, void: Range<u64>) {
        self.0.retain_mut(|Credit { grant, .. }| {
            if grant.sender == flow && grant.offset < void.end && void.start < grant.end() {
                // Should that leave both ends, the far one is granted again like any loss.
                let kept = match grant.offset < void.start {
                    true => grant.offset..void.start,
                    false => void.end.min(grant.end())..grant.end(),
                };
                (grant.offset, grant.length) = (kept.start, (kept.end - kept.start) as u32);
            }
            grant.length > 0
        });
    }

    pub fn pending(&self, slot: Slot, flow: Handle) -> Pending {
        let mut pending = Pending::default();
        for held in self.0.iter().filter(|held| held.slot == slot) {
            pending.coflow_bytes += u64::from(held.grant.length);
            if held.grant.sender == flow {
                pending.flow_bytes += u64::from(held.grant.length);
                pending.last = held.key;
            }
        }
        pending
    }

    /// How much would go before a flow's next credit, if that had this key.
    pub fn ahead_of(&self, config: &Config, key: Key, flow: Handle) -> u64 {
        let ahead = self
            .0
            .iter()
            .filter(|held| held.key <= key || held.grant.sender == flow);
        ahead.map(|held| config.cost_of(held.grant.length)).sum()
    }

    /// Takes up to a burst of the best credit, which is a long one if that credit `is_bulk`, and says when it came.
    pub fn take_best(
        &mut self,
        config: &Config,
        is_bulk: impl FnOnce(Slot, &Grant) -> bool,
    ) -> Option<(Grant, Nanos)> {
        let best = self.0.first_mut()?;
        let came_at = best.came_at;
        let bytes = match best.grant.length > config.burst_bytes && is_bulk(best.slot, &best.grant)
        {
            true => config.long_burst_bytes(),
            false => config.burst_bytes,
        };
        let grant = best.grant.split_off(bytes);
        if best.grant.length == 0 {
            self.0.remove(0);
        }
        for held in self
            .0
            .iter_mut()
            .filter(|held| held.grant.sender != grant.sender)
        {
            held.passed += config.cost_of(grant.length);
        }
        Some((grant, came_at))
    }

    /// Takes a credit that other flows would keep waiting too long, and counts the quanta before it
    /// that its flow keeps.
    pub fn take_stranded(&mut self, config: &Config) -> Option<(Grant, u64)> {
        let most = config.margins().hold;
        let cost = |held: &Credit| config.cost_of(held.grant.length);
        let mut ahead = 0;
        for (at, credit) in self.0.iter().enumerate() {
            let own = || {
                self.0[..at]
                    .iter()
                    .filter(|held| held.grant.sender == credit.grant.sender)
            };
            let wait = credit.passed + ahead;
            if !credit.grant.turn && wait > most && wait - own().map(cost).sum::<u64>() > most {
                let kept = own().map(cost).sum::<u64>().div_ceil(config.quantum());
                return Some((self.0.remove(at).grant, kept));
            }
            ahead += cost(credit);
        }
        None
    }
}
