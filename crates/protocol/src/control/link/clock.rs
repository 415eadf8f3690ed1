//! The hybrid logical clock that tickets are issued from.

use crate::{MICROSECOND, MILLISECOND, Nanos, SECOND};

/// The furthest that this clock runs ahead of the host's own wall clock. A peer that is further
/// ahead is taken to be wrong, so one wild clock cannot drag the cluster along.
const MAX_LEAD: Nanos = 30 * SECOND;
/// Readings that are closer than this are the same.
const NOISE: Nanos = 100 * MILLISECOND;

pub struct Clock {
    /// The wall clock minus the monotonic clock, wrapping.
    wall_offset: u64,
    /// How far the fastest peer that we believe is ahead of the wall clock.
    lead: Nanos,
    last_issued: u64,
}

impl Clock {
    pub fn new(now: Nanos, unix_nanos: u64) -> Self {
        Self {
            wall_offset: unix_nanos.wrapping_sub(now),
            lead: 0,
            last_issued: 0,
        }
    }

    pub fn set_wall(&mut self, now: Nanos, unix_nanos: u64) {
        let step = unix_nanos.wrapping_sub(self.wall(now)) as i64;
        self.wall_offset = unix_nanos.wrapping_sub(now);
        // Hold the logical time still where that keeps the lead in bounds. Small steps are left
        // alone: they are noise between two clock readings, which would only ever add up.
        if step.unsigned_abs() > NOISE {
            let lead = self.lead.checked_add_signed(step.saturating_neg());
            self.lead = lead.filter(|&lead| lead <= MAX_LEAD).unwrap_or(0);
        }
    }

    pub fn wall_ms(&self, now: Nanos) -> u64 {
        self.wall(now) / MILLISECOND
    }

    pub fn observe(&mut self, now: Nanos, peers: u32) {
        // Both readings are rounded down, so a peer one ahead may be no faster at all.
        let ahead = -self.since(now, peers) - MILLISECOND as i64;
        if ahead > 0 && self.lead + ahead as Nanos <= MAX_LEAD {
            self.lead += ahead as Nanos;
        }
    }

    /// A ticket's time, in microseconds. It rises, except when a wild clock is put right.
    pub fn issue(&mut self, now: Nanos) -> u64 {
        let micros = self.logical(now) / MICROSECOND;
        let close = self.last_issued < micros + MAX_LEAD / MICROSECOND;
        self.last_issued = micros.max(if close { self.last_issued + 1 } else { 0 });
        self.last_issued
    }

    fn since(&self, now: Nanos, reading: u32) -> i64 {
        i64::from(self.reading(now).wrapping_sub(reading) as i32) * MILLISECOND as i64
    }

    /// In milliseconds, wrapping.
    pub fn reading(&self, now: Nanos) -> u32 {
        (self.logical(now) / MILLISECOND) as u32
    }

    fn wall(&self, now: Nanos) -> u64 {
        now.wrapping_add(self.wall_offset)
    }

    fn logical(&self, now: Nanos) -> u64 {
        self.wall(now).saturating_add(self.lead)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WALL: u64 = 1_800_000_000 * SECOND;

    #[test]
    fn follows_a_peer_five_seconds_ahead() {
        let (mut slow, mut fast) = (Clock::new(0, WALL), Clock::new(0, WALL + 5 * SECOND));
        slow.observe(0, fast.reading(0));
        assert!(slow.issue(SECOND).abs_diff(fast.issue(SECOND)) <= 2_000);
    }

    #[test]
    fn ignores_a_wild_peer() {
        let mut clock = Clock::new(0, WALL);
        clock.observe(0, Clock::new(0, WALL + 3_600 * SECOND).reading(0));
        assert_eq!(clock.issue(0), WALL / MICROSECOND);
    }

    #[test]
    fn recovers_from_its_own_wild_jump() {
        let mut clock = Clock::new(0, WALL + 3_600 * SECOND);
        clock.issue(0);
        clock.set_wall(SECOND, WALL + SECOND);
        assert_eq!(clock.issue(SECOND), (WALL + SECOND) / MICROSECOND);
    }

    #[test]
    fn tickets_rise_across_a_small_step_back() {
        let mut clock = Clock::new(0, WALL);
        let before = clock.issue(0);
        clock.set_wall(0, WALL - 2 * SECOND);
        assert!(clock.issue(0) > before);
    }
}
