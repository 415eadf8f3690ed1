//! Counts the bytes that the store already had of a flow that is being fetched again.

use std::ops::Range;

use crate::Nanos;
use crate::transport::Transport;
use crate::transport::pieces::Piece;
use crate::transport::side::Side;

impl Transport {
    /// The copy that `piece` went to also has these ranges, synced. Those that have no credit yet
    /// are not fetched.
    pub fn handle_salvaged(&mut self, now: Nanos, piece: Piece, ranges: &[Range<u64>]) {
        let Some(flow) = self.receiver.flows.get_mut(&piece.handle) else {
            return;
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
        flow.bytes_left -= bytes;
        let coflows = &mut self.common.coflows;
        coflows.all[flow.place.slot].saved_bytes += flow.durable.prefix() - before;
        coflows
            .downlink
            .leave(&mut flow.place, flow.bytes_left + bytes);
        coflows.downlink.join(&flow.place, flow.bytes_left);
        if let Some((from, _)) = flow.sender {
            coflows.advance(&mut flow.place, Side::Receives, from, bytes);
        }
        (self.receiver).settle(now, &mut self.common, piece.handle);
        self.handle_saved(now, Piece { length: 0, ..piece });
    }
}
