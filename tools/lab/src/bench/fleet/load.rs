//! Small stages among whichever hosts are in service. Each is read back, checked and released.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tagflow_api::{Client, CoflowId, Extent, Flow, HostId, State, Submission};
use tokio::task::{JoinHandle, JoinSet};

use crate::bench::rig::{Expected, Rig};
use crate::bench::stage::{Part, read};

pub const FLOW_BYTES: u64 = 4_096;
const STAGES_PER_S: u32 = 20;
/// It outlasts a host timeout.
const PATIENCE: Duration = Duration::from_secs(90);

pub struct Host {
    pub number: HostId,
    pub client: Client,
    /// It was killed with no notice, so its own stages may fail.
    pub has_vanished: AtomicBool,
}

pub struct Load {
    /// A stage holds its hosts until it is released.
    serving: Mutex<Vec<Arc<Host>>>,
    path: String,
    expected: Expected,
}

/// Two flows: from the first of its hosts to the second, and from the third to the fourth.
pub struct Stage {
    pub id: CoflowId,
    pub hosts: Vec<Arc<Host>>,
    offset: u64,
}

/// What became of the stages whose hosts all stayed.
#[derive(Default)]
pub struct Tally {
    pub times_ms: Vec<f64>,
    pub failures: Vec<String>,
}

pub struct Running(Arc<AtomicBool>, JoinHandle<Result<Tally>>);

impl Running {
    pub async fn finish(self) -> Result<Tally> {
        self.0.store(true, Relaxed);
        self.1.await?
    }
}

impl Load {
    pub fn new(rig: &Rig) -> Arc<Self> {
        Arc::new(Self {
            serving: Mutex::default(),
            path: rig.pool_path.display().to_string(),
            expected: rig.expected.clone(),
        })
    }

    pub fn add(&self, rig: &Rig, hosts: impl IntoIterator<Item = HostId>) {
        let host = |number| Host {
            number,
            client: rig.cluster.client(number),
            has_vanished: false.into(),
        };
        (self.serving.lock().unwrap()).extend(hosts.into_iter().map(host).map(Arc::new));
    }

    pub fn hosts(&self) -> Vec<Arc<Host>> {
        self.serving.lock().unwrap().clone()
    }

    /// Gives no more stages to so many of the hosts that fit.
    pub fn withdraw(&self, count: usize, fits: impl Fn(HostId) -> bool) -> Vec<Arc<Host>> {
        let mut serving = self.serving.lock().unwrap();
        fastrand::shuffle(&mut serving);
        Vec::from_iter(serving.extract_if(.., |it| fits(it.number)).take(count))
    }

    pub fn draw(&self) -> Vec<Arc<Host>> {
        fastrand::choose_multiple(self.serving.lock().unwrap().iter().cloned(), 4)
    }

    pub async fn complete(&self, hosts: Vec<Arc<Host>>, lease: Duration) -> Result<Stage> {
        let (front, offset) = (&hosts[0].client, fastrand::u64(..FLOW_BYTES));
        let extent = Extent {
            path: self.path.clone(),
            offset,
            length: Some(FLOW_BYTES),
        };
        let flow = |pair: &[Arc<Host>]| Flow {
            from: pair[0].number,
            to: pair[1].number,
            extents: Some(vec![extent.clone()]),
            is_final: true,
            ..Flow::default()
        };
        let submission = Submission {
            flows: hosts.chunks(2).map(flow).collect(),
            lease_ms: Some(lease.as_millis() as u64),
            ..Submission::default()
        };
        let id = front.new_id().await?;
        let status = front.submit_and_wait(id, &submission).await?;
        ensure!(status.state == State::Complete, "{:?}", status.failure);
        Ok(Stage { id, hosts, offset })
    }

    /// Fails on a changed verdict or a wrong byte. Returns the error of a call that was not served.
    pub async fn check(&self, stage: &Stage) -> Result<Option<tagflow_api::Error>> {
        let checking = async {
            let state = stage.hosts[0].client.status(stage.id).await?.state;
            ensure!(state == State::Complete, "{} is now {state:?}", stage.id);
            for (index, pair) in (0..).zip(stage.hosts.chunks(2)) {
                let (to, offset, length) = (pair[1].number, stage.offset, FLOW_BYTES);
                let flows = vec![(index, Part { to, offset, length })];
                let (client, expected) = (pair[1].client.clone(), self.expected.clone());
                read(client, stage.id, expected, flows).await?;
            }
            Ok(())
        };
        let Err(error) = checking.await else {
            return Ok(None);
        };
        let error = error.downcast::<tagflow_api::Error>()?;
        let is_wait = (error.code()).is_none_or(|code| code == tagflow_api::Code::Unavailable);
        ensure!(is_wait, "{} was complete: {error}", stage.id);
        Ok(Some(error))
    }

    /// Returns the stage's time, or why it failed, unless one of its hosts vanished.
    async fn one(self: Arc<Self>) -> Result<Option<Result<f64, String>>> {
        let (hosts, began) = (self.draw(), Instant::now());
        let life = async {
            let stage = match self.complete(hosts.clone(), PATIENCE).await {
                Ok(stage) => stage,
                Err(error) => return anyhow::Ok(Err(format!("{error:#}"))),
            };
            let took_ms = began.elapsed().as_secs_f64() * 1e3;
            let unread = self.check(&stage).await?;
            let unreleased = hosts[0].client.release(stage.id).await.err();
            Ok((unread.or(unreleased)).map_or(Ok(took_ms), |error| Err(error.to_string())))
        };
        let outcome = tokio::time::timeout(PATIENCE, life).await;
        let outcome = outcome.unwrap_or(Ok(Err("a stage never ended".into())))?;
        let have_stayed = hosts.iter().all(|it| !it.has_vanished.load(Relaxed));
        Ok(have_stayed.then_some(outcome))
    }

    pub fn start(self: &Arc<Self>) -> Running {
        let (this, is_over) = (self.clone(), Arc::new(AtomicBool::new(false)));
        let stop = is_over.clone();
        let arrivals = async move {
            let (mut stages, mut tally) = (JoinSet::new(), Tally::default());
            let mut pace = tokio::time::interval(Duration::from_secs(1) / STAGES_PER_S);
            while !is_over.load(Relaxed) {
                pace.tick().await;
                stages.spawn(this.clone().one());
            }
            for outcome in stages.join_all().await {
                match outcome? {
                    Some(Ok(took_ms)) => tally.times_ms.push(took_ms),
                    Some(Err(cause)) => tally.failures.push(cause),
                    None => {}
                }
            }
            Ok(tally)
        };
        Running(stop, tokio::spawn(arrivals))
    }
}
