//! `tagflow follow`: prints what becomes of an independent coflow's batches, until its verdict.

use std::time::Duration;

use anyhow::Result;
use tagflow_api::{BatchEvent, CoflowId};

use super::connect::Connect;
use super::wait;
use crate::output::plain;

const LONGEST_WAIT: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Args {
    id: CoflowId,
    /// Print what has happened so far, and do not wait for more
    #[arg(long)]
    no_wait: bool,
    /// Print each event as a line of the API's own JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connect: Connect,
}

pub fn run(args: Args) -> Result<()> {
    let limit = if args.no_wait {
        Duration::ZERO
    } else {
        LONGEST_WAIT
    };
    args.connect.run(async |session| {
        let mut after = 0;
        loop {
            let news = session.client.follow(args.id, after, limit).await?;
            for event in &news.events {
                match args.json {
                    true => println!("{}", serde_json::to_string(event)?),
                    false => println!("{}", plain(&line(event))),
                }
            }
            if args.no_wait && news.events.is_empty() {
                return Ok(());
            } else if news.over && !args.no_wait {
                return wait::report(&news.status);
            }
            after = news.next;
        }
    })
}

/// Such as `7 failed (task 2): the cause`.
fn line(event: &BatchEvent) -> String {
    let task = event.task.map(|task| format!(" (task {task})"));
    let cause = event.cause.as_ref().map(|cause| format!(": {cause}"));
    format!(
        "{} {}{}{}",
        event.batch,
        event.state,
        task.unwrap_or_default(),
        cause.unwrap_or_default()
    )
}
