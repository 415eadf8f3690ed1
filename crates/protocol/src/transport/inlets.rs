//! The part of receiving that needs nothing else of the transport, and so has a lock of its own.
//!
//! A flow with much credit has an *inlet*. While it has, that alone decides which of its bytes are new, and
//! the transport counts them later. The transport shuts the inlet, and counts all that it has taken, before it
//! changes the flow in any way but by granting or saving. So to the rest of the transport, bytes
//! come in the same order as they would have under one lock. See `journal/receiving.md`.

use std::ops::Range;

use rustc_hash::FxHashMap;

use super::pieces::Fresh;
use super::ranges::Ranges;
use super::wire::{DataHeader, Handle, News, Tail};
use crate::{HostId, Nanos};

/// The driver's lock around the [`Inlets`]. It is taken while the transport is held, and never the reverse.
pub trait SharedInlets: Send + Sync {
    fn with(&self, work: &mut dyn FnMut(&mut Inlets));
}

#[derive(Default)]
pub struct Inlets {
    pub(super) open: FxHashMap<Tail, Inlet>,
    /// What the transport has yet to count, oldest first.
    pub(super) arrivals: Vec<Arrival>,
    /// The bytes since the store was last hurried, and the most that may linger there.
    lingering: u64,
    pub(super) most_lingering: u64,
}

pub(super) struct Inlet {
    pub from: HostId,
    /// The end of the furthest grant.
    pub furthest: u64,
    pub received: Ranges,
    /// With no bytes.
    pub fresh: Fresh,
}

/// Bytes that have come for a flow.
pub(super) struct Arrival {
    pub at: Nanos,
    pub from: HostId,
    pub handle: Handle,
    pub header: DataHeader,
    pub length: u32,
    /// Those of them that have gone to the store.
    pub new: Range<u64>,
}

impl Arrival {
    /// The news of a burst whose first bytes were new.
    pub fn timed_news(&self) -> Option<News> {
        let is_first = self.new.start == self.header.offset_in(self.handle);
        self.header.news.filter(|_| is_first)
    }
}

impl Inlets {
    /// The same as [`handle_data`](super::Transport::handle_data), to which the bytes must go if this gives nothing.
    pub fn take(
        &mut self,
        now: Nanos,
        from: HostId,
        header: DataHeader,
        length: u32,
    ) -> Option<Fresh> {
        let inlet = (self.open.get_mut(&header.tail)).filter(|it| it.from == from)?;
        let handle = inlet.fresh.piece.handle;
        let offset = header.offset_in(handle);
        let end = Some(offset + u64::from(length)).filter(|&end| end <= inlet.furthest)?;
        let new = inlet.received.first_gap(offset..end)?;
        inlet.received.insert(new.clone());
        let mut fresh = inlet.fresh.clone().of(offset, new.clone());
        self.lingering += new.end - new.start;
        if self.lingering > self.most_lingering {
            (fresh.piece.awaited, self.lingering) = (true, 0);
        }
        self.arrivals.push(Arrival {
            at: now,
            from,
            handle,
            header,
            length,
            new,
        });
        Some(fresh)
    }
}
