//! Cases that can be worked out on paper. A link carries a megabyte a second.

use serde_json::{Value, json};
use tagflow_estimate::{Forecast, Times};

use super::estimate;

/// A log of jobs that each have a map on one host, and then a stage of readers on another.
struct Spark {
    name: &'static str,
    events: Vec<Value>,
    now_ms: u64,
    stages: u32,
}

impl Spark {
    fn at(now_ms: u64, name: &'static str) -> Self {
        let start =
            json!({"Event": "SparkListenerApplicationStart", "App Name": name, "Timestamp": 0});
        Self {
            name,
            events: vec![start],
            now_ms,
            stages: 0,
        }
    }

    /// The map takes a second. Each reader works for `work_ms`, and waits for `wait_ms`.
    fn job(mut self, [from, to]: [&str; 2], megabytes: u64, readers: &[(u64, u64)]) -> Self {
        let bytes = megabytes * 1_000_000;
        self.stage(from, &[], bytes, 0, &[(1000, 0)]);
        let each = bytes / readers.len() as u64;
        self.stage(to, &[self.stages - 1], 0, each, readers);
        self
    }

    fn stage(&mut self, host: &str, parents: &[u32], wrote: u64, read: u64, tasks: &[(u64, u64)]) {
        let id = self.stages;
        self.stages += 1;
        let mut info = json!({
            "Stage ID": id, "Stage Attempt ID": 0, "Stage Name": "count",
            "RDD Info": [{"RDD ID": id, "Parent IDs": parents}], "Submission Time": self.now_ms,
        });
        self.events.push(json!({
            "Event": "SparkListenerStageSubmitted", "Stage Info": info,
            "Properties": {"spark.job.description": self.name},
        }));
        for (work_ms, wait_ms) in tasks {
            let launched = self.now_ms;
            self.now_ms += work_ms + wait_ms;
            self.events.push(json!({
                "Event": "SparkListenerTaskEnd", "Stage ID": id, "Stage Attempt ID": 0,
                "Task End Reason": {"Reason": "Success"},
                "Task Info": {"Host": host, "Launch Time": launched, "Finish Time": self.now_ms},
                "Task Metrics": {
                    "Shuffle Read Metrics": {"Fetch Wait Time": wait_ms, "Remote Bytes Read": read},
                    "Shuffle Write Metrics": {"Shuffle Bytes Written": wrote},
                },
            }));
        }
        info["Completion Time"] = self.now_ms.into();
        (self.events).push(json!({"Event": "SparkListenerStageCompleted", "Stage Info": info}));
    }
}

fn forecast<const N: usize>(applications: [Spark; N], hosts: u32) -> Forecast {
    let folder = tempfile::tempdir().unwrap();
    for (number, spark) in applications.iter().enumerate() {
        let lines = Vec::from_iter(spark.events.iter().map(Value::to_string));
        std::fs::write(folder.path().join(number.to_string()), lines.join("\n")).unwrap();
    }
    estimate(&[folder.path()], hosts).unwrap()
}

fn seconds(times: Times) -> [f64; 2] {
    [times.fair_ms, times.tagflow_ms].map(|ms| (ms / 1e3).round())
}

#[test]
fn small_stages_pass_a_large_one_and_bring_their_next_forward() {
    let large = Spark::at(0, "large").job(["a", "c"], 60, &[(0, 70_000)]);
    let job = |spark: Spark| spark.job(["b", "c"], 5, &[(0, 10_000)]);
    let forecast = forecast([large, job(job(Spark::at(2000, "small")))], 0);
    assert_eq!(seconds(forecast.stages[1].times), [70.0, 70.0]);
    assert_eq!(seconds(forecast.stages[5].times), [10.0, 5.0]);
    assert_eq!(seconds(forecast.applications[1].times), [22.0, 12.0]);
    let text = forecast.to_string();
    assert!(text.contains("waited for shuffles 96.8% of their time"));
    assert!(text.contains("Tagflow would help") && text.contains("1 would finish over 5% sooner"));
    assert!(!text.contains("these links"), "{text}");
}

#[test]
fn there_is_nothing_to_gain_alone_or_on_idle_links() {
    let alone = forecast([Spark::at(0, "a").job(["a", "b"], 9, &[(1000, 9000)])], 0);
    assert_eq!(seconds(alone.stages[1].times), [10.0, 10.0]);
    let verdict = alone.verdict();
    assert!(verdict.starts_with("There is nothing to gain in speed: stages wait for their own"));

    let busy = |at| Spark::at(at, "a").job(["a", "b"], 2, &[(5000, 0); 10]);
    let verdict = forecast([busy(0), busy(500)], 0).verdict();
    assert!(verdict.contains("nothing to gain in speed: the links account for only 0.0%"));
}

#[test]
fn waits_that_the_links_do_not_explain_are_no_gain() {
    let text = forecast([Spark::at(0, "a").job(["a", "b"], 1, &[(0, 9000)])], 0).to_string();
    assert!(text.contains("nothing to gain") && text.contains("9.0 times as long in the logs"));
    let text = forecast([Spark::at(0, "a").job(["a", "b"], 9, &[(0, 1000)])], 0).to_string();
    assert!(text.contains("9.0 times as fast in the logs"), "{text}");
}

#[test]
fn pods_of_one_machine_share_its_link() {
    let logs = || [["a", "b"], ["c", "d"]].map(|pods| Spark::at(0, "a").job(pods, 4, &[(0, 8000)]));
    let fair = |hosts| seconds(forecast(logs(), hosts).stages[1].times)[0];
    assert_eq!([0, 9, 2, 1].map(fair), [4.0, 4.0, 8.0, 0.0]);
}

#[test]
fn names_stay_text() {
    let markup = "'></title><script>alert(1)</script>\x1b[2J";
    let forecast = forecast([Spark::at(0, markup).job([markup, "b"], 1, &[(5, 5)])], 0);
    let page = forecast.page();
    assert!(page.contains("&lt;script&gt;") && page.contains("<svg") && !page.contains("<script"));
    assert!(!forecast.to_string().contains('\x1b'));
}
