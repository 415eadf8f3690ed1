//! Has a coflow with spares wait for room where another would fail, for up to the host timeout.
//!
//! It takes on its parts with their reservations lapsed, so it is promised nothing and gives no credit. Its steward
//! hears of that, and may move the flows. An independent coflow's batches wait [one by one](super::super::line).

use super::Member;
use super::room::RETRY;
use crate::control::context::Context;
use crate::control::member::ledger::{Charge, Demand};
use crate::control::member::line::Waiter;
use crate::control::member::resources::Resources;
use crate::control::message::Outlook;
use crate::control::shares::Part;
use crate::request::Error;
use crate::transport::Port;
use crate::{MILLISECOND, Nanos};

/// The margin is at most one part in so many of the room. Up to that, it holds at least a piece of this size.
const MARGIN_PARTS: u64 = 4;
const UNFORESEEN_PIECE: u64 = 256 << 20;

impl Member {
    /// The same demand, as far as this host may refuse it.
    pub(super) fn refusable(&self, demand: Demand) -> Demand {
        demand.unless_awaited(self.room.wait.is_some())
    }

    pub fn leaves_margin(&self) -> bool {
        self.room.wait.as_ref().is_some_and(|it| it.leaves_margin)
    }

    pub(super) fn is_short(&self) -> bool {
        self.room.wait.as_ref().is_some_and(|it| it.is_short) && !self.is_decided()
    }

    /// Returns false if the coflow may not wait, or not any longer.
    pub(super) fn begin_to_wait(&mut self, cx: &Context) -> bool {
        let is_open = !self.is_decided();
        let Some(wait) = self.room.wait.as_mut().filter(|_| is_open) else {
            return false;
        };
        let (since, _) = *(wait.since).get_or_insert((cx.now(), self.room.charge.written));
        if since + cx.config().host_timeout <= cx.now() {
            // An independent coflow loses one batch, and the rest go on waiting.
            wait.is_short &= self.batches.is_some();
            return false;
        }
        wait.is_short = true;
        self.room.retry_at.get_or_insert(cx.now() + RETRY);
        true
    }

    /// Takes on the reservation of a part that does not fit, or must wait its turn. Returns false for any other.
    pub(super) fn reserve_later(
        &mut self,
        cx: &Context,
        all: &Resources,
        part: &Part,
        charge: Charge,
    ) -> bool {
        let is_open = !self.is_decided() && !part.receives.is_empty();
        if let Some(wait) = &mut self.room.wait {
            let bytes = charge.bytes().saturating_sub(self.room.charge.bytes());
            wait.largest_part = wait.largest_part.max(bytes);
        }
        let Some(wait) = self.room.wait.as_ref().filter(|_| is_open) else {
            return false;
        };
        let is_moving = (self.batches.as_ref()).is_some_and(|it| !it.is_saved(part.batch));
        let must_queue = wait.is_short || (is_moving && wait.line.has_waiters());
        let fits = || {
            (all.ledger).check_growth(cx, &self.tenant, Some(self.room.charge), charge)?;
            self.check_margin(cx, all, (charge, part.flows_in()), cx.now())
        };
        if !must_queue && fits().is_ok() {
            return false;
        }
        let wait = self.room.wait.get_or_insert_default();
        self.room.reserves.take_on(part);
        if is_moving {
            wait.line.join(cx.now(), part.batch);
            self.room.reserves.set_batch_lapsed(part.batch, true);
        } else {
            wait.is_short = true;
            (wait.since).get_or_insert((cx.now(), self.room.charge.written));
            self.room.reserves.set_lapsed(true);
        }
        // The rest of its share may take flows away again.
        self.room.retry_at = Some(cx.now());
        true
    }

    /// Ends the wait of the whole coflow if all that it needs fits now, or if its time is up.
    pub(super) fn review_wait(&mut self, cx: &Context, all: &mut Resources, net: &Port) {
        let (lacks_flows, written) = (self.lacks_flows(), self.room.charge.written);
        let Some(wait) = &mut self.room.wait else {
            return;
        };
        // Room that is found and lost again must not put off the end for ever.
        (wait.since).take_if(|it| !lacks_flows || (!wait.is_short && it.1 < written));
        wait.is_short &= lacks_flows;
        if !self.is_short() || self.room.retry_at.is_some_and(|at| cx.now() < at) {
            return;
        } else if net.reopens() {
            // Flows that the transport has yet to drop still count as offered.
            return self.room.retry_at = Some(cx.now() + MILLISECOND);
        }
        self.room.retry_at = None;
        let charge = self.room.with_all();
        match self.check_fits(cx, all, charge) {
            Ok(()) => {
                self.room.wait.iter_mut().for_each(|it| it.is_short = false);
                self.room.reserves.set_lapsed(false);
                self.set_charge(all, charge);
            }
            Err(error) => self.fail(cx, all, error),
        }
    }

    fn check_fits(&self, cx: &Context, all: &Resources, charge: Charge) -> Result<(), Error> {
        let (ledger, had) = (&all.ledger, self.room.charge);
        ledger.check_growth(cx, &self.tenant, Some(had), charge)?;
        let since = (self.room.wait.as_ref()).and_then(|it| Some(it.since?.0));
        let lacking = self.incoming.len() as u64 - u64::from(self.saved);
        self.check_margin(cx, all, (charge, lacking), since.unwrap_or(0))?;
        match ledger.reserved() > ledger.writable() {
            true => Err(ledger.no_space(cx, charge.reserved())),
            false => Ok(()),
        }
    }

    /// A reader here fetches the flows that have gone to spares through this disk. So new flows must leave room for one
    /// of their size, and a part of the tenant's: for as long as it takes to find a spare, or while independent batches
    /// are here, since the room of those may come back only through that reader.
    fn check_margin(
        &self,
        cx: &Context,
        all: &Resources,
        (charge, new_flows): (Charge, u64),
        waits_since: Nanos,
    ) -> Result<(), Error> {
        let more = charge.bytes().saturating_sub(self.room.charge.bytes());
        let holds_batches = self.batches.is_some() && self.room.charge.bytes() > 0;
        let is_lasting = holds_batches || cx.now() < waits_since + 4 * cx.link().patience();
        let wait = self.room.wait.as_ref();
        let Some(wait) = wait.filter(|it| it.leaves_margin && more > 0 && is_lasting) else {
            return Ok(());
        };
        let limit = (cx.config().quota(&self.tenant).bytes).or(all.ledger.disk.capacity);
        let most = limit.map_or(0, |it| it / MARGIN_PARTS);
        let part = wait.largest_part.max(UNFORESEEN_PIECE).min(most);
        let wanted = more.saturating_add(part.max(more / new_flows.max(1)));
        (all.ledger).check_room(cx, Some(&self.tenant), (wanted, 0), None)
    }

    /// Puts the batches whose new offers do not fit in line, and gives room to those whose turn it is.
    pub(super) fn serve_line(&mut self, cx: &Context, all: &mut Resources, net: &mut Port) {
        let (Some(wait), Some(_)) = (&mut self.room.wait, &self.batches) else {
            return;
        };
        let mut line = std::mem::take(&mut wait.line);
        let is_due = self.room.retry_at.is_none_or(|at| at <= cx.now());
        // A batch whose offer came before its part is taken for over, and no timer looks at such a one again.
        let mut must_look = is_due || line.waiters.values().any(|it| it.is_over);
        for (&batch, &asked) in &line.asked.clone() {
            if !line.waiters.contains_key(&batch) {
                match self.is_moving_batch(batch) && self.uncovered_in(batch, asked) > 0 {
                    true => (_, must_look) = (line.join(cx.now(), batch), true),
                    false => _ = line.asked.remove(&batch),
                }
            }
        }
        let held = |this: &Self, batch: &u32| {
            this.uncovered_in(*batch, line.asked.get(batch).copied().unwrap_or(0))
        };
        self.room.deferred = line.waiters.keys().map(|it| held(self, it)).sum();
        let mut order = Vec::from_iter(line.waiters.keys().copied().filter(|_| must_look));
        order.sort_by_key(|&it| self.batches.as_ref().map(|all| all.arrival_of(it)));
        let (mut obstacle, mut served) = (None::<Error>, Vec::new());
        for batch in order {
            let (bytes, waiter) = (held(self, &batch), line.waiters[&batch]);
            let is_over = !self.awaits_flows_of(batch);
            line.waiters.insert(batch, Waiter { is_over, ..waiter });
            if is_over {
                // Until its fate comes, more offers may.
                let is_gone = bytes == 0 && !self.is_moving_batch(batch);
                // Flows that had their room before it waited may have been all that it needed.
                let is_here = self.is_saved_batch(batch) || self.has_whole_batch(batch);
                self.room.deferred -= if is_here { bytes } else { 0 };
                served.extend((is_gone || is_here).then_some(batch));
                continue;
            }
            let outcome = (obstacle.clone())
                .map_or_else(|| self.give_room_to(cx, all, (batch, waiter), bytes), Err);
            match outcome {
                Ok(()) => served.push(batch),
                Err(error) if waiter.since + cx.config().host_timeout <= cx.now() => {
                    self.batches
                        .iter_mut()
                        .for_each(|it| it.fail(batch, error.clone()));
                }
                // One that can never fit holds up no other.
                Err(error) => obstacle = error.retry_after_ms.map(|_| error),
            }
        }
        for batch in served {
            line.waiters.remove(&batch);
            line.asked.remove(&batch);
        }
        if !line.told.iter().eq(line.waiters.keys()) {
            line.told = line.waiters.keys().copied().collect();
            net.defer(self.ticket, line.told.clone());
        }
        self.room
            .wait
            .iter_mut()
            .for_each(|it| it.line = std::mem::take(&mut line));
    }

    /// The part of so many of a batch's offered bytes that its reservation does not cover.
    fn uncovered_in(&self, batch: u32, asked: u64) -> u64 {
        let offered = self
            .batches
            .as_ref()
            .map_or(0, |it| it.offered_bytes(batch));
        let used = self.room.reserves.used_by(batch).try_into();
        asked.min(offered.saturating_sub(used.unwrap_or(u64::MAX)))
    }

    /// `held` is what it counts for among the deferred bytes.
    fn give_room_to(
        &mut self,
        cx: &Context,
        all: &mut Resources,
        (batch, waiter): (u32, Waiter),
        held: u64,
    ) -> Result<(), Error> {
        let was_lapsed = self.room.reserves.set_batch_lapsed(batch, false);
        self.room.deferred -= held;
        let charge = self.room.with_all();
        let more = charge.bytes().saturating_sub(self.room.charge.bytes());
        let check = || {
            all.ledger.check_size(cx, Some(&self.tenant), more)?;
            if self.is_short() {
                return Err(all.ledger.no_space(cx, more));
            }
            (all.ledger).check_room(cx, Some(&self.tenant), (more, 0), None)?;
            let flows = self.batches.as_ref().map_or(0, |it| it.lacking_in(batch));
            self.check_margin(cx, all, (charge, flows.into()), waiter.since)
        };
        let fits = check();
        if fits.is_ok() {
            self.room.in_doubt |= !all.unowned.is_empty();
            self.set_charge(all, charge);
        } else {
            self.room.reserves.set_batch_lapsed(batch, was_lapsed);
            self.room.deferred += held;
        }
        fits
    }

    /// Looks again soon if anything waits, and tells the steward when that changes.
    pub(super) fn follow_wait(&mut self, cx: &Context) {
        let is_open = !self.is_decided();
        let Some(wait) = &mut self.room.wait else {
            return;
        };
        let is_short = is_open && (wait.is_short || wait.line.has_waiters());
        if is_short {
            let at = self.room.retry_at.filter(|&at| at > cx.now());
            self.room.retry_at = at.or(Some(cx.now() + RETRY));
        }
        if std::mem::replace(&mut wait.has_told, is_short) != is_short {
            self.report_at = Some(cx.now());
        }
    }

    pub(super) fn outlook(&self, net: &Port) -> Option<Outlook> {
        let wait = self.room.wait.as_ref()?;
        let (flows, offered) = net.offered(self.ticket);
        let to_come = (self.incoming.len() as u64).saturating_sub(flows);
        let guess = offered.saturating_add(to_come.saturating_mul(offered / flows.max(1)));
        let declared = self.room.with_all().bytes();
        let is_declared = self.room.with_all().declared > 0;
        Some(Outlook {
            bytes: if is_declared { declared } else { guess }.saturating_sub(self.former_bytes()),
            is_short: wait.has_told,
        })
    }
}
