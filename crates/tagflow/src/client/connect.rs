//! Which daemon a command talks to, and as whom.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use tagflow_api::{Client, DEFAULT_SOCKET, Endpoint, HostId};
use tagflow_lab::cluster::{Cluster, State};
use tokio::time::timeout;

/// Long enough for a daemon to be restarted under a waiting command.
const PATIENCE: Duration = Duration::from_secs(60);
const FIRST_ANSWER: Duration = Duration::from_secs(20);
/// Any call but a wait takes milliseconds, unless hosts are down.
pub const SLOW_ANSWER: Duration = Duration::from_secs(2);
pub const STALLED: &str =
    "no answer yet: this daemon, or too many of the coflow's keepers, are down";

#[derive(clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct Connect {
    /// The daemon's socket, or http(s)://HOST:PORT [default: /run/tagflow/api.sock, or else the local cluster]
    #[arg(long, global = true, env = "TAGFLOW_SOCKET", value_name = "PATH")]
    socket: Option<Endpoint>,
    /// Talk to this host of the local cluster
    #[arg(long, global = true, value_name = "N")]
    host: Option<HostId>,
    /// The local cluster's name
    #[arg(long, global = true, env = "TAGFLOW_CLUSTER", value_name = "NAME")]
    cluster: Option<String>,
    /// The application's secret
    #[arg(long, global = true, env = "TAGFLOW_KEY", hide_env_values = true)]
    key: Option<String>,
    /// A tenant's token, which TCP needs
    #[arg(long, global = true, env = "TAGFLOW_TOKEN", hide_env_values = true)]
    token: Option<String>,
}

/// A daemon that has answered.
pub struct Session {
    pub client: Client,
    cluster: Option<Cluster>,
    connect: Connect,
}

impl Connect {
    /// Runs `work` with a client of the chosen daemon.
    pub fn run(self, work: impl AsyncFnOnce(Session) -> Result<()>) -> Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        runtime.block_on(async { work(self.open().await?).await })
    }

    async fn open(self) -> Result<Session> {
        let name = self.cluster.as_deref().unwrap_or("local");
        let installed = self.cluster.is_none() && Path::new(DEFAULT_SOCKET).exists();
        let endpoint = match (self.host, &self.socket) {
            (None, Some(socket)) => socket.clone(),
            (None, None) if installed => Endpoint::Unix(DEFAULT_SOCKET.into()),
            _ => {
                let cluster = Cluster::open(name).ok().with_context(|| {
                    format!(
                        "no local cluster named {name:?} is running: start one with \
                         `tagflow cluster start`, or name a daemon with --socket"
                    )
                })?;
                Endpoint::Unix(cluster.socket(self.pick(&cluster)?))
            }
        };
        let cluster = Cluster::open(name).ok().filter(
            |cluster| matches!(&endpoint, Endpoint::Unix(path) if path.starts_with(cluster.dir())),
        );
        // A wrong address should fail at once. Only a daemon that has answered is waited for.
        let client = self.client(endpoint);
        let health = timeout(FIRST_ANSWER, client.health()).await.ok();
        match health.with_context(|| {
            format!(
                "the daemon at {} does not answer: is it paused?",
                client.endpoint()
            )
        })? {
            Ok(()) | Err(tagflow_api::Error::Refused(_)) => {}
            Err(error) => return Err(error.into()),
        }
        Ok(Session {
            client: client.with_patience(PATIENCE),
            cluster,
            connect: self,
        })
    }

    /// The host that was asked for, or else the first that is running.
    fn pick(&self, cluster: &Cluster) -> Result<HostId> {
        let Some(host) = self.host else {
            let states = cluster.states()?.hosts.into_iter();
            let mut running = states.filter(|(_, state)| matches!(state, State::Running { .. }));
            return Ok(running
                .next()
                .context("no host of the local cluster is running")?
                .0);
        };
        cluster.check_local(&[host])?;
        Ok(host)
    }

    fn client(&self, endpoint: Endpoint) -> Client {
        let mut client = Client::new(endpoint);
        if let Some(key) = &self.key {
            client = client.with_key(key);
        }
        if let Some(token) = &self.token {
            client = client.with_token(token);
        }
        client
    }
}

impl Session {
    /// A client of the same daemon as `like`, with connections of its own and no patience.
    pub fn twin(&self, like: &Client) -> Client {
        self.connect.client(like.endpoint().clone())
    }

    /// A client of another host, if that is in the same local cluster.
    pub fn neighbour(&self, host: HostId) -> Option<Client> {
        let cluster = self.cluster.as_ref()?;
        let client = self.connect.client(Endpoint::Unix(cluster.socket(host)));
        cluster
            .options()
            .local_hosts()
            .contains(&host)
            .then(|| client.with_patience(PATIENCE))
    }
}

/// Awaits `call`, and runs `warn` once if that takes longer than `usual`.
pub async fn watched<T>(call: impl Future<Output = T>, usual: Duration, warn: impl FnOnce()) -> T {
    let mut call = std::pin::pin!(call);
    if let Ok(answer) = timeout(usual, &mut call).await {
        return answer;
    }
    warn();
    call.await
}

/// Awaits a call that should be quick, and says why it may not be.
pub async fn prompt<T>(call: impl Future<Output = T>) -> T {
    watched(call, SLOW_ANSWER, || eprintln!("{STALLED}")).await
}
