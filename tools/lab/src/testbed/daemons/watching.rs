//! Clients that wait for trouble, and go on without a host that falls silent.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use tagflow_api::{
    Client, Code, CoflowId, HostId, Reroute, State, Submission, Trouble, TroubleKind, new_id,
};
use tagflow_store::faults::Switches;
use tokio::runtime::Runtime;
use tokio::time::timeout;

use super::{Daemons, Flow, PATIENCE, Stage, hurry, join, sleep_until};

const WATCH: Duration = Duration::from_secs(30);

/// What one stage's client saw.
pub struct Watched {
    id: CoflowId,
    /// Where they ended up.
    pub flows: Vec<Flow>,
    /// The host that it called first.
    pub front: HostId,
    /// Its first submission had no answer, and admitted nothing.
    pub resubmitted: bool,
    /// From when the stage was due, as is the time of each trouble.
    pub took: Duration,
    pub troubles: Vec<(Trouble, Duration)>,
}

impl Daemons {
    /// Runs the stages. Each gives the flows of a silent host to its own of the `stand_ins`.
    pub fn watch(
        &self,
        stages: &[Stage],
        stand_ins: &[HostId],
        start: SystemTime,
    ) -> Result<Vec<Watched>> {
        let submit = || {
            hurry();
            let mut calls = Vec::new();
            for (stage, &stand_in) in stages.iter().zip(stand_ins) {
                let ends = stage.flows.iter().flat_map(|flow| [flow.from, flow.to]);
                let fronts = Vec::from_iter(ends.map(|h| self.clients[h as usize].clone()));
                let (submission, due) = (self.submission(stage), start + stage.arrival);
                sleep_until(due);
                let call = see_through(fronts, submission, stage.flows.clone(), stand_in, due);
                let call = async { timeout(PATIENCE, call).await };
                calls.push(self.caller.spawn(call));
            }
            let finish = |call| {
                let ended: Result<Result<Watched>, _> = self.caller.block_on(call)?;
                ended.context("a stage never ended")?
            };
            calls.into_iter().map(finish).collect()
        };
        std::thread::scope(|scope| join(scope.spawn(submit)))
    }

    /// Reads back every flow that is not on the `dead` host.
    pub fn check_watched(&self, stages: &[Watched], dead: Option<HostId>) -> Result<()> {
        let stages = Vec::from_iter(stages.iter().map(|it| (it.id, it.flows.clone())));
        Runtime::new()?.block_on(self.read_flows(&stages, dead))
    }

    /// The host must have been started with a disk of a given rate.
    pub fn set_disk_rate(&self, host: HostId, bytes_per_s: u64) -> Result<()> {
        let disk = self.data.path().join(host.to_string());
        Ok(Switches::install(&disk)?.set_rate(Some(bytes_per_s))?)
    }
}

/// Takes a stage to its verdict. It calls the first of the `fronts` that answers.
async fn see_through(
    fronts: Vec<Client>,
    submission: Submission,
    mut flows: Vec<Flow>,
    stand_in: HostId,
    due: SystemTime,
) -> Result<Watched> {
    let (id, mut fronts) = (new_id(), fronts.iter().cycle().peekable());
    let (mut admitted, mut silent, mut known) = (false, None, Vec::new());
    let first = flows.first().context("a stage has no flows")?.from;
    let mut resubmitted = false;
    let mut troubles: Vec<(Trouble, Duration)> = Vec::new();
    loop {
        let front = fronts.peek().context("a stage has no hosts")?;
        let answer = match silent {
            _ if !admitted => front.submit(id, &submission).await,
            Some(host) => (front.reroute(id, host, &Reroute::host(host, stand_in))).await,
            None => front.watch(id, WATCH, &known).await,
        };
        let status = match answer {
            Ok(status) => status,
            Err(error) if error.is_transient() => {
                resubmitted |= !admitted;
                fronts.next();
                continue;
            }
            Err(error) if error.code() == Some(Code::Decided) => {
                silent = None;
                continue;
            }
            Err(error) => bail!(error),
        };
        let ends = flows.iter_mut().flat_map(|it| [&mut it.from, &mut it.to]);
        ends.filter(|end| Some(**end) == silent)
            .for_each(|end| *end = stand_in);
        let took = due.elapsed()?;
        if status.state.is_verdict() {
            let failure = status.failure;
            ensure!(
                status.state == State::Complete,
                "a stage failed: {failure:?}"
            );
            return Ok(Watched {
                id,
                flows,
                front: first,
                resubmitted: resubmitted && status.ticket.host != first,
                took,
                troubles,
            });
        }
        (admitted, known) = (true, status.troubles);
        for &trouble in &known {
            if troubles.iter().all(|heard| heard.0 != trouble) {
                troubles.push((trouble, took));
            }
        }
        let is_lost = |it: &&Trouble| it.kind == TroubleKind::Silent && it.host != stand_in;
        silent = known.iter().find(is_lost).map(|trouble| trouble.host);
    }
}
