//! Plain kernel TCP on a testbed, with a connection for each flow under way, or with [pooled] ones.
//!
//! It has every advantage: no encryption, checksum or admission, a plan known in advance,
//! connections that are already open, `sendfile`, and one file to append to for each connection.

mod disk;
mod host;
mod log;
mod pooled;

use std::fs::File;
use std::net::TcpStream;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tagflow_api::HostId;
use tagflow_fabric::control;

pub use host::serve;

use super::group::Group;
use super::{Flow, Scratch, Site, Stage, System, in_parallel};
use crate::cluster::process::Process;

/// Hosts that save and hosts that discard can share a network.
const SAVING_PORT: u16 = 7_500;
const DISCARDING_PORT: u16 = 7_501;

/// How flows get their connections.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Design {
    ByFlow,
    Pooled { gbps: f64 },
}

#[derive(Serialize, Deserialize)]
struct Setup {
    design: Design,
    host: HostId,
    hosts: HostId,
    port: u16,
    socket: PathBuf,
    source: PathBuf,
    seed: u64,
    /// Without a directory, what arrives is discarded.
    data: Option<PathBuf>,
    disk_bytes_per_s: Option<u64>,
}

#[derive(Serialize, Deserialize)]
enum Request {
    /// Opens connections to every peer.
    Connect,
    /// Sends each flow at its time, and answers with how long after that time each was synced.
    Send(Vec<(SystemTime, Flow)>),
    /// Answers with the number of bytes saved since the last check, if they are all right.
    Check,
}

pub(crate) struct Hosts {
    group: Group,
    setups: Vec<Setup>,
    unchecked_bytes: AtomicU64,
    _files: (Scratch, Option<Scratch>),
}

impl Hosts {
    pub fn saving(site: Site, design: Design) -> Result<Self> {
        Self::start(site, design, Some(Scratch::under(site.data_root)?))
    }

    /// Hosts that only load the network.
    pub fn discarding(site: Site) -> Result<Self> {
        Self::start(site, Design::ByFlow, None)
    }

    fn start(site: Site, design: Design, data: Option<Scratch>) -> Result<Self> {
        let (network, hosts, source) = (site.network, site.hosts, site.source);
        let homes = Scratch::short()?;
        let (mut setups, mut processes) = (Vec::new(), Vec::new());
        for host in 0..hosts {
            let setup = Setup {
                design,
                host,
                hosts,
                port: data.as_ref().map_or(DISCARDING_PORT, |_| SAVING_PORT),
                socket: homes.path().join(format!("{host}.sock")),
                source: source.path(),
                seed: source.pool.seed,
                data: data.as_ref().map(|data| data.path().join(host.to_string())),
                disk_bytes_per_s: site.disk_bytes_per_s,
            };
            // Unlike the program's path, this still works after a new build has replaced it.
            let mut command = network.host(host).command("/proc/self/exe");
            command.arg("tcp-host").arg(serde_json::to_string(&setup)?);
            let log = setup.socket.with_extension("log");
            processes.push((Process::new(command, log), setup.socket.clone()));
            setups.push(setup);
        }
        let hosts = Self {
            group: Group::start(processes)?,
            setups,
            unchecked_bytes: AtomicU64::new(0),
            _files: (homes, data),
        };
        hosts.call_all::<()>(|_| Request::Connect)?;
        Ok(hosts)
    }

    fn call_all<R: DeserializeOwned + Send>(
        &self,
        request: impl Fn(HostId) -> Request + Sync,
    ) -> Result<Vec<R>> {
        let call = |setup: &Setup| Ok(control::call(&setup.socket, &request(setup.host))?);
        self.group.explain(in_parallel(&self.setups, call))
    }
}

impl System for Hosts {
    fn run(&self, stages: &[Stage], start: SystemTime) -> Result<Vec<Duration>> {
        let sent_by = |host: HostId| {
            let all = stages.iter().enumerate();
            let all = all.flat_map(|(number, stage)| stage.flows.iter().map(move |f| (number, *f)));
            all.filter(move |(_, flow)| flow.from == host)
        };
        let due = |(number, flow): (usize, Flow)| (start + stages[number].arrival, flow);
        let answers: Vec<Vec<Duration>> =
            self.call_all(|host| Request::Send(sent_by(host).map(due).collect()))?;
        let mut times = vec![Duration::ZERO; stages.len()];
        for (host, answer) in (0..).zip(answers) {
            for ((number, _), took) in sent_by(host).zip(answer) {
                times[number] = times[number].max(took);
            }
        }
        let bytes = stages.iter().map(Stage::bytes).sum();
        self.unchecked_bytes.fetch_add(bytes, Ordering::Relaxed);
        Ok(times)
    }

    fn check(&self) -> Result<()> {
        let found: u64 = self.call_all::<u64>(|_| Request::Check)?.iter().sum();
        let sent = self.unchecked_bytes.swap(0, Ordering::Relaxed);
        ensure!(found == sent, "TCP saved {found} of {sent} bytes");
        Ok(())
    }

    fn saved_bytes(&self, host: HostId) -> Result<u64> {
        let Some(dir) = &self.setups[host as usize].data else {
            return Ok(0);
        };
        dir.read_dir()?.map(|log| Ok(log?.metadata()?.len())).sum()
    }

    fn pids(&self) -> &[u32] {
        self.group.pids()
    }
}

fn send_file(stream: &TcpStream, source: &File, mut offset: u64, length: u64) -> Result<()> {
    let end = offset + length;
    while offset < end {
        let left = (end - offset) as usize;
        let sent = rustix::fs::sendfile(stream, source, Some(&mut offset), left)?;
        ensure!(sent > 0, "the source is too short");
    }
    Ok(())
}
