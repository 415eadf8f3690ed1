//! A host list with its racks, and which of its hosts keep a coflow, by rendezvous hashing.

use std::collections::BTreeMap;
use std::sync::Arc;

use minicbor::{Decode, Encode};
use xxhash_rust::xxh3::xxh3_64;

use super::register::Keepers;
use crate::HostId;
use crate::codec;
use crate::request::{Code, Error};

/// The rack of each host that has one, by name.
pub type Racks = Arc<BTreeMap<HostId, String>>;

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Roster {
    /// In ascending order.
    #[cbor(n(0), with = "codec::arc")]
    pub hosts: Arc<[HostId]>,
    /// For each host that shares a rack with a lower one, the lowest. So names do not matter, and a
    /// host with no rack is in one of its own.
    #[cbor(n(1), with = "codec::arc")]
    racks: Arc<BTreeMap<HostId, HostId>>,
}

impl Roster {
    pub fn new(hosts: Arc<[HostId]>, racks: &Racks) -> Self {
        let mut lowest = BTreeMap::new();
        let mate = |&host: &HostId| {
            let first = *lowest.entry(racks.get(&host)?).or_insert(host);
            (first != host).then_some((host, first))
        };
        let racks = Arc::new(hosts.iter().filter_map(mate).collect());
        Self { hosts, racks }
    }

    pub fn contains(&self, host: HostId) -> bool {
        self.hosts.binary_search(&host).is_ok()
    }

    pub fn rack_of(&self, host: HostId) -> HostId {
        self.racks.get(&host).copied().unwrap_or(host)
    }

    fn keeper_count(&self) -> usize {
        Keepers::size_for(self.hosts.len())
    }

    /// How many keepers a coflow can do without, and so the most that a rack should hold.
    fn spare_keepers(&self) -> usize {
        (self.keeper_count() / 3).max(1)
    }

    /// The hosts that score highest for `key`, passing over those whose racks have their share. If
    /// there are too few racks for that, the share rises.
    pub fn keepers(&self, key: u64) -> Vec<HostId> {
        let (count, mut share) = (self.keeper_count(), self.spare_keepers());
        let in_rack = |chosen: &[HostId], host| {
            let rack = self.rack_of(host);
            chosen.iter().filter(|&&h| self.rack_of(h) == rack).count()
        };
        let top = best(&self.hosts, key, count);
        if self.racks.is_empty() || top.iter().all(|&host| in_rack(&top, host) <= share) {
            return top;
        }
        let mut ranked = self.hosts.to_vec();
        ranked.sort_by_cached_key(|&host| !score(key, host));
        let mut chosen = Vec::with_capacity(count);
        while chosen.len() < count {
            ranked.retain(|&host| {
                let taken = chosen.len() < count && in_rack(&chosen, host) < share;
                chosen.extend(taken.then_some(host));
                !taken
            });
            share += 1;
        }
        chosen
    }

    pub fn is_keeper(&self, key: u64, host: HostId) -> bool {
        let (own, mut racks) = (score(key, host), Vec::new());
        for &other in self.hosts.iter().filter(|&&other| score(key, other) > own) {
            let rack = self.rack_of(other);
            if racks.iter().filter(|&&taken| taken == rack).count() < self.spare_keepers() {
                racks.push(rack);
            }
            if racks.len() == self.keeper_count() {
                return false;
            }
        }
        self.keepers(key).contains(&host)
    }

    /// The most keepers of one coflow that can be among these hosts, if no rack has over its share.
    fn keepers_in(&self, hosts: impl Iterator<Item = HostId>) -> usize {
        let mut racks = BTreeMap::<HostId, usize>::new();
        hosts.for_each(|host| *racks.entry(self.rack_of(host)).or_default() += 1);
        racks.values().map(|&n| n.min(self.spare_keepers())).sum()
    }

    /// Whether every coflow keeps its quorum when any one rack is lost.
    pub fn survives_a_rack(&self) -> bool {
        self.hosts.len() >= 3 && self.keepers_in(self.hosts.iter().copied()) >= self.keeper_count()
    }

    /// Whether a quorum under this list outlasts every outage that `next` is promised to.
    pub fn bears_as_much_as(&self, next: &Self) -> bool {
        let all = |is: &dyn Fn(HostId) -> bool| self.hosts.iter().copied().all(is);
        let same_racks = || all(&|host| self.rack_of(host) == next.rack_of(host));
        self.keeper_count() >= next.keeper_count()
            && all(&|host| next.contains(host))
            && (!next.survives_a_rack() || (self.survives_a_rack() && same_racks()))
    }

    /// At most this share of all IDs have `host` as a keeper, and too few others that are not `down`.
    pub fn share_that_needs(&self, host: HostId, down: &[HostId]) -> f64 {
        let spare = self.spare_keepers();
        let ratio = |a: usize, b: usize, i: usize| a.saturating_sub(i) as f64 / (b - i) as f64;
        let ways = |hosts: usize| (0..spare).map(|i| ratio(hosts, spare, i)).product::<f64>();
        // No ID has more than its share of keepers in one rack.
        let is_mate =
            |&&it: &&HostId| self.survives_a_rack() && self.rack_of(it) == self.rack_of(host);
        let choices = ways(down.len()) - ways(down.iter().filter(is_mate).count());
        let (keepers, hosts) = (self.keeper_count(), self.hosts.len().max(spare + 1));
        let chances = (0..=spare).map(|i| ratio(keepers, hosts, i));
        (choices * chances.product::<f64>()).min(1.0)
    }

    /// Refuses a new list that could leave a coflow too few keepers to remember its verdict.
    pub fn check_change(&self, new: &[HostId]) -> Result<(), Error> {
        let gone = |host: &HostId| new.binary_search(host).is_err();
        let removed = self.hosts.iter().copied().filter(gone);
        let (count, most) = (removed.clone().count(), self.spare_keepers());
        if count <= most || (self.survives_a_rack() && self.keepers_in(removed) <= most) {
            return Ok(());
        }
        let message = format!(
            "the new host list removes {count} hosts; remove at most {most} at a time, or hosts of \
             one rack if the present list names at least three racks"
        );
        Err(Error::new(Code::Conflict, message))
    }
}

/// Whether the hosts that are `among` some part of this list could be a quorum of a coflow's keepers.
pub fn could_be_quorum(
    hosts: Arc<[HostId]>,
    racks: &Racks,
    among: impl Fn(&HostId) -> bool,
) -> bool {
    let list = Roster::new(hosts, racks);
    let part = list.hosts.iter().copied().filter(among);
    let most = match list.survives_a_rack() {
        true => list.keepers_in(part),
        false => part.count(),
    };
    most >= Keepers::quorum_of(list.keeper_count())
}

fn score(key: u64, host: HostId) -> u64 {
    xxh3_64(&(key ^ u64::from(host)).to_le_bytes())
}

/// The `count` hosts that score highest for `key`, best first.
pub fn best(list: &[HostId], key: u64, count: usize) -> Vec<HostId> {
    let mut top: Vec<(u64, HostId)> = Vec::with_capacity(count + 1);
    for &host in list {
        let score = score(key, host);
        if top.len() < count || top.last().is_some_and(|worst| score > worst.0) {
            top.insert(top.partition_point(|held| held.0 > score), (score, host));
            top.truncate(count);
        }
    }
    top.into_iter().map(|(_, host)| host).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn roster(sizes: &[u16]) -> Roster {
        let names = (0..).zip(sizes).flat_map(|(rack, &size): (u16, _)| {
            std::iter::repeat_n(format!("r{rack}"), size.into())
        });
        let racks: Racks = Arc::new((0..).zip(names).collect());
        Roster::new(racks.keys().copied().collect(), &racks)
    }

    #[test]
    fn no_rack_holds_a_third_keeper_if_the_others_have_room() {
        for (sizes, most) in [
            (&[2, 2, 2][..], 2),
            (&[40, 40, 40], 2),
            (&[90, 4, 1, 1], 2),
            (&[2, 1, 1, 1], 1),
            (&[10, 10], 3),
            (&[10, 1, 1], 4),
        ] {
            let roster = roster(sizes);
            assert_eq!(roster.survives_a_rack(), most <= 2);
            for key in 0..500 {
                let mut racks = roster.keepers(key << 16);
                assert_eq!(racks.len(), roster.keeper_count());
                let agrees = |&h: &HostId| roster.is_keeper(key << 16, h) == racks.contains(&h);
                assert!(roster.hosts.iter().all(agrees));
                racks.iter_mut().for_each(|h| *h = roster.rack_of(*h));
                racks.sort_unstable();
                assert!(racks.chunk_by(|a, b| a == b).all(|rack| rack.len() <= most));
            }
        }
    }

    #[test]
    fn a_host_is_needed_only_beside_as_many_dead_ones_as_a_coflow_can_do_without() {
        let share = |sizes: &[u16], down: &[HostId]| roster(sizes).share_that_needs(0, down);
        for (hosts, spare) in [(1, 0), (2, 0), (3, 0), (5, 0), (6, 1), (8, 1)] {
            assert_eq!(share(&vec![1; hosts], &[1][..spare]), 0.0);
            assert!(hosts == 1 || share(&vec![1; hosts], &[1, 2][..=spare]) > 0.3);
        }
        assert_eq!(share(&[4, 4, 4], &[1, 2, 3]), 0.0);
        assert!(share(&[4, 4, 4], &[4, 5]) > 0.05);
        assert!(share(&[40; 100], &[50, 100, 150]) < 1e-8);
        assert!(share(&[3, 3, 3], &[1, 2, 5]) > 0.1);
        assert!(share(&[40; 100], &Vec::from_iter((1..40).chain([50, 100, 150]))) < 1e-6);
    }

    /// Registers on disk are found by this.
    #[test]
    fn keepers_never_move() {
        let key = 0x0123_4567_89ab_cdef;
        assert_eq!(roster(&[1; 16]).keepers(key), [13, 6, 0, 3, 15, 9]);
        assert_eq!(roster(&[8, 4, 4]).keepers(key), [13, 6, 0, 15, 9, 8]);
    }

    #[test]
    fn one_rack_may_be_removed_if_the_list_survives_it() {
        let without = |sizes: &[u16], gone: std::ops::Range<HostId>| {
            let roster = roster(sizes);
            let left = roster.hosts.iter().copied().filter(|h| !gone.contains(h));
            roster.check_change(&Vec::from_iter(left)).is_ok()
        };
        assert!(without(&[40, 40, 40], 40..80) && without(&[40, 40, 40], 39..41));
        assert!(!without(&[40, 40, 40], 39..80) && !without(&[40, 40], 0..3));
        assert!(without(&[1; 6], 0..2) && !without(&[1; 5], 0..2) && !without(&[1; 99], 0..3));
    }
}
