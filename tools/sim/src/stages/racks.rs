//! Stages that share only a rack's link to the core, and the means on fast links.

use std::num::NonZeroUsize;
use std::thread;

use tagflow_fabric::model::Racks;
use tagflow_measure::fluid::{self, Scheduler};
use tagflow_measure::report::{Conditions, Report};
use tagflow_measure::workload::{Scale, Shape, Stage, Workload};

use super::{even_mesh, simulate};
use crate::{Grain, Mix, Options, Outage};

/// Of a rack's link, which is as fast as two of its eight hosts.
const CORE_BYTES_PER_MS: u64 = 250_000;

/// A mesh between two runs of four hosts, which fills a rack's link for `alone_ms`.
fn mesh(from: u32, to: u32, arrival_ms: f64, alone_ms: u64) -> Stage {
    let (id, bytes) = (format!("from {from}"), alone_ms * CORE_BYTES_PER_MS / 4);
    even_mesh(id, arrival_ms, from..from + 4, to..to + 4, bytes)
}

fn in_racks() -> Options {
    Options {
        racks: Some(Racks {
            hosts_per_rack: 8,
            oversubscription: 4.0,
        }),
        ..Options::default()
    }
}

fn run(workload: &Workload, options: &Options) -> Report {
    let conditions = Conditions::new("test", workload, Scale::default());
    let report = simulate(workload, conditions, options, |_| {});
    assert!(report.passed(), "{report}");
    report
}

/// How long each stage takes in three racks, and the share of the bytes that are sent again.
fn times_ms(stages: Vec<Stage>, options: &Options) -> (Vec<f64>, f64) {
    let workload = Workload {
        hosts: 24,
        link_gbps: 1.0,
        stages,
    };
    let report = run(&workload, options);
    let again = report.figures["sent_bytes"] / report.summary().bytes as f64 - 1.0;
    let times = report.stages.iter().map(|stage| stage.completion_ms);
    (times.collect(), again)
}

/// The figures of the seeds from 1 to `last`, in that order. Each core takes a run of them.
fn on_seeds(last: u64, figure: impl Fn(u64) -> f64 + Sync) -> Vec<f64> {
    let seeds = Vec::from_iter(1..=last);
    let cores = thread::available_parallelism().map_or(1, usize::from);
    thread::scope(|scope| {
        let figure = &figure;
        let spawn =
            |run| scope.spawn(move || Vec::from_iter(<[u64]>::iter(run).copied().map(figure)));
        let threads = Vec::from_iter(seeds.chunks(seeds.len().div_ceil(cores)).map(spawn));
        Vec::from_iter(threads.into_iter().flat_map(|it| it.join().unwrap()))
    })
}

/// Each stage's times on five seeds, from the shortest, and the most that was sent again. One run
/// can learn a link's rate well by luck.
fn on_five_seeds(stages: &[Stage], options: &Options) -> (Vec<[f64; 5]>, f64) {
    let runs = [1, 2, 3, 4, 5].map(|seed| {
        times_ms(
            stages.to_vec(),
            &Options {
                seed,
                ..options.clone()
            },
        )
    });
    let sorted = |stage: usize| {
        let mut times = runs.each_ref().map(|run| run.0[stage]);
        times.sort_by(f64::total_cmp);
        times
    };
    let again = runs.iter().map(|run| run.1).fold(0.0, f64::max);
    ((0..stages.len()).map(sorted).collect(), again)
}

#[test]
fn a_light_stage_passes_a_heavy_one_that_shares_only_a_link_to_the_core_or_from_it() {
    for (heavy, light) in [((0, 8), (4, 16)), ((8, 0), (16, 4))] {
        let stages = [
            mesh(heavy.0, heavy.1, 0.0, 2_000),
            mesh(light.0, light.1, 500.0, 400),
        ];
        // In order they take 2,400 and 400 ms. Shared equally, the light one would take 800.
        let (times, again) = on_five_seeds(&stages, &in_racks());
        let [.., median, _, worst] = times[1];
        assert!(median < 520.0 && worst < 600.0, "{times:?}");
        assert!(times[0][4] < 2_700.0 && again < 0.05, "{times:?} {again}");
    }
}

/// The worst of five times of one tenant's large stage, beside another's pieces. Half of the link takes 2 s.
/// By rank it would end last, after 3 s, and with the whole link after 1 s.
fn worst_time_beside_pieces_ms(large: (u32, u32), pieces: (u32, u32)) -> f64 {
    let mix = Mix {
        tenants: NonZeroUsize::new(2),
        ..Mix::default()
    };
    let mut stages = vec![mesh(large.0, large.1, 0.0, 1_000)];
    for _ in 0..50 {
        // Stages are dealt to the tenants in turn, so every second one is empty.
        stages.extend([40, 0].map(|ms| mesh(pieces.0, pieces.1, 0.0, ms)));
    }
    let times = on_five_seeds(&stages, &Options { mix, ..in_racks() }).0[0];
    let [best, _, median, fourth, worst] = times;
    assert!(
        best >= 1_900.0 && median >= 2_000.0 && fourth < 2_000.0 / 0.8 && worst < 2_750.0,
        "{times:?}"
    );
    worst
}

#[test]
fn a_tenant_keeps_its_share_of_a_racks_link_however_another_splits_its_stages() {
    // The pieces meet it on the link to the core, and on the one from it.
    for (large, pieces) in [((0, 8), (4, 16)), ((8, 0), (16, 4))] {
        let worst = worst_time_beside_pieces_ms(large, pieces);
        assert!(worst < 2_000.0 / 0.8, "{worst}");
    }
}

#[test]
fn a_tenant_keeps_its_share_of_a_racks_link_beside_pieces_from_its_own_hosts() {
    let worst = worst_time_beside_pieces_ms((0, 8), (0, 16));
    assert!(worst < 2_000.0 / 0.8, "under 80% of its share: {worst}");
}

#[test]
fn a_tenant_of_pieces_that_last_two_rounds_neither_floods_a_racks_link_nor_loses_its_share() {
    let options = Options {
        mix: Mix {
            tenants: NonZeroUsize::new(2),
            ..Mix::default()
        },
        grain: Grain::Chunks(60 << 10),
        ..in_racks()
    };
    let mut stages = vec![mesh(0, 8, 0.0, 1_000)];
    for nth in 0..100 {
        stages.extend([10, 0].map(|ms| mesh(4, 16, f64::from(nth) * 5.0, ms)));
    }
    let arrivals = Vec::from_iter(stages.iter().map(|stage| stage.arrival_ms));
    let (times, again) = times_ms(stages, &options);
    let last = (times.iter().zip(arrivals)).fold(0.0, |last, (time, at)| f64::max(last, time + at));
    assert!(last < 2_000.0 / 0.8 && again < 0.13, "{last} {again}");
}

#[test]
fn a_backlog_of_brief_pieces_does_not_hide_another_tenant_on_the_same_hosts() {
    let options = Options {
        mix: Mix {
            tenants: NonZeroUsize::new(2),
            ..Mix::default()
        },
        grain: Grain::Chunks(60 << 10),
        ..in_racks()
    };
    let mut stages = vec![mesh(0, 8, 0.0, 400)];
    for nth in 0..150 {
        stages.extend([4, 0].map(|ms| mesh(0, 16, f64::from(nth) * 2.0, ms)));
    }
    let (times, _) = times_ms(stages, &options);
    assert!(times[0] < 800.0 / 0.8, "{}", times[0]);
}

#[test]
fn an_urgent_flow_is_not_slowed_by_the_queue_that_others_keep_in_a_slow_core() {
    let flow = |host, arrival_ms, alone_ms: u64| {
        let mut stage = mesh(host, host + 4, arrival_ms, 0);
        stage.senders.truncate(1);
        stage.receivers.truncate(1);
        stage.receivers[0].bytes = alone_ms * 12_500;
        stage
    };
    // Small ones fill the core. The first stage, which is empty, and the large one are urgent.
    let small = |nth: u32| flow(1 + nth % 2, f64::from(nth.max(1) - 1) * 190.0, 200);
    let mut stages = Vec::from_iter([flow(3, 0.0, 0)].into_iter().chain((0..13).map(small)));
    stages.insert(8, flow(0, 1_000.0, 2_000));
    stages.push(flow(1, 2_200.0, 2_500));
    let workload = Workload {
        hosts: 8,
        link_gbps: 0.1,
        stages,
    };
    for seed in 1..=5 {
        let options = Options {
            seed,
            racks: Some(Racks {
                hosts_per_rack: 4,
                oversubscription: 4.0,
            }),
            mix: Mix {
                urgent_every: NonZeroUsize::new(8),
                ..Mix::default()
            },
            ..Options::default()
        };
        let took = run(&workload, &options).stages[8].completion_ms;
        assert!(took < 1.3 * 2_000.0, "{took} ms");
    }
}

#[test]
fn stages_of_one_rank_do_not_wait_for_each_other() {
    // They are admitted in the same microsecond.
    let stages = vec![mesh(0, 8, 0.0, 40); 50];
    let (times, _) = on_five_seeds(&stages, &in_racks());
    let last = times.iter().map(|stage| stage[4]).fold(0.0, f64::max);
    assert!(last < 2_000.0 / 0.85, "{last}");
}

#[test]
fn a_heavy_stage_within_a_rack_does_not_wait_for_the_core() {
    // It takes a second of its hosts' own links.
    let stages = vec![mesh(0, 8, 0.0, 1_500), mesh(4, 0, 300.0, 2_000)];
    let (times, _) = times_ms(stages, &in_racks());
    assert!(times[1] < 1_100.0, "{times:?}");
}

#[test]
fn nor_does_it_wait_behind_many_stages_that_do() {
    for (from, to) in [(8, 0), (4, 8)] {
        let mut stages = Vec::from_iter((0..100).map(|nth| Stage {
            id: format!("crossing {nth}"),
            ..mesh(from, to, 0.0, 80)
        }));
        // It takes a second of its hosts' own links, and the others have half of one end's.
        stages.push(mesh(4, 0, 300.0, 2_000));
        let (times, _) = times_ms(stages, &in_racks());
        assert!(times[100] < 3_000.0, "{}", times[100]);
    }
}

#[test]
fn paused_rack_mates_soon_hold_nothing() {
    let options = Options {
        outage: Outage {
            paused: vec![4, 5, 6, 7],
            at_ms: 600.0,
            for_ms: 5_000.0,
            ..Outage::default()
        },
        ..in_racks()
    };
    let stages = [mesh(0, 8, 0.0, 1_500), mesh(4, 16, 500.0, 300)];
    // The light one has the link for 100 ms. The median, since a verdict can wait for a paused keeper.
    let (times, _) = on_five_seeds(&stages, &options);
    assert!(times[0][2] < 1_600.0 / 0.85, "{times:?}");
    assert!(times[0][4] < 3_000.0, "{times:?}");
}

#[test]
fn random_loss_does_not_shut_a_racks_link() {
    let time = |seed| {
        let options = Options {
            loss: 0.1,
            seed,
            ..in_racks()
        };
        times_ms(vec![mesh(0, 8, 0.0, 2_000)], &options).0[0]
    };
    // The quickest sixth vary too much with the draws to be judged by 29 runs.
    let mut all = on_seeds(145, time);
    let mut times = all[..29].to_vec();
    all.sort_by(f64::total_cmp);
    times.sort_by(f64::total_cmp);
    // With no exchange it takes 2.2 s. One run in five is unlucky in what it loses, and takes 3 to 7 s.
    assert!(all[24] < 2_500.0 && times[14] < 3_000.0, "{all:?}");
    assert!(times[27] < 7_000.0 && times[28] < 10_000.0, "{times:?}");
}

#[test]
#[should_panic(expected = "an unlucky run")] // Expected to fail
fn nor_does_any_unlucky_loss() {
    for seed in 1..=48 {
        let options = Options {
            loss: 0.1,
            seed,
            ..in_racks()
        };
        let (times, _) = times_ms(vec![mesh(0, 8, 0.0, 2_000)], &options);
        assert!(times[0] < 3_000.0, "an unlucky run: seed {seed}, {times:?}");
    }
}

/// The median of five seeds, which range from 2.1 to 2.9 s.
fn time_with_shallow_queues_ms() -> f64 {
    let options = Options {
        queue_bytes: Some(64 << 10),
        grain: Grain::Datagrams,
        ..in_racks()
    };
    on_five_seeds(&[mesh(0, 8, 0.0, 2_000)], &options).0[0][2]
}

#[test]
#[should_panic(expected = "the link was idle")] // Expected to fail
fn shallow_queues_do_not_leave_a_racks_link_idle() {
    let took = time_with_shallow_queues_ms();
    assert!(took < 2_000.0 / 0.7, "it has become slower still: {took}");
    assert!(took < 2_000.0 / 0.87, "the link was idle: {took}");
}

fn uneven(load: f64) -> Workload {
    let shape = Shape {
        hosts: 24,
        link_gbps: 25.0,
        stages: 150,
        seconds: 1.0,
        load,
        width: 12,
        undeclared: 0.0,
    };
    shape.generate(1)
}

/// Any change to the protocol's timing moves these a little. If one is meant to move them more,
/// pin the figures that the failure prints.
#[test]
fn a_seeded_workload_keeps_its_means_at_25_gbps() {
    const PINNED_MS: [f64; 2] = [60.2, 33.7];
    // In racks one run differs from the next by 4%, and the limit below is 2% above their mean.
    let cases = [(0.5, Options::default(), 1), (0.2, in_racks(), 64)];
    let means = cases.map(|(load, options, seeds)| {
        let (workload, grain) = (uneven(load), Grain::Chunks(256 << 10));
        let mean_ms = |seed| {
            let options = Options {
                grain,
                seed,
                ..options.clone()
            };
            run(&workload, &options).summary().mean_ms
        };
        on_seeds(seeds, mean_ms).iter().sum::<f64>() / seeds as f64
    });
    // New figures can be pinned, but not this. With no exchange among rack-mates it is 1.9.
    let workload = uneven(0.2);
    let core = fluid::Network::flat(&workload).in_racks(8, 4.0);
    let step_ms = fluid::usual_step_ms(&workload);
    let ideal = fluid::completion_ms(&workload, &core, Scheduler::Sincronia, step_ms);
    let over_ideal = means[1] * ideal.len() as f64 / ideal.iter().sum::<f64>();
    assert!(over_ideal < 1.7, "{over_ideal}");
    let near = |(mean, pinned): (&f64, f64)| (mean / pinned - 1.0).abs() < 0.05;
    assert!(means.iter().zip(PINNED_MS).all(near), "{means:.1?}");
}
