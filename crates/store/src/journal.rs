//! One disk's copy of the journal: two files that alternate. The current one starts with a snapshot, and gains a
//! frame of changes at each sync. When it is full, a new snapshot starts the other.
//!
//! Both files are allocated ahead and overwritten in place. So a sync changes no metadata, and
//! deletions can be recorded on a full disk. A large snapshot is first written as a *draft*, while
//! frames go on in the current file.
//!
//! `journal/store-threads.md` has the measurements behind its numbers.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use crate::buffer::Pool;
use crate::catalog::{Catalog, Change, Version, random};
use crate::disk::{Access, BLOCK, Disk, File};
use crate::error::{Context, Error, is_full};
use crate::frame::{self, Scanner};
use crate::reached::Reached;
use crate::update::Update;

pub const NAMES: [&str; 2] = ["journal-0", "journal-1"];

/// The size of each file on an idle host.
const LEAST_CAPACITY: u64 = 128 << 10;

/// A file holds at least this many times its snapshot, which spreads the snapshot's cost.
const SNAPSHOTS_PER_FILE: u64 = 3;

/// Up to this size a journal starts again within a commit, in about a millisecond.
const MOST_SMALL_CAPACITY: u64 = 1 << 20;

/// What a copy was found to hold.
#[derive(Default)]
pub struct Found {
    /// `None` if it has never been written.
    pub version: Option<Version>,
    /// A later state was lost.
    pub corrupt: bool,
    /// Its last frame is unsound, which a crash explains as well as damage does.
    pub torn: bool,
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
    pub reached: Reached,
}

impl Journal {
    /// Replays the newest sound generation up to its first unsound frame. That always gives a
    /// state that the store once had. With no `catalog` it only finds the version.
    pub fn recover(
        disk: &dyn Disk,
        access: Access,
        pool: &Pool,
        catalog: Option<&mut Catalog>,
    ) -> Result<(Self, Found), Error> {
        Self::recover_from(disk, NAMES, access, pool, catalog)
    }

    /// The same for a copy whose files have these names.
    pub fn recover_from(
        disk: &dyn Disk,
        names: [&str; 2],
        access: Access,
        pool: &Pool,
        mut catalog: Option<&mut Catalog>,
    ) -> Result<(Self, Found), Error> {
        let [first, second] = names.map(|name| open(disk, name, access));
        let files: [Arc<dyn File>; 2] = [first?.into(), second?.into()];
        let spare = Spare {
            file: files[0].clone(),
            size: LEAST_CAPACITY,
            failed: false,
        };
        let mut journal = Self {
            files,
            current: 1,
            spare: Arc::new(Mutex::new(spare)),
            stream: 0,
            sequence: 0,
            offset: 0,
            capacity: 0,
            reached: Reached::default(),
        };
        let mut found = Found::default();
        let [first, second] = [0, 1].map(|file| {
            let header = Scanner::new(&*journal.files[file], pool).header(0);
            header
                .map(|header| (header.map(|h| h.stream.get()), file))
                .to("read", NAMES[file])
        });
        let (first, second) = (first?, second?);
        for (stream, file) in [first.max(second), first.min(second)] {
            if let Some(stream) = stream
                && found.version.is_none()
            {
                found.version = journal.replay(file, stream, pool, catalog.as_deref_mut())?;
            }
        }
        let lost = journal.newest_lost_stream(pool, &mut found.torn);
        if let Some(stream) = lost.to("read", "the journal")? {
            (found.corrupt, found.torn) = (true, false);
            // Appending here could join up with the frames beyond the damage.
            (journal.stream, journal.capacity) = (stream, 0);
        }
        journal.spare().file = journal.files[1 - journal.current].clone();
        Ok((journal, found))
    }

    fn replay(
        &mut self,
        file: usize,
        stream: u64,
        pool: &Pool,
        mut catalog: Option<&mut Catalog>,
    ) -> Result<Option<Version>, Error> {
        let (name, mut scanner) = (NAMES[file], Scanner::new(&*self.files[file], pool));
        // Formats 1 and 2 had one copy, and no version.
        let mut version = Version {
            lineage: stream,
            ..Version::default()
        };
        while let Some(header) = scanner.header(self.offset).to("read", name)?
            && (header.stream.get(), header.sequence.get()) == (stream, self.sequence)
            && let frame = scanner.bytes(self.offset, header.frame_bytes())
            && let Some((_, mut table)) = header.split(frame.to("read", name)?)
        {
            while !table.is_empty() {
                let decoded = postcard::take_from_bytes(table);
                let (change, rest) = decoded.map_err(|_| Error::Undecodable(name.into()))?;
                if let Change::Version(found) = change {
                    version = found;
                }
                let Some(catalog) = &mut catalog else { break };
                catalog.apply(change);
                table = rest;
            }
            self.sequence += 1;
            self.offset += header.frame_bytes() as u64;
        }
        if self.sequence > 0 {
            (self.current, self.stream) = (file, stream);
            self.capacity = self.files[file].size().to("measure", name)?;
        }
        Ok((self.sequence > 0).then_some(version))
    }

    /// A crash tears only the last frame. One that follows an unsound frame proves corruption.
    fn newest_lost_stream(&self, pool: &Pool, is_torn: &mut bool) -> io::Result<Option<u64>> {
        let mut newest = None;
        for file in &self.files {
            let mut scanner = Scanner::new(&**file, pool);
            for offset in (0..file.size()?).step_by(BLOCK) {
                let Some(header) = scanner.header(offset)? else {
                    continue;
                };
                let (stream, sequence) = (header.stream.get(), header.sequence.get());
                let torn = if stream == self.stream {
                    self.sequence
                } else {
                    0
                };
                *is_torn |= stream >= self.stream && sequence == torn;
                if stream >= self.stream && sequence > torn {
                    newest = newest.max(Some(stream));
                }
            }
        }
        Ok(newest)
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

    fn spare(&self) -> MutexGuard<'_, Spare> {
        self.spare.lock().expect("no holder panics")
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
            reserve(&*self.files[file], spare.size).to("grow", NAMES[file])?;
        }
        let salt = random() >> 32;
        let stream = ((self.stream >> 32) + 1) << 32 | salt;
        self.write_frame((next, 0), stream, 0, snapshot)?;
        (spare.file, spare.failed) = (self.files[self.current].clone(), false);
        (self.current, self.stream, self.sequence) = (next, stream, 1);
        self.offset = snapshot.frame_bytes();
        for &file in resized {
            resize(&*self.files[file], spare.size).to("shrink", NAMES[file])?;
        }
        self.capacity = self.files[next].size().to("measure", NAMES[next])?;
        Ok(())
    }

    fn write_frame(
        &self,
        (file, offset): (usize, u64),
        stream: u64,
        sequence: u64,
        update: &mut Update,
    ) -> Result<(), Error> {
        (update.write(&*self.files[file], offset, stream, sequence)).to("write", NAMES[file])?;
        self.files[file]
            .sync()
            .map_err(|cause| Error::sync(NAMES[file], cause))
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

/// The sync comes first because a killed process leaves writes that only the cache holds.
fn open(disk: &dyn Disk, name: &str, access: Access) -> Result<Box<dyn File>, Error> {
    let file = disk.open(name, access).to("open", name)?;
    if access != Access::Read {
        reserve(&*file, LEAST_CAPACITY).to("grow", name)?;
        file.sync().to("sync", name)?;
    }
    Ok(file)
}

/// On a full disk the journal makes do with the space that it has.
fn reserve(file: &dyn File, size: u64) -> io::Result<()> {
    if file.size()? >= size {
        return Ok(());
    }
    file.reserve(size)
        .or_else(|error| if is_full(&error) { Ok(()) } else { Err(error) })
}
