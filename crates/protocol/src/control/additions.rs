//! How messages and records gain fields without a change that an earlier release cannot read.
//! `docs/upgrades.md` has the rules.
//!
//! What a later version adds follows the known bytes, as one string of bytes with its length.

use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_bytes::ByteBuf;

use super::disk;

/// Those of a record that passes from host to host. The ones that this release does not know are kept.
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

/// The first of the additions that follow a value of this length.
pub fn added<T: DeserializeOwned>(bytes: &[u8], length: usize) -> Option<T> {
    let added: &[u8] = postcard::from_bytes(&bytes[length..]).ok()?;
    let (first, _) = postcard::take_from_bytes(added).ok()?;
    (added != MADE_UP).then_some(first)
}

/// The same, and a flag after it that is left out unless it is set.
pub fn added_and_flag<T: DeserializeOwned + Default>(bytes: &[u8], length: usize) -> (T, bool) {
    let all = postcard::from_bytes::<&[u8]>(&bytes[length..]).ok();
    let first = all
        .filter(|&all| all != MADE_UP)
        .and_then(|all| postcard::take_from_bytes(all).ok());
    first.map_or_else(Default::default, |(first, rest)| {
        (first, rest.first() == Some(&1))
    })
}

/// Ends an encoded value with its additions, if there are any.
pub fn append(bytes: &mut Vec<u8>, added: &impl Serialize, as_next_version: bool) {
    let mut added = disk::encode(added);
    if as_next_version {
        added.extend(MADE_UP);
    }
    if !added.is_empty() {
        bytes.extend(disk::encode(&ByteBuf::from(added)));
    }
}

/// The first of a record's additions.
pub fn first<T: DeserializeOwned>(all: &Additions) -> Option<T> {
    Some(postcard::take_from_bytes(all.as_ref()?).ok()?.0)
}

pub fn set_first<T: Serialize + DeserializeOwned>(all: &mut Additions, first: &T) {
    let old = all.as_ref().map_or(&[][..], |bytes| bytes);
    let rest = postcard::take_from_bytes::<T>(old).map_or(old, |it| it.1);
    *all = Some(Arc::new([&disk::encode(first), rest].concat().into()));
}

pub fn made_up() -> Additions {
    Some(Arc::new(MADE_UP.to_vec().into()))
}
