//! Decides when each receiver next looks at the sockets.
//!
//! A stream's looks are a step apart, whoever takes them, so that each finds a whole batch. A receiver that
//! has done its batch books the next free one. So as many are awake as a batch takes steps, and each sleeps at
//! most once for each batch. See `journal/receiving.md`.

use tagflow_protocol::Nanos;

/// A receiver rests if so many looks are booked.
const MOST_BOOKED: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shift {
    Work,
    /// It sleeps until then, whatever arrives.
    Booked(Nanos),
    /// Until data arrives.
    Watch,
    /// Until it is called.
    Rest,
}

pub struct Shifts {
    shifts: Vec<Shift>,
    /// So many of the first may be called.
    pub callable: usize,
    step: Nanos,
    /// How long a backlog lasts before another receiver joins.
    backlog: Nanos,
    looked_at: Nanos,
    /// If the last look left data behind, when to call another.
    call_at: Option<Nanos>,
    called_at: Nanos,
}

impl Shifts {
    pub fn new(receivers: usize, step: Nanos, backlog: Nanos) -> Self {
        Self {
            shifts: vec![Shift::Work; receivers],
            callable: receivers,
            step,
            backlog,
            looked_at: 0,
            call_at: None,
            called_at: 0,
        }
    }

    /// The looks that are still to come. One that is a step overdue has lost its core.
    fn booked(&self, now: Nanos) -> impl Iterator<Item = Nanos> {
        self.shifts.iter().filter_map(move |shift| match *shift {
            Shift::Booked(at) if now < at + self.step => Some(at),
            _ => None,
        })
    }

    /// It is always the first that rests, whose cache is warmest.
    fn call(&mut self, now: Nanos) -> Option<usize> {
        let receiver = self
            .shifts
            .iter()
            .take(self.callable)
            .position(|it| *it == Shift::Rest)?;
        (self.shifts[receiver], self.called_at) = (Shift::Work, now);
        Some(receiver)
    }

    /// Data may be waiting. Returns a receiver for the caller to wake, if none has looked for `patience`.
    pub fn call_if_late(&mut self, now: Nanos, patience: Nanos) -> Option<usize> {
        if now < (self.looked_at + self.step).max(self.called_at) + patience {
            return None;
        }
        // One that should have been woken by the data has no core.
        for shift in self.shifts.iter_mut().filter(|it| **it == Shift::Watch) {
            *shift = Shift::Work;
        }
        self.call(now)
    }

    /// A receiver is about to read the sockets.
    pub fn look(&mut self, receiver: usize, now: Nanos) {
        (self.shifts[receiver], self.looked_at) = (Shift::Work, now);
    }

    /// A receiver has its batch, and `is_behind` if it left data. Returns another for it to wake.
    pub fn has_read(&mut self, now: Nanos, is_behind: bool) -> Option<usize> {
        if !is_behind {
            self.call_at = None;
            return None;
        }
        let call_at = *self.call_at.get_or_insert(now + self.backlog);
        if now < call_at || self.booked(now).next().is_some() {
            return None;
        }
        self.call_at = Some(now + self.backlog);
        self.call(now)
    }

    /// What a receiver does after its batch. With `gathers`, more data is on its way.
    pub fn next(&mut self, receiver: usize, now: Nanos, gathers: bool) -> Shift {
        let booked = self.booked(now).count();
        let look_at = self.booked(now).fold(self.looked_at, Nanos::max) + self.step;
        let shift = match gathers {
            true if self.call_at.is_some() || look_at <= now => Shift::Work,
            true if booked < MOST_BOOKED => Shift::Booked(look_at),
            false if booked == 0 && !self.shifts.contains(&Shift::Watch) => Shift::Watch,
            _ => Shift::Rest,
        };
        self.shifts[receiver] = shift;
        shift
    }
}

#[cfg(test)]
mod tests {
    use super::Shift::{Booked, Rest, Watch, Work};
    use super::*;

    const STEP: Nanos = 40;
    const BACKLOG: Nanos = 100;
    const PATIENCE: Nanos = 400;

    /// The first of four receivers watches, and the others rest.
    fn quiet() -> Shifts {
        let mut shifts = Shifts::new(4, STEP, BACKLOG);
        let next = [0, 1, 2, 3].map(|receiver| shifts.next(receiver, 0, false));
        assert_eq!(next, [Watch, Rest, Rest, Rest]);
        shifts
    }

    #[test]
    fn receivers_join_while_a_backlog_lasts_and_then_take_turns_a_step_apart() {
        let mut shifts = quiet();
        shifts.look(0, 1_000);
        let called = [1_000, 1_099, 1_100, 1_199, 1_200].map(|now| shifts.has_read(now, true));
        assert_eq!(called, [None, None, Some(1), None, Some(2)]);
        assert_eq!(shifts.next(0, 1_210, true), Work);
        shifts.look(0, 1_300);
        assert_eq!(shifts.has_read(1_310, false), None);
        let next = [1, 2, 0].map(|receiver| shifts.next(receiver, 1_320, true));
        assert_eq!(next, [Booked(1_340), Booked(1_380), Rest]);
    }

    #[test]
    fn the_last_to_find_the_sockets_empty_watches_them() {
        let mut shifts = quiet();
        for receiver in [0, 1] {
            shifts.look(receiver, 1_000);
            shifts.next(receiver, 1_000, true);
        }
        let next = [(0, 1_040), (1, 1_080)].map(|(receiver, now)| {
            shifts.look(receiver, now);
            shifts.next(receiver, now, false)
        });
        assert_eq!(next, [Rest, Watch]);
    }

    #[test]
    fn a_watcher_that_gets_no_core_is_replaced_and_rests_once_it_is_back() {
        let mut shifts = quiet();
        let called = [439, 440].map(|now| shifts.call_if_late(now, PATIENCE));
        assert_eq!(called, [None, Some(1)]);
        assert_eq!([1, 0].map(|it| shifts.next(it, 600, false)), [Watch, Rest]);
    }
}
