//! Gives up on fetching a complete coflow's flow again, at both ends, until it is worth another try.
//!
//! That is when its sender has no source for it, or it has no room and is doubted or in the way of one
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
        // An unproven flow needs all the others, and so does a doubted one that has no room.
        let needed = || {
            let in_doubt = (self.content.doubts.as_ref()).is_some_and(|it| !it.unproven.is_empty())
                || (self.room.has_declined && self.room.terms.get(&flow) == Some(&None));
            all.readers.wait_for(self.key_of(flow)) || (in_doubt && all.readers.any_of(self.ticket))
        };
        self.content.aside(flow).is_some_and(|aside| aside.resting)
            || (self.given_up.as_deref().is_some_and(given_up) && !needed())
    }
}
