//! Many small fault runs, each drawn whole from one seed.

use std::ops::Range;
use std::sync::Mutex;
use std::thread;

use fastrand::Rng;
use tagflow_measure::draw::Draw;
use tagflow_measure::history::{Event, Violation};
use tagflow_measure::report::Outcome;
use tagflow_measure::workload::{Receiver, Sender, Stage, Workload};
use tagflow_protocol::transport::Policy;

use super::{FIRST_SEED_WITH_LEAVERS, Run};
use crate::{Grain, Options};

/// What a soak went through, to show that it tested something.
#[derive(Clone, Copy, Debug, Default)]
pub struct Totals {
    pub seeds: u64,
    pub broken_seeds: u64,
    pub fault_steps: u64,
    pub complete: u64,
    pub failed: u64,
    pub refused: u64,
    pub reads: u64,
    pub batches_saved: u64,
    pub batches_dropped: u64,
}

/// Runs each seed's [`small_case`], and tells `broken` of those that break a promise.
pub fn soak(
    seeds: Range<u64>,
    threads: usize,
    broken: impl Fn(u64, &[Violation]) + Sync,
) -> Totals {
    let shared = Mutex::new((seeds, Totals::default()));
    let lock = || shared.lock().expect("no run panicked");
    let next_seed = || lock().0.next();
    let work = || {
        while let Some(seed) = next_seed() {
            let (workload, options) = small_case(seed);
            // A panic names its thread, and so the seed that repeats it.
            let run = thread::scope(|scope| {
                let named = thread::Builder::new().name(format!("seed {seed}"));
                let run = named.spawn_scoped(scope, || super::run(&workload, &options, false));
                run.expect("a thread can start")
                    .join()
                    .expect("the run did not panic")
            });
            if !run.violations.is_empty() {
                broken(seed, &run.violations);
            }
            lock().1.add(&run);
        }
    };
    thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(work)));
    lock().1
}

impl Totals {
    fn add(&mut self, run: &Run) {
        self.seeds += 1;
        self.batches_saved += run.fates[0];
        self.batches_dropped += run.fates[1];
        self.broken_seeds += u64::from(!run.violations.is_empty());
        for stage in &run.stages {
            match stage.outcome {
                Outcome::Complete => self.complete += 1,
                Outcome::Failed => self.failed += 1,
                Outcome::Refused => self.refused += 1,
            }
        }
        for entry in &run.history.entries {
            match entry.event {
                Event::Fault(_) => self.fault_steps += 1,
                Event::Read { result: Ok(_), .. } => self.reads += 1,
                _ => {}
            }
        }
    }
}

/// A cluster of 1 to 12 hosts or now and then of 25 to 32, and a dozen or so stages that overlap.
pub fn small_case(seed: u64) -> (Workload, Options) {
    let mut rng = Rng::with_seed(seed ^ 0x5eed);
    let hosts = match seed >= FIRST_SEED_WITH_LEAVERS && rng.u32(..8) == 0 {
        true => rng.host(25..=32),
        false => rng.host(1..=12),
    };
    let link_gbps = 0.02 * 50f64.powf(rng.f64());
    let span_ms = 30.0 * 200f64.powf(rng.f64());
    let mut arrivals: Vec<f64> = (0..rng.usize(2..=20))
        .map(|_| span_ms * rng.f64())
        .collect();
    arrivals.sort_by(f64::total_cmp);
    let stage = |(number, arrival_ms)| {
        let sender = |rng: &mut Rng| Sender {
            host: rng.host(..hosts),
            weight: rng.u64(1..100),
            ready_ms: if rng.u32(..5) == 0 {
                span_ms * rng.f64() / 2.0
            } else {
                0.0
            },
        };
        let receiver = |rng: &mut Rng| Receiver {
            host: rng.host(..hosts),
            bytes: (2e6 * rng.f64().powi(6)) as u64,
        };
        Stage {
            id: format!("s{number}"),
            arrival_ms,
            declared: rng.u32(..3) > 0,
            senders: (0..rng.usize(1..=5)).map(|_| sender(&mut rng)).collect(),
            receivers: (0..rng.usize(1..=4)).map(|_| receiver(&mut rng)).collect(),
            percents: Vec::new(),
            open_batches: None,
        }
    };
    let stages = arrivals.into_iter().enumerate().map(stage).collect();
    let options = Options {
        policy: Policy::ALL[rng.usize(..Policy::ALL.len())],
        seed,
        grain: Grain::Datagrams,
        datagram_bytes: if rng.u32(..4) == 0 { 1472 } else { 8972 },
        round_trip_us: 100 << rng.u32(..7),
        stale_ms: if rng.bool() { 50.0 } else { 0.0 },
        disk_ratio: 0.25 * 8f64.powf(rng.f64()),
        sync_ms: 0.2 * 150f64.powf(rng.f64()),
        ..Options::default()
    };
    (
        Workload {
            hosts: hosts as usize,
            link_gbps,
            stages,
        },
        options,
    )
}
