//! Segment files: appending frames of flow data, and finding those that the journal lacks.

use std::io;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use crate::batch::Batch;
use crate::buffer::Pool;
use crate::catalog::{Entry, Frame};
use crate::disk::{Disk, File};
use crate::error::{Context, Error};
use crate::fill::Body;
use crate::frame::{self, HEADER_BYTES, Header, Scanner};
use crate::index::SegmentId;
use crate::space::Reclaim;

const PREFIX: &str = "segment-";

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
    pub fn create(disk: &dyn Disk, next_id: &AtomicU32) -> Result<Self, Error> {
        let id = next_id.fetch_add(1, Relaxed);
        let name = name(id);
        let file = disk.open(&name, true).to("create", &name)?;
        Ok(Self {
            id,
            end: 0,
            name,
            file,
            name_synced: false,
        })
    }

    /// It can be repeated after it fails for lack of space.
    pub fn append(&mut self, batch: &Batch) -> Result<Frame, Error> {
        let Body { buffer, sums } = &mut *batch.body.write();
        let entries = batch.entries(sums.get_mut());
        let place = &mut buffer[HEADER_BYTES + batch.data_bytes..];
        let table_bytes = postcard::to_slice(&entries, place)
            .expect("a batch leaves room for its table")
            .len();
        let (segment, start) = (self.id, self.end);
        let first_piece = batch.first_piece.expect("a taken batch has numbers");
        let bytes = frame::seal(
            buffer,
            segment.into(),
            first_piece,
            batch.data_bytes,
            table_bytes,
        );
        self.file
            .write_at(bytes, start.into())
            .to("write", &self.name)?;
        self.end += bytes.len() as u32;
        Ok(Frame {
            segment,
            start,
            end: self.end,
            first_piece,
            entries,
            partials: batch.partials(std::mem::take(sums.get_mut())),
        })
    }

    pub fn sync(&mut self, disk: &dyn Disk) -> Result<(), Error> {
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
) -> io::Result<Vec<Frame>> {
    let mut scanner = Scanner::new(file, pool);
    let mut frames = Vec::new();
    while let Some(header) = scanner.header(start.into())?
        && header.stream.get() == u64::from(segment)
        // Older frames are in a segment that was emptied, and whose removal a crash undid.
        && header.sequence.get() >= next_piece
    {
        let (end, first_piece) = (start + header.frame_bytes() as u32, header.sequence.get());
        let frame = scanner.bytes(start.into(), header.frame_bytes())?;
        if let Some(entries) = check(&header, frame)? {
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
fn check(header: &Header, frame: &[u8]) -> io::Result<Option<Vec<Entry>>> {
    let Some((mut data, table)) = header.split(frame) else {
        return Ok(None);
    };
    // The table passed its checksum, so this is not a torn write, and may hold acknowledged bytes.
    let Ok((entries, [])) = postcard::take_from_bytes::<Vec<Entry>>(table) else {
        let message = "it has a sound table that this version cannot decode";
        return Err(io::Error::other(message));
    };
    let sound = entries.iter().all(|entry| {
        let bytes = data.split_off(..entry.length as usize);
        bytes.is_some_and(|bytes| frame::checksum(bytes) == entry.checksum)
    });
    Ok(sound.then_some(entries))
}

/// Gives space back. If this fails, the space stays taken until the next start tries again.
pub fn reclaim(disk: &dyn Disk, reclaim: &Reclaim) -> io::Result<()> {
    match reclaim {
        Reclaim::Remove(id) => disk.remove(&name(*id)),
        Reclaim::Punch(id, holes) => {
            let file = disk.open(&name(*id), false)?;
            holes
                .iter()
                .try_for_each(|hole| file.punch(hole.start.into(), hole.len() as u64))
        }
    }
}
