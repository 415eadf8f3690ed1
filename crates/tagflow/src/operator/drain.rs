//! `tagflow drain`: has a host take no new coflows.

use std::time::Duration;

use anyhow::{Result, ensure};
use tagflow_api::{Client, Condition, DiskState, HostId, HostInfo, Member, Risk, Standing, State};
use tagflow_daemon::ops::host_ranges;

use crate::client::connect::Connect;
use crate::client::describe;
use crate::output::plain;

/// How many of the coflows that hold up a drain are named, oldest first.
const SHOWN: usize = 5;
/// How many are looked at for those, when a move makes no progress.
const EXAMINED: usize = 200;
const POLLS_PER_LINE: u32 = 5;
pub const POLL: Duration = Duration::from_millis(100);
/// So many polls pass before it says whom the groups may be waiting for.
pub const QUIET_POLLS: u32 = 50;

#[derive(clap::Args)]
pub struct Args {
    /// Also give its votes to other hosts, and wait until it can be removed
    #[arg(long)]
    wait: bool,
    /// Copy its saved flows to other hosts and then delete them, instead of waiting for their release
    #[arg(long = "move")]
    moves: bool,
    /// Take new coflows and votes again, and move no more flows
    #[arg(long, conflicts_with_all = ["wait", "moves"])]
    cancel: bool,
    #[command(flatten)]
    connect: Connect,
}

pub fn run(args: Args) -> Result<()> {
    args.connect.run(async |session| {
        let client = &session.client;
        client.set_draining(!args.cancel).await?;
        if args.moves {
            client.move_flows().await?;
        }
        let HostInfo {
            host, live_coflows, ..
        } = watch(client, args.wait).await?;
        if args.wait {
            client.retire().await?;
            let is_peer = |it: &Member| {
                let has_left = matches!(it.standing, Standing::Left | Standing::Destroyed);
                it.host != host && (!has_left || it.groups > 0)
            };
            if client.membership().await?.hosts.iter().any(is_peer) {
                await_moves(client, |info| info.groups == 0).await?;
            }
            // An open coflow may have given it another batch meanwhile.
            watch(client, true).await?;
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
    let (mut told, mut polls, mut explained) = (0, 0, String::new());
    loop {
        let info = client.host().await?;
        let (host, left) = (info.host, info.unmoved_coflows.unwrap_or(info.live_coflows));
        ensure!(info.draining || !wait, "the drain was cancelled");
        if info.draining && left > 0 && told != left && polls % POLLS_PER_LINE == 0 {
            (told, polls) = (left, 0);
            if info.unmoved_coflows.is_some() {
                println!("Host {host} is moving its flows: {left} coflows still need it.");
            } else {
                match &client.list(None, SHOWN).await?[..] {
                    [] => println!(
                        "Host {host} is draining, and has yet to learn which coflows it has."
                    ),
                    listed => {
                        println!("Host {host} is draining: {left} coflows are not released.");
                        print!("{}", super::list::table(listed));
                    }
                }
            }
            name_disks_out_of_use(client).await?;
        } else if info.unmoved_coflows > Some(0) && polls > 0 && polls % QUIET_POLLS == 0 {
            // The reason may take longer to find than the first wait.
            let reasons = explain_unmoved(client, host).await?;
            if reasons != explained {
                print!("{reasons}");
                explained = reasons;
            }
        }
        if left == 0 || !wait {
            return Ok(info);
        }
        tokio::time::sleep(POLL).await;
        polls += 1;
    }
}

async fn name_disks_out_of_use(client: &Client) -> Result<()> {
    let disks = client.disks().await?.into_iter();
    for disk in disks.filter(|it| it.state == DiskState::OutOfUse) {
        let path = plain(&disk.path);
        println!(
            "  {path} is out of use, and may have flows. Mount or mend it. If it is dead, run \
             `tagflow disk remove --give-up {path}`."
        );
    }
    Ok(())
}

/// Says why some coflows have yet to be moved off the host.
async fn explain_unmoved(client: &Client, host: HostId) -> Result<String> {
    let mut lines = Vec::new();
    for held in client.list(None, EXAMINED).await? {
        let reason = match client.status(held.id).await {
            Ok(status) if status.state == State::Complete => {
                let is_here = |risk: &&Risk| risk.holders.iter().any(|it| it.host == host);
                // Any other lot may be waiting for this host's sources.
                match status
                    .at_risk
                    .iter()
                    .find(is_here)
                    .or(status.at_risk.first())
                {
                    Some(risk) => describe::risk(risk),
                    None => continue,
                }
            }
            Ok(status) if status.state == State::Failed && held.bytes == 0 => continue,
            Ok(status) if status.state == State::Failed => {
                "it has failed, and no other host has taken its flows yet".into()
            }
            Ok(_) => "it has no verdict yet, and still needs this host".into(),
            Err(error) => plain(&error.to_string()).to_string(),
        };
        lines.push(format!("  {}: {reason}\n", held.id));
        if lines.len() == SHOWN {
            break;
        }
    }
    Ok(lines.concat())
}
