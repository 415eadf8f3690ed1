//! Tells the owner what the [roster](crate::catalog::roster) says is lost or awaited, and takes its word on that.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;

use super::{Store, amend};
use crate::catalog::history::{DiskId, Header, StartId, State};
use crate::catalog::roster::Claim;
use crate::directory::mounts::{add_markers, names};
use crate::event::Event;
use crate::journal;
use crate::queue::seat::Part;
use crate::storage::Storage;

/// Starts the name of an empty file in a state directory. The name of the machine's last start follows.
const START_PREFIX: &str = "start-";

/// What an operator calls a disk whose path is not known.
fn unlisted_name(disk: DiskId) -> String {
    format!("disk-{disk:016x}")
}

pub fn last_starts(states: &[PathBuf]) -> Vec<StartId> {
    let parse = |name: String| u64::from_str_radix(name.strip_prefix(START_PREFIX)?, 16).ok();
    Vec::from_iter(states.iter().flat_map(|it| names(it)).filter_map(parse))
}

/// Has the state directories remember this start, of which the disks that it lacks know nothing. They forget the
/// earlier ones that it has absorbed, or all if the owner `has_made_up` for the rest.
pub fn note_start(storage: &Storage, has_made_up: bool) {
    let State { version, header } = storage.ledger.lock().catalog.state();
    let name = |start| format!("{START_PREFIX}{start:016x}");
    for state in &storage.options.state_directories {
        add_markers(state, &[name(version.start)].into());
        for &start in &storage.options.last_starts {
            if has_made_up || header.knows(start) {
                let _ = fs::remove_file(state.join(name(start)));
            }
        }
    }
}

impl Store {
    fn has_read_all(&self) -> bool {
        !(self.storage.volumes.iter()).any(|it| it.unread.load(Relaxed))
    }

    /// Whether records may be lost: no listed directory is still to be read, and some disk is not among them.
    pub fn has_lost_journal(&self) -> bool {
        self.has_read_all() && self.storage.ledger.lock().catalog.header.lacks_journal()
    }

    /// The owner has written down that those records are lost.
    pub fn give_up_journals(&self) {
        let storage = self.storage.clone();
        self.storage.gauges.run(move || {
            amend(&storage, Header::give_up);
            note_start(&storage, true);
        });
    }

    /// Names a journal that is in no listed directory and may yet come, and says what an operator can do.
    pub fn awaited_journal(&self) -> Option<String> {
        let header = &self.storage.ledger.lock().catalog.header;
        if let Some(&moved) = header.awaited.first() {
            return Some(format!(
                "the files {}, which have left its directory. Stop it, and move the segment-* files back or list \
                 their new directory. To give them up, run `tagflow restore accept`",
                journal::pattern(moved)
            ));
        }
        let unsure = unlisted_name(header.absent(Claim::Unsure).pop_first()?);
        (self.has_read_all() && !header.lacks_journal()).then(|| {
            format!(
                "a disk that 0.5.0 used in its last run, and that no listed directory is. If that run removed or \
                 replaced it, run `tagflow disk remove {unsure}`. Otherwise list it again, or add `--give-up` to \
                 give up what only it has"
            )
        })
    }

    /// Whether the directories that cannot be read have no record that the owner lacks. They may still have flows.
    pub fn are_missing_disks_excused(&self) -> bool {
        let header = &self.storage.ledger.lock().catalog.header;
        let mut unread = (self.storage.volumes.iter()).filter(|it| it.unread.load(Relaxed));
        header.is_whole() && unread.all(|it| header.roster.excuses(&it.disk.name()))
    }

    /// Has later starts do without the disks that have failed since they were read. If the owner `is_vouched_for`, it
    /// has given the store all of its earlier records again, so they also do without every journal that is away.
    pub fn excuse_absent_journals(&self, is_vouched_for: bool) {
        // Nothing else could show that a later start had only such a disk.
        if !is_vouched_for && self.storage.options.state_directories.is_empty() {
            return;
        }
        let storage = self.storage.clone();
        self.storage.gauges.run(move || {
            let mut ledger = storage.ledger.lock();
            let (mut working, mut paths) = (Vec::new(), Vec::new());
            for (at, seat) in storage.queue.lock().seats.iter().enumerate() {
                match (seat.fault(Part::Journal), ledger.disk_ids[at]) {
                    (None, disk) => working.extend(disk),
                    (Some(_), None) if !is_vouched_for => {}
                    (Some(_), _) => paths.push(storage.volumes[at].disk.name()),
                }
            }
            ledger.amend(|header| {
                header.excuse(&working, is_vouched_for);
                header.roster.excused_paths.extend(paths);
            });
            drop(ledger);
            amend(&storage, |_| ());
            note_start(&storage, is_vouched_for);
        });
    }

    /// Takes an operator's word on a disk that 0.5.0 may have removed. Returns whether `name` is such a disk's.
    pub(super) fn settle_unsure(&self, name: &Path, is_lost: bool) -> bool {
        let mut unsure = (self.storage.ledger.lock().catalog.header).absent(Claim::Unsure);
        unsure.retain(|&disk| name == Path::new(&unlisted_name(disk)));
        if unsure.is_empty() || !self.has_read_all() {
            return false;
        }
        amend(&self.storage, |Header { roster, .. }| match is_lost {
            true => roster.change(&[Claim::Unsure], Claim::Due, |it| unsure.contains(&it)),
            false => (roster.entries)
                .retain(|it| it.claim != Claim::Unsure || !unsure.contains(&it.disk)),
        });
        self.storage.post(vec![Event::AllRead]);
        self.storage.announce();
        true
    }
}
