//! The model's links, and their rates over time.

use std::ops::Range;

use crate::workload::Workload;

/// A link's place in a table of rates or loads.
pub type Link = u32;

/// Hosts with an uplink and a downlink each. Rates are in bytes a second, and times in seconds.
#[derive(Clone, Debug)]
pub struct Network {
    pub hosts: usize,
    pub link_rate: f64,
    /// The hosts in each rack, and the rate of its link to the core in each direction.
    pub racks: Option<(u32, f64)>,
    /// No host receives faster than this.
    pub disk_rate: f64,
    pub slump: Option<Slump>,
}

/// For a while, one host's links have only a share of their rate.
#[derive(Clone, Debug)]
pub struct Slump {
    pub host: u32,
    pub during: Range<f64>,
    pub share: f64,
}

impl Network {
    /// The workload's hosts on one switch.
    pub fn flat(workload: &Workload) -> Self {
        Self {
            hosts: workload.hosts,
            link_rate: workload.link_bytes_per_s() as f64,
            racks: None,
            disk_rate: f64::INFINITY,
            slump: None,
        }
    }

    /// `oversubscription` is the summed rate of a rack's hosts over that of its link to the core.
    #[must_use]
    pub fn in_racks(self, hosts: u32, oversubscription: f64) -> Self {
        let racks = Some((hosts, self.link_rate * f64::from(hosts) / oversubscription));
        Self { racks, ..self }
    }

    /// The uplink, the downlink, and between racks the two links to and from the core.
    pub(super) fn path(&self, from: u32, to: u32) -> impl Iterator<Item = Link> + use<> {
        let pair = |first: Link, near: u32, far: u32| {
            [
                first + 2 * Link::from(near),
                first + 2 * Link::from(far) + 1,
            ]
        };
        let (near, far) = self
            .racks
            .map_or((0, 0), |(size, _)| (from / size, to / size));
        let ([up, down], [rise, fall]) =
            (pair(0, from, to), pair(2 * self.hosts as Link, near, far));
        [up, down, rise, fall]
            .into_iter()
            .take(if near == far { 2 } else { 4 })
    }

    /// Every link's rate.
    pub(super) fn rates(&self, now: f64) -> Vec<f64> {
        let slump = self.slump.as_ref().filter(|s| s.during.contains(&now));
        let of_host = |host: usize| {
            let own = slump.filter(|slump| slump.host as usize == host);
            let rate = self.link_rate * own.map_or(1.0, |slump| slump.share);
            [rate, rate.min(self.disk_rate)]
        };
        let mut rates: Vec<f64> = (0..self.hosts).flat_map(of_host).collect();
        if let Some((size, rate)) = self.racks {
            rates.resize(2 * (self.hosts + self.hosts.div_ceil(size as usize)), rate);
        }
        rates
    }

    /// When a rate next changes.
    pub(super) fn next_change(&self, now: f64) -> f64 {
        let edges = self
            .slump
            .iter()
            .flat_map(|s| [s.during.start, s.during.end]);
        edges.filter(|&at| at > now).fold(f64::INFINITY, f64::min)
    }
}
