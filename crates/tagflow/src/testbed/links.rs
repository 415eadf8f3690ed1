//! `tagflow links`: measures one transfer's share of awkward links.

use serde_json::json;
use tagflow_lab::links::{self, Options, Row};
use tagflow_lab::testbed::Contender;

use super::CommonArgs;
use crate::run_args::positive;

#[derive(clap::Args)]
pub struct Args {
    /// Run only these cases, such as rtt-20, or these kinds: rtt, loss, mtu, beside, paths, half
    #[arg(value_name = "CASE", value_delimiter = ',')]
    cases: Vec<String>,
    /// What to put through each case
    #[arg(long, value_delimiter = ',', default_value = "tagflow")]
    systems: Vec<Contender>,
    /// The link's rate
    #[arg(long, default_value_t = 1.0, value_parser = positive)]
    link_gbps: f64,
    /// How long a transfer takes at its due share. It is cut short at 2.5 times this
    #[arg(long, default_value_t = 3.0, value_parser = positive)]
    seconds: f64,
    #[command(flatten)]
    common: CommonArgs,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let options = Options {
        cases: args.cases,
        subject: args.common.subject()?,
        systems: args.systems,
        link_gbps: args.link_gbps,
        mtu: args
            .common
            .mtu
            .unwrap_or(tagflow_lab::testbed::STANDARD_MTU),
        seconds: args.seconds,
        data_root: args.common.data_root.clone(),
    };
    let mut heading = Some(Row::HEADING);
    let rows = links::run(&options, |row| {
        heading.take().inspect(|heading| println!("{heading}"));
        println!("{row}");
    })?;
    (args.common).write(json!({"conditions": options, "cases": rows}))
}
