//! `tagflow drain`: empties a host, so that it can leave the cluster.

use std::time::Duration;

use anyhow::Result;
use tagflow_api::HostInfo;

use crate::client::connect::Connect;

/// How many of the coflows that hold up a drain are named, oldest first.
const SHOWN: usize = 5;

#[derive(clap::Args)]
pub struct Args {
    /// Wait until the host can be removed
    #[arg(long)]
    wait: bool,
    /// Take new coflows again
    #[arg(long, conflicts_with = "wait")]
    cancel: bool,
    #[command(flatten)]
    connect: Connect,
}

pub fn run(args: Args) -> Result<()> {
    args.connect.run(async |session| {
        session.client.set_draining(!args.cancel).await?;
        let mut last = String::new();
        loop {
            let HostInfo {
                host,
                draining,
                live_coflows,
                handovers_left,
                ..
            } = session.client.host().await?;
            let empty = live_coflows == 0 && handovers_left == 0;
            let line = match (draining, empty) {
                (false, _) => format!("Host {host} takes new coflows."),
                (true, true) => format!("Host {host} is drained, and can be removed."),
                (true, false) => format!(
                    "Host {host} is draining: {live_coflows} coflows are not released, and \
                     {handovers_left} records are still to hand over."
                ),
            };
            if line != last {
                println!("{line}");
                if draining && live_coflows > 0 {
                    let oldest = session.client.list(None, SHOWN).await?;
                    print!("{}", super::list::table(&oldest));
                }
            }
            last = line;
            if empty || !args.wait {
                return Ok(());
            }
            anyhow::ensure!(draining, "the drain was cancelled");
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
    })
}
