//! An allocator that frees nothing while its thread holds a [latch](crate::latch).
//!
//! glibc frees a block under the lock of the heap that it came from, which is as a rule another
//! thread's. That thread may have lost its core, or be copying megabytes, and then all who need the
//! latch would wait too. `journal/many-flows.md` has the traces, and what another allocator did.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::ptr::null_mut;

/// A larger block is rare, and may be able to grow without a copy.
const MOST_COPIED_BYTES: usize = 64 << 10;

thread_local! {
    static LATCHES_HELD: Cell<u32> = const { Cell::new(0) };
    /// The last block that waits to be freed. Each begins with the address of the one before.
    static LITTER: Cell<*mut Link> = const { Cell::new(null_mut()) };
}

struct Link(*mut Link);

/// For `#[global_allocator]`.
pub struct Heap;

/// Gives every block room for a [`Link`].
fn padded(layout: Layout) -> Layout {
    let size = layout.size().max(size_of::<Link>());
    // SAFETY: it grows only if it is tiny, and keeps its alignment.
    unsafe { Layout::from_size_align_unchecked(size, layout.align()) }
}

// SAFETY: the blocks are `System`'s, which are `malloc`'s, and each is freed once.
unsafe impl GlobalAlloc for Heap {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { System.alloc(padded(layout)) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { System.alloc_zeroed(padded(layout)) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if LATCHES_HELD.get() == 0 {
            return unsafe { System.dealloc(block, padded(layout)) };
        }
        let link = block.cast::<Link>();
        unsafe { link.write_unaligned(Link(LITTER.replace(link))) };
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        let wanted = padded(unsafe { Layout::from_size_align_unchecked(size, layout.align()) });
        if LATCHES_HELD.get() == 0 || layout.size() > MOST_COPIED_BYTES {
            return unsafe { System.realloc(block, padded(layout), wanted.size()) };
        }
        let new = unsafe { self.alloc(wanted) };
        if !new.is_null() {
            unsafe { new.copy_from_nonoverlapping(block, size.min(layout.size())) };
            unsafe { self.dealloc(block, layout) };
        }
        new
    }
}

#[inline]
pub(crate) fn latch_taken() {
    LATCHES_HELD.set(LATCHES_HELD.get() + 1);
}

/// After the thread's last latch, frees what it dropped meanwhile.
#[inline]
pub(crate) fn latch_left() {
    LATCHES_HELD.set(LATCHES_HELD.get() - 1);
    while LATCHES_HELD.get() == 0 && !LITTER.get().is_null() {
        // SAFETY: `dealloc` wrote the link, and nothing else has the block.
        unsafe { libc::free(LITTER.replace(LITTER.get().read_unaligned().0).cast()) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::latch::Latch;

    #[test]
    fn blocks_are_freed_once_the_last_latch_is() {
        let (latches, layout) = ([(); 2].map(Latch::new), Layout::new::<u8>());
        let (first, second) = (latches[0].lock(), latches[1].lock());
        // SAFETY: each block has the size that is passed with it.
        unsafe {
            let small = Heap.alloc(layout);
            small.write(7);
            let large = Heap.realloc(small, layout, 100);
            assert_eq!((large.read(), LITTER.get()), (7, small.cast()));
            Heap.dealloc(large, Layout::new::<[u8; 100]>());
            drop(first);
            assert_eq!(LITTER.get(), large.cast());
            assert_eq!(LITTER.get().read_unaligned().0, small.cast());
        }
        drop(second);
        assert!(LITTER.get().is_null());
    }
}
