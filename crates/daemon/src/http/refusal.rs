//! Errors as HTTP responses.

use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use tagflow_api::{Code, Problem};
use tagflow_protocol::request;

use super::problem::problem;

const BUSY_MS: u64 = 200;

#[derive(Clone, Debug)]
pub struct Refusal(pub Problem);

impl Refusal {
    /// A message may quote its input, and is charged to nobody. So it is cut, as the protocol's are.
    pub fn new(code: Code, message: impl Into<String>) -> Self {
        let cut = request::Error::new(request::Code::BadManifest, message).message;
        Self(Problem::new(code, cut))
    }

    /// The call is to be repeated soon, as after a broken connection.
    pub fn busy(message: impl Into<String>) -> Self {
        Self(Problem {
            retry_after_ms: Some(BUSY_MS),
            ..Problem::new(Code::Unavailable, message)
        })
    }

    /// The engine gave an answer of the wrong kind, or a worker thread is gone.
    pub fn stopping() -> Self {
        Self::new(Code::Unavailable, "the daemon is stopping")
    }
}

impl From<request::Error> for Refusal {
    fn from(error: request::Error) -> Self {
        Self(problem(error))
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let Self(problem) = self;
        let status = StatusCode::from_u16(problem.code.http_status()).expect("a valid status");
        let retry = problem
            .retry_after_ms
            .map(|ms| [(header::RETRY_AFTER, ms.div_ceil(1_000))]);
        let challenge =
            (problem.code == Code::Unauthorized).then_some([(header::WWW_AUTHENTICATE, "Bearer")]);
        (
            status,
            retry,
            challenge,
            Extension(problem.code),
            Json(problem),
        )
            .into_response()
    }
}

#[cfg(test)]
#[test]
fn a_refusal_holds_little_of_what_it_quotes() {
    let Refusal(problem) = Refusal::new(Code::BadManifest, "é".repeat(1 << 20) + " is no list");
    assert!(problem.message.len() <= 1_024 && problem.message.capacity() <= 4_096);
    assert!(problem.message.ends_with("is no list"));
}
