//! Aligned buffers for direct I/O, reused while the store is busy and freed when it is not.

use std::alloc::{Layout, handle_alloc_error};
use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use memmap2::{Advice, MmapMut};
use parking_lot::Mutex;

/// The size of pooled buffers, and so of the largest frame of flow data: one huge page.
pub const BUFFER_BYTES: usize = 2 << 20;

/// The most buffers kept for reuse.
const SPARE_LIMIT: usize = 32;

#[derive(Default)]
pub struct Pool {
    spares: Arc<Mutex<Spares>>,
}

#[derive(Default)]
struct Spares {
    maps: Vec<MmapMut>,
    /// How many of `maps` have not been needed since the last trim.
    unneeded: usize,
}

impl Pool {
    /// A buffer of at least `bytes`, with arbitrary contents. A new one costs memory only for the
    /// pages that are touched, unless the caller says that it will likely be `filled`.
    pub fn take(&self, bytes: usize, filled: bool) -> Buffer {
        let spare = (bytes <= BUFFER_BYTES).then(|| {
            let mut spares = self.spares.lock();
            let map = spares.maps.pop();
            spares.unneeded = spares.unneeded.min(spares.maps.len());
            map
        });
        let map = spare
            .flatten()
            .unwrap_or_else(|| allocate(bytes.max(BUFFER_BYTES), filled));
        Buffer {
            map: Some(map),
            spares: self.spares.clone(),
        }
    }

    /// Frees the buffers that were not needed since the last call. Returns whether any remain,
    /// spare or in use.
    pub fn trim(&self) -> bool {
        let mut spares = self.spares.lock();
        let unneeded = spares.unneeded;
        let freed: Vec<_> = spares.maps.drain(..unneeded).collect();
        spares.unneeded = spares.maps.len();
        let remain = !spares.maps.is_empty() || Arc::strong_count(&self.spares) > 1;
        // Unmapping is slow, and the network thread takes this lock.
        drop(spares);
        drop(freed);
        remain
    }
}

fn allocate(bytes: usize, huge: bool) -> MmapMut {
    let Ok(map) = MmapMut::map_anon(bytes) else {
        handle_alloc_error(Layout::array::<u8>(bytes).unwrap_or(Layout::new::<u8>()))
    };
    // Only advice: a kernel without huge pages refuses it, and the buffer works as well.
    let _ = map.advise(if huge {
        Advice::HugePage
    } else {
        Advice::NoHugePage
    });
    map
}

/// Page-aligned memory that returns to its pool when dropped.
pub struct Buffer {
    map: Option<MmapMut>,
    spares: Arc<Mutex<Spares>>,
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.map.as_deref().unwrap_or_default()
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        self.map.as_deref_mut().unwrap_or_default()
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        let mut spares = self.spares.lock();
        if self.len() == BUFFER_BYTES && spares.maps.len() < SPARE_LIMIT {
            spares.maps.extend(self.map.take());
        }
    }
}
