//! The record that says which coflow a ticket's flows are of. Keepers know no copy by its ticket, so a
//! disk that brings flows must bring this too.

use std::collections::{BTreeMap, BTreeSet};

use super::Converted;
use crate::control::disk::{self, Key};
use crate::io::Boot;
use crate::{CoflowId, Ticket};

#[derive(Clone, Copy)]
pub struct Name {
    pub ticket: Ticket,
    pub id: CoflowId,
    /// The host has stored that the ticket is admitted.
    pub is_admitted: bool,
}

impl Name {
    /// If this record is one, in any format.
    pub fn read(key: &[u8], value: &[u8]) -> Option<Self> {
        Key::from_bytes(key)
            .is_none_or(|it| matches!(it, Key::Member(_) | Key::Admitted(_)))
            .then_some(())?;
        let (key, value) = Converted::new([(key.to_vec(), value.to_vec())])
            .found
            .named
            .pop_first()?;
        let (ticket, is_admitted) = match key {
            Key::Member(ticket) => (ticket, false),
            Key::Admitted(ticket) => (ticket, true),
            _ => return None,
        };
        Some(Self {
            ticket,
            id: disk::decode(&value)?,
            is_admitted,
        })
    }

    /// Its key and value.
    pub fn record(self) -> (Vec<u8>, Vec<u8>) {
        let key = match self.is_admitted {
            true => Key::Admitted(self.ticket),
            false => Key::Member(self.ticket),
        };
        (key.to_bytes(), disk::encode(&self.id))
    }
}

impl Boot {
    /// For a model of a disk. A store makes a record of each ID that it finds only with a flow's bytes.
    pub fn add_names(&mut self, names: &BTreeMap<Ticket, CoflowId>) {
        let mut nameless = BTreeSet::from_iter(self.flows.iter().map(|it| it.key.ticket));
        for known in (self.records.iter()).filter_map(|it| Name::read(&it.0, &it.1)) {
            nameless.remove(&known.ticket);
        }
        for (&ticket, &id) in names {
            if nameless.contains(&ticket) && !ticket.is_loan() {
                let is_admitted = false;
                self.records.push(
                    Name {
                        ticket,
                        id,
                        is_admitted,
                    }
                    .record(),
                );
            }
        }
    }
}
