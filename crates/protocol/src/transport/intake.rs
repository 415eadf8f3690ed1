//! Which arriving bytes are new. The driver's receiving lanes ask it directly, so that no byte
//! waits for the thread that owns the rest of the protocol.

use rustc_hash::FxHashMap;

use super::Chunk;
use super::ranges::Ranges;
use crate::io::Piece;
use crate::{FlowId, FlowKey, FlowMeta, HostId, Ticket};

pub(super) struct Flow {
    pub meta: FlowMeta,
    pub handle: u64,
    pub sender: Option<HostId>,
    pub received: Ranges,
    pub durable: Ranges,
    /// Some piece has been taken, which matters to an empty flow.
    pub begun: bool,
}

pub(super) enum News {
    /// A chunk, and how many of its bytes were new.
    Arrived(HostId, Chunk, u64),
    Changed(HostId, FlowKey),
}

#[derive(Default)]
pub struct Intake {
    pub(super) coflows: FxHashMap<Ticket, FxHashMap<FlowId, Flow>>,
    pub(super) news: Vec<News>,
    pub(super) last_handle: u64,
}

impl Intake {
    /// Gives `keep` the parts of a chunk that are to be stored.
    pub fn accept(&mut self, from: HostId, chunk: Chunk, mut keep: impl FnMut(Piece)) {
        let Chunk {
            key, meta, offset, ..
        } = chunk;
        let end = offset.saturating_add(chunk.length.into());
        let Some(flows) = self
            .coflows
            .get_mut(&key.ticket)
            .filter(|_| end <= meta.length)
        else {
            return;
        };
        let flow = flows.entry(key.flow).or_insert_with(|| {
            self.last_handle += 1;
            Flow::new(meta, self.last_handle, 0)
        });
        if flow.meta != meta {
            return self.news.push(News::Changed(from, key));
        }
        flow.sender = Some(from);
        let handle = flow.handle;
        let piece = |offset, length| Piece {
            key,
            meta,
            offset,
            length,
            handle,
        };
        if !std::mem::replace(&mut flow.begun, true) && meta.length == 0 {
            keep(piece(0, 0));
        }
        let mut new_bytes = 0;
        while let Some(gap) = flow.received.first_gap(offset..end) {
            new_bytes += gap.end - gap.start;
            keep(piece(gap.start, (gap.end - gap.start) as u32));
            flow.received.insert(gap);
        }
        self.news.push(News::Arrived(from, chunk, new_bytes));
    }

    pub(super) fn flow(&mut self, key: FlowKey) -> Option<&mut Flow> {
        self.coflows.get_mut(&key.ticket)?.get_mut(&key.flow)
    }
}

impl Flow {
    pub fn new(meta: FlowMeta, handle: u64, durable: u64) -> Self {
        Self {
            meta,
            handle,
            sender: None,
            received: Ranges::up_to(durable),
            durable: Ranges::up_to(durable),
            begun: false,
        }
    }
}
