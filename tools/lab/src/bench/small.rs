//! Scenarios in which the work for each flow or stage counts, not the bytes.

use std::cell::Cell;
use std::time::{Duration, Instant};

use anyhow::Result;
use tagflow_api::HostId;
use tokio::time::sleep;

use super::figures::quantile;
use super::rig::{Bench, HOSTS, LONGEST_FLOW, Rig};
use super::stage::{READ_STREAMS, Stage};
use super::{Figures, baseline, gbps};

/// As many as the baseline has connections.
pub const SENDERS: [HostId; 4] = [1, 2, 3, 4];

const SMALL_FLOWS: u64 = 40_000;
const SMALL_FLOW_BYTES: u64 = 64 << 10;
/// The baseline is slow and steady, so it copies only one flow in this many.
const BASELINE_SAMPLE: usize = 5;

const STAGES: u64 = 300;
/// On a slow machine few stages fit beside each giant, and the scenario makes do with fewer.
const MOST_GIANTS: usize = 6;
const STAGE_FLOW_BYTES: u64 = 512 << 10;
/// The gap between small stages, so that each finds the hosts asleep or the giant at full rate.
const STAGE_GAP: Duration = Duration::from_millis(5);

const SAVED_FLOWS: u64 = 100_000;
const SAVED_FLOW_BYTES: u64 = 16 << 10;

/// Long enough for spare threads and buffers to go.
const CALM: Duration = Duration::from_secs(5);
const IDLE_WATCH: Duration = Duration::from_secs(3);

fn milliseconds(took: Duration) -> f64 {
    took.as_secs_f64() * 1e3
}

/// The width of a square shuffle with at least this many flows.
pub fn width(flows: u64) -> u64 {
    (flows as f64).sqrt().ceil() as u64
}

/// Runs the same flows as a shuffle of indexed files, and as a manifest that lists each.
pub async fn flows(bench: Bench<'_>, figures: &mut Figures) -> Result<()> {
    let width = width(bench.options.scaled(SMALL_FLOWS));
    let rig = bench.start(
        HOSTS,
        &bench.options.disk_root,
        width * SMALL_FLOW_BYTES,
        &[],
    )?;
    for _ in 0..bench.options.runs {
        let shuffle = Stage::shuffle(&rig, &SENDERS, 0, width, SMALL_FLOW_BYTES)?;
        let each = SENDERS
            .iter()
            .cycle()
            .map(|&from| (from, 0, SMALL_FLOW_BYTES));
        let listed = Stage::listed(&rig, each.take(shuffle.parts.len()));
        let sample: Vec<_> = shuffle
            .parts
            .iter()
            .copied()
            .step_by(BASELINE_SAMPLE)
            .collect();
        for (name, stage) in [("small_flows", shuffle), ("listed_flows", listed)] {
            let timing = stage.run(&rig).await?;
            let rate = stage.parts.len() as f64 / timing.complete.as_secs_f64();
            figures.add(format!("{name}_per_s"), rate);
            figures.add(format!("{name}_admit_ms"), milliseconds(timing.admitted));
            let read = stage.check(&rig, READ_STREAMS).await?;
            figures.add(format!("{name}_read_gbps"), gbps(stage.bytes(), read));
            stage.release(&rig).await?;
            rig.settle().await?;
        }
        let took = baseline::copy(&rig, &sample)?.took;
        figures.add(
            "baseline_flows_per_s",
            sample.len() as f64 / took.as_secs_f64(),
        );
    }
    rig.finish("small_flows", figures).await
}

pub async fn stage(bench: Bench<'_>, figures: &mut Figures) -> Result<()> {
    let root = &bench.options.disk_root;
    let (giant_bytes, count) = (
        bench.bulk_bytes(root)? / 2,
        bench.options.scaled(STAGES) as usize,
    );
    let longest = giant_bytes.clamp(STAGE_FLOW_BYTES, LONGEST_FLOW);
    let rig = bench.start(HOSTS, root, longest, &[])?;
    for _ in 0..bench.options.runs {
        let mut alone = Vec::new();
        while alone.len() < count {
            alone.push(small_stage(&rig).await?);
        }
        let mut beside = Vec::new();
        for _ in 0..MOST_GIANTS {
            if beside.len() >= count {
                break;
            }
            let giant = Stage::bulk(&rig, &[(1, 0), (2, 0)], giant_bytes);
            let running = Cell::new(true);
            let run_giant = async { giant.run(&rig).await.map(|_| running.set(false)) };
            let run_small = async {
                while running.get() {
                    beside.push(small_stage(&rig).await?);
                }
                Ok(())
            };
            tokio::try_join!(run_giant, run_small)?;
            giant.check(&rig, READ_STREAMS).await?;
            giant.release(&rig).await?;
            rig.settle().await?;
        }
        figures.add("beside_giant_stages", beside.len() as f64);
        for (name, times) in [("small_stage", alone), ("beside_giant", beside)] {
            figures.add(format!("{name}_p50_ms"), quantile(&times, 0.5));
            figures.add(format!("{name}_p99_ms"), quantile(&times, 0.99));
        }
    }
    rig.finish("small_stage", figures).await
}

/// Milliseconds from submission to verdict.
pub async fn small_stage(rig: &Rig) -> Result<f64> {
    sleep(STAGE_GAP).await;
    let stage = Stage::listed(rig, [1, 2].map(|from| (from, 0, STAGE_FLOW_BYTES)));
    let took = stage.run(rig).await?.complete;
    stage.check(rig, 1).await?;
    stage.release(rig).await?;
    Ok(milliseconds(took))
}

/// The time runs from the order to kill until a saved flow has been read from the new process.
pub async fn recovery(bench: Bench<'_>, figures: &mut Figures) -> Result<()> {
    let width = width(bench.options.scaled(SAVED_FLOWS));
    let rig = bench.start(
        HOSTS,
        &bench.options.disk_root,
        width * SAVED_FLOW_BYTES,
        &[],
    )?;
    for _ in 0..bench.options.runs {
        let stage = Stage::shuffle(&rig, &SENDERS, 0, width, SAVED_FLOW_BYTES)?;
        stage.run(&rig).await?;
        let start = Instant::now();
        rig.cluster.restart(0)?;
        let client = rig
            .cluster
            .client(0)
            .without_checksums()
            .with_patience(Duration::from_secs(60));
        stage
            .check_flow(&rig, client, stage.parts.len() - 1)
            .await?;
        figures.add("recovery_ms", milliseconds(start.elapsed()));
        stage.check(&rig, READ_STREAMS).await?;
        let refetched = rig.client(0).host().await?.counters.bytes_received;
        figures.add("recovery_refetched_bytes", refetched as f64);
        stage.release(&rig).await?;
        rig.settle().await?;
    }
    rig.finish("recovery", figures).await
}

pub async fn idle(bench: Bench<'_>, figures: &mut Figures) -> Result<()> {
    let root = &bench.options.disk_root;
    let bytes = bench.bulk_bytes(root)? / 4;
    let rig = bench.start(HOSTS, root, bytes.min(LONGEST_FLOW), &[])?;
    figures.add("fresh_mib", rig.memory_mib()?.0);
    let stage = Stage::bulk(&rig, &[(1, 0)], bytes);
    stage.run(&rig).await?;
    stage.check(&rig, READ_STREAMS).await?;
    stage.release(&rig).await?;
    sleep(CALM).await;
    let before = rig.sleeps()?;
    sleep(IDLE_WATCH).await;
    let woken = rig
        .sleeps()?
        .into_iter()
        .zip(before)
        .map(|(now, then)| now.saturating_sub(then));
    figures.add(
        "idle_wakeups_per_s",
        woken.max().unwrap_or(0) as f64 / IDLE_WATCH.as_secs_f64(),
    );
    figures.add("idle_mib", rig.memory_mib()?.0);
    rig.cluster.check()
}
