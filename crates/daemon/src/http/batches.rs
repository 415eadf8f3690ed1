//! The calls that add, withdraw and follow an open coflow's batches.

use axum::extract::State;
use serde::Deserialize;
use tagflow_api::{self as api, BatchState, Code, CoflowId};
use tagflow_protocol::request::{self, BatchEvent, Call, Caller, Fate, Following, Response};
use utoipa::IntoParams;

use super::auth::{Author, Known};
use super::binding::{Binding, Bound};
use super::coflows::{Answer, answer};
use super::connections::Connection;
use super::crowds::{Kind, in_brief_turn};
use super::extract::{Path, Query, require_version_7};
use super::host::long_answer;
use super::lease::announce;
use super::listed::Manifest;
use super::patience::{Patience, Until, wait_or_else};
use super::problem::problem;
use super::upload::Upload;
use super::{App, Refusal, convert};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Attempt {
    /// The task that the batch is an attempt at. The first of a task's batches to be saved supersedes the others.
    #[param(required = false)]
    task: Option<u32>,
}

#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default, deny_unknown_fields)]
pub struct Addition {
    /// The task that the batch is an attempt at. The first of a task's batches to be saved supersedes the others.
    #[param(required = false)]
    task: Option<u32>,
    /// With `trouble`, the wait for sums ends as soon as a host is silent or far slower than the rest.
    #[param(required = false, inline)]
    until: Until,
    /// Troubles that do not end it, such as `silent:3,slow:4`.
    #[param(required = false)]
    known: String,
    /// Wait for no sums, and answer 202 while a source of the batch is not bound.
    #[param(required = false)]
    allow_unbound: bool,
}

#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default, deny_unknown_fields)]
pub struct Place {
    /// The last answer's `next`.
    #[param(required = false)]
    after: u32,
    /// How long to wait for an event or the verdict.
    #[param(required = false)]
    wait_ms: u64,
    /// With `trouble`, the wait also ends as soon as a host is silent or far slower than the rest.
    #[param(required = false, inline)]
    until: Until,
    /// Troubles that do not end the wait, such as `silent:3,slow:4`.
    #[param(required = false)]
    known: String,
}

/// Add a batch of flows to an open coflow
#[utoipa::path(put, path = "/v1/coflows/{id}/batches/{number}",
    params(("id" = Uuid, Path), ("number" = u32, Path, description = "The caller's choice"), Addition),
    request_body = api::Batch,
    responses((status = 200, description = "Added, and its sources are bound", body = api::Status),
        (status = 202, description = "Added, and some sources are not bound. Only with `allow_unbound`", body = api::Status)))]
pub async fn add(
    State(app): State<App>,
    Author(caller, user): Author,
    Path((id, number)): Path<(CoflowId, u32)>,
    Query(query): Query<Addition>,
    body: Upload,
) -> Bound {
    let (key, attempt) = (caller.key, Attempt { task: query.task });
    let binding = Binding {
        wait_ms: 0,
        until: query.until,
        known: query.known,
        allow_unbound: query.allow_unbound,
    };
    let convert = move |batch: Manifest<_>| addition(number, attempt, batch, (key, user));
    let _announced = announce(&app, id, &caller, &body);
    let (call, parsed) = app.bodies.json(body, Code::BadManifest, convert).await?;
    let turn = app.crowds.turn(id, &caller, Kind::Batch).await?;
    in_brief_turn(turn, binding.answer(&app, id, caller, (call, parsed))).await
}

/// The call that adds a batch, whose sources have the rights of this key and user.
pub fn addition(
    number: u32,
    Attempt { task }: Attempt,
    batch: impl Into<Manifest<api::Batch>>,
    (key, user): ([u8; 16], Option<u32>),
) -> Result<Call, Refusal> {
    let mut batch = convert::batch(batch.into())?;
    convert::limit(&mut batch, key, user);
    let call = match task {
        Some(task) => Call::Attempt {
            number,
            task,
            batch,
        },
        None => Call::Add { number, batch },
    };
    Ok(call.packed()?)
}

/// Delete a batch of an independent coflow, which goes on without it
#[utoipa::path(delete, path = "/v1/coflows/{id}/batches/{number}",
    params(("id" = Uuid, Path), ("number" = u32, Path)),
    responses((status = 200, description = "Withdrawn", body = api::Status)))]
pub async fn withdraw(
    State(app): State<App>,
    Known(caller): Known,
    Path((id, number)): Path<(CoflowId, u32)>,
) -> Answer {
    answer(&app, id, &caller, Call::Withdraw { number }).await
}

/// Follow which batches of an independent coflow are saved, and which are not
#[utoipa::path(get, path = "/v1/coflows/{id}/batches", params(("id" = Uuid, Path), Place),
    responses((status = 200, description = "The next events", body = api::BatchNews)))]
pub async fn follow(
    State(app): State<App>,
    Known(caller): Known,
    connection: Connection,
    Path(id): Path<CoflowId>,
    Query(Place {
        after,
        wait_ms,
        until,
        known,
    }): Query<Place>,
) -> Result<axum::response::Response, Refusal> {
    require_version_7(id)?;
    let (wait_ms, wait) = Patience {
        wait_ms,
        until,
        known,
    }
    .into_wait()?;
    let watch = match wait {
        Call::Watch(known) => Some(known),
        _ => None,
    };
    let caller = Caller {
        wait_ms: Some(wait_ms),
        ..caller
    };
    let ask = |waits, watch| {
        app.call(
            id,
            &caller,
            Call::Follow(Following {
                after,
                waits,
                watch,
            }),
        )
    };
    let crowd = (&app.crowds, id, &caller);
    let Response::Batches(news) =
        wait_or_else(crowd, wait_ms, ask(true, watch), ask(false, None)).await?
    else {
        return Err(Refusal::stopping());
    };
    let news = api::BatchNews {
        events: news.events.into_iter().map(event).collect(),
        next: news.next,
        over: news.is_over,
        status: convert::status(id, news.status),
    };
    long_answer(&app, &connection, &news)
}

fn event(BatchEvent { batch, task, fate }: BatchEvent) -> api::BatchEvent {
    let (state, cause) = match fate {
        Fate::Saved => (BatchState::Saved, None),
        Fate::Lost(cause) => (BatchState::Lost, Some(cause)),
        Fate::Dropped(cause) => match cause.code {
            request::Code::Withdrawn => (BatchState::Withdrawn, Some(cause)),
            request::Code::Superseded => (BatchState::Superseded, Some(cause)),
            _ => (BatchState::Failed, Some(cause)),
        },
    };
    api::BatchEvent {
        batch,
        task,
        state,
        cause: cause.map(problem),
    }
}
