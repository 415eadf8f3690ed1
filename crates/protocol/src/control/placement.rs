//! Which hosts keep a coflow, while the host list may be changing.

use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64;

use super::register::Keepers;
use super::roster::Roster;
use crate::{CoflowId, HostId};

/// The host list, and the one before it for as long as registers made under that may exist.
pub struct Placement {
    current: Roster,
    previous: Option<Roster>,
    /// Hashes of the two lists, so that hosts can compare them in a few bytes.
    digests: (u32, u32),
}

impl Placement {
    pub fn new(current: Roster, previous: Option<Roster>) -> Self {
        let digests = (digest(&current), previous.as_ref().map_or(0, digest));
        Self {
            current,
            previous,
            digests,
        }
    }

    pub fn current(&self) -> &Arc<[HostId]> {
        &self.current.hosts
    }

    pub fn roster(&self) -> &Roster {
        &self.current
    }

    pub fn previous(&self) -> Option<&Roster> {
        self.previous.as_ref()
    }

    pub fn digests(&self) -> (u32, u32) {
        self.digests
    }

    pub fn contains(&self, host: HostId) -> bool {
        self.current.contains(host)
    }

    pub fn has_left(&self, host: HostId) -> bool {
        !self.contains(host)
            && self
                .previous
                .as_ref()
                .is_some_and(|list| list.contains(host))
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

    fn keepers_among(&self, list: &Roster, id: CoflowId) -> Keepers {
        let mut hosts = list.keepers(xxh3_64(&id.0));
        let size = hosts.len() as u8;
        hosts.retain(|&host| self.contains(host));
        Keepers { hosts, size }
    }
}

fn digest(list: &Roster) -> u32 {
    xxh3_64(&super::disk::encode(list)) as u32
}
