//! A forecast in words, and as a table.

use std::collections::BTreeMap;
use std::fmt;

use tagflow_measure::report::{bytes, count, duration};

use crate::forecast::{Forecast, StageTimes, Times};

/// A change by less than this share is within the model's error.
const NOTICEABLE: f64 = 0.05;
/// The model fits the logs if their times differ by less than this factor.
const FIT: f64 = 1.3;

impl Times {
    fn sum<'a>(all: impl Iterator<Item = &'a Self>) -> Self {
        all.fold(Self::default(), |sum, it| Self {
            logged_ms: sum.logged_ms + it.logged_ms,
            fair_ms: sum.fair_ms + it.fair_ms,
            tagflow_ms: sum.tagflow_ms + it.tagflow_ms,
        })
    }

    pub fn gain(&self) -> f64 {
        self.fair_ms.max(1.0) / self.tagflow_ms.max(1.0)
    }

    pub(crate) fn cells(&self, divisor: usize) -> [String; 4] {
        let mean = |ms: f64| duration(ms / divisor as f64);
        let [logged, fair, tagflow] = [self.logged_ms, self.fair_ms, self.tagflow_ms].map(mean);
        [logged, fair, tagflow, format!("{:.2}x", self.gain())]
    }
}

impl Forecast {
    /// The stages that read from other hosts.
    pub(crate) fn shuffles(&self) -> impl Iterator<Item = &StageTimes> {
        self.stages.iter().filter(|stage| stage.bytes > 0)
    }

    pub(crate) fn facts(&self) -> [String; 2] {
        let moved = self.shuffles().map(|it| it.bytes);
        [
            format!(
                "{} ran {} in {}, on {} with links of {} Gbps.",
                counted(self.applications.len(), "application"),
                counted(self.stages.len(), "stage"),
                duration(self.span_ms),
                counted(self.hosts, "host"),
                self.link_gbps,
            ),
            format!(
                "{} read {} from other hosts. Tasks waited for shuffles {:.1}% of their time.",
                counted(self.shuffles().count(), "stage"),
                bytes(moved.fold(0, u64::saturating_add)),
                100.0 * self.wait_ms / self.task_ms.max(1.0),
            ),
        ]
    }

    /// Mean times, under a row of headings.
    pub(crate) fn table(&self) -> Vec<Vec<String>> {
        let mut by_size = BTreeMap::<u32, Vec<&Times>>::new();
        for stage in self.shuffles() {
            let digits = stage.bytes.ilog10().clamp(5, 17) + 1;
            by_size.entry(digits).or_default().push(&stage.times);
        }
        let sizes = by_size.into_iter().map(|(digits, times)| {
            let limit = bytes(10u64.pow(digits));
            (format!("stages under {limit}"), times)
        });
        let shuffles = self.shuffles().map(|it| &it.times).collect();
        let applications = self.applications.iter().map(|it| &it.times).collect();
        let groups = sizes.chain([
            ("stages that shuffle".into(), shuffles),
            ("applications".into(), applications),
        ]);
        let headings = ["mean of", "count", "logged", "fair", "Tagflow", "gain"];
        let mut rows = vec![headings.map(String::from).to_vec()];
        for (name, times) in groups.filter(|(_, times)| !times.is_empty()) {
            let cells = Times::sum(times.iter().copied()).cells(times.len());
            rows.push([&[name, count(times.len() as u64)][..], &cells].concat());
        }
        rows
    }

    pub fn verdict(&self) -> String {
        let all = Times::sum(self.stages.iter().map(|it| &it.times));
        let shuffles = Times::sum(self.shuffles().map(|it| &it.times));
        let gains = || self.applications.iter().map(|it| it.times.gain());
        let sooner = gains().filter(|&gain| gain > 1.0 + NOTICEABLE).count();
        let later = gains().filter(|&gain| gain < 1.0 - NOTICEABLE).count();
        let applications = format!(
            "Of {}, {sooner} would finish over 5% sooner, and {later} over 5% later.",
            counted(self.applications.len(), "application")
        );
        if all.gain() > 1.0 + NOTICEABLE {
            return format!(
                "Tagflow would help: stages that shuffle would be {:.2} times as fast. {applications}",
                shuffles.gain()
            );
        }
        if sooner > later {
            return format!("There is little to gain overall. {applications}");
        }
        let on_links: f64 = (self.shuffles().map(|it| it.times.fair_ms - it.work_ms)).sum();
        let reason = if self.shuffles().next().is_none() {
            "no stage reads a shuffle from another host".into()
        } else if on_links <= NOTICEABLE * all.fair_ms {
            let share = 100.0 * on_links.max(0.0) / all.fair_ms.max(1.0);
            format!("the links account for only {share:.1}% of the stages' time")
        } else {
            "stages wait for their own bytes, or for their equals', and no order shortens that"
                .into()
        };
        let cost = match 100.0 * (1.0 / all.gain() - 1.0) {
            ..0.5 => String::new(),
            percent => format!(" Stages would take about {percent:.0}% longer."),
        };
        format!("There is nothing to gain in speed: {reason}.{cost}")
    }

    /// Reasons to trust it less.
    pub(crate) fn notes(&self) -> Vec<String> {
        let shuffles = Times::sum(self.shuffles().map(|it| &it.times));
        let fit = shuffles.fair_ms.max(1.0) / shuffles.logged_ms.max(1.0);
        let mut notes = Vec::new();
        if fit < 1.0 / FIT {
            notes.push(format!(
                "Shuffles took {:.1} times as long in the logs as these links explain. Slower links, \
                 traffic that is not in these logs, or slow disks may be the cause.",
                1.0 / fit
            ));
        } else if fit > FIT {
            notes.push(format!(
                "Shuffles were {fit:.1} times as fast in the logs as these links allow. Check the rate."
            ));
        }
        if self.hosts < self.logged_hosts {
            let named = counted(self.logged_hosts, "host");
            notes.push(format!(
                "The logs name {named}, which were dealt in turn to {}.",
                self.hosts
            ));
        }
        for (logs, what) in [
            (
                self.unfinished_logs,
                "unfinished, and read up to the last whole event",
            ),
            (
                self.compacted_logs,
                "compacted by Spark, which drops finished jobs",
            ),
        ] {
            if logs > 0 {
                notes.push(format!("{}: {what}.", counted(logs, "log")));
            }
        }
        notes
    }
}

/// It has no name from a log, so a terminal can show it as it is.
impl fmt::Display for Forecast {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{}\n", self.facts().join("\n"))?;
        for row in self.table() {
            write!(f, "{:20}", row[0])?;
            (row[1..].iter()).try_for_each(|cell| write!(f, " {cell:>9}"))?;
            writeln!(f)?;
        }
        writeln!(f, "\n{}", self.verdict())?;
        (self.notes().iter()).try_for_each(|note| writeln!(f, "Note: {note}"))
    }
}

fn counted(number: usize, noun: &str) -> String {
    let plural = if number == 1 { "" } else { "s" };
    format!("{} {noun}{plural}", count(number as u64))
}
