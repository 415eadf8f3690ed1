//! The one rule by which a holder says that a flow cannot be had.
//!
//! That takes a *cause*: the source's answer, or the coflow's failure. It also takes proof that no copy is left. This
//! host's disks must all work, and the steward must have asked every other place that may have the flow, after the
//! cause was known, and every holder that could prove a changed source. Anything less gives `unavailable` or `host_lost`,
//! and loses no batch within the host timeout. A read on another host is a *borrower* here, and gets the answer that a reader would.

use std::collections::{BTreeMap, BTreeSet};

use super::Member;
use super::repair::refetch_interval;
use crate::control::context::Context;
use crate::control::member::resources::Resources;
use crate::control::message::{Shortage, ToSteward, Whereabouts};
use crate::control::record::holdings::unprovable;
use crate::control::shares::routes::wrong_host;
use crate::request::{Code, Error};
use crate::transport::Port;
use crate::{FlowId, HostId, Nanos, Run, Ticket};

/// Longer than a request to the sources, a proof and a search take together.
const PATIENCES_PER_REFUSAL: u64 = 16;

fn refusal_end(cx: &Context) -> Nanos {
    cx.now() + PATIENCES_PER_REFUSAL * cx.link().patience()
}

#[derive(Default)]
pub struct Denials {
    /// The flows for the next question to the steward, and those of the present one. Each has its cause, unless nobody waits for it.
    unasked: BTreeMap<FlowId, Option<Error>>,
    asked: BTreeMap<FlowId, Option<Error>>,
    question: u64,
    /// The flows that nobody waits for, which a place that was out of reach may have, and when to ask again.
    postponed: Option<(Nanos, BTreeSet<FlowId>)>,
    /// The flows whose last proof lacked the word of a host, and whether that host is lost.
    unheard: BTreeMap<FlowId, (HostId, bool)>,
    borrowers: BTreeMap<FlowId, Borrower>,
    /// What each loan was last refused with, and until when that stands while the flow is looked for afresh.
    told: BTreeMap<(FlowId, Ticket), (Error, Nanos)>,
    /// The borrowers that have just come.
    new: Vec<FlowId>,
    /// The hosts that a search has found each flow on, and whether they have since sent it with wrong bytes.
    finds: BTreeMap<(FlowId, HostId), bool>,
}

struct Borrower {
    /// A later request is taken for another read's.
    until: Nanos,
    answer: Option<Error>,
    loans: BTreeSet<Ticket>,
}

impl Member {
    fn is_at_hand(&self, flow: FlowId) -> bool {
        !self.incoming.contains_key(&flow)
            || (self.copy_of(flow).is_some() && !self.copies.is_unproven(flow))
    }

    /// Refuses those who wait for a flow, unless it turns out that some place may have it.
    pub(super) fn deny(&mut self, flow: FlowId, cause: Error) {
        self.denials
            .get_or_insert_default()
            .unasked
            .insert(flow, Some(cause));
    }

    pub(super) fn is_being_denied(&self, flow: FlowId) -> bool {
        let mut causes = self.denials.iter().flat_map(|it| [&it.unasked, &it.asked]);
        causes.any(|it| it.get(&flow).is_some_and(Option::is_some))
    }

    pub(super) fn is_being_sought(&self, flow: FlowId) -> bool {
        let mut questions = self.denials.iter().flat_map(|it| [&it.unasked, &it.asked]);
        questions.any(|it| it.contains_key(&flow))
    }

    /// The flow's source has failed, so it is looked for elsewhere.
    pub(super) fn seek(&mut self, flow: FlowId) {
        self.denials
            .get_or_insert_default()
            .unasked
            .entry(flow)
            .or_default();
    }

    /// A source that has other bytes is not asked again, so nothing else would repeat the search.
    fn seek_later(&mut self, cx: &Context, flow: FlowId) {
        let may_change = self.copy_of(flow).is_none() || self.want_of_proof(flow).is_some();
        if may_change && matches!(self.answer(flow), Some(Ok(_))) {
            let at = cx.now() + refetch_interval(cx).max(cx.config().host_timeout / 4);
            let postponed = &mut self.denials.get_or_insert_default().postponed;
            postponed
                .get_or_insert((at, BTreeSet::new()))
                .1
                .insert(flow);
        }
    }

    pub(super) fn search_deadline(&self) -> Option<Nanos> {
        Some(self.denials.as_ref()?.postponed.as_ref()?.0)
    }

    pub(super) fn seek_if_due(&mut self, cx: &Context) {
        let denials = self.denials.as_mut();
        let due = denials.and_then(|it| it.postponed.take_if(|it| it.0 <= cx.now()));
        for flow in due.into_iter().flat_map(|it| it.1) {
            if !self.is_at_hand(flow) {
                self.seek(flow);
            }
        }
    }

    /// That host has sent wrong bytes after the verdict. Any other place may still have the right ones, and so may a
    /// former copy on the host of a source that has changed.
    pub(super) fn spurn(&mut self, flow: FlowId, sender: HostId) {
        if let Some(denials) = &mut self.denials {
            denials
                .finds
                .entry((flow, sender))
                .and_modify(|it| *it = true);
        }
    }

    fn has_tried(&self, flow: FlowId, host: HostId) -> bool {
        let find = self
            .denials
            .as_ref()
            .and_then(|it| it.finds.get(&(flow, host)));
        find == Some(&true) || (self.copy_of(flow).is_some() && self.has_weighed((flow, host)))
    }

    /// The flow has come, so its cause is out of date.
    pub(super) fn call_off_denial(&mut self, flow: FlowId) {
        if let Some(denials) = &mut self.denials {
            denials.unasked.remove(&flow);
            denials.unheard.remove(&flow);
            denials.asked.entry(flow).and_modify(|cause| *cause = None);
        }
    }

    /// Only those hosts could show that the sources still have these flows, unless this host's own sum has settled it.
    pub fn note_unheard(&mut self, unheard: Vec<(FlowId, HostId, bool)>) {
        if !unheard.is_empty()
            && !self.has_sum_for_one_flow()
            && let Some(denials) = &mut self.denials
        {
            let unheard = unheard.into_iter().map(|it| (it.0, (it.1, it.2)));
            denials.unheard.extend(unheard);
        }
    }

    /// What keeps the flow's siblings from proving its source, and whether that has lasted for the host timeout.
    pub(super) fn want_of_proof(&self, flow: FlowId) -> Option<(Error, bool)> {
        let &(host, is_lost) = self.denials.as_ref()?.unheard.get(&flow)?;
        let message = format!(
            "the flow's source has changed, and host {host} has not said if the change is in its own part"
        );
        Some((Error::new(Code::HostLost, message).at(host), is_lost))
    }

    /// The last question may have died with its steward.
    pub(super) fn seek_again(&mut self) {
        if let Some(denials) = &mut self.denials {
            for (flow, cause) in std::mem::take(&mut denials.asked) {
                let later = denials.unasked.entry(flow).or_default();
                *later = later.take().or(cause);
            }
        }
    }

    /// Runs at the end of each event.
    pub fn tend_denials(&mut self, cx: &mut Context, all: &mut Resources, net: &mut Port) {
        let Some(denials) = &mut self.denials else {
            return;
        };
        let mut is_first =
            denials.new.len() == denials.borrowers.len() && !all.readers.any_of(self.ticket);
        let new = std::mem::take(&mut denials.new);
        for &flow in &new {
            if self.is_complete() {
                self.renew_answers(cx, flow, std::mem::take(&mut is_first));
            }
            self.look_for(cx, all, flow);
        }
        if !new.is_empty() {
            self.settle(cx, all, net);
        }
        let denials = self.denials.get_or_insert_default();
        if denials.unasked.is_empty() || !denials.asked.is_empty() {
            return;
        }
        (denials.asked, denials.question) =
            (std::mem::take(&mut denials.unasked), cx.rng().u64(..));
        let (question, flows) = (
            denials.question,
            Vec::from_iter(denials.asked.keys().copied()),
        );
        flows.iter().for_each(|it| _ = denials.unheard.remove(it));
        // Other places get flows only from a receiver that has had them.
        let is_only_place =
            self.failure().is_some() && self.derived_from.is_none() && self.content.first_hand;
        let claims = Vec::from_iter(flows.iter().flat_map(|&it| self.unproved_terms(it)));
        let claims = Some(claims).filter(|it| !it.is_empty());
        let is_known = is_only_place
            && claims.is_none()
            && flows
                .iter()
                .all(|&it| self.copies.others(it).next().is_none());
        match self.term().filter(|_| !is_known) {
            Some(term) => {
                let seek = ToSteward::Seek(self.ticket, question, Run::cover(flows), claims);
                cx.tell_steward(term.host, self.id, seek);
            }
            None => self.on_sought(cx, all, net, question, Vec::new()),
        }
    }

    pub fn on_sought(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        net: &mut Port,
        question: u64,
        found: Vec<(Vec<Run>, Whereabouts)>,
    ) {
        let Some(denials) = self.denials.as_mut().filter(|it| it.question == question) else {
            return;
        };
        let (asked, mut places) = (std::mem::take(&mut denials.asked), BTreeMap::new());
        for (runs, whereabouts) in &found {
            for flow in runs.iter().copied().flat_map(Run::flows) {
                // A copy that has been of no use must not hide a place that has yet to answer.
                let is_spent =
                    matches!(*whereabouts, Whereabouts::At(host) if self.has_tried(flow, host));
                if !is_spent || !places.contains_key(&flow) {
                    places.insert(flow, whereabouts);
                }
            }
        }

        let unread = BTreeSet::from_iter(self.copies.doubted().map(|it| it.0));
        for (flow, cause) in asked {
            if self.is_at_hand(flow) {
                continue;
            }
            let doubt = self.doubt_given(cx, unread.contains(&flow));
            let is_spurned = match (places.get(&flow), &mut self.denials) {
                (Some(&&Whereabouts::At(host)), Some(it)) => {
                    *it.finds.entry((flow, host)).or_default()
                }
                _ => false,
            };
            let (obstacle, is_lost) = match places.get(&flow).copied() {
                Some(&Whereabouts::At(host)) if self.failure().is_some() => {
                    (Some(wrong_host(flow, host)), false)
                }
                Some(&Whereabouts::At(host))
                    if self.copy_of(flow).is_some() && self.has_weighed((flow, host)) =>
                {
                    let is_final = cause.as_ref().is_some_and(|it| it.code == Code::DataLost);
                    (is_final.then(|| unprovable(host)), true)
                }
                Some(&Whereabouts::At(host)) if !is_spurned && self.copy_of(flow).is_some() => {
                    let message = format!(
                        "host {} cannot prove its copy of the flow, and host {host} has another",
                        cx.host()
                    );
                    (
                        Some(
                            Error::new(Code::Unavailable, message)
                                .at(host)
                                .retry_after(1_000),
                        ),
                        false,
                    )
                }
                Some(Whereabouts::At(_)) if !is_spurned => {
                    self.forget_answer(flow);
                    self.fetch_at.get_or_insert(cx.now() + refetch_interval(cx));
                    continue;
                }
                _ if doubt.is_some() => (doubt, false),
                Some(Whereabouts::Unknown(error)) => (Some(error.clone()), false),
                Some(Whereabouts::Lost(error)) => (Some(error.clone()), true),
                Some(Whereabouts::At(_)) | None => (None, true),
            };
            // What is not lost yet outranks what is, and a silence outranks `data_lost`.
            let (obstacle, is_lost) = match self.want_of_proof(flow).filter(|_| is_lost) {
                Some((silence, is_lost)) => (Some(silence), is_lost),
                None => (obstacle, is_lost),
            };
            let has_no_source =
                matches!(self.answer(flow), Some(Err(it)) if it.code == Code::DataLost);
            if has_no_source && self.copy_of(flow).is_none() {
                self.give_up_on(cx, net, flow);
            }
            let guide = obstacle.clone().filter(|it| it.code == Code::WrongHost);
            let Some(cause) = cause.or(guide) else {
                if obstacle.is_some_and(|it| matches!(it.code, Code::Unavailable | Code::HostLost))
                {
                    self.seek_later(cx, flow);
                }
                continue;
            };
            let error = match obstacle {
                Some(error) if error.code == Code::WrongHost => error,
                Some(error) => Error {
                    message: format!("{error}. Without it, {cause}"),
                    ..error
                },
                None => cause,
            };
            let is_lost = is_lost && self.repairs(flow.batch);
            if let Some(batches) = self.batches.as_mut().filter(|_| is_lost) {
                batches.fail(flow.batch, error.clone());
            }
            self.refuse(cx, all, flow, &error);
        }
    }

    /// Answers a flow's readers and borrowers.
    pub(super) fn refuse(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        flow: FlowId,
        error: &Error,
    ) {
        all.readers.refuse(cx, self.key_of(flow), error);
        if let Some(denials) = &mut self.denials
            && let Some(it) = denials.borrowers.get_mut(&flow)
            && it.answer.is_none()
        {
            (it.answer, it.until) = (Some(error.clone()), cx.now() + cx.link().patience());
            // A host with more patience than this one may not ask again by then.
            for &loan in it.loans.iter().filter(|_| error.code != Code::WrongHost) {
                denials
                    .told
                    .insert((flow, loan), (error.clone(), refusal_end(cx)));
            }
        }
    }

    pub(super) fn is_borrowed(&self, cx: &Context, flow: FlowId) -> bool {
        let borrower = self.denials.as_ref().and_then(|it| it.borrowers.get(&flow));
        borrower.is_some_and(|it| it.answer.is_none() && cx.now() < it.until)
    }

    /// The flows that readers or borrowers wait for.
    pub(super) fn awaited(&self, cx: &Context, all: &Resources) -> Vec<FlowId> {
        let mut flows = all.readers.flows(self.ticket);
        let borrowed = self
            .denials
            .iter()
            .flat_map(|it| it.borrowers.keys().copied());
        flows.extend(borrowed.filter(|&it| self.is_borrowed(cx, it)));
        flows
    }

    pub(super) fn has_borrowers(&self) -> bool {
        self.denials
            .as_ref()
            .is_some_and(|it| !it.borrowers.is_empty())
    }

    pub(super) fn forget_borrowers(&mut self, cx: &Context) {
        if let Some(denials) = &mut self.denials {
            denials.borrowers.retain(|_, it| cx.now() < it.until);
            denials.told.retain(|_, it| cx.now() < it.1);
        }
    }

    /// What to tell a loan of a flow that cannot be served now. [`Self::tend_denials`] must follow.
    ///
    /// Its read ends only once every holder refuses in one turn, and each finds its refusal at its own time.
    pub fn tell_loan(&mut self, cx: &Context, flow: FlowId, loan: Ticket) -> Shortage {
        let shortage = self.tell_borrower(cx, flow);
        let Denials {
            told, borrowers, ..
        } = &mut **self.denials.get_or_insert_default();
        borrowers
            .entry(flow)
            .and_modify(|it| _ = it.loans.insert(loan));
        match (&shortage, told.get(&(flow, loan))) {
            (Shortage::Lasting(error), _) => {
                told.insert((flow, loan), (error.clone(), refusal_end(cx)));
            }
            (Shortage::Passing, Some((error, until))) if cx.now() < *until => {
                return Shortage::Lasting(error.clone());
            }
            (Shortage::Passing, _) => {}
        }
        shortage
    }

    fn tell_borrower(&mut self, cx: &Context, flow: FlowId) -> Shortage {
        let doubt = self.doubt(cx);
        if !self.incoming.contains_key(&flow) {
            let message = format!("host {} has no former copy of the flow", cx.host());
            return Shortage::Lasting(doubt.unwrap_or(Error::new(Code::WrongHost, message)));
        }
        let (denials, until) = (
            self.denials.get_or_insert_default(),
            cx.now() + 2 * cx.link().patience(),
        );
        match denials
            .borrowers
            .get_mut(&flow)
            .filter(|it| cx.now() < it.until)
        {
            // The place that has it gets its turn too.
            Some(Borrower {
                answer: Some(error),
                ..
            }) if error.code == Code::WrongHost => {}
            Some(Borrower {
                answer: Some(error),
                ..
            }) => return Shortage::Lasting(error.clone()),
            Some(borrower) => borrower.until = until,
            None => {
                denials.borrowers.insert(
                    flow,
                    Borrower {
                        until,
                        answer: None,
                        loans: BTreeSet::new(),
                    },
                );
                denials.new.push(flow);
            }
        }
        Shortage::Passing
    }
}
