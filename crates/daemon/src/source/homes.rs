//! Remembers which disks each coflow's sources were opened on, so that one which is away is not taken for their deletion.
//!
//! A drain lets a sender go if its source is gone or changed. **Neither is said of a path that leads to another disk than
//! one which may have had it.** A disk is noted with a span of admissions, so that a source costs no write of its own.
//!
//! Every opening is noted, and a note can only add doubt. A disk may have had any path below its point, but for those
//! that another mount covered at each of its openings since that coflow's admission.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::SystemTime;

use rustc_hash::FxHashMap;
use rustix::fs::{Mode, OFlags, fstatvfs, open};
use serde::{Deserialize, Serialize};
use tagflow_protocol::request::{Code, Error};

use super::{error, mounts};
use crate::config::{Config, files, state_directories};

/// A span reaches up to twice this far past its admissions, and is written again once they have used half of that.
const MARGIN_MICROS: u64 = 30_000_000;
/// Past so many, the one that was used longest ago is forgotten.
const MOST_HOMES: usize = 1_024;

static HOMES: OnceLock<Mutex<Homes>> = OnceLock::new();

/// What stays the same of a mount through a reboot, and differs for another disk in its place.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
struct Disk {
    point: PathBuf,
    root: PathBuf,
    kind: String,
    /// Of its top directory, unless each mounting makes that afresh.
    birth: Option<SystemTime>,
    /// The file system's ID, where that comes of its UUID. Ext4 dates its top only to the second.
    id: Option<u64>,
    /// For one with no birth, how many mounts its point has, and an overlay's upper layer.
    stack: Option<(usize, Option<PathBuf>)>,
}

#[derive(Serialize, Deserialize)]
struct Home {
    disk: Arc<Disk>,
    /// The tickets' own times, so that no two clocks are compared.
    first: u64,
    /// The span's end as it is stored, which is ahead of the `latest`.
    last: u64,
    #[serde(skip)]
    latest: Option<u64>,
    /// Points that have been mounted at all its openings for the coflows from this admission on.
    covered: BTreeMap<String, u64>,
    /// The count of the mounts' changes that those are as of.
    #[serde(skip)]
    changes: Option<u64>,
}

struct Homes {
    all: Vec<Home>,
    /// By the IDs of their mounts, as of so many changes of those.
    mounted: (u64, FxHashMap<i32, Option<Arc<Disk>>>),
    has_changed: SyncSender<()>,
}

/// Reads what earlier daemons have noted, and keeps it up to date. It uses the first place that it can write.
pub fn remember_disks(config: &Config) -> io::Result<()> {
    let states = state_directories().into_iter().rev();
    let beside =
        [&config.key_file, &config.api.socket].map(|it| it.with_added_extension("disks.json"));
    let mut places = Vec::from_iter(states.map(|it| it.join("disks.json")).chain(beside));
    places.retain(|place| !config.storage.dir.iter().any(|it| place.starts_with(it)));
    let read = |place| serde_json::from_slice(&fs::read(place).ok()?).ok();
    let (has_changed, changes) = mpsc::sync_channel(1);
    let homes = Homes {
        all: places.iter().find_map(read).unwrap_or_default(),
        mounted: Default::default(),
        has_changed,
    };
    if HOMES.set(Mutex::new(homes)).is_err() {
        return Ok(());
    }
    let keep = move || {
        for () in changes {
            let text = with(|it| serde_json::to_string(&it.all).ok()).flatten();
            let write = |place: &PathBuf| {
                text.as_ref()
                    .is_some_and(|it| files::replace(place, it, |_| files::PRIVATE).is_ok())
            };
            if !places.iter().any(write) {
                tracing::warn!(
                    ?places,
                    "cannot note the sources' disks, so after a restart an unmounted one may count as empty"
                );
            }
        }
    };
    let builder = std::thread::Builder::new().name("source-disks".into());
    builder.spawn(keep).map(drop)
}

fn with<T>(act: impl FnOnce(&mut Homes) -> T) -> Option<T> {
    Some(act(&mut HOMES.get()?.lock().unwrap()))
}

/// It may wait for that disk.
fn disk_of(file: impl AsFd) -> Option<Arc<Disk>> {
    let (id, changes) = (mounts::mount_id(&file)?, mounts::changes());
    let known = with(|it| {
        it.mounted
            .1
            .get(&id)
            .filter(|_| it.mounted.0 == changes)
            .cloned()
    })?;
    if let Some(disk) = known {
        return disk;
    }
    let disk = mounts::mount(id).map(|mount| {
        let is_made_afresh = ["tmpfs", "ramfs", "overlay"].contains(&&*mount.kind);
        let top = mount.point.metadata().ok().filter(|_| !is_made_afresh);
        let has_id = ["ext2", "ext3", "ext4", "btrfs"].contains(&&*mount.kind);
        Arc::new(Disk {
            id: has_id
                .then(|| fstatvfs(&file).ok())
                .flatten()
                .map(|it| it.f_fsid),
            stack: is_made_afresh.then(|| {
                let depth = mounts::points().into_iter().filter(|it| *it == mount.point);
                // A container's own files end with it.
                let upper = mount.upper.filter(|_| mount.point.parent().is_some());
                (depth.count(), upper)
            }),
            birth: top.and_then(|it| it.created().ok()),
            point: mount.point,
            root: mount.root,
            kind: mount.kind,
        })
    });
    with(|Homes { mounted, .. }| {
        if mounted.0 != changes {
            *mounted = (changes, FxHashMap::default());
        }
        mounted.1.insert(id, disk.clone());
    });
    disk
}

/// This file has been opened for the coflow that was `admitted` then.
pub(super) fn note(file: &File, path: &str, admitted: u64) {
    if let Some(disk) = disk_of(file) {
        let table = (mounts::changes(), mounts::points);
        with(|it| it.note(disk, path.as_ref(), admitted, table));
    }
}

/// Why that coflow's source may be whole, whatever its path gives now. It may wait for a disk.
pub(super) fn doubt(path: &str, admitted: u64) -> Option<Error> {
    let locate = |name| open(name, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok();
    let present = disk_of(Path::new(path).ancestors().find_map(locate)?)?;
    let is_other = |it: &Home| it.spans(admitted) && it.disk != present;
    with(|it| it.all.iter().any(is_other))?.then_some(())?;
    let end = mounts::way(Path::new(path)).pop()?;
    // A link that dangles may lead to another disk than its own.
    let present = disk_of(end.ancestors().find_map(locate)?)?;
    let away = with(|it| it.away(&end, &present, admitted))??;
    let cause = format_args!(
        "may be on a disk that is no longer the one at {:?}",
        away.point
    );
    Some(error(Code::HostLost, path, cause))
}

impl Home {
    fn latest(&self) -> u64 {
        self.latest.unwrap_or(self.last)
    }

    fn spans(&self, admitted: u64) -> bool {
        (self.first..=self.latest()).contains(&admitted)
    }

    fn may_have(&self, path: &Path, admitted: u64) -> bool {
        let was_covered = |point: &Path| {
            let since = point.to_str().and_then(|it| self.covered.get(it));
            since.is_some_and(|&since| since <= admitted)
        };
        self.spans(admitted)
            && path.starts_with(&self.disk.point)
            && !path.ancestors().any(was_covered)
    }

    /// A point that is new among these counts from the admission `since`. Returns whether any has come or gone.
    fn note_points(&mut self, points: &[PathBuf], since: u64) -> bool {
        let top = &self.disk.point;
        let below = points.iter().filter(|it| it.starts_with(top) && *it != top);
        let dated = |it: &str| (it.into(), *self.covered.get(it).unwrap_or(&since));
        let covered = BTreeMap::from_iter(below.filter_map(|it| it.to_str()).map(dated));
        std::mem::replace(&mut self.covered, covered) != self.covered
    }
}

impl Homes {
    fn note(
        &mut self,
        disk: Arc<Disk>,
        path: &Path,
        admitted: u64,
        (changes, points): (u64, impl FnOnce() -> Vec<PathBuf>),
    ) {
        let known = self.all.iter().position(|it| it.disk == disk);
        let at = known.unwrap_or_else(|| {
            self.all.sort_by_key(|it| std::cmp::Reverse(it.last));
            self.all.truncate(MOST_HOMES - 1);
            self.all.push(Home {
                disk,
                first: u64::MAX,
                last: 0,
                latest: None,
                covered: BTreeMap::new(),
                changes: None,
            });
            self.all.len() - 1
        });
        let home = &mut self.all[at];
        let mut is_news = home.changes.replace(changes) != Some(changes)
            && home.note_points(&points(), home.latest().saturating_add(1));
        // The table may be an instant off.
        for point in path.ancestors().filter_map(Path::to_str) {
            if home.covered.remove(point).is_some() {
                (is_news, home.changes) = (true, None);
            }
        }
        home.latest = Some(home.latest().max(admitted));
        if admitted < home.first || home.last < admitted.saturating_add(MARGIN_MICROS) {
            home.first = home.first.min(admitted);
            home.last = home.last.max(admitted.saturating_add(2 * MARGIN_MICROS));
            is_news = true;
        }
        if is_news {
            let _ = self.has_changed.try_send(());
        }
    }

    /// Another disk that may have had the path for that coflow. The deepest is the likeliest.
    fn away(&self, path: &Path, present: &Disk, admitted: u64) -> Option<Arc<Disk>> {
        let homes = self.all.iter().filter(|it| it.may_have(path, admitted));
        let others = homes.map(|it| &it.disk).filter(|it| ***it != *present);
        others.max_by_key(|it| &it.point).cloned()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn disk(point: &str, kind: &str) -> Arc<Disk> {
        Arc::new(Disk {
            point: point.into(),
            root: "/".into(),
            kind: kind.into(),
            birth: None,
            id: None,
            stack: None,
        })
    }

    fn homes() -> (Homes, mpsc::Receiver<()>) {
        let (has_changed, writes) = mpsc::sync_channel(9);
        let (all, mounted) = Default::default();
        let homes = Homes {
            all,
            mounted,
            has_changed,
        };
        (homes, writes)
    }

    /// Notes a path while `/d` is mounted, or is not.
    fn note(homes: &mut Homes, disk: &Arc<Disk>, path: &str, admitted: u64, is_mounted: bool) {
        let points = || Vec::from_iter(is_mounted.then(|| "/d".into()));
        let table = (is_mounted.into(), points);
        homes.note(disk.clone(), path.as_ref(), admitted, table);
    }

    #[test]
    fn a_disk_is_away_only_for_its_own_paths_and_coflows() {
        let (mut homes, writes) = homes();
        let [top, own, other, cover] =
            [("/", "a"), ("/d", "a"), ("/d", "b"), ("/d/e", "a")].map(|it| disk(it.0, it.1));
        for admitted in 5..100 {
            note(&mut homes, &top, "/f", admitted, true);
            note(&mut homes, &own, "/d/f", admitted, true);
        }
        assert_eq!(writes.try_iter().count(), 2);
        let is_away =
            |path: &str, present, admitted| homes.away(path.as_ref(), present, admitted).is_some();
        assert!(is_away("/d/f", &top, 9) && is_away("/d/f", &other, 9));
        assert!(is_away("/d/e/f", &cover, 9));
        assert!(!is_away("/d/f", &own, 9) && !is_away("/de/f", &top, 9));
        assert!(!is_away("/d/f", &other, 4) && !is_away("/d/f", &other, 100));
    }

    /// Through a link, the name that is opened need not show what it lies beneath.
    #[test]
    fn a_disk_that_returns_hides_what_was_opened_beneath_it() {
        for (name, is_seen_mounted) in [("/link", false), ("/d/f", true)] {
            let (mut homes, _writes) = homes();
            let (top, own) = (disk("/", "a"), disk("/d", "a"));
            for admitted in [5, 7] {
                note(&mut homes, &top, "/f", admitted, true);
                note(&mut homes, &own, "/d/f", admitted, true);
                if admitted == 5 {
                    note(&mut homes, &top, name, 6, is_seen_mounted);
                }
            }
            for _before_and_after_a_restart in 0..2 {
                let away = [6, 7].map(|it| homes.away("/d/f".as_ref(), &own, it).is_some());
                assert_eq!(away, [true, false], "{name}");
                let stored = serde_json::to_string(&homes.all).unwrap();
                homes.all = serde_json::from_str(&stored).unwrap();
            }
        }
    }
}
