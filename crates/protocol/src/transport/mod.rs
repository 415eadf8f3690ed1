//! Moves flows in rank order.
#![allow(unused_variables)]

use serde::{Deserialize, Serialize};

use crate::io::{Piece, SourceRef, StoredFlow, Transmit};
use crate::{FlowKey, FlowMeta, HostId, Nanos, Ticket};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Policy {
    Fair,
    FifoLm,
    #[default]
    FifoTiers,
}
// Also: Policy::ALL, FromStr, Display.

#[derive(Clone, Debug)]
pub struct Config {
    pub policy: Policy,
    pub link_bytes_per_s: u64,
    /// The largest UDP payload, envelope included.
    pub datagram_bytes: u32,
    /// What the link charges for a datagram beyond its UDP payload.
    pub framing_bytes: u32,
    /// The unit of credit, in flow bytes. The simulator raises it to move coarse chunks.
    pub quantum_bytes: u32,
    /// The most credit outstanding: what the socket's receive buffer can hold.
    pub receive_buffer_bytes: u64,
    /// How long news of a peer's progress is withheld, to measure the cost of stale views.
    pub progress_delay: Nanos,
}
impl Config {
    pub fn new(policy: Policy, link_bytes_per_s: u64, datagram_bytes: u32) -> Self {
        todo!()
    }
    /// Flow bytes in a full datagram.
    pub fn payload_bytes(&self) -> u32 {
        todo!()
    }
}

/// Leads the flow bytes of every data datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DataHeader {
    pub handle: u64,
    pub offset: u64, /* and private progress fields */
}
impl DataHeader {
    /// Encoded size, kind byte included.
    pub const BYTES: usize = 19;
    /// How many of those are ID, rank and progress fields.
    pub const CONTROL_BYTES: usize = 12;
    pub fn encode(&self) -> [u8; Self::BYTES] {
        todo!()
    }
    /// Splits a datagram of kind `DATA` into header and flow bytes.
    pub fn decode(datagram: &[u8]) -> Option<(Self, &[u8])> {
        todo!()
    }
}

/// A size on a logarithmic scale, in one byte.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Level(u8);
impl Level {
    pub fn of(bytes: u64) -> Self {
        todo!()
    }
}

/// What every participant is told about a coflow, and ranks it by. Loads leave out flows within
/// one host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    pub ticket: Ticket,
    /// Declared or estimated sizes.
    pub size: Option<Size>,
    /// Distinct sending and receiving hosts, or 0 if the coflow was admitted open.
    pub senders: u32,
    pub receivers: u32,
    /// The coflow was admitted whole, and every sending host has a flow to every receiving one.
    pub mesh: bool,
}
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Size {
    pub total: u64,
    pub most_sent: u64,
    pub most_received: u64,
}

/// This host's declared part of a coflow; 0 where undeclared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    pub sends: u64,
    pub receives: u64,
}

/// A flow whose bytes are ready on this host.
#[derive(Clone, Copy, Debug)]
pub struct Outgoing {
    pub key: FlowKey,
    pub to: HostId,
    pub meta: FlowMeta,
    pub source: SourceRef,
    /// The receiving host's declared load in this coflow, if known.
    pub receiver_load: Option<Level>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// This host has durably stored the whole flow. Raised once, and never for a restored one.
    Saved {
        key: FlowKey,
        length: u64,
    },
    /// The receiver acknowledged the whole flow as durable.
    Delivered {
        key: FlowKey,
    },
    /// The sender offered other bytes than those that this host has begun to store.
    Changed {
        key: FlowKey,
        sender: HostId,
    },
    AppendEmpty(Piece),
}

/// One coflow's place in a link's queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Queued {
    pub ticket: Ticket,
    pub rank: u64,
    pub flows: u32,
    pub bytes_left: u64,
    pub bytes_moved: u64,
    pub last_served: Nanos,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Counters {
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub bytes_saved: u64,
    pub bytes_lost: u64,
    pub bytes_duplicate: u64,
    pub grants: u64,
    pub grants_returned: u64,
    pub grants_lapsed: u64,
    pub turns: u64,
    /// The longest gap between durable advances of a coflow with data on offer to this host.
    pub longest_wait: Nanos,
}

pub struct Transport {}
impl Transport {
    pub fn new(host: HostId, config: Config, seed: u64) -> Self {
        todo!()
    }
    /// Starts taking part in a coflow. Offers for it are accepted from the next poll, so restore
    /// its stored flows first. A repeat changes nothing.
    pub fn open(&mut self, now: Nanos, profile: Profile, load: Load) {
        todo!()
    }
    /// Tells of a flow found on disk, whole or in part.
    pub fn restore(&mut self, flow: StoredFlow) {
        todo!()
    }
    /// Offers a flow until it is delivered. A repeat offers it afresh, which is how a receiver that
    /// restarted or lost its copy gets it again.
    pub fn send(&mut self, now: Nanos, flow: Outgoing) {
        todo!()
    }
    /// Forgets whatever was received of a flow.
    pub fn forget(&mut self, key: FlowKey) {
        todo!()
    }
    /// Drops all state of a coflow.
    pub fn close(&mut self, ticket: Ticket) {
        todo!()
    }
    /// The flow's length, if it is saved here.
    pub fn saved_length(&self, key: FlowKey) -> Option<u64> {
        todo!()
    }
    /// Flows and bytes of a coflow that are durable here, restored ones included.
    pub fn saved(&self, ticket: Ticket) -> (u64, u64) {
        todo!()
    }
    /// The better-ranked coflow that this host is serving instead, if any.
    pub fn ahead_of(&self, ticket: Ticket) -> Option<Ticket> {
        todo!()
    }
    /// Whether credit is being withheld because the disk is behind.
    pub fn disk_bound(&self) -> bool {
        todo!()
    }
    /// The best-ranked `limit` coflows that have flows to send, in order.
    pub fn uplink(&self, limit: usize) -> Vec<Queued> {
        todo!()
    }
    pub fn downlink(&self, limit: usize) -> Vec<Queued> {
        todo!()
    }
    pub fn counters(&self) -> Counters {
        todo!()
    }
    /// Charges the uplink for a control datagram.
    pub fn charge(&mut self, now: Nanos, datagram_bytes: usize) {
        todo!()
    }
    pub fn handle_datagram(&mut self, now: Nanos, from: HostId, bytes: &[u8]) {
        todo!()
    }
    pub fn handle_data(
        &mut self,
        now: Nanos,
        from: HostId,
        header: DataHeader,
        length: u32,
    ) -> Option<Piece> {
        todo!()
    }
    pub fn handle_saved(&mut self, now: Nanos, piece: Piece) {
        todo!()
    }
    pub fn handle_timeout(&mut self, now: Nanos) {
        todo!()
    }
    pub fn poll_event(&mut self) -> Option<Event> {
        todo!()
    }
    pub fn poll_transmit(&mut self, now: Nanos) -> Option<Transmit> {
        todo!()
    }
    pub fn next_deadline(&self) -> Option<Nanos> {
        todo!()
    }
}
