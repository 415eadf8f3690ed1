//! The transport's settings, and the sizes and times that follow from them.
//!
//! `journal/seats-and-turns.md` has the measurements behind its numbers.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::margins::Margins;
use super::wire::{DATA_OVERHEAD, News};
use crate::{MICROSECOND, MILLISECOND, Nanos, SECOND};

/// How late a thread may be at no cost to its link, which works so far ahead and makes up so much.
/// The queue that this builds rides out the next delay: `journal/fast-links.md`.
pub(super) const LATE: Nanos = 500 * MICROSECOND;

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

/// Turns take at most this much of a link.
const TURN_PERCENT: u64 = 3;

/// A quantum is the most that any of these gives: so much of the link, up to so many bytes.
const QUANTA: [(Nanos, u64); 3] = [
    // Threads are late by as much, so a finer one would cost wake-ups and order nothing better.
    (310 * MICROSECOND, u64::MAX),
    // One full call to the kernel costs little more than a part of one.
    (520 * MICROSECOND, OFFLOAD_BYTES as u64),
    // With less, its messages would pass 1% of the link.
    (2_120 * MICROSECOND, 26_500),
];
/// What the kernel takes in one call.
const OFFLOAD_BYTES: u32 = 65_000;
/// A burst is a sixth of a quantum, within these counts of such calls: `journal/senders-and-receivers.md`.
const BURST_OFFLOADS: (u32, u32) = (4, 8);
/// A long burst has at most so many. One thread sends it, so a longer one would be late: `journal/long-bursts.md`.
const LONG_BURST_OFFLOADS: u32 = 12;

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
    /// The most flow bytes that are read and sent in one go.
    pub burst_bytes: u32,
    /// So many make one long burst in the midst of a bulk flow, if its quantum has as many.
    pub bursts_joined: u32,
    /// The most credit outstanding: what the sockets' receive buffers can hold.
    pub receive_buffer_bytes: u64,
    /// How long news of a peer's progress is withheld, to measure the cost of stale views.
    pub progress_delay: Nanos,
    /// For tests of upgrades: the host sends and stores what this release does not know, as the
    /// next may.
    pub as_next_version: bool,
}

impl Config {
    pub fn new(policy: Policy, link_bytes_per_s: u64, datagram_bytes: u32) -> Self {
        let mut config = Self {
            policy,
            link_bytes_per_s,
            datagram_bytes,
            framing_bytes: 0,
            quantum_bytes: 0,
            burst_bytes: 0,
            bursts_joined: 1,
            receive_buffer_bytes: u64::MAX,
            progress_delay: 0,
            as_next_version: false,
        };
        let wanted = QUANTA.map(|(time, most)| config.bytes_in(time).min(most));
        let bytes = wanted.into_iter().fold(0, u64::max);
        let offload = (OFFLOAD_BYTES / datagram_bytes).max(1);
        let datagrams = (bytes / u64::from(datagram_bytes)).min(1 << 16) as u32;
        let burst = match datagrams / offload {
            0 => datagrams.max(1),
            offloads => {
                offloads.min((offloads / 6).clamp(BURST_OFFLOADS.0, BURST_OFFLOADS.1)) * offload
            }
        };
        config.burst_bytes = config.bytes_of(burst);
        config.bursts_joined = (LONG_BURST_OFFLOADS * offload / burst).max(1);
        config.quantum_bytes = (datagrams / burst).max(1) * config.burst_bytes;
        config
    }

    pub(super) fn long_burst_bytes(&self) -> u32 {
        (self.burst_bytes.saturating_mul(self.bursts_joined))
            .min(self.quantum_bytes.max(self.burst_bytes))
    }

    /// Flow bytes in a burst of so many full datagrams, and at least one.
    pub fn bytes_of(&self, datagrams: u32) -> u32 {
        datagrams.max(1) * self.payload_bytes() - News::MOST_BYTES as u32
    }

    /// The datagrams of a burst of `length` flow bytes.
    pub fn datagrams_in(&self, length: u32) -> u32 {
        (length + News::MOST_BYTES as u32).div_ceil(self.payload_bytes())
    }

    /// Flow bytes in a full datagram.
    pub fn payload_bytes(&self) -> u32 {
        self.datagram_bytes - DATA_OVERHEAD as u32
    }

    /// How long the link takes to carry `bytes`.
    pub fn time_of(&self, bytes: u64) -> Nanos {
        (bytes as f64 * SECOND as f64 / self.link_bytes_per_s as f64) as Nanos
    }

    pub(super) fn bytes_in(&self, time: Nanos) -> u64 {
        (time as f64 * self.link_bytes_per_s as f64 / SECOND as f64) as u64
    }

    pub(super) fn quantum(&self) -> u64 {
        self.quantum_bytes.into()
    }

    pub(super) fn margins(&self) -> Margins {
        Margins::new(self.quantum())
    }

    /// How far either end may run ahead of its link, to cover a late timer.
    pub(super) fn lead(&self) -> Nanos {
        self.time_of(self.quantum()).clamp(QUANTA[0].0, LATE)
    }

    /// The bytes of so many quanta.
    pub(super) fn quanta(&self, count: f64) -> u64 {
        (count * f64::from(self.quantum_bytes)) as u64
    }

    /// The least that a grant counts for in a window, which caps the number of tiny grants.
    pub(super) fn cost_of(&self, length: impl Into<u64>) -> u64 {
        length.into().max(u64::from(self.burst_bytes) / 16)
    }

    /// Flow bytes in a turn: whole datagrams, about 8 KiB, and never more than a quantum.
    pub(super) fn turn_bytes(&self) -> u32 {
        let bytes = self.bytes_of(self.datagrams_in(8192));
        bytes.min(self.quantum_bytes)
    }

    /// The least time between two turns on a link. With `n` coflows backlogged there, each is
    /// served within `PATIENCE + n * turn_interval()`.
    pub fn turn_interval(&self) -> Nanos {
        self.time_of(u64::from(self.turn_bytes()) * 100 / TURN_PERCENT)
    }
}
