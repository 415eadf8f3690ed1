//! Counts one direction's datagrams, and sorts their bytes into flow data, control and overhead.

use tagflow_protocol::Nanos;
use tagflow_protocol::meter::{Meter, SPAN, Spent};
use tagflow_protocol::transport::DataHeader;

use crate::seal::DATA_OVERHEAD;

/// Datagrams that were sent or received together.
#[derive(Clone, Copy, Default)]
pub struct Count {
    datagrams: u64,
    bytes: u64,
    spent: Spent,
}

impl Count {
    /// Adds a datagram without flow bytes.
    pub fn message(&mut self, bytes: usize) {
        self.dropped_data(bytes);
        self.spent.control += bytes as u64;
    }

    /// Adds a data datagram that came twice, or could not be opened. It is all overhead.
    pub fn dropped_data(&mut self, bytes: usize) {
        self.datagrams += 1;
        self.bytes += bytes as u64;
        self.spent.overhead += bytes as u64;
    }

    /// Adds data datagrams of `bytes` in all, of which `flow_bytes` are the client's.
    pub fn data(&mut self, datagrams: usize, bytes: usize, flow_bytes: usize) {
        let news = bytes - flow_bytes - datagrams * DATA_OVERHEAD;
        self.datagrams += datagrams as u64;
        self.bytes += bytes as u64;
        self.spent.control += (news + datagrams * DataHeader::CONTROL_BYTES) as u64;
        self.spent.overhead += (bytes - flow_bytes) as u64;
    }
}

/// UDP payload bytes in one direction since the process started. Flows within a host are left out.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Traffic {
    pub datagrams: u64,
    pub bytes: u64,
    /// Every datagram without flow bytes, whole, and the ID, rank and progress fields of the rest.
    pub control_bytes: u64,
    /// Everything but flow bytes.
    pub overhead_bytes: u64,
    /// The shares of the link's capacity in the worst 10 s so far.
    pub control_share_max: f64,
    pub overhead_share_max: f64,
}

/// All the counts of one direction.
pub struct Totals {
    link_bytes_per_s: u64,
    datagrams: u64,
    bytes: u64,
    meter: Meter,
}

impl Totals {
    pub fn new(link_bytes_per_s: u64) -> Self {
        Self {
            link_bytes_per_s,
            datagrams: 0,
            bytes: 0,
            meter: Meter::default(),
        }
    }

    pub fn add(&mut self, now: Nanos, counted: Count) {
        self.datagrams += counted.datagrams;
        self.bytes += counted.bytes;
        self.meter.add(now, counted.spent);
    }

    pub fn read(&self) -> Traffic {
        let (control_share_max, overhead_share_max) =
            self.meter.shares(SPAN, self.link_bytes_per_s);
        Traffic {
            datagrams: self.datagrams,
            bytes: self.bytes,
            control_bytes: self.meter.total().control,
            overhead_bytes: self.meter.total().overhead,
            control_share_max,
            overhead_share_max,
        }
    }
}
