//! The calls by which a host takes over files or bytes. Each adds a batch whose flows go from this host to itself,
//! and is answered once that is saved. So they have a flow's room, rights, checks and end.

mod bodies;
mod gathering;
mod inquiries;
mod loans;
mod opening;
mod places;
mod savings;

use axum::Json;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use tagflow_api::{self as api, Code, CoflowId, FLOW_PREFIX, Files, Kept};
use tagflow_protocol::request::{Call, Caller, Error, Location, Response};
use tagflow_protocol::{Digest, FlowId};
use tagflow_store::Span;

use self::bodies::Owner;
pub use self::bodies::{BYTES_PREFIX, Bodies};
pub use self::opening::serve;
use super::auth::Author;
use super::batches::{Attempt, addition};
use super::connections::Connection;
use super::extract::{Path, Query, require_version_7};
use super::lease::announce;
use super::read::Octets;
use super::read::loan::Loan;
use super::shares::holding;
use super::upload::Upload;
use super::{App, Refusal};
use crate::engine::{Engine, Parsed};
use crate::source::check_kept;

/// What a call keeps for each path beside its text: where its flow is, and then its part of the answer.
const BYTES_PER_PATH: usize = size_of::<(String, Location)>() + 16;
/// No call counts for more, so that the largest fits once its client has no other.
const MOST_HELD_BYTES: usize = api::limits::BODY_BYTES / 2;

/// Have this host take over files, so that they may be deleted
#[utoipa::path(put, path = "/v1/coflows/{id}/batches/{number}/files",
    params(("id" = Uuid, Path), ("number" = u32, Path, description = "The caller's choice"), Attempt),
    request_body = Files,
    responses((status = 200, description = "Synced", body = Kept)))]
pub async fn keep_files(
    State(app): State<App>,
    Author(caller, user): Author,
    connection: Connection,
    Path((id, number)): Path<(CoflowId, u32)>,
    Query(attempt): Query<Attempt>,
    body: Upload,
) -> Result<axum::response::Response, Refusal> {
    let (host, key) = (app.engine.host(), caller.key);
    let convert = move |Files { paths }| {
        if paths.is_empty() {
            return Err(Refusal::new(Code::BadManifest, "there are no paths"));
        }
        let flows = Vec::from_iter(paths.iter().map(|path| api::Flow::file(host, host, path)));
        let shuffles = Vec::new();
        Ok((
            addition(number, attempt, api::Batch { flows, shuffles }, (key, user))?,
            paths,
        ))
    };
    let _announced = announce(&app, id, &caller, &body);
    let ((call, paths), parsed) = app.bodies.paths(body, convert).await?;
    let bytes = paths
        .iter()
        .map(|it| it.len() + BYTES_PER_PATH)
        .sum::<usize>();
    let held = (app.bodies).keep(connection.client(), bytes.min(MOST_HELD_BYTES))?;
    let roots = app.engine.roots_of(&caller.tenant, user);
    let count = paths.len();
    let saved = save(&app, caller, (id, number, count), (call, parsed)).await?;
    // A repeat is answered from the first call's batch, and its caller is about to delete these files.
    let engine = app.engine.clone();
    let compare = move || {
        let mut files = paths.iter().zip(saved).filter(|it| it.0.starts_with('/'));
        files.try_for_each(|(path, saved)| {
            check_kept(&roots, path, (saved.length, digest_of(&engine, saved)?))
        })
    };
    let compared = app.threads.pool.run(connection.client().tenant(), compare);
    compared.await.map_err(|_| Refusal::stopping())??;
    let json = serde_json::to_vec(&kept(&app, (id, number, count)));
    let json = json.expect("the API's types are plain JSON");
    Ok((
        [(CONTENT_TYPE, "application/json")],
        holding(json.into(), held),
    )
        .into_response())
}

fn kept(app: &App, (id, batch, flows): (CoflowId, u32, usize)) -> Kept {
    let paths = (0..flows).map(|index| format!("{FLOW_PREFIX}{id}/{batch}/{index}"));
    Kept {
        host: app.engine.host(),
        paths: paths.collect(),
    }
}

/// After a crash, only the store may know it.
fn digest_of(engine: &Engine, Location { key, digest, .. }: Location) -> Result<Digest, Error> {
    let (offset, length) = (0, 0);
    digest.map_or_else(
        || {
            Ok(engine
                .read(&[Span {
                    key,
                    offset,
                    length,
                }])?
                .1[0]
                .digest)
        },
        Ok,
    )
}

/// Have this host take over bytes that are in no file
#[utoipa::path(put, path = "/v1/coflows/{id}/batches/{number}/bytes",
    params(("id" = Uuid, Path), ("number" = u32, Path, description = "The caller's choice"), Attempt),
    request_body(content = Octets, content_type = "application/octet-stream"),
    responses((status = 200, description = "Synced", body = Kept)))]
pub async fn keep_bytes(
    State(app): State<App>,
    Author(caller, user): Author,
    connection: Connection,
    Path((id, number)): Path<(CoflowId, u32)>,
    Query(attempt): Query<Attempt>,
    body: Upload,
) -> Result<Json<Kept>, Refusal> {
    let (host, client) = (app.engine.host(), connection.client());
    let _announced = announce(&app, id, &caller, &body);
    let bytes = app.kept_bodies.receive(client, body).await?;
    let copy = bytes.clone();
    let digest = app
        .threads
        .pool
        .run(client.tenant(), move || tagflow_store::digest::of(&copy));
    let digest = api::Digest(digest.await.map_err(|_| Refusal::stopping())?.0);
    // So a repeat with other bytes is another batch, and a conflict.
    let path = format!("{BYTES_PREFIX}{id}/{number}/{digest}");
    let flow = api::Flow {
        bytes: Some(bytes.len() as u64),
        ..api::Flow::file(host, host, &path)
    };
    let batch = api::Batch {
        flows: vec![flow],
        shuffles: Vec::new(),
    };
    let call = addition(number, attempt, batch, (caller.key, user))?;
    // The source is opened for the coflow's tenant, which need not be an operator's own.
    let mut owner = Owner::Tenant(caller.tenant.clone());
    if caller.operator && !app.engine.config().tenants.is_empty() {
        require_version_7(id)?;
        if let Response::Status(status) = app.call(id, &caller, Call::Status).await? {
            owner = Owner::Coflow(status.ticket);
        }
    }
    let _offer = app.kept_bodies.offer((owner, caller.key, path), bytes);
    save(&app, caller, (id, number, 1), (call, None)).await?;
    Ok(Json(kept(&app, (id, number, 1))))
}

/// Gives where each flow is.
async fn save(
    app: &App,
    mut caller: Caller,
    (id, batch, flows): (CoflowId, u32, usize),
    (call, parsed): (Call, Parsed),
) -> Result<Vec<Location>, Refusal> {
    require_version_7(id)?;
    // The answer waits until the batch is saved, which binds its sources.
    (caller.is_independent, caller.allows_unbound) = (true, true);
    app.call_parsed(id, &caller, call, parsed).await?;
    // An independent batch's flow is located only once the whole batch is saved. By the time of a repeated
    // call, any of them may have been lost, and be on its way again.
    let mut saved = Vec::with_capacity(flows);
    let all = api::FlowRange {
        batch,
        index: 0,
        count: flows as u32,
        stride: 1,
    };
    let loan = Loan::new([all].into(), true);
    for index in 0..flows as u32 {
        let flow = FlowId { batch, index };
        let mut answer = app.call(id, &caller, Call::Locate { flow }).await;
        // The flow has been rerouted or moved, and the call can be repeated at no other host.
        if answer
            .as_ref()
            .is_err_and(|it| it.0.code == Code::WrongHost)
        {
            caller.loan.get_or_insert_with(Loan::next_number);
            loan.open(app, id, &caller);
            answer = app.call(id, &caller, Call::Locate { flow }).await;
        }
        let Response::Located(found) = answer? else {
            return Err(Refusal::stopping());
        };
        loan.spend(app, id, &caller, &[api::FlowId { batch, index }]);
        saved.push(found);
    }
    Ok(saved)
}
