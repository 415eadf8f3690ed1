//! How long links stand idle while very many flows are admitted, run and released.
//!
//! Bulk stages of a lower priority give the receiver's downlink and one sender's uplink work at all
//! times, with a peer that has nothing else to do. The daemons' metrics then tell of every gap.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tagflow_api::HostId;
use tokio::time::sleep;

use super::rig::{Bench, HOSTS, Rig};
use super::small::{SENDERS, width};
use super::stage::Stage;
use super::{Figures, Options, cores};
use crate::testbed::machine;

const RECEIVER: HostId = 0;
const BYSTANDER: HostId = 5;
/// Each watched link, by its host and metric.
const LINKS: [(HostId, &str); 2] = [(RECEIVER, "downlink_gap"), (SENDERS[0], "uplink_gap")];

const LIST: (u64, u64) = (40_000, 16 << 10);
const SHUFFLE: (u64, u64) = (1_000_000, 1 << 10);

/// Six daemons on links this fast leave most of the machine idle.
const GBPS_PER_CORE: f64 = 0.25;
const BULK_TIME: Duration = Duration::from_millis(250);
const ALONE: Duration = Duration::from_secs(5);
/// Freeing goes on after a release is answered.
const AFTER_RELEASE: Duration = Duration::from_secs(2);
const LONG_MS: f64 = 2.0;

pub async fn many_flows(bench: Bench<'_>, figures: &mut Figures) -> Result<()> {
    let options = &Options {
        link_gbps: (bench.options.link_gbps).min(GBPS_PER_CORE * cores() as f64),
        ..bench.options.clone()
    };
    let bulk_bytes = (options.link_gbps * 1e9 / 8.0 * BULK_TIME.as_secs_f64()) as u64;
    let (listed, width) = (options.scaled(LIST.0), width(options.scaled(SHUFFLE.0)));
    let longest = bulk_bytes.max(width * SHUFFLE.1);
    let rig = Bench { options, ..bench }.start(HOSTS, &options.memory_root, longest, &[])?;
    let (pauses, over) = (Pauses::watch()?, Cell::new(false));
    let fill = async |pair| {
        while !over.get() {
            let stage = Stage::listed(&rig, [pair]).with_priority(-1);
            stage.run(&rig).await?;
            stage.check(&rig, 1).await?;
            stage.release(&rig).await?;
        }
        Ok(())
    };
    let measure = async {
        let mut watch = Watch {
            rig: &rig,
            pauses,
            figures,
        };
        let rest = async |time: Duration| {
            sleep(time.mul_f64(options.scale.min(1.0))).await;
            Ok(())
        };
        rest(AFTER_RELEASE).await?;
        for _ in 0..options.runs {
            watch.phase("bulk_alone", rest(ALONE)).await?;
            let each = SENDERS.iter().cycle().map(|&from| (from, RECEIVER, LIST.1));
            let list = Stage::listed(&rig, each.take(listed as usize));
            let shuffle = Stage::shuffle(&rig, &SENDERS, RECEIVER, width, SHUFFLE.1)?;
            for (name, stage) in [("list", list), ("shuffle", shuffle)] {
                watch.phase(&format!("{name}_run"), stage.run(&rig)).await?;
                stage.check(&rig, 1).await?;
                let release = async {
                    stage.release(&rig).await?;
                    rest(AFTER_RELEASE).await
                };
                watch.phase(&format!("{name}_release"), release).await?;
            }
        }
        over.set(true);
        anyhow::Ok(())
    };
    let (down, up) = (
        (BYSTANDER, RECEIVER, bulk_bytes),
        (SENDERS[0], BYSTANDER, bulk_bytes),
    );
    // While one stage is checked and the next admitted, another of the pair runs.
    tokio::try_join!(measure, fill(down), fill(down), fill(up), fill(up))?;
    rig.finish("many_flows", figures).await
}

struct Watch<'a> {
    rig: &'a Rig,
    pauses: Pauses,
    figures: &'a mut Figures,
}

impl Watch<'_> {
    async fn phase<T>(&mut self, name: &str, work: impl Future<Output = Result<T>>) -> Result<()> {
        let (before, start) = (self.pages().await?, Instant::now());
        self.pauses.take_ms();
        work.await?;
        let (took, pause) = (start.elapsed().as_secs_f64(), self.pauses.take_ms());
        let after = self.pages().await?;
        let spans = |host: HostId, metric: &str| {
            let pages = [&before, &after].map(|pages| &*pages[usize::from(host)]);
            Spans::between(pages, metric)
        };
        let mut add = |key: &str, value| self.figures.add(format!("{name}_{key}"), value);
        add("s", took);
        add("machine_pause_ms", pause);
        let holds = (0..HOSTS).map(|host| Ok(spans(host, "transport_hold")?.longest_ms));
        let holds: Vec<f64> = holds.collect::<Result<_>>()?;
        add("hold_ms", holds.into_iter().fold(0.0, f64::max));
        for (host, metric) in LINKS {
            let Spans { longest_ms, long } = spans(host, metric)?;
            add(&format!("{metric}_ms"), longest_ms);
            add(&format!("long_{metric}s"), long as f64);
        }
        Ok(())
    }

    async fn pages(&self) -> Result<Vec<String>> {
        let mut pages = Vec::new();
        for client in &self.rig.clients {
            pages.push(client.metrics().await?);
        }
        Ok(pages)
    }
}

/// What a histogram of durations gained.
struct Spans {
    /// The bound of the longest one's class.
    longest_ms: f64,
    /// How many were over [`LONG_MS`].
    long: u64,
}

impl Spans {
    fn between(pages: [&str; 2], metric: &str) -> Result<Self> {
        let prefix = format!("tagflow_{metric}_seconds_bucket{{le=\"");
        let bucket = |line: &str| {
            let (bound, count) = line.strip_prefix(&prefix)?.split_once("\"} ")?;
            Some((bound.parse::<f64>().ok()? * 1e3, count.parse::<u64>().ok()?))
        };
        let [before, after] = pages.map(|page| page.lines().filter_map(bucket));
        let gains = Vec::from_iter(before.zip(after).map(|(old, new)| (new.0, new.1 - old.1)));
        let (_, all) = *gains.last().context("the daemon has no metrics of gaps")?;
        let short = gains.iter().rfind(|gain| gain.0 <= LONG_MS);
        let longest = gains.iter().find(|gain| gain.1 == all);
        Ok(Self {
            longest_ms: longest.map_or(f64::INFINITY, |gain| gain.0),
            long: all - short.map_or(0, |gain| gain.1),
        })
    }
}

/// Finds how long the machine itself takes cores away: a thread on each, above all of the daemons'
/// where that is allowed, notes how late it wakes.
struct Pauses(Arc<(AtomicU64, AtomicBool)>);

impl Pauses {
    const NAP: Duration = Duration::from_micros(500);
    const PRIORITY: i32 = 90;

    fn watch() -> Result<Self> {
        let (shared, all) = (Arc::new(Default::default()), sched_getaffinity(None)?);
        let pauses = Self(shared);
        for core in (0..CpuSet::MAX_CPU).filter(|&core| all.is_set(core)) {
            let shared = pauses.0.clone();
            std::thread::spawn(move || {
                let ((longest_micros, over), mut here) = (&*shared, CpuSet::new());
                here.set(core);
                let _ = sched_setaffinity(None, &here);
                let _ = machine::set_priority(0, Self::PRIORITY);
                while !over.load(Relaxed) {
                    let start = Instant::now();
                    std::thread::sleep(Self::NAP);
                    let late = start.elapsed().saturating_sub(Self::NAP);
                    longest_micros.fetch_max(late.as_micros() as u64, Relaxed);
                }
            });
        }
        Ok(pauses)
    }

    /// The longest since the last call.
    fn take_ms(&self) -> f64 {
        self.0.0.swap(0, Relaxed) as f64 / 1e3
    }
}

impl Drop for Pauses {
    fn drop(&mut self) {
        self.0.1.store(true, Relaxed);
    }
}
