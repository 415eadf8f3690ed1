//! One workload on plain TCP and on Tagflow, over the same kernel-enforced links, and in the fluid
//! model.

pub mod bystanders;
mod cases;
mod outage;
mod plan;
mod report;

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tagflow_measure::fluid::{self, Scheduler};
use tagflow_measure::workload::Workload;

pub use cases::{Case, Conditions};
pub use outage::Fault;
pub use report::{Comparison, Figures, Ratios, Summary};

use crate::testbed::machine::{self, Ticks, Usage};
use crate::testbed::thief::while_stealing;
use crate::testbed::{self, Contender, Links, Network, Site, Source, Subject, System, join, tcp};
use outage::Outage;
use plan::Plan;

/// Time for every host to get its plan, and for busy processes to spread over the cores.
const LEAD_TIME: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, Serialize)]
pub struct Options {
    pub systems: Vec<Contender>,
    pub subject: Subject,
    #[serde(flatten)]
    pub conditions: Conditions,
    pub source_root: PathBuf,
    pub data_root: PathBuf,
}

/// The seed draws the other traffic, the stolen time, and where flows lie in the source.
pub fn compare(options: &Options, workload: &Workload, seed: u64) -> Result<Comparison> {
    let conditions = &options.conditions;
    let plan = Plan::new(workload, conditions, seed)?;
    testbed::check_machine()?;
    machine::ensure_room(&options.data_root, plan.bytes())?;
    ensure!(
        !(conditions.cold && machine::is_memory(&options.source_root)?),
        "cold sources need a disk, and {} is held in memory",
        options.source_root.display()
    );
    let longest_other = plan.others.first().map_or(0, |other| other.bytes());
    let source = Source::write(&options.source_root, plan.source_bytes.max(longest_other))?;
    let links = Links {
        gbps: workload.link_gbps * conditions.real_share,
        mtu: conditions.mtu,
        queue_ms: conditions.queue_ms,
    };
    let disk_rate = (conditions.disk_share).map(|share| (links.bytes_per_s() * share).max(1.0));
    let measure = |contender: Contender| {
        if !options.systems.contains(&contender) {
            return Ok(None);
        }
        // A new network each time, since the kernel remembers how earlier connections fared.
        let network = &Network::in_racks(plan.hosts, links, conditions.racks)?;
        network.tune()?;
        if conditions.one_by_one {
            network.send_one_by_one()?;
        }
        let site = Site {
            network,
            hosts: plan.hosts,
            told_gbps: workload.link_gbps,
            source: &source,
            data_root: &options.data_root,
            disk_bytes_per_s: disk_rate.map(|rate| rate as u64),
        };
        (run(options, &plan, contender, site).map(Some)).context(contender)
    };
    let (cubic, pooled) = (measure(Contender::Cubic)?, measure(Contender::Pooled)?);
    let tagflow = measure(Contender::Tagflow)?;
    let tcp = (cubic.into_iter().chain(pooled)).min_by(|a, b| a.mean_ms.total_cmp(&b.mean_ms));

    let mut model = fluid::Network {
        link_rate: links.bytes_per_s(),
        disk_rate: disk_rate.unwrap_or(f64::INFINITY),
        slump: plan.outage.as_ref().map(Outage::in_the_model),
        ..fluid::Network::flat(workload)
    };
    if let Some(racks) = conditions.racks {
        model = model.in_racks(racks.hosts_per_rack, racks.oversubscription);
    }
    let [ideal_fair, ideal] = [Scheduler::Fair, Scheduler::Sincronia].map(|scheduler| {
        let step_ms = fluid::usual_step_ms(&plan.workload);
        let times = fluid::completion_ms(&plan.workload, &model, scheduler, step_ms);
        Figures::of(&plan, &times)
    });
    Ok(Comparison {
        seed,
        hosts: plan.hosts,
        link_gbps: workload.link_gbps,
        stages: plan.stages.len(),
        bytes: plan.bytes(),
        cubic,
        pooled,
        tagflow,
        ideal_fair,
        ideal,
        ratios: tcp.zip(tagflow).map(|(a, b)| a.over(&b)),
        over_ideal: tagflow.map(|tagflow| tagflow.over(&ideal)),
    })
}

fn run(options: &Options, plan: &Plan, contender: Contender, site: Site) -> Result<Figures> {
    let conditions = &options.conditions;
    machine::warm(site.data_root, plan.bytes())?;
    let system = contender.start(&options.subject, site)?;
    let others = (!plan.others.is_empty()).then(|| tcp::Hosts::discarding(site));
    let others = others.transpose()?;
    if conditions.cold {
        machine::evict(&site.source.path())?;
    }
    let busy = (0..conditions.busy).map(|_| machine::spin());
    let busy = busy.collect::<Result<Vec<_>>>()?;

    let (pids, start) = (system.pids(), SystemTime::now() + LEAD_TIME);
    let (before, ticks) = (Usage::of(pids)?, Ticks::now()?);
    let (times, used, load, other_times) = std::thread::scope(|scope| {
        let beside = (others.as_ref()).map(|hosts| scope.spawn(|| hosts.run(&plan.others, start)));
        let outage = plan.outage.as_ref();
        let outage = outage.map(|outage| scope.spawn(|| outage.play(site.network, pids, start)));
        let timed = || system.run(&plan.stages, start);
        let times = while_stealing(conditions.steal, pids, plan.seed, timed)?;
        let (used, load) = (Usage::of(pids)?.since(before), Ticks::now()?.since(ticks));
        outage.map(join).transpose()?;
        anyhow::Ok((times, used, load, beside.map(join).transpose()?))
    })?;
    drop(busy);

    system.check()?;
    let bytes = plan.bytes() as f64;
    let in_ms = |times: Vec<Duration>| times.into_iter().map(|time| time.as_secs_f64() * 1e3);
    Ok(Figures {
        cpu_s_per_gb: Some(used.cpu_seconds * 1e9 / bytes),
        others_mean_ms: other_times.map(in_ms).and_then(report::mean),
        disk_read_share: (conditions.cold).then_some(used.disk_read_bytes as f64 / bytes),
        queue_drops: Some(site.network.drops()?),
        machine: Some(load),
        ..Figures::of(plan, &Vec::from_iter(in_ms(times)))
    })
}
