//! `tagflow generate`: prints a seeded workload.

use std::io::{self, BufWriter, Write};

use clap::value_parser;
use tagflow_measure::workload::Shape;

use crate::run_args::{positive, share};

#[derive(clap::Args)]
pub struct Args {
    /// The same seed and flags give the same workload
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 24, value_parser = value_parser!(u16).range(2..))]
    hosts: u16,
    /// Each host's link rate, in each direction
    #[arg(long, default_value_t = 0.1, value_parser = positive)]
    link_gbps: f64,
    #[arg(long, default_value_t = 200, value_parser = value_parser!(u32).range(1..=1_000_000))]
    stages: u32,
    /// The time of the last arrival
    #[arg(long, default_value_t = 20.0, value_parser = positive)]
    seconds: f64,
    /// The mean offered share of a link
    #[arg(long, default_value_t = 0.5, value_parser = positive)]
    load: f64,
    /// The most senders, and the most receivers, in a stage [default: the hosts, up to 200]
    #[arg(long, value_parser = value_parser!(u16).range(1..=1000))]
    width: Option<u16>,
    /// The share of stages whose sizes are not declared
    #[arg(long, default_value_t = 0.0, value_parser = share)]
    undeclared: f64,
    /// Make flows uneven, and leave a quarter of them out
    #[arg(long)]
    ragged: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let shape = Shape {
        hosts: args.hosts.into(),
        link_gbps: args.link_gbps,
        stages: args.stages as usize,
        seconds: args.seconds,
        load: args.load,
        width: args.width.unwrap_or(args.hosts.min(200)).into(),
        undeclared: args.undeclared,
    };
    let mut out = BufWriter::new(io::stdout().lock());
    let mut workload = shape.generate(args.seed);
    if args.ragged {
        workload = workload.ragged(args.seed);
    }
    let written = workload.write(&mut out).and_then(|()| out.flush());
    written.map_err(crate::output::failed)
}
