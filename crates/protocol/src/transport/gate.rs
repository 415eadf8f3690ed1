//! Where a sender or a receiver meets its rack's link and its budget: which flow may go, and what it then owes.

use std::cell::Cell;

use super::bundle::FLOWS_PER_ASK;
use super::common::Common;
use super::paths::{Paths, Route};
use super::queue::Place;
use super::queue::{MOST_PASSED_IN_COFLOW, Slot, Waiting};
use super::rack::{Claim, Rate};
use super::side::Side;
use super::wire::{DataHeader, Frame, Handle};
use crate::{HostId, Nanos};

/// The search for a flow that may cross passes at most this many that the rack's link holds back, in each
/// class, or a tenant of many pieces would hide another. Each coflow counts for a few of them.
const MOST_PASSED: usize = 128;

/// Two racks' loads are much alike if the lower is this share of the higher: `journal/shared-core.md`.
const ALIKE: f32 = 0.85;

impl Common {
    fn crosses(&self, peer: HostId) -> bool {
        let mates = self.rack.mates();
        !mates.is_empty() && peer != self.host && mates.binary_search(&peer).is_err()
    }

    pub fn route(&self, sender: HostId) -> Route {
        match self.crosses(sender) {
            true => Route::Core,
            false => Route::Direct,
        }
    }

    fn is_limited(&self, now: Nanos, side: Side, peer: HostId) -> bool {
        self.rack.is_engaged(now, side) && self.crosses(peer)
    }

    fn claim(&self, side: Side, slot: Slot) -> Claim {
        let coflow = &self.coflows.all[slot];
        Claim {
            slot,
            key: coflow.rank.key(),
            // The high bits, which break a tie as the queues do.
            name: (coflow.progress.profile().ticket.salt >> 16) as u16,
            class: coflow.rank.class,
            bytes_left: self.coflows.queue(side).bytes_left(slot),
        }
    }

    /// Whether a coflow's bytes to `peer` must wait, because it owes more than so many quanta.
    pub fn owes(&mut self, now: Nanos, slot: Slot, peer: HostId, quanta: f64) -> bool {
        self.is_limited(now, Side::Sends, peer) && {
            let (claim, debt) = (self.claim(Side::Sends, slot), self.config.quanta(quanta));
            let link = self.rack.wake(now, Side::Sends);
            link.opens_at(now, claim, debt as f32) != Some(now)
        }
    }

    /// Counts bytes that a coflow will move with `peer`, or with a negative number will not after all.
    pub fn pass(&mut self, now: Nanos, side: Side, slot: Slot, peer: HostId, bytes: i64) {
        if self.is_limited(now, side, peer) {
            self.rack.wake(now, side).charge(now, slot, bytes as f32);
        }
    }

    /// Bytes from `peer` were lost or marked, or with a negative number came after all. The sender will
    /// say whether that counts against this rack.
    pub fn lose(&mut self, now: Nanos, side: Side, peer: HostId, bytes: i64) {
        if self.crosses(peer) {
            let load = self.rack.suspect(now, side, bytes);
            self.outbox.push(peer, Frame::Lost { bytes, load });
        }
    }

    /// Counts a loss against the busier of the two racks' links, or both if they are much alike.
    /// Otherwise a link that was once limited too far would stay so by another's losses.
    pub fn assign_loss(&mut self, now: Nanos, peer: HostId, bytes: i64, far_load: Rate) {
        let mut load = 0.0;
        if self.crosses(peer) {
            load = self.rack.suspect(now, Side::Sends, bytes);
            if load >= ALIKE * far_load {
                self.rack.blame(now, Side::Sends, bytes);
            }
        }
        if far_load >= ALIKE * load {
            self.outbox.push(peer, Frame::Blamed { bytes });
        }
    }

    /// Tells the mates what is due, and says whether anything was.
    pub fn poll_rack(&mut self, now: Nanos) -> bool {
        let Some(reports) = self.rack.poll(now, &mut self.coflows) else {
            return false;
        };
        for &mate in self.rack.mates() {
            for &(side, usage) in reports.iter().flatten() {
                self.outbox.push(mate, Frame::Usage(side, usage.into()));
            }
        }
        true
    }

    /// Counts an offer or a grant to `peer`. Those that a flow has only `for_length` do not make its coflow
    /// chatty, however little of it a slow or lossy path lets each one bring. Only one that is for a flow's
    /// first bytes pays a toll.
    pub fn ask(
        &mut self,
        now: Nanos,
        (side, peer): (Side, HostId),
        place: &Place,
        offset: u64,
        for_length: bool,
    ) {
        if peer != self.host {
            let (slot, asks) = (place.slot, 1 + u32::from(place.flows) / FLOWS_PER_ASK);
            let queue = self.coflows.queue_mut(side);
            if offset == 0 {
                self.budget.pay(now, side, queue.toll(slot), asks);
            }
            queue.ask(now, slot, asks, for_length);
        }
    }

    /// Counts the control bytes that travel with `length` flow bytes.
    pub fn count_headers(
        &mut self,
        now: Nanos,
        (side, peer): (Side, HostId),
        header: DataHeader,
        length: u32,
    ) {
        if peer != self.host {
            let datagrams = length.div_ceil(self.config.payload_bytes()) as usize;
            let bytes = header.news_bytes() + datagrams * DataHeader::CONTROL_BYTES;
            self.budget.spend(now, side, bytes);
        }
    }

    /// A flow has left its link's queue.
    pub fn left(&mut self, side: Side, slot: Slot) {
        if self.coflows.queue(side).bytes_left(slot) == 0 {
            self.rack.remove(side, slot);
        }
    }

    /// The best waiting flow that may go, of those whose peer `has_room`. Also when a better one may.
    pub fn next_flow(
        &mut self,
        now: Nanos,
        side: Side,
        has_room: impl Fn(&Paths, HostId) -> bool,
    ) -> (Option<Handle>, Option<Nanos>) {
        let laggards = match side {
            Side::Sends => &self.paths.lagging_receivers,
            Side::Receives => &self.paths.lagging_senders,
        };
        (self.coflows.queue_mut(side)).pass_lingering(|peer| laggards.has(peer));
        let queue = self.coflows.queue(side);
        let opens_at = Cell::new(None);
        let wait_for = |at| opens_at.set(opens_at.get().into_iter().chain(at).min());
        let has_room = |peer| has_room(&self.paths, peer);
        let is_open = |slot, (.., begun): Waiting| {
            if begun {
                return true;
            }
            let at = self.budget.opens_at(now, side, queue.toll(slot));
            if now < at {
                wait_for(Some(at));
                queue.budget_waits(slot).inspect(|waits| waits.begin(now));
            }
            at <= now
        };
        if !self.rack.is_engaged(now, side) {
            return (queue.best(is_open, has_room), opens_at.get());
        }
        let inside = self.rack.mates().iter().copied().chain([self.host]);
        let mut inside =
            Vec::from_iter(inside.filter(|&peer| queue.has_waiting_with(peer) && has_room(peer)));
        inside.sort_unstable();
        for class in queue.classes_in_order() {
            let mut passed = 0;
            for slot in class {
                if passed < MOST_PASSED {
                    let best = queue.best_of(slot, has_room);
                    let Some((_, flow, peer, _)) = best.filter(|&it| is_open(slot, it)) else {
                        continue;
                    };
                    if !self.crosses(peer) {
                        return (Some(flow), opens_at.get());
                    }
                    let claim = self.claim(side, slot);
                    match self.rack.wake(now, side).opens_at(now, claim, 0.0) {
                        Some(at) if at == now => return (Some(flow), opens_at.get()),
                        at => wait_for(at),
                    }
                    passed += queue.waiting(slot).take(MOST_PASSED_IN_COFLOW).count();
                } else if inside.is_empty() {
                    break;
                }
                let best = queue.best_with(slot, &inside);
                if let Some((_, flow, ..)) = best.filter(|&it| is_open(slot, it)) {
                    return (Some(flow), opens_at.get());
                }
            }
        }
        (None, opens_at.get())
    }
}
