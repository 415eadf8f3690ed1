//! Keeps the saved flows that a reroute has given to another receiver.
//!
//! Such a *former copy* may be the flow's last, since its source can be gone. So it waits on the
//! [shelf](super::shelf) for the verdict. `Complete` shows that its successor is saved, and deletes it.
//! After a failure it is served like any other saved flow.

use super::Member;
use crate::control::context::{Context, Flows};
use crate::control::member::content::Aside;
use crate::control::member::resources::Resources;
use crate::control::shares::routes::wrong_host;
use crate::io::{FlowCopy, Output};
use crate::transport::Port;
use crate::{FlowId, HostId};

impl Member {
    /// The register has chosen another receiver, so nothing here counts any more.
    pub(super) fn give_up(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        net: &mut Port,
        flow: FlowId,
        to: HostId,
    ) {
        let key = self.key_of(flow);
        let saved = self.count(flow, None).or_else(|| net.take_saved(key));
        if let (Some(_), Some(batches)) = (self.incoming.remove(&flow), &mut self.batches) {
            batches.count(flow, true, false);
        }
        let aside = self.content.doubts.as_mut().and_then(|doubts| {
            doubts.forget(flow);
            doubts.aside.remove(&flow)
        });
        net.bar(key, None);
        if let Some(aside) = aside {
            self.shelve(flow, aside);
        }
        if let Some(copy) = saved {
            // The transport goes on counting it, so it keeps its room.
            self.rerouted.get_or_insert_default().former_bytes += copy.meta.length;
            self.shelve(flow, Aside::new(copy, false, None));
        } else {
            net.forget(key);
            let unfinished = aside.and_then(|it| it.next).unwrap_or(0);
            if (self.shelf_of(flow).iter()).all(|it| it.copy.number != unfinished) {
                cx.output(Output::DiscardFlow(key.with_copy(unfinished)));
            }
        }
        all.readers.refuse(cx, key, &wrong_host(flow, to));
    }

    /// Acts on the verdict, if there is one. [`Member::settle`] must follow.
    pub(super) fn settle_former_copies(&mut self, cx: &mut Context, net: &mut Port) {
        let is_due = self.is_decided() && self.has_given_up_flows();
        let Some(doubts) = self.content.doubts.as_mut().filter(|_| is_due) else {
            return;
        };
        let is_former = |flow: &FlowId, _: &mut _| !self.incoming.contains_key(flow);
        for (flow, mut copies) in Vec::from_iter(doubts.shelf.extract_if(.., is_former)) {
            let key = self.key_of(flow);
            if self.is_complete() {
                net.forget(key);
                for Aside { copy, .. } in copies {
                    cx.output(Output::DiscardFlow(key.with_copy(copy.number)));
                }
            } else if let Some(Aside { copy, .. }) = copies.pop() {
                // A reader may have begun with the successor.
                (self.content.first_hand, self.content.replayed_draft) = (false, false);
                self.rerouted.get_or_insert_default().revived.insert(flow);
                self.incoming.insert(flow, None);
                if let Some(batches) = &mut self.batches {
                    batches.count(flow, false, true);
                }
                let sender = None;
                self.receive(flow, FlowCopy { sender, ..copy });
                for other in copies {
                    self.shelve(flow, other);
                }
            }
        }
        self.rerouted.get_or_insert_default().former_bytes = 0;
    }

    /// The bytes of the former copies that the transport still counts as saved.
    pub(super) fn former_bytes(&self) -> u64 {
        self.rerouted.as_ref().map_or(0, |it| it.former_bytes)
    }

    /// Whether it serves the flow only because the coflow has failed.
    pub(super) fn is_revived(&self, flow: FlowId) -> bool {
        (self.rerouted.as_ref()).is_some_and(|it| it.revived.contains(&flow))
    }
}
