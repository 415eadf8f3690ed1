//! Goes through all the bytes of the whole flows, a read's worth at a time.

use tagflow_protocol::FlowKey;

use crate::read::{Reader, Span};

/// The most flows that one step looks at, since it holds the index meanwhile.
const MOST_FLOWS: usize = 64;

/// It ends at the flow that was last when it began, so that newer ones cannot keep it from ending.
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
            passed: None,
            within: None,
        }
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
