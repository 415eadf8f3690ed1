//! `tagflow leave`: takes a running host out of its cluster.

use std::time::Duration;

use anyhow::Result;
use tagflow_api::Client;

use crate::client::connect::Connect;

const POLL: Duration = Duration::from_millis(100);
/// So many polls pass before it says what it is waiting for.
const QUIET_POLLS: u32 = 50;

#[derive(clap::Args)]
pub struct Args {
    /// Do not wait for its coflows to be released. Their flows on this host are then lost
    #[arg(long)]
    now: bool,
    #[command(flatten)]
    connect: Connect,
}

pub fn run(args: Args) -> Result<()> {
    args.connect.run(async |session| {
        let host = leave(&session.client, args.now).await?;
        println!("Host {host} has left, and can be stopped.");
        Ok(())
    })
}

/// Drains the host, removes it, and waits until no group needs its vote. Returns its number.
pub async fn leave(client: &Client, now: bool) -> Result<tagflow_api::HostId> {
    let info = client.host().await?;
    if !info.has_left {
        client.set_draining(true).await?;
        if !now {
            super::drain::watch(client, true).await?;
        }
        if let Err(refusal) = client.remove_host(info.host, false).await {
            if refusal.code() == Some(tagflow_api::Code::Conflict) {
                client.set_draining(info.draining).await?;
            }
            return Err(refusal.into());
        }
    }
    let mut polls = 0;
    while !client.host().await?.has_left {
        polls += 1;
        if polls == QUIET_POLLS {
            eprintln!(
                "Host {} still votes in some groups, which move once enough of their voters answer. \
                 `tagflow fleet` names those that are down.",
                info.host
            );
        }
        tokio::time::sleep(POLL).await;
    }
    Ok(info.host)
}
