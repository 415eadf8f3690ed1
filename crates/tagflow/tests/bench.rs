//! `tagflow bench`, at a size that shows only that it works.

use std::process::Command;

#[test]
fn the_report_has_the_fixed_keys() {
    let dir = tempfile::tempdir().unwrap();
    let report = dir.path().join("report.json");
    let output = Command::new(env!("CARGO_BIN_EXE_tagflow"))
        .args(["bench", "--scale", "0.01", "--runs", "1", "--json"])
        .arg(&report)
        .args(["--only", "memory,durable,small-flows,small-stage,recovery"])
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
    ] {
        assert!(report[key].as_f64().unwrap() > 0.0, "{key}");
    }
    // So short a run may fall between two of the kernel's ticks.
    assert!(report["cpu_s_per_gb"].is_f64());
    assert_eq!(report["recovery_refetched_bytes"], 0.0);
}
