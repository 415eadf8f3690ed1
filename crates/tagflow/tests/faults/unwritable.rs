//! Disks that cannot be written for a while. Host 1 has one.

use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::time::Instant;

use tagflow_api::{Code, State};
use tagflow_lab::chaos;
use tagflow_lab::cluster::{Cluster, Options};
use tagflow_measure::history::{Disk, Fault, Plan, Step};
use tagflow_store::faults::Switches;

use super::storage::{complete, refusal, until};
use super::{TAGFLOW, assert_saved, client, flow, start, submit, verdict};

fn is_healthy(cluster: &Cluster) -> bool {
    let mut socket = UnixStream::connect(cluster.socket(1)).unwrap();
    let request = b"GET /healthz HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n";
    socket.write_all(request).unwrap();
    let mut answer = String::new();
    socket.read_to_string(&mut answer).unwrap();
    answer.starts_with("HTTP/1.1 200")
}

/// While `set_broken` holds, a coflow fails and reads go on. Afterwards the host works, with no restart.
async fn fails_and_mends(set_broken: impl Fn(&Switches, bool)) {
    let cluster = start(0.2, &["limits.host_timeout_ms = 2000"]);
    let (driver, receiver) = (client(&cluster, 3), client(&cluster, 1));
    let (switches, pid) = (cluster.disk(1).switches().unwrap(), cluster.pid(1).unwrap());
    let (old, old_bytes) = flow(&cluster, 0, 1, 1, 100_000);
    let (new, new_bytes) = flow(&cluster, 0, 1, 2, 100_000);
    let saved = complete(&driver, old).await;

    set_broken(&switches, true);
    let status = verdict(&driver, submit(&driver, new.clone()).await).await;
    assert_eq!(status.state, State::Failed);
    let failure = status.failure.unwrap();
    assert_eq!(
        (failure.code, failure.host),
        (Code::NoSpace, Some(1)),
        "{failure:?}"
    );
    assert!(!is_healthy(&cluster));
    assert!(failure.message.contains("cannot write its disk"));
    assert_saved(&receiver, saved, 0, &old_bytes).await;

    set_broken(&switches, false);
    until("it is healthy", async || is_healthy(&cluster)).await;
    assert_eq!(refusal(&driver, new.clone()).await, None);
    assert_saved(&receiver, complete(&driver, new).await, 0, &new_bytes).await;
    assert_saved(&receiver, saved, 0, &old_bytes).await;
    assert_eq!(cluster.pid(1).unwrap(), pid);
}

#[tokio::test]
async fn seeded_faults_fail_a_sync_unless_that_would_stop_a_first_start() {
    let cluster = start(0.2, &[]);
    let switches = cluster.disk(1).switches().unwrap();
    let inject = |faults: &[Fault]| {
        let steps = faults.iter().cloned().map(|fault| Step { at_ms: 0, fault });
        let steps = Vec::from_iter(steps);
        chaos::inject(&cluster, &Plan { steps }, Instant::now(), |_, _| {}).unwrap();
    };
    let (fail, restart) = (Fault::FailSync(1), Fault::Restart(1, Disk::Empty));
    for faults in [[fail.clone(), restart.clone()], [restart, fail.clone()]] {
        inject(&[Fault::Crash(1)]);
        inject(&faults);
        cluster.wait_until_listening(1).unwrap();
        until("it is healthy", async || is_healthy(&cluster)).await;
    }
    let has_journal = async || cluster.disk(1).has_journal().unwrap();
    until("it has a journal", has_journal).await;
    inject(&[Fault::Crash(1), fail]);
    assert!(switches.sync_will_fail());
}

#[tokio::test]
async fn a_host_that_cannot_write_segments_says_so_and_still_serves_reads() {
    let set =
        |switches: &Switches, on: bool| switches.fail_writes(on.then_some("segment")).unwrap();
    fails_and_mends(set).await;
}

#[tokio::test]
async fn a_host_that_cannot_write_anything_says_so_and_still_serves_reads() {
    let set = |switches: &Switches, on: bool| switches.fail_writes(on.then_some("")).unwrap();
    fails_and_mends(set).await;
}

#[tokio::test]
async fn a_host_whose_writes_never_end_says_so() {
    let set = |switches: &Switches, on: bool| switches.set_rate(on.then_some(1)).unwrap();
    fails_and_mends(set).await;
}

#[tokio::test]
async fn only_a_daemon_that_was_told_to_obeys_fault_switches_and_it_warns() {
    for host_faults in [false, true] {
        let cluster = Cluster::start(Options {
            host_faults,
            program: Some(TAGFLOW.into()),
            ..Options::new(2)
        })
        .unwrap();
        cluster.disk(1).switches().unwrap().set_full(true).unwrap();
        cluster.restart(1).unwrap();
        let info = client(&cluster, 1).host().await.unwrap();
        assert_eq!(info.free_bytes == 0, host_faults);
        let warned = info.warnings.iter().any(|w| w.contains("--fault-switches"));
        assert_eq!(warned, host_faults);
    }
}
