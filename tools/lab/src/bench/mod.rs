//! Measures real daemons through the public API, with no fabric in the path and every byte
//! checked. The disk's own rates and a plain TLS copy are measured in the same run.

mod baseline;
mod bulk;
mod cold;
mod disk;
mod disks;
mod figures;
mod fleet;
mod gaps;
mod live;
mod pauses;
mod rig;
mod small;
mod stage;

use std::path::PathBuf;

use anyhow::{Context, Result};

pub use figures::Figures;

const JUMBO_MTU: u32 = 9000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// One host to another, with storage in memory
    Memory,
    /// The same in both directions at once
    Duplex,
    /// 32 senders into one receiver, with storage in memory
    Incast,
    /// One host to another's disk and back out, beside the disk's own rates and a TLS copy
    Durable,
    /// One host's disk to another's memory, with no source byte in the page cache
    ColdSource,
    /// Four disks that each take a quarter of the link, of which one is then slow, or fails
    Disks,
    /// 40,000 flows of 64 KiB into one receiver, beside a TLS copy
    SmallFlows,
    /// The longest that a link stands idle beside a list of 40,000 flows and a shuffle of a million
    ManyFlows,
    /// A 2-flow stage of 1 MiB, alone and beside a giant
    SmallStage,
    /// The restart of a killed host that holds 100,000 flows
    Recovery,
    /// 50,000 unreleased coflows, all on one host and then spread over 32
    LiveIds,
    /// A daemon's memory and wake-ups when its work is done
    Idle,
    /// One host to another's disk with small socket buffers, without GSO, and without O_DIRECT
    Limited,
    /// The time and datagrams of a fleet's start, joins, leaves, restarts, lapses and power cut
    FleetCosts,
    /// Stages in a fleet with dead hosts, while a tenth vanish, and while 100 a minute join and leave
    FleetLife,
}

#[derive(Clone, Debug)]
pub struct Options {
    pub scenarios: Vec<Scenario>,
    /// Scenarios that measure a rate of bytes run at each. The others run at the first.
    pub mtus: Vec<u32>,
    /// Each figure is the median of this many runs. `Idle`, `LiveIds` and the fleets run once.
    pub runs: usize,
    /// Multiplies the number of bytes, flows or stages in every scenario.
    pub scale: f64,
    /// The size of the fleet scenarios, and for how long hosts join and leave.
    pub fleet_hosts: tagflow_api::HostId,
    pub fleet_time: std::time::Duration,
    pub link_gbps: f64,
    pub disk_root: PathBuf,
    pub memory_root: PathBuf,
    /// Lines of TOML for every host's configuration.
    pub settings: Vec<String>,
    /// The `tagflow` binary to measure. `None` is the running program.
    pub program: Option<PathBuf>,
}

impl Options {
    fn scaled(&self, count: u64) -> u64 {
        ((count as f64 * self.scale) as u64).max(1)
    }
}

/// Runs the scenarios in turn, and shows `progress` the figures of each as it ends.
pub fn run(options: &Options, mut progress: impl FnMut(&Figures)) -> Result<Figures> {
    use Scenario::*;
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(stage::READ_STREAMS)
        .enable_all()
        .build()?;
    let mut all = Figures::default();
    for (position, &mtu) in options.mtus.iter().enumerate() {
        for &scenario in &options.scenarios {
            if position > 0 && !matches!(scenario, Memory | Duplex | Incast | Durable) {
                continue;
            }
            let mut figures = Figures::default();
            let bench = rig::Bench { options, mtu };
            let measured = runtime.block_on(async {
                match scenario {
                    Memory => bulk::memory(bench, &mut figures).await,
                    Duplex => bulk::duplex(bench, &mut figures).await,
                    Incast => bulk::incast(bench, &mut figures).await,
                    Durable => bulk::durable(bench, &mut figures).await,
                    ColdSource => cold::source(bench, &mut figures).await,
                    Disks => disks::four(bench, &mut figures).await,
                    Limited => bulk::limited(bench, &mut figures).await,
                    SmallFlows => small::flows(bench, &mut figures).await,
                    ManyFlows => gaps::many_flows(bench, &mut figures).await,
                    SmallStage => small::stage(bench, &mut figures).await,
                    Recovery => small::recovery(bench, &mut figures).await,
                    LiveIds => live::ids(bench, &mut figures).await,
                    FleetCosts => fleet::costs(bench, &mut figures).await,
                    FleetLife => fleet::life(bench, &mut figures).await,
                    Idle => small::idle(bench, &mut figures).await,
                }
            });
            measured.with_context(|| format!("scenario {scenario:?} at MTU {mtu}"))?;
            if mtu != JUMBO_MTU && options.mtus.len() > 1 {
                figures.suffix(&format!("_mtu{mtu}"));
            }
            progress(&figures);
            all.merge(figures);
        }
    }
    Ok(all)
}

fn cores() -> u64 {
    std::thread::available_parallelism().map_or(1, |cores| cores.get() as u64)
}

fn gbps(bytes: u64, took: std::time::Duration) -> f64 {
    bytes as f64 * 8e-9 / took.as_secs_f64()
}

/// Runs `work` on `count` threads, and returns how long the slowest took.
fn time_threads(
    count: usize,
    work: impl Fn(usize) -> Result<()> + Sync,
) -> Result<std::time::Duration> {
    let start = std::time::Instant::now();
    let work = &work;
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..count)
            .map(|number| scope.spawn(move || work(number)))
            .collect();
        threads
            .into_iter()
            .try_for_each(|thread| thread.join().expect("a panic has been shown"))
    })?;
    Ok(start.elapsed())
}
