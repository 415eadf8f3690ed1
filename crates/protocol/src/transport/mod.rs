//! Decides who may send to whom. The driver's lanes move the bytes, over reliable streams.
//!
//! Senders want receivers in rank order, and each receiver says `go` to its best want. That is a
//! running stable matching between uplinks and downlinks, with no one in charge.
//! Nothing here is stored: after a crash, the control plane opens the coflows again.

mod coflows;
mod config;
mod intake;
mod progress;
mod ranges;
mod rank;
mod receiver;
mod sender;
mod types;
mod wire;

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};

pub use config::{Config, PATIENCE, Policy, UnknownPolicy};
pub use intake::Intake;
pub use progress::Level;
pub use types::*;
pub use wire::{Chunk, DataHeader};

use self::coflows::Coflows;
use self::intake::News;
use self::progress::Side;
use self::receiver::Receiver;
use self::sender::Sender;
use self::wire::{Epoch, Frame, Outbox};
use crate::io::{ENVELOPE_BYTES, Piece, StoredFlow, Transmit};
use crate::{FlowKey, FlowMeta, HostId, Nanos, Ticket};

/// What the sending and receiving sides both use.
struct Shared {
    host: HostId,
    config: Config,
    coflows: Coflows,
    outbox: Outbox,
    events: VecDeque<Event>,
    counters: Counters,
    epoch: Epoch,
}

impl Shared {
    fn next_epoch(&mut self) -> Epoch {
        self.epoch = self.epoch.wrapping_add(1);
        self.epoch
    }
}

/// One host's sending and receiving. After any call that changes it, drain
/// [`Transport::poll_transmit`], [`Transport::poll_event`] and [`Transport::poll_plan`].
pub struct Transport {
    shared: Shared,
    sender: Sender,
    receiver: Receiver,
    intake: Arc<Mutex<Intake>>,
}

impl Transport {
    pub fn new(host: HostId, config: Config, seed: u64) -> Self {
        Self {
            sender: Sender::default(),
            receiver: Receiver::default(),
            intake: Arc::default(),
            shared: Shared {
                host,
                coflows: Coflows::new(host, config.clone()),
                outbox: Outbox::new(config.datagram_bytes as usize - ENVELOPE_BYTES),
                events: VecDeque::new(),
                counters: Counters::default(),
                epoch: seed as Epoch,
                config,
            },
        }
    }

    /// For the receiving lanes. They queue a piece for the log before they unlock it.
    pub fn intake(&self) -> Arc<Mutex<Intake>> {
        self.intake.clone()
    }

    fn lock(&self) -> MutexGuard<'_, Intake> {
        self.intake.lock().unwrap()
    }

    /// Starts taking part in a coflow. A repeat changes nothing.
    pub fn open(&mut self, now: Nanos, profile: Profile, load: Load) {
        if !self.shared.coflows.all.contains_key(&profile.ticket) {
            self.shared.coflows.open(now, profile, load);
            self.lock().coflows.entry(profile.ticket).or_default();
        }
    }

    /// Tells of a flow found on disk, whole or in part.
    pub fn restore(&mut self, StoredFlow { key, meta, durable }: StoredFlow) {
        let intake = &mut *self.intake.lock().unwrap();
        if let Some(coflow) = self.shared.coflows.all.get_mut(&key.ticket)
            && let Some(flows) = intake.coflows.get_mut(&key.ticket)
            && !flows.contains_key(&key.flow)
        {
            intake.last_handle += 1;
            let mut flow = intake::Flow::new(meta, intake.last_handle, durable);
            flow.begun = true;
            flows.insert(key.flow, flow);
            coflow.saved_bytes += durable;
            if durable >= meta.length {
                coflow.saved.insert(key.flow, meta);
            }
        }
    }

    /// Sends a flow until it is delivered. A repeat sends it afresh.
    pub fn send(&mut self, _now: Nanos, flow: Outgoing) {
        if self.shared.coflows.all.contains_key(&flow.key.ticket) {
            self.sender.add(&mut self.shared, flow);
        }
    }

    /// Stops sending a flow whose source can no longer be read.
    pub fn cancel(&mut self, key: FlowKey) {
        self.sender.cancel(key);
    }

    /// Forgets whatever was received of a flow.
    pub fn forget(&mut self, key: FlowKey) {
        let flow = self
            .lock()
            .coflows
            .get_mut(&key.ticket)
            .and_then(|flows| flows.remove(&key.flow));
        if let Some((flow, coflow)) = flow.zip(self.shared.coflows.all.get_mut(&key.ticket)) {
            coflow.saved.remove(&key.flow);
            coflow.saved_bytes -= flow.durable.prefix();
        }
    }

    /// Drops all state of a coflow.
    pub fn close(&mut self, ticket: Ticket) {
        if self.shared.coflows.all.remove(&ticket).is_some() {
            self.sender.close(ticket);
            let _flows = self.lock().coflows.remove(&ticket);
            self.shared.coflows.changed = true;
        }
    }

    /// The flow's length and stamp, if it is saved here.
    pub fn saved_meta(&self, key: FlowKey) -> Option<FlowMeta> {
        self.shared
            .coflows
            .all
            .get(&key.ticket)?
            .saved
            .get(&key.flow)
            .copied()
    }

    /// Flows and bytes of a coflow that are durable here, restored ones included.
    pub fn saved(&self, ticket: Ticket) -> (u64, u64) {
        let coflow = self.shared.coflows.all.get(&ticket);
        coflow.map_or((0, 0), |coflow| {
            (coflow.saved.len() as u64, coflow.saved_bytes)
        })
    }

    /// The better-ranked coflow that this host is serving instead, if any.
    pub fn ahead_of(&self, ticket: Ticket) -> Option<Ticket> {
        let rank = |ticket| {
            self.shared
                .coflows
                .all
                .get(&ticket)
                .map_or(u64::MAX, |c| c.rank)
        };
        let serving = [self.sender.serving(), self.receiver.serving()];
        serving
            .into_iter()
            .flatten()
            .find(|&other| rank(other) < rank(ticket))
    }

    /// Not known here: a slow disk holds the streams back by itself.
    pub fn disk_bound(&self) -> bool {
        false
    }

    /// Not built for this transport: the views of both links' queues are empty.
    pub fn uplink(&self, _limit: usize) -> Vec<Queued> {
        Vec::new()
    }

    pub fn downlink(&self, _limit: usize) -> Vec<Queued> {
        Vec::new()
    }

    pub fn counters(&self) -> Counters {
        self.shared.counters
    }

    /// Takes a datagram of kind `CREDIT`.
    pub fn handle_datagram(&mut self, now: Nanos, from: HostId, bytes: &[u8]) {
        wire::frames(bytes).for_each(|frame| self.handle_frame(now, from, frame));
    }

    fn handle_frame(&mut self, now: Nanos, from: HostId, frame: Frame) {
        let Self {
            shared,
            sender,
            receiver,
            intake,
        } = self;
        match frame {
            Frame::Want {
                epoch,
                ticket,
                report,
                using,
            } => receiver.handle_want(now, shared, from, epoch, Some((ticket, report, using))),
            Frame::Unwant { epoch } => receiver.handle_want(now, shared, from, epoch, None),
            Frame::Answer { .. } => sender.handle_answer(now, shared, from, frame),
            Frame::Saved { key, report } => sender.handle_saved(shared, from, key, report),
            Frame::Missing { key, offset } => sender.handle_missing(shared, from, key, offset),
            Frame::Probe { key } => {
                let Some(coflow) = shared.coflows.all.get(&key.ticket) else {
                    return;
                };
                if coflow.saved.contains_key(&key.flow) {
                    let report = coflow.progress.report(Side::Receives);
                    return shared.outbox.push(from, Frame::Saved { key, report });
                }
                let gap = match intake.lock().unwrap().flow(key) {
                    Some(flow) => flow.received.first_gap(0..flow.meta.length),
                    None => Some(0..0),
                };
                if let Some(gap) = gap {
                    shared.outbox.push(
                        from,
                        Frame::Missing {
                            key,
                            offset: gap.start,
                        },
                    );
                }
            }
        }
    }

    /// The lanes have taken the bytes of a plan's run up to `end`.
    pub fn handle_claimed(&mut self, now: Nanos, handle: u64, end: u64) {
        self.sender
            .handle_claimed(now, &mut self.shared, handle, end);
    }

    /// Takes note of what the receiving lanes have accepted.
    pub fn handle_arrivals(&mut self, now: Nanos) {
        let news = std::mem::take(&mut self.lock().news);
        let shared = &mut self.shared;
        for news in news {
            match news {
                News::Changed(sender, key) => {
                    shared.events.push_back(Event::Changed { key, sender })
                }
                News::Arrived(
                    from,
                    Chunk {
                        key,
                        length,
                        report,
                        ..
                    },
                    new_bytes,
                ) => {
                    shared.counters.bytes_received += new_bytes;
                    shared.counters.bytes_duplicate += u64::from(length) - new_bytes;
                    shared.coflows.hear(key.ticket, from, Side::Sends, report);
                    shared.coflows.advance(key, Side::Receives, from, new_bytes);
                    self.receiver.handle_data(now, from, key.ticket, report);
                }
            }
        }
    }

    /// Takes back a piece once it is synced.
    pub fn handle_saved(&mut self, _now: Nanos, piece: Piece) {
        let (
            shared,
            Piece {
                key, meta, offset, ..
            },
        ) = (&mut self.shared, piece);
        shared.counters.bytes_saved += u64::from(piece.length);
        let mut intake = self.intake.lock().unwrap();
        let flow = intake.flow(key).filter(|flow| flow.handle == piece.handle);
        let Some((flow, coflow)) = flow.zip(shared.coflows.all.get_mut(&key.ticket)) else {
            return;
        };
        let before = flow.durable.prefix();
        flow.durable
            .insert(offset..offset + u64::from(piece.length));
        coflow.saved_bytes += flow.durable.prefix() - before;
        if flow.durable.prefix() == meta.length && coflow.saved.insert(key.flow, meta).is_none() {
            if let Some(to) = flow.sender {
                let report = coflow.progress.report(Side::Receives);
                shared.outbox.push(to, Frame::Saved { key, report });
            }
            shared.events.push_back(Event::Saved {
                key,
                length: meta.length,
            });
        }
    }

    pub fn handle_timeout(&mut self, now: Nanos) {
        self.sender.handle_timeout(now, &mut self.shared);
        self.receiver.handle_timeout(now, &mut self.shared);
    }

    /// Whether the peer has left several wants in a row unanswered.
    pub fn suspects(&self, peer: HostId) -> bool {
        self.sender.suspects(peer)
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.shared.events.pop_front()
    }

    pub fn poll_transmit(&mut self, now: Nanos) -> Option<Transmit> {
        if std::mem::take(&mut self.shared.coflows.changed) {
            (self.sender.stirred, self.receiver.stirred) = (true, true);
        }
        self.receiver.settle(now, &mut self.shared);
        self.sender.settle(now, &mut self.shared);
        let (to, bytes) = self.shared.outbox.pop()?;
        Some(Transmit::Datagram { to, bytes })
    }

    /// What the lanes are to send from now on, if that may have changed.
    pub fn poll_plan(&mut self, now: Nanos) -> Option<Plan> {
        self.sender.settle(now, &mut self.shared);
        self.sender.poll_plan(&self.shared)
    }

    pub fn next_deadline(&self) -> Option<Nanos> {
        let deadlines = self.sender.deadlines().into_iter();
        deadlines.chain([self.receiver.deadline()]).flatten().min()
    }
}
