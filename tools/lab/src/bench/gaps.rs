//! How long links stand idle while very many flows are admitted, run and released.
//!
//! Bulk stages of a lower priority give the receiver's downlink and one sender's uplink work at all
//! times, with a peer that has nothing else to do. The daemons' metrics then tell of every gap,
//! and their logs say when the long ones were.

use std::cell::Cell;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tagflow_api::HostId;
use tokio::time::sleep;

use super::pauses::{self, Pauses};
use super::rig::{Bench, HOSTS, Rig};
use super::small::{SENDERS, width};
use super::stage::Stage;
use super::{Figures, Options, cores};
use crate::cluster;

const RECEIVER: HostId = 0;
const BYSTANDER: HostId = 5;
const LINKS: [(HostId, &str); 2] = [(RECEIVER, "downlink"), (SENDERS[0], "uplink")];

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
    let layout = cluster::Options {
        data_root: options.memory_root.clone(),
        debug_log: true,
        ..cluster::Options::new(HOSTS)
    };
    let rig = Bench { options, ..bench }.start_as(layout, None, longest, &[])?;
    let pauses = Pauses::watch().unwrap_or_else(|error| {
        let warning = format!("the machine's pauses count as the daemons' own: {error}");
        figures.warnings.extend([warning]);
        Pauses::default()
    });
    let over = Cell::new(false);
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
    // While one stage is checked and the next admitted, another runs. Two left a link with none at times.
    let keep_busy = async |pair| tokio::try_join!(fill(pair), fill(pair), fill(pair));
    tokio::try_join!(measure, keep_busy(down), keep_busy(up))?;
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
        let began = pauses::unix_micros();
        work.await?;
        let (took, phase) = (start.elapsed().as_secs_f64(), began..pauses::unix_micros());
        let after = self.pages().await?;
        let stalls = |host, part| {
            let log = std::fs::read_to_string(self.rig.cluster.log_path(host))?;
            let stalls = log.lines().filter_map(|line| stall_of(line, part));
            anyhow::Ok(Vec::from_iter(stalls.filter(|it| phase.contains(&it.end))))
        };
        let spans = |host: HostId, metric: &str| {
            let pages = [&before, &after].map(|pages| &*pages[host as usize]);
            Spans::between(pages, metric)
        };
        let mut add = |key: &str, value| self.figures.add(format!("{name}_{key}"), value);
        add("s", took);
        let pauses = self.pauses.within(&phase);
        add("machine_pause_ms", longest(pauses.iter().map(ms)));
        add("machine_paused_share", paused_ms(&pauses) / ms(&phase));
        let (mut holds, mut passes) = (Vec::new(), Vec::new());
        for host in 0..HOSTS {
            holds.push(spans(host, "transport_hold")?.longest_ms);
            passes.extend(stalls(host, "control")?.iter().map(ms));
        }
        add("hold_ms", longest(holds));
        add("control_pass_ms", longest(passes));
        for (host, link) in LINKS {
            let Spans { longest_ms, long } = spans(host, &format!("{link}_gap"))?;
            add(&format!("{link}_gap_ms"), longest_ms);
            add(&format!("long_{link}_gaps"), long as f64);
            let own = |gap| ms(&gap) - paused_ms(&self.pauses.within(&gap));
            let own = stalls(host, link)?.into_iter().map(own);
            let own = Vec::from_iter(own.filter(|&ms| ms > LONG_MS));
            add(&format!("own_long_{link}_gaps"), own.len() as f64);
            let short = longest_ms.min(LONG_MS);
            add(&format!("own_{link}_gap_ms"), longest(own).max(short));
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

/// When a line of a daemon's log says that this `part` of it stood still, in Unix microseconds.
fn stall_of(line: &str, part: &str) -> Option<Range<u64>> {
    let field = |name| line.split(' ').find_map(|word| word.strip_prefix(name));
    let began = field("began_us=")?.parse().ok()?;
    let took: u64 = field("took_us=")?.parse().ok()?;
    (field("part=")? == part).then_some(began..began + took)
}

fn ms(span: &Range<u64>) -> f64 {
    (span.end - span.start) as f64 / 1e3
}

fn paused_ms(pauses: &[Range<u64>]) -> f64 {
    pauses.iter().map(ms).fold(0.0, |sum, ms| sum + ms)
}

fn longest(times: impl IntoIterator<Item = f64>) -> f64 {
    times.into_iter().fold(0.0, f64::max)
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
