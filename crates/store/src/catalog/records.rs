//! The records in memory, kept for the journal's next snapshot.

use std::borrow::Borrow;
use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};

const LEAD_BYTES: usize = size_of::<u32>();

/// The key's length, the key and the value, in one allocation: a host may hold 150,000 small ones.
/// It compares as its key does.
struct Record(Box<[u8]>);

impl Record {
    fn new(key: &[u8], value: &[u8]) -> Self {
        Self(
            [&(key.len() as u32).to_le_bytes(), key, value]
                .concat()
                .into(),
        )
    }

    fn parts(&self) -> (&[u8], &[u8]) {
        let (lead, rest) = self
            .0
            .split_first_chunk::<LEAD_BYTES>()
            .expect("a record has a lead");
        rest.split_at(u32::from_le_bytes(*lead) as usize)
    }
}

impl Borrow<[u8]> for Record {
    fn borrow(&self) -> &[u8] {
        self.parts().0
    }
}

impl Ord for Record {
    fn cmp(&self, other: &Self) -> Ordering {
        self.parts().0.cmp(other.parts().0)
    }
}

impl PartialOrd for Record {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Record {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Record {}

#[derive(Default)]
pub struct Records {
    all: BTreeSet<Record>,
    pub bytes: u64,
}

impl Records {
    pub fn set(&mut self, key: &[u8], value: Option<&[u8]>) {
        if let Some(old) = self.all.take(key) {
            self.bytes -= old.0.len() as u64;
        }
        if let Some(new) = value.map(|value| Record::new(key, value)) {
            self.bytes += new.0.len() as u64;
            self.all.insert(new);
        }
    }

    /// From the start, or after a key.
    pub fn after(&self, key: Option<&[u8]>) -> impl Iterator<Item = (&[u8], &[u8])> {
        let later = self
            .all
            .range::<[u8], _>((key.map_or(Unbounded, Excluded), Unbounded));
        later.map(Record::parts)
    }

    /// Keys and values, in key order.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&[u8], &[u8])> {
        self.all.iter().map(Record::parts)
    }
}
