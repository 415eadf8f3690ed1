//! Accepts each datagram number at most once.

/// A ring of bits for the latest numbers. Older ones are refused, which the protocol sees as loss.
pub struct ReplayWindow {
    words: Box<[u64]>,
    /// The highest accepted number, divided by 64.
    top: u64,
}

impl ReplayWindow {
    /// A window that lets a datagram fall at least `span` numbers behind.
    pub fn new(span: usize) -> Self {
        Self {
            words: vec![0; (span.div_ceil(64) + 1).next_power_of_two()].into(),
            top: 0,
        }
    }

    /// Records an authenticated number, and says whether it is new.
    pub fn accept(&mut self, number: u64) -> bool {
        let (word, size) = (number / 64, self.words.len() as u64);
        let slot = |word: u64| (word & (size - 1)) as usize;
        if word + size <= self.top {
            return false;
        }
        for passed in (self.top + 1..=word).take(size as usize) {
            self.words[slot(passed)] = 0;
        }
        self.top = self.top.max(word);
        let (bits, bit) = (&mut self.words[slot(word)], 1 << (number % 64));
        let new = *bits & bit == 0;
        *bits |= bit;
        new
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
            steps in prop::collection::vec(prop_oneof![9 => -70i64..80, 1 => -900i64..900], 0..400),
        ) {
            let (mut window, mut seen, mut number) = (ReplayWindow::new(150), BTreeSet::new(), 0u64);
            for step in steps {
                number = number.saturating_add_signed(step);
                let recent = seen.last().is_none_or(|&top| number + 150 >= top);
                let (new, accepted) = (seen.insert(number), window.accept(number));
                prop_assert!(new || !accepted);
                prop_assert!(accepted || !(new && recent));
            }
        }
    }
}
