//! The call that gives a coflow's flows to other hosts.

use axum::extract::State;
use tagflow_api as api;
use tagflow_protocol::FlowId;
use tagflow_protocol::request::Call;
use tagflow_protocol::reroute::{Move, Reroute, SenderMove};

use super::auth::Author;
use super::binding::{Binding, Bound};
use super::extract::{Path, Query};
use super::lease::announce;
use super::upload::Upload;
use super::{App, Refusal, convert};

/// Give flows of an undecided coflow to other hosts, and perhaps wait for its verdict
#[utoipa::path(put, path = "/v1/coflows/{id}/reroutes/{number}",
    params(("id" = Uuid, Path), ("number" = u32, Path, description = "The caller's choice"), Binding),
    request_body = api::Reroute,
    responses((status = 200, description = "Chosen, and its sources are bound", body = api::Status),
        (status = 202, description = "Chosen, and some sources are not bound. Only with `allow_unbound`", body = api::Status)))]
pub async fn reroute(
    State(app): State<App>,
    Author(caller, user): Author,
    Path((id, number)): Path<(api::CoflowId, u32)>,
    Query(binding): Query<Binding>,
    body: Upload,
) -> Bound {
    let _announced = announce(&app, id, &caller, &body);
    let key = caller.key;
    let moves = move |asked| moves(asked, key);
    let (moves, parsed) = app.bodies.json(body, api::Code::BadManifest, moves).await?;
    let reroute = Reroute { user, ..moves };
    let call = Call::Reroute { number, reroute };
    binding.answer(&app, id, caller, (call, parsed)).await
}

fn moves(
    api::Reroute { senders, receivers }: api::Reroute,
    key: [u8; 16],
) -> Result<Reroute, Refusal> {
    let mut senders = each("senders", senders, sender)?;
    for (source, _) in senders.iter_mut().filter_map(|it| it.source.as_mut()) {
        convert::limit_flows(source, key);
    }
    Ok(Reroute {
        senders,
        receivers: each("receivers", receivers, receiver)?,
        user: None,
    })
}

fn each<T>(
    side: &str,
    moves: Vec<api::Move>,
    convert: fn(api::Move) -> Result<T, &'static str>,
) -> Result<Vec<T>, Refusal> {
    let bad = |at, cause| Refusal::new(api::Code::BadManifest, format!("{side}[{at}]: {cause}"));
    let one = |(at, one)| convert(one).map_err(|cause| bad(at, cause));
    moves.into_iter().enumerate().map(one).collect()
}

fn hosts(one: &api::Move) -> Result<Move, &'static str> {
    if one.batch.is_some() && one.flow.is_none() {
        return Err("batch needs flow");
    }
    let batch = one.batch.unwrap_or(0);
    Ok(Move {
        from: one.from,
        to: one.to,
        flow: one.flow.map(|index| FlowId { batch, index }),
    })
}

fn receiver(one: api::Move) -> Result<Move, &'static str> {
    match one.source.is_some() || one.late {
        true => Err("source and late are for senders"),
        false => hosts(&one),
    }
}

fn sender(one: api::Move) -> Result<SenderMove, &'static str> {
    Ok(SenderMove {
        hosts: hosts(&one)?,
        source: one.source.map(convert::source).transpose()?,
        late: one.late,
    })
}
