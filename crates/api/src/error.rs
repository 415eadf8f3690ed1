//! Why a call was refused, or did not get through.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{HostId, Trouble};

/// The body of every refusal, and the reason in a failed coflow's status.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct Problem {
    pub code: Code,
    pub message: String,
    /// The host at fault, if one is.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u32>)]
    pub host: Option<HostId>,
    /// When it is worth trying again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retry_after_ms: Option<u64>,
    /// With `unavailable`: the call has taken effect, and waits for these senders to bind its sources. Repeat it
    /// for as long as that lasts, and leave the files alone meanwhile.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<u32>)]
    pub unbound: Vec<HostId>,
    /// With `unbound`, the coflow's troubles, as in its status.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub troubles: Vec<Trouble>,
}

impl Problem {
    pub fn new(code: Code, message: impl Into<String>) -> Self {
        Self {
            code,
            message: message.into(),
            host: None,
            retry_after_ms: None,
            unbound: Vec::new(),
            troubles: Vec::new(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    BadRequest,
    BadManifest,
    TooLarge,
    NotFound,
    Expired,
    Unauthorized,
    Forbidden,
    Conflict,
    Sealed,
    Overloaded,
    NoSpace,
    OverQuota,
    Draining,
    Unavailable,
    WrongHost,
    SourceMissing,
    SourceChanged,
    SourceForbidden,
    HostLost,
    DataLost,
    Cancelled,
    LeaseExpired,
    Released,
    Decided,
    Withdrawn,
    Superseded,
    /// A code from a later version.
    #[serde(other)]
    Unknown,
}

impl Code {
    pub fn http_status(self) -> u16 {
        use Code::*;
        match self {
            BadRequest | BadManifest => 400,
            Unauthorized => 401,
            Forbidden | SourceForbidden => 403,
            NotFound => 404,
            Conflict | Sealed | WrongHost | SourceMissing | SourceChanged | HostLost
            | Cancelled | Decided => 409,
            Expired | DataLost | LeaseExpired | Released | Withdrawn | Superseded => 410,
            TooLarge => 413,
            Overloaded | NoSpace | OverQuota => 429,
            Unknown => 500,
            Draining | Unavailable => 503,
        }
    }
}

/// The code as JSON spells it.
impl std::fmt::Display for Code {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.serialize(f)
    }
}

/// What a [`Client`](crate::Client) call fails with.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The daemon answered, and said no.
    #[error("{0} ({code})", code = .0.code)]
    Refused(Problem),
    /// No whole answer came. The call may or may not have taken effect.
    #[error("no answer from the daemon at {endpoint}: {cause}")]
    Unreachable { endpoint: String, cause: String },
    /// What answered does not speak this API.
    #[error("unexpected answer: {0}")]
    Garbled(String),
}

impl From<Problem> for Error {
    fn from(problem: Problem) -> Self {
        Self::Refused(problem)
    }
}

impl Error {
    pub fn code(&self) -> Option<Code> {
        match self {
            Self::Refused(problem) => Some(problem.code),
            _ => None,
        }
    }

    /// Whether the outcome is unknown, so that the call should be repeated, here or at another host.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Unreachable { .. }) || self.code() == Some(Code::Unavailable)
    }

    /// Whether the call was refused for a load that may pass within a second. It had no effect.
    pub fn is_brief_overload(&self) -> bool {
        matches!(self, Self::Refused(problem)
            if problem.code == Code::Overloaded && problem.retry_after_ms.is_some_and(|ms| ms < 1_000))
    }
}
