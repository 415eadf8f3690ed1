//! A key of a report means the same in a real run as in a simulated one, and omits nothing.

use std::fs;
use std::process::Command;

use serde_json::{Value, json};
use tempfile::TempDir;

/// A stage of one flow.
fn stage(arrival_ms: u64, from: u32, to: u32, bytes: u64) -> Value {
    json!({
        "id": arrival_ms.to_string(),
        "arrival_ms": arrival_ms,
        "senders": [[from, 1, 0]],
        "receivers": [[to, bytes]],
    })
}

fn report(line: &str, stages: &[Value]) -> Value {
    let dir = TempDir::new().unwrap();
    let header = json!({"hosts": 6, "link_gbps": 0.1});
    let lines = [&header].into_iter().chain(stages);
    let workload = String::from_iter(lines.map(|line| format!("{line}\n")));
    fs::write(dir.path().join("workload"), workload).unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_tagflow"))
        .args(line.split(' '))
        .args(["workload", "--json", "report"])
        .current_dir(&dir)
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    serde_json::from_slice(&fs::read(dir.path().join("report")).unwrap()).unwrap()
}

#[test]
fn a_short_runs_shares_are_of_its_own_length() {
    let reports = ["replay", "sim"].map(|line| report(line, &[stage(0, 0, 1, 12_000_000)]));
    for key in ["control_share_max", "overhead_share_max"] {
        // A share times the run's length is a count of bytes, however slow the machine was.
        let [real, simulated] = reports.each_ref().map(|report| {
            let ms = report["stages"][0]["completion_ms"].as_f64().unwrap();
            report[key].as_f64().unwrap() * ms.min(10_000.0)
        });
        assert!(
            (0.3..5.0).contains(&(real / simulated)),
            "{key}: {real} and {simulated}"
        );
    }
}

/// The stage never waits for a link, so no host's queue sees this wait.
#[test]
fn a_slow_disk_is_a_wait() {
    let report = report("replay --disk-gbps 0.00005", &[stage(0, 0, 1, 8_000)]);
    assert!(report["longest_wait_ms"].as_f64() > Some(500.0), "{report}");
}

#[test]
fn what_a_killed_host_had_sent_still_counts() {
    // Host 0 is killed as the tiny stages arrive, long after it has sent its flow.
    let mut stages = vec![stage(0, 0, 1, 2_000_000)];
    stages.extend((4_000..4_020).map(|arrival_ms| stage(arrival_ms, 2, 3, 1)));
    let report = report("replay --kill-at-peak 1%", &stages);
    assert!(
        report["figures"]["wire_mb"].as_f64() > Some(2.0),
        "{report}"
    );
}

#[test]
fn every_condition_of_a_simulation_changes_its_stages() {
    let stages = [0, 150, 300].map(|ms| stage(ms, 0, 1 + ms as u32 / 150, 3_000_000 - 5_000 * ms));
    let times = |flags: &str| report(format!("sim {flags}").trim(), &stages)["stages"].take();
    let plain = times("");
    assert_eq!(times(""), plain);
    for flags in [
        "--stale-ms 500",
        "--clock-skew-ms 60000",
        "--loss 1%",
        "--disk-ratio 0.5",
        "--sync-ms 20",
        "--rack-hosts 2",
        "--round-trip-us 5000",
        "--datagram-bytes 1472",
        "--chunk-kib 256",
        "--undeclared",
        "--pause 1 --outage-at-ms 50",
    ] {
        assert_ne!(times(flags), plain, "{flags}");
    }
}
