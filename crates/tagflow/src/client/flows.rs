//! `tagflow flows`: lists which flows each receiver has saved.

use anyhow::Result;
use tagflow_api::{CoflowId, FlowRange};

use super::connect::{Connect, prompt};

#[derive(clap::Args)]
pub struct Args {
    id: CoflowId,
    /// Print the API's own answer
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connect: Connect,
}

pub fn run(args: Args) -> Result<()> {
    args.connect.run(async |session| {
        let inventory = prompt(session.client.inventory(args.id)).await?;
        if args.json {
            println!("{}", serde_json::to_string_pretty(&inventory)?);
            return Ok(());
        }
        for stock in inventory.receivers {
            let (host, flows) = (stock.host, stock.flows);
            if !stock.answered {
                println!("host {host} did not answer for its {flows} flows");
            }
            if stock.holders.len() > 1 {
                let others = super::describe::holders(&stock.holders[1..]);
                println!("the flows of host {host} are also on {others}");
            }
            for (verb, ranges) in [("has", stock.saved), ("lacks", stock.missing)] {
                if !ranges.is_empty() {
                    let names = Vec::from_iter(ranges.into_iter().flat_map(names));
                    println!("host {host} {verb} {}", names.join(" "));
                }
            }
        }
        Ok(())
    })
}

/// The flows as `tagflow read` takes them.
fn names(range: FlowRange) -> Vec<String> {
    let batch = match range.batch {
        0 => String::new(),
        batch => format!("{batch}/"),
    };
    let indexes = range.flows().into_iter().flatten().map(|flow| flow.index);
    match (range.stride, range.count) {
        (1, 2..) => vec![format!(
            "{batch}{}-{}",
            range.index,
            range.index + (range.count - 1)
        )],
        _ => indexes.map(|index| format!("{batch}{index}")).collect(),
    }
}
