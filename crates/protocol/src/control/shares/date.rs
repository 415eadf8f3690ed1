//! When a call was made. A sender that has missed it sends only files that are older.
//!
//! An age that is too high can fail a sound file, and one that is too low can pass a wrong one. So every doubt raises it.

use minicbor::{Decode, Encode};

use crate::{MILLISECOND, Nanos};

/// A call takes this long, unless the log has the sums of all its sources. So any other file that is written after the
/// answer has a later time than the call, in spite of coarse clocks.
pub const LEAST_DATED_CALL: Nanos = 60 * MILLISECOND;
/// A reading that is further behind an earlier one says nothing of the time between them.
const MOST_LAG_MS: i32 = 25;

/// All readings are those of the logical clock, which hosts agree on unless a wall clock is wild.
#[derive(Clone, Copy, Debug, Encode, Decode)]
pub struct CallDate {
    #[n(0)]
    told_at: u32,
    #[n(1)]
    age_ms: u32,
    /// Up to this age, no term answers the call before its sender has checked its sources.
    #[n(2)]
    awaited_ms: Option<u32>,
}

impl CallDate {
    pub fn new(called_at: u32, told_at: u32) -> Self {
        let age_ms = since(called_at, told_at);
        Self {
            told_at,
            age_ms,
            awaited_ms: None,
        }
    }

    pub fn of_age(age: Nanos, told_at: u32) -> Self {
        let age_ms = (age / MILLISECOND).try_into().unwrap_or(u32::MAX);
        Self {
            told_at,
            age_ms,
            awaited_ms: None,
        }
    }

    /// Says that the call awaits its sender for so long. Gives how much of that is left, if any.
    pub fn await_for(&mut self, span: Nanos) -> Option<Nanos> {
        let left = span.checked_sub(u64::from(self.age_ms) * MILLISECOND)?;
        self.awaited_ms = Some((span / MILLISECOND) as u32);
        Some(left)
    }

    pub fn awaited_for(self) -> Option<Nanos> {
        Some(u64::from(self.awaited_ms?) * MILLISECOND)
    }

    /// Its teller's clock shows how long it has waited in a stream or a socket, whatever this host's reads. Only this
    /// host's `own` can show a delay in the network, and one of over `most_delay` is taken for a wild clock.
    pub fn age(self, (own, tellers): (u32, u32), most_delay: Nanos) -> Nanos {
        let [own, tellers] =
            [own, tellers].map(|it| u64::from(since(self.told_at, it)) * MILLISECOND);
        u64::from(self.age_ms) * MILLISECOND + tellers.max(if own <= most_delay { own } else { 0 })
    }
}

fn since(then: u32, now: u32) -> u32 {
    match now.wrapping_sub(then) as i32 {
        ms if ms < -MOST_LAG_MS => u32::MAX,
        ms => ms.max(0) as u32,
    }
}

#[cfg(test)]
#[test]
fn a_call_ages_on_its_way_whatever_the_clocks() {
    let date = CallDate::new(u32::MAX - 4, 5);
    let age_ms = |readings| date.age(readings, 1_000 * MILLISECOND) / MILLISECOND;
    assert_eq!([(5, 5), (705, 5), (0, 5)].map(age_ms), [10, 710, 10]);
    let wild = [(3_600_000, 705), (u32::MAX - 3_600_000, 705)];
    assert_eq!(wild.map(age_ms), [710, 710]);
    let from_the_future = CallDate::new(5_000, 5);
    assert!(from_the_future.age((5, 5), 0) > 3_600_000 * MILLISECOND);
}
