//! Takes every stage through its life, on two runtimes: one keeps time, and one checks bytes at the
//! lowest priority.

use std::ops::Add;
use std::sync::Arc;

use anyhow::Result;
use tagflow_measure::report::{Outcome, Report, StageResult, quantile};
use tokio::runtime::{Builder, Runtime};
use tokio::task::{JoinHandle, JoinSet};

use super::census::Census;
use super::check::{Checked, Checker};
use super::context::{Clients, Context};
use super::observe::{self, LinkWatch};
use super::rendezvous::{self, Meeting};
use super::timed::{self, LEAD_MS, Timing};
use crate::chaos;
use crate::cluster::Cluster;

/// In a run with faults, one stage in this many is kept, and read again after the last fault.
const KEPT_EVERY: usize = 8;
const CHECKED_AT_ONCE: usize = 16;
/// Lets the other machines hear the last meeting's verdict from keepers on this one.
const LINGER: std::time::Duration = std::time::Duration::from_secs(10);

pub struct Run<'a> {
    cluster: &'a Cluster,
    context: Arc<Context>,
    clients: Arc<Clients>,
    checker: Arc<Checker>,
    /// This many stages, from the first, stay on disk unread until every stage has ended.
    put_off: usize,
    cores: usize,
    timing: Runtime,
    checking: Runtime,
}

/// A stage that has had its outcome, and its check if that is under way.
struct Ended {
    number: usize,
    timing: Timing,
    check: Option<JoinHandle<Checked>>,
}

impl<'a> Run<'a> {
    pub fn new(
        cluster: &'a Cluster,
        context: Arc<Context>,
        put_off: usize,
        cores: usize,
    ) -> Result<Self> {
        let threads = cores.div_ceil(4);
        let timing = Builder::new_multi_thread()
            .worker_threads(cores.div_ceil(8))
            .enable_all()
            .build()?;
        let mut checking = Builder::new_multi_thread();
        // On Linux this lowers the calling thread alone. If it fails, checks only cost more.
        checking.on_thread_start(|| _ = rustix::process::nice(19));
        Ok(Self {
            clients: Arc::new(Clients::new(cluster)),
            checker: Arc::new(Checker::new(Clients::new(cluster), 4 * threads)),
            checking: checking.worker_threads(threads).enable_all().build()?,
            cluster,
            context,
            put_off,
            cores,
            timing,
        })
    }

    /// Fills in the report's stages and figures. `healed` blocks until the last fault is mended,
    /// and gives figures of its own.
    pub fn play(
        &self,
        report: &mut Report,
        healed: impl FnOnce() -> Result<Vec<(&'static str, f64)>>,
    ) -> Result<()> {
        let (context, clients) = (&*self.context, &*self.clients);
        let mut link = LinkWatch::new(context);
        let mut census = Census::new(context, clients, self.cores);
        let ended = self.timing.block_on(async {
            let watch = async {
                match &mut link {
                    Some(link) => link.watch(context, clients).await,
                    None => std::future::pending().await,
                }
            };
            tokio::select! {
                ended = self.submit_all() => ended,
                crashed = self.first_crash() => Err(crashed),
                () = watch => unreachable!("the watch has no end"),
                () = census.watch() => unreachable!("nor has the census"),
            }
        })?;
        let of_faults = healed()?;
        let met = self.meet(Meeting::Ended);

        report.stages = ended.iter().map(|ended| self.result(ended)).collect();
        self.timing.block_on(census.finish(report));
        let mut figures = observe::fabric_costs(self.cluster)?;
        figures.extend(delays(&ended));
        figures.extend(of_faults);
        let failed = |number| {
            ended
                .iter()
                .any(|e| e.number == number && e.timing.outcome != Outcome::Complete)
        };
        report.timeline = link.map(|link| link.finish(&context.workload.stages, failed));
        let named = |(name, value): (&str, f64)| (name.into(), value);
        report.figures.extend(figures.into_iter().map(named));
        if let Err(error) = met {
            // The times are still worth having, to find out what went wrong.
            report
                .violations
                .push(format!("no byte was checked: {error:#}"));
            return Ok(());
        }

        let admitted = ended
            .iter()
            .filter(|e| e.timing.outcome != Outcome::Refused);
        let held: Vec<usize> = (admitted.map(|ended| ended.number))
            .filter(|&number| number < self.put_off || self.is_kept(number))
            .collect();
        let checked = self.checking.block_on(self.check_the_rest(ended))?;
        let totals = [
            ("checked_bytes", checked.bytes as f64),
            ("checked_flows", checked.flows as f64),
        ];
        report.figures.extend(totals.map(named));
        if context.faulty && self.machines() == 1 {
            self.checking.block_on(self.release_the_rest(&held))?;
        }
        self.meet(Meeting::Checked)?;
        if self.machines() > 1 {
            std::thread::sleep(LINGER);
        }
        Ok(())
    }

    /// Runs this machine's share of the stages to their outcomes, and its hosts' late senders.
    async fn submit_all(&self) -> Result<Vec<Ended>> {
        let machine = self
            .cluster
            .options()
            .span
            .as_ref()
            .map_or(0, |span| span.machine);
        let mut stages = JoinSet::new();
        for (number, stage) in self.context.workload.stages.iter().enumerate() {
            self.context
                .sleep_until((stage.arrival_ms - LEAD_MS).max(0.0))
                .await;
            if number % self.machines() == machine {
                stages.spawn(self.live(number));
            }
            for (entry, sender) in stage.senders.iter().enumerate() {
                if sender.ready_ms > 0.0 && self.context.local.contains(&sender.host) {
                    let (context, clients) = (self.context.clone(), self.clients.clone());
                    tokio::spawn(async move {
                        timed::late_sender(&context, &clients, number, entry).await
                    });
                }
            }
        }
        let mut ended = stages.join_all().await;
        ended.sort_by_key(|ended| ended.number);
        Ok(ended)
    }

    fn live(&self, number: usize) -> impl Future<Output = Ended> + use<> {
        let (context, clients, checker) = (
            self.context.clone(),
            self.clients.clone(),
            self.checker.clone(),
        );
        let (checking, at_end, kept) = (
            self.checking.handle().clone(),
            number < self.put_off,
            self.is_kept(number),
        );
        async move {
            let timing = timed::run(&context, &clients, number).await;
            let outcome = timing.outcome;
            let check = async move {
                let mut checked = Checked::default();
                if outcome == Outcome::Complete {
                    checked = checker.read_back(&context, number).await;
                }
                if outcome != Outcome::Refused && !kept {
                    checker.release(&context, number).await;
                }
                checked
            };
            Ended {
                number,
                timing,
                check: (!at_end).then(|| checking.spawn(check)),
            }
        }
    }

    /// Waits for the checks under way, then makes those that were put off. Returns the first
    /// readings' total.
    async fn check_the_rest(&self, ended: Vec<Ended>) -> Result<Checked> {
        let mut total = Checked::default();
        for check in ended.into_iter().filter_map(|ended| ended.check) {
            total = total + check.await?;
        }
        let mut checks = JoinSet::new();
        for number in
            (0..self.context.workload.stages.len()).filter(|&n| n < self.put_off || self.is_kept(n))
        {
            let (context, checker) = (self.context.clone(), self.checker.clone());
            if context.workload.stages[number]
                .receivers
                .iter()
                .any(|r| context.local.contains(&r.host))
            {
                let is_first_reading = number < self.put_off;
                checks.spawn(async move {
                    if !checker.is_complete(&context, number).await {
                        return Checked::default();
                    }
                    let checked = checker.read_back(&context, number).await;
                    if is_first_reading {
                        checked
                    } else {
                        Checked::default()
                    }
                });
            }
            if checks.len() >= CHECKED_AT_ONCE {
                total = total + checks.join_next().await.expect("the set is not empty")?;
            }
        }
        Ok(checks
            .join_all()
            .await
            .into_iter()
            .fold(total, Checked::add))
    }

    /// Releases the stages that were kept, and records what hosts go on holding.
    async fn release_the_rest(&self, held: &[usize]) -> Result<()> {
        for &number in held {
            self.checker.release(&self.context, number).await;
        }
        let context = &self.context;
        let client = self.cluster.client(context.local.start);
        let doubtful = context.doubtful.lock().expect("no task panics").clone();
        // A host that was paused may take up its try at any time, so one release is not enough.
        let release_doubtful = async || {
            for &number in &doubtful {
                let _ = client.release(context.id(number)).await;
            }
        };
        context.record(chaos::leftovers(self.cluster, release_doubtful).await?);
        Ok(())
    }

    /// Returns when a daemon or the fabric has ended unasked, which no later result could excuse.
    async fn first_crash(&self) -> anyhow::Error {
        loop {
            tokio::time::sleep(std::time::Duration::from_secs(2)).await;
            // The supervisor may be busy with a fault, which must not hold up arrivals.
            let name = self.cluster.options().name.clone().unwrap_or_default();
            if let Ok(Err(error)) =
                tokio::task::spawn_blocking(move || Cluster::open(&name)?.check()).await
            {
                return error;
            }
        }
    }

    fn meet(&self, meeting: Meeting) -> Result<()> {
        if self.machines() == 1 {
            return Ok(());
        }
        let met = rendezvous::meet(&self.context, &self.clients, self.cluster, meeting);
        self.timing.block_on(met).map(drop)
    }

    fn result(&self, Ended { number, timing, .. }: &Ended) -> StageResult {
        let workload = &self.context.workload;
        let result = StageResult::new(
            &workload.stages[*number],
            workload.link_bytes_per_s(),
            timing.outcome,
            timing.completion_ms,
        );
        StageResult {
            reason: timing.reason.clone(),
            ..result
        }
    }

    fn is_kept(&self, number: usize) -> bool {
        self.context.faulty && number.is_multiple_of(KEPT_EVERY)
    }

    fn machines(&self) -> usize {
        self.cluster
            .options()
            .span
            .as_ref()
            .map_or(1, |span| span.machines.len())
    }
}

/// How late this process submitted, and how long admission took. Both are part of completion time.
fn delays(ended: &[Ended]) -> [(&'static str, f64); 2] {
    let p99 = |delay: fn(&Timing) -> f64| {
        let mut delays: Vec<f64> = ended.iter().map(|ended| delay(&ended.timing)).collect();
        delays.sort_by(f64::total_cmp);
        quantile(&delays, 0.99)
    };
    [
        ("submit_lateness_p99_ms", p99(|timing| timing.submitted_ms)),
        (
            "admission_p99_ms",
            p99(|timing| timing.admitted_ms - timing.submitted_ms),
        ),
    ]
}
