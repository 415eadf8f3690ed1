//! Breaks up a [sheaf](crate::control::member::source) when one of its flows needs a source of its own.

use super::{Links, Sources, shares};
use crate::FlowId;
use crate::control::context::Context;
use crate::control::member::source::Phase;

impl Sources {
    /// The first flows of the manifest's sources that a fault of this one concerns.
    pub fn sharing_faults_of(&self, first: FlowId) -> Vec<FlowId> {
        (self.own.sources.get(&first)).map_or_else(Vec::new, |it| it.unfinished())
    }

    /// Does nothing unless the flow is in a sheaf. Sources that were being opened are then asked for one
    /// by one, and those that were on offer are checked first. After the verdict they are only closed, since a
    /// receiver that lacks a flow will ask for it.
    pub(super) fn break_up(&mut self, cx: &mut Context, (net, tokens): Links, flow: FlowId) {
        let found = self.find(flow).map(|it| it.0);
        let Some(first) = found.filter(|first| self.own.sheaves.contains(first)) else {
            return;
        };
        let (sheaf, phase) = (&self.own.sources[&first], self.phase);
        let (singles, was_opening) = (sheaf.singles(), sheaf.is_opening());
        let is_checking = self.own.checking.contains(&(sheaf.before, first));
        self.with(first, |sheaf| {
            sheaf.close(cx, tokens, net);
            sheaf.fingerprint = None;
        });
        let own = &mut *self.own;
        own.sheaves.edit(|all| all.remove(&first));
        let is_due = own.due.contains(&first);
        let flows = Vec::from_iter(singles.iter().map(|it| (it.first_flow(), it.is_wanted())));
        for single in singles {
            let flow = single.first_flow();
            if is_due {
                own.due.edit(|all| all.insert(flow));
            }
            if is_checking {
                own.checking.edit(|all| all.insert((single.before, flow)));
            }
            if single.looked_at.is_some() && flow != first {
                own.shared.add_beside(first, flow, single.paths());
            }
            own.opened += shares(&single).2;
            own.sources.insert(flow, Box::new(single));
        }
        for (flow, is_wanted) in flows {
            if !is_wanted && !was_opening {
                self.close_if_delivered(cx, (net, tokens), flow);
            } else if phase == Phase::Complete {
                self.with(flow, |source| source.close(cx, tokens, net));
            } else if was_opening {
                self.with(flow, |source| source.open(cx, tokens, net, phase));
            } else {
                self.shake(cx, (net, tokens), flow);
            }
        }
    }
}
