//! Four disks, each held to a quarter of the link: all alike, one slow, and one that fails.
//!
//! Clients keep coflows going into one host, and leave a tenth of them unreleased, so that a dead
//! disk has something to lose. Only the bytes of complete coflows count.

use std::cell::RefCell;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::future::try_join_all;
use tagflow_api::HostId;
use tagflow_store::faults::Switches;

use super::rig::{Bench, HOSTS, Rig};
use super::stage::Stage;
use super::{Figures, Options, cores};

const DISKS: usize = 4;
const RECEIVER: HostId = 0;
const CLIENTS: usize = 4;
const KEPT_SHARE: f64 = 0.1;
const TIME: Duration = Duration::from_secs(8);
/// A stage takes from this long of the link to thirty times as long, in this many flows.
const LEAST_STAGE_S: f64 = 0.006;
const FLOWS: [u64; 3] = [1, 3, 12];
/// The disks are memory, so their writes take cores too.
const GBPS_PER_CORE: f64 = 1.0;
const MOST_GBPS: f64 = 8.0;

#[derive(Clone, Copy, PartialEq)]
enum Odd {
    None,
    /// It has a tenth of the others' rate.
    Slow,
    /// Halfway through, all its reads and writes fail. Only the time from then on counts.
    Fails,
}

pub async fn four(bench: Bench<'_>, figures: &mut Figures) -> Result<()> {
    let most = MOST_GBPS.min(GBPS_PER_CORE * cores() as f64);
    let options = &Options {
        link_gbps: bench.options.link_gbps.min(most),
        ..bench.options.clone()
    };
    for _ in 0..options.runs {
        for (odd, name) in [
            (Odd::None, "four_disks"),
            (Odd::Slow, "one_slow_disk"),
            (Odd::Fails, "one_dead_disk"),
        ] {
            run(Bench { options, ..bench }, odd, name, figures).await?;
        }
    }
    Ok(())
}

async fn run(bench: Bench<'_>, odd: Odd, name: &str, figures: &mut Figures) -> Result<()> {
    let link = bench.options.link_gbps * 1e9 / 8.0;
    let least = bench.options.scaled((link * LEAST_STAGE_S) as u64);
    let rig = bench.start_on_disks(HOSTS, DISKS, 30 * least)?;
    let paths = rig.cluster.directories(RECEIVER);
    let disks =
        (paths.iter().map(|path| Switches::install(path))).collect::<Result<Vec<_>, _>>()?;
    let (chosen, mut rates) = (fastrand::usize(..DISKS), [link / DISKS as f64; DISKS]);
    rates[chosen] /= if odd == Odd::Slow { 10.0 } else { 1.0 };
    for (disk, rate) in disks.iter().zip(rates) {
        disk.set_rate(Some(rate as u64))?;
    }

    let (time, done) = (
        TIME.mul_f64(bench.options.scale.min(1.0)),
        RefCell::default(),
    );
    let (start, mut counted_from) = (Instant::now(), Instant::now());
    let clients = (0..CLIENTS).map(|_| keep_sending(&rig, least, start + time, &done));
    let fail = async {
        if odd == Odd::Fails {
            tokio::time::sleep(time / 2).await;
            disks[chosen].fail_writes(Some(""))?;
            disks[chosen].fail_reads(Some(""))?;
            (rates[chosen], counted_from) = (0.0, Instant::now());
        }
        Ok(())
    };
    let (kept, ()) = tokio::try_join!(try_join_all(clients), fail)?;
    let (took, done) = (counted_from.elapsed().as_secs_f64(), done.into_inner());
    for stage in kept.iter().flatten() {
        stage.check(&rig, 1).await?;
    }
    let counted = done.iter().filter(|(at, _)| *at >= counted_from);
    let bytes: u64 = counted.map(|(_, bytes)| bytes).sum();
    let could = took * rates.iter().sum::<f64>();
    figures.add(format!("{name}_share"), bytes as f64 / could);
    if odd == Odd::Fails {
        let received = rig.client(RECEIVER).host().await?.counters.bytes_received;
        let again = received.saturating_sub(done.iter().map(|(_, bytes)| bytes).sum());
        figures.add(format!("{name}_refetched_share"), again as f64 / could);
    }
    rig.cluster.check()
}

/// Notes when each stage was `done`, with its bytes. Returns those that it has kept.
async fn keep_sending(
    rig: &Rig,
    least: u64,
    until: Instant,
    done: &RefCell<Vec<(Instant, u64)>>,
) -> Result<Vec<Stage>> {
    let mut kept = Vec::new();
    while Instant::now() < until {
        let count = FLOWS[fastrand::usize(..FLOWS.len())];
        let length = || fastrand::u64(least..30 * least) / count;
        let flows = (0..count).map(|_| (fastrand::u32(1..=3), RECEIVER, length()));
        let stage = Stage::listed(rig, flows);
        stage.run(rig).await?;
        done.borrow_mut().push((Instant::now(), stage.bytes()));
        match fastrand::f64() < KEPT_SHARE {
            true => kept.push(stage),
            false => stage.release(rig).await?,
        }
    }
    Ok(kept)
}
