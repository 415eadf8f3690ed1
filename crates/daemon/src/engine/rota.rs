//! Decides when each sending lane wakes.
//!
//! Lanes that have credit to spend sleep until staggered times, and each takes whatever burst is then
//! best. So a burst costs one wake-up at most, no thread uses enough of a core to lose its place to
//! other programs, and one that is held up leaves its burst to the next.

use std::collections::VecDeque;

use tagflow_protocol::Nanos;

use crate::net::Job;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Lane {
    Working,
    Sleeping(Nanos),
    Resting,
    /// It is stuck in a read, or has ended.
    Absent,
}

pub struct Rota {
    lanes: Vec<Lane>,
    stagger: Nanos,
    /// A lane has been told to wake, and has not yet.
    called: bool,
    /// What the engine took, and could not send without waiting. It takes no more meanwhile.
    pub left_over: VecDeque<Job>,
    pub closed: bool,
}

impl Rota {
    pub fn new(stagger: Nanos) -> Self {
        Self {
            lanes: Vec::new(),
            stagger,
            called: false,
            left_over: VecDeque::new(),
            closed: false,
        }
    }

    /// While the lanes rest, the engine takes the bursts. It sends the small ones itself, since
    /// that costs less than waking a thread.
    pub fn is_at_rest(&self) -> bool {
        self.left_over.is_empty()
            && self
                .lanes
                .iter()
                .all(|lane| matches!(lane, Lane::Resting | Lane::Absent))
    }

    fn alarms(&self) -> impl Iterator<Item = Nanos> {
        self.lanes.iter().filter_map(|lane| match lane {
            Lane::Sleeping(until) => Some(*until),
            _ => None,
        })
    }

    /// Whether to wake a lane, because none will be in time for the next burst.
    pub fn call(&mut self, now: Nanos, next_burst: Option<Nanos>) -> bool {
        let unwatched = |due: Nanos| self.alarms().all(|at| at > due.max(now) + self.stagger);
        let needed =
            !self.left_over.is_empty() || (!self.is_at_rest() && next_burst.is_some_and(unwatched));
        let call = needed
            && !self.called
            && self
                .lanes
                .iter()
                .any(|lane| matches!(lane, Lane::Resting | Lane::Sleeping(_)));
        self.called |= call;
        call
    }

    /// Notes that a lane has nothing to send now. Returns when it is to look again, if ever.
    pub fn sleep(&mut self, lane: usize, next_burst: Option<Nanos>) -> Option<Nanos> {
        let after_others = self.alarms().max().map_or(0, |at| at + self.stagger);
        let until = next_burst.map(|due| due.max(after_others));
        self.lanes[lane] = until.map_or(Lane::Resting, Lane::Sleeping);
        until
    }

    /// Counts on a lane no longer.
    pub fn excuse(&mut self, lane: usize) {
        self.lanes[lane] = Lane::Absent;
    }

    /// How many lanes can be counted on.
    pub fn present(&self) -> usize {
        self.lanes
            .iter()
            .filter(|&&lane| lane != Lane::Absent)
            .count()
    }

    /// Also takes in a lane that has just started.
    pub fn wake(&mut self, lane: usize) {
        self.lanes
            .resize(self.lanes.len().max(lane + 1), Lane::Absent);
        (self.lanes[lane], self.called) = (Lane::Working, false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lanes_wake_one_by_one_and_are_called_only_when_none_will_be_in_time() {
        let mut rota = Rota::new(100);
        (0..4).for_each(|lane| rota.wake(lane));
        rota.excuse(3);
        assert_eq!(rota.sleep(0, Some(1_000)), Some(1_000));
        assert_eq!(rota.sleep(1, Some(1_000)), Some(1_100));
        assert!(!rota.call(900, Some(1_000)));
        assert!(rota.call(500, Some(0)), "credit has come early");
        assert!(!rota.call(500, Some(0)), "one is on its way");
        for lane in 0..3 {
            assert!(!rota.is_at_rest());
            rota.wake(lane);
            assert_eq!(rota.sleep(lane, None), None);
        }
        assert!(
            rota.is_at_rest() && !rota.call(2_000, Some(0)),
            "the engine takes it"
        );
    }
}
