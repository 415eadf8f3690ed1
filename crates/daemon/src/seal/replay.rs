//! Accepts each datagram number at most once.
//!
//! `journal/sealing.md` has the measurements behind its numbers.

use std::ops::Range;

/// When more runs of numbers than this are missing, the oldest is given up.
const MOST_GAPS: usize = 256;

/// The numbers that have not come. It lists gaps, not bits, so that a wide window costs no memory
/// while little is lost. Numbers that it has given up are refused, which the protocol sees as loss.
pub struct ReplayWindow {
    /// One more than the highest accepted number.
    next: u64,
    /// Below `next`, in order.
    gaps: Vec<Range<u32>>,
    span: u64,
}

impl ReplayWindow {
    /// A window that lets a datagram fall at least `span` numbers behind.
    pub fn new(span: usize) -> Self {
        Self {
            next: 0,
            gaps: Vec::new(),
            span: span as u64,
        }
    }

    /// Records an authenticated number, and says whether it is new.
    pub fn accept(&mut self, number: u32) -> bool {
        if u64::from(number) >= self.next {
            if u64::from(number) > self.next {
                self.gaps.push(self.next as u32..number);
            }
            self.next = u64::from(number) + 1;
        } else {
            let at = self.gaps.partition_point(|gap| gap.end <= number);
            let Some(gap) = self.gaps.get_mut(at).filter(|gap| gap.start <= number) else {
                return false;
            };
            match (gap.start == number, gap.end == number + 1) {
                (true, true) => drop(self.gaps.remove(at)),
                (true, false) => gap.start += 1,
                (false, true) => gap.end -= 1,
                (false, false) => {
                    let end = std::mem::replace(&mut gap.end, number);
                    self.gaps.insert(at + 1, number + 1..end);
                }
            }
        }
        let is_old = |gap: &Range<u32>| u64::from(gap.end) + self.span < self.next;
        if self.gaps.len() > MOST_GAPS || self.gaps.first().is_some_and(is_old) {
            self.gaps.remove(0);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(crate::seeded(256))]

        #[test]
        fn repeats_are_refused_and_recent_numbers_are_not(
            steps in prop::collection::vec(prop_oneof![9 => -70i32..80, 1 => -900i32..900], 0..400),
        ) {
            let (mut window, mut seen, mut number) = (ReplayWindow::new(150), BTreeSet::new(), 0u32);
            for step in steps {
                number = number.saturating_add_signed(step);
                let recent = seen.last().is_none_or(|&top| number + 150 >= top);
                let (new, accepted) = (seen.insert(number), window.accept(number));
                prop_assert!(new || !accepted);
                prop_assert!(accepted || !(new && recent));
            }
        }
    }

    #[test]
    fn a_batch_may_come_20_ms_late_at_25_gbps_in_small_datagrams() {
        let span =
            super::super::Settings::new((0, ([127, 0, 0, 1], 1).into()), 1_472, 25_000_000_000 / 8)
                .replay_span;
        let mut window = ReplayWindow::new(span);
        assert!((44..42_500).all(|number| window.accept(number)));
        assert!((0..44).all(|number| window.accept(number) && !window.accept(number)));
    }

    #[test]
    fn heavy_loss_takes_bounded_memory_and_lets_no_repeat_in() {
        let mut window = ReplayWindow::new(1 << 20);
        assert!((0..5_000).all(|number| window.accept(2 * number)));
        assert_eq!(window.gaps.len(), MOST_GAPS);
        assert!((0..5_000).all(|number| !window.accept(2 * number)));
    }
}
