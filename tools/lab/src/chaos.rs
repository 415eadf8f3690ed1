//! Applies a seeded plan of faults to the real processes of a [`Cluster`].
//!
//! The load and the history belong to the caller, which checks the promises once all has ended.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use tagflow_api::HostInfo;
use tagflow_fabric::model::{Cut, Faults, HostId};
use tagflow_measure::history::{Budget, Disk, Event, Fault, FaultKind, Plan};

use crate::cluster::{Cluster, Options};

const FAULTS_PER_SECOND: f64 = 2.0;
const FEWEST_FAULTS: usize = 12;
const LONGEST_FAULT_MS: u64 = 8_000;
const CLOCK_OFFSET_MS: i64 = 60_000;
const FLIPS_PER_FILE: usize = 3;

/// Most seeds outwait every fault, so that every stage must complete. One in four gives hosts up
/// sooner than the longest fault, so that verdicts of failure race with the hosts' return.
const PATIENT_TIMEOUT_MS: u64 = 60_000;
const HASTY_TIMEOUT_MS: u64 = 4_000;

/// How long hosts get to forget coflows that have all been released.
const TIDY_TIMEOUT: Duration = Duration::from_secs(90);

pub struct Chaos {
    seed: u64,
    plan: Plan,
}

impl Chaos {
    /// Faults that begin within `duration_ms`.
    pub fn draw(seed: u64, hosts: u32, duration_ms: u64) -> Self {
        let mut kinds = FaultKind::ALL.to_vec();
        // All of a replay's flows are cut from one file, so a change would spoil every stage.
        // The clients of `replay::mischief` change files of their own instead.
        kinds.retain(|&kind| kind != FaultKind::ChangeSource);
        let budget = Budget {
            hosts,
            duration_ms,
            faults: FEWEST_FAULTS.max((duration_ms as f64 / 1e3 * FAULTS_PER_SECOND) as usize),
            longest_ms: LONGEST_FAULT_MS.min(duration_ms.max(1_000)),
            clock_offset_ms: CLOCK_OFFSET_MS,
            forgetful_hosts: 1,
            kinds,
        };
        let plan = Plan::draw(seed, &budget);
        Self { seed, plan }
    }

    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    /// Readies a cluster that has not started yet.
    pub fn prepare(&self, options: &mut Options) -> Result<()> {
        let whole = options.fabric && options.span.is_none();
        ensure!(whole, "seeded faults need the fabric, and one machine");
        options.host_faults = true;
        options.seed = self.seed;
        let timeout = format!("limits.host_timeout_ms = {}", self.host_timeout_ms());
        options.settings.push(timeout);
        Ok(())
    }

    /// For the history: a host that was out of reach for less than this must not be blamed.
    /// The margin is for the time that a restart takes.
    pub fn patience_ms(&self) -> f64 {
        self.host_timeout_ms() as f64 * 0.75
    }

    fn host_timeout_ms(&self) -> u64 {
        match self.seed % 4 {
            0 => HASTY_TIMEOUT_MS,
            _ => PATIENT_TIMEOUT_MS,
        }
    }
}

/// Follows `plan` from `start`, and returns when every fault is mended. Steps for hosts on other
/// machines are only recorded. `record` also gets how late the step is.
pub fn inject(
    cluster: &Cluster,
    plan: &Plan,
    start: Instant,
    record: impl Fn(Fault, Duration),
) -> Result<()> {
    let mut rng = Rng::with_seed(cluster.options().seed);
    for step in &plan.steps {
        let due = start + Duration::from_millis(step.at_ms);
        std::thread::sleep(due.saturating_duration_since(Instant::now()));
        // A restart would hide a crash of the daemon's own.
        cluster.check()?;
        // A fault is on record before anyone can feel it.
        record(step.fault.clone(), due.elapsed());
        apply(cluster, &step.fault, &mut rng).with_context(|| format!("{step:?}"))?;
    }
    Ok(())
}

fn apply(cluster: &Cluster, fault: &Fault, rng: &mut Rng) -> Result<()> {
    let local = cluster.options().local_hosts();
    let network = || anyhow::Ok(cluster.fabric_status()?.faults);
    match *fault {
        Fault::Crash(host) | Fault::Restart(host, _) if !local.contains(&host) => Ok(()),
        Fault::Crash(host) => cluster.kill(host),
        Fault::Restart(host, state) => {
            let disk = cluster.disk(host);
            match state {
                Disk::Intact => {}
                Disk::Old => disk.restore()?,
                Disk::Empty => disk.erase()?,
                Disk::Corrupt => disk.corrupt(rng, FLIPS_PER_FILE)?,
            }
            if !disk.has_journal()? {
                disk.switches()?.spare_next_sync()?;
            }
            cluster.begin_restart(host)
        }
        Fault::Snapshot(host) => cluster.snapshot_disk(host),
        Fault::Pause(host) => cluster.pause(host),
        Fault::Resume(host) => cluster.resume(host),
        // A daemon whose only disk takes no first journal rightly refuses to start, and nothing here starts it again.
        Fault::FailSync(host) if !cluster.disk(host).has_journal()? => Ok(()),
        Fault::FailSync(host) => Ok(cluster.disk(host).switches()?.fail_next_sync()?),
        Fault::FillDisk(host) => Ok(cluster.disk(host).switches()?.set_full(true)?),
        Fault::FreeDisk(host) => Ok(cluster.disk(host).switches()?.set_full(false)?),
        Fault::Clock { host, offset_ms } => {
            Ok(cluster.disk(host).switches()?.set_clock_offset(offset_ms)?)
        }
        Fault::Network {
            loss,
            duplicate,
            reorder,
        } => cluster.set_faults(Faults {
            loss,
            duplicate,
            reorder,
            corrupt: loss / 4.0,
            ..network()?
        }),
        Fault::Partition { ref side, one_way } => cluster.set_faults(Faults {
            cuts: Cut::around(side, cluster.options().hosts, one_way),
            ..network()?
        }),
        Fault::Reconnect => cluster.set_faults(Faults {
            cuts: Vec::new(),
            ..network()?
        }),
        Fault::ChangeSource(_) => anyhow::bail!("a real run's plan does not change sources"),
    }
}

/// What hosts go on holding although every coflow has been released. `meanwhile` runs while any does.
pub async fn leftovers(cluster: &Cluster, meanwhile: impl AsyncFn()) -> Result<Vec<Event>> {
    for host in cluster.options().local_hosts() {
        free_kept_bytes(cluster, host)?;
    }
    let start = Instant::now();
    let mut events = Vec::new();
    for host in cluster.options().local_hosts() {
        let client = cluster.client(host).with_patience(TIDY_TIMEOUT);
        while let Some(what) = held(&client.host().await?) {
            if start.elapsed() > TIDY_TIMEOUT {
                events.push(Event::Leftover { host, what });
                break;
            }
            meanwhile().await;
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
    Ok(events)
}

/// A start with a damaged journal keeps what it cannot account for. This frees that, as an operator would.
fn free_kept_bytes(cluster: &Cluster, host: HostId) -> Result<()> {
    let marks = cluster.disk(host).kept_after_corruption()?;
    if !marks.is_empty() {
        cluster.kill(host)?;
        marks.iter().try_for_each(std::fs::remove_file)?;
        cluster.restart(host)?;
    }
    Ok(())
}

fn held(info: &HostInfo) -> Option<String> {
    let (coflows, bytes) = (info.live_coflows, info.stored_bytes);
    (coflows + bytes > 0).then(|| format!("{coflows} coflows and {bytes} bytes"))
}
