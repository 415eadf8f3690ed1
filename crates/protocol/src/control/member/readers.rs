//! Clients that wait for a flow to be saved on this host.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use crate::control::context::{Clients, Context};
use crate::request::{Error, RequestId, Response};
use crate::{FlowId, FlowKey, Ticket};

#[derive(Default)]
pub struct Readers {
    by_flow: BTreeSet<(FlowKey, RequestId)>,
    by_request: BTreeMap<RequestId, FlowKey>,
    /// The readers that hold no lease.
    idle: BTreeSet<RequestId>,
}

impl Readers {
    pub fn wait(&mut self, request: RequestId, key: FlowKey) {
        self.by_flow.insert((key, request));
        self.by_request.insert(request, key);
    }

    pub fn abandon(&mut self, request: RequestId) {
        if let Some(key) = self.by_request.remove(&request) {
            self.by_flow.remove(&(key, request));
            self.idle.remove(&request);
        }
    }

    pub fn serve(&mut self, cx: &mut Context, key: FlowKey, located: &Response) {
        self.answer(cx, key..=key, || located.clone());
    }

    pub fn refuse(&mut self, cx: &mut Context, key: FlowKey, error: &Error) {
        self.answer(cx, key..=key, || Response::Error(error.clone()));
    }

    pub fn refuse_all(&mut self, cx: &mut Context, ticket: Ticket, error: &Error) {
        self.answer(cx, flows_of(ticket), || Response::Error(error.clone()));
    }

    pub fn any_of(&self, ticket: Ticket) -> bool {
        self.first_of(&flows_of(ticket)).is_some()
    }

    pub fn make_idle(&mut self, request: RequestId) {
        if self.by_request.contains_key(&request) {
            self.idle.insert(request);
        }
    }

    pub fn hold_lease_of(&self, ticket: Ticket) -> bool {
        self.of(&flows_of(ticket))
            .any(|it| !self.idle.contains(&it.1))
    }

    pub fn wait_for(&self, key: FlowKey) -> bool {
        self.first_of(&(key..=key)).is_some()
    }

    /// The flow of each reader of a coflow.
    pub fn flows(&self, ticket: Ticket) -> Vec<FlowId> {
        Vec::from_iter(self.of(&flows_of(ticket)).map(|reader| reader.0.flow))
    }

    /// The same for one batch.
    pub fn flows_in(&self, ticket: Ticket, batch: u32) -> Vec<FlowId> {
        let (first, last) = FlowId::all_of(batch).into_inner();
        let key = |flow| FlowKey { ticket, flow };
        Vec::from_iter(
            self.of(&(key(first)..=key(last)))
                .map(|reader| reader.0.flow),
        )
    }

    fn of(&self, keys: &RangeInclusive<FlowKey>) -> impl Iterator<Item = &(FlowKey, RequestId)> {
        (self.by_flow).range((*keys.start(), 0)..=(*keys.end(), RequestId::MAX))
    }

    fn first_of(&self, keys: &RangeInclusive<FlowKey>) -> Option<RequestId> {
        self.of(keys).next().map(|reader| reader.1)
    }

    fn answer(
        &mut self,
        cx: &mut Context,
        keys: RangeInclusive<FlowKey>,
        with: impl Fn() -> Response,
    ) {
        while let Some(request) = self.first_of(&keys) {
            self.abandon(request);
            cx.reply(request, with());
        }
    }
}

fn flows_of(ticket: Ticket) -> RangeInclusive<FlowKey> {
    let key = |n| FlowKey {
        ticket,
        flow: FlowId { batch: n, index: n },
    };
    key(0)..=key(u32::MAX)
}
