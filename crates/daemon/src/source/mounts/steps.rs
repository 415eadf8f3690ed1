//! The forward steps of the clock that dates files. After one, a file that was written since a call can seem older than that.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Two readings of the same boot time differ by less.
const NOISE: Duration = Duration::from_millis(3);
const MOST_STEPS: usize = 16;

/// A *boot time* is that clock's reading less the uptime. Only a step changes it.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Steps {
    boot_time: Option<Duration>,
    /// The uptime when each was first seen, and the boot time before it.
    seen: Vec<(Duration, Duration)>,
}

impl Steps {
    pub fn note(&mut self, uptime: Duration, boot_time: Duration) {
        let before = *self.boot_time.get_or_insert(boot_time);
        if boot_time.abs_diff(before) > NOISE {
            self.boot_time = Some(boot_time);
            (self.seen).extend((boot_time > before).then_some((uptime, before)));
        }
        if self.seen.len() > MOST_STEPS {
            let oldest = self.seen.remove(0).1;
            self.seen[0].1 = self.seen[0].1.min(oldest);
        }
    }

    /// How far the clock may have stepped forward since this uptime.
    pub fn gain_since(&self, uptime: Duration) -> Duration {
        let later = self.seen.iter().filter(|it| it.0 >= uptime);
        let gains = later.filter_map(|it| self.boot_time?.checked_sub(it.1));
        gains.max().unwrap_or_default()
    }
}

#[cfg(test)]
#[test]
fn a_step_counts_for_every_call_from_before_it_was_seen() {
    let (mut steps, s) = (Steps::default(), Duration::from_secs);
    for (uptime, boot_time) in [(1, 100), (2, 90), (3, 105), (5, 107), (7, 107)] {
        steps.note(s(uptime), s(boot_time));
    }
    assert_eq!(
        [0, 4, 6].map(|it| steps.gain_since(s(it))),
        [17, 2, 0].map(s)
    );
    (8..=100).for_each(|it| steps.note(s(it), s(100 + it)));
    assert_eq!(
        (steps.gain_since(s(0)), steps.seen.len()),
        (s(110), MOST_STEPS)
    );
}
