//! The calls that a keeper has sent on to a steward, while their hosts have yet to hear so. The
//! steward knows nothing of them, so the keeper renews the lease in their place.

use std::collections::BTreeMap;

use super::context::Context;
use crate::{CoflowId, HostId};

#[derive(Default)]
pub struct Redirects {
    /// Where the latest one is in the link to each host.
    positions: BTreeMap<(CoflowId, HostId), u64>,
    /// How many were left when those that had arrived were last dropped.
    left: usize,
}

fn is_under_way(cx: &Context, host: HostId, position: u64) -> bool {
    cx.link().is_held_up(host, position) && !cx.is_lost(host)
}

impl Redirects {
    /// The next message to the host is one.
    pub fn note(&mut self, cx: &Context, id: CoflowId, host: HostId) {
        if self.positions.len() > 2 * self.left {
            (self.positions).retain(|&(_, host), at| is_under_way(cx, host, *at));
            self.left = self.positions.len();
        }
        self.positions.insert((id, host), cx.link().position(host));
    }

    pub fn any_under_way(&self, cx: &Context, id: CoflowId) -> bool {
        (self.positions.range((id, 0)..=(id, HostId::MAX)))
            .any(|(&(_, host), &at)| is_under_way(cx, host, at))
    }
}
