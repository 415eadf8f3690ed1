//! The threads and the socket that serve the API.

use std::os::unix::process::CommandExt;
use std::process::Command;

use procfs::process::{Process, Task};
use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process, prlimit};
use tagflow_api::{Flow, FlowId, State, Submission, new_id};

use crate::site::{Site, as_user, block_on, is_root, until};

/// Sends a file of this size from host 0 to itself in one call, and reads it back.
fn round_trip(site: &Site, size: usize) {
    let ((path, bytes), id) = (site.source("a", size), new_id());
    let submission = Submission {
        flows: vec![Flow::file(0, 0, path)],
        ..Submission::default()
    };
    let read = block_on(async {
        let (client, limit) = (site.client(0), crate::site::DEADLINE);
        let status = client.submit_and_poll(id, &submission, limit).await?;
        assert_eq!(status.state, State::Complete);
        let flow = FlowId { batch: 0, index: 0 };
        client.read(id, flow).await?.bytes().await
    });
    assert!(read.unwrap() == bytes);
}

/// The real-time priorities of the threads of this name. 0 is none.
fn priorities(site: &Site, name: &str) -> Vec<u32> {
    let tasks = Process::new(site.pid(0) as i32).unwrap().tasks().unwrap();
    let stats = tasks.filter_map(|task| Task::stat(&task.ok()?).ok());
    let named = stats.filter(|stat| stat.comm == name);
    named.map(|stat| stat.rt_priority.unwrap()).collect()
}

#[test]
fn calls_are_served_above_the_lanes_and_reads_below() {
    let mut site = Site::new(1, 10.0);
    site.configure(|config| config.link.realtime = true);
    site.start(0);
    round_trip(&site, 1_000_000);
    let disk = priorities(&site, "disk");
    assert!(!disk.is_empty() && disk.iter().all(|&priority| priority == 0));
    let granted = Command::new("chrt").args(["--rr", "2", "true"]).output();
    if granted.is_ok_and(|output| output.status.success()) {
        until("it is raised", || priorities(&site, "api") == [2]);
    }
}

#[test]
fn a_daemon_that_can_start_no_thread_still_does_everything() {
    // Root has no limit of threads.
    const USER: u32 = 54_398;
    let mut site = Site::new(1, 10.0);
    let binary = site.path("tagflow");
    std::fs::copy(env!("CARGO_BIN_EXE_tagflow"), &binary).unwrap();
    let mut daemon = Command::new(binary);
    daemon.args(["daemon", "--log-level", "error", "--config"]);
    if is_root() {
        let mut chown = Command::new("chown");
        chown.args(["-R", &format!("{USER}:{USER}")]);
        assert!(chown.arg(site.path("")).status().unwrap().success());
        daemon.uid(USER).gid(USER);
    }
    daemon.arg(site.path("host-0/tagflow.toml"));
    site.spawn(0, &mut daemon);
    site.run(0, "list").unwrap();
    // Threads that have no work end after a second or two.
    std::thread::sleep(std::time::Duration::from_secs(3));
    let (pid, one) = (Pid::from_raw(site.pid(0) as i32), Some(1));
    let limit = Rlimit {
        current: one,
        maximum: one,
    };
    let limit = || prlimit(pid, Resource::Nproc, limit).unwrap();
    match is_root() {
        true => as_user(USER, limit),
        false => limit(),
    };
    // This is long enough to want a thread of its own.
    round_trip(&site, 20_000_000);
    site.run(0, "reload").unwrap();
}

#[test]
fn a_deleted_socket_comes_back() {
    let mut site = Site::new(1, 1.0);
    let (directory, socket) = (site.path("run"), site.path("run/api.sock"));
    std::os::unix::fs::symlink(&socket, site.socket(0)).unwrap();
    site.configure(|config| config.api.socket = socket.clone());
    site.start(0);
    std::fs::remove_dir_all(directory).unwrap();
    kill_process(Pid::from_raw(site.pid(0) as i32).unwrap(), Signal::HUP).unwrap();
    until("a signal makes it", || site.run(0, "list").is_ok());
    std::fs::remove_file(&socket).unwrap();
    // The kernel may have had no watch to spare, on a machine that runs many daemons.
    let descriptors = Process::new(site.pid(0) as i32).unwrap().fd().unwrap();
    let mut kinds = descriptors.flatten().map(|fd| format!("{:?}", fd.target));
    if kinds.any(|kind| kind.contains("inotify")) {
        until("it is made unasked", || site.run(0, "list").is_ok());
    }
}
