//! Moves real data to a peer and back, as a coflow like any other. That tries both keys, the wire
//! version, full datagrams in batches, and both disks.

use std::time::{Duration, Instant};

use tagflow_api::{Client, CoflowId, FILLER_BYTES, FILLER_PATH, Flow, HostId, Problem, Submission};
use tokio::time::timeout;

/// For the admission, and then for the data. It outlasts a search for a datagram size that passes.
const PATIENCE: Duration = Duration::from_secs(8);
/// Frees a probe whose release does not get through.
const LEASE_MS: u64 = 30_000;

#[derive(Debug, PartialEq, Eq)]
pub enum Outcome {
    Passed(Duration),
    /// Why not. The fault may be either host's, or the network's.
    Failed(String),
    /// Why the path could not be tried, and the host that refused if one did.
    Untried(String, Option<HostId>),
}

pub struct Prober {
    pub client: Client,
    pub own: HostId,
    pub max_lease_ms: u64,
    /// The most probes at once that the quota allows.
    pub most_coflows: u64,
}

impl Prober {
    pub async fn probe(&self, peer: HostId) -> Outcome {
        let id = match timeout(PATIENCE / 2, self.client.new_id()).await {
            Ok(Ok(id)) => id,
            _ => return Outcome::Untried("too many other hosts are down".into(), None),
        };
        let outcome = self.run(id, peer).await;
        let _ = timeout(PATIENCE / 2, self.client.release(id)).await;
        outcome
    }

    async fn run(&self, id: CoflowId, peer: HostId) -> Outcome {
        let flow = |(from, to)| Flow {
            bytes: Some(FILLER_BYTES),
            is_final: true,
            ..Flow::file(from, to, FILLER_PATH)
        };
        let submission = Submission {
            flows: [(self.own, peer), (peer, self.own)].map(flow).into(),
            lease_ms: Some(LEASE_MS.min(self.max_lease_ms)),
            label: Some("tagflow check".into()),
            ..Submission::default()
        };
        let start = Instant::now();
        match timeout(PATIENCE / 2, self.client.submit(id, &submission)).await {
            Ok(Ok(_)) => {}
            Ok(Err(tagflow_api::Error::Refused(Problem { message, host, .. }))) => {
                return Outcome::Untried(message, host);
            }
            Ok(Err(error)) => return Outcome::Untried(error.to_string(), None),
            Err(_) => return Outcome::Untried("too many other hosts are down".into(), None),
        }
        let status = match timeout(2 * PATIENCE, self.client.poll(id, PATIENCE)).await {
            Ok(Ok(status)) => status,
            _ => return Outcome::Untried("the probe had no status in time".into(), None),
        };
        match (status.state.is_verdict(), status.failure) {
            (_, Some(problem)) => Outcome::Failed(problem.message),
            (true, None) => Outcome::Passed(start.elapsed()),
            (false, None) => Outcome::Failed(self.stall(id, peer).await),
        }
    }

    async fn stall(&self, id: CoflowId, peer: HostId) -> String {
        let inventory = timeout(PATIENCE / 2, self.client.inventory(id)).await;
        let stocks = inventory
            .into_iter()
            .flatten()
            .flat_map(|all| all.receivers);
        let served: Vec<_> = stocks
            .filter(|stock| !stock.saved.is_empty())
            .map(|stock| stock.host)
            .collect();
        let has_all = |host| served.contains(&host);
        let way = match (has_all(self.own), has_all(peer)) {
            (true, false) => "from this host",
            (false, true) => "to this host",
            _ => "either way",
        };
        format!("messages pass, but data does not pass {way}")
    }
}
