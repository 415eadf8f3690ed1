//! A large fleet in which hosts join, leave, vanish and restart, under a checked load and beside dead hosts.

mod figures;
mod script;

use std::sync::Arc;

use tagflow_measure::workload::Workload;
use tagflow_protocol::control::membership::Proposal;
use tagflow_protocol::{HostId, MILLISECOND, Nanos};

pub use self::figures::{Figures, Loss};
use self::script::{Cue, Script};
use crate::stages::clients::{Cast, Clients};
use crate::world::{NEVER, Notice, Scenario, Shard, World};
use crate::{Grain, Mix, Options, parallel};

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
    /// How long the tier has stages, from 1 to 180.
    pub seconds: u64,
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
    /// The stages of `Tier`, with no host dead or lost.
    TierCalm,
    /// Transient senders feed stable receivers on faster links, and both die.
    Tier,
}

impl Act {
    pub const NAMED: [(&str, Self); 11] = [
        ("calm", Self::Calm),
        ("vanish", Self::Vanish),
        ("churn", Self::Churn),
        ("surge", Self::Surge),
        ("restart", Self::Restart),
        ("restart-held", Self::RestartHeld),
        ("lapse", Self::Lapse),
        ("cold-start", Self::ColdStart),
        ("power-cut", Self::PowerCut),
        ("tier-calm", Self::TierCalm),
        ("tier", Self::Tier),
    ];

    fn is_of_tier(self) -> bool {
        matches!(self, Self::TierCalm | Self::Tier)
    }

    /// The act that has the same stages, and loses no host.
    pub fn calm(self) -> Option<Self> {
        match self {
            Self::Vanish => Some(Self::Calm),
            Self::Tier => Some(Self::TierCalm),
            _ => None,
        }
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
            mix: Mix {
                fast_hosts: act
                    .is_of_tier()
                    .then(|| (script.first.stable().len() as HostId, 4.0)),
                ..Mix::default()
            },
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
        let reroutes = act.is_of_tier() || matches!(act, Act::Calm | Act::Vanish);
        cast.stand_ins = reroutes.then(|| script.stand_ins(act.is_of_tier()));
        cast.lost = script.final_stops().into_keys().collect();
        let shard = |number| {
            let mut world = options.world(setup.clone(), number);
            let scenario = Prompter::new(&script, &cast, &mut world);
            Shard { world, scenario }
        };
        let shards = (0..setup.shards.into()).map(shard).collect();
        let shards = parallel::run(shards, |now| now <= script.end());
        Figures::of(&script, &cast, options.mix, &shards)
    }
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
        seconds: 20,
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
        vanish.up_to(Loss::Nothing).mean_ms() < 1.1 * calm.up_to(Loss::Nothing).mean_ms(),
        "{vanish} and {calm}"
    );
    assert!(
        (1..held.datagrams).contains(&restart.datagrams) && held.datagrams < 5_000,
        "{restart} and {held}"
    );
    assert!((1..200).contains(&lapse.datagrams), "{lapse}");
}
