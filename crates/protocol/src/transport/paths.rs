//! The table of paths: what this host has learnt of the way to each peer, and from it. A path that
//! gives no trouble has no entry.
//!
//! A sender that loses bytes gets a limit of its own, so that one slow or crowded path does not hold
//! up the others. The limit for the whole downlink falls only when the losses are not a few paths' fault.

use rustc_hash::FxHashMap;

use super::config::Config;
use super::limit::{Bounds, Limit, Loss};
use super::shape::{Search, Shape};
use crate::{HostId, Nanos, SECOND};

/// The downlink is to blame if the senders that lose bytes bring this much of its data:
/// `journal/loss-limits.md`.
const BLAMED_PERCENT: u64 = 75;
/// What was learnt from a peer's data ends after this long without more to show it.
const MEMORY: Nanos = SECOND;
/// A shape ends after this long without use.
const SHAPE_MEMORY: Nanos = 600 * SECOND;

#[derive(Default)]
struct Path {
    /// To the peer.
    search: Search,
    sent_at: Nanos,
    /// From the peer, with when its data last came or was lost.
    limit: Option<(Limit, Nanos)>,
    /// How long its data may take, if that is longer than others', and when it last took half of that.
    patience: Option<(Nanos, Nanos)>,
}

pub(super) struct Paths {
    table: FxHashMap<HostId, Path>,
    downlink: Limit,
    /// How many paths have a limit.
    limited: usize,
    /// The bytes that came since a path's limit last fell: in all, and by paths that have a limit.
    arrived: u64,
    arrived_lossy: u64,
    sweep_at: Nanos,
}

impl Default for Paths {
    fn default() -> Self {
        Self {
            table: FxHashMap::default(),
            downlink: Limit::NONE,
            limited: 0,
            arrived: 0,
            arrived_lossy: 0,
            sweep_at: 0,
        }
    }
}

impl Paths {
    /// The shape of a burst of so many bytes, which may be a repeat, and its rung if it is a probe.
    pub fn shape_for(
        &mut self,
        now: Nanos,
        config: &Config,
        to: HostId,
        burst @ (_, repeat): (u32, bool),
        timeout: Nanos,
    ) -> (Shape, Option<u8>) {
        if !repeat && !self.table.contains_key(&to) {
            return (Shape::at(config, 0), None);
        }
        self.sweep(now);
        let path = self.table.entry(to).or_default();
        path.sent_at = now;
        let (rung, asks) = path.search.choose(now, config, burst, timeout);
        (Shape::at(config, rung), asks.then_some(rung))
    }

    pub fn heard(&mut self, now: Nanos, by: HostId, rung: u8) {
        if let Some(path) = self.table.get_mut(&by) {
            path.search.heard(now, rung);
        }
    }

    /// The peers that grant credit and get none of the data in any shape, and for how long.
    pub fn unheard(&self, now: Nanos) -> impl Iterator<Item = (HostId, Nanos)> {
        (self.table.iter()).filter_map(move |(&peer, path)| Some((peer, path.search.unheard(now)?)))
    }

    /// The path in use with the costliest shape, unless all have the best.
    pub fn narrowest(&self, now: Nanos, config: &Config) -> Option<(Shape, HostId)> {
        let in_use = self
            .table
            .iter()
            .filter(|(_, p)| now < p.sent_at + SHAPE_MEMORY);
        let (rung, peer) = in_use.map(|(&peer, p)| (p.search.rung, peer)).max()?;
        (rung > 0).then(|| (Shape::at(config, rung), peer))
    }

    pub fn downlink_limit(&self) -> u64 {
        self.downlink.bytes
    }

    pub fn limit_of(&self, sender: HostId) -> Option<u64> {
        Some(self.table.get(&sender)?.limit?.0.bytes)
    }

    pub fn lowest_limit(&self) -> u64 {
        let limits = self.table.values().filter_map(|path| path.limit);
        limits.fold(self.downlink.bytes, |least, (limit, _)| {
            least.min(limit.bytes)
        })
    }

    /// Raises the limits. A path's ends once it passes the most.
    pub fn arrived(&mut self, now: Nanos, sender: HostId, bytes: u64, bounds: Bounds) {
        self.sweep(now);
        self.downlink.grow(bytes, bounds);
        self.arrived += bytes;
        if let Some(path) = self.table.get_mut(&sender)
            && let Some((limit, active_at)) = &mut path.limit
        {
            self.arrived_lossy += bytes;
            limit.grow(bytes, bounds);
            *active_at = now;
            if limit.bytes > bounds.most {
                path.limit = None;
                self.limited -= 1;
            }
        }
    }

    pub fn lost(&mut self, now: Nanos, sender: HostId, loss: Loss, bounds: Bounds) {
        self.sweep(now);
        let path = self.table.entry(sender).or_default();
        let is_newcomer = path.limit.is_none();
        self.limited += usize::from(is_newcomer);
        let (limit, active_at) = path.limit.get_or_insert((Limit::NONE, now));
        *active_at = now;
        if !limit.cut(now, loss, limit.path_bounds(loss, bounds)) {
            return;
        }
        let most_lose = self.arrived_lossy >= self.arrived / 100 * BLAMED_PERCENT;
        (self.arrived, self.arrived_lossy) = (0, 0);
        if self.limited > 1 && (is_newcomer || most_lose) {
            self.downlink.cut(now, loss, bounds);
        }
    }

    /// Bytes that seemed lost were only late.
    pub fn came_late(&mut self, sender: HostId, bytes: u64) {
        let limit = self.table.get_mut(&sender).and_then(|p| p.limit.as_mut());
        if limit.is_some_and(|(limit, _)| limit.came_late(bytes)) {
            self.downlink.undo();
        }
    }

    /// The least timeout for a sender's data. One slow sender among many hardly moves the host's own.
    pub fn patience(&self, sender: HostId) -> Nanos {
        let patience = self.table.get(&sender).and_then(|path| path.patience);
        patience.map_or(0, |patience| patience.0)
    }

    /// A sender's data came only after this long, which is near the host's timeout or past it.
    pub fn kept_waiting(&mut self, now: Nanos, sender: HostId, time: Nanos) {
        let wanted = (2 * time).min(SECOND);
        let patience = &mut self.table.entry(sender).or_default().patience;
        let before = patience.map_or(0, |patience| patience.0);
        if 2 * wanted >= before {
            *patience = Some((wanted.max(before), now));
        }
    }

    fn sweep(&mut self, now: Nanos) {
        if now < self.sweep_at {
            return;
        }
        self.sweep_at = now + MEMORY / 8;
        self.table.retain(|_, path| {
            let ended = path.limit.take_if(|limit| now > limit.1 + MEMORY);
            self.limited -= usize::from(ended.is_some());
            path.patience.take_if(|patience| now > patience.1 + MEMORY);
            let is_shaped = !path.search.is_at_rest(now) && now < path.sent_at + SHAPE_MEMORY;
            is_shaped || path.limit.is_some() || path.patience.is_some()
        });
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
        timeout: 10 * MILLISECOND,
        used: 2 << 20,
        link_was_full: false,
        took_long: false,
    };

    /// The downlink's limit after 100 ms in which each of four senders brings a megabyte every
    /// millisecond, and the first `lossy` of them lose some of it.
    fn downlink_limit(lossy: HostId) -> u64 {
        let mut paths = Paths::default();
        for now in (1..100).map(|ms| ms * MILLISECOND) {
            for sender in 0..lossy {
                (0..4).for_each(|from| paths.arrived(now, from, 250_000, BOUNDS));
                let loss = Loss {
                    granted_at: now - 1,
                    used: 100 << 20,
                    ..LOSS
                };
                paths.lost(now, sender, loss, BOUNDS);
            }
        }
        assert!(paths.limit_of(0) < Some(2 * BOUNDS.least) && paths.limit_of(4).is_none());
        paths.downlink_limit()
    }

    #[test]
    fn the_limit_of_a_sender_that_has_finished_ends_while_others_send() {
        let mut paths = Paths::default();
        paths.lost(1, 0, LOSS, BOUNDS);
        paths.arrived(MEMORY / 2, 1, 1000, BOUNDS);
        assert!(paths.lowest_limit() < 2 << 20);
        paths.arrived(2 * MEMORY, 1, 1000, BOUNDS);
        assert_eq!(paths.lowest_limit(), u64::MAX);
    }

    #[test]
    fn a_cut_is_undone_only_when_all_that_seemed_lost_has_come() {
        let mut paths = Paths::default();
        (1..3).for_each(|now| paths.lost(now, 0, LOSS, BOUNDS));
        paths.came_late(0, 1999);
        assert!(paths.lowest_limit() < 2 << 20);
        paths.came_late(0, 1);
        assert_eq!(paths.lowest_limit(), u64::MAX);
    }

    #[test]
    fn the_downlink_is_blamed_only_when_most_of_its_data_is_on_lossy_paths() {
        assert_eq!(downlink_limit(1), u64::MAX);
        assert!(downlink_limit(2) > 50 << 20);
        assert!(downlink_limit(4) < 2 * BOUNDS.least);
    }

    #[test]
    fn cuts_in_a_row_are_undone_together() {
        let mut paths = Paths::default();
        for now in [1, 2, 3].map(|ms| ms * MILLISECOND) {
            let loss = Loss {
                granted_at: now - 1,
                ..LOSS
            };
            paths.lost(now, 0, loss, BOUNDS);
        }
        paths.came_late(0, 3 * LOSS.bytes);
        assert_eq!(paths.lowest_limit(), u64::MAX);
    }

    #[test]
    fn a_lone_loss_on_a_link_full_of_its_own_flows_costs_little() {
        let bounds = Bounds {
            most: 100 << 20,
            ..BOUNDS
        };
        let limit_after = |link_was_full| {
            let mut paths = Paths::default();
            let loss = Loss {
                granted_at: SECOND,
                used: bounds.most,
                link_was_full,
                ..LOSS
            };
            paths.lost(SECOND + 1, 0, loss, bounds);
            paths.lowest_limit() >> 20
        };
        assert_eq!([true, false].map(limit_after), [94, 70]);
    }
}
