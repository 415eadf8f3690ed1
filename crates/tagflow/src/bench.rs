//! `tagflow bench`: measures the data path of real daemons.

use std::path::PathBuf;

use anyhow::Context;
use clap::{ValueEnum, value_parser};
use tagflow_lab::bench::{self, Options, Scenario};

use crate::run_args::positive;

#[derive(clap::Args)]
pub struct Args {
    /// Write the report to this file
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    /// Run only these scenarios [default: all but live-ids, many-flows, disks and the fleets, which take minutes]
    #[arg(long, value_name = "SCENARIO", value_delimiter = ',')]
    only: Vec<Scenario>,
    /// Bulk scenarios run at each MTU, and the others at the first
    #[arg(long, value_delimiter = ',', default_value = "9000,1500", value_parser = value_parser!(u32).range(1228..=65028))]
    mtu: Vec<u32>,
    /// Each figure is the median of this many runs
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u16).range(1..))]
    runs: u16,
    /// Multiply every scenario's bytes, flows or stages
    #[arg(long, default_value_t = 1.0, value_parser = positive)]
    scale: f64,
    /// The daemons in fleet-costs and fleet-life
    #[arg(long, default_value_t = 800, value_parser = value_parser!(u32).range(30..=3_000))]
    fleet_hosts: u32,
    /// For how long hosts join and leave in fleet-life
    #[arg(long, default_value_t = 900, value_parser = value_parser!(u64).range(1..=36_000))]
    fleet_seconds: u64,
    /// The rate that hosts are told their links have. The default never limits them
    #[arg(long, default_value_t = 50.0, value_parser = positive)]
    link_gbps: f64,
    /// A directory on the disk to measure
    #[arg(long, value_name = "DIR", default_value = "/var/tmp")]
    disk_root: PathBuf,
    /// A directory that is held in memory
    #[arg(long, value_name = "DIR", default_value = "/dev/shm")]
    memory_root: PathBuf,
    /// A line for every host's configuration, such as link.lanes=2
    #[arg(long = "set", value_name = "KEY=VALUE")]
    settings: Vec<String>,
    /// Measure the daemon of another tagflow binary
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let chosen = |scenario: &Scenario| match args.only.is_empty() {
        true => !matches!(
            scenario,
            Scenario::LiveIds
                | Scenario::ManyFlows
                | Scenario::Disks
                | Scenario::FleetCosts
                | Scenario::FleetLife
        ),
        false => args.only.contains(scenario),
    };
    let options = Options {
        scenarios: Scenario::value_variants()
            .iter()
            .copied()
            .filter(chosen)
            .collect(),
        mtus: args.mtu,
        runs: args.runs.into(),
        scale: args.scale,
        fleet_hosts: args.fleet_hosts,
        fleet_time: std::time::Duration::from_secs(args.fleet_seconds),
        link_gbps: args.link_gbps,
        disk_root: args.disk_root,
        memory_root: args.memory_root,
        settings: args.settings,
        program: args.program,
    };
    // Made first, so that a bad path does not waste the run.
    let create = |path: PathBuf| {
        std::fs::File::create(&path).with_context(|| format!("cannot write {}", path.display()))
    };
    let report = args.json.map(create).transpose()?;
    let figures = bench::run(&options, |figures| println!("{figures}"))?;
    if let Some(file) = report {
        serde_json::to_writer_pretty(file, &figures.to_json(&options))?;
    }
    Ok(())
}
