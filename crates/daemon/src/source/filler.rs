//! A source that every host has, so that a path between two hosts can be tried with real data.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::sync::OnceLock;

use rustix::fs::{MemfdFlags, memfd_create};
use tagflow_api::FILLER_BYTES;

/// It is made on first use, and has the same bytes on every host and after every restart.
pub fn open() -> io::Result<File> {
    static FILLER: OnceLock<File> = OnceLock::new();
    let filler = match FILLER.get() {
        Some(filler) => filler,
        None => make().map(|made| FILLER.get_or_init(|| made))?,
    };
    reopen(filler)
}

fn make() -> io::Result<File> {
    let mut file = File::from(memfd_create("filler", MemfdFlags::CLOEXEC)?);
    let counts = (0..FILLER_BYTES / 8).flat_map(u64::to_be_bytes);
    file.write_all(&counts.collect::<Vec<_>>())?;
    reopen(&file)
}

/// Copies of one descriptor would share a lease, and each user would end the others'.
fn reopen(file: &File) -> io::Result<File> {
    File::open(format!("/proc/self/fd/{}", file.as_raw_fd()))
}

#[cfg(test)]
#[test]
fn each_user_opens_it_afresh() {
    for _ in 0..2 {
        let copied = io::copy(&mut open().unwrap(), &mut io::sink());
        assert_eq!(copied.unwrap(), FILLER_BYTES);
    }
}
