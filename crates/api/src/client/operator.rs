//! The calls about hosts, their disks and the cluster.

use std::time::Duration;

use reqwest::Method;

use super::Client;
use crate::*;

impl Client {
    /// The host's settings and counters, without its queues.
    pub async fn host(&self) -> Result<HostInfo, Error> {
        self.host_with_queues(0).await
    }

    /// The same, with the first `entries` coflows of each queue.
    pub async fn host_with_queues(&self, entries: usize) -> Result<HostInfo, Error> {
        self.call(Method::GET, &format!("/v1/host?queue={entries}"), None)
            .await
    }

    /// A page of the host's unreleased coflows, in order of ID. The last is empty. For operators.
    pub async fn list(&self, after: Option<CoflowId>, limit: usize) -> Result<Vec<Held>, Error> {
        let after = after.map(|id| format!("&after={id}")).unwrap_or_default();
        let path = format!("/v1/coflows?limit={limit}{after}");
        self.call(Method::GET, &path, None).await
    }

    /// How these hosts are, or with none every host. For operators and monitors.
    pub async fn fleet(&self, hosts: &[HostId]) -> Result<Vec<FleetHost>, Error> {
        let path = match hosts
            .iter()
            .map(u32::to_string)
            .collect::<Vec<_>>()
            .join(",")
        {
            hosts if hosts.is_empty() => "/v1/fleet".into(),
            hosts => format!("/v1/fleet?hosts={hosts}"),
        };
        self.call(Method::GET, &path, None).await
    }

    /// Finds unreleased coflows, whichever hosts have them. For operators.
    pub async fn search(&self, search: &Search) -> Result<Found, Error> {
        let query = serde_urlencoded::to_string(search).expect("a search is flat");
        self.call(Method::GET, &format!("/v1/fleet/coflows?{query}"), None)
            .await
    }

    /// The cluster's host list.
    pub async fn hosts(&self) -> Result<Vec<Peer>, Error> {
        self.call(Method::GET, "/v1/hosts", None).await
    }

    /// The hosts that answer and would take a new coflow.
    pub async fn available_hosts(&self) -> Result<Vec<Peer>, Error> {
        self.call(Method::GET, "/v1/hosts?available=true", None)
            .await
    }

    /// Drains this host, and has its saved flows moved to other hosts. For operators.
    pub async fn move_flows(&self) -> Result<(), Error> {
        let path = "/v1/host/drain?move=true";
        self.send(Method::PUT, path, None).await.map(drop)
    }

    /// Drains this host, and has groups take their votes from it. For operators.
    pub async fn retire(&self) -> Result<(), Error> {
        let path = "/v1/host/drain?retire=true";
        self.send(Method::PUT, path, None).await.map(drop)
    }

    /// Every host's standing and votes. For operators and monitors.
    pub async fn membership(&self) -> Result<Membership, Error> {
        self.call(Method::GET, "/v1/membership", None).await
    }

    /// Removes a host for good. Say that it is `destroyed` only if it can never run again. For operators.
    pub async fn remove_host(&self, host: HostId, destroyed: bool) -> Result<(), Error> {
        let path = format!("/v1/hosts/{host}?destroyed={destroyed}");
        self.send(Method::DELETE, &path, None).await.map(drop)
    }

    /// Declares a host destroyed, unless it cannot be together `with` all of these. For operators.
    pub async fn declare_destroyed(&self, host: HostId, with: &[HostId]) -> Result<(), Error> {
        let with = Vec::from_iter(with.iter().map(HostId::to_string)).join(",");
        let path = format!("/v1/hosts/{host}?destroyed=true&with={with}");
        self.send(Method::DELETE, &path, None).await.map(drop)
    }

    /// Has groups give a host votes, or take them away. For operators.
    pub async fn set_stable(&self, host: HostId, stable: bool) -> Result<(), Error> {
        let method = if stable { Method::PUT } else { Method::DELETE };
        let path = format!("/v1/hosts/{host}/stable");
        self.send(method, &path, None).await.map(drop)
    }

    /// Makes a token that admits transient hosts, and perhaps `stable` ones. With no time to live it
    /// never expires. For operators.
    pub async fn create_token(
        &self,
        stable: bool,
        ttl: Option<Duration>,
    ) -> Result<NewToken, Error> {
        let ttl_ms = ttl.map_or(0, |ttl| ttl.as_millis().max(1));
        let path = format!("/v1/tokens?stable={stable}&ttl_ms={ttl_ms}");
        let call = Some(uuid::Uuid::now_v7());
        let named = Self {
            call,
            ..self.clone()
        };
        named.call(Method::POST, &path, None).await
    }

    /// For operators.
    pub async fn tokens(&self) -> Result<Vec<TokenInfo>, Error> {
        self.call(Method::GET, "/v1/tokens", None).await
    }

    /// For operators.
    pub async fn revoke_token(&self, id: u32) -> Result<(), Error> {
        let path = format!("/v1/tokens/{id:08x}");
        self.send(Method::DELETE, &path, None).await.map(drop)
    }

    /// What the daemon cannot read under its roots. For operators.
    pub async fn survey(&self) -> Result<Survey, Error> {
        self.call(Method::GET, "/v1/host/roots", None).await
    }

    /// Succeeds if the daemon has recovered its disk and is serving.
    pub async fn health(&self) -> Result<(), Error> {
        self.send(Method::GET, "/healthz", None).await.map(drop)
    }

    /// The host's metrics, in the OpenMetrics text format.
    pub async fn metrics(&self) -> Result<String, Error> {
        let page = self.send(Method::GET, "/metrics", None).await?.text().await;
        page.map_err(|error| self.endpoint.unreachable(&error))
    }

    /// Has the host refuse new coflows, or take them again. For operators.
    pub async fn set_draining(&self, draining: bool) -> Result<(), Error> {
        let method = if draining {
            Method::PUT
        } else {
            Method::DELETE
        };
        self.send(method, "/v1/host/drain", None).await.map(drop)
    }

    /// The directories of the host's `storage.dir`. For operators.
    pub async fn disks(&self) -> Result<Vec<crate::Disk>, Error> {
        self.call(Method::GET, "/v1/host/disks", None).await
    }

    /// Starts to move a disk's flows to the host's others. [`Client::disks`] says when it has been removed. With
    /// `give_up`, what cannot be read is left behind. For operators.
    pub async fn remove_disk(&self, path: &str, give_up: bool) -> Result<(), Error> {
        let path = format!("{}&give_up={give_up}", disk_url(path));
        self.send(Method::DELETE, &path, None).await.map(drop)
    }

    /// Has the host use a disk that is being removed, or has been, again. For operators.
    pub async fn add_disk(&self, path: &str) -> Result<(), Error> {
        self.send(Method::PUT, &disk_url(path), None)
            .await
            .map(drop)
    }

    /// Has the host read its configuration and host list again. For operators.
    pub async fn reload(&self) -> Result<(), Error> {
        self.send(Method::POST, "/v1/host/reload", None)
            .await
            .map(drop)
    }
}

fn disk_url(path: &str) -> String {
    let query = serde_urlencoded::to_string([("path", path)]).expect("a pair is flat");
    format!("/v1/host/disks?{query}")
}
