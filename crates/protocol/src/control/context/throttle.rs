//! Refuses new coflows while they would only queue, so that those already taken get the CPU and end.
//!
//! Overload shows in no one queue, since every thread of every host waits its turn. But a new coflow's
//! *transit* passes through all of them: `steward/transit.rs` says when that ends. Once transits take too
//! long, a tenant may have only as many under way as ended in the target time. By Little's law they then
//! take about so long, and where the delay is no queue the limit grows. `journal/overload.md` has the measurements.

use std::collections::{BTreeMap, VecDeque};

use crate::control::link::Pace;
use crate::control::record::payer::Payer;
use crate::{MILLISECOND, Nanos};

/// How long a transit may take, beyond its waits in the queues of slow links.
const TARGET: Nanos = 250 * MILLISECOND;
const LINK_QUEUES: u64 = 8;
/// So many may always be under way, and in proportion fewer while each takes over twice the target.
const LEAST_TRANSITS: u64 = 8;
/// So many submissions may pass a new limit. A burst that ends within them is only slow, and none of it is refused.
const GRACE: u32 = 32;
/// In targets: how long the limit lasts with no refusal, and with no end of a transit.
const CALM: u64 = 4;
const STALLED: u64 = 40;

#[derive(Default)]
pub struct Throttle(BTreeMap<Payer, Tenant>);

#[derive(Default)]
struct Tenant {
    transits: u64,
    limit: Option<Limit>,
}

struct Limit {
    /// When each transit of the last target's time ended.
    ended: VecDeque<Nanos>,
    least_transits: u64,
    grace: u32,
    calm_at: Nanos,
    stalled_at: Nanos,
}

fn target(pace: &Pace) -> Nanos {
    TARGET + LINK_QUEUES * pace.queue_time()
}

impl Throttle {
    pub fn begin(&mut self, payer: Payer) {
        self.0.entry(payer).or_default().transits += 1;
    }

    /// `took` is `None` unless its time speaks of load and not of its own work or a fault.
    pub fn end(&mut self, now: Nanos, pace: &Pace, payer: Payer, took: Option<Nanos>) {
        let tenant = self.0.get_mut(&payer).expect("the transit was begun");
        tenant.transits -= 1;
        if let Some(took) = took {
            let target = target(pace);
            let least_transits = (LEAST_TRANSITS * 2 * target / took.max(2 * target)).max(1);
            if took > 2 * target && tenant.transits >= least_transits {
                tenant.limit.take_if(|limit| limit.has_ended(now));
                tenant.limit.get_or_insert(Limit {
                    ended: VecDeque::new(),
                    least_transits,
                    grace: GRACE,
                    calm_at: now + CALM * target,
                    stalled_at: now + STALLED * target,
                });
            }
            if let Some(limit) = tenant.limit_at(now, target) {
                limit.ended.push_back(now);
                (limit.least_transits, limit.stalled_at) = (least_transits, now + STALLED * target);
            }
        }
        if tenant.transits == 0 && tenant.limit.is_none() {
            self.0.remove(&payer);
        }
    }

    pub fn refuses(&mut self, now: Nanos, pace: &Pace, payer: Payer) -> bool {
        let Some(tenant) = self.0.get_mut(&payer) else {
            return false;
        };
        let (transits, target) = (tenant.transits, target(pace));
        match tenant.limit_at(now, target) {
            Some(limit) if transits >= limit.least_transits.max(limit.ended.len() as u64) => {
                limit.calm_at = now + CALM * target;
                let is_spent = limit.grace == 0;
                limit.grace = limit.grace.saturating_sub(1);
                is_spent
            }
            _ => false,
        }
    }
}

impl Tenant {
    fn limit_at(&mut self, now: Nanos, target: Nanos) -> Option<&mut Limit> {
        self.limit.take_if(|limit| limit.has_ended(now));
        let limit = self.limit.as_mut()?;
        while (limit.ended.pop_front_if(|at| *at + target <= now)).is_some() {}
        Some(limit)
    }
}

impl Limit {
    fn has_ended(&self, now: Nanos) -> bool {
        self.calm_at.min(self.stalled_at) <= now
    }
}
