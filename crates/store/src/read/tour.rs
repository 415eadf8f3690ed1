//! Goes through all the bytes of the whole flows, a read's worth at a time.

use serde::{Deserialize, Serialize};
use tagflow_protocol::FlowKey;

use crate::disk::{Access, BLOCK, File};
use crate::read::{Reader, Span};

/// The most flows that one step looks at, since it holds the index meanwhile.
const MOST_FLOWS: usize = 64;
/// The file that has where a tour is. It is never synced, since any place will do to begin at.
const PLACE_FILE: &str = "scanned";

/// It ends at the flow that was last when it began, so that newer ones cannot keep it from ending.
#[derive(Default, Serialize, Deserialize)]
pub struct Tour {
    last: Option<FlowKey>,
    /// The last flow that it has passed, and how far it is into the next.
    passed: Option<FlowKey>,
    within: Option<(FlowKey, u64)>,
}

impl Tour {
    pub fn new(reader: &Reader) -> Self {
        Self {
            last: reader.storage.ledger.lock().catalog.index.last_key(),
            ..Self::default()
        }
    }

    /// The tour that was [saved](Self::save) last if that has not ended, or else a new one.
    pub fn resume(reader: &Reader) -> Self {
        let saved = || {
            let mut block = reader.storage.pool.take(BLOCK, false);
            let filled = place_file(reader, Access::Read)?.read_at(&mut block[..BLOCK], 0);
            postcard::from_bytes::<Self>(&block[..filled.ok()?]).ok()
        };
        saved()
            .filter(|it| it.last.is_some())
            .unwrap_or_else(|| Self::new(reader))
    }

    /// A failure only has some flows read again after a restart.
    pub fn save(&self, reader: &Reader) {
        self.write(reader, Access::Create);
    }

    /// Has the next tour begin at the first flow.
    pub fn end(self, reader: &Reader) {
        Self::default().write(reader, Access::Write);
    }

    fn write(&self, reader: &Reader, access: Access) -> Option<()> {
        let mut block = reader.storage.pool.take(BLOCK, false);
        block[..BLOCK].fill(0);
        postcard::to_slice(self, &mut block[..BLOCK]).ok()?;
        place_file(reader, access)?
            .write_at(&block[..BLOCK], 0)
            .ok()
    }

    /// The next spans, which may be none.
    pub fn step(&mut self, reader: &Reader) -> Option<Vec<Span>> {
        let (index, last) = (&reader.storage.ledger.lock().catalog.index, self.last);
        let flows = index.flows_after(self.passed).take(MOST_FLOWS);
        let mut flows = flows.take_while(|it| Some(it.0) <= last).peekable();
        flows.peek()?;
        let (mut spans, mut room) = (Vec::new(), Reader::BATCH_BYTES);
        for (key, flow) in flows {
            let offset = self
                .within
                .take()
                .filter(|it| it.0 == key)
                .map_or(0, |it| it.1);
            let length = flow.meta.length.saturating_sub(offset).min(room);
            if flow.is_whole() {
                spans.extend((length > 0).then_some(Span {
                    key,
                    offset,
                    length,
                }));
                room -= length;
                if offset + length < flow.meta.length {
                    self.within = Some((key, offset + length));
                    break;
                }
            }
            self.passed = Some(key);
        }
        Some(spans)
    }
}

fn place_file(reader: &Reader, access: Access) -> Option<Box<dyn File>> {
    let volume = reader.storage.volumes.iter().find(|it| it.is_up())?;
    volume.disk.open(PLACE_FILE, access).ok()
}
