//! `tagflow hosts`: shows and changes who is in the cluster.

use std::collections::BTreeMap;

use anyhow::Result;
use tagflow_api::{Client, HostId, Member, Membership, Standing};
use tagflow_daemon::ops::host_ranges;

use super::drain::{POLL, QUIET_POLLS, name_hosts_down};
use crate::client::connect::Connect;
use crate::output::plain;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    /// Print the API's own answer
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connect: Connect,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Remove hosts for good. For one that runs, `tagflow leave` there also waits for its coflows
    Remove(Hosts),
    /// Remove hosts that can never run again, so that nothing waits for their votes. A quorum
    /// of them takes `tagflow restore accept`, and gives other verdicts if it does run again
    Destroyed(Hosts),
    /// Give hosts votes
    Stable(Hosts),
    /// Take hosts' votes away
    Transient(Hosts),
}

#[derive(clap::Args)]
struct Hosts {
    #[arg(required = true, value_name = "HOST")]
    hosts: Vec<HostId>,
    /// Wait until every group has the voters that it should
    #[arg(long)]
    wait: bool,
}

pub fn run(
    Args {
        command,
        json,
        connect,
    }: Args,
) -> Result<()> {
    connect.run(async |session| {
        let client = &session.client;
        let Some(command) = &command else {
            let membership = client.membership().await?;
            match json {
                true => println!("{}", serde_json::to_string_pretty(&membership)?),
                false => print!("{}", summary(&membership)),
            }
            return Ok(());
        };
        let (Command::Remove(chosen)
        | Command::Destroyed(chosen)
        | Command::Stable(chosen)
        | Command::Transient(chosen)) = command;
        // Changes that are made together share an epoch, and the root may need several declarations.
        // But a host that has left hears no more answers, so it goes last.
        let own = client.host().await?.host;
        let is_last = |host: &HostId| *host == own && matches!(command, Command::Remove(_));
        let (last, first): (Vec<_>, Vec<_>) = chosen.hosts.iter().copied().partition(is_last);
        let mut outcomes = Vec::new();
        for hosts in [first, last] {
            let changes = hosts.into_iter().map(|host| change(client, command, host));
            outcomes.extend(futures_util::future::join_all(changes).await);
        }
        for outcome in outcomes.iter().flatten() {
            println!("{outcome}");
        }
        outcomes.into_iter().collect::<Result<Vec<_>>>()?;
        if chosen.wait {
            await_moves(client, &chosen.hosts).await?;
        }
        Ok(())
    })
}

async fn await_moves(client: &Client, hosts: &[HostId]) -> Result<()> {
    for polls in 1.. {
        let own = client.host().await?;
        let membership = client.membership().await?;
        let left = membership.groups_to_move;
        if left == 0 {
            break;
        } else if own.has_left {
            // No group needs this host, so it hears of no more moves.
            let is_unknown =
                |it: &Member| it.host != own.host && it.groups > 0 && hosts.contains(&it.host);
            anyhow::ensure!(
                !membership.hosts.iter().any(is_unknown),
                "host {} has left and can be stopped, but cannot tell whether the others still vote. \
                 Repeat the command on a host that stays",
                own.host
            );
            break;
        } else if let Some(wait) = upgrade_wait(&membership) {
            anyhow::bail!("the groups cannot all move yet: the upgrade {wait}");
        } else if polls == QUIET_POLLS {
            println!("{left} groups have yet to move.");
            name_hosts_down(client).await?;
        }
        tokio::time::sleep(POLL).await;
    }
    Ok(())
}

async fn change(client: &Client, command: &Command, host: HostId) -> Result<String> {
    let (changed, outcome) = match command {
        Command::Remove(_) => (client.remove_host(host, false).await, "has left"),
        Command::Destroyed(all) => (
            client.declare_destroyed(host, &all.hosts).await,
            "is declared destroyed",
        ),
        Command::Stable(_) => (client.set_stable(host, true).await, "is stable"),
        Command::Transient(_) => (client.set_stable(host, false).await, "is transient"),
    };
    changed?;
    Ok(format!("Host {host} {outcome}."))
}

pub fn upgrade_wait(membership: &Membership) -> Option<String> {
    (!membership.upgrade_awaits.is_empty()).then(|| {
        format!(
            "waits for {}. Start each, or run `tagflow hosts destroyed HOST` for one that will never run again",
            host_ranges(&membership.upgrade_awaits)
        )
    })
}

/// Hosts of which the same is said share a line, since there may be thousands.
fn summary(membership: &Membership) -> String {
    let mut alike = BTreeMap::<_, Vec<HostId>>::new();
    for &Member {
        host,
        standing,
        stable,
        groups,
        retiring,
        ..
    } in &membership.hosts
    {
        let is_active = standing == Standing::Active;
        let name = match (is_active, stable) {
            (true, true) if retiring => "retiring".into(),
            (true, true) => "stable".into(),
            (true, false) => "transient".into(),
            (false, _) => format!("{standing:?}").to_lowercase(),
        };
        let still_votes = groups > 0 && !(is_active && stable && !retiring);
        alike
            .entry((standing, !stable && is_active, name, still_votes))
            .or_default()
            .push(host);
    }
    let mut root = membership.root.clone();
    root.sort_unstable();
    let mut text = format!(
        "epoch     {}, kept by {}\ngroups    {} have yet to move\n",
        membership.epoch,
        host_ranges(&root),
        membership.groups_to_move
    );
    if let Some(wait) = upgrade_wait(membership) {
        text += &format!("upgrade   {wait}\n");
    }
    for ((.., name, still_votes), hosts) in alike {
        let remark = if still_votes {
            ", still voting in some groups"
        } else {
            ""
        };
        text += &(plain(&format!("{name:<9} {}{remark}", host_ranges(&hosts))) + "\n");
    }
    text
}
