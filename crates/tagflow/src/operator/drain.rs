//! `tagflow drain`: has a host take no new coflows.

use std::time::Duration;

use anyhow::{Result, ensure};
use tagflow_api::{Client, HostInfo};

use crate::client::connect::Connect;

/// How many of the coflows that hold up a drain are named, oldest first.
const SHOWN: usize = 5;

#[derive(clap::Args)]
pub struct Args {
    /// Wait until its coflows are released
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
        let host = watch(&session.client, args.wait).await?;
        match (host.draining, host.live_coflows) {
            (false, _) => println!("Host {} takes new coflows.", host.host),
            (true, 0) => println!(
                "Host {} is drained. Run `tagflow leave` before you stop it for good.",
                host.host
            ),
            _ => {}
        }
        Ok(())
    })
}

/// Says which coflows hold up a drain, and may `wait` until there are none.
pub async fn watch(client: &Client, wait: bool) -> Result<HostInfo> {
    let mut last = 0;
    loop {
        let info = client.host().await?;
        let (host, left) = (info.host, info.live_coflows);
        if info.draining && left > 0 && std::mem::replace(&mut last, left) != left {
            println!("Host {host} is draining: {left} coflows are not released.");
            print!("{}", super::list::table(&client.list(None, SHOWN).await?));
        }
        ensure!(info.draining || !wait, "the drain was cancelled");
        if left == 0 || !wait {
            return Ok(info);
        }
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
}
