//! A silent host fails a coflow exactly when the verdict waits for it, and a fault only with its work.

use tagflow_protocol::control::Config;
use tagflow_protocol::request::{Call, Code, Error, Fate, Following, Response, Trouble, Verdict};
use tagflow_protocol::{CoflowId, MILLISECOND, SECOND};

use crate::cluster::*;
use crate::reroutes::*;

#[test]
fn a_sender_whose_flows_are_saved_may_die_whatever_the_steward_has_heard() {
    for (steward, pause) in [(1, 3 * SECOND), (0, 100 * MILLISECOND)] {
        let mut cluster = Cluster::new(8);
        let (id, batch) = (cluster.id(), shuffle(&[1, 2], &[3, 4]));
        cluster.ok(steward, id, open());
        cluster.ok(steward, id, Call::Add { number: 0, batch });
        cluster.sleep(pause);
        cluster.kill(1);
        cluster.sleep(200 * SECOND);
        let status = cluster.ok(5, id, Call::Status);
        assert_eq!((status.verdict, status.troubles), (None, vec![]));
        // A source that is opened twice casts no doubt on another sender's.
        cluster.boot(2);
        cluster.sleep(10 * SECOND);
        cluster.ok(5, id, Call::Seal);
        completes(&mut cluster, id);
    }
}

#[test]
fn it_is_awaited_again_when_a_receiver_loses_one() {
    let mut cluster = Cluster::new(8);
    let id = saved_and_open(&mut cluster);
    cluster.kill(0);
    cluster.kill(1);
    cluster.sleep(30 * SECOND);
    cluster.replace(3);
    cluster.ok(5, id, Call::Seal);
    assert_eq!(fails(&mut cluster, id), Code::HostLost);
}

/// Every host watches host 7 for a coflow of its own, and so has counted all its silence.
fn watching_host_7() -> Cluster {
    let mut cluster = Cluster::new(8);
    for host in 0..7 {
        cluster.submit(host, shuffle(&[1], &[7]));
    }
    cluster.sleep(SECOND);
    cluster
}

#[test]
fn a_takeover_leaves_a_silent_host_its_whole_timeout() {
    for (is_independent, returns) in [(false, true), (true, true), (false, false), (true, false)] {
        let mut cluster = watching_host_7();
        cluster.kill(7);
        cluster.sleep(55 * SECOND);
        cluster.caller.is_independent = is_independent;
        let (id, batch) = (cluster.id(), shuffle(&[1], &[7]));
        cluster.ok(0, id, open());
        cluster.ok(0, id, Call::Add { number: 0, batch });
        cluster.ok(0, id, Call::Seal);
        cluster.kill(0);
        cluster.sleep(58 * SECOND);
        assert_eq!(cluster.ok(5, id, Call::Status).verdict, None);
        if returns {
            cluster.boot(7);
        }
        cluster.sleep(12 * SECOND);
        let status = cluster.ok(5, id, Call::Status);
        assert!(status.verdict.is_some());
        assert_eq!(status.flows_saved, returns.into());
    }
}

fn cause_of_drop(cluster: &mut Cluster, id: CoflowId) -> Option<Error> {
    let follow = Call::Follow(Following {
        after: 0,
        waits: false,
        watch: None,
    });
    let Response::Batches(news) = cluster.call(5, id, follow) else {
        panic!("no news")
    };
    news.events.into_iter().find_map(|event| match event.fate {
        Fate::Saved => None,
        Fate::Lost(cause) | Fate::Dropped(cause) => Some(cause),
    })
}

#[test]
fn a_takeover_blames_a_dead_receiver_and_never_the_sender_that_had_finished() {
    for is_independent in [false, true] {
        for down in [25, 58, 60, 61, 62, 63, 64, 100] {
            let case = format!("independent: {is_independent}, down for {down} s");
            let mut cluster = Cluster::new(8);
            // So that each has counted all of the sender's silence.
            (0..8).for_each(|host| _ = cluster.submit(host, shuffle(&[2], &[1])));
            cluster.caller.is_independent = is_independent;
            let (id, mut batch) = (cluster.id(), shuffle(&[1, 2], &[3]));
            batch.groups[0].senders[1].late = true;
            cluster.sleep(SECOND);
            cluster.files.insert("data-2".into(), None);
            cluster.ok(3, id, open());
            cluster.ok(3, id, Call::Add { number: 0, batch });
            cluster.sleep(3 * SECOND);
            cluster.kill(1);
            cluster.sleep(70 * SECOND);
            cluster.kill(3);
            cluster.sleep(down * SECOND);
            cluster.boot(3);
            cluster.sleep(70 * SECOND);
            let verdict = cluster.ok(5, id, Call::Status).verdict;
            let blamed = match verdict {
                Some(Verdict::Failed(error)) => Some(*error),
                _ if is_independent => cause_of_drop(&mut cluster, id),
                _ => None,
            };
            match blamed.map(|it| (it.code, it.host)) {
                None => assert!(down < 100, "{case}"),
                Some(it) => assert_eq!(
                    (it, down >= 60),
                    ((Code::HostLost, Some(3)), true),
                    "{case}"
                ),
            }
        }
    }
}

#[test]
fn only_the_unsaved_entries_of_a_dead_sender_need_a_stand_in() {
    let mut cluster = Cluster::new(8);
    let mut batch = shuffle(&[1, 2], &[3, 4]);
    cluster.files.insert("data-2".into(), None);
    (
        batch.groups[0].senders[1].host,
        batch.groups[0].senders[1].late,
    ) = (1, true);
    let id = cluster.submit(0, batch);
    cluster.sleep(2 * SECOND);
    cluster.kill(1);
    let troubles = cluster.ok(5, id, Call::Watch(Vec::new())).troubles;
    assert_eq!(troubles, [(1, Trouble::Silent)]);
    let start = cluster.now;
    cluster.ok(5, id, rerun(0, 2, 1, 6));
    assert_eq!(
        cluster.ok(5, id, Call::Wait).verdict,
        Some(Verdict::Complete)
    );
    assert!(cluster.now - start < 2 * SECOND);
}

/// Host 4 may have the former sender's bytes and host 3 the stand-in's.
#[test]
fn nobody_can_speak_for_a_dead_stand_in() {
    for (seconds, steward_restarts) in [(2, false), (3, true)] {
        let mut cluster = Cluster::new(8);
        let id = saved_and_open(&mut cluster);
        cluster.files.insert("rerun".into(), Some(9));
        cluster.network.cuts.extend([(6, 4), (4, 6)]);
        cluster.ok(5, id, rerun(0, 0, 1, 6));
        cluster.sleep(seconds * SECOND);
        cluster.kill(6);
        if steward_restarts {
            cluster.boot(0);
        }
        cluster.ok(5, id, Call::Seal);
        assert_eq!(fails(&mut cluster, id), Code::HostLost);
    }
}

#[test]
fn a_receiver_that_dies_before_it_has_its_digests_fails_the_coflow() {
    let mut cluster = Cluster::new(8);
    (cluster.digests_need_a_read, cluster.reread_time) = (true, 10 * SECOND);
    let id = cluster.submit(0, shuffle(&[1], &[3]));
    cluster.sleep(2 * SECOND);
    assert_eq!(cluster.ok(5, id, Call::Status).flows_saved, 1);
    cluster.kill(3);
    assert_eq!(fails(&mut cluster, id), Code::HostLost);
}

#[test]
fn bytes_that_have_moved_count_once() {
    let mut cluster = Cluster::new(8);
    let (id, mut batch) = (cluster.id(), shuffle(&[3], &[4]));
    batch.groups.extend(shuffle(&[1], &[3]).groups);
    cluster.ok(0, id, open());
    cluster.ok(0, id, Call::Add { number: 0, batch });
    cluster.sleep(2 * SECOND);
    cluster.ok(5, id, reroute(0, &[], &[(3, 6)]));
    cluster.sleep(100 * MILLISECOND);
    assert_eq!(cluster.ok(5, id, Call::Status).bytes_saved, 2 * FLOW_BYTES);
    cluster.ok(5, id, Call::Seal);
    assert_eq!(cluster.ok(5, id, Call::Wait).bytes_saved, 2 * FLOW_BYTES);
}

#[test]
fn so_do_those_of_a_host_that_sent_to_itself_whether_or_not_it_lives() {
    for dies in [false, true] {
        let mut cluster = Cluster::new(8);
        let (id, batch) = (cluster.id(), shuffle(&[3], &[3]));
        cluster.ok(0, id, open());
        cluster.ok(0, id, Call::Add { number: 0, batch });
        cluster.sleep(2 * SECOND);
        let senders: &[_] = if dies { &[(3, 6)] } else { &[] };
        if dies {
            cluster.kill(3);
        }
        cluster.ok(5, id, reroute(0, senders, &[(3, 6)]));
        cluster.ok(5, id, Call::Seal);
        assert_eq!(cluster.ok(5, id, Call::Wait).bytes_saved, FLOW_BYTES);
    }
}

/// Host 3 stays a receiver, so its reports still count.
#[test]
fn a_fault_in_a_source_goes_with_its_entry_and_no_other() {
    for moved in [true, false] {
        let mut cluster = Cluster::new(8);
        let id = cluster.id();
        cluster.ok(0, id, open());
        let batch = shuffle(&[3, 2], &[3, 4]);
        cluster.ok(0, id, Call::Add { number: 0, batch });
        cluster.sleep(2 * SECOND);
        // It fails to open its next source, and cannot say so.
        cluster.network.cuts.extend((0..8).map(|other| (3, other)));
        let batch = shuffle(&[3], &[4]);
        cluster.files.insert("data-3".into(), None);
        cluster.ok_unbound(0, id, Call::Add { number: 1, batch });
        let mut call = rerun(0, 0, 3, 6);
        if let Call::Reroute { reroute, .. } = &mut call {
            reroute.senders[0].hosts.flow.as_mut().unwrap().batch = moved.into();
        }
        cluster.ok(5, id, call);
        cluster.network.cuts.clear();
        cluster.sleep(5 * SECOND);
        cluster.ok(5, id, Call::Seal);
        match moved {
            true => completes(&mut cluster, id),
            false => assert_eq!(fails(&mut cluster, id), Code::SourceMissing),
        }
    }
}

#[test]
fn a_lack_of_room_goes_with_the_flows_that_needed_it() {
    let mut cluster = Cluster::new(8);
    let mut batch = shuffle(&[3, 2], &[3, 4]);
    cluster.files.insert("data-2".into(), None);
    batch.groups[0].senders[1].late = true;
    let id = cluster.submit(0, batch);
    cluster.sleep(2 * SECOND);
    cut_off(&mut cluster, 3);
    cluster.capacities.insert(3, cluster.stored_bytes(3));
    cluster.report_space(3);
    cluster.sleep(5 * SECOND);
    cluster.ok(5, id, reroute(0, &[], &[(3, 6)]));
    cluster.network.cuts.clear();
    cluster.sleep(10 * SECOND);
    assert_eq!(cluster.ok(5, id, Call::Status).verdict, None);
}

#[test]
fn a_host_that_is_long_dead_has_its_whole_time_from_when_it_is_given_work() {
    let mut cluster = Cluster::new(6);
    let id = saved_and_open(&mut cluster);
    cluster.kill(1);
    cluster.sleep(100 * SECOND);
    let start = cluster.now;
    for number in 1..6 {
        let batch = shuffle(&[1], &[3]);
        cluster.ok_unbound(0, id, Call::Add { number, batch });
        cluster.sleep(10 * SECOND);
    }
    assert_eq!(fails(&mut cluster, id), Code::HostLost);
    assert!((60 * SECOND..66 * SECOND).contains(&(cluster.now - start)));
}

#[test]
fn a_new_host_timeout_does_not_stretch_the_silence_so_far() {
    let mut limits = Config {
        host_timeout: 3 * SECOND,
        ..Config::default()
    };
    let mut cluster = Cluster::with(6, limits.clone());
    cluster.kill(1);
    let (id, start) = (cluster.submit_unbound(0, shuffle(&[1], &[3])), cluster.now);
    cluster.sleep(2 * SECOND);
    limits.host_timeout = 15 * SECOND;
    cluster.on(0, |host, _| host.set_limits(limits));
    cluster.sleep(9 * SECOND);
    assert_eq!(cluster.hosts[&0].stats().failed, 0);
    assert_eq!(fails(&mut cluster, id), Code::HostLost);
    assert!(cluster.now - start > 14 * SECOND);
}

#[test]
fn the_answer_names_a_host_that_has_only_just_died() {
    for (as_batch, tenths) in (0..5).flat_map(|tenths| [(false, tenths), (true, tenths)]) {
        let mut cluster = Cluster::new(8);
        let (id, batch) = (cluster.id(), shuffle(&[7], &[1]));
        if as_batch {
            cluster.ok(0, id, open());
        }
        cluster.sleep(tenths * SECOND / 10);
        cluster.kill(7);
        let (start, number) = (cluster.now, 0);
        let call = if as_batch {
            Call::Add { number, batch }
        } else {
            whole(batch)
        };
        assert_eq!(
            cluster.ok_unbound(0, id, call).troubles,
            [(7, Trouble::Silent)]
        );
        assert!(cluster.now - start < 1_600 * MILLISECOND);
    }
}

#[test]
fn a_finished_sender_may_die_with_its_steward_though_it_has_restarted_or_stands_in() {
    for sender in [1, 6] {
        let mut cluster = Cluster::new(8);
        let id = saved_and_open(&mut cluster);
        match sender {
            1 => cluster.boot(1),
            _ => _ = cluster.ok(5, id, rerun(0, 0, 1, 6)),
        }
        cluster.sleep(3 * SECOND);
        cluster.kill(sender);
        cluster.boot(0);
        cluster.sleep(200 * SECOND);
        cluster.ok(5, id, Call::Seal);
        completes(&mut cluster, id);
    }
}

#[test]
fn so_it_may_if_a_receiver_restarts_after_it() {
    for (sender, dies_first, steward_restarts) in (0..8).map(|n| ([1, 6][n % 2], n & 2 > 0, n > 3))
    {
        let mut cluster = Cluster::new(8);
        let id = saved_and_open(&mut cluster);
        match sender {
            1 => cluster.boot(1),
            _ => _ = cluster.ok(5, id, rerun(0, 0, 1, 6)),
        }
        // Its next source is opened only once.
        let mut batch = shuffle(&[sender], &[3, 4]);
        batch.groups.extend(shuffle(&[7], &[3]).groups);
        batch.groups[1].senders[0].late = true;
        cluster.files.insert("data-7".into(), None);
        cluster.sleep(3 * SECOND);
        cluster.ok(5, id, Call::Add { number: 1, batch });
        cluster.sleep(3 * SECOND);
        if dies_first {
            cluster.kill(sender);
        }
        cluster.boot(3);
        cluster.sleep(10 * SECOND);
        cluster.kill(sender);
        if steward_restarts {
            cluster.boot(0);
        }
        cluster.files.remove("data-7");
        cluster.boot(7);
        cluster.sleep(200 * SECOND);
        cluster.ok(5, id, Call::Seal);
        completes(&mut cluster, id);
    }
}

#[test]
fn a_receiver_whose_fault_a_reroute_explains_has_its_reservation_again() {
    let mut cluster = Cluster::new(8);
    let id = saved_and_open(&mut cluster);
    let mut batch = shuffle(&[7], &[3]);
    batch.groups[0].senders[0].late = true;
    cluster.files.insert("data-7".into(), None);
    cluster.ok(0, id, Call::Add { number: 1, batch });
    let reserved = |cluster: &Cluster| cluster.hosts[&3].stats().bytes_reserved;
    assert_eq!(reserved(&cluster), FLOW_BYTES);
    // A stand-in has other bytes than were read there, and nobody hears it say so.
    cluster.call(3, id, locate(0, 0));
    cluster.files.insert("rerun".into(), Some(9));
    let others = (0..8).filter(|&to| to != 3).map(|to| (3, to));
    cluster.network.cuts.extend(others.chain([(6, 4)]));
    cluster.ok(5, id, rerun(0, 0, 1, 6));
    cluster.sleep(10 * SECOND);
    for capacity in [0, 1 << 30] {
        cluster.on(3, |host, now| host.handle_free_space(now, capacity));
    }
    assert_eq!(reserved(&cluster), 0);
    cluster.files.insert("rerun".into(), Some(0));
    cluster.ok(5, id, rerun(1, 0, 6, 2));
    cluster.network.cuts.clear();
    cluster.sleep(10 * SECOND);
    assert_eq!(cluster.ok(5, id, Call::Status).verdict, None);
    assert_eq!(reserved(&cluster), FLOW_BYTES);
}

#[test]
fn a_full_host_that_gains_nothing_by_a_reroute_fails_nothing() {
    for (senders, receivers) in [(&[(1, 6)][..], &[][..]), (&[], &[(4, 6)]), (&[(3, 6)], &[])] {
        let mut cluster = Cluster::new(8);
        let (id, batch) = (cluster.id(), shuffle(&[1, 3], &[3, 4]));
        cluster.ok(0, id, open());
        cluster.ok(0, id, Call::Add { number: 0, batch });
        cluster.sleep(SECOND);
        cluster.capacities.insert(3, cluster.stored_bytes(3));
        cluster.report_space(3);
        cluster.ok(5, id, reroute(0, senders, receivers));
        cluster.sleep(5 * SECOND);
        cluster.ok(5, id, Call::Seal);
        completes(&mut cluster, id);
    }
}

#[test]
fn a_finished_receiver_may_die_though_its_flows_were_first_saved_elsewhere() {
    let mut cluster = Cluster::new(8);
    let id = saved_and_open(&mut cluster);
    cluster.ok(5, id, reroute(0, &[], &[(3, 6)]));
    cluster.sleep(SECOND);
    cluster.kill(6);
    cluster.sleep(100 * SECOND);
    cluster.ok(5, id, Call::Seal);
    completes(&mut cluster, id);
}

#[test]
fn one_that_is_down_meanwhile_is_not_asked_before_the_seal() {
    let mut cluster = Cluster::new(8);
    let (id, mut batch) = (cluster.id(), shuffle(&[1], &[3]));
    batch.groups.extend(shuffle(&[2], &[4]).groups);
    cluster.ok(0, id, open());
    cluster.ok(0, id, Call::Add { number: 0, batch });
    cluster.sleep(SECOND);
    cluster.kill(4);
    cluster.sleep(10 * SECOND);
    cluster.ok(5, id, reroute(0, &[], &[(3, 6)]));
    cluster.sleep(100 * SECOND);
    cluster.boot(4);
    cluster.sleep(10 * SECOND);
    cluster.ok(5, id, Call::Seal);
    completes(&mut cluster, id);
}

#[test]
fn a_sender_that_was_cut_off_before_its_last_acknowledgement_blames_nobody() {
    let mut cluster = Cluster::new(8);
    let (id, batch) = (cluster.id(), shuffle(&[1], &[3]));
    cluster.ok(0, id, open());
    cluster.start(0, id, Call::Add { number: 0, batch });
    while copies(&cluster).is_empty() {
        cluster.step(cluster.now + SECOND);
    }
    cut_off(&mut cluster, 1);
    cluster.sleep(200 * SECOND);
    assert_eq!(cluster.ok(5, id, Call::Status).verdict, None);
    cluster.network.cuts.clear();
    cluster.sleep(100 * SECOND);
    cluster.ok(5, id, Call::Seal);
    completes(&mut cluster, id);
}
