//! Statistics over a run's stages.

use serde::Serialize;

use super::{Outcome, StageResult};

/// Times and slowdowns cover complete stages only, and are 0 if there is none.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Summary {
    pub complete: usize,
    pub failed: usize,
    pub refused: usize,
    pub bytes: u64,
    pub flows: u64,
    pub mean_ms: f64,
    pub p50_ms: f64,
    pub p95_ms: f64,
    pub p99_ms: f64,
    /// The mean of the top 1% of stages by bytes.
    pub largest_mean_ms: f64,
    pub alone_mean_ms: f64,
    pub slowdown_mean: f64,
    pub slowdown_p99: f64,
}

impl Summary {
    pub fn of(stages: &[StageResult]) -> Self {
        let with = |outcome| stages.iter().filter(move |stage| stage.outcome == outcome);
        let mut complete: Vec<&StageResult> = with(Outcome::Complete).collect();
        complete.sort_by_key(|stage| std::cmp::Reverse(stage.bytes));
        let times = sorted(&complete, |stage| stage.completion_ms);
        let slowdowns = sorted(&complete, StageResult::slowdown);
        let largest = &complete[..complete.len().div_ceil(100)];
        Self {
            complete: complete.len(),
            failed: with(Outcome::Failed).count(),
            refused: with(Outcome::Refused).count(),
            bytes: complete.iter().map(|stage| stage.bytes).sum(),
            flows: complete.iter().map(|stage| stage.flows).sum(),
            mean_ms: mean(&times),
            p50_ms: quantile(&times, 0.5),
            p95_ms: quantile(&times, 0.95),
            p99_ms: quantile(&times, 0.99),
            largest_mean_ms: mean(&sorted(largest, |stage| stage.completion_ms)),
            alone_mean_ms: mean(&sorted(&complete, |stage| stage.alone_ms)),
            slowdown_mean: mean(&slowdowns),
            slowdown_p99: quantile(&slowdowns, 0.99),
        }
    }
}

fn sorted(stages: &[&StageResult], figure: impl Fn(&StageResult) -> f64) -> Vec<f64> {
    let mut values: Vec<f64> = stages.iter().map(|stage| figure(stage)).collect();
    values.sort_by(f64::total_cmp);
    values
}

fn mean(values: &[f64]) -> f64 {
    values.iter().sum::<f64>() / values.len().max(1) as f64
}

/// The nearest-rank quantile of sorted values.
pub fn quantile(sorted: &[f64], share: f64) -> f64 {
    let rank = (sorted.len() as f64 * share).ceil() as usize;
    sorted.get(rank.saturating_sub(1)).copied().unwrap_or(0.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stages_that_did_not_complete_are_counted_but_not_timed() {
        let stage = |n: u32| StageResult {
            id: n.to_string(),
            outcome: if n <= 200 {
                Outcome::Complete
            } else {
                Outcome::Refused
            },
            bytes: u64::from(1000 - n),
            flows: 1,
            arrival_ms: 0.0,
            completion_ms: f64::from(n),
            alone_ms: 5.0,
            reason: None,
        };
        let summary = Summary::of(&(1..=203).map(stage).collect::<Vec<_>>());
        assert_eq!(
            (summary.complete, summary.failed, summary.refused),
            (200, 0, 3)
        );
        assert_eq!(
            (summary.mean_ms, summary.p50_ms, summary.p99_ms),
            (100.5, 100.0, 198.0)
        );
        assert_eq!((summary.largest_mean_ms, summary.slowdown_p99), (1.5, 20.3));
    }
}
