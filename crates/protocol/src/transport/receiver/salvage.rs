//! Counts the bytes that the store already had of a flow that is being fetched again.

use std::ops::Range;

use super::Receiver;
use crate::Nanos;
use crate::transport::common::Common;
use crate::transport::pieces::Piece;
use crate::transport::side::Side;

impl Receiver {
    /// Says whether the flow is still being received.
    pub fn salvage(
        &mut self,
        now: Nanos,
        common: &mut Common,
        piece: Piece,
        ranges: &[Range<u64>],
    ) -> bool {
        self.count_arrivals(now, common);
        self.shut_inlet(common, piece.handle);
        let Some(flow) = self.flows.get_mut(&piece.handle) else {
            return false;
        };
        let (before, mut bytes) = (flow.durable.prefix(), 0);
        for range in ranges {
            while let Some(gap) = flow.claimed.first_gap(range.clone()) {
                bytes += gap.end - gap.start;
                for set in [&mut flow.claimed, &mut flow.received, &mut flow.durable] {
                    set.insert(gap.clone());
                }
            }
        }
        flow.set_bytes_left(common, flow.bytes_left - bytes);
        let coflows = &mut common.coflows;
        coflows.all[flow.place.slot].saved_bytes += flow.durable.prefix() - before;

        if let Some((from, _)) = flow.sender {
            coflows.advance(&mut flow.place, Side::Receives, from, bytes);
        }
        self.settle(now, common, piece.handle);
        true
    }
}
