//! Times, for the [throttle](crate::control::context::throttle), the part of a new coflow's life that only overload
//! makes long. That lasts until its admission, or for a short coflow until its verdict: it passes
//! others on the links, so it shows a host that admits coflows faster than it can move them.

use super::Steward;
use crate::control::context::Context;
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
    payer: Payer,
    began: Nanos,
    end: Milestone,
    /// Its own work takes little time.
    is_light: bool,
}

impl Steward {
    pub(super) fn begin_transit(&mut self, cx: &mut Context, record: &Record, cut: Option<&Cut>) {
        let is_light = record.flows <= LIGHT_FLOWS && !record.awaits_senders;
        let passes_others = cx.policy() == Policy::FifoTiers && record.basis.priority >= 0;
        let bytes = cut.filter(|cut| !cut.has_late).and_then(|cut| cut.bytes);
        let most_bytes = cx.link_bytes_per_s() / (crate::SECOND / SHORT);
        let is_short = is_light && passes_others && bytes.is_some_and(|it| it <= most_bytes);
        let payer = Payer::of(&record.tenant);
        cx.throttle().0.begin(payer);
        self.transit = Some(Box::new(Transit {
            payer,
            began: cx.now(),
            end: match is_short {
                true => Milestone::Completion,
                false => Milestone::Admission,
            },
            is_light,
        }));
    }

    pub(super) fn reach(&mut self, cx: &mut Context, milestone: Milestone) {
        if let Some(transit) = self.transit.take_if(|it| it.end == milestone) {
            let had_fault = (self.crew.as_ref()).is_some_and(|crew| crew.has_doubtful_member(cx));
            let (now, (throttle, pace)) = (cx.now(), cx.throttle());
            let took = (transit.is_light && !had_fault).then(|| now - transit.began);
            throttle.end(now, pace, transit.payer, took);
        }
    }

    /// The coflow has been refused, has failed or waits for a silent host, or the term is over.
    pub(super) fn abandon_transit(&mut self, cx: &mut Context) {
        if let Some(transit) = self.transit.take() {
            let (now, (throttle, pace)) = (cx.now(), cx.throttle());
            throttle.end(now, pace, transit.payer, None);
        }
    }
}
