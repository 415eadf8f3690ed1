use std::collections::BTreeMap;

use super::*;
use crate::codec;

fn with_token(racks: &[u32]) -> Chain {
    let mut chain = found(racks);
    decide(&mut chain, Change::AddToken(TOKEN)).unwrap();
    chain
}

fn join(chain: &mut Chain, serial: u32) -> HostId {
    let seen = chain.epoch();
    decide_as_of(chain, &admit(serial, false), seen).unwrap();
    let key = Machine::imagined(serial, None).key;
    chain.holder_of(key).unwrap().0
}

#[test]
fn a_token_admits_only_whom_it_says_and_only_while_it_lasts() {
    type Edit = fn(&mut Token);
    let cases: [(Edit, _, _); 6] = [
        (|it| it.expires_ms = Some(1_001), true, ""),
        (|it| it.expires_ms = Some(1_000), false, "has expired"),
        (|it| it.revoked = true, false, "has been revoked"),
        (|it| it.admits_voters = false, false, ""),
        (|it| it.admits_voters = false, true, "only transient"),
        (|it| it.id = 8, false, "has no token 00000007"),
    ];
    for (edit, stable, refusal) in cases {
        let (mut chain, mut token) = (found(&[1]), TOKEN);
        edit(&mut token);
        decide(&mut chain, Change::AddToken(token)).unwrap();
        let outcome = decide_as_of(&mut chain, &admit(9, stable), 2);
        assert_eq!(outcome.is_ok(), refusal.is_empty(), "{outcome:?}");
        assert!(outcome.err().unwrap_or_default().contains(refusal));
    }
}

#[test]
fn a_key_has_one_number_and_none_once_it_has_left() {
    let mut chain = with_token(&[1]);
    assert_eq!([9, 9, 10].map(|serial| join(&mut chain, serial)), [1, 1, 2]);
    decide(&mut chain, Change::Leave(1)).unwrap();
    let (seen, machine) = (chain.epoch(), Machine::imagined(9, None));
    assert!(decide_as_of(&mut chain, &admit(9, false), seen).is_err());
    for host in [1, 2] {
        let machine = machine.clone();
        assert!(decide(&mut chain, Change::Update { host, machine }).is_err());
    }
    let (machine, stable) = (Machine::imagined(11, None), true);
    assert!(
        decide(
            &mut chain,
            Change::Join {
                host: 1,
                machine,
                stable
            }
        )
        .is_err()
    );
    assert_eq!(join(&mut chain, 11), 3);
}

#[test]
fn a_late_proposal_undoes_nothing() {
    let mut chain = with_token(&[1; 3]);
    let update = |serial| {
        let address = Machine::imagined(serial, None).address;
        let machine = Machine {
            address,
            ..Machine::imagined(1, None)
        };
        Change::Update { host: 1, machine }
    };
    for (first, second) in [(Change::Evict(1), update(1)), (update(50), update(51))] {
        let seen = chain.epoch();
        assert_eq!(decide(&mut chain, first.clone()), Ok(true));
        let late = Proposal::Change(first);
        assert_eq!(decide_as_of(&mut chain, &late, seen), Ok(false));
        assert_eq!(decide(&mut chain, second), Ok(true));
        assert!(decide_as_of(&mut chain, &late, seen).is_err());
    }
}

#[test]
fn the_last_stable_host_stays_and_no_quorum_is_destroyed() {
    let mut chain = found(&[1; 6]);
    let outcomes = [1, 2, 3, 4].map(|host| decide(&mut chain, Change::Destroyed(host)).is_ok());
    assert_eq!(outcomes, [true, true, true, false]);
    decide(&mut chain, Change::Leave(4)).unwrap();
    decide(&mut chain, Change::Evict(5)).unwrap();
    let (host, stable) = (0, false);
    assert!(decide(&mut chain, Change::Leave(0)).is_err());
    assert!(decide(&mut chain, Change::SetStable { host, stable }).is_err());
}

#[test]
fn a_host_that_has_left_is_heard_until_no_group_names_it() {
    let mut chain = found(&[1; 7]);
    decide(&mut chain, Change::Leave(6)).unwrap();
    assert!(!chain.is_member(6));
    for group in Vec::from_iter(chain.groups_of(6)) {
        assert!(chain.is_peer(6));
        record_move(&mut chain, group);
    }
    assert!(!chain.is_peer(6));
}

/// It takes 70,000 joins, so the entries are made without being judged.
#[test]
fn no_number_is_given_twice_and_the_chain_stays_small() {
    let mut chain = with_token(&[1; 2]);
    // Host 1 leaves and still votes, and host 2 is only evicted.
    decide(&mut chain, Change::Leave(1)).unwrap();
    let evicted = join(&mut chain, 2);
    decide(&mut chain, Change::Evict(evicted)).unwrap();
    for serial in 3..70_000 {
        let (host, machine) = (
            chain.free_number().unwrap(),
            Machine::imagined(serial, None),
        );
        let stable = false;
        let changes = vec![
            Change::Join {
                host,
                machine,
                stable,
            },
            Change::Leave(host),
        ];
        let (parent, id) = (chain.tip(), 0);
        chain.apply(&Entry {
            parent,
            id,
            changes,
        });
        assert_eq!(host, serial);
    }
    let mut chain = Chain::from(chain.snapshot());
    chain.check().unwrap();
    assert!(chain.is_member(evicted) && chain.seats().count() < 20_000);
    assert_eq!(join(&mut chain, 70_000), 70_000);
    assert!(chain.seat(5).is_none() && chain.has_used(5));
    let again = Change::Join {
        host: 5,
        machine: Machine::imagined(80_000, None),
        stable: false,
    };
    assert!(decide(&mut chain, again).is_err());
    let voters = Voters {
        inherits: false,
        addresses: 0,
        generation: 1,
        epoch: chain.epoch(),
        hosts: vec![0, 5],
    };
    let group = GroupId(0);
    assert!(decide(&mut chain, Change::Moved { group, voters }).is_err());
}

#[test]
fn whatever_is_proposed_and_however_late_every_epoch_is_sound() {
    for seed in 0..20 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut chain = with_token(&[rng.u32(1..4), rng.u32(1..4), 1]);
        let (mut made, mut gone) = (Vec::<(Proposal, Epoch)>::new(), BTreeMap::new());
        let mut earlier = Vec::new();
        for _ in 0..150 {
            let (host, machine) = (rng.u32(..16), Machine::imagined(rng.u32(..24), None));
            let (stable, group) = (rng.bool(), GroupId(rng.u16(..3)));
            let voters = Voters {
                inherits: false,
                addresses: 0,
                generation: rng.u32(..8),
                epoch: chain.epoch(),
                hosts: chain.wanted(group),
            };
            let proposals = [
                Change::Join {
                    host,
                    machine: machine.clone(),
                    stable,
                },
                Change::Update { host, machine },
                Change::SetStable { host, stable },
                Change::SetRetiring {
                    host,
                    retiring: stable,
                },
                Change::Evict(host),
                Change::Leave(host),
                Change::Destroyed(host),
                Change::Moved { group, voters },
            ];
            let proposals = proposals.map(Proposal::Change).into_iter();
            let proposals = Vec::from_iter(proposals.chain([admit(rng.u32(..24), stable)]));
            made.push((rng.choice(proposals).unwrap(), chain.epoch()));
            let (proposal, seen) = made[made.len().saturating_sub(rng.usize(1..4))].clone();
            let before = chain.voters(group).unwrap().generation;
            earlier.push(chain.clone());
            let _ = decide_as_of(&mut chain, &proposal, seen);
            for then in [
                &earlier[0],
                &earlier[earlier.len() / 2],
                &earlier[earlier.len() - 1],
            ] {
                assert!(chain.extends(then), "seed {seed}: {proposal:?}");
            }
            // A longer branch that lacks the change.
            let mut other = earlier[earlier.len() - 1].clone();
            let has_changed = other.epoch() < chain.epoch();
            (0..2).for_each(|id| other.begin(id));
            assert_eq!(
                other.extends(&chain),
                !has_changed,
                "seed {seed}: {proposal:?}"
            );
            assert_eq!(chain.check(), Ok(()), "seed {seed}: {proposal:?}");
            for voters in chain.groups().all().filter_map(|it| chain.voters(it)) {
                let destroyed = voters.hosts.iter().filter(|&&it| chain.is_destroyed(it));
                assert!(destroyed.count() < voters.keepers().quorum());
            }
            assert!(chain.voters(group).unwrap().generation >= before);
            let left = chain.seats().filter(|(_, seat)| seat.has_left());
            gone.extend(left.map(|(host, seat)| (host, seat.machine.key)));
            assert!(gone.iter().all(|(&host, &key)| {
                !chain.is_member(host) && chain.holder_of(key).unwrap().0 == host
            }));
        }
        let snapshot: Snapshot = codec::decode(&codec::encode(&chain.snapshot())).unwrap();
        assert_eq!(Chain::from(snapshot), chain);
    }
}
