//! Tells the protocol how the disks stand, and a passing failure from disks that cannot be written.
//!
//! The store tries a failed write again for as long as it takes. A host that only did that would be
//! neither silent nor of any use, so its coflows would never end.

use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};
use tagflow_protocol::control::Plane;
use tagflow_protocol::request::{Code, Error, Response};
use tagflow_protocol::{HostId, Nanos, SECOND};
use tagflow_store::{DiskStats, Doubt, Removal, Store};

use super::RETRY_MS;

const LOOK_PERIOD: Nanos = SECOND;

/// What the daemon itself takes at its default limits.
const OWN_MEMORY_BYTES: u64 = 1_280 << 20;

#[derive(Default)]
pub struct DiskHealth {
    /// Why the host takes on no flow bytes.
    fault: Option<String>,
    /// The store's last error.
    error: Option<String>,
    /// Either may hang while the other goes on.
    pieces: Lane,
    records: Lane,
    /// Counts for how long the host has done without a journal that is away or out of use.
    absence: Lane,
    next_look: Nanos,
    watching: bool,
}

#[derive(Default)]
struct Lane {
    progress: u64,
    stuck_for: Nanos,
}

impl Lane {
    /// For how long it has failed, or kept work waiting, without any progress. Looks are counted, not
    /// the time, so that a paused process does not blame its disks.
    fn look(&mut self, waiting: bool, progress: u64) -> Nanos {
        let moved = std::mem::replace(&mut self.progress, progress) != progress;
        self.stuck_for = if waiting && !moved {
            self.stuck_for + LOOK_PERIOD
        } else {
            0
        };
        self.stuck_for
    }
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
        // Only a host that was idle holds its work up for fresh figures.
        let stats = match now < self.next_look + LOOK_PERIOD {
            true => store.latest_stats(),
            false => store.stats(),
        };
        self.next_look = now + LOOK_PERIOD;
        plane.handle_disk_capacity(now, store.capacity_bytes());
        plane.handle_disk_reserve(now, stats.reserve_bytes);
        plane.handle_free_space(now, stats.free_bytes);

        let is_out = |disk: &DiskStats| disk.fault.is_some() && disk.removal != Some(Removal::Done);
        let lacks_journal = plane.awaits_journal() || stats.disks.iter().any(is_out);
        // The wait spares a disk that is only late, and a journal that is about to be listed.
        if self.absence.look(lacks_journal, 0) > host_timeout {
            self.absence = Lane::default();
            let is_vouched_for = plane.is_vouched_for();
            store.excuse_absent_journals(is_vouched_for);
            if is_vouched_for {
                plane.handle_awaited_journal(None);
            }
        }

        let waiting = (stats.unsaved || stats.fault.is_some()) && !stats.full;
        let unsynced = stats.changes_queued > stats.changes_synced;
        let stuck_for = (self.pieces.look(waiting, stats.progress))
            .max(self.records.look(unsynced, stats.changes_synced));
        self.error = stats.fault.or(self.error.take()).filter(|_| stuck_for > 0);
        // A write that only takes long may still end.
        let patience = host_timeout / if self.error.is_some() { 2 } else { 1 };
        let broken = stuck_for > patience.max(LOOK_PERIOD);
        if broken != self.fault.is_some() {
            let hung = || format!("no write has ended for {} s", stuck_for / SECOND);
            self.fault = broken.then(|| self.error.clone().unwrap_or_else(hung));
            match &self.fault {
                Some(cause) => {
                    tracing::error!(cause, "no disk works, so this host stops receiving")
                }
                None => tracing::info!("this host receives again"),
            }
            plane.handle_disk_fault(now, self.fault.clone());
        }
        self.watching = waiting || unsynced || lacks_journal;
    }
}

/// A flow is not lost while a disk that cannot be read may have it.
pub fn doubt_loss(
    host: HostId,
    response: Response,
    doubt: impl FnOnce() -> Option<Doubt>,
) -> Response {
    if let Response::Error(loss) = &response
        && loss.code == Code::DataLost
        && let Some(Doubt { disk, cause }) = doubt()
    {
        let message = format!(
            "the disk of {disk} on host {host} {cause}, and may have the flow's only copy. Mount or \
             mend it. If it is dead, run `tagflow disk remove --give-up {disk}` there. Without it, {loss}"
        );
        let error = Error::new(Code::Unavailable, message).at(host);
        return Response::Error(error.retry_after(RETRY_MS));
    }
    response
}

/// What a store on tmpfs may hold. Its pages count against the daemon's control group, and cannot be evicted.
pub fn memory_for_flows() -> Option<u64> {
    let (mut system, pid) = (System::new().ok()?, sysinfo::get_current_pid().ok()?);
    let nothing = ProcessRefreshKind::nothing().without_tasks();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, nothing);
    let limit = system.process(pid)?.cgroup_limits()?.total_memory;
    Some(limit - OWN_MEMORY_BYTES.min(limit / 2))
}
