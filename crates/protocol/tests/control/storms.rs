//! A network that falls behind for a while must not be kept behind by the reactions to it.

use tagflow_protocol::control::Config;
use tagflow_protocol::request::{Call, Code, Holdup, Verdict};
use tagflow_protocol::{CoflowId, HostId, MICROSECOND, MILLISECOND, Nanos, SECOND};

use crate::cluster::*;

const HOSTS: HostId = 24;
const HOST_TIMEOUT: Nanos = 4 * SECOND;
/// The relay's usual time for a datagram, and its time when starved.
const USUAL: Nanos = 100 * MICROSECOND;
const STARVED: Nanos = 4 * MILLISECOND;

/// A cluster with coflows that wait for late senders, so that every host watches most others.
fn busy_cluster() -> (Cluster, Vec<CoflowId>) {
    let limits = Config {
        host_timeout: HOST_TIMEOUT,
        ..Config::default()
    };
    let mut cluster = Cluster::with(HOSTS, limits);
    let waiting = (0..4 * HOSTS).map(|n| wait_for_sender(&mut cluster, n));
    let waiting = waiting.collect();
    cluster.network.relay_time = USUAL;
    cluster.sleep(5 * SECOND);
    (cluster, waiting)
}

fn wait_for_sender(cluster: &mut Cluster, n: HostId) -> CoflowId {
    let host = |step: HostId| (n + step * (1 + n / HOSTS)) % HOSTS;
    let mut batch = shuffle(&[host(1)], &[host(2), host(3)]);
    let sender = &mut batch.groups[0].senders[0];
    sender.late = true;
    cluster.files.insert(format!("data-{}", sender.host), None);
    cluster.submit(host(0), batch)
}

/// Datagrams a second over the next `seconds`.
fn load(cluster: &mut Cluster, seconds: u64) -> u64 {
    let before = cluster.network.relayed;
    cluster.sleep(seconds * SECOND);
    (cluster.network.relayed - before) / seconds
}

#[test]
fn a_starved_network_is_offered_less_and_recovers_with_no_one_blamed() {
    let (mut cluster, waiting) = busy_cluster();
    let calm = load(&mut cluster, 10);
    assert!(
        calm * USUAL < SECOND / 2 && calm * STARVED > 4 * SECOND,
        "{calm}"
    );

    cluster.network.relay_time = STARVED;
    cluster.sleep(30 * SECOND);
    let starved = load(&mut cluster, 30);
    cluster.network.relay_time = USUAL;
    cluster.sleep(10 * SECOND);
    let after = load(&mut cluster, 10);
    assert!(
        after < calm * 5 / 4,
        "{after} a second after, {calm} before"
    );
    assert!(
        starved < calm,
        "{starved} a second meanwhile, {calm} before"
    );
    assert_eq!(cluster.total(|stats| stats.peers_silent), 0);
    for id in waiting {
        assert_eq!(cluster.ok(0, id, Call::Status).verdict, None);
    }
}

/// Its peers are under no strain, since only its own answers are late.
#[test]
fn one_host_that_falls_behind_with_its_socket_is_not_taken_for_dead_until_it_dies() {
    for per_packet_ms in [8, 12, 20, 30] {
        let (mut cluster, waiting) = busy_cluster();
        cluster.network.relay_time = 0;
        cluster
            .network
            .starved
            .insert(1, per_packet_ms * MILLISECOND);
        cluster.sleep(60 * SECOND);
        let slowest = cluster.network.slowest / MILLISECOND;
        for &id in &waiting {
            let verdict = cluster.ok(0, id, Call::Status).verdict;
            assert_eq!(
                verdict, None,
                "at {per_packet_ms} ms a packet, {slowest} ms behind"
            );
        }
        assert!(time_to_blame(&mut cluster, waiting[0]) < 25 * SECOND);
    }
}

/// Kills the host that the first waiting coflow needs. Returns how long the coflow takes to fail.
fn time_to_blame(cluster: &mut Cluster, id: CoflowId) -> Nanos {
    let start = cluster.now;
    cluster.kill(1);
    let verdict = cluster.ok(0, id, Call::Wait).verdict;
    assert!(
        matches!(&verdict, Some(Verdict::Failed(e)) if e.code == Code::HostLost),
        "{verdict:?}"
    );
    cluster.now - start
}

#[test]
fn a_death_is_noticed_as_soon_after_overload_or_a_partition_or_among_other_deaths() {
    let troubles: [fn(&mut Cluster); 4] = [
        |_| {},
        |cluster| {
            cluster.network.relay_time = STARVED;
            cluster.sleep(30 * SECOND);
            cluster.network.relay_time = USUAL;
            cluster.sleep(10 * SECOND);
        },
        |cluster| {
            cluster.network.relay_time = 0;
            cluster
                .network
                .cuts
                .extend((1..HOSTS).map(|host| (0, host)));
            cluster.sleep(HOST_TIMEOUT / 2);
            cluster.network.cuts.clear();
            cluster.sleep(SECOND / 2);
        },
        |cluster| {
            cluster.network.relay_time = 0;
            (HOSTS - 4..HOSTS).for_each(|host| cluster.kill(host));
        },
    ];
    for (case, trouble) in troubles.into_iter().enumerate() {
        let (mut cluster, waiting) = busy_cluster();
        trouble(&mut cluster);
        let took = time_to_blame(&mut cluster, waiting[0]);
        // A steward probes a quiet member after a third of the timeout.
        assert!(took < HOST_TIMEOUT * 3 / 2, "case {case}: {took}");
    }
}

#[test]
fn credit_is_waited_for_when_every_answer_takes_seconds() {
    let mut cluster = Cluster::new(12);
    cluster.network.delay = SECOND;
    let hosts = Vec::from_iter(0..12);
    for &host in &hosts {
        let id = cluster.submit(host, shuffle(&hosts, &hosts));
        let verdict = cluster.ok(host, id, Call::Wait).verdict;
        assert_eq!(verdict, Some(Verdict::Complete));
    }
    for host in hosts {
        let counters = cluster.on(host, |host, _| host.transport().counters());
        assert!(counters.grants_lapsed < counters.grants / 4, "{counters:?}");
    }
}

#[test]
fn a_status_does_not_wait_long_for_a_member_when_every_answer_takes_seconds() {
    let mut cluster = Cluster::new(12);
    let id = wait_for_sender(&mut cluster, 0);
    // The steward comes to expect round trips of several seconds.
    for step in 1..=20 {
        cluster.network.delay = step * 100 * MILLISECOND;
        cluster.ok(0, id, Call::Status);
    }
    cluster.network.delay = MILLISECOND;
    cluster.kill(1);
    let start = cluster.now;
    let status = cluster.ok(0, id, Call::Status);
    assert_eq!(status.holdups[0].0, 1);
    assert!(cluster.now - start < 2 * SECOND, "{}", cluster.now - start);
}

#[test]
fn a_member_is_not_polled_again_before_it_answers() {
    let bytes_for = |calls: u64| {
        let mut cluster = Cluster::new(40);
        cluster.network.delay = 400 * MILLISECOND;
        let mut batch = shuffle(&[1], &Vec::from_iter(2..40));
        batch.groups[0].senders[0].late = true;
        cluster.files.insert("data-1".into(), None);
        let id = cluster.submit(0, batch);
        for _ in 0..20 {
            cluster.ok(0, id, Call::Status);
        }
        let before = cluster.total(|stats| stats.bytes_sent);
        for _ in 0..calls {
            cluster.start(0, id, Call::Status);
            cluster.sleep(700 * MILLISECOND / calls);
        }
        cluster.sleep(SECOND);
        cluster.total(|stats| stats.bytes_sent) - before
    };
    let (one, ten) = (bytes_for(1), bytes_for(10));
    assert!(ten < 3 * one, "{ten} bytes for ten calls, {one} for one");
}

#[test]
fn a_member_that_restarts_with_a_poll_unanswered_is_polled_again() {
    let mut cluster = Cluster::new(12);
    let id = wait_for_sender(&mut cluster, 0);
    let worst = |cluster: &mut Cluster| cluster.ok(0, id, Call::Status).holdups[0];
    for restart in [Cluster::boot, Cluster::replace, Cluster::boot] {
        // Only a fresh poll can show this.
        cluster.kill(1);
        assert_eq!(worst(&mut cluster), (1, Holdup::NoAnswer));
        restart(&mut cluster, 1);
        cluster.sleep(10 * SECOND);
        assert_eq!(worst(&mut cluster), (1, Holdup::LateSource));
        cluster.sleep(SECOND);
    }
}

#[test]
fn a_steward_names_to_operators_a_member_that_is_far_behind_and_not_a_dead_one() {
    let (mut cluster, waiting) = busy_cluster();
    let slow_hosts = |cluster: &mut Cluster| {
        cluster.sleep(SECOND);
        match cluster.call(0, waiting[0], Call::Accounts) {
            tagflow_protocol::request::Response::Accounts(accounts) => accounts.slow_hosts,
            other => panic!("{other:?}"),
        }
    };
    cluster.network.relay_time = 0;
    cluster.network.starved.insert(1, 30 * MILLISECOND);
    assert!((0..60).any(|_| slow_hosts(&mut cluster) == [1].into()));
    cluster.kill(1);
    assert!((0..8).any(|_| slow_hosts(&mut cluster).is_empty()));
}

/// The relay stands for a CPU that all hosts share.
#[test]
fn a_cold_start_on_a_starved_network_leaves_room_for_calls() {
    let mut cluster = Cluster::starting(0, Config::default(), Cluster::new(1).transport);
    cluster.network.relay_time = 120 * MICROSECOND;
    cluster.groups = Default::default();
    cluster.found(60);
    cluster.sleep(SECOND);
    cluster.submit(0, shuffle(&[1], &[2]));
    assert!(cluster.now < 2 * SECOND, "{} ms", cluster.now / MILLISECOND);
    cluster.sleep(3 * SECOND);
    assert_eq!(cluster.total(|stats| stats.handovers_left), 0);
}

#[test]
fn the_probes_for_complete_stages_leave_a_slow_host_time_for_new_ones() {
    let mut cluster = Cluster::new(100);
    for front in 1..100 {
        let id = cluster.submit(front, shuffle(&[0], &[front]));
        cluster.ok(front, id, Call::Wait);
        cluster.sleep(50 * MILLISECOND);
    }
    // A probe every 5 s from each steward would take three fifths of its time.
    cluster.network.starved.insert(0, 30 * MILLISECOND);
    cluster.sleep(120 * SECOND);
    let began = cluster.now;
    for front in 1..21 {
        let id = cluster.id();
        cluster.call(front, id, whole(shuffle(&[0], &[front])));
        let verdict = cluster.ok(front, id, Call::Wait).verdict;
        assert_eq!(verdict, Some(Verdict::Complete));
    }
    let took = (cluster.now - began) / MILLISECOND;
    assert!(took < 120_000, "{took} ms");
}

/// How long 200 stages from two slow senders take, with so many at a time, and the control bytes that one of them gets.
fn stages_of_slow_senders(at_once: usize, host_timeout: Nanos) -> (Nanos, u64) {
    let limits = Config {
        host_timeout,
        ..Config::default()
    };
    let mut cluster = Cluster::with(100, limits);
    cluster.sleep(10 * SECOND);
    (cluster.network.starved).extend([0, 1].map(|host| (host, 10 * MILLISECOND)));
    let received = |it: &mut Cluster| it.on(0, |host, _| host.stats().bytes_received);
    let (began, before) = (cluster.now, received(&mut cluster));
    for stages in Vec::from_iter(0..200).chunks(at_once) {
        let calls = Vec::from_iter(stages.iter().map(|n| {
            let [front, a, b] = [1, 3, 5].map(|step| 2 + (n * step + step) % 98);
            let id = cluster.id();
            let submit = cluster.start(front, id, whole(shuffle(&[0, 1], &[a, b])));
            (front, id, submit)
        }));
        for (front, id, submit) in calls {
            cluster.finish(submit);
            let verdict = cluster.ok(front, id, Call::Wait).verdict;
            assert_eq!(verdict, Some(Verdict::Complete));
            cluster.start(front, id, Call::Release);
        }
    }
    (cluster.now - began, received(&mut cluster) - before)
}

/// Here a repeat takes a host as long to read as a message does, and a batch of them saves nothing.
#[test]
fn a_burst_costs_slow_hosts_under_twice_what_its_stages_do_a_few_at_a_time() {
    for host_timeout in [60 * SECOND, 15 * SECOND] {
        let [few, all] = [4, 200].map(|at_once| stages_of_slow_senders(at_once, host_timeout));
        assert!(all.0 < 2 * few.0 && all.1 < 2 * few.1, "{few:?} {all:?}");
    }
}
