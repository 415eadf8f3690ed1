//! No copy goes before its replacement is saved and proved.

use tagflow_protocol::request::{Call, Code, Location, Response};
use tagflow_protocol::*;

use crate::cluster::*;
use crate::content::*;

#[test]
fn a_read_error_that_passes_at_once_costs_nothing() {
    let (mut cluster, id) = complete(&[1]);
    damage(&mut cluster, id);
    cluster.unreadable.clear();
    assert_eq!(read(&mut cluster, id, 0), Ok(0));
    cluster.sleep(10 * SECOND);
    assert_eq!((copies(&cluster), cluster.checks), (vec![0], 0));
}

#[test]
fn a_copy_that_cannot_be_read_is_kept_until_another_is_saved() {
    let troubles: [(fn(&mut Cluster), _); 3] = [
        (|cluster| cluster.kill(1), Code::HostLost),
        (|cluster| rewrite(cluster, 1, 1), Code::DataLost),
        (
            |cluster| _ = cluster.files.insert("data-1".into(), None),
            Code::DataLost,
        ),
    ];
    for (trouble, code) in troubles {
        let (mut cluster, id) = complete(&[1]);
        trouble(&mut cluster);
        damage(&mut cluster, id);
        for _ in 0..2 {
            assert_eq!(read(&mut cluster, id, 0), Err(code));
        }
        cluster.sleep(100 * SECOND);
        assert_eq!(copies(&cluster), [0]);
        assert!(
            cluster.checks <= 2,
            "a source with other bytes is fetched for ever"
        );
        cluster.unreadable.clear();
        assert_eq!(read(&mut cluster, id, 0), Ok(0));
    }
}

#[test]
fn a_waiting_reader_gets_the_copy_as_soon_as_it_can_be_read() {
    let (mut cluster, id) = complete(&[1]);
    cluster.kill(1);
    damage(&mut cluster, id);
    let request = cluster.start(2, id, locate(0, 0));
    cluster.sleep(SECOND);
    cluster.unreadable.clear();
    cluster.sleep(2 * SECOND);
    assert!(matches!(
        cluster.take_reply(request),
        Some(Response::Located { .. })
    ));
}

#[test]
fn a_replacement_takes_the_place_of_a_damaged_copy_also_across_a_crash() {
    for crash in [false, true] {
        let (mut cluster, id) = complete(&[1]);
        damage(&mut cluster, id);
        while copies(&cluster).len() < 2 {
            assert!(cluster.step(cluster.now + SECOND));
        }
        if crash {
            cluster.boot(2);
        }
        assert_eq!(read(&mut cluster, id, 0), Ok(0));
        assert_eq!(copies(&cluster), [1]);
    }
}

#[test]
fn a_copy_that_cannot_be_proved_is_kept_until_another_is_saved() {
    let (mut cluster, id) = unvouched();
    // Its flows would prove the first one by its source's sum.
    cluster.kill(4);
    rewrite(&mut cluster, 3, 1);
    doubt_copies(&mut cluster);
    cluster.disks.get_mut(&2).unwrap().flows.pop_last();
    cluster.boot(2);
    assert_eq!(read(&mut cluster, id, 0), Err(Code::HostLost));
    // The first flow is right, and its source goes. The second source is put right.
    cluster.files.insert("data-1".into(), None);
    rewrite(&mut cluster, 3, 0);
    cluster.sleep(2 * SECOND);
    assert_eq!(read(&mut cluster, id, 2), Ok(0));
    cluster.sleep(SECOND);
    assert_eq!(read(&mut cluster, id, 0), Ok(0));
}

#[test]
fn a_copy_that_lost_bytes_before_it_was_whole_does_not_count() {
    let mut cluster = Cluster::new(6);
    cluster.network.cuts.insert((1, 2));
    let id = cluster.id();
    let ticket = cluster.ok(0, id, whole(shuffle(&[1], &[2]))).ticket;
    let flow = FlowId { batch: 0, index: 0 };
    let key = FlowKey { ticket, flow };
    cluster.unreadable.insert(key);
    cluster.on(2, |host, now| host.handle_damage(now, key));
    assert_eq!(outcome(&mut cluster, id), Ok(()));
    assert_eq!(copies(&cluster), [1]);
}

#[test]
fn a_replacement_with_the_digest_of_the_copy_before_it_needs_no_other_proof() {
    let (mut cluster, id) = unvouched();
    cluster.kill(3);
    damage_flow(&mut cluster, id, 2);
    damage(&mut cluster, id);
    assert_eq!(read(&mut cluster, id, 0), Ok(0));
}

#[test]
fn a_wrong_copy_is_no_more_trusted_for_having_been_fetched_twice_or_put_back() {
    for source in [Some(1), None] {
        let (mut cluster, id) = complete(&[1, 3]);
        rewrite(&mut cluster, 1, 1);
        let flows = &mut cluster.disks.get_mut(&2).unwrap().flows;
        let mut wrong = flows.first_entry().unwrap();
        (wrong.get_mut().meta.stamp, wrong.get_mut().sums) = (Stamp::Doubted(7), Some(sums_of(1)));
        cluster.boot(2);
        assert_eq!(read(&mut cluster, id, 0), Err(Code::DataLost));
        cluster.sleep(2 * SECOND);
        cluster.files.insert("data-1".into(), source);
        cluster.files.insert("data-3".into(), None);
        cluster.start(2, id, locate(0, 0));
        // With this flow missing, the verdict's sum cannot catch the other.
        damage_flow(&mut cluster, id, 1);
        cluster.sleep(SECOND);
        assert_eq!(read(&mut cluster, id, 0), Err(Code::DataLost));
    }
}

#[test]
fn a_replacement_that_is_no_longer_needed_leaves_nothing_behind() {
    let (mut cluster, id) = complete(&[1]);
    cluster.network.cuts.insert((1, 2));
    let key = damage(&mut cluster, id);
    cluster.sleep(SECOND);
    cluster.unreadable.clear();
    assert_eq!(read(&mut cluster, id, 0), Ok(0));
    cluster.network.cuts.clear();
    cluster.sleep(20 * SECOND);
    assert_eq!(copies(&cluster), [0]);

    let flows = &mut cluster.disks.get_mut(&2).unwrap().flows;
    let mut begun = flows[&key];
    (begun.key, begun.durable, begun.sums) = (key.with_copy(1), 1, None);
    flows.insert(begun.key, begun);
    cluster.boot(2);
    assert_eq!(
        (read(&mut cluster, id, 0), copies(&cluster)),
        (Ok(0), vec![0])
    );
}

#[test]
fn a_reader_is_not_refused_a_copy_that_has_just_become_readable() {
    let run = |readable_after: Option<u64>| {
        let (mut cluster, id) = complete(&[1]);
        cluster.kill(1);
        damage(&mut cluster, id);
        let (start, request) = (cluster.now, cluster.start(2, id, locate(0, 0)));
        if let Some(span) = readable_after {
            cluster.sleep(span);
            cluster.unreadable.clear();
        }
        (cluster.finish(request), cluster.now - start)
    };
    let (response, refused_after) = run(None);
    assert!(matches!(response, Response::Error(_)));
    let (response, _) = run(Some(refused_after - 20 * MILLISECOND));
    assert!(matches!(response, Response::Located { .. }));
}

/// Neither of host 2's copies has a proof of its own.
#[test]
fn an_unproven_copy_that_cannot_be_read_is_not_put_back_unread() {
    let (mut cluster, id) = unvouched();
    // Its flows would prove the first one by its source's sum.
    cluster.kill(4);
    let ticket = cluster.ok(0, id, Call::Status).ticket;
    doubt_copies(&mut cluster);
    let flow = FlowId { batch: 0, index: 2 };
    let key = FlowKey { ticket, flow };
    cluster.unreadable.insert(key);
    cluster.files.insert("data-3".into(), None);
    let stored = cluster.disks.get_mut(&2).unwrap().flows.get_mut(&key);
    let stored = stored.unwrap();
    let sums = stored.sums;
    stored.sums.as_mut().unwrap().digest = None;
    cluster.boot(2);
    let request = cluster.start(2, id, locate(0, 0));
    cluster.sleep(10 * SECOND);
    let reply = cluster.take_reply(request);
    assert!(
        matches!(&reply, Some(Response::Error(error)) if error.code == Code::HostLost),
        "{reply:?}"
    );

    cluster.unreadable.clear();
    let flows = &mut cluster.disks.get_mut(&2).unwrap().flows;
    flows.get_mut(&key).unwrap().sums = sums;
    assert_eq!(read(&mut cluster, id, 0), Ok(0));
}

/// The copy spanned a restart, so it has only a CRC, which every version shares.
#[test]
fn a_copy_with_no_digest_does_not_give_way_to_an_unproven_one_with_its_crc() {
    let (mut cluster, id) = complete(&[1, 3]);
    let key = find(&mut cluster, id, 0).unwrap();
    let set_digest = |cluster: &mut Cluster, digest| {
        let stored = cluster.disks.get_mut(&2).unwrap().flows.get_mut(&key);
        stored.unwrap().sums.as_mut().unwrap().digest = digest;
    };
    set_digest(&mut cluster, None);
    cluster.boot(2);
    rewrite(&mut cluster, 1, 1);
    damage(&mut cluster, id);
    assert_eq!(read(&mut cluster, id, 0), Err(Code::DataLost));
    assert_eq!(copies(&cluster), [0, 0]);
    set_digest(&mut cluster, sums_of(0).digest);
    cluster.unreadable.clear();
    assert_eq!(read(&mut cluster, id, 0), Ok(0));
}

#[test]
fn such_a_copy_is_served_as_soon_as_it_can_be_read_though_no_sum_can_choose() {
    let (mut cluster, id) = complete(&[1, 3]);
    let key = find(&mut cluster, id, 0).unwrap();
    let flows = &mut cluster.disks.get_mut(&2).unwrap().flows;
    flows.retain(|other, _| *other == key);
    let right = flows[&key];
    flows.get_mut(&key).unwrap().sums.as_mut().unwrap().digest = None;
    cluster.kill(3);
    cluster.boot(2);
    rewrite(&mut cluster, 1, 1);
    damage(&mut cluster, id);
    cluster.sleep(SECOND);
    assert_eq!(copies(&cluster), [0]);
    cluster.disks.get_mut(&2).unwrap().flows.insert(key, right);
    cluster.unreadable.clear();
    assert_eq!(read(&mut cluster, id, 0), Ok(0));
    assert_eq!(copies(&cluster), [0]);
}

#[test]
fn no_verdict_counts_a_copy_while_it_is_known_to_have_failed_a_read() {
    for restarts in [false, true] {
        let mut cluster = Cluster::new(8);
        let id = crate::reroutes::saved_and_open(&mut cluster);
        let key = *cluster.disks[&3].flows.keys().next().unwrap();
        cluster.reread_time = 3 * SECOND;
        if restarts {
            cluster.boot(3);
        }
        cluster.on(3, |host, now| host.handle_damage(now, key));
        cluster.sleep(SECOND);
        cluster.ok(5, id, Call::Seal);
        cluster.sleep(SECOND);
        assert_eq!(cluster.ok(5, id, Call::Status).verdict, None);
        cluster.sleep(2 * SECOND);
        assert!(cluster.ok(5, id, Call::Status).verdict.is_some());
    }
}

#[test]
fn a_receiver_that_was_out_of_reach_does_not_blame_its_sender_when_it_is_back() {
    let (mut cluster, id) = complete(&[1]);
    cluster.network.data_delay = SECOND;
    damage(&mut cluster, id);
    let request = cluster.start(2, id, locate(0, 0));
    cluster.sleep(SECOND / 2);
    // It is paused, with the sender's offer open.
    let paused = cluster.hosts.remove(&2).unwrap();
    cluster.sleep(110 * SECOND);
    cluster.hosts.insert(2, paused);
    let read = cluster.finish(request);
    assert!(matches!(read, Response::Located { .. }), "{read:?}");
}

#[test]
fn a_receiver_that_nobody_hears_answers_the_reader_of_a_lost_copy() {
    for hears in [false, true] {
        let (mut cluster, id) = complete(&[1]);
        for other in [0, 1, 3, 4, 5] {
            cluster.network.cuts.insert((2, other));
            cluster.network.cuts.extend((!hears).then_some((other, 2)));
        }
        damage(&mut cluster, id);
        let start = cluster.now;
        assert_eq!(read(&mut cluster, id, 0), Err(Code::Unavailable));
        assert!(
            cluster.now - start < 150 * SECOND,
            "{}",
            cluster.now - start
        );
        cluster.network.cuts.clear();
        assert_eq!(read(&mut cluster, id, 0), Ok(0));
    }
}

#[test]
fn a_failed_coflow_tries_every_copy_before_it_refuses_a_reader() {
    for reader_comes_first in [false, true] {
        let mut cluster = Cluster::new(6);
        let (id, batch) = (cluster.id(), shuffle(&[1], &[2]));
        cluster.ok(0, id, open());
        cluster.ok(0, id, Call::Add { number: 0, batch });
        cluster.sleep(SECOND);
        let flows = &mut cluster.disks.get_mut(&2).unwrap().flows;
        let (&key, &copy) = flows.first_key_value().unwrap();
        let spare = key.with_copy(FlowKey::FIRST_SPARE);
        flows.insert(spare, io::StoredFlow { key: spare, ..copy });
        cluster.kill(1);
        cluster.boot(2);
        if !reader_comes_first {
            cluster.ok(0, id, Call::Cancel);
        }
        cluster.sleep(10 * SECOND);
        cluster.reread_time = SECOND / 10;
        damage(&mut cluster, id);
        let request = cluster.start(2, id, locate(0, 0));
        cluster.ok(0, id, Call::Cancel);
        let reply = cluster.finish(request);
        assert!(
            matches!(reply, Response::Located(Location { key, .. }) if key == spare),
            "{reply:?}"
        );
    }
}
