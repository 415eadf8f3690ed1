//! `tagflow withdraw`: deletes a batch of an independent coflow.

use anyhow::Result;
use tagflow_api::CoflowId;

use super::connect::{Connect, prompt};
use super::describe;

#[derive(clap::Args)]
pub struct Args {
    id: CoflowId,
    /// The batch's number. If it has yet to be added, it never will be
    batch: u32,
    #[command(flatten)]
    connect: Connect,
}

pub fn run(args: Args) -> Result<()> {
    args.connect.run(async |session| {
        let status = prompt(session.client.withdraw(args.id, args.batch)).await?;
        println!("{}", describe::status(&status));
        Ok(())
    })
}
