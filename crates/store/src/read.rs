//! Reads saved bytes back, and checks them.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use tagflow_protocol::FlowKey;

use crate::buffer::{BUFFER_BYTES, Buffer};
use crate::disk::{BLOCK, File};
use crate::index::{Extent, Index, SegmentId};
use crate::shared::Shared;
use crate::{frame, segment, worker};

/// Reading through a gap of this size is quicker than a second read.
const MOST_GAP: usize = 64 << 10;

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

    /// Reads in the order of the disk, with neighbours joined and packed into few buffers.
    fn fetch(&self, needs: &[Need]) -> Result<Vec<Bytes>, ReadError> {
        let mut order: Vec<usize> = (0..needs.len()).collect();
        order.sort_unstable_by_key(|&i| (needs[i].extent.segment, needs[i].extent.position));
        let total: usize = needs.iter().map(|need| need.extent.length as usize).sum();
        let mut buffers: Vec<Buffer> = Vec::new();
        let mut used = BUFFER_BYTES;
        let mut places = vec![(0, 0..0); needs.len()];
        let mut open = None;

        let mut rest = &order[..];
        while let Some(&first) = rest.first() {
            let (count, blocks) = neighbours(rest.iter().map(|&i| &needs[i]));
            if used + blocks.len() > BUFFER_BYTES {
                buffers.push(self.shared.pool.take(BUFFER_BYTES, total >= BUFFER_BYTES));
                used = 0;
            }
            let number = buffers.len() - 1;
            let window = &mut buffers[number][used..used + blocks.len()];
            let file = self.segment(&mut open, needs[first].extent.segment);
            let filled = file.and_then(|file| file.read_at(window, blocks.start as u64));
            let window = &window[..filled.map_err(|error| needs[first].unreadable(error))?];
            for &i in &rest[..count] {
                let Need { extent, wanted, .. } = &needs[i];
                let start = extent.position as usize - blocks.start;
                let bytes = window.get(start..start + extent.length as usize);
                let bytes = bytes.ok_or_else(|| needs[i].damaged("is cut short"))?;
                if frame::checksum(bytes) != extent.checksum {
                    return Err(needs[i].damaged("fails its checksum"));
                }
                places[i] = (
                    number,
                    used + start + wanted.start..used + start + wanted.end,
                );
            }
            used += blocks.len();
            rest = &rest[count..];
        }
        self.shared
            .meters
            .bytes_read
            .fetch_add(total as u64, Relaxed);

        // Fewer chunks mean fewer writes to the client's socket.
        places.dedup_by(|next, last| {
            let adjacent = last.0 == next.0 && last.1.end == next.1.start;
            if adjacent {
                last.1.end = next.1.end;
            }
            adjacent
        });
        let buffers: Vec<Bytes> = buffers.into_iter().map(Bytes::from_owner).collect();
        Ok(places
            .into_iter()
            .map(|(number, range)| buffers[number].slice(range))
            .collect())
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
