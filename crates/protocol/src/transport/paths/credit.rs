//! The controller: how much credit the downlink and each path may have, and in what grants.
//!
//! A sender that loses bytes gets a limit of its own, so that one slow or crowded path does not hold
//! up the others. The limit for the whole downlink falls only when the losses are not a few paths' fault.

use super::downlink::MOST_IN_FLIGHT;
use super::limit::{KEPT, Limit, Loss};
use super::{GRANTS, Paths, Route};
use crate::transport::config::Config;
use crate::{HostId, Nanos};

/// The downlink is to blame if the senders that lose bytes bring this much of its data:
/// `journal/loss-limits.md`.
const BLAMED_PERCENT: u64 = 75;

/// When a grant was made, how much credit was outstanding with it, and what the link had brought.
#[derive(Clone, Copy, Debug, Default)]
pub(in crate::transport) struct Issue {
    pub at: Nanos,
    pub(super) granted: u64,
    brought: u64,
    is_marked: bool,
}

impl Paths {
    /// The most credit on a downlink that loses nothing.
    pub fn window(&self) -> u64 {
        self.downlink.window(&self.sizes)
    }

    /// The same, without its stretch for late senders.
    pub fn steady_window(&self) -> u64 {
        self.downlink.steady_window(&self.sizes)
    }

    /// The most credit on the downlink.
    fn most_credit(&self) -> u64 {
        self.window().min(self.limit.bytes)
    }

    /// When the downlink takes a grant of up to `need` bytes with `granted` out, unless it has to wait
    /// for data.
    pub fn opens_at(&self, granted: u64, need: u64) -> Option<Nanos> {
        let limit = self.most_credit();
        let has_room = granted == 0 || granted + self.grant_within(limit).min(need) <= limit;
        has_room.then(|| self.downlink.pause(granted))
    }

    /// Whether a path takes a grant, on top of the credit that it has. All that lag have `apart`.
    pub fn has_room(&self, sender: HostId, granted: impl FnOnce() -> u64, apart: u64) -> bool {
        let lags = self.lagging_senders.has(sender);
        let own = lags.then(|| self.steady_window().min(self.limit.bytes));
        let limit = self.limit_of(sender).into_iter().chain(own).min();
        limit.is_none_or(|limit| {
            let granted = granted();
            let fits = granted + self.grant_within(limit) <= limit;
            fits && (!lags || self.has_room_apart(sender, granted, apart))
        })
    }

    /// Senders that lag and lose bytes may all stand in one queue, as in the core. So they share one limit.
    fn has_room_apart(&self, sender: HostId, granted: u64, apart: u64) -> bool {
        let (most, path) = (self.most_credit(), self.table.get(&sender));
        match most < self.window() || path.is_some_and(|path| path.limit.is_some()) {
            true => apart + self.grant_within(most) <= most,
            false => granted == 0 || apart < MOST_IN_FLIGHT,
        }
    }

    /// The most in one grant to a sender, if a limit is too low for whole quanta.
    pub fn narrow_grant(&self, config: &Config, sender: HostId) -> Option<u64> {
        let limit = self.most_credit();
        let grant = self.grant_within(self.limit_of(sender).map_or(limit, |own| own.min(limit)));
        let whole = || config.bytes_of(grant as u32 / config.payload_bytes());
        (grant < self.sizes.quantum).then(|| self.sizes.quantum.min(whole().into()))
    }

    fn grant_within(&self, limit: u64) -> u64 {
        match limit < self.sizes.least.min(self.sizes.window) {
            true => self.sizes.quantum.min(limit / GRANTS),
            false => self.sizes.quantum,
        }
    }

    pub(super) fn limit_of(&self, sender: HostId) -> Option<u64> {
        let by_loss = self.table.get(&sender).and_then(|path| path.limit);
        let by_rate = self.downlink.window_of(sender, &self.sizes);
        let both = by_loss
            .map(|(limit, _)| limit.bytes)
            .into_iter()
            .chain(by_rate);
        both.min()
    }

    /// Whether loss holds some sender to less than one cut would leave it.
    pub fn is_loss_bound(&self) -> bool {
        let limits = self.table.values().filter_map(|path| path.limit);
        let lowest = limits.fold(self.limit.bytes, |least, (limit, _)| least.min(limit.bytes));
        (lowest as f64) < KEPT * self.window() as f64
    }

    /// Notes a grant of `bytes`, on top of `granted`.
    pub fn issue(&mut self, now: Nanos, granted: u64, bytes: u64) -> Issue {
        self.downlink.grant(now, granted);
        Issue {
            at: now,
            granted: granted + bytes,
            is_marked: false,
            brought: self.brought,
        }
    }

    /// Stands for the grant of data that comes now, with a switch's mark.
    pub fn issue_of_marked(&self, now: Nanos, granted: u64) -> Issue {
        Issue {
            at: now.saturating_sub(self.downlink.round_trip()),
            granted,
            is_marked: true,
            brought: self.brought,
        }
    }

    /// Bytes came over the link, which raises the limits. A path's ends once it passes the window.
    pub fn arrived(&mut self, now: Nanos, (sender, route): (HostId, Route), bytes: u64) {
        self.sweep(now);
        self.downlink.arrived(now, &self.sizes, sender, bytes);
        let law = self.law(route);
        self.limit.grow(bytes, law.growth);
        self.brought += bytes;
        self.since_cut.all += bytes;
        if let Some(path) = self.table.get_mut(&sender)
            && let Some((limit, active_at)) = &mut path.limit
        {
            self.since_cut.lossy += bytes;
            limit.grow(bytes, law.growth);
            limit.bytes = limit.bytes.min(law.most);
            *active_at = now;
            if limit.bytes > self.downlink.window(&self.sizes) {
                path.limit = None;
                self.limited -= 1;
            }
        }
    }

    /// Bytes of a grant did not come, and `granted` is out now.
    pub fn lost(
        &mut self,
        now: Nanos,
        (sender, route): (HostId, Route),
        issue: Issue,
        bytes: u64,
        granted: u64,
    ) {
        self.sweep(now);
        // Where bytes are really lost, waiting for late ones only delays the repair.
        self.tail /= 2;
        let full = self.sizes.bytes_in(now.saturating_sub(issue.at)).max(1);
        let loss = Loss {
            bytes,
            granted_at: issue.at,
            timeout: self.timeout(),
            used: issue.granted.max(granted),
            filled: ((self.brought - issue.brought) as f64 / full as f64).min(1.0),
            least: self.law(route).least,
            is_slow: !issue.is_marked
                && self.sizes.bytes_in(self.downlink.took) > 2 * self.sizes.least,
            window: self.window(),
        };
        let path = self.table.entry(sender).or_default();
        let is_newcomer = path.limit.is_none();
        self.limited += usize::from(is_newcomer);
        let (limit, active_at) = path.limit.get_or_insert((Limit::NONE, now));
        *active_at = now;
        if limit.cut(now, loss) {
            let came = std::mem::take(&mut self.since_cut);
            let most_lose = came.lossy >= came.all / 100 * BLAMED_PERCENT;
            if self.limited > 1 && (is_newcomer || most_lose) {
                self.limit.cut(now, loss);
            }
        }
    }

    /// Bytes that seemed lost were only late.
    pub fn came_late(&mut self, sender: HostId, bytes: u64) {
        let limit = self.table.get_mut(&sender).and_then(|p| p.limit.as_mut());
        if limit.is_some_and(|(limit, _)| limit.came_late(bytes)) {
            self.limit.undo();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::MEMORY;
    use super::*;
    use crate::transport::Policy;
    use crate::{MILLISECOND, SECOND};

    const TIME: Nanos = 32 * MILLISECOND;

    /// At 25 Gbps, on a path so long that the window is 66 MB.
    fn paths() -> Paths {
        let mut paths = Paths::new(9, &Config::new(Policy::FifoTiers, 3_125_000_000, 8972));
        (paths.downlink).sample(0, &paths.sizes, 0, (Issue::default(), TIME), SECOND);
        paths
    }

    fn lose(paths: &mut Paths, now: Nanos, sender: HostId) {
        let issue = paths.issue(now - 1, paths.window(), 0);
        paths.lost(now, (sender, Route::Direct), issue, 1000, 0);
    }

    /// The downlink's limit after 100 ms in which each of four senders brings a megabyte every
    /// millisecond, and the first `lossy` of them lose some of it.
    fn downlink_limit(lossy: HostId) -> u64 {
        let mut paths = paths();
        for now in (1..100).map(|ms| ms * MILLISECOND) {
            for sender in 0..lossy {
                (0..4).for_each(|from| paths.arrived(now, (from, Route::Direct), 250_000));
                lose(&mut paths, now, sender);
            }
        }
        assert!(paths.limit_of(0) < Some(2 << 20) && paths.limit_of(4).is_none());
        paths.limit.bytes
    }

    #[test]
    fn the_limit_of_a_sender_that_has_finished_ends_while_others_send() {
        let mut paths = paths();
        lose(&mut paths, 1, 0);
        paths.arrived(MEMORY / 2, (1, Route::Direct), 1000);
        assert!(paths.limit_of(0) < Some(paths.window()));
        paths.arrived(2 * MEMORY, (1, Route::Direct), 1000);
        assert_eq!(paths.limit_of(0), None);
    }

    #[test]
    fn cuts_in_a_row_are_undone_together_when_all_that_seemed_lost_has_come() {
        let mut paths = paths();
        (1..=3).for_each(|ms| lose(&mut paths, ms * MILLISECOND, 0));
        paths.came_late(0, 2999);
        assert!(paths.limit_of(0) < Some(paths.window() / 2) && paths.is_loss_bound());
        paths.came_late(0, 1);
        assert_eq!(paths.limit_of(0), Some(u64::MAX));
    }

    #[test]
    fn the_downlink_is_blamed_only_when_most_of_its_data_is_on_lossy_paths() {
        assert_eq!(downlink_limit(1), u64::MAX);
        assert!(downlink_limit(2) > 32 << 20);
        assert!(downlink_limit(4) < 2 << 20);
    }

    #[test]
    fn a_loss_costs_less_the_more_of_the_link_this_host_filled() {
        let percent_kept = |filled: u64| {
            let mut paths = paths();
            let issue = paths.issue(TIME, paths.window(), 0);
            paths.arrived(
                2 * TIME,
                (0, Route::Direct),
                paths.sizes.bytes_in(TIME) * filled / 100,
            );
            paths.lost(2 * TIME, (0, Route::Direct), issue, 1000, 0);
            (100 * paths.limit_of(0).unwrap() + 1000) / paths.window()
        };
        assert_eq!([100, 85, 50].map(percent_kept), [94, 79, 70]);
    }
}
