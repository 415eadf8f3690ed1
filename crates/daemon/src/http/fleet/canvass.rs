//! Asks a few hosts whether they would take a new coflow now. It writes nothing, and needs no quorum.
//! See `journal/exchange-speed.md`.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use futures_util::future::join_all;
use serde::Deserialize;
use tagflow_api::{Code, HostId};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};
use utoipa::IntoParams;

use super::{Question, ask};
use crate::http::auth::Known;
use crate::http::extract::Query;
use crate::http::{App, Refusal};

/// So few questions need no pacing.
const MOST_HOSTS: usize = 64;
const PATIENCE: Duration = Duration::from_millis(100);

/// However many calls come, a host has no more of this one's questions before it.
static ROUNDS: Semaphore = Semaphore::const_new(4);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Asked {
    /// Up to 64 numbers, with commas between.
    hosts: String,
}

/// Ask some hosts whether they take new coflows
#[utoipa::path(get, path = "/v1/canvass", params(Asked),
    responses((status = 200, description = "Those that have said so within 0.1 s", body = Vec<u32>)))]
pub async fn canvass(
    State(app): State<App>,
    _: Known,
    Query(Asked { hosts }): Query<Asked>,
) -> Result<Json<Vec<HostId>>, Refusal> {
    let hosts: Result<Vec<HostId>, _> = hosts.split(',').map(str::parse).collect();
    let Some(hosts) = hosts.ok().filter(|it| it.len() <= MOST_HOSTS) else {
        let message = format!("give 1 to {MOST_HOSTS} hosts' numbers, with commas between");
        return Err(Refusal::new(Code::BadRequest, message));
    };
    let deadline = Instant::now() + PATIENCE;
    let Ok(_turn) = timeout_at(deadline, ROUNDS.acquire()).await else {
        return Ok(Json(Vec::new()));
    };
    let answers = hosts.into_iter().map(async |host| {
        let answer = timeout_at(deadline, ask(&app, host, Question::Willing.text())).await;
        matches!(answer, Ok(Ok(Some((true, _))))).then_some(host)
    });
    Ok(Json(
        join_all(answers).await.into_iter().flatten().collect(),
    ))
}
