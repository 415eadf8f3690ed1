//! Tells whether a doubted flow that can never fit would be served if it did.
//!
//! Its sender says what it would add to the verdict's sum. The answer is then the one that its bytes
//! would have had, and like that one it deletes nothing and holds for one reader.

use super::Member;
use super::rivals::choice_that_makes;
use crate::control::context::Context;
use crate::control::member::content::term;
use crate::control::sums::ContentSum;
use crate::{Digest, FlowId};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Prospect {
    /// It may lack only room.
    Open,
    /// The same as `Lost`, unless a sender that has yet to answer this reader vouches for its source.
    Pending,
    Lost,
}

impl Member {
    pub fn on_terms(&mut self, terms: Vec<(FlowId, Digest)>) {
        self.room.has_declined = true;
        let known = terms
            .into_iter()
            .filter(|it| self.incoming.contains_key(&it.0));
        (self.room.terms).edit(|all| all.extend(known.map(|(flow, term)| (flow, Some(term)))));
    }

    fn told(&self, flow: FlowId) -> Option<Digest> {
        *self.room.terms.get(&flow)?
    }

    /// The prospect of a flow that is compared with the copy which it replaces, and needs no others.
    pub(super) fn own_prospect(&self, flow: FlowId) -> Option<Prospect> {
        let aside = self.content.aside(flow).filter(|it| !it.unproven)?;
        Some(match term(flow, aside.copy)? == self.told(flow)? {
            true => Prospect::Open,
            false => Prospect::Lost,
        })
    }

    /// That of any other, which takes the verdict's sum.
    pub(super) fn joint_prospect(&self) -> Prospect {
        let is_awaited = |(&flow, _)| self.may_yet_be_proved(flow) && self.told(flow).is_none();
        match self.can_make_sum() {
            Some(false) if self.incoming.iter().any(is_awaited) => Prospect::Pending,
            Some(false) => Prospect::Lost,
            _ => Prospect::Open,
        }
    }

    /// The sum needs every copy's digest, and one that did not arrive within one boot has none.
    pub(super) fn take_missing_digests(&mut self, cx: &mut Context) {
        if !matches!(self.content.recorded, Some(ContentSum::Digests(_))) {
            return;
        }
        let saved = (self.incoming.iter()).filter_map(|(&flow, &copy)| Some((flow, copy?)));
        let mut copies = Vec::from_iter(saved.filter(|(_, copy)| copy.digest().is_none()));
        copies.sort_unstable_by_key(|it| it.0);
        for (flow, copy) in copies {
            self.reread(cx, flow, copy);
        }
    }

    /// Whether any choice among the copies here and those on offer makes it, if that is known.
    fn can_make_sum(&self) -> Option<bool> {
        let Some(ContentSum::Digests(recorded)) = self.content.recorded else {
            return None;
        };
        let (mut sum, mut changes) = (Digest::default(), Vec::new());
        for (&flow, _) in self.incoming.iter() {
            let terms = self.versions_of(flow)?;
            let Some((&first, others)) = terms.split_first() else {
                return Some(false);
            };
            sum = sum.plus(first);
            changes.extend(
                others
                    .iter()
                    .filter(|&&it| it != first)
                    .map(|it| it.minus(first)),
            );
        }
        Some(choice_that_makes(recorded, sum, changes).is_some())
    }

    /// The terms of all that a flow could be, unless some are unknown.
    fn versions_of(&self, flow: FlowId) -> Option<Vec<Digest>> {
        let (copy, aside) = (self.copy_of(flow), self.content.aside(flow));
        if let Some(copy) = copy.filter(|_| !self.content.withholds(flow)) {
            let is_right = copy.meta.stamp.is_vouched_for() || self.content.revised.is_some();
            let saved = term(flow, copy).filter(|&it| is_right || self.told(flow) == Some(it));
            return Some(vec![saved?]);
        }
        let is_answered = self.room.terms.contains_key(&flow) || aside.is_some_and(|it| it.resting);
        if !(is_answered || self.content.is_unproven(flow)) {
            return None;
        }
        // One that cannot be read counts too, as that may pass.
        let rivals = aside.iter().chain(self.shelf_of(flow)).map(|it| it.copy);
        let rivals = rivals.filter_map(|copy| term(flow, copy));
        let saved = copy.map_or(Some(None), |copy| term(flow, copy).map(Some))?;
        Some(
            self.told(flow)
                .into_iter()
                .chain(saved)
                .chain(rivals)
                .collect(),
        )
    }
}
