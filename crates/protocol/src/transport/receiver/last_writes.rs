//! Follows the flows that had all come when their coflow failed, until the disk has synced them.
//!
//! A restart would find those flows and serve them, so this boot does too, however long their writes take.

use std::collections::BTreeMap;

use super::Flow;
use super::bundles::Kind;
use crate::transport::pieces::Piece;
use crate::transport::types::Event;
use crate::transport::wire::Handle;
use crate::{Checksums, FlowKey, Ticket};

#[derive(Default)]
pub struct LastWrites(BTreeMap<FlowKey, (Handle, Box<Flow>)>);

impl LastWrites {
    pub(super) fn follow(&mut self, handle: Handle, flow: Box<Flow>) {
        if flow.bytes_left == 0 {
            self.0.insert(flow.key, (handle, flow));
        }
    }

    pub fn forget(&mut self, key: FlowKey) {
        self.0.remove(&key.with_copy(0));
    }

    pub fn forget_all(&mut self, ticket: Ticket) {
        self.0
            .extract_if(super::keys_of(ticket), |_, _| true)
            .for_each(drop);
    }

    fn stored_as(&mut self, key: FlowKey) -> Option<&mut (Handle, Box<Flow>)> {
        (self.0.get_mut(&key.with_copy(0))).filter(|it| it.1.stored_as() == key)
    }

    pub(super) fn on_whole(&mut self, key: FlowKey, sums: Checksums) {
        if let Some((_, flow)) = self.stored_as(key) {
            flow.sums = Some(sums);
        }
    }

    pub(super) fn on_saved(&mut self, piece: Piece) -> Option<Event> {
        let (handle, flow) = self.stored_as(piece.key)?;
        let is_own = match piece.row() {
            Some((bundle, _)) => matches!(flow.kind, Kind::SingledOut(it) if it == bundle),
            None => piece.handle == *handle,
        };
        if !is_own {
            return None;
        }
        flow.durable.insert(piece.range());
        let (key, copy) = (flow.key, flow.synced_copy()?);
        self.forget(key);
        Some(Event::Saved { key, copy })
    }
}
