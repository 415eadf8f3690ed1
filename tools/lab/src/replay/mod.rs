//! Replays a workload on a cluster of real daemons, as a client of their public API, and checks
//! every byte. `docs/workloads.md` is the manual.

mod blames;
mod census;
mod check;
mod context;
mod faults;
mod fit;
mod mischief;
mod observe;
mod rendezvous;
mod run;
mod sources;
mod start;
mod timed;
mod waits;

use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;

use anyhow::{Context as _, Result, ensure};
use tagflow_fabric::model::standard_queue_bytes;
use tagflow_measure::history::{self, Event, History, Plan};
use tagflow_measure::report::{Conditions, Kind, Part, Report};
use tagflow_measure::workload::{Scale, Workload};
use tokio::time::Instant;

use crate::chaos::{self, Chaos};
use crate::cluster::{self, Cluster};
use crate::pool::{self, Pool};
use context::{Context, unix_ms};
pub use faults::{Outage, peak_ms};
pub use fit::Machine;
use run::Run;
use sources::Sources;

/// Below the daemons' default `host_timeout`, by a margin for restarts.
const HOST_PATIENCE_MS: f64 = 30_000.0;

#[derive(Clone, Debug)]
pub struct Options {
    /// Its hosts and link rate must be the workload's.
    pub cluster: cluster::Options,
    /// The workload's name, and the scale that it has been given, for the report.
    pub name: String,
    pub scale: Scale,
    pub chaos_seed: Option<u64>,
    /// The daemons are short of CPU on purpose, so they are held to their documented times.
    pub starved: bool,
    pub at_peak: Option<Outage>,
    /// Check and release each stage as it ends, even if the disk could hold it until all have.
    pub check_at_once: bool,
    /// The earliest time zero, in milliseconds since the Unix epoch. Several machines need one.
    pub start_ms: Option<u64>,
}

/// Starts a cluster, runs the workload on it, and removes it. Returns the report and the history.
pub fn replay(workload: &Workload, options: &Options) -> Result<(Report, History)> {
    let spans = options.cluster.span.is_some();
    ensure!(
        !spans || options.start_ms.is_some(),
        "a replay on several machines needs --start-at"
    );
    let local = options.cluster.local_hosts();
    let machine = Machine::this(&options.cluster.data_root)?;
    machine.admit(workload, local.len(), spans)?;
    let put_off = match (spans, options.check_at_once || options.chaos_seed.is_some()) {
        // No machine knows when the others have read a stage, so none can release it.
        (true, _) => workload.stages.len(),
        (false, true) => 0,
        (false, false) => machine.stages_held(workload),
    };

    let seed = pool::mix(options.start_ms.unwrap_or_else(unix_ms));
    let mut cluster = cluster::Options {
        // A manifest names paths on other machines, so all must choose the same.
        name: spans
            .then(|| format!("replay-{:08x}", seed as u32))
            .or(options.cluster.name.clone()),
        ..options.cluster.clone()
    };
    let draw = |seed| Chaos::draw(seed, cluster.hosts, workload.span_ms() as u64);
    let chaos = options.chaos_seed.map(draw);
    if let Some(chaos) = &chaos {
        chaos.prepare(&mut cluster)?;
        mischief::prepare(&mut cluster);
    }
    let cluster = Cluster::start(cluster)?;
    let sources = Sources {
        root: cluster.source_root(),
        pool: Pool { seed },
    };
    sources
        .prepare(workload, local.clone())
        .context("cannot write the sources")?;

    let plan = chaos
        .as_ref()
        .map_or_else(|| plan(workload, options), |chaos| chaos.plan().clone());
    let mut context = Context {
        start: Instant::now(),
        workload: workload.clone(),
        faulty: options.chaos_seed.is_some() || options.at_peak.is_some(),
        starved: options.starved,
        fault_lag: Mutex::default(),
        victims: faults::victims(&plan).collect(),
        history: Mutex::new(History {
            patience_ms: chaos.as_ref().map_or(HOST_PATIENCE_MS, Chaos::patience_ms),
            ..History::default()
        }),
        complaints: Mutex::default(),
        doubtful: Mutex::default(),
        sources,
        local,
        start_ms: options.start_ms.unwrap_or_else(unix_ms),
    };
    let start = start::await_hosts(&cluster, &context).context("the run did not start")?;
    context.start_at(start.at_ms);
    let context = Arc::new(context);

    let mut report = Report::new(
        options.cluster.policy,
        Kind::Real,
        conditions(workload, options, machine),
    );
    let checked_during_run = workload.stages.len() - put_off;
    report
        .conditions
        .set("stages_checked_during_run", checked_during_run);
    report.part = (options.cluster.span.as_ref()).map(|span| Part {
        machine: span.machine,
        machines: span.machines.len(),
        start_ms: start.at_ms,
    });
    (report.figures).extend(start.figures.map(|(name, value)| (name.into(), value)));
    let misbehave = |seed| mischief::start(&cluster, context.clone(), seed, plan.healed_ms());
    let mischief = options.chaos_seed.map(misbehave);
    let injector = inject(&cluster, plan, context.clone())?;
    let healed = || {
        injector.join().expect("the injector does not panic")?;
        let join = |thread: JoinHandle<_>| thread.join().expect("no client panics");
        mischief.map_or(Ok(Vec::new()), join)
    };
    Run::new(&cluster, context.clone(), put_off, machine.cores)?.play(&mut report, healed)?;
    cluster.check()?;

    let mut history = std::mem::take(&mut *context.history.lock().expect("no task panics"));
    if options.starved {
        blames::add_to(&mut history, &cluster, &context)?;
    }
    let broken = history::check(&history);
    report
        .violations
        .extend(broken.iter().map(ToString::to_string));
    report
        .violations
        .append(&mut context.complaints.lock().expect("no task panics"));
    if !spans {
        report.violations.extend(report.unchecked());
    }
    report.verified = report.violations.is_empty();
    Ok((report, history))
}

fn plan(workload: &Workload, options: &Options) -> Plan {
    let plan = |outage: Outage| outage.plan(workload, &options.cluster.topology());
    options.at_peak.map(plan).unwrap_or_default()
}

/// Applies the plan on a thread of its own, which a run that fails early need not wait for.
fn inject(cluster: &Cluster, plan: Plan, context: Arc<Context>) -> Result<JoinHandle<Result<()>>> {
    let cluster = Cluster::open(cluster.options().name.as_deref().unwrap_or_default())?;
    Ok(std::thread::spawn(move || {
        let record = |fault, lag| {
            *context.fault_lag.lock().expect("no task panics") = lag;
            context.record([Event::Fault(fault)]);
        };
        chaos::inject(&cluster, &plan, context.start.into_std(), record)
    }))
}

fn conditions(workload: &Workload, options: &Options, machine: Machine) -> Conditions {
    let cluster = &options.cluster;
    let mut conditions = Conditions {
        datagram_bytes: cluster.datagram_bytes,
        round_trip_us: 2.0 * cluster.faults.delay_nanos as f64 / 1e3,
        queue_bytes: cluster
            .queue_bytes
            .unwrap_or(standard_queue_bytes(cluster.link_gbps * 1e9)),
        loss: cluster.faults.loss,
        chaos_seed: options.chaos_seed,
        ..Conditions::new(&options.name, workload, options.scale)
    };
    let nonzero = |share: f64| (share > 0.0).then(|| share.into());
    let others: [(&str, Option<serde_json::Value>); 12] = [
        ("starved", options.starved.then(|| true.into())),
        ("cores", Some(machine.cores.into())),
        (
            "data_root",
            Some(cluster.data_root.display().to_string().into()),
        ),
        (
            "machines",
            cluster.span.as_ref().map(|span| span.machines.len().into()),
        ),
        ("fabric", (!cluster.fabric).then(|| false.into())),
        (
            "rack_hosts",
            cluster.racks.map(|racks| racks.hosts_per_rack.into()),
        ),
        (
            "oversubscription",
            cluster.racks.map(|racks| racks.oversubscription.into()),
        ),
        ("disk_gbps", cluster.disk_gbps.map(Into::into)),
        ("duplicate", nonzero(cluster.faults.duplicate)),
        ("reorder", nonzero(cluster.faults.reorder)),
        ("corrupt", nonzero(cluster.faults.corrupt)),
        (
            "settings",
            (!cluster.settings.is_empty()).then(|| cluster.settings.clone().into()),
        ),
    ];
    conditions.other.extend(
        others
            .into_iter()
            .filter_map(|(name, value)| Some((name.into(), value?))),
    );
    if let Some(outage) = options.at_peak {
        outage.describe(workload, &cluster.topology(), &mut conditions);
    }
    conditions
}
