//! The framing of a read of many flows: each is a [`Header`], then exactly that many bytes.

use crate::FlowId;

/// Batch (32 bits), index (32 bits) and length (64 bits), all big-endian. If the call asked for
/// `checksums`, the flow's CRC-32C (32 bits) follows, and then for `digests` its digest (128).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub flow: FlowId,
    pub length: u64,
}

impl Header {
    pub const BYTES: usize = 16;

    /// In place of a length: the flow cannot be read, and the rest of the body is a JSON
    /// [`Problem`](crate::Problem).
    pub const FAILED: u64 = u64::MAX;

    pub fn encode(self) -> [u8; Self::BYTES] {
        let FlowId { batch, index } = self.flow;
        (u128::from(batch) << 96 | u128::from(index) << 64 | u128::from(self.length)).to_be_bytes()
    }

    pub fn decode(bytes: [u8; Self::BYTES]) -> Self {
        let bits = u128::from_be_bytes(bytes);
        let flow = FlowId {
            batch: (bits >> 96) as u32,
            index: (bits >> 64) as u32,
        };
        Self {
            flow,
            length: bits as u64,
        }
    }
}
