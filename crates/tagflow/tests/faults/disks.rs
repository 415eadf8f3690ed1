//! A host with several disks, of which one dies or goes missing. It is host 1.

use std::ffi::OsStr;
use std::path::PathBuf;
use std::time::Duration;

use tagflow_api::{Code, Flow, FlowId, State, Submission, new_id};
use tagflow_store::faults::Switches;

use super::storage::until;
use super::{assert_saved, client, flow, start, submit, verdict};

fn is_journal(file: &OsStr) -> bool {
    file.as_encoded_bytes().starts_with(b"segment-journal-")
}

const FLOWS: u32 = 24;
const FLOW_BYTES: usize = 100_000;

#[tokio::test]
async fn a_dead_disk_costs_a_refetch_of_its_own_flows_and_is_replaced_with_no_restart() {
    let cluster = start(0.1, &[]);
    let config = std::fs::read_to_string(cluster.config_path(1)).unwrap();
    let one = format!("{:?}", cluster.disk_path(1));
    let config = config.replace(&one, r#"["d0", "d1", "d2", "d3"]"#);
    std::fs::write(cluster.config_path(1), config).unwrap();
    cluster.restart(1).unwrap();
    let (driver, receiver) = (client(&cluster, 3), client(&cluster, 1));
    let home = cluster.config_path(1).parent().unwrap().to_owned();
    let dirs: Vec<PathBuf> = (0..4).map(|n| home.join(format!("d{n}"))).collect();
    let pid = cluster.pid(1).unwrap();
    let received = async || receiver.host().await.unwrap().counters.bytes_received as usize;
    let is_warned = async || {
        let warnings = receiver.host().await.unwrap().warnings;
        warnings.iter().any(|w| w.contains("d0 is out of use"))
    };
    let submit = async |first: u32| {
        let make = |n| flow(&cluster, 0, 1, u64::from(first + n), FLOW_BYTES);
        let (flows, bytes): (Vec<Flow>, Vec<_>) = (0..FLOWS).map(make).unzip();
        let (id, mut submission) = (new_id(), Submission::default());
        submission.flows = flows;
        driver.submit(id, &submission).await.unwrap();
        (id, bytes)
    };

    let mut coflows = vec![submit(0).await];
    assert_eq!(verdict(&driver, coflows[0].0).await.state, State::Complete);
    // The first disk also leads the journal.
    let switches = Switches::install(&dirs[0]).unwrap();
    coflows.push(submit(100).await);
    switches.fail_reads(Some("")).unwrap();
    switches.fail_writes(Some("")).unwrap();
    until("it warns", &is_warned).await;
    let total = 2 * FLOWS as usize * FLOW_BYTES;
    until("it fetches again unasked", async || {
        received().await > total
    })
    .await;

    std::fs::rename(&dirs[0], home.join("dead")).unwrap();
    until("it takes the new disk", async || !is_warned().await).await;
    coflows.push(submit(200).await);
    for (id, flows) in &coflows {
        assert_eq!(verdict(&driver, *id).await.state, State::Complete);
        for (index, bytes) in (0..).zip(flows) {
            assert_saved(&receiver, *id, index, bytes).await;
        }
    }
    let again = received().await - 3 * FLOWS as usize * FLOW_BYTES;
    assert!(again < total / 2, "{again} bytes were fetched again");
    assert_eq!(cluster.pid(1).unwrap(), pid);
    cluster.restart(1).unwrap();
    assert_saved(&receiver, coflows[0].0, 0, &coflows[0].1[0]).await;
}

#[tokio::test]
async fn a_disk_that_returns_in_the_middle_of_a_refetch_gives_its_flow_with_the_sender_gone() {
    let cluster = start(1.0, &[]);
    let (driver, receiver) = (client(&cluster, 3), client(&cluster, 1));
    let (flow, bytes) = flow(&cluster, 0, 1, 1, 30_000_000);
    let id = submit(&driver, flow).await;
    assert_eq!(verdict(&driver, id).await.state, State::Complete);

    let old = cluster.disk_path(1);
    let [new, away] = ["new", "away"].map(|name| old.with_file_name(name));
    let config = std::fs::read_to_string(cluster.config_path(1)).unwrap();
    let config = config.replace(&format!("{old:?}"), &format!("{:?}", [&old, &new]));
    std::fs::write(cluster.config_path(1), config).unwrap();
    cluster.restart(1).unwrap();
    let files = |is_wanted: fn(&OsStr) -> bool| {
        let all = std::fs::read_dir(&new).into_iter().flatten().flatten();
        let named = all.filter(move |file| is_wanted(&file.file_name()));
        named.filter_map(|file| std::fs::read(file.path()).ok())
    };
    until("the new disk has the journal", async || {
        files(is_journal).any(|bytes| bytes.iter().any(|byte| *byte > 0))
    })
    .await;

    cluster.kill(1).unwrap();
    std::fs::rename(&old, &away).unwrap();
    std::fs::write(&old, "no directory").unwrap();
    let switches = Switches::install(&new).unwrap();
    switches.set_rate(Some(500_000)).unwrap();
    cluster.restart(1).unwrap();
    until("part of the flow is saved again", async || {
        files(tagflow_store::is_segment)
            .map(|bytes| bytes.len())
            .sum::<usize>()
            > 1_500_000
    })
    .await;

    (0..2).for_each(|host| cluster.kill(host).unwrap());
    switches.set_rate(None).unwrap();
    std::fs::remove_file(&old).unwrap();
    std::fs::rename(&away, &old).unwrap();
    cluster.restart(1).unwrap();
    assert_saved(&receiver, id, 0, &bytes).await;
}

/// The flow ends on a disk that is missing after a crash, and the other's journal has only its start.
/// In the refetch, the source is removed or gets `other` bytes.
async fn a_disk_returns_with_the_end_of_a_flow(restarts: bool, other: Option<u8>) {
    let cluster = start(0.05, &[]);
    let (driver, receiver) = (client(&cluster, 3), client(&cluster, 1));
    let first = cluster.disk_path(1);
    let [second, away] = ["second", "away"].map(|name| first.with_file_name(name));
    let config = std::fs::read_to_string(cluster.config_path(1)).unwrap();
    let config = config.replace(&format!("{first:?}"), &format!("{:?}", [&first, &second]));
    std::fs::write(cluster.config_path(1), config).unwrap();
    cluster.restart(1).unwrap();
    let switches = Switches::install(&second).unwrap();
    switches.fail_writes(Some("segment")).unwrap();

    let received = async || receiver.host().await.unwrap().counters.bytes_received;
    let (flow, bytes) = flow(&cluster, 0, 1, 1, 14_000_000);
    let source = flow.path.clone().unwrap();
    let id = submit(&driver, flow).await;
    until("most has come", async || received().await > 8_000_000).await;
    let files = std::fs::read_dir(&second).unwrap().flatten();
    let journals = Vec::from_iter(
        files
            .filter(|file| is_journal(&file.file_name()))
            .map(|file| file.path()),
    );
    let early = Vec::from_iter(journals.iter().map(|path| std::fs::read(path).unwrap()));
    assert_eq!(verdict(&driver, id).await.state, State::Complete);

    cluster.kill(1).unwrap();
    (journals.iter().zip(early)).for_each(|(path, early)| std::fs::write(path, early).unwrap());
    std::fs::rename(&first, &away).unwrap();
    std::fs::write(&first, "no directory").unwrap();
    switches.fail_writes(None).unwrap();
    switches.set_rate(Some(2_000_000)).unwrap();
    cluster.restart(1).unwrap();
    until("part has come again", async || received().await > 2_000_000).await;
    cluster.kill(0).unwrap();
    switches.set_rate(None).unwrap();
    match other {
        Some(byte) => std::fs::write(source, vec![byte; bytes.len()]).unwrap(),
        None => std::fs::remove_file(source).unwrap(),
    }
    cluster.restart(0).unwrap();
    let impatient = cluster.client(1).with_patience(Duration::ZERO);
    let read = impatient.read(id, FlowId { batch: 0, index: 0 }).await;
    let refusal = read.err().unwrap();
    assert_eq!(refusal.code(), Some(Code::Unavailable));
    let advice = format!("tagflow disk remove --give-up {}", first.display());
    assert!(refusal.to_string().contains(&advice), "{refusal}");

    if restarts {
        cluster.kill(1).unwrap();
    }
    std::fs::remove_file(&first).unwrap();
    std::fs::rename(&away, &first).unwrap();
    if !restarts {
        let log = || std::fs::read_to_string(cluster.log_path(1)).unwrap();
        let works = format!("{} works again", first.display());
        until("it takes the disk", async || log().contains(&works)).await;
        assert_saved(&receiver, id, 0, &bytes).await;
    }
    cluster.restart(1).unwrap();
    assert_saved(&receiver, id, 0, &bytes).await;
}

#[tokio::test]
async fn a_refetch_that_fails_costs_nothing_that_a_missing_disk_saved_just_before_a_crash() {
    a_disk_returns_with_the_end_of_a_flow(true, None).await;
}

#[tokio::test]
async fn what_a_missing_disk_saved_just_before_a_crash_is_served_with_no_restart() {
    a_disk_returns_with_the_end_of_a_flow(false, None).await;
}

#[tokio::test]
async fn what_a_missing_disk_saved_just_before_a_crash_outranks_a_changed_source() {
    for restarts in [false, true] {
        a_disk_returns_with_the_end_of_a_flow(restarts, Some(7)).await;
    }
}
