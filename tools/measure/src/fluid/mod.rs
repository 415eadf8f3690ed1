//! A fluid model of published schedulers on a perfect network, as a yardstick. It shares no code
//! with the protocol. `docs/performance/fluid-model.md` has its rules.

mod fill;
mod network;
mod schedulers;
#[cfg(test)]
mod tests;

use self::fill::Filler;
pub use self::network::{Network, Slump};
pub use self::schedulers::Scheduler;
use crate::report::{Conditions, Kind, Outcome, Report, StageResult};
use crate::workload::{Stage, Workload};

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
    /// Its sender's entry in the stage.
    sender: u32,
    left: f64,
    rate: f64,
}

/// A stage under way. Times are in seconds.
struct Active<'a> {
    number: usize,
    stage: &'a Stage,
    start: f64,
    /// It ends no sooner than this.
    end: f64,
    /// When its next late sender is ready.
    next_ready: f64,
    /// The shortest step that its flows can cause.
    grain: f64,
    sent: f64,
    flows: Vec<Flow>,
}

impl<'a> Active<'a> {
    fn new(number: usize, stage: &'a Stage, start: f64, grain: f64) -> Self {
        let mut flows = Vec::new();
        for (entry, sender) in stage.senders.iter().enumerate() {
            let lengths = stage.receivers.iter().zip(stage.sent_by(entry));
            let crossing = lengths.filter(|(to, bytes)| to.host != sender.host && *bytes > 0);
            flows.extend(crossing.map(|(receiver, bytes)| Flow {
                from: sender.host,
                to: receiver.host,
                ready: false,
                sender: entry as u32,
                left: bytes as f64,
                rate: 0.0,
            }));
        }
        let latest_ms = stage.senders.iter().map(|sender| sender.ready_ms);
        Self {
            number,
            stage,
            start,
            end: start + latest_ms.fold(0.0, f64::max) / 1e3,
            next_ready: start,
            grain,
            sent: 0.0,
            flows,
        }
    }

    fn wake_senders(&mut self, now: f64) {
        if self.next_ready > now {
            return;
        }
        self.next_ready = f64::INFINITY;
        for flow in self.flows.iter_mut().filter(|flow| !flow.ready) {
            let at = self.start + self.stage.senders[flow.sender as usize].ready_ms / 1e3;
            flow.ready = at <= now;
            if !flow.ready {
                self.next_ready = self.next_ready.min(at);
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
        self.next_ready
            .min(now + soonest.max(self.grain).min(demoted))
    }

    fn advance(&mut self, now: f64, seconds: f64) {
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
    let arrival = |stage: &Stage| stage.arrival_ms / 1e3;
    let [grain_share, age_share] =
        [GRAIN_SHARE, AGE_SHARE].map(|it| if step_ms > 0.0 { it } else { 0.0 });
    let mut waiting = workload.stages.iter().enumerate().peekable();
    let (mut active, mut filler) = (Vec::new(), Filler::new(network));
    let (mut times, mut now) = (vec![0.0; workload.stages.len()], 0.0);
    while waiting.peek().is_some() || !active.is_empty() {
        // A stage that came within the last step starts now, and its clock with it.
        while let Some((number, stage)) = waiting.next_if(|(_, stage)| arrival(stage) <= now) {
            let grain = grain_share * stage.alone_ms(network.link_rate as u64) / 1e3;
            active.push(Active::new(number, stage, now, grain));
        }
        active.iter_mut().for_each(|stage| stage.wake_senders(now));
        active.retain(|stage| {
            times[stage.number] = (stage.end - stage.start) * 1e3;
            !stage.flows.is_empty()
        });
        scheduler.allot(network, &network.rates(now), &mut filler, &mut active);

        let event = |s: &Active| s.next_event(now, scheduler.next_demotion(network, s.sent));
        let events = (active.iter().map(event)).chain(waiting.peek().map(|next| arrival(next.1)));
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
    times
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
