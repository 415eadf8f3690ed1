//! The charts that compare runs.

use std::collections::BTreeMap;

use super::plot::{Axis, Plot};
use crate::report::{Report, StageResult, Timeline, bytes, count, duration, quantile};
use crate::workload::BYTES_PER_GBIT;

/// Told apart with any common colour blindness.
const SERIES: [&str; 6] = [
    "#d55e00", "#009e73", "#0072b2", "#cc79a7", "#e69f00", "#56b4e9",
];
const ALONE: &str = "#aab0ba";
/// Bounds the page's size. Lines always use every stage.
const MOST_DOTS: usize = 600;
const CURVE_POINTS: u32 = 400;

/// The hue of the smallest stage on a timeline, and of the largest.
pub const SIZE_HUES: [f64; 2] = [10.0, 250.0];

pub fn colour(series: usize) -> &'static str {
    SERIES[series % SERIES.len()]
}

pub fn distributions(reports: &[Report]) -> String {
    let times = reports
        .iter()
        .flat_map(Report::complete_stages)
        .map(|stage| stage.completion_ms);
    let x = Axis::decades("completion time", times, 1.0, round_duration);
    let mut plot = Plot::new(
        560.0,
        360.0,
        x,
        Axis::linear("stages complete by then", 1.0, percent),
    );
    let mut curve = |report: &Report, figure: fn(&StageResult) -> f64, colour| {
        let mut values: Vec<f64> = report.complete_stages().map(figure).collect();
        values.sort_by(f64::total_cmp);
        // A run with failed stages never reaches the top.
        let reach = values.len() as f64 / report.stages.len().max(1) as f64;
        let shares = (0..=CURVE_POINTS).map(|n| f64::from(n) / f64::from(CURVE_POINTS));
        plot.line(
            &shares
                .map(|share| (quantile(&values, share), share * reach))
                .collect::<Vec<_>>(),
            colour,
        );
    };
    curve(&reports[0], |stage| stage.alone_ms, ALONE);
    for (series, report) in reports.iter().enumerate() {
        curve(report, |stage| stage.completion_ms, colour(series));
    }
    let mut names = names(reports);
    names.push(("alone", ALONE));
    plot.legend(names.into_iter(), true);
    plot.finish("Distribution of completion times")
}

pub fn slowdown_by_size(reports: &[Report]) -> String {
    let stages = || reports.iter().flat_map(Report::complete_stages);
    let x = size_axis(stages());
    let y = Axis::decades("slowdown", stages().map(StageResult::slowdown), 1.0, |v| {
        format!("{}x", count(v as u64))
    });
    let mut plot = Plot::new(560.0, 360.0, x, y);
    for (series, report) in reports.iter().enumerate() {
        for stage in report
            .complete_stages()
            .step_by(report.stages.len() / MOST_DOTS + 1)
        {
            plot.dot(
                (stage.bytes as f64, stage.slowdown()),
                colour(series),
                0.25,
                &hint(stage),
            );
        }
    }
    for (series, report) in reports.iter().enumerate() {
        let mut by_size: Vec<&StageResult> = report.complete_stages().collect();
        by_size.sort_by_key(|stage| stage.bytes);
        let median = |tenth: &[&StageResult]| {
            let mut slowdowns: Vec<f64> = tenth.iter().map(|stage| stage.slowdown()).collect();
            slowdowns.sort_by(f64::total_cmp);
            (
                tenth[tenth.len() / 2].bytes as f64,
                quantile(&slowdowns, 0.5),
            )
        };
        let tenths = by_size.chunks(by_size.len().div_ceil(10).max(1));
        plot.line(&tenths.map(median).collect::<Vec<_>>(), colour(series));
    }
    plot.legend(names(reports).into_iter(), false);
    plot.finish("Slowdown by stage size")
}

/// One downlink's use until `end_ms`, stacked by stage. A stage has the same colour in every run.
pub fn timeline(report: &Report, timeline: &Timeline, end_ms: f64) -> String {
    let x = Axis::linear("time", end_ms, round_duration);
    let mut plot = Plot::new(
        1140.0,
        190.0,
        x,
        Axis::linear("share of the link", 1.0, percent),
    );
    let capacity = report.conditions.link_gbps * BYTES_PER_GBIT * timeline.step_ms / 1e3;
    let mut boxes: BTreeMap<usize, Vec<[(f64, f64); 2]>> = BTreeMap::new();
    for (step, served) in timeline.steps.iter().enumerate() {
        // Sampling can put a little more than the link's capacity in one step.
        let full = capacity.max(served.values().sum::<u64>() as f64);
        let (start_ms, mut floor) = (step as f64 * timeline.step_ms, 0.0);
        for (&stage, &bytes) in served {
            let ceiling = floor + bytes as f64 / full;
            boxes
                .entry(stage)
                .or_default()
                .push([(start_ms, floor), (start_ms + timeline.step_ms, ceiling)]);
            floor = ceiling;
        }
    }
    let bytes_up_to = |most: u64| {
        let sizes = report.stages.iter().map(|stage| stage.bytes);
        sizes.filter(|&bytes| bytes <= most).sum::<u64>() as f64
    };
    for (number, corners) in boxes {
        let Some(stage) = report.stages.get(number) else {
            continue;
        };
        // By the share of all bytes that are in stages no larger, so each hue covers a like area.
        let place = bytes_up_to(stage.bytes) / bytes_up_to(u64::MAX).max(1.0);
        let hue = SIZE_HUES[0] + (SIZE_HUES[1] - SIZE_HUES[0]) * place;
        // Lightness tells apart stages of like size.
        let lightness = 36 + number * 17 % 36;
        plot.boxes(
            &corners,
            &format!("hsl({hue:.0} 62% {lightness}%)"),
            &hint(stage),
        );
    }
    plot.finish("Stages that held the link")
}

/// Each policy's gain over the `fair` run at the same offered load, as an SVG document.
pub fn gain_by_load(reports: &[Report]) -> String {
    let mut curves: BTreeMap<&str, Vec<(f64, f64)>> = BTreeMap::new();
    for fair in reports.iter().filter(|report| report.policy == "fair") {
        let Some(load) = fair.conditions.offered_load else {
            continue;
        };
        for report in reports
            .iter()
            .filter(|report| report.conditions.offered_load == Some(load))
        {
            if let Some(gain) = report.gain_over(fair) {
                curves.entry(&report.policy).or_default().push((load, gain));
            }
        }
    }
    let most =
        |part: fn(&(f64, f64)) -> f64| curves.values().flatten().map(part).fold(0.0, f64::max);
    let x = Axis::linear("offered load", most(|point| point.0), percent);
    let y = Axis::linear("gain in mean completion time", most(|point| point.1), |v| {
        format!("{}x", tidy(v))
    });
    let mut plot = Plot::new(640.0, 360.0, x, y);
    for (series, points) in curves.values_mut().enumerate() {
        points.sort_by(|a, b| a.0.total_cmp(&b.0));
        plot.line(points, colour(series));
        for &(load, gain) in points.iter() {
            plot.dot(
                (load, gain),
                colour(series),
                1.0,
                &format!("{gain:.2}x at {}", percent(load)),
            );
        }
    }
    plot.legend(
        curves
            .keys()
            .enumerate()
            .map(|(series, name)| (*name, colour(series))),
        false,
    );
    plot.finish("Gain over fair sharing against load")
}

fn names(reports: &[Report]) -> Vec<(&str, &str)> {
    reports
        .iter()
        .enumerate()
        .map(|(series, report)| (&*report.policy, colour(series)))
        .collect()
}

fn size_axis<'a>(stages: impl Iterator<Item = &'a StageResult>) -> Axis {
    Axis::decades(
        "stage size",
        stages.map(|stage| stage.bytes as f64),
        1e3,
        |v| bytes(v as u64),
    )
}

fn hint(stage: &StageResult) -> String {
    let (taken, alone) = (duration(stage.completion_ms), duration(stage.alone_ms));
    format!(
        "{}: {} in {} flows, {taken} ({alone} alone)",
        stage.id,
        bytes(stage.bytes),
        count(stage.flows)
    )
}

fn round_duration(ms: f64) -> String {
    if ms > 0.0 && ms < 1e3 {
        format!("{} ms", tidy(ms))
    } else {
        format!("{} s", tidy(ms / 1e3))
    }
}

fn percent(share: f64) -> String {
    format!("{}%", tidy(share * 100.0))
}

/// Drops the rounding error that a multiple of a decimal step picks up.
fn tidy(value: f64) -> f64 {
    (value * 100.0).round() / 100.0
}
