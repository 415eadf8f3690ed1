//! How many threads and sockets a link needs, and how often they look. See `journal/senders-and-receivers.md`.

use std::net::SocketAddr;
use std::num::NonZero;

use tagflow_protocol::{MICROSECOND, Nanos, SECOND, transport};

use crate::config::Link;
use crate::net::Sockets;

/// What one thread sends with room to spare, even in small datagrams.
const GBPS_PER_LANE: f64 = 9.0;
/// More lanes than this gain nothing on busy cores.
const ORDINARY_LANES: usize = 6;
/// A receiver gets only a part of a busy core: `journal/receiving.md`.
const BUSY_RECEIVERS_PER_LANE: usize = 5;
const MOST_BUSY_RECEIVERS: usize = 16;
/// A fast link with no jumbo frames has as many whatever its priority: `journal/ordinary-priority.md`.
const SMALL_DATAGRAM_BYTES: u32 = 1_500;
/// Up to this rate one thread does all the work, and messages and data share a socket.
const ONE_THREAD_GBPS: f64 = 1.5;
const GRANTS_PER_BUFFER: usize = 3;
/// A stream's data gathers for as long as so many bytes take, up to so long.
const INFLOW: (u64, Nanos) = (400_000, 200 * MICROSECOND);
/// Another receiver joins once a backlog has lasted for as long as so many bytes take, up to so long.
const BACKLOG: (u64, Nanos) = (1_250_000, 400 * MICROSECOND);
/// A sender takes about this long over a burst.
const RIPENING: Nanos = 250 * MICROSECOND;
/// Bursts are shorter than this where the sockets' buffers are small.
const LEAST_LOAD_BYTES: u64 = 64 << 10;
/// Less than this share of the link is a trickle.
const TRICKLE_SHARE: f64 = 0.25;
/// To wake a sender for less would cost a seventh more CPU at 5 Gbps. An ordinary worker takes on less,
/// since only one that uses little of a busy core gets it promptly.
const OWN_BYTES: u64 = 256 << 10;
const ORDINARY_OWN_BYTES: u64 = 96 << 10;
/// An ordinary turn is shorter than this.
const LEAST_PATIENCE: Nanos = 400 * MICROSECOND;
/// Without real-time priority each look preempts another of the daemon's threads, so they look less often.
const ORDINARY_PATIENCE: Nanos = 1_000 * MICROSECOND;
/// Where one thread does the work, its standby waits for so many bursts' time. That is its credit
/// (`journal/slow-links.md`).
const LONE_PATIENCE_BURSTS: u64 = 8;

#[derive(Clone, Copy)]
pub struct Sizing {
    /// How many threads it takes to fill the link one way.
    pub lanes: usize,
    pub workers: usize,
    pub senders: usize,
    pub receivers: usize,
    /// The others are called only while other programs keep the cores busy.
    pub usual_receivers: usize,
    pub data_sockets: usize,
    pub realtime: bool,
}

#[derive(Clone, Copy, Default)]
pub struct Timing {
    /// How long work waits for a late thread before another takes it.
    pub patience: Nanos,
    /// While the links have much to move, what arrives during a worker's turn wakes another.
    pub hedges: bool,
    /// While a slow link has much to move, what arrives this soon before a worker's turn waits for it.
    pub gathering: Nanos,
    /// How long a stream's data gathers between a receiver's turns.
    pub inflow: Nanos,
    /// How long bulk lies in one of several sockets before it is read.
    pub ripening: Nanos,
    /// How long a backlog of data lasts before another receiver joins.
    pub backlog: Nanos,
    /// What a sender takes at once.
    pub load_bytes: u64,
    /// While no sender is at work, a worker sends up to so much itself.
    pub own_bytes: u64,
    /// Links that move less than this need no prompt standby.
    pub trickle_bytes_per_nano: f64,
}

impl Sizing {
    /// Without real-time priority there are more threads than the work needs, because only one that
    /// uses little of a busy core gets it promptly.
    pub fn new(link: &Link, realtime: bool) -> Self {
        // Small datagrams may come one by one, and receivers that shared a socket would queue for its lock.
        if realtime && link.gbps > GBPS_PER_LANE && link.datagram_bytes <= SMALL_DATAGRAM_BYTES {
            let ordinary = Self::new(link, false);
            return Self {
                realtime,
                ..ordinary
            };
        }
        let needed = (link.gbps / GBPS_PER_LANE).ceil() as usize;
        let wanted = match realtime {
            true => needed,
            false => needed.max(((2.0 * link.gbps).ceil() as usize).min(ORDINARY_LANES)),
        };
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let lanes = match link.lanes {
            0 => wanted.clamp(1, cores.div_ceil(2).min(16)),
            lanes => lanes,
        };
        let apart = lanes > 1 || link.gbps > ONE_THREAD_GBPS;
        let receivers = match realtime {
            true => lanes + 2,
            false => (lanes + 2)
                .max(MOST_BUSY_RECEIVERS.min(BUSY_RECEIVERS_PER_LANE * needed.min(lanes))),
        };
        // They share the stripes equally. With fewer, bursts would lie mixed, and could overflow them.
        let data_sockets = lanes.next_power_of_two();
        Self {
            lanes,
            // One watches and one stands by. Beside senders, a third may be running the control plane.
            workers: 2 + usize::from(apart),
            // Those beyond the lanes stand in for any that lose their cores.
            senders: if apart { lanes + 2 } else { 0 },
            receivers: if apart { receivers } else { 0 },
            usual_receivers: lanes + 2,
            data_sockets: if apart { data_sockets } else { 0 },
            realtime,
        }
    }

    pub fn timing(&self, config: &transport::Config) -> Timing {
        let burst = config.time_of(config.burst_bytes.into());
        let patience = match self.realtime {
            true => LEAST_PATIENCE,
            false => ORDINARY_PATIENCE,
        };
        let one_thread = self.data_sockets == 0;
        let bursts = if one_thread { LONE_PATIENCE_BURSTS } else { 1 };
        let time_of = |(bytes, most): (u64, Nanos)| config.time_of(bytes).min(most);
        Timing {
            patience: patience.max(bursts * burst),
            hedges: !self.realtime && !one_thread,
            gathering: u64::from(one_thread) * burst,
            inflow: time_of(INFLOW),
            ripening: if self.data_sockets > 1 { RIPENING } else { 0 },
            backlog: time_of(BACKLOG),
            trickle_bytes_per_nano: TRICKLE_SHARE * config.link_bytes_per_s as f64 / SECOND as f64,
            own_bytes: match self.realtime {
                true => OWN_BYTES,
                false => ORDINARY_OWN_BYTES,
            },
            load_bytes: LEAST_LOAD_BYTES.max(config.burst_bytes.into()),
        }
    }
}

pub fn transport_for(
    link: &Link,
    sockets: &Sockets,
    address: SocketAddr,
    realtime: bool,
) -> transport::Config {
    let datagram_bytes = Sockets::datagram_bytes(link.datagram_bytes);
    let mut config = transport::Config::new(link.policy, link.bytes_per_s(), datagram_bytes);
    config.as_next_version = link.as_next_version;
    config.receive_buffer_bytes = sockets.data_buffer_bytes() as u64;
    // A buffer that held a single grant would leave the link idle for every round trip.
    let payload = config.payload_bytes();
    let fitting = (sockets.receive_buffer_bytes() / GRANTS_PER_BUFFER) as u32 / payload;
    config.burst_bytes = config.burst_bytes.min(config.bytes_of(fitting));
    // With no offload, one thread would take too long over a long burst. With real-time priority cores are not
    // the limit, and stages end sooner if several share a grant: `journal/long-bursts.md`.
    config.bursts_joined = match sockets.has_offload() && !realtime {
        true => (config.bytes_of(fitting) / config.burst_bytes).min(config.bursts_joined),
        false => 1,
    };
    let bursts = (sockets.data_buffer_bytes() / GRANTS_PER_BUFFER) as u32 / config.burst_bytes;
    config.quantum_bytes = config.quantum_bytes.min(bursts.max(1) * config.burst_bytes);
    if link.relay.is_none() {
        config.framing_bytes = Sockets::framing_bytes(address);
    }
    config
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_fast_link_has_more_sockets_for_small_datagrams() {
        let sockets = |gbps, realtime| {
            let link = Link {
                gbps,
                datagram_bytes: 1_472,
                ..Link::default()
            };
            Sizing::new(&link, realtime).data_sockets
        };
        assert_eq!(sockets(25.0, true), sockets(25.0, false));
        assert_eq!(sockets(5.0, true), 1);
    }
}
