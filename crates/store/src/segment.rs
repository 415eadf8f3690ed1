//! Segment files: appending frames of flow data, and finding those that the journal lacks.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use crate::buffer::Pool;
use crate::catalog::{Entry, Frame};
use crate::disk::{Access, BLOCK, Disk, File};
use crate::error::{Context, Error};
use crate::frame::{self, Header, Scanner};
use crate::index::SegmentId;
use crate::pace::Timing;

const PREFIX: &str = "segment-";

/// A punch holds up the writes to its file, and tmpfs frees this much in a millisecond.
const PUNCH_BYTES: u32 = 4 << 20;

pub fn name(id: SegmentId) -> String {
    format!("{PREFIX}{id:08}")
}

pub fn parse_name(text: &str) -> Option<SegmentId> {
    text.strip_prefix(PREFIX)?
        .parse()
        .ok()
        .filter(|id| name(*id) == text)
}

/// A segment that is being appended to. Several are, because file systems let only one write at
/// a time extend a file.
pub struct Writer {
    pub id: SegmentId,
    pub end: u32,
    name: String,
    file: Box<dyn File>,
    name_synced: bool,
}

impl Writer {
    pub fn create(disk: &dyn Disk, next_id: &AtomicU64) -> Result<Self, Error> {
        let id = next_id.fetch_add(1, Relaxed);
        let name = name(id);
        let file = disk.open(&name, Access::Create).to("create", &name)?;
        Ok(Self {
            id,
            end: 0,
            name,
            file,
            name_synced: false,
        })
    }

    /// Writes frames and syncs them. It can be repeated after it fails for lack of space.
    pub fn append<'a>(
        &mut self,
        disk: &dyn Disk,
        frames: impl Iterator<Item = &'a [u8]>,
    ) -> Result<Timing, Error> {
        let (start, mut bytes) = (Instant::now(), 0);
        for frame in frames {
            let offset = u64::from(self.end) + bytes as u64;
            let written = self.file.write_at(frame, offset);
            if written.is_err() {
                // Recovery must not find flow bytes where it expects the next frame's header.
                let _ = self.file.truncate(self.end.into());
            }
            written.to("write", &self.name)?;
            bytes += frame.len();
        }
        let write = start.elapsed();
        self.sync(disk)?;
        self.end += bytes as u32;
        let sync = start.elapsed() - write;
        Ok(Timing { bytes, write, sync })
    }

    fn sync(&mut self, disk: &dyn Disk) -> Result<(), Error> {
        self.file
            .sync()
            .map_err(|cause| Error::sync(&self.name, cause))?;
        if !self.name_synced {
            disk.sync()
                .map_err(|cause| Error::sync("the data directory", cause))?;
            self.name_synced = true;
        }
        Ok(())
    }
}

/// The sound frames from `start` on, leaving out those with pieces below `next_piece`.
pub fn scan(
    file: &dyn File,
    pool: &Pool,
    segment: SegmentId,
    mut start: u32,
    next_piece: u64,
) -> Result<Vec<Frame>, Error> {
    let (name, mut scanner) = (name(segment), Scanner::new(file, pool));
    let mut frames = Vec::new();
    while let Some(header) = scanner.header(start.into()).to("read", &name)?
        && header.stream.get() == segment
    {
        let (end, first_piece) = (start + header.frame_bytes() as u32, header.sequence.get());
        let frame = scanner.bytes(start.into(), header.frame_bytes());
        // Older frames were also written elsewhere, or were emptied in a removal that a crash undid.
        if first_piece >= next_piece
            && let Some(entries) = check(&header, frame.to("read", &name)?, &name)?
        {
            frames.push(Frame {
                segment,
                start,
                end,
                first_piece,
                entries,
                partials: Vec::new(),
            });
        }
        start = end;
    }
    Ok(frames)
}

/// The frame's table, if the whole frame is sound.
fn check(header: &Header, frame: &[u8], name: &str) -> Result<Option<Vec<Entry>>, Error> {
    let Some((mut data, table)) = header.split(frame) else {
        return Ok(None);
    };
    // The table passed its checksum, so this is not a torn write, and may hold acknowledged bytes.
    let Ok((entries, [])) = postcard::take_from_bytes::<Vec<Entry>>(table) else {
        return Err(Error::Undecodable(name.into()));
    };
    let sound = entries.iter().all(|entry| {
        let bytes = data.split_off(..entry.length as usize);
        bytes.is_some_and(|bytes| frame::checksum(bytes) == entry.checksum)
    });
    Ok(sound.then_some(entries))
}

/// Returns how many of the holes it could punch. Some file systems can punch none.
pub fn punch(disk: &dyn Disk, id: SegmentId, holes: &[Range<u32>]) -> usize {
    disk.open(&name(id), Access::Write).map_or(0, |file| {
        let punch = |hole: &&Range<u32>| {
            let mut starts = (hole.start..hole.end).step_by(PUNCH_BYTES as usize);
            starts.all(|at| {
                file.punch(at.into(), PUNCH_BYTES.min(hole.end - at).into())
                    .is_ok()
            })
        };
        holes.iter().take_while(punch).count()
    })
}

/// Whether the block with the byte `at` is there, or its read fails only for a passing reason.
pub fn can_read(disk: &dyn Disk, pool: &Pool, id: SegmentId, at: u32) -> bool {
    let (mut block, start) = (pool.take(BLOCK, false), at - at % BLOCK as u32);
    let file = disk.open(&name(id), Access::Read);
    match file.and_then(|file| file.read_at(&mut block[..BLOCK], start.into())) {
        Ok(count) => count > 0,
        Err(error) => !frame::is_gone(&error),
    }
}
