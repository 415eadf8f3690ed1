//! Small scenes, each of which one mechanism of the order decides.

use std::num::{NonZeroU16, NonZeroUsize};

use tagflow_fabric::model::Racks;
use tagflow_measure::report::{Conditions, Report};
use tagflow_measure::workload::{Receiver, Scale, Shape, Stage, Workload};
use tagflow_protocol::transport::Policy;

use super::{even_mesh, simulate};
use crate::{Grain, Mix, Options};

const LINK_BYTES_PER_MS: u64 = 12_500;

/// A mesh from the first `width` of hosts 0 to 7 to as many from 8 on, which takes `alone_ms`.
fn mesh(width: u32, arrival_ms: f64, alone_ms: u64) -> Stage {
    let (id, bytes) = (
        format!("{width} wide for {alone_ms} ms"),
        alone_ms * LINK_BYTES_PER_MS,
    );
    even_mesh(id, arrival_ms, 0..width, 8..8 + width, bytes)
}

/// The same loads on every link, with a quarter of the flows absent and the others uneven.
fn sparse(stage: Stage) -> Stage {
    diagonals(stage, [0, 100, 140, 120, 0, 180, 110, 150])
}

/// The same loads on every link, in eight pairs of hosts that never hear from each other.
fn pairs(stage: Stage) -> Stage {
    diagonals(stage, [800, 0, 0, 0, 0, 0, 0, 0])
}

fn diagonals(stage: Stage, percents: [u32; 8]) -> Stage {
    let percents = (0..64)
        .map(|flow| percents[(flow / 8 + flow) % 8])
        .collect();
    Stage { percents, ..stage }
}

fn open(stage: Stage) -> Stage {
    let open_batches = NonZeroU16::new(2);
    Stage {
        open_batches,
        ..stage
    }
}

fn undeclared(stage: Stage) -> Stage {
    let declared = false;
    Stage { declared, ..stage }
}

fn run(workload: &Workload, options: &Options) -> Report {
    let conditions = Conditions::new("test", workload, Scale::default());
    let report = simulate(workload, conditions, options, |_| {});
    assert!(report.passed(), "{report}");
    report
}

/// When each of two stages ends.
fn ends_ms(stages: [Stage; 2], options: &Options) -> [f64; 2] {
    let workload = Workload {
        hosts: 16,
        link_gbps: 0.1,
        stages: stages.into(),
    };
    let report = run(&workload, options);
    [0, 1].map(|at| workload.stages[at].arrival_ms + report.stages[at].completion_ms)
}

fn first_ends_first(stages: [Stage; 2]) -> bool {
    let [first, second] = ends_ms(stages, &Options::default());
    first < second
}

#[test]
fn a_newcomer_passes_a_large_stage_only_until_that_nears_its_end() {
    type Reshape = fn(Stage) -> Stage;
    let shapes: [(&str, Reshape); 6] = [
        ("mesh", |stage| stage),
        ("sparse", sparse),
        ("pairs", pairs),
        ("open", open),
        ("sparse, open", |stage| open(sparse(stage))),
        ("undeclared", undeclared),
    ];
    for (name, shape) in shapes {
        let keeps_lead =
            |at_ms| first_ends_first([mesh(8, 0.0, 2000), mesh(8, at_ms, 900)].map(shape));
        assert!(!keeps_lead(300.0), "{name}, early");
        assert!(keeps_lead(1700.0), "{name}, late");
    }
}

/// Uneven pilots overstate a stage, and its rank falls only as its flows end.
#[test]
fn an_undeclared_stage_of_uneven_flows_regains_its_lead_as_they_end() {
    let large = diagonals(mesh(8, 0.0, 2000), [0, 25, 50, 75, 0, 150, 200, 300]);
    let keeps_lead = |at_ms| first_ends_first([undeclared(large.clone()), mesh(8, at_ms, 1500)]);
    assert!(!keeps_lead(400.0));
    assert!(keeps_lead(1950.0));
}

#[test]
fn stale_views_hide_that_a_stage_nears_its_end() {
    let options = Options {
        stale_ms: 1e6,
        ..Options::default()
    };
    let [large, newcomer] = ends_ms([mesh(8, 0.0, 2000), mesh(8, 1700.0, 900)], &options);
    assert!(newcomer < large, "{newcomer} ms and {large} ms");
}

#[test]
fn width_counts_against_a_stage_but_less_than_its_bottleneck() {
    assert!(!first_ends_first([mesh(8, 0.0, 500), mesh(1, 0.0, 800)]));
    assert!(first_ends_first([mesh(8, 0.0, 500), mesh(1, 0.0, 1800)]));
}

#[test]
fn a_slow_hosts_bytes_count_for_more() {
    let mix = Mix {
        slow_hosts: NonZeroU16::new(9).map(|every| (every, 0.25)),
        ..Mix::default()
    };
    // Both go to host 8. The first is smaller, but from the slow host 0.
    let (slow, mut fast) = (mesh(1, 0.0, 300), mesh(1, 0.0, 600));
    fast.senders[0].host = 1;
    let options = Options {
        mix,
        ..Options::default()
    };
    // Behind the slow one, it would have three quarters of the link, and take 800 ms.
    let [_, fast] = ends_ms([slow, fast], &options);
    assert!(fast < 700.0, "{fast} ms");
}

#[test]
fn late_senders_of_a_wide_stage_leave_the_window_to_the_others() {
    let workload = Workload {
        hosts: 1001,
        link_gbps: 0.4,
        stages: vec![even_mesh("wide".into(), 0.0, 1..1001, 0..1, 10_000_000)],
    };
    let mix = Mix {
        late_hosts: NonZeroU16::new(2).map(|every| (every, 200_000_000)),
        ..Mix::default()
    };
    let options = Options {
        mix,
        ..Options::default()
    };
    // The bytes take 200 ms, and the latest sender's offer and data 400.
    let took = run(&workload, &options).stages[0].completion_ms;
    assert!(took < 900.0, "{took} ms");
}

#[test]
fn a_wide_stage_on_noisy_hosts_fills_its_link_and_gives_up_on_little_credit() {
    let workload = Workload {
        hosts: 1001,
        link_gbps: 0.4,
        stages: vec![even_mesh("wide".into(), 0.0, 1..1001, 0..1, 40_000_000)],
    };
    let options = Options {
        round_trip_us: 1500,
        mix: Mix {
            stolen: Some((0.25, 100_000_000)),
            jitter: 1_000_000,
            ..Mix::default()
        },
        ..Options::default()
    };
    // The bytes take 800 ms, and 1,070 with the receiver's own pauses.
    let report = run(&workload, &options);
    let (took, lost) = (report.stages[0].completion_ms, report.figures["lost_bytes"]);
    assert!(took < 1700.0 && lost < 1e6, "{took} ms, {lost} bytes lost");
}

#[test]
fn senders_that_never_send_a_short_stage_cost_a_giant_little() {
    let short = |n: u32| even_mesh(n.to_string(), 100.0 * f64::from(n), 2..3, 0..1, 1_200_000);
    let giant = even_mesh("giant".into(), 0.0, 1..2, 0..1, 100_000_000);
    let mut stages = Vec::from_iter([giant].into_iter().chain((1..20).map(short)));
    (stages[1..].iter_mut()).for_each(|stage| stage.senders[0].ready_ms = 10_000.0);
    let workload = Workload {
        hosts: 3,
        link_gbps: 0.4,
        stages,
    };
    let options = Options {
        sync_ms: 3.0,
        ..Options::default()
    };
    // Its bytes take 2 s.
    let took = run(&workload, &options).stages[0].completion_ms;
    assert!(took < 2500.0, "{took} ms");
}

#[test]
fn a_tenant_or_a_priority_lets_a_large_stage_keep_half_of_its_links_or_all() {
    let (tenants, urgent_every) = (NonZeroUsize::new(2), NonZeroUsize::new(2));
    for (tenants, urgent_every, expected) in [(tenants, None, 1800.0), (None, urgent_every, 1000.0)]
    {
        let mix = Mix {
            tenants,
            urgent_every,
            ..Mix::default()
        };
        let options = Options {
            mix,
            ..Options::default()
        };
        // By rank alone, the smaller would end at 800 ms.
        let [large, small] = ends_ms([mesh(8, 0.0, 1000), mesh(8, 0.0, 800)], &options);
        assert!(large < 1.1 * expected && small > 1400.0, "{large}, {small}");
    }
}

/// The times of `urgent` stages and of a load that fills all their links until `load_ms`.
fn beside_a_load(urgent: &[Stage], load_ms: u64) -> (Vec<f64>, f64) {
    let everywhere = |mut stage: Stage| {
        (stage.receivers.iter_mut()).for_each(|receiver| receiver.host -= 8);
        stage
    };
    // Every second stage is urgent.
    let others = [load_ms].into_iter().chain(std::iter::repeat(0));
    let pairs = urgent.iter().zip(others);
    let stages = pairs.flat_map(|(it, ms)| [it.clone(), mesh(8, it.arrival_ms, ms)]);
    let workload = Workload {
        hosts: 8,
        link_gbps: 0.1,
        stages: stages.map(everywhere).collect(),
    };
    let mix = Mix {
        urgent_every: NonZeroUsize::new(2),
        ..Mix::default()
    };
    let options = Options {
        mix,
        ..Options::default()
    };
    let report = run(&workload, &options);
    let times = Vec::from_iter(report.stages.iter().map(|stage| stage.completion_ms));
    (times.iter().copied().step_by(2).collect(), times[1])
}

#[test]
fn a_short_urgent_stage_takes_little_longer_beside_a_saturating_load() {
    // A single flow has most of the load's hosts outside it, where nothing makes way.
    let mut single = mesh(1, 0.0, 36);
    single.senders[0].host = 1;
    for urgent in [mesh(8, 0.0, 15), single] {
        let at = |nth| Stage {
            arrival_ms: f64::from(nth) * 171.0,
            ..urgent.clone()
        };
        let urgent = Vec::from_iter((0..10).map(at));
        let total = |load_ms| beside_a_load(&urgent, load_ms).0[1..].iter().sum::<f64>();
        let (alone, beside) = (total(0), total(2_000));
        assert!(beside < 1.3 * alone, "{beside:.0} ms against {alone:.0} ms");
    }
}

#[test]
fn the_senders_that_hold_its_receivers_credit_make_way_for_an_urgent_flow() {
    let at = |nth| {
        let mut single = mesh(1, f64::from(nth) * 171.0, 20);
        single.senders[0].host = 1;
        single
    };
    let urgent = Vec::from_iter((0..10).map(at));
    let total = |load_ms| beside_a_load(&urgent, load_ms).0[1..].iter().sum::<f64>();
    let (alone, beside) = (total(0), total(2_000));
    assert!(beside < 1.3 * alone, "{beside:.0} ms against {alone:.0} ms");
}

#[test]
fn a_stream_of_tiny_urgent_stages_does_not_idle_the_links() {
    let load_ms = |count: u32| {
        let urgent = Vec::from_iter((0..count).map(|nth| mesh(8, f64::from(nth) * 8.0, 0)));
        beside_a_load(&urgent, 2_000).1
    };
    let (alone, beside) = (load_ms(1), load_ms(500));
    assert!(beside < 1.4 * alone, "{beside:.0} ms against {alone:.0} ms");
}

#[test]
fn small_stages_on_other_hosts_cannot_keep_a_large_one_off_a_shared_core() {
    let small = |number: u32| {
        let mut stage = mesh(1, f64::from(number) * 600.0, 600);
        let host = 1 + number % 7;
        (stage.senders[0].host, stage.receivers[0].host) = (host, 8 + host);
        stage
    };
    // The small ones alone fill the core for 30 s.
    let stages = [mesh(1, 0.0, 1000)].into_iter().chain((0..50).map(small));
    let workload = Workload {
        hosts: 16,
        link_gbps: 0.1,
        stages: stages.collect(),
    };
    let options = Options {
        racks: Some(Racks {
            hosts_per_rack: 8,
            oversubscription: 8.0,
        }),
        ..Options::default()
    };
    let large = run(&workload, &options).stages[0].completion_ms;
    assert!(large < 12_500.0, "{large} ms");
}

#[test]
fn pilots_tell_two_undeclared_stages_apart_early() {
    let stages = [mesh(8, 0.0, 1500), mesh(8, 0.0, 1000)].map(undeclared);
    // Served by bytes moved alone, they would share the links until the smaller ends at 2,000 ms.
    // One run of open stages can be far from the usual, by the order in which its first datagrams happen to come.
    for (stages, most) in [(stages.clone(), 1450.0), (stages.map(open), 1700.0)] {
        let mut smaller = [1, 2, 3, 4, 5].map(|seed| {
            let options = Options {
                seed,
                ..Options::default()
            };
            ends_ms(stages.clone(), &options)[1]
        });
        smaller.sort_by(f64::total_cmp);
        let [.., median, _, worst] = smaller;
        assert!(median < 1450.0 && worst < most, "{smaller:?} ms");
    }
}

#[test]
fn a_small_stage_waits_little_at_a_disk_that_a_large_one_keeps_busy() {
    let options = Options {
        disk_ratio: 0.7,
        ..Options::default()
    };
    let [_, small] = ends_ms([mesh(8, 0.0, 2000), mesh(8, 1000.0, 5)], &options);
    assert!(small < 1060.0, "{small} ms");
}

/// Stages of very uneven sizes, which take far longer than their admission.
fn busy_rack() -> Shape {
    Shape {
        hosts: 12,
        link_gbps: 0.1,
        stages: 150,
        seconds: 8.0,
        load: 0.6,
        width: 12,
        undeclared: 0.0,
    }
}

#[test]
fn on_busy_links_each_policy_clearly_beats_the_one_before() {
    for seed in [2, 3] {
        let workload = Shape {
            load: 1.0,
            stages: 300,
            seconds: 4.0,
            ..busy_rack()
        }
        .generate(seed);
        let [fair, limited, tiers] =
            [Policy::Fair, Policy::FifoLm, Policy::FifoTiers].map(|policy| {
                let options = Options {
                    policy,
                    ..Options::default()
                };
                run(&workload, &options).summary().mean_ms
            });
        assert!(
            limited < 0.92 * fair && tiers < 0.75 * limited,
            "{fair:.0}, {limited:.0} and {tiers:.0} ms"
        );
    }
}

#[test]
fn under_limited_multiplexing_stale_views_make_hosts_disagree() {
    // One workload has too few sampled pairs to tell.
    let workloads: Vec<Workload> = (1..=8).map(|seed| busy_rack().generate(seed)).collect();
    let [fresh, stale] = [0.0, 500.0].map(|stale_ms| {
        let options = Options {
            policy: Policy::FifoLm,
            stale_ms,
            ..Options::default()
        };
        let share = |workload| run(workload, &options).figures["order_disagreement_share"];
        workloads.iter().map(share).sum::<f64>()
    });
    assert!(0.0 < fresh && fresh < stale, "{fresh} and {stale}");
}

/// At 25 Gbps each packet is one of the daemon's bursts, and credit and queues are real.
fn in_bursts(round_trip_us: u32) -> Options {
    Options {
        round_trip_us,
        grain: Grain::Chunks(256 << 10),
        ..Options::default()
    }
}

#[test]
fn a_long_path_costs_fast_links_little() {
    let shape = Shape {
        hosts: 24,
        width: 24,
        link_gbps: 25.0,
        stages: 20,
        seconds: 1.0,
        ..busy_rack()
    };
    let [short, long] =
        [100, 2000].map(|round_trip_us| run(&shape.generate(1), &in_bursts(round_trip_us)));
    let returned = long.figures["grants_returned"] / long.figures["grants"];
    assert!(returned < 0.14, "{returned:.3} of the grants came back");
    let [short, long] = [short, long].map(|report| report.summary().mean_ms);
    assert!(long < 1.09 * short, "{long:.0} ms against {short:.0} ms");
}

#[test]
fn a_flow_within_the_sender_does_not_hide_that_the_path_is_long() {
    let [with, without] = [0, 1].map(|first| {
        let receiver = |host| Receiver {
            host,
            bytes: 500_000,
        };
        let scatter = Stage {
            receivers: (first..65).map(receiver).collect(),
            ..mesh(1, 0.0, 1)
        };
        let workload = Workload {
            hosts: 65,
            link_gbps: 25.0,
            stages: vec![scatter],
        };
        run(&workload, &in_bursts(2000)).summary().mean_ms
    });
    assert!(with < 1.1 * without, "{with:.0} ms against {without:.0} ms");
}

#[test]
fn slow_links_do_not_flood_an_oversubscribed_core() {
    let shape = Shape {
        hosts: 24,
        ..busy_rack()
    };
    let options = Options {
        racks: Some(Racks {
            hosts_per_rack: 12,
            oversubscription: 4.0,
        }),
        ..Options::default()
    };
    let report = run(&shape.generate(1), &options);
    let again = report.figures["sent_bytes"] / report.summary().bytes as f64 - 1.0;
    assert!(again < 0.1, "{again}");
}

/// Any change to the protocol's timing moves these a little. If one is meant to move them more,
/// pin the figures that the failure prints.
#[test]
fn a_seeded_workload_keeps_its_means() {
    const PINNED_MS: [f64; 5] = [336.0, 389.0, 474.0, 493.0, 580.0];
    let shape = busy_rack();
    let (even, ragged) = (shape.generate(1), shape.generate(1).ragged(1));
    let workloads = [
        even.clone(),
        even.undeclared(),
        ragged.clone(),
        ragged.clone().in_batches(NonZeroU16::new(4)),
        ragged.undeclared(),
    ];
    let means = workloads.map(|workload| run(&workload, &Options::default()).summary().mean_ms);
    let near = |(mean, pinned): (&f64, f64)| (mean / pinned - 1.0).abs() < 0.04;
    assert!(means.iter().zip(PINNED_MS).all(near), "{means:.0?}");
}
