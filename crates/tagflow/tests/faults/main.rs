//! Faults that other shuffle services have had, on real processes.

mod disks;
mod room;
mod storage;
mod unwritable;

use std::time::Duration;

use tagflow_api::{Batch, Client, Code, CoflowId, Flow, FlowId, State, Status, Submission, new_id};
use tagflow_lab::cluster::{Cluster, Options};
use tokio::time::{Instant, sleep, timeout};

const TAGFLOW: &str = env!("CARGO_BIN_EXE_tagflow");
/// Only a hang takes this long.
const HANG: Duration = Duration::from_secs(60);

fn start(link_gbps: f64, settings: &[&str]) -> Cluster {
    Cluster::start(Options {
        link_gbps,
        host_faults: true,
        settings: settings.iter().map(ToString::to_string).collect(),
        program: Some(TAGFLOW.into()),
        ..Options::new(4)
    })
    .unwrap()
}

fn client(cluster: &Cluster, host: u32) -> Client {
    cluster.client(host).with_patience(HANG)
}

/// A flow of random bytes that depend on `seed`, and those bytes.
fn flow(cluster: &Cluster, from: u32, to: u32, seed: u64, length: usize) -> (Flow, Vec<u8>) {
    let mut bytes = vec![0; length];
    fastrand::Rng::with_seed(seed).fill(&mut bytes);
    let path = cluster.source_root().join(seed.to_string());
    std::fs::write(&path, &bytes).unwrap();
    let flow = Flow {
        bytes: Some(length as u64),
        ..Flow::file(from, to, path.to_str().unwrap())
    };
    (flow, bytes)
}

async fn submit(client: &Client, flow: Flow) -> CoflowId {
    let id = new_id();
    let submission = Submission {
        flows: vec![flow],
        ..Submission::default()
    };
    client.submit(id, &submission).await.unwrap();
    id
}

async fn verdict(client: &Client, id: CoflowId) -> Status {
    timeout(HANG, client.wait(id)).await.unwrap().unwrap()
}

async fn assert_saved(client: &Client, id: CoflowId, index: u32, sent: &[u8]) {
    let read = async {
        client
            .read(id, FlowId { batch: 0, index })
            .await?
            .bytes()
            .await
    };
    let saved = timeout(HANG, read).await.unwrap().unwrap();
    assert!(saved == sent, "flow {index} of {id} has other bytes");
}

async fn await_first_bytes(receiver: &Client) {
    let start = Instant::now();
    while receiver.host().await.unwrap().counters.bytes_received == 0 {
        assert!(start.elapsed() < HANG);
        sleep(Duration::from_millis(2)).await;
    }
}

/// A worker's death left a batch uncounted, and the job succeeded without it (Celeborn 625).
#[tokio::test]
async fn a_receiver_killed_around_its_last_sync_never_loses_a_complete_flow() {
    const ROUNDS: u32 = 12;
    let cluster = start(0.2, &[]);
    let (driver, receiver) = (client(&cluster, 3), client(&cluster, 1));
    let mut undisturbed = Duration::ZERO;
    for round in 0..=ROUNDS {
        let sent = [0, 2].map(|from| {
            flow(
                &cluster,
                from,
                1,
                u64::from(round << 2) + u64::from(from),
                300_000,
            )
        });
        let batch = Batch {
            flows: sent.iter().map(|(flow, _)| flow.clone()).collect(),
            ..Batch::default()
        };
        let id = new_id();
        driver.submit(id, &Submission::open(None)).await.unwrap();
        let begun = Instant::now();
        driver.add(id, 0, &batch).await.unwrap();
        let sealer = driver.clone();
        let sealing = tokio::spawn(async move { sealer.seal(id).await });
        if round > 0 {
            // The kills sweep from halfway through an undisturbed run to just past its verdict.
            if round % 3 == 0 {
                let switches = cluster.disk(1).switches().unwrap();
                switches.fail_next_sync().unwrap();
            }
            let share = 0.5 + 0.6 * f64::from(round) / f64::from(ROUNDS);
            tokio::time::sleep_until(begun + undisturbed.mul_f64(share)).await;
            cluster.kill(1).unwrap();
            if driver.status(id).await.unwrap().state != State::Complete {
                cluster.restart(1).unwrap();
            }
        }
        assert_eq!(verdict(&driver, id).await.state, State::Complete);
        if round == 0 {
            undisturbed = begun.elapsed();
        }
        sealing.await.unwrap().unwrap();

        // With the sources gone, only bytes that were saved before the verdict can be read.
        cluster.kill(1).unwrap();
        for (flow, _) in &sent {
            std::fs::remove_file(flow.path.as_ref().unwrap()).unwrap();
        }
        cluster.restart(1).unwrap();
        for (index, (_, bytes)) in (0..).zip(&sent) {
            assert_saved(&receiver, id, index, bytes).await;
        }
    }
    cluster.check().unwrap();
}

/// Stragglers of a failed attempt counted for the retry, which then lost data (Uniffle 2300).
#[tokio::test]
async fn a_straggler_neither_feeds_the_successor_nor_revives_the_failed_coflow() {
    let cluster = start(0.01, &[]);
    let (driver, receiver) = (client(&cluster, 3), client(&cluster, 1));
    let failed = submit(&driver, flow(&cluster, 0, 1, 1, 5_000_000).0).await;
    await_first_bytes(&receiver).await;
    cluster.pause(0).unwrap();
    assert_eq!(driver.cancel(failed).await.unwrap().state, State::Failed);

    let (retry, bytes) = flow(&cluster, 2, 1, 2, 1_500_000);
    let successor = submit(&driver, retry).await;
    cluster.resume(0).unwrap();
    assert_eq!(verdict(&driver, successor).await.state, State::Complete);
    assert_saved(&receiver, successor, 0, &bytes).await;
    for host in 0..4 {
        let status = client(&cluster, host).status(failed).await.unwrap();
        assert_eq!(status.state, State::Failed);
        assert_eq!(status.failure.unwrap().code, Code::Cancelled);
    }
    let read = receiver.read(failed, FlowId { batch: 0, index: 0 }).await;
    assert_eq!(read.err().unwrap().code(), Some(Code::Cancelled));
    cluster.check().unwrap();
}

/// A task behind an overloaded worker never noticed that its send had failed (Celeborn 2978).
#[tokio::test]
async fn a_peer_that_slows_freezes_and_dies_holds_no_link_and_no_client() {
    let cluster = start(0.2, &["limits.host_timeout_ms = 6000"]);
    let switches = cluster.disk(1).switches().unwrap();
    switches.set_rate(Some(100_000)).unwrap();
    let driver = client(&cluster, 3);
    let stalled = submit(&driver, flow(&cluster, 0, 1, 1, 4_000_000).0).await;
    let waiters = [0, 2, 3].map(|host| {
        let client = client(&cluster, host);
        tokio::spawn(async move { verdict(&client, stalled).await })
    });
    let receiver = cluster.client(1);
    await_first_bytes(&receiver).await;
    let reader = tokio::spawn(async move {
        let flow = FlowId { batch: 0, index: 0 };
        receiver.read(stalled, flow).await.map(drop)
    });

    // Each of these is later and larger than the stalled coflow, and needs the same uplink.
    for (seed, then) in [(2, Cluster::pause as fn(&_, _) -> _), (3, Cluster::kill)] {
        let (bystander, bytes) = flow(&cluster, 0, 2, seed, 9_000_000);
        let id = submit(&driver, bystander).await;
        assert_eq!(verdict(&driver, id).await.state, State::Complete);
        assert_eq!(driver.status(stalled).await.unwrap().state, State::Running);
        assert_saved(&client(&cluster, 2), id, 0, &bytes).await;
        then(&cluster, 1).unwrap();
    }

    assert!(timeout(HANG, reader).await.unwrap().unwrap().is_err());
    for waiter in waiters {
        let failure = waiter.await.unwrap().failure.unwrap();
        assert_eq!((failure.code, failure.host), (Code::HostLost, Some(1)));
    }
    cluster.check().unwrap();
}

#[tokio::test]
async fn a_new_host_on_a_full_disk_serves_once_there_is_space() {
    let cluster = start(0.2, &[]);
    let disk = cluster.disk(1);
    cluster.kill(1).unwrap();
    disk.erase().unwrap();
    disk.switches().unwrap().set_full(true).unwrap();
    cluster.begin_restart(1).unwrap();
    let log = || std::fs::read_to_string(cluster.log_path(1)).unwrap();
    let begun = Instant::now();
    while !log().contains("waiting for disk space") {
        cluster.check().unwrap();
        assert!(begun.elapsed() < HANG);
        sleep(Duration::from_millis(5)).await;
    }
    disk.switches().unwrap().set_full(false).unwrap();
    let receiver = client(&cluster, 1);
    let (flow, bytes) = flow(&cluster, 0, 1, 1, 100_000);
    let id = submit(&receiver, flow).await;
    assert_saved(&receiver, id, 0, &bytes).await;
}
