//! Aligned buffers for direct I/O, reused while the store is busy and freed when it is not.
//!
//! `journal/store-layout.md` has the measurements behind its numbers.

use std::alloc::{Layout, handle_alloc_error};
use std::mem::take;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use memmap2::{Advice, MmapMut, MmapRaw};

use crate::latch::Latch;

/// One huge page: the main part of a pooled buffer, and so the largest frame of flow data.
pub const BUFFER_BYTES: usize = 2 << 20;

/// After a batch of this size, the next are worth a huge page.
pub const LEAST_STREAMING_BYTES: usize = BUFFER_BYTES / 8;

/// Small pages after that, for the padding that makes a read of [`BUFFER_BYTES`] whole blocks.
const TAIL_BYTES: usize = 128 << 10;
pub const POOLED_BYTES: usize = BUFFER_BYTES + TAIL_BYTES;

/// The most buffers of each kind kept for reuse.
const SPARE_LIMIT: usize = 64;
const MOST_RESTOCKED: usize = 4;

/// A pool that is in use frees this fraction of its unneeded buffers at each trim, since bursts recur.
const TRIMMED_SHARE: usize = 8;

/// Buffers of one huge page move data to and from the disk much faster. Those of small pages cost
/// memory only for what is touched. The kinds are kept apart so that each serves its own use.
#[derive(Default)]
pub struct Pool {
    huge: Arc<Latch<Spares>>,
    small: Arc<Latch<Spares>>,
    /// How often [`Pool::take_promptly`] has found no huge buffer, since the last restocking.
    lacking: AtomicUsize,
}

#[derive(Default)]
struct Spares {
    maps: Vec<Map>,
    /// How many of `maps` have not been needed since the last trim.
    unneeded: usize,
    /// Whether any has been.
    is_used: bool,
}

impl Spares {
    fn pop(&mut self) -> Option<Map> {
        let map = self.maps.pop();
        self.is_used = true;
        self.unneeded = self.unneeded.min(self.maps.len());
        map
    }

    fn take_unneeded(&mut self) -> Vec<Map> {
        let share = if take(&mut self.is_used) {
            TRIMMED_SHARE
        } else {
            1
        };
        let unneeded = self.maps.drain(..self.unneeded.div_ceil(share)).collect();
        self.unneeded = self.maps.len();
        unneeded
    }
}

impl Pool {
    /// A buffer of at least `bytes`, with arbitrary contents. `filled` says that most of it will
    /// likely be used.
    pub fn take(&self, bytes: usize, filled: bool) -> Buffer {
        let spares = if filled { &self.huge } else { &self.small };
        let spare = (bytes <= POOLED_BYTES)
            .then(|| spares.lock().pop())
            .flatten();
        let map = spare.unwrap_or_else(|| Map::new(bytes.max(POOLED_BYTES), filled));
        Buffer::new(map, spares)
    }

    /// A buffer of [`BUFFER_BYTES`] for a thread that moves a link's data. The first touch of a huge
    /// page takes up to 2 ms, so it leaves that to [`Pool::restock`] (`journal/many-flows.md`).
    pub fn take_promptly(&self, filled: bool) -> Buffer {
        let spare = filled.then(|| self.huge.lock().pop()).flatten();
        if let Some(map) = spare {
            return Buffer::new(map, &self.huge);
        }
        self.lacking.fetch_add(filled.into(), Relaxed);
        let mut buffer = self.take(BUFFER_BYTES, false);
        buffer.stands_in_for = filled.then(|| self.huge.clone());
        buffer
    }

    /// A buffer of small pages: the one at `place` if that is spare, since the caller's core has it cached.
    pub fn take_again(&self, place: *mut [u8]) -> Buffer {
        let mut spares = self.small.lock();
        let is_it = |map: &Map| map.raw.as_ptr().addr() + map.start == place.addr();
        if let Some(at) = spares.maps.iter().rposition(is_it) {
            spares.maps[at..].rotate_left(1);
        }
        let spare = spares.pop();
        drop(spares);
        let map = spare.unwrap_or_else(|| Map::new(POOLED_BYTES, false));
        Buffer::new(map, &self.small)
    }

    /// How many buffers the caller is to restock.
    pub fn take_lack(&self) -> usize {
        self.lacking.swap(0, Relaxed).min(MOST_RESTOCKED)
    }

    /// Adds a huge buffer that has its memory.
    pub fn restock(&self) {
        drop(Buffer::new(Map::new(POOLED_BYTES, true), &self.huge));
    }

    /// Frees buffers that were not needed since the last call. Returns whether any remain,
    /// spare or in use.
    pub fn trim(&self) -> bool {
        let remain = [&self.huge, &self.small].map(|spares| {
            // Unmapping is slow, so it happens outside the lock, which the network thread takes.
            let unneeded = spares.lock().take_unneeded();
            drop(unneeded);
            let spares_left = spares.lock();
            !spares_left.maps.is_empty() || Arc::strong_count(spares) > 1
        });
        remain.contains(&true)
    }
}

/// Memory that starts where a huge page can. Only recent kernels place a mapping so by themselves.
struct Map {
    raw: MmapRaw,
    start: usize,
    bytes: usize,
}

impl Map {
    fn new(bytes: usize, huge: bool) -> Self {
        let Ok(mut map) = MmapMut::map_anon(bytes + BUFFER_BYTES) else {
            handle_alloc_error(Layout::array::<u8>(bytes).unwrap_or(Layout::new::<u8>()))
        };
        let start = map.as_ptr().align_offset(BUFFER_BYTES);
        // Only advice: a kernel without huge pages refuses it, and the buffer works as well.
        let _ = map.advise(Advice::NoHugePage);
        if huge {
            // A map's very first touch, and any touch within a `read`, can hold the lock on all of
            // the process's maps. A huge page's takes long (`journal/many-flows.md`).
            map[start + bytes - 1] = 1;
            let _ = map.advise_range(Advice::HugePage, start, bytes - bytes % BUFFER_BYTES);
            map[start] = 1;
        }
        let raw = map.into();
        Self { raw, start, bytes }
    }
}

/// Page-aligned memory that returns to its pool when dropped.
pub struct Buffer {
    map: Option<Map>,
    spares: Arc<Latch<Spares>>,
    /// It was taken for lack of one of these, and is kept only while they are lacking.
    stands_in_for: Option<Arc<Latch<Spares>>>,
}

impl Buffer {
    fn new(map: Map, spares: &Arc<Latch<Spares>>) -> Self {
        Self {
            map: Some(map),
            spares: spares.clone(),
            stands_in_for: None,
        }
    }

    /// The memory, for threads that fill separate parts of it. Nobody may borrow it meanwhile.
    pub fn place(&self) -> *mut [u8] {
        let map = self.map.as_ref().expect("only `drop` takes it");
        std::ptr::slice_from_raw_parts_mut(map.raw.as_mut_ptr().wrapping_add(map.start), map.bytes)
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: the map is initialised and outlives the borrow. See `place` for other writers.
        unsafe { &*self.place() }
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: as for `deref`, and the borrow is exclusive.
        unsafe { &mut *self.place() }
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        if (self.stands_in_for.as_ref()).is_some_and(|huge| !huge.lock().maps.is_empty()) {
            return;
        }
        let mut spares = self.spares.lock();
        if self.len() == POOLED_BYTES && spares.maps.len() < SPARE_LIMIT {
            spares.maps.extend(self.map.take());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buffers_start_on_a_huge_page_and_only_those_of_the_pooled_size_are_kept() {
        let pool = Pool::default();
        for (bytes, kept) in [(POOLED_BYTES + 1, 0), (1, 1), (POOLED_BYTES, 1)] {
            let mut buffer = pool.take(bytes, true);
            assert!(buffer.len() >= bytes && buffer.as_ptr().addr().is_multiple_of(BUFFER_BYTES));
            buffer.fill(1);
            drop(buffer);
            assert_eq!(pool.huge.lock().maps.len(), kept);
        }
    }

    #[test]
    fn a_prompt_taker_gets_a_huge_buffer_only_from_stock() {
        let pool = Pool::default();
        let is_huge = |buffer: Buffer| Arc::ptr_eq(&buffer.spares, &pool.huge);
        assert!(!is_huge(pool.take_promptly(false)) && pool.take_lack() == 0);
        assert!(!is_huge(pool.take_promptly(true)) && pool.take_lack() == 1);
        pool.restock();
        assert!(is_huge(pool.take_promptly(true)) && pool.take_lack() == 0);
    }

    #[test]
    fn a_pool_shrinks_slowly_while_it_is_used_and_at_once_when_it_is_not() {
        let pool = Pool::default();
        drop([false; 9].map(|filled| pool.take(1, filled)));
        pool.trim();
        drop(pool.take(1, false));
        assert!(pool.trim());
        assert_eq!(pool.small.lock().maps.len(), 8);
        assert!(!pool.trim());
    }

    #[test]
    fn a_stand_in_is_kept_only_while_huge_buffers_are_lacking() {
        let pool = Pool::default();
        let [first, second] = [true; 2].map(|filled| pool.take_promptly(filled));
        drop(first);
        pool.restock();
        drop(second);
        assert_eq!(pool.small.lock().maps.len(), 1);
    }
}
