//! Times, for the [throttle](crate::control::context::throttle), the part of a new coflow's life that only overload
//! makes long. That lasts until its admission, or for a short coflow until its verdict: it passes
//! others on the links, so it shows a host that admits coflows faster than it can move them. One with no
//! declared size shows only at its verdict whether it was short.

use super::Steward;
use super::crew::Crew;
use super::crew::waits::is_out;
use crate::control::context::Context;
use crate::control::context::throttle::{Passage, Wait, Work};
use crate::control::record::Record;
use crate::control::record::payer::Payer;
use crate::control::shares::packed_call::Cut;
use crate::transport::Policy;
use crate::{HostId, MILLISECOND, Nanos};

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
    /// It may be short, but has not declared its size. So the transit goes on after its admission.
    is_unsized: bool,
}

impl Transit {
    fn end(&self) -> Milestone {
        match self.passage.work {
            Work::Checks | Work::Long => Milestone::Admission,
            Work::Bytes | Work::Unknown => Milestone::Completion,
        }
    }
}

fn is_short(cx: &Context, bytes: u64) -> bool {
    bytes <= cx.link_bytes_per_s() / (crate::SECOND / SHORT)
}

impl Steward {
    pub(super) fn begin_transit(&mut self, cx: &mut Context, record: &Record, cut: Option<&Cut>) {
        let is_light = record.flows <= LIGHT_FLOWS;
        let passes_others = cx.policy() == Policy::FifoTiers && record.basis.priority >= 0;
        let hosts = Vec::from_iter(cut.iter().flat_map(|cut| cut.parts.keys().copied()));
        let cut = cut.filter(|cut| is_light && passes_others && !cut.has_late);
        let passage = Passage {
            id: self.id,
            payer: Payer::of(&record.tenant),
            began: cx.now(),
            work: match cut.and_then(|cut| cut.bytes) {
                Some(bytes) if is_short(cx, bytes) => Work::Bytes,
                _ if is_light => Work::Checks,
                _ => Work::Long,
            },
        };
        cx.throttle().0.begin(passage, hosts);
        self.transit = Some(Box::new(Transit {
            passage,
            // It is ranked by its estimate, if it has one.
            is_unsized: cut.is_some_and(|cut| cut.bytes.is_none())
                && (record.estimate).is_none_or(|it| is_short(cx, it.total_bytes)),
        }));
    }

    pub(super) fn reach(&mut self, cx: &mut Context, milestone: Milestone) {
        let Some(crew) = &self.crew else {
            return self.abandon_transit(cx);
        };
        let Some(transit) = self.transit.take_if(|it| it.end() == milestone) else {
            return;
        };
        let Transit {
            mut passage,
            is_unsized,
        } = *transit;
        let is_slow = passage.is_slow(cx.now(), cx.link().pace());
        let was_quick = match passage.work {
            // A prompt admission says nothing of how fast such coflows move.
            Work::Checks => !is_unsized || is_slow,
            Work::Bytes => true,
            Work::Long => false,
            Work::Unknown => is_short(cx, crew.saved().bytes),
        };
        let is_timed = was_quick && !(is_slow && crew.has_fault(cx));
        end(cx, passage, is_timed.then(|| crew.hosts().collect()));
        if is_unsized {
            passage.work = Work::Unknown;
            cx.throttle().0.begin(passage, crew.hosts().collect());
            let is_unsized = false;
            self.transit = Some(Box::new(Transit {
                passage,
                is_unsized,
            }));
        }
    }

    /// What its transit waits for, unless that is a fault.
    pub fn wait(&self, cx: &Context) -> Option<Wait> {
        let crew = self.crew.as_ref().filter(|crew| !crew.has_fault(cx))?;
        let checks = crew.wait_for_checks();
        if self.draft.is_none() {
            return checks.or_else(|| crew.wait_for_bytes());
        }
        let keepers = cx.keepers_of(self.id);
        let has_keepers = !keepers.iter().any(|&host| is_out(cx, host));
        checks.or_else(|| has_keepers.then(|| Wait::for_all(Vec::new())))
    }

    /// A member is suspect. If load does not explain that, the transit will never say anything of load.
    pub(super) fn excuse_transit(&mut self, cx: &mut Context) {
        if self.transit.is_some() && self.crew.as_ref().is_some_and(|it| it.has_fault(cx)) {
            self.abandon_transit(cx);
        }
    }

    /// Nor will one that has had to ask its keepers again, though its members have answered.
    pub(super) fn excuse_unheeded_transit(&mut self, cx: &mut Context) {
        let has_checks = |crew: &Crew| crew.wait_for_checks().is_none();
        if self.term.is_unheeded(cx) && self.crew.as_ref().is_some_and(has_checks) {
            self.abandon_transit(cx);
        }
    }

    /// Nor will one that may have waited for this peer to restart.
    pub(super) fn excuse_reset_transit(&mut self, cx: &mut Context, peer: HostId) {
        let is_voter = !self.term.is_prepared() && self.term.has_keeper(peer);
        if is_voter || self.crew.as_ref().is_some_and(|crew| crew.has(peer)) {
            self.abandon_transit(cx);
        }
    }

    /// The coflow has been refused or has failed, or the term is over.
    pub(super) fn abandon_transit(&mut self, cx: &mut Context) {
        if let Some(transit) = self.transit.take() {
            end(cx, transit.passage, None);
        }
    }
}

fn end(cx: &mut Context, passage: Passage, hosts: Option<Vec<HostId>>) {
    let (now, (throttle, link)) = (cx.now(), cx.throttle());
    throttle.end(now, link.pace(), passage, hosts);
}
