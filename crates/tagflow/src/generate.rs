//! `tagflow generate`: prints a seeded workload.

use std::io::{self, BufWriter, Write};

use clap::value_parser;
use tagflow_measure::workload::{Mix, Named, Shape};

use crate::run_args::{positive, share};

/// The shape of a workload that has no name.
const PLAIN: Shape = Shape {
    hosts: 24,
    link_gbps: 0.1,
    stages: 200,
    seconds: 20.0,
    load: 0.5,
    width: 200,
    undeclared: 0.0,
};

#[derive(clap::Args)]
pub struct Args {
    /// Start from this workload, in place of the defaults below
    name: Option<Named>,
    /// The kinds of stage [default: exchanges with a name, and otherwise varied]
    #[arg(long)]
    mix: Option<Mix>,
    /// The same seed and flags give the same workload
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// [default: 24]
    #[arg(long, value_parser = value_parser!(u16).range(2..))]
    hosts: Option<u16>,
    /// Each host's link rate, in each direction [default: 0.1]
    #[arg(long, value_parser = positive)]
    link_gbps: Option<f64>,
    /// [default: 200]
    #[arg(long, value_parser = value_parser!(u32).range(1..=1_000_000))]
    stages: Option<u32>,
    /// The time of the last arrival [default: 20]
    #[arg(long, value_parser = positive)]
    seconds: Option<f64>,
    /// The mean offered share of a link [default: 0.5]
    #[arg(long, value_parser = positive)]
    load: Option<f64>,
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
    let base = args.name.map_or(PLAIN, Named::shape);
    let hosts = args.hosts.map_or(base.hosts, usize::from);
    let shape = Shape {
        hosts,
        link_gbps: args.link_gbps.unwrap_or(base.link_gbps),
        stages: args.stages.map_or(base.stages, |stages| stages as usize),
        seconds: args.seconds.unwrap_or(base.seconds),
        load: args.load.unwrap_or(base.load),
        width: args.width.map_or(base.width.min(hosts), usize::from),
        undeclared: args.undeclared,
    };
    let mut out = BufWriter::new(io::stdout().lock());
    let usual = args.name.map_or(Mix::Varied, |_| Mix::Exchanges);
    let mut workload = args.mix.unwrap_or(usual).generate(shape, args.seed);
    if args.ragged {
        workload = workload.ragged(args.seed);
    }
    let written = workload.write(&mut out).and_then(|()| out.flush());
    written.map_err(crate::output::failed)
}
