//! A host's key starts on a second machine, at another address, while the first is only paused.

use std::collections::BTreeMap;

use tagflow_protocol::control::membership::{Change, GroupId, Proposal};
use tagflow_protocol::request::{Call, Code, Verdict};
use tagflow_protocol::{CoflowId, Host, HostId, MILLISECOND, SECOND};

use crate::cluster::*;
use crate::membership::await_handovers;
use crate::moves::{admit, ask, isolate};

/// Starts the second machine with an empty disk, and returns the first.
fn supplant(cluster: &mut Cluster, host: HostId) -> (Host, Disk) {
    let first = cluster.hosts.remove(&host).unwrap();
    let disk = cluster.disks[&host].clone();
    cluster.elsewhere.push(host);
    cluster.replace(host);
    (first, disk)
}

fn record(cluster: &mut Cluster, host: HostId) {
    let machine = cluster.machine(host);
    cluster.propose(Change::Update { host, machine });
}

#[test]
fn the_two_never_both_make_a_quorum() {
    for is_recorded in [false, true] {
        let mut cluster = Cluster::new(3);
        let ids = admit(&mut cluster, 2);
        let (first, disk) = supplant(&mut cluster, 2);
        cluster.sleep(10 * SECOND);
        if is_recorded {
            record(&mut cluster, 2);
            await_handovers(&mut cluster);
        }
        isolate(&mut cluster, &[0]);
        let cancelled = ask(&mut cluster, 1, &ids, Call::Cancel);
        cluster.kill(2);
        cluster.network.cuts.clear();
        isolate(&mut cluster, &[1]);
        cluster.hosts.insert(2, first);
        cluster.disks.insert(2, disk);
        ask(&mut cluster, 2, &ids, Call::Seal);
        let sealed = ask(&mut cluster, 2, &ids, Call::Wait);
        for answers in cancelled.into_iter().zip(sealed) {
            match answers {
                (Ok(Some(Verdict::Failed(_))), Err(Code::Unavailable)) if is_recorded => {}
                (Err(Code::Unavailable), Err(Code::Unavailable)) if !is_recorded => {}
                other => panic!("{other:?}"),
            }
        }
        if !is_recorded {
            cluster.elsewhere.clear();
            cluster.network.cuts.clear();
            cluster.boot(2);
            await_handovers(&mut cluster);
            isolate(&mut cluster, &[1]);
            assert!(
                ask(&mut cluster, 2, &ids, Call::Cancel)
                    .iter()
                    .all(|it| matches!(it, Ok(Some(_))))
            );
        }
    }
}

#[test]
fn nor_do_two_at_one_address_whoever_restarts_in_between() {
    for (steward, restarts) in (0..4).flat_map(|it| [(it, false), (it, true)]) {
        let mut cluster = Cluster::new(3);
        cluster.join(3, false);
        cluster.boot(3);
        cluster.sleep(SECOND);
        let ids = admit(&mut cluster, steward);
        cluster.sleep(SECOND);
        let frozen = [2, 3].map(|it| (it, cluster.hosts.remove(&it).unwrap()));
        let disk = cluster.disks[&2].clone();
        cluster.boot(2);
        cluster.sleep(10 * SECOND);
        if restarts {
            cluster.boot(0);
            cluster.sleep(10 * SECOND);
        }
        isolate(&mut cluster, &[0]);
        let id = cluster.id();
        cluster.ok(1, id, open());
        let ids = [&ids[..], &[id]].concat();
        assert!(
            ask(&mut cluster, 1, &ids, Call::Cancel)
                .iter()
                .all(Result::is_ok)
        );
        cluster.kill(2);
        cluster.network.cuts.clear();
        isolate(&mut cluster, &[1]);
        cluster.hosts.extend(frozen);
        cluster.disks.insert(2, disk);
        ask(&mut cluster, 3, &ids, open());
        assert_eq!(
            ask(&mut cluster, 3, &ids, Call::Seal),
            vec![Err(Code::Unavailable); 9]
        );
    }
}

#[test]
fn a_quorum_of_second_machines_waits_for_an_operator_also_after_a_restart() {
    let mut cluster = Cluster::new(3);
    let ids = admit(&mut cluster, 0);
    let cancelled = ask(&mut cluster, 0, &ids[..4], Call::Cancel);
    for host in [1, 2] {
        supplant(&mut cluster, host);
    }
    for restarted in [1, 2] {
        let answers = ask(&mut cluster, 0, &ids, Call::Status);
        assert_eq!(answers, vec![Err(Code::Unavailable); 8]);
        cluster.boot(restarted);
    }
    for host in [1, 2] {
        cluster.on(host, |it, now| it.handle_restore_accepted(now));
    }
    for host in [1, 2] {
        record(&mut cluster, host);
    }
    await_handovers(&mut cluster);
    cluster.kill(0);
    assert_eq!(ask(&mut cluster, 1, &ids[..4], Call::Status), cancelled);
    assert_eq!(
        ask(&mut cluster, 1, &ids[4..], Call::Status),
        vec![Err(Code::Conflict); 4]
    );
}

#[test]
fn hosts_take_their_disks_to_new_addresses_in_turn_beside_a_dead_one() {
    let mut cluster = Cluster::new(6);
    let ids = admit(&mut cluster, 1);
    cluster.kill(0);
    for host in 1..6 {
        cluster.elsewhere.push(host);
        cluster.boot(host);
        record(&mut cluster, host);
        await_handovers(&mut cluster);
    }
    cluster.kill(5);
    assert_eq!(ask(&mut cluster, 1, &ids, Call::Status), vec![Ok(None); 8]);
}

/// Four voters of one group are paused. The root still has a quorum, and records their new addresses.
#[test]
fn a_second_machine_that_starts_empty_at_a_recorded_address_completes_no_quorum() {
    let mut cluster = Cluster::new(16);
    let voters = |cluster: &Cluster, group| {
        let chain = cluster.hosts[&0].chain();
        chain.voters(group).unwrap().hosts.clone()
    };
    let root = voters(&cluster, GroupId::ROOT);
    let (id, paused) = loop {
        let id = cluster.id();
        let mut hosts = voters(&cluster, cluster.groups.of(id));
        hosts.retain(|host| !root.contains(host));
        if let Some(&paused) = hosts.first_chunk::<4>() {
            break (id, paused);
        }
    };
    cluster.ok(paused[0], id, open());
    cluster.sleep(10 * SECOND);
    let pause = |host| {
        (
            cluster.hosts.remove(&host).unwrap(),
            cluster.disks[&host].clone(),
        )
    };
    let firsts = paused.map(pause);
    cluster.elsewhere.extend(paused);
    for host in paused {
        cluster.replace(host);
        record(&mut cluster, host);
    }
    cluster.sleep(5 * SECOND);
    cluster.replace(paused[0]);
    cluster.sleep(20 * SECOND);
    let cancelled = ask(&mut cluster, root[0], &[id], Call::Cancel);
    isolate(&mut cluster, &paused);
    for (host, (first, disk)) in paused.into_iter().zip(firsts) {
        cluster.kill(host);
        cluster.hosts.insert(host, first);
        cluster.disks.insert(host, disk);
    }
    ask(&mut cluster, paused[0], &[id], Call::Seal);
    let sealed = ask(&mut cluster, paused[0], &[id], Call::Wait);
    assert_eq!(
        [cancelled, sealed].concat(),
        [Err(Code::Unavailable), Ok(Some(Verdict::Complete))]
    );
}

/// The two machines run in turn, among cuts and changes of address, while clients seal and cancel.
#[test]
fn no_order_of_pauses_cuts_and_records_gives_two_verdicts() {
    let seeds = std::env::var("TAGFLOW_SEEDS").map_or(12, |it| it.parse().unwrap());
    let mut decided = 0;
    for seed in 0..seeds {
        let mut rng = fastrand::Rng::with_seed(seed);
        let count = [3, 4, 6, 8][seed as usize % 4];
        let (mut cluster, twin) = (Cluster::new(count as _), rng.u32(..count));
        let ids = [admit(&mut cluster, twin), admit(&mut cluster, 0)].concat();
        let mut paused = supplant(&mut cluster, twin);
        let mut verdicts = BTreeMap::new();
        for _ in 0..40 {
            match rng.u32(..6) {
                0 | 1 => {
                    // What its disk still owes the one machine must not reach the other.
                    let cuts = cluster.network.cuts.clone();
                    isolate(&mut cluster, &[twin]);
                    cluster.sleep(50 * MILLISECOND);
                    cluster.network.forget(twin);
                    cluster.network.cuts = cuts;
                    std::mem::swap(cluster.hosts.get_mut(&twin).unwrap(), &mut paused.0);
                    std::mem::swap(cluster.disks.get_mut(&twin).unwrap(), &mut paused.1);
                    if cluster.elsewhere.pop().is_none() {
                        cluster.elsewhere.push(twin);
                    }
                    cluster.on(twin, |_, _| ());
                }
                2 => {
                    let (host, machine) = (twin, cluster.machine(twin));
                    let update = Proposal::Change(Change::Update { host, machine });
                    cluster.start(rng.u32(..count), CoflowId([0; 16]), Call::Propose(update));
                }
                3 => cluster.network.cuts.clear(),
                4 => cluster.boot(rng.u32(..count)),
                _ => {
                    cluster.network.cuts.clear();
                    let side = Vec::from_iter((0..count).filter(|_| rng.u32(..3) == 0));
                    isolate(&mut cluster, &side);
                }
            }
            cluster.sleep(MILLISECOND << rng.u32(..13));
            let some = rng.choose_multiple(ids.iter().copied(), 2);
            let (at, call) = (
                rng.u32(..count),
                rng.choice([Call::Seal, Call::Cancel]).unwrap(),
            );
            ask(&mut cluster, at, &some, call);
            for (id, answer) in ids.iter().zip(ask(&mut cluster, at, &ids, Call::Status)) {
                match answer {
                    Ok(Some(verdict)) => {
                        let first = verdicts.entry(id).or_insert_with(|| verdict.clone());
                        assert_eq!(*first, verdict, "seed {seed}");
                    }
                    Ok(None) | Err(Code::Unavailable) => {}
                    Err(code) => panic!("seed {seed}: {code:?}"),
                }
            }
        }
        decided += verdicts.len() as u64;
    }
    assert!(decided > 8 * seeds, "{decided}");
}
