//! `tagflow reload`: has a host read its configuration and host list again.

use std::time::{Duration, Instant};

use anyhow::Result;

use super::drain::{POLL, QUIET_POLLS, name_hosts_down};
use crate::client::connect::Connect;

/// Records can still arrive from other hosts after this one has none left to pass on.
const SETTLING: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    /// Wait until the host has caught up, and has no records to pass on
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    connect: Connect,
}

pub fn run(args: Args) -> Result<()> {
    args.connect.run(async |session| {
        session.client.reload().await?;
        let (mut quiet_since, mut busy_polls) = (Instant::now(), 0);
        while args.wait && quiet_since.elapsed() < SETTLING {
            tokio::time::sleep(POLL).await;
            if let left @ 1.. = session.client.host().await?.handovers_left {
                (quiet_since, busy_polls) = (Instant::now(), busy_polls + 1);
                if busy_polls == QUIET_POLLS {
                    println!("{left} groups or coflows have yet to be moved or caught up on.");
                    name_hosts_down(&session.client).await?;
                }
            }
        }
        let (host, hosts) = (
            session.client.host().await?.host,
            session.client.hosts().await?.len(),
        );
        println!("Host {host} has reloaded, and knows {hosts} hosts.");
        Ok(())
    })
}
