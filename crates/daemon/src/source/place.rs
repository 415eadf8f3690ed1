//! Where a read is, for the thread that looks for those that hang.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tagflow_protocol::Nanos;

use super::pinned::Pinned;
use crate::clock;

#[derive(Debug, Default)]
pub struct Place {
    /// 0 while it is in no file.
    device: AtomicU64,
    since: AtomicU64,
}

impl Place {
    pub(super) fn enter(&self, file: &Pinned) {
        self.since.store(clock::now(), Relaxed);
        self.device.store(file.device(), Relaxed);
    }

    pub(super) fn leave(&self) {
        self.device.store(0, Relaxed);
    }

    /// The device of the file that it is in, and since when.
    pub fn get(&self) -> Option<(u64, Nanos)> {
        let device = self.device.load(Relaxed);
        (device != 0).then(|| (device, self.since.load(Relaxed)))
    }
}
