//! The sending side: offers flows in rank order while the uplink has room, spends credit in rank
//! order, and hands back what it cannot spend soon.
//!
//! A flow is *parked* in the uplink's queue, or *offered*, or asleep. Whichever end has it waiting
//! watches it for starvation. The receiver grants lost bytes again, so nothing here waits for an
//! acknowledgement of data.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use rustc_hash::FxHashMap;

use super::config::{PATIENCE, k};
use super::progress::{Report, Side};
use super::queue::{Key, Place, Slot};
use super::timing::{Pacer, Timeout};
use super::wire::{DataHeader, Demand, Frame, Grant, Handle, Offer};
use super::{Config, Event, Outgoing, Shared};
use crate::io::{Burst, ENVELOPE_BYTES};
use crate::{HostId, Nanos, SECOND};

/// Offers that may await an answer at once.
const MOST_UNANSWERED: usize = 64;

/// The most grants that one flow asks to have outstanding.
const MOST_GRANTS: u8 = 32;

/// An offer that has stood this long with no credit is made again, in case the receiver forgot it.
const REFRESH: Nanos = 10 * SECOND;

struct Flow {
    spec: Outgoing,
    place: Place,
    /// The end of the furthest bytes sent, or skipped because the receiver had them.
    sent: u64,
    /// No grants while it is parked or asleep.
    demand: Demand,
    /// When it was last offered or granted.
    active_at: Nanos,
    /// It was offered because its coflow starves, so its next credit is spent first.
    turn: bool,
    /// `Later` answers in a row.
    refusals: u8,
}

/// A grant that has yet to be spent.
#[derive(Clone, Copy)]
struct Credit {
    key: Key,
    slot: Slot,
    grant: Grant,
    /// Bytes of other flows sent since it came.
    passed: u64,
}

pub(super) struct Sender {
    flows: FxHashMap<Handle, Flow>,
    /// Best first. Turns come before all.
    held: Vec<Credit>,
    /// Credit from this host itself, which needs no link.
    local: VecDeque<Credit>,
    unanswered: Vec<(Key, Handle, Nanos)>,
    retries: BinaryHeap<Reverse<(Nanos, Handle)>>,
    next_refresh: Option<Nanos>,
    timeout: Timeout,
    pacer: Pacer,
    /// Something has changed that may call for another offer.
    stirred: bool,
    pub backlogged: bool,
    pub last_served: Slot,
}

impl Sender {
    pub fn new(config: &Config) -> Self {
        Self {
            flows: FxHashMap::default(),
            held: Vec::new(),
            local: VecDeque::new(),
            unanswered: Vec::new(),
            retries: BinaryHeap::new(),
            next_refresh: None,
            timeout: Timeout::new(config),
            pacer: Pacer::new(config),
            stirred: false,
            backlogged: false,
            last_served: 0,
        }
    }

    pub fn has(&self, handle: Handle) -> bool {
        self.flows.contains_key(&handle)
    }

    pub fn add(&mut self, now: Nanos, shared: &mut Shared, slot: Slot, spec: Outgoing) {
        let handle = shared.new_handle();
        let coflow = &mut shared.coflows.all[slot];
        if let Some(left) = spec.receiver_load {
            coflow.progress.hear_left(spec.to, Side::Receives, left);
        }
        // A new handle tells the receiver to start afresh, and makes old answers harmless.
        let old = coflow.outgoing.remove(&spec.key.flow);
        let sent = old
            .and_then(|old| self.remove(shared, old))
            .map_or(0, |old| old.sent.min(spec.meta.length));
        shared.coflows.all[slot]
            .outgoing
            .insert(spec.key.flow, handle);
        let place = shared.coflows.place(slot, handle, spec.key.flow);
        shared.coflows.uplink.join(&place, spec.meta.length - sent);
        let demand = Demand::default();
        self.flows.insert(
            handle,
            Flow {
                spec,
                place,
                sent,
                demand,
                active_at: now,
                turn: false,
                refusals: 0,
            },
        );
        self.next_refresh.get_or_insert(now + REFRESH);
        self.park(now, shared, handle);
    }

    fn remove(&mut self, shared: &mut Shared, handle: Handle) -> Option<Flow> {
        let mut flow = self.flows.remove(&handle)?;
        self.stirred = true;
        shared
            .coflows
            .uplink
            .leave(&mut flow.place, flow.spec.meta.length - flow.sent);
        self.held.retain(|credit| credit.grant.sender != handle);
        self.unanswered.retain(|offer| offer.1 != handle);
        if self.flows.is_empty() {
            (self.flows, self.retries, self.next_refresh) = Default::default();
        }
        Some(flow)
    }

    pub fn cancel(&mut self, shared: &mut Shared, slot: Slot, flow: crate::FlowId) {
        if let Some(handle) = shared.coflows.all[slot].outgoing.remove(&flow) {
            self.remove(shared, handle);
        }
    }

    pub fn close(&mut self, shared: &mut Shared, slot: Slot) {
        for handle in std::mem::take(&mut shared.coflows.all[slot].outgoing).into_values() {
            self.remove(shared, handle);
        }
    }

    /// Lets a flow wait to be offered.
    pub fn park(&mut self, now: Nanos, shared: &mut Shared, handle: Handle) {
        if let Some(flow) = self.flows.get_mut(&handle) {
            flow.demand.grants = 0;
            self.stirred = true;
            shared
                .coflows
                .uplink
                .push(now, &mut flow.place, flow.sent, flow.spec.meta.length);
        }
    }

    fn offer(&mut self, now: Nanos, shared: &mut Shared, key: Key, handle: Handle, turn: bool) {
        let flow = self.flows.get_mut(&handle).expect("a waiting flow exists");
        shared.coflows.uplink.remove(&mut flow.place);
        if let Some(silent) = shared.silence.get(flow.spec.to) {
            return silent.outgoing.push(handle);
        }
        let grants = if flow.spec.to == shared.host {
            MOST_GRANTS
        } else {
            k!("START", 1.0) as u8
        };
        flow.demand = Demand {
            epoch: flow.demand.epoch.wrapping_add(1),
            grants,
        };
        flow.active_at = now;
        flow.turn |= turn;
        let Outgoing {
            key: flow_key,
            meta,
            to,
            ..
        } = flow.spec;
        let report = shared.coflows.report(flow.place.slot, Side::Sends);
        let offer = Offer {
            key: flow_key,
            meta,
            sender: handle,
            demand: flow.demand,
            report,
        };
        shared.outbox.push(to, Frame::Offer(offer));
        shared.counters.offers += 1;
        self.unanswered
            .push((key, handle, now + self.timeout.get()));
    }

    /// Where a flow's next credit goes among the credit in hand.
    fn key_for(&self, shared: &Shared, handle: Handle, offset: u64, turn: bool) -> Key {
        let flow = &self.flows[&handle];
        // A flow's grants are spent in the order they came, or the receiver would see a loss.
        let (mut pending, mut after) = ((0, 0), Key::default());
        for held in self.held.iter().filter(|held| held.slot == flow.place.slot) {
            pending.1 += u64::from(held.grant.length);
            if held.grant.sender == handle {
                pending.0 += u64::from(held.grant.length);
                after = held.key;
            }
        }
        if turn {
            return after;
        }
        shared
            .coflows
            .uplink
            .key(&flow.place, offset, flow.spec.meta.length, pending)
            .max(after)
    }

    /// Credit in hand that goes before `key`.
    fn ahead_of(&self, config: &Config, key: Key) -> u64 {
        let ahead = self.held.iter().take_while(|credit| credit.key <= key);
        ahead
            .map(|credit| config.cost_of(credit.grant.length))
            .sum()
    }

    /// Offers the best parked flows, until there is enough work in sight that outranks the rest.
    pub fn make_offers(&mut self, now: Nanos, shared: &mut Shared) {
        while let Some(handle) = shared.coflows.uplink.poll_turn(now, self.timeout.get()) {
            self.offer(now, shared, (u64::MAX, 0, 0), handle, true);
        }
        if !std::mem::take(&mut self.stirred) {
            return;
        }
        while self.unanswered.len() < MOST_UNANSWERED
            && let Some(handle) = shared.coflows.uplink.peek()
        {
            let key = self.key_for(shared, handle, self.flows[&handle].sent, false);
            // Most offers meet a busy receiver, so each counts as a fraction of a grant.
            let quantum = shared.config.quantum();
            let hoped = self
                .unanswered
                .iter()
                .filter(|offer| offer.0 <= key)
                .count() as u64;
            if self.ahead_of(&shared.config, key)
                + (hoped as f64 * k!("HOPE", 0.5) * quantum as f64) as u64
                >= (k!("LOW", 3.0) * quantum as f64) as u64
            {
                break;
            }
            self.offer(now, shared, key, handle, false);
        }
    }

    /// Finds the flow that a frame is about, and notes that its offer was answered.
    fn answered(
        &mut self,
        now: Nanos,
        from: HostId,
        handle: Handle,
        epoch: u8,
    ) -> Option<&mut Flow> {
        let flow = self
            .flows
            .get_mut(&handle)
            .filter(|flow| flow.spec.to == from)?;
        if flow.demand.epoch == epoch
            && let Some(at) = self.unanswered.iter().position(|offer| offer.1 == handle)
        {
            self.unanswered.remove(at);
            self.stirred = true;
            self.timeout.sample(now - flow.active_at);
        }
        Some(flow)
    }

    pub fn handle_queued(
        &mut self,
        now: Nanos,
        shared: &mut Shared,
        from: HostId,
        handle: Handle,
        epoch: u8,
        report: Report,
    ) {
        if let Some(flow) = self.answered(now, from, handle, epoch) {
            flow.refusals = 0;
            if flow.turn {
                // The receiver now watches the coflow for starvation.
                shared.coflows.uplink.served(now, flow.place.slot, 0);
            }
            shared
                .coflows
                .hear(now, &mut flow.place, from, Side::Receives, report);
        }
    }

    pub fn handle_later(&mut self, now: Nanos, from: HostId, handle: Handle, epoch: u8) {
        let timeout = self.timeout.get();
        let Some(flow) = self.answered(now, from, handle, epoch) else {
            return;
        };
        if flow.demand.epoch == epoch && flow.demand.grants > 0 {
            let due = now + (timeout << flow.refusals.min(8)).min(2 * PATIENCE);
            flow.refusals = flow.refusals.saturating_add(1);
            self.retries.push(Reverse((due, handle)));
        }
    }

    pub fn handle_saved(
        &mut self,
        now: Nanos,
        shared: &mut Shared,
        from: HostId,
        handle: Handle,
        report: Report,
    ) {
        if self
            .flows
            .get(&handle)
            .is_some_and(|flow| flow.spec.to == from)
            && let Some(Flow {
                spec,
                mut place,
                sent,
                ..
            }) = self.remove(shared, handle)
        {
            shared.coflows.all[place.slot]
                .outgoing
                .remove(&spec.key.flow);
            shared
                .coflows
                .advance(&place, Side::Sends, from, spec.meta.length - sent);
            shared
                .coflows
                .hear(now, &mut place, from, Side::Receives, report);
            shared.events.push_back(Event::Delivered { key: spec.key });
        }
    }

    pub fn handle_grant(
        &mut self,
        now: Nanos,
        shared: &mut Shared,
        from: HostId,
        mut grant: Grant,
    ) {
        let end = grant.offset.saturating_add(grant.length.into());
        let flow = self.answered(now, from, grant.sender, grant.epoch);
        let Some(flow) = flow.filter(|flow| end <= flow.spec.meta.length) else {
            let demand = Demand {
                epoch: grant.epoch,
                grants: 0,
            };
            return shared.outbox.push(from, grant.handed_back(demand));
        };
        let slot = flow.place.slot;
        (flow.active_at, flow.refusals) = (now, 0);
        let starved = std::mem::take(&mut flow.turn);
        shared
            .coflows
            .hear(now, &mut flow.place, from, Side::Receives, grant.report);
        if from == shared.host {
            return self.local.push_back(Credit {
                key: Key::default(),
                slot,
                grant,
                passed: 0,
            });
        }
        if starved && !grant.turn {
            // Only a turn's worth of an ordinary grant goes out of order.
            let turn = grant.split_off(shared.config.turn_bytes());
            self.hold(shared, slot, Grant { turn: true, ..turn });
        }
        if grant.length > 0 {
            self.hold(shared, slot, grant);
        }
        self.hand_back(now, shared);
    }

    fn hold(&mut self, shared: &Shared, slot: Slot, grant: Grant) {
        let key = self.key_for(shared, grant.sender, grant.offset, grant.turn);
        let at = self.held.partition_point(|held| held.key <= key);
        self.held.insert(
            at,
            Credit {
                key,
                slot,
                grant,
                passed: 0,
            },
        );
    }

    /// Returns the credit that other flows would keep waiting too long, so that its receiver can
    /// give it to a sender that is free.
    fn hand_back(&mut self, now: Nanos, shared: &mut Shared) {
        let most = (k!("HOLD", 10.0) * shared.config.quantum() as f64) as u64;
        let (mut at, mut ahead) = (0, 0);
        while let Some(&Credit { grant, passed, .. }) = self.held.get(at) {
            let cost = |credit: &Credit| shared.config.cost_of(credit.grant.length);
            let own = || {
                self.held[..at]
                    .iter()
                    .filter(|held| held.grant.sender == grant.sender)
            };
            if grant.turn
                || passed + ahead <= most
                || passed + ahead - own().map(cost).sum::<u64>() <= most
            {
                ahead += cost(&self.held[at]);
                at += 1;
                continue;
            }
            let kept = own().count() as u8;
            self.held.remove(at);
            let flow = self
                .flows
                .get_mut(&grant.sender)
                .expect("a flow with credit exists");
            flow.demand.grants = flow.demand.grants.min(kept);
            shared
                .outbox
                .push(flow.spec.to, grant.handed_back(flow.demand));
            if kept == 0 {
                self.withdraw(now, shared, grant.sender);
            }
        }
    }

    fn withdraw(&mut self, now: Nanos, shared: &mut Shared, handle: Handle) {
        self.unanswered.retain(|offer| offer.1 != handle);
        self.park(now, shared, handle);
    }

    /// Spends the best credit, if the uplink can take it.
    pub fn poll_burst(&mut self, now: Nanos, shared: &mut Shared) -> Option<Burst> {
        if self.backlogged {
            return None;
        }
        while let Some(credit) = self.local.pop_front() {
            if self.has(credit.grant.sender) {
                return Some(self.spend(now, shared, credit));
            }
        }
        if self.held.is_empty() || !self.pacer.is_open(now) {
            return None;
        }
        // A receiver with a faster link grants more at a time than this one should commit to.
        let grant = self.held[0].grant.split_off(shared.config.quantum_bytes);
        let credit = Credit {
            grant,
            ..self.held[0]
        };
        if self.held[0].grant.length == 0 {
            self.held.remove(0);
        }
        let cost = shared.config.cost_of(credit.grant.length);
        for held in &mut self.held {
            held.passed += if held.grant.sender == credit.grant.sender {
                0
            } else {
                cost
            };
        }
        let burst = self.spend(now, shared, credit);
        let datagrams = burst.length.div_ceil(shared.config.payload_bytes()) as usize;
        self.charge(
            now,
            &shared.config,
            datagrams,
            burst.length as usize + datagrams * DataHeader::BYTES,
        );
        (self.last_served, self.stirred) = (credit.slot, true);
        self.hand_back(now, shared);
        Some(burst)
    }

    fn spend(
        &mut self,
        now: Nanos,
        shared: &mut Shared,
        Credit { grant, slot, .. }: Credit,
    ) -> Burst {
        let mut flow = self
            .flows
            .get_mut(&grant.sender)
            .expect("a flow with credit exists");
        let new_bytes = (grant.offset + u64::from(grant.length)).saturating_sub(flow.sent);
        flow.sent += new_bytes;
        let Outgoing {
            to, source, meta, ..
        } = flow.spec;
        shared.coflows.uplink.served(now, slot, new_bytes);
        shared
            .coflows
            .advance(&flow.place, Side::Sends, to, new_bytes);
        shared.counters.bytes_sent += u64::from(grant.length);
        if to != shared.host {
            shared
                .coflows
                .uplink
                .charge(&mut flow.place, grant.length.into());
            // Ask for more at a time while the link could take more of this flow, and for less
            // while its credit would only wait.
            let quantum = shared.config.quantum() as f64;
            let key = shared
                .coflows
                .uplink
                .key(&flow.place, flow.sent, meta.length, (0, 0));
            let (grants, finished) = (flow.demand.grants, flow.sent == meta.length);
            let ahead = self
                .held
                .iter()
                .filter(|held| held.key <= key || held.grant.sender == grant.sender);
            let ahead: u64 = ahead
                .map(|held| shared.config.cost_of(held.grant.length))
                .sum();
            if ahead < (k!("PROMPT", 2.0) * quantum) as u64 && grants > 0 {
                flow.demand.grants = (grants + 1).min(MOST_GRANTS);
            } else if ahead >= (k!("PARK", 4.0) * quantum) as u64 {
                flow.demand.grants = grants
                    .saturating_sub(1)
                    .max((finished || k!("KEEP", 0.0) > 0.0).into())
                    .min(grants);
            }
            if flow.demand.grants == 0 {
                self.withdraw(now, shared, grant.sender);
                flow = self
                    .flows
                    .get_mut(&grant.sender)
                    .expect("it was there above");
            }
        }
        let report = shared.coflows.report(slot, Side::Sends);
        let header = DataHeader {
            handle: grant.receiver,
            offset: grant.offset,
            demand: flow.demand,
            report,
        };
        Burst {
            to,
            header,
            source,
            length: grant.length,
        }
    }

    /// Charges the uplink for `bytes` of unsealed datagrams.
    pub fn charge(&mut self, now: Nanos, config: &Config, datagrams: usize, bytes: usize) {
        let overhead = datagrams * (ENVELOPE_BYTES + config.framing_bytes as usize);
        self.pacer
            .charge(now, config.time_of((bytes + overhead) as u64));
    }

    pub fn handle_timeout(&mut self, now: Nanos, shared: &mut Shared) {
        for (_, handle, _) in self.unanswered.extract_if(.., |offer| offer.2 <= now) {
            let flow = self.flows.get_mut(&handle).expect("an offered flow exists");
            flow.demand.grants = 0;
            self.stirred = true;
            shared
                .silence
                .suspect(now, flow.spec.to)
                .outgoing
                .push(handle);
        }
        while let Some(&Reverse((due, handle))) = self.retries.peek()
            && due <= now
        {
            self.retries.pop();
            if self
                .flows
                .get(&handle)
                .is_some_and(|flow| flow.refusals > 0)
            {
                self.withdraw(now, shared, handle);
            }
        }
        if self.next_refresh.is_some_and(|due| due <= now) {
            self.next_refresh = Some(now + REFRESH);
            let stale = |flow: &&Flow| flow.demand.grants > 0 && flow.active_at + REFRESH <= now;
            let handles: Vec<Handle> = self
                .flows
                .values()
                .filter(stale)
                .map(|flow| flow.place.handle)
                .collect();
            handles
                .into_iter()
                .for_each(|handle| self.withdraw(now, shared, handle));
        }
    }

    /// Parks a flow that was asleep, unless it has been offered since.
    pub fn wake(&mut self, now: Nanos, shared: &mut Shared, handle: Handle) {
        if self
            .flows
            .get(&handle)
            .is_some_and(|flow| flow.demand.grants == 0)
        {
            self.park(now, shared, handle);
        }
    }

    pub fn timeout(&self) -> Nanos {
        self.timeout.get()
    }

    pub fn deadlines(&self) -> [Option<Nanos>; 4] {
        [
            (!self.held.is_empty() && !self.backlogged).then(|| self.pacer.deadline()),
            self.unanswered.iter().map(|offer| offer.2).min(),
            self.retries.peek().map(|retry| retry.0.0),
            self.next_refresh,
        ]
    }
}
