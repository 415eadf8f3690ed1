//! `tagflow fleet`: how every host is, as one of them finds by asking.

use std::collections::BTreeMap;

use anyhow::Result;
use tagflow_api::{Condition, FleetHost, HostId, Vitals};
use tagflow_daemon::ops::host_ranges;
use tagflow_measure::report::bytes;

use crate::client::connect::Connect;
use crate::output::plain;

const WARNINGS_SHOWN: usize = 20;

#[derive(clap::Args)]
pub struct Args {
    /// Ask only these hosts, and print a line for each
    #[arg(value_name = "HOST")]
    hosts: Vec<HostId>,
    /// Print a line for every host, not only for those that stand out
    #[arg(long)]
    all: bool,
    /// Print the API's own answer
    #[arg(long, conflicts_with = "all")]
    json: bool,
    #[command(flatten)]
    connect: Connect,
}

pub fn run(args: Args) -> Result<()> {
    args.connect.run(async |session| {
        let hosts = session.client.fleet(&args.hosts).await?;
        let text = match (args.json, args.all || !args.hosts.is_empty()) {
            (true, _) => serde_json::to_string_pretty(&hosts)? + "\n",
            (_, true) => summary(&hosts) + &table(&hosts) + &warnings(&hosts),
            _ => summary(&hosts) + &exceptions(&hosts) + &warnings(&hosts),
        };
        print!("{text}");
        Ok(())
    })
}

fn name(condition: Condition) -> String {
    format!("{condition:?}").to_lowercase()
}

fn gbps(bytes_per_s: u64) -> String {
    format!("{:.2}", bytes_per_s as f64 * 8e-9)
}

fn summary(hosts: &[FleetHost]) -> String {
    fn tally<T: Ord>(all: impl Iterator<Item = T>, text: fn(T, usize) -> String) -> String {
        let mut counts = BTreeMap::new();
        all.for_each(|one| *counts.entry(one).or_default() += 1);
        let counts = counts
            .into_iter()
            .rev()
            .map(|(one, count)| text(one, count));
        counts.collect::<Vec<_>>().join(", ")
    }
    let vitals = || hosts.iter().filter_map(|host| host.vitals.as_ref());
    let sum = |of: fn(&Vitals) -> u64| vitals().map(of).fold(0, u64::saturating_add);
    let conditions = hosts.iter().map(|host| host.condition);
    let versions = vitals().map(|vitals| plain(&vitals.version));
    format!(
        "hosts     {}\nversions  {}\nmoving    {} of {} Gbps\ndisks     {} used, {} free\n",
        tally(conditions, |one, count| format!("{count} {}", name(one))),
        tally(versions, |one, count| format!("{one} on {count}")),
        gbps(sum(|host| host.received_bytes_per_s)),
        gbps(sum(|host| host.link_bytes_per_s)),
        bytes(sum(|host| host.stored_bytes)),
        bytes(sum(|host| host.free_bytes)),
    )
}

/// Hosts of which the same is said share a line, since there may be thousands.
fn exceptions(hosts: &[FleetHost]) -> String {
    let mut alike = BTreeMap::<_, Vec<HostId>>::new();
    for host in hosts {
        if !host.remarks.is_empty() {
            let said = (host.condition, host.remarks.join("; "));
            alike.entry(said).or_default().push(host.host);
        }
    }
    let line = |((condition, remarks), hosts): ((_, String), Vec<_>)| {
        let (condition, hosts) = (name(condition), host_ranges(&hosts));
        plain(&format!("{condition:<9} {hosts}: {remarks}")) + "\n"
    };
    let gap = if alike.is_empty() { "" } else { "\n" };
    gap.to_owned() + &alike.into_iter().map(line).collect::<String>()
}

/// The rarest come first, such as one host's broken disk before a setting that all lack.
fn warnings(hosts: &[FleetHost]) -> String {
    let mut alike = BTreeMap::<_, Vec<HostId>>::new();
    for host in hosts {
        for warning in host.vitals.iter().flat_map(|vitals| &vitals.warnings) {
            alike.entry(warning).or_default().push(host.host);
        }
    }
    let mut alike = Vec::from_iter(alike);
    alike.sort_by_key(|(_, hosts)| hosts.len());
    let mut text = String::from(if alike.is_empty() { "" } else { "\n" });
    for (warning, hosts) in alike.iter_mut().take(WARNINGS_SHOWN) {
        hosts.dedup();
        text += &(plain(&format!("warning   {}: {warning}", host_ranges(hosts))) + "\n");
    }
    if let more @ 1.. = alike.len().saturating_sub(WARNINGS_SHOWN) {
        text += &format!("          and {more} more, which --json has\n");
    }
    text
}

fn table(hosts: &[FleetHost]) -> String {
    let row = |[
        host,
        address,
        rack,
        condition,
        coflows,
        up,
        down,
        free,
        remarks,
    ]: [&str; 9]| {
        let line = format!(
            "{host:>5}  {address:<21} {rack:<8} {condition:<9} {coflows:>7} {up:>8} {down:>8} \
             {free:>10}  {remarks}"
        );
        plain(line.trim_end()) + "\n"
    };
    let rows = hosts.iter().map(|host| {
        let figure = |of: fn(&Vitals) -> String| host.vitals.as_ref().map(of).unwrap_or_default();
        row([
            &host.host.to_string(),
            &host.address,
            host.rack.as_deref().unwrap_or(""),
            &name(host.condition),
            &figure(|it| it.live_coflows.to_string()),
            &figure(|it| gbps(it.sent_bytes_per_s)),
            &figure(|it| gbps(it.received_bytes_per_s)),
            &figure(|it| bytes(it.free_bytes)),
            &host.remarks.join("; "),
        ])
    });
    let heads = [
        "host",
        "address",
        "rack",
        "condition",
        "coflows",
        "Gbps out",
        "Gbps in",
        "free",
        "",
    ];
    format!("\n{}{}", row(heads), rows.collect::<String>())
}
