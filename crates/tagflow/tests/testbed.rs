//! `tagflow versus`, `links` and `bad-host`, at sizes that show only that they work. Without root, or
//! without network namespaces, only their refusal is tested.

use std::fs;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, geteuid, kill_process, kill_process_group};
use serde_json::Value;
use tempfile::TempDir;

const NOBODY: u32 = 65_534;

fn can_run() -> bool {
    let lacks = tagflow_lab::testbed::check_machine().err();
    lacks.inspect(|why| eprintln!("skipped: {why:#}")).is_none()
}

fn tagflow(line: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tagflow"));
    command.args(line.split(' '));
    command
}

fn report(line: &str) -> Value {
    let dir = TempDir::new().unwrap();
    let mut command = tagflow(&format!("{line} --json report --data-root ."));
    let output = command.current_dir(&dir).output().unwrap();
    let complaint = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{complaint}");
    assert_eq!(fs::read_dir(&dir).unwrap().count(), 1, "files were left");
    serde_json::from_slice(&fs::read(dir.path().join("report")).unwrap()).unwrap()
}

fn refusal(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(!output.status.success());
    String::from_utf8_lossy(&output.stderr).into()
}

#[test]
fn all_systems_run_the_workload_beside_other_traffic() {
    if !can_run() {
        return;
    }
    let report =
        report("versus --scale 0.05 --beside 0.2 --no-realtime --mtu 1500 --source-root .");
    let run = &report["runs"][0];
    let figure = |system: &str, key: &str| run[system][key].as_f64().unwrap();
    for system in ["cubic", "pooled", "tagflow"] {
        assert!(0.0 < figure(system, "p50_ms"), "{run}");
        assert!(figure(system, "p50_ms") < figure(system, "p99_ms"), "{run}");
        // A transfer is 20 ms of its link, less what the link lets through as a burst.
        assert!(figure(system, "others_mean_ms") > 15.0, "{run}");
    }
    let tcp = figure("cubic", "mean_ms").min(figure("pooled", "mean_ms"));
    let gain = tcp / figure("tagflow", "mean_ms");
    assert!((figure("ratios", "mean") - gain).abs() < 1e-9);
    assert_eq!(report["ratios"]["worst"], run["ratios"]);
}

#[test]
fn stages_go_on_without_a_killed_host_and_no_saved_byte_moves_again() {
    if !can_run() {
        return;
    }
    let report = report("bad-host laptop --scale 0.05 --faults kill --spare --source-root .");
    let killed = &report["trials"][0]["rows"][1];
    assert!(killed["told"].as_u64() > Some(0), "{killed}");
    let [again, unadmitted] = ["bytes_saved_again", "bytes_in_admission"].map(|key| &killed[key]);
    assert!(
        again.as_u64().unwrap() <= unadmitted.as_u64().unwrap(),
        "{killed}"
    );
}

/// Only lower bounds on times, which a slow machine cannot break.
#[test]
fn racks_slow_disks_and_faults_hold_both_systems_back_as_they_do_the_model() {
    if !can_run() {
        return;
    }
    for conditions in [
        "--rack-hosts 2 --oversubscription 8 --fault gray-link",
        "--disk-share 0.25 --fault dead-host",
    ] {
        let report = report(&format!("versus --scale 0.04 --source-root . {conditions}"));
        let run = &report["runs"][0];
        let longest = |system: &str| run[system]["max_ms"].as_f64().unwrap();
        // Without the conditions, the last stage ends soon after the 320 ms of arrivals.
        assert!(longest("ideal") > 300.0, "{run}");
        for system in ["cubic", "tagflow"] {
            assert!(longest(system) > 0.5 * longest("ideal"), "{run}");
            assert!(run[system]["involved_mean_ms"].is_f64(), "{run}");
        }
    }
}

/// Only upper bounds, which a slow machine cannot break.
#[test]
fn the_links_hold_a_transfer_back() {
    if !can_run() {
        return;
    }
    let cases = "rtt-20,loss-1,beside-up-5,paths-1,half-downlink";
    let report = report(&format!(
        "links {cases} --systems cubic,tagflow --link-gbps 0.1 --seconds 0.4"
    ));
    let rows = report["cases"].as_array().unwrap();
    assert_eq!(rows.len(), 10);
    for row in rows {
        let most = match (
            row["case"].as_str().unwrap(),
            row["system"].as_str().unwrap(),
        ) {
            ("rtt-20", _) => 0.97,
            ("paths-1", "cubic") => 0.53,
            _ => 1.15,
        };
        assert!(row["share"].as_f64().unwrap() < most, "{row}");
        assert_eq!(
            row["slowdown"].is_null(),
            row["case"] != "loss-1" || row["share"] == 0.0
        );
        assert_eq!(row["greedy_share"].is_null(), row["case"] != "beside-up-5");
    }
}

#[test]
fn one_wrong_byte_fails_either_system() {
    if !can_run() {
        return;
    }
    for system in ["cubic", "tagflow"] {
        let dir = TempDir::new().unwrap();
        let line = format!("links rtt-2 --systems {system} --link-gbps 0.1 --seconds 0.2");
        let mut command = tagflow(&format!("{line} --data-root ."));
        command.current_dir(&dir).stdout(Stdio::null());
        let child = command.stderr(Stdio::piped()).spawn().unwrap();
        // As soon as the source has its first bytes, which is long before any host starts.
        let spoil = || {
            let scratch = fs::read_dir(&dir).ok()?.next()?.ok()?.path();
            let mut options = fs::File::options();
            let pool = options
                .read(true)
                .write(true)
                .open(scratch.join("pool"))
                .ok()?;
            let mut byte = [0];
            pool.read_exact_at(&mut byte, 5).ok()?;
            pool.write_all_at(&[!byte[0]], 5).ok()
        };
        wait_until(|| spoil().is_some());
        let output = child.wait_with_output().unwrap();
        let complaint = String::from_utf8_lossy(&output.stderr);
        assert!(
            !output.status.success() && complaint.contains("wrong"),
            "{complaint}"
        );
    }
}

#[test]
fn nothing_is_left_after_ctrl_c_or_a_kill() {
    if !can_run() {
        return;
    }
    for signal in [Signal::INT, Signal::KILL] {
        let dir = TempDir::new().unwrap();
        let line = "versus --systems tagflow --beside 0.1 --busy 1 --data-root . --source-root .";
        let mut command = tagflow(line);
        command.current_dir(&dir).process_group(0);
        let mut child = command.stdout(Stdio::null()).spawn().unwrap();
        // Every process that it starts has the same working directory.
        let spins = |process: &PathBuf| {
            fs::read_to_string(process.join("cmdline")).is_ok_and(|line| line.contains("while :"))
        };
        wait_until(|| working_in(dir.path()).iter().any(spins));
        match signal {
            Signal::INT => kill_process_group(Pid::from_child(&child), signal).unwrap(),
            _ => kill_process(Pid::from_child(&child), signal).unwrap(),
        }
        assert!(!child.wait().unwrap().success());
        wait_until(|| working_in(dir.path()).is_empty());
        assert_eq!(fs::read_dir(&dir).unwrap().count(), 0);
    }
}

fn working_in(dir: &Path) -> Vec<PathBuf> {
    let dir = dir.canonicalize().unwrap();
    let all = fs::read_dir("/proc").unwrap().flatten();
    let inside = |process: &PathBuf| process.join("cwd").read_link().is_ok_and(|cwd| cwd == dir);
    all.map(|entry| entry.path()).filter(inside).collect()
}

fn wait_until(done: impl Fn() -> bool) {
    let start = Instant::now();
    while !done() {
        assert!(start.elapsed().as_secs() < 120, "it never happened");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn it_says_what_the_machine_lacks() {
    for line in ["versus", "links"] {
        let (mut command, dir) = (tagflow(line), TempDir::new().unwrap());
        if geteuid().is_root() {
            assert!(refusal(tagflow(line).env("PATH", "/nowhere")).contains("cannot run `ip`"));
            // Another user may not be able to reach the binary where it was built.
            fs::set_permissions(&dir, fs::Permissions::from_mode(0o755)).unwrap();
            let copy = dir.path().join(line);
            let copied = Command::new("cp")
                .arg(command.get_program())
                .arg(&copy)
                .status();
            assert!(copied.unwrap().success());
            command = Command::new(copy);
            command.arg(line).uid(NOBODY);
        }
        assert!(refusal(&mut command).contains("needs root"));
    }
}
