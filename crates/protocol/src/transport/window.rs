//! The credit that a receiver has outstanding, and when it may grant more: at its link's pace, and
//! within what the [`Paths`] and its disks can take.

use super::config::{Config, LATE};
use super::paths::Paths;
use super::unsynced::Unsynced;
use crate::Nanos;

/// What a coflow may have granted or unsynced, however much is due of better ones.
const KEPT_QUANTA: u64 = 5;

pub(super) struct Window {
    /// What outstanding credit counts for. That of senders which lag is kept `apart`, since it stands in
    /// no queue of this host's, and each of them has a window of its own.
    pub granted: u64,
    pub apart: u64,
    /// Credit that was overtaken, and whose data may only be waiting in a socket.
    pub unread: u64,
    pub unsynced: Unsynced,
    /// When the link will have carried all that was granted.
    idle_at: Nanos,
}

impl Window {
    pub fn new(config: &Config) -> Self {
        Self {
            granted: 0,
            apart: 0,
            unread: 0,
            unsynced: Unsynced::new(config),
            idle_at: 0,
        }
    }

    /// The count that a flow's credit belongs to.
    pub fn count(&mut self, is_apart: bool) -> &mut u64 {
        match is_apart {
            true => &mut self.apart,
            false => &mut self.granted,
        }
    }

    /// When a flow that holds `own` of the credit and needs `need` more may have its next grant,
    /// unless it has to wait for data.
    pub fn opens_at(&self, paths: &Paths, own: u64, need: u64) -> Option<Nanos> {
        // One sender cannot overflow the link, so a flow that has most of the credit may run further
        // ahead. That covers a late thread here.
        let surplus = paths
            .sizes
            .time_of(own.saturating_sub(self.granted + self.apart - own));
        let paced = (self.idle_at).saturating_sub(paths.sizes.grant_lead + surplus.min(LATE));
        Some(paths.opens_at(self.granted + self.unread, need)?.max(paced))
    }

    /// Whether another grant would leave so many bytes of the window unused. One is always allowed.
    pub fn can_spare(&self, paths: &Paths, bytes: u64) -> bool {
        self.granted == 0 || self.granted + paths.sizes.quantum / 2 + bytes < paths.window()
    }

    /// Whether there is room on the link and for the disks, beside that for bytes which are `due`.
    pub fn has_room_beside(&self, paths: &Paths, due: u64) -> bool {
        let (taken, window) = (self.granted + self.unsynced.bytes, paths.window());
        // A long path's credit beyond a short one's is on the wire, and takes no host's time.
        let kept = KEPT_QUANTA * paths.sizes.quantum + window.saturating_sub(paths.sizes.window);
        taken < kept || (self.granted + due < window && taken + due < self.unsynced.limit(window))
    }

    /// Turns have room of their own, so that they never wait for the window.
    pub fn has_room_for_turn(&self, paths: &Paths) -> bool {
        let spare = paths.sizes.window;
        self.granted < paths.window() + spare
            && self.granted + self.unsynced.bytes < self.unsynced.limit(paths.window()) + spare
    }

    /// Counts bytes as unsynced. Returns whether credit may soon wait for them.
    pub fn store(&mut self, now: Nanos, paths: &Paths, bytes: u64) -> bool {
        self.unsynced.add(now, bytes, paths.window())
    }

    pub fn is_disk_bound(&self, paths: &Paths) -> bool {
        !self.has_disk_room(paths, 0)
    }

    /// For a coflow that may have so much more unsynced than others.
    pub fn has_disk_room(&self, paths: &Paths, headroom: u64) -> bool {
        self.granted + self.unsynced.bytes < self.unsynced.limit(paths.window()) + headroom
    }

    /// Sets aside the link's time for a grant.
    pub fn book(&mut self, now: Nanos, paths: &Paths, bytes: u64) {
        self.idle_at = self.idle_at.max(now) + paths.sizes.time_of(bytes);
    }

    /// Frees the link's time of credit that was handed back.
    pub fn refund(&mut self, paths: &Paths, bytes: u64) {
        self.idle_at = self.idle_at.saturating_sub(paths.sizes.time_of(bytes));
    }
}
