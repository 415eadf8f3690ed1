//! The operator's calls about the cluster's hosts and tokens.

use std::sync::LazyLock;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use aws_lc_rs::hmac;
use axum::Json;
use axum::extract::State;
use axum::http::{HeaderMap, HeaderValue, StatusCode};
use axum::response::Response;
use serde::Deserialize;
use tagflow_api::REPEAT_HEADER;
use tagflow_api::{Code, HostId, Member, Membership, NewToken, Standing, TokenInfo};
use tagflow_protocol::CoflowId;
use tagflow_protocol::control::membership::{self, Change, GroupId, Proposal, Seat, Token};
use tagflow_protocol::request::{self, Call, Caller, Error, Request};
use utoipa::IntoParams;

use super::auth::{Monitor, Operator};
use super::connections::Connection;
use super::extract::{Path, Query};
use super::host::long_answer;
use super::{App, Refusal, fleet};
use crate::config::{JoinToken, PrivateKey};
use crate::engine::{DroppedLines, Reload};

/// A change that another has overtaken is made again, so many times at most.
const TRIES: usize = 3;
const DEFAULT_TOKEN_MS: u64 = 86_400_000;

/// Get every host's standing and votes, as this host knows them (operators and monitors only)
#[utoipa::path(get, path = "/v1/membership",
    responses((status = 200, description = "The membership", body = Membership)))]
pub async fn membership(
    State(app): State<App>,
    _: Monitor,
    connection: Connection,
) -> Result<Response, Refusal> {
    let chain = app.engine.chain();
    let hosts = chain.seats().map(|(host, seat)| Member {
        host,
        address: seat.machine.address.to_string(),
        rack: seat.machine.rack.clone(),
        stable: seat.stable,
        retiring: seat.retiring,
        standing: match seat.standing {
            membership::Standing::Active => Standing::Active,
            membership::Standing::Evicted => Standing::Evicted,
            membership::Standing::Left => Standing::Left,
            membership::Standing::Destroyed => Standing::Destroyed,
        },
        groups: match chain.forebears().is_some_and(|list| list.contains(host)) {
            true => chain
                .groups()
                .all()
                .filter(|&it| chain.inherits(it))
                .count()
                .max(chain.ties_of(host)),
            false => chain.ties_of(host),
        } as u32,
    });
    let is_to_move = |&group: &GroupId| chain.is_to_move(group);
    let mut upgrade_awaits = chain.forebears().map_or(Vec::new(), |it| it.hosts.clone());
    upgrade_awaits.retain(|&host| !chain.is_destroyed(host));
    let running = fleet::answering(&app, &upgrade_awaits).await;
    upgrade_awaits.retain(|host| !running.contains(host));
    let root = chain.voters(GroupId::ROOT);
    let answer = Membership {
        epoch: chain.epoch(),
        root: root.map(|it| it.hosts.clone()).unwrap_or_default(),
        groups_to_move: chain.groups().all().filter(is_to_move).count() as u32,
        upgrade_awaits,
        hosts: hosts.collect(),
    };
    long_answer(&app, &connection, &answer)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Removal {
    /// Declares that the host will never run again, so that nothing waits for its vote. If that is
    /// false, a verdict can be lost.
    #[serde(default)]
    #[param(required = false)]
    destroyed: bool,
    /// Other hosts that are being declared destroyed, with commas between. This one is refused unless all can be.
    #[serde(default)]
    #[param(required = false)]
    with: String,
}

/// Remove a host from the cluster for good (operators only)
#[utoipa::path(delete, path = "/v1/hosts/{host}", params(("host" = u32, Path), Removal),
    responses((status = 204, description = "It has left. Its groups may have yet to move")))]
pub async fn remove(
    State(app): State<App>,
    _: Operator,
    Path(host): Path<HostId>,
    Query(Removal { destroyed, with }): Query<Removal>,
) -> Result<StatusCode, Refusal> {
    let is_own = host == app.engine.host();
    if destroyed && is_own {
        let message = format!("host {host} is the one that answers, so it is not destroyed");
        return Err(Refusal::new(Code::Conflict, message));
    }
    if destroyed {
        let others = with.split_terminator(',').map(str::parse);
        let all: Result<Vec<HostId>, _> = others.chain([Ok(host)]).collect();
        let mut all =
            all.map_err(|_| Refusal::new(Code::BadRequest, "`with` takes host numbers"))?;
        all.sort_unstable();
        all.dedup();
        let chain = app.engine.chain();
        match app.engine.may_give_up() {
            true => chain.check_given_up(&all, chain.epoch())?,
            false => chain.check_destroyed(&all, chain.epoch())?,
        }
        if !app.engine.is_accepting() && !chain.is_destroyed(host) {
            chain.check_sides(&all)?;
        }
    }
    // Its peers stop answering a host as soon as it has left.
    let dismissed = async {
        while !app.engine.has_left() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let removal = if destroyed {
        Change::Destroyed
    } else {
        Change::Leave
    };
    tokio::select! {
        () = dismissed, if is_own => {}
        changed = change(&app, removal(host)) => changed?,
    }
    Ok(StatusCode::NO_CONTENT)
}

/// Reads the files for a reload. A host whose line is gone may just have been removed at another host.
pub async fn read_files(app: &App) -> anyhow::Result<Reload> {
    let read = || {
        let engine = app.engine.clone();
        app.threads.pool.for_operator(move || engine.read_files())
    };
    match read().await? {
        Err(error) if error.is::<DroppedLines>() => match propose(app, Proposal::Confirm).await {
            Ok(()) => read().await?,
            Err(_) => Err(error),
        },
        files => files,
    }
}

/// Waits until the chain has the host's listed key, since the next step of `rekey` drops the old one.
pub async fn await_own_key(app: &App) -> Result<(), Refusal> {
    let patience = Duration::from_millis(app.engine.config().limits.call_timeout_ms);
    let began = tokio::time::Instant::now();
    while app.engine.has_unrecorded_key() {
        if began.elapsed() > patience {
            // If the root is down, this names its silent voters.
            propose(app, Proposal::Confirm).await?;
            let message = "the files are in force, but the cluster has not taken this host's new key. \
                           Reload again before `tagflow rekey finish`";
            return Err(Refusal::new(Code::Unavailable, message));
        }
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    Ok(())
}

/// Has groups take their votes from this host, or give them back.
pub async fn set_retiring(app: &App, retiring: bool) -> Result<(), Error> {
    let (host, chain) = (app.engine.host(), app.engine.chain());
    let may_vote = |seat: &Seat| seat.stable && !seat.has_left();
    // A lone host has nobody to give them to. One whose peers are only evicted is not alone.
    let has_peers = (chain.seats()).any(|(other, _)| other != host && chain.is_peer(other));
    match chain.seat(host) {
        Some(seat) if !may_vote(seat) || !has_peers => Ok(()),
        Some(seat) if seat.retiring != retiring => {
            change(app, Change::SetRetiring { host, retiring }).await
        }
        // The caller is about to count its votes in this chain, which may be an old one.
        _ if retiring => propose(app, Proposal::Confirm).await,
        _ => Ok(()),
    }
}

/// Have groups give a host votes (operators only)
#[utoipa::path(put, path = "/v1/hosts/{host}/stable", params(("host" = u32, Path)),
    responses((status = 204, description = "It is stable")))]
pub async fn make_stable(
    State(app): State<App>,
    _: Operator,
    Path(host): Path<HostId>,
) -> Result<StatusCode, Refusal> {
    change(&app, Change::SetStable { host, stable: true }).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Have groups take their votes from a host (operators only)
#[utoipa::path(delete, path = "/v1/hosts/{host}/stable", params(("host" = u32, Path)),
    responses((status = 204, description = "It is transient")))]
pub async fn make_transient(
    State(app): State<App>,
    _: Operator,
    Path(host): Path<HostId>,
) -> Result<StatusCode, Refusal> {
    change(
        &app,
        Change::SetStable {
            host,
            stable: false,
        },
    )
    .await?;
    Ok(StatusCode::NO_CONTENT)
}

/// List the tokens that machines join with, without their secrets (operators only)
#[utoipa::path(get, path = "/v1/tokens",
    responses((status = 200, description = "Oldest first", body = Vec<TokenInfo>)))]
pub async fn tokens(State(app): State<App>, _: Operator) -> Json<Vec<TokenInfo>> {
    let chain = app.engine.chain();
    Json(chain.tokens().iter().map(describe).collect())
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Terms {
    /// Whether it admits stable hosts too.
    #[serde(default)]
    #[param(required = false)]
    stable: bool,
    /// For how long it admits any. The default is a day, and 0 is for ever.
    ttl_ms: Option<u64>,
}

/// Make a token that machines can join with (operators only)
#[utoipa::path(post, path = "/v1/tokens", params(Terms),
    responses((status = 200, description = "The token. Its secret is not shown again", body = NewToken)))]
pub async fn create_token(
    State(app): State<App>,
    _: Operator,
    headers: HeaderMap,
    Query(Terms { stable, ttl_ms }): Query<Terms>,
) -> Result<Json<NewToken>, Refusal> {
    let secret = headers
        .get(REPEAT_HEADER)
        .map_or_else(JoinToken::generate, token_of_call);
    let now = SystemTime::now().duration_since(UNIX_EPOCH);
    let now_ms = now.unwrap_or_default().as_millis() as u64;
    let ttl_ms = ttl_ms.unwrap_or(DEFAULT_TOKEN_MS);
    let token = Token {
        id: secret.id(),
        secret: secret.stored,
        expires_ms: (ttl_ms > 0).then(|| now_ms.saturating_add(ttl_ms)),
        admits_voters: stable,
        revoked: false,
    };
    change(&app, Change::AddToken(token.clone())).await?;
    let info = describe(app.engine.chain().token(token.id).unwrap_or(&token));
    let token = secret.to_string();
    Ok(Json(NewToken { token, info }))
}

/// Each repeat of a call gets the same, since one that timed out may yet take effect.
fn token_of_call(name: &HeaderValue) -> JoinToken {
    static KEY: LazyLock<PrivateKey> = LazyLock::new(PrivateKey::generate);
    let secret = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &KEY.0), name.as_bytes());
    JoinToken::signing(secret.as_ref().try_into().expect("32 bytes"))
}

/// Have a token admit no more machines (operators only)
#[utoipa::path(delete, path = "/v1/tokens/{id}", params(("id" = String, Path)),
    responses((status = 204, description = "Revoked. The hosts that it admitted stay")))]
pub async fn revoke_token(
    State(app): State<App>,
    _: Operator,
    Path(id): Path<String>,
) -> Result<StatusCode, Refusal> {
    let malformed = |_| Refusal::new(Code::BadRequest, "a token's ID is 8 hexadecimal digits");
    let id = u32::from_str_radix(&id, 16).map_err(malformed)?;
    change(&app, Change::RevokeToken(id)).await?;
    Ok(StatusCode::NO_CONTENT)
}

fn describe(token: &Token) -> TokenInfo {
    TokenInfo {
        id: format!("{:08x}", token.id),
        stable: token.admits_voters,
        expires_ms: token.expires_ms,
        revoked: token.revoked,
    }
}

async fn change(app: &App, change: Change) -> Result<(), Error> {
    propose(app, Proposal::Change(change)).await
}

async fn propose(app: &App, proposal: Proposal) -> Result<(), Error> {
    let mut tries = 1..TRIES;
    loop {
        if let Some(why) = app.engine.dismissal() {
            return Err(Error::new(request::Code::Conflict, why));
        }
        let request = Request {
            coflow: CoflowId([0; 16]),
            caller: Caller::default(),
            call: Call::Propose(proposal.clone()),
        };
        match app.engine.request(request).await {
            request::Response::Chain(_) => return Ok(()),
            request::Response::Error(error) => {
                if error.retry_after_ms != Some(0) || tries.next().is_none() {
                    return Err(error);
                }
            }
            _ => unreachable!("a proposal is answered with the chain"),
        }
    }
}
