//! `tagflow replay`, run as a user runs it.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::time::Duration;

use serde_json::Value;
use tempfile::TempDir;

/// A late sender, an undeclared size, a host on both sides and twice on one, and empty flows.
const AWKWARD: &str = r#"{"hosts": 4, "link_gbps": 0.1}
{"id": "late", "arrival_ms": 0, "senders": [[0, 1, 0], [1, 3, 400]], "receivers": [[2, 400000], [3, 7]]}
{"id": "blind", "arrival_ms": 5, "declared": false, "senders": [[0, 1, 0], [3, 1, 20]], "receivers": [[2, 2000000]]}
{"id": "twice", "arrival_ms": 9, "senders": [[1, 1, 0], [1, 2, 0], [2, 0, 0]], "receivers": [[1, 30000], [0, 9000], [0, 300]]}
{"id": "empty", "arrival_ms": 9, "senders": [[3, 1, 0]], "receivers": [[0, 0]]}
"#;

fn replay(dir: &Path, workload: &str, flags: &[&str]) -> Command {
    fs::write(dir.join("workload"), workload).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_tagflow"));
    command
        .current_dir(dir)
        .stdout(Stdio::piped())
        .stderr(Stdio::piped());
    command
        .args([
            "replay",
            "workload",
            "--json",
            "report.json",
            "--data-root",
            ".",
        ])
        .args(flags);
    command
}

fn text(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()).into()
}

fn report(dir: &Path, name: &str) -> Value {
    serde_json::from_slice(&fs::read(dir.join(name)).unwrap()).unwrap()
}

fn data_dir(dir: &Path) -> Option<PathBuf> {
    fs::read_dir(dir)
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .find(|path| path.is_dir())
}

#[test]
fn ragged_stages_complete_whole_and_in_batches() {
    let ragged = r#"{"id": "ragged", "arrival_ms": 9, "senders": [[0, 1, 0], [1, 1, 0], [2, 1, 30], [3, 1, 0]], "receivers": [[2, 4000], [3, 400]], "percents": [0, 250, 0, 0, 100, 5, 50, 0]}"#;
    for flags in [&[][..], &["--batches", "3"]] {
        let dir = TempDir::new().unwrap();
        let workload = [AWKWARD, ragged].concat();
        let output = replay(dir.path(), &workload, flags).output().unwrap();
        assert!(output.status.success(), "{}", text(&output));
        let figures = &report(dir.path(), "report.json")["figures"];
        assert_eq!(figures["checked_bytes"], 2_439_306.0 + 1755.0);
        assert_eq!(figures["checked_flows"], 16.0 + 4.0);
    }
}

#[test]
fn awkward_stages_complete_under_every_policy() {
    let dir = TempDir::new().unwrap();
    let flags = [
        "--policy",
        "fair,fifo-lm,fifo-tiers",
        "--check-at-once",
        "--loss",
        "1%",
        "--html",
        "page.html",
    ];
    let output = replay(dir.path(), AWKWARD, &flags).output().unwrap();
    assert!(output.status.success(), "{}", text(&output));
    for policy in ["fair", "fifo-lm", "fifo-tiers"] {
        let report = report(dir.path(), &format!("report.{policy}.json"));
        assert_eq!(
            (&report["policy"], &report["verified"]),
            (&policy.into(), &true.into())
        );
        let stages = report["stages"].as_array().unwrap();
        let bytes: Vec<_> = stages
            .iter()
            .map(|stage| stage["bytes"].as_u64().unwrap())
            .collect();
        assert_eq!(bytes, [400_006, 2_000_000, 39_300, 0]);
        assert_eq!(report["figures"]["checked_bytes"], 2_439_306.0);
        assert_eq!(report["figures"]["checked_flows"], 16.0);
        for stage in stages {
            assert_eq!(stage["outcome"], "complete");
            // No machine is fast enough to beat the links, or a sender that is not ready.
            assert!(
                stage["completion_ms"].as_f64() >= stage["alone_ms"].as_f64(),
                "{stage}"
            );
        }
    }
    assert!(
        fs::read_to_string(dir.path().join("page.html"))
            .unwrap()
            .contains("Who held the link")
    );
    assert_eq!(data_dir(dir.path()), None);
}

#[test]
fn one_wrong_byte_fails_the_run() {
    let dir = TempDir::new().unwrap();
    let workload = "{\"hosts\": 2, \"link_gbps\": 1}\n\
        {\"id\": \"s\", \"arrival_ms\": 3000, \"senders\": [[0, 1, 0]], \"receivers\": [[1, 5000]]}";
    let mut child = replay(dir.path(), workload, &[]).spawn().unwrap();
    // Before the stage arrives, and once its source has been written, change one byte of it.
    let spoil = || {
        let sources = data_dir(dir.path())?.join("sources");
        let index = fs::read(sources.join("0-0")).ok()?;
        let at = u64::from_be_bytes(*index.first_chunk()?) + 4999;
        let pool = fs::File::options()
            .read(true)
            .write(true)
            .open(sources.join("pool"))
            .ok()?;
        let mut byte = [0];
        pool.read_exact_at(&mut byte, at).ok()?;
        pool.write_all_at(&[!byte[0]], at).ok()
    };
    while spoil().is_none() && child.try_wait().unwrap().is_none() {
        std::thread::sleep(Duration::from_millis(10));
    }
    let output = child.wait_with_output().unwrap();
    assert!(
        !output.status.success() && text(&output).contains("P1 broken"),
        "{}",
        text(&output)
    );
    assert_eq!(report(dir.path(), "report.json")["verified"], false);
}

#[test]
fn a_run_whose_output_is_not_read_still_reports_and_cleans_up() {
    let dir = TempDir::new().unwrap();
    let unread = || std::io::pipe().unwrap().1;
    let mut command = replay(dir.path(), AWKWARD, &[]);
    let status = command.stdout(unread()).stderr(unread()).status().unwrap();
    assert!(status.success(), "{status}");
    assert_eq!(report(dir.path(), "report.json")["verified"], true);
    assert_eq!(data_dir(dir.path()), None);
}

#[test]
fn a_run_that_cannot_fit_is_refused_before_it_starts() {
    let dir = TempDir::new().unwrap();
    for (flags, cause) in [
        (["--scale-bytes", "1e9"], "of disk"),
        (["--scale-bytes", "1e30"], "at this scale"),
        (["--scale-time=1e30", "--scale-bytes=1"], "at this scale"),
    ] {
        let output = replay(dir.path(), AWKWARD, &flags).output().unwrap();
        assert!(
            !output.status.success() && text(&output).contains(cause),
            "{}",
            text(&output)
        );
    }
}

/// This and the next may each wait a minute for hosts to delete what no coflow claims. In one file
/// they wait together.
#[test]
fn a_replay_with_seeded_faults_keeps_every_promise() {
    let dir = TempDir::new().unwrap();
    let generated = Command::new(env!("CARGO_BIN_EXE_tagflow"))
        .args(["generate", "--hosts", "6", "--link-gbps", "0.02"])
        .args(["--stages", "40", "--seconds", "3"])
        .output()
        .unwrap();
    let workload = String::from_utf8(generated.stdout).unwrap();
    let output = replay(dir.path(), &workload, &["--chaos", "1"])
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", text(&output));
    let report = report(dir.path(), "report.json");
    assert_eq!(report["verified"], true);
    let stages = report["stages"].as_array().unwrap();
    assert_eq!(stages.len(), 40);
    assert!(stages.iter().any(|stage| stage["outcome"] == "complete"));
}

#[test]
fn seeded_faults_with_misbehaving_clients_break_no_promise() {
    let dir = TempDir::new().unwrap();
    let last =
        r#"{"id": "last", "arrival_ms": 3000, "senders": [[3, 1, 0]], "receivers": [[0, 9]]}"#;
    let workload = format!("{AWKWARD}{last}\n").replace(r#""hosts": 4"#, r#""hosts": 6"#);
    let output = replay(dir.path(), &workload, &["--chaos", "1"])
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", text(&output));
    let figures = &report(dir.path(), "report.json")["figures"];
    assert!(figures["mischief_calls_refused"].as_f64() > Some(0.0));
}

#[test]
fn a_rack_that_is_cut_off_holds_up_its_own_stages() {
    let dir = TempDir::new().unwrap();
    let workload = r#"{"hosts": 9, "link_gbps": 0.01}
        {"id": "across", "arrival_ms": 0, "senders": [[0, 1, 0]], "receivers": [[8, 200000]]}
        {"id": "outside", "arrival_ms": 500, "senders": [[1, 1, 0]], "receivers": [[5, 9000]]}"#;
    let flags = ["--rack-hosts", "3", "--cut-rack-at-peak", "3"];
    let output = replay(dir.path(), workload, &flags).output().unwrap();
    assert!(output.status.success(), "{}", text(&output));
    let report = report(dir.path(), "report.json");
    assert_eq!(report["conditions"]["cut_from_host"], 6);
    assert!(report["stages"][0]["completion_ms"].as_f64() > Some(3000.0));
    assert!(report["figures"]["host_peers_max"].as_f64() > Some(0.0));
}
