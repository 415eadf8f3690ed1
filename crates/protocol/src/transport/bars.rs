//! Offers that are turned away, because a reroute has taken the flow from their sender or from
//! this host. The sender may only be paused, and wake with no word of that.

use rustc_hash::{FxHashMap, FxHashSet};

use crate::{FlowId, FlowKey, HostId, Stamp, Ticket};

/// For each flow, the barred senders. `None` is every sender.
#[derive(Default)]
pub(super) struct Bars(FxHashMap<Ticket, FxHashSet<(FlowId, Option<HostId>)>>);

impl Bars {
    pub fn add(&mut self, key: FlowKey, sender: Option<HostId>) {
        (self.0.entry(key.ticket).or_default()).insert((key.flow, sender));
    }

    /// A former sender may since have become a holder of the flow, so its proven bytes are let in.
    pub fn has(&self, key: FlowKey, sender: HostId, stamp: Stamp) -> bool {
        let barred = |bars: &FxHashSet<_>| {
            bars.contains(&(key.flow, None))
                || (bars.contains(&(key.flow, Some(sender))) && !stamp.is_vouched_for())
        };
        self.0.get(&key.ticket).is_some_and(barred)
    }

    pub fn close(&mut self, ticket: Ticket) {
        self.0.remove(&ticket);
    }
}
