//! `tagflow drain`: has a host take no new coflows.

use std::time::Duration;

use anyhow::{Result, ensure};
use tagflow_api::{Client, Condition, HostInfo};
use tagflow_daemon::ops::host_ranges;

use crate::client::connect::Connect;

/// How many of the coflows that hold up a drain are named, oldest first.
const SHOWN: usize = 5;
pub const POLL: Duration = Duration::from_millis(100);
/// So many polls pass before it says whom the groups may be waiting for.
pub const QUIET_POLLS: u32 = 50;

#[derive(clap::Args)]
pub struct Args {
    /// Also give its votes to other hosts, and wait until it can be removed
    #[arg(long)]
    wait: bool,
    /// Take new coflows and votes again
    #[arg(long, conflicts_with = "wait")]
    cancel: bool,
    #[command(flatten)]
    connect: Connect,
}

pub fn run(args: Args) -> Result<()> {
    args.connect.run(async |session| {
        let client = &session.client;
        client.set_draining(!args.cancel).await?;
        let HostInfo {
            host, live_coflows, ..
        } = watch(client, args.wait).await?;
        if args.wait {
            client.retire().await?;
            if client.hosts().await?.len() > 1 {
                await_moves(client, |info| info.groups == 0).await?;
            }
            println!("Host {host} is drained, and can be removed.");
        } else if args.cancel {
            println!("Host {host} takes new coflows.");
        } else if live_coflows == 0 {
            println!(
                "Host {host} holds no coflow. Run `tagflow leave` before you stop it for good."
            );
        }
        Ok(())
    })
}

/// Waits for groups to move off a draining host.
pub async fn await_moves(client: &Client, is_done: impl Fn(&HostInfo) -> bool) -> Result<()> {
    for polls in 1.. {
        let info = client.host().await?;
        if is_done(&info) {
            break;
        }
        ensure!(info.draining, "the drain was cancelled");
        if polls == QUIET_POLLS {
            println!("Host {} still votes in {} groups.", info.host, info.groups);
            name_hosts_down(client).await?;
        }
        tokio::time::sleep(POLL).await;
    }
    Ok(())
}

pub async fn name_hosts_down(client: &Client) -> Result<()> {
    if let Some(wait) = super::hosts::upgrade_wait(&client.membership().await?) {
        println!("The upgrade {wait}.");
        return Ok(());
    }
    let fleet = client.fleet(&[]).await?.into_iter();
    let down = fleet.filter(|peer| peer.condition <= Condition::Faulty);
    let down = Vec::from_iter(down.map(|peer| peer.host));
    if !down.is_empty() {
        println!(
            "They may wait for {}. Start those, or run `tagflow hosts remove`, or `tagflow \
             hosts destroyed` for any that can never run again.",
            host_ranges(&down)
        );
    }
    Ok(())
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
