//! Joins the reports of a replay that ran on several machines.

use serde::{Deserialize, Serialize};

use super::Report;

/// Marks a report as one machine's. It has the stages whose position in the workload, modulo
/// `machines`, is `machine`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub machine: usize,
    pub machines: usize,
    /// The run's start, in milliseconds since the Unix epoch, which tells runs apart.
    pub start_ms: u64,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum MergeError {
    #[error("a report is not one machine's part of a replay")]
    NotAPart,
    #[error("the reports are of different runs")]
    DifferentRuns,
    #[error("there are {found} reports from machine {machine}, and there must be one")]
    NotOneEach { machine: usize, found: usize },
}

impl Report {
    /// Figures whose name has `_max` or `_p99` keep the worst machine's value. Others add up.
    pub fn merge(mut parts: Vec<Report>) -> Result<Report, MergeError> {
        let marks: Option<Vec<Part>> = parts.iter().map(|report| report.part).collect();
        let marks = marks
            .filter(|marks| !marks.is_empty())
            .ok_or(MergeError::NotAPart)?;
        let machines = marks[0].machines;
        if marks
            .iter()
            .any(|mark| (mark.start_ms, mark.machines) != (marks[0].start_ms, machines))
        {
            return Err(MergeError::DifferentRuns);
        }
        for machine in 0..machines {
            let found = marks.iter().filter(|mark| mark.machine == machine).count();
            if found != 1 {
                return Err(MergeError::NotOneEach { machine, found });
            }
        }
        parts.sort_by_key(|report| report.part.map(|part| part.machine));

        let mut whole = Report::new(&parts[0].policy, parts[0].kind, parts[0].conditions.clone());
        let all_verified = parts.iter().all(|part| part.verified);
        for round in 0..parts[0].stages.len() {
            whole.stages.extend(
                parts
                    .iter()
                    .filter_map(|part| part.stages.get(round).cloned()),
            );
        }
        for part in parts {
            whole.control_share_max = whole.control_share_max.max(part.control_share_max);
            whole.overhead_share_max = whole.overhead_share_max.max(part.overhead_share_max);
            whole.longest_wait_ms = whole.longest_wait_ms.max(part.longest_wait_ms);
            whole.violations.extend(part.violations);
            whole.timeline = whole.timeline.or(part.timeline);
            for (name, value) in part.figures {
                let is_worst = name.contains("_max") || name.contains("_p99");
                let figure = whole.figures.entry(name).or_default();
                *figure = if is_worst {
                    figure.max(value)
                } else {
                    *figure + value
                };
            }
        }
        // Each machine checks only what its own hosts received, and cannot tell what is missing.
        whole.violations.extend(whole.unchecked());
        whole.verified = all_verified && whole.violations.is_empty();
        Ok(whole)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::report::{Conditions, Kind, Outcome, StageResult};
    use crate::workload::{Scale, Workload};

    fn part(machine: usize) -> Report {
        let workload = Workload::parse("2 3\na 0 1 0 1 1:1\nb 1 1 0 1 1:1\nc 2 1 0 1 1:1").unwrap();
        let mut report = Report::new(
            "fair",
            Kind::Real,
            Conditions::new("w", &workload, Scale::default()),
        );
        report.part = Some(Part {
            machine,
            machines: 2,
            start_ms: 9,
        });
        report.verified = machine == 0;
        report.figures = [("cpu_s".into(), 2.0), ("memory_max_mib".into(), 3.0)].into();
        let own = workload.stages.iter().skip(machine).step_by(2);
        report.stages = own
            .map(|stage| StageResult::new(stage, 1, Outcome::Complete, 1.0))
            .collect();
        report
    }

    #[test]
    fn parts_join_in_the_workloads_order() {
        let whole = Report::merge(vec![part(1), part(0)]).unwrap();
        assert!(
            whole
                .stages
                .iter()
                .map(|stage| &*stage.id)
                .eq(["a", "b", "c"])
        );
        assert_eq!(
            (whole.figures["cpu_s"], whole.figures["memory_max_mib"]),
            (4.0, 3.0)
        );
        assert!(!whole.verified);
    }

    #[test]
    fn the_whole_is_verified_only_if_the_parts_checked_every_flow() {
        let merged = |flows: [f64; 2]| {
            let checked = |machine: usize| {
                let mut report = part(machine);
                let bytes = flows[machine] * report.stages[0].bytes as f64;
                report
                    .figures
                    .insert("checked_flows".into(), flows[machine]);
                report.figures.insert("checked_bytes".into(), bytes);
                report.verified = true;
                report
            };
            Report::merge(vec![checked(0), checked(1)]).unwrap()
        };
        assert!(merged([1.0, 2.0]).passed());
        let short = merged([1.0, 1.0]);
        assert!(!short.verified && short.violations[0].contains("2 of 3 flows"));
    }

    #[test]
    fn a_missing_part_is_refused() {
        let missing = MergeError::NotOneEach {
            machine: 1,
            found: 0,
        };
        assert_eq!(Report::merge(vec![part(0)]), Err(missing));
    }
}
