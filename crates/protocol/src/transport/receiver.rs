//! The receiving side: grants byte ranges in rank order, and grants again what is lost or handed
//! back.
//!
//! Credit goes out a quantum at a time, at the link's pace, so that senders which spend it promptly
//! build no queue however many they are. The window bounds what those that are late can build.

use std::ops::Range;

use rustc_hash::FxHashMap;

use super::coflows::unlist;
use super::handles::Handles;
use super::outstanding::{Cause, Credit, Outstanding};
use super::progress::{Report, Side};
use super::queue::{Place, Slot};
use super::ranges::Ranges;
use super::timing::{Timeout, catch_up};
use super::window::Window;
use super::wire::{
    DataHeader, Demand, FIELD_MASK, Frame, Grant, Handle, More, News, Offer, Reoffer, Return,
};
use super::{Config, Event, Shared};
use crate::io::{Fresh, Piece, StoredFlow};
use crate::{FlowKey, FlowMeta, HostId, Nanos};

/// Where messages are dear, a flow with this many quanta to go is granted two at a time.
const LONG_QUANTA: u64 = 8;

/// The search for a flow to grant to passes at most this many whose paths are full.
const MOST_PASSED: usize = 128;

/// Whether a sender made `later` after `earlier` in one boot. Should that be chance, the offer that
/// stands is withdrawn as soon as its credit comes back.
fn follows(later: Handle, earlier: Handle) -> bool {
    (1..1 << 32).contains(&(later.wrapping_sub(earlier) & FIELD_MASK))
}

struct Flow {
    key: FlowKey,
    meta: FlowMeta,
    place: Place,
    /// The sending host and its handle. A flow found on disk has none until it is offered.
    sender: Option<(HostId, Handle)>,
    demand: Demand,
    /// The offer that stood before this sender's. Handles of different boots have no order, so it
    /// may be the current one, and it stands again if this one is withdrawn.
    displaced: Option<((HostId, Handle), Demand)>,
    /// What its outstanding credit counts for in the window.
    granted: u64,
    /// The end of the furthest grant.
    furthest: u64,
    /// Received or granted.
    claimed: Ranges,
    received: Ranges,
    bytes_left: u64,
    durable: Ranges,
    /// The last report that its sender was sent.
    told: Option<Report>,
    /// Its sender has shown that it knows this host's name for it.
    named: bool,
    /// Credit has lapsed, perhaps because a [`More`] found another flow at its sender.
    lapsed: bool,
    /// Its sender awaits an answer to an offer.
    owes_answer: bool,
    /// It is set aside until its sender answers a ping.
    asleep: bool,
    /// It is set aside until its coflow is allowed room for it.
    held: bool,
    /// Why credit was last given up on, until its data shows that to be hasty.
    given_up: Option<Cause>,
}

pub(super) struct Receiver {
    /// Boxed, because a table that grows holds both of its sizes for a moment.
    flows: FxHashMap<Handle, Box<Flow>>,
    pub handles: Handles,
    outstanding: Outstanding,
    /// When the link will be ready for the grant that waits for it.
    next_grant: Option<Nanos>,
    answers: Vec<Handle>,
    pub window: Window,
    pub timeout: Timeout,
    pub last_served: Slot,
}

impl Receiver {
    pub fn new(config: &Config, handles: Handles) -> Self {
        Self {
            flows: FxHashMap::default(),
            handles,
            outstanding: Outstanding::default(),
            next_grant: None,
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
        let handle = self.handles.issue();
        shared.coflows.all[slot].incoming.insert(key.flow, handle);
        let (place, bytes_left) = (
            shared.coflows.place(slot, handle, key.flow, meta.length),
            meta.length - durable,
        );
        shared.coflows.downlink.join(&place, bytes_left);
        let flow = Flow {
            key,
            meta,
            place,
            sender: None,
            demand: Demand::default(),
            displaced: None,
            granted: 0,
            furthest: 0,
            claimed: Ranges::up_to(durable),
            received: Ranges::up_to(durable),
            bytes_left,
            durable: Ranges::up_to(durable),
            told: None,
            named: false,
            lapsed: false,
            owes_answer: false,
            asleep: false,
            held: false,
            given_up: None,
        };
        self.flows.insert(handle, Box::new(flow));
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

    fn remove(&mut self, shared: &mut Shared, handle: Handle) -> Option<Box<Flow>> {
        let mut flow = self.flows.remove(&handle)?;
        shared
            .coflows
            .downlink
            .leave(&mut flow.place, flow.bytes_left);
        unlist(
            &mut shared.coflows.all[flow.place.slot].incoming,
            flow.key.flow,
        );
        if flow.granted > 0 {
            self.outstanding.void(handle, 0..u64::MAX);
            self.window.granted -= flow.granted;
        }
        if self.flows.is_empty() {
            self.flows.shrink_to(64);
            self.handles.retire_all();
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
                    self.settle(now, shared, handle);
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
            let report = Some(coflow.progress.report(Side::Receives));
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
            .hear(now, &mut flow.place, from, Side::Sends, Some(report));
        flow.named = false;
        if flow.sender == Some((from, sender)) {
            flow.demand.renew(demand);
        } else if flow.demand.quanta > 0
            && flow
                .sender
                .is_some_and(|(_, standing)| follows(standing, sender))
        {
            return;
        } else {
            flow.displaced = flow
                .sender
                .map(|sender| (sender, flow.demand))
                .filter(|old| old.1.quanta > 0);
            flow.demand = demand;
        }
        if flow.sender.replace((from, sender)).is_none() {
            shared.coflows.advance(
                &mut flow.place,
                Side::Receives,
                from,
                flow.received.prefix(),
            );
        }
        self.owe_answer(now, shared, handle);
    }

    pub fn handle_reoffer(
        &mut self,
        now: Nanos,
        shared: &mut Shared,
        from: HostId,
        offer: Reoffer,
    ) {
        let (sender, epoch) = (offer.sender, offer.demand.epoch);
        let flow = self.flows.get_mut(&offer.receiver);
        let Some(flow) = flow.filter(|flow| flow.sender == Some((from, sender))) else {
            // The sender then makes its offer in full.
            return shared.outbox.push(from, Frame::Later { sender, epoch });
        };
        (shared.coflows).hear(now, &mut flow.place, from, Side::Sends, offer.report);
        flow.demand.renew(offer.demand);
        flow.named = true;
        self.owe_answer(now, shared, offer.receiver);
    }

    fn owe_answer(&mut self, now: Nanos, shared: &mut Shared, handle: Handle) {
        let flow = self.flows.get_mut(&handle).expect("the caller found it");
        if !std::mem::replace(&mut flow.owes_answer, true) {
            self.answers.push(handle);
        }
        self.settle(now, shared, handle);
    }

    /// Issues credit while the window has room, then answers the offers that got none.
    pub fn make_grants(&mut self, now: Nanos, shared: &mut Shared) {
        let since = self.next_grant.take().map_or(now, |due| catch_up(due, now));
        while let Some(handle) = self.next_flow(shared) {
            let Some(most) = self.room_for(now, shared, handle) else {
                break;
            };
            self.grant(now, since, shared, handle, Some(most));
        }
        while self.window.has_room_for_turn()
            && let Some(handle) = shared.coflows.downlink.poll_turn(now, self.timeout.get())
        {
            self.grant(now, since, shared, handle, None);
        }
        for handle in self.answers.drain(..) {
            if let Some(flow) = self.flows.get_mut(&handle)
                && std::mem::take(&mut flow.owes_answer)
                && let Some((to, sender)) = flow.sender
            {
                let report = flow.fresh_report(shared);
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

    /// The best waiting flow whose path can take more.
    fn next_flow(&self, shared: &Shared) -> Option<Handle> {
        let has_room = |handle: &Handle| {
            let sender = self.flows[handle]
                .sender
                .expect("a waiting flow was offered")
                .0;
            self.window.limits.of_path(sender).is_none_or(|limit| {
                let on_path = |credit: &Credit| credit.sender == sender;
                self.outstanding.cost(&shared.config, on_path) + shared.config.quantum() <= limit
            })
        };
        (shared.coflows.downlink.in_order().take(MOST_PASSED)).find(has_room)
    }

    /// How much credit the flow whose turn it is may have now, if any.
    fn room_for(&mut self, now: Nanos, shared: &Shared, handle: Handle) -> Option<u64> {
        let flow = &self.flows[&handle];
        if self.window.is_disk_bound() {
            return None;
        } else if flow.is_from(shared.host) {
            return Some(shared.config.burst_bytes.into());
        }
        let (quantum, left) = (
            shared.config.quantum(),
            flow.meta.length - flow.claimed.prefix(),
        );
        let opens_at =
            self.window
                .opens_at(flow.granted, left, self.outstanding.passed(&shared.config))?;
        self.next_grant = Some(opens_at).filter(|&at| at > now);
        // A flow's last bytes go with those before them, which saves short flows a round trip.
        let double = left <= crate::tune!("TAIL", 2) * quantum
            || (shared.config.messages_are_dear()
                && left >= crate::tune!("LONG", LONG_QUANTA) * quantum
                && flow.demand.quanta > 1);
        if crate::tune!("MAXQ", 0) > 0 {
            let q = (u64::from(flow.demand.quanta) * crate::tune!("NUM", 4)
                + crate::tune!("ADD", 4))
                / 8;
            let q = q
                .min(left / quantum / crate::tune!("DIV", 2) + 1)
                .clamp(1, crate::tune!("MAXQ", 0));
            let q = if left <= (q + crate::tune!("TL", 1)) * quantum {
                left
            } else {
                q * quantum
            };
            return (opens_at <= now).then_some(q);
        }
        (opens_at <= now).then_some(if double {
            crate::tune!("MULT", 2) * quantum
        } else {
            quantum
        })
    }

    /// Grants up to `most` bytes, or else a turn, and books the link for them from `since`.
    fn grant(
        &mut self,
        now: Nanos,
        since: Nanos,
        shared: &mut Shared,
        handle: Handle,
        most: Option<u64>,
    ) {
        let turn = most.is_none();
        let most = most.unwrap_or_else(|| shared.config.turn_bytes().into());
        let flow = self.flows.get_mut(&handle).expect("a waiting flow exists");
        let (to, sender) = flow.sender.expect("a waiting flow was offered");
        if let Some(silent) = shared.silence.get(to) {
            silent.incoming.push(handle);
            flow.asleep = true;
            return self.settle(now, shared, handle);
        }
        let gap = flow.claimed.first_gap(0..flow.meta.length);
        let gap = gap.expect("a waiting flow lacks bytes");
        let length = (gap.end - gap.start).min(most) as u32;
        let report = flow.fresh_report(shared);
        let grant = Grant {
            sender,
            receiver: handle,
            epoch: flow.demand.epoch,
            offset: gap.start,
            length,
            turn,
            report,
        };
        flow.claimed.insert(grant.range());
        flow.furthest = flow.furthest.max(grant.end());
        flow.owes_answer = false;
        let frame = match flow.named && !flow.lapsed {
            true => Frame::More(More::of(grant)),
            false => Frame::Grant(grant),
        };
        shared.outbox.push(to, frame);
        shared.counters.grants += 1;
        shared.counters.turns += u64::from(turn);
        let downlink = &mut shared.coflows.downlink;
        downlink.charge(&mut flow.place, length.into());
        self.outstanding
            .add(to, &grant, self.window.issue(now, length.into()));
        self.settle(now, shared, handle);
        if to != shared.host {
            self.window.book(since, shared.config.cost_of(length));
        }
    }

    /// Brings the window and the downlink's queue up to date with a flow's credit and demand.
    fn settle(&mut self, now: Nanos, shared: &mut Shared, handle: Handle) {
        let flow = self.flows.get_mut(&handle).expect("the caller found it");
        let granted = (self.outstanding).cost(&shared.config, |credit| credit.handle == handle);
        self.window.granted = self.window.granted + granted - flow.granted;
        flow.granted = granted;
        let quantum = shared.config.quantum();
        let has_room = granted + quantum / 2 < u64::from(flow.demand.quanta) * quantum;
        let downlink = &mut shared.coflows.downlink;
        if flow.wants_more() && has_room {
            downlink.push(
                now,
                &mut flow.place,
                flow.claimed.prefix(),
                flow.meta.length,
            );
        } else {
            downlink.remove(&mut flow.place);
        }
    }

    pub fn handle_return(&mut self, now: Nanos, shared: &mut Shared, from: HostId, back: Return) {
        let flow = self.flows.get_mut(&back.receiver);
        if let Some(flow) = flow.filter(|flow| flow.is_from(from)) {
            if flow.sender == Some((from, back.sender)) {
                flow.demand.update(back.demand);
                if let Some((sender, demand)) = flow.displaced.take_if(|_| flow.demand.quanta == 0)
                {
                    (flow.sender, flow.demand, flow.named) = (Some(sender), demand, false);
                }
            }
            shared.counters.grants_returned += 1;
            let end = back.offset.saturating_add(back.length.into());
            let voided = self.outstanding.void(back.receiver, back.offset..end);
            self.window
                .refund(voided.into_iter().map(|range| flow.unclaim(range)).sum());
            self.settle(now, shared, back.receiver);
        }
    }

    pub fn handle_data(
        &mut self,
        now: Nanos,
        shared: &mut Shared,
        from: HostId,
        header: DataHeader,
        length: u32,
    ) -> Option<Fresh> {
        // Stale data would have to match a tail, and then fall on the few bytes that are awaited.
        let fits = |handle| {
            let flow = self.flows.get(&handle).filter(|flow| flow.is_from(from))?;
            let offset = header.offset_in(handle);
            let end = offset + u64::from(length);
            (end <= flow.furthest).then_some((handle, offset..end))
        };
        let (handle, arrived) = self.handles.ending_in(header.tail).find_map(fits)?;
        let (offset, news) = (arrived.start, header.news);
        let flow = self.flows.get_mut(&handle).expect("it was just found");
        let new = flow.received.first_gap(arrived).unwrap_or_default();
        let new_bytes = new.end - new.start;
        flow.received.insert(new.clone());
        flow.claimed.insert(new.clone());
        flow.bytes_left -= new_bytes;
        flow.named = true;

        let sighting = self.outstanding.arrived(now, handle, new.clone());
        if let Some(sighting) = sighting {
            if let Some(news) = news.filter(|_| new.start == offset) {
                let waited = Nanos::from(news.waited) * News::TICK;
                let took = now.saturating_sub(sighting.issued_at + waited);
                self.window.round_trip.sample(now, took);
                self.timeout.sample(took.max(sighting.quiet));
            }
        } else if let Some(cause) = flow.given_up.take() {
            // The bytes were only late.
            self.window.limits.undo_cut(from);
            match cause {
                Cause::Overtaken => self.outstanding.allow_more_reordering(),
                Cause::Silence => {
                    self.timeout.back_off();
                    shared.silence.get(from).map(|silent| silent.lapsed.take());
                }
            }
        }
        self.window.unsynced.add(now, new_bytes);
        if from != shared.host {
            self.window.arrived(now, from, new_bytes);
        }
        shared.counters.bytes_received += new_bytes;
        shared.counters.bytes_duplicate += u64::from(length) - new_bytes;

        let coflows = &mut shared.coflows;
        if let Some(news) = news {
            flow.demand.update(news.demand);
            coflows.hear(now, &mut flow.place, from, Side::Sends, news.report);
        }
        self.last_served = flow.place.slot;
        coflows.advance(&mut flow.place, Side::Receives, from, new_bytes);
        coflows.downlink.served(now, flow.place.slot, new_bytes);
        let piece = Piece {
            key: flow.key,
            meta: flow.meta,
            offset: new.start,
            length: new_bytes as u32,
            handle,
        };
        self.settle(now, shared, handle);
        (new_bytes > 0).then(|| Fresh {
            skip: (new.start - offset) as u32,
            piece,
        })
    }

    pub fn handle_saved(&mut self, now: Nanos, shared: &mut Shared, piece: Piece) {
        self.window.unsynced.synced(now, piece.length.into());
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
                    report: coflow
                        .progress
                        .report(Side::Receives)
                        .unless_told(&mut flow.told),
                },
            );
        }
        shared.events.push_back(Event::Saved { key, length });
        self.remove(shared, piece.handle);
    }

    /// Lets overdue credit lapse, so that a dead or paused sender holds none of the window.
    pub fn handle_timeout(&mut self, now: Nanos, shared: &mut Shared) {
        let timeout = self.timeout.get();
        while let Some((credit, cause)) = self.outstanding.poll_overdue(now, timeout) {
            // What was overtaken is not dropped with its flow.
            let Some(flow) = self.flows.get_mut(&credit.handle) else {
                continue;
            };
            flow.given_up = Some(cause);
            let bytes = flow.unclaim(credit.range);
            shared.counters.bytes_lost += bytes;
            match cause {
                Cause::Overtaken if bytes == 0 => {}
                Cause::Overtaken => self.window.lost(now, credit.sender, credit.issue),
                Cause::Silence => {
                    flow.lapsed = true;
                    shared.counters.grants_lapsed += 1;
                    shared.silence.suspect(now, credit.sender).lapsed = Some(credit.issue);
                }
            }
            self.settle(now, shared, credit.handle);
        }
    }

    pub fn wake(&mut self, now: Nanos, shared: &mut Shared, handle: Handle) {
        if let Some(flow) = self.flows.get_mut(&handle) {
            flow.asleep = false;
            self.settle(now, shared, handle);
        }
    }

    pub fn deadline(&self) -> Option<Nanos> {
        let overdue = self.outstanding.deadline(self.timeout.get());
        overdue.into_iter().chain(self.next_grant).min()
    }
}

impl Flow {
    /// The coflow's progress, unless this flow's sender has been told the same.
    fn fresh_report(&mut self, shared: &Shared) -> Option<Report> {
        let report = shared.coflows.report(self.place.slot, Side::Receives);
        report.unless_told(&mut self.told)
    }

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

    /// Whether it is on offer, with bytes that no credit covers.
    fn wants_more(&self) -> bool {
        let lacks = self.claimed.prefix() < self.meta.length;
        lacks && self.demand.quanta > 0 && !self.asleep && !self.held
    }
}
