//! Replays a workload under one policy, and measures it.

mod clients;
mod divergence;
mod figures;
mod focus;
mod ledger;

use std::sync::atomic::Ordering;

use tagflow_measure::report::{Conditions, Report};
use tagflow_measure::workload::Workload;
use tagflow_protocol::{MILLISECOND, Nanos, SECOND};

use crate::options::busy_span;
use crate::world::{Shard, millis, nanos};
use crate::{Options, parallel};
use clients::{Cast, Clients};

/// Instants at which every host's queues are compared.
const SAMPLES: usize = 40;
/// A run is given up once nothing has been due or saved for this long.
const STALL: Nanos = 150 * SECOND;

/// How far a run has come.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    pub simulated_ms: f64,
    pub stages_ended: usize,
}

/// Runs a workload to its end. `watch` is called every few simulated milliseconds.
pub fn simulate(
    workload: &Workload,
    mut conditions: Conditions,
    options: &Options,
    mut watch: impl FnMut(Progress),
) -> Report {
    let setup = options.setup(workload);
    options.echo(&mut conditions, &setup);
    let cast = Cast::new(
        workload,
        &setup.wire,
        &options.outage,
        (SAMPLES, (busy_span(workload) / SAMPLES as u64).max(1)),
    );
    let shard = |number| {
        let mut world = options.world(setup.clone(), number);
        let scenario = Clients::new(&cast, &mut world);
        Shard { world, scenario }
    };
    let shards = (0..usize::from(setup.shards)).map(shard).collect();

    let stages = workload.stages.len();
    let (mut end, mut next_watch) = (0, 0);
    let (mut next_audit, mut saved_before) = (last_ready(workload) + STALL, 0);
    let shards = parallel::run(shards, |now| {
        end = now;
        let left = cast.stages_left.load(Ordering::Relaxed);
        if now >= next_watch {
            next_watch = now + 5 * MILLISECOND;
            watch(Progress {
                simulated_ms: millis(now),
                stages_ended: stages - left,
            });
        }
        if now >= next_audit {
            next_audit = now + STALL;
            let saved = (0..stages)
                .map(|stage| cast.account(stage).saved_bytes())
                .sum();
            return std::mem::replace(&mut saved_before, saved) != saved;
        }
        left > 0
    });
    figures::report(options.policy, conditions, &cast, shards, end)
}

fn last_ready(workload: &Workload) -> Nanos {
    let stages = workload.stages.iter();
    let ready =
        stages.flat_map(|stage| stage.senders.iter().map(|s| stage.arrival_ms + s.ready_ms));
    ready.map(nanos).max().unwrap_or(0)
}
