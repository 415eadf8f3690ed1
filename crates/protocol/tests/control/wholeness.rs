//! A holder is called whole only if its disks have just given the verdict's version.

use tagflow_protocol::request::{Call, Code, HolderState, Response, Verdict};
use tagflow_protocol::{CoflowId, HostId, MILLISECOND, SECOND};

use crate::cluster::*;
use crate::holders::*;
use crate::readings::read;
use crate::reroutes::{completes, cut_off, fails, rerun, saved_and_open};

/// Hosts 0 and 1 have sent to host 2 some time ago, and it has passed that on.
fn copied_and_open(cluster: &mut Cluster) -> CoflowId {
    cluster.caller.spare_copies = 1;
    let (id, batch) = (cluster.id(), shuffle(&[0, 1], &[2]));
    cluster.ok(5, id, open());
    cluster.ok(5, id, Call::Add { number: 0, batch });
    cluster.sleep(3 * SECOND);
    id
}

fn die(cluster: &mut Cluster, host: HostId) {
    cluster.disks.get_mut(&host).unwrap().die();
}

/// The hosts that a listing of the flows calls whole.
fn whole_ones(cluster: &mut Cluster, id: CoflowId) -> Vec<HostId> {
    let Response::Inventory(lots) = cluster.call(7, id, Call::Inventory) else {
        panic!("the flows are not listed");
    };
    let holders = lots.into_iter().flat_map(|it| it.holders);
    Vec::from_iter((holders.filter(|it| it.state == HolderState::Whole)).map(|it| it.host))
}

#[test]
fn a_holder_whose_disk_has_died_is_at_risk_at_once_and_repaired_with_no_reader() {
    for (is_receiver, is_listed) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut cluster = Cluster::new(8);
        let id = complete(&mut cluster, 2);
        delete_sources(&mut cluster);
        let [dead, live] = [[second(&cluster), 2], [2, second(&cluster)]][usize::from(is_receiver)];
        assert_eq!(risks(&mut cluster, id), []);
        die(&mut cluster, dead);
        match is_listed {
            true => assert_eq!(whole_ones(&mut cluster, id), [live]),
            false => assert!(risks(&mut cluster, id).contains(&(dead, HolderState::Copying))),
        }
        cluster.sleep(SECOND);
        assert_eq!(
            (holders(&cluster, 0).len(), risks(&mut cluster, id)),
            (2, vec![])
        );
    }
}

#[test]
fn one_whose_disk_gives_no_answer_is_at_risk_at_once_and_then_replaced() {
    let mut cluster = Cluster::new(8);
    let id = complete(&mut cluster, 2);
    delete_sources(&mut cluster);
    cluster.hung_disks.insert(2);
    assert!(risks(&mut cluster, id).contains(&(2, HolderState::Silent)));
    cluster.sleep(cluster.limits.host_timeout + SECOND);
    assert_eq!(
        (holders(&cluster, 0).len(), risks(&mut cluster, id)),
        (3, vec![])
    );
}

#[test]
fn a_verdict_counts_no_copy_on_a_dead_disk() {
    for is_receiver in [true, false] {
        let mut cluster = Cluster::new(8);
        let id = copied_and_open(&mut cluster);
        let dead = if is_receiver { 2 } else { second(&cluster) };
        die(&mut cluster, dead);
        cluster.ok(5, id, Call::Seal);
        assert_eq!(
            cluster.ok(5, id, Call::Wait).verdict,
            Some(Verdict::Complete)
        );
        assert_eq!([0, 1].map(|it| holders(&cluster, it).len()), [2, 2]);
    }
}

#[test]
fn nor_one_on_a_hung_disk_and_it_does_not_wait_for_ever() {
    for is_receiver in [true, false] {
        let mut cluster = Cluster::new(8);
        let id = copied_and_open(&mut cluster);
        let hung = if is_receiver { 2 } else { second(&cluster) };
        cluster.hung_disks.insert(hung);
        cluster.ok(5, id, Call::Seal);
        cluster.sleep(cluster.limits.host_timeout + SECOND);
        if is_receiver {
            assert_eq!(fails(&mut cluster, id), Code::NoSpace);
        } else {
            completes(&mut cluster, id);
            let sound = holders(&cluster, 0).into_iter().filter(|&it| it != hung);
            assert_eq!(sound.count(), 2);
        }
    }
}

#[test]
fn a_replaced_version_is_not_whole_and_is_repaired_with_no_reader() {
    for has_digests in [true, false] {
        let mut cluster = Cluster::new(8);
        let id = copied_and_open(&mut cluster);
        let backup = cluster.disks[&2].clone();
        cluster.files.insert("rerun".into(), Some(9));
        cluster.ok(5, id, rerun(0, 0, 0, 6));
        cluster.ok(5, id, Call::Seal);
        completes(&mut cluster, id);
        cluster.sleep(10 * SECOND);
        delete_sources(&mut cluster);
        cluster.files.insert("rerun".into(), None);
        let other = second(&cluster);
        cluster.kill(2);
        cluster.disks.insert(2, backup);
        cluster.digests_need_a_read = !has_digests;
        cut_off(&mut cluster, other);
        cluster.boot(2);
        cluster.sleep(4 * SECOND);
        assert!(risks(&mut cluster, id).contains(&(2, HolderState::Copying)));
        cluster.network.cuts.clear();
        cluster.sleep(20 * SECOND);
        cluster.kill(other);
        assert_eq!(read(&mut cluster, 2, id), Ok(9));
    }
}

#[test]
fn an_empty_holder_is_not_whole_for_a_new_steward_or_in_a_failed_coflow() {
    for has_failed in [false, true] {
        let mut cluster = Cluster::new(8);
        let id = cluster.id();
        cluster.ok(5, id, open());
        let batch = shuffle(&[0, 1], &[2]);
        cluster.ok(5, id, Call::Add { number: 0, batch });
        cluster.sleep(SECOND);
        cluster.ok(5, id, if has_failed { Call::Cancel } else { Call::Seal });
        cluster.sleep(SECOND);
        assert_eq!(whole_ones(&mut cluster, id), [2]);
        delete_sources(&mut cluster);
        cluster.replace(2);
        cluster.sleep(5 * SECOND);
        cluster.kill(5);
        assert_eq!(whole_ones(&mut cluster, id), []);
    }
}

#[test]
fn a_holder_that_only_reads_its_flows_back_stays_whole() {
    let mut cluster = Cluster::new(8);
    let id = complete(&mut cluster, 2);
    let sender = usize::from(second(&cluster) == 0) as HostId;
    cluster.reread_time = 3 * SECOND;
    start_moving(&mut cluster, sender);
    while unmoved(&cluster, sender) != Some(0) {
        assert_eq!(risks(&mut cluster, id), []);
        cluster.sleep(100 * MILLISECOND);
    }
}

#[test]
fn a_sender_does_not_leave_on_a_read_back_from_before_a_disk_died() {
    let mut cluster = Cluster::new(8);
    let id = cluster.submit(5, shuffle(&[0], &[2, 3]));
    completes(&mut cluster, id);
    cut_off(&mut cluster, 3);
    start_moving(&mut cluster, 0);
    cluster.sleep(3 * SECOND);
    die(&mut cluster, 2);
    cluster.network.cuts.clear();
    assert!((0..300).any(|_| {
        cluster.sleep(100 * MILLISECOND);
        unmoved(&cluster, 0) == Some(0)
    }));
    assert_eq!(holders(&cluster, 0), [2]);
}

#[test]
fn no_copy_is_deleted_for_a_witness_whose_disk_stops_after_its_read_back() {
    let mut cluster = Cluster::new(8);
    complete(&mut cluster, 1);
    cluster.hung_disks.extend(0..8);
    start_moving(&mut cluster, 2);
    cluster.sleep(10 * SECOND);
    assert!(holders(&cluster, 0).len() == 2 && unmoved(&cluster, 2) == Some(1));
}

#[test]
fn a_failed_coflows_holder_whose_disk_has_died_is_not_whole() {
    let mut cluster = Cluster::new(8);
    let id = saved_and_open(&mut cluster);
    cluster.ok(5, id, Call::Cancel);
    assert_eq!(whole_ones(&mut cluster, id), [3, 4]);
    cluster.reread_time = SECOND;
    die(&mut cluster, 3);
    assert_eq!(whole_ones(&mut cluster, id), [4]);
}

#[test]
fn a_short_stage_waits_for_no_probe() {
    for spare_copies in [0, 1] {
        let mut cluster = Cluster::new(8);
        cluster.hung_disks.extend(0..8);
        cluster.caller.spare_copies = spare_copies;
        let (began, id) = (cluster.now, cluster.submit(5, shuffle(&[0, 1], &[2, 3])));
        let status = cluster.ok(5, id, Call::Wait);
        assert_eq!(
            (status.verdict, status.risks),
            (Some(Verdict::Complete), vec![])
        );
        assert!(cluster.now < began + 500 * MILLISECOND);
    }
}

/// Each holder loses a flow or none, may restart, and is cut off for a time or not. Nobody reads.
#[test]
fn holders_that_lack_different_flows_mend_each_other_whatever_became_of_the_sources() {
    for case in 0..3 * 64 {
        let has = |bit: u32| case >> bit & 1 == 1;
        let mut cluster = Cluster::new(8);
        let id = copied_and_open(&mut cluster);
        if has(0) {
            cluster.files.insert("rerun".into(), Some(9));
            cluster.ok(5, id, rerun(0, 0, 0, 6));
        }
        cluster.ok(5, id, Call::Seal);
        completes(&mut cluster, id);
        cluster.sleep(5 * SECOND);
        let source = [None, Some(7), Some(0)][case as usize / 64];
        (cluster.files).extend(["data-0", "data-1", "rerun"].map(|it| (it.into(), source)));
        let pair = [2, second(&cluster)];
        if has(1) {
            cut_off(&mut cluster, pair[usize::from(has(2))]);
        }
        for (at, host) in (0..2).zip(pair) {
            let (index, flows) = (
                at ^ u32::from(has(3)),
                &mut cluster.disks.get_mut(&host).unwrap().flows,
            );
            let (key, _) = (flows.extract_if(.., |key, _| key.with_copy(0).flow.index == index))
                .last()
                .unwrap();
            match has(4 + at) {
                true => cluster.boot(host),
                false => cluster.on(host, |it, now| it.handle_damage(now, key)),
            }
        }
        cluster.sleep(4 * SECOND);
        cluster.network.cuts.clear();
        cluster.sleep(40 * SECOND);
        let counts = [0, 1].map(|it| holders(&cluster, it).len());
        assert_eq!(
            (counts, risks(&mut cluster, id)),
            ([2, 2], vec![]),
            "case {case}"
        );
    }
}
