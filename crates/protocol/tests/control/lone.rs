//! A host that votes alone, and starts without one of its disks.

use tagflow_protocol::SECOND;
use tagflow_protocol::request::{Call, Code};

use crate::cluster::*;
use crate::moves::{admit, ask};
use crate::restored::issue;

#[test]
fn a_lone_host_decides_no_older_coflow_while_its_journal_is_away() {
    let mut cluster = Cluster::new(1);
    let [undecided, cancelled] = [(); 2].map(|()| cluster.id());
    for id in [undecided, cancelled] {
        cluster.ok(0, id, open());
    }
    cluster.ok(0, cancelled, Call::Cancel);
    let unknown = cluster.id();
    cluster.sleep(SECOND);
    cluster.moved_journal = Some("/mnt/a/stopped-1".into());
    cluster.boot(0);
    assert_eq!(cluster.refusal(0, unknown, open()).code, Code::Unavailable);
    let error = cluster.refusal(0, undecided, Call::Cancel);
    assert!(error.code == Code::Unavailable && error.message.contains("/mnt/a/stopped-1"));
    for id in [cancelled, cluster.id()] {
        assert_eq!(cluster.refusal(0, id, Call::Status).code, Code::Unavailable);
    }
    let new = issue(&mut cluster, 0);
    cluster.ok(0, new, open());
    cluster.ok(0, new, Call::Cancel);
    cluster.moved_journal = None;
    cluster.boot(0);
    cluster.ok(0, undecided, Call::Cancel);
}

#[test]
fn a_lone_host_votes_on_no_older_id_while_a_disk_is_missing() {
    let mut cluster = Cluster::new(1);
    let mut ids = admit(&mut cluster, 0);
    cluster.missing_disk = Some("/mnt/a".into());
    cluster.boot(0);
    ids.push(cluster.id());
    for &id in &ids {
        let error = cluster.refusal(0, id, Call::Status);
        assert!(error.code == Code::Unavailable && error.message.contains("/mnt/a"));
    }
    let issued = issue(&mut cluster, 0);
    cluster.ok(0, issued, open());
    cluster.on(0, |host, _| host.handle_all_disks_read());
    assert_eq!(ask(&mut cluster, 0, &ids, open()), vec![Ok(None); 9]);
}
