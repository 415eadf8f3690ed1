//! The receiving side: grants byte ranges in rank order within a window, and grants again what
//! is lost or handed back.
//!
//! All credit counts against the window until its data arrives, it is handed back or it lapses.
//! So the queue before the downlink never holds more than the window, however many hosts send.

use std::collections::VecDeque;
use std::ops::Range;

use rustc_hash::FxHashMap;

use super::coflows::unlist;
use super::progress::Side;
use super::queue::{Place, Slot};
use super::ranges::Ranges;
use super::timing::Timeout;
use super::window::Window;
use super::wire::{DataHeader, Demand, FIELD_MASK, Frame, Grant, Handle, Offer, Return};
use super::{Config, Event, Shared};
use crate::io::{Piece, StoredFlow};
use crate::{FlowKey, FlowMeta, HostId, MILLISECOND, Nanos};

/// How long bytes that were overtaken may still arrive before they count as lost.
const REORDERING: Nanos = MILLISECOND;

struct Flow {
    key: FlowKey,
    meta: FlowMeta,
    place: Place,
    /// The sending host and its handle. A flow found on disk has none until it is offered.
    sender: Option<(HostId, Handle)>,
    demand: Demand,
    /// Grants outstanding.
    grants: u8,
    /// Received or granted.
    claimed: Ranges,
    received: Ranges,
    bytes_left: u64,
    durable: Ranges,
    /// Its sender awaits an answer to an offer.
    owes_answer: bool,
    /// It is set aside until its sender answers a ping.
    asleep: bool,
    /// It is set aside until its coflow is allowed room for it.
    held: bool,
    /// A grant lapsed, and no duplicate has yet shown that to be hasty.
    lapsed: bool,
}

/// What is still to come of a grant.
struct Outstanding {
    handle: Handle,
    range: Range<u64>,
    /// What it counts for in the window.
    cost: u64,
    issued_at: Nanos,
    started: bool,
    overtaken_at: Option<Nanos>,
}

pub(super) struct Receiver {
    flows: FxHashMap<Handle, Flow>,
    /// Oldest first.
    outstanding: VecDeque<Outstanding>,
    answers: Vec<Handle>,
    pub window: Window,
    pub timeout: Timeout,
    pub last_served: Slot,
}

impl Receiver {
    pub fn new(config: &Config) -> Self {
        Self {
            flows: FxHashMap::default(),
            outstanding: VecDeque::new(),
            answers: Vec::new(),
            window: Window::new(config),
            timeout: Timeout::new(config),
            last_served: 0,
        }
    }

    pub fn has(&self, handle: Handle) -> bool {
        self.flows.contains_key(&handle)
    }

    /// Starts a flow, of which `stored.durable` bytes are already on disk.
    fn add(&mut self, shared: &mut Shared, slot: Slot, stored: StoredFlow) -> Handle {
        let StoredFlow { key, meta, durable } = stored;
        let handle = shared.new_handle();
        shared.coflows.all[slot].incoming.insert(key.flow, handle);
        let (place, bytes_left) = (
            shared.coflows.place(slot, handle, key.flow),
            meta.length - durable,
        );
        shared.coflows.downlink.join(&place, bytes_left);
        let flow = Flow {
            key,
            meta,
            place,
            sender: None,
            demand: Demand::default(),
            grants: 0,
            claimed: Ranges::up_to(durable),
            received: Ranges::up_to(durable),
            bytes_left,
            durable: Ranges::up_to(durable),
            owes_answer: false,
            asleep: false,
            held: false,
            lapsed: false,
        };
        self.flows.insert(handle, flow);
        handle
    }

    pub fn restore(&mut self, shared: &mut Shared, slot: Slot, stored: StoredFlow) {
        let coflow = &mut shared.coflows.all[slot];
        let flow = stored.key.flow;
        if coflow.saved.contains_key(&flow) || coflow.incoming.contains_key(&flow) {
            return;
        }
        coflow.saved_bytes += stored.durable;
        coflow.offered_bytes = coflow.offered_bytes.saturating_add(stored.meta.length);
        if stored.durable >= stored.meta.length {
            coflow.saved.insert(flow, stored.meta);
        } else {
            self.add(shared, slot, stored);
        }
    }

    fn remove(&mut self, shared: &mut Shared, handle: Handle) -> Option<Flow> {
        let mut flow = self.flows.remove(&handle)?;
        shared
            .coflows
            .downlink
            .leave(&mut flow.place, flow.bytes_left);
        unlist(
            &mut shared.coflows.all[flow.place.slot].incoming,
            flow.key.flow,
        );
        if flow.grants > 0 {
            let grants = self
                .outstanding
                .iter()
                .filter(|grant| grant.handle == handle);
            self.window.release(grants.map(|grant| grant.cost).sum());
            self.outstanding.retain(|grant| grant.handle != handle);
        }
        if self.flows.is_empty() {
            self.flows.shrink_to(64);
        }
        Some(flow)
    }

    pub fn forget(&mut self, shared: &mut Shared, slot: Slot, key: FlowKey) {
        let handle = shared.coflows.all[slot].incoming.get(&key.flow).copied();
        let partial = handle.and_then(|handle| self.remove(shared, handle));
        let coflow = &mut shared.coflows.all[slot];
        let whole = coflow.saved.remove(&key.flow).map_or(0, |meta| meta.length);
        let (begun, durable) = partial.map_or((0, 0), |f| (f.meta.length, f.durable.prefix()));
        coflow.saved_bytes -= whole + durable;
        coflow.offered_bytes = coflow.offered_bytes.saturating_sub(whole + begun);
    }

    /// Counts a new flow against its coflow's allowance, and holds it back if it does not fit.
    fn ask_room(&mut self, shared: &mut Shared, slot: Slot, handle: Handle) {
        let flow = self.flows.get_mut(&handle).expect("it was just added");
        let coflow = &mut shared.coflows.all[slot];
        coflow.offered_bytes = coflow.offered_bytes.saturating_add(flow.meta.length);
        if coflow.offered_bytes > coflow.allowance {
            flow.held = true;
            coflow.held.push(handle);
            shared.events.push_back(Event::WantsRoom(flow.key.ticket));
        }
    }

    pub fn allow(&mut self, now: Nanos, shared: &mut Shared, slot: Slot, bytes: u64) {
        let coflow = &mut shared.coflows.all[slot];
        coflow.allowance = bytes;
        if coflow.offered_bytes <= bytes {
            for handle in std::mem::take(&mut coflow.held) {
                if let Some(flow) = self.flows.get_mut(&handle) {
                    flow.held = false;
                    flow.relist(now, shared);
                }
            }
        }
    }

    pub fn close(&mut self, shared: &mut Shared, slot: Slot) {
        for handle in std::mem::take(&mut shared.coflows.all[slot].incoming).into_values() {
            self.remove(shared, handle);
        }
    }

    pub fn handle_offer(
        &mut self,
        now: Nanos,
        shared: &mut Shared,
        slot: Slot,
        from: HostId,
        offer: Offer,
    ) {
        let Offer {
            key,
            meta,
            sender,
            demand,
            report,
        } = offer;
        if meta.length > FIELD_MASK {
            return;
        }
        let coflow = &shared.coflows.all[slot];
        if coflow.saved.contains_key(&key.flow) {
            let report = coflow.progress.report(Side::Receives);
            return shared.outbox.push(from, Frame::Saved { sender, report });
        }
        let handle = coflow.incoming.get(&key.flow).copied().unwrap_or_else(|| {
            let handle = self.add(
                shared,
                slot,
                StoredFlow {
                    key,
                    meta,
                    durable: 0,
                },
            );
            if meta.length == 0 {
                shared.events.push_back(Event::AppendEmpty(Piece {
                    key,
                    meta,
                    offset: 0,
                    length: 0,
                    handle,
                }));
            } else {
                self.ask_room(shared, slot, handle);
            }
            handle
        });
        let flow = self.flows.get_mut(&handle).expect("a coflow's flows exist");
        if flow.meta != meta {
            shared
                .events
                .push_back(Event::Changed { key, sender: from });
            return shared.outbox.push(
                from,
                Frame::Later {
                    sender,
                    epoch: demand.epoch,
                },
            );
        }
        shared
            .coflows
            .hear(now, &mut flow.place, from, Side::Sends, report);
        // Handles count up, so this offer was overtaken by the one that stands. Should it be from a
        // new boot after all, the standing one is withdrawn as soon as its credit comes back.
        let newer = |(_, standing): (HostId, Handle)| {
            (1..1 << 32).contains(&(standing.wrapping_sub(sender) & FIELD_MASK))
        };
        if flow.demand.grants > 0 && flow.sender.is_some_and(newer) {
            return;
        }
        // Even a stale offer is believed: needless credit comes back, while a missed offer stalls.
        flow.demand = demand;
        if flow.sender.replace((from, sender)).is_none() {
            shared
                .coflows
                .advance(&flow.place, Side::Receives, from, flow.received.prefix());
        }
        if !std::mem::replace(&mut flow.owes_answer, true) {
            self.answers.push(handle);
        }
        flow.relist(now, shared);
    }

    /// Issues credit while the window has room, then answers the offers that got none.
    pub fn make_grants(&mut self, now: Nanos, shared: &mut Shared) {
        while self.window.opens_at().is_some_and(|at| at <= now)
            && let Some(handle) = shared.coflows.downlink.peek()
        {
            self.grant(now, shared, handle, false);
        }
        while self.window.has_room_for_turn()
            && let Some(handle) = shared.coflows.downlink.poll_turn(now, self.timeout.get())
        {
            self.grant(now, shared, handle, true);
        }
        for handle in self.answers.drain(..) {
            if let Some(flow) = self.flows.get_mut(&handle)
                && std::mem::take(&mut flow.owes_answer)
                && let Some((to, sender)) = flow.sender
            {
                let report = shared.coflows.report(flow.place.slot, Side::Receives);
                shared.outbox.push(
                    to,
                    Frame::Queued {
                        sender,
                        epoch: flow.demand.epoch,
                        report,
                    },
                );
            }
        }
    }

    fn grant(&mut self, now: Nanos, shared: &mut Shared, handle: Handle, turn: bool) {
        let flow = self.flows.get_mut(&handle).expect("a waiting flow exists");
        let (to, sender) = flow.sender.expect("a waiting flow was offered");
        if let Some(silent) = shared.silence.get(to) {
            silent.incoming.push(handle);
            flow.asleep = true;
            return flow.relist(now, shared);
        }
        let gap = flow
            .claimed
            .first_gap(0..flow.meta.length)
            .expect("a waiting flow lacks bytes");
        let most = if turn {
            shared.config.turn_bytes()
        } else {
            shared.config.quantum_bytes
        };
        let length = (gap.end - gap.start).min(most.into()) as u32;
        let range = gap.start..gap.start + u64::from(length);
        flow.claimed.insert(range.clone());
        flow.grants += 1;
        flow.owes_answer = false;
        let cost = if turn {
            length.into()
        } else {
            shared.config.cost_of(length)
        };
        self.window.take(now, cost);
        self.outstanding.push_back(Outstanding {
            handle,
            range,
            cost,
            issued_at: now,
            started: false,
            overtaken_at: None,
        });
        let report = shared.coflows.report(flow.place.slot, Side::Receives);
        let epoch = flow.demand.epoch;
        let grant = Grant {
            sender,
            receiver: handle,
            epoch,
            offset: gap.start,
            length,
            turn,
            report,
        };
        shared.outbox.push(to, Frame::Grant(grant));
        shared.counters.grants += 1;
        shared.counters.turns += u64::from(turn);
        shared
            .coflows
            .downlink
            .charge(&mut flow.place, length.into());
        flow.relist(now, shared);
    }

    pub fn handle_return(&mut self, now: Nanos, shared: &mut Shared, from: HostId, back: Return) {
        let Return {
            receiver: handle,
            offset,
            demand,
            ..
        } = back;
        let Some(flow) = self
            .flows
            .get_mut(&handle)
            .filter(|flow| flow.is_from(from))
        else {
            return;
        };
        if flow.sender == Some((from, back.sender)) {
            flow.demand.update(demand);
        }
        let returned =
            |grant: &Outstanding| grant.handle == handle && grant.range.contains(&offset);
        if let Some(at) = self.outstanding.iter().position(returned) {
            let grant = &mut self.outstanding[at];
            let bytes = flow.unclaim(offset..std::mem::replace(&mut grant.range.end, offset));
            self.window.refund(bytes);
            grant.cost -= bytes;
            if flow.received.first_gap(grant.range.clone()).is_none() {
                self.window.refund(grant.cost);
                self.outstanding.remove(at);
                flow.grants -= 1;
            }
            shared.counters.grants_returned += 1;
        }
        flow.relist(now, shared);
    }

    pub fn handle_data(
        &mut self,
        now: Nanos,
        shared: &mut Shared,
        from: HostId,
        header: DataHeader,
        length: u32,
    ) -> Option<Piece> {
        let DataHeader {
            handle,
            offset,
            demand,
            report,
        } = header;
        let flow = self
            .flows
            .get_mut(&handle)
            .filter(|flow| flow.is_from(from))?;
        let arrived = offset
            ..offset
                .checked_add(length.into())
                .filter(|&end| end <= flow.meta.length)?;
        flow.demand.update(demand);
        let new = flow.received.first_gap(arrived.clone()).unwrap_or_default();
        let new_bytes = new.end - new.start;
        flow.received.insert(new.clone());
        flow.claimed.insert(new.clone());
        flow.bytes_left -= new_bytes;
        if new_bytes == 0 && std::mem::take(&mut flow.lapsed) {
            self.timeout.back_off();
        }

        // A sender spends a flow's grants in order, so whatever this data overtook is likely lost.
        let mut overtook = false;
        for at in (0..self.outstanding.len()).rev() {
            let grant = &mut self.outstanding[at];
            if grant.handle != handle {
                continue;
            }
            let covered = new
                .end
                .min(grant.range.end)
                .saturating_sub(new.start.max(grant.range.start));
            if covered > 0 && !std::mem::replace(&mut grant.started, true) {
                self.timeout.sample(now - grant.issued_at);
            }
            let gap = flow.received.first_gap(grant.range.clone());
            let freed = if gap.is_some() { covered } else { grant.cost };
            grant.cost -= freed;
            self.window.release(freed);
            match gap {
                None => {
                    self.outstanding.remove(at);
                    flow.grants -= 1;
                }
                Some(gap) if overtook || (covered > 0 && gap.start < new.start) => {
                    grant.overtaken_at.get_or_insert(now);
                }
                Some(_) => {}
            }
            overtook |= covered > 0;
        }
        self.window.arrived(new_bytes);
        shared.counters.bytes_received += new_bytes;
        shared.counters.bytes_duplicate += u64::from(length) - new_bytes;

        let slot = flow.place.slot;
        self.last_served = slot;
        shared
            .coflows
            .hear(now, &mut flow.place, from, Side::Sends, report);
        shared
            .coflows
            .advance(&flow.place, Side::Receives, from, new_bytes);
        shared.coflows.downlink.served(now, slot, new_bytes);
        flow.relist(now, shared);
        let piece = Piece {
            key: flow.key,
            meta: flow.meta,
            offset: new.start,
            length: new_bytes as u32,
            handle,
        };
        (new_bytes > 0).then_some(piece)
    }

    pub fn handle_saved(&mut self, shared: &mut Shared, piece: Piece) {
        self.window.saved(piece.length.into());
        shared.counters.bytes_saved += u64::from(piece.length);
        let Some(flow) = self.flows.get_mut(&piece.handle) else {
            return;
        };
        let before = flow.durable.prefix();
        flow.durable
            .insert(piece.offset..piece.offset + u64::from(piece.length));
        let coflow = &mut shared.coflows.all[flow.place.slot];
        coflow.saved_bytes += flow.durable.prefix() - before;
        let (key, length) = (flow.key, flow.meta.length);
        if flow.durable.prefix() < length {
            return;
        }
        coflow.saved.insert(key.flow, piece.meta);
        if let Some((to, sender)) = flow.sender {
            shared.outbox.push(
                to,
                Frame::Saved {
                    sender,
                    report: coflow.progress.report(Side::Receives),
                },
            );
        }
        shared.events.push_back(Event::Saved { key, length });
        self.remove(shared, piece.handle);
    }

    /// Lets overdue credit lapse, so that a dead or paused sender holds none of the window.
    pub fn handle_timeout(&mut self, now: Nanos, shared: &mut Shared) {
        let timeout = self.timeout.get();
        while let Some(at) = self
            .outstanding
            .iter()
            .position(|grant| grant.deadline(timeout) <= now)
            && let Some(grant) = self.outstanding.remove(at)
        {
            let flow = self
                .flows
                .get_mut(&grant.handle)
                .expect("a granted flow exists");
            self.window.release(grant.cost);
            flow.grants -= 1;
            flow.lapsed |= grant.overtaken_at.is_none();
            let bytes = flow.unclaim(grant.range);
            shared.counters.bytes_lost += bytes;
            if grant.overtaken_at.is_some() {
                self.window.lost(bytes);
            } else if let Some((sender, _)) = flow.sender {
                shared.counters.grants_lapsed += 1;
                shared.silence.suspect(now, sender).lapsed_bytes += bytes;
            }
            flow.relist(now, shared);
        }
    }

    pub fn wake(&mut self, now: Nanos, shared: &mut Shared, handle: Handle) {
        if let Some(flow) = self.flows.get_mut(&handle) {
            flow.asleep = false;
            flow.relist(now, shared);
        }
    }

    pub fn deadline(&self) -> Option<Nanos> {
        let timeout = self.timeout.get();
        self.outstanding
            .iter()
            .map(|grant| grant.deadline(timeout))
            .min()
    }
}

impl Outstanding {
    fn deadline(&self, timeout: Nanos) -> Nanos {
        self.overtaken_at
            .map_or(self.issued_at + timeout, |at| at + REORDERING)
    }
}

impl Flow {
    fn is_from(&self, host: HostId) -> bool {
        self.sender.is_some_and(|sender| sender.0 == host)
    }

    /// Makes the part of `range` that has not arrived due to be granted again, and measures it.
    fn unclaim(&mut self, mut range: Range<u64>) -> u64 {
        let mut bytes = 0;
        while let Some(gap) = self.received.first_gap(range.clone()) {
            bytes += gap.end - gap.start;
            range.start = gap.end;
            self.claimed.remove(gap);
        }
        bytes
    }

    /// Puts the flow in the downlink's queue if it can take credit, and takes it out if not.
    fn relist(&mut self, now: Nanos, shared: &mut Shared) {
        let (next, length) = (self.claimed.prefix(), self.meta.length);
        if next < length && self.grants < self.demand.grants && !self.asleep && !self.held {
            shared
                .coflows
                .downlink
                .push(now, &mut self.place, next, length);
        } else {
            shared.coflows.downlink.remove(&mut self.place);
        }
    }
}
