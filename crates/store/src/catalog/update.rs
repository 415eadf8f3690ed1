//! A frame of the journal, in memory.

use std::io::{self, Write};

use zerocopy::IntoBytes;

use crate::buffer::{Buffer, Pool};
use crate::catalog::Change;
use crate::catalog::history::Version;
use crate::crc;
use crate::disk::{BLOCK, File};
use crate::frame::{self, HEADER_BYTES, Header};

/// A draft is written in parts of this size, so that other writes can pass.
const PART_BYTES: usize = 1 << 20;

/// What one sync adds to the journal, encoded where its frame will be.
pub struct Update {
    buffer: Buffer,
    table_bytes: usize,
    pub is_snapshot: bool,
    /// The length and checksum of the blocks after the first that a draft has written and left out.
    written: Option<(usize, u32)>,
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
            written: None,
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

    pub fn is_draft(&self) -> bool {
        self.written.is_some()
    }

    pub fn frame_bytes(&self) -> u64 {
        let written = self.written.map_or(0, |(bytes, _)| bytes);
        frame::frame_bytes(0, self.table_bytes + written) as u64
    }

    /// Writes what a draft has gathered, if that makes a part, so that it is never whole in memory.
    pub fn spill(&mut self, file: &dyn File) -> io::Result<()> {
        match self.table_bytes < PART_BYTES {
            true => Ok(()),
            false => self.write_middle(file),
        }
    }

    /// Writes and syncs all but the first block and the last, and returns those. Without the first,
    /// which has the header, the frame counts for nothing.
    pub fn draft(mut self, pool: &Pool, file: &dyn File) -> io::Result<Self> {
        self.write_middle(file)?;
        file.sync()?;
        let mut ends = Self {
            buffer: pool.take(2 * BLOCK, false),
            table_bytes: 0,
            ..self
        };
        ends.add(pool, &self.buffer[HEADER_BYTES..][..self.table_bytes]);
        Ok(ends)
    }

    /// Writes the whole blocks after the first, and leaves them out.
    fn write_middle(&mut self, file: &dyn File) -> io::Result<()> {
        let end = HEADER_BYTES + self.table_bytes;
        let middle = BLOCK..BLOCK.max(end - end % BLOCK);
        let (mut written, mut checksum) = self.written.unwrap_or_default();
        for part in self.buffer[middle.clone()].chunks(PART_BYTES) {
            file.write_at(part, (BLOCK + written) as u64)?;
            checksum = crc::join(checksum, frame::checksum(part), part.len() as u32);
            written += part.len();
        }
        self.buffer.copy_within(middle.end.min(end)..end, BLOCK);
        self.table_bytes -= middle.len();
        self.written = Some((written, checksum));
        Ok(())
    }

    /// Brings a draft to `version` with the changes `since` it was taken.
    pub fn finish(mut self, pool: &Pool, version: Version, since: &[u8]) -> Self {
        Change::Version(version).encode(&mut self.buffer[HEADER_BYTES..][..Version::BYTES]);
        self.add(pool, since);
        self
    }

    /// Writes what is left of the frame, which starts at `offset`.
    pub fn write(
        &mut self,
        file: &dyn File,
        offset: u64,
        stream: u64,
        sequence: u64,
    ) -> io::Result<()> {
        let Some((written, checksum)) = self.written.filter(|(bytes, _)| *bytes > 0) else {
            let frame = frame::seal(&mut self.buffer, stream, sequence, 0, self.table_bytes);
            return file.write_at(frame, offset);
        };
        let end = HEADER_BYTES + self.table_bytes;
        let (first, last) = self.buffer[..end.next_multiple_of(BLOCK)].split_at_mut(BLOCK);
        let (table, padding) = last.split_at_mut(end - BLOCK);
        padding.fill(0);
        let checksum = crc::join(
            frame::checksum(&first[HEADER_BYTES..]),
            checksum,
            written as u32,
        );
        let checksum = crc::join(checksum, frame::checksum(table), table.len() as u32);
        let header = Header::new(sequence, 0, self.table_bytes + written, checksum);
        first[..HEADER_BYTES].copy_from_slice(header.for_stream(stream).as_bytes());
        file.write_at(last, offset + (BLOCK + written) as u64)?;
        file.write_at(first, offset)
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
