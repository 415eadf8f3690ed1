//! The right of way at one device.
//!
//! A device serves what it has been given in turn, and a synced write takes several turns. So only the best writes
//! give it requests, and large reads and upkeep make way for a sync that a caller is likely to wait for. Ranked writes
//! do not, since their callers would lose more by the idle device. The constants are from `journal/order-at-a-disk.md`.

use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use smallvec::SmallVec;

use crate::segment::lane::Standing;

/// So many writes give a device requests at once. With fewer it would idle between them, and more would only lengthen
/// its queue.
pub const STREAMS: usize = 2;
/// A write waits no longer for better ones, so that it neither starves nor waits for one that hangs.
pub const PATIENCE: Duration = Duration::from_millis(100);
/// A request up to this size holds up others for about the device's delay, and so waits for nothing.
pub const SLIGHT_BYTES: usize = 128 << 10;
/// A write of a short coflow up to this size lasts about as long as its sync.
pub const BRIEF_BYTES: usize = 4 * SLIGHT_BYTES;

/// The device idles during a sync. So requests wait for syncs for at most this fraction of the time, and at most
/// [`LONGEST_WAIT`] at once.
const WAITING_SHARE: u32 = 8;
const LONGEST_WAIT: Duration = Duration::from_millis(10);

/// What large requests make way for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Passer {
    /// A write that is giving the device its requests.
    Stream(Standing),
    /// A commit that something waits for, or a write that saves the last of what its coflow has brought: its sync, or
    /// all of a [brief](BRIEF_BYTES) one.
    Sync,
}

#[derive(Default)]
pub struct Way {
    state: Mutex<State>,
    cleared: Condvar,
}

#[derive(Default)]
struct State {
    passers: SmallVec<[Passer; 4]>,
    waiters: usize,
    /// Waits for syncs are counted up to the first time, and have all been earned back by the second.
    account: Option<(Instant, Instant)>,
}

impl State {
    fn is_outranked(&self, write: Standing) -> bool {
        let outranks = |it: &&Passer| matches!(it, Passer::Stream(other) if other.outranks(write));
        self.passers.iter().filter(outranks).count() >= STREAMS
    }

    fn has_sync(&self) -> bool {
        self.passers.contains(&Passer::Sync)
    }

    fn allowance(&self, now: Instant) -> Duration {
        let owed = (self.account).map_or(Duration::ZERO, |(_, repaid_at)| repaid_at - now);
        LONGEST_WAIT.saturating_sub(owed / WAITING_SHARE)
    }

    /// Time in which several requests wait counts once.
    fn charge(&mut self, from: Instant, to: Instant) {
        let (counted_to, repaid_at) = self.account.unwrap_or((from, from));
        let from = from.max(counted_to);
        self.account = Some((to, repaid_at.max(from) + (to - from) * WAITING_SHARE));
    }
}

/// Has requests make way until it is dropped.
pub struct Passing<'a> {
    way: &'a Way,
    passer: Passer,
}

impl Drop for Passing<'_> {
    fn drop(&mut self) {
        let mut state = self.way.state();
        let own = state.passers.iter().position(|it| *it == self.passer);
        own.map(|own| state.passers.swap_remove(own));
        let is_awaited = state.waiters > 0;
        drop(state);
        if is_awaited {
            self.way.cleared.notify_all();
        }
    }
}

impl Way {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }

    pub fn pass(&self, passer: Passer) -> Passing<'_> {
        self.state().passers.push(passer);
        Passing { way: self, passer }
    }

    /// Forgets all passers, whose jobs have been [written off](crate::directory::watch::Watch::write_off).
    pub fn clear(&self) {
        self.state().passers.clear();
    }

    /// Call it before each request of a write that `began` then.
    pub fn wait_for_turn(&self, write: Standing, began: Instant, bytes: usize) {
        if bytes > SLIGHT_BYTES {
            let left = PATIENCE.saturating_sub(began.elapsed());
            drop(self.wait(self.state(), left, |it| it.is_outranked(write)));
            if write == Standing::UPKEEP {
                self.make_way(bytes);
            }
        }
    }

    /// Call it before a request that has no rank, such as a read. Those share the device with all writes.
    pub fn make_way(&self, bytes: usize) {
        if bytes > SLIGHT_BYTES
            && let state = self.state()
            && state.has_sync()
        {
            let start = Instant::now();
            let allowance = state.allowance(start);
            let mut state = self.wait(state, allowance, State::has_sync);
            state.charge(start, Instant::now());
        }
    }

    fn wait<'a>(
        &self,
        mut state: MutexGuard<'a, State>,
        longest: Duration,
        is_held: impl Fn(&State) -> bool,
    ) -> MutexGuard<'a, State> {
        state.waiters += 1;
        let waited = (self.cleared).wait_timeout_while(state, longest, |it| is_held(it));
        (state, _) = waited.expect("no holder panics");
        state.waiters -= 1;
        state
    }
}

#[cfg(test)]
mod tests {
    use tagflow_protocol::Ticket;

    use super::*;
    use crate::segment::lane::Lane;

    fn standing(micros: u64, rank: u64) -> Standing {
        let (lane, host, salt) = (Lane::Bulk, 0, 0);
        let coflow = Some(Ticket { micros, host, salt });
        Standing { lane, rank, coflow }
    }

    #[test]
    fn a_write_waits_for_two_better_ones_of_other_coflows() {
        let mut state = State::default();
        (state.passers).extend([standing(1, 10), standing(2, 20)].map(Passer::Stream));
        let writes = [standing(3, 30), standing(3, 20), standing(2, 30)];
        assert_eq!(
            writes.map(|it| state.is_outranked(it)),
            [true, false, false]
        );
        assert!(!state.has_sync());
    }

    #[test]
    fn passers_that_are_written_off_hold_up_nothing() {
        let way = Way::default();
        let _hung = way.pass(Passer::Sync);
        way.clear();
        assert!(!way.state().has_sync());
    }

    #[test]
    fn an_awaited_sync_holds_up_reads_and_upkeep_and_no_ranked_write() {
        let waits = |request: fn(&Way)| {
            let way = Way::default();
            let _sync = way.pass(Passer::Sync);
            request(&way);
            way.state().account.is_some()
        };
        let requests: [fn(&Way); 4] = [
            |way| way.make_way(BRIEF_BYTES),
            |way| way.wait_for_turn(Standing::UPKEEP, Instant::now(), BRIEF_BYTES),
            |way| way.wait_for_turn(standing(2, 20), Instant::now(), BRIEF_BYTES),
            |way| way.make_way(SLIGHT_BYTES),
        ];
        assert_eq!(requests.map(waits), [true, true, false, false]);
    }

    #[test]
    fn requests_wait_only_their_share_of_the_time_however_many_wait() {
        let (mut state, start, write) =
            (State::default(), Instant::now(), Duration::from_millis(1));
        let (mut now, mut waited) = (start, Duration::ZERO);
        for _ in 0..100_000 {
            let wait = state.allowance(now);
            assert!(wait <= LONGEST_WAIT);
            state.charge(now, now + wait);
            state.charge(now, now + wait);
            (now, waited) = (now + wait + write, waited + wait);
        }
        let share = waited.div_duration_f64(now - start) * f64::from(WAITING_SHARE);
        assert!((0.99..1.01).contains(&share), "{share}");
    }
}
