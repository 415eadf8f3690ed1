//! Readers that stall, break or write to odd places lose nothing.

use std::fs::{self, File, Permissions};
use std::io::{Read, Write};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::os::unix::net::{UnixListener, UnixStream};
use std::process::Stdio;
use std::thread;
use std::time::Duration;

use tagflow_api::frame::Header;
use tagflow_api::{Client, CoflowId, Flow, FlowId, FlowRange, ReadRequest, Submission, new_id};

use crate::site::{Site, block_on, until};

const LEASE: Duration = Duration::from_secs(2);
const FIRST: FlowId = FlowId { batch: 0, index: 0 };

/// A complete coflow of equal flows to host 1, and the bytes of each.
fn saved(site: &Site, flows: usize, size: usize, lease: Option<Duration>) -> (CoflowId, Vec<u8>) {
    let ((path, bytes), id) = (site.source("a", size), new_id());
    let submission = Submission {
        flows: vec![Flow::file(0, 1, path); flows],
        lease_ms: lease.map(|lease| lease.as_millis() as u64),
        ..Submission::default()
    };
    block_on(site.client(1).submit_and_wait(id, &submission)).unwrap();
    (id, bytes)
}

#[test]
fn bytes_that_wait_in_the_socket_hold_the_lease() {
    let site = Site::running(3, 10.0);
    let held = || site.run(1, "list --ids").unwrap();
    let readers = ["keep-alive", "close"].map(|connection| {
        let (id, bytes) = saved(&site, 1, 20_000, Some(LEASE));
        let mut stream = UnixStream::connect(site.socket(1)).unwrap();
        let call = format!("GET /v1/coflows/{id}/flows/0/0 HTTP/1.1");
        write!(stream, "{call}\r\nConnection: {connection}\r\n\r\n").unwrap();
        (stream, bytes)
    });
    thread::sleep(2 * LEASE);
    assert_eq!(held().lines().count(), 2);
    for (stream, bytes) in &readers {
        let mut answer = vec![0; 2 * bytes.len()];
        let length = { stream }.read(&mut answer).unwrap();
        assert!(answer[..length].ends_with(bytes));
    }
    until("the leases end, with the sockets open", || {
        held().is_empty()
    });
}

#[test]
fn the_read_command_holds_the_lease_while_its_output_blocks() {
    let site = Site::running(3, 10.0);
    let (id, bytes) = saved(&site, 100, 20_000, Some(LEASE));
    let mut command = site.command(1, &format!("read {id} 0-99"));
    let reader = command.stdout(Stdio::piped()).spawn().unwrap();
    thread::sleep(2 * LEASE);
    assert!(reader.wait_with_output().unwrap().stdout == bytes.repeat(100));
}

#[test]
fn read_writes_through_links_and_keeps_a_files_mode() {
    let site = Site::running(2, 1.0);
    let (id, bytes) = saved(&site, 1, 1_000, None);
    let read = |to: &str| site.command(1, &format!("read {id} 0 -o {to}"));
    for (link, target) in [
        ("stdout", "/proc/self/fd/1"),
        ("stderr", "/proc/self/fd/2"),
        ("link", "new"),
    ] {
        symlink(target, site.path(link)).unwrap();
    }

    fs::write(site.path("log"), "before").unwrap();
    let log = || File::options().append(true).open(site.path("log")).unwrap();
    assert!(read("stdout").stdout(log()).status().unwrap().success());
    assert!(read("stderr").stderr(log()).status().unwrap().success());
    assert!(fs::read(site.path("log")).unwrap() == [b"before", &bytes[..], &bytes].concat());

    assert!(read("link").status().unwrap().success());
    assert!(fs::read(site.path("new")).unwrap() == bytes);
    fs::set_permissions(site.path("new"), Permissions::from_mode(0o640)).unwrap();
    assert!(read("link").status().unwrap().success());
    let mode = site.path("new").metadata().unwrap().permissions().mode();
    assert_eq!(mode & 0o777, 0o640);
    assert!(site.path("stdout").is_symlink() && site.path("link").is_symlink());
}

#[test]
fn read_gives_a_file_the_acl_of_the_one_that_it_replaces() {
    const NAME: &str = "system.posix_acl_access";
    let site = Site::running(2, 1.0);
    let ((id, bytes), dir) = (
        saved(&site, 1, 1_000, None),
        tempfile::tempdir_in("/dev/shm").unwrap(),
    );
    let path = dir.path().join("out");
    fs::write(&path, "old").unwrap();
    // Tags, rights and IDs: the owner and user 7 may write, so the mask allows what the group may not.
    let entries = [
        (1, 6, u32::MAX),
        (2, 6, 7),
        (4, 0, u32::MAX),
        (16, 6, u32::MAX),
        (32, 0, u32::MAX),
    ];
    let words = entries
        .into_iter()
        .flat_map(|(tag, rights, id)| [tag | rights << 16, id]);
    let acl = Vec::from_iter([2].into_iter().chain(words).flat_map(u32::to_le_bytes));
    rustix::fs::setxattr(&path, NAME, &acl, rustix::fs::XattrFlags::empty()).unwrap();
    site.run(1, &format!("read {id} 0 -o {}", path.display()))
        .unwrap();
    let mut found = [0; 100];
    let length = rustix::fs::getxattr(&path, NAME, &mut found[..]).unwrap();
    assert_eq!(found[..length], acl);
    assert!(fs::read(&path).unwrap() == bytes);
}

#[test]
fn a_next_flow_that_is_dropped_inside_a_header_loses_none_of_it() {
    let dir = tempfile::tempdir().unwrap();
    let socket = dir.path().join("api.sock");
    let listener = UnixListener::bind(&socket).unwrap();
    let daemon = thread::spawn(move || {
        let mut stream = listener.accept().unwrap().0;
        assert!(stream.read(&mut [0; 4_096]).unwrap() > 0);
        let (flow, length) = (FIRST, 4);
        let head = b"HTTP/1.1 200 OK\r\nContent-Length: 40\r\n\r\n";
        let header = Header { flow, length }.encode();
        stream.write_all(&[&head[..], &header].concat()).unwrap();
        stream
    });
    block_on(async {
        let (client, flows) = (Client::unix(socket), [FlowRange::single(FIRST)]);
        let mut reader = client.read_many(new_id(), &flows).await.unwrap();
        let waited = tokio::time::timeout(Duration::from_millis(100), reader.next_flow()).await;
        assert!(waited.is_err());
        let crc32c = crc_fast::crc32_iscsi(b"flow").to_be_bytes();
        let rest = [&crc32c[..], &[0; 16], b"flow"].concat();
        daemon.join().unwrap().write_all(&rest).unwrap();
        assert_eq!(reader.next_flow().await.unwrap(), Some((FIRST, 4)));
        assert_eq!(reader.bytes().await.unwrap(), b"flow");
    });
}

#[test]
fn a_reader_that_fails_or_is_dropped_loses_no_byte() {
    let dir = tempfile::tempdir().unwrap();
    let socket = dir.path().join("api.sock");
    let listener = UnixListener::bind(&socket).unwrap();
    let daemon = thread::spawn(move || {
        let mut stream = listener.accept().unwrap().0;
        assert!(stream.read(&mut [0; 4_096]).unwrap() > 0);
        let (flow, length) = (FIRST, 10);
        let head = b"HTTP/1.1 200 OK\r\nContent-Length: 46\r\n\r\n";
        let header = Header { flow, length }.encode();
        let answer = [&head[..], &header, &[0; 20], b"half"].concat();
        stream.write_all(&answer).unwrap();
        stream
    });
    block_on(async {
        let (client, flows) = (Client::unix(socket), [FlowRange::single(FIRST)]);
        let mut reader = client.read_many(new_id(), &flows).await.unwrap();
        reader.next_flow().await.unwrap();
        let waited = tokio::time::timeout(Duration::from_millis(100), reader.bytes()).await;
        assert!(waited.is_err() && reader.position().offset == 0);
        drop(daemon.join());
        assert!(reader.bytes().await.is_err() && reader.position().offset == 0);
        assert_eq!(reader.chunk().await.unwrap().unwrap(), b"half"[..]);
        assert_eq!(reader.position().offset, 4);
    });
}

#[test]
fn a_read_with_bytes_left_over_or_a_broken_end_never_ends_as_whole() {
    for left_over in ["!", ""] {
        let dir = tempfile::tempdir().unwrap();
        let socket = dir.path().join("api.sock");
        let listener = UnixListener::bind(&socket).unwrap();
        thread::spawn(move || {
            let mut stream = listener.accept().unwrap().0;
            assert!(stream.read(&mut [0; 4_096]).unwrap() > 0);
            let (flow, length) = (FIRST, 0);
            let head = b"HTTP/1.1 200 OK\r\nContent-Length: 37\r\n\r\n";
            let header = Header { flow, length }.encode();
            let answer = [&head[..], &header, &[0; 20], left_over.as_bytes()];
            stream.write_all(&answer.concat()).unwrap();
        });
        block_on(async {
            let (client, flows) = (Client::unix(socket), [FlowRange::single(FIRST)]);
            let mut reader = client.read_many(new_id(), &flows).await.unwrap();
            assert_eq!(reader.next_flow().await.unwrap(), Some((FIRST, 0)));
            for _ in 0..3 {
                assert!(reader.next_flow().await.is_err());
            }
        });
    }
}

#[test]
fn any_order_gives_each_flow_once_as_it_is_saved() {
    const LATE: u32 = 1_100;
    const ALL: u32 = 3_000;
    let site = Site::running(2, 10.0);
    let (client, id) = (site.client(1), new_id());
    let (path, _) = site.source("a", 10);
    let late_path = format!("{path}-late");
    let flow = |n| Flow {
        late: n < LATE,
        ..Flow::file(0, 1, if n < LATE { &late_path } else { &path })
    };
    let submission = Submission {
        flows: (0..ALL).map(flow).collect(),
        ..Submission::default()
    };
    block_on(async {
        client.submit(id, &submission).await.unwrap();
        let request = ReadRequest {
            flows: vec![FlowRange {
                count: ALL,
                ..FlowRange::single(FIRST)
            }],
            any_order: true,
            ..ReadRequest::default()
        };
        let read = async {
            let mut reader = client.read_request(id, &request).await.unwrap();
            let mut seen = Vec::new();
            while let Some((flow, _)) = reader.next_flow().await.unwrap() {
                seen.push(flow.index);
                if seen.len() == (ALL - LATE) as usize {
                    fs::rename(site.source("b", 10).0, &late_path).unwrap();
                }
            }
            seen
        };
        let seen = tokio::time::timeout(Duration::from_secs(120), read).await;
        let mut seen = seen.expect("saved flows are withheld");
        seen.sort_unstable();
        assert!(seen.into_iter().eq(0..ALL));
    });
}

#[test]
fn a_poll_may_have_the_longest_duration() {
    let site = Site::running(2, 1.0);
    site.source("a", 10);
    let id = site.run(0, "submit --flow 0:1:in/a").unwrap();
    let status = block_on(site.client(0).poll(id.parse().unwrap(), Duration::MAX));
    assert!(status.unwrap().state.is_verdict());
}
