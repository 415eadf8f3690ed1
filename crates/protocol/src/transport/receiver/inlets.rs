//! Opens and shuts flows' [inlets](crate::transport::inlets), and counts what they have taken.

use std::mem::take;

use super::Receiver;
use crate::Nanos;
use crate::transport::common::Common;
use crate::transport::inlets::{Inlet, Inlets};
use crate::transport::wire::{Handle, Tail};

impl Receiver {
    pub(super) fn with_inlets<T: Default>(&self, mut work: impl FnMut(&mut Inlets) -> T) -> T {
        let mut result = T::default();
        if let Some(shared) = &self.inlets {
            shared.with(&mut |inlets| result = work(inlets));
        }
        result
    }

    /// Lets in the bytes of a grant that is about to leave. Those of a tiny one are not worth an inlet.
    pub(super) fn open_inlet(&mut self, now: Nanos, common: &Common, handle: Handle, length: u32) {
        let flow = &self.flows[&handle];
        let is_tiny = u64::from(length) < common.config.cost_of(length);
        if self.inlets.is_none() || (is_tiny && !flow.has_inlet) {
            return;
        }
        let fresh = flow.fresh(now, common, handle);
        let has_inlet = self.with_inlets(|inlets| {
            inlets.most_lingering = self.window.most_lingering(now, &common.paths);
            let inlet = inlets
                .open
                .entry(Tail::of(handle))
                .or_insert_with(|| Inlet {
                    from: flow.offerer(),
                    furthest: 0,
                    received: flow.received.clone(),
                    fresh: fresh.clone(),
                });
            // Another flow may have the same tail.
            let is_own = inlet.fresh.piece.handle == handle;
            if is_own {
                (inlet.furthest, inlet.fresh.piece) = (flow.furthest, fresh.piece);
            }
            is_own
        });
        let flow = self.flows.get_mut(&handle).expect("it was just found");
        self.open_inlets += usize::from(has_inlet && !flow.has_inlet);
        flow.has_inlet = has_inlet;
    }

    /// Brings a flow up to date, and has its next bytes come through the transport.
    pub(super) fn shut_inlet(&mut self, common: &mut Common, handle: Handle) {
        if (self.flows.get_mut(&handle)).is_some_and(|flow| take(&mut flow.has_inlet)) {
            self.with_inlets(|inlets| inlets.open.remove(&Tail::of(handle)));
            self.count_arrivals(self.counted_at, common);
            self.open_inlets -= 1;
        }
    }

    /// Call it before anything that can shut an inlet, which goes by this time.
    pub fn count_arrivals(&mut self, now: Nanos, common: &mut Common) {
        self.counted_at = now;
        if self.open_inlets > 0 {
            for arrival in self.with_inlets(|inlets| take(&mut inlets.arrivals)) {
                self.count(now, common, arrival);
            }
        }
    }
}
