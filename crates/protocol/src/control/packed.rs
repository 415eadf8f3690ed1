//! Compressed values. Manifests repeat their paths, and shrink several times over.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::disk;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Packed(ByteBuf);

impl Packed {
    pub fn new(encoded: &[u8]) -> Self {
        let mut bytes = lz4_flex::block::compress_prepend_size(encoded);
        bytes.shrink_to_fit();
        Self(bytes.into())
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn unpack<T: DeserializeOwned>(&self) -> Option<T> {
        let (size, packed) = lz4_flex::block::uncompressed_size(&self.0).ok()?;
        // LZ4 cannot shrink anything by more than this, so a false size reserves little.
        let size = size.min(255 * packed.len());
        disk::decode(&lz4_flex::block::decompress(packed, size).ok()?)
    }
}
