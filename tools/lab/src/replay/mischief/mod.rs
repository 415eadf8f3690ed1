//! Clients that misbehave beside the stages of a run with seeded faults. They record what they do
//! and hear in the same history, so the same checkers judge them.

mod job;
mod quota;
mod readers;
mod refusals;
mod sources;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::Result;
use fastrand::Rng;
use futures_util::future::join_all;
use tagflow_api::Client;
use tokio::runtime::Builder;

use self::job::Job;
use super::context::{Clients, Context};
use crate::cluster::{Cluster, Options};

/// Coflow numbers just past the last stage are for meetings.
const FIRST_NUMBER_PAST_STAGES: usize = 16;

#[derive(Clone, Copy, Debug)]
enum Kind {
    ChangeSource,
    StallReader,
    FillQuota,
    RefusedCalls,
}

/// Each does one job after another. Several must want a quota for it to fill.
const CLIENTS: [Kind; 8] = [
    Kind::ChangeSource,
    Kind::ChangeSource,
    Kind::StallReader,
    Kind::StallReader,
    Kind::FillQuota,
    Kind::FillQuota,
    Kind::FillQuota,
    Kind::RefusedCalls,
];

/// Readies a cluster that has not started yet.
pub fn prepare(options: &mut Options) {
    options.settings.push(quota::tenant_setting());
}

/// What the clients share. They all run on one task.
struct Mischief<'a> {
    context: &'a Context,
    plain: Vec<Client>,
    limited: Vec<Client>,
    tally: RefCell<BTreeMap<&'static str, f64>>,
    next_number: Cell<usize>,
}

/// Misbehaves on a thread of its own until `end_ms`. The thread returns
/// how often each thing happened.
pub fn start(
    cluster: &Cluster,
    context: Arc<Context>,
    seed: u64,
    end_ms: u64,
) -> JoinHandle<Result<Vec<(&'static str, f64)>>> {
    let clients = Clients::new(cluster);
    std::thread::spawn(move || {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let tally = runtime.block_on(run(&clients, &context, seed, end_ms));
        Ok(tally.into_iter().collect())
    })
}

async fn run(
    clients: &Clients,
    context: &Context,
    seed: u64,
    end_ms: u64,
) -> BTreeMap<&'static str, f64> {
    let each = || context.local.clone().map(|host| clients.of(host).clone());
    let all = Mischief {
        context,
        plain: each().collect(),
        limited: each().map(|c| c.with_token(quota::TOKEN)).collect(),
        tally: RefCell::default(),
        next_number: Cell::new(context.workload.stages.len() + FIRST_NUMBER_PAST_STAGES),
    };
    let mut rng = Rng::with_seed(seed);
    let client = async |kind, mut rng: Rng| {
        context.sleep_until(0.0).await;
        while context.now_ms() < end_ms as f64 {
            let mut job = Job::new(&all, rng.fork());
            let done = match kind {
                Kind::ChangeSource => sources::change(&mut job).await,
                Kind::StallReader => readers::stall(&mut job).await,
                Kind::FillQuota => quota::fill(&mut job, seed).await,
                Kind::RefusedCalls => refusals::make(&mut job).await,
            };
            job.end(done.map_err(|error| format!("{kind:?}: {error:#}")))
                .await;
            tokio::time::sleep(Duration::from_millis(rng.u64(..200))).await;
        }
    };
    join_all(CLIENTS.map(|kind| client(kind, rng.fork()))).await;
    all.tally.take()
}
