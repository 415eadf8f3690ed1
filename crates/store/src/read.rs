//! Reads saved bytes back, and checks them.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use tagflow_protocol::FlowKey;

use crate::buffer::{BUFFER_BYTES, Buffer, Pool};
use crate::disk::{BLOCK, File};
use crate::index::{Extent, Index, SegmentId};
use crate::shared::Shared;
use crate::{frame, segment, worker};

/// Reading through a gap of this size is quicker than a second read.
const MOST_GAP: usize = 64 << 10;

/// A read that brings this many wanted bytes is handed over as it is. Less is copied out, so that
/// scattered extents do not each hold a buffer.
const LEAST_UNCOPIED: usize = BUFFER_BYTES / 4;

/// A run of one flow's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    pub key: FlowKey,
    pub offset: u64,
    pub length: u64,
}

/// Why a read gave no bytes.
#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    /// The stored copy is gone, short or corrupt, and must be fetched again.
    #[error("the saved copy {reason}")]
    Damaged { key: FlowKey, reason: String },
    /// The process is short of memory or descriptors, or the store has stopped. The copy may be sound.
    #[error("cannot read the saved copy: {0}")]
    Busy(io::Error),
}

/// Reads saved bytes on any thread. It does not keep the directory locked.
#[derive(Clone)]
pub struct Reader {
    shared: Arc<Shared>,
}

/// An extent that must be read and checked whole, for the part of it that is wanted.
struct Need {
    key: FlowKey,
    extent: Extent,
    wanted: Range<usize>,
}

impl Need {
    fn blocks(&self) -> Range<usize> {
        let Range { start, end } = self.extent.place();
        start as usize / BLOCK * BLOCK..(end as usize).next_multiple_of(BLOCK)
    }

    /// Checks the extent in `window`, which holds its segment from `start` on, and returns where
    /// the wanted bytes are in it.
    fn check(&self, window: &[u8], start: usize) -> Result<Range<usize>, ReadError> {
        let at = self.extent.position as usize - start;
        let bytes = window.get(at..at + self.extent.length as usize);
        if frame::checksum(bytes.ok_or_else(|| self.damaged("is cut short"))?)
            != self.extent.checksum
        {
            return Err(self.damaged("fails its checksum"));
        }
        Ok(at + self.wanted.start..at + self.wanted.end)
    }

    fn damaged(&self, what: impl std::fmt::Display) -> ReadError {
        let (name, position) = (segment::name(self.extent.segment), self.extent.position);
        ReadError::Damaged {
            key: self.key,
            reason: format!("{what} at byte {position} of {name}"),
        }
    }

    fn unreadable(&self, error: io::Error) -> ReadError {
        if error.kind() == io::ErrorKind::NotFound || frame::is_bad_sector(&error) {
            self.damaged(format_args!("cannot be read ({error})"))
        } else {
            ReadError::Busy(error)
        }
    }
}

impl Reader {
    /// A good total for one call of [`Reader::read`], and a good multiple to start spans at.
    pub const BATCH_BYTES: u64 = 2 << 20;

    pub(crate) fn new(shared: Arc<Shared>) -> Self {
        Self { shared }
    }

    /// Returns exactly the bytes of `spans`, checked and in order, cut into chunks at arbitrary
    /// places. It blocks. For the disk's full rate keep about four calls in flight, and put many
    /// small flows in one.
    pub fn read(&self, spans: &[Span]) -> Result<Vec<Bytes>, ReadError> {
        let needs = plan(&self.shared.ledger.lock().catalog.index, spans);
        let chunks = needs.and_then(|needs| self.fetch(&needs));
        if chunks.is_err() && self.shared.stopped.load(Relaxed) {
            // This index is out of date, so it cannot tell what is damaged.
            return Err(ReadError::Busy(io::Error::other("the store is restarting")));
        }
        let mut queue = self.shared.queue.lock();
        queue.tidy_soon();
        worker::schedule(&self.shared, &mut queue);
        chunks
    }

    /// Reads in the order of the disk, with neighbours joined.
    fn fetch(&self, needs: &[Need]) -> Result<Vec<Bytes>, ReadError> {
        let mut order: Vec<usize> = (0..needs.len()).collect();
        order.sort_unstable_by_key(|&i| (needs[i].extent.segment, needs[i].extent.position));
        let mut answer = Answer::new(&self.shared.pool, needs);
        let (mut open, mut spare) = (None, None);
        let mut rest = &order[..];
        while let Some(&first) = rest.first() {
            let (count, blocks) = neighbours(rest.iter().map(|&i| &needs[i]));
            let run;
            (run, rest) = rest.split_at(count);
            let wanted: usize = run.iter().map(|&i| needs[i].wanted.len()).sum();
            let dense = wanted >= LEAST_UNCOPIED;
            let take = || self.shared.pool.take(BUFFER_BYTES, dense);
            let mut buffer = spare.take_if(|_| !dense).unwrap_or_else(take);
            let file = self.segment(&mut open, needs[first].extent.segment);
            let window = &mut buffer[..blocks.len()];
            let filled = file.and_then(|file| file.read_at(window, blocks.start as u64));
            let filled = filled.map_err(|error| needs[first].unreadable(error))?;
            self.shared
                .meters
                .bytes_read
                .fetch_add(filled as u64, Relaxed);
            let check = |&i: &usize| Ok((i, needs[i].check(&buffer[..filled], blocks.start)?));
            let places = run.iter().map(check).collect::<Result<Vec<_>, _>>()?;
            if dense {
                answer.keep(buffer, places);
            } else {
                places
                    .into_iter()
                    .for_each(|(i, place)| answer.copy(i, &buffer[place]));
                spare = Some(buffer);
            }
        }
        Ok(answer.into_chunks())
    }

    /// Opens a segment, unless `open` has it already.
    fn segment<'a>(
        &self,
        open: &'a mut Option<(SegmentId, Box<dyn File>)>,
        id: SegmentId,
    ) -> io::Result<&'a dyn File> {
        let file = match open.take() {
            Some((known, file)) if known == id => file,
            _ => self.shared.disk.open(&segment::name(id), false)?,
        };
        Ok(&*open.insert((id, file)).1)
    }
}

/// The wanted bytes, gathered in any order.
struct Answer<'a> {
    pool: &'a Pool,
    /// First those that copies go to, each taken when it is first needed, then those kept whole.
    buffers: Vec<Option<Buffer>>,
    /// For each need, its buffer and its place there. Copies lie in the order of the answer.
    places: Vec<(usize, Range<usize>)>,
}

impl<'a> Answer<'a> {
    fn new(pool: &'a Pool, needs: &[Need]) -> Self {
        let (mut number, mut used) = (0, 0);
        let place = |need: &Need| {
            if used + need.wanted.len() > BUFFER_BYTES {
                (number, used) = (number + 1, 0);
            }
            used += need.wanted.len();
            (number, used - need.wanted.len()..used)
        };
        let places = needs.iter().map(place).collect();
        Self {
            pool,
            buffers: (0..=number).map(|_| None).collect(),
            places,
        }
    }

    fn copy(&mut self, need: usize, bytes: &[u8]) {
        let (number, place) = self.places[need].clone();
        let buffer =
            self.buffers[number].get_or_insert_with(|| self.pool.take(BUFFER_BYTES, false));
        buffer[place].copy_from_slice(bytes);
    }

    fn keep(&mut self, buffer: Buffer, places: Vec<(usize, Range<usize>)>) {
        for (need, place) in places {
            self.places[need] = (self.buffers.len(), place);
        }
        self.buffers.push(Some(buffer));
    }

    fn into_chunks(mut self) -> Vec<Bytes> {
        // Fewer chunks mean fewer writes to the client's socket.
        self.places.dedup_by(|next, last| {
            let adjacent = last.0 == next.0 && last.1.end == next.1.start;
            if adjacent {
                last.1.end = next.1.end;
            }
            adjacent
        });
        let share = |buffer: Option<Buffer>| buffer.map(Bytes::from_owner).unwrap_or_default();
        let buffers: Vec<Bytes> = self.buffers.into_iter().map(share).collect();
        self.places
            .into_iter()
            .map(|(number, place)| buffers[number].slice(place))
            .collect()
    }
}

/// The extents that make up `spans`, in order.
fn plan(index: &Index, spans: &[Span]) -> Result<Vec<Need>, ReadError> {
    let mut needs = Vec::new();
    for &Span {
        key,
        mut offset,
        length,
    } in spans
    {
        let damaged = |reason| ReadError::Damaged { key, reason };
        let flow = index.get(key).ok_or_else(|| damaged("is gone".into()))?;
        let end = offset.saturating_add(length);
        for &extent in flow.extents_from(offset) {
            if offset == end || extent.offset > offset {
                break;
            }
            let reach = extent.end().min(end);
            if reach > offset {
                let wanted = (offset - extent.offset) as usize..(reach - extent.offset) as usize;
                needs.push(Need {
                    key,
                    extent,
                    wanted,
                });
                offset = reach;
            }
        }
        if offset < end {
            return Err(damaged(format!("lacks byte {offset}")));
        }
    }
    Ok(needs)
}

/// How many of the leading `needs` one read can serve, and the blocks that it covers.
fn neighbours<'a>(mut needs: impl Iterator<Item = &'a Need>) -> (usize, Range<usize>) {
    let Some(first) = needs.next() else {
        return (0, 0..0);
    };
    let (mut count, mut blocks) = (1, first.blocks());
    for need in needs {
        let next = need.blocks();
        if need.extent.segment != first.extent.segment
            || next.start > blocks.end + MOST_GAP
            || next.end > blocks.start + BUFFER_BYTES
        {
            break;
        }
        count += 1;
        blocks.end = blocks.end.max(next.end);
    }
    (count, blocks)
}
