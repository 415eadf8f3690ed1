//! A large fleet in which hosts join, leave, vanish and restart, under a checked load and beside dead hosts.

mod script;

use std::fmt;
use std::sync::Arc;

use tagflow_measure::report::Outcome;
use tagflow_measure::workload::Workload;
use tagflow_protocol::control::membership::{Change, Proposal};
use tagflow_protocol::{HostId, MILLISECOND, Nanos, SECOND};

use self::script::{Cue, Script, TIME_TO_SERVE};
use crate::stages::clients::{Cast, Clients};
use crate::world::{NEVER, Node, Notice, Scenario, Shard, World, millis, worst_shares};
use crate::{Grain, Options, parallel};

/// The top bits of the tokens and requests that are not the clients'. The rest is an index.
const CUE: u64 = 1 << 63;
const LOOK: u64 = 1 << 62;
const COUNT: u64 = 1 << 61;
/// How often a host that has started is looked at, until it serves.
const LOOK_EVERY: Nanos = 100 * MILLISECOND;

#[derive(Clone, Copy, Debug)]
pub struct Fleet {
    /// From 100 to 20,000.
    pub hosts: HostId,
    /// How long hosts come and go, from 1 to 60.
    pub minutes: u64,
    /// How many coflows the host that restarts keeps, from 1 up.
    pub records: u64,
    pub seed: u64,
    pub threads: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Act {
    /// The load of `Vanish`, with no host lost.
    Calm,
    /// A tenth of the hosts stop with no notice.
    Vanish,
    /// Each minute, a hundredth join and a hundredth leave.
    Churn,
    /// A tenth join and a tenth leave at once.
    Surge,
    /// A stable host restarts. Its coflows are released.
    Restart,
    /// The same, with an eighth of them unreleased.
    RestartHeld,
    Lapse,
    /// The stable hosts found the cluster, and all the others join within a second.
    ColdStart,
    PowerCut,
}

impl Act {
    pub const NAMED: [(&str, Self); 9] = [
        ("calm", Self::Calm),
        ("vanish", Self::Vanish),
        ("churn", Self::Churn),
        ("surge", Self::Surge),
        ("restart", Self::Restart),
        ("restart-held", Self::RestartHeld),
        ("lapse", Self::Lapse),
        ("cold-start", Self::ColdStart),
        ("power-cut", Self::PowerCut),
    ];
}

#[derive(Debug, Default)]
pub struct Figures {
    /// The times of the stages that lost no host, from the shortest.
    pub times_ms: Vec<f64>,
    /// The longest from a host's start until it served.
    pub longest_start: Nanos,
    /// The control datagrams of all hosts. For a restart or a lapse, those of an idle fleet are taken off.
    pub datagrams: i64,
    /// The largest share of any link that control bytes took.
    pub control_share: f64,
    /// Wrong bytes, stages that did not complete, and changes that some host lacks at the end.
    pub faults: Vec<String>,
}

impl Figures {
    pub fn mean_ms(&self) -> f64 {
        self.times_ms.iter().sum::<f64>() / self.times_ms.len() as f64
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(
            f,
            "{} stages, mean {:.2} ms, longest {:.0} ms; longest start {:.1} s; {} datagrams; control {:.3}%; {} faults",
            self.times_ms.len(),
            self.mean_ms(),
            self.times_ms.last().unwrap_or(&0.0),
            self.longest_start as f64 / SECOND as f64,
            self.datagrams,
            100.0 * self.control_share,
            self.faults.len(),
        )?;
        (self.faults.iter().take(5)).try_for_each(|fault| write!(f, "\n  {fault}"))
    }
}

/// Gives one shard's hosts their cues.
struct Prompter<'a> {
    script: &'a Script,
    clients: Clients<'a>,
    longest_start: Nanos,
    datagrams: i64,
}

impl Fleet {
    pub fn play(&self, act: Act) -> Figures {
        let mut script = Script::new(self, act);
        let workload = Workload {
            hosts: script.hosts as usize,
            link_gbps: 25.0,
            stages: std::mem::take(&mut script.stages),
        };
        let options = Options {
            seed: self.seed,
            grain: Grain::Chunks(256 << 10),
            ..Options::default()
        };
        let mut setup = options.setup(&workload);
        (setup.first, setup.shards) = (
            Arc::new(script.first.clone()),
            self.threads.clamp(1, 64) as u16,
        );
        setup.meets_at_start = act == Act::ColdStart;
        let mut cast = Cast::new(&workload, &setup.wire, &options, (1, NEVER / 2));
        (cast.ids, cast.abandoned) = (script.ids, script.abandoned.clone());
        let shard = |number| {
            let mut world = options.world(setup.clone(), number);
            let scenario = Prompter::new(&script, &cast, &mut world);
            Shard { world, scenario }
        };
        let shards = (0..setup.shards.into()).map(shard).collect();
        figures(
            &script,
            &workload,
            &parallel::run(shards, |now| now <= script.end()),
        )
    }
}

fn figures(script: &Script, workload: &Workload, shards: &[Shard<Prompter>]) -> Figures {
    let (mut all, judged) = (Figures::default(), workload.stages.len() - script.doomed);
    for Shard { scenario, .. } in shards {
        all.longest_start = all.longest_start.max(scenario.longest_start);
        all.datagrams += scenario.datagrams;
        (all.faults).extend(scenario.clients.violations.iter().map(|it| it.1.clone()));
        for ending in scenario
            .clients
            .endings
            .iter()
            .filter(|it| it.stage < judged)
        {
            let took_ms = millis(ending.at) - workload.stages[ending.stage].arrival_ms;
            match ending.outcome {
                Outcome::Complete => all.times_ms.push(took_ms),
                Outcome::Failed | Outcome::Refused => all.faults.extend(ending.reason.clone()),
            }
        }
    }
    all.times_ms.sort_by(f64::total_cmp);
    if all.times_ms.len() < judged {
        (all.faults).push(format!(
            "{} stages did not complete",
            judged - all.times_ms.len()
        ));
    }
    if all.longest_start > TIME_TO_SERVE {
        all.faults.push("a host was slow to serve".into());
    }
    let nodes = || shards.iter().flat_map(|shard| &shard.world.nodes);
    all.control_share = worst_shares(nodes(), script.end(), workload.link_bytes_per_s()).0;
    let is_held = |node: &Node| {
        node.running()
            .is_some_and(|it| it.stats().coflows_joined > 0)
    };
    if script.abandoned.values().any(|&lease| lease < script.end()) && nodes().any(is_held) {
        all.faults.push("a lease has not lapsed".into());
    }
    let chains = nodes().filter_map(|node| Some(node.running()?.chain()));
    let oldest = chains.min_by_key(|it| it.epoch()).expect("most hosts run");
    for (.., cue) in &script.cues {
        if let Cue::Propose(change @ (Change::Join { host, .. } | Change::Leave(host))) = cue
            && oldest.is_member(*host) == matches!(change, Change::Leave(_))
        {
            all.faults.push(format!("some host lacks {change:?}"));
        }
    }
    all
}

impl<'a> Prompter<'a> {
    fn new(script: &'a Script, cast: &'a Cast<'a>, world: &mut World) -> Self {
        for (index, &(at, host, _)) in (0..).zip(&script.cues) {
            if world.has(host) {
                world.wake(host, at, CUE | index);
            }
        }
        // Counts with odd indices are added, and the others taken off.
        let Script { counted, idle, .. } = script;
        for (index, at) in (0..).zip([counted.start, counted.end, idle.end, idle.start]) {
            world.wake(world.nodes[0].id, at, COUNT | index);
        }
        Self {
            script,
            clients: Clients::new(cast, world),
            longest_start: 0,
            datagrams: 0,
        }
    }

    fn prompt(&mut self, world: &mut World, index: u64) {
        match self.script.cues[index as usize].clone() {
            (_, host, Cue::Stop) => world.crash(host),
            (_, host, Cue::Propose(change)) => {
                world.propose(host, CUE | index, Proposal::Change(change))
            }
            (_, host, Cue::Start) => {
                world.boot(host);
                self.look(world, index);
            }
        }
    }

    fn look(&mut self, world: &mut World, index: u64) {
        let (started, host, _) = self.script.cues[index as usize];
        self.longest_start = self.longest_start.max(world.now - started);
        if world
            .node(host)
            .running()
            .is_some_and(|it| !it.is_confirmed())
        {
            world.wake(host, world.now + LOOK_EVERY, LOOK | index);
        }
    }
}

impl Scenario for Prompter<'_> {
    fn notice(&mut self, world: &mut World, host: HostId, notice: Notice) {
        match notice {
            Notice::Wake(token) if token & CUE != 0 => self.prompt(world, token - CUE),
            Notice::Wake(token) if token & LOOK != 0 => self.look(world, token - LOOK),
            Notice::Wake(token) if token & COUNT != 0 => {
                let sent = world
                    .nodes
                    .iter()
                    .map(|it| it.port.control_datagrams as i64);
                self.datagrams += sent.sum::<i64>() * if token % 2 == 1 { 1 } else { -1 };
            }
            Notice::Reply(request, _) if request & CUE != 0 => {}
            notice => self.clients.notice(world, host, notice),
        }
    }
}

#[test]
fn a_small_fleet_meets_the_targets_of_a_large_one() {
    let fleet = Fleet {
        hosts: 200,
        minutes: 1,
        records: 400,
        seed: 1,
        threads: 1,
    };
    let played = Act::NAMED.map(|(name, act)| {
        let figures = fleet.play(act);
        assert!(
            figures.faults.is_empty() && figures.control_share < 0.01,
            "{name}: {figures}"
        );
        figures
    });
    let [calm, vanish, _, _, restart, held, lapse, ..] = played;
    assert!(
        vanish.mean_ms() < 1.1 * calm.mean_ms(),
        "{vanish} and {calm}"
    );
    assert!(
        (1..held.datagrams).contains(&restart.datagrams) && held.datagrams < 5_000,
        "{restart} and {held}"
    );
    assert!((1..200).contains(&lapse.datagrams), "{lapse}");
}
