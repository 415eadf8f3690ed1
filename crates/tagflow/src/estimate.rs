//! `tagflow estimate`: forecasts from Spark's event logs what Tagflow would gain.

use std::num::NonZeroU32;
use std::path::PathBuf;
use std::sync::Mutex;
use std::thread;

use anyhow::{Context, Result, ensure};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use tagflow_estimate::{Application, Cluster, Forecast, Log};

use crate::output::plain;
use crate::run_args::{cannot_write, writable};

#[derive(clap::Args)]
pub struct Args {
    /// Spark's event logs, or folders of them. Give all that shared the links
    #[arg(required = true)]
    logs: Vec<PathBuf>,
    /// Each host's rate in each direction
    #[arg(long, value_name = "GBPS", value_parser = rate)]
    link_gbps: f64,
    /// Deal the logs' hosts to so many machines, as when they are pods [default: each is a machine]
    #[arg(long, value_name = "COUNT")]
    hosts: Option<NonZeroU32>,
    /// Warn of a log that cannot be read, and go on without it
    #[arg(long)]
    skip_unreadable: bool,
    /// Write every stage's and application's times as JSON
    #[arg(long, value_name = "FILE", value_parser = |it: &str| report(it, "json"))]
    json: Option<PathBuf>,
    /// Write a self-contained page with charts
    #[arg(long, value_name = "FILE", value_parser = |it: &str| report(it, "html"))]
    html: Option<PathBuf>,
}

pub fn run(args: Args) -> Result<()> {
    let logs = Log::find(&args.logs)?;
    ensure!(!logs.is_empty(), "there is no event log in these folders");
    let applications = read(&logs, args.skip_unreadable)?;
    let cluster = Cluster {
        link_gbps: args.link_gbps,
        hosts: args.hosts,
    };
    let bar = bar(
        "Replaying {bar:24} {percent}%",
        Forecast::steps(&applications),
    )?;
    let forecast = Forecast::new(&applications, cluster, &|| bar.inc(1))?;
    drop(bar);
    print!("{forecast}");
    if let Some(path) = &args.json {
        std::fs::write(path, serde_json::to_vec(&forecast)?).with_context(|| cannot_write(path))?;
    }
    if let Some(path) = &args.html {
        std::fs::write(path, forecast.page()).with_context(|| cannot_write(path))?;
    }
    Ok(())
}

/// Reads a log on each core. The first that cannot be read stops it, unless `skip`.
fn read(logs: &[Log], skip: bool) -> Result<Vec<Application>> {
    let template = "Reading {bar:24} {decimal_bytes} of {decimal_total_bytes}, {eta} left";
    let bar = bar(template, logs.iter().map(|log| log.bytes).sum())?;
    let waiting = Mutex::new(logs.iter());
    let waiting = || waiting.lock().expect("no reader panicked");
    let reader = || {
        let mut read = Vec::new();
        while let Some(log) = { waiting().next() } {
            match log.read(&|bytes| bar.inc(bytes)) {
                Ok(application) => read.push(application),
                Err(error) if skip => {
                    bar.suspend(|| eprintln!("warning: {}", plain(&format!("{error:#}"))));
                }
                Err(error) => {
                    waiting().by_ref().for_each(drop);
                    return Err(error.context(
                        "a log cannot be read, and --skip-unreadable goes on without it",
                    ));
                }
            }
        }
        Ok(read)
    };
    let cores = thread::available_parallelism()?.get().min(logs.len());
    let parts: Result<Vec<_>> = thread::scope(|scope| {
        let readers = Vec::from_iter((0..cores).map(|_| scope.spawn(reader)));
        (readers
            .into_iter()
            .map(|it| it.join().expect("no reader panicked")))
        .collect()
    });
    let mut applications = Vec::from_iter(parts?.into_iter().flatten());
    applications.sort_by(|a, b| a.path.cmp(&b.path));
    Ok(applications)
}

fn bar(template: &str, length: u64) -> Result<ProgressBar> {
    let bar = ProgressBar::new(length).with_style(ProgressStyle::with_template(template)?);
    Ok(bar.with_finish(ProgressFinish::AndClear))
}

/// With its name left out, `--json logs/*` names a log.
fn report(text: &str, extension: &str) -> Result<PathBuf, String> {
    let path = writable(text)?;
    let has_contents = (path.metadata()).is_ok_and(|it| it.len() > 0);
    match has_contents && path.extension().is_none_or(|it| it != extension) {
        true => Err(format!("exists, and only a .{extension} file is replaced")),
        false => Ok(path),
    }
}

fn rate(text: &str) -> Result<f64, String> {
    let gbps = text.parse().ok().filter(|it| (0.001..=1e4).contains(it));
    gbps.ok_or("must be a number from 0.001 to 10000".into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_report_replaces_only_a_file_of_its_own_kind() {
        let manifest = concat!(env!("CARGO_MANIFEST_DIR"), "/Cargo.toml");
        assert!(report(manifest, "json").is_err());
        assert!(report(manifest, "toml").is_ok());
        assert!(report(&format!("{manifest}.absent"), "json").is_ok());
    }
}
