//! A receiver that is its own sender loses its disk, and one of its sources has changed.

use tagflow_protocol::SECOND;
use tagflow_protocol::request::{Call, Code, Response};

use crate::cluster::*;

#[test]
fn each_read_ends_and_the_unchanged_source_repairs_its_flow() {
    for case in 0..32 {
        let [
            is_independent,
            is_sealed,
            is_removed,
            changes_own,
            reads_lost_first,
        ] = [1, 2, 4, 8, 16].map(|bit| case & bit > 0);
        let mut cluster = Cluster::new(6);
        cluster.caller.is_independent = is_independent;
        let id = cluster.id();
        cluster.ok(0, id, open());
        for (number, sender) in [(0, 1), (1, 2)] {
            let batch = shuffle(&[sender], &[2, 3]);
            cluster.ok(0, id, Call::Add { number, batch });
        }
        if is_sealed || !is_independent {
            cluster.ok(0, id, Call::Seal);
        }
        cluster.sleep(SECOND);
        let lost = u32::from(changes_own);
        cluster
            .files
            .insert(format!("data-{}", 1 + lost), (!is_removed).then_some(1));
        cluster.replace(2);
        let start = cluster.now;
        for batch in [1 - lost, lost].map(|it| it ^ u32::from(reads_lost_first)) {
            match cluster.call(2, id, locate(batch, 0)) {
                Response::Located(_) if batch != lost => {}
                Response::Error(error) if batch == lost && error.code == Code::DataLost => {}
                other => panic!("case {case}, batch {batch}: {other:?}"),
            }
        }
        assert!(cluster.now - start < 10 * SECOND, "case {case}");
    }
}
