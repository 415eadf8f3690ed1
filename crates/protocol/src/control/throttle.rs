//! Refuses new coflows while admissions queue, so that those already taken get the CPU and end.
//!
//! Overload shows in no one queue, since every thread of every host waits its turn. But an admission
//! passes through nearly all of them, and waits for no link or rank. Once those take too long, a tenant
//! may have only as many under way as ended in that time. By Little's law they then take about so long,
//! and where the delay is no queue the limit grows. `journal/overload.md` has the measurements.

use std::collections::{BTreeMap, VecDeque};

use super::link::Pace;
use super::payer::Payer;
use crate::{MILLISECOND, Nanos};

/// How long an admission may take, beyond its waits in the queues of slow links.
const TARGET: Nanos = 250 * MILLISECOND;
const LINK_QUEUES: u64 = 8;
/// So many may always be under way, and in proportion fewer while each takes over twice the target.
const LEAST_DRAFTS: u64 = 8;
/// In targets: how long the limit lasts with no refusal, and with no admission.
const CALM: u64 = 4;
const STALLED: u64 = 40;

#[derive(Default)]
pub struct Throttle(BTreeMap<Payer, Tenant>);

#[derive(Default)]
struct Tenant {
    drafts: u64,
    limit: Option<Limit>,
}

struct Limit {
    /// When each admission of the last target's time ended.
    admitted: VecDeque<Nanos>,
    least_drafts: u64,
    calm_at: Nanos,
    stalled_at: Nanos,
}

fn target(pace: &Pace) -> Nanos {
    TARGET + LINK_QUEUES * pace.queue_time()
}

impl Throttle {
    pub fn begin_draft(&mut self, payer: Payer) {
        self.0.entry(payer).or_default().drafts += 1;
    }

    /// `took` is `None` unless it was admitted, and its time speaks of load and not of its own work or a fault.
    pub fn end_draft(&mut self, now: Nanos, pace: &Pace, payer: Payer, took: Option<Nanos>) {
        let tenant = self.0.get_mut(&payer).expect("the draft was begun");
        tenant.drafts -= 1;
        if let Some(took) = took {
            let target = target(pace);
            let least_drafts = (LEAST_DRAFTS * 2 * target / took.max(2 * target)).max(1);
            if took > 2 * target && tenant.drafts >= least_drafts {
                tenant.limit.take_if(|limit| limit.has_ended(now));
                tenant.limit.get_or_insert(Limit {
                    admitted: VecDeque::new(),
                    least_drafts,
                    calm_at: now + CALM * target,
                    stalled_at: now + STALLED * target,
                });
            }
            if let Some(limit) = tenant.limit_at(now, target) {
                limit.admitted.push_back(now);
                (limit.least_drafts, limit.stalled_at) = (least_drafts, now + STALLED * target);
            }
        }
        if tenant.drafts == 0 && tenant.limit.is_none() {
            self.0.remove(&payer);
        }
    }

    pub fn refuses(&mut self, now: Nanos, pace: &Pace, payer: Payer) -> bool {
        let Some(tenant) = self.0.get_mut(&payer) else {
            return false;
        };
        let (drafts, target) = (tenant.drafts, target(pace));
        match tenant.limit_at(now, target) {
            Some(limit) if drafts >= limit.least_drafts.max(limit.admitted.len() as u64) => {
                limit.calm_at = now + CALM * target;
                true
            }
            _ => false,
        }
    }
}

impl Tenant {
    fn limit_at(&mut self, now: Nanos, target: Nanos) -> Option<&mut Limit> {
        self.limit.take_if(|limit| limit.has_ended(now));
        let limit = self.limit.as_mut()?;
        while (limit.admitted.pop_front_if(|at| *at + target <= now)).is_some() {}
        Some(limit)
    }
}

impl Limit {
    fn has_ended(&self, now: Nanos) -> bool {
        self.calm_at.min(self.stalled_at) <= now
    }
}
