//! A host with several disks, of which one dies. Host 1 has four.

use std::path::PathBuf;

use tagflow_api::{Flow, State, Submission, new_id};
use tagflow_store::faults::Switches;

use super::storage::until;
use super::{assert_saved, client, flow, start, verdict};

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
