//! The postcard encoding, for what never gains a field: manifests, whose encoding is their digest,
//! the keys of records, the headers of links, and disk formats 1 to 3.

use serde::Serialize;
use serde::de::DeserializeOwned;

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    // Keys and most sources fit, and so need one allocation.
    append(value, Vec::with_capacity(88))
}

pub fn append(value: &impl Serialize, to: Vec<u8>) -> Vec<u8> {
    postcard::to_io(value, to).expect("every protocol type can be encoded")
}

/// Bytes left over mean that they were some other type.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    rest.is_empty().then_some(value)
}

/// Carries part of a manifest as one field of a [tagged](crate::codec) type. It also suits a long
/// list of small numbers, most of which take one byte here and two there.
pub mod field {
    use minicbor::decode::Error;
    use minicbor::encode::Write;
    use minicbor::{Decoder, Encoder};

    use super::{DeserializeOwned, Serialize};
    use crate::codec::Written;

    pub fn encode<C, W: Write>(
        value: &impl Serialize,
        e: &mut Encoder<W>,
        _: &mut C,
    ) -> Written<W> {
        e.bytes(&super::encode(value))?.ok()
    }

    pub fn decode<C, T: DeserializeOwned>(d: &mut Decoder, _: &mut C) -> Result<T, Error> {
        super::decode(d.bytes()?)
            .ok_or_else(|| Error::message("a positional field does not decode"))
    }
}
