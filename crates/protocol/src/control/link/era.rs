//! The steady clock that dates calls. It heeds no wall clock, so a wrong one costs no call its age.
//!
//! Invariant: **within one era, the clock has lost no time.** Each boot begins an era, and gives it up for an older
//! one that a running peer has, or the machine's last daemon had. So an era ends with the last machine that has it.

use crate::control::record::Date;
use crate::{MILLISECOND, Nanos};

/// A host's reading lags its peers' by the shortest delay that it has heard them with.
const MOST_LAG_MS: i32 = 100;
const NAME_BITS: u32 = 24;

pub struct Era {
    name: u32,
    /// Its reading less the monotonic clock's, wrapping.
    offset_ms: u32,
    /// The bits that the reading has been seen to need. It outlasts a wrap.
    seniority: u32,
}

impl Era {
    /// `name` is random.
    pub fn new(now: Nanos, name: u32) -> Self {
        Self {
            name: name % (1 << NAME_BITS),
            offset_ms: in_ms(now).wrapping_neg(),
            seniority: 0,
        }
    }

    pub fn date(&self, now: Nanos) -> Date {
        let (era, ms) = (self.name, in_ms(now).wrapping_add(self.offset_ms));
        Date { era, ms }
    }

    /// `None` if it is of another era.
    pub fn age_of(&self, now: Nanos, date: Date) -> Option<Nanos> {
        let age = self.date(now).ms.wrapping_sub(date.ms) as i32;
        (date.era == self.name && age >= -MOST_LAG_MS).then_some(age.max(0) as Nanos * MILLISECOND)
    }

    /// What a datagram carries: the era's rank, which has its name, and its reading.
    pub fn stamp(&mut self, now: Nanos) -> (u32, u32) {
        let ms = self.date(now).ms;
        self.seniority = self.seniority.max(bits(ms));
        (self.seniority << NAME_BITS | self.name, ms)
    }

    /// Delays blur the ages of two eras, so those that are within a factor of two go by their names.
    pub fn observe(&mut self, now: Nanos, (rank, ms): (u32, u32)) {
        let (own_rank, own_ms) = self.stamp(now);
        let (name, seniority) = (rank % (1 << NAME_BITS), rank >> NAME_BITS);
        if name == self.name {
            // Both readings are rounded down, so a peer one ahead may be no faster at all.
            let ahead = (ms.wrapping_sub(own_ms) as i32).saturating_sub(1).max(0);
            self.offset_ms = self.offset_ms.wrapping_add(ahead as u32);
            self.seniority = self.seniority.max(seniority);
        } else if rank > own_rank {
            self.resume(now, Date { era: name, ms });
            self.seniority = seniority;
        }
    }

    pub fn resume(&mut self, now: Nanos, date: Date) {
        (self.name, self.offset_ms) = (date.era, date.ms.wrapping_sub(in_ms(now)));
    }
}

fn in_ms(now: Nanos) -> u32 {
    (now / MILLISECOND) as u32
}

fn bits(ms: u32) -> u32 {
    u32::BITS - ms.leading_zeros()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SECOND;

    #[test]
    fn a_restarted_host_tells_an_age_only_once_it_has_heard_a_peer_that_ran_on() {
        let mut peer = Era::new(0, 1);
        for now in (1..200).map(|days| days * 86_400 * SECOND) {
            let (date, mut restarted) = (peer.date(now - 4 * SECOND), Era::new(now - SECOND, 2));
            assert_eq!(restarted.age_of(now, date), None);
            peer.observe(now, restarted.stamp(now));
            restarted.observe(now, peer.stamp(now));
            let ages = [&peer, &restarted].map(|it| it.age_of(now, date));
            assert_eq!(ages, [Some(4 * SECOND); 2]);
        }
    }

    #[test]
    fn hosts_that_boot_together_agree_though_each_hears_the_other_late() {
        for apart in (0..50).map(|ms| ms * MILLISECOND) {
            let (mut a, mut b) = (Era::new(0, 1), Era::new(apart, 2));
            for sent in (1..9).map(|step| step * 100 * MILLISECOND) {
                let (from_a, from_b) = (a.stamp(sent), b.stamp(sent));
                a.observe(sent + 20 * MILLISECOND, from_b);
                b.observe(sent + 20 * MILLISECOND, from_a);
            }
            assert!(a.age_of(2 * SECOND, b.date(SECOND)).is_some());
        }
    }

    #[test]
    fn a_fresh_datagram_makes_up_for_a_stale_one() {
        let (mut peer, mut woken) = (Era::new(0, 1), Era::new(60 * SECOND, 2));
        let date = peer.date(59 * SECOND);
        woken.observe(63 * SECOND, peer.stamp(60 * SECOND));
        woken.observe(63 * SECOND, peer.stamp(63 * SECOND));
        assert_eq!(woken.age_of(63 * SECOND, date), Some(3_999 * MILLISECOND));
    }
}
