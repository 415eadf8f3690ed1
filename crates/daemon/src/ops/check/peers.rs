//! The running daemon and its peers. Each peer is sent an empty flow and sends one back, which
//! tries the route, both keys, the wire version and both disks.

use std::time::Duration;

use futures_util::{StreamExt, stream};
use tagflow_api::{Client, Code, Error, Flow, HostId, Submission};
use tokio::time::timeout;

use super::Finding;
use crate::config::{Config, HostList};

const PROBE_TIME: Duration = Duration::from_secs(5);
const PROBES_AT_ONCE: usize = 128;
/// Frees a probe whose release does not get through.
const PROBE_LEASE_MS: u64 = 15_000;
const PEERS_NAMED: usize = 10;

pub async fn check(config: &Config, hosts: &HostList, report: &mut impl FnMut(Finding)) {
    let client = Client::unix(&config.api.socket);
    let host = match timeout(PROBE_TIME, client.host()).await {
        Ok(Ok(host)) => host,
        Ok(Err(error)) => {
            return report(Finding::warning(
                "daemon",
                error.to_string(),
                "Start it, then check again to try the peers.",
            ));
        }
        Err(_) => {
            return report(Finding::failure(
                "daemon",
                "it does not answer",
                "Look at its log, and restart it.",
            ));
        }
    };
    let found = format!("version {}, up {} s", host.version, host.uptime_ms / 1_000);
    report(Finding::ok("daemon", found).warn_if(
        host.draining,
        "It is draining: `tagflow drain --cancel` ends that.",
    ));
    for warning in host.warnings {
        report(Finding::warning(
            "daemon",
            warning,
            "It works around this, at some cost in speed.",
        ));
    }
    if host.draining {
        return;
    }
    let peers: Vec<_> = hosts
        .entries()
        .iter()
        .filter(|peer| peer.host != config.host)
        .collect();
    let lease_ms = PROBE_LEASE_MS.min(config.limits.max_lease_ms);
    let probes = stream::iter(&peers).map(async |peer| {
        (
            peer,
            probe(&client, [config.host, peer.host], lease_ms).await,
        )
    });
    let outcomes: Vec<_> = probes.buffered(PROBES_AT_ONCE).collect().await;
    let failed: Vec<_> = outcomes
        .into_iter()
        .filter_map(|(peer, outcome)| Some((peer, outcome.err()?)))
        .collect();
    for (peer, cause) in failed.iter().take(PEERS_NAMED) {
        let found = format!("host {} at {}: {cause}", peer.host, peer.address);
        report(Finding::failure(
            "peers",
            found,
            "Check that it runs, has the same host list, and that UDP passes both ways.",
        ));
    }
    let found = format!("{} of {} answer", peers.len() - failed.len(), peers.len());
    let advice = "With many hosts down, a probe of a sound one can fail for lack of keepers.";
    report(Finding::ok("peers", found).warn_if(!failed.is_empty(), advice));
}

async fn probe(client: &Client, [own, peer]: [HostId; 2], lease_ms: u64) -> Result<(), String> {
    let empty = |(from, to)| Flow {
        from,
        to,
        extents: Some(Vec::new()),
        ..Flow::default()
    };
    let flows = [(own, peer), (peer, own)].map(empty).into();
    let submission = Submission {
        flows,
        lease_ms: Some(lease_ms),
        ..Submission::default()
    };
    let id = tagflow_api::new_id();
    let verdict = timeout(PROBE_TIME, async {
        client.submit(id, &submission).await?;
        client
            .wait(id)
            .await?
            .failure
            .map_or(Ok(()), |problem| Err(Error::from(problem)))
    });
    let verdict = verdict.await;
    let _ = timeout(PROBE_TIME / 5, client.release(id)).await;
    match verdict {
        // A refusal to take part is an answer too.
        Ok(Err(error)) if error.code() != Some(Code::Draining) => Err(error.to_string()),
        Ok(_) => Ok(()),
        Err(_) => Err(format!("no answer in {PROBE_TIME:?}")),
    }
}
