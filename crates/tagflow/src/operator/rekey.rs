//! `tagflow rekey`: replaces hosts' keys, with no pause in service.

use std::path::PathBuf;

use anyhow::Result;
use tagflow_api::HostId;
use tagflow_daemon::ops::rekey::{self, rekey};

#[derive(clap::Args)]
pub struct Args {
    /// Roll each step out to every host before you take the next
    step: Step,
    /// The directory that `init` wrote
    #[arg(long, default_value = "cluster")]
    dir: PathBuf,
    /// Only these hosts [default: all]
    #[arg(long, value_delimiter = ',')]
    hosts: Vec<HostId>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Step {
    /// Give each host a new key beside its old one
    Add,
    /// Put the new keys in the host list
    Switch,
    /// Drop the old keys
    Finish,
}

pub fn run(args: Args) -> Result<()> {
    let (step, next) = match args.step {
        Step::Add => (
            rekey::Step::Add,
            "Copy each host.key to its host and reload. Then run `tagflow rekey switch`.",
        ),
        Step::Switch => (
            rekey::Step::Switch,
            "Copy hosts.txt to every host and reload. Then run `tagflow rekey finish`.",
        ),
        Step::Finish => (
            rekey::Step::Finish,
            "Copy each host.key to its host and reload.",
        ),
    };
    match rekey(&args.dir, &args.hosts, step)? {
        0 => println!("No host needed this step."),
        changed => println!("Hosts changed: {changed}. {next}"),
    }
    Ok(())
}
