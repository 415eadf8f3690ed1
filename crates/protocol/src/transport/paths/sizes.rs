//! What follows from a link's configured rate.

use super::GRANTS;
use super::limit::KEPT;
use crate::transport::config::Config;
use crate::{MILLISECOND, Nanos};

/// The most that a limit regrows by in a round trip. All of a host's flows then push about as hard as a
/// few TCP connections. On a slow link it is under a quantum, or it would undo each cut at once:
/// `journal/fast-links.md`, `journal/loss-limits.md`.
const GROWTH_BYTES: u64 = 48_000;
/// In datagrams, from RFC 9438.
const TCP_GROWTH: f64 = 3.0 * (1.0 - KEPT) / (1.0 + KEPT);
/// A thread may be descheduled for this long.
const LEAST_TIMEOUT: Nanos = 10 * MILLISECOND;

pub(in crate::transport) struct Sizes {
    pub quantum: u64,
    /// On a short path.
    pub window: u64,
    /// What the sockets hold.
    pub buffer: u64,
    /// What a sender may let its credit wait behind.
    pub hold: u64,
    /// The least credit with which a sound link can do: enough for later data to reveal a loss.
    pub least: u64,
    /// The same, in the smallest grants that are worth a message.
    pub narrowest: u64,
    pub growth: u64,
    /// What CUBIC regrows by on a short path.
    pub tcp_growth: u64,
    /// The least credit in a queue in the core. A slow link cannot afford the messages of small grants.
    pub tcp_least: u64,
    /// How far grants may run ahead of the link.
    pub grant_lead: Nanos,
    /// An answer may stand in two queues, and wait at a busy sender.
    pub least_timeout: Nanos,
    nanos_per_byte: f64,
}

impl Sizes {
    pub fn new(config: &Config) -> Self {
        let (quantum, margins) = (config.quantum(), config.margins());
        let turn = u64::from(config.turn_bytes());
        let window = margins.window.min(config.receive_buffer_bytes);
        let datagram_time = config.time_of((config.datagram_bytes + config.framing_bytes).into());
        let queued =
            2 * (margins.window.max(margins.hold)).max(16 * u64::from(config.datagram_bytes));
        let growth = quantum.saturating_sub(turn).max(turn).min(GROWTH_BYTES);
        Self {
            quantum,
            window: window.max(quantum),
            buffer: config.receive_buffer_bytes,
            hold: margins.hold,
            least: (2 * quantum).max(GRANTS * u64::from(config.burst_bytes)),
            narrowest: GRANTS * turn,
            growth,
            tcp_growth: (TCP_GROWTH * f64::from(config.datagram_bytes)) as u64,
            tcp_least: GRANTS * if growth < GROWTH_BYTES { quantum } else { turn },
            grant_lead: config.lead(),
            least_timeout: config.time_of(queued).max(LEAST_TIMEOUT),
            nanos_per_byte: (1.0 + margins.pace_slack) * datagram_time as f64
                / f64::from(config.payload_bytes()),
        }
    }

    /// At the pace of grants.
    pub fn bytes_in(&self, time: Nanos) -> u64 {
        (time as f64 / self.nanos_per_byte) as u64
    }

    pub fn time_of(&self, bytes: u64) -> Nanos {
        (bytes as f64 * self.nanos_per_byte) as Nanos
    }
}
