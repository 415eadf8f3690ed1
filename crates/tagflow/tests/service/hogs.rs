//! One client that takes all the connections, room for bodies or memory that it can.

use std::io::{Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixStream;
use std::process::Command;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tagflow_api::{Flow, FlowId, Submission, limits, new_id};
use tagflow_daemon::config::Tenant;

use crate::site::{DEADLINE, Site, as_user, block_on, is_root, until};

const TOKEN: &str = "a-token-for-one-tenant";

/// Sends a request's head, and `rest` in place of the blank line that would end it.
fn begin(site: &Site, call: &str, rest: &str) -> UnixStream {
    let mut stream = UnixStream::connect(site.socket(0)).unwrap();
    stream.set_read_timeout(Some(DEADLINE)).unwrap();
    // The daemon may already have turned it away.
    let _ = stream.write_all(format!("{call} HTTP/1.1\r\nHost: x\r\n{rest}").as_bytes());
    stream
}

fn status(stream: &mut UnixStream) -> String {
    let mut line = [0; 12];
    stream.read_exact(&mut line).unwrap();
    String::from_utf8_lossy(&line[9..]).into()
}

fn allow_many_connections() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let current = maximum;
    setrlimit(Resource::Nofile, Rlimit { current, maximum }).unwrap();
}

/// A host with one tenant, and room for half as many connections as `descriptors`.
fn site_with(descriptors: u32) -> Site {
    allow_many_connections();
    let mut site = Site::new(1, 1.0);
    site.configure(|config| {
        config.tenants = vec![Tenant {
            name: "etl".into(),
            token: Some(TOKEN.into()),
            ..Tenant::default()
        }];
    });
    let script = format!("ulimit -n {descriptors} && exec \"$0\" daemon --config \"$1\"");
    let mut command = Command::new("sh");
    command.args(["-c", &script, env!("CARGO_BIN_EXE_tagflow")]);
    command.arg(site.path("host-0/tagflow.toml"));
    site.spawn(0, command.env("TAGFLOW_LOG", "error"));
    site
}

/// As many long polls as `count`, on a coflow of the tenant's that never ends.
fn long_polls(site: &Site, count: usize) -> (String, Vec<UnixStream>) {
    let id = site
        .run(0, &format!("submit --open --token {TOKEN}"))
        .unwrap();
    let call = format!("GET /v1/coflows/{id}?wait_ms=600000");
    let rest = format!("Authorization: Bearer {TOKEN}\r\n\r\n");
    (id, (0..count).map(|_| begin(site, &call, &rest)).collect())
}

fn calls_in_progress(site: &Site) -> u64 {
    let host = block_on(async { tokio::time::timeout(DEADLINE, site.client(0).host()).await });
    host.unwrap().map_or(0, |host| host.calls_in_progress)
}

#[test]
fn a_client_that_fills_every_connection_with_calls_shuts_nobody_out() {
    let site = site_with(256);
    let (_, _polls) = long_polls(&site, 300);
    until("an operator gets in", || calls_in_progress(&site) > 100);
    site.source("a", 1_000);
    site.run(0, "submit --wait --flow 0:0:in/a").unwrap();
}

#[test]
fn a_strangers_connections_break_none_of_a_thousand_long_polls() {
    let site = site_with(2_400);
    let (id, mut polls) = long_polls(&site, 1_000);
    until("all wait", || calls_in_progress(&site) >= 1_000);
    let flood = || Vec::from_iter((0..1_500).map(|_| begin(&site, "GET /healthz", "Half: ")));
    let open_to_all = std::fs::Permissions::from_mode(0o755);
    std::fs::set_permissions(site.path(""), open_to_all).unwrap();
    let _idle = is_root().then(|| as_user(54_399, flood));
    site.run(0, &format!("cancel {id}")).unwrap();
    assert!(polls.iter_mut().all(|poll| status(poll) == "200"));
}

#[test]
fn a_head_past_its_limit_is_refused() {
    let site = Site::running(1, 1.0);
    let rest = format!("Long: {}\r\n\r\n", "a".repeat(40_000));
    assert_eq!(status(&mut begin(&site, "GET /healthz", &rest)), "431");
}

#[test]
fn an_upload_does_not_wait_for_stalled_ones_to_time_out() {
    let site = Site::running(1, 1.0);
    let put = |length: usize, body: &[u8]| {
        let call = format!("PUT /v1/coflows/{}", new_id());
        let mut stream = begin(&site, &call, &format!("Content-Length: {length}\r\n\r\n"));
        stream.write_all(body).unwrap();
        stream
    };
    let padding = vec![b' '; 1 << 20];
    let stalled = [(); 2].map(|()| put(limits::BODY_BYTES, &padding));
    let body = [&padding[..], br#"{"open": true}"#].concat();
    assert_eq!(status(&mut put(body.len(), &body)), "200");
    for mut stream in stalled {
        stream.set_nonblocking(true).unwrap();
        assert!(stream.read(&mut [0]).is_err(), "it is still open");
    }
}

#[test]
fn long_answers_that_are_never_read_count_against_their_client() {
    allow_many_connections();
    let mut site = Site::new(1, 1.0);
    let mut list = std::fs::read_to_string(site.path("hosts.txt")).unwrap();
    list.extend(
        (1..10_000).map(|n| format!("{n} {}:{} {n:064x}\n", site.claim.address, 10_000 + n)),
    );
    std::fs::write(site.path("hosts.txt"), list).unwrap();
    tagflow_daemon::config::founder::grant(&site.path("host-0/host.key"), 9999).unwrap();
    site.start(0);
    let mut unread = Vec::new();
    let refused = (0..400).any(|_| {
        unread.push(begin(&site, "GET /v1/hosts", "\r\n"));
        status(unread.last_mut().unwrap()) == "503"
    });
    assert!(refused && unread.len() > 50, "after {}", unread.len());
    site.run(0, "reload").unwrap();
}

#[test]
fn stalled_readers_hold_little_memory_and_lose_nothing() {
    const READERS: u64 = 600;
    allow_many_connections();
    let site = Site::running(1, 10.0);
    let (path, bytes) = site.source("a", 12_000_000);
    let (client, id) = (site.client(0), new_id());
    let submission = Submission {
        flows: vec![Flow::file(0, 0, path)],
        ..Submission::default()
    };
    block_on(async {
        client.submit(id, &submission).await.unwrap();
        client.wait(id).await.unwrap();
    });
    let process = procfs::process::Process::new(site.pid(0) as i32).unwrap();
    let resident_kib = || process.status().unwrap().vmrss.unwrap();
    let stall = |count| {
        let call = format!("GET /v1/coflows/{id}/flows/0/0");
        let readers = (0..count).map(|_| begin(&site, &call, "Connection: close\r\n\r\n"));
        let mut readers: Vec<_> = readers.collect();
        assert!(readers.iter_mut().all(|reader| status(reader) == "200"));
        // This goes through the disk's threads after all that they were given.
        let flow = FlowId { batch: 0, index: 0 };
        let read = block_on(async { site.client(0).read(id, flow).await?.bytes().await });
        assert!(read.unwrap() == bytes);
        (readers, resident_kib())
    };
    // The first ones take the budgets, which are fixed.
    let (first, before) = stall(100);
    let (last, after) = stall(READERS);
    let each_kib = after.saturating_sub(before) / READERS;
    assert!(each_kib < 200, "{each_kib} KiB for each");
    for mut reader in [&first[0], &first[20], &last[0]] {
        let mut rest = Vec::new();
        reader.read_to_end(&mut rest).unwrap();
        assert!(rest.ends_with(&bytes));
    }
}
