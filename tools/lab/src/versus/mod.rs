//! One workload on plain TCP and on Tagflow, over the same kernel-enforced links.

mod plan;
mod report;

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tagflow_measure::workload::Workload;

pub use plan::Preset;
pub use report::{Comparison, Figures, Ratios, Summary};

use crate::testbed::machine::{self, Usage};
use crate::testbed::{self, Contender, Links, Network, Site, Source, Subject, System, join, tcp};
use plan::Plan;

/// Time for every host to get its plan, and for busy processes to spread over the cores.
const LEAD_TIME: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, Serialize)]
pub struct Options {
    pub systems: Vec<Contender>,
    pub subject: Subject,
    pub mtu: u32,
    pub queue_ms: f64,
    /// The links' real rate, over the rate that Tagflow is told.
    pub real_share: f64,
    /// The share of each link that other TCP traffic offers.
    pub beside: f64,
    /// Processes that spin meanwhile.
    pub busy: usize,
    /// Every byte sent is read from the disk.
    pub cold: bool,
    pub source_root: PathBuf,
    pub data_root: PathBuf,
}

/// The seed draws the other traffic, and where flows lie in the source.
pub fn compare(options: &Options, workload: &Workload, seed: u64) -> Result<Comparison> {
    let plan = Plan::new(workload, options.cold, options.beside, seed)?;
    testbed::check_machine()?;
    machine::ensure_room(&options.data_root, plan.bytes())?;
    ensure!(
        !(options.cold && machine::is_memory(&options.source_root)?),
        "cold sources need a disk, and {} is held in memory",
        options.source_root.display()
    );
    let longest_other = plan.others.first().map_or(0, |other| other.bytes());
    let source = Source::write(&options.source_root, plan.source_bytes.max(longest_other))?;
    let links = Links {
        gbps: workload.link_gbps * options.real_share,
        mtu: options.mtu,
        queue_ms: options.queue_ms,
    };
    let measure = |contender: Contender| {
        if !options.systems.contains(&contender) {
            return Ok(None);
        }
        // A new network each time, since the kernel remembers how earlier connections fared.
        let site = Site {
            network: &Network::switched(plan.hosts, links)?,
            hosts: plan.hosts,
            told_gbps: workload.link_gbps,
            source: &source,
            data_root: &options.data_root,
        };
        (run(options, &plan, contender, site).map(Some)).context(contender)
    };
    let (cubic, tagflow) = (measure(Contender::Cubic)?, measure(Contender::Tagflow)?);
    Ok(Comparison {
        seed,
        hosts: plan.hosts,
        link_gbps: workload.link_gbps,
        stages: plan.stages.len(),
        bytes: plan.bytes(),
        cubic,
        tagflow,
        ratios: cubic.zip(tagflow).map(|(a, b)| Ratios::of(a, b)),
    })
}

fn run(options: &Options, plan: &Plan, contender: Contender, site: Site) -> Result<Figures> {
    machine::warm(site.data_root, plan.bytes())?;
    let system = contender.start(&options.subject, site)?;
    let others = (!plan.others.is_empty()).then(|| tcp::Hosts::discarding(site));
    let others = others.transpose()?;
    if options.cold {
        machine::evict(&site.source.path())?;
    }
    let busy = (0..options.busy).map(|_| machine::spin());
    let busy = busy.collect::<Result<Vec<_>>>()?;

    let (before, start) = (Usage::of(system.pids())?, SystemTime::now() + LEAD_TIME);
    let (times, used, other_times) = std::thread::scope(|scope| {
        let beside = (others.as_ref()).map(|hosts| scope.spawn(|| hosts.run(&plan.others, start)));
        let times = system.run(&plan.stages, start)?;
        let used = Usage::of(system.pids())?.since(before);
        anyhow::Ok((times, used, beside.map(join).transpose()?))
    })?;
    drop(busy);

    system.check()?;
    let bytes = plan.bytes() as f64;
    Ok(Figures {
        cpu_s_per_gb: used.cpu_seconds * 1e9 / bytes,
        others_mean_ms: other_times.as_deref().map(report::mean_ms),
        disk_read_share: (options.cold).then_some(used.disk_read_bytes as f64 / bytes),
        queue_drops: site.network.drops()?,
        ..Figures::of(&times)
    })
}
