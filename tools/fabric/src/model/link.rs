//! One direction of one link: a finite FIFO queue in front of a fixed rate.

use serde::{Deserialize, Serialize};

use super::Nanos;

/// The queue holds no datagrams. In a FIFO a datagram's departure is known on arrival, so the
/// time at which the link falls idle says everything, and the caller keeps the payloads.
#[derive(Clone, Debug)]
pub struct Link {
    nanos_per_byte: f64,
    queue_bytes: u64,
    latest_arrival: Nanos,
    /// Time still needed at `latest_arrival` to empty the queue. It keeps fractions of a
    /// nanosecond, or small datagrams would bend a fast link's rate.
    backlog_nanos: f64,
    counters: LinkCounters,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkCounters {
    pub datagrams: u64,
    pub bytes: u64,
    /// Datagrams that found the queue full.
    pub drops: u64,
    pub deepest_bytes: u64,
}

impl Link {
    pub fn new(bits_per_second: f64, queue_bytes: u64) -> Self {
        Self {
            nanos_per_byte: 8e9 / bits_per_second,
            queue_bytes,
            latest_arrival: 0,
            backlog_nanos: 0.0,
            counters: LinkCounters::default(),
        }
    }

    /// Queues a datagram and returns when its last bit leaves, or `None` if the queue is full.
    /// An arrival dated before the previous one counts as simultaneous with it.
    pub fn admit(&mut self, now: Nanos, bytes: u64) -> Option<Nanos> {
        self.backlog_nanos = self.backlog_at(now);
        self.latest_arrival = self.latest_arrival.max(now);
        let waiting = self.depth_bytes(now);
        if waiting > 0 && waiting + bytes > self.queue_bytes {
            self.counters.drops += 1;
            return None;
        }
        self.backlog_nanos += bytes as f64 * self.nanos_per_byte;
        self.counters.datagrams += 1;
        self.counters.bytes += bytes;
        self.counters.deepest_bytes = self.counters.deepest_bytes.max(waiting + bytes);
        Some(self.latest_arrival + self.backlog_nanos.ceil() as Nanos)
    }

    /// Gives it another rate and queue. What is queued keeps its time of departure.
    pub fn change(&mut self, bits_per_second: f64, queue_bytes: u64) {
        (self.nanos_per_byte, self.queue_bytes) = (8e9 / bits_per_second, queue_bytes);
    }

    pub fn queue_bytes(&self) -> u64 {
        self.queue_bytes
    }

    /// Bytes that have not left by `now`.
    pub fn depth_bytes(&self, now: Nanos) -> u64 {
        (self.backlog_at(now) / self.nanos_per_byte).round() as u64
    }

    pub fn counters(&self) -> LinkCounters {
        self.counters
    }

    fn backlog_at(&self, now: Nanos) -> f64 {
        (self.backlog_nanos - now.saturating_sub(self.latest_arrival) as f64).max(0.0)
    }
}

impl LinkCounters {
    /// Totals over two links, with the deeper of their queues.
    pub fn merge(self, other: Self) -> Self {
        Self {
            datagrams: self.datagrams + other.datagrams,
            bytes: self.bytes + other.bytes,
            drops: self.drops + other.drops,
            deepest_bytes: self.deepest_bytes.max(other.deepest_bytes),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_datagrams_keep_a_fast_links_rate() {
        let mut link = Link::new(25e9, u64::MAX / 2);
        let last = (0..1_000_000).filter_map(|_| link.admit(0, 33)).last();
        assert!(last.unwrap().abs_diff(10_560_000) <= 1);
    }

    #[test]
    fn a_full_queue_drops_until_it_drains() {
        let mut link = Link::new(8e9, 3000);
        let burst: Vec<_> = (0..4).map(|_| link.admit(0, 1000)).collect();
        assert_eq!(burst, [Some(1000), Some(2000), Some(3000), None]);
        assert_eq!(link.admit(999, 1000), None);
        assert_eq!(link.admit(1000, 1000), Some(4000));
        assert_eq!(link.counters().drops, 2);
        assert_eq!(link.counters().deepest_bytes, 3000);
    }

    #[test]
    fn idle_time_earns_no_burst() {
        let mut link = Link::new(8e9, 3000);
        link.admit(0, 1000);
        assert_eq!(link.admit(50_000, 1000), Some(51_000));
        assert_eq!(link.admit(40_000, 1000), Some(52_000));
    }
}
