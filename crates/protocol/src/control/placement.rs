//! Which hosts keep a coflow, while the host list may be changing.

use std::sync::Arc;

use minicbor::{Decode, Encode};
use xxhash_rust::xxh3::xxh3_64;

use super::register::Keepers;
use super::roster::Roster;
use crate::request::{Code, Error};
use crate::{CoflowId, HostId};

/// The host list, and the one before it for as long as registers made under that may exist.
#[derive(Clone, Encode, Decode)]
pub struct Lists {
    #[n(0)]
    pub current: Roster,
    #[n(1)]
    pub previous: Option<Roster>,
}

impl Lists {
    /// Refuses a change that would overwrite a previous list under which registers may still be kept.
    pub fn check_one_change_at_a_time(&self, next: &Roster) -> Result<(), Error> {
        if self.previous.is_none() || self.current == *next {
            return Ok(());
        }
        let message = "the last change of the host list is not over, so another could lose a verdict; \
                       run with the list that this host had for limits.retention_ms after that change, \
                       and start or replace dead hosts";
        Err(Error::new(Code::Conflict, message))
    }
}

/// Hashes of the two lists, so that hosts can compare them in a few bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Digests {
    #[n(0)]
    pub current: u32,
    /// Zero if there is none.
    #[n(1)]
    pub previous: u32,
}

pub struct Placement {
    lists: Lists,
    digests: Digests,
}

impl Placement {
    pub fn new(current: Roster, previous: Option<Roster>) -> Self {
        let digests = Digests {
            current: digest(&current),
            previous: previous.as_ref().map_or(0, digest),
        };
        Self {
            lists: Lists { current, previous },
            digests,
        }
    }

    pub fn lists(&self) -> &Lists {
        &self.lists
    }

    pub fn current(&self) -> &Arc<[HostId]> {
        &self.lists.current.hosts
    }

    pub fn roster(&self) -> &Roster {
        &self.lists.current
    }

    pub fn previous(&self) -> Option<&Roster> {
        self.lists.previous.as_ref()
    }

    pub fn digests(&self) -> Digests {
        self.digests
    }

    pub fn contains(&self, host: HostId) -> bool {
        self.lists.current.contains(host)
    }

    pub fn has_left(&self, host: HostId) -> bool {
        !self.contains(host)
            && self
                .lists
                .previous
                .as_ref()
                .is_some_and(|list| list.contains(host))
    }

    pub fn keepers(&self, id: CoflowId) -> Keepers {
        self.keepers_among(&self.lists.current, id)
    }

    /// The keepers under the previous list, if they were other hosts.
    pub fn former_keepers(&self, id: CoflowId, now: &Keepers) -> Option<Keepers> {
        let former = self.keepers_among(self.lists.previous.as_ref()?, id);
        (former != *now).then_some(former)
    }

    /// Every set of keepers whose quorum a write needs.
    pub fn sets(&self, id: CoflowId) -> Vec<Keepers> {
        let now = self.keepers(id);
        let former = self.former_keepers(id, &now);
        [now].into_iter().chain(former).collect()
    }

    /// The hosts of those sets, some perhaps twice.
    pub fn keepers_in_sets(&self, id: CoflowId) -> impl Iterator<Item = HostId> + use<> {
        self.sets(id).into_iter().flat_map(|set| set.hosts)
    }

    /// Whether the host keeps the ID under either list. Among many hosts that is far quicker than
    /// finding who does.
    pub fn is_keeper(&self, id: CoflowId, host: HostId) -> bool {
        let key = xxh3_64(&id.0);
        self.contains(host) && self.each_list().any(|list| list.is_keeper(key, host))
    }

    /// For each list, the hosts that may be keepers under it, and how many there were before any left.
    pub fn all_keepers(&self) -> impl Iterator<Item = (Keepers, usize)> {
        self.each_list().map(|list| {
            let mut hosts = list.hosts.to_vec();
            hosts.retain(|&host| self.contains(host));
            let size = Keepers::size_for(list.hosts.len()) as u8;
            (Keepers { hosts, size }, list.hosts.len())
        })
    }

    pub fn each_list(&self) -> impl Iterator<Item = &Roster> {
        [self.roster()].into_iter().chain(self.previous())
    }

    fn keepers_among(&self, list: &Roster, id: CoflowId) -> Keepers {
        let mut hosts = list.keepers(xxh3_64(&id.0));
        let size = hosts.len() as u8;
        hosts.retain(|&host| self.contains(host));
        Keepers { hosts, size }
    }
}

fn digest(list: &Roster) -> u32 {
    xxh3_64(&crate::codec::encode(list)) as u32
}
