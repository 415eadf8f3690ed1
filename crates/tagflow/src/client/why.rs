//! `tagflow why`: says what a coflow is waiting behind.

use std::time::Duration;

use anyhow::Result;
use tagflow_api::{Cause, Client, CoflowId, Holdup, Obstacle, State};

use super::connect::{Connect, prompt};
use super::describe;

#[derive(clap::Args)]
pub struct Args {
    id: CoflowId,
    #[command(flatten)]
    connect: Connect,
}

pub fn run(args: Args) -> Result<()> {
    args.connect.run(async |session| {
        // If the keepers cannot be reached, the refusal is the answer.
        let client = session.client.with_patience(Duration::ZERO);
        let status = prompt(client.status(args.id)).await?;
        println!("{}", describe::status(&status));
        if status.state == State::Open {
            println!("It cannot complete until it is sealed.");
        }
        for holdups in alike(&status.holdups) {
            let hosts: Vec<_> = holdups
                .iter()
                .map(|holdup| holdup.host.to_string())
                .collect();
            let subject = match &hosts[..] {
                [host] => format!("Host {host} is"),
                hosts => format!("Hosts {} are", hosts.join(", ")),
            };
            println!("{subject} {}.", describe::holdup(holdups[0]));
            if let Some(detail) = detail(&client, holdups[0]).await {
                println!("  {detail}");
            }
        }
        Ok(())
    })
}

/// Groups the hosts that have the same reason, and keeps the daemon's order: the most telling first.
fn alike(holdups: &[Holdup]) -> Vec<Vec<&Holdup>> {
    let reason = |holdup: &Holdup| (holdup.cause, holdup.coflow, holdup.obstacle);
    let mut groups: Vec<Vec<&Holdup>> = Vec::new();
    for holdup in holdups {
        match groups
            .iter_mut()
            .find(|group| reason(group[0]) == reason(holdup))
        {
            Some(group) => group.push(holdup),
            None => groups.push(vec![holdup]),
        }
    }
    groups
}

async fn detail(client: &Client, holdup: &Holdup) -> Option<String> {
    match holdup.cause {
        // Another application's coflow is closed to all but operators.
        Cause::Behind => {
            let other = client.status(holdup.coflow?).await.ok()?;
            Some(format!("That one is {}.", describe::status(&other)))
        }
        Cause::Silent => {
            Some("The coflow resumes if the host returns within limits.host_timeout_ms.".into())
        }
        Cause::Transferring if holdup.obstacle == Some(Obstacle::NoAnswer) => Some(
            "It has just stopped, is very busy, or is losing datagrams. Ask again shortly.".into(),
        ),
        Cause::LateSource | Cause::NoRoom | Cause::SlowDisk | Cause::Transferring => None,
    }
}
