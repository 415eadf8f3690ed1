//! A fluid model of published schedulers on a perfect network, as a yardstick. It shares no code
//! with the protocol. `README.md` has its rules.

mod feed;
mod fill;
mod network;
mod rank;
mod schedulers;
#[cfg(test)]
mod tests;

use self::feed::Listed;
pub use self::feed::{Arrival, Feed, Transfer};
use self::fill::Filler;
pub use self::network::{Network, Slump};
use self::rank::Standing;
pub use self::schedulers::Scheduler;
use crate::report::{Conditions, Kind, Outcome, Report, StageResult};
use crate::workload::Workload;

/// A flow with less than this many bytes left has ended.
const ENDED: f64 = 0.5;
/// The usual least step, over the stages' mean time alone.
const STEP_SHARE: f64 = 0.002;
/// Unless the model is exact, the end of a flow ends a step no sooner than this share of its stage's
/// time alone.
const GRAIN_SHARE: f64 = 0.01;
/// Nor is a step shorter than this share of the youngest stage's age, or a long backlog would take hours.
const AGE_SHARE: f64 = 0.001;

struct Flow {
    from: u32,
    to: u32,
    ready: bool,
    ready_at: f64,
    connections: f64,
    left: f64,
    rate: f64,
}

/// A stage under way. Times are in seconds.
struct Active {
    number: usize,
    start: f64,
    /// It ends no sooner than this.
    end: f64,
    /// When its next late sender is ready.
    next_ready: f64,
    /// The shortest step that its flows can cause.
    grain: f64,
    sent: f64,
    standing: Standing,
    flows: Vec<Flow>,
}

impl Active {
    fn new(arrival: Arrival, start: f64, grain_share: f64) -> Self {
        let flow = |transfer: &Transfer| Flow {
            from: transfer.from,
            to: transfer.to,
            ready: false,
            ready_at: start + transfer.ready,
            connections: transfer.connections,
            left: transfer.bytes,
            rate: 0.0,
        };
        Self {
            number: arrival.number,
            start,
            end: start + arrival.least,
            next_ready: start,
            grain: grain_share * arrival.alone,
            sent: 0.0,
            standing: Standing::default(),
            flows: arrival.transfers.iter().map(flow).collect(),
        }
    }

    fn wake_senders(&mut self, now: f64) {
        if self.next_ready > now {
            return;
        }
        self.next_ready = f64::INFINITY;
        for flow in self.flows.iter_mut().filter(|flow| !flow.ready) {
            flow.ready = flow.ready_at <= now;
            if !flow.ready {
                self.next_ready = self.next_ready.min(flow.ready_at);
            }
        }
    }

    /// When a flow next ends or starts, or the stage has sent `demotion` bytes.
    fn next_event(&self, now: f64, demotion: f64) -> f64 {
        let (mut soonest, mut total) = (f64::INFINITY, 0.0);
        for flow in self.flows.iter().filter(|flow| flow.rate > 0.0) {
            (soonest, total) = (soonest.min(flow.left / flow.rate), total + flow.rate);
        }
        let demoted = (demotion + ENDED - self.sent) / total;
        let change = soonest.min(self.standing.until_overdue());
        self.next_ready
            .min(now + change.max(self.grain).min(demoted))
    }

    fn advance(&mut self, now: f64, seconds: f64) {
        self.standing.advance(seconds);
        self.flows.retain_mut(|flow| {
            let rate = std::mem::take(&mut flow.rate);
            let moved = flow.left.min(rate * seconds);
            (self.sent, flow.left) = (self.sent + moved, flow.left - moved);
            if flow.left < ENDED {
                self.end = self.end.max(now + moved / rate);
            }
            flow.left >= ENDED
        });
    }
}

/// A step that is short beside the workload's stages.
pub fn usual_step_ms(workload: &Workload) -> f64 {
    let rate = workload.link_bytes_per_s();
    let alone_ms: f64 = workload.stages.iter().map(|s| s.alone_ms(rate)).sum();
    STEP_SHARE * alone_ms / workload.stages.len().max(1) as f64
}

/// Each stage's completion time. Rates hold from one event to the next, and for at least
/// `step_ms`: with 0 the model is exact.
pub fn completion_ms(
    workload: &Workload,
    network: &Network,
    scheduler: Scheduler,
    step_ms: f64,
) -> Vec<f64> {
    let mut listed = Listed::new(workload, network);
    run(&mut listed, network, scheduler, step_ms);
    listed.completion_ms
}

/// Runs every stage that `feed` gives.
pub fn run(feed: &mut impl Feed, network: &Network, scheduler: Scheduler, step_ms: f64) {
    let [grain_share, age_share] =
        [GRAIN_SHARE, AGE_SHARE].map(|it| if step_ms > 0.0 { it } else { 0.0 });
    let (mut active, mut filler) = (Vec::new(), Filler::new(network));
    let mut now = 0.0;
    while feed.next_arrival().is_finite() || !active.is_empty() {
        // A stage that came within the last step starts now, and its clock with it.
        while feed.next_arrival() <= now {
            active.push(Active::new(feed.take(), now, grain_share));
        }
        active.iter_mut().for_each(|stage| stage.wake_senders(now));
        for stage in active.extract_if(.., |stage| stage.flows.is_empty()) {
            feed.ended(stage.number, stage.end - stage.start);
        }
        scheduler.allot(network, &network.rates(now), &mut filler, &mut active);

        let event = |s: &Active| s.next_event(now, scheduler.next_demotion(network, s.sent));
        let events = active.iter().map(event).chain([feed.next_arrival()]);
        let next = events.fold(network.next_change(now), f64::min);
        assert!(
            next.is_finite() || active.is_empty(),
            "a link never returns"
        );
        let age = active.last().map_or(0.0, |youngest| now - youngest.start);
        let least = (step_ms / 1e3).max(age_share * age);
        let then = next.max(now + least).max(now.next_up());
        (active.iter_mut()).for_each(|stage| stage.advance(now, then - now));
        now = then;
    }
}

/// The same as a report, which compares with those of simulated and real runs.
pub fn report(
    workload: &Workload,
    network: &Network,
    scheduler: Scheduler,
    step_ms: f64,
    mut conditions: Conditions,
) -> Report {
    conditions.set("step_ms", step_ms);
    let (times, rate) = (
        completion_ms(workload, network, scheduler, step_ms),
        workload.link_bytes_per_s(),
    );
    let result = |(stage, ms)| StageResult::new(stage, rate, Outcome::Complete, ms);
    Report {
        stages: workload.stages.iter().zip(times).map(result).collect(),
        // It moves no byte, so none can be wrong.
        verified: true,
        ..Report::new(scheduler, Kind::Fluid, conditions)
    }
}
