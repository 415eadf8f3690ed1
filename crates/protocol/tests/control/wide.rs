//! Who leads a coflow of many hosts, and what does not end its draft.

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
    hosts.take(41).for_each(|host| cluster.boot(host));
    cluster.sleep(2 * SECOND);
    cluster
}

fn stewards(cluster: &Cluster) -> Vec<HostId> {
    let hosts = cluster.hosts.iter();
    Vec::from_iter(hosts.filter_map(|(&id, it)| (it.stats().coflows_stewarded > 0).then_some(id)))
}

#[test]
fn a_transient_host_leaves_a_submission_to_a_keeper_only_if_it_would_have_to_greet_many_members() {
    for (transient, senders, is_left) in [(300, 40, true), (300, 30, false), (200, 40, false)] {
        let mut cluster = with_transient_hosts(transient);
        let senders = Vec::from_iter(STABLE + 1..=STABLE + senders);
        let id = cluster.submit(STABLE, shuffle(&senders, &[0, 1]));
        completes(&mut cluster, id);
        let stewards = stewards(&cluster);
        assert_eq!((stewards.len(), stewards[0] < STABLE), (1, is_left));
    }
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

#[test]
fn a_wide_submission_waits_for_no_keeper_that_is_long_dead() {
    let (mut cluster, senders) = (with_transient_hosts(300), STABLE + 1..=STABLE + 40);
    (STABLE + 41..STABLE + 300).for_each(|host| cluster.boot(host));
    let id = cluster.id();
    let voters = cluster.hosts[&0].chain().voters(cluster.groups.of(id));
    let keepers = voters.unwrap().hosts.clone();
    cluster.kill(keepers[0]);
    cluster.sleep(20 * SECOND);
    let began = cluster.now;
    cluster.ok(
        STABLE,
        id,
        whole(shuffle(&Vec::from_iter(senders), &keepers[1..3])),
    );
    assert!(cluster.now - began < SECOND / 10);
}
