//! `tagflow top`: a live view of one host's links and queues.

use std::fmt::Write;
use std::time::Duration;

use anyhow::Result;
use console::{Term, style, truncate_str};
use tagflow_api::{Counters, HostInfo, Queued, limits};
use tagflow_measure::report::bytes;

use crate::client::connect::Connect;
use crate::output::plain;

const PERIOD: Duration = Duration::from_millis(500);
/// The lines of a frame that are not queue entries or warnings.
const FIXED_LINES: usize = 11;
const BAR_CELLS: usize = 20;

#[derive(clap::Args)]
pub struct Args {
    /// Print one frame and stop, as when the output is not a terminal
    #[arg(long)]
    once: bool,
    /// Print the API's own answer and stop
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connect: Connect,
}

pub fn run(args: Args) -> Result<()> {
    args.connect.run(async |session| {
        let client = session.client.with_patience(Duration::ZERO);
        if args.json {
            let host = client.host_with_queues(limits::QUEUE_ENTRIES).await?;
            println!("{}", serde_json::to_string_pretty(&host)?);
            return Ok(());
        }
        let terminal = Term::buffered_stdout();
        let mut before = client.host().await?;
        tokio::time::sleep(PERIOD).await;
        if args.once || !terminal.is_term() {
            print!("{}", frame(&before, &client.host_with_queues(20).await?));
            return Ok(());
        }
        terminal.clear_screen()?;
        loop {
            let (rows, columns) = terminal.size();
            let room = usize::from(rows).saturating_sub(FIXED_LINES + before.warnings.len());
            let text = match client.host_with_queues(room / 2).await {
                Ok(now) => {
                    let text = frame(&before, &now);
                    before = now;
                    text
                }
                Err(error) => plain(&error.to_string()),
            };
            terminal.move_cursor_to(0, 0)?;
            for line in text.lines().take(usize::from(rows).saturating_sub(1)) {
                terminal.clear_line()?;
                terminal.write_line(&truncate_str(line, columns.into(), ""))?;
            }
            terminal.clear_to_end_of_screen()?;
            terminal.flush()?;
            tokio::time::sleep(PERIOD).await;
        }
    })
}

/// Rates are over the time from `before` to `now`.
fn frame(before: &HostInfo, now: &HostInfo) -> String {
    let seconds = now.uptime_ms.saturating_sub(before.uptime_ms).max(1) as f64 / 1e3;
    let rate = |count: fn(&Counters) -> u64| {
        count(&now.counters).saturating_sub(count(&before.counters)) as f64 / seconds
    };
    let flags = [
        (now.draining, "  DRAINING"),
        (now.disk_bound, "  DISK-BOUND"),
        (now.peers_silent > 0, "  SILENT PEERS"),
    ];
    let flags: String = flags
        .iter()
        .filter(|(on, _)| *on)
        .map(|(_, flag)| *flag)
        .collect();
    let mut text = format!(
        "{}  {}  up {} s  {} live coflows{}\n\
         disk {} used, {} free, saving {}/s  longest wait {:.0} ms\n",
        style(format!("host {}", now.host)).bold(),
        plain(&now.policy),
        now.uptime_ms / 1_000,
        now.live_coflows,
        style(flags).red().bold(),
        bytes(now.stored_bytes),
        bytes(now.free_bytes),
        bytes(rate(|c| c.bytes_saved) as u64),
        now.counters.longest_wait_ms,
    );
    for warning in &now.warnings {
        let _ = writeln!(text, "{}", style(plain(warning)).yellow());
    }
    let links = [
        ("uplink", rate(|c| c.wire_bytes_sent), &now.uplink),
        ("downlink", rate(|c| c.wire_bytes_received), &now.downlink),
    ];
    for (name, rate, queue) in links {
        let capacity = now.link_bytes_per_s.max(1) as f64;
        let filled = ((rate / capacity * BAR_CELLS as f64).round() as usize).min(BAR_CELLS);
        let _ = write!(
            text,
            "\n{:<8} [{:<BAR_CELLS$}] {:.3} of {} Gbps\n{}",
            style(name).bold(),
            "#".repeat(filled),
            rate * 8e-9,
            capacity * 8.0 / 1e9,
            table(queue),
        );
    }
    text
}

fn table(queue: &[Queued]) -> String {
    if queue.is_empty() {
        return "  nothing queued\n".into();
    }
    let row = |[id, flows, left, moved, idle, label]: [&str; 6]| {
        let line = format!("  {id:<36} {flows:>7} {left:>10} {moved:>10} {idle:>9}  {label}");
        plain(line.trim_end())
    };
    let mut text = format!(
        "{}\n",
        style(row([
            "coflow, best rank first",
            "flows",
            "left",
            "moved",
            "unserved",
            "label"
        ]))
        .dim()
    );
    for entry in queue {
        let id = entry.coflow.map_or("?".into(), |id| id.to_string());
        let (flows, idle) = (entry.flows.to_string(), format!("{:.0} ms", entry.idle_ms));
        let priority = (entry.priority != 0).then(|| format!("[priority {}]", entry.priority));
        let overdue = entry.overdue.then(|| "[overdue]".into());
        let notes = [priority, overdue, entry.label.clone()];
        text += &row([
            &id,
            &flows,
            &bytes(entry.bytes_left),
            &bytes(entry.bytes_moved),
            &idle,
            &Vec::from_iter(notes.into_iter().flatten()).join(" "),
        ]);
        text.push('\n');
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_shows_the_rate_between_two_readings() {
        let before = HostInfo {
            link_bytes_per_s: 125_000_000,
            ..HostInfo::default()
        };
        let mut now = HostInfo {
            uptime_ms: 2_000,
            ..before.clone()
        };
        now.counters.wire_bytes_received = 125_000_000;
        let text = console::strip_ansi_codes(&frame(&before, &now)).into_owned();
        assert!(
            text.contains("downlink [##########          ] 0.500 of 1 Gbps"),
            "{text}"
        );
    }
}
