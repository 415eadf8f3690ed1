//! Offers that are turned away, because a reroute has taken the flow from their sender or from
//! this host. The sender may only be paused, and wake with no word of that.

use rustc_hash::{FxHashMap, FxHashSet};

use crate::{FlowId, FlowKey, HostId, Ticket};

/// For each flow, the barred senders. `None` is every sender.
#[derive(Default)]
pub(super) struct Bars(FxHashMap<Ticket, FxHashSet<(FlowId, Option<HostId>)>>);

impl Bars {
    pub fn add(&mut self, key: FlowKey, sender: Option<HostId>) {
        (self.0.entry(key.ticket).or_default()).insert((key.flow, sender));
    }

    pub fn has(&self, key: FlowKey, sender: HostId) -> bool {
        let barred = |bars: &FxHashSet<_>| {
            bars.contains(&(key.flow, None)) || bars.contains(&(key.flow, Some(sender)))
        };
        self.0.get(&key.ticket).is_some_and(barred)
    }

    pub fn close(&mut self, ticket: Ticket) {
        self.0.remove(&ticket);
    }
}
