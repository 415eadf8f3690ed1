//! `tagflow leave`: takes a running host out of its cluster.

use std::time::Duration;

use anyhow::Result;
use tagflow_api::{Client, Member, Standing};

use crate::client::connect::Connect;

#[derive(clap::Args)]
pub struct Args {
    /// Do not wait for its flows to be moved to other hosts. Those with no other copy are then lost
    #[arg(long)]
    now: bool,
    /// Wait only so long for that, as when the machine has been given notice
    #[arg(long, value_name = "SECONDS", conflicts_with = "now")]
    within: Option<u32>,
    #[command(flatten)]
    connect: Connect,
}

pub fn run(args: Args) -> Result<()> {
    args.connect.run(async |session| {
        let patience = args.within.or(args.now.then_some(0));
        let host = leave(&session.client, patience).await?;
        println!("Host {host} has left, and can be stopped.");
        Ok(())
    })
}

/// Moves the host's flows for up to so many `seconds`, removes it, and waits until no group needs its vote.
/// Returns its number.
async fn leave(client: &Client, seconds: Option<u32>) -> Result<tagflow_api::HostId> {
    let info = client.host().await?;
    // No steward excuses a host that is removed, so a repeat only waits for its votes to move.
    let is_removed = |it: &Member| it.host == info.host && it.standing == Standing::Left;
    let is_repeat =
        info.has_left || (info.draining && client.membership().await?.hosts.iter().any(is_removed));
    if !is_repeat {
        client.set_draining(true).await?;
        if seconds != Some(0) {
            client.move_flows().await?;
            let patience = seconds.map_or(Duration::MAX, |it| Duration::from_secs(it.into()));
            match tokio::time::timeout(patience, super::drain::watch(client, true)).await {
                Ok(moved) => drop(moved?),
                Err(_) => println!("Time is up. The flows that have no other copy yet are lost."),
            }
        }
        if let Err(refusal) = client.remove_host(info.host, false).await {
            if refusal.code() == Some(tagflow_api::Code::Conflict) {
                client.set_draining(info.draining).await?;
            }
            return Err(refusal.into());
        }
    }
    super::drain::await_moves(client, |info| info.has_left).await?;
    Ok(info.host)
}
