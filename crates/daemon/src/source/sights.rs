//! The only sign of a writer that no lease shows: a file's time or length moves while it is read.
//!
//! That they stand still proves nothing. It is the best there is for a digest that missed its call.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;

use rustc_hash::FxHashMap;

use super::pinned::Pinned;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Sight {
    file: (u64, u64),
    /// A new mode or link moves none of this.
    contents: (u64, i64, i64),
}

impl Sight {
    pub fn of(meta: &Metadata) -> Self {
        Self {
            file: (meta.dev(), meta.ino()),
            contents: (meta.len(), meta.mtime(), meta.mtime_nsec()),
        }
    }
}

/// By a hash of the path, how a source's files that can hide a writer were first found. They last
/// from one try to the next, which could otherwise take a half-written file for a finished one.
#[derive(Default)]
pub(super) struct Sights(FxHashMap<u64, Sight>);

impl Sights {
    pub fn note(&mut self, file: &Pinned) {
        if file.had_writer() {
            // That one can be waited for.
            self.0.remove(&file.state().path);
        } else if file.hides_writers {
            let first = self.0.entry(file.state().path).or_insert(file.sight);
            if first.file != file.sight.file {
                *first = file.sight;
            }
        }
    }

    /// Whether a file that is `now` found so has been written to in place.
    pub fn has_moved(&self, file: &Pinned, now: Sight) -> bool {
        let first = self.0.get(&file.state().path);
        first.is_some_and(|first| first.file == now.file && first.contents != now.contents)
    }
}
