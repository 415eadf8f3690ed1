//! Tells the protocol how the disks stand, and a passing failure from disks that cannot be written.
//!
//! The store tries a failed write again for as long as it takes. A host that only did that would be
//! neither silent nor of any use, so its coflows would never end.

use tagflow_protocol::control::Plane;
use tagflow_protocol::{Nanos, SECOND};
use tagflow_store::Store;

const LOOK_PERIOD: Nanos = SECOND;

#[derive(Default)]
pub struct DiskHealth {
    /// Why the host takes on no flow bytes.
    fault: Option<String>,
    /// The store's last error, and its progress, at the last look.
    error: Option<String>,
    progress: u64,
    /// For how long it has failed, or kept pieces waiting, without any progress.
    stuck_for: Nanos,
    next_look: Nanos,
    watching: bool,
}

impl DiskHealth {
    pub fn fault(&self) -> Option<&String> {
        self.fault.as_ref()
    }

    pub fn is_due(&self, now: Nanos) -> bool {
        self.next_look <= now
    }

    /// An idle engine is not woken to look: it looks before it handles whatever wakes it.
    pub fn deadline(&self) -> Option<Nanos> {
        self.watching.then_some(self.next_look)
    }

    /// A disk has failed, or works again.
    pub fn watch(&mut self) {
        self.watching = true;
    }

    /// Other programs use the disks too, so this also passes on their space.
    pub fn look(&mut self, now: Nanos, plane: &mut Plane, store: &Store, host_timeout: Nanos) {
        self.next_look = now + LOOK_PERIOD;
        let stats = store.stats();
        plane.handle_disk_capacity(now, store.capacity_bytes());
        plane.handle_free_space(now, stats.free_bytes);

        let waiting = (stats.unsaved || stats.fault.is_some()) && !stats.full;
        let moved = std::mem::replace(&mut self.progress, stats.progress) != stats.progress;
        // Looks are counted, not the time, so that a paused process does not blame its disks.
        (self.stuck_for, self.error) = match waiting && !moved {
            true => (
                self.stuck_for + LOOK_PERIOD,
                stats.fault.or(self.error.take()),
            ),
            false => (0, None),
        };
        // A write that only takes long may still end.
        let patience = host_timeout / if self.error.is_some() { 2 } else { 1 };
        let broken = self.stuck_for > patience.max(LOOK_PERIOD);
        if broken != self.fault.is_some() {
            let hung = || format!("no write has ended for {} s", self.stuck_for / SECOND);
            self.fault = broken.then(|| self.error.clone().unwrap_or_else(hung));
            match &self.fault {
                Some(cause) => {
                    tracing::error!(cause, "no disk works, so this host stops receiving")
                }
                None => tracing::info!("this host receives again"),
            }
            plane.handle_disk_fault(now, self.fault.clone());
        }
        self.watching = waiting;
    }
}
