use super::network::{EVICT_AFTER, Network};
use super::*;
use crate::manifest::{Batch, Group, Receiver, Sender, Source};
use crate::request::{Call, Code, Response};
use crate::{MILLISECOND, SECOND};

fn one_flow(host: HostId) -> Batch {
    let (path, index, bytes) = ("data".into(), "index".into(), Some(1));
    let (source, late) = (Source::Partitioned { path, index }, false);
    let senders = [Sender {
        host,
        source,
        late,
        bytes,
    }]
    .into();
    let receivers = [Receiver { host, bytes }].into();
    Batch {
        groups: vec![Group { senders, receivers }],
    }
}

fn root(network: &Network, host: HostId) -> Vec<HostId> {
    let voters = network.chain(host).voters(GroupId::ROOT);
    voters.unwrap().hosts.clone()
}

#[test]
fn a_host_that_joins_gets_the_chain_and_every_host_hears_of_it() {
    for founders in [1, 2, 3, 4, 9] {
        let mut network = Network::new(0, founders);
        let joined = [100, 101].map(|serial| network.join(founders - 1, serial));
        network.run(SECOND);
        assert_eq!(joined, [founders, founders + 1]);
        assert!(network.is_level() && joined.iter().all(|&it| network.plane(it).is_confirmed()));
    }
}

#[test]
fn an_empty_disk_founds_nothing_and_trusts_no_chain_until_the_root_confirms_it() {
    let mut network = Network::unstarted(0, 3);
    (0..3).for_each(|host| network.start(host));
    network.run(60 * SECOND);
    assert!((0..3).all(|host| network.chain(host).epoch() == 0));

    let mut network = Network::new(0, 3);
    let (peer, wiped) = (network.join(0, 100), network.join(0, 101));
    network.run(SECOND);
    (0..3).for_each(|host| network.crash(host));
    network.nodes.get_mut(&wiped).unwrap().disk.clear();
    network.start(wiped);
    network.with(wiped, |plane, now| plane.add_contacts(now, &[peer]));
    for _ in 0..2 {
        network.run(10 * SECOND);
        assert!(network.is_level() && !network.plane(wiped).is_confirmed());
        network.start(wiped);
    }
    (0..3).for_each(|host| network.start(host));
    network.run(10 * SECOND);
    network.start(wiped);
    assert!(network.plane(wiped).is_confirmed());
}

#[test]
fn a_change_waits_for_a_quorum_of_the_root_and_says_for_whom() {
    let mut network = Network::new(0, 9);
    let voters = root(&network, 0);
    let other = (0..9).find(|host| !voters.contains(host)).unwrap();
    voters[..2].iter().for_each(|&host| network.crash(host));
    network.join(other, 100);
    network.crash(voters[2]);
    let refusal = network.propose(other, admit(101, false)).unwrap_err();
    assert_eq!(refusal.code, Code::Unavailable);
    let is_named = |host: &HostId| refusal.message.contains(&format!("host {host}"));
    let named = Vec::from_iter(voters.iter().copied().filter(is_named));
    assert_eq!(named, voters[..3], "{}", refusal.message);
}

#[test]
fn voters_of_the_root_restart_in_turn_beside_a_dead_one() {
    let mut network = Network::new(0, 6);
    network.crash(5);
    for host in 0..5 {
        network.start(host);
        network.run(2 * SECOND);
    }
    network.join(0, 100);
}

#[test]
fn a_silent_host_is_evicted_and_returns_with_its_number() {
    let mut network = Network::new(0, 3);
    let hosts = [100, 101, 102].map(|serial| network.join(0, serial));
    network.run(SECOND);
    network.crash(hosts[0]);
    network.cut_off.insert(hosts[1]);
    network.run(EVICT_AFTER * 9 / 10);
    assert_eq!(network.chain(0).active().len(), 6);
    network.run(EVICT_AFTER / 2);
    assert_eq!(network.chain(0).active(), [0, 1, 2, hosts[2]]);
    // The host that was cut off has found all of its neighbours silent.
    let before = network.chain(0).epoch();
    network.cut_off.clear();
    network.start(hosts[0]);
    network.run(10 * SECOND);
    assert_eq!(network.chain(0).active().len(), 6);
    assert!(network.is_level() && network.chain(0).epoch() <= before + 2);
}

#[test]
fn the_later_of_two_machines_with_one_key_takes_the_seat() {
    let mut network = Network::new(0, 3);
    let host = network.join(0, 100);
    let old = Machine::imagined(100, None);
    network.with(host, |plane, now| plane.describe(now, old.clone()));
    network.run(SECOND);
    let address = Machine::imagined(200, None).address;
    let machine = Machine {
        address,
        ..old.clone()
    };
    network.change(0, Change::Update { host, machine }).unwrap();
    network.run(SECOND);
    assert_eq!(network.plane(host).displaced_by(), Some(address));

    network.start(host);
    network.with(host, |plane, now| plane.describe(now, old.clone()));
    network.run(2 * SECOND);
    assert_eq!(network.chain(1).seat(host).unwrap().machine, old);
    assert_eq!(network.plane(host).displaced_by(), None);
}

#[test]
fn a_host_that_has_missed_thousands_of_changes_takes_a_snapshot_and_keeps_it() {
    let mut network = Network::new(0, 3);
    let host = network.join(0, 100);
    network.run(SECOND);
    network.crash(host);
    for round in 1..=5 {
        (0..1_000).for_each(|at| _ = network.ask(0, admit(1_000 * round + at, false)));
        network.run(2 * SECOND);
    }
    network.start(host);
    network.run(2 * SECOND);
    assert!(network.is_level() && network.chain(host).seats().count() == 5_004);
    for host in [0, host] {
        let before = network.chain(host).clone();
        network.start(host);
        assert_eq!(*network.chain(host), before);
    }
}

#[test]
fn an_epoch_reaches_hundreds_of_hosts_at_once_beside_dead_ones_and_costs_each_little() {
    let mut network = Network::new(0, 3);
    let asked = Vec::from_iter((100..500).map(|serial| network.ask(0, admit(serial, false))));
    network.run(SECOND);
    assert!(
        asked
            .into_iter()
            .all(|id| network.answer(id).unwrap().is_ok())
    );
    (3..403)
        .filter(|host| host % 20 != 0)
        .for_each(|host| network.start(host));
    network.run(2 * SECOND);
    let before = network.datagrams;
    network.change(7, Change::Leave(9)).unwrap();
    network.run(100 * MILLISECOND);
    assert!(network.is_level());
    assert!(
        network.datagrams - before < 20 * 400,
        "{}",
        network.datagrams - before
    );
}

#[test]
fn a_coflow_reaches_a_host_that_has_lost_its_disk() {
    let mut network = Network::new(0, 1);
    let host = network.join(0, 101);
    network.crash(host);
    let submit = Call::Submit {
        whole: Some(one_flow(host)),
        estimate: None,
        lease_ms: None,
    };
    network.call(0, submit);
    network.run(3 * SECOND);
    network.nodes.get_mut(&host).unwrap().disk.clear();
    network.start(host);
    network.run(5 * SECOND);
    let joined = network.plane(host).stats().coflows_joined;
    let status = network.call(0, Call::Status);
    network.run(SECOND);
    let Response::Status(status) = &network.answers[&status] else {
        panic!("{:?}", network.answers);
    };
    assert_eq!((joined, status.verdict.clone()), (1, None));
}

/// The network itself checks that no two hosts ever have different entries for one epoch.
#[test]
fn there_is_one_chain_and_it_has_every_granted_change_whatever_fails() {
    for seed in 0..24 {
        let founders = [3, 4, 6][seed as usize % 3];
        let mut network = Network::new(seed, founders);
        // Any voter may crash, and this one may also go back to an old disk or an empty one.
        let (forgetful, mut backup) = (network.rng.u32(..founders), Default::default());
        network.loss = 0.05;
        let mut asked = Vec::new();
        for serial in 100..200 {
            let host = network.rng.u32(..founders);
            asked.push((serial, network.ask(host, admit(serial, false))));
            let pause = network.rng.u64(..20 * MILLISECOND) << network.rng.u32(..8);
            network.run(pause);
            let host = network.rng.u32(..founders);
            match network.rng.u8(..12) {
                0 => network.crash(host),
                1..4 => network.start(host),
                4 => network.cut_off = (0..founders).filter(|_| network.rng.bool()).collect(),
                5 | 6 => network.cut_off.clear(),
                7 => backup = network.nodes[&forgetful].disk.clone(),
                8 => {
                    network.nodes.get_mut(&forgetful).unwrap().disk = backup.clone();
                    network.start(forgetful);
                }
                _ => {}
            }
        }
        network.cut_off.clear();
        (0..founders).for_each(|host| network.start(host));
        network.run(10 * SECOND);
        let chain = network.propose(0, Proposal::Confirm).unwrap();
        asked.retain(|(_, id)| network.answer(*id).is_some_and(|it| it.is_ok()));
        assert!(!asked.is_empty(), "seed {seed}");
        for (serial, _) in asked {
            let key = Machine::imagined(serial, None).key;
            assert!(chain.holder_of(key).is_some(), "seed {seed} lost {serial}");
        }
    }
}

#[test]
#[ignore = "takes minutes, and several GB"]
fn ten_thousand_hosts_follow_joins_and_leaves_beside_dead_ones() {
    let mut network = Network::unstarted(0, 200);
    network.evict_after = 300 * SECOND;
    // The root must have chosen the chain. Voters that find a later epoch on empty disks wait for an operator.
    (0..200).for_each(|host| network.start_from(host, Some(network.first.clone())));
    network.change(0, Change::AddToken(TOKEN)).unwrap();
    (200..10_000).for_each(|serial| _ = network.ask(0, admit(serial, false)));
    network.run(10 * SECOND);
    let chain = network.propose(0, Proposal::Confirm).unwrap();
    assert_eq!(chain.active().len(), 10_000);
    (0..200).for_each(|host| network.crash(host));
    let warm = network.datagrams;
    for host in 0..10_000 {
        network.start_from(host, Some(chain.clone()));
    }
    network.run(10 * SECOND);
    assert!((0..10_000).all(|host| network.plane(host).is_confirmed()));
    println!("cold start: {} datagrams", network.datagrams - warm);
    (7..10_000).step_by(50).for_each(|host| network.crash(host));

    let (began, before, mut longest) = (network.now, network.datagrams, 0);
    let mut waiting = Vec::new();
    for turn in 0..1_200 {
        if turn % 6 == 0 && turn < 600 {
            let (serial, leaving) = (20_000 + turn, 1_000 + turn);
            waiting.push((
                network.now,
                serial,
                network.ask(turn % 7, admit(serial, false)),
            ));
            network.ask(0, Proposal::Change(Change::Leave(leaving)));
            network.crash(leaving);
        }
        network.run(100 * MILLISECOND);
        waiting.retain(|&(asked, serial, call)| {
            let key = Machine::imagined(serial, None).key;
            let Some((host, _)) = network.chain(0).holder_of(key) else {
                return true;
            };
            if network.answer(call).is_some() {
                network.start(host);
            }
            longest = longest.max(network.now - asked);
            !network.live().contains(&host) || !network.plane(host).is_confirmed()
        });
        if turn >= 600 && waiting.is_empty() {
            break;
        }
    }
    network.run(2 * SECOND);
    let rate = (network.datagrams - before) * SECOND / (network.now - began) / 10_000;
    println!(
        "longest join: {} ms; {rate} datagrams a second from each host",
        longest / MILLISECOND
    );
    assert!(waiting.is_empty() && longest < 10 * SECOND && network.is_level());

    let calls = Vec::from_iter((30_000..31_000).map(|serial| network.ask(1, admit(serial, false))));
    network.run(3 * SECOND);
    assert!(
        calls
            .into_iter()
            .all(|call| network.answer(call).unwrap().is_ok())
    );
    assert!(network.is_level());
}
