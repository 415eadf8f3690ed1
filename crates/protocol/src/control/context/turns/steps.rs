//! Cuts a steward's work on a large coflow into steps, between which its host does everything else.
//!
//! The protocol reads no clock, so work is counted by estimates of its time. `journal/steps.md` has the measurements.

use std::collections::VecDeque;

use crate::control::context::{Context, Timer};
use crate::{CoflowId, MILLISECOND, Nanos};

/// After a step the host rests for half as long as that took, so that a small stage need not wait for one at each hop.
const LEAST_REST: Nanos = MILLISECOND;
const LONGEST_REST: Nanos = 100 * MILLISECOND;

/// The step is used up. Whoever gets this changes nothing more, and passes it on.
#[derive(Clone, Copy, Debug)]
pub struct Pause;

#[derive(Default)]
pub struct Steps {
    /// What is left of the present one.
    left: Nanos,
    has_paused: bool,
    /// The stewards that have paused. They take one step each, in turn.
    line: VecDeque<CoflowId>,
    /// When the last one began, until the rest after it is set.
    began: Option<Nanos>,
}

impl Context {
    pub fn begin_step(&mut self) {
        (self.turns.steps.left, self.turns.steps.has_paused) = (self.config.step, false);
    }

    /// Call it before work that cannot be divided, and that takes about so long.
    pub fn spend(&mut self, work: Nanos) -> Result<(), Pause> {
        self.turns.steps.has_paused = self.turns.steps.left == 0;
        self.unless_paused()?;
        self.charge_step(work);
        Ok(())
    }

    /// Passes on a pause that could not be returned.
    pub fn unless_paused(&self) -> Result<(), Pause> {
        (!self.turns.steps.has_paused).then_some(()).ok_or(Pause)
    }

    /// For work that has been done.
    pub fn charge_step(&mut self, work: Nanos) {
        self.turns.steps.left = self.turns.steps.left.saturating_sub(work);
    }

    pub fn await_step(&mut self, id: CoflowId) {
        self.turns.steps.line.push_back(id);
        if self.turns.steps.line.len() == 1 {
            self.time_step();
        }
    }

    /// At [`Timer::Steps`], the steward whose turn it is.
    pub fn next_step(&mut self) -> Option<CoflowId> {
        let (now, steps) = (self.now, &mut self.turns.steps);
        if let Some(began) = steps.began.take() {
            let rest = ((now - began) / 2).clamp(LEAST_REST, LONGEST_REST);
            self.set_timer(Timer::Steps, now + rest);
            return None;
        }
        let next = steps.line.pop_front();
        if !steps.line.is_empty() {
            self.time_step();
        }
        next
    }

    /// The driver's next pass shows how long this one took.
    fn time_step(&mut self) {
        self.turns.steps.began = Some(self.now);
        self.set_timer(Timer::Steps, self.now + 1);
    }
}
