//! Seeded, uneven workloads.
//!
//! The cluster alternates between calm and rush periods. Each arrival is a gather, a scatter or an
//! all-to-all exchange, with a heavy-tailed size and skewed partitions, on hosts of which some are
//! hot. Sizes are then scaled together to meet the requested load.

use fastrand::Rng;

use super::{Receiver, Sender, Stage, Workload};

/// Arrivals are this much denser in a rush, which is entered and left at these odds per arrival.
const RUSH_FACTOR: f64 = 3.0;
const RUSH_STARTS: f64 = 0.02;
const RUSH_ENDS: f64 = 0.05;
/// The largest stage has this many times the bytes per receiver of the smallest.
const SIZE_RANGE: f64 = 300.0;
const LATE_SENDERS: f64 = 0.08;
const EMPTY_SENDERS: f64 = 0.02;
const ABSENT_FLOWS: f64 = 0.25;
/// This share of placements goes to the first tenth of the hosts, on top of their even part.
const HOT_PLACEMENTS: f64 = 0.05;

#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub hosts: usize,
    pub link_gbps: f64,
    pub stages: usize,
    /// The time of the last arrival.
    pub seconds: f64,
    /// The mean offered share of a link.
    pub load: f64,
    /// The most senders, and the most receivers, in one stage.
    pub width: usize,
    /// The share of stages whose sizes are not declared.
    pub undeclared: f64,
}

/// A stage before sizes have their unit. Each entry is a host and its part of the stage's volume.
struct Sketch {
    senders: Vec<(u32, f64)>,
    receivers: Vec<(u32, f64)>,
    volume: f64,
}

impl Shape {
    /// The same seed gives the same workload. `hosts`, `stages` and `width` must be at least 1.
    pub fn generate(&self, seed: u64) -> Workload {
        let rng = &mut Rng::with_seed(seed);
        let (mut uplinks, mut downlinks) = (vec![0.0; self.hosts], vec![0.0; self.hosts]);
        let sketches: Vec<Sketch> = (0..self.stages)
            .map(|_| self.sketch(rng, &mut uplinks, &mut downlinks))
            .collect();

        let mut workload = self.empty();
        let link = workload.link_bytes_per_s() as f64;
        let offered = self.load * link * self.hosts as f64 * self.seconds;
        let unit = offered / sketches.iter().map(|sketch| sketch.volume).sum::<f64>();
        for (sketch, at) in sketches.iter().zip(arrivals(rng, self.stages)) {
            let bytes = sketch.volume * unit;
            // A straggler is late by about the time that a sender needs for its part.
            let sending_ms = 1e3 * bytes / sketch.senders.len() as f64 / link;
            let senders = sketch
                .senders
                .iter()
                .enumerate()
                .map(|(entry, &(host, part))| Sender {
                    host,
                    weight: if entry > 0 && rng.f64() < EMPTY_SENDERS {
                        0
                    } else {
                        (part * 1e4).ceil() as u64
                    },
                    ready_ms: if rng.f64() < LATE_SENDERS {
                        (sending_ms * rng.f64()).round()
                    } else {
                        0.0
                    },
                });
            let receivers = sketch.receivers.iter().map(|&(host, part)| Receiver {
                host,
                bytes: (bytes * part) as u64,
            });
            let ends = (senders.collect(), receivers.collect());
            self.add_stage(&mut workload, rng, at, ends);
        }
        workload
    }

    pub(super) fn empty(&self) -> Workload {
        Workload {
            hosts: self.hosts,
            link_gbps: self.link_gbps,
            stages: Vec::new(),
        }
    }

    /// It arrives `at` this share of the run.
    pub(super) fn add_stage(
        &self,
        workload: &mut Workload,
        rng: &mut Rng,
        at: f64,
        (senders, receivers): (Vec<Sender>, Vec<Receiver>),
    ) {
        workload.stages.push(Stage {
            id: format!("stage-{}", workload.stages.len()),
            arrival_ms: (at * self.seconds * 1e6).round() / 1e3,
            senders,
            receivers,
            declared: rng.f64() >= self.undeclared,
            percents: Vec::new(),
            open_batches: None,
        });
    }

    fn sketch(&self, rng: &mut Rng, uplinks: &mut [f64], downlinks: &mut [f64]) -> Sketch {
        let wide = (self.width as f64).powf(rng.f64().sqrt()).round() as usize;
        let narrow = rng.usize(1..=wide.div_ceil(8));
        let (senders, receivers) = match rng.u8(0..10) {
            0..4 => (wide, narrow),
            4..6 => (narrow, wide),
            _ => (wide, rng.usize(wide.div_ceil(2)..=wide)),
        };
        let volume = SIZE_RANGE.powf(rng.f64().powi(2)) * senders.min(receivers) as f64;
        Sketch {
            senders: place(rng, senders, volume, 0.2, uplinks),
            receivers: place(rng, receivers, volume, 0.4, downlinks),
            volume,
        }
    }
}

impl Workload {
    /// The same stages with uneven flows, and some flows absent. The mean load stays.
    #[must_use]
    pub fn ragged(mut self, seed: u64) -> Self {
        let rng = &mut Rng::with_seed(!seed);
        for stage in &mut self.stages {
            let percent = |flow| match flow > 0 && rng.f64() < ABSENT_FLOWS {
                true => 0,
                // The square of an exponential draw has a long tail, and a mean of 2.
                false => ((1.0 - rng.f64()).ln().powi(2) * 50.0 / (1.0 - ABSENT_FLOWS)) as u32 + 1,
            };
            let pairs = stage.senders.len() * stage.receivers.len();
            stage.percents = (0..pairs).map(percent).collect();
        }
        self
    }
}

/// Splits `volume` into parts that fall off with exponent `skew`, and finds each a host: the less
/// booked of two, as a job scheduler would, so that few links are overloaded for the whole run.
/// A host can be drawn twice.
fn place(
    rng: &mut Rng,
    entries: usize,
    volume: f64,
    skew: f64,
    booked: &mut [f64],
) -> Vec<(u32, f64)> {
    let parts: Vec<f64> = (1..=entries)
        .map(|rank| (rank as f64).powf(-skew))
        .collect();
    let whole: f64 = parts.iter().sum();
    let place_one = |part: f64| {
        let (one, other) = (rng.usize(..booked.len()), rng.usize(..booked.len()));
        let host = match rng.f64() < HOT_PLACEMENTS {
            true => one / 10,
            false if booked[one] <= booked[other] => one,
            false => other,
        };
        booked[host] += volume * part / whole;
        (host as u32, part / whole)
    };
    parts.into_iter().map(place_one).collect()
}

/// Ascending times, of which the last is 1.
fn arrivals(rng: &mut Rng, stages: usize) -> Vec<f64> {
    let (mut now, mut rush) = (0.0, false);
    let next = |_| {
        rush ^= rng.f64() < if rush { RUSH_ENDS } else { RUSH_STARTS };
        now += -(1.0 - rng.f64()).ln() / if rush { RUSH_FACTOR } else { 1.0 };
        now
    };
    let times: Vec<f64> = (0..stages).map(next).collect();
    times.into_iter().map(|time| time / now).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHAPE: Shape = Shape {
        hosts: 20,
        link_gbps: 0.1,
        stages: 300,
        seconds: 30.0,
        load: 0.5,
        width: 20,
        undeclared: 0.3,
    };

    #[test]
    fn a_seed_gives_one_valid_workload_at_the_requested_load() {
        let workload = SHAPE.generate(7);
        assert_ne!(workload, SHAPE.generate(8));
        assert!((workload.offered_load().unwrap() - 0.5).abs() < 1e-3);
        let mut text = Vec::new();
        SHAPE.generate(7).write(&mut text).unwrap();
        assert_eq!(
            Workload::parse(str::from_utf8(&text).unwrap()).unwrap(),
            workload
        );
    }

    #[test]
    fn a_ragged_workload_keeps_its_load_and_survives_writing() {
        let workload = SHAPE.generate(7).ragged(7);
        assert!((workload.offered_load().unwrap() - 0.5).abs() < 0.05);
        assert!(workload.flows() < SHAPE.generate(7).flows() * 4 / 5);
        let mut text = Vec::new();
        workload.write(&mut text).unwrap();
        assert_eq!(
            Workload::parse(str::from_utf8(&text).unwrap()),
            Ok(workload)
        );
    }

    #[test]
    fn it_has_the_awkward_cases() {
        let stages = SHAPE.generate(7).stages;
        let senders = || stages.iter().flat_map(|stage| &stage.senders);
        assert!(senders().any(|sender| sender.ready_ms > 0.0));
        assert!(senders().any(|sender| sender.weight == 0));
        assert!(stages.iter().any(|stage| !stage.declared));
        assert!(stages.iter().any(|s| {
            s.receivers[1..]
                .iter()
                .any(|r| r.host == s.receivers[0].host)
        }));
        let sizes = || stages.iter().map(Stage::bytes);
        assert!(sizes().max().unwrap() > 1000 * sizes().min().unwrap());
    }
}
