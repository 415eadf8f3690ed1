//! `tagflow versus`: compares Tagflow with plain TCP.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::{ValueEnum, value_parser};
use serde_json::json;
use tagflow_fabric::model::Racks;
use tagflow_lab::testbed::Contender;
use tagflow_lab::versus::{self, Case, Conditions, Fault, Options, Summary};
use tagflow_measure::workload::{Mix, Scale, Workload};

use super::CommonArgs;
use crate::cluster_args::RackArgs;
use crate::run_args::{positive, share};

#[derive(clap::Args)]
pub struct Args {
    #[arg(default_value = "laptop", help = format!("A workload's file, or a case: {}", cases()))]
    workload: String,
    /// One comparison for each. A seed draws a case's workload, and the other traffic
    #[arg(long, alias = "seed", value_delimiter = ',', default_value = "1")]
    seeds: Vec<u64>,
    /// The kinds of stage in a case's workload
    #[arg(long, default_value = "exchanges")]
    mix: Mix,
    /// Multiply sizes and arrival times by this, which keeps the load
    #[arg(long, default_value_t = 1.0, value_parser = positive)]
    scale: f64,
    /// What to run
    #[arg(long, value_delimiter = ',', default_value = "cubic,pooled,tagflow")]
    systems: Vec<Contender>,
    /// Where the source goes. With --cold it is as large as the workload
    #[arg(long, value_name = "DIR", default_value = "/var/tmp")]
    source_root: PathBuf,
    #[command(flatten)]
    common: CommonArgs,
    #[command(flatten)]
    conditions: ConditionArgs,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Conditions, on top of the case's")]
struct ConditionArgs {
    /// Each queue holds this long of its link, and at least 256 KiB [default: 1.3]
    #[arg(long, value_name = "MS", value_parser = positive)]
    queue_ms: Option<f64>,
    /// The links' real rate, over the rate that Tagflow is told
    #[arg(long, value_name = "FACTOR", value_parser = positive)]
    real_share: Option<f64>,
    #[command(flatten)]
    racks: RackArgs,
    /// Deliver packets one by one, as a wire does, and not in batches (needs ethtool)
    #[arg(long)]
    one_by_one: bool,
    /// The share of each link that other TCP traffic offers
    #[arg(long, value_name = "SHARE", value_parser = share)]
    beside: Option<f64>,
    /// Spinning processes, which stand for compute tasks
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u16).range(..=1_024))]
    busy: Option<u16>,
    /// Take each core away from the whole machine for this share of the time, up to 0.5
    #[arg(long, value_name = "SHARE", value_parser = share)]
    steal: Option<f64>,
    /// Each disk's write rate, over the link's
    #[arg(long, value_name = "FACTOR", value_parser = positive)]
    disk_share: Option<f64>,
    /// Read every byte from the disk, and none from the page cache
    #[arg(long)]
    cold: bool,
    /// A fault of one host, during the middle half of the arrivals
    #[arg(long)]
    fault: Option<Fault>,
}

impl ConditionArgs {
    fn over(&self, case: Conditions, mtu: Option<u32>) -> Result<Conditions> {
        let conditions = Conditions {
            mtu: mtu.unwrap_or(case.mtu),
            queue_ms: self.queue_ms.unwrap_or(case.queue_ms),
            real_share: self.real_share.unwrap_or(case.real_share),
            racks: self.racks.racks().or(case.racks),
            one_by_one: self.one_by_one || case.one_by_one,
            beside: self.beside.unwrap_or(case.beside),
            busy: self.busy.map_or(case.busy, usize::from),
            steal: self.steal.unwrap_or(case.steal),
            disk_share: self.disk_share.or(case.disk_share),
            cold: self.cold || case.cold,
            fault: self.fault.or(case.fault),
        };
        ensure!(conditions.steal <= 0.5, "--steal is at most 0.5");
        let is_sound = |racks: Racks| (1.0..=1e3).contains(&racks.oversubscription);
        ensure!(
            conditions.racks.is_none_or(is_sound),
            "--oversubscription is from 1 to 1000"
        );
        Ok(conditions)
    }
}

pub fn run(args: Args) -> Result<()> {
    let case = Case::from_str(&args.workload, true).ok();
    let usual = case.map(Case::conditions).unwrap_or_default();
    let mut options = Options {
        systems: args.systems,
        subject: args.common.subject()?,
        conditions: args.conditions.over(usual, args.common.mtu)?,
        source_root: args.source_root,
        data_root: args.common.data_root.clone(),
    };
    options.subject.no_realtime |= case.is_some_and(Case::denies_realtime);
    let scale = Scale {
        bytes: args.scale,
        time: args.scale,
        link: 1.0,
    };
    let mut runs = Vec::new();
    for seed in args.seeds {
        let workload = match case {
            Some(case) => args.mix.generate(case.shape(), seed),
            None => load(Path::new(&args.workload))?,
        };
        let workload = workload.scaled(scale);
        workload.check_scale()?;
        let run = versus::compare(&options, &workload, seed)?;
        println!("{run}");
        runs.push(run);
    }
    let (gains, over_ideal) = (Summary::of_gains(&runs), Summary::over_ideal(&runs));
    if runs.len() > 1 {
        (gains.iter().chain(&over_ideal)).for_each(|summary| println!("{summary}"));
    }
    println!("Every byte was checked.");
    args.common.write(json!({
        "workload": args.workload,
        "mix": case.map(|_| format!("{:?}", args.mix).to_lowercase()),
        "scale": scale,
        "conditions": options,
        "runs": runs,
        "ratios": gains,
        "over_ideal": over_ideal,
    }))
}

fn cases() -> String {
    let values = Case::value_variants()
        .iter()
        .filter_map(Case::to_possible_value);
    Vec::from_iter(values.map(|value| value.get_name().to_owned())).join(", ")
}

pub fn load(file: &Path) -> Result<Workload> {
    let loaded = Workload::load(file);
    match file.exists() {
        true => Ok(loaded?),
        false => loaded.with_context(|| format!("the cases are {}", cases())),
    }
}
