//! `tagflow cluster`, and that nothing outlives it.

use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process, setrlimit};
use serde_json::{Value, json};
use tagflow_api::{Flow, FlowId, State, Submission, new_id};
use tagflow_lab::cluster::{Cluster, Options, Span};

const TAGFLOW: &str = env!("CARGO_BIN_EXE_tagflow");

/// A cluster's name, which also stops the cluster if a test fails.
struct Name(String);

impl Name {
    fn new(label: &str) -> Self {
        Self(format!("test-{}-{label}", std::process::id()))
    }

    fn command(&self, args: &str) -> Command {
        let mut command = Command::new(TAGFLOW);
        command
            .args(["cluster", "--name", &self.0])
            .args(args.split(' '));
        command
    }

    fn run(&self, args: &str) -> Result<String, String> {
        let output = self.command(args).output().unwrap();
        match output.status.success() {
            true => Ok(String::from_utf8(output.stdout).unwrap()),
            false => Err(String::from_utf8(output.stderr).unwrap()),
        }
    }

    fn status(&self) -> Value {
        serde_json::from_str(&self.run("status --json").unwrap()).unwrap()
    }

    /// Paths that exist while the cluster's files and processes do. A dead process may wait a long
    /// time to be reaped, but its `exe` link no longer resolves.
    fn traces(&self) -> Vec<PathBuf> {
        let status = self.status();
        let dir = Path::new(status["dir"].as_str().unwrap());
        let hosts = status["processes"]["hosts"].as_object().unwrap().values();
        let states = hosts.chain([&status["processes"]["fabric"]]);
        let pids = states.filter_map(|state| state.as_object()?.values().next()?.get("pid"));
        let mut traces: Vec<_> = pids.map(|pid| format!("/proc/{pid}/exe").into()).collect();
        traces.extend([dir.to_owned(), dir.join("data").canonicalize().unwrap()]);
        assert!(traces.len() > 3 && traces.iter().all(|path| path.exists()));
        traces
    }
}

impl Drop for Name {
    fn drop(&mut self) {
        let _ = Cluster::stop(&self.0);
    }
}

#[test]
fn the_commands_disturb_a_cluster_and_stop_leaves_nothing() {
    let name = Name::new("commands");
    name.run("start --hosts 3 --loss 1%").unwrap();
    assert!(name.run("start").unwrap_err().contains("is running"));
    assert!(name.run("kill 0 3").unwrap_err().contains("no host 3"));
    for command in [
        "kill 1 2",
        "restart 2",
        "pause 0",
        "fault --delay-ms 2",
        "partition 1 --one-way",
    ] {
        name.run(command).unwrap();
    }
    let status = name.status();
    let (hosts, faults) = (&status["processes"]["hosts"], &status["fabric"]["faults"]);
    assert!(hosts["0"]["paused"].is_object() && hosts["2"]["running"].is_object());
    assert_eq!(hosts["1"], "killed");
    assert_eq!(
        [&faults["loss"], &faults["delay_nanos"]],
        [&json!(0.01), &json!(2_000_000)]
    );
    assert_eq!(faults["cuts"], json!([{"from": [1], "to": [0, 2]}]));
    name.run("heal").unwrap();
    assert_eq!(name.status()["fabric"]["faults"]["cuts"], json!([]));

    let traces = name.traces();
    name.run("stop").unwrap();
    assert!(!traces.iter().any(|path| path.exists()));
    assert!(name.run("stop").unwrap().contains("not running"));
}

#[test]
fn a_foreground_cluster_ends_with_its_command() {
    for (label, signal) in [("int", Signal::INT), ("kill", Signal::KILL)] {
        let name = Name::new(label);
        let mut command = name.command("start --hosts 2 --foreground");
        // A shell's `&` starts the tests with SIGINT ignored, which children inherit.
        let heed = || {
            // SAFETY: the default action runs no code of ours.
            unsafe { libc::signal(libc::SIGINT, libc::SIG_DFL) };
            Ok(())
        };
        // SAFETY: between fork and exec the closure makes one system call and allocates nothing.
        unsafe { command.pre_exec(heed) };
        let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap().contains("Ctrl-C")));
        name.run("pause 1").unwrap();
        let traces = name.traces();
        kill_process(Pid::from_child(&child), signal).unwrap();
        let start = Instant::now();
        while let Some(left) = traces.iter().find(|path| path.exists()) {
            assert!(start.elapsed().as_secs() < 30, "{left:?} is left");
            std::thread::sleep(Duration::from_millis(5));
        }
        child.wait().unwrap();
    }
}

#[test]
fn a_failed_start_names_its_cause_and_leaves_nothing() {
    let name = Name::new("bad");
    let refusal = name.run("start --set link.gpbs=1").unwrap_err();
    assert!(refusal.contains("unknown field `gpbs`"), "{refusal}");
    assert!(name.run("stop").unwrap().contains("not running"));
}

#[test]
fn a_hard_limit_of_1024_open_files_leaves_less_room_and_refuses_more() {
    let name = Name::new("files");
    let start = |args| {
        let (current, maximum) = (Some(1_024), Some(1_024));
        let limit = move || Ok(setrlimit(Resource::Nofile, Rlimit { current, maximum })?);
        let mut command = name.command(args);
        // SAFETY: between fork and exec the closure makes one system call and allocates nothing.
        let output = unsafe { command.pre_exec(limit) }.output().unwrap();
        (output.status, String::from_utf8(output.stderr).unwrap())
    };
    let (status, refusal) = start("start --room 1024");
    assert!(
        !status.success() && refusal.contains("ulimit -Hn"),
        "{refusal}"
    );
    let (status, errors) = start("start --hosts 4 --fabric-threads 16");
    assert!(status.success(), "{errors}");
    name.run("join 1").unwrap();
    let hosts = &name.status()["processes"]["hosts"];
    assert!(hosts["4"]["running"].is_object(), "{hosts}");
}

#[tokio::test]
async fn the_parts_of_a_spanning_cluster_reach_each_other() {
    // Loopback addresses stand for the machines.
    let [_, _, high, low] = std::process::id().to_be_bytes();
    let machines = [85, 86].map(|net| [127, net, high, low].into()).to_vec();
    let [near, far] = [0, 1].map(|machine| {
        let span = Span {
            machines: machines.clone(),
            machine,
            secret: "known to both machines".into(),
        };
        Cluster::start(Options {
            span: Some(span),
            program: Some(TAGFLOW.into()),
            ..Options::new(4)
        })
        .unwrap()
    });
    let (path, bytes) = (near.source_root().join("file"), b"across".repeat(50_000));
    std::fs::write(&path, &bytes).unwrap();
    let submission = Submission {
        flows: vec![Flow::file(0, 3, path.to_str().unwrap())],
        ..Submission::default()
    };
    let id = new_id();
    near.client(1).submit(id, &submission).await.unwrap();
    assert_eq!(far.client(2).wait(id).await.unwrap().state, State::Complete);
    let reader = far.client(3).read(id, FlowId { batch: 0, index: 0 }).await;
    assert!(reader.unwrap().bytes().await.unwrap() == bytes);
    assert!(far.fabric_counters().unwrap().downlinks.bytes > bytes.len() as u64);
}
