//! Samples what holds a member up while it has work, and tells the steward the totals: `journal/explanations.md`.
//!
//! Nothing acts on them, and a member that is not held up sends none.

use super::Member;
use crate::control::context::Context;
use crate::control::member::resources::Resources;
use crate::control::message::ToSteward;
use crate::control::register::Ballot;
use crate::request::{Explanation, Holdup, Waits};
use crate::transport::{Port, Question};
use crate::{CoflowId, MICROSECOND, MILLISECOND, Nanos};

const LEAST_STEP: Nanos = Explanation::FIRST_LOOK_MS * MILLISECOND;
/// A step is at least this part of the time for which it has been busy.
const STEPS_PER_AGE: u64 = 16;
/// A look goes through every flow that is still to be sent.
const STEP_PER_FLOW: Nanos = 50 * MICROSECOND;
/// A look that is so late shows that the host has not run. The steward's probes miss a short pause.
const FROZEN: Nanos = 500 * MILLISECOND;
const MOST_NAMED: usize = 3;
/// Totals go with any report. They go alone once they have grown by this much, and by a quarter.
const LEAST_NEWS_MS: u32 = 250;
/// A host sends them alone at most once in the time of so many bytes, which is 0.1% of its link.
const LINK_BYTES_PER_NEWS: u64 = 100_000;

/// It exists while the member has work, or totals.
pub(super) struct Samples {
    /// When it came to have work, unless it has none now.
    busy_since: Option<Nanos>,
    looked_at: Nanos,
    step: Nanos,
    is_asking: bool,
    waits: Waits,
    /// The term that has last been told, and what the totals came to then.
    told: Option<(Ballot, u32)>,
}

impl Samples {
    pub fn deadline(&self) -> Option<Nanos> {
        (self.busy_since.is_some() && !self.is_asking).then_some(self.looked_at + self.step)
    }

    fn add(&mut self, holdup: Holdup, ms: u32) {
        match self.waits.iter_mut().find(|it| it.0 == holdup) {
            Some((_, total)) => *total = total.saturating_add(ms),
            None => self.waits.push((holdup, ms)),
        }
        let is_named = |it: Holdup| matches!(it, Holdup::Behind(_)) && it != Holdup::BEHIND_OTHERS;
        let named = || (0..self.waits.len()).filter(|&at| is_named(self.waits[at].0));
        if named().count() > MOST_NAMED {
            // The latest keeps its name, or none that came late could ever gain one.
            let earlier = named().filter(|&at| self.waits[at].0 != holdup);
            let least = earlier.min_by_key(|&at| self.waits[at].1);
            let (_, ms) = self.waits.remove(least.expect("there are several"));
            self.add(Holdup::BEHIND_OTHERS, ms);
        }
    }

    /// What the totals come to, and how much of that this term has had.
    fn totals(&self, term: Ballot) -> (u32, u32) {
        let all = self.waits.iter().map(|it| it.1);
        let told = self.told.filter(|it| it.0 == term).map_or(0, |it| it.1);
        (all.fold(0, u32::saturating_add), told)
    }
}

impl Member {
    /// Starts or stops sampling, after any event.
    pub fn tend_samples(&mut self, now: Nanos) {
        let is_open = !self.is_decided() && self.derived_from.is_none();
        if is_open && !self.is_idle() {
            let samples = self.samples.get_or_insert_with(|| {
                Box::new(Samples {
                    busy_since: None,
                    looked_at: now,
                    step: LEAST_STEP,
                    is_asking: false,
                    waits: Waits::new(),
                    told: None,
                })
            });
            if samples.busy_since.is_none() {
                (samples.busy_since, samples.looked_at) = (Some(now), now);
                samples.step = LEAST_STEP;
            }
        } else if let Some(samples) = &mut self.samples {
            samples.busy_since = None;
            self.samples.take_if(|it| !is_open || it.waits.is_empty());
        }
    }

    pub(super) fn ask_for_sample(&mut self, now: Nanos, net: &mut Port) {
        if let Some(samples) = &mut self.samples
            && samples.deadline().is_some_and(|at| at <= now)
        {
            samples.is_asking = true;
            net.ask(self.ticket, Question::Sample);
        }
    }

    /// Counts the last step for what holds it up now. `ahead` is the coflow that is served instead.
    pub fn take_sample(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        net: &Port,
        ahead: Option<CoflowId>,
    ) {
        let (now, holdup, term) = (cx.now(), self.holdup(net, ahead, true), self.term());
        let Some(samples) = &mut self.samples else {
            return;
        };
        samples.is_asking = false;
        let Some(since) = samples.busy_since else {
            return;
        };
        let mut span = now - samples.looked_at;
        if let lateness @ FROZEN.. = span.saturating_sub(samples.step) {
            samples.add(Holdup::NoAnswer, (lateness / MILLISECOND) as u32);
            span -= lateness;
        }
        if let Some(holdup) = holdup {
            samples.add(holdup, (span / MILLISECOND) as u32);
        }
        let for_flows = u64::from(self.sources.undelivered()) * STEP_PER_FLOW;
        samples.step = LEAST_STEP.max((now - since) / STEPS_PER_AGE).max(for_flows);
        samples.looked_at = now;
        let (total, told) = term.map_or((0, 0), |term| samples.totals(term));
        if total - told >= LEAST_NEWS_MS.max(told / 4) && all.may_tell_waits_at <= now {
            all.may_tell_waits_at = now + cx.link().pace().time_of(LINK_BYTES_PER_NEWS);
            self.tell_waits(cx);
        }
    }

    pub(super) fn tell_waits(&mut self, cx: &mut Context) {
        if let (Some(term), Some(samples)) = (self.term(), &mut self.samples)
            && let (total, told) = samples.totals(term)
            && total > told
        {
            samples.told = Some((term, total));
            let news = ToSteward::Waited(self.ticket, samples.waits.clone());
            cx.tell_steward(term.host, self.id, news);
        }
    }
}
