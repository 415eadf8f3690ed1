//! After the verdict, finds out what a flow must be before its bytes are fetched or served.
//!
//! A sender offers a flow only if it knows it to be the verdict's: its source makes the recorded sum, or
//! the flow has the term that this host asked for. Otherwise it answers with the flow's present term. This
//! host knows a flow's term from a copy that it trusts, from its [proofs](super::proofs), or by finding
//! which of its copies and those answers make its own sum.

use std::collections::{BTreeMap, BTreeSet};

use super::Member;

use crate::control::context::Context;
use crate::control::member::content::term;
use crate::control::member::resources::Resources;
use crate::control::message::ToSteward;
use crate::control::record::choice::choice_that_makes;
use crate::control::record::holdings::unprovable;
use crate::control::record::sums::ContentSum;
use crate::io::FlowCopy;
use crate::request::{Code, Error};
use crate::transport::Port;
use crate::{Digest, FlowId, HostId, MICROSECOND, Nanos, Run};

/// A review looks at every flow, so the next waits this long for each.
const PAUSE_PER_FLOW: Nanos = 4 * MICROSECOND;

/// Why a sender has not offered a flow: the term that it has now, or why it has none.
pub type Answer = Result<Digest, Error>;

/// Exists while a decided coflow or a saved batch has flows here that are lost or unproven.
#[derive(Default)]
pub struct Terms {
    /// The verdict's terms that a sender has vouched for, or that this host's sum or a source's has shown.
    known: BTreeMap<FlowId, Digest>,
    /// The answer to the last request for each flow, and when it came.
    answers: BTreeMap<FlowId, (Answer, Nanos)>,
    /// The flows that have not been looked for elsewhere since their answers came.
    unsought: BTreeSet<FlowId>,
    /// By unproven flow and host, the term of a former copy that it has offered.
    rivals: BTreeMap<(FlowId, HostId), Digest>,
    /// The copies on the shelf have been read for their digests.
    has_read_shelf: bool,
    /// No review starts before then, and whether one is owed.
    review_at: Nanos,
    is_review_due: bool,
    /// Why this host's sum showed nothing at the last review.
    failure: Option<Error>,
}

/// What this host's own sum says of the flows whose terms are unknown.
enum Finding {
    Shows(Vec<(FlowId, Digest)>),
    /// A sender has yet to answer, or a copy to be read.
    Awaits,
    Fails(Error),
}

impl Member {
    /// What the flow must add to the verdict's sums, if that is known.
    pub(super) fn right_term(&self, flow: FlowId) -> Option<Digest> {
        let known = self.terms.as_ref().and_then(|it| it.known.get(&flow));
        let known = known.or(self.logged_terms.get(&flow));
        // The log has the terms of each saved batch that may have had two.
        let has_one_version = self.is_saved_batch(flow.batch);
        let saved =
            (self.copy_of(flow)).filter(|_| has_one_version || !self.copies.is_unproven(flow));
        let aside = self
            .copies
            .aside(flow)
            .filter(|it| has_one_version || !it.unproven);
        let shelf = self.copies.shelf(flow).into_iter();
        let shelf =
            shelf.filter(|it| has_one_version || (!it.unproven && !self.is_suspect(flow, it.copy)));
        let others = aside.into_iter().chain(shelf).map(|it| it.copy);
        let mut trusted = saved.into_iter().chain(others).filter(FlowCopy::fits_stamp);
        (known.copied().or_else(|| self.proof(flow))).or_else(|| term(flow, trusted.next()?))
    }

    pub(super) fn answer(&self, flow: FlowId) -> Option<&Answer> {
        Some(&self.terms.as_ref()?.answers.get(&flow)?.0)
    }

    /// Whether some flow's term must come from this host's sum, which takes all the others.
    pub(super) fn needs_own_sum(&self) -> bool {
        let has_answers = self.terms.as_ref().is_some_and(|it| !it.answers.is_empty());
        has_answers || self.copies.any_unproven()
    }

    /// A sender has vouched for this term of a flow that is saved. [`Member::settle`] must follow.
    pub(super) fn on_vouched(&mut self, flow: FlowId, term: Digest) {
        if self.copies.is_unproven(flow) {
            self.terms.get_or_insert_default().known.insert(flow, term);
            self.copies.make_due([flow]);
        }
    }

    /// Nobody vouches for that copy, but this host's sum may. [`Member::settle`] must follow.
    pub(super) fn on_rival(&mut self, copy: (FlowId, HostId), term: Digest) {
        self.terms.get_or_insert_default().rivals.insert(copy, term);
    }

    /// Whether that host's former copy has had its chance to make this one's sum.
    pub(super) fn has_weighed(&self, copy: (FlowId, HostId)) -> bool {
        self.terms.iter().any(|it| it.rivals.contains_key(&copy))
    }

    /// [`Member::settle`] must follow.
    pub(super) fn on_answer_for(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        flow: FlowId,
        answer: Answer,
    ) {
        let is_open = self.incoming.get(&flow) == Some(&None) || self.copies.is_unproven(flow);
        if self.repairs(flow.batch) && is_open {
            let terms = self.terms.get_or_insert_default();
            terms.answers.insert(flow, (answer, cx.now()));
        } else if self.is_complete() && is_open {
            let terms = self.terms.get_or_insert_default();
            terms.unsought.extend(answer.is_ok().then_some(flow));
            terms.answers.insert(flow, (answer, cx.now()));
            self.refuse_if_hopeless(cx, all, flow, None);
        }
    }

    /// These flows are about to be asked for. Returns the terms to ask for them by.
    pub(super) fn ask_by_terms(&mut self, flows: &[FlowId]) -> Vec<(FlowId, Digest)> {
        if let Some(terms) = &mut self.terms {
            for flow in flows {
                terms.answers.remove(flow);
            }
        }
        Vec::from_iter(
            flows
                .iter()
                .filter_map(|&flow| Some((flow, self.proved_term(flow)?))),
        )
    }

    fn proved_term(&self, flow: FlowId) -> Option<Digest> {
        match self.is_complete() {
            true => self.right_term(flow),
            false => self.terms.as_ref()?.known.get(&flow).copied(),
        }
    }

    /// The term of the copy that counts, or else the one that the sender has now.
    fn present_term(&self, flow: FlowId) -> Option<Digest> {
        match self.copy_of(flow) {
            Some(copy) => term(flow, copy),
            None => self.answer(flow)?.as_ref().ok().copied(),
        }
    }

    pub(super) fn likeliest_term(&self, flow: FlowId) -> Option<Digest> {
        self.proved_term(flow).or(self.present_term(flow))
    }

    /// Every term that the flow may have, as far as this host can tell.
    fn guesses(&self, flow: FlowId) -> impl Iterator<Item = (FlowId, Digest)> {
        let terms =
            (self.proved_term(flow)).map_or_else(|| self.possible_terms(flow), |it| vec![it]);
        terms.into_iter().map(move |term| (flow, term))
    }

    /// The same, if only its siblings could tell which is right.
    pub(super) fn unproved_terms(&self, flow: FlowId) -> impl Iterator<Item = (FlowId, Digest)> {
        let is_fixed = self.is_decided() || self.is_saved_batch(flow.batch);
        let is_open = is_fixed && self.proved_term(flow).is_none();
        is_open.then(|| self.guesses(flow)).into_iter().flatten()
    }

    /// Reads the copies that count and have no digest. Returns whether there are any.
    pub(super) fn read_for_terms(&mut self, cx: &mut Context, flows: &[FlowId]) -> bool {
        let unread = flows
            .iter()
            .filter(|&&it| self.likeliest_term(it).is_none());
        let unread = Vec::from_iter(unread.filter_map(|&it| Some((it, self.copy_of(it)?))));
        for &(flow, copy) in &unread {
            self.reread(cx, flow, copy);
        }
        !unread.is_empty()
    }

    /// It does not answer while it reads a flow for its digest.
    pub fn tell_guesses(
        &mut self,
        cx: &mut Context,
        steward: HostId,
        question: u64,
        flows: Vec<Run>,
    ) {
        let mut flows = Vec::from_iter(flows.into_iter().flat_map(Run::flows));
        if self.read_for_terms(cx, &flows) || self.term().is_none() {
            return;
        }
        let terms = Vec::from_iter(flows.iter().flat_map(|&it| self.guesses(it)));
        flows.retain(|&it| self.right_term(it).is_some());
        let guesses = ToSteward::Guesses(self.ticket, question, terms, Run::cover(flows));
        cx.tell_steward(steward, self.id, guesses);
    }

    pub fn on_proved(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        net: &mut Port,
        terms: Vec<(FlowId, Digest)>,
    ) {
        for (flow, term) in terms {
            self.terms.get_or_insert_default().known.insert(flow, term);
            self.call_off_denial(flow);
            match self.copy_of(flow) {
                Some(_) => self.copies.make_due([flow]),
                None => self.fetch_at = Some(cx.now()),
            }
        }
        self.settle(cx, all, net);
    }

    /// The unproven flows whose senders should be asked.
    pub(super) fn unasked(&self) -> impl Iterator<Item = FlowId> {
        let unproven = self.copies.unproven().take_while(|_| self.is_complete());
        // A silent sender may return, and to ask it costs nothing.
        let is_silent = |it: &Answer| it.as_ref().is_err_and(|it| it.code == Code::HostLost);
        unproven.filter(move |&flow| self.answer(flow).is_none_or(is_silent))
    }

    /// A reader is about to wait for this flow. Sources may have been put right, so their senders are
    /// asked again. Other flows' answers stay while another reader may be counting on them.
    pub(super) fn renew_answers(&mut self, cx: &mut Context, flow: FlowId, is_first: bool) {
        let is_old = |(answer, at): &(Answer, Nanos)| {
            answer.is_err() || at + cx.link().patience() / 2 <= cx.now()
        };
        let is_joint = self.right_term(flow).is_none();
        let terms = self.terms.get_or_insert_default();
        if !(is_first && is_joint) {
            if terms.answers.get(&flow).is_some_and(is_old) {
                terms.answers.remove(&flow);
            }
            return;
        }
        terms.answers.retain(|_, it| !is_old(it));
        terms.has_read_shelf = false;
        for other in Vec::from_iter(self.copies.asides().map(|it| it.0)) {
            self.retry_aside(cx, other);
        }
    }

    /// A copy has come onto the shelf.
    pub(super) fn read_shelf_again(&mut self) {
        if let Some(terms) = &mut self.terms {
            terms.has_read_shelf = false;
        }
    }

    pub(super) fn review_deadline(&self) -> Option<Nanos> {
        let terms = self.terms.as_ref()?;
        terms.is_review_due.then_some(terms.review_at)
    }

    /// Works out the terms that can be, and refuses the readers of flows that cannot be had.
    pub(super) fn review(&mut self, cx: &mut Context, all: &mut Resources) {
        if !self.needs_own_sum() {
            match self
                .terms
                .as_mut()
                .filter(|_| self.saved as usize != self.incoming.len())
            {
                Some(terms) => terms.is_review_due = false,
                None => self.terms = None,
            }
            return;
        }
        let terms = self.terms.get_or_insert_default();
        terms.is_review_due = cx.now() < terms.review_at;
        if terms.is_review_due {
            return;
        }
        terms.review_at = cx.now() + PAUSE_PER_FLOW * self.incoming.len() as Nanos;
        let failure = match self.consult_own_sum(cx) {
            Finding::Shows(shown) => {
                self.terms.get_or_insert_default().known.extend(shown);
                None
            }
            Finding::Awaits => None,
            Finding::Fails(error) => Some(error),
        };

        let can_be_judged = |&flow: &FlowId| {
            let is_being_read = |copy| self.copies.is_being_read(flow, copy);
            !self.copy_of(flow).is_none_or(is_being_read) && self.right_term(flow).is_some()
        };
        let due = Vec::from_iter(self.copies.unproven().filter(can_be_judged));
        let terms = self.terms.get_or_insert_default();
        terms.is_review_due = !due.is_empty();
        terms.failure.clone_from(&failure);
        self.copies.make_due(due);
        let mut answers = self.terms.iter().flat_map(|it| &it.answers);
        if answers.any(|(&flow, it)| self.copy_of(flow).is_none() && self.is_right(flow, &it.0)) {
            self.fetch_at = Some(cx.now());
        }
        for flow in self.awaited(cx, all) {
            self.refuse_if_hopeless(cx, all, flow, failure.as_ref());
        }
        self.seek_unsourced();
    }

    /// Looks for what a changed source cannot give, with no reader here too: a former copy or another holder may have a
    /// lost flow, and its siblings may prove a saved one.
    fn seek_unsourced(&mut self) {
        let mut flows = std::mem::take(&mut self.terms.get_or_insert_default().unsought);
        flows.retain(|&it| self.answer(it).is_some());
        let is_due = |&it: &FlowId| self.seems_spoilt(it) || self.copies.is_unproven(it);
        for flow in Vec::from_iter(flows.extract_if(.., is_due)) {
            self.seek(flow);
        }
        self.terms.get_or_insert_default().unsought = flows;
    }

    pub(super) fn is_right(&self, flow: FlowId, answer: &Answer) -> bool {
        (answer.as_ref()).is_ok_and(|&told| self.right_term(flow) == Some(told))
    }

    fn consult_own_sum(&mut self, cx: &mut Context) -> Finding {
        let Some(ContentSum::Digests(recorded)) = self.content.recorded else {
            return Finding::Fails(self.disproved(cx));
        };
        let (mut rest, mut open) = (recorded, Vec::new());
        for (&flow, _) in self.incoming.iter() {
            match self.right_term(flow) {
                Some(term) => rest = rest.minus(term),
                None => open.push((flow, self.possible_terms(flow))),
            }
        }
        open.sort_unstable_by_key(|it| it.0);
        if let Some(shown) = choice_that_makes(rest, &open) {
            return Finding::Shows(shown);
        }
        let unread = Vec::from_iter(open.iter().flat_map(|it| self.unread_copies(it.0)));
        let has_nothing = |(flow, terms): &&(FlowId, Vec<Digest>)| {
            terms.is_empty() && self.unread_copies(*flow).next().is_none()
        };
        let lacking = Vec::from_iter(open.iter().filter(has_nothing).map(|it| it.0));
        // While some flow has nothing to show, no reading of the others could make the sum.
        if lacking.is_empty() {
            self.terms.get_or_insert_default().has_read_shelf = true;
            for (flow, copy) in unread {
                self.reread(cx, flow, copy);
            }
        }
        let error_of = |flow| self.answer(flow)?.as_ref().err();
        if self.copies.any_being_read() {
            Finding::Awaits
        } else if let Some(error) = lacking.into_iter().find_map(error_of) {
            Finding::Fails(error.clone())
        } else if open.iter().any(|it| self.answer(it.0).is_none()) {
            Finding::Awaits
        } else {
            let mut errors = open.iter().filter_map(|it| error_of(it.0));
            let silence = errors.find(|it| it.code == Code::HostLost);
            Finding::Fails(silence.cloned().unwrap_or_else(|| self.disproved(cx)))
        }
    }

    /// Those of the flow's copies here and elsewhere, and then the one that its sender has now.
    fn possible_terms(&self, flow: FlowId) -> Vec<Digest> {
        let others = self.copies.others(flow).map(|it| it.copy);
        let copies = self.copy_of(flow).into_iter().chain(others);
        let told = self.answer(flow).and_then(|it| it.as_ref().ok()).copied();
        let mut terms = Vec::new();
        let rivals = self.terms.iter().map(|it| &it.rivals);
        let rivals = rivals.flat_map(|it| it.range((flow, 0)..=(flow, HostId::MAX)));
        let held = copies.filter_map(|copy| term(flow, copy));
        for term in held.chain(rivals.map(|it| *it.1)).chain(told) {
            if !terms.contains(&term) {
                terms.push(term);
            }
        }
        terms
    }

    /// The flow's copies that have no digest, and have not failed a reading for one.
    fn unread_copies(&self, flow: FlowId) -> impl Iterator<Item = (FlowId, FlowCopy)> {
        let reads_shelf = self.terms.as_ref().is_some_and(|it| !it.has_read_shelf);
        let shelf = self
            .copies
            .shelf(flow)
            .into_iter()
            .filter(move |_| reads_shelf);
        let copies = self
            .copy_of(flow)
            .into_iter()
            .chain(shelf.map(|it| it.copy));
        (copies.filter(|it| it.digest().is_none())).map(move |copy| (flow, copy))
    }

    /// A flow's readers are refused only once its own sender has answered, and its copies have had
    /// a last reading. `failure` is why this host's sum shows nothing.
    fn refuse_if_hopeless(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        flow: FlowId,
        failure: Option<&Error>,
    ) {
        if self.is_being_denied(flow) {
            return;
        }
        let key = self.key_of(flow);
        let Some(answer) = self
            .answer(flow)
            .filter(|_| all.readers.wait_for(key) || self.is_borrowed(cx, flow))
        else {
            return;
        };
        let (is_saved, is_known) = (
            self.copy_of(flow).is_some(),
            self.right_term(flow).is_some(),
        );
        let error = match (answer, failure) {
            _ if is_saved && (is_known || !self.copies.is_unproven(flow)) => return,
            (Err(error), _) if !is_saved => error.clone(),
            _ if self.is_right(flow, answer) => return,
            _ if is_known => self.disproved(cx),
            (Err(error), Some(_)) if error.code == Code::HostLost => error.clone(),
            (_, Some(error)) => error.clone(),
            (_, None) => return,
        };
        let error = match error.code {
            Code::DataLost if is_saved => unprovable(cx.host()),
            _ => error,
        };

        match self.copies.aside(flow).filter(|_| !is_saved) {
            Some(aside) => self.read_or_refuse(cx, flow, aside.copy, Some(error)),
            None => self.deny(flow, error),
        }
    }

    pub(super) fn disproved(&self, cx: &Context) -> Error {
        let cause = match self.content.recorded {
            Some(ContentSum::Digests(_)) => "a source that it needs has changed",
            _ => "the version that completed the coflow recorded no digest to prove another by",
        };
        let message = format!("host {} lost its copy of the flow, and {cause}", cx.host());
        Error::new(Code::DataLost, message).at(cx.host())
    }

    /// Whether the verdict's sum has only one unknown term, and so settles it with no other host's word.
    pub(super) fn has_sum_for_one_flow(&self) -> bool {
        let mut open = (self.incoming.iter()).filter(|it| self.right_term(*it.0).is_none());
        self.is_complete()
            && matches!(self.content.recorded, Some(ContentSum::Digests(_)))
            && open.nth(1).is_none()
    }

    /// Whether the flow's source is shown to be gone or changed. One that its siblings may yet prove is not.
    pub(super) fn has_spoilt_source(&self, flow: FlowId) -> bool {
        let may_be_proved = self.unproved_terms(flow).next().is_some()
            && (self.awaits_search(flow) || self.want_of_proof(flow).is_some());
        self.seems_spoilt(flow) && !may_be_proved
    }

    /// Why nobody can tell whether the flow's source is of use, if that is so.
    pub(super) fn obstacle_to_source(&self, flow: FlowId) -> Option<Error> {
        let answer = self.answer(flow)?.as_ref().err().cloned();
        answer.or_else(|| Some(self.want_of_proof(flow)?.0))
    }

    fn awaits_search(&self, flow: FlowId) -> bool {
        self.terms.iter().any(|it| it.unsought.contains(&flow)) || self.is_being_sought(flow)
    }

    /// Whether the flow's sender has answered that it lacks the verdict's bytes, as far as this host can tell alone.
    fn seems_spoilt(&self, flow: FlowId) -> bool {
        // A sum that waits for a silent sender may yet prove this source right.
        let failure = self.terms.as_ref().and_then(|it| it.failure.as_ref());
        let has_failed = failure.is_some_and(|it| it.code == Code::DataLost);
        match self.answer(flow) {
            Some(Err(error)) => error.code == Code::DataLost,
            Some(&Ok(told)) => (self.right_term(flow)).map_or(has_failed, |right| right != told),
            None => false,
        }
    }

    /// The saved flows that neither its own sum, nor their sources or their siblings, have been able to prove.
    pub(super) fn unprovable_flows(&self) -> impl Iterator<Item = FlowId> {
        let failure = self.terms.as_ref().and_then(|it| it.failure.as_ref());
        let has_failed = failure.is_some_and(|it| it.code == Code::DataLost);
        let unproven = self.copies.unproven().take_while(move |_| has_failed);
        unproven.filter(move |&it| self.seems_spoilt(it) && !self.awaits_search(it))
    }

    pub(super) fn forget_answers(&mut self) {
        if let Some(terms) = &mut self.terms {
            (terms.answers, terms.failure) = Default::default();
        }
    }

    /// The flow has a copy that is served, so its sender's answer is of no more use.
    pub(super) fn forget_answer(&mut self, flow: FlowId) {
        if let Some(terms) = &mut self.terms {
            terms.answers.remove(&flow);
        }
    }
}
