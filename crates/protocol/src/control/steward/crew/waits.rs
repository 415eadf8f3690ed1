//! Tells the [throttle](crate::control::context::throttle) whether load or a fault holds up a coflow, and where.

use super::{Crew, MemberView};
use crate::HostId;
use crate::control::context::Context;
use crate::control::context::throttle::{Wait, target};
use crate::request::Holdup;

/// Whether the host has been quiet for longer than load explains: its own by its word, or that of this host's peers.
pub fn is_out(cx: &Context, host: HostId) -> bool {
    let (now, link) = (cx.now(), cx.link());
    let stands_out = link.strained_timeout() == 0 && link.stall(now, host) > target(link.pace());
    (stands_out || link.is_suspect(host)) && !link.is_behind(now, host)
}

impl Crew {
    pub fn has_fault(&self, cx: &Context) -> bool {
        let is_faulty = |it: &MemberView| it.holdup == Some(Holdup::NoRoom) || is_out(cx, it.host);
        (self.members.iter()).any(|it| !it.is_done() && is_faulty(it))
    }

    /// The members that have yet to check their shares, if any have.
    pub fn wait_for_checks(&self) -> Option<Wait> {
        self.wait_for(|it| it.checked < it.shared)
    }

    pub fn wait_for_bytes(&self) -> Option<Wait> {
        self.wait_for(|it| !it.is_done())
    }

    fn wait_for(&self, is_awaited: impl Fn(&MemberView) -> bool) -> Option<Wait> {
        let awaited = self.members.iter().filter(|it| is_awaited(it));
        let share = |has_role: fn(&&MemberView) -> bool| {
            let all = self.members.iter().filter(has_role).count();
            awaited.clone().filter(has_role).count() as f64 / all.max(1) as f64
        };
        let wait = Wait {
            share: share(|it| it.sends > 0).max(share(|it| it.receives > 0)),
            suspects: awaited.map(|it| it.host).collect(),
        };
        (!wait.suspects.is_empty()).then_some(wait)
    }
}
