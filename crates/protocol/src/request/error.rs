//! Why a call was refused, or a coflow failed.

use minicbor::{Decode, Encode};

use crate::HostId;

/// Ends each error and warning that only the procedure for a lost quorum can end.
pub const SEE_RECOVERY: &str = "See \"After a larger loss\" in docs/failures.md";

/// Why a call was refused or a coflow failed.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    #[n(0)]
    pub code: Code,
    #[n(1)]
    pub message: String,
    /// The host at fault, if one is.
    #[n(2)]
    pub host: Option<HostId>,
    #[n(3)]
    pub retry_after_ms: Option<u64>,
}

impl Error {
    /// Errors are stored and sent to many hosts, so a message that quotes its input is cut.
    const MAX_MESSAGE_BYTES: usize = 1_024;

    pub fn new(code: Code, message: impl Into<String>) -> Self {
        let mut message: String = message.into();
        if message.len() > Self::MAX_MESSAGE_BYTES {
            // The cause tends to come last.
            let kept = Self::MAX_MESSAGE_BYTES / 2 - 4;
            let start = &message[..message.floor_char_boundary(kept)];
            let end = &message[message.ceil_char_boundary(message.len() - kept)..];
            message = format!("{start} ... {end}");
        }
        Self {
            code,
            message,
            host: None,
            retry_after_ms: None,
        }
    }

    /// Names the host at fault.
    pub fn at(mut self, host: HostId) -> Self {
        self.host = Some(host);
        self
    }

    /// Marks a refusal that may not hold for long.
    pub fn retry_after(mut self, ms: u64) -> Self {
        self.retry_after_ms = Some(ms);
        self
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum Code {
    #[n(0)]
    BadManifest,
    #[n(1)]
    TooLarge,
    #[n(2)]
    NotFound,
    /// The ID is older than any record that is still kept.
    #[n(3)]
    Expired,
    #[n(4)]
    Forbidden,
    /// The ID or batch number is already in use with other contents.
    #[n(5)]
    Conflict,
    #[n(6)]
    Sealed,
    #[n(7)]
    Overloaded,
    #[n(8)]
    NoSpace,
    #[n(9)]
    OverQuota,
    #[n(10)]
    Draining,
    /// Too few keepers answer. The call may or may not have taken effect.
    #[n(11)]
    Unavailable,
    /// The flow is saved on another host.
    #[n(12)]
    WrongHost,
    #[n(13)]
    SourceMissing,
    #[n(14)]
    SourceChanged,
    #[n(15)]
    SourceForbidden,
    #[n(16)]
    HostLost,
    /// No copy of the flow is left.
    #[n(17)]
    DataLost,
    #[n(18)]
    Cancelled,
    #[n(19)]
    LeaseExpired,
    #[n(20)]
    Released,
    /// The coflow is complete, and can no longer be changed.
    #[n(21)]
    Decided,
    #[n(22)]
    Withdrawn,
    /// Another attempt at the batch's task was saved first.
    #[n(23)]
    Superseded,
}
