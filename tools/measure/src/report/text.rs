//! Reports as people read them in a terminal.

use std::fmt::{self, Display, Formatter};

use super::{Conditions, Kind, Outcome, Report};

/// How many violations and unfinished stages are spelled out. The JSON report has them all.
const LISTED: usize = 10;

pub fn duration(ms: f64) -> String {
    match ms {
        ..10.0 => format!("{ms:.1} ms"),
        ..1e3 => format!("{ms:.0} ms"),
        ..1e5 => format!("{:.2} s", ms / 1e3),
        _ => format!("{:.0} s", ms / 1e3),
    }
}

pub fn bytes(bytes: u64) -> String {
    let thousands = bytes.max(1).ilog10() as usize / 3;
    let unit = ["B", "kB", "MB", "GB", "TB", "PB", "EB"][thousands];
    let value = bytes as f64 / 1e3f64.powi(thousands as i32);
    format!("{} {unit}", (value * 10.0).round() / 10.0)
}

/// A whole number with commas between its thousands.
pub fn count(number: u64) -> String {
    match number {
        ..1000 => number.to_string(),
        _ => format!("{},{:03}", count(number / 1000), number % 1000),
    }
}

/// One row for each report, under a row of headings. Gain is against the fastest run of fair
/// sharing, if there is one.
pub(crate) fn table(reports: &[Report]) -> Vec<Vec<String>> {
    let is_fair = |report: &&Report| ["fair", "ideal-fair"].contains(&&*report.policy);
    let mean = |report: &Report| report.summary().mean_ms;
    let fair = (reports.iter().filter(is_fair)).min_by(|a, b| mean(a).total_cmp(&mean(b)));
    let headings = [
        "policy",
        "mean",
        "gain",
        "median",
        "p99",
        "largest 1%",
        "p99 slowdown",
        "complete",
        "verified",
    ];
    let row = |report: &Report| {
        let summary = report.summary();
        let gain = fair.and_then(|fair| report.gain_over(fair));
        vec![
            report.policy.clone(),
            duration(summary.mean_ms),
            gain.map_or("-".into(), |gain| format!("{gain:.2}x")),
            duration(summary.p50_ms),
            duration(summary.p99_ms),
            duration(summary.largest_mean_ms),
            format!("{:.1}", summary.slowdown_p99),
            format!("{} of {}", summary.complete, report.stages.len()),
            match (report.kind, report.verified) {
                (Kind::Fluid, _) => "-",
                (_, true) => "yes",
                (_, false) => "NO",
            }
            .into(),
        ]
    };
    std::iter::once(headings.map(String::from).to_vec())
        .chain(reports.iter().map(row))
        .collect()
}

/// Runs of one workload under different policies, side by side.
pub fn comparison(reports: &[Report]) -> String {
    let rows = table(reports);
    let width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
    let cell = |(column, text): (usize, &String)| match column {
        0 => format!("{text:<0$}", width(0)),
        _ => format!("{text:>0$}", width(column) + 2),
    };
    rows.iter()
        .map(|row| row.iter().enumerate().map(cell).collect::<String>() + "\n")
        .collect()
}

impl Display for Kind {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Real => "real",
            Self::Simulated => "simulated",
            Self::Fluid => "fluid model",
        })
    }
}

impl Display for Conditions {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let mbps = (self.link_gbps * 1e5).round() / 100.0;
        write!(f, "{} hosts at {mbps} Mbit/s", self.hosts)?;
        if let Some(load) = self.offered_load {
            write!(f, ", {:.0}% load", load * 100.0)?;
        }
        let scale = self.scale;
        write!(
            f,
            "; scale: bytes x{}, time x{}, link x{}",
            scale.bytes, scale.time, scale.link
        )?;
        write!(
            f,
            "; datagrams of {} B, queues of {}",
            self.datagram_bytes,
            bytes(self.queue_bytes)
        )?;
        write!(
            f,
            ", {} us added round trip, {}% loss",
            self.round_trip_us,
            self.loss * 100.0
        )?;
        if let Some(seed) = self.chaos_seed {
            write!(f, ", chaos seed {seed}")?;
        }
        self.other
            .iter()
            .try_for_each(|(name, value)| write!(f, ", {name} {value}"))
    }
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let s = self.summary();
        let line =
            |f: &mut Formatter<'_>, name: &str, text: String| writeln!(f, "  {name:<13} {text}");
        writeln!(
            f,
            "{:?} under {} ({})",
            self.conditions.workload, self.policy, self.kind
        )?;
        line(f, "conditions", self.conditions.to_string())?;
        line(
            f,
            "stages",
            format!(
                "{} complete, {} failed, {} refused",
                s.complete, s.failed, s.refused
            ),
        )?;
        line(
            f,
            "moved",
            format!("{} in {} flows", bytes(s.bytes), count(s.flows)),
        )?;
        let [mean, p50, p99, largest, alone] = [
            s.mean_ms,
            s.p50_ms,
            s.p99_ms,
            s.largest_mean_ms,
            s.alone_mean_ms,
        ]
        .map(duration);
        line(
            f,
            "completion",
            format!("mean {mean} (alone {alone}), median {p50}, p99 {p99}, largest 1% {largest}"),
        )?;
        line(
            f,
            "slowdown",
            format!("mean {:.2}, p99 {:.1}", s.slowdown_mean, s.slowdown_p99),
        )?;
        line(f, "longest wait", duration(self.longest_wait_ms))?;
        let [control, overhead] =
            [self.control_share_max, self.overhead_share_max].map(|share| share * 100.0);
        line(
            f,
            "worst link",
            format!("control {control:.2}%, all overhead {overhead:.2}%"),
        )?;
        for (name, value) in &self.figures {
            writeln!(f, "  {name} {}", (value * 1e4).round() / 1e4)?;
        }
        let unfinished = self
            .stages
            .iter()
            .filter(|stage| stage.outcome != Outcome::Complete);
        for stage in unfinished.take(LISTED) {
            let name = if stage.outcome == Outcome::Failed {
                "failed"
            } else {
                "refused"
            };
            let reason = stage.reason.as_deref().unwrap_or("no reason given");
            line(
                f,
                name,
                format!("{:?}: {}", stage.id, reason.escape_debug()),
            )?;
        }
        for violation in self.violations.iter().take(LISTED) {
            line(f, "VIOLATION", violation.clone())?;
        }
        line(
            f,
            "verified",
            if self.verified { "yes" } else { "NO" }.into(),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::report::StageResult;
    use crate::workload::{Scale, Workload};

    #[test]
    fn failing_a_slow_stage_is_no_gain() {
        let workload = Workload::parse("2 2\na 0 1 0 1 1:1\nb 1 1 0 1 1:1").unwrap();
        let run = |policy, results: [(Outcome, f64); 2]| {
            let conditions = Conditions::new("w", &workload, Scale::default());
            let stages = workload.stages.iter().zip(results);
            let result = |(stage, (outcome, ms))| StageResult::new(stage, 1, outcome, ms);
            Report {
                stages: stages.map(result).collect(),
                ..Report::new(policy, Kind::Real, conditions)
            }
        };
        let fair = run(
            "fair",
            [(Outcome::Complete, 10.0), (Outcome::Complete, 990.0)],
        );
        let other = run("other", [(Outcome::Complete, 20.0), (Outcome::Failed, 1.0)]);
        assert_eq!(table(&[fair, other])[2][2], "0.50x");
    }
}
