//! Lists the coflows that a host holds, for operators.

use std::collections::BTreeMap;

use axum::Json;
use axum::extract::State;
use serde::Deserialize;
use tagflow_api::{CoflowId, Held, HostInfo, limits};
use tagflow_protocol::request::{Call, Caller, Listed, Response, Selection};
use utoipa::IntoParams;

use super::auth::Operator;
use super::extract::Query;
use super::{App, Refusal, convert};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Page {
    /// The last ID of the page before.
    #[param(value_type = Option<uuid::Uuid>)]
    after: Option<CoflowId>,
    /// The most coflows to list, up to 1,000.
    limit: Option<usize>,
}

/// List this host's unreleased coflows, in order of ID (operators only)
#[utoipa::path(get, path = "/v1/coflows", params(Page),
    responses((status = 200, description = "A page. The last is empty", body = Vec<Held>)))]
pub async fn list(
    State(app): State<App>,
    _: Operator,
    Query(Page { after, limit }): Query<Page>,
) -> Result<Json<Vec<Held>>, Refusal> {
    let page = Selection::Page {
        after: after.map(protocol_id),
        limit: limit.unwrap_or(usize::MAX).min(limits::LISTED_COFLOWS),
    };
    let found = select(&app, page).await?;
    Ok(Json(found.into_iter().map(held).collect()))
}

pub fn held(listed: Listed) -> Held {
    Held {
        id: convert::coflow_id(listed.id),
        tenant: listed.tenant,
        label: convert::label(listed.label),
        age_ms: listed.age_ms,
        bytes: listed.bytes,
    }
}

/// Adds the labels of the coflows in a host's queues.
pub async fn label_queues(app: &App, host: &mut HostInfo) -> Result<(), Refusal> {
    let queued = host.uplink.iter().chain(&host.downlink);
    let ids: Vec<_> = queued.filter_map(|q| q.coflow.map(protocol_id)).collect();
    if !ids.is_empty() {
        let found = select(app, Selection::These(ids)).await?.into_iter();
        let labels: BTreeMap<_, _> = found.map(|listed| (listed.id, listed.label)).collect();
        for queued in host.uplink.iter_mut().chain(&mut host.downlink) {
            let label = queued.coflow.and_then(|id| labels.get(&protocol_id(id)));
            queued.label = label.cloned().and_then(convert::label);
        }
    }
    Ok(())
}

pub async fn select(app: &App, selection: Selection) -> Result<Vec<Listed>, Refusal> {
    let call = Call::List(selection);
    match app.call(CoflowId::nil(), &Caller::default(), call).await? {
        Response::Listed(found) => Ok(found),
        _ => Err(Refusal::stopping()),
    }
}

fn protocol_id(id: CoflowId) -> tagflow_protocol::CoflowId {
    tagflow_protocol::CoflowId(id.into_bytes())
}
