//! Keeps the order on links that are slower than a host's own.

mod capacity;
pub(super) mod delay;
mod narrow;
mod rack;
mod shares;
pub(super) mod swift;

pub(super) use self::capacity::Capacity;
pub(super) use self::narrow::Narrow;
pub(super) use self::rack::Rack;
pub(super) use self::shares::{Claim, Want};
use super::common::Common;
use super::config::Config;
use super::progress::Side;
use super::queue::Slot;
use super::wire::{Frame, Handle};
use crate::{HostId, Nanos, SECOND};

/// Flow bytes a nanosecond.
pub(super) type Rate = f32;

fn rate_of(config: &Config) -> Rate {
    config.link_bytes_per_s as f32 / SECOND as f32
}

/// The search for a flow passes at most this many that cannot go, and this many of one coflow.
const MOST_PASSED: usize = 128;
const MOST_PASSED_IN_COFLOW: usize = 16;

impl Common {
    fn claim(&self, side: Side, slot: Slot) -> Claim {
        let coflow = &self.coflows.all[slot];
        Claim {
            slot,
            key: coflow.rank.key(),
            name: coflow.progress.profile().ticket.salt as u16,
            bytes_left: self.coflows.queue(side).bytes_left(slot),
        }
    }

    fn is_gated(&self, now: Nanos, side: Side, peer: HostId) -> bool {
        self.rack.is_engaged(now, side) && peer != self.host && self.rack.is_crossed_to(peer)
    }

    /// Whether a coflow may move bytes with `peer`, if it may be so many in debt.
    pub fn may_pass(
        &mut self,
        now: Nanos,
        side: Side,
        slot: Slot,
        peer: HostId,
        debt: u64,
    ) -> bool {
        let narrow = &mut self.narrow[side as usize];
        if peer != self.host
            && narrow.is_crossed_to(peer)
            && narrow.opens_at(now, debt as f32) > now
        {
            return false;
        }
        !self.is_gated(now, side, peer) || {
            let claim = self.claim(side, slot);
            self.rack.covers_at(now, side, claim, -(debt as f32)) == Some(now)
        }
    }

    /// Counts bytes that a coflow will move with `peer`, or with a negative number will not after all.
    pub fn pass(&mut self, now: Nanos, side: Side, slot: Slot, peer: HostId, bytes: i64) {
        if side == Side::Receives && self.rack.is_crossed_to(peer) {
            self.rack.by_delay.charge(now, slot, bytes as f32);
        }
        if peer != self.host && self.narrow[side as usize].is_crossed_to(peer) {
            self.narrow[side as usize].charge(now, bytes as f32);
        }
        if self.is_gated(now, side, peer) {
            self.rack.charge(now, side, slot, bytes as f32);
        }
    }

    /// Bytes to or from `peer` were lost or marked. A receiver also tells the sender.
    pub fn lost(&mut self, now: Nanos, side: Side, peer: HostId, bytes: u64) {
        if crate::knob!("RACK", 1) == 1.0 && peer != self.host && self.rack.is_crossed_to(peer) {
            self.rack.lost(now, side, bytes);
            if side == Side::Receives {
                let bytes = u32::try_from(bytes).unwrap_or(u32::MAX);
                self.outbox.push(
                    peer,
                    Frame::Crowded {
                        bytes,
                        delay_micros: 0,
                    },
                );
            }
        }
    }

    /// Bytes from `peer` have come, and perhaps waited long in a queue.
    pub fn arrived(&mut self, now: Nanos, peer: HostId, bytes: u32, delay: Option<Nanos>) {
        let own = &mut self.narrow[Side::Receives as usize];
        let Some(delay) = delay.filter(|_| crate::knob!("NARROW", 1) > 0.0) else {
            return own.prompt();
        };
        own.late(now, peer, bytes, delay);
        if !own.is_to_blame() {
            let delay_micros = u32::try_from(delay / 1000).unwrap_or(u32::MAX);
            self.outbox.push(
                peer,
                Frame::Crowded {
                    bytes,
                    delay_micros,
                },
            );
        }
    }

    /// A flow has left its link's queue.
    pub fn left(&mut self, side: Side, slot: Slot) {
        if self.coflows.queue(side).bytes_left(slot) == 0 {
            self.rack.remove(side, slot);
        }
    }

    /// The best waiting flow that no gate holds back, of those that `peer_of` gives a peer for. Also
    /// when a gate will open for a better one.
    pub fn next_flow(
        &mut self,
        now: Nanos,
        side: Side,
        peer_of: impl Fn(&Self, Handle) -> Option<HostId>,
    ) -> (Option<Handle>, Option<Nanos>) {
        if crate::knob!("DELAY", 0) == 0.0
            && !self.rack.is_engaged(now, side)
            && !self.narrow[side as usize].is_engaged()
        {
            let mut waiting = self.coflows.queue(side).in_order().take(MOST_PASSED);
            return (waiting.find(|&flow| peer_of(self, flow).is_some()), None);
        }
        let (queue, mut opens_at, mut passed) = (self.coflows.queue(side), None, 0);
        for slot in queue.coflows_in_order() {
            let mut is_shut = false;
            for flow in queue.waiting(slot).take(MOST_PASSED_IN_COFLOW) {
                passed += 1;
                let Some(peer) = peer_of(self, flow) else {
                    continue;
                };
                let at = self.rack.by_delay.opens_at(slot);
                if side == Side::Receives
                    && at > now
                    && peer != self.host
                    && self.rack.is_crossed_to(peer)
                {
                    opens_at = opens_at.into_iter().chain([at]).min();
                    continue;
                }
                let narrow = &mut self.narrow[side as usize];
                if peer != self.host && narrow.is_crossed_to(peer) {
                    let at = narrow.opens_at(now, 0.0);
                    if at > now {
                        opens_at = opens_at.into_iter().chain([at]).min();
                        continue;
                    }
                }
                if !self.is_gated(now, side, peer) {
                    return (Some(flow), opens_at);
                } else if !std::mem::replace(&mut is_shut, true) {
                    let claim = self.claim(side, slot);
                    match self.rack.covers_at(now, side, claim, 0.0) {
                        Some(at) if at == now => return (Some(flow), opens_at),
                        at => opens_at = opens_at.into_iter().chain(at).min(),
                    }
                }
            }
            if passed >= MOST_PASSED {
                break;
            }
        }
        (None, opens_at)
    }
}
