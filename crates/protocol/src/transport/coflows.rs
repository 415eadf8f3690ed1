//! The coflows that this host takes part in: their progress, their ranks, and both links' queues.

mod due;
mod rush;

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use slab::Slab;

use self::due::Due;
use self::rush::Rushes;
pub(super) use self::rush::Way;
use super::config::{Config, Policy};
use super::progress::{Progress, Step};
use super::queue::{Place, Queue, Slot};
use super::rank::{self, Rank};
use super::side::Side;
use super::types::{Offered, Profile};
use super::wire::{Handle, Report};
use crate::small_map::SmallMap;
use crate::sparse::Sparse;
use crate::{FlowId, HostId, Nanos, Ticket};

/// About a busy link's round trip: `journal/tenants.md`.
const HEADROOM_QUANTA: f64 = 4.0;

/// A window. A longer coflow has to wait for the room that bulk holds there: `journal/receiving.md`.
const SHORT_QUANTA: u64 = 8;

/// Reports held back by `Config::progress_delay`; more are dropped.
const MOST_DELAYED: usize = 1 << 16;

/// A link counts as slow from this many times its configured time. Its figure then follows changes by the
/// square root of that, since each one ranks every coflow again: `journal/gray-links.md`.
const SLOW: f64 = 3.0;

/// The length and digest of each flow that is whole here.
pub(super) type SavedFlows = SmallMap<FlowId, (u64, Option<crate::Digest>)>;

pub(super) struct Coflow {
    pub progress: Progress,
    pub rank: Rank,
    /// A flow that is in a bundle has the bundle's handle.
    pub outgoing: SmallMap<FlowId, Handle>,
    pub incoming: SmallMap<FlowId, Handle>,
    pub saved: SavedFlows,
    /// Durable bytes, those of unfinished flows included.
    pub saved_bytes: u64,
    /// The whole lengths of the flows that are offered, begun or saved here, and the most that
    /// they may add up to.
    pub offered_bytes: u64,
    pub allowance: u64,
    /// The declared bytes that it brings over the downlink, unless some batch declares none.
    share: Option<u64>,
    /// How `offered_bytes` has changed since the port last looked.
    pub offered: Sparse<Vec<Offered>>,
    /// Flows that were offered past the allowance, and get no credit until it grows.
    pub held: Sparse<Vec<Handle>>,
}

impl Coflow {
    pub fn count_offered(&mut self, flow: FlowId, bytes: i64) {
        self.offered_bytes = self.offered_bytes.saturating_add_signed(bytes);
        self.offered.edit(|all| all.push(Offered { flow, bytes }));
    }
}

/// Removes a finished flow, and frees the table with the last: idle coflows are many.
pub(super) fn unlist(flows: &mut SmallMap<FlowId, Handle>, flow: FlowId) {
    flows.remove(&flow);
    if flows.is_empty() {
        *flows = SmallMap::default();
    }
}

pub(super) struct Coflows {
    host: HostId,
    config: Config,
    /// What ranks take the uplink's and the downlink's configured rates to be, over their real ones.
    slowness: [f64; 2],
    pub all: Slab<Coflow>,
    slots: FxHashMap<Ticket, Slot>,
    pub uplink: Queue,
    pub downlink: Queue,
    rushes: Rushes,
    due: Due,
    delayed: VecDeque<(Nanos, Ticket, HostId, Side, Report)>,
}

impl Coflows {
    pub fn new(host: HostId, config: Config) -> Self {
        Self {
            host,
            slowness: [1.0; 2],
            all: Slab::new(),
            slots: FxHashMap::default(),
            uplink: Queue::new(&config),
            downlink: Queue::new(&config),
            rushes: Rushes::default(),
            due: Due::default(),
            delayed: VecDeque::new(),
            config,
        }
    }

    /// Makes this host's bytes count for more in every rank, while a link is far below its configured
    /// rate. Coflows that began earlier would otherwise pass all later ones.
    pub fn set_slowness(&mut self, measured: [f64; 2]) {
        let before = self.slowness;
        for (counted, measured) in self.slowness.iter_mut().zip(measured) {
            let ratio = (measured / *counted).max(*counted / measured);
            if measured >= SLOW && ratio >= SLOW.sqrt() {
                *counted = measured;
            } else if measured < SLOW.sqrt() {
                *counted = 1.0;
            }
        }
        if self.slowness != before {
            let slowness = self.slowness;
            for slot in Vec::from_iter(self.all.iter().map(|(slot, _)| slot)) {
                self.update(slot, |progress| progress.set_slowed(slowness));
            }
        }
    }

    pub fn slot(&self, ticket: Ticket) -> Option<Slot> {
        self.slots.get(&ticket).copied()
    }

    pub fn get(&self, ticket: Ticket) -> Option<&Coflow> {
        self.slot(ticket).map(|slot| &self.all[slot])
    }

    pub fn open(&mut self, now: Nanos, profile: Profile) {
        let mut progress = Progress::new(&profile, &self.config);
        progress.set_slowed(self.slowness);
        let rank = rank::rank(self.config.policy, &progress);
        let slot = self.all.insert(Coflow {
            progress,
            rank,
            outgoing: SmallMap::default(),
            incoming: SmallMap::default(),
            saved: SmallMap::default(),
            saved_bytes: 0,
            offered_bytes: 0,
            allowance: u64::MAX,
            share: Some(0),
            offered: Sparse::default(),
            held: Sparse::default(),
        });
        self.slots.insert(profile.ticket, slot);
        if rush::is_worthwhile(&self.config, &profile) {
            (self.rushes).begin(now, &self.config, rank.class.priority);
        }
        for queue in [&mut self.uplink, &mut self.downlink] {
            queue.open(now, slot, profile.ticket, rank, profile.size.is_some());
        }
    }

    /// Removes a coflow, all of whose flows have left the queues.
    pub fn close(&mut self, slot: Slot) {
        self.slots
            .remove(&self.all.remove(slot).progress.profile().ticket);
        self.due.remove(slot);
        self.uplink.close(slot);
        self.downlink.close(slot);
        if self.all.is_empty() {
            (self.all, self.slots) = Default::default();
            self.uplink.shrink();
            self.downlink.shrink();
        }
    }

    /// Counts bytes of a flow to or from `peer` as moved. A flow within one host uses no link.
    pub fn advance(&mut self, place: &mut Place, side: Side, peer: HostId, bytes: u64) {
        let host = self.host;
        let Some(uncounted) = place.uncounted.filter(|_| peer != host) else {
            return;
        };
        let ends = bytes >= uncounted;
        place.uncounted = (!ends).then(|| uncounted - bytes);
        let step = Step {
            bytes,
            flows: place.flows.into(),
            pilot: place.pilot,
            begins: (bytes > 0 || ends) && !std::mem::replace(&mut place.begun, true),
            ends,
        };
        self.update(place.slot, |progress| progress.advance(host, side, step));
        let cost = match step.begins && ends && bytes > 0 {
            true => self.config.cost_of(bytes),
            false => bytes,
        };
        for slot in self.queue_mut(side).carried(place.slot, cost) {
            self.update(slot, Progress::fall_overdue);
        }
    }

    /// Ends a coflow's wait for a link, which carried `bytes` of it with `peer` for the first time.
    pub fn served(&mut self, now: Nanos, side: Side, slot: Slot, peer: HostId, bytes: u64) {
        self.queue_mut(side).served(now, slot, bytes);
        let Coflow { progress, rank, .. } = &self.all[slot];
        if peer != self.host && rush::is_worthwhile(&self.config, progress.profile()) {
            let (priority, left) = (rank.class.priority, self.queue(side).bytes_left(slot));
            (self.rushes).carried(now, &self.config, priority, bytes, left);
        }
    }

    /// Counts bytes that a coflow would have moved on `side`, had the rack's link been shared equally.
    pub fn pass_over(&mut self, side: Side, slot: Slot, bytes: u64) {
        for slot in self.queue_mut(side).pass_over(slot, bytes) {
            self.update(slot, Progress::fall_overdue);
        }
    }

    pub fn queue_mut(&mut self, side: Side) -> &mut Queue {
        match side {
            Side::Sends => &mut self.uplink,
            Side::Receives => &mut self.downlink,
        }
    }

    pub fn place(&self, slot: Slot, handle: Handle, flow: FlowId, length: u64) -> Place {
        let progress = &self.all[slot].progress;
        let pilot = progress.is_pilot(flow);
        Place::new(slot, handle, progress.queued_as(flow), length, pilot)
    }

    /// Takes in the report of a peer on `side`.
    pub fn hear(
        &mut self,
        now: Nanos,
        place: &mut Place,
        peer: HostId,
        side: Side,
        report: Option<Report>,
    ) {
        let slot = place.slot;
        let Some(report) = report else {
            return;
        };
        if self.config.progress_delay == 0 {
            self.update(slot, |progress| progress.hear(peer, side, report));
        } else if self.delayed.len() < MOST_DELAYED {
            let ticket = self.all[slot].progress.profile().ticket;
            self.delayed
                .push_back((now + self.config.progress_delay, ticket, peer, side, report));
        }
    }

    /// Takes in the delayed reports that are due.
    pub fn catch_up(&mut self, now: Nanos) {
        while let Some((_, ticket, peer, side, report)) =
            self.delayed.pop_front_if(|entry| entry.0 <= now)
        {
            if let Some(slot) = self.slot(ticket) {
                self.update(slot, |progress| progress.hear(peer, side, report));
            }
        }
    }

    pub fn update(&mut self, slot: Slot, change: impl FnOnce(&mut Progress)) {
        let coflow = &mut self.all[slot];
        let before = coflow.progress.view();
        change(&mut coflow.progress);
        if coflow.progress.view() == before {
            return;
        }
        let rank = rank::rank(self.config.policy, &coflow.progress);
        if std::mem::replace(&mut coflow.rank, rank) != rank {
            self.uplink.rerank(slot, rank);
            self.downlink.rerank(slot, rank);
        }
    }

    /// How many more bytes than usual a coflow may offer, ask for and have unsynced. Beside a lower
    /// priority, it must not wait for that one's bytes to be saved, or for its own demand to grow.
    pub fn headroom(&self, slot: Slot) -> u64 {
        let priority = self.all[slot].rank.class.priority;
        match self.uplink.has_below(priority) || self.downlink.has_below(priority) {
            true => self.config.quanta(HEADROOM_QUANTA),
            false => 0,
        }
    }

    /// Whether its bottleneck, so far as that shows, is no more than a receiver's sockets may hold of others.
    pub fn is_short(&self, slot: Slot) -> bool {
        let progress = &self.all[slot].progress;
        let extent = progress.view().extent(progress.profile());
        self.config.policy == Policy::FifoTiers
            && extent.bytes() < SHORT_QUANTA * self.config.quantum()
    }

    pub fn add_share(&mut self, slot: Slot, bytes: Option<u64>) {
        let share = &mut self.all[slot].share;
        *share = share.zip(bytes).map(|(a, b)| a.saturating_add(b));
    }

    /// Whether all that it has declared and offered for the downlink fits one quantum.
    pub fn is_slight(&self, slot: Slot) -> bool {
        let coflow = &self.all[slot];
        let fits = |share: u64| share.max(coflow.offered_bytes) <= self.config.quantum();
        self.config.policy == Policy::FifoTiers && coflow.share.is_some_and(fits)
    }

    /// How a coflow makes way for one that is rushed, if it does.
    pub fn way(&self, now: Nanos, slot: Slot) -> Option<Way> {
        self.rushes
            .way(now, &self.config, self.all[slot].rank.class.priority)
    }

    /// Has priorities below this one make way, for a coflow on another host.
    pub fn make_way(&mut self, now: Nanos, priority: i8) {
        self.rushes.follow(now, &self.config, priority);
    }

    /// The priority of a rush that has begun here, if lower ones are using the downlink.
    pub fn poll_rush(&mut self) -> Option<i8> {
        (self.rushes.begun.take()).filter(|&priority| self.downlink.has_below(priority))
    }

    pub fn queue(&self, side: Side) -> &Queue {
        match side {
            Side::Sends => &self.uplink,
            Side::Receives => &self.downlink,
        }
    }

    pub fn report(&self, slot: Slot, side: Side) -> Report {
        self.all[slot].progress.report(side)
    }
}
