//! Whom a keeper counts a record against.

use minicbor::{Decode, Encode};
use xxhash_rust::xxh3::xxh3_64;

/// Stands for a tenant in four bytes. Two that collide only share their room.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(transparent)]
pub struct Payer(#[cbor(n(0), with = "minicbor::bytes")] [u8; 4]);

impl Payer {
    pub fn of(tenant: &str) -> Self {
        Self((xxh3_64(tenant.as_bytes()) as u32).to_le_bytes())
    }
}
