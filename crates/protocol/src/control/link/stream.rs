//! One direction of a link: messages framed into a byte stream, and put together again.

use std::collections::{BTreeMap, VecDeque};

use crate::control::positional;
use crate::{MILLISECOND, Nanos};

/// The most bytes in flight to one peer: a quarter of the smallest queue on the path.
pub const WINDOW_BYTES: u64 = 64 << 10;

/// The sending end. A message is kept until all of it is acknowledged, so a receiver with no
/// state can always start at `base`.
#[derive(Default)]
pub struct Outbound {
    bytes: VecDeque<u8>,
    /// Where each kept message ends.
    ends: VecDeque<u64>,
    pub base: u64,
    pub acked: u64,
    next: u64,
    /// The end of all that was ever sent.
    sent: u64,
}

impl Outbound {
    pub fn starting_at(offset: u64) -> Self {
        Self {
            base: offset,
            acked: offset,
            next: offset,
            sent: offset,
            ..Self::default()
        }
    }

    pub fn push(&mut self, message: &[u8]) {
        self.bytes
            .extend(positional::encode(&(message.len() as u32)));
        self.bytes.extend(message);
        self.ends.push_back(self.end());
    }

    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    pub fn end(&self) -> u64 {
        self.base + self.bytes.len() as u64
    }

    pub fn in_flight(&self) -> bool {
        self.sent > self.acked
    }

    /// Bytes that may be sent now, with at most `window` in flight.
    pub fn sendable(&self, window: u64) -> u64 {
        self.end()
            .min(self.acked + window)
            .saturating_sub(self.next)
    }

    pub fn offset(&self) -> u64 {
        self.next
    }

    pub fn is_repeating(&self) -> bool {
        self.next < self.sent
    }

    /// Appends the next `count` bytes to a datagram.
    pub fn cut(&mut self, count: u64, datagram: &mut Vec<u8>) {
        let start = (self.next - self.base) as usize;
        let (end, (front, back)) = (start + count as usize, self.bytes.as_slices());
        let seam = front.len();
        datagram.extend_from_slice(&front[start.min(seam)..end.min(seam)]);
        datagram.extend_from_slice(&back[start.saturating_sub(seam)..end.saturating_sub(seam)]);
        self.next += count;
        self.sent = self.sent.max(self.next);
    }

    /// Returns whether the acknowledgement is news.
    pub fn acknowledge(&mut self, offset: u64) -> bool {
        if offset <= self.acked || offset > self.sent {
            return false;
        }
        self.acked = offset;
        self.next = self.next.max(offset);
        while let Some(end) = self.ends.pop_front_if(|end| *end <= offset) {
            self.bytes.drain(..(end - self.base) as usize);
            self.base = end;
        }
        if self.bytes.is_empty() {
            *self = Self::starting_at(offset);
        }
        true
    }

    /// Sends again from the last acknowledgement.
    pub fn rewind(&mut self) {
        self.next = self.acked;
    }

    /// Sends again from `offset`, if the receiver has lost a message that it had in part.
    pub fn retreat(&mut self, offset: u64) {
        if (self.base..self.acked).contains(&offset) {
            self.acked = offset;
            self.rewind();
        }
    }
}

/// The receiving end.
#[derive(Default)]
pub struct Inbound {
    /// The end of the bytes that have come with no gap.
    pub expected: u64,
    /// The last of those, which are not yet a whole message.
    partial: Vec<u8>,
    early: BTreeMap<u64, Vec<u8>>,
    /// While there are such, the peer's latest clock reading, and when that came.
    early_reading: Option<Box<(u32, Nanos)>>,
}

impl Inbound {
    pub fn has_gap(&self) -> bool {
        !self.early.is_empty()
    }

    /// What the peer's clock reads now, after a datagram with this reading. One that fills a gap may be older
    /// than the messages that it lets through.
    pub fn peers_reading(&mut self, now: Nanos, mut reading: u32) -> u32 {
        if let Some((before, at)) = self.early_reading.take().map(|it| *it) {
            let moved_on = before.wrapping_add(((now - at) / MILLISECOND) as u32);
            if moved_on.wrapping_sub(reading) as i32 > 0 {
                reading = moved_on;
            }
        }
        self.early_reading = (!self.early.is_empty()).then(|| Box::new((reading, now)));
        reading
    }

    /// Takes a segment, and hands each whole message to `deliver`. Returns whether the segment
    /// was the one expected.
    pub fn receive(
        &mut self,
        base: u64,
        offset: u64,
        bytes: &[u8],
        mut deliver: impl FnMut(&[u8]),
    ) -> bool {
        if base > self.expected {
            self.expected = base;
            self.partial.clear();
        }
        let in_order = offset == self.expected && self.early.is_empty();
        if offset > self.expected {
            if offset - self.expected < WINDOW_BYTES && self.early.len() < 256 {
                self.early.insert(offset, bytes.to_vec());
            }
            return false;
        }
        self.append(offset, bytes);
        while let Some(entry) = self
            .early
            .first_entry()
            .filter(|e| *e.key() <= self.expected)
        {
            let (offset, bytes) = entry.remove_entry();
            self.append(offset, &bytes);
        }
        let mut rest = &self.partial[..];
        while let Ok((length, after)) = postcard::take_from_bytes::<u32>(rest)
            && let Some((message, after)) = after.split_at_checked(length as usize)
        {
            deliver(message);
            rest = after;
        }
        if rest.len() < self.partial.len() {
            self.partial = rest.to_vec();
        }
        in_order
    }

    fn append(&mut self, offset: u64, bytes: &[u8]) {
        let new = bytes
            .get((self.expected - offset) as usize..)
            .unwrap_or_default();
        if self.partial.len() + new.len() <= super::MAX_BACKLOG_BYTES {
            self.partial.extend(new);
            self.expected += new.len() as u64;
        }
    }
}
