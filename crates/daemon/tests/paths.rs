//! Real engines on loopback, on machines and paths that fall short of the defaults.

use std::fs::File;
use std::io::Write;
use std::net::{SocketAddr, UdpSocket};
use std::os::unix::fs::PermissionsExt;
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::{Duration, Instant};

use tagflow_daemon::Engine;
use tagflow_daemon::config::{Link, provision};
use tagflow_daemon::engine::Snapshot;
use tagflow_protocol::manifest::{Batch, Extent, Group, Receiver, Sender, Source};
use tagflow_protocol::request::{Call, Location, Request, Response, Verdict};
use tagflow_protocol::{CoflowId, FlowId};
use tagflow_store::Span;
use tempfile::TempDir;

/// Only a hang takes this long.
const HANG: Duration = Duration::from_secs(60);
const FILE_BYTES: usize = 3_000_001;

fn loopback() -> UdpSocket {
    UdpSocket::bind("127.0.0.1:0").unwrap()
}

/// Below the ports that the kernel chooses, which another engine's sockets could take first.
fn free_address() -> SocketAddr {
    static NEXT: AtomicU16 = AtomicU16::new(0);
    let first = 10_000 + (std::process::id() % 200) as u16 * 100;
    loop {
        let port = first + NEXT.fetch_add(1, Ordering::Relaxed);
        if let Ok(probe) = UdpSocket::bind(("127.0.0.1", port)) {
            return probe.local_addr().unwrap();
        }
    }
}

struct Pair {
    dir: TempDir,
    engines: Vec<Engine>,
}

/// What a path makes of each datagram.
type Path = fn(&[u8]) -> Vec<Vec<u8>>;

impl Pair {
    fn start(mut link: Link, path: Option<Path>) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let relay = loopback();
        let addresses = [free_address(), free_address()];
        if let Some(path) = path {
            link.relay = relay.local_addr().ok();
            std::thread::spawn(move || {
                let mut buffer = [0; 1 << 16];
                while let Ok(length) = relay.recv(&mut buffer) {
                    for datagram in path(&buffer[..length]) {
                        relay
                            .send_to(&datagram, addresses[buffer[2] as usize])
                            .unwrap();
                    }
                }
            });
        }
        let hosts = [(0, addresses[0]), (1, addresses[1])];
        let configs = provision(dir.path(), &hosts, |config| {
            config.roots = vec![dir.path().to_owned()];
            config.link = Link {
                realtime: false,
                ..link.clone()
            };
        });
        let start = |path: &std::path::PathBuf| Engine::start(path).unwrap();
        let engines = configs.unwrap().iter().map(start).collect();
        Self { dir, engines }
    }

    async fn call(&self, host: usize, coflow: CoflowId, call: Call) -> Response {
        let caller = tagflow_protocol::request::Caller {
            label: String::new(),
            tenant: "default".into(),
            ..Default::default()
        };
        let answer = self.engines[host].request(Request {
            coflow,
            caller,
            call,
        });
        tokio::time::timeout(HANG, answer).await.unwrap()
    }

    /// Sends a file that is not in the page cache from host 0 to both hosts, and checks the copies.
    async fn transfer(&self) -> [Snapshot; 2] {
        let (path, mut bytes) = (self.dir.path().join("file"), vec![0; FILE_BYTES]);
        fastrand::Rng::with_seed(1).fill(&mut bytes);
        let mut file = File::create(&path).unwrap();
        file.write_all(&bytes)
            .and_then(|()| file.sync_all())
            .unwrap();
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
        // A file that has a writer would be read for its checksums, and be cached again.
        drop(file);

        let coflow = CoflowId(*tagflow_api::new_id().as_bytes());
        self.call(0, coflow, submission(&path)).await;
        match self.call(0, coflow, Call::Wait).await {
            Response::Status(status) => assert_eq!(status.verdict, Some(Verdict::Complete)),
            other => panic!("{other:?}"),
        }
        for (host, engine) in self.engines.iter().enumerate() {
            let flow = FlowId {
                batch: 0,
                index: host as u32,
            };
            let Response::Located(Location { key, length, .. }) =
                self.call(host, coflow, Call::Locate { flow }).await
            else {
                panic!("host {host} has no copy");
            };
            let saved = engine
                .read(&[Span {
                    key,
                    offset: 0,
                    length,
                }])
                .unwrap();
            assert!(saved.0.concat() == bytes, "host {host} has other bytes");
        }
        let snapshot = async |host: usize| self.engines[host].snapshot(0).await.unwrap();
        [snapshot(0).await, snapshot(1).await]
    }
}

impl Drop for Pair {
    fn drop(&mut self) {
        self.engines.iter().for_each(Engine::shutdown);
    }
}

/// Sends a file from host 0 to both hosts.
fn submission(path: &std::path::Path) -> Call {
    let extent = Extent {
        path: path.to_str().unwrap().into(),
        offset: 0,
        length: None,
    };
    let sender = Sender {
        host: 0,
        source: Source::Extents {
            extents: [extent].into(),
            crc32c: None,
        },
        late: false,
        bytes: None,
    };
    let groups = vec![Group {
        senders: [sender].into(),
        receivers: [0, 1]
            .map(|host| Receiver { host, bytes: None })
            .into_iter()
            .collect(),
    }];
    Call::Submit {
        whole: Some(Batch { groups }),
        estimate: None,
        lease_ms: None,
    }
}

fn slow() -> Link {
    Link {
        gbps: 0.2,
        ..Link::default()
    }
}

#[track_caller]
fn assert_met(snapshot: &Snapshot, limit: &str) {
    let met = &snapshot.limits_met;
    assert!(met.iter().any(|text| text.contains(limit)), "{met:?}");
}

#[tokio::test]
async fn lanes_send_a_cold_file_and_every_byte_on_the_wire_is_counted() {
    let link = Link {
        lanes: 3,
        ..Link::default()
    };
    let (pair, begun) = (Pair::start(link, None), Instant::now());
    let [mut sender, _] = pair.transfer().await;
    let flow_bytes = |sender: &Snapshot| sender.sent.bytes - sender.sent.overhead_bytes;
    // A thread counts a burst once it has left, and may lose its core in between.
    while flow_bytes(&sender) < FILE_BYTES as u64 {
        assert!(begun.elapsed() < HANG, "{:?}", sender.sent);
        tokio::time::sleep(Duration::from_millis(10)).await;
        sender = pair.engines[0].snapshot(0).await.unwrap();
    }
    let spent = sender.transport.bytes_sent + sender.stalls.bytes_taken_over;
    assert!(
        flow_bytes(&sender) <= spent - FILE_BYTES as u64,
        "{sender:?}"
    );
    assert!(sender.sent.overhead_bytes >= 32 * sender.sent.datagrams);
}

#[tokio::test]
async fn small_buffers_and_no_offload_work_and_are_named() {
    let link = Link {
        offload: false,
        socket_buffer_bytes: 212_992,
        ..Link::default()
    };
    let [sender, receiver] = Pair::start(link, None).transfer().await;
    assert_met(&sender, "link.offload is off");
    assert_met(&receiver, "receive buffer of 212992 bytes");
}

#[tokio::test]
async fn a_path_that_drops_jumbo_datagrams_works_and_is_named() {
    let narrow: Path =
        |datagram| Vec::from_iter((datagram.len() <= 1_472).then(|| datagram.into()));
    let [sender, _] = Pair::start(slow(), Some(narrow)).transfer().await;
    assert_met(&sender, "cut to 1472 bytes");
}

#[tokio::test]
async fn altered_and_repeated_datagrams_are_counted_and_change_nothing() {
    let noisy: Path = |datagram| {
        let flipped = |at: usize| {
            let mut copy = datagram.to_vec();
            copy[at] ^= 2;
            copy
        };
        vec![
            flipped(datagram.len() / 2),
            flipped(4),
            datagram.into(),
            datagram.into(),
        ]
    };
    let [_, receiver] = Pair::start(slow(), Some(noisy)).transfer().await;
    assert!(receiver.sealing.rejected > 300 && receiver.sealing.replayed > 300);
    assert_met(&receiver, "host 0 and wire version 4");
}

#[tokio::test]
async fn data_that_is_altered_or_repeated_counts_as_no_control_bytes() {
    let noisy: Path = |datagram| {
        let mut altered = datagram.to_vec();
        altered[datagram.len() / 2] ^= 2;
        vec![altered, datagram.into(), datagram.into()]
    };
    let [_, receiver] = Pair::start(slow(), Some(noisy)).transfer().await;
    let (received, file) = (receiver.received, FILE_BYTES as u64);
    assert!(
        received.control_bytes < file / 4 && received.overhead_bytes > file,
        "{received:?}"
    );
}

#[tokio::test]
async fn a_new_data_directory_is_closed_to_other_users_and_to_clients() {
    let pair = Pair::start(slow(), None);
    let data = pair.engines[0].config().storage.dir[0].clone();
    assert_eq!(data.metadata().unwrap().permissions().mode() & 0o077, 0);
    let coflow = CoflowId(*tagflow_api::new_id().as_bytes());
    let mut files = data.read_dir().unwrap().map(|entry| entry.unwrap().path());
    let journal = files.find(|path| path.to_string_lossy().contains("segment-journal-"));
    let answer = pair.call(0, coflow, submission(&journal.unwrap())).await;
    assert!(
        format!("{answer:?}").contains("one of the daemon's own files"),
        "{answer:?}"
    );
}

#[tokio::test]
async fn a_wait_whose_caller_leaves_is_no_longer_in_progress() {
    let pair = Pair::start(slow(), None);
    let coflow = CoflowId(*tagflow_api::new_id().as_bytes());
    let open = Call::Submit {
        whole: None,
        estimate: None,
        lease_ms: None,
    };
    pair.call(0, coflow, open).await;
    let calls_come_to = async |count| {
        let engine = &pair.engines[0];
        while engine.snapshot(0).await.unwrap().control.calls_in_progress != count {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        answer = pair.call(0, coflow, Call::Wait) => panic!("{answer:?}"),
        () = calls_come_to(1) => {}
    }
    tokio::time::timeout(HANG, calls_come_to(0)).await.unwrap();
}
