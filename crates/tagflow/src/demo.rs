//! `tagflow demo`: one generated workload under fair sharing and under the default policy.

use anyhow::Result;
use tagflow_lab::cluster;
use tagflow_lab::replay::{Options, replay};
use tagflow_measure::report::{Report, bytes, count, duration};
use tagflow_measure::workload::{Scale, Shape, Workload};
use tagflow_protocol::transport::Policy;

use crate::run_args::OutputArgs;

/// Light enough that two cores keep every link full.
const SHAPE: Shape = Shape {
    hosts: 16,
    link_gbps: 0.03,
    stages: 300,
    seconds: 25.0,
    load: 0.7,
    width: 16,
    undeclared: 0.0,
};

/// A quiet machine stays within a few percent of the simulator.
const STARVED: f64 = 1.25;

#[derive(clap::Args)]
pub struct Args {
    /// Draws the workload
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[command(flatten)]
    output: OutputArgs,
}

pub fn run(args: Args) -> Result<()> {
    let workload = SHAPE.generate(args.seed);
    println!(
        "{} daemons, each behind a {} Mbit/s link, get {} shuffle stages in {} s:\n\
         {} in {} flows, which is {:.0}% of what the links can carry.\n",
        SHAPE.hosts,
        SHAPE.link_gbps * 1e3,
        SHAPE.stages,
        SHAPE.seconds,
        bytes(workload.nominal_bytes()),
        count(workload.flows()),
        SHAPE.load * 100.0
    );
    let mut reports = Vec::new();
    for (policy, meaning) in [
        (Policy::Fair, "every flow gets an equal share"),
        (Policy::default(), "the hosts agree on an order of stages"),
    ] {
        println!("Running {policy}: {meaning}...");
        let options = Options {
            cluster: cluster::Options {
                link_gbps: SHAPE.link_gbps,
                policy,
                ..cluster::Options::new(SHAPE.hosts as u32)
            },
            name: format!("demo, seed {}", args.seed),
            scale: Scale::default(),
            chaos_seed: None,
            starved: false,
            at_peak: None,
            check_at_once: false,
            start_ms: None,
        };
        let (report, _) = replay(&workload, &options)?;
        if !report.passed() {
            print!("{report}");
        }
        reports.push(report);
    }
    args.output.finish(&reports)?;
    let [fair, default] = [0, 1].map(|run| reports[run].summary());
    println!(
        "\nThe mean stage took {} under fair sharing and {} under {}. Alone it would take {}.\n\
         These were real processes, sockets and disks, and every byte was read back and checked.",
        duration(fair.mean_ms),
        duration(default.mean_ms),
        Policy::default(),
        duration(default.alone_mean_ms)
    );
    for (report, policy) in reports.iter().zip([Policy::Fair, Policy::default()]) {
        warn_if_starved(&workload, report, policy);
    }
    Ok(())
}

/// A busy machine can slow either run, and so fake a gain or hide one. The simulator runs the same
/// protocol with no lack of CPU or disk.
fn warn_if_starved(workload: &Workload, real: &Report, policy: Policy) {
    let options = tagflow_sim::Options {
        policy,
        ..Default::default()
    };
    let simulated =
        tagflow_sim::stages::simulate(workload, real.conditions.clone(), &options, |_| {});
    let expected_ms = simulated.summary().mean_ms;
    if real.summary().mean_ms > STARVED * expected_ms {
        println!(
            "Do not trust the gain: simulated, {policy} takes {}, so this machine was too busy to keep the links full.",
            duration(expected_ms)
        );
    }
}
