//! `tagflow wait`: follows a coflow to its verdict, with a progress bar on a terminal.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use indicatif::{ProgressBar, ProgressStyle};
use tagflow_api::{Cause, Client, CoflowId, State, Status};

use super::connect::{Connect, SLOW_ANSWER, STALLED, watched};
use super::describe;

pub const REDRAW: Duration = Duration::from_millis(250);
/// With no bar to draw, a poll only renews the lease.
const QUIET_POLL: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    id: CoflowId,
    /// Give up after this long. The coflow goes on
    #[arg(long, value_name = "SECONDS")]
    timeout: Option<u32>,
    /// Also give up once a host is silent or far slower than the rest, and print each such host's number
    #[arg(long)]
    until_trouble: bool,
    #[command(flatten)]
    connect: Connect,
}

pub fn run(args: Args) -> Result<()> {
    let timeout = args
        .timeout
        .map(|seconds| Duration::from_secs(seconds.into()));
    args.connect
        .run(async |session| follow(&session.client, args.id, timeout, args.until_trouble).await)
}

/// Succeeds only if the coflow completes.
pub async fn follow(
    client: &Client,
    id: CoflowId,
    timeout: Option<Duration>,
    until_trouble: bool,
) -> Result<()> {
    let style = ProgressStyle::with_template("{elapsed:>3} {bar:24} {prefix}\n    {wide_msg}")?;
    let bar = ProgressBar::no_length()
        .with_style(style)
        .with_finish(indicatif::ProgressFinish::AndClear);
    let period = if bar.is_hidden() { QUIET_POLL } else { REDRAW };
    let (start, mut known) = (Instant::now(), Vec::new());
    let status = loop {
        let left = timeout.map_or(Duration::MAX, |timeout| {
            timeout.saturating_sub(start.elapsed())
        });
        let poll = client.watch(id, period.min(left), &known);
        let poll = watched(poll, period + SLOW_ANSWER, || bar.set_message(STALLED));
        let status = tokio::time::timeout(left.saturating_add(SLOW_ANSWER), poll)
            .await
            .ok()
            .context(STALLED)??;
        for trouble in status.troubles.iter().filter(|it| !known.contains(it)) {
            bar.suspend(|| eprintln!("{}", describe::trouble(trouble)));
        }
        let timed_out = timeout.is_some_and(|timeout| timeout <= start.elapsed());
        let troubled = until_trouble && !status.troubles.is_empty();
        if status.state.is_verdict() || timed_out || troubled {
            break status;
        }
        known.clone_from(&status.troubles);
        draw(&bar, &status);
    };
    drop(bar);
    for trouble in status.troubles.iter().filter(|_| until_trouble) {
        println!("{}", trouble.host);
    }
    report(&status)
}

/// Says how a wait has ended. Succeeds only if the coflow is complete.
pub fn report(status: &Status) -> Result<()> {
    let text = describe::status(status);
    match status.state {
        State::Complete => eprintln!("{text}"),
        State::Failed => bail!("{text}"),
        State::Open | State::Running => bail!("no verdict yet; {text}"),
    }
    Ok(())
}

fn draw(bar: &ProgressBar, status: &Status) {
    let (done, total) = match status.bytes {
        Some(total) => (status.bytes_saved, total),
        None => (status.flows_saved, status.flows),
    };
    bar.set_length(total.max(1));
    bar.set_position(done);
    // The daemon puts the most telling first.
    let worst = status.holdups.first();
    let note = match worst.filter(|h| h.cause != Cause::Transferring || h.obstacle.is_some()) {
        Some(holdup) => format!("host {} is {}", holdup.host, describe::holdup(holdup)),
        None if status.state == State::Open => "not sealed yet".into(),
        None => String::new(),
    };
    bar.set_prefix(describe::progress(status));
    bar.set_message(note);
}
