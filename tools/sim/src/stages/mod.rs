//! Replays a workload under one policy, and measures it.

pub(crate) mod clients;
mod divergence;
mod figures;
mod focus;
mod ledger;
#[cfg(test)]
mod order;
#[cfg(test)]
mod racks;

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
        options,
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

/// A declared stage in which each receiver gets `bytes`, in equal parts from all senders.
pub(crate) fn even_mesh(
    id: String,
    arrival_ms: f64,
    senders: impl IntoIterator<Item = u32>,
    receivers: impl IntoIterator<Item = u32>,
    bytes: u64,
) -> tagflow_measure::workload::Stage {
    use tagflow_measure::workload::{Receiver, Sender, Stage};

    let sender = |host| Sender {
        host,
        weight: 1,
        ready_ms: 0.0,
    };
    Stage {
        id,
        arrival_ms,
        declared: true,
        senders: senders.into_iter().map(sender).collect(),
        receivers: receivers
            .into_iter()
            .map(|host| Receiver { host, bytes })
            .collect(),
        percents: Vec::new(),
        open_batches: None,
    }
}

#[cfg(test)]
mod tests {
    use tagflow_fabric::model::Racks;
    use tagflow_measure::workload::Scale;
    use tagflow_protocol::transport::Policy;

    use super::*;
    use crate::{Grain, Outage};

    /// Uneven stages on 12 hosts, some with late senders or undeclared sizes.
    fn workload() -> Workload {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut text = String::from(r#"{"hosts": 12, "link_gbps": 25}"#);
        for number in 0..40 {
            let senders: Vec<_> = (0..rng.usize(1..6))
                .map(|_| [rng.u32(..12), rng.u32(1..9), rng.u32(..8) / 7])
                .collect();
            let receivers: Vec<_> = (0..rng.usize(1..5))
                .map(|_| [rng.u32(..12), 1 << rng.u32(10..25)])
                .collect();
            let (arrival, declared) = (f64::from(number) / 10.0, number % 4 > 0);
            text += &format!(
                "\n{{\"id\": \"{number}\", \"arrival_ms\": {arrival}, \"declared\": {declared}, \
                 \"senders\": {senders:?}, \"receivers\": {receivers:?}}}"
            );
        }
        Workload::parse(&text).unwrap()
    }

    fn run(options: &Options) -> Report {
        run_scaled(options, Scale::default())
    }

    fn run_scaled(options: &Options, scale: Scale) -> Report {
        let workload = workload().scaled(scale);
        let conditions = Conditions::new("test", &workload, scale);
        let report = simulate(&workload, conditions, options, |_| {});
        assert!(report.passed(), "{report}");
        report
    }

    #[test]
    fn the_number_of_threads_changes_nothing() {
        let racks = Racks {
            hosts_per_rack: 3,
            oversubscription: 2.0,
        };
        for racks in [None, Some(racks)] {
            let options = |threads, seed| Options {
                threads,
                seed,
                racks,
                loss: 0.01,
                stale_ms: 5.0,
                ..Options::default()
            };
            assert_eq!(options(3, 1).setup(&workload()).shards, 3);
            let alone = run(&options(1, 1));
            assert_eq!(alone, run(&options(3, 1)));
            assert_ne!(alone.stages, run(&options(1, 2)).stages);
        }
    }

    #[test]
    fn no_stage_beats_an_empty_fabric_and_order_beats_fair_sharing() {
        let mean_ms = |policy, grain, bytes| {
            let options = Options {
                policy,
                grain,
                ..Options::default()
            };
            let report = run_scaled(
                &options,
                Scale {
                    bytes,
                    ..Scale::default()
                },
            );
            assert!(
                report
                    .stages
                    .iter()
                    .all(|stage| stage.completion_ms >= stage.alone_ms)
            );
            if bytes == 1.0 {
                assert_eq!(report.figures["queue_drops"], 0.0);
            }
            report.summary().mean_ms
        };
        for grain in [Grain::Datagrams, Grain::Chunks(256 << 10)] {
            // At first, admission and syncs take most of a stage's time, so order helps little.
            for (bytes, ratio) in [(1.0, 1.0), (8.0, 0.9)] {
                let [ordered, fair] =
                    [Policy::default(), Policy::Fair].map(|p| mean_ms(p, grain, bytes));
                assert!(ordered < ratio * fair, "{ordered} ms against {fair} ms");
            }
        }
    }

    #[test]
    fn stages_outlast_an_outage_of_their_hosts() {
        let outage = Outage {
            killed: vec![3],
            paused: vec![7],
            slowed: vec![5],
            at_ms: 5.0,
            for_ms: 300.0,
        };
        let report = run(&Options {
            outage,
            ..Options::default()
        });
        assert!(report.summary().p99_ms > 300.0);
        // What the killed host had sent still counts.
        assert!(report.figures["sent_bytes"] >= run(&Options::default()).figures["sent_bytes"]);
    }

    #[test]
    fn an_empty_flow_that_is_offered_again_after_a_crash_counts_for_its_own_stage() {
        let text = r#"{"hosts": 8, "link_gbps": 0.1}
            {"id": "a", "arrival_ms": 0, "senders": [[0, 1, 0]], "receivers": [[1, 1000]]}
            {"id": "b", "arrival_ms": 20, "senders": [[2, 1, 0]], "receivers": [[3, 900000], [4, 0]]}"#;
        let workload = Workload::parse(text).unwrap();
        let outage = Outage {
            killed: vec![2],
            at_ms: 10.0,
            for_ms: 300.0,
            ..Outage::default()
        };
        let options = Options {
            outage,
            ..Options::default()
        };
        let conditions = Conditions::new("test", &workload, Scale::default());
        let report = simulate(&workload, conditions, &options, |_| {});
        assert!(report.passed(), "{report}");
    }
}
