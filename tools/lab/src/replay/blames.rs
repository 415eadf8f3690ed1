//! When stewards gave up on hosts, by their logs. A starved cluster may take minutes to pass such a
//! verdict on, so the time at which a client hears it does not show whether it was fair.

use std::collections::HashMap;

use anyhow::Result;
use tagflow_api::{CoflowId, HostId};
use tagflow_measure::history::{Event, History};

use super::context::Context;
use crate::cluster::Cluster;

const DAY_MS: f64 = 86_400_000.0;

/// A verdict whose line was lost in a crash is still judged by when it was heard.
pub fn add_to(history: &mut History, cluster: &Cluster, context: &Context) -> Result<()> {
    let submitted = history
        .entries
        .iter()
        .filter_map(|entry| match entry.event {
            Event::Submitted { coflow } => Some((context.id(coflow as usize), coflow)),
            _ => None,
        });
    let numbers: HashMap<_, _> = submitted.collect();
    for steward in context.local.clone() {
        let log = std::fs::read(cluster.log_path(steward))?;
        for (of_day_ms, id, host) in String::from_utf8_lossy(&log).lines().filter_map(parse) {
            if let Some(&coflow) = numbers.get(&id) {
                let at_ms = (of_day_ms - context.start_ms as f64).rem_euclid(DAY_MS);
                history.insert(at_ms, Event::Blamed { coflow, host });
            }
        }
    }
    Ok(())
}

/// The time of day in UTC, which injected clock jumps do not shift, the coflow and the silent host.
fn parse(line: &str) -> Option<(f64, CoflowId, HostId)> {
    let (head, fields) = line.split_once("giving up on a host coflow=")?;
    let (id, host) = fields.split_once(" silent=")?;
    let time = head.split_once('T')?.1.split_once('Z')?.0;
    let add = |sum: f64, part: &str| Some(sum * 60.0 + part.parse::<f64>().ok()?);
    let seconds = time.split(':').try_fold(0.0, add)?;
    Some((seconds * 1e3, id.parse().ok()?, host.parse().ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_gives_its_time_its_coflow_and_its_host() {
        let id = tagflow_api::new_id();
        let line = format!("2027-01-06T01:02:03.5Z  WARN giving up on a host coflow={id} silent=7");
        assert_eq!(parse(&line), Some((3_723_500.0, id, 7)));
        assert_eq!(parse("2027-01-06T01:02:03.5Z  INFO started host=7"), None);
    }
}
