//! The layout of a segment in a file that has held another, and still has its bytes past the new frames.
//!
//! Those bytes were a tenant's to choose, and must never pass for a frame. So the file's first block, its
//! *lead*, has a random salt that is drawn after they were written, and every header needs it. And since the
//! file's length does not say where the frames end, each write is followed by an *end mark*.

use std::io;

use zerocopy::IntoBytes;

use crate::disk::{BLOCK, File};
use crate::frame::{HEADER_BYTES, Header};
use crate::index::SegmentId;

const LEAD: [u8; 8] = *b"TagflowR";
const END: [u8; 8] = *b"TagflowE";

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Layout {
    /// The frames fill the file.
    Fresh,
    Reused {
        salt: u64,
    },
}

impl Layout {
    /// `block` is scratch space.
    pub fn read(file: &dyn File, block: &mut [u8]) -> io::Result<Self> {
        let filled = file.read_at(&mut block[..BLOCK], 0)?;
        Ok(Self::of(&block[..filled]))
    }

    /// A lead with more than one flipped bit passes for none, so [the salt's file](super::salt_name) comes first.
    pub fn of(first_block: &[u8]) -> Self {
        Header::read_mark(first_block, LEAD).map_or(Self::Fresh, |salt| Self::Reused { salt })
    }

    pub fn salt(self) -> Option<u64> {
        match self {
            Self::Fresh => None,
            Self::Reused { salt } => Some(salt),
        }
    }

    /// The length of the lead, and of an end mark.
    pub fn mark_bytes(self) -> u32 {
        match self {
            Self::Fresh => 0,
            Self::Reused { .. } => BLOCK as u32,
        }
    }

    /// What the headers of this segment's frames have.
    pub fn stream(self, id: SegmentId) -> u64 {
        match self {
            Self::Fresh => id,
            Self::Reused { salt } => id ^ salt,
        }
    }

    /// The header of this segment that the `block` at `start` begins with, and its frame's end.
    pub fn frame_in(self, id: SegmentId, block: &[u8], start: u32) -> Option<(Header, u32)> {
        let header = Header::mend(block)?;
        Some((header, header.end_in(self.stream(id), start)?))
    }

    pub fn is_end(self, block: &[u8]) -> bool {
        Header::read_mark(block, END).is_some_and(|salt| self == Self::Reused { salt })
    }

    /// Starts `place` with what must follow each frame.
    pub fn put_end(self, place: &mut [u8]) {
        if let Self::Reused { salt } = self {
            put_mark(place, END, salt);
        }
    }
}

/// The start of a reused file that has no frame yet.
pub fn empty(buffer: &mut [u8], salt: u64) -> &[u8] {
    put_mark(buffer, LEAD, salt);
    put_mark(&mut buffer[BLOCK..], END, salt);
    &buffer[..2 * BLOCK]
}

fn put_mark(place: &mut [u8], magic: [u8; 8], salt: u64) {
    place[..HEADER_BYTES].copy_from_slice(Header::mark(magic, salt).as_bytes());
    place[HEADER_BYTES..BLOCK].fill(0);
}
