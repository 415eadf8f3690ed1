use super::*;
use crate::transport::config::Policy;
use crate::transport::paths::Paths;

const TIMEOUT: Nanos = 10 * MILLISECOND;

fn config() -> Config {
    Config::new(Policy::FifoTiers, 125_000_000, 1_472)
}

fn add(all: &mut Outstanding, now: Nanos, handle: Handle, range: Range<u64>, patience: Nanos) {
    let grant = Grant {
        sender: 0,
        receiver: handle,
        epoch: 0,
        offset: range.start,
        length: (range.end - range.start) as u32,
        turn: false,
        report: None,
    };
    let (config, sender) = (config(), handle as HostId % 2);
    let issue = Paths::new(0, &config).issue(now, 0, 0);
    all.add(&config, sender, &grant, issue, patience);
}

#[test]
fn every_granted_byte_ends_once_and_leaves_no_cost_or_timer() {
    const FLOWS: u64 = 5;
    for seed in 0..200 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let (mut all, mut now) = (Outstanding::default(), 0);
        // For each flow, which of its blocks have credit.
        let mut granted = [[false; 16]; FLOWS as usize];
        let blocks = |range: Range<u64>| range.start as usize / 2_000..range.end as usize / 2_000;
        for step in 0..300 {
            now += rng.u64(..MILLISECOND);
            let (handle, start) = (rng.u64(..FLOWS), rng.u64(..16));
            let range = start * 2_000..rng.u64(start + 1..=(start + 4).min(16)) * 2_000;
            let own = &mut granted[handle as usize][blocks(range.clone())];
            match rng.u8(..4) {
                _ if step == 299 => now += 4 * TIMEOUT,
                0 | 1 if !own.contains(&true) => {
                    own.fill(true);
                    add(&mut all, now, handle, range, rng.u64(..3 * TIMEOUT));
                }
                2 => {
                    let voided = all.void(handle, range).into_iter().flat_map(blocks);
                    assert_eq!(voided.count(), own.iter().filter(|&&has| has).count());
                    own.fill(false);
                }
                _ => {
                    let sighting = all.arrived(now, handle, range);
                    assert_eq!(sighting.is_some(), own.contains(&true));
                    own.fill(false);
                }
            }
            while let Some((credit, _)) = all.poll_overdue(now, TIMEOUT) {
                let own = &mut granted[credit.handle as usize][blocks(credit.range)];
                assert!(!own.contains(&false));
                own.fill(false);
            }
            assert!(all.deadline(TIMEOUT).is_none_or(|due| due > now));
            for sender in 0..2 {
                let flows = (u64::from(sender)..FLOWS).step_by(2);
                let sum: u64 = flows.map(|handle| all.cost_of_flow(handle)).sum();
                assert_eq!(all.cost_of_sender(sender), sum);
            }
        }
        assert!(!granted.as_flattened().contains(&true));
        assert_eq!(all.cost_of_sender(0) + all.cost_of_sender(1), 0);
        assert_eq!(all.deadline(TIMEOUT), None);
    }
}

#[test]
fn a_patient_path_lapses_later_and_holds_up_no_other() {
    let mut all = Outstanding::default();
    add(&mut all, 0, 1, 0..100, 3 * TIMEOUT);
    add(&mut all, 5, 2, 0..100, 0);
    let mut lapsed = Vec::new();
    while let Some(due) = all.deadline(TIMEOUT) {
        lapsed.extend((all.poll_overdue(due, TIMEOUT)).map(|(credit, _)| (due, credit.handle)));
    }
    assert_eq!(lapsed, [(5 + TIMEOUT, 2), (3 * TIMEOUT, 1)]);
}
