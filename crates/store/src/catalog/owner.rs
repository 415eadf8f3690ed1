//! Tells the store's own journals from those of another host or cluster.
//!
//! A host's public keys belong to one cluster and one host in it, and a journal keeps all that its
//! host has had. So journals that share a key are one host's, however their histories began.

use std::collections::BTreeSet;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use tagflow_protocol::HostId;

use crate::directory::mounts;
use crate::error::Error;
use crate::index::SegmentId;
use crate::options::Options;

/// Starts the name of an empty file that stands for a key, in a state directory or a directory of format 3.
pub const KEY_PREFIX: &str = "key-";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    /// Earlier formats have it only in the name of a file.
    pub host: Option<HostId>,
    pub keys: BTreeSet<String>,
    /// A random number for each new store that it descends from. 0.3.0 recorded no keys, so only this
    /// tells its stores apart. A store that began with a disk missing draws none.
    pub origins: BTreeSet<u64>,
    /// Those of them that numbered their segments from 0, as 0.3.0 did.
    pub origins_at_0: BTreeSet<u64>,
}

impl Owner {
    pub fn most_bytes(&self) -> u64 {
        let keys: usize = self.keys.iter().map(|key| 2 + key.len()).sum();
        (keys + 20 * self.origins.len()) as u64
    }

    /// Notes that it descends from a new store, which began with that segment.
    pub fn add_origin(&mut self, origin: u64, first_segment: SegmentId) {
        self.origins.insert(origin);
        self.origins_at_0
            .extend((first_segment == 0).then_some(origin));
    }

    /// Whether the two may have given one number to different segments.
    pub fn may_clash(&self, other: &Self) -> bool {
        differ(&self.origins_at_0, &other.origins_at_0)
    }

    fn has_any(&self, keys: &[String]) -> bool {
        keys.iter().any(|key| self.keys.contains(key))
    }

    /// They share a key or an origin, or have neither to compare.
    fn is_kin(&self, other: &Self) -> bool {
        let shares =
            !self.keys.is_disjoint(&other.keys) || !self.origins.is_disjoint(&other.origins);
        shares || !(differ(&self.keys, &other.keys) || differ(&self.origins, &other.origins))
    }

    fn add(&mut self, other: &Self) {
        self.keys.extend(other.keys.iter().cloned());
        self.origins.extend(&other.origins);
        self.origins_at_0.extend(&other.origins_at_0);
    }
}

fn differ<T: Ord>(ours: &BTreeSet<T>, theirs: &BTreeSet<T>) -> bool {
    !ours.is_empty() && !theirs.is_empty() && ours.is_disjoint(theirs)
}

/// The owner of a store that is made of the `found` journals, each with its directory, and of the one
/// that is `running`. Refuses a journal of another owner by the name of its directory.
///
/// Journals with none of the host's keys are taken if they are all that it has, as after a move to a
/// new machine. But not unless the store `is_complete`: a missing disk cannot speak against them.
pub fn admit(
    mut found: Vec<(&str, &Owner)>,
    running: Option<&Owner>,
    options: &Options,
    is_complete: bool,
) -> Result<Owner, Error> {
    let host = options.host;
    for (directory, theirs) in &found {
        if let Some(owner) = theirs.host.filter(|&owner| owner != host) {
            let directory = directory.into();
            return Err(Error::OtherHost {
                directory,
                owner,
                host,
            });
        }
    }
    let knows = |keys| found.iter().find(|(_, it)| it.has_any(keys));
    let mut owner = running.cloned().unwrap_or_default();
    if running.is_some() || knows(&options.keys).is_some() {
        owner.keys.extend(options.keys.iter().cloned());
    } else if let Some((_, remembered)) = knows(&options.remembered_keys) {
        owner.add(remembered);
    } else if let Some((directory, _)) = found.iter().find(|(_, it)| !it.keys.is_empty())
        && !is_complete
    {
        return Err(Error::OtherKey(directory.to_string()));
    }
    // One that only has nothing to compare comes last, since the others may give it something.
    found.sort_by_key(|(_, it)| it.keys.is_empty());
    while let Some(at) = found.iter().position(|(_, it)| owner.is_kin(it)) {
        owner.add(found.remove(at).1);
    }
    match found.first() {
        Some((directory, it)) if differ(&owner.keys, &it.keys) => {
            Err(Error::OtherKey(directory.to_string()))
        }
        Some((directory, _)) => Err(Error::Unrelated(directory.to_string())),
        None => {
            owner.keys.extend(options.keys.iter().cloned());
            owner.host = Some(host);
            Ok(owner)
        }
    }
}

/// The keys that these files stand for.
pub fn keys_among(names: impl Iterator<Item = impl AsRef<str>>) -> impl Iterator<Item = String> {
    names.filter_map(|name| Some(name.as_ref().strip_prefix(KEY_PREFIX)?.to_owned()))
}

/// Has state directories remember the store's keys, for a disk that misses a change of them.
pub fn remember<'a>(states: &[PathBuf], keys: impl IntoIterator<Item = &'a String>) {
    let names = BTreeSet::from_iter(keys.into_iter().map(|key| format!("{KEY_PREFIX}{key}")));
    for state in states {
        mounts::add_markers(state, &names);
    }
}

pub fn remembered(states: &[PathBuf]) -> Vec<String> {
    keys_among(states.iter().flat_map(|state| mounts::names(state))).collect()
}
