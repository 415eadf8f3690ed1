//! The calls about the host itself.

use std::cmp::Reverse;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use axum::Json;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};
use tagflow_api::{Code, Counters, HostInfo, Peer, Queued, Survey, limits};
use tagflow_protocol::{MILLISECOND, request};
use utoipa::IntoParams;

use super::auth::{Known, Operator};
use super::connections::Connection;
use super::extract::Query;
use super::shares::holding;
use super::{App, Refusal, convert, fleet, list, membership};
use crate::engine::{QueueEntry, Snapshot};
use crate::ops::survey::survey;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Depth {
    /// How many coflows to list from each link's queue.
    #[serde(default)]
    #[param(required = false)]
    queue: usize,
}

/// Get this host's settings, counters and queues
#[utoipa::path(get, path = "/v1/host", params(Depth),
    responses((status = 200, description = "The host", body = HostInfo)))]
pub async fn host(
    State(app): State<App>,
    Known(caller): Known,
    connection: Connection,
    Query(Depth { queue }): Query<Depth>,
) -> Result<Response, Refusal> {
    let snapshot = app
        .engine
        .snapshot(queue.min(limits::QUEUE_ENTRIES))
        .await?;
    let config = app.engine.config();
    let tenant = config.tenants.iter().find(|t| t.name == caller.tenant);
    let own_roots = tenant.and_then(|tenant| tenant.roots.as_ref());
    let clock = SystemTime::now()
        .duration_since(UNIX_EPOCH)
        .unwrap_or_default();
    let mut info = HostInfo {
        host: app.engine.host(),
        epoch: app.engine.chain().epoch(),
        groups: app.engine.chain().ties_of(app.engine.host()) as u32,
        has_left: app.engine.has_left(),
        version: env!("CARGO_PKG_VERSION").into(),
        pid: std::process::id(),
        uptime_ms: snapshot.uptime.as_millis() as u64,
        clock_micros: clock.as_micros() as u64,
        policy: config.link.policy.to_string(),
        link_bytes_per_s: config.link.bytes_per_s(),
        datagram_bytes: config.link.datagram_bytes,
        host_timeout_ms: config.limits.host_timeout_ms,
        roots: own_roots
            .unwrap_or(&config.roots)
            .iter()
            .map(|root| root.display().to_string())
            .collect(),
        draining: snapshot.control.draining,
        disk_bound: snapshot.disk_bound,
        live_coflows: snapshot.control.coflows_joined,
        unmoved_coflows: snapshot.control.coflows_unmoved,
        kept_coflows: snapshot.control.coflows_kept,
        handovers_left: snapshot.control.handovers_left,
        calls_in_progress: snapshot.control.calls_in_progress,
        peers_connected: snapshot.sealing.peers,
        peers_silent: snapshot.control.peers_silent,
        stored_bytes: snapshot.store.disk_bytes,
        free_bytes: snapshot.store.free_bytes,
        counters: counters(&snapshot),
        uplink: snapshot.uplink.iter().map(queued).collect(),
        downlink: snapshot.downlink.iter().map(queued).collect(),
        warnings: snapshot.limits_met,
    };
    if !caller.operator {
        // Applications learn the host's number here, and must not name one that cannot serve.
        check_serving(&app)?;
    }
    if caller.operator {
        list::label_queues(&app, &mut info).await?;
    }
    long_answer(&app, &connection, &info)
}

/// JSON that counts against the client's memory until it has taken it.
pub fn long_answer(
    app: &App,
    connection: &Connection,
    value: &impl Serialize,
) -> Result<Response, Refusal> {
    let json = serde_json::to_vec(value).expect("the API's types are plain JSON");
    let share = app.bodies.keep(connection.client(), json.capacity())?;
    let kind = [(header::CONTENT_TYPE, "application/json")];
    Ok((kind, holding(json.into(), share)).into_response())
}

fn counters(snapshot: &Snapshot) -> Counters {
    let Snapshot {
        transport,
        sent,
        received,
        sealing,
        ..
    } = snapshot;
    Counters {
        bytes_sent: transport.bytes_sent,
        bytes_received: transport.bytes_received,
        bytes_saved: transport.bytes_saved,
        bytes_lost: transport.bytes_lost,
        bytes_duplicate: transport.bytes_duplicate,
        wire_bytes_sent: sent.bytes,
        wire_bytes_received: received.bytes,
        control_bytes_sent: sent.control_bytes,
        control_bytes_received: received.control_bytes,
        datagrams_rejected: sealing.rejected + sealing.replayed + sealing.wrong_version,
        grants: transport.grants,
        grants_returned: transport.grants_returned,
        grants_lapsed: transport.grants_lapsed,
        turns: transport.turns,
        control_share_max: sent.control_share_max.max(received.control_share_max),
        overhead_share_max: sent.overhead_share_max.max(received.overhead_share_max),
        longest_wait_ms: transport.longest_wait as f64 / MILLISECOND as f64,
    }
}

fn queued(entry: &QueueEntry) -> Queued {
    Queued {
        coflow: entry.coflow.map(convert::coflow_id),
        label: None,
        ticket: convert::ticket(entry.queued.ticket),
        priority: entry.queued.priority,
        overdue: entry.queued.overdue,
        rank: entry.queued.rank,
        flows: entry.queued.flows,
        bytes_left: entry.queued.bytes_left,
        bytes_moved: entry.queued.bytes_moved,
        idle_ms: entry.waited.as_secs_f64() * 1e3,
    }
}

fn check_serving(app: &App) -> Result<(), Refusal> {
    let no_chain = "this host has an empty disk, and has yet to hear from its cluster";
    let waiting = (app.engine.chain().epoch() == 0).then(|| no_chain.into());
    match app.engine.dismissal().or(waiting) {
        Some(why) => Err(Refusal::new(Code::Unavailable, why)),
        None => Ok(()),
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Listing {
    /// Ask each host, and omit those that are draining, silent or cannot write.
    #[serde(default)]
    #[param(required = false)]
    available: bool,
}

/// Get the cluster's active hosts
#[utoipa::path(get, path = "/v1/hosts", params(Listing),
    responses((status = 200, description = "The hosts", body = Vec<Peer>)))]
pub async fn hosts(
    State(app): State<App>,
    _: Known,
    connection: Connection,
    Query(listing): Query<Listing>,
) -> Result<Response, Refusal> {
    check_serving(&app)?;
    let chain = app.engine.chain();
    let active = chain.active().iter();
    let mut seats = Vec::from_iter(active.filter_map(|&host| Some((host, chain.seat(host)?))));
    // A machine may have the address of a dead one that has yet to be evicted.
    seats.sort_by_key(|(_, seat)| (seat.machine.address, Reverse(seat.changed)));
    let by_address = seats.chunk_by(|a, b| a.1.machine.address == b.1.machine.address);
    let rivals = by_address.filter(|it| it.len() > 1).flatten();
    let rivals = Vec::from_iter(rivals.map(|(host, _)| *host));
    let running = fleet::answering(&app, &rivals).await;
    seats.sort_by_key(|(host, seat)| (seat.machine.address, !running.contains(host)));
    seats.dedup_by_key(|(_, seat)| seat.machine.address);
    seats.sort_by_key(|(host, _)| *host);
    if listing.available {
        let _long = connection.begin_long();
        let available = fleet::available(&app).await?;
        seats.retain(|(host, _)| available.contains(host));
    }
    let peers = seats.into_iter().map(|(host, seat)| Peer {
        host,
        address: seat.machine.address.to_string(),
    });
    long_answer(&app, &connection, &peers.collect::<Vec<_>>())
}

/// Find what the daemon cannot read under its roots (operators only)
#[utoipa::path(get, path = "/v1/host/roots", responses((status = 200, description = "The roots", body = Survey)))]
pub async fn roots(State(app): State<App>, _: Operator) -> Result<Json<Survey>, Refusal> {
    let config = app.engine.config();
    let found = app.threads.pool.for_operator(move || survey(&config)).await;
    let found = found.map_err(|_| Refusal::stopping())?;
    found
        .map(Json)
        .map_err(|error| Refusal::busy(format!("{error:#}")))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Drain {
    /// Also has groups take their votes from it, so that it can be removed.
    #[serde(default)]
    #[param(required = false)]
    retire: bool,
    /// Also has its saved flows copied to other hosts, and then deleted here.
    #[serde(default, rename = "move")]
    #[param(required = false)]
    moves: bool,
}

/// Have this host take part in no new coflow (operators only)
#[utoipa::path(put, path = "/v1/host/drain", params(Drain), responses((status = 204, description = "Draining")))]
pub async fn drain(
    State(app): State<App>,
    _: Operator,
    Query(Drain { retire, moves }): Query<Drain>,
) -> Result<StatusCode, Refusal> {
    if moves {
        app.engine.set_draining(true);
        app.engine.set_moving(true);
    }
    let status = set_draining(&app, true).await?;
    if retire {
        membership::set_retiring(&app, true).await?;
    }
    Ok(status)
}

/// Have this host take part in new coflows again (operators only)
#[utoipa::path(delete, path = "/v1/host/drain", responses((status = 204, description = "Serving")))]
pub async fn undrain(State(app): State<App>, _: Operator) -> Result<StatusCode, Refusal> {
    app.engine.set_moving(false);
    let status = set_draining(&app, false).await?;
    membership::set_retiring(&app, false).await?;
    Ok(status)
}

async fn set_draining(app: &App, draining: bool) -> Result<StatusCode, Refusal> {
    app.engine.set_draining(draining);
    // The engine takes commands in order, so its answer to this one shows that it took the last.
    let mut stats = app.engine.snapshot(0).await?.control;
    let patience = Duration::from_millis(app.engine.config().limits.call_timeout_ms);
    let began = tokio::time::Instant::now();
    while !stats.settings_synced {
        tokio::time::sleep(Duration::from_millis(2)).await;
        let now = app.engine.snapshot(0).await?;
        stats = now.control;
        if !stats.settings_synced && (now.disk_fault.is_some() || began.elapsed() > patience) {
            let cause = now.disk_fault.as_deref().unwrap_or("no write has ended");
            let message = format!(
                "the change is in force, but a restart would undo it: the disk does not take it ({cause}). \
                 If the disk is dead, release this host's coflows, and remove it as a dead host"
            );
            return Err(Refusal::new(Code::NoSpace, message));
        }
    }
    if stats.draining != draining {
        let message = "the disk failed, or another call changed the drain meanwhile";
        return Err(Refusal::new(Code::Unavailable, message));
    }
    Ok(StatusCode::NO_CONTENT)
}

/// Read the configuration and the host list again (operators only)
#[utoipa::path(post, path = "/v1/host/reload", responses((status = 204, description = "In force")))]
pub async fn reload(
    State(app): State<App>,
    _: Operator,
    connection: Connection,
) -> Result<StatusCode, Refusal> {
    // It is answered even if it revokes its own token.
    connection.set_credentials(None);
    let refuse = |error: anyhow::Error| match error.downcast_ref::<request::Error>() {
        Some(error) if error.code == request::Code::Unavailable => error.clone().into(),
        _ => Refusal::new(Code::BadRequest, format!("{error:#}")),
    };
    app.reload().await.map_err(refuse)?;
    membership::await_own_key(&app).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Check that the host has recovered its disk, can write it, and is serving
#[utoipa::path(get, path = "/healthz", security(()),
    responses((status = 200, description = "Serving", body = String, content_type = "text/plain")))]
pub async fn health(State(app): State<App>) -> Result<String, Refusal> {
    if let Some(why) = app.engine.dismissal() {
        return Err(Refusal::new(Code::Unavailable, why));
    }
    let snapshot = app.engine.snapshot(0).await?;
    match snapshot.disk_fault {
        // A copy takes calls, and a restart would not help it.
        None => Ok((snapshot.as_copy).map_or("ok\n".into(), |wait| format!("ok, but {wait}\n"))),
        Some(cause) => {
            let message = format!("the disk cannot be written: {cause}");
            Err(Refusal::new(Code::Unavailable, message))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Engine;
    use crate::config::provision;
    use crate::http::Service;
    use crate::http::connections::Connections;
    use crate::http::origin::Origin;

    #[tokio::test]
    async fn a_reload_that_the_engine_cannot_take_is_to_be_repeated() {
        let dir = tempfile::tempdir().unwrap();
        let hosts = [(0, "127.0.0.1:0".parse().unwrap())];
        let paths = provision(dir.path(), &hosts, |config| config.link.realtime = false).unwrap();
        let engine = Engine::start(&paths[0]).unwrap();
        // A stopped engine drops its mail.
        engine.shutdown();
        let admitted = Connections::new(1).admit(None, Origin::process(1, 1));
        let app = State(Service::new(engine).unwrap());
        let refusal = reload(app, Operator, admitted.unwrap().0).await;
        assert_eq!(refusal.unwrap_err().0.code, Code::Unavailable);
    }
}
