//! `tagflow daemon`: runs one host.

use std::io::IsTerminal;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use tagflow_daemon::{log, service};
use tracing::level_filters::LevelFilter;

#[derive(clap::Args)]
pub struct Args {
    /// The host's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The least severe messages to log: error, warn, info, debug or off
    #[arg(long, env = "TAGFLOW_LOG", default_value = "info")]
    log_level: LevelFilter,
    /// Log one JSON object a line
    #[arg(long)]
    log_json: bool,
    /// For tests only: obey the files in the data directory's `faults` folder, which can destroy data
    #[arg(long)]
    fault_switches: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    log::start()?;
    let logs = tracing_subscriber::fmt()
        .with_max_level(args.log_level)
        .with_target(false)
        .log_internal_errors(false)
        .with_writer(|| log::Writer);
    if args.log_json {
        logs.json().flatten_event(true).init();
    } else {
        logs.with_ansi(std::io::stderr().is_terminal()).init();
    }
    // The error goes through the log too, or a blocked one would keep a failed daemon from ending.
    let end = service::run(&args.config, args.fault_switches).unwrap_or_else(|error| {
        log::finish(&format!(
            "error: {}\n",
            crate::output::plain(&format!("{error:#}"))
        ));
        std::process::exit(1);
    });
    log::finish("");
    if let service::End::Outdated = end {
        // As a supervisor would: `current_exe` names a deleted file once a package has replaced it.
        let words: Vec<_> = std::env::args_os().collect();
        let error = Command::new(&words[0]).args(&words[1..]).exec();
        anyhow::bail!("cannot start again: {error}");
    }
    Ok(())
}
