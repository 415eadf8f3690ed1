//! Frames on their way out, packed by peer.

use std::collections::VecDeque;

use super::codec::{FRAME_BYTES, as_next_version, encode};
use super::frames::Frame;
use super::header::DataHeader;
use crate::HostId;

/// Bytes that the driver adds to each datagram to address and seal it.
pub const ENVELOPE_BYTES: usize = 30;
/// What a data datagram holds besides flow bytes and news. Its envelope has 8 bytes more, of its nonce.
pub const DATA_OVERHEAD: usize = ENVELOPE_BYTES + 8 + DataHeader::BYTES;

pub struct Outbox {
    datagrams: VecDeque<(HostId, Vec<u8>)>,
    room: usize,
    as_next_version: bool,
}

impl Outbox {
    /// Datagrams searched for one that is already going to the same peer.
    const SEARCH: usize = 32;
    /// Beyond this a frame is dropped, which the protocol treats as loss.
    const MOST_DATAGRAMS: usize = 8192;

    pub fn new(room: usize, as_next_version: bool) -> Self {
        // Staying below any likely path MTU keeps credit flowing where data must shrink.
        Self {
            datagrams: VecDeque::new(),
            room: room.min(1200 - ENVELOPE_BYTES),
            as_next_version,
        }
    }

    pub fn push(&mut self, to: HostId, frame: Frame) {
        let mut buffer = [0; FRAME_BYTES];
        let encoded = encode(frame, &mut buffer);
        let grown = self.as_next_version.then(|| as_next_version(encoded));
        let encoded = grown.as_deref().unwrap_or(encoded);
        let open = self
            .datagrams
            .iter_mut()
            .rev()
            .take(Self::SEARCH)
            .find(|(peer, _)| *peer == to);
        if let Some((_, bytes)) = open.filter(|(_, bytes)| bytes.len() + encoded.len() <= self.room)
        {
            bytes.extend_from_slice(encoded);
        } else if self.datagrams.len() < Self::MOST_DATAGRAMS {
            self.datagrams.push_back((to, encoded.to_vec()));
        }
    }

    pub fn pop(&mut self) -> Option<(HostId, Vec<u8>)> {
        self.datagrams.pop_front()
    }
}
