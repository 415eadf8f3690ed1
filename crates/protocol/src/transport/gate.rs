//! Where a sender or a receiver meets its rack's link: which flow may go, and what it then owes.

use super::common::Common;
use super::paths::Route;
use super::queue::Slot;
use super::rack::{Claim, Rate};
use super::side::Side;
use super::wire::{Frame, Handle};
use crate::{HostId, Nanos};

/// The search for a flow passes at most this many that cannot go. Behind a limit that is for each class,
/// or a tenant of many pieces would hide another. There it passes only so many of one coflow, to find
/// those that stay in the rack.
const MOST_PASSED: usize = 128;
const MOST_PASSED_IN_COFLOW: usize = 16;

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

    /// A flow has left its link's queue.
    pub fn left(&mut self, side: Side, slot: Slot) {
        if self.coflows.queue(side).bytes_left(slot) == 0 {
            self.rack.remove(side, slot);
        }
    }

    /// The best waiting flow that may go, of those that `peer_of` gives a peer for. Also when a better
    /// one may.
    pub fn next_flow(
        &mut self,
        now: Nanos,
        side: Side,
        peer_of: impl Fn(&Self, Handle) -> Option<HostId>,
    ) -> (Option<Handle>, Option<Nanos>) {
        let (queue, mut opens_at) = (self.coflows.queue(side), None);
        if !self.rack.is_engaged(now, side) {
            let mut waiting = queue.in_order().take(MOST_PASSED);
            return (waiting.find(|&flow| peer_of(self, flow).is_some()), None);
        }
        for class in queue.classes_in_order() {
            let mut passed = 0;
            for slot in class {
                let mut is_shut = false;
                for flow in queue.waiting(slot).take(MOST_PASSED_IN_COFLOW) {
                    passed += 1;
                    let Some(peer) = peer_of(self, flow) else {
                        continue;
                    };
                    if !self.crosses(peer) {
                        return (Some(flow), opens_at);
                    } else if !std::mem::replace(&mut is_shut, true) {
                        let claim = self.claim(side, slot);
                        match self.rack.wake(now, side).opens_at(now, claim, 0.0) {
                            Some(at) if at == now => return (Some(flow), opens_at),
                            at => opens_at = opens_at.into_iter().chain(at).min(),
                        }
                    }
                }
                if passed >= MOST_PASSED {
                    break;
                }
            }
        }
        (None, opens_at)
    }
}
