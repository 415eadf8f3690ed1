//! Pieces gathered in memory, to be written as one frame.

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use rustc_hash::FxHashSet;
use tagflow_protocol::Ticket;
use tagflow_protocol::io::Piece;

use crate::buffer::Buffer;
use crate::crc;
use crate::digest::{self, Partial};
use crate::disk::BLOCK;
use crate::frame::HEADER_BYTES;
use crate::index::{STEP_ITEMS, STRIDE, VolumeId};
use crate::queue::era::Era;
use crate::segment::lane::{Lane, Standing};
use crate::segment::table::Entry;

/// Room for the counts that lead an encoded table's two lists.
const TABLE_LEAD_BYTES: usize = 8;
/// The most that a coflow's ticket and ID take when encoded.
const NAME_BYTES: usize = 34;

/// A batch is due once its frame has the least of these sizes, and grows up to the most.
#[derive(Clone, Copy)]
pub struct Shape {
    pub least_bytes: usize,
    pub most_bytes: usize,
}

/// A part of a batch's buffer that is its holder's alone. The batch stays in the backlog, and
/// nobody borrows its buffer, until [`Batch::filled`] has had every gap back.
pub struct Gap {
    pub serial: u64,
    pub place: *mut [u8],
    range: Range<u32>,
    /// The batch's memory that it takes.
    pub memory_bytes: usize,
}

impl Gap {
    pub fn bytes(&self) -> usize {
        self.range.len()
    }
}

/// The checksums of a filled gap. They are taken while the bytes are in the filling core's cache.
struct Sum {
    range: Range<u32>,
    crc32c: u32,
    /// Of its whole blocks.
    partial: Partial,
}

/// The start or the end of a gap, which is part of a digest's block. The block's other parts are
/// as a rule in the same batch, so they are put together only when that is finished.
struct Cut {
    /// Which of the batch's pieces it is in, and which of the frame's entries.
    piece: usize,
    entry: usize,
    offset: u64,
    place: Range<usize>,
}

pub struct Table {
    pub entries: Vec<Entry>,
    pub partials: Vec<Partial>,
}

pub struct Batch {
    pub buffer: Buffer,
    /// How many batches were begun before it.
    pub serial: u64,
    pub home: VolumeId,
    pub lane: Lane,
    shape: Shape,
    pub data_bytes: usize,
    pub pieces: Vec<Piece>,
    /// The number of each piece's era, and the oldest of those eras.
    eras: Vec<u64>,
    oldest_era: Arc<Era>,
    sums: Vec<Sum>,
    gaps: u32,
    open: bool,
    /// The coflows that its pieces belong to, the best of their ranks, and whose that is.
    pub tickets: FxHashSet<Ticket>,
    pub rank: u64,
    coflow: Option<Ticket>,
    /// How many batches went before it while it was the oldest that could.
    pub passed: u32,
    /// When to write it even if it could grow.
    pub due: Instant,
    /// The workers have been told of that time.
    pub timed: bool,
}

impl Batch {
    pub fn new(
        buffer: Buffer,
        serial: u64,
        (home, lane, mut shape): (VolumeId, Lane, Shape),
        era: &Arc<Era>,
        due: Instant,
    ) -> Self {
        shape.most_bytes -= shape.most_bytes % BLOCK;
        assert!(shape.most_bytes <= buffer.place().len());
        Self {
            buffer,
            serial,
            home,
            lane,
            shape,
            data_bytes: 0,
            pieces: Vec::new(),
            eras: Vec::new(),
            oldest_era: era.clone(),
            sums: Vec::new(),
            gaps: 0,
            open: true,
            tickets: FxHashSet::default(),
            rank: u64::MAX,
            coflow: None,
            passed: 0,
            due,
            timed: false,
        }
    }

    pub fn standing(&self) -> Standing {
        let Self {
            lane, rank, coflow, ..
        } = *self;
        Standing { lane, rank, coflow }
    }

    /// Takes the piece's rank, if that is no worse.
    pub fn rank_with(&mut self, piece: &Piece) {
        if piece.rank <= self.rank {
            (self.rank, self.coflow) = (piece.rank, Some(piece.key.ticket));
        }
    }

    pub fn is_open(&self) -> bool {
        self.open
    }

    pub fn close(&mut self) {
        self.open = false;
    }

    pub fn is_filling(&self) -> bool {
        self.gaps > 0
    }

    /// Whether it is not yet worth a write of its own.
    pub fn is_small(&self) -> bool {
        self.bytes() < self.shape.least_bytes && self.room() > 0
    }

    /// The memory in use, with the table at its largest.
    pub fn bytes(&self) -> usize {
        let lists = self.pieces.len() * Entry::BYTES + self.tickets.len() * NAME_BYTES;
        HEADER_BYTES + self.data_bytes + TABLE_LEAD_BYTES + lists
    }

    /// Flow bytes that another piece could bring. A write's pieces are indexed in one step.
    fn room(&self) -> usize {
        if self.pieces.len() >= STEP_ITEMS {
            return 0;
        }
        (self.shape.most_bytes).saturating_sub(self.bytes() + Entry::BYTES + NAME_BYTES)
    }

    /// Makes room for as much of the piece's start as fits in one extent.
    pub fn push(&mut self, mut piece: Piece, era: &Arc<Era>) -> Gap {
        let to_stride = (STRIDE - piece.offset % STRIDE) as usize;
        let count = (piece.length as usize).min(self.room()).min(to_stride);
        let counted = if self.pieces.is_empty() {
            0
        } else {
            self.bytes()
        };
        let start = HEADER_BYTES + self.data_bytes;
        self.data_bytes += count;
        piece.length = count as u32;
        match self.pieces.last_mut() {
            Some(last) if self.eras.last() == Some(&era.number) && continues(last, &piece) => {
                last.length += piece.length
            }
            _ => {
                self.pieces.push(piece);
                self.eras.push(era.number);
                self.tickets.insert(piece.key.ticket);
            }
        }
        if era.number < self.oldest_era.number {
            self.oldest_era = era.clone();
        }
        self.rank_with(&piece);
        self.gaps += 1;
        self.open = self.room() > 0;
        let place = self.buffer.place().cast::<u8>().wrapping_add(start);
        Gap {
            serial: self.serial,
            place: std::ptr::slice_from_raw_parts_mut(place, count),
            range: start as u32..(start + count) as u32,
            memory_bytes: self.bytes() - counted,
        }
    }

    pub fn filled(&mut self, gap: Gap, crc32c: u32, partial: Partial) {
        self.gaps -= 1;
        if !gap.range.is_empty() {
            self.sums.push(Sum {
                range: gap.range,
                crc32c,
                partial,
            });
        }
    }

    /// The frame's table and the length of its data, without the pieces that were discarded
    /// before `era`.
    pub fn finish(&mut self, era: u64) -> (Table, usize) {
        let discards = self.oldest_era.discards(era);
        self.sums.sort_unstable_by_key(|sum| sum.range.start);
        let mut sums = std::mem::take(&mut self.sums).into_iter().peekable();
        let (mut entries, mut partials) = (Vec::new(), Vec::new());
        let mut cuts = Vec::with_capacity(2 * sums.len());
        let (mut end, mut kept_end) = (HEADER_BYTES, HEADER_BYTES);
        for (at, (piece, &era)) in self.pieces.iter().zip(&self.eras).enumerate() {
            let start = end;
            end += piece.length as usize;
            let own = std::iter::from_fn(|| sums.next_if(|sum| sum.range.end as usize <= end));
            if discards.cover(piece.key, era) {
                own.for_each(drop);
                continue;
            }
            let (mut checksum, mut partial) = (0, Partial::default());
            for sum in own {
                checksum = crc::join(checksum, sum.crc32c, sum.range.len() as u32);
                partial.merge(sum.partial);
                let (skip, bytes) = (sum.range.start as usize - start, sum.range.len());
                let (offset, place) = (piece.offset + skip as u64, kept_end + skip);
                let blocks = digest::whole_blocks(piece.meta.length, offset, bytes);
                let ends = [0..blocks.start, blocks.end..bytes].into_iter();
                cuts.extend(ends.filter(|cut| !cut.is_empty()).map(|cut| Cut {
                    piece: at,
                    entry: entries.len(),
                    offset: offset + cut.start as u64,
                    place: place + cut.start..place + cut.end,
                }));
            }
            if kept_end < start {
                self.buffer.copy_within(start..end, kept_end);
            }
            kept_end += piece.length as usize;
            partials.push(partial);
            entries.push(Entry {
                key: piece.key,
                meta: piece.meta,
                offset: piece.offset,
                length: piece.length,
                checksum,
            });
        }
        self.digest_cuts(cuts, &mut partials);
        (Table { entries, partials }, kept_end - HEADER_BYTES)
    }

    /// Each block counts for the entry with its first part. A flow's entries of one era are
    /// indexed or discarded together.
    fn digest_cuts(&self, mut cuts: Vec<Cut>, partials: &mut [Partial]) {
        let flow = |cut: &Cut| {
            let piece = &self.pieces[cut.piece];
            (piece.handle, piece.key, piece.meta, self.eras[cut.piece])
        };
        cuts.sort_unstable_by_key(|cut| (self.pieces[cut.piece].handle, cut.offset));
        let are_one =
            |a: &Cut, b: &Cut| digest::share_block(a.offset, b.offset) && flow(a) == flow(b);
        for block in cuts.chunk_by(are_one) {
            let parts = (block.iter()).map(|cut| (cut.offset, &self.buffer[cut.place.clone()]));
            let length = self.pieces[block[0].piece].meta.length;
            partials[block[0].entry].add_parts(length, parts);
        }
    }
}

fn continues(last: &Piece, next: &Piece) -> bool {
    (last.handle, last.key, last.meta) == (next.handle, next.key, next.meta)
        && last.offset + u64::from(last.length) == next.offset
        && !next.offset.is_multiple_of(STRIDE)
}
