//! Compressed values. Manifests repeat their paths, and shrink several times over.

use minicbor::{Decode, Encode};

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct Packed(#[cbor(n(0), with = "minicbor::bytes")] pub(super) Vec<u8>);

impl Packed {
    pub fn new(encoded: &[u8]) -> Self {
        let mut bytes = lz4_flex::block::compress_prepend_size(encoded);
        bytes.shrink_to_fit();
        Self(bytes)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn plain_len(&self) -> usize {
        lz4_flex::block::uncompressed_size(&self.0).map_or(0, |it| it.0)
    }

    pub fn unpack(&self) -> Option<Vec<u8>> {
        let (size, packed) = lz4_flex::block::uncompressed_size(&self.0).ok()?;
        // LZ4 cannot shrink anything by more than this, so a false size reserves little.
        let size = size.min(255 * packed.len());
        lz4_flex::block::decompress(packed, size).ok()
    }
}
