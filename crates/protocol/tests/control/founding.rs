//! New clusters whose founders start late, die early, or are wiped and may found again.

use tagflow_protocol::control::Stats;
use tagflow_protocol::control::membership::GroupId;
use tagflow_protocol::request::{Call, Code, Response};
use tagflow_protocol::{CoflowId, HostId, MILLISECOND, SECOND};

use crate::cluster::*;
use crate::membership::{await_handovers, change_list, destroy};
use crate::moves::{admit, ask, isolate};
use crate::restored::issue;

pub fn root_voters(cluster: &Cluster) -> Vec<HostId> {
    let chain = cluster.hosts[&0].chain();
    chain.voters(GroupId::ROOT).unwrap().hosts.clone()
}

/// A new cluster, and those of the root's voters that have never run.
fn without(hosts: HostId, absent: usize) -> (Cluster, Vec<HostId>) {
    let mut cluster = Cluster::new(0);
    cluster.found(hosts);
    let root = root_voters(&cluster);
    let absent = Vec::from_iter(root.into_iter().filter(|&it| it != 0).take(absent));
    absent.iter().for_each(|&it| reinstall(&mut cluster, it));
    (cluster, absent)
}

/// Stops the host, and leaves it an empty disk and the files of `init`.
fn reinstall(cluster: &mut Cluster, host: HostId) {
    cluster.kill(host);
    cluster.disks.remove(&host);
    cluster.unstarted.insert(host);
}

pub fn admit_issued(cluster: &mut Cluster, host: HostId) -> CoflowId {
    let id = issue(cluster, host);
    cluster.ok(host, id, open());
    id
}

#[test]
fn a_quorum_of_founders_takes_issued_ids_and_the_rest_may_come_later() {
    for (hosts, absent) in [(3, 1), (4, 1), (5, 1), (6, 1), (6, 2), (7, 2), (20, 2)] {
        let (mut cluster, absent) = without(hosts, absent);
        let began = cluster.now;
        let mut ids = vec![admit_issued(&mut cluster, 0)];
        assert!(cluster.now - began < SECOND, "{hosts} hosts");
        for host in Vec::from_iter(cluster.hosts.keys().copied()) {
            cluster.boot(host);
        }
        ids.push(admit_issued(&mut cluster, 0));
        absent.iter().for_each(|&host| cluster.boot(host));
        ids.extend(admit(&mut cluster, absent[0]));
        change_list(&mut cluster, 1..hosts + 2);
        await_handovers(&mut cluster);
        assert_eq!(ask(&mut cluster, 1, &ids, Call::Status), vec![Ok(None); 10]);
    }
}

#[test]
fn a_clients_own_id_names_the_founder_that_it_waits_for() {
    let (mut cluster, absent) = without(6, 1);
    let (issued, own) = (admit_issued(&mut cluster, 0), cluster.id());
    let message = cluster.refusal(0, own, open()).message;
    let advice = format!("Start host {}, or run `tagflow hosts destroyed", absent[0]);
    assert!(message.contains(&advice), "{message}");
    destroy(&mut cluster, absent[0]);
    cluster.ok(0, own, open());
    cluster.ok(0, issued, Call::Status);
}

#[test]
fn a_founder_may_die_at_any_point_of_the_first_exchange() {
    for hosts in [3, 6] {
        for step in 0..24 {
            let (mut cluster, _) = without(hosts, 0);
            cluster.sleep(step * step * MILLISECOND / 50);
            let has_met = cluster.total(|it| it.handovers_left) == 0;
            cluster.kill(1 + step as HostId % (hosts - 1));
            admit_issued(&mut cluster, 0);
            if has_met {
                admit(&mut cluster, 0);
            }
        }
    }
}

/// All that may forget are reinstalled, and hear only the voters that have missed every move.
#[test]
fn reinstalled_founders_do_not_run_the_first_generation_again() {
    for (hosts, stale, wiped) in [(3, 1, 1), (4, 1, 2), (6, 2, 3)] {
        let mut cluster = Cluster::new(hosts);
        isolate(&mut cluster, &Vec::from_iter(0..stale));
        change_list(&mut cluster, hosts..2 * hosts);
        cluster.sleep(60 * SECOND);
        assert_eq!(cluster.hosts[&hosts].chain().votes_of(0), 0);
        (stale..stale + wiped).for_each(|host| reinstall(&mut cluster, host));
        cluster.network.cuts.clear();
        isolate(&mut cluster, &Vec::from_iter(0..stale + wiped));
        cluster.list = (0..hosts).collect();
        (stale..stale + wiped).for_each(|host| cluster.boot(host));
        cluster.sleep(5 * SECOND);
        for at in [0, stale] {
            let id = cluster.id().as_issued();
            if let Response::Issued(id) = cluster.call(at, id, Call::Issue) {
                assert_eq!(cluster.refusal(at, id, open()).code, Code::Unavailable);
            }
        }
        assert!(!cluster.hosts[&stale].is_confirmed());
    }
}

/// Neither a proposer's growing pauses, nor a steward's, may outlast the cut that caused them.
#[test]
fn founders_meet_soon_after_a_cut_of_any_length() {
    for (hosts, apart) in [(3, 0), (3, 1), (6, 2)] {
        for seconds in (5..120).step_by(7) {
            let (mut cluster, _) = without(hosts, 0);
            let root = cluster.hosts[&0].chain().voters(GroupId::ROOT).unwrap();
            let voter = root.hosts[apart];
            isolate(&mut cluster, &[voter]);
            cluster.sleep(seconds * SECOND);
            cluster.network.cuts.clear();
            let healed = cluster.now;
            let id = cluster.id();
            cluster.ok(0, id, open());
            let took = cluster.now - healed;
            assert!(took < 4 * SECOND, "{hosts} hosts, {seconds} s: {took} ns");
        }
    }
}

#[test]
fn a_founder_that_says_it_has_met_the_others_or_caught_up_has_stored_that() {
    for (hosts, waits_for_gauge) in [1, 3, 9]
        .into_iter()
        .flat_map(|it| [(it, false), (it, true)])
    {
        for host in 0..hosts {
            let (mut cluster, _) = without(hosts, 0);
            let is_busy = |it: Stats| match waits_for_gauge {
                true => it.handovers_left > 0,
                false => it.meeting,
            };
            while is_busy(cluster.hosts[&host].stats()) {
                assert!(cluster.step(10 * SECOND));
            }
            cluster.cut_power(host);
            cluster.boot(host);
            assert!(cluster.hosts[&host].is_confirmed(), "{host} of {hosts}");
        }
    }
}
