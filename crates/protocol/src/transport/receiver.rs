//! The downlink's half of the matching: an open-ended `go` for the best want.

use rustc_hash::FxHashMap;

use super::Shared;
use super::progress::{Report, Side};
use super::wire::{Epoch, Frame, is_stale};
use crate::{HostId, MILLISECOND, Nanos, Ticket};

/// A holder that sends nothing is asked this often, and loses the link after so many silences.
const ASK_AFTER: Nanos = 10 * MILLISECOND;
const MOST_ASKS: u8 = 6;

#[derive(Default)]
struct Peer {
    epoch: Epoch,
    ticket: Option<Ticket>,
    report: Report,
    using: bool,
    go: bool,
    /// What it was last told, unless it is owed an answer.
    told: Option<(bool, Option<Report>)>,
    /// When it was last told, or heard from while it held the link.
    active_at: Nanos,
    asks: u8,
}

#[derive(Default)]
pub(super) struct Receiver {
    peers: FxHashMap<HostId, Peer>,
    best: Option<HostId>,
    pub stirred: bool,
}

impl Receiver {
    pub fn handle_want(
        &mut self,
        now: Nanos,
        shared: &mut Shared,
        from: HostId,
        epoch: Epoch,
        want: Option<(Ticket, Report, bool)>,
    ) {
        let peer = self.peers.entry(from).or_insert(Peer {
            epoch,
            ..Peer::default()
        });
        if is_stale(epoch, peer.epoch) {
            return;
        }
        self.stirred = true;
        let Some((ticket, report, using)) = want else {
            return *peer = Peer {
                epoch,
                ..Peer::default()
            };
        };
        shared.coflows.hear(ticket, from, Side::Sends, report);
        // Taking up a `go` needs no answer.
        if !(using && peer.go && !peer.using && peer.ticket == Some(ticket)) {
            peer.told = None;
        }
        (peer.epoch, peer.ticket, peer.report, peer.using) = (epoch, Some(ticket), report, using);
        (peer.active_at, peer.asks) = (now, 0);
    }

    pub fn handle_data(&mut self, now: Nanos, from: HostId, ticket: Ticket, report: Report) {
        let Some(peer) = self.peers.get_mut(&from) else {
            return;
        };
        if peer.ticket == Some(ticket) && report.left() < peer.report.left() {
            (peer.report, self.stirred) = (report, true);
        }
        if peer.go {
            (peer.active_at, peer.asks) = (now, 0);
        } else if peer.ticket.is_some() && now > peer.active_at + ASK_AFTER {
            // It has missed its stop.
            (peer.told, self.stirred) = (None, true);
        }
    }

    /// The coflow that has the link.
    pub fn serving(&self) -> Option<Ticket> {
        self.peers[&self.best?].ticket
    }

    pub fn settle(&mut self, now: Nanos, shared: &mut Shared) {
        if !std::mem::take(&mut self.stirred) {
            return;
        }
        let keyed = self.peers.iter().filter_map(|(&host, peer)| {
            let coflow = shared.coflows.all.get(&peer.ticket?)?;
            let bonus = if peer.go { shared.config.stickiness } else { 0 };
            let shuffled = host.wrapping_sub(shared.host);
            Some((coflow.key(peer.report.left(), bonus), shuffled, host))
        });
        self.best = keyed.min().map(|best| best.2);
        let overlap = shared.config.make_before_break
            && self.best.is_some_and(|best| !self.peers[&best].using);
        for (&host, peer) in &mut self.peers {
            let Some(ticket) = peer.ticket else { continue };
            let go = self.best == Some(host) || (overlap && peer.go && peer.using);
            if !go && !peer.go && peer.told.is_some_and(|told| told.1.is_some()) {
                continue;
            }
            peer.go = go;
            peer.using &= go;
            let report = shared.coflows.report(ticket, Side::Receives);
            if peer.told.replace((go, report)) != Some((go, report)) {
                peer.answer(now, shared, host, false);
            }
        }
    }

    pub fn handle_timeout(&mut self, now: Nanos, shared: &mut Shared) {
        if let Some(host) = self
            .best
            .filter(|_| self.deadline().is_some_and(|due| due <= now))
            && let Some(peer) = self.peers.get_mut(&host)
        {
            peer.asks += 1;
            peer.go = peer.asks < MOST_ASKS;
            peer.answer(now, shared, host, true);
            if !peer.go {
                shared.counters.grants_lapsed += 1;
                (peer.ticket, self.best, self.stirred) = (None, None, true);
            }
        }
    }

    pub fn deadline(&self) -> Option<Nanos> {
        let peer = &self.peers[&self.best?];
        peer.ticket.map(|_| peer.active_at + ASK_AFTER)
    }
}

impl Peer {
    fn answer(&mut self, now: Nanos, shared: &mut Shared, to: HostId, ask: bool) {
        self.active_at = now;
        let frame = Frame::Answer {
            want: self.epoch,
            epoch: shared.next_epoch(),
            go: self.go,
            ask,
            report: self.told.and_then(|told| told.1),
        };
        shared.counters.grants += u64::from(self.go);
        shared.outbox.push(to, frame);
    }
}
