//! How a flow's bytes are known to be one version of its source. `docs/sources.md` has the rules.

use std::fmt;

use minicbor::{Decode, Encode};
use serde::de::{self, SeqAccess};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Tells one run of bytes from any other. The store's `digest` module works it out.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode,
)]
#[cbor(transparent)]
pub struct Digest(#[cbor(n(0), with = "minicbor::bytes")] pub [u8; 16]);

impl Digest {
    /// Digests of parts add up, in any order, to that of the whole.
    pub fn plus(self, other: Self) -> Self {
        u128::from(self).wrapping_add(other.into()).into()
    }

    pub fn minus(self, other: Self) -> Self {
        u128::from(self).wrapping_sub(other.into()).into()
    }
}

impl From<u128> for Digest {
    fn from(value: u128) -> Self {
        Self(value.to_be_bytes())
    }
}

impl From<Digest> for u128 {
    fn from(digest: Digest) -> Self {
        Self::from_be_bytes(digest.0)
    }
}

/// What a store knows of a whole flow's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Checksums {
    pub crc32c: u32,
    /// A flow that did not arrive within one boot has none until it is read again.
    pub digest: Option<Digest>,
}

/// What a sender says of the bytes that it offers. It is stored with them, so a receiver that
/// restarts still knows what it must check.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stamp {
    /// Nobody has written to the source since it was first opened. The number names that opening.
    Quiet(u64),
    /// The source was read at its first opening, and the flow must have this digest.
    First(Digest),
    /// The same for a later opening. The digest also covers the bytes that earlier ones sent.
    Again(Digest),
    /// The same after the verdict, from a sender that knows those to be the verdict's bytes.
    Proven(Digest),
    /// Only on disks of earlier formats: it was sent after the verdict, and may be another version.
    Doubted(u64),
}

impl Stamp {
    pub fn digest(self) -> Option<Digest> {
        match self {
            Self::First(digest) | Self::Again(digest) | Self::Proven(digest) => Some(digest),
            Self::Quiet(_) | Self::Doubted(_) => None,
        }
    }

    /// Whether it is from the source's first opening, which has only one version.
    pub fn is_first(self) -> bool {
        matches!(self, Self::Quiet(_) | Self::First(_))
    }

    /// Whether the sender knows the bytes to be the verdict's.
    pub fn is_vouched_for(self) -> bool {
        matches!(self, Self::Proven(_))
    }

    /// Whether disk format 2 stored it with a flow that only CRCs had proved.
    pub fn is_format_2_doubt(self) -> bool {
        matches!(self, Self::Doubted(opening) if opening >> 24 == FORMAT_2_DOUBT)
    }

    /// The number of the opening, if it has no digest.
    pub fn opening(self) -> Option<u64> {
        match self {
            Self::Quiet(opening) | Self::Doubted(opening) => Some(opening),
            _ => None,
        }
    }
}

// Disk formats 1 and 2 have a 64-bit hash in this place. So the encoding starts with such a number,
// whose lowest values name a variant with a field to follow, and any other is a quiet opening's.
const QUIET: u64 = 0;
const FIRST: u64 = 1;
const AGAIN: u64 = 2;
const PROVEN: u64 = 3;
const DOUBTED: u64 = 4;
/// The upper 40 bits by which format 2 marks a doubted flow.
const FORMAT_2_DOUBT: u64 = 0xd0_0b7e_d5a1;

impl Serialize for Stamp {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        match *self {
            Self::Quiet(n) if n > DOUBTED && n >> 24 != FORMAT_2_DOUBT => (n,).serialize(out),
            Self::Quiet(opening) => (QUIET, opening).serialize(out),
            Self::First(digest) => (FIRST, digest).serialize(out),
            Self::Again(digest) => (AGAIN, digest).serialize(out),
            Self::Proven(digest) => (PROVEN, digest).serialize(out),
            Self::Doubted(opening) => (DOUBTED, opening).serialize(out),
        }
    }
}

impl<'de> Deserialize<'de> for Stamp {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        input.deserialize_tuple(2, Fields)
    }
}

struct Fields;

impl<'de> de::Visitor<'de> for Fields {
    type Value = Stamp;

    fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("a stamp")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Stamp, A::Error> {
        Ok(match next(&mut fields)? {
            QUIET => Stamp::Quiet(next(&mut fields)?),
            FIRST => Stamp::First(next(&mut fields)?),
            AGAIN => Stamp::Again(next(&mut fields)?),
            PROVEN => Stamp::Proven(next(&mut fields)?),
            DOUBTED => Stamp::Doubted(next(&mut fields)?),
            opening if opening >> 24 == FORMAT_2_DOUBT => Stamp::Doubted(opening),
            opening => Stamp::Quiet(opening),
        })
    }
}

fn next<'de, A: SeqAccess<'de>, T: Deserialize<'de>>(fields: &mut A) -> Result<T, A::Error> {
    let field = fields.next_element()?;
    field.ok_or_else(|| de::Error::missing_field("stamp"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stamps_keep_their_bytes_and_earlier_formats_are_understood() {
        let digest = Digest([9; 16]);
        let with_digest = |lead| [&[lead][..], &digest.0].concat();
        for (stamp, bytes) in [
            (Stamp::Quiet(4), vec![0, 4]),
            (Stamp::Quiet(5), vec![5]),
            (Stamp::First(digest), with_digest(1)),
            (Stamp::Again(digest), with_digest(2)),
            (Stamp::Proven(digest), with_digest(3)),
            (Stamp::Doubted(7), vec![4, 7]),
        ] {
            assert_eq!(postcard::to_stdvec(&stamp).unwrap(), bytes);
            assert_eq!(postcard::from_bytes(&bytes), Ok(stamp));
        }
        let old = |hash: u64| postcard::from_bytes(&postcard::to_stdvec(&hash).unwrap());
        assert_eq!(old(u64::MAX), Ok(Stamp::Quiet(u64::MAX)));
        let doubted = 0xd00b_7ed5_a112_3456;
        assert_eq!(old(doubted), Ok(Stamp::Doubted(doubted)));
    }
}
