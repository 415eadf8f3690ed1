//! `tagflow reroute`: gives a host's flows to another host.

use anyhow::{Context, Result, ensure};
use tagflow_api::{CoflowId, FlowId, Move, Reroute, Source};

use super::binding::{BindingArgs, warn_if_unbound};
use super::connect::Connect;
use super::describe;
use super::manifest::is_relative;

#[derive(clap::Args)]
pub struct Args {
    id: CoflowId,
    /// A host and its stand-in, such as 3:7. The stand-in needs the host's sources, under the same names
    #[arg(required = true, value_name = "FROM:TO", value_parser = hosts)]
    moves: Vec<Move>,
    /// Move only what the host receives, or only what it sends
    #[arg(long, value_name = "SIDE")]
    only: Option<Side>,
    /// Move only the manifest's entry that has this flow: such as 3, or 2/0 for one of batch 2
    #[arg(long, value_parser = flow, requires = "only")]
    flow: Option<FlowId>,
    /// That sender's file on the stand-in
    #[arg(long, value_name = "FILE", requires = "flow")]
    path: Option<String>,
    /// The index of that file
    #[arg(long, value_name = "FILE", requires = "path")]
    index: Option<String>,
    /// That file and its index are synced or check themselves, and will never have other bytes
    #[arg(long = "final", requires = "path")]
    is_final: bool,
    /// The sources do not exist on the stand-in yet
    #[arg(long)]
    late: bool,
    /// A number of your choice. Repeating it with the same moves changes nothing [default: random]
    #[arg(long)]
    number: Option<u32>,
    #[command(flatten)]
    binding: BindingArgs,
    #[command(flatten)]
    connect: Connect,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Side {
    Receiver,
    Sender,
}

fn hosts(text: &str) -> Result<Move, &'static str> {
    let parse = |(from, to): (&str, &str)| Some(Move::new(from.parse().ok()?, to.parse().ok()?));
    (text.split_once(':').and_then(parse)).ok_or("expected two hosts' numbers, as in 3:7")
}

fn flow(text: &str) -> Result<FlowId, &'static str> {
    let (batch, index) = text.split_once('/').unwrap_or(("0", text));
    match [batch, index].map(str::parse) {
        [Ok(batch), Ok(index)] => Ok(FlowId { batch, index }),
        _ => Err("expected a flow's number such as 3, perhaps with BATCH/ before it"),
    }
}

fn absolute(path: &Option<String>) -> Result<Option<String>> {
    let Some(path) = path.as_ref().filter(|it| is_relative(it)) else {
        return Ok(path.clone());
    };
    let whole = std::path::absolute(path)?.into_os_string().into_string();
    whole
        .ok()
        .context("the directory's name is not UTF-8")
        .map(Some)
}

pub fn run(args: Args) -> Result<()> {
    ensure!(
        args.only != Some(Side::Receiver) || (args.path.is_none() && !args.late),
        "--path and --late are for senders"
    );
    let (path, index) = (absolute(&args.path)?, absolute(&args.index)?);
    let source = path.is_some().then(|| Source {
        path,
        index,
        is_final: args.is_final,
        ..Source::default()
    });
    let side = |side: Side| {
        let one = |one: &Move| Move {
            flow: args.flow.map(|flow| flow.index),
            batch: args.flow.map(|flow| flow.batch),
            source: source.clone(),
            late: args.late && side == Side::Sender,
            ..one.clone()
        };
        let wanted = args.only.is_none_or(|only| only == side);
        args.moves.iter().filter(|_| wanted).map(one).collect()
    };
    let reroute = Reroute {
        senders: side(Side::Sender),
        receivers: side(Side::Receiver),
    };
    // An ID ends in random bits.
    let number = args
        .number
        .unwrap_or(tagflow_api::new_id().as_u128() as u32);
    args.connect.run(async |session| {
        let client = args.binding.client(&session.client);
        let status = client.reroute(args.id, number, &reroute).await?;
        warn_if_unbound(&status);
        println!("{}", describe::status(&status));
        Ok(())
    })
}
