//! What does not hold up or end a transient steward's draft.

use tagflow_protocol::control::membership::Change;
use tagflow_protocol::request::Response;
use tagflow_protocol::{HostId, MILLISECOND, Nanos, SECOND};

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

/// Loses the first sending of a share, while a dead member holds up the admission. Returns whether the sender's flow is
/// saved within `span` all the same, from a source that was read once.
fn sends_after_a_lost_share(cluster: &mut Cluster, span: Nanos) -> bool {
    let ([steward, sender, dead], id) = ([0, 1, 2].map(|it| STABLE + it), cluster.id());
    cluster.kill(dead);
    cluster.network.cuts.insert((steward, sender));
    cluster.start(steward, id, whole(shuffle(&[sender], &[0, dead])));
    cluster.network.cuts.clear();
    cluster.sleep(span);
    (flows_received(cluster, 0), cluster.checks) == (1, 0)
}

#[test]
fn a_host_that_has_restarted_acts_on_a_repeated_share_after_one_round_trip() {
    let mut cluster = with_transient_hosts(3);
    cluster.boot(STABLE + 1);
    cluster.sleep(SECOND);
    assert!(sends_after_a_lost_share(&mut cluster, 50 * MILLISECOND));
}

#[test]
fn a_first_boot_doubts_no_share_however_young_it_is() {
    let mut cluster = with_transient_hosts(3);
    cluster.boot(STABLE + 1);
    cluster.on(STABLE + 1, |host, _| host.handle_first_start());
    assert!(sends_after_a_lost_share(&mut cluster, 50 * MILLISECOND));
}
