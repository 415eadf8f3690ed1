//! The protocol's errors, as the API gives them.

use tagflow_api as api;
use tagflow_protocol::request::{self, Code};

pub fn problem(error: request::Error) -> api::Problem {
    api::Problem {
        host: error.host,
        retry_after_ms: error.retry_after_ms,
        ..api::Problem::new(code(error.code), error.message)
    }
}

pub fn code(code: Code) -> api::Code {
    match code {
        Code::BadManifest => api::Code::BadManifest,
        Code::TooLarge => api::Code::TooLarge,
        Code::NotFound => api::Code::NotFound,
        Code::Expired => api::Code::Expired,
        Code::Forbidden => api::Code::Forbidden,
        Code::Conflict => api::Code::Conflict,
        Code::Sealed => api::Code::Sealed,
        Code::Overloaded => api::Code::Overloaded,
        Code::NoSpace => api::Code::NoSpace,
        Code::OverQuota => api::Code::OverQuota,
        Code::Draining => api::Code::Draining,
        Code::Unavailable => api::Code::Unavailable,
        Code::WrongHost => api::Code::WrongHost,
        Code::SourceMissing => api::Code::SourceMissing,
        Code::SourceChanged => api::Code::SourceChanged,
        Code::SourceForbidden => api::Code::SourceForbidden,
        Code::HostLost => api::Code::HostLost,
        Code::DataLost => api::Code::DataLost,
        Code::Cancelled => api::Code::Cancelled,
        Code::LeaseExpired => api::Code::LeaseExpired,
        Code::Released => api::Code::Released,
        Code::Decided => api::Code::Decided,
        Code::Withdrawn => api::Code::Withdrawn,
        Code::Superseded => api::Code::Superseded,
    }
}
