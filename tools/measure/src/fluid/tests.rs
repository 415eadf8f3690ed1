//! Cases small enough to work out on paper, and properties of larger ones.

use super::Scheduler::*;
use super::*;
use crate::workload::Shape;

/// Stages of (arrival in seconds, senders, receivers), on links of 1,000 bytes a second.
fn workload(stages: &[(u32, &str, &str)]) -> Workload {
    let mut text = String::from("{\"hosts\": 4, \"link_gbps\": 0.001}\n");
    for (id, (seconds, senders, receivers)) in stages.iter().enumerate() {
        text += &format!(
            "{{\"id\": \"{id}\", \"arrival_ms\": {}, \"senders\": {senders}, \
             \"receivers\": {receivers}}}\n",
            seconds * 1_000
        );
    }
    Workload {
        link_gbps: 8e-6,
        ..Workload::parse(&text).unwrap()
    }
}

fn seconds_on(network: &Network, workload: &Workload, scheduler: Scheduler) -> Vec<f64> {
    let times = completion_ms(workload, network, scheduler, 0.0);
    times.iter().map(|ms| (ms / 10.0).round() / 100.0).collect()
}

fn seconds(workload: &Workload, scheduler: Scheduler) -> Vec<f64> {
    seconds_on(&Network::flat(workload), workload, scheduler)
}

#[test]
fn a_small_stage_meets_a_large_one() {
    let stages = workload(&[
        (0, "[[0, 1, 0], [1, 1, 0]]", "[[3, 20000]]"),
        (1, "[[2, 1, 0]]", "[[3, 500]]"),
    ]);
    // It has a third of the link, half of it after its first 10 bytes, or all of it.
    assert_eq!(seconds(&stages, Fair), [20.5, 1.5]);
    assert_eq!(seconds(&stages, Baraat), [20.5, 1.0]);
    assert_eq!(seconds(&stages, Aalo), [20.5, 0.5]);
    assert_eq!(seconds(&stages, Sincronia), [20.5, 0.5]);
}

#[test]
fn what_a_held_back_flow_leaves_goes_to_another() {
    let stages = workload(&[
        (
            0,
            "[[0, 1, 0]]",
            "[[1, 1000], [1, 1000], [1, 1000], [2, 1000]]",
        ),
        (0, "[[3, 1, 0]]", "[[2, 1500]]"),
    ]);
    assert_eq!(seconds(&stages, Fair), [4.0, 2.0]);
}

#[test]
fn racks_disks_and_slumps_limit_flows() {
    let stages = workload(&[
        (0, "[[0, 1, 0]]", "[[2, 1000]]"),
        (9, "[[0, 1, 0]]", "[[1, 1000]]"),
    ]);
    let flat = || Network::flat(&stages);
    let slump = Some(Slump {
        host: 2,
        during: 0.5..3.5,
        share: 0.0,
    });
    let disk_rate = 250.0;
    for (network, expected) in [
        (flat().in_racks(2, 4.0), [2.0, 1.0]),
        (
            Network {
                disk_rate,
                ..flat()
            },
            [4.0, 4.0],
        ),
        (Network { slump, ..flat() }, [4.0, 1.0]),
    ] {
        assert_eq!(seconds_on(&network, &stages, Sincronia), expected);
    }
}

#[test]
fn late_senders_and_local_flows() {
    let stages = workload(&[
        (0, "[[0, 1, 0], [1, 1, 3000]]", "[[2, 2000]]"),
        (0, "[[3, 1, 2000]]", "[[3, 9000]]"),
    ]);
    assert_eq!(seconds(&stages, Fair), [4.0, 2.0]);
}

#[test]
fn no_stage_beats_its_time_alone_and_steps_cost_little() {
    let shape = Shape {
        hosts: 10,
        link_gbps: 0.1,
        stages: 100,
        seconds: 10.0,
        load: 0.6,
        width: 10,
        undeclared: 0.0,
    };
    let workload = shape.generate(3).ragged(3);
    let (network, rate) = (Network::flat(&workload), workload.link_bytes_per_s());
    let [fair, .., sincronia] = [Fair, Baraat, Aalo, Sincronia].map(|scheduler| {
        let [exact, stepped] = [0.0, usual_step_ms(&workload)]
            .map(|step_ms| completion_ms(&workload, &network, scheduler, step_ms));
        for (stage, ms) in workload.stages.iter().zip(&exact) {
            assert!(
                *ms > stage.alone_ms(rate) - 0.01,
                "{scheduler} {}",
                stage.id
            );
        }
        let [exact, stepped] = [exact, stepped].map(|times| times.iter().sum::<f64>());
        assert!((stepped / exact - 1.0).abs() < 0.02, "{scheduler}");
        exact
    });
    assert!(fair > sincronia);
}
