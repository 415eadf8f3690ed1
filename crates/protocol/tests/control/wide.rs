//! What does not end a transient steward's draft.

use tagflow_protocol::control::membership::Change;
use tagflow_protocol::request::Response;
use tagflow_protocol::{HostId, SECOND};

use crate::cluster::*;
use crate::reroutes::{completes, cut_off, flows_received};

const STABLE: HostId = 6;

fn with_transient_hosts(count: HostId) -> Cluster {
    let (mut cluster, hosts) = (Cluster::new(STABLE), STABLE..STABLE + count);
    let join = |host| Change::Join {
        host,
        machine: cluster.machine(host),
        stable: false,
    };
    cluster.propose_all(Vec::from_iter(hosts.clone().map(join)));
    cluster.list = (0..hosts.end).collect();
    hosts.for_each(|host| cluster.boot(host));
    cluster.sleep(2 * SECOND);
    cluster
}

#[test]
fn a_member_that_hears_its_steward_again_has_no_keeper_end_the_draft() {
    let mut cluster = with_transient_hosts(3);
    let ([steward, sender, receiver], id) = ([0, 1, 2].map(|it| STABLE + it), cluster.id());
    let from_keepers = (0..STABLE).flat_map(|it| [(it, steward), (steward, it)]);
    cluster.network.cuts.extend(from_keepers.clone());
    let request = cluster.start(steward, id, whole(shuffle(&[sender], &[receiver])));
    cluster.sleep(HOP);
    cut_off(&mut cluster, steward);
    cluster.sleep(2 * SECOND);
    cluster.network.cuts = from_keepers.collect();
    cluster.sleep(8 * SECOND);
    cluster.network.cuts.clear();
    assert!(matches!(cluster.finish(request), Response::Status(_)));
    completes(&mut cluster, id);
    assert_eq!(flows_received(&cluster, receiver), 1);
}
