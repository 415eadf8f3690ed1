//! The journal: two files that alternate. The current one starts with a snapshot, and gains a
//! frame of changes at each sync. When it is full, a new snapshot starts the other.
//!
//! Both files are allocated ahead and overwritten in place. So a sync changes no metadata, and
//! deletions can be recorded on a full disk.

use std::hash::{BuildHasher, RandomState};
use std::io;

use crate::buffer::{Buffer, Pool};
use crate::catalog::Catalog;
use crate::disk::{BLOCK, Disk, File};
use crate::error::{Context, Error, is_full};
use crate::frame::{self, HEADER_BYTES, Scanner};

const NAMES: [&str; 2] = ["journal-0", "journal-1"];

/// The size of each file on an idle host.
const LEAST_CAPACITY: u64 = 128 << 10;

/// A file holds at least this many times its snapshot, which spreads the snapshot's cost.
const SNAPSHOTS_PER_FILE: u64 = 3;

/// What one sync adds to the journal, encoded where its frame will be.
pub struct Update {
    buffer: Buffer,
    table_bytes: usize,
    is_snapshot: bool,
}

impl Update {
    pub fn changes(pool: &Pool, encoded: &[u8]) -> Self {
        let table_bytes = encoded.len();
        let mut buffer = pool.take(frame::frame_bytes(0, table_bytes), false);
        buffer[HEADER_BYTES..][..table_bytes].copy_from_slice(encoded);
        Self {
            buffer,
            table_bytes,
            is_snapshot: false,
        }
    }

    pub fn snapshot(pool: &Pool, catalog: &Catalog) -> Self {
        let most = catalog.snapshot_bytes() as usize;
        let mut buffer = pool.take(frame::frame_bytes(0, most), false);
        let mut table = io::Cursor::new(&mut buffer[HEADER_BYTES..][..most]);
        catalog.snapshot(&mut table);
        let table_bytes = table.position() as usize;
        Self {
            buffer,
            table_bytes,
            is_snapshot: true,
        }
    }
}

pub struct Journal {
    files: [Box<dyn File>; 2],
    current: usize,
    /// The generation in the upper half. The lower is random, which tells apart two attempts at
    /// the same generation.
    stream: u64,
    sequence: u64,
    offset: u64,
    capacity: u64,
}

impl Journal {
    /// Replays the newest sound generation up to its first unsound frame. That always gives a
    /// state that the store once had. `damage` hears if a later state was lost.
    pub fn recover(
        disk: &dyn Disk,
        pool: &Pool,
        damage: &mut Vec<String>,
    ) -> Result<(Self, Catalog), Error> {
        let files = [open(disk, NAMES[0])?, open(disk, NAMES[1])?];
        let mut journal = Self {
            files,
            current: 1,
            stream: 0,
            sequence: 0,
            offset: 0,
            capacity: 0,
        };
        let mut catalog = Catalog::default();
        let [first, second] = [0, 1].map(|file| {
            let header = Scanner::new(&*journal.files[file], pool).header(0);
            header
                .map(|header| (header.map(|h| h.stream.get()), file))
                .to("read", NAMES[file])
        });
        let (first, second) = (first?, second?);
        for (stream, file) in [first.max(second), first.min(second)] {
            if let Some(stream) = stream
                && journal.sequence == 0
            {
                journal
                    .replay(file, stream, pool, &mut catalog)
                    .to("read", NAMES[file])?;
            }
        }
        if let Some(stream) = journal.newest_lost_stream(pool).to("read", "the journal")? {
            damage.push("the journal is corrupt, so its latest changes are lost".into());
            // Appending here could join up with the frames beyond the damage.
            (journal.stream, journal.capacity) = (stream, 0);
        }
        Ok((journal, catalog))
    }

    fn replay(
        &mut self,
        file: usize,
        stream: u64,
        pool: &Pool,
        catalog: &mut Catalog,
    ) -> io::Result<()> {
        let mut scanner = Scanner::new(&*self.files[file], pool);
        while let Some(header) = scanner.header(self.offset)?
            && (header.stream.get(), header.sequence.get()) == (stream, self.sequence)
            && let Some((_, mut table)) =
                header.split(scanner.bytes(self.offset, header.frame_bytes())?)
        {
            while !table.is_empty() {
                let (change, rest) = postcard::take_from_bytes(table).map_err(io::Error::other)?;
                catalog.apply(change);
                table = rest;
            }
            self.sequence += 1;
            self.offset += header.frame_bytes() as u64;
        }
        if self.sequence > 0 {
            (self.current, self.stream) = (file, stream);
            self.capacity = self.files[file].size()?;
        }
        Ok(())
    }

    /// A crash tears only the last frame. One that follows an unsound frame proves corruption.
    fn newest_lost_stream(&self, pool: &Pool) -> io::Result<Option<u64>> {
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
                if stream >= self.stream && sequence > torn {
                    newest = newest.max(Some(stream));
                }
            }
        }
        Ok(newest)
    }

    pub fn has_room(&self, change_bytes: usize) -> bool {
        self.offset + frame::frame_bytes(0, change_bytes) as u64 <= self.capacity
    }

    /// Whether a new snapshot would let the files shrink by much.
    pub fn is_oversized(&self, catalog: &Catalog) -> bool {
        self.capacity > LEAST_CAPACITY.max(16 * catalog.snapshot_bytes())
    }

    /// Writes and syncs. It can be repeated after it fails for lack of space.
    pub fn write(&mut self, update: &mut Update) -> Result<(), Error> {
        if update.is_snapshot {
            return self.start_generation(update);
        }
        let place = (self.current, self.offset);
        self.offset += self.write_frame(place, self.stream, self.sequence, update)?;
        self.sequence += 1;
        Ok(())
    }

    fn start_generation(&mut self, snapshot: &mut Update) -> Result<(), Error> {
        let least = SNAPSHOTS_PER_FILE * frame::frame_bytes(0, snapshot.table_bytes) as u64;
        let wanted = least.next_power_of_two().max(LEAST_CAPACITY);
        let next = 1 - self.current;
        for file in [next, self.current] {
            reserve(&*self.files[file], wanted).to("grow", NAMES[file])?;
        }
        let salt = RandomState::new().hash_one(()) >> 32;
        let stream = ((self.stream >> 32) + 1) << 32 | salt;
        self.offset = self.write_frame((next, 0), stream, 0, snapshot)?;
        (self.current, self.stream, self.sequence) = (next, stream, 1);
        for (file, name) in self.files.iter().zip(NAMES) {
            if file.size().to("measure", name)? > wanted {
                file.truncate(wanted).to("shrink", name)?;
            }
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
    ) -> Result<u64, Error> {
        let frame = frame::seal(&mut update.buffer, stream, sequence, 0, update.table_bytes);
        self.files[file]
            .write_at(frame, offset)
            .to("write", NAMES[file])?;
        self.files[file]
            .sync()
            .map_err(|cause| Error::sync(NAMES[file], cause))?;
        Ok(frame.len() as u64)
    }
}

/// The sync comes first because a killed process leaves writes that only the cache holds.
fn open(disk: &dyn Disk, name: &str) -> Result<Box<dyn File>, Error> {
    let file = disk.open(name, true).to("open", name)?;
    reserve(&*file, LEAST_CAPACITY).to("grow", name)?;
    file.sync().to("sync", name)?;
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
