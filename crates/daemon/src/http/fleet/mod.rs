//! The view of the whole fleet. Any host makes it when it is asked, by asking every other, so it
//! costs nothing meanwhile. See `journal/operator-tools.md`.

mod answers;
mod condition;
mod gathered;

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::extract::State;
use axum::response::Response;
use futures_util::{Stream, StreamExt, stream};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tagflow_api::{Code, FleetHost, Found, HostId, Search, Vitals};
use tagflow_protocol::request::{self, Interview};
use tokio::sync::{OnceCell, Semaphore};
use tokio::time::{Instant, sleep_until, timeout};
use utoipa::IntoParams;

pub use self::answers::serve;
use self::condition::Heard;
use self::gathered::Gathered;
use super::auth::{Monitor, Operator};
use super::connections::Connection;
use super::extract::Query;
use super::host::long_answer;
use super::{App, Refusal};

/// A host that takes longer is silent. It outlasts several repeats of a handshake.
const PATIENCE: Duration = Duration::from_secs(2);
/// Questions leave this far apart, in time and in the link's bytes. Most start with a handshake,
/// which costs the engine 0.2 ms.
const TIME_PER_QUESTION: Duration = Duration::from_micros(500);
const LINK_BYTES_PER_QUESTION: u32 = 8 << 10;

/// Each round of questions costs every host something, so further calls wait their turn.
const ROUNDS_AT_ONCE: usize = 4;
static ROUNDS: Semaphore = Semaphore::const_new(ROUNDS_AT_ONCE);

type Survey = OnceCell<Result<BTreeSet<HostId>, Refusal>>;

/// Tenants' surveys, which wait apart so that they hold up no operator. All calls that find no place share the next
/// one, so none waits for more than two.
pub struct Surveys {
    places: Semaphore,
    next: Mutex<Arc<Survey>>,
}

impl Default for Surveys {
    fn default() -> Self {
        Self {
            places: Semaphore::new(ROUNDS_AT_ONCE),
            next: Mutex::default(),
        }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Question {
    Vitals,
    Search(Search),
    Available,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Choice {
    /// Only these hosts, as numbers with commas between.
    hosts: Option<String>,
}

/// Ask every host how it is (operators and monitors only)
#[utoipa::path(get, path = "/v1/fleet", params(Choice),
    responses((status = 200, description = "The hosts, in order", body = Vec<FleetHost>)))]
pub async fn fleet(
    State(app): State<App>,
    _: Monitor,
    connection: Connection,
    Query(Choice { hosts }): Query<Choice>,
) -> Result<Response, Refusal> {
    let (_long, list) = (connection.begin_long(), app.engine.hosts());
    let listed = |text: &str| {
        let host = text.parse().ok().filter(|&host| list.get(host).is_some());
        host.ok_or_else(|| Refusal::new(Code::BadRequest, format!("no host {text:?} is listed")))
    };
    let mut hosts = match hosts {
        Some(hosts) => hosts.split(',').map(listed).collect::<Result<_, _>>()?,
        None => list.ids().to_vec(),
    };
    hosts.sort_unstable();
    hosts.dedup();
    let (_turn, mut heard) = (ROUNDS.acquire().await, BTreeMap::new());
    let mut answers = pin!(ask_all::<Vitals>(&app, &hosts, &Question::Vitals));
    while let Some((host, answer)) = answers.next().await {
        heard.insert(host, answer?.map(|(vitals, took)| Heard::new(vitals, took)));
    }
    long_answer(&app, &connection, &condition::judge(&list, heard))
}

/// Find unreleased coflows, whichever hosts have them (operators only)
#[utoipa::path(get, path = "/v1/fleet/coflows", params(Search),
    responses((status = 200, description = "The oldest that fit", body = Found)))]
pub async fn search(
    State(app): State<App>,
    _: Operator,
    connection: Connection,
    Query(search): Query<Search>,
) -> Result<Response, Refusal> {
    let (_long, hosts) = (connection.begin_long(), app.engine.hosts().ids());
    let _turn = ROUNDS.acquire().await;
    let mut all = Gathered::default();
    let mut answers = pin!(ask_all(&app, &hosts, &Question::Search(search)));
    while let Some((host, answer)) = answers.next().await {
        all.add(host, answer?.map(|(found, _)| found));
    }
    long_answer(&app, &connection, &all.finish())
}

/// Those of these hosts that answer, in ascending order.
pub async fn answering(app: &App, hosts: &[HostId]) -> Vec<HostId> {
    let answers = ask_all::<Vitals>(app, hosts, &Question::Vitals).collect::<BTreeMap<_, _>>();
    let heard = answers
        .await
        .into_iter()
        .filter(|(_, answer)| !matches!(answer, Ok(None)));
    heard.map(|(host, _)| host).collect()
}

/// The active hosts that answer and would take a new coflow.
pub async fn available(app: &App) -> Result<BTreeSet<HostId>, Refusal> {
    let Surveys { places, next } = &app.surveys;
    let shared = next.lock().unwrap().clone();
    let begin = async || {
        let _place = places.acquire().await;
        // No call is answered from questions that were asked before it.
        *next.lock().unwrap() = Arc::default();
        survey(app).await
    };
    shared.get_or_init(begin).await.clone()
}

async fn survey(app: &App) -> Result<BTreeSet<HostId>, Refusal> {
    let chain = app.engine.chain();
    let mut answers = pin!(ask_all(app, chain.active(), &Question::Available));
    let mut hosts = BTreeSet::new();
    while let Some((host, answer)) = answers.next().await {
        if let Some((true, _)) = answer? {
            hosts.insert(host);
        }
    }
    Ok(hosts)
}

/// A host's answer and how long it took, or `None` if it is silent.
type Answer<T> = Result<Option<(T, Duration)>, Refusal>;

fn ask_all<'a, T: DeserializeOwned>(
    app: &'a App,
    hosts: &'a [HostId],
    question: &Question,
) -> impl Stream<Item = (HostId, Answer<T>)> + use<'a, T> {
    let text = serde_json::to_string(question).expect("the API's types are plain JSON");
    let asked = paced(app, hosts).map(move |host| {
        let text = text.clone();
        async move { (host, ask(app, host, text).await) }
    });
    asked.buffer_unordered(usize::MAX)
}

/// Yields each host when it is its turn to be asked.
fn paced<'a>(app: &App, hosts: &'a [HostId]) -> impl Stream<Item = HostId> + use<'a> {
    let rate = app.engine.config().link.bytes_per_s() as f64;
    let gap = (Duration::from_secs(1) * LINK_BYTES_PER_QUESTION).div_f64(rate);
    let (gap, mut due) = (gap.max(TIME_PER_QUESTION), Instant::now());
    stream::iter(hosts.iter().copied()).then(move |host| {
        // A thread that was held up does not catch up in one burst.
        due = due.max(Instant::now() - 16 * TIME_PER_QUESTION) + gap;
        let turn = sleep_until(due);
        async move { (turn.await, host).1 }
    })
}

async fn ask<T: DeserializeOwned>(app: &App, host: HostId, text: String) -> Answer<T> {
    let start = Instant::now();
    let asking = answers::interview(app, Interview::Ask(host, text));
    match timeout(PATIENCE, asking).await {
        Ok(Ok(note)) => Ok(serde_json::from_str(&note.text)
            .ok()
            .zip(Some(start.elapsed()))),
        // It has just left.
        Ok(Err(error)) if error.code == request::Code::NotFound => Ok(None),
        Ok(Err(error)) => Err(error.into()),
        Err(_) => Ok(None),
    }
}
