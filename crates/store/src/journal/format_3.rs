//! Reads what formats 1 to 3 left in a directory, in the terms of format 4.
//!
//! Their journals name no ancestors, and none is guessed: each is a start of its own, and all are
//! merged. Their marker files are removed only once a journal of format 4 holds what they said.

use crate::catalog::Catalog;
use crate::catalog::format_3::COUNT_OF_START;
pub use crate::catalog::format_3::Version;
use crate::catalog::history::Name;
use crate::catalog::owner::{self, KEY_PREFIX};
use crate::index::SegmentId;
use crate::journal::reached;

/// Of the directory's own journal, and of one that a clean stop gave second names to be moved by.
const OWN_STEM: &str = "journal";
const CARRIED_PREFIX: &str = "segment-with-";
/// Each is followed by the tag of such a stop: one that was made here, one whose journal was taken up
/// here, and one that a moved journal waits for.
const STOPPED_PREFIX: &str = "stopped-";
const TOOK_PREFIX: &str = "took-";
const AWAITS_INFIX: &str = "-awaits-";

/// Each start of 0.4.0 skipped at least this many segments' numbers.
const SKIPPED_SEGMENTS: SegmentId = 1 << 24;

/// Works out which segments the last start of a replayed journal can have begun.
pub fn bound_segments(catalog: &mut Catalog) {
    let after_last = catalog.space.ends().map(|(id, _)| id.saturating_add(1));
    catalog.next_segment = after_last.fold(catalog.next_segment, SegmentId::max);
    let first = &mut catalog.header.first_segment;
    *first = (catalog.next_segment.saturating_sub(SKIPPED_SEGMENTS)).max(*first);
}

pub fn is_journal(stem: &str) -> bool {
    stem == OWN_STEM || (is_carried(stem) && stem.ends_with(OWN_STEM))
}

/// Such a journal's files may still be another directory's too, so they are never written.
pub fn is_carried(stem: &str) -> bool {
    stem.starts_with(CARRIED_PREFIX)
}

/// Of a carried journal.
pub fn name(stem: &str) -> Option<Name> {
    name_of_stop(stem.strip_prefix(CARRIED_PREFIX)?)
}

pub fn pattern(Name { disk, start }: Name) -> Option<String> {
    (start == 0).then(|| format!("{CARRIED_PREFIX}{disk:016x}-*"))
}

fn name_of_stop(text: &str) -> Option<Name> {
    let disk = u64::from_str_radix(text.split('-').next()?, 16).ok()?;
    Some(Name { disk, start: 0 })
}

/// What a directory's marker files say.
#[derive(Default)]
pub struct Markers {
    pub files: Vec<String>,
    pub keys: Vec<String>,
    pub awaited: Vec<Name>,
    pub taken: Vec<Name>,
    /// A count that its journal has had.
    reached: Option<u64>,
}

impl Markers {
    pub fn among(names: &[String]) -> Self {
        let mut markers = Self {
            keys: owner::keys_among(names.iter()).collect(),
            ..Self::default()
        };
        for name in names {
            let bare = name.strip_prefix(CARRIED_PREFIX).unwrap_or(name);
            let awaited = bare.split(AWAITS_INFIX).skip(1);
            markers.awaited.extend(awaited.filter_map(name_of_stop));
            if let Some(count) = name.strip_prefix(reached::PREFIX) {
                markers.reached = markers.reached.max(u64::from_str_radix(count, 16).ok());
                continue;
            } else if let Some(tag) = name.strip_prefix(STOPPED_PREFIX) {
                markers.awaited.extend(name_of_stop(tag));
            } else if let Some(tag) = bare.strip_prefix(TOOK_PREFIX) {
                markers.taken.extend(name_of_stop(tag));
            } else if !name.starts_with(KEY_PREFIX) {
                continue;
            }
            markers.files.push(name.clone());
        }
        markers
    }

    /// Whether the directory has had a later journal than its `latest`, as under a backup.
    pub fn are_ahead_of(&self, latest: Version) -> bool {
        self.reached > Some(latest.count)
    }

    /// Whether 0.4.0 was the last to start on the directory. Earlier releases made no such files.
    pub fn are_current(&self, latest: Option<Version>) -> bool {
        let starts = self.reached.map(|count| count / COUNT_OF_START);
        !self.keys.is_empty() && latest.is_none_or(|it| starts >= Some(it.count / COUNT_OF_START))
    }
}
