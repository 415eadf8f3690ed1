//! Hosts that join a running cluster with a token, and hosts that leave it.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tagflow_api::Client;
use tagflow_fabric::model::HostId;

use super::supervisor::Request;
use super::{Cluster, State, process};

const TOKEN_LIFE: Duration = Duration::from_secs(3_600);
const POLL: Duration = Duration::from_millis(10);

impl Cluster {
    /// Starts so many new machines at once. Returns their numbers, in order, once each serves.
    pub async fn join(&self, count: usize, transient: bool) -> Result<Vec<HostId>> {
        ensure!(
            self.options.span.is_none(),
            "hosts cannot join a cluster that spans several machines"
        );
        let client = self.serving_client(&[]).await?;
        let token = client.create_token(!transient, Some(TOKEN_LIFE)).await?;
        let request = Request::Spawn {
            count,
            transient,
            token: token.token,
        };
        let mut numbers = Vec::new();
        for serial in self.call::<Vec<u32>>(&request)? {
            let socket = self.layout.newcomer(serial).join("api.sock");
            let state = || self.call(&Request::LookAtNewcomer(serial));
            process::wait_for(&socket, state).context("a new host did not start")?;
            let host = loop {
                match Client::unix(&socket).host().await? {
                    info if info.epoch > 0 => break info.host,
                    _ => tokio::time::sleep(POLL).await,
                }
            };
            self.call::<()>(&Request::Name(serial, host))?;
            numbers.push(host);
        }
        client
            .revoke_token(u32::from_str_radix(&token.info.id, 16)?)
            .await?;
        numbers.sort_unstable();
        Ok(numbers)
    }

    /// Removes the hosts from the cluster, with any flows that they hold. Each is stopped, and its
    /// files are deleted, once no group needs its vote.
    pub async fn leave(&self, hosts: &[HostId]) -> Result<()> {
        let client = self.serving_client(hosts).await?;
        let removals = hosts.iter().map(|&host| client.remove_host(host, false));
        futures_util::future::try_join_all(removals).await?;
        loop {
            let members = client.membership().await?.hosts;
            if !(members.iter()).any(|it| it.groups > 0 && hosts.contains(&it.host)) {
                return self.call(&Request::Forget(hosts.to_vec()));
            }
            tokio::time::sleep(10 * POLL).await;
        }
    }

    /// A client of a host that is in the cluster, and not among `others`.
    async fn serving_client(&self, others: &[HostId]) -> Result<Client> {
        for (host, state) in self.states()?.hosts {
            if matches!(state, State::Running { .. })
                && !others.contains(&host)
                && self.client(host).health().await.is_ok()
            {
                return Ok(self.client(host));
            }
        }
        anyhow::bail!("no other host of the cluster is running")
    }
}
