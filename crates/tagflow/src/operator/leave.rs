//! `tagflow leave`: takes a running host out of its cluster.

use anyhow::Result;
use tagflow_api::Client;

use crate::client::connect::Connect;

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
async fn leave(client: &Client, now: bool) -> Result<tagflow_api::HostId> {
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
    super::drain::await_moves(client, |info| info.has_left).await?;
    Ok(info.host)
}
