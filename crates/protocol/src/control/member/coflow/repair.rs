//! Asks again for flows that were lost or have stalled, and gives up on a receiver out of reach.
//!
//! `journal/collapse-at-4000-hosts.md` has the measurements behind its numbers.

use std::collections::BTreeMap;

use super::Member;
use crate::control::context::{Context, Flows};
use crate::control::member::resources::Resources;
use crate::control::member::source::source_changed;
use crate::control::member::state::Past;
use crate::control::message::{Message, Share, ToMember, ToSteward, Wanted};
use crate::io::Output;
use crate::request::{Code, Error, Response};
use crate::transport::Port;
use crate::{Digest, FlowId, FlowKey, HostId, MILLISECOND, Nanos};

/// In a backlog most coflows are stalled, and asking makes every sender offer its flows afresh. So
/// this does not shrink with the host timeout.
const STALL_FETCH_INTERVAL: Nanos = 30 * crate::SECOND;

impl Member {
    /// The sender offers a flow under a stamp that cannot be joined with the part that is here.
    pub fn on_changed(
        &mut self,
        cx: &mut Context,
        net: &mut Port,
        key: FlowKey,
        resized: Option<HostId>,
    ) {
        let flow = key.with_copy(0).flow;
        if resized.is_some()
            && !self.is_decided()
            && !self.is_saved_batch(flow.batch)
            // Holders may still offer a former sender's bytes. A stand-in checks its own.
            && !self.is_inherited(flow)
        {
            return self.blame(flow.batch, source_changed(flow, resized));
        }
        net.forget(key);
        cx.output(Output::DiscardFlow(key));
        self.fetch_at = Some(cx.now());
    }

    /// A sender cannot vouch for these flows, and says what they are now.
    pub fn on_terms(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        net: &mut Port,
        terms: Vec<(FlowId, Digest)>,
    ) {
        for (flow, term) in terms {
            if self.repairs(flow.batch) {
                self.on_saved_flow_lost(cx, flow, &source_changed(flow, None));
            }
            self.on_answer_for(cx, all, flow, Ok(term));
        }
        self.settle(cx, all, net);
    }

    /// The other end cannot send these flows again, or cannot take them. Before the verdict that fails
    /// the coflow, and readers hear of it that way, unless the flow is saved.
    pub fn on_lost(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        net: &mut Port,
        flows: Vec<FlowId>,
        cause: &Error,
    ) {
        let (host, is_silent) = (cx.host(), cause.code == Code::HostLost);
        let code = code_of_loss(cx, cause);
        for flow in flows {
            if self.is_loan() {
                all.readers.refuse(cx, self.key_of(flow), cause);
            } else if (self.is_complete() || self.is_saved_batch(flow.batch))
                && !self.incoming.contains_key(&flow)
            {
                self.sources.decline(cx, (net, &mut all.tokens), flow);
            } else if self.repairs(flow.batch) {
                self.on_saved_flow_lost(cx, flow, cause);
            } else if self.awaits_stand_in(flow) && is_silent {
                let message = format!(
                    "host {host} serves the flow before the verdict only once its stand-in has confirmed it, and {cause}"
                );
                let error = Error {
                    message,
                    ..cause.clone()
                };
                all.readers.refuse(cx, self.key_of(flow), &error);
            } else if self.is_complete() {
                let message = format!("host {host} lost its copy of the flow, and {cause}");
                let mut error = Error::new(code, message);
                error.host = cause.host;
                self.seek(flow);
                self.on_answer_for(cx, all, flow, Err(error));
            } else if !self.is_decided() && self.batches.is_none() {
                self.seek(flow);
            }
        }
        self.settle(cx, all, net);
    }

    /// The saved flows that their senders should offer again: to prove them, or for the sake of readers.
    fn wanted_claims(&self) -> impl Iterator<Item = FlowId> {
        let awaited = self.awaiting_stand_ins();
        self.unasked()
            .chain(awaited.filter(|_| self.content.has_readers))
    }

    pub(super) fn fetch_missing(&mut self, cx: &mut Context, all: &Resources, net: &Port) {
        if self.is_loan() {
            // Its host asks, for as long as the read lasts.
        } else if net.reopens() {
            // Until the transport has dropped a flow, it would tell the sender that it is saved.
            self.fetch_at = Some(cx.now() + MILLISECOND);
        } else if self.lacks_flows() || self.wanted_claims().next().is_some() {
            let missing = self.incoming.iter().filter(|(_, saved)| saved.is_none());
            let flows = missing
                .map(|(flow, _)| *flow)
                .filter(|&flow| !self.rests(cx, all, flow));
            self.fetch(cx, flows.chain(self.wanted_claims()).collect());
            if self.given_up.is_some() {
                self.fetch_at.get_or_insert(cx.now() + refetch_interval(cx));
            }
        }
    }

    /// The flows of an added batch that an earlier boot may have saved.
    pub(super) fn perhaps_acknowledged(&self, cx: &Context, share: &Share) -> Vec<FlowId> {
        let doubt = self.past == Past::Replayed && cx.link().is_young(cx.now());
        let parts = share.parts.iter().filter(|_| doubt);
        let flows = parts.flat_map(|part| {
            let batch = part.batch;
            part.incoming().map(move |index| FlowId { batch, index })
        });
        flows.collect()
    }

    pub(super) fn fetch_unsaved(&mut self, cx: &mut Context, mut flows: Vec<FlowId>) {
        flows.retain(|flow| self.incoming.get(flow) == Some(&None));
        self.fetch(cx, flows);
    }

    pub(super) fn refusal_of(&self, cx: &Context, flow: FlowId) -> Option<&Error> {
        self.batches.as_ref()?.refusal(cx, flow.batch)
    }

    pub(super) fn may_fetch(&self, flow: FlowId) -> bool {
        let is_of_use = !self.has_gone_back() || self.may_be_read(flow);
        (self.failure().is_none() && is_of_use)
            || (self.repairs(flow.batch) && !self.is_revived(flow))
    }

    fn fetch(&mut self, cx: &mut Context, mut flows: Vec<FlowId>) {
        flows.retain(|&flow| {
            !self.needs_old_disk(flow)
                && self.may_fetch(flow)
                && self.refusal_of(cx, flow).is_none()
        });
        if let Some(term) = self.term().filter(|_| !flows.is_empty()) {
            let terms = self.ask_by_terms(&flows);
            let fetch = ToSteward::Fetch(self.ticket, Wanted { flows, terms });
            cx.tell_steward(term.host, self.id, fetch);
            self.fetching = true;
            // Asking is also how a member that has all its flows hears of a verdict.
            let repeats = self.is_complete() || self.wanted_claims().next().is_some();
            self.fetch_at = repeats.then(|| cx.now() + refetch_interval(cx));
            self.report_at = Some(cx.now());
        }
    }

    /// A reader wants a flow that was lost after the verdict, so ask for it soon.
    pub fn hurry(&mut self, cx: &Context) {
        if let Some(batches) = &mut self.batches {
            batches.hurry(cx.now() + cx.link().patience() / 10);
        }
        // A copy that is being fed is told when to ask again, and each request lists all that it lacks.
        if self.derived_from.is_some()
            && self.fetching
            && self.given_up.is_none()
            && !self.needs_own_sum()
        {
            return;
        }
        self.fetch_at = self
            .fetch_at
            .map(|at| at.min(cx.now() + cx.link().patience() / 10));
    }

    /// Catches what no watch on one peer can: a lost offer, or a cut between two live members.
    pub(super) fn check(&mut self, cx: &mut Context, all: &mut Resources, net: &Port) {
        if let Some(term) = self.term() {
            cx.send(term.host, Message::Check(self.id, term));
        }
        let stored = net.saved_bytes(self.ticket);
        let stalled = stored == std::mem::replace(&mut self.stored_bytes, stored);
        if stalled && !net.is_queued_behind(self.ticket) && self.stall_excused_until <= cx.now() {
            self.stall_excused_until = cx.now() + STALL_FETCH_INTERVAL;
            self.fetch_missing(cx, all, net);
        }
        if stalled && self.is_stranded && self.is_decided() {
            self.refuse_lost(cx, all);
        }
        // An open coflow's receiver does not answer a loan for a flow that it lacks.
        let is_in_vain = stalled
            && self.loan.as_ref().is_some_and(|it| it.is_for_sources)
            && !net.is_queued_behind(self.ticket)
            && !self.awaited(cx, all).is_empty();
        self.checks_in_vain = if is_in_vain {
            self.checks_in_vain.saturating_add(1)
        } else {
            0
        };
        if self.checks_in_vain > 2 {
            for flow in all.readers.flows(self.ticket) {
                all.readers.serve(cx, self.key_of(flow), &Response::Stalled);
            }
        }
        let mut before = self.unanswered.take();
        if self.term().is_some_and(|it| cx.link().is_suspect(it.host)) && !self.is_decided() {
            // The fault may be on this side, so its receivers' time begins again.
            before.clear();
        }
        if !self.is_closed() {
            for receiver in self.sources.awaited() {
                // It has its whole timeout for this coflow, however long it has been silent.
                let at = before.binary_search_by_key(&receiver, |it| it.0);
                let since = at.map_or(cx.now(), |at| before[at].1);
                let silence = cx.link().direct_silence(receiver);
                let mut batches = BTreeMap::new();
                if silence >= cx.link().patience() || net.suspects(receiver) {
                    for flow in self
                        .batches
                        .iter()
                        .flat_map(|_| self.sources.offered_to(receiver))
                    {
                        let since = at
                            .ok()
                            .and_then(|at| before[at].2.get(&flow.batch).copied());
                        batches.insert(flow.batch, since.unwrap_or(cx.now()));
                    }
                    self.unanswered
                        .edit(|all| all.push((receiver, since, batches.clone())));
                }
                if silence.min(cx.now() - since) >= cx.config().host_timeout {
                    batches.retain(|_, since| cx.now() - *since < cx.config().host_timeout);
                    self.lose_receiver(cx, receiver, cx.host_lost(receiver), |it| {
                        batches.contains_key(&it)
                    });
                } else if net.unheard(receiver) >= cx.config().host_timeout {
                    let message = format!(
                        "host {receiver} answers host {} and gets none of its data: look for a \
                         filter, or an MTU under 1,280 bytes",
                        cx.host()
                    );
                    let error = Error {
                        message,
                        ..cx.host_lost(receiver)
                    };
                    self.lose_receiver(cx, receiver, error, |_| false);
                } else if receiver != cx.host() && net.suspects(receiver) {
                    // Probing every receiver of every waiting coflow would grow with the backlog.
                    cx.probe(receiver);
                }
            }
        }
    }

    /// Only a steward passes on a request for flows, or says that their sender is lost.
    fn refuse_lost(&mut self, cx: &mut Context, all: &mut Resources) {
        let message = format!(
            "host {} must fetch the flow again, and too few of the coflow's keepers answer it",
            cx.host()
        );
        let error = Error::new(Code::Unavailable, message).retry_after(1_000);
        self.refuse_unheld(cx, all, &error);
    }

    /// Refuses the readers that wait for a sender. One whose copy is only being read again goes on waiting.
    pub(super) fn refuse_unheld(&mut self, cx: &mut Context, all: &mut Resources, error: &Error) {
        for flow in self.awaited(cx, all) {
            if self.copy_of(flow).is_none() || self.copies.is_unproven(flow) {
                self.refuse(cx, all, flow, error);
            }
        }
    }

    /// After the verdict only the receiver's readers wait, and a detour may still reach them. One
    /// that answers on no path would hear of it only when it is back, and it is no longer true.
    fn lose_receiver(
        &mut self,
        cx: &mut Context,
        receiver: HostId,
        error: Error,
        is_young: impl Fn(u32) -> bool,
    ) {
        let (repairs, firsts): (Vec<_>, Vec<_>) = (self.sources.offered_to(receiver).into_iter())
            .partition(|flow| self.is_complete() || self.is_saved_batch(flow.batch));
        for flows in firsts.chunk_by(|a, b| a.batch == b.batch) {
            if !is_young(flows[0].batch) {
                self.blame(flows[0].batch, error.clone());
            }
        }
        if !repairs.is_empty() && !cx.link().is_suspect(receiver) {
            let lost = ToMember::Lost(repairs, error.at(cx.host()));
            cx.tell_member(receiver, self.ticket, lost);
        }
    }
}

pub(super) fn refetch_interval(cx: &Context) -> Nanos {
    4 * cx.link().patience()
}

/// What a flow's readers are told of its sender's answer. Only a source that is shown to be gone or changed is of no use.
/// A silent sender may come back, and an unreadable source be mended, until the host is removed.
pub(super) fn code_of_loss(cx: &Context, cause: &Error) -> Code {
    let seat = cause.host.and_then(|host| cx.chain().seat(host));
    match cause.code {
        // The last two come of an index that has changed.
        Code::SourceMissing | Code::SourceChanged | Code::BadManifest | Code::TooLarge => {
            Code::DataLost
        }
        _ if seat.is_some_and(|it| it.has_left()) => Code::DataLost,
        _ => Code::HostLost,
    }
}
