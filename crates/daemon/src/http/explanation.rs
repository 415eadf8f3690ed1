//! Finds a decided coflow's explanation, on whichever host reached the verdict.

use std::borrow::Cow;
use std::collections::BTreeSet;

use axum::Json;
use axum::extract::State;
use tagflow_api::{self as api, Code, CoflowId, Explanation, HostId};
use tagflow_protocol::request::{self, Call, Hindrance, Holdup};

use super::auth::Known;
use super::crowds::Kind;
use super::extract::Path;
use super::{App, Refusal, coflows, fleet, problem};

/// Say where a decided coflow's time went
#[utoipa::path(get, path = "/v1/coflows/{id}/explanation", params(("id" = Uuid, Path)),
    responses((status = 200, description = "What its steward remembers", body = Explanation)))]
pub(super) async fn explanation(
    State(app): State<App>,
    Known(caller): Known,
    Path(id): Path<CoflowId>,
) -> Result<Json<Explanation>, Refusal> {
    let _turn = app.crowds.turn(id, &caller, Kind::Status).await?;
    // Only a caller who may have its status gets past this.
    let Json(status) = coflows::answer(&app, id, &caller, Call::Status).await?;
    if !status.state.is_verdict() {
        return Err(Refusal::new(Code::NotFound, "it has no verdict yet"));
    } else if let Some(own) = remembered(&app, id, status.ticket) {
        return Ok(Json(own));
    }
    // Its steward is the host that admitted it, or a keeper that took over.
    let (chain, first) = (app.engine.chain(), status.ticket.host);
    let group = chain
        .groups()
        .of(tagflow_protocol::CoflowId(id.into_bytes()));
    let keepers = chain.voters(group).into_iter().flat_map(|it| &it.hosts);
    let mut hosts = BTreeSet::from_iter(keepers.copied().chain([first]));
    hosts.remove(&app.engine.host());
    let found = fleet::explanation(&app, &Vec::from_iter(hosts), id, status.ticket).await;
    found.map(Json).ok_or_else(|| {
        let message = format!(
            "the host that decided it has forgotten, has restarted or does not answer. \
             Look for its ID in the log of host {first}, which admitted it"
        );
        Refusal::new(Code::NotFound, message)
    })
}

pub(super) fn remembered(app: &App, id: CoflowId, ticket: api::Ticket) -> Option<Explanation> {
    let id = tagflow_protocol::CoflowId(id.into_bytes());
    let found = (app.engine.explanations()).find(id, |it| super::convert::ticket(it) == ticket);
    found.map(|it| convert(app.engine.host(), &it))
}

pub fn verdict(it: &request::Explanation) -> Cow<'static, str> {
    (it.failure).map_or("complete".into(), |code| {
        problem::code(code).to_string().into()
    })
}

pub fn convert(steward: HostId, it: &request::Explanation) -> Explanation {
    Explanation {
        steward,
        tenant: it.tenant.clone(),
        duration_micros: it.duration_micros,
        alone_micros: it.alone_micros,
        open_micros: it.open_micros,
        delays: it.delays.iter().map(delay).collect(),
        unknown_micros: it.unknown_micros(),
        restarted: it.restarted.clone(),
        taken_over: it.was_taken_over,
        moved: it
            .moved
            .iter()
            .copied()
            .map(super::convert::moved)
            .collect(),
    }
}

fn delay(it: &request::Delay) -> api::Delay {
    let mut coflow = None;
    let cause = match it.cause {
        Hindrance::Slow => api::Hindrance::Slow,
        Hindrance::Holdup(holdup) => match holdup {
            Holdup::Behind(other) => {
                coflow = (holdup != Holdup::BEHIND_OTHERS).then(|| CoflowId::from_bytes(other.0));
                api::Hindrance::Behind
            }
            Holdup::LateSource => api::Hindrance::LateSource,
            Holdup::BlockedSource => api::Hindrance::BlockedSource,
            Holdup::SlowDisk => api::Hindrance::SlowDisk,
            Holdup::NoRoom => api::Hindrance::NoRoom,
            Holdup::LossyLink => api::Hindrance::LossyLink,
            Holdup::Silent => api::Hindrance::Silent,
            Holdup::NoAnswer => api::Hindrance::Frozen,
            Holdup::Transferring => api::Hindrance::Other,
        },
    };
    api::Delay {
        host: it.host,
        cause,
        coflow,
        micros: u64::from(it.ms) * 1_000,
    }
}
