//! Decides how many receivers are awake: as few as keep up, since a thread that seldom sleeps costs
//! least for each byte. See `journal/senders-and-receivers.md`.

use tagflow_protocol::Nanos;

use super::crew::Crew;

pub struct Shifts {
    crew: Crew,
    /// One more joins for each such time that a backlog lasts. While none does, they leave at that pace.
    step: Nanos,
    /// The sockets had no backlog until then.
    caught_up_at: Nanos,
    changed_at: Nanos,
}

impl Shifts {
    pub fn new(receivers: usize, patience: Nanos, step: Nanos) -> Self {
        Self {
            crew: Crew::new(receivers, patience),
            step,
            caught_up_at: 0,
            changed_at: 0,
        }
    }

    /// A receiver for the caller to wake, if none has emptied the sockets for `patience`.
    pub fn call(&mut self, now: Nanos, patience: Nanos) -> Option<usize> {
        if now < self.caught_up_at.max(self.changed_at) + patience {
            return None;
        }
        self.changed_at = now;
        self.crew.call(now)
    }

    /// A receiver has filled its batch. Returns another for it to wake.
    pub fn is_behind(&mut self, receiver: usize, now: Nanos) -> Option<usize> {
        self.crew.see(receiver, now);
        self.call(now, self.step)
    }

    /// A receiver has emptied the sockets, and would look again by `next_look`. Returns whether it
    /// is to rest instead. The last one never is.
    pub fn has_caught_up(
        &mut self,
        receiver: usize,
        now: Nanos,
        found_data: bool,
        next_look: Nanos,
    ) -> bool {
        self.crew.see(receiver, now);
        let is_spare = !found_data || now >= self.changed_at + self.step;
        let rests = is_spare && self.crew.at_work(now) > 1;
        self.caught_up_at = if rests { now } else { next_look };
        if rests {
            self.changed_at = now;
            self.crew.rest(receiver);
        }
        rests
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Nanos = 100;
    const PATIENCE: Nanos = 400;

    #[test]
    fn receivers_join_while_a_backlog_lasts_and_then_leave_one_by_one() {
        let mut shifts = Shifts::new(4, PATIENCE, STEP);
        assert!(!shifts.has_caught_up(0, 1_000, true, 1_050));
        let called = [1_149, 1_150, 1_249, 1_250].map(|now| shifts.is_behind(0, now));
        assert_eq!(called, [None, Some(1), None, Some(2)]);
        let turns = [(0, 1_349), (1, 1_350), (2, 1_351), (2, 1_450), (0, 1_550)];
        let rests = turns.map(|(receiver, now)| shifts.has_caught_up(receiver, now, true, now));
        assert_eq!(rests, [false, true, false, true, false]);
    }

    #[test]
    fn a_receiver_that_has_lost_its_core_is_replaced_and_rests_once_it_is_back() {
        let mut shifts = Shifts::new(2, PATIENCE, STEP);
        assert!(!shifts.has_caught_up(0, 1_000, true, 1_050));
        assert_eq!(
            [1_449, 1_450].map(|now| shifts.call(now, PATIENCE)),
            [None, Some(1)]
        );
        assert!(!shifts.has_caught_up(1, 1_600, false, 1_650));
        assert!(shifts.has_caught_up(0, 1_610, false, 1_660));
    }
}
