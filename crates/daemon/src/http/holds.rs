//! The calls that hold a coflow's lease for a client that may be too busy to renew it.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use tagflow_api::CoflowId;
use tagflow_protocol::request::{Call, Response};
use tokio::time::timeout;
use utoipa::{IntoParams, ToSchema};

use super::auth::Known;
use super::connections::Connection;
use super::extract::{Path, Query};
use super::holders::Holder;
use super::lease::{hold_for_good, request};
use super::process::Process;
use super::shares::Client;
use super::{App, Refusal};
use crate::config::Tenant;

/// It outlasts a change of steward, and keeps a reader that needs no keepers from waiting long for them.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Claim {
    /// The calling process's ID, as it sees that itself.
    pid: i32,
}

#[derive(Serialize, ToSchema)]
pub struct HoldTaken {
    /// False if the daemon cannot see that process, store the hold, or renew the lease in the caller's name.
    held: bool,
}

/// Hold a coflow's lease until the calling process ends, also across restarts of the daemon
#[utoipa::path(put, path = "/v1/coflows/{id}/holds/{number}",
    params(("id" = Uuid, Path), ("number" = u64, Path), Claim),
    responses((status = 200, body = HoldTaken)))]
pub async fn hold(
    State(app): State<App>,
    Known(caller): Known,
    connection: Connection,
    Path((coflow, number)): Path<(CoflowId, u64)>,
    Query(Claim { pid: own_pid }): Query<Claim>,
) -> Result<Json<HoldTaken>, Refusal> {
    let (holders, pid) = (app.holders.clone(), connection.origin().pid());
    // It covers the time until the stored hold runs.
    let _meanwhile = app.engine.request(request(coflow, &caller, Call::Hold));
    let renewal = app.engine.request(request(coflow, &caller, Call::Renew));
    match timeout(PATIENCE, renewal).await {
        Ok(Response::Renewed) => {}
        Ok(Response::Status(status)) if !status.released => {}
        _ => return Ok(Json(HoldTaken { held: false })),
    }
    let group = Client::group_of(&caller.tenant);
    let makes_operators = |it: &Tenant| it.name == caller.tenant && it.operator;
    let by_tenant = app.engine.config().tenants.iter().any(makes_operators);
    let add = move || {
        let holder = Holder {
            coflow,
            number,
            process: Process::find(pid?, own_pid)?,
            tenant: caller.tenant,
            key: caller.key,
            operator: caller.operator,
            by_tenant,
        };
        let warn = |error| tracing::warn!(%coflow, %error, "cannot store a hold on a lease");
        holders.add(holder).map_err(warn).ok()
    };
    let added = app.threads.pool.run(group, add).await;
    let held = added.map_err(|_| Refusal::stopping())?.is_some();
    Ok(Json(HoldTaken { held }))
}

/// End a hold of the calling process
#[utoipa::path(delete, path = "/v1/coflows/{id}/holds/{number}",
    params(("id" = Uuid, Path), ("number" = u64, Path)),
    responses((status = 204, description = "It has no such hold now")))]
pub async fn end_hold(
    State(app): State<App>,
    Known(caller): Known,
    connection: Connection,
    Path((coflow, number)): Path<(CoflowId, u64)>,
) -> Result<StatusCode, Refusal> {
    if let Some(pid) = connection.origin().pid() {
        let (holders, group) = (app.holders.clone(), Client::group_of(&caller.tenant));
        let removed = (app.threads.pool).run(group, move || holders.remove(pid, coflow, number));
        removed.await.map_err(|_| Refusal::stopping())?;
    }
    Ok(StatusCode::NO_CONTENT)
}

/// Hold a coflow's lease until this call's connection closes. It is never answered
#[utoipa::path(get, path = "/v1/coflows/{id}/hold", params(("id" = Uuid, Path)))]
pub async fn hold_while_connected(
    State(app): State<App>,
    Known(caller): Known,
    Path(coflow): Path<CoflowId>,
) {
    match hold_for_good(&app.engine, coflow, &caller).await {}
}
