//! When a call was made. A sender that has missed it sends only files that are older.

use minicbor::{Decode, Encode};

use crate::{MILLISECOND, Nanos};

/// All readings are those of the logical clock, which hosts agree on unless a wall clock is wild.
#[derive(Clone, Copy, Debug, Encode, Decode)]
pub struct CallDate {
    #[n(0)]
    told_at: u32,
    #[n(1)]
    age_ms: u32,
}

impl CallDate {
    pub fn new(called_at: u32, told_at: u32) -> Self {
        let age_ms = since(called_at, told_at);
        Self { told_at, age_ms }
    }

    /// A share that seems to have taken over `most_delay` is from a wild clock.
    pub fn age(self, now: u32, most_delay: Nanos) -> Nanos {
        let delay = u64::from(since(self.told_at, now)) * MILLISECOND;
        u64::from(self.age_ms) * MILLISECOND + if delay <= most_delay { delay } else { 0 }
    }
}

fn since(then: u32, now: u32) -> u32 {
    (now.wrapping_sub(then) as i32).max(0) as u32
}

#[cfg(test)]
#[test]
fn a_call_ages_on_its_way_unless_a_clock_is_wild() {
    let date = CallDate::new(u32::MAX - 4, 5);
    let age_ms = |now| date.age(now, 1_000 * MILLISECOND) / MILLISECOND;
    assert_eq!([5, 705, 0, 3_600_000].map(age_ms), [10, 710, 10, 10]);
}
