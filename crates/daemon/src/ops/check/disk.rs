//! The disk that holds the log: its kind, its room and its synced write rate.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::time::{Duration, Instant};

use rustix::fs::{Mode, OFlags};

use super::Finding;
use crate::config::Config;

const BLOCK_BYTES: usize = 16 << 20;
const PROBE_BLOCKS: usize = 16;
const PROBE_TIME: Duration = Duration::from_secs(1);
/// With less than this free, a probe could itself fill the disk.
const LEAST_FREE_BYTES: u64 = 1 << 30;

pub fn check(config: &Config) -> Finding {
    // Before the first start, the directory's nearest ancestor stands in for it.
    let dir = config.storage.dir[0]
        .ancestors()
        .find(|dir| dir.exists())
        .unwrap_or(Path::new("/"));
    measure(dir, config.link.gbps).unwrap_or_else(|error| {
        let found = format!("cannot write in {}: {error}", dir.display());
        Finding::failure(
            "disk",
            found,
            "Create storage.dir for the daemon's user, and run this as that user.",
        )
    })
}

/// Whether a daemon has run here.
pub fn is_in_use(config: &Config) -> bool {
    let files = config.storage.dir[0]
        .read_dir()
        .into_iter()
        .flatten()
        .flatten();
    files
        .filter_map(|file| file.file_type().ok())
        .any(|kind| kind.is_file())
}

fn measure(dir: &Path, link_gbps: f64) -> io::Result<Finding> {
    let system = rustix::fs::statfs(dir)?;
    let free = system.f_bavail * system.f_bsize as u64;
    let room = format!("{:.1} GB free in {}", free as f64 / 1e9, dir.display());
    if free < LEAST_FREE_BYTES {
        return Ok(Finding::warning(
            "disk",
            room,
            "Free some space, or move storage.dir.",
        ));
    }
    let gbps = synced_gbps(dir)?;
    let in_memory = system.f_type == libc::TMPFS_MAGIC;
    Ok(
        Finding::ok("disk", format!("{room}; one writer syncs {gbps:.1} Gbps"))
            .warn_if(
                in_memory,
                "This is memory, so saved flows will not survive a reboot. Move storage.dir.",
            )
            .warn_if(
                gbps < link_gbps,
                format!("The disk may limit this host before its {link_gbps} Gbps link does."),
            ),
    )
}

/// Writes to a file with no name, which is gone however the process ends.
fn synced_gbps(dir: &Path) -> io::Result<f64> {
    let mut file = File::from(rustix::fs::open(
        dir,
        OFlags::TMPFILE | OFlags::WRONLY,
        Mode::RUSR | Mode::WUSR,
    )?);
    // Random, since some disks store zeros for free.
    let mut block = vec![0; BLOCK_BYTES];
    aws_lc_rs::rand::fill(&mut block).map_err(io::Error::other)?;
    let (start, mut blocks) = (Instant::now(), 0);
    while blocks < PROBE_BLOCKS && start.elapsed() < PROBE_TIME {
        file.write_all(&block)?;
        file.sync_data()?;
        blocks += 1;
    }
    Ok((blocks * BLOCK_BYTES) as f64 * 8e-9 / start.elapsed().as_secs_f64())
}
