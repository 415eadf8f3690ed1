//! Seeded workloads of all-to-all exchanges, as a query engine's shuffles are.
//!
//! Each stage has its mappers and reducers on different hosts of any number, from a pair of flows
//! to the widest. Wider stages are also larger, some hosts are busier than others, and arrivals
//! have one long burst.

use fastrand::Rng;

use super::{Receiver, Sender, Shape, Workload};

/// A burst of this many times the usual arrivals, over this part of the run.
const BURST_FACTOR: f64 = 3.0;
const BURST: std::ops::Range<f64> = 0.45..0.55;
/// The standard deviations of the logarithms of a stage's bytes for each host, of a reducer's part,
/// of a mapper's, and of a host's appeal to the job scheduler.
const STAGE_SPREAD: f64 = 1.5;
const REDUCER_SPREAD: f64 = 0.4;
const MAPPER_SPREAD: f64 = 0.2;
const HOST_SPREAD: f64 = 0.3;
/// No draw lies further from its mean than this many deviations.
const FURTHEST: f64 = 2.5;
/// A host gets no more work once it has this many times the mean.
const BUSIEST: f64 = 1.5;
const LATE_SENDERS: f64 = 0.08;

impl Shape {
    /// The same seed gives the same workload. `hosts`, `stages` and `width` must be at least 1.
    pub fn exchanges(&self, seed: u64) -> Workload {
        let rng = &mut Rng::with_seed(seed);
        let sketches: Vec<_> = (0..self.stages).map(|_| self.draw_size(rng)).collect();
        let mut times: Vec<_> = (0..self.stages).map(|_| arrival(rng)).collect();
        times.sort_by(f64::total_cmp);
        let mut workload = self.empty();
        let link = workload.link_bytes_per_s() as f64;
        let each_host = self.load * link * self.seconds;
        let unit = each_host * self.hosts as f64 / sketches.iter().map(|s| s.2).sum::<f64>();
        let appeal: Vec<_> = (0..self.hosts).map(|_| skewed(rng, HOST_SPREAD)).collect();
        let [mut uplinks, mut downlinks] = [(); 2].map(|()| Bookings {
            appeal: &appeal,
            left: vec![BUSIEST * each_host; self.hosts],
        });

        for (number, (mappers, reducers, volume)) in sketches.into_iter().enumerate() {
            let sent = split(rng, volume * unit, mappers, MAPPER_SPREAD);
            let received = split(rng, volume * unit, reducers, REDUCER_SPREAD);
            let senders = uplinks.place(rng, &sent).into_iter().zip(&sent);
            let receivers = downlinks.place(rng, &received).into_iter().zip(&received);
            let senders = senders.map(|(host, bytes)| Sender {
                host,
                weight: (1e2 * mappers as f64 * bytes / (volume * unit))
                    .ceil()
                    .max(1.0) as u64,
                // A straggler is late by up to the time that it needs for its part.
                ready_ms: match rng.f64() < LATE_SENDERS {
                    true => (1e3 * bytes / link * rng.f64()).round(),
                    false => 0.0,
                },
            });
            let receivers = receivers.map(|(host, &bytes)| Receiver {
                host,
                bytes: bytes as u64,
            });
            let at = times[number] / times[self.stages - 1];
            let ends = (senders.collect(), receivers.collect());
            self.add_stage(&mut workload, rng, at, ends);
        }
        workload
    }

    /// Mappers, reducers, and bytes in no unit. Each doubling of the hosts is as likely as the next.
    fn draw_size(&self, rng: &mut Rng) -> (usize, usize, f64) {
        let widest = self.width.min(self.hosts) as f64;
        let side = 1.5 * (widest / 1.5).powf(rng.f64());
        let lopsided = skewed(rng, 0.5);
        let [mappers, reducers] =
            [side * lopsided, side / lopsided].map(|n| n.round().clamp(1.0, widest));
        let volume = skewed(rng, STAGE_SPREAD) * mappers.min(reducers).powf(1.5);
        (mappers as usize, reducers as usize, volume)
    }
}

/// A log-normal draw with a median of 1.
fn skewed(rng: &mut Rng, spread: f64) -> f64 {
    let normal = (-2.0 * (1.0 - rng.f64()).ln()).sqrt() * (std::f64::consts::TAU * rng.f64()).cos();
    (spread * normal.clamp(-FURTHEST, FURTHEST)).exp()
}

fn split(rng: &mut Rng, bytes: f64, parts: usize, spread: f64) -> Vec<f64> {
    let parts: Vec<f64> = (0..parts).map(|_| skewed(rng, spread)).collect();
    let whole: f64 = parts.iter().sum();
    parts.into_iter().map(|part| bytes * part / whole).collect()
}

/// A time above 0 and up to 1.
fn arrival(rng: &mut Rng) -> f64 {
    loop {
        let at = 1.0 - rng.f64();
        if BURST.contains(&at) || rng.f64() < 1.0 / BURST_FACTOR {
            return at;
        }
    }
}

/// The hosts' links in one direction.
struct Bookings<'a> {
    appeal: &'a [f64],
    /// The bytes that each can still be given.
    left: Vec<f64>,
}

impl Bookings<'_> {
    /// A different host for each part, drawn by appeal. Those that are full come last.
    fn place(&mut self, rng: &mut Rng, parts: &[f64]) -> Vec<u32> {
        let largest = parts.iter().copied().fold(0.0, f64::max);
        let lot = |host: usize| {
            let wait = -(1.0 - rng.f64()).ln() / self.appeal[host];
            (self.left[host] < largest, wait.abs().to_bits(), host as u32)
        };
        let mut lots: Vec<_> = (0..self.left.len()).map(lot).collect();
        lots.select_nth_unstable(parts.len() - 1);
        lots.truncate(parts.len());
        lots.sort();
        let book = |(&(.., host), bytes): (&(_, _, u32), &f64)| {
            self.left[host as usize] -= bytes;
            host
        };
        lots.iter().zip(parts).map(book).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::workload::{Named, Stage};

    #[test]
    fn a_seed_gives_one_valid_workload_with_its_load_and_its_burst() {
        let shape = Named::Rack.shape();
        let workload = shape.exchanges(7);
        assert_ne!(workload, shape.exchanges(8));
        assert!((workload.offered_load().unwrap() - shape.load).abs() < 1e-3);
        let mut text = Vec::new();
        shape.exchanges(7).write(&mut text).unwrap();
        assert_eq!(
            Workload::parse(str::from_utf8(&text).unwrap()).as_ref(),
            Ok(&workload)
        );

        let in_burst = |stage: &&Stage| BURST.contains(&(stage.arrival_ms / workload.span_ms()));
        assert!((80..120).contains(&workload.stages.iter().filter(in_burst).count()));
        for stage in &workload.stages {
            let hosts = BTreeSet::from_iter(stage.senders.iter().map(|sender| sender.host));
            assert_eq!(hosts.len(), stage.senders.len());
        }
        let flows = || workload.stages.iter().map(Stage::flows);
        assert!(flows().min().unwrap() <= 2 && flows().max().unwrap() > 1_000);
    }
}
