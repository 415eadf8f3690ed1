//! Who takes the root once an operator has declared all of its voters destroyed.
//!
//! That may be said at several hosts at once. So **a host takes the root only when every other stable host has said,
//! in this round of its claim, that it has no claim, or is silent.** Of two that claim, the higher number gives way.
//! A round is too short for another host to find this one silent, and take the root meanwhile.

use std::collections::BTreeSet;

use super::GroupId;
use crate::control::chain::Voters;
use crate::control::context::Context;
use crate::control::message::Message;
use crate::control::message::membership::Message::{Claim, NoClaim};
use crate::{HostId, Nanos};

#[derive(Default)]
pub struct Heir {
    /// The hosts that were declared destroyed here, under an acceptance that the root has yet to record.
    given_up: BTreeSet<HostId>,
    claim: Option<OwnClaim>,
}

/// One round of a claim. The default is over.
#[derive(Default)]
struct OwnClaim {
    number: u64,
    awaited: BTreeSet<HostId>,
    ask_at: Nanos,
}

impl Heir {
    pub fn give_up(&mut self, cx: &mut Context, host: HostId) {
        if cx.acceptance().is_none() {
            return self.given_up.clear();
        }
        self.given_up.insert(host);
        if self.claim.is_none() && self.vacant_root(cx).is_some() {
            self.claim = Some(OwnClaim::default());
        }
    }

    /// The root's voters, if all are gone and this host may follow them.
    fn vacant_root<'a>(&self, cx: &'a Context) -> Option<&'a Voters> {
        let (chain, own) = (cx.chain(), cx.host());
        let may_inherit = cx.acceptance().is_some()
            && chain.forebears().is_none()
            && chain.stable().contains(&own);
        let is_gone =
            |&it: &HostId| it != own && (self.given_up.contains(&it) || chain.is_destroyed(it));
        (cx.generation(GroupId::ROOT)).filter(|it| may_inherit && it.hosts.iter().all(is_gone))
    }

    pub fn on_claim(&mut self, cx: &mut Context, from: HostId, number: u64) {
        self.claim.take_if(|_| from < cx.host());
        // It may have taken the root already.
        if let Some(root) = cx.generation(GroupId::ROOT).filter(|_| cx.votes_in_root()) {
            cx.send(
                from,
                Message::Generation(GroupId::ROOT, root.clone().into()),
            );
        }
        if self.claim.is_none() {
            cx.send(from, NoClaim(number).into());
        }
    }

    pub fn on_no_claim(&mut self, from: HostId, number: u64) {
        if let Some(claim) = self.claim.as_mut().filter(|it| it.number == number) {
            claim.awaited.remove(&from);
        }
    }

    /// Does what is due, and returns when to call it again.
    pub fn advance(&mut self, cx: &mut Context) -> Option<Nanos> {
        let (mut claim, own) = (self.claim.take()?, cx.host());
        let is_new = claim.ask_at <= cx.now();
        if is_new {
            let others = cx.chain().stable().iter().filter(|&&it| it != own);
            claim = OwnClaim {
                awaited: others.copied().collect(),
                number: cx.rng().u64(..),
                ask_at: cx.now() + cx.link().patience() / 2,
            };
        }
        let root = self.vacant_root(cx)?;
        let is_awaited = |it: &HostId| !self.given_up.contains(it) && !cx.link().is_suspect(*it);
        let awaited = Vec::from_iter(claim.awaited.iter().copied().filter(is_awaited));
        if awaited.is_empty() {
            let successor = cx.chain().refilled(root, own).into();
            cx.send(own, Message::Generation(GroupId::ROOT, successor));
            return None;
        } else if is_new {
            cx.send_each(awaited, Claim(claim.number).into());
        }
        Some(self.claim.insert(claim).ask_at)
    }
}
