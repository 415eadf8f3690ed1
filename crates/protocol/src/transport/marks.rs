//! The share of a coflow that is left, as a sample that fits in 32 bits.
//!
//! The receivers' work is laid end to end on a [`Line`], batch after batch. Marks stand on it at
//! even spaces, and each belongs to the receiver in whose stretch it falls. That receiver sets it on
//! reaching a certain share of the stretch. A mark once set stays set, so views merge by union,
//! through any pattern of flows and any number of hops.
//!
//! `journal/ragged-stages.md` has the measurements behind its numbers.

use std::ops::Range;

use crate::sparse::Sparse;

use minicbor::{Decode, Encode};

const MARKS: u64 = u32::BITS as u64;

/// Multiples of the golden ratio fill the unit interval evenly, however few are taken. So the marks
/// fall one by one, whether a single receiver owns them all or 32 receivers move in step.
const GOLDEN: f64 = 0.618_033_988_749_895;

/// The length of a line, in marks. When there would be too many, every second one is dropped.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Span {
    #[n(0)]
    pub(super) halvings: u8,
    #[n(1)]
    pub(super) marks: u8,
}

/// The steward's end of the sample: it deals out the marks.
#[derive(Clone, Debug)]
pub struct Line {
    /// The space between marks before any halving.
    unit: u64,
    length: u64,
}

impl Line {
    /// An empty line that has all its marks once it is as long as `expected`.
    pub fn new(expected: u64) -> Self {
        let unit = expected.div_ceil(MARKS).max(1);
        Self { unit, length: 0 }
    }

    /// Appends stretches. Returns the new span, and the numbers of the marks in each stretch.
    pub fn extend(&mut self, stretches: &[u64]) -> (Span, Vec<Range<u8>>) {
        let mut at = self.length;
        self.length = stretches.iter().copied().fold(at, u64::saturating_add);
        let unit = self.unit;
        let halvings = (self
            .length
            .div_ceil(unit)
            .div_ceil(MARKS)
            .next_power_of_two())
        .ilog2();
        let marks_before = |at: u64| at.div_ceil(unit).div_ceil(1 << halvings) as u8;
        let deal = |&stretch: &u64| {
            let first = marks_before(at);
            at = at.saturating_add(stretch);
            first..marks_before(at)
        };
        let span = Span {
            halvings: halvings as u8,
            marks: marks_before(self.length),
        };
        (span, stretches.iter().map(deal).collect())
    }
}

/// The marks that are known to be set.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Marks {
    pub span: Span,
    pub set: u32,
}

impl Marks {
    pub fn merge(&mut self, other: Self) {
        let span = self.span.max(other.span);
        let set = self.on(span) | other.on(span);
        *self = Self { span, set };
    }

    /// What remains of these marks on a line that has grown to `span`.
    fn on(self, span: Span) -> u32 {
        match span.halvings - self.span.halvings {
            0 => self.set,
            halvings => {
                let kept = (0..u32::BITS).step_by(1 << halvings.min(5));
                let bit = |(to, from): (u32, u32)| (self.set >> from & 1) << to;
                (0..).zip(kept).map(bit).sum()
            }
        }
    }

    /// Never quite zero: after the last mark, a little is still to go.
    pub fn share_left(self) -> f64 {
        let unset = u32::from(self.span.marks).saturating_sub(self.set.count_ones());
        match self.span.marks {
            0 => 1.0,
            marks => f64::from(unset).max(0.3) / f64::from(marks),
        }
    }
}

/// A receiver's marks that are still to be set, each with the work at which it is due.
#[derive(Debug, Default)]
pub(super) struct OwnMarks(
    /// The next one due is last.
    Sparse<Vec<(u64, Marks)>>,
);

impl OwnMarks {
    /// Takes on the marks of a stretch, which is the range `work` of all that this host receives.
    pub fn add(&mut self, span: Span, numbers: Range<u8>, work: Range<u64>) {
        self.0.edit(|all| {
            all.retain(|(_, mark)| mark.on(span.max(mark.span)) != 0);
            for number in numbers.take_while(|&number| u64::from(number) < MARKS) {
                let share = 1.0 - (f64::from(number + 1) * GOLDEN).fract();
                let due = work.start + (share * (work.end - work.start) as f64) as u64;
                let set = 1 << number;
                all.push((due, Marks { span, set }));
            }
            all.sort_by_key(|&(due, _)| std::cmp::Reverse(due));
        });
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Sets those that are due once so much work is done.
    pub fn reach(&mut self, work: u64, marks: &mut Marks) {
        while let Some((_, mark)) = self.0.edit(|all| all.pop_if(|&mut (due, _)| due <= work)) {
            marks.merge(mark);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share left when every one of some equal receivers has done `percent` of its work.
    fn sampled(receivers: usize, percent: u64) -> f64 {
        let (span, dealt) = Line::new(receivers as u64 * 1000).extend(&vec![1000; receivers]);
        let mut marks = Marks { span, set: 0 };
        for numbers in dealt {
            let mut own = OwnMarks::default();
            own.add(span, numbers, 0..1000);
            own.reach(10 * percent, &mut marks);
        }
        marks.share_left()
    }

    #[test]
    fn the_sample_follows_the_work_for_any_number_of_receivers() {
        for receivers in [1, 3, 16, 32, 400] {
            for percent in (0..=100).step_by(5) {
                let error = sampled(receivers, percent) - (1.0 - percent as f64 / 100.0);
                assert!(error.abs() < 0.06, "{receivers} at {percent}%: {error}");
            }
        }
    }

    #[test]
    fn a_growing_line_keeps_the_share_that_is_done_in_bounded_space() {
        let (mut line, mut own, mut marks) = (Line::new(1), OwnMarks::default(), Marks::default());
        for batch in 0..1000 {
            let (span, mut dealt) = line.extend(&[1000]);
            own.add(span, dealt.remove(0), batch * 1000..(batch + 1) * 1000);
            marks.merge(Marks { span, set: 0 });
            own.reach(250_000.min((batch + 1) * 1000), &mut marks);
            assert!((17..=32).contains(&span.marks) && own.0.len() <= 32);
        }
        assert!((marks.share_left() - 0.75).abs() < 0.04);
    }

    #[test]
    fn views_merge_alike_in_any_order() {
        let mut rng = fastrand::Rng::with_seed(1);
        let view = |_| Marks {
            span: Span {
                halvings: rng.u8(..8),
                marks: rng.u8(17..=32),
            },
            set: rng.u32(..) & rng.u32(..),
        };
        let merged = |views: &mut dyn Iterator<Item = &Marks>| {
            let mut all = Marks::default();
            views.for_each(|&view| all.merge(view));
            all
        };
        for views in (0..300).map(view).collect::<Vec<_>>().chunks(3) {
            assert_eq!(merged(&mut views.iter()), merged(&mut views.iter().rev()));
        }
    }
}
