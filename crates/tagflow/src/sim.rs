//! `tagflow sim`: runs a workload on simulated hosts.

use std::io::IsTerminal;
use std::num::{NonZeroU16, NonZeroUsize};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::anyhow;
use clap::value_parser;
use tagflow_measure::report::{self, Conditions, Report, STANDARD_DATAGRAM_BYTES};
use tagflow_measure::workload::Workload;
use tagflow_protocol::transport::Policy;
use tagflow_sim::stages::{self, Progress};
use tagflow_sim::{Grain, Mix, Options, Outage, chaos};

use crate::cluster_args::RackArgs;
use crate::run_args::{OutputArgs, WorkloadArgs, positive, share};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    /// fair, fifo-lm or fifo-tiers. Several, with commas between, run side by side
    #[arg(long, value_delimiter = ',', default_value = "fifo-tiers")]
    policy: Vec<Policy>,
    /// The same seed gives the same run
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Inject the faults of this seed, and check the history against the promises
    #[arg(long, value_name = "SEED", conflicts_with = "seed")]
    chaos: Option<u64>,
    /// The most threads for each policy, which changes no result [default: by cores]
    #[arg(long, value_parser = value_parser!(u16).range(1..=256))]
    threads: Option<u16>,
    /// Print progress even if the output is not a terminal
    #[arg(long)]
    progress: bool,
    #[command(flatten)]
    output: OutputArgs,
    #[command(flatten)]
    conditions: ConditionArgs,
    #[command(flatten)]
    mix: MixArgs,
    #[command(flatten)]
    outage: OutageArgs,
    #[command(flatten)]
    workload: WorkloadArgs,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Conditions")]
struct ConditionArgs {
    /// Delay what each host learns of others' progress by a different time, up to this
    #[arg(long, value_name = "MS", default_value_t = 0)]
    stale_ms: u32,
    /// Spread the hosts' wall clocks over this span
    #[arg(long, value_name = "MS", default_value_t = 0)]
    clock_skew_ms: u32,
    /// Lose this share of packets
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = share)]
    loss: f64,
    /// The disk's rate over the link's
    #[arg(long, value_name = "RATIO", default_value_t = 1.0, value_parser = positive)]
    disk_ratio: f64,
    /// How long a sync takes
    #[arg(long, value_name = "MS", default_value_t = 1.0, value_parser = positive)]
    sync_ms: f64,
    #[command(flatten)]
    racks: RackArgs,
    /// The round trip between any two hosts. A longer one lets more threads work at once
    #[arg(long, value_name = "US", default_value_t = 100, value_parser = value_parser!(u32).range(2..=1_000_000))]
    round_trip_us: u32,
    /// The largest UDP payload: 1472 for an MTU of 1500
    #[arg(long, value_name = "BYTES", default_value_t = STANDARD_DATAGRAM_BYTES)]
    #[arg(value_parser = value_parser!(u32).range(1200..=65_000))]
    datagram_bytes: u32,
    /// Move chunks of this size, or with 0 single datagrams [default: by the workload's size]
    #[arg(long, value_name = "KIB", value_parser = value_parser!(u32).range(..=65_536))]
    chunk_kib: Option<u32>,
    /// Give the switches' queues this size, and move single datagrams [default: 1.3 ms of its link, and at least 256]
    #[arg(long, value_name = "KIB", conflicts_with = "chunk_kib")]
    #[arg(value_parser = value_parser!(u64).range(64..=1 << 20))]
    queue_kib: Option<u64>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Mixed hosts and stages")]
struct MixArgs {
    /// Give one host in so many a slower link and disk
    #[arg(long, value_name = "N")]
    slow_host_every: Option<NonZeroU16>,
    /// Their rate over the others'
    #[arg(long, value_name = "RATIO", default_value_t = 0.4, value_parser = positive)]
    #[arg(requires = "slow_host_every")]
    slow_ratio: f64,
    /// Delay all that one host in so many sends, as if it were short of cores
    #[arg(long, value_name = "N")]
    late_host_every: Option<NonZeroU16>,
    /// Each has its own delay, from 1 ms up to this
    #[arg(
        long,
        value_name = "MS",
        default_value_t = 200,
        requires = "late_host_every"
    )]
    late_ms: u32,
    /// Freeze each host for this share of its time, as a hypervisor or a CPU quota does
    #[arg(long, value_name = "SHARE", value_parser = share, conflicts_with = "chaos")]
    stolen: Option<f64>,
    /// Each freeze lasts from 1 ms up to this
    #[arg(long, value_name = "MS", default_value_t = 100, requires = "stolen", value_parser = value_parser!(u32).range(2..=60_000))]
    stolen_ms: u32,
    /// Delay each packet by a random time with this mean
    #[arg(long, value_name = "US", default_value_t = 0)]
    jitter_us: u32,
    /// Deal the stages in turn to so many tenants of equal weight
    #[arg(long, value_name = "N", conflicts_with = "chaos")]
    tenants: Option<NonZeroUsize>,
    /// Give one stage in so many a higher priority
    #[arg(long, value_name = "N", conflicts_with = "chaos")]
    urgent_every: Option<NonZeroUsize>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Outage")]
struct OutageArgs {
    /// Cut these hosts' power
    #[arg(
        long,
        value_name = "HOSTS",
        value_delimiter = ',',
        conflicts_with = "chaos"
    )]
    kill: Vec<u32>,
    /// Freeze these hosts
    #[arg(
        long,
        value_name = "HOSTS",
        value_delimiter = ',',
        conflicts_with = "chaos"
    )]
    pause: Vec<u32>,
    /// Slow these hosts' links to a tenth, without telling them
    #[arg(
        long,
        value_name = "HOSTS",
        value_delimiter = ',',
        conflicts_with = "chaos"
    )]
    slow_link: Vec<u32>,
    /// When they stop
    #[arg(long, value_name = "MS", default_value_t = 1000.0, value_parser = positive)]
    outage_at_ms: f64,
    /// How long they stay away
    #[arg(long, value_name = "MS", default_value_t = 10_000.0, value_parser = positive)]
    outage_ms: f64,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let scale = args.workload.scale().unwrap_or_default();
    let workload = args.workload.load()?.scaled(scale);
    workload.check_scale()?;
    let options = args.options();
    options.check(&workload).map_err(|cause| anyhow!(cause))?;
    let conditions = Conditions::new(&args.workload.name(), &workload, scale);
    let progress = args.progress || std::io::stderr().is_terminal();
    let simulate = |policy| {
        let options = Options {
            policy,
            ..options.clone()
        };
        let conditions = conditions.clone();
        let report = match args.chaos {
            Some(_) => {
                chaos::run(&workload, &options, false).report(&workload, conditions, &options)
            }
            None => simulate(&workload, conditions, &options, progress),
        };
        println!("{report}");
        report
    };
    let reports: Vec<Report> = thread::scope(|scope| {
        let start = |&policy| scope.spawn(move || simulate(policy));
        let runs: Vec<_> = args.policy.iter().map(start).collect();
        runs.into_iter()
            .map(|run| run.join().expect("no run panicked"))
            .collect()
    });
    args.output.finish(&reports)
}

fn simulate(
    workload: &Workload,
    conditions: Conditions,
    options: &Options,
    progress: bool,
) -> Report {
    let started = Instant::now();
    let mut next_line = PROGRESS_INTERVAL;
    let watch = |Progress {
                     simulated_ms,
                     stages_ended,
                 }| {
        if progress && started.elapsed() > next_line {
            next_line += PROGRESS_INTERVAL;
            let (at, stages) = (report::duration(simulated_ms), workload.stages.len());
            eprintln!(
                "{}: {stages_ended} of {stages} stages ended after {at}",
                options.policy
            );
        }
    };
    let report = stages::simulate(workload, conditions, options, watch);
    eprintln!("{}: simulated in {:.1?}", report.policy, started.elapsed());
    report
}

impl Args {
    fn options(&self) -> Options {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let threads = cores / self.policy.len();
        let conditions = &self.conditions;
        Options {
            policy: Policy::default(),
            seed: self.chaos.unwrap_or(self.seed),
            threads: self.threads.map_or(threads, usize::from),
            grain: match conditions.chunk_kib.or(conditions.queue_kib.and(Some(0))) {
                None => Grain::Auto,
                Some(0) => Grain::Datagrams,
                Some(kib) => Grain::Chunks(kib << 10),
            },
            datagram_bytes: conditions.datagram_bytes,
            round_trip_us: conditions.round_trip_us,
            stale_ms: conditions.stale_ms.into(),
            clock_skew_ms: conditions.clock_skew_ms.into(),
            loss: conditions.loss,
            disk_ratio: conditions.disk_ratio,
            sync_ms: conditions.sync_ms,
            outage: Outage {
                killed: self.outage.kill.clone(),
                paused: self.outage.pause.clone(),
                slowed: self.outage.slow_link.clone(),
                at_ms: self.outage.outage_at_ms,
                for_ms: self.outage.outage_ms,
            },
            racks: conditions.racks.racks(),
            queue_bytes: conditions.queue_kib.map(|kib| kib << 10),
            mix: Mix {
                slow_hosts: (self.mix.slow_host_every).map(|every| (every, self.mix.slow_ratio)),
                late_hosts: (self.mix.late_host_every)
                    .map(|every| (every, u64::from(self.mix.late_ms) * 1_000_000)),
                stolen: (self.mix.stolen.filter(|&share| share > 0.0))
                    .map(|share| (share, u64::from(self.mix.stolen_ms) * 1_000_000)),
                jitter: u64::from(self.mix.jitter_us) * 1_000,
                tenants: self.mix.tenants,
                urgent_every: self.mix.urgent_every,
            },
        }
    }
}
