//! Reads the parts of a request, within limits, and refuses bad ones in the API's own error form.

use std::time::Duration;

use axum::body::Body;
use axum::extract::{self, FromRequestParts};
use axum::http::request::Parts;
use http_body_util::{BodyExt, LengthLimitError, Limited};
use hyper::body::Body as _;
use serde::de::DeserializeOwned;
use tagflow_api::{Code, CoflowId, limits};
use tokio::sync::Semaphore;

use super::Refusal;

/// Bodies up to this size need no budget, and are parsed on the server's own thread.
const SMALL_BODY_BYTES: usize = 64 << 10;

/// A stalled upload must not hold the budget for ever.
const UPLOAD_TIME: Duration = Duration::from_secs(30);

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

/// Other kinds of UUID have no creation time, so their records could never expire safely.
pub fn require_version_7(id: CoflowId) -> Result<(), Refusal> {
    match id.get_version_num() {
        7 => Ok(()),
        other => Err(Refusal::new(
            Code::BadRequest,
            format!("a coflow's ID must be a version 7 UUID, and {id} is version {other}"),
        )),
    }
}

/// Bounds the memory of all the large bodies being read at once.
pub struct BodyBudget(Semaphore);

impl Default for BodyBudget {
    fn default() -> Self {
        Self(Semaphore::new(limits::BODY_BYTES))
    }
}

impl BodyBudget {
    /// Reads a JSON body and passes it through `convert`. Bad JSON is refused with `code`.
    pub async fn json<T: DeserializeOwned + 'static, U: Send + 'static>(
        &self,
        body: Body,
        code: Code,
        convert: fn(T) -> Result<U, Refusal>,
    ) -> Result<U, Refusal> {
        let size = body
            .size_hint()
            .upper()
            .unwrap_or(limits::BODY_BYTES as u64);
        if size > limits::BODY_BYTES as u64 {
            // Clients that are still sending would see a broken pipe in place of the refusal.
            let _ = tokio::time::timeout(UPLOAD_TIME, discard(body)).await;
            return Err(too_large());
        }
        let parse = move |bytes: bytes::Bytes| {
            let value = tagflow_api::parse_json(&bytes).map_err(|cause| Refusal::new(code, cause));
            drop(bytes);
            convert(value?)
        };
        if size <= SMALL_BODY_BYTES as u64 {
            return parse(collect(body).await?);
        }
        let _budget = self.0.acquire_many(size as u32).await;
        let bytes = collect(body).await?;
        let parsed = tokio::task::spawn_blocking(move || parse(bytes)).await;
        parsed.map_err(|_| Refusal::stopping())?
    }
}

async fn discard(mut body: Body) {
    while let Some(Ok(_)) = body.frame().await {}
}

async fn collect(body: Body) -> Result<bytes::Bytes, Refusal> {
    let upload = Limited::new(body, limits::BODY_BYTES).collect();
    match tokio::time::timeout(UPLOAD_TIME, upload).await {
        Ok(Ok(body)) => Ok(body.to_bytes()),
        Ok(Err(error)) if error.is::<LengthLimitError>() => Err(too_large()),
        Ok(Err(error)) => Err(Refusal::new(Code::BadRequest, error.to_string())),
        Err(_) => Err(Refusal::new(
            Code::BadRequest,
            format!("the body took over {UPLOAD_TIME:?} to arrive"),
        )),
    }
}

fn too_large() -> Refusal {
    let message = format!(
        "the body is over the limit of {} MiB: use shuffles, or add the flows in batches",
        limits::BODY_BYTES >> 20
    );
    Refusal::new(Code::TooLarge, message)
}
