//! The cleartext header of every datagram.
//!
//! | Bytes | Field, little-endian |
//! |---|---|
//! | 0-1, 2-3 | the low halves of the source's and the destination's number |
//! | 4 | [`WIRE_VERSION`] |
//! | 5 | [`Kind`] in the low four bits, and in the high four a burst's stripe or a message's [mark](super::way) |
//! | 6-9 | the destination's number for the session. In a handshake's first message, its [countersign](super::handshake) |
//! | 10-13 | the datagram's number in the session. In a handshake, the high half of the source's number |
//!
//! The first five bytes keep their meaning in every version. A sealed datagram ends in its tag, and data has its
//! [salt](super::salt) before that.

use tagflow_protocol::HostId;
use tagflow_protocol::io::ENVELOPE_BYTES;
pub use tagflow_protocol::io::WIRE_VERSION;
use tagflow_protocol::transport::DataHeader;
pub use tagflow_protocol::transport::{DATA_OVERHEAD, STRIPES};

pub const HEADER_BYTES: usize = 14;
pub const TAG_BYTES: usize = 16;
pub const SALT_BYTES: usize = 8;
/// Where the kind and the stripe are.
pub const KIND_AT: usize = 5;
const _: () = assert!(HEADER_BYTES + TAG_BYTES == ENVELOPE_BYTES);
const _: () = assert!(ENVELOPE_BYTES + SALT_BYTES + DataHeader::BYTES == DATA_OVERHEAD);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// The two messages of the handshake.
    Hello = 1,
    Welcome,
    /// Flow bytes, then their `DataHeader`.
    Data,
    /// One of the protocol's datagrams.
    Message,
    /// Ignored. It confirms a session.
    Padding,
    /// Tells a host that it has left. It is the first message of a handshake, and makes no session.
    Dismissal,
    /// The two messages of the [gate](super::gate).
    Knock,
    Answer,
    /// See [`call`](super::call).
    Call,
    /// Data of a short coflow, which has sockets of its own.
    ShortData,
}

impl Kind {
    const ALL: [Self; 10] = [
        Self::Hello,
        Self::Welcome,
        Self::Data,
        Self::Message,
        Self::Padding,
        Self::Dismissal,
        Self::Knock,
        Self::Answer,
        Self::Call,
        Self::ShortData,
    ];

    /// Whether it goes between a seed and a machine that may have no number.
    pub fn is_of_gate(self) -> bool {
        matches!(self, Self::Knock | Self::Answer)
    }

    pub fn is_data(self) -> bool {
        matches!(self, Self::Data | Self::ShortData)
    }

    pub fn is_sealed(self) -> bool {
        self.is_data() || matches!(self, Self::Message | Self::Padding)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    /// A sealed datagram carries only the low half, since its session tells the rest.
    pub from: HostId,
    /// The low half of its number. Only the destination has the key, so this just spares work.
    pub to: u16,
    pub kind: Kind,
    pub stripe: u8,
    pub session: u32,
    pub counter: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unreadable {
    Malformed,
    Version { from: HostId, version: u8 },
}

impl Header {
    pub fn encode(&self) -> [u8; HEADER_BYTES] {
        let mut bytes = [0; HEADER_BYTES];
        bytes[0..2].copy_from_slice(&self.from.to_le_bytes()[..2]);
        bytes[2..4].copy_from_slice(&self.to.to_le_bytes());
        bytes[4] = WIRE_VERSION;
        bytes[KIND_AT] = self.stripe * STRIPES + self.kind as u8;
        bytes[6..10].copy_from_slice(&self.session.to_le_bytes());
        let last = match self.kind.is_sealed() {
            true => self.counter as u32,
            false => self.from >> 16,
        };
        bytes[10..].copy_from_slice(&last.to_le_bytes());
        bytes
    }

    pub fn decode(datagram: &[u8]) -> Result<Self, Unreadable> {
        let &[a, b, c, d, version, ..] = datagram else {
            return Err(Unreadable::Malformed);
        };
        let (from, to) = (
            HostId::from_le_bytes([a, b, 0, 0]),
            u16::from_le_bytes([c, d]),
        );
        if version != WIRE_VERSION {
            return Err(Unreadable::Version { from, version });
        }
        let head = datagram.first_chunk();
        let head = head.filter(|_| datagram.len() >= ENVELOPE_BYTES);
        let bits = u128::from_le_bytes(*head.ok_or(Unreadable::Malformed)?);
        let (stripe, kind) = (datagram[KIND_AT] / STRIPES, datagram[KIND_AT] % STRIPES);
        let kind = Kind::ALL.into_iter().find(|&known| known as u8 == kind);
        let (kind, last) = (kind.ok_or(Unreadable::Malformed)?, (bits >> 80) as u32);
        let (from, counter) = match last {
            _ if kind.is_sealed() => (from, last.into()),
            ..=0xffff => (last << 16 | from, 0),
            _ => return Err(Unreadable::Malformed),
        };
        Ok(Self {
            from,
            to,
            kind,
            stripe,
            session: (bits >> 48) as u32,
            counter,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_header_keeps_its_bytes() {
        let header = Header {
            from: 0x0102,
            to: 0x0304,
            kind: Kind::Data,
            stripe: 9,
            session: 0x1112_1314,
            counter: 0x2122_2324,
        };
        assert_eq!(hex::encode(header.encode()), "0201040306931413121124232221");
        let datagram = [&header.encode()[..], &[0; TAG_BYTES]].concat();
        assert_eq!(Header::decode(&datagram), Ok(header));
        let hello = Header {
            from: 0x0506_0102,
            kind: Kind::Hello,
            counter: 0,
            ..header
        };
        assert_eq!(hex::encode(hello.encode()), "0201040306911413121106050000");
        let datagram = [&hello.encode()[..], &[0; TAG_BYTES]].concat();
        assert_eq!(Header::decode(&datagram), Ok(hello));
        assert_eq!(
            Kind::ALL.map(|kind| kind as u8),
            [1, 2, 3, 4, 5, 6, 7, 8, 9, 10]
        );
    }
}
