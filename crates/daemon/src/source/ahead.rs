//! Reads saved flows from the disk before their bursts ask for them.
//!
//! The store bypasses the page cache, so a burst that reads for itself waits for the disk. Once one has had
//! to, the source's spans are read end to end in large blocks. Each block is read at most once, and a burst
//! that finds none reads for itself. `journal/copies-are-members.md` has the measurements.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, OnceLock, Weak};
use std::thread;

use bytes::Bytes;
use tagflow_protocol::{Nanos, SECOND};
use tagflow_store::{Reader, Span};

use super::Wait;
use crate::clock;
use crate::latch::Latch;

const BLOCK_BYTES: u64 = Reader::BATCH_BYTES;
const BLOCKS_AHEAD: u64 = 8;
/// Of all sources together. One that is this old makes way for a new one.
const MOST_BLOCKS: usize = 32;
const LIFE: Nanos = SECOND / 2;

static BLOCKS: LazyLock<Latch<Vec<Arc<Block>>>> =
    LazyLock::new(|| Latch::new(Vec::with_capacity(MOST_BLOCKS)));

struct Block {
    /// `None` if they could not be read.
    chunks: OnceLock<Option<Vec<Bytes>>>,
    unsent: AtomicU64,
    begun_at: Nanos,
}

impl Block {
    fn admit(bytes: u64) -> Option<Arc<Self>> {
        let block = Arc::new(Self {
            chunks: OnceLock::new(),
            unsent: bytes.into(),
            begun_at: clock::now(),
        });
        let mut all = BLOCKS.lock();
        if all.len() < MOST_BLOCKS {
            all.push(block.clone());
        } else {
            let stale = all
                .iter_mut()
                .find(|it| it.begun_at + LIFE < block.begun_at)?;
            let _stale = std::mem::replace(stale, block.clone());
            drop(all);
        }
        Some(block)
    }

    fn retire(self: Arc<Self>) {
        BLOCKS.lock().retain(|it| !Arc::ptr_eq(it, &self));
    }
}

/// Gives some of a source's bytes, unless they cannot be read.
type Read = dyn Fn(Range<u64>) -> Option<Vec<Bytes>> + Send + Sync;

pub struct Ahead {
    read: Arc<Read>,
    length: u64,
    /// By number, the blocks that have been begun.
    blocks: Latch<BTreeMap<u64, Weak<Block>>>,
    /// The source that is sent after this one.
    next: OnceLock<Weak<Ahead>>,
}

/// For pieces that lie end to end, each that has some of `bytes`, and which of its own those are.
fn overlaps<T>(
    pieces: &[T],
    length: impl Fn(&T) -> u64,
    bytes: Range<u64>,
) -> impl Iterator<Item = (&T, Range<u64>)> {
    let mut end = 0;
    pieces.iter().filter_map(move |piece| {
        let start = end;
        end += length(piece);
        let (from, to) = (bytes.start.max(start), bytes.end.min(end));
        (from < to).then(|| (piece, from - start..to - start))
    })
}

impl Ahead {
    pub fn new(reader: Reader, spans: Vec<Span>) -> Self {
        Self::with(spans.iter().map(|it| it.length).sum(), move |bytes| {
            let spans = overlaps(&spans, |it| it.length, bytes).map(|(span, own)| Span {
                offset: span.offset + own.start,
                length: own.end - own.start,
                ..*span
            });
            reader.read(&Vec::from_iter(spans)).ok()
        })
    }

    pub fn with(
        length: u64,
        read: impl Fn(Range<u64>) -> Option<Vec<Bytes>> + Send + Sync + 'static,
    ) -> Self {
        Self {
            read: Arc::new(read),
            length,
            blocks: Latch::new(BTreeMap::new()),
            next: OnceLock::new(),
        }
    }

    pub fn go_on_with(&self, next: &Arc<Self>) {
        _ = self.next.set(Arc::downgrade(next));
    }

    /// Begins to read these bytes and some after them, here or in the next sources.
    pub fn begin(&self, bytes: &Range<u64>) {
        let end = bytes.end.div_ceil(BLOCK_BYTES) + BLOCKS_AHEAD;
        self.begin_blocks(bytes.start / BLOCK_BYTES..end);
        let (mut left, mut next) = (end.saturating_sub(self.block_count()), self.successor());
        while let Some(source) = next.filter(|_| left > 0) {
            source.begin_blocks(0..left);
            (left, next) = (
                left.saturating_sub(source.block_count()),
                source.successor(),
            );
        }
    }

    fn successor(&self) -> Option<Arc<Self>> {
        self.next.get()?.upgrade()
    }

    fn block_count(&self) -> u64 {
        self.length.div_ceil(BLOCK_BYTES)
    }

    /// As far as there is memory.
    fn begin_blocks(&self, numbers: Range<u64>) {
        for number in numbers.start..numbers.end.min(self.block_count()) {
            let bytes = number * BLOCK_BYTES..self.length.min((number + 1) * BLOCK_BYTES);
            let mut blocks = self.blocks.lock();
            if blocks.contains_key(&number) {
                continue;
            }
            let Some(block) = Block::admit(bytes.end - bytes.start) else {
                return;
            };
            blocks.insert(number, Arc::downgrade(&block));
            drop(blocks);
            let (read, own) = (self.read.clone(), block.clone());
            let read = move || own.chunks.set(read(bytes));
            if thread::Builder::new()
                .name("ahead".into())
                .spawn(read)
                .is_err()
            {
                _ = block.chunks.set(None);
            }
        }
    }

    /// These bytes, if their blocks have been begun and could be read.
    pub fn take(&self, bytes: &Range<u64>, wait: Wait) -> Option<Vec<Bytes>> {
        let mut found = Vec::new();
        for number in bytes.start / BLOCK_BYTES..bytes.end.div_ceil(BLOCK_BYTES) {
            let block = self.blocks.lock().get(&number)?.upgrade()?;
            match wait {
                Wait::Never => block.chunks.get()?.as_ref()?,
                _ => block.chunks.wait().as_ref()?,
            };
            found.push((number * BLOCK_BYTES, block));
        }
        let mut taken = Vec::new();
        for (start, block) in found {
            let (chunks, mut is_spent) = (block.chunks.get()?.as_ref()?, false);
            let wanted = bytes.start.saturating_sub(start)..bytes.end - start;
            for (chunk, own) in overlaps(chunks, |it| it.len() as u64, wanted) {
                taken.push(chunk.slice(own.start as usize..own.end as usize));
                let length = own.end - own.start;
                is_spent |= block.unsent.fetch_sub(length, Relaxed) <= length;
            }
            if is_spent {
                block.retire();
            }
        }
        self.begin(bytes);
        Some(taken)
    }
}

impl Drop for Ahead {
    fn drop(&mut self) {
        let blocks = std::mem::take(&mut *self.blocks.lock());
        for block in blocks.values().filter_map(Weak::upgrade) {
            block.retire();
        }
    }
}
