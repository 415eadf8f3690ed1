//! The `tagflow` command. Each subcommand lives in its own module, which has a clap `Args` struct
//! and `pub fn run(args: Args) -> anyhow::Result<()>`.

use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser};

use self::output::{Unread, plain};

#[global_allocator]
static HEAP: tagflow_daemon::Heap = tagflow_daemon::Heap;

/// Declares the subcommands, under their headings. A line's doc comment is its help.
macro_rules! subcommands {
    ($($heading:literal { $($(#[$help:meta])* $name:ident => $($module:ident)::+,)* })*) => {
        /// Each heading, and the variants under it.
        const HEADINGS: &[(&str, &[&str])] = &[$(($heading, &[$(stringify!($name)),*])),*];

        #[derive(clap::Subcommand)]
        enum Command {
            $($($(#[$help])* $name(Box<$($module)::+::Args>),)*)*
        }

        impl Command {
            fn run(self) -> anyhow::Result<()> {
                match self {
                    $($(Self::$name(args) => $($module)::+::run(*args),)*)*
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
mod sentinel;
mod sim;
mod sim_fleet;
mod soak;
mod testbed;

subcommands! {
    "Move data" {
        /// Send files between hosts as one coflow, and print its ID
        Submit => client::submit,
        /// Add a batch of flows to an open coflow
        Add => client::add,
        /// Have this host take over files, and print the paths that stand for them
        Keep => client::keep,
        /// Delete a batch of an independent coflow, which goes on without it
        Withdraw => client::withdraw,
        /// Print each batch of an independent coflow as it is saved, fails or is withdrawn
        Follow => client::follow,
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
    }
    "Set up and run hosts" {
        /// Write configurations and keys for a list of hosts
        Init => operator::init,
        /// Run one host
        Daemon => daemon,
        /// Watch a host's source disks across its daemon's restarts
        Sentinel => sentinel,
        /// Check this host, or survey its peers too, and say what to change
        Check => operator::check,
        /// Have a host read its configuration and host list again
        Reload => operator::reload,
        /// Make, list or revoke the tokens that machines join with
        Token => operator::token,
        /// Replace hosts' keys, in three steps that are safe under load
        Rekey => operator::rekey,
    }
    "Watch and maintain a cluster" {
        /// Watch a host's links and queues
        Top => operator::top,
        /// Ask every host how it is, and name those that are silent, draining or slow
        Fleet => operator::fleet,
        /// List the coflows that a host or the fleet holds, with their tenants, ages, bytes and labels
        List => operator::list,
        /// Show the cluster's hosts, remove some, or change which of them vote
        Hosts => operator::hosts,
        /// Have a host take no new coflows
        Drain => operator::drain,
        /// Move a running host's flows and votes to others, and take it out of its cluster
        Leave => operator::leave,
        /// List a host's disks, or remove or replace one while the host runs
        Disk => operator::disk,
        /// Accept a host's copied or moved directories as they are, or mark a restored snapshot
        Restore => operator::restore,
        /// List or copy out, unconfirmed, the flows in a host's directories that no host serves
        Rescue => operator::rescue,
    }
    "Try it on one machine" {
        /// Compare fair sharing with the default policy on a small local cluster
        Demo => demo,
        /// Start, disturb and stop a cluster on this machine
        Cluster => cluster,
        /// Print a seeded, uneven workload
        Generate => generate,
        /// Run a workload on real daemons, and check every byte
        Replay => replay,
        /// Compare, plot or merge saved reports
        Compare => compare,
    }
    "Measure and test it" {
        /// Compare Tagflow with plain TCP on the same workload and links (needs root)
        Versus => testbed::versus,
        /// Measure one transfer on long, lossy, shared and split links (needs root)
        Links => testbed::links,
        /// Measure what a dead, paused or slow host costs other stages (needs root)
        BadHost => testbed::bad_host,
        /// Measure the speed of real daemons on this machine
        Bench => bench,
        /// Run a workload on simulated hosts
        Sim => sim,
        /// Measure a simulated fleet while its hosts join, leave, vanish and restart
        SimFleet => sim_fleet,
        /// Run a workload through a fluid model of fair sharing and of central schedulers
        Ideal => ideal,
        /// Check the promises on many small simulated clusters, under seeded faults
        Soak => soak,
        /// Run a relay that enforces link rates between hosts
        Fabric => fabric,
        #[command(hide = true)]
        TcpHost => testbed::tcp_host,
    }
}

/// Moves shuffle stages between hosts, in an order that makes them finish sooner.
#[derive(Parser)]
#[command(name = "tagflow", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

/// Clap has no headings for subcommands.
fn help(all: &clap::Command) -> String {
    let mut commands = all.get_subcommands();
    let mut text = String::from("{about}\n\n{usage-heading} {usage}\n");
    for (heading, variants) in HEADINGS {
        text += &format!("\n{heading}:\n");
        let under = commands.by_ref().take(variants.len());
        for command in under.filter(|it| !it.is_hide_set()) {
            let about = command.get_about().unwrap_or_default();
            text += &format!("  {:11}{about}\n", command.get_name());
        }
    }
    text + "\nOptions:\n{options}\n\n`tagflow help COMMAND` describes one command."
}

fn main() -> ExitCode {
    let parser = Cli::command();
    let template = help(&parser);
    let matches = parser.help_template(template).get_matches();
    let cli = Cli::from_arg_matches(&matches).unwrap_or_else(|error| error.exit());
    match cli.command.run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if error.is::<Unread>() => Unread::STATUS.into(),
        Err(error) => {
            eprintln!("error: {}", plain(&format!("{error:#}")));
            ExitCode::FAILURE
        }
    }
}
