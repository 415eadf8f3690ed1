//! Whether a keeper can be sure that it remembers its votes. It cannot tell a restart from a restored
//! backup, so it is sure of a register only if it has caught up, or no earlier boot can have voted on it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::Keeper;
use super::archive::{age_of, old_until_ms};
use super::copy::{Past, RegisterCopy};
use super::returned::lacks_witness;
use crate::control::context::Context;
use crate::control::message::{Age, Message};
use crate::control::register::{self, Keepers, Memory, Recall};
use crate::{CoflowId, HostId, Nanos};

/// Issued IDs that a keeper holds in mind while it has need to. An older one is like a client's own.
const MOST_ISSUED: usize = 65_536;
/// The name of the boot in which a cluster is [founded](crate::io::Boot::founding).
const FOUNDING: u32 = 0;

#[derive(Clone, Copy)]
enum PeerBoot {
    /// Only an answer with this number is recent enough. One may be lost, so after a time it is asked again.
    Asked {
        number: u64,
        again_at: Nanos,
    },
    Known(u32),
}

#[derive(Default)]
pub struct Boot {
    /// Random, so that word for an earlier boot is not taken for this one's.
    pub name: u32,
    pub at: Nanos,
    peers: BTreeMap<HostId, PeerBoot>,
    pub recall: Recall,
    /// Peers may have kept back their tombstones of IDs made before this time.
    pub held_back_ms: u64,
    /// The part of that which was old by this host's clock when it heard so. A fast peer may claim more.
    surely_held_back_ms: u64,
    /// IDs that were issued during this boot, and the same oldest first.
    issued: BTreeSet<CoflowId>,
    issued_order: VecDeque<CoflowId>,
}

impl Boot {
    pub fn new(cx: &mut Context, founding: bool) -> Self {
        let name = cx.rng().u32(FOUNDING + 1..);
        Self {
            name: if founding { FOUNDING } else { name },
            at: cx.now(),
            recall: if founding {
                Recall::whole()
            } else {
                Recall::default()
            },
            ..Self::default()
        }
    }

    pub fn memory(&self, cx: &Context, id: CoflowId, copy: &mut RegisterCopy) -> Memory {
        self.review_past(cx, id, copy);
        match copy.past {
            Past::Known => Memory::Sure,
            Past::Unseen | Past::Hearsay | Past::Doubtful => Memory::Unsure { boot: self.name },
        }
    }

    pub fn review_past(&self, cx: &Context, id: CoflowId, copy: &mut RegisterCopy) {
        if copy.past == Past::Unseen && (self.has_issued(id) || self.has_recalled(cx, id)) {
            copy.past = Past::Known;
        }
    }

    pub fn has_issued(&self, id: CoflowId) -> bool {
        self.issued.contains(&id)
    }

    /// Whether it would have a trace of the ID, had it ever voted on it.
    fn has_recalled(&self, cx: &Context, id: CoflowId) -> bool {
        let hidden = id.created_ms() < self.surely_held_back_ms
            || (id.created_ms() < self.held_back_ms && age_of(cx, id) == Age::Old);
        !hidden && !lacks_witness(cx) && self.has_all_traces(cx, id)
    }

    /// The same, unless the ID has been released.
    pub fn has_all_traces(&self, cx: &Context, id: CoflowId) -> bool {
        let covers = |set: &Keepers| self.recall.covers(cx.host(), set, set.size.into());
        self.recall.is_whole() || cx.placement().sets(id).iter().all(covers)
    }

    pub fn review_recall(&mut self, cx: &Context) {
        let covers = |(all, listed)| self.recall.covers(cx.host(), &all, listed);
        if !self.recall.is_whole() && cx.placement().all_keepers().all(covers) {
            self.recall = Recall::whole();
        }
    }

    pub fn doubt_before(&mut self, cx: &Context, held_back_ms: u64) {
        let old_ms = held_back_ms.min(old_until_ms(cx) + 1);
        self.surely_held_back_ms = self.surely_held_back_ms.max(old_ms);
        self.held_back_ms = self.held_back_ms.max(held_back_ms);
    }

    /// A boot that the host was in at some time since it last asked this one to recall. If none is
    /// known, the host is asked.
    pub fn of(&mut self, cx: &mut Context, host: HostId) -> Option<u32> {
        match self.peers.get(&host) {
            _ if host == cx.host() => return Some(self.name),
            Some(&PeerBoot::Known(boot)) => return Some(boot),
            None if self.name == FOUNDING => return Some(FOUNDING),
            Some(&PeerBoot::Asked { again_at, .. }) if cx.now() < again_at => {}
            _ => self.ask(cx, host),
        }
        None
    }

    pub fn view(&mut self, cx: &mut Context, id: CoflowId) -> u32 {
        let hosts = cx.placement().keepers_in_sets(id);
        register::view(hosts.map(|host| (host, self.of(cx, host))))
    }

    pub fn ask(&mut self, cx: &mut Context, peer: HostId) {
        let number = u64::from(self.name) << 32 | u64::from(cx.rng().u32(..));
        let again_at = cx.now() + cx.config().host_timeout;
        self.peers
            .insert(peer, PeerBoot::Asked { number, again_at });
        cx.send(peer, Message::WhichBoot(number));
    }

    /// The question or its answer may have been lost.
    pub fn ask_again(&mut self, cx: &mut Context, peer: HostId) {
        if let Some(PeerBoot::Asked { .. }) = self.peers.get(&peer) {
            self.ask(cx, peer);
        }
    }
}

impl Keeper {
    pub fn boot_of(&mut self, cx: &mut Context, host: HostId) -> Option<u32> {
        self.boot.of(cx, host)
    }

    pub fn on_in_boot(&mut self, cx: &mut Context, from: HostId, number: u64, boot: u32) {
        if number >> 32 == u64::from(self.boot.name) {
            cx.greetings.on_heard(from);
        }
        if let Some(peer) = self.boot.peers.get_mut(&from)
            && matches!(*peer, PeerBoot::Asked { number: asked, .. } if asked == number)
        {
            *peer = PeerBoot::Known(boot);
        }
    }

    pub(super) fn on_caught_up(&mut self, cx: &mut Context, id: CoflowId, boot: u32) {
        if let Some(copy) = self.copies.get_mut(&id).filter(|_| boot == self.boot.name) {
            copy.past = Past::Known;
            self.follow(cx, id);
        }
    }

    pub(super) fn on_issued(&mut self, cx: &mut Context, id: CoflowId, boot: u32) {
        self.on_caught_up(cx, id, boot);
        if let Some(copy) = self.copies.get_mut(&id).filter(|_| boot == self.boot.name) {
            copy.slot.blank = false;
        }
        let is_news = self.archive.is_blank(cx, id)
            || !(self.can_place(cx, id) && self.boot.has_recalled(cx, id));
        let this = &mut self.boot;
        if boot == this.name && is_news && this.issued.insert(id) {
            this.issued_order.push_back(id);
            if this.issued.len() > MOST_ISSUED {
                let oldest = this.issued_order.pop_front();
                oldest.inspect(|oldest| _ = this.issued.remove(oldest));
            }
        }
    }
}
