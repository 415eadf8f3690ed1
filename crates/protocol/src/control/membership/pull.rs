//! Asks one peer at a time for the epochs that this host lacks.

use super::{Epoch, Tip};
use crate::control::context::Context;
use crate::control::message::membership::Message;
use crate::{HostId, Nanos};

/// After so many peers have had nothing, a later epoch is forgotten until it is heard of again.
const MOST_TRIES: u32 = 8;
/// A host with no chain asks so many of its contacts at a time where they are.
const CONTACTS_AT_ONCE: usize = 8;

#[derive(Default)]
pub struct Pull {
    /// The latest epoch that a peer has claimed, and the last peer to claim one beyond this host's.
    target: Epoch,
    claimant: Option<HostId>,
    asked: Option<HostId>,
    tries: u32,
    next_at: Nanos,
    /// Whom a host with no chain can ask, and how many of them it has.
    pub contacts: Vec<HostId>,
    contacted: usize,
}

impl Pull {
    pub fn hear(&mut self, cx: &Context, from: HostId, tip: Tip) {
        if tip.epoch > cx.chain().epoch() && from != cx.host() {
            (self.target, self.claimant) = (self.target.max(tip.epoch), Some(from));
        }
    }

    pub fn on_answer(&mut self, from: HostId, had_news: bool) {
        self.asked.take_if(|asked| *asked == from);
        if had_news {
            (self.tries, self.next_at) = (0, 0);
        }
    }

    /// Asks if that is due, and returns when to call it again.
    pub fn advance(&mut self, cx: &mut Context) -> Option<Nanos> {
        let (now, tip) = (cx.now(), cx.chain().tip());
        if tip.epoch > 0 && (tip.epoch >= self.target || self.tries >= MOST_TRIES) {
            *self = Self::default();
            return None;
        }
        let is_due = now >= self.next_at;
        if let Some(peer) = self.claimant.take_if(|_| is_due || self.asked.is_none()) {
            // A first epoch from a host list may have other addresses than the one that the entries follow.
            let is_from_list = tip.epoch == 1 && !cx.is_confirmed();
            let from = if is_from_list { Tip::default() } else { tip };
            cx.send(peer, Message::Pull(from).into());
            self.asked = Some(peer);
        } else if is_due {
            self.asked = None;
            self.look_around(cx);
        } else {
            return Some(self.next_at);
        }
        self.tries += 1;
        self.next_at = now + cx.link().patience() * Nanos::from(self.tries.min(4));
        Some(self.next_at)
    }

    /// Asks some other hosts where their chains end.
    pub fn look_around(&mut self, cx: &mut Context) {
        let chain = cx.chain().clone();
        let beat = || Message::Beat(chain.tip()).into();
        if chain.epoch() == 0 {
            for _ in 0..CONTACTS_AT_ONCE.min(self.contacts.len()) {
                cx.send(self.contacts[self.contacted % self.contacts.len()], beat());
                self.contacted += 1;
            }
        } else if let Some(&host) = cx.rng().choice(chain.stable()) {
            cx.send_casually(host, beat());
        }
    }
}
