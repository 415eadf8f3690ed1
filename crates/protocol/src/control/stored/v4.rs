//! What release 0.6.0 wrote in format 4, and format 5 writes otherwise. The types here never change.

use minicbor::Decode;

use crate::control::disk::{Key, encode_since};
use crate::{CoflowId, codec};

/// The admission of a retired copy, whose first field is an ID that no coflow has.
#[derive(Decode)]
struct Alias {
    #[n(1)]
    since_ms: u64,
    #[n(2)]
    id: CoflowId,
}

/// The record's present value, if that is another.
pub fn renew(key: Key, value: &[u8]) -> Option<Vec<u8>> {
    matches!(key, Key::Admitted(_)).then_some(())?;
    let Alias { since_ms, id } = codec::decode(value)?;
    Some(encode_since(&id, since_ms))
}
