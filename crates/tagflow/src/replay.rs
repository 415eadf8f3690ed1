//! `tagflow replay`: runs a workload on real daemons.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use tagflow_lab::replay::{Machine, Options, Outage, replay};
use tagflow_measure::report::{bytes, count, duration};
use tagflow_measure::workload::Scale;
use tagflow_protocol::transport::Policy;

use crate::cluster_args::ClusterArgs;
use crate::run_args::{OutputArgs, WorkloadArgs, cannot_write, share};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    workload: WorkloadArgs,
    /// fair, fifo-lm or fifo-tiers. Several, with commas, run in turn and are compared
    #[arg(long, value_delimiter = ',', default_values_t = [Policy::default()])]
    policy: Vec<Policy>,
    #[command(flatten)]
    output: OutputArgs,
    /// Inject the faults that this seed draws
    #[arg(long, value_name = "SEED", conflicts_with = "machines")]
    chaos: Option<u64>,
    /// With --chaos: the daemons are short of CPU on purpose, so expect slow answers
    #[arg(long, requires = "chaos")]
    starved: bool,
    /// Kill this share of the hosts at peak load, and restart them 10 s later
    #[arg(long, value_name = "SHARE", value_parser = share, conflicts_with = "chaos")]
    kill_at_peak: Option<f64>,
    /// Cut the last rack off from the others at peak load, for this long
    #[arg(long, value_name = "SECONDS", requires = "rack_hosts")]
    #[arg(conflicts_with_all = ["chaos", "kill_at_peak"])]
    cut_rack_at_peak: Option<u32>,
    /// Write the last run's history of calls, answers and faults as JSON
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Read back and release each stage as it ends [default: after the run, if the disk has room]
    #[arg(long)]
    check_at_once: bool,
    /// Start the workload at this Unix time. With --machines, give each the same
    #[arg(long, value_name = "SECONDS")]
    start_at: Option<u32>,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub fn run(args: Args) -> Result<()> {
    ensure!(
        args.start_at.is_none() || args.policy.len() == 1,
        "--start-at takes one policy"
    );
    let workload = args.workload.load()?;
    let hosts = u32::try_from(workload.hosts).context("a cluster has fewer hosts")?;
    let unscaled = args.cluster.options(hosts, workload.link_gbps);
    let scale = match args.workload.scale() {
        // Machines differ, and all must run the same workload.
        None if unscaled.span.is_none() => Machine::this(&unscaled.data_root)?
            .shrink(&workload)
            .inspect(announce),
        given => given,
    };
    let scale = scale.unwrap_or_default();
    let workload = workload.scaled(scale);
    workload.check_scale()?;
    let kill = args.kill_at_peak.map(|share| Outage::Kill { share });
    let cut = (args.cut_rack_at_peak).map(|seconds| Outage::CutRack { seconds });
    let mut options = Options {
        cluster: args.cluster.options(hosts, workload.link_gbps),
        name: args.workload.name(),
        scale,
        chaos_seed: args.chaos,
        starved: args.starved,
        at_peak: kill.or(cut),
        check_at_once: args.check_at_once,
        start_ms: args.start_at.map(|seconds| u64::from(seconds) * 1000),
    };
    eprintln!(
        "Replaying {} stages and {} on {} hosts. Stages arrive for {}.",
        count(workload.stages.len() as u64),
        bytes(workload.nominal_bytes()),
        count(hosts.into()),
        duration(workload.span_ms())
    );
    let mut reports = Vec::new();
    for policy in args.policy {
        options.cluster.policy = policy;
        let (report, history) = replay(&workload, &options)?;
        print!("{report}");
        reports.push(report);
        if let Some(path) = &args.history {
            std::fs::write(path, serde_json::to_vec(&history)?)
                .with_context(|| cannot_write(path))?;
        }
    }
    args.output.finish(&reports)
}

fn announce(Scale { time, link, .. }: &Scale) {
    eprintln!(
        "The workload is too large for this machine, so it runs at the same load with \
         --scale-time {time} --scale-link {link}. Give any scale flag to choose for yourself."
    );
}
