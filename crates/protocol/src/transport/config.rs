//! The transport's settings, and the sizes and times that follow from them.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::DataHeader;
use crate::io::ENVELOPE_BYTES;
use crate::{MICROSECOND, MILLISECOND, Nanos, SECOND};

/// The order in which a link serves its coflows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Policy {
    /// Every flow gets an equal share.
    Fair,
    /// Baraat's order: first in, first out, but a heavy coflow shares with the next in line.
    FifoLm,
    /// First in, first out among coflows of like size; a light one passes a heavy one.
    #[default]
    FifoTiers,
}

impl Policy {
    pub const ALL: [Self; 3] = [Self::Fair, Self::FifoLm, Self::FifoTiers];
}

impl fmt::Display for Policy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Fair => "fair",
            Self::FifoLm => "fifo-lm",
            Self::FifoTiers => "fifo-tiers",
        })
    }
}

#[derive(Debug, thiserror::Error)]
#[error("unknown policy {0:?}: use fair, fifo-lm or fifo-tiers")]
pub struct UnknownPolicy(String);

impl FromStr for Policy {
    type Err = UnknownPolicy;

    fn from_str(name: &str) -> Result<Self, UnknownPolicy> {
        let named = |policy: &Self| policy.to_string().eq_ignore_ascii_case(name);
        Self::ALL
            .into_iter()
            .find(named)
            .ok_or_else(|| UnknownPolicy(name.to_owned()))
    }
}

/// How long a coflow may go unserved on a link before it gets a turn out of order.
pub const PATIENCE: Nanos = 250 * MILLISECOND;

/// A quantum is a 32nd of the 1.3 ms that a switch port is assumed to buffer.
const QUANTUM_TIME: Nanos = 42 * MICROSECOND;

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
    /// A sender passes a `go` on when this much of the link's time is left of its use for it.
    pub handover: Nanos,
    /// Or this share of the round trip, if that is more.
    pub handover_percent: u64,
    /// Wants that may await an answer at once.
    pub most_unanswered: usize,
    /// Within a coflow, the steps of load by which a rival must pass the present match.
    pub stickiness: u8,
    /// The old holder of a downlink stops only once the new one has taken it up.
    pub make_before_break: bool,
}

impl Config {
    pub fn new(policy: Policy, link_bytes_per_s: u64, datagram_bytes: u32) -> Self {
        let mut config = Self {
            policy,
            link_bytes_per_s,
            datagram_bytes,
            framing_bytes: 0,
            quantum_bytes: 0,
            receive_buffer_bytes: u64::MAX,
            progress_delay: 0,
            handover: 200 * MICROSECOND,
            handover_percent: 100,
            most_unanswered: 8,
            stickiness: 4,
            make_before_break: false,
        };
        let datagrams = config.bytes_in(QUANTUM_TIME) / u64::from(datagram_bytes);
        config.quantum_bytes = datagrams.max(1) as u32 * config.payload_bytes();
        config
    }

    /// Flow bytes in a full datagram.
    pub fn payload_bytes(&self) -> u32 {
        self.datagram_bytes - (ENVELOPE_BYTES + DataHeader::BYTES) as u32
    }

    /// How long the link takes to carry `bytes`.
    pub(super) fn time_of(&self, bytes: u64) -> Nanos {
        (bytes as f64 * SECOND as f64 / self.link_bytes_per_s as f64) as Nanos
    }

    pub(super) fn bytes_in(&self, time: Nanos) -> u64 {
        (time as f64 * self.link_bytes_per_s as f64 / SECOND as f64) as u64
    }
}
