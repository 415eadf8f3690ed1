//! Flags that the commands which run workloads share.

use std::num::NonZeroU16;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use tagflow_measure::html;
use tagflow_measure::report::{self, Report};
use tagflow_measure::workload::{Scale, Workload};

#[derive(clap::Args)]
pub struct WorkloadArgs {
    /// A workload in JSON Lines, or a coflow-benchmark trace
    workload: PathBuf,
    /// Multiply every size by this [default: the time scale times the link scale, which keeps the load]
    #[arg(long, value_name = "FACTOR", value_parser = positive, help_heading = "Scale")]
    scale_bytes: Option<f64>,
    /// Multiply arrival and ready times by this
    #[arg(long, value_name = "FACTOR", value_parser = positive, help_heading = "Scale")]
    scale_time: Option<f64>,
    /// Multiply the link rate by this
    #[arg(long, value_name = "FACTOR", value_parser = positive, help_heading = "Scale")]
    scale_link: Option<f64>,
    /// Declare no stage's size
    #[arg(long)]
    undeclared: bool,
    /// Submit each stage as an open coflow, and add its senders in up to this many batches
    #[arg(long, value_name = "COUNT")]
    batches: Option<NonZeroU16>,
}

impl WorkloadArgs {
    /// The workload, not yet scaled.
    pub fn load(&self) -> anyhow::Result<Workload> {
        let workload = Workload::load(&self.workload)?.in_batches(self.batches);
        Ok(if self.undeclared {
            workload.undeclared()
        } else {
            workload
        })
    }

    /// The file's name, for reports.
    pub fn name(&self) -> String {
        self.workload
            .file_name()
            .unwrap_or_default()
            .to_string_lossy()
            .into()
    }

    /// The scale, if any factor was given.
    pub fn scale(&self) -> Option<Scale> {
        self.scale_bytes.or(self.scale_time).or(self.scale_link)?;
        let (time, link) = (
            self.scale_time.unwrap_or(1.0),
            self.scale_link.unwrap_or(1.0),
        );
        Some(Scale {
            bytes: self.scale_bytes.unwrap_or(time * link),
            time,
            link,
        })
    }
}

#[derive(clap::Args)]
pub struct OutputArgs {
    /// Write the report as JSON. With several policies, each gets FILE with its name added
    #[arg(long, value_name = "FILE", value_parser = writable)]
    json: Option<PathBuf>,
    /// Write a self-contained page with plots
    #[arg(long, value_name = "FILE", value_parser = writable)]
    html: Option<PathBuf>,
}

impl OutputArgs {
    /// Prints a comparison if there are several runs, and writes the files. Fails if any run did.
    pub fn finish(&self, reports: &[Report]) -> anyhow::Result<()> {
        if reports.len() > 1 {
            print!("\n{}", report::comparison(reports));
        }
        if let Some(path) = &self.json {
            for report in reports {
                let named =
                    path.with_extension(format!("{}.json", report.policy.replace('/', "-")));
                let path = if reports.len() > 1 { &named } else { path };
                report
                    .write_json(path)
                    .with_context(|| cannot_write(path))?;
            }
        }
        if let Some(path) = &self.html {
            std::fs::write(path, html::page(reports)).with_context(|| cannot_write(path))?;
        }
        if let Some(report) = reports.iter().find(|report| !report.passed()) {
            ensure!(
                report.verified,
                "the {} run has a wrong byte or a broken promise",
                report.policy
            );
            bail!("the {} run has stages that did not complete", report.policy);
        }
        Ok(())
    }
}

pub fn cannot_write(path: &Path) -> String {
    format!("cannot write {}", path.display())
}

pub fn positive(text: &str) -> Result<f64, String> {
    let number = text
        .parse()
        .ok()
        .filter(|number: &f64| number.is_normal() && *number > 0.0);
    number.ok_or("must be a number above 0".into())
}

pub fn share(text: &str) -> Result<f64, String> {
    let (digits, whole) = text
        .strip_suffix('%')
        .map_or((text, 1.0), |digits| (digits, 100.0));
    let number = (digits.parse().ok())
        .map(|number: f64| number / whole)
        .filter(|number| (0.0..=1.0).contains(number));
    number.ok_or("must be a number from 0 to 1, or from 0% to 100%".into())
}

/// Catches a mistyped folder before a long run, not after it.
pub fn writable(text: &str) -> Result<PathBuf, String> {
    let path = std::path::absolute(text).map_err(|error| error.to_string())?;
    match path.parent().is_some_and(Path::is_dir) && !path.is_dir() {
        true => Ok(path),
        false => Err("must name a file in a folder that exists".into()),
    }
}
