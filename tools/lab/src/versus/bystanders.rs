//! What one bad host costs the stages that involve it and those that do not, and what their clients
//! hear. Each fault is compared with the same stages in health.

use std::fmt;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde::Serialize;
use tagflow_api::HostId;
use tagflow_measure::report::quantile;
use tagflow_measure::workload::Workload;

use super::outage::median_host;
use super::plan::Plan;
use super::report::{mean, sorted};
use super::{Conditions, LEAD_TIME};
use crate::testbed::{
    self, Daemons, Links, Network, Site, Source, Stage, Subject, System, Watched, join, machine,
    sleep_until,
};

/// What a slow link or disk has, over a link's rate, and what a healthy disk has.
const SLOW_SHARE: f64 = 0.1;
const HEALTHY_DISK_SHARE: f64 = 100.0;
const SLOW_FOR: Duration = Duration::from_secs(8);
const PAUSE: Duration = Duration::from_secs(3);
/// Stages count if they arrive from this long before the fault on.
const BEFORE: Duration = Duration::from_secs(1);
const PROMPT: Duration = Duration::from_secs(2);
/// The fault comes at the end of the busiest such part of the arrivals.
const PEAK_PARTS: u32 = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Mishap {
    /// Nothing happens, which shows the noise
    None,
    /// The host is killed and cut off for good
    Kill,
    /// The host is frozen for 3 s
    Pause,
    /// The host's link has a tenth of its rate for 8 s
    SlowLink,
    /// The host's disk has a tenth of the link's rate for 8 s
    SlowDisk,
}

#[derive(Clone, Debug, Serialize)]
pub struct Options {
    pub faults: Vec<Mishap>,
    /// The stand-in is an idle host. Otherwise the stages are dealt to the live ones.
    pub spare: bool,
    pub subject: Subject,
    pub mtu: u32,
    pub source_root: PathBuf,
    pub data_root: PathBuf,
}

/// One run. Times are in milliseconds.
#[derive(Clone, Debug, Serialize)]
pub struct Row {
    pub fault: Mishap,
    pub bystander_mean_ms: f64,
    pub bystander_p99_ms: f64,
    pub involved_mean_ms: f64,
    /// From the fault until the first client heard of its host.
    pub first_heard_ms: Option<f64>,
    /// The stages that heard of it.
    pub told: usize,
    /// Those that need what the fault has hit and ran for `PROMPT` of it, and how many had not heard by then.
    pub long: usize,
    pub untold: usize,
    /// The untold whose clients called the bad host's own daemon.
    pub untold_there: usize,
    /// The stages that heard of a healthy host.
    pub false_alarms: usize,
    /// What the other hosts saved beyond their flows.
    pub bytes_saved_again: u64,
    /// Those of the stages that the host was admitting as it died. Bytes move before the admission is
    /// chosen, and move again under the next one.
    pub bytes_in_admission: u64,
}

/// One seed. The first row is of health.
#[derive(Clone, Debug, Serialize)]
pub struct Trial {
    pub seed: u64,
    pub host: HostId,
    pub at_ms: f64,
    pub bystanders: usize,
    pub involved: usize,
    pub rows: Vec<Row>,
}

struct Scene<'a> {
    options: &'a Options,
    plan: Plan,
    source: Source,
    host: HostId,
    at: Duration,
}

fn ms(time: Duration) -> f64 {
    time.as_secs_f64() * 1e3
}

fn peak(stages: &[Stage]) -> Duration {
    let span = stages.last().map_or(Duration::ZERO, |it| it.arrival) / PEAK_PARTS;
    let crowd = |&(at, last): &(usize, &Stage)| {
        at - stages.partition_point(|stage| stage.arrival + span < last.arrival)
    };
    let busiest = stages.iter().enumerate().max_by_key(crowd);
    busiest.map_or(Duration::ZERO, |(_, stage)| stage.arrival)
}

pub fn measure(options: &Options, workload: &Workload, seed: u64) -> Result<Trial> {
    let plan = Plan::new(workload, &Conditions::default(), seed)?;
    let hosts = 4..Network::MAX_HOSTS;
    ensure!(hosts.contains(&plan.hosts), "it takes {hosts:?} hosts");
    testbed::check_machine()?;
    machine::ensure_room(&options.data_root, plan.bytes())?;
    let scene = Scene {
        options,
        source: Source::write(&options.source_root, plan.source_bytes)?,
        host: median_host(plan.hosts, &plan.stages),
        at: peak(&plan.stages),
        plan,
    };
    let count = |involved| {
        let stages = scene.plan.stages.iter();
        (stages.filter(|stage| scene.involves(stage) == Some(involved))).count()
    };
    let faults = [Mishap::None].iter().chain(&options.faults);
    Ok(Trial {
        seed,
        host: scene.host,
        at_ms: ms(scene.at),
        bystanders: count(false),
        involved: count(true),
        rows: faults.map(|&it| scene.run(it)).collect::<Result<_>>()?,
    })
}

impl Scene<'_> {
    fn involves(&self, stage: &Stage) -> Option<bool> {
        (stage.arrival + BEFORE >= self.at).then(|| stage.has(self.host))
    }

    fn stand_ins(&self) -> Vec<HostId> {
        let (hosts, stages) = (self.plan.hosts, self.plan.stages.len());
        match self.options.spare {
            true => vec![hosts; stages],
            false => {
                let live = (0..hosts).filter(|&host| host != self.host);
                live.cycle().take(stages).collect()
            }
        }
    }

    fn run(&self, fault: Mishap) -> Result<Row> {
        let Self { options, plan, .. } = self;
        let links = Links {
            gbps: plan.workload.link_gbps,
            mtu: options.mtu,
            queue_ms: testbed::STANDARD_QUEUE_MS,
        };
        let hosts = plan.hosts + HostId::from(options.spare);
        let network = &Network::switched(hosts, links)?;
        network.tune()?;
        let healthy_disk = (links.bytes_per_s() * HEALTHY_DISK_SHARE) as u64;
        let site = Site {
            network,
            hosts,
            told_gbps: links.gbps,
            source: &self.source,
            data_root: &options.data_root,
            disk_bytes_per_s: (fault == Mishap::SlowDisk).then_some(healthy_disk),
        };
        machine::warm(site.data_root, plan.bytes())?;
        let daemons = &Daemons::start(&options.subject, site)?;
        let saved_by_others = || -> Result<u64> {
            let others = (0..hosts).filter(|&host| host != self.host);
            others.map(|host| daemons.saved_bytes(host)).sum()
        };
        let (before, start) = (saved_by_others()?, SystemTime::now() + LEAD_TIME);
        let (struck, watched) = std::thread::scope(|scope| {
            let played = scope.spawn(|| self.play(fault, network, daemons, start));
            let watched = daemons.watch(&plan.stages, &self.stand_ins(), start);
            anyhow::Ok((join(played)?, watched?))
        })?;
        let flows = watched.iter().flat_map(|stage| &stage.flows);
        let due: u64 = (flows
            .filter(|flow| flow.to != self.host)
            .map(|it| it.length))
        .sum();
        let again = (saved_by_others()? - before).saturating_sub(due);
        daemons.check_watched(&watched, (fault == Mishap::Kill).then_some(self.host))?;
        let cut_off = (plan.stages.iter().zip(&watched))
            .filter(|(stage, seen)| seen.resubmitted && start + stage.arrival <= struck);
        Ok(Row {
            bytes_saved_again: again,
            bytes_in_admission: cut_off.map(|(stage, _)| stage.bytes()).sum(),
            ..self.row(fault, &watched)
        })
    }

    fn lasts(fault: Mishap) -> Duration {
        match fault {
            Mishap::None => Duration::ZERO,
            Mishap::Kill => Duration::from_secs(86_400),
            Mishap::Pause => PAUSE,
            Mishap::SlowLink | Mishap::SlowDisk => SLOW_FOR,
        }
    }

    /// Returns when it has done all.
    fn play(
        &self,
        fault: Mishap,
        net: &Network,
        daemons: &Daemons,
        start: SystemTime,
    ) -> Result<SystemTime> {
        let pid = daemons.pids()[self.host as usize];
        let pid = Pid::from_raw(pid as i32).context("no process")?;
        machine::hurry();
        for (at, on) in [(self.at, true), (self.at + Self::lasts(fault), false)] {
            sleep_until(start + at);
            match fault {
                Mishap::None => {}
                Mishap::Kill => {
                    kill_process(pid, Signal::KILL)?;
                    net.set_cut(self.host, true)?;
                    break;
                }
                Mishap::Pause => kill_process(pid, if on { Signal::STOP } else { Signal::CONT })?,
                Mishap::SlowLink => {
                    net.set_link_share(self.host, if on { SLOW_SHARE } else { 1.0 })?;
                }
                Mishap::SlowDisk => {
                    let share = if on { SLOW_SHARE } else { HEALTHY_DISK_SHARE };
                    daemons.set_disk_rate(self.host, (net.links.bytes_per_s() * share) as u64)?;
                }
            }
        }
        Ok(SystemTime::now())
    }

    fn row(&self, fault: Mishap, watched: &[Watched]) -> Row {
        let all = || self.plan.stages.iter().zip(watched);
        let times = |involved| {
            let these = all().filter(|(stage, _)| self.involves(stage) == Some(involved));
            sorted(these.map(|(_, seen)| ms(seen.took)))
        };
        let is_right = |host| host == self.host && fault != Mishap::None;
        let heard_at = |(stage, seen): (&Stage, &Watched)| {
            let (_, after) = seen.troubles.iter().find(|it| is_right(it.0.host))?;
            Some(stage.arrival + *after)
        };
        let during = |stage: &Stage, until: Duration| {
            (until.min(self.at + Self::lasts(fault))).saturating_sub(stage.arrival.max(self.at))
        };
        let is_long = |(stage, seen): &(&Stage, &Watched)| {
            let receives = stage.flows.iter().any(|flow| flow.to == self.host);
            let needs = receives || (fault != Mishap::SlowDisk && stage.has(self.host));
            needs && during(stage, stage.arrival + seen.took) > PROMPT
        };
        let is_untold = |&(stage, seen): &(&Stage, &Watched)| {
            heard_at((stage, seen)).is_none_or(|at| during(stage, at) > PROMPT)
        };
        let untold = || all().filter(is_long).filter(is_untold);
        let is_misled = |seen: &&Watched| seen.troubles.iter().any(|it| !is_right(it.0.host));
        Row {
            fault,
            bystander_mean_ms: mean(times(false).into_iter()).unwrap_or_default(),
            bystander_p99_ms: quantile(&times(false), 0.99),
            involved_mean_ms: mean(times(true).into_iter()).unwrap_or_default(),
            first_heard_ms: (all().filter_map(heard_at).min()).map(|at| ms(at) - ms(self.at)),
            told: all().filter_map(heard_at).count(),
            long: all().filter(is_long).count(),
            untold: untold().count(),
            untold_there: untold().filter(|it| it.1.front == self.host).count(),
            false_alarms: watched.iter().filter(is_misled).count(),
            bytes_saved_again: 0,
            bytes_in_admission: 0,
        }
    }
}

impl fmt::Display for Trial {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (seed, host, at) = (self.seed, self.host, self.at_ms / 1e3);
        let (bystanders, involved) = (self.bystanders, self.involved);
        writeln!(
            f,
            "seed {seed}: host {host} at {at:.1} s, {involved} stages involved, {bystanders} bystanders"
        )?;
        writeln!(
            f,
            "fault      bystander ms     their p99 ms  involved ms  first heard  told     untold  there  false  MB again"
        )?;
        for row in &self.rows {
            let over_health = |figure: fn(&Row) -> f64| {
                format!(
                    "{:.0} ({:.2})",
                    figure(row),
                    figure(row) / figure(&self.rows[0])
                )
            };
            writeln!(
                f,
                "{:<9}{:>14}{:>17}{:>13.0}{:>13}{:>6}{:>11}{:>7}{:>7}{:>10.1}",
                format!("{:?}", row.fault),
                over_health(|row| row.bystander_mean_ms),
                over_health(|row| row.bystander_p99_ms),
                row.involved_mean_ms,
                (row.first_heard_ms).map_or("-".into(), |ms| format!("{ms:.0}")),
                row.told,
                format!("{} of {}", row.untold, row.long),
                row.untold_there,
                row.false_alarms,
                row.bytes_saved_again as f64 / 1e6,
            )?;
        }
        Ok(())
    }
}
