//! The times of every stage and application: as logged, under fair sharing and under Tagflow.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::ops::Range;

use anyhow::{Result, bail, ensure};
use serde::Serialize;
use tagflow_measure::fluid::{Network, Scheduler};
use tagflow_measure::workload::BYTES_PER_GBIT;

use crate::application::Application;
use crate::replay::{Placed, replay};

#[derive(Clone, Copy)]
pub struct Cluster {
    /// Each host's rate in each direction.
    pub link_gbps: f64,
    /// The logs' hosts are dealt in turn to so many machines. Without it, each is one.
    pub hosts: Option<NonZeroU32>,
}

#[derive(Debug, Serialize)]
pub struct Forecast {
    pub hosts: usize,
    pub link_gbps: f64,
    /// The hosts that ran a task in the logs.
    pub logged_hosts: usize,
    /// From the first stage's start to the last one's end.
    pub span_ms: f64,
    pub task_ms: f64,
    /// The part of that which waited for shuffles.
    pub wait_ms: f64,
    pub unfinished_logs: usize,
    pub compacted_logs: usize,
    pub applications: Vec<ApplicationTimes>,
    pub stages: Vec<StageTimes>,
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Times {
    pub logged_ms: f64,
    pub fair_ms: f64,
    pub tagflow_ms: f64,
}

/// From its first stage's start to its last one's end.
#[derive(Debug, Serialize)]
pub struct ApplicationTimes {
    pub name: String,
    pub log: String,
    #[serde(flatten)]
    pub times: Times,
}

#[derive(Debug, Serialize)]
pub struct StageTimes {
    /// Its place among the applications.
    pub application: usize,
    pub stage: u32,
    pub attempt: u32,
    /// Its job's description, or else its own name.
    pub name: String,
    /// Those that cross a link.
    pub bytes: u64,
    /// Its time if no task waited for a shuffle.
    pub work_ms: f64,
    #[serde(flatten)]
    pub times: Times,
}

impl Forecast {
    /// The steps that `progress` will hear of.
    pub fn steps(applications: &[Application]) -> u64 {
        (applications.iter().map(|it| 2 * it.stages.len() as u64)).sum()
    }

    pub fn new(
        applications: &[Application],
        cluster: Cluster,
        progress: &(dyn Fn() + Sync),
    ) -> Result<Self> {
        refuse_copies(applications)?;
        let count = |test: fn(&&Application) -> bool| applications.iter().filter(test).count();
        let (placed, logged_hosts) = place(applications, cluster.hosts);
        ensure!(!placed.is_empty(), "no task has ended in these logs");
        let hosts = (cluster.hosts).map_or(logged_hosts, |most| logged_hosts.min(most.get() as _));
        let network = Network {
            hosts,
            link_rate: cluster.link_gbps * BYTES_PER_GBIT,
            racks: None,
            disk_rate: f64::INFINITY,
            slump: None,
        };
        let run = |scheduler| replay(&placed, &network, scheduler, progress);
        let (fair, tagflow) = std::thread::scope(|scope| {
            let fair = scope.spawn(|| run(Scheduler::Fair));
            let tagflow = run(Scheduler::Tagflow);
            (fair.join().expect("no run panicked"), tagflow)
        });
        let all = || applications.iter().flat_map(|it| &it.stages);
        let mut forecast = Self {
            hosts,
            link_gbps: cluster.link_gbps,
            logged_hosts,
            span_ms: span(all().map(|it| it.submitted..it.completed)),
            task_ms: all().map(|it| it.task_ms).sum(),
            wait_ms: all().map(|it| it.wait_ms).sum(),
            unfinished_logs: count(|it| !it.ended),
            compacted_logs: count(|it| it.compacted),
            applications: Vec::new(),
            stages: Vec::new(),
        };
        for ((placed, fair), tagflow) in placed.iter().zip(fair).zip(tagflow) {
            forecast.add(placed, fair, tagflow);
        }
        Ok(forecast)
    }

    fn add(&mut self, placed: &Placed, fair: Vec<Range<f64>>, tagflow: Vec<Range<f64>>) {
        let application = placed.application;
        for ((stage, fair), tagflow) in application.stages.iter().zip(&fair).zip(&tagflow) {
            self.stages.push(StageTimes {
                application: self.applications.len(),
                stage: stage.id,
                attempt: stage.attempt,
                name: stage.name.clone(),
                bytes: placed.traffic(stage).bytes().round() as u64,
                work_ms: stage.work_ms(),
                times: Times {
                    logged_ms: stage.logged_ms(),
                    fair_ms: fair.end - fair.start,
                    tagflow_ms: tagflow.end - tagflow.start,
                },
            });
        }
        let logged = (application.stages.iter()).map(|it| it.submitted..it.completed);
        self.applications.push(ApplicationTimes {
            name: application.name.clone(),
            log: application.path.display().to_string(),
            times: Times {
                logged_ms: span(logged),
                fair_ms: span(fair.into_iter()),
                tagflow_ms: span(tagflow.into_iter()),
            },
        });
    }
}

/// Two copies of a log would compete for the links, and show a gain that is not there.
fn refuse_copies(applications: &[Application]) -> Result<()> {
    let mut seen = BTreeMap::new();
    for application in applications {
        let Some(identity) = &application.identity else {
            continue;
        };
        if let Some(first) = seen.insert(identity, &application.path) {
            let [first, second] = [first, &application.path].map(|path| path.display());
            bail!("{first} and {second} are logs of one application: leave one out");
        }
    }
    Ok(())
}

/// The applications that ran a task, and how many hosts they name.
fn place(applications: &[Application], machines: Option<NonZeroU32>) -> (Vec<Placed<'_>>, usize) {
    let (mut numbers, mut placed) = (BTreeMap::new(), Vec::new());
    for application in applications.iter().filter(|it| !it.stages.is_empty()) {
        let machine = |name| {
            let next = numbers.len() as u32;
            *numbers.entry(name).or_insert(next) % machines.unwrap_or(NonZeroU32::MAX)
        };
        placed.push(Placed {
            application,
            machines: application.hosts.iter().map(machine).collect(),
        });
    }
    (placed, numbers.len())
}

fn span(times: impl Iterator<Item = Range<f64>>) -> f64 {
    let widen = |(start, end): (f64, f64), it: Range<f64>| (start.min(it.start), end.max(it.end));
    let (start, end) = times.fold((f64::INFINITY, 0.0), widen);
    (end - start).max(0.0)
}
