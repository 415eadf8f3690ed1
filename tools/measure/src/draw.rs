//! Seeded choices of hosts.

use std::ops::RangeBounds;

use fastrand::Rng;

pub trait Draw {
    /// A host's number, or a count of hosts. Test clusters have fewer than 65,536.
    fn host(&mut self, range: impl RangeBounds<u32>) -> u32;
}

impl Draw for Rng {
    fn host(&mut self, range: impl RangeBounds<u32>) -> u32 {
        let narrow = |&bound: &u32| u16::try_from(bound).expect("a test cluster is smaller");
        let (start, end) = (range.start_bound(), range.end_bound());
        self.u16((start.map(narrow), end.map(narrow))).into()
    }
}
