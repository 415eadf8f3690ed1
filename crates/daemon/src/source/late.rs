//! One coflow's sources that have yet to appear, and when to look for them.

use std::mem::take;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use rustc_hash::FxHashMap;
use tagflow_protocol::{MILLISECOND, Nanos, SECOND};

use super::losses::Tries;
use super::quiet::{changed_ns, is_old};
use super::visits::Visit;

/// A round comes after a quarter of the time that the newest source has waited, within these.
const MIN_PAUSE: Nanos = 20 * MILLISECOND;
const MAX_PAUSE: Nanos = SECOND / 2;
/// Looks come this far apart on average, so that they take a few percent of a core however many
/// sources are late. The tenants that have any share them evenly.
const PAUSE_PER_LOOK: Nanos = 100_000;
/// With more sources than this in one directory, they are looked for only if it has changed.
const FEW: usize = 8;
/// Or in one round of this many, since a link's target can appear elsewhere.
const ROUNDS_PER_FULL: u32 = 256;

/// The tenants that make any looks.
static TENANTS: AtomicU64 = AtomicU64::new(0);

/// The looks that one tenant's coflows make in a round in which nothing has changed.
#[derive(Debug, Default)]
pub(super) struct Looks(AtomicU64);

impl Looks {
    fn change(&self, from: u64, to: u64) {
        let step = to.wrapping_sub(from);
        let before = self.0.fetch_add(step, Relaxed);
        let [was, is] = [before, before.wrapping_add(step)].map(|looks| u64::from(looks > 0));
        TENANTS.fetch_add(is.wrapping_sub(was), Relaxed);
    }

    fn least_pause(&self) -> Nanos {
        // Another thread may have taken its tenant off before a third has put it on.
        let tenants = (TENANTS.load(Relaxed) as i64).max(1) as u64;
        self.0.load(Relaxed) * tenants * PAUSE_PER_LOOK
    }
}

/// What a try leaves for the next, if it does not find its source in place.
#[derive(Default)]
pub(super) struct Miss {
    /// The path that was tried last, and so the one that a fault is about.
    pub path: String,
    /// That name leads nowhere, so the file can appear with no change to its directory.
    pub is_link: bool,
    pub tries: Tries,
}

/// A directory's inode and time.
type Seen = (u64, u64);

/// One directory's turn in a round.
pub(super) struct Look {
    name: PathBuf,
    is_crowded: bool,
    began: Nanos,
}

impl Look {
    /// `None` unless a change will show. It may wait for a disk.
    pub fn take(&self) -> Option<Seen> {
        let _visit = self.is_crowded.then(|| Visit::along(&self.name).ok())??;
        match self.name.metadata() {
            Ok(meta) => is_old(&meta).then(|| (meta.ino(), changed_ns(&meta))),
            Err(_) => Some((0, 0)),
        }
    }
}

#[derive(Default)]
struct Directory {
    /// As it was just before its sources were last looked for.
    seen: Option<Seen>,
    /// When it was last found to be the same.
    unchanged_at: Option<Nanos>,
    tokens: Vec<u64>,
}

#[derive(Default)]
pub(super) struct Late {
    directories: FxHashMap<PathBuf, Directory>,
    /// The directories left in this round.
    round: Vec<PathBuf>,
    rounds: u32,
    /// Its tenant's looks, and how many of those are this coflow's.
    tenant: Option<Arc<Looks>>,
    looks: u64,
    newest: Nanos,
    last_round: Nanos,
}

impl Late {
    pub fn charge_to(&mut self, tenant: &Arc<Looks>) {
        self.tenant.get_or_insert_with(|| tenant.clone());
    }

    /// Waits for `path` to appear. Rounds come sooner if the source was asked for lately.
    pub fn park(&mut self, token: u64, path: &str, asked_at: Nanos) {
        let name = Path::new(path).parent().unwrap_or(Path::new(""));
        let directory = self.directories.entry(name.into()).or_default();
        directory.tokens.push(token);
        self.newest = self.newest.max(asked_at);
    }

    /// Has the next round try a source again, whether or not anything has changed.
    pub fn retry(&mut self, token: u64, asked_at: Nanos) {
        self.park(token, "", asked_at);
        self.directories.entry(PathBuf::new()).or_default().seen = None;
    }

    pub fn next_round(&self) -> Nanos {
        let last = self.last_round.max(self.newest);
        let pause = ((last - self.newest) / 4).clamp(MIN_PAUSE, MAX_PAUSE);
        let least = self.tenant.as_deref().map_or(0, Looks::least_pause);
        // Rounded, so that many coflows share a wake-up.
        (last + pause.max(least)).next_multiple_of(MIN_PAUSE)
    }

    /// With `full`, it tries every source.
    pub fn start_round(&mut self, now: Nanos, full: bool) {
        self.directories.retain(|_, dir| !dir.tokens.is_empty());
        self.rounds = self.rounds.wrapping_add(1);
        if full || self.rounds.is_multiple_of(ROUNDS_PER_FULL) {
            self.directories
                .values_mut()
                .for_each(|dir| dir.seen = None);
        }
        let looks = |dir: &Directory| dir.tokens.len().min(FEW) as u64;
        self.set_looks(self.directories.values().map(looks).sum());
        self.round = self.directories.keys().cloned().collect();
        self.last_round = now;
    }

    pub fn is_empty(&self) -> bool {
        self.directories.is_empty()
    }

    pub fn is_in_round(&self) -> bool {
        !self.round.is_empty()
    }

    pub fn next_look(&mut self, began: Nanos) -> Option<Look> {
        let name = self.round.pop()?;
        let is_crowded = self.directories.get(&name)?.tokens.len() > FEW;
        Some(Look {
            name,
            is_crowded,
            began,
        })
    }

    /// Takes the directory's sources, if what the look `found` makes them worth another try. Also gives the last time
    /// at which it had gained no name since their tries.
    pub fn end_look(&mut self, look: &Look, found: Option<Seen>) -> (Vec<u64>, Option<Nanos>) {
        let Some(directory) = self.directories.get_mut(&look.name) else {
            return (Vec::new(), None);
        };
        let before = std::mem::replace(&mut directory.seen, found);
        if before.is_some() && before == found {
            directory.unchanged_at = Some(look.began);
            return (Vec::new(), None);
        }
        (take(&mut directory.tokens), directory.unchanged_at.take())
    }

    fn set_looks(&mut self, looks: u64) {
        let before = std::mem::replace(&mut self.looks, looks);
        self.tenant
            .as_ref()
            .inspect(|tenant| tenant.change(before, looks));
    }
}

impl Drop for Late {
    fn drop(&mut self) {
        self.set_looks(0);
    }
}
