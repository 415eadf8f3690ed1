//! Room on a receiver. No flow gets credit before its whole length has room, so a coflow never
//! stores more than it was given, and never takes what another was promised.
//!
//! Declared bytes get theirs at admission, and the rest when their flows are offered.
//!
//! `journal/room.md` has the measurements behind its numbers.

use super::Member;
use crate::control::context::{Context, Records};
use crate::control::disk::Key;
use crate::control::member::ledger::Charge;
use crate::control::member::resources::Resources;
use crate::control::member::room::{MOST_IN_FLIGHT, Reservation};
use crate::control::message::Share;
use crate::control::shares::Part;
use crate::request::Error;
use crate::transport::Port;
use crate::{MILLISECOND, Nanos, SECOND};

/// How long offered flows wait for room before their coflow fails, and how often they ask.
const LONGEST_WAIT: Nanos = 10 * SECOND;
const RETRY: Nanos = 100 * MILLISECOND;

/// How long after a restart a coflow may wait to hear whose the bytes in its way are.
const LONGEST_DOUBT: Nanos = 5 * SECOND;

impl Member {
    /// Charges for a part that this host has taken on.
    pub(super) fn reserve(&mut self, all: &mut Resources, part: &Part) {
        self.set_charge(all, self.room.with([part].into_iter()).charge);
        self.room.partly_undeclared |= part.reserve == 0 && !part.receives.is_empty();
    }

    /// Vets a share that could not be refused, if it needs more than was `restored`. Returns why
    /// it does not fit the disk, and leaves the quota in doubt.
    pub(super) fn vet(
        &mut self,
        cx: &Context,
        all: &Resources,
        share: &Share,
        restored: Option<Charge>,
    ) -> Option<Error> {
        let new = share.parts.iter().filter(|part| !self.has(part));
        let (had, needs) = (self.room.charge.bytes(), self.room.with(new).charge.bytes());
        if needs <= had.max(restored.map_or(0, Charge::bytes)) {
            return None;
        }
        self.room.in_doubt = true;
        all.ledger.check_room(cx, None, needs - had, None).err()
    }

    /// Charges for the flows that were found on disk, which have had their room before.
    pub(super) fn keep_room(&mut self, all: &mut Resources, net: &Port) {
        self.room.charge.allowed = net.offered(self.ticket).1;
        self.room.charge.written = net.saved_bytes(self.ticket);
        let charge = Some(self.room.charge);
        let restored = self.room.restored.take().map(|restored| *restored);
        all.ledger
            .update(self.ticket, &self.tenant, restored, charge);
        all.unowned.remove(&self.ticket);
    }

    /// Brings the charge up to date, and finds room for the flows that are offered past it.
    pub fn recharge(&mut self, cx: &mut Context, all: &mut Resources, net: &mut Port) {
        let mut charge = self.room.charge;
        let (flows, offered) = net.offered(self.ticket);
        if self.failure().is_some() {
            // Whatever it wrote stays until it is released, and nothing more will come.
            (charge.declared, charge.allowed, charge.forecast) = (0, charge.written, 0);
            self.room.retry_at = None;
            self.set_charge(all, charge);
            return self.store_promise(cx);
        }
        charge.written = net.saved_bytes(self.ticket);
        charge.allowed = charge.allowed.max(offered.min(charge.bytes()));
        if self.has_given_up_flows() {
            charge.allowed = charge.allowed.min(offered);
        }
        let doomed = self.is_doomed();
        if doomed || !self.lacks_flows() {
            // A declared size is only a bound.
            (charge.declared, charge.forecast) = (self.room.saved, 0);
        }
        let wants_more = offered > charge.bytes();
        if wants_more && !doomed {
            let to_come = (self.incoming.len() as u64).saturating_sub(flows);
            charge.forecast =
                offered.saturating_add(to_come.saturating_mul(offered / flows.max(1)));
        }
        self.set_charge(all, charge);

        let unwritable = all.ledger.free() == 0 && offered > charge.written;
        if doomed || !(wants_more || unwritable) {
            self.room.retry_at = None;
        } else if let Err(error) = self.find_room(cx, all, offered) {
            self.wait_for_room(cx, all, error);
        }
        self.store_promise(cx);
        if self.room.in_doubt {
            self.settle_doubt(cx, all);
        }
        if self.room.in_doubt && !self.is_doomed() {
            (self.room.waiting_since, self.room.retry_at) = (cx.now(), Some(cx.now() + RETRY));
        }
        let allowance = match all.ledger.free() == 0 || self.room.in_doubt {
            true => 0,
            false => self.room.charge.bytes(),
        };
        net.allow(self.ticket, allowance);
    }

    fn find_room(&mut self, cx: &Context, all: &mut Resources, offered: u64) -> Result<(), Error> {
        let charge = self.room.charge;
        // A complete coflow that is fetched again has been within its quota already.
        let tenant = Some(&*self.tenant).filter(|_| !self.is_complete());
        let more = offered.saturating_sub(charge.bytes());
        all.ledger.check_size(cx, tenant, offered)?;
        all.ledger.check_room(cx, tenant, more, Some(self.ticket))?;
        if !all.rejoining.is_empty() && cx.now() < all.booted_at + cx.link().patience() {
            // The last reservations may not have been synced, and come back with their shares.
            return Err(all.ledger.no_space(cx, more));
        }
        let allowed = charge.allowed.max(offered);
        self.set_charge(all, Charge { allowed, ..charge });
        self.room.in_doubt |= more > 0 && !all.unowned.is_empty();
        self.room.retry_at = None;
        Ok(())
    }

    fn wait_for_room(&mut self, cx: &mut Context, all: &mut Resources, error: Error) {
        if self.room.retry_at.is_none() {
            self.room.waiting_since = cx.now();
        }
        let in_time = cx.now() < self.room.waiting_since + LONGEST_WAIT;
        if in_time && error.retry_after_ms.is_some() {
            self.room.retry_at = self.room.retry_at.filter(|&at| at > cx.now());
            self.room.retry_at.get_or_insert(cx.now() + RETRY);
        } else if self.is_complete() {
            // The verdict stands, so the flows go on waiting, and their readers are told why.
            all.readers.refuse_all(cx, self.ticket, &error);
            self.room.retry_at = Some(cx.now() + SECOND);
        } else {
            self.fail(error);
            self.room.retry_at = None;
        }
    }

    /// Fails the coflow if the disk could not finish it even with no other. That can be so of a
    /// share that may not be refused, or after another program has taken the space.
    pub fn check_room(&mut self, cx: &mut Context, all: &mut Resources, net: &mut Port) {
        self.recharge(cx, all, net);
        let (needed, free) = (self.room.charge.reserved(), all.ledger.free());
        if free == 0 || needed > free.saturating_add(MOST_IN_FLIGHT) {
            self.give_up_room(cx, all, net);
        }
    }

    pub fn give_up_room(&mut self, cx: &mut Context, all: &mut Resources, net: &mut Port) {
        if !self.is_decided() && self.lacks_flows() {
            self.fail(all.ledger.no_space(cx, self.room.charge.reserved()));
            self.recharge(cx, all, net);
        }
    }

    fn set_charge(&mut self, all: &mut Resources, charge: Charge) {
        let old = std::mem::replace(&mut self.room.charge, charge);
        if old != charge {
            all.ledger
                .update(self.ticket, &self.tenant, Some(old), Some(charge));
        }
    }

    /// Stores the reservation if it has new parts or has shrunk.
    fn store_promise(&mut self, cx: &mut Context) {
        let charge = self.room.charge;
        let holds = |old: Reservation| old.flows == charge.flows && old.declared <= charge.declared;
        if !self.room.promise.is_some_and(holds) {
            let promise = Reservation {
                declared: charge.declared,
                flows: charge.flows,
                source_bytes: charge.source_bytes,
            };
            cx.store(Key::Charge(self.ticket), &(&self.tenant, promise));
            self.room.promise = Some(promise);
        }
    }

    /// Settles room that is in doubt, once that can be done: it fits the quota, or the coflow fails.
    fn settle_doubt(&mut self, cx: &Context, all: &Resources) {
        let more_to_hear = cx.now() < all.booted_at + LONGEST_DOUBT
            && !(all.rejoining.is_empty() && all.unowned.is_empty());
        let unowned = all.unowned.values().sum();
        let needs_none = self.room.charge.reserved() == 0 || self.is_decided();
        match all.ledger.check_quota(cx, &self.tenant, unowned) {
            Err(_) if !needs_none && (more_to_hear || self.is_doomed()) => {}
            Err(error) if !needs_none => self.fail(error),
            _ => self.room.in_doubt = false,
        }
    }
}
