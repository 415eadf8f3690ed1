//! The directories whose disks hung when their store was closed.
//!
//! The calls on such a disk cannot be ended, and a write among them may yet land. So no later store of
//! this process uses the directory.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

static PATHS: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());

/// How many calls still hang on disks that have been replaced. They bar no directory.
pub static WRITTEN_OFF: AtomicUsize = AtomicUsize::new(0);

pub fn add(directory: &Path) {
    (PATHS.lock().expect("no holder panics")).insert(directory.into());
}

/// Fails as a disk does that hangs, and asks nothing of it.
pub fn check(directory: &Path) -> io::Result<()> {
    let cause = "its disk hung as the daemon started again: give it up, or restart the daemon once it answers";
    match PATHS.lock().expect("no holder panics").contains(directory) {
        true => Err(io::Error::new(io::ErrorKind::TimedOut, cause)),
        false => Ok(()),
    }
}

/// Whether a closed store has left calls on a disk that hangs. The process can neither exit nor `exec` before they end.
pub fn has_abandoned_calls() -> bool {
    WRITTEN_OFF.load(Relaxed) > 0 || !PATHS.lock().expect("no holder panics").is_empty()
}
