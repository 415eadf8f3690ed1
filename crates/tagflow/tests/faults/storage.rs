//! Damaged bytes, failing and full disks, and more data than memory.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use tagflow_api::{Client, Code, CoflowId, Extent, Flow, FlowId, State, Submission, new_id};
use tagflow_fabric::model::Faults;
use tagflow_lab::cluster::{Cluster, Options};
use tokio::time::{Instant, sleep, timeout};

use super::{HANG, TAGFLOW, assert_saved, await_first_bytes, client, flow, start, submit, verdict};

const FIRST: FlowId = FlowId { batch: 0, index: 0 };

/// What the manual allows a busy daemon.
const MEMORY_CAP: u64 = 256 << 20;

fn segments(cluster: &Cluster, host: u32) -> Vec<PathBuf> {
    let entries = fs::read_dir(cluster.disk_path(host)).unwrap().flatten();
    let is_segment = |entry: &fs::DirEntry| tagflow_store::is_segment(&entry.file_name());
    entries
        .filter(is_segment)
        .map(|entry| entry.path())
        .collect()
}

fn disk_usage(cluster: &Cluster, host: u32) -> u64 {
    let files = segments(cluster, host).into_iter().flat_map(fs::metadata);
    files.map(|file| file.blocks() * 512).sum()
}

/// Hosts that have just started all ask each other what they keep, and calls wait for that. Among
/// hundreds on a few cores it takes longer than `HANG`, so only a standstill counts.
async fn await_recalls(cluster: &Cluster) {
    for host in 0..cluster.options().hosts {
        let (client, mut least, mut since) = (client(cluster, host), u64::MAX, Instant::now());
        while let left @ 1.. = client.host().await.unwrap().handovers_left {
            if left < least {
                (least, since) = (left, Instant::now());
            }
            assert!(since.elapsed() < HANG, "host {host} awaits {left} others");
            sleep(Duration::from_millis(50)).await;
        }
    }
}

/// Flips a bit as bad hardware would, leaving the file's time of change alone.
fn flip(path: &Path, offset: u64) {
    let file = File::options().read(true).write(true).open(path).unwrap();
    let (modified, mut byte) = (file.metadata().unwrap().modified().unwrap(), [0]);
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 0x10], offset).unwrap();
    file.set_modified(modified).unwrap();
}

fn flip_saved(cluster: &Cluster, host: u32, sent: &[u8]) {
    // Frames may cut the flow anywhere, but not within each of many short samples.
    for sample in sent[sent.len() / 2..].chunks(16).take(8) {
        for path in segments(cluster, host) {
            if let Some(at) = fs::read(&path)
                .unwrap()
                .windows(16)
                .rposition(|run| run == sample)
            {
                return flip(&path, at as u64);
            }
        }
    }
    panic!("host {host} does not hold the flow");
}

fn truncate_saved(cluster: &Cluster, host: u32) {
    for path in segments(cluster, host) {
        File::options()
            .write(true)
            .open(path)
            .unwrap()
            .set_len(0)
            .unwrap();
    }
}

/// The kernel's figure, not the daemon's.
fn peak_memory(cluster: &Cluster, host: u32) -> u64 {
    let process = procfs::process::Process::new(cluster.pid(host).unwrap() as i32).unwrap();
    process.status().unwrap().vmhwm.unwrap() << 10
}

pub async fn until(what: &str, done: impl AsyncFn() -> bool) {
    let start = Instant::now();
    while !done().await {
        assert!(start.elapsed() < HANG, "never saw that {what}");
        sleep(Duration::from_millis(10)).await;
    }
}

pub async fn complete(driver: &Client, flow: Flow) -> CoflowId {
    let id = submit(driver, flow).await;
    let status = verdict(driver, id).await;
    assert_eq!(status.state, State::Complete, "{:?}", status.failure);
    id
}

/// The code of a submission's refusal, and the host that it names.
pub async fn refusal(driver: &Client, flow: Flow) -> Option<(Code, Option<u32>)> {
    let submission = Submission {
        flows: vec![flow],
        ..Submission::default()
    };
    match driver.submit(new_id(), &submission).await {
        Err(tagflow_api::Error::Refused(problem)) => Some((problem.code, problem.host)),
        other => other.map(|_| None).unwrap(),
    }
}

async fn assert_lost(receiver: &Client, id: CoflowId) {
    let read = async { receiver.read(id, FIRST).await?.bytes().await };
    let read = timeout(HANG, read).await.unwrap().map(|bytes| bytes.len());
    assert_eq!(read.unwrap_err().code(), Some(Code::DataLost));
}

/// `flow`, with its file sent `times` over.
fn repeated(flow: &Flow, times: usize) -> Flow {
    let whole = Extent {
        path: flow.path.clone().unwrap(),
        ..Extent::default()
    };
    Flow {
        path: None,
        extents: Some(vec![whole; times]),
        bytes: flow.bytes.map(|bytes| bytes * times as u64),
        ..flow.clone()
    }
}

/// Hardware damaged blocks in the middle, and TCP's checksum let them through (Spark 15923).
#[tokio::test]
async fn bits_flipped_on_the_wire_in_a_source_or_in_a_saved_copy_are_caught() {
    let cluster = start(0.2, &[]);
    let (driver, receiver) = (client(&cluster, 3), client(&cluster, 1));
    let (mut sound, bytes) = flow(&cluster, 0, 1, 1, 1_900_000);
    sound.crc32c = Some(crc_fast::crc32_iscsi(&bytes));
    cluster
        .set_faults(Faults {
            corrupt: 0.1,
            ..Faults::default()
        })
        .unwrap();
    let id = complete(&driver, sound.clone()).await;
    cluster.set_faults(Faults::default()).unwrap();
    assert_saved(&receiver, id, 0, &bytes).await;
    assert!(receiver.host().await.unwrap().counters.datagrams_rejected > 0);

    flip_saved(&cluster, 1, &bytes);
    assert_saved(&receiver, id, 0, &bytes).await;
    assert!(receiver.host().await.unwrap().counters.bytes_saved >= 2 * bytes.len() as u64);

    flip(Path::new(sound.path.as_ref().unwrap()), 700_000);
    assert_eq!(
        refusal(&driver, sound).await,
        Some((Code::SourceChanged, Some(0)))
    );

    // Now both copies are bad.
    flip_saved(&cluster, 1, &bytes);
    assert_lost(&receiver, id).await;
    cluster.check().unwrap();
}

/// Chunks came back empty from hosts whose delayed writes had failed (Spark 38333).
#[tokio::test]
async fn a_failed_sync_is_not_acknowledged_and_a_truncated_copy_is_not_an_empty_flow() {
    let cluster = start(0.05, &[]);
    let (driver, receiver) = (client(&cluster, 3), client(&cluster, 1));
    let switches = cluster.disk(1).switches().unwrap();
    let (first, bytes) = flow(&cluster, 0, 1, 1, 4_000_000);
    let id = submit(&driver, first.clone()).await;
    await_first_bytes(&receiver).await;
    switches.fail_next_sync().unwrap();
    assert_eq!(verdict(&driver, id).await.state, State::Complete);
    until("a sync fails", async || !switches.sync_will_fail()).await;
    // The failed sync destroyed its bytes, so with no source they must have been saved again.
    fs::remove_file(first.path.unwrap()).unwrap();
    cluster.restart(1).unwrap();
    assert_saved(&receiver, id, 0, &bytes).await;

    let (second, bytes) = flow(&cluster, 0, 1, 2, 300_000);
    let fetchable = complete(&driver, second).await;
    for restart in [false, true] {
        truncate_saved(&cluster, 1);
        if restart {
            cluster.restart(1).unwrap();
        }
        assert_saved(&receiver, fetchable, 0, &bytes).await;
        assert_lost(&receiver, id).await;
    }
    cluster.check().unwrap();
}

/// A full disk was taken for a broken one, which stopped the work that would free it (Celeborn 353).
#[tokio::test]
async fn a_full_disk_refuses_work_still_deletes_and_recovers_without_a_restart() {
    let cluster = start(0.2, &[]);
    let (driver, receiver) = (client(&cluster, 3), client(&cluster, 1));
    let (switches, pid) = (cluster.disk(1).switches().unwrap(), cluster.pid(1).unwrap());
    let (old, old_bytes) = flow(&cluster, 0, 1, 1, 3_000_000);
    let (new, new_bytes) = flow(&cluster, 0, 1, 2, 100_000);
    let id = complete(&driver, old).await;
    switches.set_full(true).unwrap();
    until("new work is refused", async || {
        refusal(&driver, new.clone()).await == Some((Code::NoSpace, Some(1)))
    })
    .await;

    // The host keeps these verdicts, which takes its journal round both of its files.
    for seed in 10..60 {
        let other = complete(&receiver, flow(&cluster, 0, 2, seed, 1_000).0).await;
        receiver.release(other).await.unwrap();
    }
    assert_saved(&receiver, id, 0, &old_bytes).await;
    driver.release(id).await.unwrap();
    until("the bytes are deleted", async || {
        disk_usage(&cluster, 1) < 100_000
    })
    .await;

    switches.set_full(false).unwrap();
    until("work is taken again", async || {
        refusal(&driver, new.clone()).await.is_none()
    })
    .await;
    assert_saved(&receiver, complete(&driver, new).await, 0, &new_bytes).await;
    assert_eq!(cluster.pid(1).unwrap(), pid);
    cluster.check().unwrap();
}

/// A few huge partitions filled a disk, then memory, and the server stopped serving (Uniffle 378).
#[tokio::test]
async fn a_flow_larger_than_memory_streams_and_one_over_the_quota_is_refused() {
    let cluster = start(1.0, &["limits.tenant_bytes = 500_000_000"]);
    let (driver, receiver) = (client(&cluster, 3), client(&cluster, 1));
    let (unit, bytes) = flow(&cluster, 0, 1, 1, 4_000_000);
    assert_eq!(
        refusal(&driver, repeated(&unit, 126)).await,
        Some((Code::OverQuota, Some(1)))
    );

    let giant = submit(&driver, repeated(&unit, 80)).await;
    await_first_bytes(&receiver).await;
    for seed in 2..7 {
        let (small, bytes) = flow(&cluster, 0, 1, seed, 100_000);
        assert_saved(&receiver, complete(&driver, small).await, 0, &bytes).await;
    }
    assert_eq!(
        driver.status(giant).await.unwrap().state,
        State::Running,
        "the small ones waited"
    );
    assert_eq!(verdict(&driver, giant).await.state, State::Complete);
    assert_saved(&receiver, giant, 0, &bytes.repeat(80)).await;
    assert!(peak_memory(&cluster, 0).max(peak_memory(&cluster, 1)) < MEMORY_CAP);
    cluster.check().unwrap();
}

/// Flow control misjudged the memory in use, and the server ran out (Uniffle 1472).
#[tokio::test]
async fn many_senders_and_duplicates_do_not_fill_the_memory_of_a_slow_receiver() {
    const SENDERS: u32 = 200;
    let cluster = Cluster::start(Options {
        link_gbps: 10.0,
        disk_gbps: Some(0.4),
        faults: Faults {
            duplicate: 0.2,
            ..Faults::default()
        },
        program: Some(TAGFLOW.into()),
        ..Options::new(SENDERS + 1)
    })
    .unwrap();
    let receiver = client(&cluster, 0);
    let (unit, bytes) = flow(&cluster, 1, 0, 1, 1_600_000);
    let flows = (1..=SENDERS)
        .map(|from| Flow {
            from,
            ..unit.clone()
        })
        .collect();
    let id = new_id();
    let submission = Submission {
        flows,
        ..Submission::default()
    };
    let patient = cluster.client(0).with_patience(60 * HANG);
    let overdue = async {
        await_recalls(&cluster).await;
        sleep(HANG).await;
    };
    tokio::select! {
        answer = patient.submit(id, &submission) => drop(answer.unwrap()),
        () = overdue => panic!("the hosts are ready, and the submission has no answer"),
    }
    assert_eq!(verdict(&receiver, id).await.state, State::Complete);
    for index in 0..SENDERS {
        assert_saved(&receiver, id, index, &bytes).await;
    }
    assert!(u64::from(SENDERS) * bytes.len() as u64 > MEMORY_CAP);
    assert!(peak_memory(&cluster, 0) < MEMORY_CAP);
    cluster.check().unwrap();
}
