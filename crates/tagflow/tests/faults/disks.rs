//! A host with several disks, of which one dies or goes missing. It is host 1.

use std::path::PathBuf;

use tagflow_api::{Flow, State, Submission, new_id};
use tagflow_store::faults::Switches;

use super::storage::until;
use super::{assert_saved, client, flow, start, submit, verdict};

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
    let files = |prefix: &'static str| {
        let all = std::fs::read_dir(&new).into_iter().flatten().flatten();
        let named = all.filter(move |file| file.file_name().to_string_lossy().starts_with(prefix));
        named.filter_map(|file| std::fs::read(file.path()).ok())
    };
    until("the new disk has the journal", async || {
        files("journal").any(|bytes| bytes.iter().any(|byte| *byte > 0))
    })
    .await;

    cluster.kill(1).unwrap();
    std::fs::rename(&old, &away).unwrap();
    std::fs::write(&old, "no directory").unwrap();
    let switches = Switches::install(&new).unwrap();
    switches.set_rate(Some(500_000)).unwrap();
    cluster.restart(1).unwrap();
    until("part of the flow is saved again", async || {
        files("segment").map(|bytes| bytes.len()).sum::<usize>() > 1_500_000
    })
    .await;

    (0..2).for_each(|host| cluster.kill(host).unwrap());
    switches.set_rate(None).unwrap();
    std::fs::remove_file(&old).unwrap();
    std::fs::rename(&away, &old).unwrap();
    cluster.restart(1).unwrap();
    assert_saved(&receiver, id, 0, &bytes).await;
}
