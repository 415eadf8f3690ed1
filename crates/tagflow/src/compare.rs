//! `tagflow compare`: sets saved reports side by side.

use std::path::PathBuf;

use anyhow::Context;
use tagflow_measure::html;
use tagflow_measure::report::Report;

use crate::run_args::{OutputArgs, cannot_write};

#[derive(clap::Args)]
pub struct Args {
    /// JSON reports of `replay` or `sim`
    #[arg(required = true)]
    reports: Vec<PathBuf>,
    /// The reports are the parts of one replay, one from each machine: join them
    #[arg(long)]
    merge: bool,
    /// Plot each policy's gain over the `fair` report of the same load, as SVG
    #[arg(long, value_name = "FILE", conflicts_with_all = ["merge", "json", "html"])]
    gain_plot: Option<PathBuf>,
    #[command(flatten)]
    output: OutputArgs,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let read = |path: &PathBuf| {
        Report::read_json(path)
            .with_context(|| format!("cannot read the report {}", path.display()))
    };
    let mut reports = args
        .reports
        .iter()
        .map(read)
        .collect::<anyhow::Result<Vec<_>>>()?;
    if let Some(path) = &args.gain_plot {
        return std::fs::write(path, html::gain_by_load(&reports))
            .with_context(|| cannot_write(path));
    }
    if args.merge {
        reports = vec![Report::merge(reports)?];
    }
    if let [report] = &reports[..] {
        print!("{report}");
    }
    args.output.finish(&reports)
}
