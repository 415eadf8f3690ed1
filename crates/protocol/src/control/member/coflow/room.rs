//! Room on a receiver. No flow gets credit before its whole length has room, so a coflow never
//! stores more than it was given, and never takes what another was promised.
//!
//! Declared bytes get theirs at admission, and the rest when their flows are offered. A reservation ends
//! with the verdict, so a flow that is fetched again asks for its room like an undeclared one.
//!
//! `journal/room.md` has the measurements behind its numbers.

use super::Member;
use crate::control::context::{Context, Records, Timer};
use crate::control::disk::{Key, Reservation, StoredCharge};
use crate::control::member::ledger::{Charge, Demand};
use crate::control::member::resources::Resources;
use crate::control::member::room::{MOST_IN_FLIGHT, SHORTFALL_GRACE};
use crate::control::message::Share;
use crate::control::shares::Part;
use crate::control::shares::footprint::Weights;
use crate::request::{Code, Error};
use crate::transport::Port;
use crate::{FlowId, MILLISECOND, Nanos, SECOND};

/// How long offered flows wait for room before their coflow fails, and how often they ask.
const LONGEST_WAIT: Nanos = 10 * SECOND;
pub(super) const RETRY: Nanos = 100 * MILLISECOND;

/// How long after a restart a coflow may wait to hear whose the bytes in its way are.
const LONGEST_DOUBT: Nanos = 5 * SECOND;

impl Member {
    /// What the coflow would need with the parts of this share that are new.
    pub(super) fn demand(&self, net: &Port, parts: &[Part]) -> Demand {
        let is_saved =
            |flow: FlowId| self.copy_of(flow).is_some() || net.has_saved(self.key_of(flow));
        (self.room).with(parts.iter().filter(|part| !self.has(part)), is_saved)
    }

    /// Charges for a part that this host takes on.
    pub(super) fn reserve(&mut self, all: &mut Resources, net: &Port, part: &Part) {
        let mut charge = self.demand(net, std::slice::from_ref(part)).charge;
        match self.failure() {
            Some(_) => (charge.declared, charge.unsaved) = (self.room.charge.declared, 0),
            None => self.room.reserves.take_on(part),
        }
        self.set_charge(all, charge);
    }

    /// Vets a share that could not be refused, if it needs more than was `restored`. Returns why
    /// it does not fit the disk, and leaves the quota in doubt.
    pub(super) fn vet(
        &mut self,
        cx: &Context,
        (all, net): (&Resources, &Port),
        share: &Share,
        restored: Option<Charge>,
    ) -> Option<Error> {
        let had = self.room.charge.bytes();
        let needs = self.demand(net, &share.parts).charge.bytes();
        if needs <= had.max(restored.map_or(0, Charge::bytes)) {
            return None;
        }
        self.room.in_doubt = true;
        all.ledger
            .check_room(cx, None, (needs - had, 0), None)
            .err()
    }

    /// Fails an independent coflow's batches that have yet to be saved here.
    pub fn refuse_newcomers(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        net: &mut Port,
        error: &Error,
    ) {
        let newcomers = self.batches.iter().flat_map(|it| it.newcomers());
        self.refuse_batches(newcomers.collect(), error);
        self.settle(cx, all, net);
    }

    /// Charges for the flows that were found on disk, which have had their room before.
    pub(super) fn keep_room(&mut self, all: &mut Resources, net: &mut Port) {
        self.note_offers(net);
        self.room.charge.allowed = self.room.offered;
        self.room.charge.written = net.saved_bytes(self.ticket);
        let charge = Some(self.room.charge);
        let restored = self.room.restored.take().map(|restored| *restored);
        all.ledger
            .update(self.ticket, &self.tenant, restored, charge);
        all.unowned.remove(&self.ticket);
    }

    fn note_offers(&mut self, net: &mut Port) {
        for offered in net.take_offered(self.ticket) {
            let known = self.incoming.contains_key(&offered.flow);
            self.room.reserves.note(offered, known);
            if let Some(batches) = &mut self.batches {
                batches.note_offer(offered);
            }
            if self.is_loan() {
                self.room.lent.edit(|all| match offered.bytes >= 0 {
                    true => all.insert(offered.flow),
                    false => all.remove(&offered.flow),
                });
            }
            if self.is_complete() {
                (self.room.waiting).edit(|all| match u64::try_from(offered.bytes) {
                    Ok(length) => all.insert(offered.flow, length),
                    Err(_) => all.remove(&offered.flow),
                });
            }
        }
        self.room.offered = net.offered(self.ticket).1;
    }

    /// All that a failed coflow has received reaches the disk, and stays until it is released.
    pub fn on_closed(&mut self, cx: &mut Context, all: &mut Resources, bytes: u64) {
        if self.failure().is_some() {
            self.room.reserves = Default::default();
            let mut charge = self.room.charge;
            (charge.declared, charge.forecast, charge.unsaved) = (0, 0, 0);
            (charge.allowed, charge.written) = (bytes, bytes);
            self.set_charge(all, charge);
            self.store_promise(cx);
        }
    }

    /// Brings the charge up to date, and finds room for the flows that are offered past it.
    pub fn recharge(&mut self, cx: &mut Context, all: &mut Resources, net: &mut Port) {
        if self.is_closed() {
            self.room.retry_at = None;
            return;
        }
        if self.is_relieved {
            // A sender may still have an offer out.
            return net.allow(self.ticket, 0);
        }
        self.note_offers(net);
        self.decline_early_offers(cx, all, net);
        let (flows, offered) = net.offered(self.ticket);
        let doomed = self.is_doomed();
        if self.is_complete() {
            self.room.reserves.give_up();
            self.room.was_whole |= self.saved > 0 && !self.lacks_flows() && !self.is_loan();
        } else if doomed {
            self.room.reserves.set_lapsed(true);
        } else if let Some(demand) = self.room.with_lapsed() {
            // Others may have taken the room, and then its flows ask for theirs as they come.
            match (all.ledger).admit(cx, &self.tenant, Some(self.room.charge), demand) {
                Ok(()) => {
                    self.room.reserves.set_lapsed(false);
                    self.set_charge(all, demand.charge);
                }
                Err(_) => self.room.reserves.give_up(),
            }
        }
        let sums = self.room.reserves.sums();
        let (mut charge, uncovered) = (self.room.charge_with(sums), self.room.uncovered(sums));
        charge.written = net.saved_bytes(self.ticket);
        let is_over = doomed || self.failure().is_some();
        charge.unsaved = match is_over {
            true => 0,
            false => self.incoming.len() as u64 - u64::from(self.saved),
        };
        if self.is_complete() {
            // A lost copy's room may have gone with its disk. One that can be read again needs none.
            charge.allowed = charge.allowed.max(charge.written).min(uncovered);
        }
        if self.loan.as_ref().is_some_and(|it| it.is_short) {
            // The room of deleted flows is given back, so that some of those that wait can have it.
            let waiting = self.room.waiting.values().sum();
            charge.allowed = charge.allowed.min(uncovered.saturating_sub(waiting));
        }
        // A stand-in's flow has the room of the copy that it replaces, until it is saved.
        let has_dropped = self.batches.as_ref().is_some_and(|it| it.has_dropped);
        if has_dropped || self.has_given_up_flows() || (self.has_inherited() && !self.lacks_flows())
        {
            charge.allowed = charge.allowed.min(uncovered);
        }
        if is_over || !self.lacks_flows() {
            charge.forecast = 0;
        }
        let wants_more = uncovered > charge.allowed;
        if wants_more && !is_over && !self.is_loan() {
            let to_come = (self.incoming.len() as u64).saturating_sub(flows);
            charge.forecast =
                offered.saturating_add(to_come.saturating_mul(offered / flows.max(1)));
        }
        self.set_charge(all, charge);

        let unwritable = all.ledger.writable() == 0 && offered > charge.written;
        if doomed || !(wants_more || unwritable) {
            self.room.retry_at = None;
            self.room.waiting.clear();
        } else if !all.rejoining.is_empty() && cx.now() < all.booted_at + cx.link().patience() {
            // The last reservations may not have been synced, and come back with their shares. Nobody is refused for that.
            self.room.waiting_since = cx.now();
            self.retry_soon(cx);
        } else if let Err(error) = self.find_room(cx, all, uncovered) {
            // Flows that the transport has yet to drop still count as offered.
            let is_thinned = self.thin_loan(cx, all, net);
            let some_fit = self.keep_those_that_fit(cx, all, net);
            if let Some(loan) = self
                .loan
                .as_ref()
                .filter(|it| some_fit && !it.is_for_sources)
            {
                // Its read may need one of the others next, and would then spend none that has it ask.
                let soon = cx.now() + cx.link().patience() / 50;
                cx.hasten_timer(Timer::Loan(loan.number), soon);
            }
            let may_pass =
                is_thinned || some_fit || error.retry_after_ms.is_some() || net.reopens();
            if self.room.retry_at.is_none() {
                self.room.waiting_since = cx.now();
            }
            if self.make_way(cx, net) {
                self.refuse_roomless(cx, all, &error);
                self.room.clear_at = cx.now() + RETRY;
            }
            match cx.now() < self.room.clear_at {
                true => self.room.retry_at = Some(self.room.clear_at),
                false => self.wait_for_room(cx, all, error, may_pass),
            }
        }
        self.store_promise(cx);
        if self.room.in_doubt {
            self.settle_doubt(cx, all);
        }
        self.room.yields_until.take_if(|at| *at <= cx.now());
        let is_held = self.room.in_doubt || self.room.yields_until.is_some();
        if is_held && !self.is_doomed() {
            (self.room.waiting_since, self.room.retry_at) = (cx.now(), Some(cx.now() + RETRY));
        }
        let allowance = match all.ledger.writable() == 0 || is_held {
            true => 0,
            // No batch may take another's reserved room, so each flow asks as it is offered.
            false if self.is_independent_and_open() => (offered - uncovered)
                .saturating_add(self.room.charge.allowed)
                .min(self.room.charge.bytes()),
            false => self.room.charge.bytes(),
        };
        net.allow(self.ticket, allowance);
    }

    /// The transport gives credit to all of a coflow's waiting flows or to none. So after the verdict, if only
    /// some fit, this gives up on the others. While a reader waits for any, only such flows count. Returns whether some fit.
    fn keep_those_that_fit(&mut self, cx: &Context, all: &Resources, net: &mut Port) -> bool {
        let is_wanted = |flow| all.readers.wait_for(self.key_of(flow));
        let waiting =
            (self.room.waiting.iter()).filter(|it| self.incoming.get(it.0) == Some(&None));
        let mut order =
            Vec::from_iter(waiting.map(|(&flow, &length)| (!is_wanted(flow), length, flow)));
        let place_of = |flow| self.loan.as_ref()?.place_of(flow);
        order.sort_unstable_by_key(|&it| (it.0, place_of(it.2), it));
        let (room, tenant) = (all.ledger.unpromised(), self.limiting_tenant());
        let is_allowed = |bytes| {
            tenant.is_none()
                || (all
                    .ledger
                    .check_room(cx, tenant, (bytes, 0), Some(self.ticket)))
                .is_ok()
        };
        let (mut taken, mut fitting) = (0, 0);
        for &(is_unwanted, length, _) in &order {
            let needed = self.room_needed_for(fitting + 1, length.saturating_add(taken));
            let fits = taken < room && needed <= room && is_allowed(needed);
            if is_unwanted != order[0].0 || !fits {
                break;
            }
            (taken, fitting) = (taken + length, fitting + 1);
        }
        // A loan's flows that have their room get no credit either while any waits.
        if fitting == 0 && (order.is_empty() || net.reopens() || !self.keep_awaited(cx, all, net)) {
            return false;
        }
        for &(_, _, flow) in &order[fitting..] {
            self.room.waiting.edit(|all| all.remove(&flow));
            self.room.waiting_since = cx.now();
            self.give_up_on(cx, net, flow);
        }
        true
    }

    /// The tenant, if its limits apply. A holder that fetches a complete coflow again has been within them already.
    fn limiting_tenant(&self) -> Option<&str> {
        let has_had_all = self.derived_from.is_none() || self.room.was_whole;
        Some(&*self.tenant).filter(|_| !(self.is_complete() && has_had_all))
    }

    fn find_room(
        &mut self,
        cx: &Context,
        all: &mut Resources,
        uncovered: u64,
    ) -> Result<(), Error> {
        let more = uncovered.saturating_sub(self.room.charge.allowed);
        let mut charge = self.room.charge;
        charge.allowed += more;
        let tenant = self.limiting_tenant();
        // Its flows are also of use one at a time.
        let least = self.room.waiting.values().copied().min();
        let whole = if self.is_loan() { 0 } else { self.room.offered };
        all.ledger.check_size(cx, tenant, least.unwrap_or(whole))?;
        if let Some(least) = least.filter(|_| self.is_loan() && self.room.charge.allowed == 0) {
            // Its reader is told only if not even one fits, and should then hear of that one.
            (all.ledger).check_room(cx, tenant, (least.min(more), 0), Some(self.ticket))?;
        }
        let needed = self.room_needed_for(self.room.waiting.len(), more);
        (all.ledger).check_room(cx, tenant, (needed, 0), Some(self.ticket))?;
        self.set_charge(all, charge);
        self.room.overran |= more > 0;
        self.room.waiting.clear();
        self.room.in_doubt |= more > 0 && !all.unowned.is_empty();
        self.room.retry_at = None;
        Ok(())
    }

    fn retry_soon(&mut self, cx: &Context) {
        self.room.retry_at = self.room.retry_at.filter(|&at| at > cx.now());
        self.room.retry_at.get_or_insert(cx.now() + RETRY);
    }

    fn wait_for_room(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        error: Error,
        may_pass: bool,
    ) {
        // Another host may have room for a copy that a verdict waits for.
        let longest = match self.derived_from.is_some() && !self.is_decided() {
            // Its source keeps the room of its other flows meanwhile, and will try again in its turn.
            _ if self.loan.as_ref().is_some_and(|it| it.is_for_sources) => SECOND,
            true => 2 * cx.link().patience(),
            false => LONGEST_WAIT,
        };
        let in_time = cx.now() < self.room.waiting_since + longest;
        if in_time && may_pass {
            self.retry_soon(cx);
        } else if self.is_complete() {
            // The verdict stands, so the flows go on waiting, and their readers are told why.
            let error = match &self.loan {
                Some(loan) if loan.is_for_sources => error,
                _ => no_room_to_repair(cx, &error),
            };
            self.refuse_unheld(cx, all, &error);
            self.room.retry_at = Some(cx.now() + SECOND);
        } else {
            let has_reserved = !self.room.in_doubt && all.ledger.writable() > 0;
            self.lack_room(cx, all, error.clone(), has_reserved);
            self.refuse_roomless(cx, all, &error);
            // The other batches have waited as long.
            self.room.retry_at = self.batches.is_some().then(|| cx.now() + RETRY);
        }
    }

    /// Fails the coflow if the disk could not finish it even with no other. That can be so of a
    /// share that may not be refused, or after another program has taken the space.
    pub fn check_room(&mut self, cx: &mut Context, all: &mut Resources, net: &mut Port) {
        self.recharge(cx, all, net);
        let (needed, free) = (self.room.charge.reserved(), all.ledger.writable());
        let hopeless = free == 0 || needed > free.saturating_add(MOST_IN_FLIGHT);
        let grace = || cx.now() + SHORTFALL_GRACE;
        self.room.give_up_at = (hopeless && self.lacks_flows() && !self.is_decided())
            .then(|| self.room.give_up_at.unwrap_or_else(grace));
        let is_due = |at: &mut Nanos| *at <= cx.now() || all.ledger.disk.fault.is_some();
        if self.room.give_up_at.take_if(is_due).is_some() {
            self.give_up_room(cx, all, net);
        }
    }

    pub fn give_up_room(&mut self, cx: &mut Context, all: &mut Resources, net: &mut Port) {
        if !self.is_decided() && self.lacks_flows() {
            let error = all.ledger.no_space(cx, self.room.charge.reserved());
            self.fail(cx, all, error.clone());
            self.refuse_roomless(cx, all, &error);
            self.make_way(cx, net);
            self.recharge(cx, all, net);
        }
    }

    pub(super) fn set_charge(&mut self, all: &mut Resources, charge: Charge) {
        let old = std::mem::replace(&mut self.room.charge, charge);
        if old != charge {
            all.ledger
                .update(self.ticket, &self.tenant, Some(old), Some(charge));
        }
    }

    /// Stores the charge if it has new parts or has shrunk, or if the flows on disk would not show
    /// that it has grown.
    fn store_promise(&mut self, cx: &mut Context) {
        let (charge, sums) = (self.room.charge, self.room.reserves.sums());
        let holds = |old: Reservation| {
            let shown = old.declared < charge.bytes() && sums.used == sums.declared;
            old.flows == charge.flows && (old.declared == charge.bytes() || shown)
        };
        if !self.room.promise.is_some_and(holds) {
            let promise = Reservation {
                declared: charge.bytes(),
                flows: charge.flows,
                source_bytes: charge.source_bytes,
            };
            let stored = StoredCharge {
                tenant: self.tenant.clone(),
                promise,
                is_weighed: charge.weights == Weights::Whole,
            };
            cx.store(Key::Charge(self.ticket), &stored);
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
            Err(error) if !needs_none => self.fail(cx, all, error),
            _ => self.room.in_doubt = false,
        }
    }
}

/// For a reader. The coflow is complete, so this is no refusal of it, and passes when there is room.
fn no_room_to_repair(cx: &Context, cause: &Error) -> Error {
    let message = format!("the flow must be fetched again, and {cause}");
    Error::new(Code::Unavailable, message)
        .at(cx.host())
        .retry_after(5_000)
}
