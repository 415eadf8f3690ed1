//! `tagflow check`: checks this machine against a configuration, and says what to change.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use console::style;
use tagflow_daemon::ops::check::{Finding, Level, check};

use crate::output::plain;

#[derive(clap::Args)]
pub struct Args {
    /// The host's configuration
    #[arg(long, value_name = "FILE", default_value = "/etc/tagflow/tagflow.toml")]
    config: PathBuf,
    /// Also move data to and from every other host, and fail if any is silent or the data does not pass
    #[arg(long)]
    peers: bool,
}

pub fn run(args: Args) -> Result<()> {
    let mut failures = 0;
    check(
        &args.config,
        args.peers,
        |Finding {
             level,
             subject,
             found,
             advice,
         }| {
            let mark = match level {
                Level::Ok => style("ok  ").green(),
                Level::Warning => style("warn").yellow(),
                Level::Failure => style("FAIL").red().bold(),
            };
            failures += usize::from(level == Level::Failure);
            println!("{mark}  {subject:<8} {}", plain(&found));
            if let Some(advice) = advice {
                println!("{:15}{}", "", plain(&advice));
            }
        },
    )?;
    ensure!(failures == 0, "{failures} of the checks failed");
    Ok(())
}
