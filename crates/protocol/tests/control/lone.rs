//! Hosts whose disks may be behind with no mate to tell them: a lone one that lacks a disk, and copies.

use std::collections::BTreeMap;

use tagflow_protocol::control::{Past, check_boot};
use tagflow_protocol::request::{Call, Code, Verdict};
use tagflow_protocol::{CoflowId, HostId, SECOND};

use crate::cluster::*;
use crate::membership::{await_handovers, change_list};
use crate::moves::{admit, ask, return_disk};
use crate::proof::{brisk, complete};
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
    cluster.moved_journal = Some("segment-journal-1-2-*".into());
    cluster.boot(0);
    assert_eq!(cluster.refusal(0, unknown, open()).code, Code::Unavailable);
    let error = cluster.refusal(0, undecided, Call::Cancel);
    assert!(error.code == Code::Unavailable && error.message.contains("segment-journal-1-2-*"));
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
    cluster.on(0, |host, now| host.handle_all_disks_read(now));
    assert_eq!(ask(&mut cluster, 0, &ids, open()), vec![Ok(None); 9]);
}

#[test]
fn keepers_whose_only_journals_are_away_are_silent_and_store_nothing() {
    let mut cluster = Cluster::new(3);
    let ids = admit(&mut cluster, 0);
    cluster.sleep(SECOND);
    cluster.kill(0);
    let cancelled = ask(&mut cluster, 1, &ids, Call::Cancel);
    assert!(cancelled.iter().all(|it| matches!(it, Ok(Some(_)))));
    let away = cluster.disks.clone();
    cluster.missing_disk = Some("/mnt/a".into());
    for host in [1, 2] {
        cluster.replace(host);
    }
    cluster.missing_disk = None;
    cluster.boot(0);
    cluster.sleep(10 * SECOND);
    let unavailable = vec![Err(Code::Unavailable); 8];
    assert_eq!(ask(&mut cluster, 0, &ids, Call::Seal), unavailable);
    assert!(
        cluster
            .refusal(1, ids[0], Call::Status)
            .message
            .contains("/mnt/a")
    );
    for host in [1, 2] {
        let records = Vec::from_iter(cluster.disks[&host].records.clone());
        assert!(matches!(check_boot(&records), Ok(Past::Unknown)));
        cluster.disks.insert(host, away[&host].clone());
        cluster.boot(host);
    }
    assert_eq!(ask(&mut cluster, 0, &ids, Call::Status), cancelled);
}

#[test]
fn a_host_with_no_records_catches_up_once_its_missing_disk_is_given_up() {
    let mut cluster = Cluster::new(3);
    let ids = admit(&mut cluster, 0);
    cluster.missing_disk = Some("/mnt/a".into());
    cluster.replace(2);
    cluster.sleep(100 * SECOND);
    assert_eq!(
        cluster.refusal(2, ids[0], Call::Status).code,
        Code::Unavailable
    );
    cluster.on(2, |host, now| host.handle_all_disks_read(now));
    cluster.sleep(10 * SECOND);
    await_handovers(&mut cluster);
    assert_eq!(ask(&mut cluster, 2, &ids, Call::Status), vec![Ok(None); 8]);
}

/// A quorum cancels coflows while the rest are down. All then restart, and that quorum on disks that missed it.
/// Returns the disks that are away.
fn start_quorum_on_older_disks(hosts: HostId) -> (Cluster, Vec<CoflowId>, BTreeMap<HostId, Disk>) {
    let mut cluster = Cluster::new(hosts);
    let ids = admit(&mut cluster, 0);
    cluster.sleep(SECOND);
    let (older, quorum) = (cluster.disks.clone(), hosts / 2 + 1);
    (quorum..hosts).for_each(|host| cluster.kill(host));
    let cancelled = ask(&mut cluster, 0, &ids, Call::Cancel);
    assert!(cancelled.iter().all(|it| matches!(it, Ok(Some(_)))));
    (0..quorum).for_each(|host| cluster.kill(host));
    let mut away = std::mem::replace(&mut cluster.disks, older);
    away.retain(|&host, _| host < quorum);
    for host in 0..hosts {
        cluster.missing_disk = (host < quorum).then(|| "/mnt/a".into());
        cluster.boot(host);
    }
    cluster.missing_disk = None;
    cluster.sleep(10 * SECOND);
    let sealed = ask(&mut cluster, hosts - 1, &ids, Call::Seal);
    assert_eq!(sealed, vec![Err(Code::Unavailable); 8]);
    (cluster, ids, away)
}

fn give_up_disk(cluster: &mut Cluster, host: HostId) {
    cluster.on(host, |host, now| {
        host.handle_lost_journal(now);
        host.handle_all_disks_read(now);
    });
}

#[test]
fn a_quorum_whose_latest_disks_are_late_waits_for_them() {
    for hosts in [3, 4, 6] {
        let (mut cluster, ids, away) = start_quorum_on_older_disks(hosts);
        let error = cluster.refusal(0, ids[0], Call::Status);
        assert!(error.message.contains("/mnt/a"), "{error:?}");
        for (&host, disk) in &away {
            return_disk(&mut cluster, host, disk);
        }
        let verdicts = ask(&mut cluster, 0, &ids, Call::Status);
        let is_cancelled = |it| matches!(it, &Ok(Some(Verdict::Failed(_))));
        assert!(verdicts.iter().all(is_cancelled), "{verdicts:?}");
    }
}

#[test]
fn a_quorum_that_gives_up_its_latest_disks_gives_no_second_verdict() {
    for hosts in [3, 4, 6] {
        let (mut cluster, ids, away) = start_quorum_on_older_disks(hosts);
        for &host in away.keys() {
            give_up_disk(&mut cluster, host);
        }
        let sealed = ask(&mut cluster, 0, &ids, Call::Seal);
        assert_eq!(sealed, vec![Err(Code::Conflict); 8]);
    }
}

#[test]
fn the_last_of_a_quorums_late_disks_is_awaited_after_the_others_are_given_up() {
    for (hosts, comes) in [(3, true), (4, true), (6, true), (3, false), (6, false)] {
        let (mut cluster, ids, away) = start_quorum_on_older_disks(hosts);
        for &host in away.keys().skip(1) {
            give_up_disk(&mut cluster, host);
            cluster.sleep(5 * SECOND);
        }
        let error = cluster.refusal(hosts - 1, ids[0], Call::Seal);
        assert!(error.message.contains("Host 0 does not vote while /mnt/a"));
        if comes {
            return_disk(&mut cluster, 0, &away[&0]);
            let verdicts = ask(&mut cluster, 1, &ids, Call::Status);
            let is_cancelled = |it| matches!(it, &Ok(Some(Verdict::Failed(_))));
            assert!(verdicts.iter().all(is_cancelled), "{verdicts:?}");
        } else {
            give_up_disk(&mut cluster, 0);
            let sealed = ask(&mut cluster, 1, &ids, Call::Seal);
            assert_eq!(sealed, vec![Err(Code::Conflict); 8]);
        }
    }
}

#[test]
fn a_keeper_that_misses_a_disk_catches_up_soon_after_a_late_mate() {
    let mut cluster = Cluster::new(3);
    let ids = admit(&mut cluster, 0);
    (0..3).for_each(|host| cluster.kill(host));
    for host in 0..3 {
        cluster.sleep(u64::from(host / 2) * 35 * SECOND);
        cluster.missing_disk = (host == 0).then(|| "/mnt/a".into());
        cluster.boot(host);
    }
    let began = cluster.now;
    let sealed = ask(&mut cluster, 0, &ids, Call::Seal);
    assert!(sealed.iter().all(Result::is_ok), "{sealed:?}");
    assert!(cluster.now < began + 3 * SECOND);
}

#[test]
fn a_minority_of_missing_disks_holds_up_nothing_after_a_power_cut() {
    for (hosts, lacking) in [(2, 1), (3, 1), (6, 2)] {
        let mut cluster = Cluster::new(hosts);
        let ids = admit(&mut cluster, 0);
        (0..hosts).for_each(|host| cluster.kill(host));
        for host in 0..hosts {
            cluster.missing_disk = (host < lacking).then(|| "/mnt/a".into());
            cluster.boot(host);
        }
        cluster.missing_disk = None;
        let began = cluster.now;
        let sealed = ask(&mut cluster, 0, &ids, Call::Seal);
        assert!(sealed.iter().all(Result::is_ok), "{sealed:?}");
        assert!(cluster.now < began + 2 * SECOND);
        change_list(&mut cluster, 0..hosts + 1);
        await_handovers(&mut cluster);
    }
}

#[test]
fn a_quorum_whose_journals_have_moved_waits_and_a_minority_is_vouched_for() {
    for (hosts, lacking, is_vouched_for) in [(3, 1, true), (3, 2, false), (1, 1, false)] {
        let mut cluster = Cluster::new(hosts);
        let ids = admit(&mut cluster, 0);
        (0..hosts).for_each(|host| cluster.kill(host));
        for host in 0..hosts {
            cluster.moved_journal = (host < lacking).then(|| "segment-journal-1-2-*".into());
            cluster.boot(host);
        }
        cluster.sleep(10 * SECOND);
        assert_eq!(
            cluster.on(0, |host, _| host.is_vouched_for()),
            is_vouched_for
        );
        let status = if is_vouched_for {
            Ok(None)
        } else {
            Err(Code::Unavailable)
        };
        assert_eq!(ask(&mut cluster, 0, &ids, Call::Status), vec![status; 8]);
    }
}

#[test]
fn copies_with_an_old_chain_deny_no_coflow_even_beside_an_empty_disk() {
    for copies in [6, 5] {
        let mut cluster = brisk(6);
        cluster.sleep(SECOND);
        let backup = cluster.disks.clone();
        for size in [12, 18] {
            change_list(&mut cluster, 0..size);
            await_handovers(&mut cluster);
        }
        let ids = complete(&mut cluster, 20);
        (0..18).for_each(|host| cluster.kill(host));
        (cluster.list, cluster.copies) = ((0..6).collect(), (0..copies).collect());
        for host in 0..6 {
            let disk = (host < copies).then(|| backup[&host].clone());
            cluster.disks.insert(host, disk.unwrap_or_default());
            cluster.boot(host);
        }
        cluster.sleep(10 * SECOND);
        assert_eq!(
            ask(&mut cluster, 0, &ids, Call::Status),
            vec![Err(Code::Unavailable); 20]
        );
    }
}

#[test]
fn copies_vote_once_most_hosts_are_originals_or_one_has_been_accepted() {
    for copies in 1..=3 {
        let mut cluster = brisk(3);
        let ids = complete(&mut cluster, 3);
        cluster.copies = (0..copies).collect();
        (0..3).for_each(|host| cluster.boot(host));
        if copies > 1 {
            let error = cluster.refusal(0, ids[0], Call::Status);
            assert!(error.code == Code::Unavailable && error.message.contains("restore accept"));
            cluster.on(2, |host, now| host.handle_restore_accepted(now));
        }
        cluster.sleep(3 * SECOND);
        let answers = ask(&mut cluster, 0, &ids, Call::Status);
        assert_eq!(answers, vec![Ok(Some(Verdict::Complete)); 3]);
        assert!((0..3).all(|host| cluster.on(host, |host, _| !host.is_copy())));
    }
}
