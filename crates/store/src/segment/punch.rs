//! Frees the unused parts of a segment, and leaves the rest so that it can be [read](crate::segment::scan)
//! without the journal.
//!
//! A frame with any byte in use keeps its header and its table. A run of frames with none becomes one
//! *void* frame, which is only a header. Past a lost header nothing says where the tables are, so **what lies
//! between it and the next is freed whole or not at all.**

use std::io;
use std::ops::Range;

use zerocopy::IntoBytes;

use crate::buffer::{Buffer, Pool};
use crate::disk::{Access, BLOCK, Disk, File};
use crate::frame::{HEADER_BYTES, Header, Scanner};
use crate::index::SegmentId;
use crate::segment;
use crate::segment::moved;
use crate::segment::reused::Layout;
use crate::segment::scan::{LEAST_RANDOM_STREAM, search};

/// A punch holds up the writes to its file, and tmpfs frees this much in a millisecond.
const PUNCH_BYTES: u32 = 4 << 20;

/// `unused` is in order, and in whole blocks. Returns what it could punch, which on some file
/// systems is nothing.
pub fn punch(
    disk: &dyn Disk,
    pool: &Pool,
    (id, layout): (SegmentId, Layout),
    unused: &[Range<u32>],
) -> Vec<Range<u32>> {
    let Ok(file) = disk.open(&segment::name(id), Access::Write) else {
        return Vec::new();
    };
    let mut walk = Walk {
        file: &*file,
        pool,
        block: pool.take(BLOCK, false),
        layout,
        id,
        at: layout.mark_bytes(),
        voids: Vec::new(),
        punched: Vec::new(),
    };
    let _ = unused.iter().try_for_each(|range| walk.free(range));
    let _ = walk.free_voids();
    walk.punched
}

struct Walk<'a> {
    file: &'a dyn File,
    pool: &'a Pool,
    block: Buffer,
    layout: Layout,
    id: SegmentId,
    /// Where the next frame starts.
    at: u32,
    /// The runs of frames that have been made void, each with the insides of those frames.
    voids: Vec<(Range<u32>, Vec<Range<u32>>)>,
    punched: Vec<Range<u32>>,
}

impl Walk<'_> {
    fn free(&mut self, unused: &Range<u32>) -> io::Result<()> {
        let (mut void, mut insides) = (None::<Range<u32>>, Vec::new());
        while self.at < unused.end {
            let start = self.at;
            let Some((spared_from, end)) = self.read_frame(start)? else {
                // Nothing leads past this. Only an end mark is to be spared.
                self.punch((start + self.layout.mark_bytes()).max(unused.start)..unused.end)?;
                break;
            };
            let inside = unused.start.max(start + BLOCK as u32)..unused.end.min(spared_from);
            if unused.start <= start && end <= unused.end {
                void.get_or_insert(start..end).end = end;
                insides.push(inside);
            } else {
                self.punch(inside)?;
            }
            if end > unused.end {
                break;
            }
            self.at = end;
        }
        match void {
            Some(void) if self.make_void(&void).is_ok() => self.voids.push((void, insides)),
            // A full disk may refuse even an overwrite. Then each frame keeps its header.
            _ => self.punch_all(insides)?,
        }
        Ok(())
    }

    /// A power cut could keep a punch and lose the header that leads past it, so those are synced first.
    fn free_voids(&mut self) -> io::Result<()> {
        let is_synced = !self.voids.is_empty() && self.file.sync().is_ok();
        for (void, insides) in std::mem::take(&mut self.voids) {
            match is_synced {
                true => self.punch(void.start + BLOCK as u32..void.end)?,
                false => self.punch_all(insides)?,
            }
        }
        Ok(())
    }

    fn punch_all(&mut self, holes: Vec<Range<u32>>) -> io::Result<()> {
        holes.into_iter().try_for_each(|hole| self.punch(hole))
    }

    /// Where the blocks of its table start, and where it ends. All up to the next header counts as one that has lost
    /// its own. There is none at an end mark, or where 0.3.0 may have punched the headers out.
    fn read_frame(&mut self, at: u32) -> io::Result<Option<(u32, u32)>> {
        let filled = self.file.read_at(&mut self.block[..BLOCK], at.into())?;
        let (block, id, layout) = (&self.block[..filled], self.id, self.layout);
        if let Some((header, end)) = layout.frame_in(id, block, at) {
            let pieces = (header.data_bytes()).saturating_sub(moved::list_bytes(&header));
            return Ok(Some((
                at + ((HEADER_BYTES + pieces) / BLOCK * BLOCK) as u32,
                end,
            )));
        } else if filled < BLOCK || layout.is_end(block) || layout.stream(id) < LEAST_RANDOM_STREAM
        {
            return Ok(None);
        }
        let mut scanner = Scanner::new(self.file, self.pool).skipping_bad_sectors(true);
        let size = u32::try_from(scanner.size()?).unwrap_or(u32::MAX);
        let next = search(&mut scanner, id, layout, at)?;
        Ok(Some((at, next.unwrap_or(size - size % BLOCK as u32))))
    }

    fn make_void(&mut self, frames: &Range<u32>) -> io::Result<()> {
        // The rest of the block counts as held, and so stays as it is.
        (self.file).read_at(&mut self.block[..BLOCK], frames.start.into())?;
        let header = Header::void(frames.len()).for_stream(self.layout.stream(self.id));
        self.block[..HEADER_BYTES].copy_from_slice(header.as_bytes());
        self.file
            .write_at(&self.block[..BLOCK], frames.start.into())
    }

    fn punch(&mut self, hole: Range<u32>) -> io::Result<()> {
        for at in hole.clone().step_by(PUNCH_BYTES as usize) {
            let length = PUNCH_BYTES.min(hole.end - at);
            self.file.punch(at.into(), length.into())?;
            self.punched.push(at..at + length);
        }
        Ok(())
    }
}
