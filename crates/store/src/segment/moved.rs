//! A frame of bytes that a compaction has moved.
//!
//! Its table is empty, so that they never pass for new pieces. Its data ends with a list of them
//! instead, whose length is the header's sequence. Those of 0.3.0 have none.

use crate::buffer::Pool;
use crate::disk::{BLOCK, File};
use crate::frame::{self, HEADER_BYTES, Header};
use crate::index::SegmentId;
use crate::segment::table::Entry;

const EMPTY_TABLE: [u8; 1] = [0];

/// No compaction of 0.3.0 wrote a longer segment.
const MOST_UNLISTED_BYTES: u64 = 40 << 20;

/// The most that a frame takes besides its pieces and their entries.
pub const LEAD_BYTES: usize = HEADER_BYTES + 32;

/// Ends the frame whose pieces' bytes are in `buffer`, and returns all of it. They were in use in the
/// journal's version with this `count`.
pub fn seal<'a>(buffer: &'a mut [u8], id: SegmentId, count: u64, entries: &[Entry]) -> &'a [u8] {
    let mut list = postcard::to_stdvec(&(count, entries)).expect("entries can be encoded");
    list.extend(frame::checksum(&list).to_le_bytes());
    let piece_bytes: usize = entries.iter().map(|entry| entry.length as usize).sum();
    let rest = [&list[..], &EMPTY_TABLE].concat();
    buffer[HEADER_BYTES + piece_bytes..][..rest.len()].copy_from_slice(&rest);
    let (sequence, data_bytes) = (list.len() as u64, piece_bytes + list.len());
    frame::seal(buffer, id, sequence, data_bytes, EMPTY_TABLE.len())
}

/// How many bytes at the end of a frame's data are such a list.
pub fn list_bytes(header: &Header) -> usize {
    match header.table_bytes() == EMPTY_TABLE.len() {
        true => header.sequence.get() as usize,
        false => 0,
    }
}

pub fn read_list(header: &Header, data: &[u8]) -> Option<(u64, Vec<Entry>)> {
    let listed = &data[data.len().checked_sub(list_bytes(header))?..];
    let (list, checksum) = listed.split_last_chunk()?;
    (frame::checksum(list) == u32::from_le_bytes(*checksum)).then_some(())?;
    postcard::from_bytes(list).ok()
}

/// Whether a segment of this `size` has moved bytes with no list.
pub fn is_unlisted(file: &dyn File, pool: &Pool, size: u64) -> bool {
    let mut block = pool.take(BLOCK, false);
    let lacks_list = |it: Header| it.table_bytes() == EMPTY_TABLE.len() && list_bytes(&it) == 0;
    size <= MOST_UNLISTED_BYTES
        && (file.read_at(&mut block[..BLOCK], 0))
            .is_ok_and(|filled| Header::mend(&block[..filled]).is_some_and(lacks_list))
}
