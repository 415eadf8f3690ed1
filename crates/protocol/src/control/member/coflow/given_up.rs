//! Gives up on fetching a complete coflow's flow again, at both ends, until it is worth another try.
//!
//! That is when its sender has no source for it, or it has no room and is in the way of one
//! that fits. Such a flow must cost the others nothing.

use std::collections::BTreeSet;

use super::Member;
use super::repair::refetch_interval;
use crate::control::context::{Context, Flows};
use crate::control::member::resources::Resources;
use crate::control::member::source::source_changed;
use crate::control::message::ToMember;
use crate::io::Output;
use crate::transport::Port;
use crate::{FlowId, FlowKey, HostId, Nanos, SECOND};

/// With no reader, the pause between tries doubles up to this.
const LONGEST_REST: Nanos = 60 * SECOND;

#[derive(Default)]
pub struct GivenUp {
    flows: BTreeSet<FlowId>,
    until: Nanos,
    rest: Nanos,
}

impl Member {
    /// Drops what has come of a flow, and lets it rest.
    pub(super) fn give_up_on(&mut self, cx: &Context, net: &mut Port, flow: FlowId) {
        let key = self.key_of(flow);
        let given_up = self.given_up.get_or_insert_default();
        net.abandon(key);
        if given_up.until <= cx.now() {
            given_up.flows.clear();
            given_up.rest = (2 * given_up.rest)
                .max(refetch_interval(cx))
                .min(LONGEST_REST);
            given_up.until = cx.now() + given_up.rest;
        }
        given_up.flows.insert(flow);
        self.fetch_at.get_or_insert(cx.now() + refetch_interval(cx));
    }

    /// The transport has found a part of such a flow.
    pub fn on_abandoned(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        net: &mut Port,
        key: FlowKey,
        sender: Option<HostId>,
    ) {
        net.forget(key);
        cx.output(Output::DiscardFlow(key));
        let flow = key.with_copy(0).flow;
        match sender {
            Some(sender) if sender == cx.host() => {
                // A loan can borrow from its own host.
                if all.supplies.on_unwanted(cx, self.key_of(flow)) {
                    net.cancel(self.key_of(flow));
                }
                self.sources.decline(cx, (net, &mut all.tokens), flow)
            }
            Some(sender) => {
                let lost = ToMember::Lost(vec![flow], source_changed(flow, Some(sender)));
                cx.tell_member(sender, self.ticket, lost);
            }
            None => {}
        }
    }

    /// Whether a flow that is missing should not be asked for now.
    pub(super) fn rests(&self, cx: &Context, all: &Resources, flow: FlowId) -> bool {
        let given_up = |it: &GivenUp| cx.now() < it.until && it.flows.contains(&flow);
        let is_given_up = self.given_up.as_deref().is_some_and(given_up);
        match self.answer(flow) {
            // Its source has other bytes, so only a new reader is a reason to ask again.
            Some(answer @ Ok(_)) => !self.is_right(flow, answer),
            Some(Err(_)) => is_given_up,
            None => {
                let is_needed = all.readers.wait_for(self.key_of(flow))
                    || self.is_borrowed(cx, flow)
                    || (self.needs_own_sum()
                        && (all.readers.any_of(self.ticket) || self.has_borrowers()));
                is_given_up && !is_needed
            }
        }
    }
}
