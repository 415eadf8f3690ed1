//! Bytes decide whether a source is the same.

use tagflow_protocol::request::{Call, Code, Location, Response, Verdict};
use tagflow_protocol::*;

use crate::cluster::*;

/// Six hosts, and a complete coflow from `senders` to host 2.
pub fn complete(senders: &[HostId]) -> (Cluster, CoflowId) {
    let mut cluster = Cluster::new(6);
    let id = cluster.submit(0, shuffle(senders, &[2]));
    cluster.ok(0, id, Call::Wait);
    cluster.sleep(SECOND);
    (cluster, id)
}

/// A complete coflow whose flows 0 and 2 go to host 2. Their sources have changed in what goes to another
/// receiver, so neither sender can vouch for them.
pub fn unvouched() -> (Cluster, CoflowId) {
    let mut cluster = Cluster::new(6);
    let id = cluster.submit(0, shuffle(&[1, 3], &[2, 4]));
    cluster.ok(0, id, Call::Wait);
    cluster.sleep(SECOND);
    (cluster.last_changed).extend(["data-1".into(), "data-3".into()]);
    (cluster, id)
}

/// Makes host 2's copies ones that an earlier release fetched with no proof.
pub fn doubt_copies(cluster: &mut Cluster) {
    for copy in cluster.disks.get_mut(&2).unwrap().flows.values_mut() {
        copy.meta.stamp = Stamp::Doubted(7);
    }
}

/// Host 2 has saved its part of host 1's source, and host 3 cannot be reached for its part.
fn half_sent() -> (Cluster, CoflowId) {
    let mut cluster = Cluster::new(6);
    cluster.network.cuts.insert((1, 3));
    let id = cluster.submit_unbound(0, shuffle(&[1], &[2, 3]));
    cluster.sleep(SECOND);
    assert_eq!(
        [2, 3].map(|host| cluster.stored_bytes(host)),
        [FLOW_BYTES, 0]
    );
    (cluster, id)
}

pub fn rewrite(cluster: &mut Cluster, host: HostId, version: u64) {
    cluster.files.insert(format!("data-{host}"), Some(version));
}

pub fn outcome(cluster: &mut Cluster, id: CoflowId) -> Result<(), Code> {
    cluster.network.cuts.clear();
    match cluster.ok(0, id, Call::Wait).verdict.unwrap() {
        Verdict::Complete => Ok(()),
        Verdict::Failed(error) => Err(error.code),
    }
}

/// The copy that host 2 would serve.
pub fn find(cluster: &mut Cluster, id: CoflowId, index: u32) -> Result<FlowKey, Code> {
    match cluster.call(2, id, locate(0, index)) {
        Response::Located(Location { key, .. }) => Ok(key),
        Response::Error(error) => Err(error.code),
        other => panic!("{other:?}"),
    }
}

/// The version of the source that a read on host 2 gives.
pub fn read(cluster: &mut Cluster, id: CoflowId, index: u32) -> Result<u128, Code> {
    let key = find(cluster, id, index)?;
    assert!(!cluster.unreadable.contains(&key));
    Ok(cluster.disks[&2].flows[&key]
        .sums
        .unwrap()
        .digest
        .unwrap()
        .into())
}

/// A reader finds that host 2's first flow cannot be read.
pub fn damage(cluster: &mut Cluster, id: CoflowId) -> FlowKey {
    damage_flow(cluster, id, 0)
}

pub fn damage_flow(cluster: &mut Cluster, id: CoflowId, index: u32) -> FlowKey {
    let key = find(cluster, id, index).unwrap();
    cluster.unreadable.insert(key);
    cluster.on(2, |host, now| host.handle_damage(now, key));
    key
}

pub fn copies(cluster: &Cluster) -> Vec<u8> {
    cluster.disks[&2]
        .flows
        .keys()
        .map(|key| key.copy())
        .collect()
}

#[test]
fn a_quiet_source_is_not_read_for_its_digests() {
    assert_eq!(complete(&[1, 3]).0.checks, 0);
}

#[test]
fn a_doubt_costs_a_check_and_only_other_bytes_fail_the_coflow() {
    let doubts: [fn(&mut Cluster); 3] = [
        |cluster| _ = cluster.touched.insert("data-1".into()),
        |cluster| cluster.boot(1),
        |cluster| cluster.replace(1),
    ];
    for (doubt, late) in doubts
        .into_iter()
        .flat_map(|doubt| [(doubt, false), (doubt, true)])
    {
        for (version, expected) in [(0, Ok(())), (1, Err(Code::SourceChanged))] {
            let (mut cluster, id) = half_sent();
            cluster.digests_need_a_read = late;
            rewrite(&mut cluster, 1, version);
            doubt(&mut cluster);
            assert_eq!(outcome(&mut cluster, id), expected);
            assert_eq!((cluster.checks, read(&mut cluster, id, 0)), (1, Ok(0)));
        }
    }
}

#[test]
fn bytes_that_differ_from_those_that_were_checked_are_never_served() {
    for late in [false, true] {
        let mut cluster = Cluster::new(6);
        cluster.digests_need_a_read = late;
        cluster.network.cuts.insert((1, 2));
        let id = cluster.submit(0, shuffle(&[1], &[2]));
        cluster.boot(1);
        cluster.sleep(10 * SECOND);
        rewrite(&mut cluster, 1, 1);
        cluster.network.cuts.clear();
        assert_eq!(read(&mut cluster, id, 0), Err(Code::SourceChanged));
        assert_eq!(copies(&cluster), []);
    }
}

#[test]
fn a_doubt_reaches_the_sources_that_share_its_file() {
    let mut cluster = Cluster::new(6);
    cluster.network.cuts.insert((1, 3));
    let mut batch = shuffle(&[1], &[2]);
    batch.groups.extend(shuffle(&[1], &[3]).groups);
    let id = cluster.submit(0, batch);
    cluster.sleep(SECOND);
    rewrite(&mut cluster, 1, 1);
    assert_eq!(outcome(&mut cluster, id), Err(Code::SourceChanged));
}

#[test]
fn a_later_batch_that_finds_a_file_changed_has_the_delivered_flows_checked() {
    for (version, expected) in [(0, Ok(())), (1, Err(Code::SourceChanged))] {
        let mut cluster = Cluster::new(6);
        let id = cluster.id();
        let add = |number, to| Call::Add {
            number,
            batch: shuffle(&[1], &[to]),
        };
        cluster.ok(0, id, open());
        cluster.ok(0, id, add(0, 2));
        cluster.sleep(SECOND);
        cluster.files.insert("data-1".into(), Some(version));
        cluster.call(0, id, add(1, 3));
        cluster.sleep(SECOND);
        cluster.call(0, id, Call::Seal);
        assert_eq!(outcome(&mut cluster, id), expected);
        assert_eq!(cluster.checks > 0, version > 0);
    }
}

#[test]
fn a_check_that_a_receiver_forgot_is_not_made_again() {
    for has_old_disk in [false, true] {
        let (mut cluster, id) = half_sent();
        let backup = cluster.disks[&2].clone();
        cluster.boot(1);
        cluster.sleep(10 * SECOND);
        if has_old_disk {
            cluster.disks.insert(2, backup);
        }
        cluster.boot(2);
        cluster.sleep(10 * SECOND);
        assert_eq!((outcome(&mut cluster, id), cluster.checks), (Ok(()), 1));
    }
}

#[test]
fn no_verdict_joins_two_versions_while_the_receiver_of_the_first_is_cut_off() {
    let (mut cluster, id) = half_sent();
    cluster.network.cuts.clear();
    cluster.network.cuts.insert((1, 2));
    rewrite(&mut cluster, 1, 1);
    cluster.replace(1);
    cluster.sleep(10 * SECOND);
    assert_eq!(cluster.stored_bytes(3), FLOW_BYTES);
    // The next steward never hears from the sender.
    cluster.kill(1);
    cluster.boot(0);
    assert_eq!(outcome(&mut cluster, id), Err(Code::HostLost));
}

#[test]
fn the_verdict_waits_for_a_digest_that_takes_a_read() {
    let mut cluster = Cluster::new(6);
    cluster.digests_need_a_read = true;
    let id = cluster.submit(0, shuffle(&[1], &[2]));
    assert_eq!(outcome(&mut cluster, id), Ok(()));
    cluster.sleep(SECOND);
    cluster.replace(2);
    assert_eq!(read(&mut cluster, id, 0), Ok(0));
}

#[test]
fn no_verdict_comes_while_a_source_that_shares_a_doubted_file_is_checked() {
    let mut cluster = Cluster::new(6);
    cluster.network.cuts.insert((1, 3));
    let mut batch = shuffle(&[1], &[2, 4]);
    batch.groups.extend(shuffle(&[1], &[3]).groups);
    let id = cluster.submit_unbound(0, batch);
    cluster.sleep(SECOND);
    rewrite(&mut cluster, 1, 1);
    cluster.hung_check = Some(2);
    cluster.network.cuts.clear();
    cluster.sleep(20 * SECOND);
    assert_eq!(cluster.stored_bytes(3), FLOW_BYTES);
    assert_eq!(cluster.ok(0, id, Call::Status).verdict, None);
}

#[test]
fn a_source_that_changes_its_length_fails_the_coflow_though_none_of_it_was_sent() {
    let mut cluster = Cluster::new(6);
    cluster.network.cuts.insert((2, 1));
    let id = cluster.submit(0, shuffle(&[1], &[2]));
    cluster.sleep(SECOND);
    cluster.flow_bytes += 1;
    cluster.boot(1);
    assert_eq!(outcome(&mut cluster, id), Err(Code::SourceChanged));
}

#[test]
fn a_sender_that_remembers_other_bytes_fails_the_coflow_though_the_receiver_forgot_them() {
    let mut cluster = Cluster::new(6);
    let (id, batch) = (cluster.id(), shuffle(&[1], &[2]));
    cluster.ok(0, id, open());
    cluster.ok(0, id, Call::Add { number: 0, batch });
    cluster.sleep(SECOND);
    rewrite(&mut cluster, 1, 1);
    cluster.replace(2);
    assert_eq!(read(&mut cluster, id, 0), Err(Code::SourceChanged));
}

#[test]
fn a_receiver_that_has_been_there_all_along_knows_its_copy_to_be_the_first() {
    let mut cluster = Cluster::new(6);
    // A host that has just started cannot tell whether it has had a share before.
    cluster.sleep(100 * SECOND);
    cluster.network.cuts.insert((1, 2));
    let id = cluster.submit(0, shuffle(&[1], &[2]));
    cluster.boot(1);
    assert_eq!(outcome(&mut cluster, id), Ok(()));
    let found = cluster.call(2, id, locate(0, 0));
    assert!(matches!(
        found,
        Response::Located(Location { original: true, .. })
    ));
}

#[test]
fn so_does_one_that_has_just_started_and_is_sent_its_share_twice() {
    for (is_open, has_met) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut cluster = Cluster::new(6);
        cluster.network.deaf_to_control.extend([1, 2]);
        if !has_met {
            (0..3).for_each(|host| cluster.kill(host));
            cluster.network.cuts.extend([(1, 0), (2, 0)]);
            (0..3).for_each(|host| cluster.boot(host));
            cluster.sleep(10 * HOP);
        }
        let (id, batch) = (crate::restored::issue(&mut cluster, 0), shuffle(&[1], &[2]));
        if is_open {
            cluster.ok(0, id, open());
            cluster.start(0, id, Call::Add { number: 0, batch });
            cluster.start(0, id, Call::Seal);
        } else {
            cluster.start(0, id, whole(batch));
        }
        cluster.sleep(5 * SYNC);
        cluster.network.deaf_to_control.clear();
        cluster.network.cuts.clear();
        assert_eq!(
            (outcome(&mut cluster, id), cluster.checks),
            (Ok(()), u32::from(!has_met))
        );
        let found = cluster.call(2, id, locate(0, 0));
        assert!(matches!(
            found,
            Response::Located(Location { original: true, .. })
        ));
    }
}

/// The stand-in's offers are held up, so the pauses between checks grow. Then the receiver forgets one.
#[test]
fn a_restart_ends_the_long_pause_between_checks() {
    let mut cluster = Cluster::new(8);
    let id = crate::reroutes::saved_and_open(&mut cluster);
    let backup = cluster.disks[&3].clone();
    cluster.files.insert("rerun".into(), Some(9));
    cluster.network.cuts.insert((6, 4));
    cluster.ok(0, id, crate::reroutes::rerun(0, 0, 1, 6));
    cluster.sleep(6 * SECOND);
    cluster.ok(0, id, Call::Seal);
    cluster.sleep(34 * SECOND);
    cluster.network.cuts.clear();
    cluster.disks.insert(3, backup);
    cluster.boot(3);
    let (start, checks) = (cluster.now, cluster.checks);
    assert_eq!(outcome(&mut cluster, id), Ok(()));
    assert!(cluster.checks > checks);
    assert!(cluster.now - start < 8 * SECOND, "{}", cluster.now - start);
    assert_eq!(crate::readings::read(&mut cluster, 3, id), Ok(9));
}
