//! Where a decided coflow's time went, in words.

use std::borrow::Cow;
use std::time::Duration;

use tagflow_api::{Client, Delay, Explanation, Hindrance, Status};

use super::connect::prompt;
use super::describe;
use crate::output::plain;

pub async fn print(client: &Client, status: &Status) {
    let explanation = match prompt(client.explanation(status.id)).await {
        Ok(explanation) => explanation,
        Err(error) => {
            return println!(
                "Where its time went is not known: {}",
                plain(&error.to_string())
            );
        }
    };
    let Explanation {
        steward, tenant, ..
    } = &explanation;
    println!(
        "Its tenant is {}, and host {steward} decided it.",
        plain(tenant)
    );
    if explanation.taken_over {
        println!("That host took over from another, so some delays may be missing.");
    }
    for host in &explanation.restarted {
        println!("Host {host} restarted meanwhile, or lost its session.");
    }
    // The status has them until the release.
    for moved in explanation.moved.iter().filter(|_| status.moved.is_empty()) {
        println!("  {}", describe::moved(moved));
    }
    if let Some(micros) = explanation.alone_micros {
        row(micros, "its time alone, on its busiest link");
    }
    if let Some(micros) = explanation.open_micros {
        row(micros, "it was open, until its seal");
    }
    for delay in &explanation.delays {
        // Another application's coflow is closed to all but operators.
        let other = match delay.coflow {
            Some(id) => prompt(client.status(id)).await.ok(),
            None => None,
        };
        let label = other
            .and_then(|it| it.label)
            .map(|it| format!(" [{}]", plain(&it)));
        let text = format!("host {} {}", delay.host, cause(delay));
        row(delay.micros, &(text + &label.unwrap_or_default()));
    }
    let unknown = match explanation.alone_micros {
        Some(_) => "not known",
        None => "not known, its own transfer included",
    };
    row(explanation.unknown_micros, unknown);
}

fn row(micros: u64, text: &str) {
    println!("{:>9.1?}  {text}", Duration::from_micros(micros));
}

/// What follows a host's name.
fn cause(delay: &Delay) -> Cow<'static, str> {
    match (delay.cause, delay.coflow) {
        (Hindrance::Behind, Some(id)) => return format!("served coflow {id} first").into(),
        (Hindrance::Behind, None) => "served other coflows first",
        (Hindrance::LateSource, _) => "waited for a late source file",
        (Hindrance::BlockedSource, _) => {
            "waited for a source file to open, be read or lose its writer"
        }
        (Hindrance::SlowDisk, _) => "was held back by a slow disk",
        (Hindrance::NoRoom, _) => "waited for disk space or quota",
        (Hindrance::LossyLink, _) => "was held back by a link that lost its data",
        (Hindrance::Silent, _) => "did not answer",
        (Hindrance::Frozen, _) => "was paused, or starved of CPU",
        (Hindrance::Slow, _) => "was far slower than the rest",
        (Hindrance::Other, _) => "was held up",
    }
    .into()
}
