//! The files that one thread has read last, which it is likely to read next.

use std::fs::File;
use std::sync::{Arc, LazyLock};

use rustix::process::{Resource, getrlimit};
use tagflow_protocol::io::MOST_WOVEN_SOURCES;
use tagflow_store::errand::Errands;

use super::pinned::Pinned;

/// A hundred threads together keep at most a tenth of the process's descriptors, or else one each.
static MOST_KEPT: LazyLock<usize> = LazyLock::new(|| {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    (limit / 1_024).clamp(1, MOST_WOVEN_SOURCES as u64) as usize
});

static CLOSERS: LazyLock<Errands> = LazyLock::new(Errands::default);

/// The latest is last.
#[derive(Default)]
pub(super) struct Descriptors(Vec<(Arc<Pinned>, File)>);

impl Descriptors {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn last(&self) -> Option<&Arc<Pinned>> {
        self.0.last().map(|it| &it.0)
    }

    pub fn pop(&mut self) -> Option<(Arc<Pinned>, File)> {
        self.0.pop()
    }

    /// Takes the file's descriptor out, or else makes room for one.
    pub fn take(&mut self, pinned: &Pinned) -> Option<File> {
        let at = self.0.iter().rposition(|it| it.0.is_same_file(pinned));
        if at.is_none() && self.0.len() >= *MOST_KEPT {
            self.0.remove(0);
        }
        Some(self.0.remove(at?).1)
    }

    pub fn push(&mut self, pinned: Arc<Pinned>, file: File) {
        self.0.push((pinned, file));
    }

    /// Has another thread close them all. The last close of a deleted file frees it, which waits for its
    /// disk, and the caller counts as idle: no thread would stand in for it.
    pub fn close_aside(&mut self) {
        if !self.is_empty() {
            let files = std::mem::take(&mut self.0);
            CLOSERS.run(move || drop(files));
        }
    }

    pub fn close_if(&mut self, closes: impl Fn(&Pinned) -> bool) {
        self.0.retain(|it| !closes(&it.0));
    }
}
