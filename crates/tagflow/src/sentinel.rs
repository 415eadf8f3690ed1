//! `tagflow sentinel`: lets a daemon that was away tell that its sources have lost nothing meanwhile.

use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    /// The daemon's `api.socket`. A daemon that finds no sentinel starts one itself
    #[arg(long, value_name = "PATH")]
    socket: PathBuf,
    /// It is a service of its own, and replaces any sentinel that a daemon has started
    #[arg(long)]
    supervised: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    Ok(tagflow_daemon::run_sentinel(&args.socket, args.supervised)?)
}
