//! A self-contained page that compares runs of one workload. It has no script and loads nothing.

mod charts;
mod plot;

use html_escape::encode_safe as escape;

use crate::report::{self, Report, bytes, count};

pub use charts::gain_by_load;

/// How many violations and unfinished stages of each run are spelled out.
const LISTED: usize = 20;

/// The first report supplies the heading and the conditions. With no report the page is empty.
pub fn page(reports: &[Report]) -> String {
    let Some(first) = reports.first() else {
        return String::new();
    };
    let total = |figure: fn(&report::StageResult) -> u64| first.stages.iter().map(figure).sum();
    format!(
        "<!doctype html>\n<html lang='en'><head><meta charset='utf-8'>\
         <meta name='viewport' content='width=device-width'><title>Tagflow: {name}</title>\
         <style>{style}</style></head><body>\n\
         <h1>{name}<span class='kind'>{kind}</span></h1>\
         <p>{stages} stages, {flows} flows, {bytes}. {conditions}.</p>\n{table}{trouble}\
         <div class='pair'><section><h2>Completion times</h2>\
         <p>Further left is faster. Alone is each stage on an empty, ideal fabric.</p>{distributions}</section>\
         <section><h2>Slowdown by size</h2>\
         <p>Completion over time alone. Lines join the medians of each tenth by size.</p>{slowdowns}</section></div>\
         {timelines}</body></html>\n",
        name = escape(&first.conditions.workload),
        style = include_str!("style.css"),
        kind = first.kind,
        stages = count(first.stages.len() as u64),
        flows = count(total(|stage| stage.flows)),
        bytes = bytes(total(|stage| stage.bytes)),
        conditions = escape(&first.conditions.to_string()),
        table = table(reports),
        trouble = reports.iter().map(trouble).collect::<String>(),
        distributions = charts::distributions(reports),
        slowdowns = charts::slowdown_by_size(reports),
        timelines = timelines(reports),
    )
}

fn table(reports: &[Report]) -> String {
    let rows = report::table(reports);
    let cells = |tag: &str, texts: &[String]| -> String {
        texts
            .iter()
            .map(|text| format!("<{tag}>{}</{tag}>", escape(text)))
            .collect()
    };
    let row = |(series, texts): (usize, &Vec<String>)| {
        format!(
            "<tr><td>{}{}</td>{}</tr>",
            key(series),
            escape(&texts[0]),
            cells("td", &texts[1..])
        )
    };
    let body: String = rows[1..].iter().enumerate().map(row).collect();
    format!(
        "<div class='table'><table><tr>{}</tr>{body}</table></div>\n",
        cells("th", &rows[0])
    )
}

fn trouble(report: &Report) -> String {
    let reasons = report
        .stages
        .iter()
        .filter_map(|s| Some(format!("{}: {}", s.id, s.reason.as_ref()?)));
    let all = report.violations.iter().cloned().chain(reasons);
    let policy = escape(&report.policy);
    all.take(LISTED)
        .map(|text| format!("<p class='trouble'>{policy}, {}</p>", escape(&text)))
        .collect()
}

fn timelines(reports: &[Report]) -> String {
    let runs = reports.iter().enumerate();
    let runs: Vec<_> = runs
        .filter_map(|(series, r)| Some((series, r, r.timeline.as_ref()?)))
        .collect();
    let Some((_, _, first)) = runs.first() else {
        return String::new();
    };
    let end_ms = runs
        .iter()
        .map(|(_, _, t)| t.steps.len() as f64 * t.step_ms)
        .fold(0.0, f64::max);
    let [small, large] = charts::SIZE_HUES;
    let mut html = format!(
        "<h2>Who held the link</h2><p>The downlink of host {}, the busiest receiver. Each shade is one stage, \
         from small <span class='ramp' style='background: linear-gradient(to right in hsl increasing hue, \
         hsl({small} 62% 52%), hsl({large} 62% 52%))'></span> to large. Point at one for its name and time.</p>",
        first.host
    );
    for (series, report, timeline) in runs {
        html += &format!("<h3>{}{}</h3>", key(series), escape(&report.policy));
        html += &charts::timeline(report, timeline, end_ms);
    }
    html
}

fn key(series: usize) -> String {
    format!(
        "<span class='key' style='background: {}'></span>",
        charts::colour(series)
    )
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::report::{Conditions, Kind, Outcome, StageResult, Timeline};
    use crate::workload::{Scale, Workload};

    const MARKUP: &str = "'><script>alert(1)</script>";

    fn report(outcome: Outcome) -> Report {
        let workload = Workload::parse("2 1\n1 0 1 0 1 1:1").unwrap();
        let mut report = Report::new(
            MARKUP,
            Kind::Real,
            Conditions::new(MARKUP, &workload, Scale::default()),
        );
        report.conditions.set(MARKUP, MARKUP);
        report.violations.push(MARKUP.into());
        let result = StageResult::new(&workload.stages[0], 1000, outcome, 20.0);
        report.stages.push(StageResult {
            id: MARKUP.into(),
            reason: Some(MARKUP.into()),
            ..result
        });
        report
            .timeline
            .insert(Timeline::new(&workload))
            .record(5.0, 0, 100);
        report
    }

    #[test]
    fn user_text_stays_text() {
        let page = page(&[report(Outcome::Complete)]);
        assert!(page.contains("&lt;script&gt;") && !page.contains("<script"));
    }

    #[test]
    fn a_run_with_no_complete_stage_still_draws() {
        let page = page(&[report(Outcome::Failed)]);
        assert!(page.contains("0 of 1") && !page.contains("NaN"));
    }
}
