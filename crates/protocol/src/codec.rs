//! The tagged encoding of control messages and records: CBOR, with integer tags for fields and
//! variants. `docs/upgrades.md` has the rules for changing a type.
//!
//! A struct is an array, and a field's tag is its position. A decoder skips the fields that it does
//! not know, and refuses the whole value for a variant that it does not know.

use minicbor::bytes::ByteSlice;
use minicbor::decode::Error;
use minicbor::encode::Write;
use minicbor::{Decode, Decoder, Encode, Encoder};

/// What a host that plays the next release sends: a variant that this one lacks, and a field with
/// this tag, which is above that of any field of a message or of a stored value's envelope.
pub const MADE_UP_MESSAGE: &[u8] = b"\x81\x18\xff";
pub const MADE_UP_TAG: usize = 8;

const NULL: u8 = 0xf6;
/// Most messages and records fit in this, and so need one allocation.
const USUAL_BYTES: usize = 248;

pub type Written<W> = Result<(), minicbor::encode::Error<<W as Write>::Error>>;

/// A type that decodes without borrowing its bytes.
pub trait Owned: for<'b> Decode<'b, ()> {}
impl<T: for<'b> Decode<'b, ()>> Owned for T {}

pub fn encode(value: &impl Encode<()>) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(USUAL_BYTES);
    minicbor::encode(value, &mut bytes).expect("a vector has room");
    bytes
}

/// `None` unless the bytes are exactly one value of this type.
pub fn decode<T: Owned>(bytes: &[u8]) -> Option<T> {
    let mut decoder = Decoder::new(bytes);
    let value = decoder.decode().ok()?;
    (decoder.position() == bytes.len()).then_some(value)
}

/// Decodes an optional field that has an enum anywhere within it. Without this, minicbor takes an
/// unknown variant for `None`, so a verdict with a new error code would read as no verdict.
pub fn strict<'b, C, T: Decode<'b, C>>(d: &mut Decoder<'b>, ctx: &mut C) -> Result<T, Error> {
    d.decode_with(ctx).map_err(Error::custom)
}

/// Encodes a field in an `Arc` as its contents.
pub mod arc {
    use std::sync::Arc;

    use super::*;

    pub fn encode<C, T: Encode<C> + ?Sized, W: Write>(
        value: &Arc<T>,
        e: &mut Encoder<W>,
        ctx: &mut C,
    ) -> Written<W> {
        T::encode(value, e, ctx)
    }

    pub fn decode<'b, C, T: ?Sized>(d: &mut Decoder<'b>, ctx: &mut C) -> Result<Arc<T>, Error>
    where
        Box<T>: Decode<'b, C>,
    {
        Box::decode(d, ctx).map(Arc::from)
    }
}

/// Any one value, unread.
pub struct Skipped;

impl<'b, C> Decode<'b, C> for Skipped {
    fn decode(d: &mut Decoder<'b>, _: &mut C) -> Result<Self, Error> {
        d.skip().map(|()| Self)
    }
}

/// The fields that a later release has added at the end of a struct, as they were encoded.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LaterFields(Option<Box<(u64, Vec<u8>)>>);

impl LaterFields {
    pub fn made_up() -> Self {
        let field = <&ByteSlice>::from(&b"from the next version"[..]);
        Self(Some(Box::new((1, encode(&field)))))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// Reads those of a struct whose tags are `first_tag` or higher.
    pub fn read(d: &mut Decoder, first_tag: usize) -> Result<Self, Error> {
        let fields = (d.array()?).ok_or_else(|| Error::message("a struct has a length"))?;
        let count = fields.saturating_sub(first_tag as u64);
        if count == 0 {
            return Ok(Self(None));
        }
        (0..first_tag).try_for_each(|_| d.skip())?;
        let start = d.position();
        (0..count).try_for_each(|_| d.skip())?;
        let bytes = d.input()[start..d.position()].to_vec();
        Ok(Self(Some(Box::new((count, bytes)))))
    }

    /// An encoded struct with these fields added, from `first_tag` on.
    pub fn append_to(&self, known: Vec<u8>, first_tag: usize) -> Vec<u8> {
        let mut decoder = Decoder::new(&known);
        let fields = decoder.array().ok().flatten().expect("it is a struct");
        // Optional fields at the end are left out while they are `None`.
        let absent =
            (first_tag.checked_sub(fields as usize)).expect("no known field has a later tag");
        let Some((count, later)) = self.0.as_deref() else {
            return known;
        };
        let mut head = Encoder::new(Vec::new());
        (head.array(first_tag as u64 + count)).expect("a vector has room");
        let fields = &known[decoder.position()..];
        [head.writer(), fields, &vec![NULL; absent], later].concat()
    }
}
