//! Reads the frames of a segment that the journal lacks.
//!
//! It goes from one header to the next, which [punches](crate::segment::punch) leave in place. Past one that is lost,
//! it searches for the next, and finds the frames between by [their tables](super::headless). A flow's own bytes lack
//! the random number that headers have. Where that can be guessed, no later header counts, and only tables do.

use std::io;

use tagflow_protocol::{CoflowId, Ticket};

use crate::disk::BLOCK;
use crate::error::{Context, Error};
use crate::frame::{self, Header, Scanner};
use crate::index::SegmentId;
use crate::segment;
use crate::segment::headless;
use crate::segment::moved;
use crate::segment::reused::Layout;
use crate::segment::table::{Entry, Frame};

/// Salts are random, and so are segments' numbers from here on. Lower ones may have been counted from zero.
pub const LEAST_RANDOM_STREAM: u64 = 1 << 32;

/// The sound pieces of those frames. Each `Frame` is a run of them.
#[derive(Default)]
pub struct Tail {
    pub frames: Vec<Frame>,
    /// The IDs that those frames give their coflows.
    pub names: Vec<(Ticket, CoflowId)>,
    /// What a compaction wrote, each with the count of the version that it took them from.
    pub moved: Vec<(u64, Frame)>,
    /// Pieces that no trusted header leads to. They have no numbers, and only become spares, where the journal is doubted.
    pub guessed: Vec<Frame>,
    /// Where the last of them ends.
    pub end: u32,
    /// From here on some bytes are of no flow that the file names. A write was torn, or they are
    /// flows that only a journal could find.
    pub unknown_from: Option<u32>,
    /// Where they lead to a [reused](crate::segment::reused) file's end mark.
    pub end_mark: Option<u32>,
}

/// A journal says that a frame ends at `start`. A later punch may have put that place inside a void frame,
/// where no header need lead on. The tail then begins where the void ends.
pub fn scan(
    scanner: &mut Scanner,
    id: SegmentId,
    layout: Layout,
    start: u32,
) -> Result<Tail, Error> {
    let tail = read_frames(scanner, id, layout, start);
    if !tail.as_ref().is_ok_and(|it| it.unknown_from.is_none())
        && let Some(end) = end_of_void_around(scanner, id, layout, start)?
    {
        return read_frames(scanner, id, layout, end);
    }
    tail
}

/// Follows the headers from the segment's first, to see whether `place` is inside a void frame.
fn end_of_void_around(
    scanner: &mut Scanner,
    id: SegmentId,
    layout: Layout,
    place: u32,
) -> Result<Option<u32>, Error> {
    let name = segment::name(id);
    let mut at = layout.mark_bytes();
    while at < place
        && let block = scanner.bytes(at.into(), BLOCK).to("read", &name)?
        && let Some((header, end)) = layout.frame_in(id, block, at)
    {
        if end > place && header.is_void() {
            return Ok(Some(end));
        }
        at = end;
    }
    Ok(None)
}

/// Where the first header or end mark is past the lost one at `lost`.
pub fn search(
    scanner: &mut Scanner,
    id: SegmentId,
    layout: Layout,
    lost: u32,
) -> io::Result<Option<u32>> {
    if layout.stream(id) < LEAST_RANDOM_STREAM {
        return Ok(None);
    }
    let size = u32::try_from(scanner.size()?).unwrap_or(u32::MAX);
    for at in (lost..size).step_by(BLOCK).skip(1) {
        let block = scanner.bytes(at.into(), BLOCK)?;
        if layout.is_end(block) || layout.frame_in(id, block, at).is_some() {
            return Ok(Some(at));
        }
    }
    Ok(None)
}

fn read_frames(
    scanner: &mut Scanner,
    id: SegmentId,
    layout: Layout,
    mut start: u32,
) -> Result<Tail, Error> {
    let name = segment::name(id);
    let (size, mut tail) = (scanner.size().to("measure", &name)?, Tail::default());
    start = start.max(layout.mark_bytes());
    while u64::from(start) < size {
        let block = scanner.bytes(start.into(), BLOCK).to("read", &name)?;
        if layout.is_end(block) {
            tail.end_mark = Some(start);
            break;
        }
        let Some((header, end)) = layout.frame_in(id, block, start) else {
            tail.unknown_from.get_or_insert(start);
            match tail
                .pass_lost_header(scanner, id, layout, start)
                .to("read", &name)?
            {
                Some(next) => start = next,
                None => break,
            }
            continue;
        };
        if !header.is_void() {
            let bytes = scanner.bytes(start.into(), header.frame_bytes());
            let (bytes, frame) = (bytes.to("read", &name)?, blank_frame(id, start, end));
            if !tail.add(&header, bytes, frame)? && u64::from(end) <= size {
                // One that the file's end cuts short was never synced.
                tail.unknown_from.get_or_insert(start);
            }
        }
        start = end;
    }
    Ok(tail)
}

fn blank_frame(segment: SegmentId, start: u32, end: u32) -> Frame {
    Frame {
        segment,
        start,
        end,
        first_piece: 0,
        entries: Vec::new(),
        partials: Vec::new(),
    }
}

impl Tail {
    /// Takes what is left of the frames from `lost` to the next header. Returns where that is.
    fn pass_lost_header(
        &mut self,
        scanner: &mut Scanner,
        id: SegmentId,
        layout: Layout,
        lost: u32,
    ) -> io::Result<Option<u32>> {
        let next = search(scanner, id, layout, lost)?;
        if next.is_none() && layout != Layout::Fresh {
            // Only an end mark says where its old bytes begin.
            return Ok(None);
        }
        let end = next.unwrap_or(u32::try_from(scanner.size()?).unwrap_or(u32::MAX));
        let mut bytes = vec![0; ((end - lost) as usize).next_multiple_of(BLOCK)];
        for (block, at) in bytes.chunks_mut(BLOCK).zip((lost.into()..).step_by(BLOCK)) {
            let read = scanner.bytes(at, BLOCK)?;
            // A hole then takes no memory.
            if *read != block[..read.len()] {
                block[..read.len()].copy_from_slice(read);
            }
        }
        for table in headless::find_tables(&bytes).into_iter().rev() {
            let (start, bytes) = (lost + table.start as u32, &bytes[table.start..]);
            if Header::mend(bytes).is_some_and(|it| it.stream.get() != layout.stream(id)) {
                // These are another segment's blocks.
                continue;
            }
            self.end = lost + table.end.next_multiple_of(BLOCK) as u32;
            let frame = Frame {
                entries: table.entries,
                ..blank_frame(id, start, self.end)
            };
            (self.guessed).extend(sound_runs(&frame, &bytes[frame::HEADER_BYTES..]));
        }
        Ok(next)
    }

    /// Returns whether the frame says what it holds.
    fn add(&mut self, header: &Header, bytes: &[u8], mut frame: Frame) -> Result<bool, Error> {
        let Some((data, table)) = header.split(bytes) else {
            return Ok(false);
        };
        // The table passed its checksum, so this is not a torn write, and may hold acknowledged bytes.
        let Some((entries, names)) = decode_table(table) else {
            return Err(Error::Undecodable(segment::name(frame.segment)));
        };
        if !entries.is_empty() {
            self.names.extend(names);
            (frame.first_piece, frame.entries) = (header.sequence.get(), entries);
            self.frames.extend(sound_runs(&frame, data));
        } else if let Some((count, entries)) = moved::read_list(header, data) {
            frame.entries = entries;
            let runs = sound_runs(&frame, data).into_iter();
            self.moved.extend(runs.map(|run| (count, run)));
        } else {
            return Ok(false);
        }
        self.end = frame.end;
        Ok(true)
    }
}

type Table = (Vec<Entry>, Vec<(Ticket, CoflowId)>);

/// A frame of moved bytes, or of a format before 4, has no list of names.
fn decode_table(table: &[u8]) -> Option<Table> {
    match postcard::take_from_bytes(table).ok()? {
        (entries, []) => Some((entries, Vec::new())),
        (entries, rest) => match postcard::take_from_bytes(rest).ok()? {
            (names, []) => Some((entries, names)),
            _ => None,
        },
    }
}

/// The other pieces were torn, or have been punched out.
fn sound_runs(frame: &Frame, mut data: &[u8]) -> Vec<Frame> {
    let (mut runs, mut goes_on) = (Vec::<Frame>::new(), false);
    for (number, entry, extent) in frame.pieces() {
        let bytes = data.split_off(..entry.length as usize);
        let is_sound = bytes.is_some_and(|bytes| frame::checksum(bytes) == entry.checksum);
        match runs.last_mut() {
            _ if !is_sound => {}
            Some(run) if goes_on => run.entries.push(*entry),
            _ => runs.push(Frame {
                start: extent.position - frame::HEADER_BYTES as u32,
                first_piece: number,
                entries: vec![*entry],
                partials: Vec::new(),
                ..*frame
            }),
        }
        goes_on = is_sound;
    }
    runs
}
