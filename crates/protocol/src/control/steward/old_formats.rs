//! Gives digests to a coflow that completed under an earlier disk format, which had none.
//!
//! Its receivers read their flows once. Each one's sum is recorded, and when all have theirs, the
//! sources' sums too. From then on the coflow is repaired like any other.

use super::Steward;
use crate::control::context::Context;
use crate::control::record::sums::SourceSums;

impl Steward {
    pub(super) fn record_missing_sums(&mut self, cx: &mut Context) {
        let (Some(crew), Some(record)) = (&mut self.crew, &self.term.value) else {
            return;
        };
        let contents = crew.contents_beside(&record.contents);
        let Ok(sums) = crew
            .has_all_contents()
            .then(|| crew.take_sums(cx))
            .transpose()
        else {
            return;
        };
        if let Some(sums) = sums.flatten() {
            let sums = SourceSums::new(sums, &mut self.term.log);
            let tip = self.term.log.tip();
            self.change(|record| {
                (record.sums, record.tip, record.contents) = (sums, tip, contents)
            });
        } else if contents != record.contents && crew.may_record_contents(cx) {
            self.change(|record| record.contents = contents);
        }
    }
}
