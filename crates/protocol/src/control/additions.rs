//! How messages and records gain fields without a change that an earlier release cannot read.
//! `docs/upgrades.md` has the rules.
//!
//! What a later version adds follows the known bytes, as one string of bytes with its length.

use std::sync::Arc;

use serde::de::DeserializeOwned;
use serde_bytes::ByteBuf;

use super::disk;

/// Those of a record that passes from host to host. They are kept, and never read.
pub type Additions = Option<Arc<ByteBuf>>;

/// What a host that plays the next release adds, and a message of a kind that it has made up.
const MADE_UP: &[u8] = b"from the next version";
pub const MADE_UP_MESSAGE: &[u8] = b"\x7f made up";

/// Decodes a value that may have additions. Also returns its length without them.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<(T, usize)> {
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    let is_whole = |(added, after): (&[u8], &[u8])| !added.is_empty() && after.is_empty();
    let sound = rest.is_empty() || postcard::take_from_bytes(rest).is_ok_and(is_whole);
    sound.then_some((value, bytes.len() - rest.len()))
}

pub fn made_up() -> Additions {
    Some(Arc::new(MADE_UP.to_vec().into()))
}

pub fn append_made_up(bytes: &mut Vec<u8>) {
    bytes.extend(disk::encode(&MADE_UP));
}
