//! A host list of disk formats 1 to 3, and which of its hosts kept a coflow. An upgrade finds the
//! registers by this, so it never changes.

use std::collections::BTreeMap;

use minicbor::{Decode, Encode};
use xxhash_rust::xxh3::xxh3_64;

use crate::control::register::Keepers;
use crate::{CoflowId, HostId};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct HostList {
    /// In ascending order.
    #[n(0)]
    pub hosts: Vec<HostId>,
    /// For each host that shares a rack with a lower one, the lowest.
    #[n(1)]
    racks: BTreeMap<HostId, HostId>,
}

impl HostList {
    /// The first generation of every group of an upgraded cluster. Ballots under the lists have 0.
    pub const HEIR: u32 = 1;

    /// From each host, in ascending order, and its rack if it has one.
    pub fn new<R: Ord>(hosts: impl IntoIterator<Item = (HostId, Option<R>)>) -> Self {
        let (mut lowest, mut all, mut racks) = (BTreeMap::new(), Vec::new(), BTreeMap::new());
        for (host, rack) in hosts {
            let first = rack.map_or(host, |rack| *lowest.entry(rack).or_insert(host));
            racks.extend((first != host).then_some((host, first)));
            all.push(host);
        }
        Self { hosts: all, racks }
    }

    pub fn contains(&self, host: HostId) -> bool {
        self.hosts.binary_search(&host).is_ok()
    }

    /// How many of a coflow's keepers chose each of its values.
    pub fn quorum(&self) -> usize {
        let count = Keepers::size_for(self.hosts.len());
        Keepers::quorum_of(count).min(count)
    }

    /// Whether some coflow may have had a quorum of its keepers among these hosts.
    pub fn has_quorum_among(&self, hosts: &[HostId]) -> bool {
        let most_among = |hosts: &[HostId], share: usize| {
            let mut racks = BTreeMap::<HostId, usize>::new();
            for &host in hosts.iter().filter(|&&host| self.contains(host)) {
                *racks.entry(self.rack_of(host)).or_default() += 1;
            }
            racks.values().map(|&size| size.min(share)).sum::<usize>()
        };
        let count = Keepers::size_for(self.hosts.len());
        let mut share = (count / 3).max(1);
        while most_among(&self.hosts, share) < count {
            share += 1;
        }
        most_among(hosts, share) >= self.quorum()
    }

    fn rack_of(&self, host: HostId) -> HostId {
        self.racks.get(&host).copied().unwrap_or(host)
    }

    pub fn keepers(&self, id: CoflowId) -> Vec<HostId> {
        self.keepers_for(xxh3_64(&id.0))
    }

    /// The hosts that score highest for `key`, passing over those whose racks have their share. If
    /// there are too few racks for that, the share rises.
    fn keepers_for(&self, key: u64) -> Vec<HostId> {
        let count = Keepers::size_for(self.hosts.len());
        let mut ranked = self.hosts.clone();
        ranked.sort_by_cached_key(|&host| !xxh3_64(&(key ^ u64::from(host)).to_le_bytes()));
        let (mut chosen, mut share) = (Vec::with_capacity(count), (count / 3).max(1));
        while chosen.len() < count {
            for &host in &ranked {
                let mates = chosen
                    .iter()
                    .filter(|&&it| self.rack_of(it) == self.rack_of(host));
                if chosen.len() < count && !chosen.contains(&host) && mates.count() < share {
                    chosen.push(host);
                }
            }
            share += 1;
        }
        chosen
    }
}

#[test]
fn keepers_are_those_of_the_releases_that_had_lists() {
    let key = 0x0123_4567_89ab_cdef;
    let keepers = |rack: fn(HostId) -> Option<HostId>| {
        HostList::new((0..16).map(|host| (host, rack(host)))).keepers_for(key)
    };
    assert_eq!(keepers(|_| None), [13, 6, 0, 3, 15, 9]);
    assert_eq!(keepers(|host| Some(host.max(4) / 4)), [13, 6, 0, 15, 9, 8]);
}
