//! The answers that succeed only once sources are bound: that of a call which names them, and that of `ready`.

use std::time::Duration;

use axum::Json;
use axum::http::StatusCode;
use serde::Deserialize;
use tagflow_api::{Code, CoflowId, HostId, Problem, Status, Trouble, TroubleKind};
use tagflow_protocol::Nanos;
use tagflow_protocol::request::{Call, Caller, Logging, Response};
use tokio::time::{sleep, timeout};
use utoipa::IntoParams;

use super::extract::require_version_7;
use super::patience::{Patience, Until};
use super::{App, Refusal, convert};
use crate::clock;
use crate::engine::Parsed;

pub type Bound = Result<(StatusCode, Json<Status>), Refusal>;

/// The query of a call that names sources.
#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default, deny_unknown_fields)]
pub struct Binding {
    /// How long to wait for a verdict before answering with the progress so far.
    #[param(required = false)]
    pub wait_ms: u64,
    /// With `trouble`, the call also ends as soon as a host is silent or far slower than the rest.
    #[param(required = false, inline)]
    pub until: Until,
    /// Troubles that do not end it, such as `silent:3,slow:4`.
    #[param(required = false)]
    pub known: String,
    /// Wait for no sums, and answer 202 while a source that the call names is not bound.
    #[param(required = false)]
    pub allow_unbound: bool,
}

impl Binding {
    /// Makes a call that names sources. It succeeds with any that is not bound only if its caller allows that.
    pub async fn answer(
        self,
        app: &App,
        id: CoflowId,
        mut caller: Caller,
        (call, parsed): (Call, Parsed),
    ) -> Bound {
        require_version_7(id)?;
        caller.allows_unbound = self.allow_unbound;
        let patience = Patience {
            wait_ms: self.wait_ms,
            until: self.until,
            known: self.known,
        };
        let (status, unbound) = match app
            .call_parsed(id, &caller, patience.after(call)?, parsed)
            .await?
        {
            Response::Status(status) => {
                return Ok((StatusCode::OK, Json(convert::status(id, status))));
            }
            Response::Unbound(status, unbound) => (convert::status(id, status), unbound),
            _ => return Err(Refusal::stopping()),
        };
        match caller.allows_unbound {
            true => Ok((StatusCode::ACCEPTED, Json(Status { unbound, ..status }))),
            false => Err(still_unbound(unbound, status.troubles)),
        }
    }
}

fn still_unbound(unbound: Vec<HostId>, troubles: Vec<Trouble>) -> Refusal {
    let host = unbound[0];
    let is_silent = troubles.contains(&Trouble {
        host,
        kind: TroubleKind::Silent,
    });
    let state = if is_silent {
        "is not answering"
    } else {
        "is still reading them"
    };
    let message = format!(
        "the call has taken effect, and is waiting for the sums of its sources: host {host} {state}. Leave the \
         files alone, and repeat the call, reroute that host or release the coflow"
    );
    Refusal(Problem {
        host: Some(host),
        retry_after_ms: Some(0),
        unbound,
        troubles,
        ..Problem::new(Code::Unavailable, message)
    })
}

/// Looks for this host's late sources, and waits until the keepers have the sums of those that are in place.
pub async fn bind_late_sources(app: &App, id: CoflowId, caller: &Caller) -> Result<(), Refusal> {
    let mut stage = Logging::AwaitsKeepers;
    let steps = async {
        // A sender that has restarted has nothing to look for until this ends. It awaits no sum, which may need the look.
        log_sums(app, id, caller, 0, &mut stage).await?;
        stage = Logging::Reading;
        let coflow = tagflow_protocol::CoflowId(id.into_bytes());
        app.engine.look_for_sources(coflow).await?;
        // One whose opening was doubted is opened again, and may then need this call too.
        let looks = async {
            loop {
                sleep(Duration::from_secs(1)).await;
                app.engine.look_for_sources(coflow).await?;
            }
        };
        tokio::select! {
            logged = log_sums(app, id, caller, Nanos::MAX, &mut stage) => logged,
            stopped = looks => stopped,
        }
    };
    let patience = Duration::from_millis(app.engine.config().limits.call_timeout_ms);
    timeout(patience, steps).await.unwrap_or_else(|_| {
        let mut refusal = Refusal::from(app.engine.unready());
        (refusal.0.unbound).extend((stage == Logging::Reading).then(|| app.engine.host()));
        Err(refusal)
    })
}

/// Waits until the keepers have the sums of the late sources that this host has found so far, and `by` then.
async fn log_sums(
    app: &App,
    id: CoflowId,
    caller: &Caller,
    mut by: Nanos,
    stage: &mut Logging,
) -> Result<(), Refusal> {
    let began = clock::now();
    while let Response::Logging(reached) = app.call(id, caller, Call::LogSums(by)).await?
        && reached != Logging::Done
    {
        (*stage, by) = (reached, by.min(clock::now()));
        sleep(Duration::from_nanos((clock::now() - began) / 8).max(Duration::from_micros(500)))
            .await;
    }
    Ok(())
}
