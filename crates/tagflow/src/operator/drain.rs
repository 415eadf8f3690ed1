//! `tagflow drain`: empties a host, so that it can leave the cluster.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tagflow_api::{Condition, FleetHost, HostId, HostInfo};
use tagflow_daemon::ops::host_ranges;
use tagflow_protocol::control::Roster;

use crate::client::connect::Connect;

/// How many of the coflows that hold up a drain are named, oldest first.
const SHOWN: usize = 5;
/// A few of thousands of hosts are always dead. Below this share of IDs, it is likely that no coflow at
/// all depends on the host: among 4,000 that takes about thirty dead ones.
const NEGLIGIBLE_SHARE: f64 = 1e-6;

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
            let dead = match draining && empty {
                true => dead_in_the_way(host, &session.client.fleet(&[]).await?),
                false => Vec::new(),
            };
            let line = match (draining, empty) {
                (false, _) => format!("Host {host} takes new coflows."),
                (true, true) if !dead.is_empty() => format!(
                    "Host {host} holds no coflow, but without it some would have too few keepers. \
                     First start, replace or remove {}.",
                    host_ranges(&dead)
                ),
                (true, true) => format!("Host {host} is drained, and can be removed."),
                (true, false) => format!(
                    "Host {host} is draining: {live_coflows} coflows are not released, and \
                     {handovers_left} records or peers are still to catch up on."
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
            if (draining && empty && dead.is_empty()) || !args.wait {
                return Ok(());
            }
            anyhow::ensure!(draining, "the drain was cancelled");
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
    })
}

/// The silent hosts, if coflows would lack a quorum without this one too, and any others that
/// are draining and may go with it. Keepers follow from the host
/// list alone, so no drain can give its records to another.
fn dead_in_the_way(host: HostId, fleet: &[FleetHost]) -> Vec<HostId> {
    let is_dead = |peer: &&FleetHost| peer.condition == Condition::Silent && peer.host != host;
    let dead = Vec::from_iter(fleet.iter().filter(is_dead).map(|peer| peer.host));
    let is_leaving = |peer: &&FleetHost| {
        peer.host != host && peer.vitals.as_ref().is_some_and(|vitals| vitals.draining)
    };
    let leaving = fleet.iter().filter(is_leaving).map(|peer| peer.host);
    let gone = Vec::from_iter(leaving.chain(dead.iter().copied()));
    let racks = (fleet.iter()).filter_map(|peer| Some((peer.host, peer.rack.clone()?)));
    let hosts = fleet.iter().map(|peer| peer.host).collect();
    let share = Roster::new(hosts, &Arc::new(racks.collect())).share_that_needs(host, &gone);
    if share < NEGLIGIBLE_SHARE {
        Vec::new()
    } else {
        dead
    }
}
