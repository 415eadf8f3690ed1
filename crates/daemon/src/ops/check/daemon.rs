//! The running daemon.

use std::time::Duration;

use tagflow_api::{Client, Error, HostInfo};
use tokio::time::timeout;

use super::Finding;

const PATIENCE: Duration = Duration::from_secs(5);

/// Returns what the daemon says of itself, if it serves. One that has `run_before` must.
pub async fn check(
    client: &Client,
    run_before: bool,
    report: &mut impl FnMut(Finding),
) -> Option<HostInfo> {
    let asked = async {
        client.health().await?;
        client.host().await
    };
    let host = match timeout(PATIENCE, asked).await {
        Ok(Ok(host)) => host,
        outcome => {
            report(match outcome {
                Ok(Err(error @ Error::Unreachable { .. })) => {
                    Finding::ok("daemon", error.to_string())
                        .fail_if(run_before, "Start it, or wait for it to recover its disk.")
                        .warn_if(true, "Start it, then check again.")
                }
                Ok(Err(error)) => Finding::failure("daemon", error.to_string(), "Look at its log."),
                _ => Finding::failure(
                    "daemon",
                    "it does not answer",
                    "Look at its log, and restart it.",
                ),
            });
            return None;
        }
    };
    let found = format!("version {}, up {} s", host.version, host.uptime_ms / 1_000);
    report(Finding::ok("daemon", found).warn_if(
        host.draining,
        "It is draining, so no data was tried: `tagflow drain --cancel` ends that.",
    ));
    for warning in &host.warnings {
        let advice = "It goes on serving. `tagflow fleet` shows whether other hosts say the same.";
        report(Finding::warning("daemon", warning, advice));
    }
    Some(host)
}
