//! The calls about this host's disks.

use std::path::PathBuf;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use serde::Deserialize;
use tagflow_api::{Code, Disk, DiskState};
use tagflow_store::{DiskStats, Obstacle, Removal};
use utoipa::IntoParams;

use super::auth::Operator;
use super::extract::Query;
use super::{App, Refusal};
use crate::engine::DiskChange;

/// List this host's disks (operators only)
#[utoipa::path(get, path = "/v1/host/disks", responses((status = 200, body = Vec<Disk>)))]
pub async fn disks(State(app): State<App>, _: Operator) -> Result<Json<Vec<Disk>>, Refusal> {
    let disks = app.engine.snapshot(0).await?.store.disks;
    Ok(Json(disks.into_iter().map(describe).collect()))
}

fn describe(disk: DiskStats) -> Disk {
    let (state, cause) = match (disk.removal, disk.fault) {
        (Some(Removal::Done), _) => (DiskState::Removed, None),
        (Some(Removal::Moving), _) => (DiskState::Leaving, None),
        (Some(Removal::Waiting(obstacle)), _) => (DiskState::Leaving, Some(obstacle.to_string())),
        (None, Some(fault)) => (DiskState::OutOfUse, Some(fault)),
        (None, None) => (DiskState::InUse, None),
    };
    Disk {
        path: disk.path,
        state,
        stored_bytes: disk.disk_bytes,
        free_bytes: if state == DiskState::InUse {
            disk.free_bytes
        } else {
            0
        },
        cause,
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Removing {
    /// A directory of `storage.dir`.
    path: String,
    /// Leave behind what cannot be read from it.
    #[serde(default)]
    #[param(required = false)]
    give_up: bool,
}

/// Start to move a disk's flows to the host's other disks, and then stop using it (operators only)
#[utoipa::path(delete, path = "/v1/host/disks", params(Removing), responses((status = 204, description = "Begun")))]
pub async fn remove_disk(
    State(app): State<App>,
    _: Operator,
    Query(Removing { path, give_up }): Query<Removing>,
) -> Result<StatusCode, Refusal> {
    change(&app, path, DiskChange::Remove { give_up }).await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Adding {
    /// A directory of `storage.dir`.
    path: String,
}

/// Use a disk that is being removed, or has been, again (operators only)
#[utoipa::path(put, path = "/v1/host/disks", params(Adding), responses((status = 204, description = "Added")))]
pub async fn add_disk(
    State(app): State<App>,
    _: Operator,
    Query(Adding { path }): Query<Adding>,
) -> Result<StatusCode, Refusal> {
    change(&app, path, DiskChange::Add).await
}

async fn change(app: &App, path: String, change: DiskChange) -> Result<StatusCode, Refusal> {
    let Err(obstacle) = app.engine.change_disk(PathBuf::from(&path), change).await? else {
        return Ok(StatusCode::NO_CONTENT);
    };
    let code = match obstacle {
        Obstacle::Unlisted => Code::NotFound,
        Obstacle::NoRoom(_) => Code::NoSpace,
        _ => Code::Conflict,
    };
    let verb = match change {
        DiskChange::Remove { .. } => "remove",
        DiskChange::Add => "add",
    };
    Err(Refusal::new(
        code,
        format!("cannot {verb} {path}: {obstacle}"),
    ))
}
