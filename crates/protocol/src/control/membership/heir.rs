//! Who takes the root once an operator has declared all of its voters destroyed.
//!
//! That may be said at several hosts, at once or in turns. So **a host takes the root only when the other stable hosts
//! have said, in this round of its claim, that they have no claim. A minority may be silent, unless one of them is known
//! to have claimed.** Of two that claim, the higher number gives way.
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
    /// The hosts whose claims it has heard of. Any may have taken the root.
    rivals: BTreeSet<HostId>,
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
            self.rivals.insert(from);
            let rivals = Vec::from_iter(self.rivals.iter().copied());
            cx.send(from, NoClaim(number, rivals).into());
        }
    }

    pub fn on_no_claim(&mut self, from: HostId, number: u64, rivals: Vec<HostId>) {
        self.rivals.extend(rivals);
        if let Some(claim) = self.claim.as_mut().filter(|it| it.number == number) {
            claim.awaited.remove(&from);
        }
    }

    /// Does what is due, and returns when to call it again.
    pub fn advance(&mut self, cx: &mut Context) -> Option<Nanos> {
        cx.note_heirs_wait(Vec::new());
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
        let is_left = |it: &&HostId| !self.given_up.contains(it);
        let awaited = Vec::from_iter(claim.awaited.iter().filter(is_left).copied());
        let is_minority = 2 * awaited.len() < cx.chain().stable().iter().filter(is_left).count();
        let is_away = |it: &HostId| cx.link().is_suspect(*it);
        if is_minority
            && awaited
                .iter()
                .all(|it| is_away(it) && !self.rivals.contains(it))
        {
            let successor = cx.chain().refilled(root, own).into();
            cx.send(own, Message::Generation(GroupId::ROOT, successor));
            return None;
        }
        let (away, others): (Vec<_>, Vec<_>) = awaited.into_iter().partition(is_away);
        if is_new {
            away.iter().for_each(|&it| cx.probe(it));
            cx.send_each(others, Claim(claim.number).into());
        }
        cx.note_heirs_wait(away);
        Some(self.claim.insert(claim).ask_at)
    }
}
