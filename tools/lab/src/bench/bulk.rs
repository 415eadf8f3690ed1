//! Scenarios that move many bytes in few flows.

use anyhow::Result;
use tagflow_api::HostId;

use super::rig::{Bench, HOSTS, LONGEST_FLOW, Rig};
use super::stage::{READ_STREAMS, Stage};
use super::{Figures, baseline, disk, gbps};

const INCAST_SENDERS: HostId = 32;

/// What a stock kernel lets an ordinary user have.
const STOCK_SOCKET_BUFFER: &str = "link.socket_buffer_bytes = 212992";

pub async fn memory(bench: Bench<'_>, figures: &mut Figures) -> Result<()> {
    in_memory(bench, figures, "memory", &[(1, 0)]).await
}

/// The figure is the rate of each direction.
pub async fn duplex(bench: Bench<'_>, figures: &mut Figures) -> Result<()> {
    in_memory(bench, figures, "duplex", &[(0, 1), (1, 0)]).await
}

pub async fn incast(bench: Bench<'_>, figures: &mut Figures) -> Result<()> {
    let pairs: Vec<_> = (1..=INCAST_SENDERS).map(|sender| (sender, 0)).collect();
    in_memory(bench, figures, "incast", &pairs).await
}

async fn in_memory(
    bench: Bench<'_>,
    figures: &mut Figures,
    name: &str,
    pairs: &[(HostId, HostId)],
) -> Result<()> {
    let root = &bench.options.memory_root;
    let into_first = pairs.iter().filter(|(_, to)| *to == 0).count() as u64;
    let bytes = bench.bulk_bytes(root)? / into_first;
    let hosts = HOSTS.max(pairs.len() as HostId + 1);
    let rig = bench.start(hosts, root, bytes.min(LONGEST_FLOW), &[])?;
    for _ in 0..bench.options.runs {
        let stage = Stage::bulk(&rig, pairs, bytes);
        let (rate, cpu) = transfer(&rig, &stage).await?;
        let directions = pairs.len() as f64 / into_first as f64;
        figures.add(format!("{name}_gbps"), rate / directions);
        figures.add(format!("{name}_cpu_s_per_gb"), cpu);
        let read = stage.check(&rig, READ_STREAMS).await?;
        figures.add(
            format!("{name}_read_gbps"),
            gbps(stage.bytes(), read) / directions,
        );
        stage.release(&rig).await?;
        rig.settle().await?;
    }
    figures.add(format!("{name}_gb"), (bytes * into_first) as f64 / 1e9);
    rig.finish(name, figures).await
}

/// The disk, Tagflow and the baseline take turns, so that a change in the machine hits all three.
pub async fn durable(bench: Bench<'_>, figures: &mut Figures) -> Result<()> {
    let root = &bench.options.disk_root;
    let bytes = bench.bulk_bytes(root)?;
    let rig = bench.start(HOSTS, root, bytes.min(LONGEST_FLOW), &[])?;
    for _ in 0..bench.options.runs {
        let limits = disk::measure(&rig.cluster.source_root(), bytes)?;
        figures.add("disk_limit_gbps", limits.write_gbps);
        figures.add("disk_read_gbps", limits.read_gbps);

        let stage = Stage::bulk(&rig, &[(1, 0)], bytes);
        let (rate, cpu) = transfer(&rig, &stage).await?;
        figures.add("durable_gbps", rate);
        figures.add("cpu_s_per_gb", cpu);
        for (key, streams) in [("read_gbps", READ_STREAMS), ("read_one_stream_gbps", 1)] {
            rig.evict(0)?;
            figures.add(key, gbps(stage.bytes(), stage.check(&rig, streams).await?));
        }
        let (parts, bytes) = (stage.parts.clone(), stage.bytes());
        stage.release(&rig).await?;
        rig.settle().await?;

        let copy = baseline::copy(&rig, &parts)?;
        figures.add("baseline_gbps", gbps(bytes, copy.took));
        figures.add(
            "baseline_cpu_s_per_gb",
            copy.cpu_seconds * 1e9 / bytes as f64,
        );
    }
    figures.add("durable_gb", bytes as f64 / 1e9);
    rig.finish("durable", figures).await
}

pub async fn limited(bench: Bench<'_>, figures: &mut Figures) -> Result<()> {
    let root = &bench.options.disk_root;
    let bytes = bench.bulk_bytes(root)? / 4;
    for (name, setting) in [
        ("small_buffers", STOCK_SOCKET_BUFFER),
        ("no_gso", "link.offload = false"),
        ("no_direct_io", "storage.direct_io = false"),
    ] {
        let rig = bench.start(HOSTS, root, bytes.min(LONGEST_FLOW), &[setting])?;
        for _ in 0..bench.options.runs {
            let stage = Stage::bulk(&rig, &[(1, 0)], bytes);
            figures.add(format!("{name}_gbps"), transfer(&rig, &stage).await?.0);
            stage.check(&rig, READ_STREAMS).await?;
            stage.release(&rig).await?;
            rig.settle().await?;
        }
        rig.finish(name, figures).await?;
    }
    Ok(())
}

/// Runs a stage, and returns its rate in Gbps and all daemons' CPU seconds for each GB.
pub async fn transfer(rig: &Rig, stage: &Stage) -> Result<(f64, f64)> {
    let before = rig.cpu_seconds()?;
    let took = stage.run(rig).await?.complete;
    let cpu = rig.cpu_seconds()? - before;
    Ok((gbps(stage.bytes(), took), cpu * 1e9 / stage.bytes() as f64))
}
