//! What is mounted where, and when this process saw that change. A time here is never earlier than its change.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, OnceLock};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{AtFlags, StatxFlags, statx};
use rustix::io::retry_on_intr;
use tagflow_protocol::Nanos;
use tagflow_store::mountinfo::{self, Mount};

use super::links::resolve;
use crate::clock;

/// Past so many changed points, the older half is forgotten.
const MOST_POINTS: usize = 4_096;

/// The daemon's own, which covers the openings that need no sentinel.
static OWN: OnceLock<Mutex<Log>> = OnceLock::new();
static OWN_CHANGES: AtomicU64 = AtomicU64::new(0);

/// Tells once of each change of the mounts.
pub(super) struct Changes(File);

impl Changes {
    pub fn new() -> io::Result<Self> {
        File::open("/proc/self/mountinfo").map(Self)
    }

    /// Whether one has come, or may have.
    pub fn wait(&self, limit: Option<Timespec>) -> bool {
        retry_on_intr(|| poll(&mut [PollFd::new(&self.0, PollFlags::PRI)], limit.as_ref())) != Ok(0)
    }
}

#[derive(Clone, Copy)]
struct Change {
    at: Nanos,
    /// When a mount last went from there, whatever has been mounted since.
    unmounted_at: Option<Nanos>,
}

pub(super) struct Log {
    changes: Changes,
    /// The table could not be read after a change.
    is_stale: bool,
    pub table: Vec<Mount>,
    /// The latest at each point.
    points: BTreeMap<PathBuf, Change>,
    /// Nothing is known of the time before.
    pub began_at: Nanos,
    /// A mount can come and go between two readings of the table, but not without setting this.
    has_changed: bool,
}

impl Log {
    pub fn new() -> io::Result<Self> {
        let (changes, table) = (Changes::new()?, mountinfo::table());
        Ok(Self {
            changes,
            is_stale: table.is_empty(),
            table,
            points: BTreeMap::new(),
            began_at: clock::now(),
            has_changed: false,
        })
    }

    /// Returns whether anything has happened since the last call.
    pub fn refresh(&mut self) -> bool {
        if !(self.changes.wait(Some(Timespec::default())) || self.is_stale) {
            return false;
        }
        let table = mountinfo::table();
        (self.is_stale, self.has_changed) = (table.is_empty(), true);
        if !self.is_stale {
            self.note(table, clock::now());
        }
        true
    }

    fn note(&mut self, table: Vec<Mount>, at: Nanos) {
        let before = std::mem::replace(&mut self.table, table);
        for (from, to, gone_at) in [
            (&before, &self.table, Some(at)),
            (&self.table, &before, None),
        ] {
            let others = BTreeMap::from_iter(to.iter().map(|it| (it.id, it)));
            for mount in from.iter().filter(|it| others.get(&it.id) != Some(it)) {
                let earlier = self.points.get(&mount.point);
                let unmounted_at = gone_at.or(earlier.and_then(|it| it.unmounted_at));
                (self.points).insert(mount.point.clone(), Change { at, unmounted_at });
            }
        }
        if self.points.len() > MOST_POINTS {
            let mut times = Vec::from_iter(self.points.values().map(|it| it.at));
            self.began_at = (self.began_at).max(*times.select_nth_unstable(MOST_POINTS / 2).1);
            self.points.retain(|_, it| it.at > self.began_at);
        }
    }

    pub fn mount(&self, id: i32) -> Option<Mount> {
        self.table.iter().find(|it| it.id == id).cloned()
    }

    /// Each name of this [way], with the points of the mounts above it from the first that may have come since then.
    pub fn arrivals(&self, way: &[PathBuf], since: i64) -> Vec<(PathBuf, Vec<PathBuf>)> {
        let arrivals = |name: &PathBuf| {
            let above = self
                .table
                .iter()
                .filter(|it| name.starts_with(&it.point) && it.point.parent().is_some());
            let mut points = Vec::from_iter(above.map(|it| it.point.clone()));
            points.sort();
            let is_old =
                |it: &&PathBuf| self.steady_since(std::slice::from_ref(it)) as i64 <= since;
            points.drain(..points.iter().take_while(is_old).count());
            (name.clone(), points)
        };
        way.iter().map(arrivals).collect()
    }

    fn along<'a>(&'a self, way: &'a [PathBuf]) -> impl Iterator<Item = Change> + 'a {
        let points = way.iter().flat_map(|it| it.ancestors());
        points.filter_map(|point| self.points.get(point).copied())
    }

    /// Since when this [way] has led through the same mounts.
    pub fn steady_since(&self, way: &[PathBuf]) -> Nanos {
        let unknown_until = if self.is_stale {
            clock::now()
        } else {
            self.began_at
        };
        (self.along(way).map(|it| it.at)).fold(unknown_until, Nanos::max)
    }
}

/// Each link on a path, and the name that it ends at. It may wait for a disk.
pub(super) fn way(path: &Path) -> Vec<PathBuf> {
    let links = std::cell::RefCell::new(Vec::new());
    let end = resolve(path, |at, _| {
        links.borrow_mut().push(at.to_owned());
        true
    });
    Vec::from_iter(links.into_inner().into_iter().chain([end]))
}

/// Starts the daemon's own log.
pub fn follow_mounts() -> io::Result<()> {
    let changes = Changes::new()?;
    if OWN.set(Mutex::new(Log::new()?)).is_err() {
        return Ok(());
    }
    let follow = move || {
        loop {
            changes.wait(None);
            own(|_| ());
        }
    };
    let builder = std::thread::Builder::new().name("source-mounts".into());
    builder.spawn(follow).map(drop)
}

fn own<T>(look: impl FnOnce(&Log) -> T) -> Option<T> {
    let mut log = OWN.get()?.lock().unwrap();
    OWN_CHANGES.fetch_add(log.refresh().into(), Relaxed);
    Some(look(&log))
}

/// How often the daemon has seen its mounts change. It asks nothing, so it may be an instant behind.
pub(super) fn changes() -> u64 {
    OWN_CHANGES.load(Relaxed)
}

pub(super) fn mount(id: i32) -> Option<Mount> {
    own(|log| log.mount(id))?
}

/// Each point that has a mount, once for each of those.
pub(super) fn points() -> Vec<PathBuf> {
    own(|log| Vec::from_iter(log.table.iter().map(|it| it.point.clone()))).unwrap_or_default()
}

/// `None` before Linux 5.8, whose `syncfs` reports no failed writeback either.
pub(super) fn mount_id(file: impl AsFd) -> Option<i32> {
    let at_hand = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    let found = statx(file, "", at_hand, StatxFlags::MNT_ID).ok()?;
    (found.stx_mask & StatxFlags::MNT_ID.bits() != 0).then_some(found.stx_mnt_id as i32)
}

/// Whether nothing has been mounted or unmounted since the daemon began.
pub(super) fn have_never_changed() -> bool {
    own(|log| !log.has_changed) == Some(true)
}

/// When a mount on this path last came or went, if that was after `since`. It may wait for a disk.
pub(super) fn changed_at(path: &Path, since: i64) -> Option<Nanos> {
    latest(path, since, |it| Some(it.at))
}

/// The same for those that went.
pub(super) fn unmounted_at(path: &Path, since: i64) -> Option<Nanos> {
    latest(path, since, |it| it.unmounted_at)
}

fn latest(path: &Path, since: i64, time_of: fn(Change) -> Option<Nanos>) -> Option<Nanos> {
    let if_later = |it| time_of(it).filter(|&at| at as i64 > since);
    own(|log| log.points.values().copied().find_map(if_later))??;
    let way = way(path);
    own(|log| log.along(&way).filter_map(if_later).max())?
}

#[cfg(test)]
#[test]
fn a_way_is_steady_since_the_last_change_above_it_or_its_links() {
    let mount = |id, point: &str| Mount {
        id,
        device: id as u64,
        root: "/".into(),
        point: point.into(),
        kind: "xfs".into(),
        upper: None,
    };
    let mut log = Log::new().unwrap();
    (log.table, log.began_at) = (vec![mount(1, "/a"), mount(2, "/b")], 1);
    log.note(vec![mount(1, "/a"), mount(3, "/a/c")], 5);
    log.note(vec![mount(1, "/a"), mount(4, "/a/c")], 7);
    let since =
        |log: &Log, way: &[&str]| log.steady_since(&Vec::from_iter(way.iter().map(Into::into)));
    let ways: [&[_]; 4] = [&["/a/cd"], &["/a/c/d"], &["/b/d"], &["/b/link", "/a/d"]];
    assert_eq!(ways.map(|it| since(&log, it)), [1, 7, 5, 5]);
    log.note(vec![mount(4, "/a/c"), mount(5, "/b"), mount(6, "/d")], 8);
    let unmounted_at = ["/a/c", "/b", "/d"].map(|it| log.points[Path::new(it)].unmounted_at);
    assert_eq!(unmounted_at, [Some(7), Some(5), None]);
    for id in 10..10 + 2 * MOST_POINTS as i32 {
        log.note(vec![mount(id, &format!("/churn/{id}"))], id as Nanos);
    }
    assert!(log.points.len() <= MOST_POINTS && since(&log, &["/e"]) >= 10);
}
