//! A host serves whatever becomes of its log.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::process::Stdio;
use std::thread;

use rustix::fs::{OFlags, fcntl_setfl};
use rustix::process::{Pid, Resource, Rlimit, Signal, prlimit};
use tagflow_api::{Flow, Submission, new_id};

use crate::site::{DEADLINE, Site, block_on, until};

const DAEMON: &str = "daemon --config host-0/tagflow.toml";

fn start(log: impl Into<Stdio>) -> Site {
    let mut site = Site::new(1, 1.0);
    site.spawn(0, site.command(0, DAEMON).stderr(log));
    site
}

/// Each is refused, and the engine's thread logs its long name.
fn submit_missing_files(site: &Site, count: usize) {
    let path = site.path("in").join("absent/".repeat(140));
    let submission = Submission {
        flows: vec![Flow::file(0, 0, path.to_str().unwrap())],
        ..Submission::default()
    };
    block_on(async {
        let client = site.client(0);
        for _ in 0..count {
            let answer = tokio::time::timeout(DEADLINE, client.submit(new_id(), &submission));
            assert!(answer.await.unwrap().unwrap_err().code().is_some());
        }
    });
}

fn assert_serves_and_stops(mut site: Site) {
    submit_missing_files(&site, 3);
    site.source("a", 1_000);
    site.run(0, "submit --wait --flow 0:0:in/a").unwrap();
    site.stop(0, Signal::TERM);
}

fn full_pipe() -> (io::PipeReader, io::PipeWriter) {
    let (reader, mut writer) = io::pipe().unwrap();
    fcntl_setfl(&writer, OFlags::NONBLOCK).unwrap();
    while writer.write(b"\n").is_ok() {}
    fcntl_setfl(&writer, OFlags::empty()).unwrap();
    (reader, writer)
}

#[test]
fn a_closed_full_or_blocked_log_stops_nothing() {
    let full = File::options().write(true).open("/dev/full").unwrap();
    assert_serves_and_stops(start(full));
    let closed = io::pipe().unwrap().1;
    assert_serves_and_stops(start(closed));
    let (_reader, blocked) = full_pipe();
    assert_serves_and_stops(start(blocked));
}

#[test]
fn a_log_at_the_limit_of_a_files_size_stops_nothing() {
    const LIMIT: Option<u64> = Some(1 << 40);
    let log = tempfile::tempfile().unwrap();
    log.set_len(LIMIT.unwrap()).unwrap();
    fcntl_setfl(&log, OFlags::APPEND).unwrap();
    let site = start(log);
    let limit = Rlimit {
        current: LIMIT,
        maximum: LIMIT,
    };
    prlimit(Pid::from_raw(site.pid(0) as i32), Resource::Fsize, limit).unwrap();
    assert_serves_and_stops(site);
}

#[test]
fn lost_lines_are_counted_once_the_log_moves_again() {
    let (reader, blocked) = full_pipe();
    let site = start(blocked);
    submit_missing_files(&site, 1_500);
    let mut lines = BufReader::new(reader).lines().map_while(Result::ok);
    let found = thread::spawn(move || lines.any(|line| line.contains("could not take some")));
    until("the loss is logged", || found.is_finished());
    assert!(found.join().unwrap());
}

#[test]
fn a_daemon_that_cannot_start_says_why_and_ends_even_if_it_cannot() {
    let site = Site::new(1, 1.0);
    fs::remove_file(site.path("host-0/host.key")).unwrap();
    assert!(site.run(0, DAEMON).unwrap_err().contains("host.key"));
    let (_reader, blocked) = full_pipe();
    let mut daemon = site.command(0, DAEMON).stderr(blocked).spawn().unwrap();
    until("it ends", || daemon.try_wait().unwrap().is_some());
    assert_eq!(daemon.wait().unwrap().code(), Some(1));
}
