//! Finds the frames whose headers are lost, by their tables.
//!
//! A table *fits* where the lengths of its pieces lead back to the start of a block. A flow's bytes can imitate one,
//! but only ahead of their own frame's. So **the search goes backwards, and passes over the data of each table that it
//! finds.** Only the pieces' checksums say that a table is true.

use serde::Deserialize;
use tagflow_protocol::{CoflowId, Ticket};

use crate::disk::BLOCK;
use crate::frame::{self, HEADER_BYTES};
use crate::segment::table::Entry;

/// Between two tables. Bytes that decode as entries at every position could otherwise hold up a start for hours.
const MOST_ENTRIES: usize = 1 << 26;

/// The fewest bytes of an encoded entry.
const LEAST_ENTRY_BYTES: usize = 8;

pub struct Table {
    /// Where its frame starts.
    pub start: usize,
    pub entries: Vec<Entry>,
    /// Where the table ends, with its IDs.
    pub end: usize,
    /// What follows the entries shows that no tear has made them.
    is_closed: bool,
    /// Only zeros follow in its last block.
    is_padded: bool,
}

impl Table {
    fn has_sound_piece(&self, bytes: &[u8]) -> bool {
        let mut data = &bytes[self.start + HEADER_BYTES..];
        let mut is_sound = |it: &Entry| {
            let piece = data.split_off(..it.length as usize);
            it.length > 0 && piece.is_some_and(|piece| frame::checksum(piece) == it.checksum)
        };
        self.entries.iter().any(&mut is_sound)
    }
}

/// The true tables in `bytes`, from the last. Those start at a lost header.
pub fn find_tables(bytes: &[u8]) -> Vec<Table> {
    let (mut tables, mut budget, mut at) = (Vec::new(), MOST_ENTRIES, bytes.len());
    // The data of a table with no piece to confirm it. Or that was only the end of a longer table.
    let mut doubted = 0..0;
    while at > HEADER_BYTES && budget > 0 {
        at -= 1;
        if bytes[at..].iter().take(2).all(|&it| it == 0) {
            continue;
        }
        let table = moved(bytes, at, &mut budget).or_else(|| plain(bytes, at, &mut budget));
        let Some(table) = table.filter(|it| !doubted.contains(&at) || it.end > doubted.end) else {
            continue;
        };
        if table.has_sound_piece(bytes) {
            (at, budget) = (table.start, MOST_ENTRIES);
            tables.push(table);
        } else if table.is_padded {
            doubted = table.start..at;
            tables.extend(table.is_closed.then_some(table));
        }
    }
    tables
}

fn plain(bytes: &[u8], at: usize, budget: &mut usize) -> Option<Table> {
    let mut rest = &bytes[at..];
    let (start, mut entries) = take_entries(&mut rest, at, budget)?;
    let (end, has_no_names) = (bytes.len() - rest.len(), is_padding(rest));
    let names = take::<Vec<(Ticket, CoflowId)>>(&mut rest).filter(|_| is_padding(rest));
    let end = names.as_ref().map_or(end, |_| bytes.len() - rest.len());
    let is_named = |it: &Entry| names.iter().flatten().any(|name| name.0 == it.key.ticket);
    let is_closed = entries.iter().all(is_named);
    // The table's checksum was in the header, and a tear leaves what looks like an empty piece.
    while entries.pop_if(|it| it.length == 0 && !is_closed).is_some() {}
    Some(Table {
        start,
        entries,
        end,
        is_closed,
        is_padded: has_no_names || names.is_some(),
    })
}

/// See [`super::moved`].
fn moved(bytes: &[u8], at: usize, budget: &mut usize) -> Option<Table> {
    let mut rest = &bytes[at..];
    take::<u64>(&mut rest)?;
    let (start, entries) = take_entries(&mut rest, at, budget)?;
    let (end, checksum) = (bytes.len() - rest.len(), rest.first_chunk()?);
    (frame::checksum(&bytes[at..end]) == u32::from_le_bytes(*checksum)).then_some(Table {
        start,
        entries,
        end,
        is_closed: true,
        is_padded: true,
    })
}

/// A list of at least one entry that fits, and where its frame starts. Its pieces end `at` that position.
fn take_entries(bytes: &mut &[u8], at: usize, budget: &mut usize) -> Option<(usize, Vec<Entry>)> {
    let count =
        take::<usize>(bytes).filter(|it| (1..=bytes.len() / LEAST_ENTRY_BYTES).contains(it))?;
    let (mut start, mut entries) = (at - HEADER_BYTES, Vec::new());
    for _ in 0..count {
        *budget = budget.checked_sub(1)?;
        let entry: Entry = take(bytes)?;
        start = start.checked_sub(entry.length as usize)?;
        let Ticket { micros, host, salt } = entry.key.ticket;
        let is_possible = entry.offset.checked_add(entry.length.into())? <= entry.meta.length
            && (entry.length > 0 || entry.meta.length == 0)
            && (micros, host, salt) != (0, 0, 0);
        entries.push(is_possible.then_some(entry)?);
    }
    start.is_multiple_of(BLOCK).then_some((start, entries))
}

fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    *bytes = rest;
    Some(value)
}

/// Whether they are zeros up to the next block. They end with one.
fn is_padding(bytes: &[u8]) -> bool {
    bytes[..bytes.len() % BLOCK].iter().all(|&it| it == 0)
}

#[cfg(test)]
mod tests {
    use tagflow_protocol::{FlowId, FlowKey, FlowMeta, Stamp};

    use super::*;

    /// A table's own end, and the IDs after it, can decode as another table.
    #[test]
    fn no_part_of_a_true_table_hides_it() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..20_000 {
            let (mut bytes, mut entries, mut names) = (vec![0; HEADER_BYTES], vec![], vec![]);
            for index in 0..rng.u32(1..4) {
                let (micros, host, salt) = (rng.u64(1 << 50..1 << 51), rng.u32(..3), rng.u32(..));
                let (ticket, flow) = (Ticket { micros, host, salt }, FlowId { batch: 0, index });
                let piece = vec![rng.u8(..); *rng.choice(&[0, 100, BLOCK]).unwrap()];
                let (length, stamp) = (piece.len() as u64, Stamp::Quiet(rng.u32(..).into()));
                entries.push(Entry {
                    key: FlowKey { ticket, flow },
                    meta: FlowMeta { length, stamp },
                    offset: 0,
                    length: length as u32,
                    checksum: frame::checksum(&piece),
                });
                let id = (0x01a3_00d7 << 96 | rng.u128(..1 << 96)).to_be_bytes();
                names.push((ticket, CoflowId(id)));
                bytes.extend(piece);
            }
            bytes.extend(postcard::to_stdvec(&(&entries, names)).unwrap());
            bytes.resize(bytes.len().next_multiple_of(BLOCK), 0);
            let is_whole = |it: &Table| (it.start, it.entries.len()) == (0, entries.len());
            assert!(find_tables(&bytes).iter().any(is_whole), "{entries:?}");
        }
    }
}
