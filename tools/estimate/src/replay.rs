//! Runs the applications again on the fluid model's links.
//!
//! Each starts when it did. A later stage waits for all that had ended before it in its
//! application, and then for as long as the driver took. So a quicker stage brings the next forward.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use tagflow_measure::fluid::{self, Arrival, Feed, Network, Scheduler};

use crate::application::{Application, Stage};
use crate::traffic::Traffic;

/// What the plugin adds to a stage that reads from other hosts, and to its tasks' time for each
/// byte, on idle links: `docs/performance/spark.md`.
const SYNCS_MS: f64 = 5.0;
const TASK_MS_PER_BYTE: f64 = 5e-6;
const STEP_MS: f64 = 0.5;
/// A stage with many flows is replayed in longer steps, of up to this many times the usual.
const MOST_COARSENESS: f64 = 5.0;
const FLOWS_PER_COARSENESS: f64 = 256.0;

/// An application, and the machine of each of its hosts.
pub struct Placed<'a> {
    pub application: &'a Application,
    pub machines: Vec<u32>,
}

impl Placed<'_> {
    pub fn traffic(&self, stage: &Stage) -> Traffic {
        Traffic::of(self.application, stage, &self.machines)
    }
}

/// When each stage of each application would run, in milliseconds. `progress` hears of each.
pub fn replay(
    placed: &[Placed],
    network: &Network,
    scheduler: Scheduler,
    progress: &dyn Fn(),
) -> Vec<Vec<Range<f64>>> {
    let firsts = placed.iter().filter_map(|it| it.application.stages.first());
    let origin = firsts.map(|it| it.submitted).fold(f64::INFINITY, f64::min);
    let mut replay = Replay {
        runs: placed.iter().map(|it| Run::new(it, origin)).collect(),
        due: BinaryHeap::new(),
        started: Vec::new(),
        link_rate: network.link_rate,
        with_plugin: scheduler == Scheduler::Tagflow,
        progress,
    };
    (0..placed.len()).for_each(|run| replay.release(run));
    fluid::run(&mut replay, network, scheduler, STEP_MS);
    replay.runs.into_iter().map(|run| run.times).collect()
}

/// One application's progress.
struct Run<'a> {
    placed: &'a Placed<'a>,
    /// Its stages, in the order in which they ended in the log.
    by_end: Vec<usize>,
    /// So many of those have ended here, the last at this logged time and at this one.
    ended: usize,
    latest: (f64, f64),
    /// So many stages have a time to start.
    released: usize,
    times: Vec<Range<f64>>,
}

impl<'a> Run<'a> {
    fn new(placed: &'a Placed, origin: f64) -> Self {
        let stages = &placed.application.stages;
        let mut by_end = Vec::from_iter(0..stages.len());
        by_end.sort_by(|&a, &b| end(&stages[a]).total_cmp(&end(&stages[b])));
        Self {
            placed,
            by_end,
            ended: 0,
            latest: (origin, 0.0),
            released: 0,
            times: vec![f64::NAN..f64::NAN; stages.len()],
        }
    }

    /// The next stage and its start, once all that it waits for have ended.
    fn release(&mut self) -> Option<(usize, f64)> {
        let (stages, next) = (&self.placed.application.stages, self.released);
        let submitted = stages.get(next)?.submitted;
        let before = |&&at: &&usize| at < next && end(&stages[at]) <= submitted;
        while let Some(&at) = self.by_end.get(self.ended).filter(before) {
            let here = Some(self.times[at].end).filter(|end| !end.is_nan())?;
            self.latest = (end(&stages[at]), self.latest.1.max(here));
            self.ended += 1;
        }
        self.released += 1;
        self.times[next].start = self.latest.1 + (submitted - self.latest.0);
        Some((next, self.times[next].start))
    }
}

fn end(stage: &Stage) -> f64 {
    stage.submitted + stage.logged_ms()
}

/// A stage whose bytes are on the links.
struct Started {
    run: usize,
    stage: usize,
    work_ms: f64,
    /// What its last tasks have left to do once their bytes are there.
    tail_ms: f64,
}

struct Replay<'a> {
    runs: Vec<Run<'a>>,
    /// The bits of a start, which sort as it does, the run and the stage.
    due: BinaryHeap<Reverse<(u64, usize, usize)>>,
    started: Vec<Started>,
    link_rate: f64,
    with_plugin: bool,
    progress: &'a dyn Fn(),
}

impl Replay<'_> {
    fn release(&mut self, run: usize) {
        while let Some((stage, start)) = self.runs[run].release() {
            self.due.push(Reverse((start.to_bits(), run, stage)));
        }
    }
}

impl Feed for Replay<'_> {
    fn next_arrival(&self) -> f64 {
        (self.due.peek()).map_or(f64::INFINITY, |next| f64::from_bits(next.0.0) / 1e3)
    }

    fn take(&mut self) -> Arrival {
        let Reverse((_, run, at)) = self.due.pop().expect("a stage is due");
        let placed = self.runs[run].placed;
        let stage = &placed.application.stages[at];
        let traffic = placed.traffic(stage);
        let (mut work_ms, mut syncs_ms) = (stage.work_ms(), 0.0);
        if self.with_plugin && traffic.bytes() >= 1.0 {
            let slots = (stage.tasks / stage.waves()).max(1.0);
            work_ms += traffic.bytes() * TASK_MS_PER_BYTE / slots;
            syncs_ms = SYNCS_MS;
        }
        self.started.push(Started {
            run,
            stage: at,
            work_ms: work_ms + syncs_ms,
            tail_ms: stage.work_ms() / stage.waves() + syncs_ms,
        });
        let transfers = traffic.transfers();
        let coarseness =
            (transfers.len() as f64 / FLOWS_PER_COARSENESS).clamp(1.0, MOST_COARSENESS);
        Arrival {
            number: self.started.len() - 1,
            least: 0.0,
            alone: coarseness * traffic.bottleneck() / self.link_rate,
            transfers,
        }
    }

    fn ended(&mut self, number: usize, took: f64) {
        let started = &self.started[number];
        let times = &mut self.runs[started.run].times[started.stage];
        times.end = times.start + started.work_ms.max(took * 1e3 + started.tail_ms);
        self.release(started.run);
        (self.progress)();
    }
}
