//! Chooses between two copies of a flow that differ, when neither is proved.
//!
//! The earlier may be the verdict's: its proof may have gone in a restart, or the verdict's sum may
//! have failed on another flow. So it stays aside until that sum has been compared.

use std::mem::take;

use super::Member;
use super::shelf::each;
use crate::control::context::{Context, Flows};
use crate::control::member::content::{Aside, term};
use crate::control::member::resources::Resources;
use crate::control::sums::ContentSum;
use crate::io::Output;
use crate::transport::Port;
use crate::{Digest, FlowId};

/// Every choice is tried for this many flows. Any further flows go with the last of them.
const MAX_CHOICES: usize = 10;

impl Member {
    /// The copies that count make the verdict's sum, so the others can go.
    pub(super) fn discard_rivals(&mut self, cx: &mut Context) {
        let doubts = self.content.doubts();
        let aside = take(&mut doubts.aside).into_iter();
        for (flow, Aside { copy, .. }) in aside.chain(each(&take(&mut doubts.shelf))) {
            cx.output(Output::DiscardFlow(
                self.key_of(flow).with_copy(copy.number),
            ));
        }
    }

    /// The copies that count do not make the verdict's sum. Goes back to the earlier ones that would,
    /// or else to all of them. Returns whether there were any.
    pub(super) fn fall_back(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        net: &mut Port,
    ) -> bool {
        let aside = Vec::from_iter(self.content.doubts().aside.clone());
        let mut shelf = Vec::from_iter(each(&self.content.doubts().shelf));
        shelf.retain(|(_, it)| it.copy.digest().is_some());
        let both = [&aside[..], &shelf].concat();
        let choose = |rivals: Vec<_>| Some((self.right_choice(&rivals)?, rivals));
        let right = [aside.clone(), shelf, both].into_iter().find_map(choose);
        let (choice, rivals) = right.unwrap_or((usize::MAX, aside));
        for (at, &(flow, rival)) in rivals.iter().enumerate() {
            if choice >> at.min(MAX_CHOICES - 1) & 1 == 1 && self.copy_of(flow).is_some() {
                self.bring_forward(flow, rival.copy.number);
                self.give_way(cx, all, net, flow);
                let aside = self.content.aside(flow).expect("it was brought forward");
                if aside.copy.digest().is_some() {
                    self.put_back(cx, all, net, flow, aside);
                } else {
                    // If it cannot be read either, only a new reader is a reason to fetch it again.
                    let (resting, readable) = (true, false);
                    let aside = Aside {
                        resting,
                        readable,
                        ..aside
                    };
                    self.content.doubts().aside.insert(flow, aside);
                    let error = self.disproved(cx);
                    self.try_once_more(cx, flow, aside.copy, error);
                }
            }
        }
        !rivals.is_empty()
    }

    /// Which earlier copies must count for the verdict's sum to be made, as a bit for each.
    fn right_choice(&self, rivals: &[(FlowId, Aside)]) -> Option<usize> {
        let Some(ContentSum::Digests(recorded)) = self.content.recorded else {
            return None;
        };
        let change = |&(flow, earlier): &(FlowId, Aside)| {
            Some(term(flow, earlier.copy)?.minus(term(flow, self.copy_of(flow)?)?))
        };
        let changes = rivals.iter().map(change).collect::<Option<_>>()?;
        choice_that_makes(recorded, self.content_sum()?, changes)
    }
}

/// Which of these changes turn `sum` into `wanted`, as a bit for each.
pub fn choice_that_makes(wanted: Digest, sum: Digest, mut changes: Vec<Digest>) -> Option<usize> {
    let last = changes.split_off(changes.len().min(MAX_CHOICES - 1));
    changes.extend(last.into_iter().reduce(Digest::plus));
    // The sum for each choice is at the index that has its bits.
    let mut sums = vec![sum];
    for change in changes {
        sums.extend(Vec::from_iter(sums.iter().map(|sum| sum.plus(change))));
    }
    sums.iter().position(|&sum| sum == wanted)
}
