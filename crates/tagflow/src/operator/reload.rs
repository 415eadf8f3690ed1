//! `tagflow reload`: has a host read its configuration and host list again.

use std::time::Duration;

use anyhow::Result;

use crate::client::connect::Connect;

#[derive(clap::Args)]
pub struct Args {
    /// Wait until the host has passed on the records that a new host list puts elsewhere
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    connect: Connect,
}

pub fn run(args: Args) -> Result<()> {
    args.connect.run(async |session| {
        session.client.reload().await?;
        while args.wait && session.client.host().await?.handovers_left > 0 {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        let (host, hosts) = (
            session.client.host().await?.host,
            session.client.hosts().await?.len(),
        );
        println!("Host {host} has reloaded, and knows {hosts} hosts.");
        Ok(())
    })
}
