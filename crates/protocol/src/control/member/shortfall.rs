//! Follows the disk's free space, and fails coflows when it is short of what they were promised.

use super::Members;
use super::coflow::Member;
use super::ledger::Disk;
use super::room::{MOST_IN_FLIGHT, SHORTFALL_GRACE};
use crate::Ticket;
use crate::control::context::Context;
use crate::transport::Port;

impl Members {
    /// Takes in news of the disk.
    pub fn on_disk(&mut self, cx: &mut Context, net: &mut Port, news: impl FnOnce(&mut Disk)) {
        let was_full = self.all.ledger.writable() == 0;
        news(&mut self.all.ledger.disk);
        let free = self.all.ledger.writable();
        // The news comes often, and most coflows in a backlog have written nothing since the last.
        let concerned = |ticket: &&Ticket| {
            self.members.get(ticket).is_some_and(|member| {
                let charge = member.room.charge;
                charge.reserved() > free
                    || member.room.give_up_at.is_some()
                    || charge.written != net.saved_bytes(**ticket)
            })
        };
        let tickets: Vec<_> = match was_full == (free == 0) {
            true => (self.all.ledger.reserving.iter().filter(concerned).copied()).collect(),
            false => self.members.keys().copied().collect(),
        };
        for ticket in tickets {
            self.with(cx, net, ticket, |member, cx, all, net| {
                if member.term().is_some() {
                    member.check_room(cx, all, net);
                }
            });
        }
        let ledger = &self.all.ledger;
        let shortfall =
            (ledger.reserved()).saturating_sub(ledger.writable().saturating_add(MOST_IN_FLIGHT));
        if shortfall == 0 {
            self.short_since = None;
        } else if *self.short_since.get_or_insert(cx.now()) + SHORTFALL_GRACE <= cx.now() {
            self.shed(cx, net, shortfall);
        }
    }

    /// Fails coflows until the rest can finish: the undeclared before the declared, and the young
    /// before the old. Left alone, all would write until the disk was full, and all would fail.
    fn shed(&mut self, cx: &mut Context, net: &mut Port, mut shortfall: u64) {
        let reserving = self.all.ledger.reserving.iter();
        let mut order: Vec<_> = (reserving.filter_map(|ticket| self.members.get(ticket)))
            .filter(|member| !member.is_decided())
            .map(|member| {
                let charge = member.room.charge;
                let undeclared = member.room.overran || charge.declared == 0;
                (
                    member.is_doomed(),
                    undeclared,
                    member.ticket,
                    charge.reserved(),
                )
            })
            .collect();
        order.sort_unstable();
        while shortfall > 0
            && let Some((_, _, ticket, reserved)) = order.pop()
        {
            shortfall = shortfall.saturating_sub(reserved);
            self.with(cx, net, ticket, Member::give_up_room);
        }
    }
}
