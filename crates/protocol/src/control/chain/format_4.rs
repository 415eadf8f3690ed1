//! Reads a restore as disk format 4 has it: as a token that has always been expired. Entries never change, so a
//! chain takes such a token for a restore wherever it meets one.

use minicbor::{Decode, Encode};

use super::{Restore, Token};

/// The secret has a mark and the restore's date. The expiry is its epoch, or 0 if that was not recorded.
pub fn restore_in(token: &Token) -> Option<Restore> {
    let date = token.secret.strip_prefix(b"restored")?.first_chunk()?;
    Some(Restore {
        at_ms: u64::from_le_bytes(*date),
        epoch: token.expires_ms?,
    })
}

/// An operator's word that the root had yet to record.
#[derive(Encode, Decode)]
pub struct Acceptance {
    #[n(0)]
    pub record: Token,
    #[n(1)]
    pub follows_ms: u64,
}
