//! `tagflow sim-fleet`: a simulated fleet whose hosts come and go.

use std::num::NonZeroUsize;
use std::thread;

use anyhow::ensure;
use clap::value_parser;
use tagflow_sim::fleet::{Act, Fleet};

#[derive(clap::Args)]
pub struct Args {
    /// What happens to the fleet [default: each in turn]
    #[arg(value_parser = Act::NAMED.map(|(name, _)| name))]
    acts: Vec<String>,
    /// One in fifty is stable, and one in fifty is dead
    #[arg(long, default_value_t = 10_000, value_parser = value_parser!(u32).range(100..=20_000))]
    hosts: u32,
    /// How long hosts come and go, or vanish
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u64).range(1..=60))]
    minutes: u64,
    /// How many coflows the host that restarts keeps
    #[arg(long, default_value_t = 12_000, value_parser = value_parser!(u64).range(1..=100_000))]
    records: u64,
    /// The same seed gives the same run
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// [default: one for each core]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let threads = args.threads.or(thread::available_parallelism().ok());
    let fleet = Fleet {
        hosts: args.hosts,
        minutes: args.minutes,
        records: args.records,
        seed: args.seed,
        threads: threads.map_or(1, usize::from),
    };
    let mut faults = 0;
    for (name, act) in Act::NAMED {
        if args.acts.is_empty() || args.acts.iter().any(|it| it == name) {
            let figures = fleet.play(act);
            println!("{name}: {figures}");
            faults += figures.faults.len();
        }
    }
    ensure!(faults == 0, "the runs had {faults} faults");
    Ok(())
}
