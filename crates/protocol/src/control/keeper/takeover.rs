//! A keeper watches the steward of each coflow that it keeps, and takes over when that has gone.
//!
//! **Takeovers come ever more slowly.** Each has to deal every share again, which may be what silences the next steward.

use super::Keeper;
use super::copy::{Past, RegisterCopy};
use crate::control::context::turns::Chore;
use crate::control::context::{Context, Timer};
use crate::control::link::Watch;
use crate::control::message::{Message, ToSteward};
use crate::control::register::Ballot;
use crate::{CoflowId, HostId, Nanos, SECOND};

/// So many stewards in a row may simply have died.
const FREE_TAKEOVERS: u8 = 2;
const MOST_PATIENCES: u64 = 6;

impl Keeper {
    /// A host that holds a register only for the next generation leaves it to this one's voters.
    pub(super) fn term_to_watch(&self, id: CoflowId, copy: &RegisterCopy) -> Option<Ballot> {
        self.office(self.copies.group_of(id))?;
        copy.value().map(|_| copy.slot.promised)
    }

    /// Watches the steward of an admitted coflow, and restarts the copy's timer if that changed.
    pub(super) fn follow(&mut self, cx: &mut Context, id: CoflowId) {
        self.recount(cx, id);
        let term = (self.copies.get(id)).and_then(|copy| self.term_to_watch(id, copy));
        let Some(copy) = self.copies.get_mut(id) else {
            return;
        };
        if term.is_none() || term != copy.watched {
            let old = std::mem::replace(&mut copy.watched, term);
            cx.rewatch(old.map(|t| t.host), term.map(|t| t.host), Watch::Close);
            if let Some((old, new)) = old.zip(term)
                && old.host != new.host
                && (!copy.vacant || old.host == cx.host())
            {
                let count = takeovers(cx, copy).saturating_add(1);
                copy.replaced = (count, (cx.now() / SECOND) as u32);
            }
            copy.vacant = false;
            let wait = match term {
                None => cx.config().retention,
                Some(_) => check_interval(cx),
            };
            // A steward on this host cannot end without a word.
            let is_timed = term.map_or(copy.value().is_none(), |term| term.host != cx.host());
            cx.set_timer(Timer::Keeper(id), is_timed.then_some(cx.now() + wait));
            if let Some((ballot, promised)) = old.zip(term) {
                cx.tell_steward(ballot.host, id, ToSteward::Refused { ballot, promised });
            }
        }
    }

    /// Asks the stewards on these hosts whether their terms still run.
    pub fn check_stewards(&self, cx: &mut Context, on: impl Fn(HostId) -> bool) {
        for (id, copy) in self.copies.iter() {
            if let Some(term) = copy.watched.filter(|term| on(term.host)) {
                cx.send(term.host, Message::Check(id, term));
            }
        }
    }

    /// Two keepers that suspect different hosts may each be the first to take over, and could outbid each other for ever.
    pub fn on_deposed(&mut self, cx: &mut Context, id: CoflowId) {
        if let Some(copy) = self.copies.get_mut(id) {
            let patience = cx.link().patience();
            copy.yields_until = cx.now() + cx.rng().u64(patience / 4..=patience);
        }
    }

    pub fn on_vacant(&mut self, cx: &mut Context, id: CoflowId, term: Ballot) {
        if let Some(copy) = self.copies.get_mut(id)
            && copy.watched == Some(term)
        {
            copy.vacant = true;
            let at = copy.yields_until.max(cx.now() + takeover_delay(cx, id));
            cx.hasten_timer(Timer::Keeper(id), at);
        }
    }

    pub fn on_silence(&mut self, cx: &mut Context) {
        self.give_up_on_lost(cx);
        self.retry_all_postponed(cx);
        for (id, copy) in self.copies.iter() {
            if (copy.watched).is_some_and(|term| has_fallen_silent(cx, copy, term))
                && !cx.has_queued(Chore::Takeover(id))
            {
                let at = cx.now() + cx.link().patience() / 2 + takeover_delay(cx, id);
                cx.hasten_timer(Timer::Keeper(id), at);
            }
        }
    }

    /// Whether this is the latest term that the keeper knows of, and it would not yet replace that for its silence.
    pub fn hears(&self, cx: &Context, id: CoflowId, term: Ballot) -> bool {
        self.promised(id) == Some(term)
            && (self.copies.get(id)).is_some_and(|copy| !has_fallen_silent(cx, copy, term))
    }

    pub fn backs_off(&self, cx: &Context, id: CoflowId) -> bool {
        (self.copies.get(id)).is_some_and(|copy| takeovers(cx, copy) >= FREE_TAKEOVERS)
    }

    /// Its turn has come.
    pub fn hasten_takeover(&self, cx: &mut Context, id: CoflowId) {
        if (self.copies.get(id)).is_some_and(|copy| is_leaderless(cx, copy)) {
            cx.hasten_timer(Timer::Keeper(id), cx.now());
        }
    }

    /// Returns whether this host should take the coflow over.
    pub fn on_timer(&mut self, cx: &mut Context, id: CoflowId) -> bool {
        let Some(copy) = self.copies.get(id) else {
            return false;
        };
        let at = cx.now() + check_interval(cx);
        cx.set_timer(Timer::Keeper(id), at);
        match copy.watched {
            Some(_) if is_leaderless(cx, copy) => {
                let record = copy.value();
                let tenant = record.as_ref().map_or("", |it| &it.tenant);
                if !cx.begin_chore(tenant, Chore::Takeover(id)) {
                    return false;
                }
                // In case the attempt comes to nothing.
                let patience = cx.link().patience();
                let again = cx.now() + cx.rng().u64(2 * patience..6 * patience);
                cx.set_timer(Timer::Keeper(id), again);
                return true;
            }
            Some(term) => cx.send(term.host, Message::Check(id, term)),
            None => {
                if self.archive.retire(cx, id, copy.slot.promised.round) {
                    self.forget(cx, id);
                }
            }
        }
        false
    }
}

/// They are forgotten after a host timeout with none.
fn takeovers(cx: &Context, copy: &RegisterCopy) -> u8 {
    let (count, last) = copy.replaced;
    let is_recent = cx.now() < u64::from(last) * SECOND + SECOND + cx.config().host_timeout;
    if is_recent { count } else { 0 }
}

fn has_fallen_silent(cx: &Context, copy: &RegisterCopy, term: Ballot) -> bool {
    let doublings = takeovers(cx, copy).checked_sub(FREE_TAKEOVERS);
    let patiences = doublings.map_or(0, |it| (2 << it.min(8)).min(MOST_PATIENCES));
    let least = (patiences * cx.link().patience()).min(cx.config().call_timeout / 3);
    cx.link().is_suspect(term.host) && cx.link().silence(term.host) >= least
}

fn is_leaderless(cx: &Context, copy: &RegisterCopy) -> bool {
    // A keeper that may have forgotten something gets it back from a new term.
    let wanted = copy.vacant || copy.past != Past::Known;
    (copy.watched).is_some_and(|term| wanted || has_fallen_silent(cx, copy, term))
}

/// Restarts and silence are noticed per peer. This slow check catches whatever else ends a term.
fn check_interval(cx: &Context) -> Nanos {
    2 * cx.config().host_timeout
}

/// How long this keeper leaves to those before it, so that they do not all take over at once.
fn takeover_delay(cx: &Context, id: CoflowId) -> Nanos {
    let keepers = cx.keepers_of(id);
    let ahead = keepers.iter().take_while(|&&host| host != cx.host());
    let live = ahead.filter(|&&host| !cx.link().is_suspect(host)).count();
    (live + if cx.is_draining() { keepers.len() } else { 0 }) as u64 * cx.link().patience()
}
