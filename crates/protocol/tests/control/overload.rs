//! Calls that admit nothing leave nothing behind, so overload ends when its cause does.

use tagflow_protocol::control::Config;
use tagflow_protocol::manifest::Batch;
use tagflow_protocol::request::{Call, Code, Response, Verdict};
use tagflow_protocol::{CoflowId, HostId, MICROSECOND, MILLISECOND, Nanos, SECOND};

use crate::cluster::*;

const LIMIT: usize = 20;
pub const HOUR_MS: i64 = 3_600_000;

fn small(hosts: HostId) -> Cluster {
    let limits = Config {
        max_coflows: LIMIT,
        ..Config::default()
    };
    Cluster::with(hosts, limits)
}

pub fn dated(cluster: &mut Cluster, ahead_ms: i64) -> CoflowId {
    let id = u128::from_be_bytes(cluster.id().0);
    CoflowId((id.wrapping_add_signed(i128::from(ahead_ms) << 80)).to_be_bytes())
}

/// Registers in memory, and records on disk.
fn held(cluster: &mut Cluster) -> (u64, usize) {
    cluster.sleep(SECOND);
    let records = cluster.disks.values().map(|disk| disk.records.len());
    (cluster.total(|stats| stats.coflows_kept), records.sum())
}

#[test]
fn lookups_of_unknown_and_expired_ids_leave_nothing() {
    for size in [1, 3, 6, 12] {
        let mut cluster = small(size);
        // Gives every keeper a low-water mark.
        for _ in 0..LIMIT {
            let id = cluster.submit(0, shuffle(&[0], &[0]));
            cluster.ok(0, id, Call::Release);
        }
        cluster.sleep(3_700 * SECOND);
        let before = held(&mut cluster);
        for (ahead_ms, code) in [
            (0, Code::NotFound),
            (23 * HOUR_MS, Code::NotFound),
            (-5 * HOUR_MS, Code::Expired),
        ] {
            for _ in 0..LIMIT {
                let id = dated(&mut cluster, ahead_ms);
                let mut calls = vec![Call::Status, Call::Wait, Call::Cancel, locate(0, 0)];
                // The release of an ID that could still be admitted must be recorded.
                calls.extend((code == Code::Expired).then_some(Call::Release));
                let hosts = (0..size).cycle();
                let start = |(call, host)| cluster.start(host, id, call);
                for call in Vec::from_iter(calls.into_iter().zip(hosts).map(start)) {
                    let answer = cluster.finish(call);
                    assert!(
                        matches!(&answer, Response::Error(e) if e.code == code),
                        "{answer:?}"
                    );
                }
            }
            assert_eq!(held(&mut cluster), before, "{size} hosts, {code:?}");
        }
    }
}

#[test]
fn refusals_leave_nothing_and_service_returns_at_once() {
    let mut cluster = small(6);
    let admit = |n| cluster.submit(n as HostId % 6, shuffle(&[1], &[0]));
    let admitted: Vec<_> = (0..LIMIT).map(admit).collect();
    let before = held(&mut cluster);
    for n in 0..10 * LIMIT {
        let id = cluster.id();
        let refusal = cluster.refusal(n as HostId % 6, id, whole(shuffle(&[1], &[0])));
        assert_eq!(refusal.code, Code::Overloaded);
    }
    assert_eq!(held(&mut cluster), before);
    for id in admitted {
        cluster.ok(0, id, Call::Release);
    }
    cluster.sleep(SECOND / 10);
    cluster.submit(0, shuffle(&[1], &[0]));
}

#[test]
fn ids_from_the_future_cannot_fill_the_keepers() {
    let mut cluster = small(3);
    for _ in 0..10 * LIMIT {
        let id = dated(&mut cluster, 23 * HOUR_MS);
        cluster.call(0, id, open());
        cluster.call(0, id, Call::Release);
    }
    cluster.submit(0, shuffle(&[1], &[0]));
}

#[test]
fn a_lookup_is_not_answered_from_promises_older_than_itself() {
    let mut cluster = Cluster::new(6);
    let id = cluster.id();
    // Host 0's term is prepared, and its draft waits for a sender that has not heard.
    cluster.network.cuts.insert((0, 1));
    cluster.start(0, id, whole(shuffle(&[1], &[2])));
    cluster.sleep(SECOND / 10);
    let paused = cluster.hosts.remove(&0).unwrap();
    cluster.ok(3, id, open());
    // It wakes, cut off, and finds that it must refuse the draft.
    cluster.hosts.insert(0, paused);
    cluster.network.cuts.extend((1..6).map(|host| (0, host)));
    let mut limits = cluster.limits.clone();
    limits.default_quota.coflows = Some(0);
    cluster.on(0, |host, _| host.set_limits(limits));
    let lookup = cluster.start(0, id, Call::Status);
    cluster.sleep(SECOND);
    cluster.network.cuts.clear();
    assert!(matches!(cluster.finish(lookup), Response::Status(_)));
}

#[test]
fn a_tenant_that_fills_the_keepers_with_records_locks_out_only_itself() {
    let floods: [fn(&mut Cluster, CoflowId); 3] = [
        |cluster, id| drop(cluster.call(0, id, Call::Release)),
        |cluster, id| {
            cluster.call(0, id, open());
            cluster.call(0, id, Call::Release);
        },
        |cluster, id| {
            cluster.files.insert("data-3".into(), None);
            let race = [0, 1].map(|host| cluster.start(host, id, whole(shuffle(&[3], &[0]))));
            race.into_iter().for_each(|call| drop(cluster.finish(call)));
        },
    ];
    for flood in floods {
        let limits = Config {
            max_records: LIMIT,
            quotas: [("other".into(), Default::default())].into(),
            ..Config::default()
        };
        let mut cluster = Cluster::with(4, limits);
        for _ in 0..10 * LIMIT {
            let id = dated(&mut cluster, 23 * HOUR_MS);
            flood(&mut cluster, id);
        }
        let kept = held(&mut cluster).0 as usize / 4;
        assert!((LIMIT / 2..LIMIT).contains(&kept), "{kept}");
        cluster.caller.tenant = "other".into();
        let id = cluster.submit(0, shuffle(&[1], &[0]));
        cluster.ok(0, id, Call::Release);
        cluster.sleep(3_700 * SECOND);
        assert_eq!(held(&mut cluster).0, 0);
    }
}

#[test]
fn a_busy_cluster_keeps_verdicts_and_takes_ids_for_the_whole_retention_time() {
    let mut cluster = small(3);
    let planned = cluster.id();
    let release = |_| {
        let id = cluster.submit(0, shuffle(&[1], &[0]));
        cluster.ok(0, id, Call::Release);
        id
    };
    let released = Vec::from_iter((0..20 * LIMIT).map(release));
    cluster.sleep(3_500 * SECOND);
    assert!(cluster.ok(1, released[0], Call::Status).released);
    cluster.ok(0, planned, open());
}

/// Submits 100 coflows a second to a sender that opens a source in `each`, with `queues` one at a time.
/// Returns how many were admitted, and the longest wait at that sender in the second half.
fn offer(cluster: &mut Cluster, each: Nanos, queues: bool) -> (usize, Nanos) {
    let (mut free_at, mut longest, mut taken) = (0, 0, Vec::new());
    for n in 0..1_000 {
        let wait = each + free_at.max(cluster.now) - cluster.now;
        cluster.queued.insert("data-1".into(), wait);
        let id = cluster.id();
        let request = cluster.start(0, id, whole(shuffle(&[1], &[2])));
        if let Some(Response::Error(error)) = cluster.take_reply(request) {
            assert!(error.code == Code::Overloaded && error.retry_after_ms.is_some());
            let other = std::mem::replace(&mut cluster.caller.tenant, "other".into());
            let request = cluster.start(0, id, open());
            assert!(cluster.take_reply(request).is_none());
            cluster.caller.tenant = other;
        } else {
            free_at = if queues { cluster.now + wait } else { 0 };
            longest = if n < 500 { 0 } else { wait.max(longest) };
            taken.push(request);
        }
        cluster.sleep(SECOND / 100);
    }
    for &request in &taken {
        assert!(matches!(cluster.finish(request), Response::Status(_)));
    }
    (taken.len(), longest)
}

#[test]
fn coflows_that_would_only_queue_are_refused_at_once_and_the_rest_keep_the_cluster_busy() {
    let mut cluster = Cluster::new(3);
    let (admitted, longest) = offer(&mut cluster, SECOND / 25, true);
    assert!(admitted >= 240 && longest < SECOND, "{admitted}, {longest}");
    cluster.sleep(5 * SECOND);
    // A delay that is no queue is no overload.
    assert_eq!(offer(&mut cluster, 2 * SECOND / 5, false).0, 1_000);
}

#[test]
fn so_are_short_coflows_that_are_admitted_faster_than_they_move() {
    let mut cluster = Cluster::new(3);
    cluster.flow_bytes = 10_000;
    cluster.paces.insert(2, (25 * cluster.flow_bytes, 0));
    let (admitted, _) = offer(&mut cluster, 0, false);
    assert!((240..400).contains(&admitted), "{admitted}");
}

#[test]
fn so_are_those_that_their_host_leaves_to_a_keeper() {
    let mut cluster = Cluster::new(4);
    cluster.paces.insert(2, (25 * FLOW_BYTES, 0));
    cluster.on(0, |host, _| host.set_draining(true));
    let calls = spread(&mut cluster, (2_000, SECOND / 200), |_| {
        (0, shuffle(&[1], &[2]))
    });
    cluster.sleep(100 * SECOND);
    let admitted = completed(&mut cluster, &calls);
    assert!((240..800).contains(&admitted), "{admitted}");
}

#[test]
fn a_burst_that_is_only_slow_is_all_taken() {
    let mut cluster = Cluster::new(3);
    let start = |n: u64| {
        cluster.queued.insert("data-1".into(), (n + 6) * SECOND / 5);
        let id = cluster.id();
        cluster.sleep(SECOND / 10);
        cluster.start(0, id, whole(shuffle(&[1], &[2])))
    };
    for request in Vec::from_iter((0..30).map(start)) {
        let answer = cluster.finish(request);
        assert!(matches!(answer, Response::Status(_)), "{answer:?}");
    }
}

fn undeclared() -> Batch {
    let mut batch = shuffle(&[1], &[2]);
    let group = &mut batch.groups[0];
    (group.senders[0].bytes, group.receivers[0].bytes) = (None, None);
    batch
}

/// Submits `count` coflows, one in each `gap`. Returns how many were taken.
fn taken(cluster: &mut Cluster, batch: &Batch, count: usize, gap: Nanos) -> usize {
    let is_taken = |_: &usize| {
        let id = cluster.id();
        let request = cluster.start(0, id, whole(batch.clone()));
        let reply = cluster.take_reply(request);
        cluster.sleep(gap);
        reply.is_none()
    };
    (0..count).filter(is_taken).count()
}

#[test]
fn short_coflows_of_undeclared_size_are_limited_too_and_large_ones_are_not() {
    let mut cluster = Cluster::new(3);
    cluster.flow_bytes = 10_000;
    cluster.paces.insert(2, (25 * cluster.flow_bytes, 0));
    let admitted = taken(&mut cluster, &undeclared(), 1_000, SECOND / 100);
    assert!((240..400).contains(&admitted), "{admitted}");
    cluster.sleep(5 * SECOND);
    cluster.flow_bytes = 100 << 20;
    assert_eq!(taken(&mut cluster, &undeclared(), 300, SECOND / 100), 300);
}

#[test]
fn a_flood_is_limited_though_none_of_it_has_ended() {
    // At one host it could be a slow disk, until that has had its time.
    for (receivers, most) in [(3, 150), (1, 300)] {
        let mut cluster = Cluster::new(7);
        cluster.flow_bytes = 10_000;
        (4..7).for_each(|host| _ = cluster.paces.insert(host, (1_000, 0)));
        let calls = spread(&mut cluster, (1_000, SECOND / 200), |n| {
            let turn = n as HostId % receivers;
            (0, shuffle(&[1 + turn], &[4 + turn]))
        });
        let admitted = calls.iter().flatten().count();
        assert!(admitted < most, "{receivers}: {admitted}");
    }
}

#[test]
fn coflows_that_wait_for_a_silent_host_are_no_flood() {
    let mut cluster = Cluster::new(6);
    cluster.hosts.remove(&2);
    assert_eq!(
        taken(&mut cluster, &shuffle(&[1], &[2]), 600, SECOND / 200),
        600
    );
}

#[test]
#[should_panic(expected = "a known issue")]
fn a_flood_to_one_receiver_is_limited_as_soon_as_one_to_three() {
    let mut cluster = Cluster::new(3);
    cluster.flow_bytes = 10_000;
    cluster.paces.insert(2, (cluster.flow_bytes / 10, 0));
    let admitted = taken(&mut cluster, &shuffle(&[1], &[2]), 1_000, SECOND / 200);
    assert!(admitted < 150, "a known issue: {admitted}");
}

#[test]
fn a_slow_disk_of_an_idle_cluster_is_no_overload() {
    let (admitted, _) = offer(&mut Cluster::new(3), 3 * SECOND / 5, false);
    assert_eq!(admitted, 1_000);
}

#[test]
fn nor_is_a_slow_disk_under_hundreds_of_coflows() {
    for delay in [3 * SECOND / 5, SECOND] {
        let mut cluster = Cluster::new(3);
        cluster.queued.insert("data-1".into(), delay);
        let admitted = taken(&mut cluster, &shuffle(&[1], &[2]), 1_500, SECOND / 500);
        assert_eq!(admitted, 1_500, "{delay}");
    }
}

#[test]
#[should_panic(expected = "a known issue")]
fn nor_is_one_that_takes_seconds() {
    let (admitted, _) = offer(&mut Cluster::new(3), 3 * SECOND, false);
    assert_eq!(admitted, 1_000, "a known issue");
}

#[test]
fn a_limit_ends_once_its_refusals_are_seen_to_shorten_no_delay() {
    let mut cluster = Cluster::new(3);
    offer(&mut cluster, SECOND / 25, true);
    offer(&mut cluster, 3 * SECOND / 5, false);
    assert_eq!(offer(&mut cluster, 3 * SECOND / 5, false).0, 1_000);
    // A queue is still seen for what it is.
    let (admitted, longest) = offer(&mut cluster, SECOND / 25, true);
    assert!(admitted >= 240 && longest < SECOND, "{admitted}, {longest}");
}

/// Offers a stage in each `gap`, at the host and with the batch that `draw` gives. Returns the call of each that is taken.
fn spread(
    cluster: &mut Cluster,
    (count, gap): (usize, Nanos),
    mut draw: impl FnMut(usize) -> (HostId, Batch),
) -> Vec<Option<u64>> {
    let offer = |n| {
        let ((front, batch), id) = (draw(n), cluster.id());
        let (first, wait_ms) = (Box::new(whole(batch)), 600_000);
        let request = cluster.start(front, id, Call::ThenWait { first, wait_ms });
        let reply = cluster.take_reply(request);
        cluster.sleep(gap);
        reply.is_none().then_some(request)
    };
    (0..count).map(offer).collect()
}

/// How many more of them have completed.
fn completed(cluster: &mut Cluster, calls: &[Option<u64>]) -> usize {
    let is_complete =
        |it: &Response| matches!(it, Response::Status(it) if it.verdict == Some(Verdict::Complete));
    let replies = calls.iter().filter_map(|&it| cluster.take_reply(it?));
    replies.filter(is_complete).count()
}

/// A front, and a stage of three senders by three receivers, all among these hosts.
fn draw(rng: &mut fastrand::Rng, among: std::ops::Range<HostId>) -> (HostId, Batch) {
    let mut hosts = Vec::from_iter(among);
    rng.shuffle(&mut hosts);
    (hosts[6], shuffle(&hosts[..3], &hosts[3..6]))
}

/// All packets share one queue, as all hosts would share a core. It lets about 90 stages end in a second.
#[test]
fn overload_that_is_spread_over_many_hosts_is_refused_and_soon_drains() {
    const HOSTS: HostId = 60;
    let (mut cluster, mut rng) = (Cluster::new(HOSTS), fastrand::Rng::with_seed(1));
    cluster.network.relay_time = 75 * MICROSECOND;
    let mut offer = |cluster: &mut Cluster, rate: u64, seconds: u64| {
        let load = ((rate * seconds) as usize, SECOND / rate);
        spread(cluster, load, |_| draw(&mut rng, 0..HOSTS))
    };
    let calm = offer(&mut cluster, 40, 3);
    cluster.sleep(SECOND);
    assert_eq!(completed(&mut cluster, &calm), calm.len());

    let mut calls = offer(&mut cluster, 1_000, 20);
    let early = completed(&mut cluster, &calls);
    calls.extend(offer(&mut cluster, 1_000, 10));
    let useful = completed(&mut cluster, &calls);
    cluster.sleep(10 * SECOND);
    let all = early + useful + completed(&mut cluster, &calls);
    assert!(useful >= 600, "{useful}");
    assert_eq!(all, calls.iter().flatten().count());
    let calm = offer(&mut cluster, 20, 3);
    assert!(calm.iter().all(Option::is_some));
}

/// Offers 100 stages a second at host 0, of which nine in ten name one of hosts 1 to `slow`.
/// Returns how many of the others were refused, and how many of those.
fn refusals_beside(cluster: &mut Cluster, slow: HostId, receives: bool) -> (usize, usize) {
    let (mut rng, hosts) = (fastrand::Rng::with_seed(1), cluster.hosts.len() as HostId);
    let calls = spread(cluster, (1_000, SECOND / 100), |n| {
        let (_, mut batch) = draw(&mut rng, slow + 1..hosts);
        match (n % 10, receives) {
            (9, _) => {}
            (_, true) => batch.groups[0].receivers[0].host = rng.u32(1..=slow),
            (_, false) => batch.groups[0].senders[0].host = rng.u32(1..=slow),
        }
        (0, batch)
    });
    let refused = |calls: &[Option<u64>]| calls.iter().filter(|it| it.is_none()).count();
    let sound = calls.chunks(10).map(|it| refused(&it[9..])).sum();
    (sound, refused(&calls) - sound)
}

#[test]
fn a_slow_machine_has_only_the_stages_that_name_it_refused() {
    // Its disk, its uplink or its CPU is slow.
    let slownesses: [fn(&mut Cluster, HostId, u64); 3] = [
        |cluster, host, times| _ = cluster.paces.insert(host, (25 * FLOW_BYTES / times, 0)),
        |cluster, host, times| _ = (cluster.network.narrow).insert(host, times * 20 * MICROSECOND),
        |cluster, host, times| _ = (cluster.network.starved).insert(host, times * 5 * MILLISECOND),
    ];
    for (case, slow_down) in slownesses.into_iter().enumerate() {
        // It has so many daemons.
        for slow in [1, 4] {
            let mut cluster = Cluster::new(40);
            (1..=slow).for_each(|host| slow_down(&mut cluster, host, slow.into()));
            // One straggler can cast doubt on a sound host, until its next stage clears it.
            let (sound, others) = refusals_beside(&mut cluster, slow, case == 0);
            assert!(
                sound <= 5 && others > 300,
                "{case}, {slow}: {sound}, {others}"
            );
        }
    }
}

#[test]
fn nor_do_many_dead_hosts_or_a_slow_disk_pass_for_overload_in_a_large_cluster() {
    for receives in [false, true] {
        let mut cluster = Cluster::new(60);
        (1..=6).for_each(|host| cluster.kill(host));
        assert_eq!(refusals_beside(&mut cluster, 6, receives), (0, 0));
    }
    let mut cluster = Cluster::new(60);
    cluster.queued.insert("data-1".into(), 3 * SECOND / 5);
    assert_eq!(refusals_beside(&mut cluster, 1, false), (0, 0));
}

/// Submits 600 coflows at one host in 6 s, doing `meanwhile` before each. None may be refused as overload.
#[track_caller]
fn assert_no_overload(cluster: &mut Cluster, at: HostId, meanwhile: impl Fn(&mut Cluster, usize)) {
    let submit = |n| {
        meanwhile(cluster, n);
        cluster.sleep(SECOND / 100);
        let id = cluster.id();
        cluster.start(at, id, open())
    };
    for request in Vec::from_iter((0..600).map(submit)) {
        let answer = cluster.finish(request);
        let is_refused = matches!(&answer, Response::Error(it) if it.code == Code::Overloaded);
        assert!(!is_refused, "{answer:?}");
    }
}

#[test]
fn coflows_that_wait_for_dead_or_restarting_keepers_are_no_flood() {
    for period in [60, 150, 1_000] {
        let mut cluster = Cluster::new(3);
        assert_no_overload(&mut cluster, 2, |cluster, n| match n % period {
            0 => (0..2).for_each(|host| cluster.kill(host)),
            it if it == period - 5 => (0..2).for_each(|host| cluster.boot(host)),
            _ => {}
        });
    }
}

#[test]
fn nor_are_those_whose_keepers_run_but_cannot_vote() {
    for size in [3, 6] {
        let mut cluster = Cluster::new(size);
        cluster.submit(0, shuffle(&[1], &[0]));
        cluster.sleep(SECOND);
        (0..size).for_each(|host| cluster.kill(host));
        cluster.copies = (1..size).collect();
        (0..size).for_each(|host| cluster.boot(host));
        assert_no_overload(&mut cluster, 0, |_, _| {});
    }
}

#[test]
fn a_flood_that_waits_only_for_busy_keepers_is_limited() {
    for relay_time in [MILLISECOND / 2, 5 * MILLISECOND] {
        let mut cluster = Cluster::new(3);
        cluster.network.relay_time = relay_time;
        let is_refused = |_: &usize| {
            let id = cluster.id();
            let request = cluster.start(0, id, open());
            let reply = cluster.take_reply(request);
            cluster.sleep(SECOND / 2_000);
            reply.is_some()
        };
        let refused = (0..20_000).filter(is_refused).count();
        assert!(refused > 5_000, "{relay_time}: {refused}");
    }
}
