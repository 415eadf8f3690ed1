//! The commands that measure Tagflow and plain TCP on links that the kernel enforces.

pub mod bad_host;
pub mod links;
pub mod tcp_host;
pub mod versus;

use std::path::PathBuf;

use anyhow::{Context, Result};
use serde_json::Value;
use tagflow_lab::testbed::Subject;

use crate::run_args::{cannot_write, writable};

#[derive(clap::Args)]
struct CommonArgs {
    /// Write the report to this file
    #[arg(long, value_name = "FILE", value_parser = writable)]
    json: Option<PathBuf>,
    /// The network's MTU [default: 9000]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1_400..=65_000))]
    mtu: Option<u32>,
    /// Where hosts save what they receive. Memory stands in for a fast disk on each
    #[arg(long, value_name = "DIR", default_value = "/dev/shm")]
    data_root: PathBuf,
    /// Measure the daemon of another tagflow binary
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
    /// A line for every host's configuration, such as link.offload=false
    #[arg(long = "set", value_name = "KEY=VALUE")]
    settings: Vec<String>,
    /// Deny Tagflow a raised priority, as containers do
    #[arg(long)]
    no_realtime: bool,
}

impl CommonArgs {
    fn subject(&self) -> Result<Subject> {
        let program = match &self.program {
            Some(path) => (path.canonicalize()).with_context(|| path.display().to_string())?,
            None => std::env::current_exe()?,
        };
        Ok(Subject {
            program,
            settings: self.settings.clone(),
            no_realtime: self.no_realtime,
        })
    }

    fn write(&self, mut report: Value) -> Result<()> {
        // A wrong byte ends the command with an error, before there is any report.
        report["verified"] = true.into();
        report["conditions"]["kind"] = "real".into();
        report["conditions"]["cores"] = std::thread::available_parallelism()?.get().into();
        self.json.iter().try_for_each(|path| {
            std::fs::write(path, format!("{report:#}\n")).with_context(|| cannot_write(path))
        })
    }
}
