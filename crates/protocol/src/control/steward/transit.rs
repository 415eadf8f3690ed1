//! Times, for the [throttle](crate::control::context::throttle), the part of a new coflow's life that only overload
//! makes long. That lasts until its admission, or for a short coflow until its verdict: it passes
//! others on the links, so it shows a host that admits coflows faster than it can move them. One with no
//! declared size shows only at its verdict whether it was short.

use super::Steward;
use crate::control::context::Context;
use crate::control::context::throttle::{Passage, Work};
use crate::control::record::Record;
use crate::control::record::payer::Payer;
use crate::control::shares::packed_call::Cut;
use crate::transport::Policy;
use crate::{MILLISECOND, Nanos};

/// Members check so many flows within a few tens of milliseconds.
const LIGHT_FLOWS: u64 = 4_096;
/// A link carries all of a short coflow's bytes in this time.
const SHORT: Nanos = MILLISECOND;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Milestone {
    Admission,
    Completion,
}

pub struct Transit {
    passage: Passage,
    end: Milestone,
    /// It may be short, but has not declared its size. So the transit goes on after its admission.
    is_unsized: bool,
}

fn is_short(cx: &Context, bytes: u64) -> bool {
    bytes <= cx.link_bytes_per_s() / (crate::SECOND / SHORT)
}

impl Steward {
    pub(super) fn begin_transit(&mut self, cx: &mut Context, record: &Record, cut: Option<&Cut>) {
        let is_light = record.flows <= LIGHT_FLOWS;
        let passes_others = cx.policy() == Policy::FifoTiers && record.basis.priority >= 0;
        let cut = cut.filter(|cut| is_light && passes_others && !cut.has_late);
        let passage = Passage {
            id: self.id,
            payer: Payer::of(&record.tenant),
            began: cx.now(),
            work: if is_light { Work::Quick } else { Work::Long },
        };
        cx.throttle().0.begin(passage);
        self.transit = Some(Box::new(Transit {
            passage,
            end: match cut.and_then(|cut| cut.bytes) {
                Some(bytes) if is_short(cx, bytes) => Milestone::Completion,
                _ => Milestone::Admission,
            },
            // It is ranked by its estimate, if it has one.
            is_unsized: cut.is_some_and(|cut| cut.bytes.is_none())
                && (record.estimate).is_none_or(|it| is_short(cx, it.total_bytes)),
        }));
    }

    pub(super) fn reach(&mut self, cx: &mut Context, milestone: Milestone) {
        let Some(mut transit) = self.transit.take_if(|it| it.end == milestone) else {
            return;
        };
        let goes_on = std::mem::take(&mut transit.is_unsized);
        let was_quick = match transit.passage.work {
            // A prompt admission says nothing of how fast such coflows move.
            Work::Quick => !goes_on || transit.passage.is_slow(cx.now(), cx.throttle().1),
            Work::Long => false,
            Work::Unknown => (self.crew.as_ref()).is_some_and(|it| is_short(cx, it.saved().bytes)),
        };
        end(
            cx,
            transit.passage,
            was_quick && !self.has_doubtful_member(cx),
        );
        if goes_on {
            (transit.passage.work, transit.end) = (Work::Unknown, Milestone::Completion);
            cx.throttle().0.begin(transit.passage);
            self.transit = Some(transit);
        }
    }

    pub fn has_doubtful_member(&self, cx: &Context) -> bool {
        (self.crew.as_ref()).is_some_and(|crew| crew.has_doubtful_member(cx))
    }

    /// The coflow has been refused, has failed or waits for a silent host, or the term is over.
    pub(super) fn abandon_transit(&mut self, cx: &mut Context) {
        if let Some(transit) = self.transit.take() {
            end(cx, transit.passage, false);
        }
    }
}

fn end(cx: &mut Context, passage: Passage, is_timed: bool) {
    let (now, (throttle, pace)) = (cx.now(), cx.throttle());
    throttle.end(now, pace, passage, is_timed);
}
