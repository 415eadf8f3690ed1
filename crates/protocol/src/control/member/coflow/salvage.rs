//! Serves the flows that a [restored](crate::control::record::Record::has_gone_back) record does not place here.
//!
//! Such a coflow gets no verdict, so as after a failure, any whole copy is served that fits the recorded readings.

use super::Member;
use crate::FlowId;
use crate::control::context::Context;
use crate::control::member::resources::Resources;
use crate::control::message::Salvage;
use crate::request::{Code, Error};
use crate::transport::Port;

impl Member {
    pub fn salvage(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        net: &mut Port,
        order: &Salvage,
    ) {
        let flow = order.flow;
        if self.is_decided() || self.term().is_none() {
            return;
        } else if !self.incoming.contains_key(&flow)
            && let Some(copy) = net.take_saved(self.key_of(flow))
        {
            self.revive(flow, copy);
        }
        if self.copy_of(flow).is_some() {
            self.rerouted.get_or_insert_default().revived.insert(flow);
            self.admission.hear(order.key);
            self.add_readings(Vec::from_iter(order.reading.map(|term| (flow, term))));
            self.settle(cx, all, net);
        }
    }

    pub(super) fn is_salvaged(&self, flow: FlowId) -> bool {
        !self.is_decided() && self.is_revived(flow)
    }

    /// Whether a reader may wait here for a flow that is among the incoming.
    pub fn takes_readers_of(&self, flow: FlowId) -> bool {
        match self.is_salvaged(flow) {
            true => self.copy_of(flow).is_some(),
            false => self.copy_of.is_none() || self.is_decided(),
        }
    }

    /// Nobody sends such a flow again.
    pub(super) fn refuse_lost_salvage(&self, cx: &mut Context, all: &mut Resources) {
        if self
            .rerouted
            .as_ref()
            .is_none_or(|it| it.revived.is_empty())
        {
            return;
        }
        for flow in all.readers.flows(self.ticket) {
            if !self.takes_readers_of(flow) {
                let message = format!("host {} has found its copy of the flow unsound", cx.host());
                let error = Error::new(Code::Unavailable, message).retry_after(0);
                all.readers.refuse(cx, self.key_of(flow), &error);
            }
        }
    }
}
