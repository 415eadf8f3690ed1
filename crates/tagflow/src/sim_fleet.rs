//! `tagflow sim-fleet`: a simulated fleet whose hosts come and go.

use std::num::NonZeroUsize;
use std::thread;

use anyhow::ensure;
use clap::value_parser;
use tagflow_sim::fleet::{Act, Figures, Fleet};

#[derive(clap::Args)]
pub struct Args {
    /// What happens to the fleet. `vanish` and `tier` are compared with their calm acts, if those are played too [default: each in turn]
    #[arg(value_parser = Act::NAMED.map(|(name, _)| name))]
    acts: Vec<String>,
    /// One in fifty is dead. As many are stable, or in the tier one in 26, up to 200
    #[arg(long, default_value_t = 10_000, value_parser = value_parser!(u32).range(100..=20_000))]
    hosts: u32,
    /// How long hosts come and go, or vanish
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u64).range(1..=60))]
    minutes: u64,
    /// How long the tier has stages. It loses a tenth of its senders in 180
    #[arg(long, default_value_t = 20, value_parser = value_parser!(u64).range(1..=180))]
    seconds: u64,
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
        seconds: args.seconds,
        records: args.records,
        seed: args.seed,
        threads: threads.map_or(1, usize::from),
    };
    let mut played: Vec<(Act, Figures)> = Vec::new();
    for (name, act) in Act::NAMED {
        if args.acts.is_empty() || args.acts.iter().any(|it| it == name) {
            let figures = fleet.play(act);
            let calm = played.iter().find(|it| Some(it.0) == act.calm());
            let classes = calm.map_or(String::new(), |it| figures.beside(&it.1));
            println!("{name}: {figures}{classes}");
            played.push((act, figures));
        }
    }
    let faults: usize = played.iter().map(|it| it.1.faults.len()).sum();
    ensure!(faults == 0, "the runs had {faults} faults");
    Ok(())
}
