//! Saved bytes go only on proof of a release or of a lapsed lease, however long ago that was.

use tagflow_protocol::control::Config;
use tagflow_protocol::control::membership::{Change, Machine};
use tagflow_protocol::request::{Call, Code, Response, Verdict};
use tagflow_protocol::{CoflowId, HostId, Nanos, SECOND};

use crate::cluster::*;
use crate::membership::change_list;
use crate::restored::submit_issued;

pub const RETENTION: Nanos = 20 * SECOND;
pub const TOMBSTONES: usize = 256;

/// A cluster whose deadlines pass in seconds.
pub fn brisk(hosts: HostId) -> Cluster {
    let limits = Config {
        retention: RETENTION,
        host_timeout: 6 * SECOND,
        ..Config::default()
    };
    Cluster::with(hosts, limits)
}

/// The same with few tombstones.
pub fn forgetful(hosts: HostId) -> Cluster {
    let limits = Config {
        max_tombstones: TOMBSTONES,
        ..brisk(0).limits
    };
    Cluster::with(hosts, limits)
}

/// Releases so many unused IDs with this lead. Counts those that were refused for it, and so left no tombstone.
pub fn release_unused(cluster: &mut Cluster, count: usize, ahead_ms: i64) -> usize {
    let is_refused = |_: &usize| {
        let id = crate::overload::dated(cluster, ahead_ms);
        let answer = cluster.call(0, id, Call::Release);
        matches!(answer, Response::Error(error) if error.code == Code::BadManifest)
    };
    (0..count).filter(is_refused).count()
}

/// Releases so many unused IDs with this lead, and lets them expire.
pub fn bury(cluster: &mut Cluster, count: usize, ahead_ms: i64) {
    assert_eq!(release_unused(cluster, count, ahead_ms), 0);
    cluster.sleep(2 * RETENTION);
}

/// Has every keeper that is up drop the tombstones of all that is released so far.
pub fn drop_tombstones(cluster: &mut Cluster) {
    cluster.sleep(2 * RETENTION);
    bury(cluster, 2 * TOMBSTONES, 0);
}

/// Complete coflows from host 0 to host 1.
pub fn complete(cluster: &mut Cluster, count: usize) -> Vec<CoflowId> {
    let ids = Vec::from_iter((0..count).map(|_| cluster.submit(0, shuffle(&[0], &[1]))));
    cluster.sleep(SECOND);
    ids
}

/// Lets later IDs expire on every keeper, which raises its low-water mark.
pub fn raise_marks(cluster: &mut Cluster) {
    for _ in 0..40 {
        let id = submit_issued(cluster, 0, shuffle(&[0], &[0]));
        cluster.ok(0, id, Call::Release);
    }
    cluster.sleep(2 * RETENTION);
}

#[track_caller]
pub fn assert_readable(cluster: &mut Cluster, ids: &[CoflowId]) {
    assert_eq!(cluster.stored_bytes(1), ids.len() as u64 * FLOW_BYTES);
    cluster.boot(1);
    for &id in ids {
        let read = cluster.call(1, id, locate(0, 0));
        assert!(matches!(read, Response::Located { .. }), "{read:?}");
    }
}

/// One large rack and two of two hosts, which then keep every coflow.
fn name_racks(cluster: &mut Cluster) {
    let racks = "ccbb".chars().chain(std::iter::repeat('a'));
    let names = (cluster.list.iter().copied().rev()).zip(racks.map(String::from));
    let update = |(host, rack): (HostId, String)| Change::Update {
        host,
        machine: Machine::imagined(host, Some(rack)),
    };
    let changes = Vec::from_iter(names.map(update));
    cluster.propose_all(changes);
}

#[test]
fn coflows_older_than_the_retention_outlast_changes_of_the_host_list() {
    let changes: [fn(&mut Cluster); 3] = [
        name_racks,
        |cluster| change_list(cluster, 0..60),
        |cluster| change_list(cluster, 0..10),
    ];
    for change in changes {
        let mut cluster = brisk(12);
        let ids = complete(&mut cluster, 40);
        raise_marks(&mut cluster);
        change(&mut cluster);
        for _ in 0..2 {
            cluster.sleep(40 * SECOND);
            assert_eq!(cluster.total(|stats| stats.handovers_left), 0);
            assert_readable(&mut cluster, &ids);
        }
    }
}

#[test]
fn a_register_that_had_no_quorum_when_it_was_to_move_is_not_lost() {
    let mut cluster = brisk(24);
    let ids = complete(&mut cluster, 20);
    raise_marks(&mut cluster);
    name_racks(&mut cluster);
    (2..14).for_each(|host| cluster.kill(host));
    cluster.sleep(150 * SECOND);
    assert!(
        cluster.total(|stats| stats.handovers_left) > 0,
        "every group has moved"
    );
    for &id in &ids {
        match cluster.call(23, id, Call::Status) {
            Response::Status(status) => assert_eq!(status.verdict, Some(Verdict::Complete)),
            Response::Error(error) => assert_eq!(error.code, Code::Unavailable),
            other => panic!("{other:?}"),
        }
    }
    (2..14).for_each(|host| cluster.boot(host));
    cluster.sleep(30 * SECOND);
    assert_readable(&mut cluster, &ids);
}

#[test]
fn a_host_that_missed_a_release_frees_its_bytes_long_after_the_record_expired() {
    for (restored, grown) in [(false, false), (true, false), (false, true)] {
        let mut cluster = brisk(8);
        let ids = complete(&mut cluster, 10);
        let backup = cluster.disks[&1].clone();
        if !restored {
            cluster.kill(1);
        }
        ids[1..]
            .iter()
            .for_each(|&id| drop(cluster.ok(0, id, Call::Release)));
        // Enough for several pages of tombstones.
        for _ in 0..if restored { 800 } else { 0 } {
            cluster.sleep(SECOND / 100);
            let id = cluster.id();
            cluster.call(0, id, Call::Release);
        }
        raise_marks(&mut cluster);
        (2..8).for_each(|host| cluster.boot(host));
        cluster.disks.insert(1, backup);
        cluster.boot(1);
        if grown {
            change_list(&mut cluster, 0..40);
        }
        cluster.sleep(30 * SECOND);
        assert_readable(&mut cluster, &ids[..1]);
        assert_eq!(cluster.hosts[&1].stats().coflows_joined, 1);
    }
}

#[test]
fn bytes_whose_every_keeper_is_lost_stay_until_an_operator_releases_them() {
    for old in [false, true] {
        let mut cluster = brisk(12);
        let ids = complete(&mut cluster, 10);
        (0..12).for_each(|host| cluster.kill(host));
        (0..12).filter(|&h| h != 1).for_each(|h| cluster.replace(h));
        cluster.sleep(20 * SECOND);
        // Empty disks found no cluster, so they wait for this host's chain, and for an operator's word.
        cluster.boot(1);
        crate::lost_quorums::accept(&mut cluster, 1);
        if old {
            raise_marks(&mut cluster);
        }
        cluster.sleep(300 * SECOND);
        assert_eq!(cluster.stored_bytes(1), 10 * FLOW_BYTES);
        let known =
            |id: &&CoflowId| matches!(cluster.call(1, **id, Call::Release), Response::Status(_));
        let lost = 10 - ids.iter().filter(known).count() as u64;
        cluster.sleep(300 * SECOND);
        assert!(lost > 0 && cluster.stored_bytes(1) == lost * FLOW_BYTES);
        cluster.caller.operator = true;
        ids.iter()
            .for_each(|&id| drop(cluster.call(1, id, Call::Release)));
        assert_eq!(cluster.stored_bytes(1), 0);
    }
}

#[test]
fn bytes_whose_own_record_is_lost_wait_for_their_steward_however_long() {
    let mut cluster = brisk(6);
    let ids = complete(&mut cluster, 2);
    cluster.kill(1);
    cluster.ok(0, ids[1], Call::Release);
    cluster.sleep(SECOND);
    cluster.disks.get_mut(&1).unwrap().records.clear();
    // One host is there to tell of the release, and no term has a quorum.
    (0..6).for_each(|host| cluster.kill(host));
    (1..3).for_each(|host| cluster.boot(host));
    cluster.sleep(100 * SECOND);
    assert_eq!(cluster.stored_bytes(1), FLOW_BYTES);
    [0, 3, 4, 5].into_iter().for_each(|host| cluster.boot(host));
    cluster.sleep(100 * SECOND);
    assert_readable(&mut cluster, &ids[..1]);
}

#[test]
fn unclaimed_bytes_stay_while_any_host_has_their_ticket_on_record() {
    let mut cluster = brisk(6);
    let ids = complete(&mut cluster, 1);
    let flows = cluster.disks[&1].flows.clone();
    cluster.disks.get_mut(&2).unwrap().flows = flows;
    cluster.boot(2);
    cluster.sleep(100 * SECOND);
    assert_eq!(cluster.stored_bytes(2), FLOW_BYTES);
    cluster.ok(0, ids[0], Call::Release);
    cluster.sleep(100 * SECOND);
    assert_eq!(cluster.stored_bytes(2), 0);
}

#[test]
fn an_old_id_is_refused_though_most_keepers_have_lost_their_marks() {
    let mut cluster = brisk(6);
    let (id, backups) = (cluster.id(), cluster.disks.clone());
    raise_marks(&mut cluster);
    for host in 0..3 {
        cluster.disks.insert(host, backups[&host].clone());
        cluster.boot(host);
    }
    assert_eq!(cluster.refusal(0, id, open()).code, Code::Expired);
}

#[test]
fn a_lease_does_not_run_while_its_owner_cannot_be_heard() {
    let outages: [fn(&mut Cluster); 2] = [
        |cluster| cluster.now += 100 * SECOND,
        |cluster| {
            cluster.network.loss = 1.0;
            cluster.sleep(100 * SECOND);
            cluster.network.loss = 0.0;
        },
    ];
    for (outage, size) in [(outages[0], 1), (outages[0], 6), (outages[1], 2)] {
        let mut cluster = Cluster::new(size);
        let id = cluster.id();
        let submit = Call::Submit {
            whole: None,
            estimate: None,
            lease_ms: Some(30_000),
        };
        cluster.ok(0, id, submit);
        cluster.start(size - 1, id, Call::Wait);
        cluster.sleep(SECOND);
        outage(&mut cluster);
        cluster.sleep(5 * SECOND);
        assert_eq!(cluster.ok(0, id, Call::Status).verdict, None);
        cluster.sleep(60 * SECOND);
    }
}

#[test]
fn an_id_that_was_released_is_not_admitted_by_a_call_still_on_its_way() {
    let mut cluster = Cluster::new(6);
    let id = cluster.id();
    assert_eq!(cluster.refusal(1, id, Call::Release).code, Code::NotFound);
    for (wait, code) in [(0, Code::Released), (4_000 * SECOND, Code::Expired)] {
        cluster.sleep(wait);
        let late = cluster.refusal(0, id, whole(shuffle(&[2], &[3])));
        cluster.sleep(SECOND);
        assert_eq!((late.code, cluster.stored_bytes(3)), (code, 0));
    }
}

#[test]
fn a_flow_is_asked_for_again_only_once_a_late_transport_has_dropped_it() {
    let mut cluster = Cluster::new(6);
    let (id, batch) = (cluster.id(), shuffle(&[0], &[1]));
    cluster.ok(2, id, open());
    cluster.ok(2, id, Call::Add { number: 0, batch });
    cluster.sleep(SECOND);
    let key = *cluster.disks[&1].flows.first_key_value().unwrap().0;
    cluster.unreadable.insert(key);
    cluster.on(1, |host, now| {
        host.set_lag(SECOND / 20);
        host.handle_damage(now, key)
    });
    cluster.sleep(2 * SECOND);
    assert_eq!(cluster.ok(2, id, Call::Seal).flows, 1);
    let verdict = cluster.ok(2, id, Call::Status).verdict;
    assert_eq!(verdict, Some(Verdict::Complete));
}

#[test]
fn a_flow_that_another_must_prove_needs_only_the_digest_of_that() {
    let mut cluster = Cluster::new(6);
    let id = cluster.submit(0, shuffle(&[2, 3], &[1, 4]));
    cluster.sleep(SECOND);
    // The first flow is lost, and its sender cannot vouch for it. The second's source changes.
    cluster.last_changed.insert("data-2".into());
    cluster.disks.get_mut(&1).unwrap().flows.pop_first();
    let key = *cluster.disks[&1].flows.first_key_value().unwrap().0;
    cluster.files.insert("data-3".into(), Some(1));
    cluster.kill(2);
    cluster.boot(1);
    cluster.boot(3);
    cluster.call(1, id, locate(0, 2));
    cluster.unreadable.insert(key);
    cluster.on(1, |host, now| host.handle_damage(now, key));
    assert_eq!(cluster.refusal(1, id, locate(0, 2)).code, Code::DataLost);
    cluster.replace(2);
    cluster.sleep(10 * SECOND);
    let read = cluster.call(1, id, locate(0, 0));
    assert!(matches!(read, Response::Located { .. }), "{read:?}");
}

#[test]
fn keepers_that_missed_a_coflow_or_forgot_it_do_not_call_it_expired() {
    let mut cluster = brisk(6);
    let backups = cluster.disks.clone();
    (4..6).for_each(|host| cluster.kill(host));
    let ids = complete(&mut cluster, 1);
    (0..4).for_each(|host| cluster.kill(host));
    for host in 2..6 {
        cluster.disks.insert(host, backups[&host].clone());
        cluster.boot(host);
    }
    // This raises their marks over it.
    let later = cluster.id();
    cluster.call(2, later, Call::Release);
    cluster.sleep(2 * RETENTION);
    assert_eq!(
        cluster.refusal(2, ids[0], Call::Status).code,
        Code::Unavailable
    );
    (0..2).for_each(|host| cluster.boot(host));
    assert_readable(&mut cluster, &ids);
}

#[test]
fn a_keeper_that_missed_a_release_revives_nothing_though_the_tombstones_are_gone() {
    let mut cluster = forgetful(4);
    let ids = complete(&mut cluster, 1);
    cluster.kill(3);
    cluster.ok(0, ids[0], Call::Release);
    drop_tombstones(&mut cluster);
    for host in 0..3 {
        cluster.replace(host);
        cluster.sleep(20 * SECOND);
    }
    cluster.boot(3);
    cluster.sleep(30 * SECOND);
    assert_eq!(cluster.refusal(3, ids[0], Call::Status).code, Code::Expired);
    cluster.sleep(SECOND);
    assert_eq!(cluster.total(|stats| stats.coflows_kept), 0);
}
