//! The known issues of hosts and keepers. Each test asserts the promise, and is expected to fail there.

use tagflow_protocol::SECOND;
use tagflow_protocol::control::membership::{Change, Groups};
use tagflow_protocol::manifest::Source;
use tagflow_protocol::request::{Call, Code, Verdict};

use crate::cluster::*;
use crate::membership::change_list;
use crate::moves::ask;
use crate::proof::{TOMBSTONES, bury, complete, drop_tombstones, forgetful};

#[test]
#[should_panic(expected = "a known issue")]
fn a_live_coflow_that_is_older_than_all_tombstones_is_not_disputed() {
    let mut cluster = forgetful(4);
    let id = complete(&mut cluster, 1)[0];
    drop_tombstones(&mut cluster);
    let records = &mut cluster.disks.get_mut(&2).unwrap().records;
    records.retain(|key, _| !key.windows(16).any(|part| part == id.0));
    (0..4).for_each(|host| cluster.boot(host));
    cluster.sleep(100 * SECOND);
    assert!(
        ask(&mut cluster, 0, &[id], Call::Status)[0].is_ok(),
        "a known issue"
    );
}

#[test]
#[should_panic(expected = "a known issue")]
fn a_host_that_was_down_for_many_releases_frees_their_flows() {
    let mut cluster = forgetful(4);
    let id = complete(&mut cluster, 1)[0];
    cluster.kill(1);
    assert!(cluster.ok(0, id, Call::Release).released);
    drop_tombstones(&mut cluster);
    cluster.boot(1);
    cluster.sleep(1_000 * SECOND);
    assert_eq!(cluster.stored_bytes(1), 0, "a known issue");
}

#[test]
#[should_panic(expected = "a known issue")]
fn two_copies_are_made_while_one_of_two_racks_is_down() {
    let mut cluster = Cluster::new(0);
    cluster.rack_size = Some(5);
    cluster.found(6);
    cluster.sleep(SECOND);
    cluster.kill(5);
    cluster.caller.spare_copies = 1;
    let id = cluster.submit(0, shuffle(&[1], &[2]));
    let verdict = cluster.ok(0, id, Call::Wait).verdict;
    assert_eq!(verdict, Some(Verdict::Complete), "a known issue");
}

#[test]
#[should_panic(expected = "a known issue")]
fn one_of_three_live_voters_leaves_promptly_beside_a_dead_stable_host() {
    let mut cluster = Cluster::new(3);
    cluster.join(3, true);
    cluster.propose(Change::Leave(2));
    let began = cluster.now;
    while cluster.hosts[&0].chain().votes_of(2) > 0 {
        assert!(cluster.now - began < 600 * SECOND, "it never leaves");
        cluster.sleep(SECOND);
    }
    assert!(cluster.now - began < 60 * SECOND, "a known issue");
}

/// The steward restarts between its promises and its votes, and then so does each other live voter.
#[test]
#[should_panic(expected = "a known issue")]
fn a_register_with_no_value_holds_up_no_move_beside_a_dead_voter() {
    let mut cluster = Cluster::new(6);
    cluster.kill(5);
    let id = cluster.id();
    cluster.start(0, id, open());
    for host in 0..5 {
        cluster.boot(host);
        cluster.sleep(2 * SECOND);
    }
    change_list(&mut cluster, (0..5).chain([6]));
    cluster.sleep(400 * SECOND);
    assert_eq!(cluster.hosts[&0].chain().votes_of(5), 0, "a known issue");
}

/// The manifest has 4 MB, and the links 10 Mbit/s.
#[test]
#[should_panic(expected = "a known issue")]
fn a_group_serves_while_its_new_voter_fetches_a_large_manifest() {
    let mut cluster = Cluster::with_groups(3, Groups::few(1));
    let (mut batch, mut rng) = (shuffle(&[1; 20_000], &[2]), fastrand::Rng::with_seed(1));
    for sender in &mut batch.groups[0].senders {
        let [path, index] = [(); 2].map(|()| (0..100).map(|_| rng.alphanumeric()).collect());
        sender.source = Source::Partitioned { path, index };
    }
    let id = cluster.submit(0, batch);
    cluster.ok(0, id, Call::Wait);
    cluster.sleep(SECOND);
    cluster.join(3, true);
    cluster.network.narrow = (0..3).map(|host| (host, 800)).collect();
    cluster.network.narrow_queue_bytes = 1 << 20;
    cluster.boot(3);
    let until = cluster.now + 100 * SECOND;
    while cluster.hosts[&0].chain().votes_of(3) < 2 {
        let (began, id) = (cluster.now, cluster.id());
        assert!(began < until, "the group never moves");
        cluster.ok(0, id, open());
        assert!(cluster.now - began < SECOND, "a known issue");
        cluster.sleep(SECOND / 100);
    }
}

/// Each host fetches the whole chain, so the seeds' bytes grow with the square of the fleet.
#[test]
#[should_panic(expected = "a known issue")]
fn a_cold_start_costs_the_seeds_bytes_in_proportion_to_the_hosts() {
    let [few, many] = [100, 400].map(|hosts| {
        let mut cluster = Cluster::new(3);
        let join = |host| Change::Join {
            host,
            machine: cluster.machine(host),
            stable: false,
        };
        cluster.propose_all(Vec::from_iter((3..hosts).map(join)));
        let sent = |it: &Cluster| -> u64 { (0..3).map(|h| it.hosts[&h].stats().bytes_sent).sum() };
        let before = sent(&cluster);
        (3..hosts).for_each(|host| cluster.boot(host));
        cluster.sleep(SECOND);
        assert_eq!(cluster.total(|it| it.joining.into()), 0);
        sent(&cluster) - before
    });
    assert!(many < 6 * few, "a known issue: {few} and {many} bytes");
}

/// The repeat comes over a day after the loss.
#[test]
#[should_panic(expected = "a known issue")]
fn keepers_whose_clocks_stay_as_far_back_as_their_disks_admit_no_id_twice() {
    let (mut cluster, id) = crate::lost_records::thirty_hours_back();
    cluster.sleep(25 * 3_600 * SECOND);
    let answer = ask(&mut cluster, 0, &[id], open()).remove(0);
    assert!(answer.is_err(), "a known issue");
}

/// The keepers still have every tombstone, but a recall brings only the latest, and a move without one of them
/// makes that doubt last.
#[test]
#[should_panic(expected = "a known issue")]
fn a_restart_and_a_move_after_fast_clocks_refuse_no_own_id() {
    let (mut cluster, lead_ms) = (forgetful(4), 8 * 3_600_000);
    cluster.clock_jumps = (0..4).map(|host| (host, lead_ms * 1_000_000)).collect();
    bury(&mut cluster, TOMBSTONES / 8, lead_ms);
    (0..4).for_each(|host| cluster.boot(host));
    cluster.sleep(10 * SECOND);
    cluster.clock_jumps.clear();
    cluster.kill(3);
    change_list(&mut cluster, 0..3);
    cluster.sleep(10 * SECOND);
    let own = cluster.id();
    let answer = &ask(&mut cluster, 0, &[own], open())[0];
    assert!(*answer != Err(Code::Conflict), "a known issue");
    assert!(answer.is_ok(), "{answer:?}");
}
