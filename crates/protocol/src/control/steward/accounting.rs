//! What a steward says of its coflow to operators.

use std::num::NonZeroU64;

use super::Steward;
use crate::control::context::{Context, Stewardship};
use crate::request::{Listed, Trouble, Verdict};
use crate::{HostId, MICROSECOND, MILLISECOND};

impl Steward {
    /// Counts a verdict that is being reached. Returns the microseconds since the admission, which
    /// only a steward that has taken over reads from the wall clock.
    pub(super) fn account_for(
        &self,
        cx: &mut Context,
        verdict: &Verdict,
        bytes: u64,
    ) -> Option<NonZeroU64> {
        let record = self.term.value.as_ref()?;
        let micros = match self.crew.as_ref().filter(|_| self.admitted_here) {
            Some(crew) => (cx.now() - crew.gathered_at) / MICROSECOND,
            None => (cx.wall_ms() * 1_000).saturating_sub(record.ticket.micros),
        };
        let decided = cx.stewarded_mut().decided.entry(record.tenant.clone());
        decided.or_default().count(verdict, micros, bytes);
        NonZeroU64::new(micros.max(1))
    }

    /// Its bytes on all hosts are those saved, or declared if that is more.
    pub fn describe(&self, cx: &Context) -> Option<Listed> {
        let record = self.term.chosen.value.as_ref()?;
        let saved = self.crew.as_ref().map_or(0, |crew| crew.saved().bytes);
        let declared = record.bytes.filter(|_| record.verdict.is_none());
        Some(Listed {
            id: self.id,
            ticket: record.ticket,
            age_ms: (self.crew.as_ref()).map_or(0, |crew| cx.now() - crew.gathered_at)
                / MILLISECOND,
            tenant: Some(record.tenant.clone()),
            label: record.label.clone(),
            bytes: 0,
            all_bytes: Some(saved.max(record.saved.bytes).max(declared.unwrap_or(0))),
            stray: false,
        })
    }

    pub fn slow_members<'a>(&'a self, cx: &'a Context) -> impl Iterator<Item = HostId> {
        let undecided = (self.term.value.as_ref()).is_some_and(|record| record.verdict.is_none());
        let crew = self.crew.iter().filter(move |_| undecided);
        let troubles = crew.flat_map(|crew| crew.troubles(cx));
        troubles.filter_map(|(host, trouble)| (trouble == Trouble::Slow).then_some(host))
    }
}
