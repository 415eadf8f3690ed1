//! What a keeper's disk says of an ID, for a checker that reads disks.

use crate::control::disk::{self, Key, StoredSlot};
use crate::{CoflowId, Ticket};

/// The record that a keeper has accepted, which need not have been chosen.
#[derive(Clone, Copy)]
pub struct Vote {
    pub id: CoflowId,
    pub ticket: Ticket,
}

impl Vote {
    /// If this record is one, in the present format.
    pub fn read(key: &[u8], value: &[u8]) -> Option<Self> {
        let Key::Slot(id) = Key::from_bytes(key)? else {
            return None;
        };
        let record = disk::decode::<StoredSlot>(value)?.slot.accepted?.1?;
        Some(Self {
            id,
            ticket: record.ticket,
        })
    }
}
