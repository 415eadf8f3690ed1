//! The records that format 1 stored in another shape than format 2. The types here never change.

use serde::Deserialize;

use crate::{HostId, Ticket};

#[derive(Deserialize)]
pub struct Record {
    pub ticket: Ticket,
    pub tenant: String,
    pub key: [u8; 16],
    pub lease_ms: u64,
    pub estimate: Option<(u64, u64)>,
    pub whole: Option<u64>,
    pub tip: (u32, u64),
    pub flows: u64,
    pub bytes: Option<u64>,
    pub sealed: bool,
    pub verdict: Option<Verdict>,
    pub saved: (u64, u64),
    pub sources: Vec<(HostId, u32)>,
    pub released: bool,
}

/// Formats 2 and 3 have it unchanged.
#[derive(Deserialize)]
pub enum Verdict {
    Complete,
    Failed {
        code: u32,
        message: String,
        host: Option<HostId>,
        retry_after_ms: Option<u64>,
    },
}
