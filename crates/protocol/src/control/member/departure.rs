//! When a host that moves its flows may stop.
//!
//! That word binds. The host stores it before an operator can hear it, and takes no new flow until its drain is
//! cancelled, whichever steward asks.

use super::Members;
use super::ledger::draining;
use super::room::Room;
use crate::Ticket;
use crate::control::context::Context;
use crate::control::context::turns::Chore;
use crate::control::message::{Brief, Share};
use crate::request::Error;
use crate::transport::Port;

impl Members {
    /// Tells the stewards that this host leaves. Each then starts a move, so they hear in turn.
    pub fn depart_from_all(&mut self, cx: &mut Context, net: &mut Port) {
        for ticket in Vec::from_iter(self.members.keys().copied()) {
            match cx.may_begin_chore() {
                true => self.depart(cx, net, ticket),
                false => cx.queue_chore(
                    self.members.get(&ticket).map_or("", |it| &it.tenant),
                    Chore::Departure(ticket),
                ),
            }
        }
    }

    pub fn depart(&mut self, cx: &mut Context, net: &mut Port, ticket: Ticket) {
        let member = self.members.get(&ticket).filter(|_| cx.is_moving);
        if member.is_some_and(|it| it.needs_host(cx) || it.holds_flows()) {
            cx.charge_chore();
            self.with(cx, net, ticket, |member, cx, _, _| member.report_now(cx));
        }
    }

    pub fn has(&self, ticket: Ticket) -> bool {
        self.members.contains_key(&ticket)
    }

    /// Whether any coflow needs this host. The one that last did is looked at first.
    pub fn any_needs_host(&mut self, cx: &Context) -> bool {
        let last = self.needy.and_then(|it| self.members.get(&it));
        let mut all = last.into_iter().chain(self.members.values().rev());
        self.needy = all.find(|it| it.needs_host(cx)).map(|it| it.ticket);
        self.needy.is_some()
    }

    /// The coflows that have flows here and no member yet. A disk that this boot has not read may have any, so
    /// there is then at least one.
    pub fn unknown(&self, cx: &Context) -> usize {
        let orphans = (self.all.stored.keys()).filter(|it| !self.members.contains_key(it));
        orphans.count().max(cx.missing_disk.is_some().into())
    }

    /// Refuses a share that a steward calls a repeat, if it brings flows that a drained host has never had.
    pub(super) fn check_is_repeat(
        &self,
        cx: &Context,
        ticket: Ticket,
        (brief, share): (&Brief, &Share),
    ) -> Result<(), Error> {
        if !cx.is_draining() || !brief.again || brief.decision.is_some() || brief.role.is_some() {
            return Ok(());
        }
        let flows = (Room::default().with(share.parts.iter(), |_| false).charge).flows;
        let is_repeat = match self.members.get(&ticket) {
            // Its drain was synced after all that it had joined, unless that was on another disk.
            None if cx.missing_disk.is_some()
                || (!self.booted_draining && cx.link().is_young(cx.now())) =>
            {
                true
            }
            // It fails an independent coflow's new batches one by one.
            _ if brief.fates.is_some() => true,
            None => flows == 0,
            Some(_) if !cx.may_stop => true,
            Some(member) if member.term().is_some() => !member.gains_flows(share),
            Some(member) => member.room.promise.is_none_or(|it| flows <= it.flows),
        };
        is_repeat.then_some(()).ok_or_else(|| draining(cx))
    }
}
