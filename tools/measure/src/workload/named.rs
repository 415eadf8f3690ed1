//! The workloads that the published figures use.

use super::{Shape, Workload};

/// The kinds of stage that a workload has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Mix {
    /// All-to-all exchanges of every width, with busy hosts and one long burst
    Exchanges,
    /// Mostly gathers and scatters, on evenly loaded links. Order gains less there
    Varied,
}

impl Mix {
    pub fn generate(self, shape: Shape, seed: u64) -> Workload {
        match self {
            Self::Exchanges => shape.exchanges(seed),
            Self::Varied => shape.generate(seed),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Named {
    /// 4 hosts at 0.5 Gbps
    Laptop,
    /// 4 hosts at 25 Gbps
    Fast,
    /// 8 hosts at 5 Gbps
    Pod,
    /// 16 hosts at 1 Gbps
    Shelf,
    /// 48 hosts at 100 Mbit/s
    Rack,
    /// 150 hosts at 25 Gbps, and 2,000 stages at nearly the same time
    Crowd,
    /// 320 hosts at 25 Gbps and 20% load, for racks of 40
    Hall,
    /// 4,000 hosts at 25 Gbps, and 60,000 stages an hour
    Fleet,
}

impl Named {
    pub fn shape(self) -> Shape {
        let (hosts, link_gbps, stages, seconds, load, width) = match self {
            Self::Laptop => (4, 0.5, 150, 8.0, 0.6, 4),
            Self::Fast => (4, 25.0, 360, 6.0, 0.6, 4),
            Self::Pod => (8, 5.0, 360, 12.0, 0.6, 8),
            Self::Shelf => (16, 1.0, 400, 20.0, 0.6, 16),
            Self::Rack => (48, 0.1, 400, 40.0, 0.5, 40),
            Self::Crowd => (150, 25.0, 2_000, 0.2, 40.0, 40),
            Self::Hall => (320, 25.0, 600, 20.0, 0.2, 80),
            Self::Fleet => (4_000, 25.0, 5_000, 300.0, 0.35, 200),
        };
        Shape {
            hosts,
            link_gbps,
            stages,
            seconds,
            load,
            width,
            undeclared: 0.0,
        }
    }
}
