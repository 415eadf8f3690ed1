use std::collections::BTreeSet;

use super::*;

fn wanted(chain: &Chain) -> Vec<BTreeSet<HostId>> {
    let set = |group| BTreeSet::from_iter(chain.wanted(group));
    chain.groups().all().map(set).collect()
}

#[test]
fn no_rack_holds_a_third_voter_if_the_others_have_room() {
    for (racks, most) in [
        (&[2, 2, 2][..], 2),
        (&[40, 40, 40], 2),
        (&[90, 4, 1, 1], 2),
        (&[2, 1, 1, 1], 1),
        (&[10, 10], 3),
        (&[10, 1, 1], 4),
    ] {
        let chain = found(racks);
        chain.check().unwrap();
        let mates = |voters: &BTreeSet<_>, a| {
            let mates = voters.iter().filter(|&&b| chain.share_a_rack(a, b));
            mates.count()
        };
        let fullest = |voters: BTreeSet<_>| voters.iter().map(|&a| mates(&voters, a)).max();
        assert_eq!(
            wanted(&chain).into_iter().flat_map(fullest).max(),
            Some(most)
        );
    }
}

#[test]
fn a_change_of_one_host_moves_its_own_share_and_one_voter_of_each() {
    let mut chain = found(&[20; 10]);
    decide(&mut chain, Change::AddToken(TOKEN)).unwrap();
    let fair = 6 * 1_025 / 200;
    for (proposal, least) in [
        (admit(900, false), None),
        (admit(901, true), Some(fair / 2)),
        (Proposal::Change(Change::Evict(3)), Some(fair / 2)),
        (Proposal::Change(Change::Leave(150)), Some(fair / 2)),
        (Proposal::Change(Change::Leave(200)), None),
    ] {
        let (before, seen) = (wanted(&chain), chain.epoch());
        decide_as_of(&mut chain, &proposal, seen).unwrap();
        let after = wanted(&chain);
        let new = Vec::from_iter(
            after
                .iter()
                .zip(&before)
                .map(|(a, b)| a.difference(b).count()),
        );
        let moved = new.iter().sum::<usize>();
        assert!(new.iter().all(|&count| count <= 1));
        assert!(
            least.map_or(0..=0, |it| it..=2 * fair).contains(&moved),
            "{proposal:?}: {moved}"
        );
    }
}

#[test]
fn only_an_operator_makes_a_group_smaller() {
    let mut chain = found(&[1; 6]);
    decide(&mut chain, Change::AddToken(TOKEN)).unwrap();
    let everywhere = |chain: &Chain| BTreeSet::from_iter(wanted(chain));
    for host in 1..6 {
        decide(&mut chain, Change::Evict(host)).unwrap();
        assert_eq!(everywhere(&chain), [BTreeSet::from_iter(0..6)].into());
    }
    let seen = chain.epoch();
    decide_as_of(&mut chain, &admit(900, true), seen).unwrap();
    assert!(
        wanted(&chain)
            .iter()
            .all(|it| it.len() == 6 && it.contains(&6))
    );
    for (host, size) in [(1, 6), (2, 4), (3, 4), (4, 3), (5, 2), (6, 1)] {
        decide(&mut chain, Change::Leave(host)).unwrap();
        assert!(
            wanted(&chain)
                .iter()
                .all(|it| it.len() == size && !it.contains(&host))
        );
    }
}

#[test]
fn a_small_group_does_not_grow_onto_a_host_that_was_replaced() {
    let mut chain = found(&[1; 3]);
    decide(&mut chain, Change::AddToken(TOKEN)).unwrap();
    decide(&mut chain, Change::Evict(1)).unwrap();
    let seen = chain.epoch();
    decide_as_of(&mut chain, &admit(900, true), seen).unwrap();
    assert!(wanted(&chain).iter().all(|it| *it == [0, 2, 3].into()));
}

/// Hosts that found a cluster at different times must agree on these.
#[test]
fn first_voters_never_change() {
    let chain = found(&[8, 4, 4]);
    let voters = |group| chain.voters(group).unwrap().hosts.clone();
    assert_eq!(
        (voters(GroupId(5)), voters(GroupId::ROOT), chain.cluster()),
        (
            vec![1, 7, 10, 14, 13, 11],
            vec![3, 11, 8, 12, 15, 5],
            12731934128939714241
        )
    );
}
