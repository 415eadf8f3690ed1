//! What came of an act. Every stage counts, in a class by what it lost.

use std::collections::BTreeMap;
use std::fmt;

use tagflow_measure::report::Outcome;
use tagflow_measure::workload::{Stage, Workload};
use tagflow_protocol::control::membership::Change;
use tagflow_protocol::{HostId, Nanos, SECOND};

use super::Prompter;
use super::script::{Cue, Script, TIME_TO_SERVE};
use crate::Mix;
use crate::stages::clients::Cast;
use crate::world::{Node, Shard, millis, worst_shares};

/// The worst that befell the hosts which a stage named, before it ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Loss {
    Nothing,
    /// It named a receiver that had been dead for a second or more.
    DeadReceiver,
    Receiver,
    Sender,
}

impl Loss {
    fn of(stage: &Stage, end: Nanos, stops: &BTreeMap<HostId, Nanos>) -> Self {
        let stop = |host| stops.get(&host).copied().filter(|&at| at <= end);
        let senders = stage.senders.iter().filter_map(|it| stop(it.host));
        let receivers = stage.receivers.iter().filter_map(|it| stop(it.host));
        let of_receiver = |at| match millis(at + SECOND) <= stage.arrival_ms {
            true => Self::DeadReceiver,
            false => Self::Receiver,
        };
        let all = (senders.map(|_| Self::Sender)).chain(receivers.map(of_receiver));
        all.max().unwrap_or(Self::Nothing)
    }

    fn name(self) -> &'static str {
        match self {
            Self::Nothing => "lost no host",
            Self::DeadReceiver => "named a dead receiver",
            Self::Receiver => "lost a receiver",
            Self::Sender => "lost a sender",
        }
    }
}

#[derive(Debug, Default)]
pub struct Figures {
    /// For each stage that completed, by its number: what it lost, and its time.
    pub stages: BTreeMap<usize, (Loss, f64)>,
    /// The longest from a host's start until it served.
    pub longest_start: Nanos,
    /// The control datagrams of all hosts. For a restart or a lapse, those of an idle fleet are taken off.
    pub datagrams: i64,
    /// The largest share of any link that control bytes took.
    pub control_share: f64,
    /// The flow bytes that were saved, over those that the stages have.
    pub saved_ratio: f64,
    /// Wrong bytes, stages that did not complete, and changes that some host lacks at the end.
    pub faults: Vec<String>,
}

impl Figures {
    pub(super) fn of(script: &Script, cast: &Cast, mix: Mix, shards: &[Shard<Prompter>]) -> Self {
        let (mut all, workload) = (Self::default(), cast.workload);
        let stops = script.final_stops();
        for Shard { scenario, world } in shards {
            for (number, id) in scenario.clients.unfinished() {
                let loss = Loss::of(&workload.stages[number], script.end(), &stops).name();
                let keepers = world.first_keepers(id).iter();
                let dead = keepers.filter(|it| stops.contains_key(it)).count();
                (all.faults).push(format!(
                    "stage {number} {loss} and {dead} keepers, and has not ended"
                ));
            }
            all.longest_start = all.longest_start.max(scenario.longest_start);
            all.datagrams += scenario.datagrams;
            (all.faults).extend(scenario.clients.violations.iter().map(|it| it.1.clone()));
            for ending in &scenario.clients.endings {
                let stage = &workload.stages[ending.stage];
                let took_ms = millis(ending.at) - stage.arrival_ms;
                let loss = Loss::of(stage, ending.at, &stops);
                match ending.outcome {
                    Outcome::Complete => _ = all.stages.insert(ending.stage, (loss, took_ms)),
                    Outcome::Failed | Outcome::Refused => all.faults.extend(ending.reason.clone()),
                }
            }
        }
        let numbers = || 0..workload.stages.len();
        if let missing @ 1.. = numbers().len() - all.stages.len() {
            (all.faults).insert(0, format!("{missing} stages did not complete"));
        }
        let saved: u64 = numbers().map(|it| cast.account(it).saved_bytes()).sum();
        all.saved_ratio = saved as f64 / workload.nominal_bytes() as f64;
        all.judge_hosts(script, workload, mix, shards);
        all
    }

    fn judge_hosts(
        &mut self,
        script: &Script,
        workload: &Workload,
        mix: Mix,
        shards: &[Shard<Prompter>],
    ) {
        if self.longest_start > TIME_TO_SERVE {
            self.faults.push("a host was slow to serve".into());
        }
        let nodes = || shards.iter().flat_map(|shard| &shard.world.nodes);
        let share = |node: &Node| {
            let rate = workload.link_bytes_per_s() as f64 * mix.speed(node.id);
            worst_shares([node], script.end(), rate as u64).0
        };
        self.control_share = nodes().map(share).fold(0.0, f64::max);
        let is_held = |node: &Node| {
            node.running()
                .is_some_and(|it| it.stats().coflows_joined > 0)
        };
        if script.abandoned.values().any(|&lease| lease < script.end()) && nodes().any(is_held) {
            self.faults.push("a lease has not lapsed".into());
        }
        let chains = nodes().filter_map(|node| Some(node.running()?.chain()));
        let oldest = chains.min_by_key(|it| it.epoch()).expect("most hosts run");
        for (.., cue) in &script.cues {
            if let Cue::Propose(change @ (Change::Join { host, .. } | Change::Leave(host))) = cue
                && oldest.is_member(*host) == matches!(change, Change::Leave(_))
            {
                self.faults.push(format!("some host lacks {change:?}"));
            }
        }
    }

    /// The times of the stages that lost no more than this.
    pub fn up_to(&self, worst: Loss) -> Times {
        Times::of(
            self.stages
                .values()
                .filter(|it| it.0 <= worst)
                .map(|it| it.1),
        )
    }

    /// For each class, its stages' times here and in a run of the same stages that lost nothing.
    pub fn beside(&self, calm: &Self) -> String {
        let row = |name: &str, is_in: &dyn Fn(Loss) -> bool| {
            let these = || self.stages.iter().filter(|it| is_in(it.1.0));
            let here = Times::of(these().map(|it| it.1.1));
            let there = Times::of(these().filter_map(|it| Some(calm.stages.get(it.0)?.1)));
            let (ratio, p99) = (here.mean_ms() / there.mean_ms(), there.p99_ms());
            let beside = match there.0.len() == here.0.len() {
                true => format!("; {ratio:.2} times their calm mean, whose p99 was {p99:.1}"),
                false => String::new(),
            };
            (!here.0.is_empty()).then(|| format!("\n  {name}: {here}{beside}"))
        };
        let classes = [
            Loss::Nothing,
            Loss::DeadReceiver,
            Loss::Receiver,
            Loss::Sender,
        ];
        let rows = classes.map(|loss| row(loss.name(), &|it| it == loss));
        let most = row("lost no sender", &|it| it < Loss::Sender);
        rows.into_iter().chain([most]).flatten().collect()
    }
}

/// From the shortest.
pub struct Times(Vec<f64>);

impl Times {
    fn of(times_ms: impl Iterator<Item = f64>) -> Self {
        let mut all = Vec::from_iter(times_ms);
        all.sort_by(f64::total_cmp);
        Self(all)
    }

    pub fn mean_ms(&self) -> f64 {
        self.0.iter().sum::<f64>() / self.0.len() as f64
    }

    fn p99_ms(&self) -> f64 {
        *self.0.get(self.0.len() * 99 / 100).unwrap_or(&0.0)
    }
}

impl fmt::Display for Times {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (count, longest) = (self.0.len(), self.0.last().unwrap_or(&0.0));
        let (mean, p99) = (self.mean_ms(), self.p99_ms());
        write!(
            f,
            "{count} stages, mean {mean:.2} ms, p99 {p99:.1}, longest {longest:.0}"
        )
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(
            f,
            "{}; saved {:.3} times; longest start {:.1} s; {} datagrams; control {:.3}%; {} faults",
            self.up_to(Loss::Sender),
            self.saved_ratio,
            self.longest_start as f64 / SECOND as f64,
            self.datagrams,
            100.0 * self.control_share,
            self.faults.len(),
        )?;
        (self.faults.iter().take(5)).try_for_each(|fault| write!(f, "\n  {fault}"))
    }
}
