//! Refuses new coflows while they would only queue, so that those already taken get the CPU and end.
//!
//! Overload shows in no one queue, since every thread of every host waits its turn. But a new coflow's
//! *transit* passes through all of them: `steward/transit.rs` says when that ends. Overdue transits show a
//! [`Jam`], of some hosts or of all.
//!
//! **A tenant may have only as many transits in a jam as left it in the target time, or a few, and fewer the later
//! they are. A coflow that would not enter the jam is never refused.** By Little's law they then take about the
//! target time. A delay that transits also have with few under way is no queue of theirs, and refusals would not
//! shorten it. So the target rises above it, and the limit grows.
//!
//! `journal/overload.md` and `journal/overload-of-many-hosts.md` have the measurements.

mod jam;

use std::collections::{BTreeMap, VecDeque};

pub use self::jam::Wait;
use self::jam::{Clues, Jam};
use crate::control::link::{Link, Pace};
use crate::control::record::payer::Payer;
use crate::{CoflowId, HostId, MILLISECOND, Nanos};

/// How long a transit may take, beyond its waits in the queues of slow links. At twice that it is overdue.
const TARGET: Nanos = 250 * MILLISECOND;
const LINK_QUEUES: u64 = 8;
/// The target rises to at most so many times itself: many hosts with a few transits each may share one queue.
const MOST_TARGETS: u64 = 5;
/// It follows the mean time of so many sparse transits.
const SPARSE_TIMES: usize = 8;
/// So many may be in a jam, and in proportion fewer as they grow later than overdue.
const LEAST_TRANSITS: u64 = 8;
/// So many submissions may pass a new limit. A burst that ends within them is only slow, and none of it is refused.
const GRACE: usize = 32;
/// All hosts together have only this much of it, once the delay cannot be a slow disk's.
const CLUSTER_GRACE: usize = 192;
/// With so many under way and the link strained, keepers are busy though they have admitted none.
const KEEPER_FLOOD: usize = 256;
/// In targets: how long a limit lasts with no refusal and nothing overdue, and how long a transit counts.
const CALM: u64 = 4;
const STALLED: u64 = 40;
const REVIEWS_PER_TARGET: u64 = 10;

/// How long a transit's own work takes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Work {
    /// It ends with the admission.
    Checks,
    /// It ends with the verdict.
    Bytes,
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

struct Transit {
    work: Work,
    hosts: Vec<HostId>,
    /// It began with few under way.
    is_sparse: bool,
    /// It is in the jam, or there is none.
    counts: bool,
    /// What it waited for at the last review.
    wait: Option<Wait>,
    has_met_fault: bool,
}

#[derive(Default)]
struct Tenant {
    transits: BTreeMap<(Nanos, CoflowId), Transit>,
    /// How many of them count.
    under_way: usize,
    sparse_times: VecDeque<Nanos>,
    clues: Clues,
    review_at: Nanos,
    limit: Option<Limit>,
}

#[derive(Default)]
struct Limit {
    jam: Jam,
    /// When each transit of the last target's time left it.
    ended: VecDeque<Nanos>,
    /// The time of the last, and of the last whose work was unknown. Each is 0 until one has left.
    took: Nanos,
    unknown_took: Nanos,
    /// The age of the oldest that is overdue, if any is or lately was.
    overdue: Option<Nanos>,
    graced: usize,
    has_refused: bool,
    calm_at: Nanos,
}

pub fn target(pace: &Pace) -> Nanos {
    TARGET + LINK_QUEUES * pace.queue_time()
}

impl Throttle {
    pub fn begin(&mut self, passage: Passage, hosts: Vec<HostId>) {
        let tenant = self.0.entry(passage.payer).or_default();
        let counts = (tenant.limit.as_ref()).is_none_or(|it| it.jam.holds(&hosts));
        let transit = Transit {
            work: passage.work,
            hosts,
            is_sparse: tenant.under_way < LEAST_TRANSITS as usize,
            counts,
            wait: None,
            has_met_fault: false,
        };
        tenant.under_way += usize::from(counts);
        tenant.transits.insert((passage.began, passage.id), transit);
    }

    /// Its `hosts` are given if its time speaks of load, and not of its own work or a fault.
    pub fn end(&mut self, now: Nanos, pace: &Pace, passage: Passage, hosts: Option<Vec<HostId>>) {
        let tenant = self.0.entry(passage.payer).or_default();
        let transit = tenant.transits.remove(&(passage.began, passage.id));
        tenant.under_way -= usize::from(transit.as_ref().is_some_and(|it| it.counts));
        if let Some(hosts) = hosts.filter(|_| transit.as_ref().is_none_or(|it| !it.has_met_fault)) {
            tenant.time(now, target(pace), passage, hosts, transit);
        }
        if tenant.transits.is_empty() {
            tenant.sparse_times.clear();
            if tenant.limit.is_none() && !tenant.clues.has_late() {
                self.0.remove(&passage.payer);
            }
        }
    }

    /// The transits to ask about, if it is time for a [review](Self::review).
    pub fn due(&self, now: Nanos, pace: &Pace, payer: Payer) -> Option<Vec<(Nanos, CoflowId)>> {
        let tenant = self.0.get(&payer).filter(|it| it.review_at <= now)?;
        let slow = (tenant.transits.keys()).take_while(|it| it.0 + target(pace) < now);
        Some(slow.copied().collect())
    }

    /// Finds the jam, from what those wait for. `None` is a fault.
    pub fn review(
        &mut self,
        now: Nanos,
        link: &Link,
        payer: Payer,
        waits: Vec<((Nanos, CoflowId), Option<Wait>)>,
    ) {
        let Some(tenant) = self.0.get_mut(&payer) else {
            return;
        };
        for (key, wait) in waits {
            tenant.transits.entry(key).and_modify(|transit| {
                transit.has_met_fault |= wait.is_none();
                transit.wait = wait;
            });
        }
        tenant.review(now, target(link.pace()), link.strained_timeout() > 0);
    }

    pub fn is_limited(&self, payer: Payer) -> bool {
        self.0.get(&payer).is_some_and(|it| it.limit.is_some())
    }

    /// Whether a new coflow of these hosts is refused, in a cluster of so many.
    pub fn refuses(
        &mut self,
        now: Nanos,
        link: &Link,
        (payer, hosts): (Payer, &[HostId]),
        cluster: usize,
    ) -> bool {
        let base = target(link.pace());
        let Some(tenant) = self.0.get_mut(&payer) else {
            return false;
        };
        let target = tenant.target(base);
        let Some(limit) = (tenant.limit.as_mut()).filter(|it| it.jam.holds(hosts)) else {
            return false;
        };
        while (limit.ended.pop_front_if(|at| *at + target <= now)).is_some() {}
        let delay = limit.took.max(limit.overdue.unwrap_or(0));
        let least = (LEAST_TRANSITS * 2 * base / delay.max(2 * base)).max(1) as usize;
        let counted = tenant.transits.values().filter(|it| it.counts);
        if tenant.under_way < limit.ended.len().max(least)
            || (limit.overdue.is_none() && !limit.has_refused)
            || !limit.jam.is_shared(hosts, counted.map(|it| &it.hosts[..]))
        {
            return false;
        }
        let may_be_disk = delay <= MOST_TARGETS * base && link.strained_timeout() == 0;
        let grace = match may_be_disk {
            // A queue lets some out all the time. A steady delay lets none out at first, and then shows its length.
            true if limit.took == 0 && matches!(limit.jam, Jam::At(_)) => return false,
            true => GRACE,
            false => GRACE.min(CLUSTER_GRACE / cluster.max(1)),
        };
        limit.has_refused |= limit.graced >= grace;
        limit.graced += 1;
        limit.calm_at = now + CALM * target;
        limit.has_refused
    }
}

impl Tenant {
    fn target(&self, base: Nanos) -> Nanos {
        let delay = self.sparse_times.iter().sum::<Nanos>() / self.sparse_times.len().max(1) as u64;
        (delay + delay / 2).clamp(base, MOST_TARGETS * base)
    }

    fn overdue_after(&self, base: Nanos) -> Nanos {
        self.target(base).max(2 * base)
    }

    /// `transit` is gone if it has been under way for too long to count.
    fn time(
        &mut self,
        now: Nanos,
        base: Nanos,
        passage: Passage,
        hosts: Vec<HostId>,
        transit: Option<Transit>,
    ) {
        let took = now - passage.began;
        let counted = transit.as_ref().is_some_and(|it| it.counts);
        let is_inside = (self.limit.as_ref()).is_none_or(|it| it.jam.holds(&hosts));
        if counted && took > base / 2 && transit.as_ref().is_some_and(|it| it.is_sparse) {
            self.sparse_times.push_front(took);
            self.sparse_times.truncate(SPARSE_TIMES);
        } else if is_inside
            && (took <= base / 2
                || took > MOST_TARGETS * base
                || self.sparse_times.iter().all(|it| took > it + it / 4))
        {
            // The delay is gone, or it is longer among many and so a queue.
            self.sparse_times.clear();
        }
        if let Some(limit) = self.limit.as_mut().filter(|_| is_inside) {
            limit.ended.extend(counted.then_some(now));
            limit.took = took;
            if passage.work == Work::Unknown {
                limit.unknown_took = took;
            }
        }
        if took <= base {
            // No queue lets one pass another by so much.
            let oldest = self.transits.keys().next();
            let has_passed = oldest.is_some_and(|it| it.0 + base / 2 + 4 * took < now);
            let is_proof = has_passed && passage.work != Work::Checks;
            let cleared = if is_proof { &hosts[..] } else { &[] };
            self.clues.note_prompt(passage, cleared);
            self.limit.iter_mut().for_each(|it| it.jam.clear(cleared));
        } else if took > self.overdue_after(base) {
            let wait = transit.and_then(|it| it.wait);
            let wait = wait.unwrap_or_else(|| Wait::for_all(hosts));
            self.clues.note_late(now + CALM * base, passage, wait);
        }
    }

    fn review(&mut self, now: Nanos, base: Nanos, is_strained: bool) {
        let (target, overdue_after) = (self.target(base), self.overdue_after(base));
        self.review_at = now + base / REVIEWS_PER_TARGET;
        if self.limit.take_if(|limit| limit.calm_at <= now).is_some() {
            self.clues = Clues::default();
        }
        self.forget(now, base, target);
        let overdue = (self.transits.iter()).take_while(|it| it.0.0 + overdue_after < now);
        let overdue = overdue.filter(|it| matches!(it.1.work, Work::Checks | Work::Bytes));
        let overdue = overdue.filter_map(|(key, it)| Some((key.0, it.work, it.wait.as_ref()?)));
        // Keepers that cannot vote are as quiet as busy ones. A late admission shows that they were busy.
        let is_flooded = is_strained && self.under_way >= KEEPER_FLOOD;
        let overdue = overdue.filter(|it| is_flooded || !it.2.suspects.is_empty());
        let jam = (self.limit.as_ref()).and_then(|it| it.has_refused.then_some(&it.jam));
        let found = self.clues.find_jam(now, overdue, jam);
        (self.limit.iter_mut()).for_each(|limit| limit.overdue = None);
        if let Some(jam) = found {
            let limit = self.limit.get_or_insert_default();
            (limit.jam, limit.overdue) = (jam, Some(0));
            limit.calm_at = now + CALM * target;
        }
        self.under_way = 0;
        for (&(began, _), transit) in &mut self.transits {
            let is_excused = transit.has_met_fault && transit.wait.is_none();
            transit.counts = !is_excused
                && self.limit.as_ref().is_none_or(|limit| match limit.jam {
                    // Those that a prompt one has left far behind wait for something else.
                    Jam::Everywhere => !self.clues.has_prompt_since(began + 2 * base, transit.work),
                    Jam::At(_) => limit.jam.holds(&transit.hosts),
                });
            self.under_way += usize::from(transit.counts);
            if transit.counts
                && matches!(transit.work, Work::Checks | Work::Bytes)
                && let Some(overdue) = self.limit.as_mut().and_then(|it| it.overdue.as_mut())
            {
                *overdue = (now - began).max(*overdue);
            }
        }
    }

    /// Drops the transits that have been under way for too long to say anything of a queue.
    fn forget(&mut self, now: Nanos, base: Nanos, target: Nanos) {
        let span = (self.limit.as_ref()).map_or(CALM * target, |limit| {
            (2 * limit.unknown_took).clamp(target / 2, CALM * target)
        });
        self.transits.retain(|&(began, _), transit| {
            let is_unknown = transit.work == Work::Unknown;
            let stays = now - began <= if is_unknown { span } else { STALLED * base };
            // While quick ones are prompt, this one was large, and the limit must grow with it too.
            if !stays && is_unknown && transit.counts && span < target {
                (self.limit.iter_mut()).for_each(|limit| limit.ended.push_back(now));
            }
            stays
        });
    }
}
