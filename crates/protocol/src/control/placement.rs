//! Which hosts keep a coflow, by rendezvous hashing over the host list.

use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64;

use super::register::Keepers;
use crate::{CoflowId, HostId};

/// The host list, and the one before it for as long as registers made under that may exist.
pub struct Placement {
    current: Arc<[HostId]>,
    previous: Option<Arc<[HostId]>>,
    /// Hashes of the two lists, so that hosts can compare them in a few bytes.
    digests: (u32, u32),
}

impl Placement {
    pub fn new(current: Arc<[HostId]>, previous: Option<Arc<[HostId]>>) -> Self {
        let digests = (digest(&current), previous.as_deref().map_or(0, digest));
        Self {
            current,
            previous,
            digests,
        }
    }

    pub fn current(&self) -> &Arc<[HostId]> {
        &self.current
    }

    pub fn previous(&self) -> Option<&Arc<[HostId]>> {
        self.previous.as_ref()
    }

    pub fn digests(&self) -> (u32, u32) {
        self.digests
    }

    pub fn contains(&self, host: HostId) -> bool {
        self.current.binary_search(&host).is_ok()
    }

    pub fn has_left(&self, host: HostId) -> bool {
        !self.contains(host)
            && self
                .previous
                .as_ref()
                .is_some_and(|list| list.binary_search(&host).is_ok())
    }

    pub fn keepers(&self, id: CoflowId) -> Keepers {
        self.keepers_among(&self.current, id)
    }

    /// The keepers under the previous list, if they were other hosts.
    pub fn former_keepers(&self, id: CoflowId, now: &Keepers) -> Option<Keepers> {
        let former = self.keepers_among(self.previous.as_ref()?, id);
        (former != *now).then_some(former)
    }

    /// Every set of keepers whose quorum a write needs.
    pub fn sets(&self, id: CoflowId) -> Vec<Keepers> {
        let now = self.keepers(id);
        let former = self.former_keepers(id, &now);
        [now].into_iter().chain(former).collect()
    }

    fn keepers_among(&self, list: &[HostId], id: CoflowId) -> Keepers {
        let size = Keepers::size_for(list.len());
        let mut hosts = best(list, xxh3_64(&id.0), size);
        hosts.retain(|&host| self.contains(host));
        Keepers {
            hosts,
            size: size as u8,
        }
    }
}

/// The `count` hosts that score highest for `key`, best first.
pub fn best(list: &[HostId], key: u64, count: usize) -> Vec<HostId> {
    let mut top: Vec<(u64, HostId)> = Vec::with_capacity(count + 1);
    for &host in list {
        let score = xxh3_64(&(key ^ u64::from(host)).to_le_bytes());
        if top.len() < count || top.last().is_some_and(|worst| score > worst.0) {
            top.insert(top.partition_point(|held| held.0 > score), (score, host));
            top.truncate(count);
        }
    }
    top.into_iter().map(|(_, host)| host).collect()
}

fn digest(list: &[HostId]) -> u32 {
    xxh3_64(&super::disk::encode(&list)) as u32
}
