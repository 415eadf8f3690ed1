//! A cluster of real daemons and their fabric on one machine, with no root needed.
//!
//! A supervisor process owns everything, so a cluster outlives neither the [`Cluster`] that
//! started it nor that process, however it ends. All calls block, most for under a millisecond.

mod churn;
pub(crate) mod configure;
mod disk;
mod layout;
mod options;
pub(crate) mod process;
mod supervisor;

use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Resource, getrlimit, setrlimit};
use serde::de::DeserializeOwned;
use tagflow_api::Client;
use tagflow_fabric::model::{Faults, HostId};
use tagflow_fabric::{control, relay};

pub use disk::Disk;
use layout::Layout;
pub use options::{Options, Span};
pub use process::State;
use supervisor::{Action, Request};
pub use supervisor::{States, supervise};

pub struct Cluster {
    options: Options,
    layout: Layout,
    /// Present if the cluster ends with this value.
    supervisor: Option<Child>,
}

impl Cluster {
    /// Starts a cluster, and returns once every host listens.
    pub fn start(mut options: Options) -> Result<Self> {
        options.check()?;
        raise_file_limit();
        let drawn = || tagflow_api::new_id().simple().to_string()[24..].to_owned();
        let layout = Layout::named(options.name.get_or_insert_with(drawn))?;
        let program = (options.program.clone()).map_or_else(std::env::current_exe, Ok)?;
        let mut child = Command::new(&program)
            .args(["cluster", "supervise"])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::null())
            .spawn()
            .with_context(|| format!("cannot run {}", program.display()))?;
        if let Err(error) = await_start(&mut child, &options) {
            child.wait()?;
            return Err(error);
        }
        Ok(Self {
            options,
            layout,
            supervisor: Some(child),
        })
    }

    /// Reaches a cluster that another process started.
    pub fn open(name: &str) -> Result<Self> {
        let layout = Layout::named(name)?;
        let options = control::call(&layout.supervisor_socket(), &Request::Options);
        Ok(Self {
            options: options.with_context(|| format!("no cluster named {name:?} is running"))?,
            layout,
            supervisor: None,
        })
    }

    /// Leaves the cluster running until [`Cluster::stop`].
    pub fn detach(mut self) -> Result<()> {
        let input = self.supervisor.take().and_then(|child| child.stdin);
        Ok(input.map_or(Ok(()), |mut input| writeln!(input, "detach"))?)
    }

    /// Ends the named cluster and removes its files. Returns whether there was one.
    pub fn stop(name: &str) -> Result<bool> {
        let layout = Layout::named(name)?;
        let found = layout.dir.exists();
        // The supervisor ends without a reply, and may have ended already.
        let _ = control::call::<()>(&layout.supervisor_socket(), &Request::Stop);
        layout.wait_until_stopped();
        layout.remove_if_abandoned()?;
        Ok(found)
    }

    /// Blocks until something else stops the cluster.
    pub fn wait(&self) {
        self.layout.wait_until_stopped();
    }

    pub fn options(&self) -> &Options {
        &self.options
    }

    /// Holds each host's configuration, key, log and socket.
    pub fn dir(&self) -> &Path {
        &self.layout.dir
    }

    /// An empty directory that every host may send from, removed with the cluster.
    pub fn source_root(&self) -> PathBuf {
        self.layout.sources()
    }

    pub fn socket(&self, host: HostId) -> PathBuf {
        self.layout.socket(host)
    }

    pub fn client(&self, host: HostId) -> Client {
        Client::unix(self.socket(host))
    }

    pub fn config_path(&self, host: HostId) -> PathBuf {
        self.layout.config(host)
    }

    pub fn log_path(&self, host: HostId) -> PathBuf {
        self.layout.log(host)
    }

    pub fn directories(&self, host: HostId) -> Vec<PathBuf> {
        self.layout.directories(host, self.options().directories)
    }

    /// The host's storage directory.
    pub fn disk_path(&self, host: HostId) -> PathBuf {
        self.layout.disk(host)
    }

    pub fn disk(&self, host: HostId) -> Disk {
        Disk(self.disk_path(host))
    }

    /// Copies the host's disk aside, holding the host still meanwhile.
    pub fn snapshot_disk(&self, host: HostId) -> Result<()> {
        let running = matches!(self.act(host, Action::Look)?, State::Running { .. });
        if running {
            self.pause(host)?;
        }
        self.disk(host).snapshot()?;
        if running { self.resume(host) } else { Ok(()) }
    }

    pub fn pid(&self, host: HostId) -> Result<u32> {
        match self.act(host, Action::Look)? {
            State::Running { pid } | State::Paused { pid } => Ok(pid),
            State::Killed | State::Exited(_) => bail!("host {host} is not running"),
        }
    }

    pub fn states(&self) -> Result<States> {
        self.call(&Request::States)
    }

    /// Fails unless each of these hosts is on this machine.
    pub fn check_local(&self, hosts: &[HostId]) -> Result<()> {
        let here = self.states()?.hosts;
        match hosts.iter().find(|host| !here.contains_key(host)) {
            Some(host) => bail!(
                "there is no host {host} here, only {}",
                tagflow_daemon::ops::host_ranges(&Vec::from_iter(here.into_keys()))
            ),
            None => Ok(()),
        }
    }

    /// Fails, with the end of its log, if any process has ended unasked.
    pub fn check(&self) -> Result<()> {
        let States { fabric, hosts, .. } = self.states()?;
        if let Some(State::Exited(how)) = fabric {
            bail!("the fabric ended with {how}");
        }
        hosts.into_iter().try_for_each(|(host, state)| match state {
            State::Exited(how) => bail!("host {host} ended with {how}"),
            _ => Ok(()),
        })
    }

    /// Sends SIGKILL, and waits for the process to end.
    pub fn kill(&self, host: HostId) -> Result<()> {
        self.act(host, Action::Kill).map(drop)
    }

    /// Kills the host if it is running, starts it again, and waits until it listens.
    pub fn restart(&self, host: HostId) -> Result<()> {
        self.begin_restart(host)?;
        self.wait_until_listening(host)
    }

    /// The same without the wait.
    pub fn begin_restart(&self, host: HostId) -> Result<()> {
        self.act(host, Action::Restart).map(drop)
    }

    pub fn wait_until_listening(&self, host: HostId) -> Result<()> {
        process::wait_for(&self.socket(host), || self.act(host, Action::Look))
            .with_context(|| format!("host {host} did not start"))
    }

    /// Sends SIGSTOP, and waits until every thread has stopped.
    pub fn pause(&self, host: HostId) -> Result<()> {
        self.act(host, Action::Pause).map(drop)
    }

    pub fn resume(&self, host: HostId) -> Result<()> {
        self.act(host, Action::Resume).map(drop)
    }

    /// Replaces the faults on what this machine's hosts send.
    pub fn set_faults(&self, faults: Faults) -> Result<()> {
        Ok(control::set_faults(&self.fabric_socket()?, faults)?)
    }

    pub fn fabric_status(&self) -> Result<relay::Status> {
        control::status(&self.fabric_socket()?).context("the fabric does not answer")
    }

    pub fn fabric_counters(&self) -> Result<relay::Counters> {
        Ok(self.fabric_status()?.counters)
    }

    fn fabric_socket(&self) -> Result<PathBuf> {
        ensure!(self.options.fabric, "the cluster has no fabric");
        Ok(self.layout.fabric_socket())
    }

    fn act(&self, host: HostId, action: Action) -> Result<State> {
        self.call(&Request::Host(host, action))
    }

    fn call<R: DeserializeOwned>(&self, request: &Request) -> Result<R> {
        Ok(control::call(&self.layout.supervisor_socket(), request)?)
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if let Some(mut supervisor) = self.supervisor.take() {
            // Waiting first closes its input, which tells it to stop.
            let _ = supervisor.wait();
            let _ = self.layout.remove_if_abandoned();
        }
    }
}

fn await_start(supervisor: &mut Child, options: &Options) -> Result<()> {
    let (input, output) = (supervisor.stdin.as_mut(), supervisor.stdout.take());
    let (input, output) = input.zip(output).context("the supervisor has no pipes")?;
    writeln!(input, "{}", serde_json::to_string(options)?)?;
    let line = BufReader::new(output).lines().next();
    let line = line.context("the cluster was stopped while it started")??;
    serde_json::from_str::<Result<(), String>>(&line)?.map_err(anyhow::Error::msg)
}

/// How many ports a fabric has descriptors for, beside those of its threads and its control socket.
pub fn most_ports() -> HostId {
    const OTHER_DESCRIPTORS: HostId = 128;
    let limit = getrlimit(Resource::Nofile).maximum;
    let limit = limit.and_then(|it| it.try_into().ok());
    (limit.unwrap_or(HostId::MAX)).saturating_sub(OTHER_DESCRIPTORS)
}

/// The fabric has a socket for each host, and so has a client of them all.
pub fn raise_file_limit() {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    // At the old limit, only a large cluster fails, and says why.
    let _ = setrlimit(Resource::Nofile, limit);
}
