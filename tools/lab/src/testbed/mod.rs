//! Hosts in network namespaces, on links that the kernel enforces, that move the same flows with
//! Tagflow or with plain TCP. It needs root.
//!
//! Tagflow is driven only through `init`, `daemon` and the public API, so any release can be timed.
//! Nothing outlives this process, however it ends: namespaces have no names, children die with the
//! thread that started them, and a [`Scratch`] has a process that waits to remove it.

mod daemons;
mod group;
pub(crate) mod machine;
mod namespace;
mod network;
mod scratch;
mod source;
mod switch;
pub mod tcp;
pub(crate) mod thief;
mod wire;

use std::fmt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tagflow_api::HostId;

pub(crate) use daemons::{Daemons, Watched};
pub use namespace::check_machine;
pub(crate) use network::{Links, Network};
pub use network::{STANDARD_MTU, STANDARD_QUEUE_MS};
pub(crate) use scratch::Scratch;
pub(crate) use source::Source;
pub(crate) use switch::{Queue, Seen};
pub(crate) use wire::{Conditions, Wire};

/// A stage that takes this long has hung.
const PATIENCE: Duration = Duration::from_secs(300);

/// How to run the Tagflow that is measured.
#[derive(Clone, Debug, Serialize)]
pub struct Subject {
    /// The `tagflow` binary.
    pub program: PathBuf,
    /// Lines of TOML for every host's configuration.
    pub settings: Vec<String>,
    /// Denies the daemons a raised priority, as containers do.
    pub no_realtime: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Contender {
    /// TCP with a connection for each flow
    Cubic,
    /// TCP with a few lasting connections for each pair of hosts
    Pooled,
    Tagflow,
}

/// Where a system runs.
#[derive(Clone, Copy)]
pub(crate) struct Site<'a> {
    pub network: &'a Network,
    /// It runs on this many of the network's hosts, from the first.
    pub hosts: HostId,
    /// The rate that Tagflow is told its links have.
    pub told_gbps: f64,
    pub source: &'a Source,
    pub data_root: &'a Path,
    /// The most that each host's disk writes.
    pub disk_bytes_per_s: Option<u64>,
}

impl Contender {
    /// Call it from the main thread: hosts die with the thread that started them.
    pub(crate) fn start(self, subject: &Subject, site: Site) -> Result<Box<dyn System>> {
        Ok(match self {
            Self::Cubic => Box::new(tcp::Hosts::saving(site, tcp::Design::ByFlow)?),
            Self::Pooled => {
                let gbps = site.told_gbps;
                Box::new(tcp::Hosts::saving(site, tcp::Design::Pooled { gbps })?)
            }
            Self::Tagflow => Box::new(daemons::Daemons::start(subject, site)?),
        })
    }
}

impl fmt::Display for Contender {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(match self {
            Self::Cubic => "cubic",
            Self::Pooled => "pooled",
            Self::Tagflow => "tagflow",
        })
    }
}

/// A run of the source's bytes, to be moved between two hosts.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Flow {
    pub from: HostId,
    pub to: HostId,
    pub offset: u64,
    pub length: u64,
}

#[derive(Clone, Debug)]
pub(crate) struct Stage {
    /// After the run's start.
    pub arrival: Duration,
    /// At least one.
    pub flows: Vec<Flow>,
}

impl Stage {
    pub fn at_once(flows: Vec<Flow>) -> Self {
        Self {
            arrival: Duration::ZERO,
            flows,
        }
    }

    pub fn has(&self, host: HostId) -> bool {
        (self.flows.iter()).any(|flow| [flow.from, flow.to].contains(&host))
    }

    pub fn bytes(&self) -> u64 {
        self.flows.iter().map(|flow| flow.length).sum()
    }
}

/// Something that moves stages between the hosts and saves them.
pub(crate) trait System: Sync {
    /// Each stage's time, from when it was due until its last byte was known to be synced.
    fn run(&self, stages: &[Stage], start: SystemTime) -> Result<Vec<Duration>>;

    /// Reads back all that was moved since the last check, and fails on any wrong or missing byte.
    fn check(&self) -> Result<()>;

    /// A count that rises as `host` saves bytes.
    fn saved_bytes(&self, host: HostId) -> Result<u64>;

    /// The process of each host.
    fn pids(&self) -> &[u32];
}

pub(crate) fn sleep_until(time: SystemTime) {
    std::thread::sleep(time.duration_since(SystemTime::now()).unwrap_or_default());
}

/// Runs `work` on every item at once, each on a thread of its own.
fn in_parallel<T: Send, R: Send>(
    items: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    std::thread::scope(|scope| {
        let work = &work;
        let spawn = |item| scope.spawn(move || work(item));
        let threads: Vec<_> = items.into_iter().map(spawn).collect();
        threads.into_iter().map(join).collect()
    })
}

pub(crate) fn join<T>(thread: std::thread::ScopedJoinHandle<'_, T>) -> T {
    thread.join().expect("a panic has been shown")
}
