//! The conditions of a comparison, and the named cases.

use serde::Serialize;
use tagflow_fabric::model::Racks;
use tagflow_measure::workload::{Named, Shape};

use super::Fault;
use crate::testbed::{STANDARD_MTU, STANDARD_QUEUE_MS};

/// What both systems have to live with.
#[derive(Clone, Debug, Serialize)]
pub struct Conditions {
    pub mtu: u32,
    pub queue_ms: f64,
    /// The links' real rate, over the rate that Tagflow is told.
    pub real_share: f64,
    pub racks: Option<Racks>,
    /// Hosts receive single packets, and not batches of them.
    pub one_by_one: bool,
    /// The share of each link that other TCP traffic offers.
    pub beside: f64,
    /// Processes that spin meanwhile.
    pub busy: usize,
    /// The share of the time for which each core is taken away.
    pub steal: f64,
    /// Each disk's write rate, over the link's.
    pub disk_share: Option<f64>,
    /// Every byte sent is read from the disk.
    pub cold: bool,
    pub fault: Option<Fault>,
}

impl Default for Conditions {
    fn default() -> Self {
        Self {
            mtu: STANDARD_MTU,
            queue_ms: STANDARD_QUEUE_MS,
            real_share: 1.0,
            racks: None,
            one_by_one: false,
            beside: 0.0,
            busy: 0,
            steal: 0.0,
            disk_share: None,
            cold: false,
            fault: None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Case {
    Laptop,
    Fast,
    #[value(name = "fast-1500")]
    Fast1500,
    FastLight,
    Stolen,
    Busy,
    BusyPlain,
    Pod,
    Beside,
    Shelf,
    Modest,
    Idle,
    Wire,
    Racks,
    HalfDisk,
    SlowDisk,
    GrayLink,
    DeadHost,
}

impl Case {
    pub fn shape(self) -> Shape {
        let (fast, shelf) = (Named::Fast.shape(), Named::Shelf.shape());
        let modest = Shape {
            link_gbps: 1.0,
            seconds: 16.0,
            ..Named::Pod.shape()
        };
        let at = |load, shape| Shape { load, ..shape };
        match self {
            Self::Laptop => Named::Laptop.shape(),
            Self::Fast | Self::Fast1500 | Self::Stolen | Self::Busy | Self::BusyPlain => fast,
            Self::FastLight => at(0.25, fast),
            Self::Pod | Self::Beside => Named::Pod.shape(),
            Self::Shelf => shelf,
            Self::Modest | Self::Wire | Self::GrayLink | Self::DeadHost => modest,
            Self::Idle => at(0.1, modest),
            Self::HalfDisk => at(0.3, modest),
            // The rest keep the tightest resource as busy as the links are in the other cases.
            Self::SlowDisk => Shape {
                seconds: 12.0,
                ..at(0.048, fast)
            },
            Self::Racks => Shape {
                hosts: 12,
                width: 12,
                ..at(0.18, shelf)
            },
        }
    }

    pub fn conditions(self) -> Conditions {
        let mut with = Conditions::default();
        match self {
            Self::Fast1500 => with.mtu = 1_500,
            Self::Stolen => with.steal = 0.075,
            Self::Busy | Self::BusyPlain => {
                with.busy = std::thread::available_parallelism().map_or(1, usize::from);
            }
            Self::Beside => (with.beside, with.queue_ms) = (0.2, 5.0),
            Self::Wire => (with.mtu, with.one_by_one) = (1_500, true),
            Self::Racks => {
                with.racks = Some(Racks {
                    hosts_per_rack: 4,
                    oversubscription: 4.0,
                });
            }
            Self::HalfDisk => with.disk_share = Some(0.5),
            Self::SlowDisk => with.disk_share = Some(0.08),
            Self::GrayLink => with.fault = Some(Fault::GrayLink),
            Self::DeadHost => with.fault = Some(Fault::DeadHost),
            _ => {}
        }
        with
    }

    pub fn denies_realtime(self) -> bool {
        self == Self::BusyPlain
    }
}
