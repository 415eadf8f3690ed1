//! Which links there are, and which of them a datagram crosses.

use serde::{Deserialize, Serialize};

use super::{HostId, Link};

/// The standard queue: 1.3 ms of the link or 256 KiB, whichever is more.
pub fn standard_queue_bytes(bits_per_second: f64) -> u64 {
    ((bits_per_second * 1.3e-3 / 8.0) as u64).max(256 << 10)
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Topology {
    /// The rate of every host's uplink, and of its downlink.
    pub bits_per_second: f64,
    /// The size of every queue, if not [`standard_queue_bytes`].
    #[serde(default)]
    pub queue_bytes: Option<u64>,
    /// Without racks the core never limits.
    #[serde(default)]
    pub racks: Option<Racks>,
}

/// Consecutive hosts share a rack, which has one link to the core and one from it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Racks {
    pub hosts_per_rack: u32,
    /// The summed rate of a rack's hosts over the rate of its link.
    pub oversubscription: f64,
}

/// The name of one [`Link`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Hop {
    Uplink(HostId),
    RackUplink(u32),
    RackDownlink(u32),
    Downlink(HostId),
}

impl Topology {
    /// Standard queues and no racks.
    pub fn flat(bits_per_second: f64) -> Self {
        Self {
            bits_per_second,
            queue_bytes: None,
            racks: None,
        }
    }

    /// A new, idle link for `hop`.
    pub fn link(&self, hop: Hop) -> Link {
        let rate = match (hop, self.racks) {
            (Hop::RackUplink(_) | Hop::RackDownlink(_), Some(racks)) => {
                self.bits_per_second * f64::from(racks.hosts_per_rack) / racks.oversubscription
            }
            _ => self.bits_per_second,
        };
        Link::new(rate, self.queue_bytes.unwrap_or(standard_queue_bytes(rate)))
    }

    pub fn rack_of(&self, host: HostId) -> u32 {
        self.racks.map_or(0, |racks| host / racks.hosts_per_rack)
    }

    pub fn first_hop(&self, from: HostId) -> Hop {
        Hop::Uplink(from)
    }

    /// The link after `hop` on the way to host `to`, or `None` once the datagram is there.
    pub fn next_hop(&self, hop: Hop, to: HostId) -> Option<Hop> {
        match hop {
            Hop::Uplink(from) if self.rack_of(from) != self.rack_of(to) => {
                Some(Hop::RackUplink(self.rack_of(from)))
            }
            Hop::RackUplink(_) => Some(Hop::RackDownlink(self.rack_of(to))),
            Hop::Uplink(_) | Hop::RackDownlink(_) => Some(Hop::Downlink(to)),
            Hop::Downlink(_) => None,
        }
    }

    /// Names the first value that makes no sense.
    pub fn check(&self) -> Result<(), &'static str> {
        if !(1e3..=1e13).contains(&self.bits_per_second) {
            return Err("the link rate must be between 1 kbps and 10 Tbps");
        }
        match self.racks {
            Some(racks) if racks.hosts_per_rack == 0 => Err("a rack needs at least one host"),
            Some(racks) if !(1.0..=1e3).contains(&racks.oversubscription) => {
                Err("oversubscription must be between 1 and 1000")
            }
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_traffic_between_racks_crosses_their_slower_links() {
        let topology = Topology {
            racks: Some(Racks {
                hosts_per_rack: 12,
                oversubscription: 4.0,
            }),
            ..Topology::flat(8e9)
        };
        let path = |from, to| -> Vec<Hop> {
            let first = Some(topology.first_hop(from));
            std::iter::successors(first, |&hop| topology.next_hop(hop, to)).collect()
        };
        assert_eq!(path(0, 11), [Hop::Uplink(0), Hop::Downlink(11)]);
        let across = [
            Hop::Uplink(0),
            Hop::RackUplink(0),
            Hop::RackDownlink(1),
            Hop::Downlink(12),
        ];
        assert_eq!(path(0, 12), across);
        assert_eq!(topology.link(Hop::RackUplink(0)).admit(0, 3000), Some(1000));
    }
}
