//! Transfers whose sources are on a disk and not in the page cache, as a large shuffle's are.

use anyhow::Result;
use tagflow_api::HostId;

use super::bulk::transfer;
use super::rig::{Bench, HOSTS};
use super::stage::{Part, READ_STREAMS, Stage};
use super::{Figures, disk};
use crate::testbed::Scratch;
use crate::testbed::machine::{self, Usage};

const LONG_FLOWS: u64 = 16;
/// About one mapper's partition for one reducer.
const SHORT_FLOW_BYTES: u64 = 256 << 10;
const SENDER: HostId = 1;

/// The receiver saves into memory, so that the disk serves only the sender.
pub async fn source(bench: Bench<'_>, figures: &mut Figures) -> Result<()> {
    let options = bench.options;
    if machine::is_memory(&options.disk_root)? {
        let root = options.disk_root.display();
        eprintln!("cold-source is left out, since {root} is held in memory");
        return Ok(());
    }
    let fits = |root| bench.bulk_bytes(root);
    let bytes = fits(&options.disk_root)?.min(fits(&options.memory_root)?) / 2;
    let sources = Scratch::under(&options.disk_root)?;
    let rig = bench.start_with(
        HOSTS,
        &options.memory_root,
        Some(sources.path()),
        bytes,
        &[],
    )?;
    let sender = [rig.cluster.pid(SENDER)?];
    for _ in 0..options.runs {
        let limits = disk::measure(sources.path(), bytes)?;
        figures.add("cold_disk_read_gbps", limits.read_gbps);
        for (name, length) in [
            ("cold", bytes / LONG_FLOWS),
            ("cold_short", SHORT_FLOW_BYTES),
        ] {
            // No two flows share a byte, and they are not listed in the file's order.
            let mut offsets: Vec<u64> = (0..bytes / length).map(|n| n * length).collect();
            fastrand::shuffle(&mut offsets);
            let flow = |offset| {
                (
                    SENDER,
                    Part {
                        to: 0,
                        offset,
                        length,
                    },
                )
            };
            let stage = Stage::placed(&rig, offsets.into_iter().map(flow));
            machine::evict(&rig.pool_path)?;
            let before = Usage::of(&sender)?;
            let (rate, cpu) = transfer(&rig, &stage).await?;
            let read = Usage::of(&sender)?.since(before).disk_read_bytes as f64;
            figures.add(format!("{name}_gbps"), rate);
            figures.add(format!("{name}_cpu_s_per_gb"), cpu);
            figures.add(
                format!("{name}_disk_read_share"),
                read / stage.bytes() as f64,
            );
            stage.check(&rig, READ_STREAMS).await?;
            stage.release(&rig).await?;
            rig.settle().await?;
        }
    }
    figures.add("cold_gb", bytes as f64 / 1e9);
    rig.finish("cold", figures).await
}
