//! Remembers which disks each coflow's sources were opened on, so that one which is away is not taken for their deletion.
//!
//! A drain lets a sender go if its source is gone or changed. **Neither is said of a path that leads to another disk than
//! one which may have had it.** A disk is noted with a span of admissions, so that a source costs no write of its own.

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
}

#[derive(Serialize, Deserialize)]
struct Home {
    disk: Arc<Disk>,
    /// The tickets' own times, so that no two clocks are compared.
    first: u64,
    last: u64,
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
pub(super) fn note(file: &File, admitted: u64) {
    if let Some(disk) = disk_of(file) {
        with(|it| it.note(disk, admitted));
    }
}

/// Why that coflow's source may be whole, whatever its path gives now. It may wait for a disk.
pub(super) fn doubt(path: &str, admitted: u64) -> Option<Error> {
    let locate = |name| open(name, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok();
    let present = disk_of(Path::new(path).ancestors().find_map(locate)?)?;
    let is_other = |it: &Home| it.covers(admitted) && it.disk != present;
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
    fn covers(&self, admitted: u64) -> bool {
        (self.first..=self.last).contains(&admitted)
    }
}

impl Homes {
    fn note(&mut self, disk: Arc<Disk>, admitted: u64) {
        let last = admitted.saturating_add(2 * MARGIN_MICROS);
        match self.all.iter_mut().find(|it| it.disk == disk) {
            Some(home) if home.covers(admitted) && home.covers(last - MARGIN_MICROS) => return,
            Some(home) => (home.first, home.last) = (home.first.min(admitted), home.last.max(last)),
            None => {
                self.all.sort_by_key(|it| std::cmp::Reverse(it.last));
                self.all.truncate(MOST_HOMES - 1);
                let first = admitted;
                self.all.push(Home { disk, first, last });
            }
        }
        let _ = self.has_changed.try_send(());
    }

    /// A disk that has gone from the path, or that one with no source of that coflow has covered.
    fn away(&self, path: &Path, present: &Disk, admitted: u64) -> Option<Arc<Disk>> {
        let homes = self.all.iter().filter(|it| it.covers(admitted));
        let is_home = homes.clone().any(|it| *it.disk == *present);
        let mut others = homes
            .map(|it| &it.disk)
            .filter(|it| ***it != *present && path.starts_with(&it.point));
        others
            .find(|it| !is_home || it.point.starts_with(&present.point))
            .cloned()
    }
}

#[cfg(test)]
#[test]
fn a_disk_is_away_only_for_its_own_paths_and_coflows() {
    let disk = |point: &str, kind: &str| {
        let (point, root, kind, birth) = (point.into(), "/".into(), kind.into(), None);
        Arc::new(Disk {
            point,
            root,
            kind,
            birth,
            id: None,
        })
    };
    let (has_changed, writes) = mpsc::sync_channel(9);
    let (all, mounted) = Default::default();
    let mut homes = Homes {
        all,
        mounted,
        has_changed,
    };
    let [top, own, other, cover] =
        [("/", "a"), ("/d", "a"), ("/d", "b"), ("/d/e", "a")].map(|it| disk(it.0, it.1));
    for admitted in 5..100 {
        homes.note(top.clone(), admitted);
        homes.note(own.clone(), admitted);
    }
    assert_eq!(writes.try_iter().count(), 2);
    let is_away =
        |path: &str, present, admitted| homes.away(path.as_ref(), present, admitted).is_some();
    assert!(is_away("/d/f", &top, 9) && is_away("/d/f", &other, 9) && is_away("/d/e/f", &cover, 9));
    assert!(!is_away("/d/f", &own, 9) && !is_away("/de/f", &top, 9));
    assert!(!is_away("/d/f", &other, 4) && !is_away("/d/f", &other, 3 * MARGIN_MICROS));
}
