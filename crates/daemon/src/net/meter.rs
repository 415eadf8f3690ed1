//! Counts one direction's bytes, and finds its worst 10 s.

use tagflow_protocol::transport::DataHeader;
use tagflow_protocol::{MILLISECOND, Nanos, SECOND};

use crate::engine::Traffic;
use crate::seal::DATA_OVERHEAD;

const SLOT: Nanos = 100 * MILLISECOND;
const WINDOW_S: u64 = 10;
/// One more than fit in the window, so that no span of 10 s is counted short.
const SLOTS: u64 = WINDOW_S * SECOND / SLOT + 1;

/// Datagrams that were sent or received together.
#[derive(Clone, Copy, Default)]
pub struct Tally {
    datagrams: u64,
    bytes: u64,
    control: u64,
    overhead: u64,
}

impl Tally {
    /// Adds a datagram without flow bytes.
    pub fn message(&mut self, bytes: usize) {
        self.datagrams += 1;
        self.bytes += bytes as u64;
        self.control += bytes as u64;
        self.overhead += bytes as u64;
    }

    /// Adds data datagrams of `bytes` in all, of which `flow_bytes` are the client's.
    pub fn data(&mut self, datagrams: usize, bytes: usize, flow_bytes: usize) {
        let news = bytes - flow_bytes - datagrams * DATA_OVERHEAD;
        self.datagrams += datagrams as u64;
        self.bytes += bytes as u64;
        self.control += (news + datagrams * DataHeader::CONTROL_BYTES) as u64;
        self.overhead += (bytes - flow_bytes) as u64;
    }
}

pub struct Meter {
    link_bytes_per_s: u64,
    datagrams: u64,
    bytes: u64,
    control: Window,
    overhead: Window,
}

impl Meter {
    pub fn new(link_bytes_per_s: u64) -> Self {
        Self {
            link_bytes_per_s,
            datagrams: 0,
            bytes: 0,
            control: Window::new(),
            overhead: Window::new(),
        }
    }

    pub fn add(&mut self, now: Nanos, tally: Tally) {
        self.datagrams += tally.datagrams;
        self.bytes += tally.bytes;
        self.control.add(now, tally.control);
        self.overhead.add(now, tally.overhead);
    }

    pub fn read(&self) -> Traffic {
        let capacity = (self.link_bytes_per_s * WINDOW_S) as f64;
        Traffic {
            datagrams: self.datagrams,
            bytes: self.bytes,
            control_bytes: self.control.total,
            overhead_bytes: self.overhead.total,
            control_share_max: self.control.worst as f64 / capacity,
            overhead_share_max: self.overhead.worst as f64 / capacity,
        }
    }
}

struct Window {
    slots: [u64; SLOTS as usize],
    latest: u64,
    sum: u64,
    worst: u64,
    total: u64,
}

impl Window {
    fn new() -> Self {
        Self {
            slots: [0; _],
            latest: 0,
            sum: 0,
            worst: 0,
            total: 0,
        }
    }

    fn add(&mut self, now: Nanos, bytes: u64) {
        for passed in (self.latest + 1..=now / SLOT).take(SLOTS as usize) {
            self.sum -= std::mem::take(&mut self.slots[(passed % SLOTS) as usize]);
        }
        self.latest = self.latest.max(now / SLOT);
        self.slots[(self.latest % SLOTS) as usize] += bytes;
        self.sum += bytes;
        self.total += bytes;
        self.worst = self.worst.max(self.sum);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_share_is_that_of_the_worst_ten_seconds() {
        let mut meter = Meter::new(1_000);
        for (second, bytes) in [(0, 100), (15, 300), (24, 200), (26, 100), (900, 400)] {
            let mut tally = Tally::default();
            tally.message(bytes);
            meter.add(second * SECOND, tally);
        }
        assert_eq!(meter.read().control_bytes, 1_100);
        assert_eq!(meter.read().control_share_max, 0.05);
    }
}
