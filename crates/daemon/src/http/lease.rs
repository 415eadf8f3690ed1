//! Keeps a coflow's lease alive until a reader has taken its bytes.

use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use serde::Deserialize;
use tagflow_api::{CoflowId, limits};
use tagflow_protocol::request::{Call, Caller, Request};
use tokio::sync::oneshot;
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};
use utoipa::IntoParams;

use super::auth::Known;
use super::connections::Connection;
use super::extract::{Path, Query};
use super::stream::drained;
use super::threads::rationed;
use super::{App, Refusal};

/// Most reads end sooner than this, and cost the engine nothing. It is a fifth of the least lease.
const FIRST_PAUSE: Duration = Duration::from_millis(20);
/// A hold that ends is asked for again.
const PAUSE: Duration = Duration::from_millis(50);

/// The coflow counts as being read until this is dropped, and then until the client has emptied
/// its socket, made another call or left.
pub struct Hold {
    _writing: oneshot::Sender<()>,
}

/// The task behind a [`Hold`], which its connection ends by dropping this.
pub struct Renewal(AbortHandle);

impl Hold {
    pub fn start(app: &App, id: CoflowId, caller: &Caller, connection: &Connection) -> Self {
        let engine = app.engine.clone();
        let request = Request {
            coflow: tagflow_protocol::CoflowId(id.into_bytes()),
            caller: caller.clone(),
            call: Call::Hold,
        };
        let renew = async move {
            loop {
                engine.request(request.clone()).await;
                sleep(PAUSE).await;
            }
        };
        let (writing, written) = oneshot::channel();
        let socket = connection.socket();
        let taken = async move {
            let _ = written.await;
            drained(socket).await;
        };
        let task = tokio::spawn(rationed(async move {
            sleep(FIRST_PAUSE).await;
            tokio::select! {
                biased;
                () = taken => {}
                () = renew => {}
            }
        }));
        connection.keep(Renewal(task.abort_handle()));
        Self { _writing: writing }
    }
}

impl Drop for Renewal {
    fn drop(&mut self) {
        self.0.abort();
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Length {
    /// How long the call lasts.
    wait_ms: u64,
}

/// Renew the lease for as long as this call lasts, as a read at this host does
#[utoipa::path(post, path = "/v1/coflows/{id}/hold", params(("id" = Uuid, Path), Length),
    responses((status = 204, description = "The time has passed")))]
pub async fn hold(
    State(app): State<App>,
    Known(caller): Known,
    Path(id): Path<CoflowId>,
    Query(Length { wait_ms }): Query<Length>,
) -> Result<StatusCode, Refusal> {
    let length = Duration::from_millis(wait_ms.min(limits::WAIT_MS));
    if let Ok(ended) = timeout(length, app.call(id, &caller, Call::Hold)).await {
        ended?;
    }
    Ok(StatusCode::NO_CONTENT)
}
