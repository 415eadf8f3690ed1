//! How much credit the network carries beside other traffic, as learnt from loss.
//!
//! A sender that loses bytes gets a limit of its own, so that one slow or crowded path does not hold
//! up the others. The limit for the whole downlink falls only when the losses are not a few paths' fault.

use rustc_hash::FxHashMap;

use crate::{HostId, Nanos, SECOND};

/// After a loss, this many tenths of the credit may stay outstanding, as in CUBIC.
const KEPT_TENTHS: u64 = 7;
/// A lone loss on a link that is full of this host's own flows only shows that several senders spent
/// their credit at once, so more is kept. Traffic that wants the link causes more losses, until they
/// follow each other or the link is no longer full.
const OWN_KEPT_PERCENT: u64 = 94;
/// The downlink is to blame if the senders that lose bytes bring this much of its data.
const BLAMED_PERCENT: u64 = 75;
/// The least for a path whose queue does not hold the usual least.
const NARROW_BYTES: u64 = 128 << 10;
/// A sender's limit ends after this long without data or loss.
const MEMORY: Nanos = SECOND;
const MOST_PATHS: usize = 256;

/// Bytes that did not come.
#[derive(Clone, Copy)]
pub(super) struct Loss {
    pub bytes: u64,
    pub granted_at: Nanos,
    pub round_trip: Nanos,
    /// The credit that was outstanding.
    pub used: u64,
    /// Whether this host's own flows kept the link full all the same.
    pub link_was_full: bool,
    /// Whether the least limit fills under half of a round trip. If not, the path is not slow, and
    /// loss that goes on at that limit has some other cause.
    pub took_long: bool,
}

/// What a limit moves between, and what it regrows by in a round trip.
#[derive(Clone, Copy)]
pub(super) struct Bounds {
    pub least: u64,
    pub most: u64,
    pub growth: u64,
}

#[derive(Clone, Copy)]
struct Limit {
    bytes: u64,
    cut_at: Nanos,
    before_cut: u64,
}

impl Limit {
    const NONE: Self = Self {
        bytes: u64::MAX,
        cut_at: 0,
        before_cut: u64::MAX,
    };

    /// Falls once for all the credit that was outstanding together, and says whether it did.
    fn cut(&mut self, now: Nanos, loss: Loss, bounds: Bounds) -> bool {
        let is_new = loss.granted_at >= self.cut_at;
        if is_new {
            let is_lone = self.is_lone(loss);
            (self.cut_at, self.before_cut) = (now, self.bytes);
            let kept = match is_lone && loss.link_was_full {
                true => self.bytes.min(bounds.most) * OWN_KEPT_PERCENT / 100,
                false => self.bytes.min(loss.used) * KEPT_TENTHS / 10,
            };
            self.bytes = kept.max(bounds.least);
        }
        is_new
    }

    /// Whether the round trip before this loss lost nothing.
    fn is_lone(&self, loss: Loss) -> bool {
        loss.granted_at >= self.cut_at + loss.round_trip
    }

    /// Whether the path has shown that it cannot take `least`: it is already below that, or is slow
    /// and loses in every round trip with hardly more.
    fn is_narrow(&self, loss: Loss, least: u64) -> bool {
        let overflows = loss.took_long && !self.is_lone(loss);
        self.bytes < least || (overflows && self.bytes < least + least / 8)
    }

    fn undo_cut(&mut self) {
        self.bytes = self.bytes.max(self.before_cut);
    }

    fn grow(&mut self, arrived: u64, bounds: Bounds) {
        self.bytes = (self.bytes).saturating_add(arrived * bounds.growth / self.bytes);
    }
}

struct Path {
    limit: Limit,
    active_at: Nanos,
    /// Bytes that were given up on since the limit last fell, and have not come after all.
    missing: u64,
}

pub(super) struct Limits {
    downlink: Limit,
    paths: FxHashMap<HostId, Path>,
    /// When to look again for senders that have gone quiet.
    sweep_at: Nanos,
    /// The bytes that came since a path's limit last fell: in all, and by paths that have a limit.
    arrived: u64,
    arrived_lossy: u64,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            downlink: Limit::NONE,
            paths: FxHashMap::default(),
            sweep_at: 0,
            arrived: 0,
            arrived_lossy: 0,
        }
    }
}

impl Limits {
    pub fn of_downlink(&self) -> u64 {
        self.downlink.bytes
    }

    pub fn of_path(&self, sender: HostId) -> Option<u64> {
        self.paths.get(&sender).map(|path| path.limit.bytes)
    }

    pub fn lowest(&self) -> u64 {
        let paths = self.paths.values().map(|path| path.limit.bytes);
        paths.fold(self.downlink.bytes, u64::min)
    }

    /// Raises the limits. A path's ends once it passes the most.
    pub fn arrived(&mut self, now: Nanos, sender: HostId, bytes: u64, bounds: Bounds) {
        if now >= self.sweep_at {
            self.sweep(now);
        }
        self.downlink.grow(bytes, bounds);
        self.arrived += bytes;
        if let Some(path) = self.paths.get_mut(&sender) {
            self.arrived_lossy += bytes;
            path.limit.grow(bytes, bounds);
            path.active_at = now;
            if path.limit.bytes > bounds.most {
                self.paths.remove(&sender);
            }
        }
    }

    pub fn lost(&mut self, now: Nanos, sender: HostId, loss: Loss, bounds: Bounds) {
        let is_newcomer = !self.paths.contains_key(&sender);
        if is_newcomer {
            self.sweep(now);
        }
        if !is_newcomer || self.paths.len() < MOST_PATHS {
            let path = self.paths.entry(sender).or_insert(Path {
                limit: Limit::NONE,
                active_at: now,
                missing: 0,
            });
            path.active_at = now;
            path.missing += loss.bytes;
            let least = match path.limit.is_narrow(loss, bounds.least) {
                true => bounds.least.min(NARROW_BYTES),
                false => bounds.least,
            };
            if !path.limit.cut(now, loss, Bounds { least, ..bounds }) {
                return;
            }
            path.missing = loss.bytes;
        }
        let most_lose = self.arrived_lossy >= self.arrived / 100 * BLAMED_PERCENT;
        (self.arrived, self.arrived_lossy) = (0, 0);
        if self.paths.len() > 1 && (is_newcomer || most_lose) {
            self.downlink.cut(now, loss, bounds);
        }
    }

    fn sweep(&mut self, now: Nanos) {
        self.paths.retain(|_, path| now <= path.active_at + MEMORY);
        self.sweep_at = now + MEMORY / 8;
    }

    /// Bytes that seemed lost were only late. Once that holds for all of them, their cut is undone.
    /// A path that overflows reorders too, so some of them prove nothing.
    pub fn came_late(&mut self, sender: HostId, bytes: u64) {
        if let Some(path) = self.paths.get_mut(&sender).filter(|path| path.missing > 0) {
            path.missing = path.missing.saturating_sub(bytes);
            if path.missing == 0 {
                path.limit.undo_cut();
                self.downlink.undo_cut();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MILLISECOND;

    const BOUNDS: Bounds = Bounds {
        least: 1 << 20,
        most: 1 << 30,
        growth: 48_000,
    };

    const LOSS: Loss = Loss {
        bytes: 1000,
        granted_at: 0,
        round_trip: 1,
        used: 2 << 20,
        link_was_full: false,
        took_long: false,
    };

    /// The downlink's limit after 100 ms in which each of four senders brings a megabyte every
    /// millisecond, and the first `lossy` of them lose some of it.
    fn downlink_limit(lossy: HostId) -> u64 {
        let mut limits = Limits::default();
        for now in (1..100).map(|ms| ms * MILLISECOND) {
            for sender in 0..lossy {
                (0..4).for_each(|from| limits.arrived(now, from, 250_000, BOUNDS));
                let loss = Loss {
                    granted_at: now - 1,
                    used: 100 << 20,
                    ..LOSS
                };
                limits.lost(now, sender, loss, BOUNDS);
            }
        }
        assert!(limits.of_path(0) < Some(2 * BOUNDS.least) && limits.of_path(4).is_none());
        limits.of_downlink()
    }

    #[test]
    fn the_limit_of_a_sender_that_has_finished_ends_while_others_send() {
        let mut limits = Limits::default();
        limits.lost(1, 0, LOSS, BOUNDS);
        limits.arrived(MEMORY / 2, 1, 1000, BOUNDS);
        assert!(limits.lowest() < 2 << 20);
        limits.arrived(2 * MEMORY, 1, 1000, BOUNDS);
        assert_eq!(limits.lowest(), u64::MAX);
    }

    #[test]
    fn a_cut_is_undone_only_when_all_that_seemed_lost_has_come() {
        let mut limits = Limits::default();
        (1..3).for_each(|now| limits.lost(now, 0, LOSS, BOUNDS));
        limits.came_late(0, 1999);
        assert!(limits.lowest() < 2 << 20);
        limits.came_late(0, 1);
        assert_eq!(limits.lowest(), u64::MAX);
    }

    #[test]
    fn the_downlink_is_blamed_only_when_most_of_its_data_is_on_lossy_paths() {
        assert_eq!(downlink_limit(1), u64::MAX);
        assert!(downlink_limit(2) > 50 << 20);
        assert!(downlink_limit(4) < 2 * BOUNDS.least);
    }
}
