//! Finds the table of a frame whose header is lost.
//!
//! A table *fits* where the lengths of its pieces, counted from the header, say that it starts. The true one always
//! does, so a flow's bytes can imitate one only beside it. **A table counts only if no other fits.**

use serde::Deserialize;
use tagflow_protocol::{CoflowId, Ticket};

use crate::disk::BLOCK;
use crate::frame::{self, HEADER_BYTES};
use crate::segment::table::Entry;

/// Bytes that decode as entries at every position could otherwise hold up a start for hours.
const MOST_ENTRIES_PER_BYTE: usize = 8;

pub enum Fit {
    /// The table is lost too, or the frame had none.
    None,
    One(Table),
    /// Or there may be.
    Several,
}

pub struct Table {
    pub entries: Vec<Entry>,
    /// Where they end, from the frame's start.
    pub end: usize,
    /// Nothing follows but what ends a frame.
    pub is_last: bool,
}

/// `bytes` start at the lost header, and have at least all of its frame.
pub fn find_table(bytes: &[u8]) -> Fit {
    let (mut budget, mut fit) = (MOST_ENTRIES_PER_BYTE * bytes.len(), Fit::None);
    for at in HEADER_BYTES..bytes.len() {
        let table = plain(bytes, at, &mut budget).or_else(|| moved(bytes, at, &mut budget));
        match (table, &fit) {
            _ if budget == 0 => return Fit::Several,
            (Some(table), Fit::None) => fit = Fit::One(table),
            (Some(_), _) => return Fit::Several,
            (None, _) => {}
        }
    }
    fit
}

fn plain(bytes: &[u8], at: usize, budget: &mut usize) -> Option<Table> {
    let mut rest = &bytes[at..];
    let mut entries = take_entries(&mut rest, at - HEADER_BYTES, budget)?;
    // The table's checksum was in the header. Only a later piece's shows that an empty one was not made by a tear.
    while entries.pop_if(|it| it.length == 0).is_some() {}
    let end = bytes.len() - rest.len();
    let is_last = is_padding(rest)
        || (take::<Vec<(Ticket, CoflowId)>>(&mut rest).is_some() && is_padding(rest));
    Some(Table {
        entries,
        end,
        is_last,
    })
}

/// See [`super::moved`].
fn moved(bytes: &[u8], at: usize, budget: &mut usize) -> Option<Table> {
    let mut rest = &bytes[at..];
    take::<u64>(&mut rest)?;
    let entries = take_entries(&mut rest, at - HEADER_BYTES, budget)?;
    let (end, (checksum, rest)) = (bytes.len() - rest.len(), rest.split_first_chunk()?);
    let is_last = is_padding(rest.get(1..)?);
    (frame::checksum(&bytes[at..end]) == u32::from_le_bytes(*checksum)).then_some(Table {
        entries,
        end,
        is_last,
    })
}

/// A list of at least one entry, whose pieces have so many bytes.
fn take_entries(
    bytes: &mut &[u8],
    mut data_bytes: usize,
    budget: &mut usize,
) -> Option<Vec<Entry>> {
    let (count, mut entries) = (take::<usize>(bytes).filter(|&it| it > 0)?, Vec::new());
    for _ in 0..count {
        *budget = budget.checked_sub(1)?;
        let entry: Entry = take(bytes)?;
        data_bytes = data_bytes.checked_sub(entry.length as usize)?;
        let end = entry.offset.checked_add(entry.length.into())?;
        let is_possible = end <= entry.meta.length && (entry.length > 0 || entry.meta.length == 0);
        entries.push(is_possible.then_some(entry)?);
    }
    (data_bytes == 0).then_some(entries)
}

fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    *bytes = rest;
    Some(value)
}

fn is_padding(bytes: &[u8]) -> bool {
    bytes.len() < BLOCK && bytes.iter().all(|&it| it == 0)
}
