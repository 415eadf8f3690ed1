//! The commands that make one call about a coflow and print its status.

use anyhow::Result;
use tagflow_api::{Client, CoflowId, Error, Status};

use super::connect::{Connect, prompt};
use super::describe;

#[derive(clap::Args)]
pub struct Args {
    id: CoflowId,
    /// Print the API's own answer
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connect: Connect,
}

impl Args {
    fn call(
        self,
        call: impl AsyncFnOnce(&Client, CoflowId) -> Result<Status, Error>,
    ) -> Result<()> {
        self.connect.run(async |session| {
            let status = prompt(call(&session.client, self.id)).await?;
            match self.json {
                true => println!("{}", serde_json::to_string_pretty(&status)?),
                false => println!("{}", describe::status(&status)),
            }
            Ok(())
        })
    }
}

macro_rules! commands {
    ($($call:ident),*) => {$(
        pub mod $call {
            pub use super::Args;

            pub fn run(args: Args) -> anyhow::Result<()> {
                args.call(tagflow_api::Client::$call)
            }
        }
    )*};
}

commands!(status, seal, cancel, release);
