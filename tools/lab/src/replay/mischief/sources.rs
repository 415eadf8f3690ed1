//! Sources that change while they are sent, or after.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::time::SystemTime;

use anyhow::Result;
use memmap2::MmapMut;
use tagflow_measure::history::Event;

use super::job::Job;
use super::readers;

const LONGEST_FLOW: usize = 2 << 20;

#[derive(Clone, Copy, PartialEq)]
enum Change {
    ThroughMap,
    KeepingTime,
    Replace,
    Shorten,
    Remove,
    // After these two the same bytes can still be sent, so they excuse no loss.
    Touch,
    ReplaceWithSame,
}

pub async fn change(job: &mut Job<'_>) -> Result<()> {
    use Change::*;
    let all = [
        ThroughMap,
        KeepingTime,
        Replace,
        Shorten,
        Remove,
        Touch,
        ReplaceWithSame,
    ];
    let change = all[job.rng.usize(..all.len())];
    let harmless = matches!(change, Touch | ReplaceWithSame);
    let (to, length) = (job.any_host(), job.rng.usize(2..LONGEST_FLOW));
    let bytes = job.add_flow(to, length)?;
    job.flows[0].bytes = job.rng.bool().then_some(length as u64);
    let mut map = None;
    if change == ThroughMap {
        // SAFETY: nothing else writes or shortens the file while the map is in use.
        let map = map.insert(unsafe { MmapMut::map_mut(&open(job).await?)? });
        // Pages that are dirty already take no fault, so the file's times never show the change.
        map.copy_from_slice(&bytes);
    }
    if !job.submit().await? {
        return Ok(());
    }

    if !harmless && job.rng.u8(..3) > 0 {
        job.dawdle(100.0).await;
    } else if job.completes().await? {
        readers::read(job, 0, 0).await?;
    }
    if harmless {
        job.count("mischief_sources_touched");
    } else {
        job.count("mischief_sources_changed");
        let coflow = job.coflow();
        job.context.record([Event::SourceSpoiled {
            coflow,
            flows: None,
        }]);
    }
    apply(job, change, bytes, map).await?;
    if job.completes().await? {
        // The wait lets a fault take the receiver's copy.
        job.dawdle(4_000.0).await;
        readers::read(job, 0, 1).await?;
    }
    Ok(())
}

async fn apply(
    job: &mut Job<'_>,
    change: Change,
    mut bytes: Vec<u8>,
    mut map: Option<MmapMut>,
) -> Result<()> {
    match change {
        Change::ThroughMap | Change::KeepingTime => {
            let file = open(job).await?;
            let modified = file.metadata()?.modified()?;
            // The first byte changes before the last, so an old start with a new end is a mixture.
            for at in [0, bytes.len() - 1] {
                bytes[at] ^= 0xff;
                job.record_version(0, &bytes);
                match &mut map {
                    Some(map) => map[at] = bytes[at],
                    None => {
                        file.write_all_at(&bytes[at..=at], at as u64)?;
                        file.set_modified(modified)?;
                    }
                }
            }
        }
        Change::Replace | Change::ReplaceWithSame => {
            if change == Change::Replace {
                job.rng.fill(&mut bytes);
                job.record_version(0, &bytes);
            }
            let draft = job.path(0).with_extension("new");
            fs::write(&draft, &bytes).and_then(|()| fs::rename(&draft, job.path(0)))?;
        }
        Change::Shorten => {
            bytes.truncate(bytes.len() / 2);
            // Half of what was declared must never be called complete.
            if job.flows[0].bytes.is_none() {
                job.record_version(0, &bytes);
            }
            open(job).await?.set_len(bytes.len() as u64)?;
        }
        Change::Remove => fs::remove_file(job.path(0))?,
        Change::Touch => open(job).await?.set_modified(SystemTime::now())?,
    }
    Ok(())
}

/// Opening to write waits for a sender that holds a lease on the file, and it may be paused.
async fn open(job: &Job<'_>) -> Result<File> {
    let path = job.path(0);
    let open = move || File::options().read(true).write(true).open(path);
    Ok(tokio::task::spawn_blocking(open).await??)
}
