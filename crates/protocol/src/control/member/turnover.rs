//! How the driver is getting through the sources of all coflows. That tells a source that waits its
//! turn from one that hangs.

use std::collections::VecDeque;

use crate::Nanos;

/// Recent first looks at sources: when each source was named, and when the look ended. Both rise.
#[derive(Default)]
pub struct Turnover(VecDeque<(Nanos, Nanos)>);

impl Turnover {
    /// Forgets the looks that ended over `memory` ago.
    pub fn note(&mut self, named_at: Nanos, now: Nanos, memory: Nanos) {
        while self.0.pop_back_if(|it| it.0 >= named_at).is_some() {}
        while self.0.pop_front_if(|it| it.1 + memory < now).is_some() {}
        self.0.push_back((named_at, now));
    }

    /// When a look last ended at a source that had been named by then.
    pub fn latest(&self, named_by: Nanos) -> Option<Nanos> {
        let count = self.0.partition_point(|it| it.0 <= named_by);
        Some(self.0[count.checked_sub(1)?].1)
    }
}
