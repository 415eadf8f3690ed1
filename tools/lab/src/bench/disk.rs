//! The disk's own rates, with nothing of Tagflow in the way.

use std::fs::OpenOptions;
use std::io::{self, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::Result;
use memmap2::{Advice, MmapMut};
use rustix::fs::OFlags;

use super::{gbps, time_threads};

const THREADS: usize = 4;
const STEP_BYTES: usize = 4 << 20;
const STEPS_PER_SYNC: usize = 8;

pub struct Limits {
    pub write_gbps: f64,
    pub read_gbps: f64,
}

/// Writes and syncs about `bytes` in new files under `root`, then reads them.
pub fn measure(root: &Path, bytes: u64) -> Result<Limits> {
    let directory = tempfile::tempdir_in(root)?;
    let steps = (bytes as usize).div_ceil(THREADS * STEP_BYTES);
    let open = |number: usize| -> io::Result<_> {
        let path = directory.path().join(number.to_string());
        let mut options = OpenOptions::new();
        options.read(true).write(true).create(true).truncate(false);
        let direct = options
            .clone()
            .custom_flags(OFlags::DIRECT.bits() as i32)
            .open(&path);
        let buffer = MmapMut::map_anon(STEP_BYTES)?;
        // Only advice, and the store gives the same.
        let _ = buffer.advise(Advice::HugePage);
        // Where there is no direct I/O, the store does without it too.
        Ok((direct.or_else(|_| options.open(&path))?, buffer))
    };
    let writing = time_threads(THREADS, |number| {
        let (mut file, mut buffer) = open(number)?;
        fastrand::fill(&mut buffer);
        for step in 1..=steps {
            file.write_all(&buffer)?;
            if step % STEPS_PER_SYNC == 0 || step == steps {
                file.sync_data()?;
            }
        }
        Ok(())
    })?;
    let reading = time_threads(THREADS, |number| {
        let (mut file, mut buffer) = open(number)?;
        Ok((0..steps).try_for_each(|_| file.read_exact(&mut buffer))?)
    })?;
    let moved = (THREADS * steps * STEP_BYTES) as u64;
    Ok(Limits {
        write_gbps: gbps(moved, writing),
        read_gbps: gbps(moved, reading),
    })
}
