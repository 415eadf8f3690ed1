//! One disk's copy of the journal: two files that alternate. The current one starts with a snapshot, and gains a
//! frame of changes at each sync. When it is full, a new snapshot starts the other.
//!
//! Both files are allocated ahead and overwritten in place. So a sync changes no metadata, and
//! deletions can be recorded on a full disk.

use std::hash::{BuildHasher, RandomState};
use std::io::{self, Write};

use crate::buffer::{Buffer, Pool};
use crate::catalog::{Catalog, Change, Version};
use crate::disk::{Access, BLOCK, Disk, File};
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
    /// The `encoded` changes bring the copy to `version`.
    pub fn changes(pool: &Pool, version: Version, encoded: &[u8]) -> Self {
        let mut update = Self::snapshot(pool, version, encoded.len());
        update.add(pool, encoded);
        update.is_snapshot = false;
        update
    }

    /// An empty one, with room for `bytes`.
    pub fn snapshot(pool: &Pool, version: Version, bytes: usize) -> Self {
        let mut update = Self {
            buffer: pool.take(frame::frame_bytes(0, Version::BYTES + bytes), false),
            table_bytes: 0,
            is_snapshot: true,
        };
        Change::Version(version).encode(update.writer(pool));
        update
    }

    pub fn add(&mut self, pool: &Pool, encoded: &[u8]) {
        let (end, table_bytes) = (
            HEADER_BYTES + self.table_bytes,
            self.table_bytes + encoded.len(),
        );
        if frame::frame_bytes(0, table_bytes) > self.buffer.len() {
            let mut larger = pool.take(frame::frame_bytes(0, 2 * table_bytes), false);
            larger[..end].copy_from_slice(&self.buffer[..end]);
            self.buffer = larger;
        }
        self.buffer[end..][..encoded.len()].copy_from_slice(encoded);
        self.table_bytes = table_bytes;
    }

    pub fn writer<'a>(&'a mut self, pool: &'a Pool) -> impl Write + 'a {
        Table(self, pool)
    }
}

struct Table<'a>(&'a mut Update, &'a Pool);

impl Write for Table<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.add(self.1, bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// What a copy was found to hold.
#[derive(Default)]
pub struct Found {
    /// `None` if it has never been written.
    pub version: Option<Version>,
    /// A later state was lost.
    pub corrupt: bool,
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
    /// state that the store once had. With no `catalog` it only finds the version.
    pub fn recover(
        disk: &dyn Disk,
        access: Access,
        pool: &Pool,
        mut catalog: Option<&mut Catalog>,
    ) -> Result<(Self, Found), Error> {
        let [first, second] = NAMES.map(|name| open(disk, name, access));
        let mut journal = Self {
            files: [first?, second?],
            current: 1,
            stream: 0,
            sequence: 0,
            offset: 0,
            capacity: 0,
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
        if let Some(stream) = journal.newest_lost_stream(pool).to("read", "the journal")? {
            found.corrupt = true;
            // Appending here could join up with the frames beyond the damage.
            (journal.stream, journal.capacity) = (stream, 0);
        }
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
            count: 0,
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
        self.offset + frame::frame_bytes(0, Version::BYTES + change_bytes) as u64 <= self.capacity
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
