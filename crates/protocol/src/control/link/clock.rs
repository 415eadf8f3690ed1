//! The hybrid logical clock that tickets are issued from, and that dates calls.
//!
//! Invariant: **within one era, the clock has lost no time.** A clock that boots or jumps begins an era, and joins
//! an older one only on hearing a running peer that reads the same. So an era ends with the last machine that has it,
//! and no wall clock can say how long ago that was.

use crate::control::record::Date;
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
    era: u32,
}

impl Clock {
    pub fn new(now: Nanos, unix_nanos: u64) -> Self {
        Self {
            wall_offset: unix_nanos.wrapping_sub(now),
            lead: 0,
            last_issued: 0,
            era: (unix_nanos / MILLISECOND) as u32,
        }
    }

    pub fn set_wall(&mut self, now: Nanos, unix_nanos: u64) {
        let before = self.logical(now);
        let step = unix_nanos.wrapping_sub(self.wall(now)) as i64;
        self.wall_offset = unix_nanos.wrapping_sub(now);
        // Hold the logical time still where that keeps the lead in bounds. Small steps are left
        // alone: they are noise between two clock readings, which would only ever add up.
        if step.unsigned_abs() > NOISE {
            let lead = self.lead.checked_add_signed(step.saturating_neg());
            self.lead = lead.filter(|&lead| lead <= MAX_LEAD).unwrap_or(0);
        }
        self.note_jump(now, before);
    }

    pub fn wall_ms(&self, now: Nanos) -> u64 {
        self.wall(now) / MILLISECOND
    }

    pub fn date(&self, now: Nanos) -> Date {
        let (era, ms) = (self.era, self.reading(now));
        Date { era, ms }
    }

    /// `None` if it is of another era.
    pub fn age_of(&self, now: Nanos, date: Date) -> Option<Nanos> {
        let age = self.since(now, date);
        (date.era == self.era && age >= -(NOISE as i64)).then_some(age.max(0) as Nanos)
    }

    pub fn observe(&mut self, now: Nanos, peers: Date) {
        // Both readings are rounded down, so a peer one ahead may be no faster at all.
        let ahead = -self.since(now, peers) - MILLISECOND as i64;
        if ahead > 0 && self.lead + ahead as Nanos <= MAX_LEAD {
            let before = self.logical(now);
            self.lead += ahead as Nanos;
            self.note_jump(now, before);
        }
        // Readings wrap, so eras are compared by their ages. No era began after this reading.
        let latest = self.reading(now + 2 * NOISE);
        let is_older = latest.wrapping_sub(peers.era) > latest.wrapping_sub(self.era);
        if is_older && self.since(now, peers).unsigned_abs() <= NOISE {
            self.era = peers.era;
        }
    }

    /// A ticket's time, in microseconds. It rises, except when a wild clock is put right.
    pub fn issue(&mut self, now: Nanos) -> u64 {
        let micros = self.logical(now) / MICROSECOND;
        let close = self.last_issued < micros + MAX_LEAD / MICROSECOND;
        self.last_issued = micros.max(if close { self.last_issued + 1 } else { 0 });
        self.last_issued
    }

    fn note_jump(&mut self, now: Nanos, before: u64) {
        if self.logical(now).abs_diff(before) > NOISE {
            self.era = self.reading(now);
        }
    }

    fn since(&self, now: Nanos, date: Date) -> i64 {
        i64::from(self.reading(now).wrapping_sub(date.ms) as i32) * MILLISECOND as i64
    }

    fn reading(&self, now: Nanos) -> u32 {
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
        slow.observe(0, fast.date(0));
        assert!(slow.issue(SECOND).abs_diff(fast.issue(SECOND)) <= 2_000);
    }

    #[test]
    fn a_restarted_clock_tells_an_age_only_once_it_has_heard_a_peer_that_ran_on() {
        let peer = Clock::new(0, WALL);
        let (date, now) = (peer.date(60 * SECOND), 64 * SECOND);
        for back in [0, 3_500 * MILLISECOND] {
            let mut restarted = Clock::new(now, WALL + now - back);
            assert_eq!(restarted.age_of(now, date), None);
            restarted.observe(now, peer.date(now));
            let age = restarted.age_of(now, date).expect("it has joined the era");
            assert!(age.abs_diff(4 * SECOND) <= MILLISECOND, "{age}");
        }
    }

    #[test]
    fn a_restarted_clock_joins_an_era_of_any_age() {
        for days in 1..200 {
            let (mut peer, now) = (Clock::new(0, WALL), days * 86_400 * SECOND);
            let (date, mut restarted) = (peer.date(now), Clock::new(now, WALL + now + NOISE / 2));
            peer.observe(now, restarted.date(now));
            restarted.observe(now, peer.date(now));
            let ages = [&peer, &restarted].map(|it| it.age_of(now, date));
            assert!(ages.iter().all(Option::is_some), "after {days} days");
        }
    }

    #[test]
    fn a_clock_that_is_too_far_behind_to_follow_tells_no_age() {
        let (mut fast, now) = (Clock::new(0, WALL), 40 * SECOND);
        let (mut slow, mut stepped) = (Clock::new(0, WALL), Clock::new(0, WALL));
        let early = fast.date(0);
        stepped.set_wall(now, WALL + SECOND);
        assert_eq!(stepped.age_of(now, fast.date(SECOND)), None);
        fast.set_wall(0, WALL + now);
        let date = fast.date(0);
        fast.observe(0, slow.date(0));
        slow.observe(0, fast.date(0));
        assert_eq!(slow.age_of(now, date), None);
        assert_eq!(slow.age_of(now, early), Some(now));
    }

    #[test]
    fn ignores_a_wild_peer() {
        let mut clock = Clock::new(0, WALL);
        clock.observe(0, Clock::new(0, WALL + 3_600 * SECOND).date(0));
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
