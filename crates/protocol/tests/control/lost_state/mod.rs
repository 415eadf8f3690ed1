//! Searches every mix of intact, restored, empty and destroyed keepers, after a minority has missed the latest
//! writes. No host may deny a coflow, give another verdict or lose a saved flow, and the operator's one procedure
//! must bring the cluster back.
//!
//! The gate plays a seeded sample. `LOST_STATE=all` plays every case, and `LOST_STATE=3:17` one that has failed.

mod story;

use std::collections::BTreeMap;

use tagflow_protocol::HostId;

use self::story::{Case, Fate, Moves};

/// The mixes of nine hosts are too many, so only so many are ever played.
const MIXES_OF_NINE: usize = 150;

/// Hosts of one side are alike, so the order does not matter.
fn mixes(hosts: HostId) -> Vec<Vec<Fate>> {
    let longer = |mix: Vec<Fate>| {
        let next = Fate::ALL.into_iter().filter(|it| mix.last() <= Some(it));
        Vec::from_iter(next.map(|it| [&mix[..], &[it]].concat()))
    };
    (0..hosts).fold(vec![vec![]], |it, _| {
        it.into_iter().flat_map(longer).collect()
    })
}

/// Each leaves some disk in every group.
fn cases(size: HostId, minority: HostId) -> Vec<Case> {
    let mut rng = fastrand::Rng::with_seed(1);
    let mut all = Vec::new();
    if size > 6 {
        let mix =
            |_| Vec::from_iter((0..size).map(|_| Fate::ALL[rng.usize(..6).saturating_sub(2)]));
        all.extend((0..MIXES_OF_NINE).map(mix));
    } else {
        for few in mixes(minority) {
            let join = |most: Vec<Fate>| [&few[..], &most].concat();
            all.extend(mixes(size - minority).into_iter().map(join));
        }
    }
    all.retain(|mix| mix.iter().filter(|it| !it.has_disk()).count() < size.min(6) as usize);
    let mut cases = Vec::new();
    for fates in all {
        for moves in [Moves::None, Moves::BeforeLoss, Moves::AfterLoss] {
            cases.extend([false, true].map(|workers_restart| Case {
                fates: fates.clone(),
                minority,
                moves,
                workers_restart,
            }));
        }
    }
    cases.retain(|it| size > 1 || it.moves != Moves::BeforeLoss);
    cases
}

fn search(size: HostId, minority: HostId, sample: usize) {
    let mut cases = Vec::from_iter(cases(size, minority).into_iter().enumerate());
    match std::env::var("LOST_STATE").as_deref() {
        Ok("all") => {}
        Ok(one) => cases.retain(|it| format!("{size}:{}", it.0) == one),
        Err(_) => cases = fastrand::Rng::with_seed(1).choose_multiple(cases, sample),
    }
    let (mut breaches, mut costs) = (BTreeMap::<_, u32>::new(), BTreeMap::<_, usize>::new());
    for (number, case) in &cases {
        let ended = std::panic::catch_unwind(|| case.play());
        let ended = ended.unwrap_or_else(|_| story::Ending::panicked());
        if !ended.broken.is_empty() {
            println!("{size}:{number} {case:?}: {:?}", ended.broken);
        }
        (ended.broken.into_keys()).for_each(|it| *breaches.entry(it).or_default() += 1);
        (ended.costs.into_iter()).for_each(|(it, count)| *costs.entry(it).or_default() += count);
    }
    println!("{size} hosts, {} cases: {costs:?}", cases.len());
    assert!(breaches.is_empty(), "of {size} hosts: {breaches:?}");
}

#[test]
fn no_loss_of_a_lone_keeper_gives_a_wrong_answer() {
    search(1, 0, 8);
}

#[test]
fn no_loss_among_two_keepers_gives_a_wrong_answer() {
    search(2, 0, 16);
}

#[test]
fn no_loss_among_three_keepers_gives_a_wrong_answer() {
    search(3, 1, 60);
}

#[test]
fn no_loss_among_four_keepers_gives_a_wrong_answer() {
    search(4, 1, 40);
}

#[test]
fn no_loss_among_six_keepers_gives_a_wrong_answer() {
    search(6, 2, 40);
}

#[test]
fn no_loss_among_nine_stable_hosts_gives_a_wrong_answer() {
    search(9, 2, 20);
}

#[test]
fn a_lone_backup_from_before_a_move_brings_back_six_keepers() {
    let case = Case {
        fates: [&[Fate::Copy][..], &[Fate::Destroyed; 5]].concat(),
        minority: 2,
        moves: Moves::BeforeLoss,
        workers_restart: true,
    };
    assert_eq!(case.play().broken, BTreeMap::new());
}

/// The steward outlives the loss, and its record, by which the receiver is relieved, overtakes the restored one.
#[test]
fn a_record_that_goes_back_and_forth_deletes_no_last_copy() {
    let case = Case {
        fates: vec![Fate::Copy, Fate::Destroyed],
        minority: 0,
        moves: Moves::BeforeLoss,
        workers_restart: false,
    };
    assert_eq!(case.play().broken, BTreeMap::new());
}
