//! Reads a request's path and query, and refuses bad ones in the API's own error form.

use axum::extract::{self, FromRequestParts};
use axum::http::request::Parts;
use serde::de::DeserializeOwned;
use tagflow_api::{Code, CoflowId};

use super::Refusal;

pub struct Path<T>(pub T);

impl<T: DeserializeOwned + Send, S: Sync + Send> FromRequestParts<S> for Path<T> {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Refusal> {
        match extract::Path::from_request_parts(parts, state).await {
            Ok(extract::Path(value)) => Ok(Self(value)),
            Err(error) => Err(Refusal::new(Code::BadRequest, error.body_text())),
        }
    }
}

pub struct Query<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Query<T> {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Refusal> {
        match extract::Query::try_from_uri(&parts.uri) {
            Ok(extract::Query(value)) => Ok(Self(value)),
            Err(error) => Err(Refusal::new(Code::BadRequest, error.body_text())),
        }
    }
}

/// Other kinds of UUID have no creation time, so their records could never expire safely. Daemons issue
/// version 8, with the same layout, once a quorum has been declared destroyed.
pub fn require_version_7(id: CoflowId) -> Result<(), Refusal> {
    match id.get_version_num() {
        7 | 8 => Ok(()),
        other => Err(Refusal::new(
            Code::BadRequest,
            format!("a coflow's ID must be a version 7 UUID, and {id} is version {other}"),
        )),
    }
}
