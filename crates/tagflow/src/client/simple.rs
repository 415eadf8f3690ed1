//! The commands that make one call about each coflow and print its status.

use anyhow::{Result, ensure};
use tagflow_api::{Client, CoflowId, Error, Status};

use super::connect::{Connect, prompt};
use super::describe;
use crate::output::plain;

#[derive(clap::Args)]
pub struct Args {
    #[arg(required = true, value_name = "ID")]
    ids: Vec<CoflowId>,
    /// Print the API's own answer
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connect: Connect,
}

impl Args {
    fn call(self, call: impl AsyncFn(&Client, CoflowId) -> Result<Status, Error>) -> Result<()> {
        self.connect.run(async |session| {
            let mut failed = 0;
            for &id in &self.ids {
                match (prompt(call(&session.client, id)).await, self.ids.len()) {
                    (Ok(status), _) if self.json => {
                        println!("{}", serde_json::to_string_pretty(&status)?)
                    }
                    (status, 1) => println!("{}", describe::status(&status?)),
                    (Ok(status), _) => println!("{id} {}", describe::status(&status)),
                    (Err(error), _) => {
                        eprintln!("{id}: {}", plain(&error.to_string()));
                        failed += 1;
                    }
                }
            }
            ensure!(failed == 0, "{failed} of the calls failed");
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
