//! Host lists that the hosts which are up have forgotten, or would like to.

use tagflow_protocol::request::{Call, Code, Response, Verdict};
use tagflow_protocol::{CoflowId, HostId, MILLISECOND, SECOND, control};

use crate::cluster::*;
use crate::membership::{await_handovers, change_list};
use crate::restored::{issue, power_cut};

/// Open coflows, half of them under issued IDs.
fn admit(cluster: &mut Cluster, at: HostId) -> Vec<CoflowId> {
    let one = |number| {
        let id = match number % 2 {
            0 => cluster.id(),
            _ => issue(cluster, at),
        };
        cluster.ok(at, id, open());
        id
    };
    (0..8).map(one).collect()
}

/// Makes the call on all at once, and returns each verdict or error.
fn ask(
    cluster: &mut Cluster,
    at: HostId,
    ids: &[CoflowId],
    call: Call,
) -> Vec<Result<Option<Verdict>, Code>> {
    let requests = Vec::from_iter(ids.iter().map(|&id| cluster.start(at, id, call.clone())));
    let answer = |request| match cluster.finish(request) {
        Response::Status(status) => Ok(status.verdict),
        Response::Error(error) => Err(error.code),
        other => panic!("{other:?}"),
    };
    requests.into_iter().map(answer).collect()
}

#[track_caller]
fn assert_new_ids_are_prompt(cluster: &mut Cluster, at: HostId) {
    let start = cluster.now;
    admit(cluster, at);
    assert!(cluster.now - start < 100 * MILLISECOND);
}

#[test]
fn empty_disks_under_a_new_list_deny_no_coflow_that_a_former_keeper_remembers() {
    let mut cluster = Cluster::new(6);
    let ids = admit(&mut cluster, 0);
    power_cut(&mut cluster, 0);
    cluster.list = (0..16).collect();
    (1..16).for_each(|host| cluster.replace(host));
    // They look just like a new cluster with a host down, and still do after a restart.
    for _ in 0..2 {
        cluster.sleep(70 * SECOND);
        assert_new_ids_are_prompt(&mut cluster, 1);
        for call in [Call::Status, open()] {
            assert_eq!(
                ask(&mut cluster, 1, &ids, call),
                vec![Err(Code::Unavailable); 8]
            );
        }
        (1..16).for_each(|host| cluster.boot(host));
    }
    cluster.boot(0);
    assert_eq!(ask(&mut cluster, 1, &ids, Call::Status), vec![Ok(None); 8]);
}

#[test]
fn nor_do_old_disks_that_missed_a_list() {
    let mut cluster = Cluster::new(2);
    let backup = cluster.disks.clone();
    change_list(&mut cluster, 0..6);
    await_handovers(&mut cluster);
    let ids = admit(&mut cluster, 5);
    power_cut(&mut cluster, 0);
    cluster.disks.retain(|&host, _| host == 5);
    cluster.disks.extend(backup);
    cluster.list = (0..16).collect();
    (0..16)
        .filter(|&host| host != 5)
        .for_each(|host| cluster.boot(host));
    cluster.sleep(5 * SECOND);
    assert_eq!(
        ask(&mut cluster, 1, &ids, Call::Status),
        vec![Err(Code::Unavailable); 8]
    );
    cluster.boot(5);
    assert_eq!(ask(&mut cluster, 1, &ids, Call::Status), vec![Ok(None); 8]);
}

#[test]
fn a_host_that_knows_the_lists_passes_that_on_however_many_are_dead() {
    let mut cluster = Cluster::new(40);
    let unused = Vec::from_iter((0..20).map(|_| cluster.id()));
    (36..40).for_each(|host| cluster.kill(host));
    for host in 0..36 {
        cluster.replace(host);
        cluster.sleep(SECOND / 4);
    }
    let answers = ask(&mut cluster, 0, &unused, Call::Status);
    assert!(
        answers
            .iter()
            .filter(|it| **it == Err(Code::NotFound))
            .count()
            >= 19,
        "{answers:?}"
    );
}

#[test]
fn the_previous_list_counts_for_as_long_as_a_quorum_under_it_is_down() {
    let limits = control::Config {
        host_timeout: 2 * SECOND,
        retention: 30 * SECOND,
        ..control::Config::default()
    };
    let mut cluster = Cluster::with(6, limits);
    let ids = admit(&mut cluster, 0);
    (4..6).for_each(|host| cluster.kill(host));
    ask(&mut cluster, 0, &ids, Call::Seal);
    let complete = vec![Ok(Some(Verdict::Complete)); 8];
    assert_eq!(ask(&mut cluster, 0, &ids, Call::Wait), complete);
    power_cut(&mut cluster, 0);
    cluster.list = (0..24).collect();
    (4..24).for_each(|host| cluster.boot(host));
    cluster.sleep(40 * SECOND);
    assert_eq!(
        ask(&mut cluster, 4, &ids, Call::Cancel),
        vec![Err(Code::Unavailable); 8]
    );
    (0..4).for_each(|host| cluster.boot(host));
    assert_eq!(ask(&mut cluster, 4, &ids, Call::Cancel), complete);

    // Then it goes, and the old hosts are no longer needed.
    cluster.sleep(40 * SECOND);
    (0..3).for_each(|host| cluster.kill(host));
    assert!(ask(&mut cluster, 4, &ids, Call::Cancel).contains(&complete[0]));
}

#[test]
fn an_empty_disk_asks_a_few_peers_at_a_time_and_a_promise_waits_only_for_the_ids_keepers() {
    let mut cluster = Cluster::new(6);
    admit(&mut cluster, 0);
    change_list(&mut cluster, 0..120);
    cluster.sleep(SECOND / 10);
    assert_new_ids_are_prompt(&mut cluster, 119);
    assert!(cluster.hosts[&119].stats().handovers_left > 40);
    cluster.sleep(3 * SECOND);
    assert_eq!(cluster.total(|stats| stats.handovers_left), 0);
}

#[test]
fn nor_does_it_call_on_hundreds_of_silent_hosts_at_once() {
    let mut cluster = Cluster::new(6);
    admit(&mut cluster, 0);
    cluster.list = (0..300).collect();
    for host in 0..6 {
        let list = cluster.list.clone();
        (cluster.on(host, |host, now| host.set_hosts(now, list))).unwrap();
    }
    cluster.sleep(SECOND / 4);
    cluster.datagrams.clear();
    cluster.boot(299);
    cluster.sleep(5 * MILLISECOND);
    assert!(cluster.datagrams.len() < 200, "{}", cluster.datagrams.len());
}
