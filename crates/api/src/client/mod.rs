//! An async client for one daemon.

mod batches;
mod binding;
mod operator;
mod reads;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use reqwest::Method;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::*;

/// Short enough to renew any sensible lease, since each poll is a call by the owner.
const POLL: Duration = Duration::from_secs(5);

/// An attempt that lasted this long, at a daemon that had just answered, was waiting there.
const WORKING_ATTEMPT: Duration = Duration::from_secs(1);

/// What a proxy answers for a daemon that it cannot reach.
const GATEWAY_STATUSES: [u16; 3] = [502, 503, 504];

/// Making a client opens no connection, and clones share their connections, so one process can hold
/// thousands. Calls need a Tokio runtime with I/O and time enabled.
#[derive(Clone)]
pub struct Client {
    /// It fails only if the system trusts no authority.
    http: Result<reqwest::Client, Arc<reqwest::Error>>,
    endpoint: Endpoint,
    key: Option<String>,
    token: Option<String>,
    /// For [`crate::REPEAT_HEADER`].
    call: Option<uuid::Uuid>,
    patience: Duration,
    checksums: bool,
    anywhere: bool,
    allows_unbound: bool,
    notice: Option<binding::Notice>,
}

impl Client {
    pub fn new(endpoint: Endpoint) -> Self {
        let mut http = reqwest::Client::builder()
            .no_proxy()
            .redirect(reqwest::redirect::Policy::none())
            .connect_timeout(Duration::from_secs(10))
            .pool_max_idle_per_host(2)
            .pool_idle_timeout(Duration::from_secs(10));
        if let Endpoint::Unix(path) = &endpoint {
            http = http.unix_socket(path.as_path());
        }
        if !matches!(endpoint, Endpoint::Tls(_)) {
            http = http.tls_certs_only([]);
        }
        Self {
            http: http.build().map_err(Arc::new),
            endpoint,
            key: None,
            token: None,
            call: None,
            patience: Duration::ZERO,
            checksums: true,
            anywhere: false,
            allows_unbound: false,
            notice: None,
        }
    }

    pub fn unix(socket: impl Into<PathBuf>) -> Self {
        Self::new(Endpoint::Unix(socket.into()))
    }

    /// Sets the application's secret. Only the key that made a coflow may use it.
    pub fn with_key(mut self, key: impl Into<String>) -> Self {
        self.key = Some(key.into());
        self
    }

    /// Has reads fetch the flows that this host does not hold from others, once the coflow is complete.
    pub fn reading_anywhere(mut self, anywhere: bool) -> Self {
        self.anywhere = anywhere;
        self
    }

    /// Sets the bearer token, which TCP needs.
    pub fn with_token(mut self, token: impl Into<String>) -> Self {
        self.token = Some(token.into());
        self
    }

    /// Repeats a call that fails [transiently](Error::is_transient), or for a [brief overload](Error::is_brief_overload),
    /// for this long, which rides out a restart, and afresh for each. By default only a call that waits for its senders is repeated. A stream that breaks is never resumed.
    pub fn with_patience(mut self, patience: Duration) -> Self {
        self.patience = patience;
        self
    }

    /// Asks for no checksums or digests in a read of many flows, which is then neither checked nor
    /// can be resumed. It is for benchmarks that check the bytes themselves.
    pub fn without_checksums(mut self) -> Self {
        self.checksums = false;
        self
    }

    pub fn endpoint(&self) -> &Endpoint {
        &self.endpoint
    }

    /// Has the daemon issue the ID for a new coflow. Unlike one from [`crate::new_id`], it rests on no clock.
    pub async fn new_id(&self) -> Result<CoflowId, Error> {
        let NewId { id } = self.call(Method::POST, "/v1/ids", None).await?;
        Ok(id)
    }

    /// Admits a coflow, whole or open. Like a batch or a reroute, it returns once its sources are bound, which for
    /// a silent sender can take until the coflow fails.
    pub async fn submit(&self, id: CoflowId, submission: &Submission) -> Result<Status, Error> {
        self.submit_and_poll(id, submission, Duration::ZERO).await
    }

    /// Admits a coflow, and in the same call does as [`poll`](Self::poll).
    pub async fn submit_and_poll(
        &self,
        id: CoflowId,
        submission: &Submission,
        limit: Duration,
    ) -> Result<Status, Error> {
        self.bind(id, "?", json(submission), limit).await
    }

    /// Admits a coflow and [waits](Self::wait) for its verdict. A short one takes a single call.
    pub async fn submit_and_wait(
        &self,
        id: CoflowId,
        submission: &Submission,
    ) -> Result<Status, Error> {
        // It returns only with the verdict, so no source need be read twice.
        let unbound = self.clone().allowing_unbound(true);
        match unbound.submit_and_poll(id, submission, POLL).await? {
            status if status.state.is_verdict() => Ok(status),
            _ => self.wait(id).await,
        }
    }

    /// Adds a batch to an open coflow, under a number of the caller's choosing.
    pub async fn add(&self, id: CoflowId, number: u32, batch: &Batch) -> Result<Status, Error> {
        let rest = format!("/batches/{number}?");
        self.bind(id, &rest, json(batch), Duration::ZERO).await
    }

    /// Gives flows of an undecided coflow to other hosts, under a number of the caller's choosing.
    pub async fn reroute(
        &self,
        id: CoflowId,
        number: u32,
        reroute: &Reroute,
    ) -> Result<Status, Error> {
        let rest = format!("/reroutes/{number}?");
        self.bind(id, &rest, json(reroute), Duration::ZERO).await
    }

    pub async fn seal(&self, id: CoflowId) -> Result<Status, Error> {
        self.call(Method::POST, &format!("/v1/coflows/{id}/seal"), None)
            .await
    }

    pub async fn status(&self, id: CoflowId) -> Result<Status, Error> {
        self.call(Method::GET, &format!("/v1/coflows/{id}"), None)
            .await
    }

    /// The verdict as soon as there is one, or else the progress after `limit`. Call it in a loop
    /// to watch a coflow.
    pub async fn poll(&self, id: CoflowId, limit: Duration) -> Result<Status, Error> {
        let path = format!("/v1/coflows/{id}?wait_ms={}", wait_ms(limit));
        self.call(Method::GET, &path, None).await
    }

    /// The same, but it also ends as soon as the status has a trouble that is not `known`.
    pub async fn watch(
        &self,
        id: CoflowId,
        limit: Duration,
        known: &[Trouble],
    ) -> Result<Status, Error> {
        let (wait_ms, known) = (wait_ms(limit), known_troubles(known));
        let path = format!("/v1/coflows/{id}?wait_ms={wait_ms}&until=trouble&known={known}");
        self.call(Method::GET, &path, None).await
    }

    /// Which flows each receiver has saved, and which it lacks.
    pub async fn inventory(&self, id: CoflowId) -> Result<Inventory, Error> {
        self.call(Method::GET, &format!("/v1/coflows/{id}/flows"), None)
            .await
    }

    /// Waits for the verdict. A failed coflow is `Ok`, with [`State::Failed`].
    pub async fn wait(&self, id: CoflowId) -> Result<Status, Error> {
        loop {
            let status = self.poll(id, POLL).await?;
            if status.state.is_verdict() {
                return Ok(status);
            }
        }
    }

    /// Fails the coflow, unless it already has a verdict. Returns the verdict that stands.
    pub async fn cancel(&self, id: CoflowId) -> Result<Status, Error> {
        self.call(Method::POST, &format!("/v1/coflows/{id}/cancel"), None)
            .await
    }

    /// Cancels the coflow if it is undecided, and frees its bytes on every host.
    pub async fn release(&self, id: CoflowId) -> Result<Status, Error> {
        self.call(Method::DELETE, &format!("/v1/coflows/{id}"), None)
            .await
    }

    /// Holds the coflow's lease until it is dropped, or fails.
    pub async fn hold(&self, id: CoflowId) -> Result<(), Error> {
        self.send(Method::GET, &format!("/v1/coflows/{id}/hold"), None)
            .await
            .map(drop)
    }

    async fn call<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: Option<Bytes>,
    ) -> Result<T, Error> {
        let answer = self
            .repeat(|| async {
                let response = self.send_once(method.clone(), path, body.clone()).await?;
                response
                    .bytes()
                    .await
                    .map_err(|error| self.endpoint.unreachable(&error))
            })
            .await?;
        serde_json::from_slice(&answer).map_err(|error| Error::Garbled(error.to_string()))
    }

    async fn send(
        &self,
        method: Method,
        path: &str,
        body: Option<Bytes>,
    ) -> Result<reqwest::Response, Error> {
        self.repeat(|| self.send_once(method.clone(), path, body.clone()))
            .await
    }

    async fn repeat<T, F>(&self, attempt: impl Fn() -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let (mut first_failure, mut was_held_in_vain, mut absent) = (None, false, false);
        let mut pause = Duration::from_millis(5);
        loop {
            let began = Instant::now();
            let error = if absent {
                // Only an answer shows that it is back: a proxy can hold a call for a dead daemon.
                match self.send_once(Method::GET, "/healthz", None).await {
                    Err(error @ Error::Unreachable { .. }) => error,
                    _ => {
                        absent = false;
                        continue;
                    }
                }
            } else {
                match attempt().await {
                    Ok(answer) => return Ok(answer),
                    // That is no outage, so its caller repeats it with no limit.
                    Err(error) if binding::unbound(&error).is_some() => return Err(error),
                    Err(error) => error,
                }
            };
            // This is a new outage, unless the daemon has twice held the call only to refuse it.
            let held = !absent && began.elapsed() > WORKING_ATTEMPT;
            let in_vain = held && error.code().is_some();
            if held && !(in_vain && was_held_in_vain) {
                first_failure = None;
            }
            (was_held_in_vain, absent) = (in_vain, matches!(error, Error::Unreachable { .. }));
            let waited = first_failure.get_or_insert_with(Instant::now).elapsed();
            if !(error.is_transient() || error.is_brief_overload()) || waited >= self.patience {
                return Err(error);
            }
            let longest = Duration::from_millis(200);
            if error.is_brief_overload() {
                pause = longest;
            }
            tokio::time::sleep(pause).await;
            pause = (pause * 2).min(longest);
        }
    }

    async fn send_once(
        &self,
        method: Method,
        path: &str,
        body: Option<Bytes>,
    ) -> Result<reqwest::Response, Error> {
        let url = match &self.endpoint {
            Endpoint::Unix(_) => format!("http://localhost{path}"),
            remote => format!("{remote}{path}"),
        };
        let http = (self.http.as_ref()).map_err(|error| self.endpoint.unreachable(error))?;
        let mut request = http.request(method, url);
        if let Some(key) = &self.key {
            request = request.header(KEY_HEADER, key.as_bytes());
        }
        if let Some(token) = &self.token {
            request = request.bearer_auth(token);
        }
        if let Some(call) = self.call {
            request = request.header(crate::REPEAT_HEADER, call.to_string());
        }
        if let Some(body) = body {
            request = request
                .header("content-type", "application/json")
                .body(body);
        }
        let response = request.send().await.map_err(|error| {
            if error.is_builder() {
                let message = "the address, key or token has characters that HTTP cannot carry";
                return Problem::new(Code::BadRequest, message).into();
            }
            self.endpoint.unreachable(&error)
        })?;
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        let body = response
            .bytes()
            .await
            .map_err(|error| self.endpoint.unreachable(&error))?;
        Err(match serde_json::from_slice::<Problem>(&body) {
            Ok(problem) => problem.into(),
            Err(_) if GATEWAY_STATUSES.contains(&status.as_u16()) => Error::Unreachable {
                endpoint: self.endpoint.to_string(),
                cause: format!("a proxy answers for it, with {status}"),
            },
            Err(_) => Error::Garbled(format!("HTTP status {status} from {}", self.endpoint)),
        })
    }
}

/// The daemon cuts a longer wait, but refuses a number that it cannot parse.
fn wait_ms(limit: Duration) -> u64 {
    limit.as_millis().try_into().unwrap_or(u64::MAX)
}

fn known_troubles(known: &[Trouble]) -> String {
    Vec::from_iter(known.iter().map(Trouble::to_string)).join(",")
}

fn json(body: &impl Serialize) -> Option<Bytes> {
    Some(
        serde_json::to_vec(body)
            .expect("API types are plain JSON")
            .into(),
    )
}
