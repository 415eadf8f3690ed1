//! `tagflow list`: the coflows that a host or the whole fleet holds, oldest first.

use anyhow::Result;
use tagflow_api::{Client, Held, Search};
use tagflow_daemon::ops::host_ranges;
use tagflow_measure::report::bytes;

use crate::client::connect::Connect;
use crate::output::plain;

#[derive(clap::Args)]
pub struct Args {
    /// Ask every host, and give each coflow's bytes on all of them
    #[arg(long)]
    fleet: bool,
    /// Only this tenant's
    #[arg(long)]
    tenant: Option<String>,
    /// Only those whose label contains this text
    #[arg(long, value_name = "TEXT")]
    label: Option<String>,
    /// Only those admitted at least this long ago
    #[arg(long, value_name = "SECONDS", default_value_t = 0)]
    older_than: u64,
    /// Print only their IDs, as for `xargs tagflow release`
    #[arg(long, conflicts_with = "json")]
    ids: bool,
    /// Print the API's own answer
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connect: Connect,
}

pub fn run(args: Args) -> Result<()> {
    let search = Search {
        tenant: args.tenant,
        label: args.label,
        older_than_ms: args.older_than.saturating_mul(1_000),
    };
    args.connect.run(async |session| {
        let coflows = match args.fleet {
            true => of_fleet(&session.client, &search).await?,
            false => of_host(&session.client, &search).await?,
        };
        let text = match (args.ids, args.json) {
            (true, _) => coflows.iter().map(|c| format!("{}\n", c.id)).collect(),
            (_, true) => serde_json::to_string_pretty(&coflows)? + "\n",
            _ => table(&coflows),
        };
        print!("{text}");
        Ok(())
    })
}

async fn of_fleet(client: &Client, search: &Search) -> Result<Vec<Held>> {
    let found = client.search(search).await?;
    if !found.silent.is_empty() {
        let hosts = host_ranges(&found.silent);
        eprintln!("warning: no answer from {hosts}, so some coflows may be missing");
    }
    if found.omitted > 0 {
        eprintln!(
            "warning: {} more are not shown: narrow the search",
            found.omitted
        );
    }
    Ok(found.coflows)
}

async fn of_host(client: &Client, search: &Search) -> Result<Vec<Held>> {
    let mut coflows: Vec<Held> = Vec::new();
    loop {
        let after = coflows.last().map(|last| last.id);
        let page = client.list(after, usize::MAX).await?;
        if page.is_empty() {
            coflows.retain(|held| search.finds(held));
            return Ok(coflows);
        }
        coflows.extend(page);
    }
}

pub fn table(coflows: &[Held]) -> String {
    let row = |[id, tenant, age, size, label]: [&str; 5]| {
        let line = format!("{id:<36}  {tenant:<12} {age:>7} {size:>10}  {label}");
        plain(line.trim_end()) + "\n"
    };
    let rows = coflows.iter().map(|held| {
        row([
            &held.id.to_string(),
            held.tenant.as_deref().unwrap_or("?"),
            &age(held.age_ms / 1_000),
            &bytes(held.bytes),
            held.label.as_deref().unwrap_or(""),
        ])
    });
    row(["coflow", "tenant", "age", "bytes", "label"]) + &rows.collect::<String>()
}

fn age(seconds: u64) -> String {
    match seconds {
        0..120 => format!("{seconds} s"),
        120..7_200 => format!("{} min", seconds / 60),
        7_200..172_800 => format!("{} h", seconds / 3_600),
        _ => format!("{} d", seconds / 86_400),
    }
}
