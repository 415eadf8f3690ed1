//! Refuses new coflows while they would only queue, so that those already taken get the CPU and end.
//!
//! Overload shows in no one queue, since every thread of every host waits its turn. But a new coflow's
//! *transit* passes through all of them: `steward/transit.rs` says when that ends. Once transits take too
//! long, or many are under way and none ends, a tenant may have only as many under way as ended in the target
//! time. By Little's law they then take about so long. A delay that transits also have with few under way is no
//! queue of theirs, and refusals would not shorten it. So the target rises above it, and the limit grows.
//! `journal/overload.md` has the measurements.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::control::link::Pace;
use crate::control::record::payer::Payer;
use crate::{CoflowId, MILLISECOND, Nanos};

/// How long a transit may take, beyond its waits in the queues of slow links.
const TARGET: Nanos = 250 * MILLISECOND;
const LINK_QUEUES: u64 = 8;
/// The target rises to at most so many times itself: many hosts with a few transits each may share one queue.
const MOST_TARGETS: u64 = 5;
/// It follows the mean time of so many sparse transits.
const SPARSE_TIMES: usize = 8;
/// So many may always be under way, and in proportion fewer while each takes over twice the target.
const LEAST_TRANSITS: u64 = 8;
/// So many quick transits begin a limit by their age, without waiting for one to end.
const FLOOD: usize = 64;
/// So many submissions may pass a new limit. A burst that ends within them is only slow, and none of it is refused.
const GRACE: u32 = 32;
/// In targets: how long the limit lasts with no refusal, and with no end of a transit.
const CALM: u64 = 4;
const STALLED: u64 = 40;

/// How long a transit's own work takes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Work {
    Quick,
    Long,
    /// Only its end will tell. It counts as under way for as long as a quick one might be.
    Unknown,
}

#[derive(Clone, Copy)]
pub struct Passage {
    pub id: CoflowId,
    pub payer: Payer,
    pub began: Nanos,
    pub work: Work,
}

impl Passage {
    pub fn is_slow(&self, now: Nanos, pace: &Pace) -> bool {
        now - self.began > 2 * target(pace)
    }
}

#[derive(Default)]
pub struct Throttle(BTreeMap<Payer, Tenant>);

#[derive(Default)]
struct Tenant {
    /// For each kind of [`Work`], the transits that count as under way, oldest first.
    transits: [BTreeSet<(Nanos, CoflowId)>; 3],
    /// Those that began with few under way, and the times of the last such.
    sparse: BTreeSet<CoflowId>,
    sparse_times: VecDeque<Nanos>,
    limit: Option<Limit>,
}

struct Limit {
    /// When each transit of the last target's time ended.
    ended: VecDeque<Nanos>,
    /// The time of the last, and of the last whose work was unknown.
    took: Nanos,
    unknown_took: Nanos,
    grace: u32,
    calm_at: Nanos,
    stalled_at: Nanos,
}

fn target(pace: &Pace) -> Nanos {
    TARGET + LINK_QUEUES * pace.queue_time()
}

fn least_transits(target: Nanos, took: Nanos) -> usize {
    (LEAST_TRANSITS * 2 * target / took.max(2 * target)).max(1) as usize
}

impl Throttle {
    pub fn begin(&mut self, passage: Passage) {
        let tenant = self.0.entry(passage.payer).or_default();
        if tenant.under_way() < LEAST_TRANSITS as usize {
            tenant.sparse.insert(passage.id);
        }
        tenant.transits[passage.work as usize].insert((passage.began, passage.id));
    }

    /// It `is_timed` if its time speaks of load, and not of its own work or a fault.
    pub fn end(&mut self, now: Nanos, pace: &Pace, passage: Passage, is_timed: bool) {
        let tenant = self.0.entry(passage.payer).or_default();
        let counted = tenant.transits[passage.work as usize].remove(&(passage.began, passage.id));
        let was_sparse = tenant.sparse.remove(&passage.id);
        if is_timed {
            let took = now - passage.began;
            if was_sparse && counted {
                tenant.sparse_times.push_front(took);
                tenant.sparse_times.truncate(SPARSE_TIMES);
            } else if took > MOST_TARGETS * target(pace)
                || tenant.sparse_times.iter().all(|it| took > it + it / 4)
            {
                // It takes longer among many, so there is a queue.
                tenant.sparse_times.clear();
            }
            let target = tenant.target(pace);
            if took <= target {
                // Those that it has left far behind wait for something else than the CPU.
                let overtaken = passage.began.saturating_sub(2 * target);
                for transits in &mut tenant.transits {
                    drop_before(transits, overtaken);
                }
            } else if passage.is_slow(now, pace)
                && tenant.under_way() >= least_transits(target, took)
            {
                tenant.begin_limit(now, target, took);
            }
            if let (Some(limit), Work::Unknown) = (&mut tenant.limit, passage.work) {
                limit.unknown_took = took;
            }
            if let Some(limit) = tenant.limit_at(now, target) {
                limit.ended.extend(counted.then_some(now));
                (limit.took, limit.stalled_at) = (took, now + STALLED * target);
            }
        }
        if tenant.under_way() == 0 {
            tenant.sparse_times.clear();
            if tenant.limit.is_none() {
                self.0.remove(&passage.payer);
            }
        }
    }

    /// The oldest of a flood of quick transits, if it is overdue.
    pub fn overdue(&self, now: Nanos, pace: &Pace, payer: Payer) -> Option<CoflowId> {
        let tenant = self.0.get(&payer)?;
        let quick = &tenant.transits[Work::Quick as usize];
        let &(began, id) = quick.first()?;
        (quick.len() >= FLOOD && now - began > tenant.target(pace).max(2 * target(pace)))
            .then_some(id)
    }

    /// It `is_flooded` if a transit is [overdue](Self::overdue), and no fault explains that.
    pub fn refuses(&mut self, now: Nanos, pace: &Pace, payer: Payer, is_flooded: bool) -> bool {
        let Some(tenant) = self.0.get_mut(&payer) else {
            return false;
        };
        let target = tenant.target(pace);
        if is_flooded {
            tenant.begin_limit(now, target, 2 * target);
        }
        tenant.limit_at(now, target);
        let under_way = tenant.under_way();
        match &mut tenant.limit {
            Some(limit)
                if under_way >= least_transits(target, limit.took).max(limit.ended.len()) =>
            {
                limit.calm_at = now + CALM * target;
                let is_spent = limit.grace == 0;
                limit.grace = limit.grace.saturating_sub(1);
                is_spent
            }
            _ => false,
        }
    }
}

/// Returns how many began before then.
fn drop_before(transits: &mut BTreeSet<(Nanos, CoflowId)>, time: Nanos) -> usize {
    (transits.extract_if(..(time, CoflowId([0; 16])), |_| true)).count()
}

impl Tenant {
    fn target(&self, pace: &Pace) -> Nanos {
        let delay = self.sparse_times.iter().sum::<Nanos>() / self.sparse_times.len().max(1) as u64;
        (delay + delay / 2).clamp(target(pace), MOST_TARGETS * target(pace))
    }

    fn under_way(&self) -> usize {
        self.transits.iter().map(BTreeSet::len).sum()
    }

    fn begin_limit(&mut self, now: Nanos, target: Nanos, took: Nanos) {
        self.limit.take_if(|limit| limit.has_ended(now));
        self.limit.get_or_insert(Limit {
            ended: VecDeque::new(),
            took,
            unknown_took: 0,
            grace: GRACE,
            calm_at: now + CALM * target,
            stalled_at: now + STALLED * target,
        });
    }

    fn limit_at(&mut self, now: Nanos, target: Nanos) -> Option<&mut Limit> {
        self.limit.take_if(|limit| limit.has_ended(now));
        let limit = self.limit.as_mut()?;
        while (limit.ended.pop_front_if(|at| *at + target <= now)).is_some() {}
        let span = (2 * limit.unknown_took).clamp(target / 2, CALM * target);
        let unknown = &mut self.transits[Work::Unknown as usize];
        let outlasted = drop_before(unknown, now.saturating_sub(span));
        // While quick ones are prompt, these were large, and the limit must grow with them too.
        if span < target {
            limit.ended.extend(std::iter::repeat_n(now, outlasted));
        }
        Some(limit)
    }
}

impl Limit {
    fn has_ended(&self, now: Nanos) -> bool {
        self.calm_at.min(self.stalled_at) <= now
    }
}
