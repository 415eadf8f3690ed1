//! One disk's copy of the journal: two files that alternate. The current one starts with a snapshot, and gains a
//! frame of changes at each sync. When it is full, a new snapshot starts the other.
//!
//! Both files are allocated ahead and overwritten in place. So a sync changes no metadata, and
//! deletions can be recorded on a full disk. A large snapshot is first written as a *draft*, while
//! frames go on in the current file.
//!
//! Each start gives the files new names, once they hold its first snapshot. So no backup of an earlier
//! start, and no other disk's copy, can take their place.
//!
//! `journal/store-threads.md` has the measurements behind its numbers.

pub mod format_3;
pub mod reached;
pub mod replay;
pub mod restore;

use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use self::reached::{Reached, parse_fields};
use crate::buffer::Pool;
use crate::catalog::Catalog;
use crate::catalog::history::{Name, Version};
use crate::catalog::update::Update;
use crate::disk::{Access, BLOCK, Disk, File};
use crate::error::{Context, Error, is_full};
use crate::frame;
use crate::options::Options;
use crate::random::random;

/// It matches `segment-*`, so that a journal goes along wherever the segments are moved.
const PREFIX: &str = "segment-journal-";

/// The size of each file on an idle host.
const LEAST_CAPACITY: u64 = 128 << 10;

/// A file holds at least this many times its snapshot, which spreads the snapshot's cost.
const SNAPSHOTS_PER_FILE: u64 = 3;

/// Up to this size a journal starts again within a commit, in about a millisecond.
const MOST_SMALL_CAPACITY: u64 = 1 << 20;

/// So much of a file is filled with zeros as it grows, in steps that hold up other writes little. A larger
/// file's would take a device longer than they save.
const MOST_ZEROS: u64 = 16 << 20;
const ZEROS_STEP: usize = 512 << 10;

/// What the names of a journal's two files start with.
pub fn stem(Name { disk, start }: Name) -> String {
    format!("{PREFIX}{disk:016x}-{start:016x}")
}

pub fn parse_stem(stem: &str) -> Option<Name> {
    let [disk, start] = parse_fields(stem.strip_prefix(PREFIX)?)?;
    Some(Name { disk, start })
}

/// Matches the names of a journal's files, for an operator who looks for them.
pub fn pattern(name: Name) -> String {
    format_3::pattern(name).unwrap_or_else(|| stem(name) + "-*")
}

pub fn file_name(stem: &str, file: usize) -> String {
    format!("{stem}-{file}")
}

/// If the file is one of a journal's, in any format.
pub fn stem_of(file: &str) -> Option<&str> {
    let stem = file.strip_suffix("-0").or(file.strip_suffix("-1"))?;
    (stem.starts_with(PREFIX) || format_3::is_journal(stem)).then_some(stem)
}

/// Where a directory's copy is to be written, as [planned](crate::recovery::plan).
pub struct Home {
    pub name: Name,
    /// Of the files that it takes over, or creates.
    pub stem: String,
    /// The one that has their latest state, and a stream that the next must be later than.
    pub current: usize,
    pub stream: u64,
    /// The [mark](crate::journal::reached) that it takes over.
    pub mark: Option<String>,
    /// The files that say nothing more, once it has its first snapshot.
    pub spent: Vec<String>,
}

/// The file that is not the current one.
pub struct Spare {
    file: Arc<dyn File>,
    /// What it should take, or has been made to.
    size: u64,
    failed: bool,
}

/// Work on the spare file.
pub struct Renewal {
    pub spare: Arc<Mutex<Spare>>,
    /// Otherwise it only needs the current one's size.
    pub drafts: bool,
}

impl Spare {
    /// After a failure there are no more drafts until a commit's own snapshot, which meets the cause.
    /// `take` makes the snapshot, and shows it to its argument as it grows.
    pub fn draft(
        &mut self,
        pool: &Pool,
        take: impl FnOnce(&mut dyn FnMut(&mut Update)) -> Update,
    ) -> Option<Update> {
        let (file, mut spilled) = (&*self.file, Ok(()));
        let snapshot = take(&mut |update| {
            if spilled.is_ok() {
                spilled = update.spill(file);
            }
        });
        self.size = capacity_for(&snapshot);
        let resized = spilled.and_then(|()| resize(file, self.size));
        let draft = resized.and_then(|()| snapshot.draft(pool, file));
        self.failed = draft.is_err();
        draft.ok()
    }

    pub fn fit(&mut self) {
        self.failed = resize(&*self.file, self.size).is_err();
    }
}

pub struct Journal {
    files: [Arc<dyn File>; 2],
    current: usize,
    /// Its holder may write to that file.
    spare: Arc<Mutex<Spare>>,
    /// The generation in the upper half. The lower is random, which tells apart two attempts at
    /// the same generation.
    stream: u64,
    sequence: u64,
    offset: u64,
    capacity: u64,
    name: Name,
    /// The files' present names.
    names: [String; 2],
    /// Until they have been removed.
    spent: Option<Vec<String>>,
    pub reached: Reached,
}

impl Journal {
    /// Changes nothing that the files hold. The first write must be a snapshot.
    pub fn open(disk: &dyn Disk, home: Home) -> Result<Self, Error> {
        let names = [0, 1].map(|file| file_name(&home.stem, file));
        let [first, second] = names.each_ref().map(|name| open(disk, name));
        let files: [Arc<dyn File>; 2] = [first?.into(), second?.into()];
        disk.sync().to("sync", &disk.name())?;
        let spare = Spare {
            file: files[1 - home.current].clone(),
            size: LEAST_CAPACITY,
            failed: false,
        };
        Ok(Self {
            files,
            current: home.current,
            spare: Arc::new(Mutex::new(spare)),
            stream: home.stream,
            sequence: 0,
            offset: 0,
            capacity: 0,
            name: home.name,
            names,
            spent: Some(home.spent),
            reached: Reached::new(home.mark),
        })
    }

    /// Brings the directory's names up to date with what has been synced: first the files' own, then the
    /// mark, and only then does it remove what is spent. A disk that takes no new name can still keep
    /// its journal, and is tried again with the next note.
    pub fn note(&mut self, disk: &dyn Disk, options: &Options) {
        let is_named = self.spent.is_none() || self.take_name(disk).is_ok();
        if (self.reached).note(disk, is_named.then_some(self.name), options)
            && let Some(spent) = self.spent.take_if(|_| disk.sync().is_ok())
        {
            for file in spent {
                // One that stays is covered, and the next start removes it.
                let _ = disk.remove(&file);
            }
            let _ = Reached::leave_fixed(disk, self.name);
            let _ = disk.sync();
        }
    }

    /// Whether its files' names have its disk's ID, which those that it takes over from another lack until it is written.
    pub fn bears_id(&self) -> bool {
        let name = stem_of(&self.names[0]).and_then(parse_stem);
        name.is_some_and(|it| it.disk == self.name.disk)
    }

    fn take_name(&mut self, disk: &dyn Disk) -> io::Result<()> {
        for file in [self.current, 1 - self.current] {
            let name = file_name(&stem(self.name), file);
            if self.names[file] != name {
                disk.rename(&self.names[file], &name)?;
                self.names[file] = name;
            }
        }
        disk.sync()
    }

    /// What its two files take beyond those of an idle host.
    pub fn growth(&self) -> u64 {
        2 * self.capacity.saturating_sub(LEAST_CAPACITY)
    }

    pub fn has_room(&self, change_bytes: usize) -> bool {
        self.offset + frame::frame_bytes(0, Version::BYTES + change_bytes) as u64 <= self.capacity
    }

    /// Whether a new snapshot would let the files shrink by much.
    pub fn is_oversized(&self, catalog: &Catalog) -> bool {
        self.capacity > LEAST_CAPACITY.max(16 * catalog.snapshot_bytes())
    }

    /// Whether a commit of so many bytes should start again from a snapshot. A large journal
    /// rather grows until its draft is ready.
    pub fn wants_snapshot(&self, catalog: &Catalog, change_bytes: usize) -> bool {
        let is_due =
            self.is_oversized(catalog) || (change_bytes > 0 && !self.has_room(change_bytes));
        is_due && !self.uses_drafts(catalog)
    }

    /// The last quarter of a file is for the changes that come while a draft is written.
    pub fn wants_draft(&self, catalog: &Catalog) -> bool {
        let is_due = self.is_oversized(catalog) || self.offset > self.capacity / 4 * 3;
        is_due && self.uses_drafts(catalog)
    }

    fn uses_drafts(&self, catalog: &Catalog) -> bool {
        let is_large = self.capacity.max(catalog.snapshot_bytes()) > MOST_SMALL_CAPACITY;
        is_large && self.capacity > 0 && !self.spare.try_lock().is_ok_and(|spare| spare.failed)
    }

    pub fn renewal(&self, drafts: bool) -> Renewal {
        let spare = self.spare.clone();
        Renewal { spare, drafts }
    }

    /// Writes and syncs. It can be repeated after it fails for lack of space. A snapshot calls
    /// `void_draft` once it has the spare file to itself.
    pub fn write(&mut self, update: &mut Update, void_draft: impl FnOnce()) -> Result<(), Error> {
        if update.is_snapshot {
            return self.start_generation(update, void_draft);
        }
        self.write_frame(
            (self.current, self.offset),
            self.stream,
            self.sequence,
            update,
        )?;
        self.offset += update.frame_bytes();
        self.sequence += 1;
        Ok(())
    }

    fn start_generation(
        &mut self,
        snapshot: &mut Update,
        void_draft: impl FnOnce(),
    ) -> Result<(), Error> {
        let (spare, next) = (self.spare.clone(), 1 - self.current);
        let mut spare = spare.lock().expect("no holder panics");
        void_draft();
        // A draft's own file has its size, and the other gets it later.
        let resized = if snapshot.is_draft() {
            &[][..]
        } else {
            &[next, self.current]
        };
        if !snapshot.is_draft() {
            spare.size = capacity_for(snapshot);
        }
        for &file in resized {
            reserve(&*self.files[file], spare.size).to("grow", &self.names[file])?;
        }
        let salt = random() >> 32;
        let stream = ((self.stream >> 32) + 1) << 32 | salt;
        self.write_frame((next, 0), stream, 0, snapshot)?;
        (spare.file, spare.failed) = (self.files[self.current].clone(), false);
        (self.current, self.stream, self.sequence) = (next, stream, 1);
        self.offset = snapshot.frame_bytes();
        for &file in resized {
            resize(&*self.files[file], spare.size).to("shrink", &self.names[file])?;
        }
        self.capacity = self.files[next].size().to("measure", &self.names[next])?;
        Ok(())
    }

    fn write_frame(
        &self,
        (file, offset): (usize, u64),
        stream: u64,
        sequence: u64,
        update: &mut Update,
    ) -> Result<(), Error> {
        (update.write(&*self.files[file], offset, stream, sequence))
            .to("write", &self.names[file])?;
        self.files[file]
            .sync()
            .map_err(|cause| Error::sync(&self.names[file], cause))
    }
}

fn capacity_for(snapshot: &Update) -> u64 {
    let least = SNAPSHOTS_PER_FILE * snapshot.frame_bytes();
    least.next_power_of_two().max(LEAST_CAPACITY)
}

fn resize(file: &dyn File, size: u64) -> io::Result<()> {
    match file.size()? > size {
        true => file.truncate(size),
        false => reserve(file, size),
    }
}

fn open(disk: &dyn Disk, name: &str) -> Result<Box<dyn File>, Error> {
    let file = disk.open(name, Access::Create).to("open", name)?;
    reserve(&*file, LEAST_CAPACITY).to("grow", name)?;
    file.sync().to("sync", name)?;
    Ok(file)
}

/// On a full disk the journal makes do with the space that it has.
fn reserve(file: &dyn File, size: u64) -> io::Result<()> {
    let old = file.size()?;
    if old >= size {
        return Ok(());
    }
    let grown = file
        .reserve(size)
        .and_then(|()| write_zeros(file, old..size));
    grown.or_else(|error| if is_full(&error) { Ok(()) } else { Err(error) })
}

/// Space that is only set aside is as slow to sync as an append is (`journal/short-writes.md`).
fn write_zeros(file: &dyn File, added: Range<u64>) -> io::Result<()> {
    let (start, end) = (
        added.start.next_multiple_of(BLOCK as u64),
        added.end.min(MOST_ZEROS),
    );
    let mut zeros = Pool::default().take(ZEROS_STEP, false);
    for at in (start..end).step_by(ZEROS_STEP) {
        let zeros = &mut zeros[..ZEROS_STEP.min((end - at) as usize)];
        zeros.fill(0);
        file.write_at(zeros, at)?;
    }
    Ok(())
}
