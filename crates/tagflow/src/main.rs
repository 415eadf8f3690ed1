//! The `tagflow` command. Each subcommand lives in its own module, which has a clap `Args` struct
//! and `pub fn run(args: Args) -> anyhow::Result<()>`.

use std::process::ExitCode;

use clap::Parser;

/// Declares the subcommands. A line's doc comment is its help.
macro_rules! subcommands {
    ($($(#[$help:meta])* $name:ident => $($module:ident)::+,)*) => {
        #[derive(clap::Subcommand)]
        enum Command {
            $($(#[$help])* $name(Box<$($module)::+::Args>),)*
        }

        impl Command {
            fn run(self) -> anyhow::Result<()> {
                match self {
                    $(Self::$name(args) => $($module)::+::run(*args),)*
                }
            }
        }
    };
}

mod bench;
mod cluster;
mod cluster_args;
mod compare;
mod daemon;
mod demo;
mod fabric;
mod generate;
mod new_id;
mod replay;
mod run_args;
mod sim;

subcommands! {
    /// Run one host
    Daemon => daemon,
    /// Run a workload on simulated hosts
    Sim => sim,
    /// Compare fair sharing with the default policy on a small local cluster
    Demo => demo,
    /// Run a workload on real daemons, and check every byte
    Replay => replay,
    /// Measure the speed of real daemons on this machine
    Bench => bench,
    /// Print a seeded, uneven workload
    Generate => generate,
    /// Compare, plot or merge saved reports
    Compare => compare,
    /// Start, disturb and stop a cluster on this machine
    Cluster => cluster,
    /// Run a relay that enforces link rates between hosts
    Fabric => fabric,
    /// Print a new coflow ID
    NewId => new_id,
}

/// Moves shuffle stages between hosts, in an order that makes them finish sooner.
#[derive(Parser)]
#[command(name = "tagflow", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

fn main() -> ExitCode {
    match Cli::parse().command.run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
