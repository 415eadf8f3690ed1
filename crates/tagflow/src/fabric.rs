//! `tagflow fabric`: runs one relay.

use std::os::unix::net::UnixListener;
use std::path::PathBuf;

use anyhow::{Context, Result};
use tagflow_fabric::control;
use tagflow_fabric::relay::{Config, Relay};

#[derive(clap::Args)]
pub struct Args {
    /// A JSON file with the rates and every host's addresses
    config: PathBuf,
    /// The Unix socket to create, for faults and counters
    #[arg(long, value_name = "SOCKET")]
    control: PathBuf,
}

pub fn run(args: Args) -> Result<()> {
    let name = args.config.display();
    let text = std::fs::read_to_string(&args.config);
    let text = text.with_context(|| format!("cannot read {name} as UTF-8 text"))?;
    let config: Config = serde_json::from_str(text.trim_start_matches('\u{feff}'))
        .with_context(|| name.to_string())?;
    tagflow_lab::cluster::raise_file_limit();
    let relay = Relay::start(config)?;
    let listener = UnixListener::bind(&args.control)
        .with_context(|| format!("cannot create {}", args.control.display()))?;
    Err(control::serve_relay(&listener, &relay).into())
}
