//! Tagflow's public HTTP API: its JSON types, and a [`Client`] for it. The daemon's OpenAPI
//! description is generated from the same types. `docs/api.md` is the manual.

mod awaited;
mod batches;
mod client;
mod digest;
mod disk;
mod endpoint;
mod error;
mod fleet;
pub mod frame;
mod host;
pub mod limits;
mod manifest;
mod membership;
mod read;
mod reroute;
mod status;
pub mod subject;

use std::fmt::{self, Write};

pub use batches::*;
pub use client::Client;
pub use digest::Digest;
pub use disk::{Disk, DiskState};
pub use endpoint::Endpoint;
pub use error::{Code, Error, Problem};
pub use fleet::*;
pub use host::*;
pub use manifest::*;
pub use membership::*;
pub use read::{FlowReader, FlowsReader, Position};
pub use reroute::*;
pub use status::*;

/// A coflow's name: a version 7 UUID that the client has before it submits, so that any call can be repeated.
pub type CoflowId = uuid::Uuid;

/// A host's number in its cluster.
pub type HostId = u32;

/// The header that carries an application's secret.
pub const KEY_HEADER: &str = "tagflow-key";

/// The header of a read that has the CRC-32C of the whole flow, in decimal.
pub const CRC32C_HEADER: &str = "tagflow-crc32c";

/// The header of a read from an offset that has the CRC-32C of the bytes before it, in decimal.
pub const SKIPPED_CRC32C_HEADER: &str = "tagflow-skipped-crc32c";

/// The header of a read that has the [`Digest`] of the whole flow.
pub const DIGEST_HEADER: &str = "tagflow-digest";

/// The header of a read of partitions that has the number of its frames.
pub const FRAMES_HEADER: &str = "tagflow-frames";

/// The header of a read that says what the end of the coflow's lease would do: it `deletes` the flows, or
/// `fails` the coflow, or there is `none`.
pub const LEASE_HEADER: &str = "tagflow-lease";

/// What comes before `ID/BATCH/INDEX` in the path of a saved flow, which its holders can send like a file.
pub const FLOW_PREFIX: &str = "tagflow:flow/";

/// The path of a source that every host has and any tenant may send, to try the network with. It
/// holds the big-endian 64-bit numbers from 0 up.
pub const FILLER_PATH: &str = "tagflow:filler";
pub const FILLER_BYTES: u64 = 256 << 10;

/// Where a packaged daemon listens.
pub const DEFAULT_SOCKET: &str = "/run/tagflow/api.sock";

/// Makes the ID for a new coflow, without a daemon. [`Client::new_id`] is safer.
pub fn new_id() -> CoflowId {
    // A context that calls share never goes back, so one wrong reading would date every later ID.
    let context = uuid::ContextV7::new().with_additional_precision();
    CoflowId::new_v7(uuid::Timestamp::now(context))
}

/// Parses JSON as an editor may have saved it. An error names the line and the cause.
pub fn parse_json<T: serde::de::DeserializeOwned>(text: &[u8]) -> Result<T, String> {
    let text =
        std::str::from_utf8(text).map_err(|error| format!("the JSON is not UTF-8: {error}"))?;
    serde_json::from_str(text.trim_start_matches('\u{feff}')).map_err(|error| {
        let mut text = Brief(String::new());
        let _ = write!(text, "{error}");
        text.0
    })
}

/// Keeps only the ends of a long piece. The parser quotes its input, at up to six times its size.
struct Brief(String);

impl Write for Brief {
    fn write_str(&mut self, piece: &str) -> fmt::Result {
        const END_BYTES: usize = 400;
        if piece.len() <= 2 * END_BYTES {
            return self.0.write_str(piece);
        }
        let start = &piece[..piece.floor_char_boundary(END_BYTES)];
        let end = &piece[piece.ceil_char_boundary(piece.len() - END_BYTES)..];
        write!(self.0, "{start} ... {end}")
    }
}

/// A random value that all tries of one `POST /v1/tokens` share, so that they make one token.
pub const REPEAT_HEADER: &str = "idempotency-key";
