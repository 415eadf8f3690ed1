//! One coflow's sources that have yet to appear, and when to look for them.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use rustc_hash::FxHashMap;
use tagflow_protocol::{MILLISECOND, Nanos, SECOND};

use super::quiet::{changed_ns, is_old};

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
#[derive(Default)]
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

#[derive(Default)]
struct Directory {
    /// Its inode and time just before its sources were last looked for, if a change will show.
    seen: Option<(u64, u64)>,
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

    pub fn start_round(&mut self, now: Nanos) {
        self.directories.retain(|_, dir| !dir.tokens.is_empty());
        self.rounds = self.rounds.wrapping_add(1);
        if self.rounds.is_multiple_of(ROUNDS_PER_FULL) {
            self.directories
                .values_mut()
                .for_each(|dir| dir.seen = None);
        }
        let looks = |dir: &Directory| dir.tokens.len().min(FEW) as u64;
        self.set_looks(self.directories.values().map(looks).sum());
        self.round = self.directories.keys().cloned().collect();
        self.last_round = now;
    }

    pub fn is_in_round(&self) -> bool {
        !self.round.is_empty()
    }

    /// Takes the sources of the round's next directory that are worth another try.
    pub fn step(&mut self) -> Option<Vec<u64>> {
        let name = self.round.pop()?;
        let directory = self.directories.get_mut(&name)?;
        let now = (directory.tokens.len() > FEW).then(|| match name.metadata() {
            Ok(meta) => is_old(&meta).then(|| (meta.ino(), changed_ns(&meta))),
            Err(_) => Some((0, 0)),
        });
        let before = std::mem::replace(&mut directory.seen, now.flatten());
        Some(match before.is_some() && before == directory.seen {
            true => Vec::new(),
            false => std::mem::take(&mut directory.tokens),
        })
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
