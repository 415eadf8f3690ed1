//! A source that every host has, so that a path between two hosts can be tried with real data.

use std::fs::File;
use std::io::{self, Write};
use std::sync::OnceLock;

use rustix::fs::{MemfdFlags, memfd_create};
use tagflow_api::FILLER_BYTES;

/// It is made on first use, and has the same bytes on every host and after every restart.
pub fn open() -> io::Result<File> {
    static FILLER: OnceLock<File> = OnceLock::new();
    if let Some(file) = FILLER.get() {
        return file.try_clone();
    }
    let mut file = File::from(memfd_create("filler", MemfdFlags::CLOEXEC)?);
    let counts = (0..FILLER_BYTES / 8).flat_map(u64::to_be_bytes);
    file.write_all(&counts.collect::<Vec<_>>())?;
    FILLER.get_or_init(|| file).try_clone()
}
