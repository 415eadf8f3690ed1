//! One timed transfer between some hosts, watched as it goes.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use tagflow_api::HostId;

use crate::testbed::{Flow, Stage, System, join};

const WATCH_PERIOD: Duration = Duration::from_millis(10);

pub struct Transfer {
    pub bytes: u64,
    /// The sender and the receiver of each flow.
    pub flows: Vec<(HostId, HostId)>,
    /// After this long, it is judged by what it has saved so far.
    pub limit: Duration,
}

/// What the watcher tells the case.
#[derive(Clone, Copy, PartialEq)]
pub enum Moment {
    /// A third of the bytes are saved, or a third of the time limit has passed.
    Midway,
    /// The timing is over. The conditions should ease, so that the rest arrives and is checked.
    End,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Point {
    pub seconds: f64,
    pub bytes: u64,
}

#[derive(Debug)]
pub struct Progress {
    /// In order, and the last is the end of the timing.
    points: Vec<Point>,
    midway: Option<Point>,
    pub cut_short: bool,
}

impl Transfer {
    pub fn run(&self, system: &dyn System, mut tell: impl FnMut(Moment)) -> Result<Progress> {
        let length = self.bytes / self.flows.len() as u64;
        let receivers = BTreeSet::from_iter(self.flows.iter().map(|flow| flow.1));
        let saved_bytes =
            || -> Result<u64> { receivers.iter().map(|&to| system.saved_bytes(to)).sum() };
        let flows = (0..).zip(&self.flows).map(|(number, &(from, to))| Flow {
            from,
            to,
            offset: number * length,
            length,
        });
        let stages = [Stage::at_once(flows.collect())];
        let mut progress = Progress {
            points: vec![Point::default()],
            midway: None,
            cut_short: false,
        };
        let (before, start) = (saved_bytes()?, SystemTime::now());
        let took = std::thread::scope(|scope| {
            let moving = scope.spawn(|| system.run(&stages, start));
            while !moving.is_finished() && !progress.cut_short {
                // If a receiver is gone, the run says why.
                let Ok(saved) = saved_bytes() else {
                    break;
                };
                let elapsed = start.elapsed().unwrap_or_default();
                let point = Point {
                    seconds: elapsed.as_secs_f64(),
                    bytes: saved.saturating_sub(before),
                };
                progress.points.push(point);
                progress.cut_short = elapsed > self.limit;
                let is_midway = point.bytes >= self.bytes / 3 || elapsed >= self.limit / 3;
                if is_midway && progress.midway.is_none() {
                    progress.midway = Some(point);
                    tell(Moment::Midway);
                }
                std::thread::sleep(WATCH_PERIOD);
            }
            tell(Moment::End);
            join(moving)
        })?;
        if !progress.cut_short {
            let (seconds, bytes) = (took[0].as_secs_f64(), stages[0].bytes());
            progress.points.retain(|point| point.seconds < seconds);
            progress.points.push(Point { seconds, bytes });
        }
        system.check()?;
        Ok(progress)
    }
}

impl Progress {
    pub fn end(&self) -> Point {
        self.points[self.points.len() - 1]
    }

    pub fn bytes_per_s(&self) -> f64 {
        self.rate_since(Point::default())
    }

    pub fn bytes_per_s_after_midway(&self) -> Option<f64> {
        let midway = self.midway.filter(|at| at.seconds < self.end().seconds)?;
        Some(self.rate_since(midway))
    }

    /// How much longer than the link needs it took to save `bytes` more after midway. A count of
    /// bytes, and not the first sign of life, so that neither a trickle nor old data passes for a
    /// recovery.
    pub fn recovery_seconds(&self, bytes: u64, link_bytes_per_s: f64) -> Option<f64> {
        let midway = self.midway?;
        let mut points = self.points.iter();
        let later = points.find(|point| point.bytes >= midway.bytes + bytes)?;
        let needed = (later.bytes - midway.bytes) as f64 / link_bytes_per_s;
        Some((later.seconds - midway.seconds - needed).max(0.0))
    }

    fn rate_since(&self, from: Point) -> f64 {
        let end = self.end();
        end.bytes.saturating_sub(from.bytes) as f64 / (end.seconds - from.seconds)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trickle_is_no_recovery() {
        let points = [(0.0, 0), (1.0, 100), (1.5, 103), (3.0, 105), (3.5, 150)];
        let points = points.map(|(seconds, bytes)| Point { seconds, bytes });
        let progress = Progress {
            points: points.into(),
            midway: Some(points[1]),
            cut_short: true,
        };
        assert_eq!(progress.recovery_seconds(30, 100.0), Some(2.0));
        assert_eq!(progress.recovery_seconds(60, 100.0), None);
        assert_eq!(progress.bytes_per_s_after_midway(), Some(20.0));
    }
}
