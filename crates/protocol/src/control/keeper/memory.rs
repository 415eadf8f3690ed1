//! Whether a keeper can be sure that it remembers its votes. It cannot tell a restart from a restored
//! backup, so it is sure of a register only if it has caught up, or no earlier boot can have voted on it.

use std::collections::BTreeSet;

use super::Keeper;
use super::copy::{Past, RegisterCopy};
use crate::control::Roster;
use crate::control::context::Context;
use crate::control::register::Memory;
use crate::{CoflowId, HostId, MILLISECOND, Nanos};

#[derive(Default)]
pub struct Boot {
    /// Random, so that word for an earlier boot is not taken for this one's.
    name: u32,
    at: Nanos,
    /// The peers that have sent this boot every register that it should keep.
    pub recalled: BTreeSet<HostId>,
}

impl Boot {
    pub fn new(cx: &mut Context) -> Self {
        Self {
            name: cx.rng().u32(..),
            at: cx.now(),
            recalled: BTreeSet::new(),
        }
    }

    pub fn memory(&self, cx: &Context, id: CoflowId, copy: &mut RegisterCopy) -> Memory {
        self.review_past(cx, id, copy);
        match copy.past {
            Past::Known => Memory::Sure,
            Past::Unseen | Past::Doubtful => Memory::Unsure { boot: self.name },
        }
    }

    /// No earlier boot can have voted on an ID that was made in this one. If the ID is ahead of the
    /// clock, one of the two is wrong by that much, and the boot must be as far back.
    ///
    /// Among three, no other keeper would make up for a wrong clock. There both peers must have said
    /// that they have no trace of the ID either: see `journal/restored-keepers.md`.
    pub fn review_past(&self, cx: &Context, id: CoflowId, copy: &mut RegisterCopy) {
        let running_ms = (cx.now() - self.at) / MILLISECOND;
        let is_new = id.created_ms().abs_diff(cx.wall_ms()) <= running_ms;
        if copy.past == Past::Unseen
            && (is_new || lists(cx).all(is_of_three))
            && self.unrecalled(cx).next().is_none()
        {
            copy.past = Past::Known;
        }
    }

    /// The other hosts of any list of three that have yet to send their registers.
    pub fn unrecalled(&self, cx: &Context) -> impl Iterator<Item = HostId> {
        let trios = lists(cx).filter(|list| is_of_three(list) && list.contains(cx.host()));
        let hosts = trios.flat_map(|list| list.hosts.iter().copied());
        hosts.filter(|&host| {
            host != cx.host() && cx.placement().contains(host) && !self.recalled.contains(&host)
        })
    }
}

fn lists(cx: &Context) -> impl Iterator<Item = &Roster> {
    let placement = cx.placement();
    [placement.roster()].into_iter().chain(placement.previous())
}

fn is_of_three(list: &Roster) -> bool {
    list.hosts.len() == 3
}

impl Keeper {
    pub(super) fn on_caught_up(&mut self, cx: &mut Context, id: CoflowId, boot: u32) {
        if let Some(copy) = self.copies.get_mut(&id).filter(|_| boot == self.boot.name) {
            copy.past = Past::Known;
            self.follow(cx, id);
        }
    }
}
