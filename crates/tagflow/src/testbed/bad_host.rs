//! `tagflow bad-host`: measures what a dead, paused or slow host costs.

use std::path::PathBuf;

use anyhow::Result;
use clap::ValueEnum;
use serde_json::json;
use tagflow_lab::testbed::STANDARD_MTU;
use tagflow_lab::versus::Case;
use tagflow_lab::versus::bystanders::{self, Mishap, Options};
use tagflow_measure::workload::{Mix, Scale};

use super::CommonArgs;
use super::versus::load;
use crate::run_args::positive;

#[derive(clap::Args)]
pub struct Args {
    /// A workload's file, or the name of a case of `versus`, whose workload it takes
    #[arg(default_value = "modest")]
    workload: String,
    /// One trial for each. A seed draws a case's workload
    #[arg(long, alias = "seed", value_delimiter = ',', default_value = "1")]
    seeds: Vec<u64>,
    /// Multiply sizes and arrival times by this, which keeps the load
    #[arg(long, default_value_t = 1.0, value_parser = positive)]
    scale: f64,
    /// One run for each, after one in health
    #[arg(long, value_delimiter = ',', default_value = "none,kill")]
    faults: Vec<Mishap>,
    /// Give a silent host's flows to an idle host, and not to the busy ones in turn
    #[arg(long)]
    spare: bool,
    /// Where the source goes
    #[arg(long, value_name = "DIR", default_value = "/var/tmp")]
    source_root: PathBuf,
    #[command(flatten)]
    common: CommonArgs,
}

pub fn run(args: Args) -> Result<()> {
    let options = Options {
        faults: args.faults,
        spare: args.spare,
        subject: args.common.subject()?,
        mtu: args.common.mtu.unwrap_or(STANDARD_MTU),
        source_root: args.source_root,
        data_root: args.common.data_root.clone(),
    };
    let scale = Scale {
        bytes: args.scale,
        time: args.scale,
        link: 1.0,
    };
    let mut trials = Vec::new();
    for seed in args.seeds {
        let workload = match Case::from_str(&args.workload, true) {
            Ok(case) => Mix::Exchanges.generate(case.shape(), seed),
            Err(_) => load(args.workload.as_ref())?,
        };
        let workload = workload.scaled(scale);
        workload.check_scale()?;
        let trial = bystanders::measure(&options, &workload, seed)?;
        println!("{trial}");
        trials.push(trial);
    }
    println!("Every byte on a live host was checked.");
    args.common.write(json!({
        "workload": args.workload,
        "scale": scale,
        "conditions": options,
        "trials": trials,
    }))
}
