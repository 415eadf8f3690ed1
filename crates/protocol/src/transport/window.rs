//! The credit that a receiver has outstanding, and when it may grant more: at its link's pace, and
//! within what the [`Paths`] and its disks can take.

use super::config::{Config, LATE};
use super::paths::Paths;
use super::unsynced::Unsynced;
use crate::{Nanos, Ticket};

/// What a coflow may have granted or unsynced, however much is due of better ones.
const KEPT_QUANTA: u64 = 5;

/// Slight coflows need not wait for the pace, as long as they take one part in so many of the link, and a quantum
/// at once. Others make up for them afterwards. See `journal/first-bytes.md`.
const SLIGHT_SHARE: u64 = 8;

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
    /// When the bytes of [slight](super::coflows::Coflows::is_slight) coflows will have been paid for.
    slight_paid_at: Nanos,
    /// Until when some coflow has only what it keeps beside bytes that are due.
    narrow_until: Nanos,
}

impl Window {
    pub fn new(config: &Config) -> Self {
        Self {
            granted: 0,
            apart: 0,
            unread: 0,
            unsynced: Unsynced::new(config),
            idle_at: 0,
            slight_paid_at: 0,
            narrow_until: 0,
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
    pub fn opens_at(&self, paths: &Paths, own: u64, need: u64, skips_pace: bool) -> Option<Nanos> {
        // One sender cannot overflow the link, so a flow that has most of the credit may run further
        // ahead. That covers a late thread here.
        let surplus = paths
            .sizes
            .time_of(own.saturating_sub(self.granted + self.apart - own));
        let paced = match skips_pace {
            true => 0,
            false => (self.idle_at).saturating_sub(paths.sizes.grant_lead + surplus.min(LATE)),
        };
        Some(paths.opens_at(self.granted + self.unread, need)?.max(paced))
    }

    /// Whether slight coflows can afford a grant of this `cost` without waiting for the pace.
    pub fn can_skip_pace(&self, now: Nanos, paths: &Paths, cost: u64) -> bool {
        let spare = paths.sizes.quantum.saturating_sub(cost);
        self.slight_paid_at <= now + SLIGHT_SHARE * paths.sizes.time_of(spare)
    }

    /// Whether another grant would leave so many bytes of the window unused. One is always allowed.
    pub fn can_spare(&self, paths: &Paths, bytes: u64) -> bool {
        self.granted == 0 || self.granted + paths.sizes.quantum / 2 + bytes < paths.window()
    }

    /// Whether there is room on the link and for the disks, beside that for bytes which are `due` until then.
    pub fn has_room_beside(&mut self, paths: &Paths, (due, until): (u64, Nanos)) -> bool {
        let (taken, window) = (self.granted + self.unsynced.bytes, paths.steady_window());
        // A long path's credit beyond a short one's is on the wire, and takes no host's time.
        let kept = KEPT_QUANTA * paths.sizes.quantum + window.saturating_sub(paths.sizes.window);
        if kept + due >= window {
            self.narrow_until = until;
        }
        taken < kept || (self.granted + due < window && taken + due < self.unsynced.limit(window))
    }

    /// The most bytes that the store may keep waiting for others to share their sync.
    pub fn most_lingering(&self, now: Nanos, paths: &Paths) -> u64 {
        let usual = self.unsynced.most_lingering(paths.window());
        match now < self.narrow_until {
            true => usual.min(KEPT_QUANTA * paths.sizes.quantum / 2),
            false => usual,
        }
    }

    /// Turns have room of their own, so that they never wait for the window.
    pub fn has_room_for_turn(&self, paths: &Paths) -> bool {
        let spare = paths.sizes.window;
        self.granted < paths.window() + spare
            && self.granted + self.unsynced.bytes < self.unsynced.limit(paths.window()) + spare
    }

    /// Counts bytes as unsynced. Returns whether credit may soon wait for them.
    pub fn store(&mut self, now: Nanos, paths: &Paths, coflow: (Ticket, u64), bytes: u64) -> bool {
        self.unsynced.add(now, coflow, bytes, paths.window());
        self.unsynced.linger(bytes, self.most_lingering(now, paths))
    }

    pub fn is_disk_bound(&self, paths: &Paths) -> bool {
        self.granted + self.unsynced.bytes >= self.unsynced.limit(paths.window())
    }

    /// For a coflow with this rank at the disks, which may in any case have `headroom` more unsynced than others.
    pub fn has_disk_room(&self, paths: &Paths, coflow: (Ticket, u64), headroom: u64) -> bool {
        let (taken, limit) = (
            self.granted + self.unsynced.bytes,
            self.unsynced.limit(paths.window()),
        );
        taken < limit + headroom || taken < limit + self.unsynced.passed_by(coflow, limit)
    }

    /// Sets aside the link's time for a grant.
    pub fn book(&mut self, now: Nanos, paths: &Paths, bytes: u64, is_slight: bool) {
        let time = paths.sizes.time_of(bytes);
        self.idle_at = self.idle_at.max(now) + time;
        if is_slight {
            let latest = now + SLIGHT_SHARE * paths.sizes.time_of(2 * paths.sizes.quantum);
            self.slight_paid_at = latest.min(self.slight_paid_at.max(now) + SLIGHT_SHARE * time);
        }
    }

    /// Frees the link's time of credit that was handed back.
    pub fn refund(&mut self, paths: &Paths, bytes: u64) {
        self.idle_at = self.idle_at.saturating_sub(paths.sizes.time_of(bytes));
    }
}
