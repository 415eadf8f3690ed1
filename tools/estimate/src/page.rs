//! A forecast as one self-contained page. Every name from a log is escaped.

use html_escape::encode_safe as escape;
use tagflow_measure::html::plot::{Axis, Plot};
use tagflow_measure::html::{STYLE, colour, round_duration};
use tagflow_measure::report::{bytes, quantile};

use crate::forecast::{Forecast, StageTimes, Times};

/// These bound the page's size.
const MOST_DOTS: usize = 600;
const MOST_ROWS: usize = 20;
const CURVE_POINTS: u32 = 400;
const LOGGED: &str = "#aab0ba";

impl Forecast {
    pub fn page(&self) -> String {
        let paragraph = |text: &String| format!("<p>{}</p>", escape(text));
        let texts = self.facts().into_iter().chain(self.notes());
        let mut body = format!(
            "<h1>What Tagflow would gain<span class='kind'>forecast</span></h1><h2>{}</h2>{}{}",
            escape(&self.verdict()),
            texts.map(|text| paragraph(&text)).collect::<String>(),
            table(&self.table()),
        );
        let shuffles = Vec::from_iter(self.shuffles());
        if !shuffles.is_empty() {
            body += &format!(
                "<div class='pair'><section><h2>Stage times</h2>\
                 <p>Of the stages that shuffle. Further left is faster.</p>{}</section>\
                 <section><h2>By size</h2><p>Point at a stage for its name.</p>{}</section></div>",
                distributions(&shuffles),
                self.by_size(&shuffles),
            );
            let stages = shuffles.iter().map(|it| (self.title(it), it.times));
            body += &most_changed("stages", stages.collect());
            let applications = (self.applications.iter()).map(|it| (it.name.clone(), it.times));
            body += &most_changed("applications", applications.collect());
        }
        format!(
            "<!doctype html>\n<html lang='en'><head><meta charset='utf-8'>\
             <meta name='viewport' content='width=device-width'><title>Tagflow: a forecast</title>\
             <style>{STYLE}</style></head><body>\n{body}</body></html>\n"
        )
    }

    fn title(&self, stage: &StageTimes) -> String {
        let application = &self.applications[stage.application].name;
        format!("{application}, stage {}: {}", stage.stage, stage.name)
    }

    fn by_size(&self, stages: &[&StageTimes]) -> String {
        let sizes = stages.iter().map(|stage| stage.bytes as f64);
        let x = Axis::decades("read from other hosts", sizes, 1.0, |it| bytes(it as u64));
        let mut plot = Plot::new(560.0, 360.0, x, time_axis(stages));
        for stage in stages.iter().step_by(stages.len() / MOST_DOTS + 1) {
            let [_, fair, tagflow, _] = stage.times.cells(1);
            let hint = format!("{}\nfair {fair}, Tagflow {tagflow}", self.title(stage));
            for (series, ms) in [(0, stage.times.fair_ms), (1, stage.times.tagflow_ms)] {
                plot.dot((stage.bytes as f64, ms), colour(series), 0.7, &hint);
            }
        }
        plot.legend(
            [("fair", colour(0)), ("Tagflow", colour(1))].into_iter(),
            false,
        );
        plot.finish("Stage times by size")
    }
}

fn all(times: Times) -> [f64; 3] {
    [times.logged_ms, times.fair_ms, times.tagflow_ms]
}

fn time_axis(stages: &[&StageTimes]) -> Axis {
    let times = stages.iter().flat_map(|stage| all(stage.times));
    Axis::decades("stage time", times, 1.0, round_duration)
}

fn distributions(stages: &[&StageTimes]) -> String {
    let percent = |share| format!("{:.0}%", share * 100.0);
    let y = Axis::linear("stages done by then", 1.0, percent);
    let mut plot = Plot::new(560.0, 360.0, time_axis(stages), y);
    let series = [
        ("logged", LOGGED),
        ("fair", colour(0)),
        ("Tagflow", colour(1)),
    ];
    for (column, (_, colour)) in series.iter().enumerate() {
        let mut times = Vec::from_iter(stages.iter().map(|stage| all(stage.times)[column]));
        times.sort_by(f64::total_cmp);
        let shares = (0..=CURVE_POINTS).map(|n| f64::from(n) / f64::from(CURVE_POINTS));
        let points = shares.map(|share| (quantile(&times, share), share));
        plot.line(&Vec::from_iter(points), colour);
    }
    plot.legend(series.into_iter(), true);
    plot.finish("Distribution of stage times")
}

fn most_changed(what: &str, mut named: Vec<(String, Times)>) -> String {
    let change = |times: &Times| (times.fair_ms - times.tagflow_ms).abs();
    named.sort_by(|a, b| change(&b.1).total_cmp(&change(&a.1)));
    let headings = ["name", "logged", "fair", "Tagflow", "gain"];
    let mut rows = vec![headings.map(String::from).to_vec()];
    let most = named.into_iter().take(MOST_ROWS);
    rows.extend(most.map(|(name, times)| [&[name][..], &times.cells(1)].concat()));
    format!("<h2>The {what} that change most</h2>{}", table(&rows))
}

/// The first row has the headings.
fn table(rows: &[Vec<String>]) -> String {
    let row = |(number, texts): (usize, &Vec<String>)| {
        let tag = if number == 0 { "th" } else { "td" };
        let cell = |text| format!("<{tag}>{}</{tag}>", escape(text));
        format!("<tr>{}</tr>", texts.iter().map(cell).collect::<String>())
    };
    let rows: String = rows.iter().enumerate().map(row).collect();
    format!("<div class='table'><table>{rows}</table></div>\n")
}
