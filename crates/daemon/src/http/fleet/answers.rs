//! Answers the questions of other hosts.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures_util::{StreamExt, stream};
use tagflow_api::{Found, Search, Vitals, limits};
use tagflow_protocol::CoflowId;
use tagflow_protocol::request::{
    Call, Caller, Code, Error, Interview, Listed, Note, Request, Response, Selection,
};
use tokio::time::{Instant, sleep};

use super::Question;
use crate::engine::Snapshot;
use crate::http::{App, Refusal, list, metrics};

/// The time over which rates are measured.
pub const SAMPLE: Duration = Duration::from_millis(200);
const ANSWERS_AT_ONCE: usize = 16;
/// How often it asks for questions while the host gives none.
const PAUSE: Duration = Duration::from_millis(200);

/// Runs for the life of the server.
pub async fn serve(app: App) {
    let questions = stream::repeat(()).then(|()| interview(&app, Interview::Listen));
    let answers = questions.then(async |question| {
        if question.is_err() {
            sleep(PAUSE).await;
        }
        question.ok()
    });
    let answering = answers.for_each_concurrent(ANSWERS_AT_ONCE, async |question| {
        if let Some(note) = question
            && let Ok(text) = answer(&app, &note.text).await
        {
            let _ = interview(&app, Interview::Answer(Note { text, ..note })).await;
        }
    });
    answering.await;
}

/// These are the daemon's own calls, so no metric counts them.
pub async fn interview(app: &App, step: Interview) -> Result<Note, Error> {
    let request = Request {
        coflow: CoflowId([0; 16]),
        caller: Caller::default(),
        call: Call::Interview(step),
    };
    match app.engine.request(request).await {
        Response::Note(note) => Ok(note),
        Response::Error(error) => Err(error),
        _ => Err(Error::new(Code::Unavailable, "the daemon is stopping")),
    }
}

async fn answer(app: &App, question: &str) -> Result<String, Refusal> {
    let text = match serde_json::from_str(question) {
        Ok(Question::Vitals) => serde_json::to_string(&vitals(app).await?),
        Ok(Question::Search(search)) => serde_json::to_string(&find(app, &search).await?),
        Ok(Question::Available) => {
            let now = app.engine.snapshot(0).await?;
            serde_json::to_string(&(!now.control.draining && now.disk_fault.is_none()))
        }
        Err(error) => {
            tracing::warn!(%error, "a later version has asked what this one cannot answer");
            Ok(String::new())
        }
    };
    Ok(text.expect("the API's types are plain JSON"))
}

async fn vitals(app: &App) -> Result<Vitals, Refusal> {
    let (before, start) = (app.engine.snapshot(0).await?, Instant::now());
    let slow_hosts = metrics::accounts(app).await?.slow_hosts;
    sleep(SAMPLE).await;
    let (now, seconds) = (app.engine.snapshot(0).await?, start.elapsed().as_secs_f64());
    let rate = |count: fn(&Snapshot) -> u64| {
        (count(&now).saturating_sub(count(&before)) as f64 / seconds) as u64
    };
    Ok(Vitals {
        version: env!("CARGO_PKG_VERSION").into(),
        uptime_ms: now.uptime.as_millis() as u64,
        clock_micros: clock().as_micros() as u64,
        epoch: app.engine.chain().epoch(),
        draining: now.control.draining,
        disk_bound: before.disk_bound && now.disk_bound,
        live_coflows: now.control.coflows_joined,
        handovers_left: now.control.handovers_left,
        stored_bytes: now.store.disk_bytes,
        free_bytes: now.store.free_bytes,
        link_bytes_per_s: app.engine.config().link.bytes_per_s(),
        sent_bytes_per_s: rate(|at| at.transport.bytes_sent),
        received_bytes_per_s: rate(|at| at.transport.bytes_received),
        lost_bytes_per_s: rate(|at| at.transport.bytes_lost),
        slow_hosts: slow_hosts.into_iter().collect(),
        disk_fault: now.disk_fault,
        warnings: now.limits_met,
    })
}

pub fn clock() -> Duration {
    let now = SystemTime::now().duration_since(UNIX_EPOCH);
    now.unwrap_or_default()
}

/// A coflow may have thousands of members, so they name it only while it has no steward to.
async fn find(app: &App, search: &Search) -> Result<Found, Refusal> {
    let (mut found, mut after) = (Found::default(), None);
    loop {
        let limit = limits::LISTED_COFLOWS;
        let page = list::select(app, Selection::Page { after, limit }).await?;
        let Some(last) = page.last() else {
            return Ok(found);
        };
        after = Some(last.id);
        let own = page.into_iter().filter_map(|listed| {
            let bytes = listed.all_bytes.or(listed.stray.then_some(listed.bytes))?;
            Some(list::held(Listed { bytes, ..listed }))
        });
        for held in own.filter(|held| search.finds(held)) {
            match found.coflows.len() < limit {
                true => found.coflows.push(held),
                false => found.omitted += 1,
            }
        }
    }
}
