//! The unit in which both segments and the journal are written: a header, flow bytes, a table,
//! and zeros up to the next block. The journal's frames have no flow bytes.

use std::io;

use rustix::io::Errno;
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::buffer::{BUFFER_BYTES, Buffer, Pool};
use crate::disk::{BLOCK, File};

const MAGIC: [u8; 8] = *b"Tagflow1";

pub const HEADER_BYTES: usize = size_of::<Header>();

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Header {
    magic: [u8; 8],
    /// Ties the frame to its segment, or to its generation of the journal.
    pub stream: U64,
    /// In a segment, the number of the first piece. In the journal, the frame's own number.
    pub sequence: U64,
    data_bytes: U64,
    table_bytes: U64,
    table_checksum: U32,
    /// Of all the fields above.
    checksum: U32,
}

impl Header {
    /// For [`Header::for_stream`].
    pub fn new(sequence: u64, data_bytes: usize, table_bytes: usize, table_checksum: u32) -> Self {
        Self {
            magic: MAGIC,
            stream: 0.into(),
            sequence: sequence.into(),
            data_bytes: (data_bytes as u64).into(),
            table_bytes: (table_bytes as u64).into(),
            table_checksum: table_checksum.into(),
            checksum: 0.into(),
        }
    }

    /// Of a frame that only leads to the next. Its table's checksum is wrong, so 0.3.0 skips it.
    pub fn void(frame_bytes: usize) -> Self {
        Self::new(0, frame_bytes - HEADER_BYTES, 0, !checksum(&[]))
    }

    pub fn is_void(&self) -> bool {
        self.table_bytes() == 0
    }

    /// The one that `bytes` start with, if it is sound.
    pub fn read(bytes: &[u8]) -> Option<Self> {
        Self::read_with(bytes, MAGIC)
    }

    /// The same, or the one that they would start with but for one flipped bit. No two sound headers are that close.
    pub fn mend(bytes: &[u8]) -> Option<Self> {
        Self::mend_with(bytes, MAGIC)
    }

    fn mend_with(bytes: &[u8], magic: [u8; 8]) -> Option<Self> {
        let found = *bytes.first_chunk::<HEADER_BYTES>()?;
        let difference = u64::from_le_bytes(*bytes.first_chunk()?) ^ u64::from_le_bytes(magic);
        (difference.count_ones() <= 1).then_some(())?;
        let flipped = |bit: usize| {
            let mut bytes = found;
            bytes[bit / 8] ^= 1 << (bit % 8);
            Self::read_with(&bytes, magic)
        };
        Self::read_with(bytes, magic).or_else(|| (0..8 * HEADER_BYTES).find_map(flipped))
    }

    /// What starts a block of a [reused](crate::segment::reused) file that is no frame.
    pub fn mark(magic: [u8; 8], salt: u64) -> Self {
        Self {
            magic,
            ..Self::new(0, 0, 0, 0)
        }
        .for_stream(salt)
    }

    /// Its salt.
    pub fn read_mark(bytes: &[u8], magic: [u8; 8]) -> Option<u64> {
        Some(Self::mend_with(bytes, magic)?.stream.get())
    }

    fn read_with(bytes: &[u8], magic: [u8; 8]) -> Option<Self> {
        let (header, _) = Self::read_from_prefix(bytes).ok()?;
        (header.magic == magic && header.checksum.get() == header.expected_checksum())
            .then_some(header)
    }

    /// Where its frame ends, if it can be that stream's frame at `start`.
    pub fn end_in(&self, stream: u64, start: u32) -> Option<u32> {
        let end = start.checked_add(self.frame_bytes().try_into().ok()?);
        end.filter(|_| self.stream.get() == stream)
    }

    pub fn data_bytes(&self) -> usize {
        self.data_bytes.get() as usize
    }

    pub fn table_bytes(&self) -> usize {
        self.table_bytes.get() as usize
    }

    fn expected_checksum(&self) -> u32 {
        checksum(&self.as_bytes()[..HEADER_BYTES - size_of::<U32>()])
    }

    pub fn for_stream(mut self, stream: u64) -> Self {
        self.stream = stream.into();
        self.checksum = self.expected_checksum().into();
        self
    }

    pub fn frame_bytes(&self) -> usize {
        frame_bytes(
            self.data_bytes.get() as usize,
            self.table_bytes.get() as usize,
        )
    }

    /// Splits a whole frame into its flow bytes and its table, if the table is sound.
    pub fn split<'a>(&self, frame: &'a [u8]) -> Option<(&'a [u8], &'a [u8])> {
        let (data, rest) = frame
            .get(HEADER_BYTES..)?
            .split_at_checked(self.data_bytes.get() as usize)?;
        let table = rest.get(..self.table_bytes.get() as usize)?;
        (checksum(table) == self.table_checksum.get()).then_some((data, table))
    }
}

/// CRC-32C.
pub fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

pub fn frame_bytes(data_bytes: usize, table_bytes: usize) -> usize {
    (HEADER_BYTES + data_bytes + table_bytes).next_multiple_of(BLOCK)
}

/// Pads the flow bytes and the table that are already in `buffer` to a whole frame, and returns
/// its header for [`Header::for_stream`].
pub fn lay_out(buffer: &mut [u8], sequence: u64, data_bytes: usize, table_bytes: usize) -> Header {
    let table = &buffer[HEADER_BYTES + data_bytes..][..table_bytes];
    let header = Header::new(sequence, data_bytes, table_bytes, checksum(table));
    buffer[HEADER_BYTES + data_bytes + table_bytes..header.frame_bytes()].fill(0);
    header
}

/// The same, with the header put in. Returns all of the frame.
pub fn seal(
    buffer: &mut [u8],
    stream: u64,
    sequence: u64,
    data_bytes: usize,
    table_bytes: usize,
) -> &[u8] {
    let header = lay_out(buffer, sequence, data_bytes, table_bytes).for_stream(stream);
    buffer[..HEADER_BYTES].copy_from_slice(header.as_bytes());
    &buffer[..header.frame_bytes()]
}

/// Reads a file's frames in large steps, for recovery. Nothing tells a bad sector from an error that will
/// pass, and a frame that is not found is soon freed. So a read that fails is the whole reading's failure.
pub struct Scanner<'a> {
    file: &'a dyn File,
    pool: &'a Pool,
    window: Buffer,
    start: u64,
    filled: usize,
    skips_bad_sectors: bool,
}

impl<'a> Scanner<'a> {
    pub fn new(file: &'a dyn File, pool: &'a Pool) -> Self {
        Self {
            file,
            pool,
            window: pool.take(BLOCK, false),
            start: 0,
            filled: 0,
            skips_bad_sectors: false,
        }
    }

    /// If `skips`, a bad sector costs only the frames that lie on it. That is for a reading that frees
    /// nothing, or for a disk that an operator has given up.
    pub fn skipping_bad_sectors(mut self, skips: bool) -> Self {
        self.skips_bad_sectors = skips;
        self
    }

    pub fn size(&self) -> io::Result<u64> {
        self.file.size()
    }

    /// The header at `offset`, if a sound one is there.
    pub fn header(&mut self, offset: u64) -> io::Result<Option<Header>> {
        Ok(Header::read(self.bytes(offset, BLOCK)?))
    }

    /// The file's first block, with no more read.
    pub fn first_block(&mut self) -> io::Result<&[u8]> {
        (self.start, self.filled) = (0, 0);
        self.filled = self.read(0, BLOCK, BLOCK)?;
        Ok(&self.window[..self.filled])
    }

    /// The `length` bytes at `offset`, or fewer where the file ends or a bad sector is skipped.
    pub fn bytes(&mut self, offset: u64, length: usize) -> io::Result<&[u8]> {
        if offset < self.start || offset + length as u64 > self.start + self.filled as u64 {
            let left = self.file.size()?.saturating_sub(offset) as usize;
            let step = left.min(length.max(BUFFER_BYTES)).next_multiple_of(BLOCK);
            if step > self.window.len() {
                self.window = self.pool.take(step, true);
            }
            self.start = offset;
            self.filled = 0;
            self.filled = self.read(offset, step, step.min(length))?;
        }
        let rest = &self.window[(offset - self.start) as usize..self.filled];
        Ok(&rest[..length.min(rest.len())])
    }

    /// An error in bytes that are `wanted` but not `needed` does not count.
    fn read(&mut self, offset: u64, wanted: usize, needed: usize) -> io::Result<usize> {
        let (file, window) = (self.file, &mut self.window);
        let mut read = |offset, bytes: usize| file.read_at(&mut window[..bytes], offset);
        match read(offset, wanted) {
            Err(error) if is_bad_sector(&error) => {}
            other => return other,
        }
        let last_block = file.size()?.saturating_sub(1) / BLOCK as u64 * BLOCK as u64;
        read(0, BLOCK).or_else(|_| read(last_block, BLOCK))?;
        match read(offset, needed) {
            Err(error) if self.skips_bad_sectors && is_bad_sector(&error) => Ok(0),
            other => other,
        }
    }
}

/// Whether a read failed because the bytes are gone, and not for a reason that will pass.
pub fn is_bad_sector(error: &io::Error) -> bool {
    [
        Errno::IO,
        Errno::NODATA,
        Errno::ILSEQ,
        Errno::BADMSG,
        Errno::UCLEAN,
    ]
    .iter()
    .any(|errno| Errno::from_io_error(error) == Some(*errno))
}

/// Whether a read failed for any reason but this process's own shortage or a file's wrong mode or link, as
/// when its file or its disk is gone. That is reason to fetch the bytes again, and never to free them.
pub fn is_gone(error: &io::Error) -> bool {
    let passing = [
        Errno::NOMEM,
        Errno::NOBUFS,
        Errno::MFILE,
        Errno::NFILE,
        Errno::INTR,
        Errno::AGAIN,
        Errno::ACCESS,
        Errno::LOOP,
    ];
    Errno::from_io_error(error).is_none_or(|errno| !passing.contains(&errno))
}
