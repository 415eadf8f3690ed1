//! `tagflow bench`, at a size that shows only that it works.

use std::process::Command;

#[test]
fn the_report_has_the_fixed_keys() {
    let dir = tempfile::tempdir().unwrap();
    let report = dir.path().join("report.json");
    let output = Command::new(env!("CARGO_BIN_EXE_tagflow"))
        .args(["bench", "--scale", "0.01", "--runs", "1", "--json"])
        .arg(&report)
        .args([
            "--only",
            "memory,durable,small-flows,small-stage,recovery,disks",
        ])
        .output()
        .unwrap();
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    let report: serde_json::Value =
        serde_json::from_slice(&std::fs::read(report).unwrap()).unwrap();
    for key in [
        "memory_gbps",
        "memory_gbps_mtu1500",
        "durable_gbps",
        "disk_limit_gbps",
        "baseline_gbps",
        "small_flows_per_s",
        "small_stage_p50_ms",
        "recovery_ms",
        "four_disks_share",
    ] {
        assert!(report[key].as_f64().unwrap() > 0.0, "{key}");
    }
    // So short a run may fall between two of the kernel's ticks.
    assert!(report["cpu_s_per_gb"].is_f64());
    assert_eq!(report["recovery_refetched_bytes"], 0.0);
}

#[test]
fn cold_sources_come_from_the_disk() {
    let dir = tempfile::tempdir().unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_tagflow"))
        .args("bench --only cold-source --scale 0.01 --runs 2 --json report".split(' '))
        .current_dir(&dir)
        .output()
        .unwrap();
    let complaint = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{complaint}");
    if complaint.contains("held in memory") || !std::path::Path::new("/proc/self/io").exists() {
        return;
    }
    let report = std::fs::read(dir.path().join("report")).unwrap();
    let report: serde_json::Value = serde_json::from_slice(&report).unwrap();
    for key in ["cold_disk_read_share", "cold_short_disk_read_share"] {
        let shares = report["runs"][key].as_array().unwrap();
        assert!(
            shares.iter().all(|share| share.as_f64() > Some(0.9)),
            "{key}: {shares:?}"
        );
    }
}
