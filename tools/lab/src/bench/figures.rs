//! What a benchmark found, as text and as JSON.

use std::collections::BTreeSet;
use std::fmt;

use serde_json::{Map, Value, json};

use super::Options;

/// Named figures in the order they were met, each with the value of every run.
#[derive(Debug, Default)]
pub struct Figures {
    runs: Vec<(String, Vec<f64>)>,
    /// Limits of the machine that daemons said they met.
    pub warnings: BTreeSet<String>,
}

impl Figures {
    pub(super) fn add(&mut self, key: impl Into<String>, value: f64) {
        let key = key.into();
        match self.runs.iter_mut().find(|(known, _)| *known == key) {
            Some((_, values)) => values.push(value),
            None => self.runs.push((key, vec![value])),
        }
    }

    pub(super) fn suffix(&mut self, suffix: &str) {
        self.runs
            .iter_mut()
            .for_each(|(key, _)| key.push_str(suffix));
    }

    pub(super) fn merge(&mut self, other: Self) {
        self.runs.extend(other.runs);
        self.warnings.extend(other.warnings);
    }

    /// Each figure's median under its name, and every run's value under `runs`.
    pub fn to_json(&self, options: &Options) -> Value {
        let each = |value: fn(&[f64]) -> Value| -> Map<String, Value> {
            self.runs
                .iter()
                .map(|(key, values)| (key.clone(), value(values)))
                .collect()
        };
        let mut report = Value::Object(each(|values| quantile(values, 0.5).into()));
        report["runs"] = each(|values| values.into()).into();
        report["warnings"] = json!(self.warnings);
        // A wrong byte ends the benchmark with an error, before there is any report.
        report["verified"] = true.into();
        report["conditions"] = json!({
            "kind": "real",
            "cores": super::cores(),
            "scale": options.scale,
            "mtus": options.mtus,
            "link_gbps": options.link_gbps,
            "settings": options.settings,
            "disk_root": options.disk_root.display().to_string(),
            "memory_root": options.memory_root.display().to_string(),
        });
        report
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        for (key, values) in &self.runs {
            let [least, median, most] = [0.0, 0.5, 1.0].map(|share| quantile(values, share));
            let digits = if median < 100.0 { 2 } else { 0 };
            write!(f, "{key:<34}{median:>9.digits$}")?;
            if least < most {
                write!(f, "  ({least:.digits$} to {most:.digits$})")?;
            }
            writeln!(f)?;
        }
        self.warnings
            .iter()
            .try_for_each(|warning| writeln!(f, "  a daemon says: {warning}"))
    }
}

/// By nearest rank. `values` is not empty.
pub(super) fn quantile(values: &[f64], share: f64) -> f64 {
    let mut sorted = values.to_vec();
    sorted.sort_by(f64::total_cmp);
    tagflow_measure::report::quantile(&sorted, share)
}
