//! Finds the number of threads that is quickest at the moment.
//!
//! On a busy machine, or when few hosts have work, threads lose more by waiting for each other than
//! they gain. So now and then a short spell is run with twice or half as many.

use std::time::{Duration, Instant};

const SPELL: Duration = Duration::from_millis(80);
const SPELLS_BETWEEN_TRIALS: u32 = 10;
/// More threads must be this much quicker to be worth their cores.
const MARGIN: f64 = 1.1;

pub struct Tuner {
    most: usize,
    settled: usize,
    /// What this spell uses. It is a trial if that is not the settled number.
    threads: usize,
    upward: bool,
    /// Windows a second with the settled number.
    rate: f64,
    spells_to_trial: u32,
    windows: u32,
    since: Instant,
}

impl Tuner {
    pub fn new(most: usize) -> Self {
        Self {
            most,
            settled: 1,
            threads: 1,
            upward: true,
            rate: 0.0,
            spells_to_trial: 0,
            windows: 0,
            since: Instant::now(),
        }
    }

    /// How many threads should run the next window.
    pub fn threads(&mut self) -> usize {
        self.windows = self.windows.wrapping_add(1);
        if self.most > 1 && self.windows.is_multiple_of(8) && self.since.elapsed() > SPELL {
            self.end_spell(f64::from(self.windows) / self.since.elapsed().as_secs_f64());
            (self.windows, self.since) = (0, Instant::now());
        }
        self.threads
    }

    fn end_spell(&mut self, rate: f64) {
        if self.threads == self.settled {
            self.rate = rate;
        } else if rate > self.rate * if self.upward { MARGIN } else { 1.0 / MARGIN } {
            (self.settled, self.rate) = (self.threads, rate);
        } else {
            (self.upward, self.spells_to_trial) = (!self.upward, SPELLS_BETWEEN_TRIALS);
        }
        if self.spells_to_trial > 0 {
            self.spells_to_trial -= 1;
            self.threads = self.settled;
            return;
        }
        self.threads = match self.upward {
            true => (2 * self.settled).min(self.most),
            false => self.settled.div_ceil(2),
        };
        if self.threads == self.settled {
            (self.upward, self.spells_to_trial) = (!self.upward, SPELLS_BETWEEN_TRIALS);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn follows_the_free_cores_up_and_down() {
        let mut tuner = Tuner::new(32);
        for free in [32, 4, 16, 1] {
            for _ in 0..30 {
                let threads = tuner.threads;
                tuner.end_spell(if threads <= free {
                    threads as f64
                } else {
                    1.0 / threads as f64
                });
            }
            assert_eq!(tuner.settled, free);
        }
    }
}
