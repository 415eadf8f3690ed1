//! `tagflow versus`: compares Tagflow with plain TCP.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::{ValueEnum, value_parser};
use serde_json::json;
use tagflow_lab::testbed::{Contender, STANDARD_QUEUE_MS};
use tagflow_lab::versus::{self, Options, Preset, Summary};
use tagflow_measure::workload::{Scale, Workload};

use super::CommonArgs;
use crate::run_args::{positive, share};

#[derive(clap::Args)]
pub struct Args {
    /// A workload's file, or a built-in one: laptop (4 hosts at 0.5 Gbps), shelf (16 at 1), pod
    /// (8 at 5) or fast (4 at 25). The last three need 32 cores and 64 GB
    #[arg(default_value = "laptop")]
    workload: String,
    /// One comparison for each. A seed draws a built-in workload, and the other traffic
    #[arg(long, alias = "seed", value_delimiter = ',', default_value = "1")]
    seeds: Vec<u64>,
    /// Multiply sizes and arrival times by this, which keeps the load
    #[arg(long, default_value_t = 1.0, value_parser = positive)]
    scale: f64,
    /// What to run
    #[arg(long, value_delimiter = ',', default_value = "cubic,tagflow")]
    systems: Vec<Contender>,
    /// Each queue holds this long of its link, and at least 256 KiB
    #[arg(long, value_name = "MS", default_value_t = STANDARD_QUEUE_MS, value_parser = positive)]
    queue_ms: f64,
    /// The share of each link that other TCP traffic offers
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = share)]
    beside: f64,
    /// The links' real rate, over the rate that Tagflow is told
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0, value_parser = positive)]
    real_share: f64,
    /// Spinning processes, which stand for compute tasks
    #[arg(long, value_name = "COUNT", default_value_t = 0, value_parser = value_parser!(u16).range(..=1_024))]
    busy: u16,
    /// Read every byte from the disk, and none from the page cache
    #[arg(long)]
    cold: bool,
    /// Where the source goes. With --cold it is as large as the workload
    #[arg(long, value_name = "DIR", default_value = "/var/tmp")]
    source_root: PathBuf,
    #[command(flatten)]
    common: CommonArgs,
}

pub fn run(args: Args) -> Result<()> {
    let options = Options {
        systems: args.systems,
        subject: args.common.subject()?,
        mtu: args.common.mtu,
        queue_ms: args.queue_ms,
        real_share: args.real_share,
        beside: args.beside,
        busy: args.busy.into(),
        cold: args.cold,
        source_root: args.source_root,
        data_root: args.common.data_root.clone(),
    };
    let scale = Scale {
        bytes: args.scale,
        time: args.scale,
        link: 1.0,
    };
    let mut runs = Vec::new();
    for seed in args.seeds {
        let workload = load(&args.workload, seed)?.scaled(scale);
        workload.check_scale()?;
        let run = versus::compare(&options, &workload, seed)?;
        println!("{run}");
        runs.push(run);
    }
    let summary = Summary::of(&runs);
    if let Some(summary) = summary.filter(|_| runs.len() > 1) {
        println!("{summary}");
    }
    if summary.is_some() {
        println!("Above 1, Tagflow is the better. Every byte was checked.");
    }
    args.common.write(json!({
        "workload": args.workload,
        "scale": scale,
        "conditions": options,
        "runs": runs,
        "ratios": summary,
    }))
}

fn load(name: &str, seed: u64) -> Result<Workload> {
    if let Ok(preset) = Preset::from_str(name, true) {
        return Ok(preset.generate(seed));
    }
    let loaded = Workload::load(Path::new(name));
    match Path::new(name).exists() {
        true => Ok(loaded?),
        false => loaded.context("the built-in workloads are laptop, shelf, pod and fast"),
    }
}
