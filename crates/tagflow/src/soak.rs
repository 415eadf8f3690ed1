//! `tagflow soak`: many small simulated fault runs.

use std::thread;

use anyhow::ensure;
use tagflow_sim::chaos;

#[derive(clap::Args)]
pub struct Args {
    /// How many seeds to run
    #[arg(long, default_value_t = 1000)]
    seeds: u32,
    /// The first seed
    #[arg(long, value_name = "SEED", default_value_t = 0)]
    from: u64,
    /// [default: one for each core]
    #[arg(long)]
    threads: Option<std::num::NonZeroUsize>,
    /// Run only this seed, and print all that happened
    #[arg(long, value_name = "SEED", conflicts_with_all = ["seeds", "from"])]
    explain: Option<u64>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    if let Some(seed) = args.explain {
        return explain(seed);
    }
    let threads = args.threads.or(thread::available_parallelism().ok());
    let seeds = args.from..args.from.saturating_add(args.seeds.into());
    let tally = chaos::soak(seeds, threads.map_or(1, usize::from), |seed, violations| {
        println!("seed {seed}: {}", violations[0]);
    });
    println!(
        "{} seeds, {} fault steps; {} coflows complete, {} failed, {} refused; {} flows read back",
        tally.seeds, tally.fault_steps, tally.complete, tally.failed, tally.refused, tally.reads
    );
    if tally.batches_saved > 0 {
        println!(
            "{} independent batches saved, {} dropped",
            tally.batches_saved, tally.batches_dropped
        );
    }
    let broken = tally.broken_seeds;
    ensure!(
        broken == 0,
        "{broken} seeds broke a promise: see one with --explain SEED"
    );
    println!("No promise was broken.");
    Ok(())
}

fn explain(seed: u64) -> anyhow::Result<()> {
    let (workload, options) = chaos::small_case(seed);
    println!("{options:?}");
    (workload.write(&mut std::io::stdout())).map_err(crate::output::failed)?;
    let run = chaos::run(&workload, &options, true);
    let events = run.history.entries.iter();
    let mut lines: Vec<_> = events
        .map(|entry| (entry.at_ms, format!("{:?}", entry.event)))
        .collect();
    lines.extend(run.trace);
    lines.sort_by(|a, b| a.0.total_cmp(&b.0));
    for (at_ms, line) in lines {
        println!("{at_ms:10.3} {line}");
    }
    for violation in &run.violations {
        println!("{violation}");
    }
    ensure!(run.violations.is_empty(), "seed {seed} broke a promise");
    Ok(())
}
