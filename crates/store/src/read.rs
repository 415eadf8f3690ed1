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
use crate::storage::Storage;
use crate::{crc, frame, segment, worker};

/// Reading through a gap of this size is quicker than a second read.
const MOST_GAP: usize = 16 << 10;

/// Flows that arrive together lie interleaved, and a disk runs out of operations long before it
/// runs out of bytes. So a call that needs several reads, of under this size on average, brings
/// whole neighbourhoods into the page cache, where the calls for the other flows find them.
const LEAST_DIRECT_READ: usize = 96 << 10;
const LEAST_SCATTERED_READS: usize = 4;
const NEIGHBOURHOOD: usize = 512 << 10;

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

/// What tells one version of a saved flow from another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Content {
    pub length: u64,
    pub crc32c: u32,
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
    storage: Arc<Storage>,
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

    pub(crate) fn new(storage: Arc<Storage>) -> Self {
        Self { storage }
    }

    /// Returns exactly the bytes of `spans`, checked and in order, cut into chunks at arbitrary
    /// places. It blocks. For the disk's full rate keep about four calls in flight, and put many
    /// small flows in one.
    pub fn read(&self, spans: &[Span]) -> Result<Vec<Bytes>, ReadError> {
        let needs = plan(&self.storage.ledger.lock().catalog.index, spans);
        self.finish(needs.and_then(|needs| self.fetch(&needs)))
    }

    /// The same for spans of whole flows, with the content of the flow that each came from. A flow
    /// that is fetched again between two calls may come back as another version.
    pub fn read_whole(&self, spans: &[Span]) -> Result<(Vec<Bytes>, Vec<Content>), ReadError> {
        let planned = loop {
            let ledger = self.storage.ledger.lock();
            let index = &ledger.catalog.index;
            let contents = spans
                .iter()
                .map(|span| content(index, span.key).ok_or(span.key));
            let unsummed = match contents.collect::<Result<Vec<_>, _>>() {
                Ok(contents) => break plan(index, spans).map(|needs| (needs, contents)),
                Err(key) => key,
            };
            drop(ledger);
            if let Err(error) = self.sum_overlaps(unsummed) {
                break Err(error);
            }
        };
        self.finish(planned.and_then(|(needs, contents)| Ok((self.fetch(&needs)?, contents))))
    }

    /// Finds the checksum of a flow whose extents overlap, by reading those that count in part.
    fn sum_overlaps(&self, key: FlowKey) -> Result<(), ReadError> {
        let ledger = self.storage.ledger.lock();
        let index = &ledger.catalog.index;
        let (length, extents) = (index.get(key))
            .map(|flow| (flow.meta.length, flow.extents.clone()))
            .unwrap_or_default();
        let offset = 0;
        let needs = plan(
            index,
            &[Span {
                key,
                offset,
                length,
            }],
        )?;
        drop(ledger);
        let mut sum = 0;
        for need in needs {
            let bytes = need.wanted.len() as u32;
            let part = match bytes == need.extent.length {
                true => need.extent.checksum,
                false => frame::checksum(&self.fetch(&[need])?.concat()),
            };
            sum = crc::join(sum, part, bytes);
        }
        let mut ledger = self.storage.ledger.lock();
        let flow = ledger.catalog.index.get_mut(key);
        if let Some(flow) = flow.filter(|flow| flow.extents == extents) {
            flow.checksum = Some(sum);
        }
        Ok(())
    }

    fn finish<T>(&self, outcome: Result<T, ReadError>) -> Result<T, ReadError> {
        if outcome.is_err() && self.storage.stopped.load(Relaxed) {
            // This index is out of date, so it cannot tell what is damaged.
            return Err(ReadError::Busy(io::Error::other("the store is restarting")));
        }
        let mut queue = self.storage.queue.lock();
        queue.tidy_soon();
        worker::schedule(&self.storage, &mut queue);
        outcome
    }

    fn fetch(&self, needs: &[Need]) -> Result<Vec<Bytes>, ReadError> {
        let mut order: Vec<usize> = (0..needs.len()).collect();
        order.sort_unstable_by_key(|&i| (needs[i].extent.segment, needs[i].extent.position));
        let runs = join_neighbours(needs, &order);
        let bytes: usize = runs.iter().map(|run| run.blocks.len()).sum();
        let scattered =
            runs.len() >= LEAST_SCATTERED_READS && bytes / runs.len() < LEAST_DIRECT_READ;
        let mut answer = Answer::new(&self.storage.pool, needs);
        for runs in runs.chunk_by(|a, b| a.segment == b.segment) {
            let (disk, name) = (&self.storage.disk, segment::name(runs[0].segment));
            let file = if scattered {
                disk.open_cached(&name)
            } else {
                disk.open(&name, false)
            };
            let file = file.map_err(|error| needs[runs[0].needs[0]].unreadable(error))?;
            if scattered {
                prefetch(&*file, runs);
            }
            runs.iter()
                .try_for_each(|run| self.read_run(&*file, run, needs, &mut answer))?;
        }
        self.storage
            .meters
            .bytes_read
            .fetch_add(bytes as u64, Relaxed);
        Ok(answer.into_chunks())
    }

    fn read_run(
        &self,
        file: &dyn File,
        run: &Run,
        needs: &[Need],
        answer: &mut Answer,
    ) -> Result<(), ReadError> {
        let wanted: usize = run.needs.iter().map(|&i| needs[i].wanted.len()).sum();
        let dense = wanted >= LEAST_UNCOPIED;
        let mut buffer = self.storage.pool.take(BUFFER_BYTES, dense);
        let filled = file.read_at(&mut buffer[..run.blocks.len()], run.blocks.start as u64);
        if run.needs.len() > 1 && filled.as_ref().is_err_and(frame::is_bad_sector) {
            // Only the flows that lie on the sector are damaged.
            let mut singles = run
                .needs
                .chunks(1)
                .flat_map(|one| join_neighbours(needs, one));
            return singles.try_for_each(|single| self.read_run(file, &single, needs, answer));
        }
        let filled = filled.map_err(|error| needs[run.needs[0]].unreadable(error))?;
        let check = |&i: &usize| Ok((i, needs[i].check(&buffer[..filled], run.blocks.start)?));
        let places = run.needs.iter().map(check).collect::<Result<Vec<_>, _>>()?;
        if dense {
            answer.keep(buffer, places);
        } else {
            places
                .into_iter()
                .for_each(|(i, place)| answer.copy(i, &buffer[place]));
        }
        Ok(())
    }
}

/// The wanted bytes, gathered in any order.
struct Answer<'a> {
    pool: &'a Pool,
    large: bool,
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
            large: number > 0 || used >= LEAST_UNCOPIED,
            buffers: (0..=number).map(|_| None).collect(),
            places,
        }
    }

    fn copy(&mut self, need: usize, bytes: &[u8]) {
        let (number, place) = self.places[need].clone();
        let buffer =
            self.buffers[number].get_or_insert_with(|| self.pool.take(BUFFER_BYTES, self.large));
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

fn content(index: &Index, key: FlowKey) -> Option<Content> {
    let flow = index.get(key)?;
    Some(Content {
        length: flow.meta.length,
        crc32c: flow.checksum?,
    })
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

/// One read, and the needs that it serves.
struct Run<'a> {
    segment: SegmentId,
    blocks: Range<usize>,
    needs: &'a [usize],
}

/// `order` lists the needs as they lie on the disk.
fn join_neighbours<'a>(needs: &[Need], order: &'a [usize]) -> Vec<Run<'a>> {
    let mut runs: Vec<Run> = Vec::new();
    for (at, &i) in order.iter().enumerate() {
        let (segment, blocks) = (needs[i].extent.segment, needs[i].blocks());
        match runs.last_mut() {
            Some(run)
                if run.segment == segment
                    && blocks.start <= run.blocks.end + MOST_GAP
                    && blocks.end <= run.blocks.start + BUFFER_BYTES =>
            {
                run.blocks.end = run.blocks.end.max(blocks.end);
                run.needs = &order[at - run.needs.len()..=at];
            }
            _ => runs.push(Run {
                segment,
                blocks,
                needs: &order[at..=at],
            }),
        }
    }
    runs
}

/// Starts reading the neighbourhoods of `runs`, all at once.
fn prefetch(file: &dyn File, runs: &[Run]) {
    let mut next = 0;
    for Run { blocks, .. } in runs {
        let end = blocks.end.div_ceil(NEIGHBOURHOOD);
        for number in next.max(blocks.start / NEIGHBOURHOOD)..end {
            file.prefetch((number * NEIGHBOURHOOD) as u64, NEIGHBOURHOOD as u64);
        }
        next = end;
    }
}
