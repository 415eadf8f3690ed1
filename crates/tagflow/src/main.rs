//! The `tagflow` command. Each subcommand lives in its own module, which has a clap `Args` struct
//! and `pub fn run(args: Args) -> anyhow::Result<()>`.

use std::process::ExitCode;

use clap::Parser;

use self::output::{Unread, plain};

#[global_allocator]
static HEAP: tagflow_daemon::Heap = tagflow_daemon::Heap;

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

// First, so that its macros reach the others.
#[macro_use]
mod output;

mod bench;
mod client;
mod cluster;
mod cluster_args;
mod compare;
mod daemon;
mod demo;
mod fabric;
mod generate;
mod ideal;
mod operator;
mod replay;
mod run_args;
mod sim;
mod sim_fleet;
mod soak;
mod testbed;

subcommands! {
    /// Send files between hosts as one coflow, and print its ID
    Submit => client::submit,
    /// Add a batch of flows to an open coflow
    Add => client::add,
    /// Say that an open coflow has all of its batches
    Seal => client::simple::seal,
    /// Wait for a coflow's verdict, and fail if it did
    Wait => client::wait,
    /// Show a coflow's progress or verdict
    Status => client::simple::status,
    /// Say what a coflow is waiting behind
    Why => client::why,
    /// List which flows each receiver has saved
    Flows => client::flows,
    /// Give a lost or slow host's flows to another host
    Reroute => client::reroute,
    /// Copy saved flows out of their receivers
    Read => client::read,
    /// Fail a coflow, unless it already has a verdict
    Cancel => client::simple::cancel,
    /// Free coflows' bytes on every host
    Release => client::simple::release,
    /// Print a new coflow ID
    NewId => client::new_id,
    /// Write configurations and keys for a list of hosts
    Init => operator::init,
    /// Replace hosts' keys, in three steps that are safe under load
    Rekey => operator::rekey,
    /// Check this host, or survey its peers too, and say what to change
    Check => operator::check,
    /// Run one host
    Daemon => daemon,
    /// Watch a host's links and queues
    Top => operator::top,
    /// Ask every host how it is, and name those that are silent, draining or slow
    Fleet => operator::fleet,
    /// List the coflows that a host or the fleet holds, with their tenants, ages, bytes and labels
    List => operator::list,
    /// Have a host take no new coflows
    Drain => operator::drain,
    /// List a host's disks, or remove or replace one while the host runs
    Disk => operator::disk,
    /// Take a running host out of its cluster, once its coflows are released
    Leave => operator::leave,
    /// Show the cluster's hosts, remove some, or change which of them vote
    Hosts => operator::hosts,
    /// Make, list or revoke the tokens that machines join with
    Token => operator::token,
    /// Have a host read its configuration and host list again
    Reload => operator::reload,
    /// Accept a host's copied or moved directories as they are, or mark a restored snapshot
    Restore => operator::restore,
    /// Run a workload on simulated hosts
    Sim => sim,
    /// Run a workload through a fluid model of fair sharing and of central schedulers
    Ideal => ideal,
    /// Check the promises on many small simulated clusters, under seeded faults
    Soak => soak,
    /// Measure a simulated fleet while its hosts join, leave, vanish and restart
    SimFleet => sim_fleet,
    /// Compare fair sharing with the default policy on a small local cluster
    Demo => demo,
    /// Run a workload on real daemons, and check every byte
    Replay => replay,
    /// Measure the speed of real daemons on this machine
    Bench => bench,
    /// Compare Tagflow with plain TCP on the same workload and links (needs root)
    Versus => testbed::versus,
    /// Measure one transfer on long, lossy, shared and split links (needs root)
    Links => testbed::links,
    /// Measure what a dead, paused or slow host costs other stages (needs root)
    BadHost => testbed::bad_host,
    #[command(hide = true)]
    TcpHost => testbed::tcp_host,
    /// Print a seeded, uneven workload
    Generate => generate,
    /// Compare, plot or merge saved reports
    Compare => compare,
    /// Start, disturb and stop a cluster on this machine
    Cluster => cluster,
    /// Run a relay that enforces link rates between hosts
    Fabric => fabric,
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
        Err(error) if error.is::<Unread>() => Unread::STATUS.into(),
        Err(error) => {
            eprintln!("error: {}", plain(&format!("{error:#}")));
            ExitCode::FAILURE
        }
    }
}
