//! The terms of a source's flows in an independent batch, which its sender keeps.
//!
//! A saved batch records only each source's sum, and that proves nothing once any flow has changed. The terms
//! prove each flow alone. **They count only if they add up to the recorded sum,** so it does not matter how they came.

use super::Source;
use crate::Digest;
use crate::io::SourceInfo;

#[derive(Default)]
pub struct Terms {
    /// By part. Empty if they are not kept.
    all: Box<[Digest]>,
    are_proved: bool,
    are_stored: bool,
}

impl Terms {
    pub fn are_kept(&self) -> bool {
        !self.all.is_empty()
    }
}

impl Source {
    /// Starts to keep them, with those that an earlier boot has `stored`. A lone flow's is its source's sum.
    pub fn keep_terms(&mut self, stored: Option<Box<[Digest]>>) {
        let stored = stored.filter(|it| it.len() == self.parts());
        if self.parts() > 1 {
            self.terms.are_stored = stored.is_some();
            self.terms.all = stored.unwrap_or_else(|| vec![Digest::default(); self.parts()].into());
        }
    }

    pub(super) fn note_term(&mut self, part: usize, term: Digest) {
        if let Some(it) = self
            .terms
            .all
            .get_mut(part)
            .filter(|_| self.recorded.is_none())
        {
            *it = term;
        }
    }

    pub(super) fn note_terms(&mut self, info: &SourceInfo) {
        if self.terms.are_kept() {
            for (part, term) in Vec::from_iter(self.terms_of(info).enumerate()) {
                self.note_term(part, term);
            }
        }
    }

    /// Its batch is saved with this sum. Returns the terms if they are to be stored.
    pub fn record(&mut self, sum: Digest) -> Option<Box<[Digest]>> {
        self.recorded = Some(sum);
        self.prove_terms()
    }

    /// Returns them if they make the recorded sum, and are to be stored.
    pub fn prove_terms(&mut self) -> Option<Box<[Digest]>> {
        let sum = self.terms.all.iter().copied().reduce(Digest::plus);
        self.terms.are_proved = sum.is_some() && sum == self.recorded;
        let was_stored = std::mem::replace(&mut self.terms.are_stored, self.terms.are_proved);
        (self.terms.are_proved && !was_stored).then(|| self.terms.all.clone())
    }

    /// Whether its batch is saved, and it does not know with which terms.
    pub fn lacks_terms(&self) -> bool {
        self.recorded.is_some() && self.terms.are_kept() && !self.terms.are_proved
    }

    /// A holder has said this of a part.
    pub fn hear_term(&mut self, part: usize, term: Digest) {
        if self.lacks_terms() {
            self.terms.all[part] = term;
        }
    }

    /// The term that a part was saved with, if this host knows it.
    pub(super) fn saved_term(&self, part: usize) -> Option<&Digest> {
        self.terms.all.get(part).filter(|_| self.terms.are_proved)
    }
}
