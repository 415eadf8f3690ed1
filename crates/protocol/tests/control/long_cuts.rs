//! A search of long cuts under a lease that deletes, while a client reads at a holder that is cut off.
//!
//! **No flow is deleted sooner than a lease after a read that was answered.** The holder still serves for the eviction
//! time or a lease, and the lease still lapses.

use tagflow_protocol::request::{Call, Code, Response};
use tagflow_protocol::{CoflowId, HostId, MILLISECOND, Nanos, SECOND};

use crate::cluster::*;
use crate::lapses::complete_under;
use crate::reroutes::{cut_off, reroute};

const EVICTION: Nanos = 300 * SECOND;
const STEP: Nanos = 4 * SECOND;
const STEWARD: HostId = 0;
/// A receiver that is never cut off, and so shows the lapse.
const WITNESS: HostId = 3;

/// Where the client reads.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Reader {
    Receiver,
    ReceiverBesideSteward,
    SecondHolder,
    /// Its copy is replaced during the cut.
    FormerHolder,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Upset {
    Nothing,
    StewardRestarts,
    /// All hosts but the reader's restart with a shorter eviction time, before the cut.
    OthersEvictSooner,
    /// The cut ends with that, and the client goes.
    ReadersHostRestarts,
}

#[derive(Clone, Copy, Debug)]
struct Case {
    hosts: HostId,
    lease: Nanos,
    reader: Reader,
    upset: Upset,
}

/// Returns the host that the client reads at.
fn begin_cut(cluster: &mut Cluster, id: CoflowId, reader: Reader) -> HostId {
    let host = match reader {
        Reader::Receiver | Reader::ReceiverBesideSteward => 2,
        Reader::SecondHolder | Reader::FormerHolder => {
            cluster.ok(5, id, reroute(0, &[], &[(2, 6)]));
            cluster.sleep(2 * SECOND);
            assert!(matches!(
                cluster.call(6, id, locate(0, 0)),
                Response::Located(_)
            ));
            6
        }
    };
    cut_off(cluster, host);
    if reader == Reader::ReceiverBesideSteward {
        cut_off(cluster, STEWARD);
        (cluster.network.cuts).retain(|&it| it != (STEWARD, host) && it != (host, STEWARD));
    } else if reader == Reader::FormerHolder {
        cluster.ok(5, id, reroute(1, &[], &[(6, 7)]));
    }
    host
}

fn play(case: Case) {
    let (mut cluster, id) = complete_under(case.lease, case.hosts, STEWARD, &[2, WITNESS]);
    cluster.sleep(SECOND);
    if case.upset == Upset::OthersEvictSooner {
        cluster.limits.evict_after = EVICTION / 10;
        for host in (0..case.hosts).filter(|&it| it != 2) {
            cluster.boot(host);
            cluster.sleep(SECOND);
        }
    }
    let host = begin_cut(&mut cluster, id, case.reader);
    let (began, permit) = (cluster.now, EVICTION.max(case.lease));
    let upset_at = began + permit - 30 * SECOND;
    let (mut served_at, mut deleted_at, mut is_reading) = (0, None, true);
    while deleted_at.is_none() {
        if is_reading {
            let read = cluster.start(host, id, locate(0, 0));
            match cluster.take_reply(read) {
                Some(Response::Located(_)) => served_at = cluster.now,
                Some(other) => panic!("{case:?}: {other:?}"),
                None => cluster.on(host, |host, _| host.abandon_request(read)),
            }
        }
        if (cluster.now..cluster.now + STEP).contains(&upset_at) {
            match case.upset {
                Upset::Nothing | Upset::OthersEvictSooner => {}
                Upset::StewardRestarts => cluster.boot(STEWARD),
                Upset::ReadersHostRestarts => {
                    cluster.boot(host);
                    cluster.network.cuts.clear();
                    is_reading = false;
                }
            }
        }
        let before = cluster.now;
        cluster.sleep(STEP);
        deleted_at = (cluster.stored_bytes(WITNESS) == 0).then_some(before);
        let latest = upset_at + permit + case.lease * 9 / 8 + 150 * SECOND;
        assert!(cluster.now < latest, "{case:?}: it does not lapse");
    }
    let seconds = |at: Nanos| (at - began) / SECOND;
    let deleted_at = deleted_at.unwrap();
    assert!(
        served_at + case.lease <= deleted_at,
        "{case:?}: read at {} s, and deleted at {} s",
        seconds(served_at),
        seconds(deleted_at)
    );
    assert!(
        served_at + STEP >= upset_at,
        "{case:?}: served for only {} s",
        seconds(served_at)
    );
}

fn search(hosts: HostId, lease: Nanos, upsets: &[Upset]) {
    use Reader::*;
    for reader in [Receiver, ReceiverBesideSteward, SecondHolder, FormerHolder] {
        for &upset in upsets {
            play(Case {
                hosts,
                lease,
                reader,
                upset,
            });
        }
    }
}

const UPSETS: [Upset; 3] = [
    Upset::Nothing,
    Upset::StewardRestarts,
    Upset::ReadersHostRestarts,
];

#[test]
fn a_short_lease_follows_each_read_that_a_cut_off_holder_answers() {
    search(8, 40 * SECOND, &UPSETS);
}

#[test]
fn a_lease_follows_each_read_at_a_holder_with_a_longer_eviction_time_than_its_steward() {
    play(Case {
        hosts: 8,
        lease: 40 * SECOND,
        reader: Reader::Receiver,
        upset: Upset::OthersEvictSooner,
    });
}

#[test]
fn a_long_lease_follows_each_read_that_a_cut_off_holder_answers() {
    search(8, 900 * SECOND, &UPSETS);
}

#[test]
fn a_lease_follows_each_read_at_a_cut_off_holder_of_a_large_cluster() {
    search(
        26,
        160 * SECOND,
        &[Upset::Nothing, Upset::ReadersHostRestarts],
    );
}

/// As a daemon asks each second of a read.
fn reads_on(cluster: &mut Cluster, host: HostId, id: CoflowId) -> bool {
    match cluster.call(host, id, Call::ReadOn) {
        Response::Renewed | Response::Status(_) => true,
        Response::Error(error) if error.code == Code::Unavailable => false,
        other => panic!("{other:?}"),
    }
}

/// Host 2 has the flow, and host 5 would borrow it.
#[test]
fn a_read_outlasts_its_hosts_permit_only_if_it_is_recorded() {
    for (host, is_recorded) in [(2, false), (2, true), (5, false), (5, true)] {
        let (mut cluster, id) = complete_under(40 * SECOND, 8, STEWARD, &[2, WITNESS]);
        cluster.sleep(100 * MILLISECOND);
        cluster.start(host, id, Call::Hold);
        cluster.sleep(if is_recorded { 6 * SECOND } else { 0 });
        cut_off(&mut cluster, host);
        cluster.sleep(EVICTION - 30 * SECOND);
        assert_eq!(reads_on(&mut cluster, host, id), is_recorded || host == 2);
        cluster.sleep(31 * SECOND);
        assert_eq!(reads_on(&mut cluster, host, id), is_recorded);
        let read = cluster.call(host, id, locate(0, 0));
        assert_eq!(
            matches!(read, Response::Located(_)),
            is_recorded && host == 2
        );
        cluster.sleep(200 * SECOND);
        assert_eq!(cluster.stored_bytes(WITNESS) > 0, is_recorded);
    }
}

#[test]
fn every_holder_serves_with_no_keeper_just_after_a_verdict() {
    for (copies, ending) in [(1, Call::Seal), (2, Call::Seal), (1, Call::Cancel)] {
        let mut cluster = Cluster::new(8);
        cluster.caller.spare_copies = copies - 1;
        let (id, batch) = (cluster.id(), shuffle(&[1], &[2]));
        let submit = Call::Submit {
            whole: None,
            estimate: None,
            lease_ms: Some(60_000),
        };
        cluster.ok(STEWARD, id, submit);
        cluster.ok(STEWARD, id, Call::Add { number: 0, batch });
        cluster.sleep(SECOND);
        cluster.ok(STEWARD, id, ending);
        cluster.ok(STEWARD, id, Call::Wait);
        cluster.sleep(150 * MILLISECOND);
        let holders = crate::holders::holders(&cluster, 0);
        assert_eq!(holders.len(), usize::from(copies));
        holders.iter().for_each(|&it| cut_off(&mut cluster, it));
        for host in holders {
            let read = cluster.call(host, id, locate(0, 0));
            assert!(
                matches!(read, Response::Located(_)),
                "{copies} copies, host {host}: {read:?}"
            );
        }
    }
}

#[test]
fn a_holder_whose_permit_has_run_out_serves_after_one_renewal() {
    let (mut cluster, id) = complete_under(60 * SECOND, 8, STEWARD, &[2]);
    cluster.start(5, id, Call::Hold);
    cluster.sleep(2 * EVICTION);
    for longest in [5 * MILLISECOND, 0] {
        let asked_at = cluster.now;
        assert!(matches!(
            cluster.call(2, id, locate(0, 0)),
            Response::Located(_)
        ));
        assert!(cluster.now <= asked_at + longest);
    }
}
