//! Whether a keeper can be sure that it remembers its votes. It cannot tell a restart from a restored
//! backup, so it is sure of a register only if it has caught up, or the ID is newer than its boot.

use super::Keeper;
use super::copy::{Past, RegisterCopy};
use crate::control::context::Context;
use crate::control::register::Memory;
use crate::{CoflowId, MILLISECOND, Nanos};

/// No host comes back with another disk in less time than this.
const SHORTEST_RESTORE_MS: u64 = 1_000;
/// A peer's time is worked out from three readings, each in whole milliseconds.
const ROUNDING_MS: u64 = 3;

#[derive(Default)]
pub struct Boot {
    /// Random, so that word for an earlier boot is not taken for this one's.
    name: u32,
    at: Nanos,
}

impl Boot {
    pub fn new(cx: &mut Context) -> Self {
        Self {
            name: cx.rng().u32(..),
            at: cx.now(),
        }
    }

    pub fn memory(&self, cx: &Context, id: CoflowId, copy: &mut RegisterCopy) -> Memory {
        self.review_past(cx, id, copy);
        if is_unreliable(cx, id) {
            Memory::Unreliable
        } else if copy.past == Past::Known {
            Memory::Sure
        } else {
            Memory::Unsure { boot: self.name }
        }
    }

    /// No earlier boot can have voted on an ID that was made in this one. If the ID is ahead of the
    /// clock, one of the two is wrong by that much, and the boot must be as far back. Among three,
    /// no other keeper would make up for a wrong answer, so a peer's clock must agree.
    pub fn review_past(&self, cx: &Context, id: CoflowId, copy: &mut RegisterCopy) {
        let running_ms = (cx.now() - self.at) / MILLISECOND;
        let agrees = |peer_ms: u32| {
            let age_ms = peer_ms.wrapping_sub(id.created_ms() as u32) as i32;
            u64::from(age_ms.unsigned_abs()) <= running_ms + ROUNDING_MS
        };
        if copy.past == Past::Unseen
            && id.created_ms().abs_diff(cx.wall_ms()) <= running_ms
            && (!is_among_three(cx) || cx.peers_ms().any(agrees))
        {
            copy.past = Past::Known;
        }
    }
}

/// After a restore, an ID from the future could pass for a new one. Other quorums share a second
/// keeper, but a pair of three does not.
pub fn is_unreliable(cx: &Context, id: CoflowId) -> bool {
    id.created_ms() > cx.wall_ms() + SHORTEST_RESTORE_MS && is_among_three(cx)
}

/// Whether it needs a peer's clock to be sure of any ID, and has yet to hear one.
pub fn awaits_second_clock(cx: &Context) -> bool {
    cx.peers_ms().next().is_none() && is_among_three(cx)
}

fn is_among_three(cx: &Context) -> bool {
    let placement = cx.placement();
    let mut lists = [placement.roster()].into_iter().chain(placement.previous());
    lists.any(|list| list.hosts.len() == 3)
}

impl Keeper {
    pub(super) fn on_caught_up(&mut self, cx: &mut Context, id: CoflowId, boot: u32) {
        if let Some(copy) = self.copies.get_mut(&id).filter(|_| boot == self.boot.name) {
            copy.past = Past::Known;
            self.follow(cx, id);
        }
    }
}
