//! How a new cluster starts work while some of its founders have yet to run. `journal/founding.md` has
//! the proofs, and what must still wait.
//!
//! A boot is *young* if the chain had no second epoch when it began. Its first epoch is then current, and
//! no earlier boot has sealed a group, since only a later epoch calls for a move.
//!
//! No voter of the root starts out sure, so **its first chosen write is accepted by all of its first
//! voters, and no entry is proposed before that**. Fewer than a quorum forget. So a boot is young if a
//! quorum has still accepted nothing. A voter that has seen this has forgotten no entry, and so can *vouch*
//! that it has accepted none. A boot is also young if one of every quorum vouches.

use std::collections::BTreeMap;

use super::GroupId;
use crate::control::context::Context;
use crate::control::message::membership::{Head, Message, Testimony};
use crate::control::register::Keepers;
use crate::{HostId, Nanos};

/// One boot's question to the root's first voters, and their answers.
pub struct Founding {
    /// Random, so that no answer to an earlier boot counts.
    number: u64,
    answers: BTreeMap<HostId, Testimony>,
    /// No answer is older.
    heard_from: Nanos,
    /// The host list has hosts that the first epoch lacks, so the cluster has probably grown.
    has_heirs: bool,
    /// This boot began unconfirmed.
    pub was_empty: bool,
    began_at: Nanos,
    ask_at: Option<Nanos>,
}

/// The root's first voters, while this host knows of nothing later.
fn first_voters(cx: &Context) -> Option<Keepers> {
    let voters = cx.generation(GroupId::ROOT)?;
    (cx.chain().epoch() == 1 && voters.generation == 0).then(|| voters.keepers())
}

impl Founding {
    pub fn new(cx: &mut Context, contacts: &[HostId]) -> Self {
        Self {
            number: cx.rng().u64(..),
            answers: BTreeMap::new(),
            has_heirs: contacts.iter().any(|&it| cx.chain().seat(it).is_none()),
            was_empty: !cx.is_confirmed(),
            began_at: cx.now(),
            heard_from: cx.now(),
            ask_at: Some(cx.now()),
        }
    }

    /// The answer of a host whose tenure in the root `is_open`: it is a voter, unsealed, and no copy.
    pub fn testify(&self, cx: &Context, number: u64, is_open: bool) -> Testimony {
        let voters = first_voters(cx).filter(|_| is_open && !self.has_heirs);
        let head = cx.root.slot().accepted.as_ref().map(|(_, head)| head);
        let has_entry = matches!(head, Some(Head::Next(_)));
        Testimony {
            number,
            tip: cx.chain().tip(),
            has_write: head.map(|_| true),
            is_untouched: voters.is_some() && head.is_none(),
            vouches: voters.is_some_and(|it| self.found_untouched(&it)) && !has_entry,
        }
    }

    pub fn hear(&mut self, cx: &Context, from: HostId, testimony: Testimony) {
        if testimony.number == self.number && testimony.tip == cx.chain().tip() {
            // Voters that were wiped in turn, and repaired in between, must not add up.
            if cx.now() > self.heard_from + 4 * cx.link().patience() && !cx.is_young() {
                (self.answers, self.heard_from) = (BTreeMap::new(), cx.now());
                self.ask_at = Some(cx.now());
            }
            let known = self.answers.entry(from).or_default();
            known.is_untouched |= testimony.is_untouched;
            known.vouches |= testimony.vouches;
        }
    }

    /// The root's first write waits for a promise from each of its first voters.
    pub fn shows_loss(&self, cx: &Context, testimony: Testimony) -> bool {
        self.was_empty
            && testimony.has_write.is_some()
            && first_voters(cx).is_some_and(|it| it.hosts.contains(&cx.host()))
            && cx.root.slot().promised == Default::default()
    }

    fn found_untouched(&self, voters: &Keepers) -> bool {
        self.answers.values().filter(|it| it.is_untouched).count() >= voters.quorum()
    }

    /// Whether the answers show that this boot is young. The other voters get a moment too, since one of
    /// them could show that more have forgotten than may.
    pub fn shows_youth(&self, cx: &Context) -> bool {
        let vouchers = self.answers.values().filter(|it| it.vouches).count();
        first_voters(cx).is_some_and(|voters| {
            let has_waited =
                self.answers.len() == voters.hosts.len() || cx.now() >= self.waits_until(cx);
            has_waited && (vouchers >= voters.witnesses() || self.found_untouched(&voters))
        })
    }

    fn waits_until(&self, cx: &Context) -> Nanos {
        self.began_at + cx.link().patience() / 2
    }

    /// Whether some founder that this boot has called on does not seem to run.
    pub fn misses_one(&self, cx: &Context) -> bool {
        let is_heard = |host| self.answers.contains_key(&host) || cx.greetings.has_heard(host);
        (cx.chain().active().iter()).any(|&host| cx.link().is_doubtful(host) && !is_heard(host))
    }

    fn ask(&self, cx: &mut Context, voter: HostId) {
        if let Some(address) = cx.chain().seat(cx.host()).map(|it| it.machine.address) {
            cx.send(voter, Message::IsNew(self.number, address).into());
        }
    }

    /// The question or its answer may have been lost.
    pub fn on_reset(&self, cx: &mut Context, peer: HostId) {
        if first_voters(cx).is_some_and(|it| it.hosts.contains(&peer)) && !cx.is_young() {
            self.ask(cx, peer);
        }
    }

    /// Asks if that is due, and returns when to call it again.
    pub fn advance(&mut self, cx: &mut Context) -> Option<Nanos> {
        let voters = first_voters(cx).filter(|_| !cx.is_young())?;
        if self.ask_at.is_some_and(|at| at <= cx.now()) {
            self.ask_at = (!cx.is_confirmed()).then(|| cx.now() + cx.link().patience());
            for host in voters.hosts {
                // What a silent host has been sent is still on its way.
                if !cx.link().is_suspect(host) {
                    self.ask(cx, host);
                }
            }
        }
        let waits_until = Some(self.waits_until(cx)).filter(|&at| at > cx.now());
        waits_until.or(self.ask_at)
    }
}
