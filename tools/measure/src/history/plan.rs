//! Seeded schedules of faults.

use fastrand::Rng;
use serde::{Deserialize, Serialize};

use super::Host;
use crate::draw::Draw;

/// What a restarted host finds on its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Disk {
    /// Everything that it synced.
    Intact,
    /// The copy taken by the last [`Fault::Snapshot`].
    Old,
    Empty,
    /// Some stored bytes have flipped.
    Corrupt,
}

/// One change to the world. Each that does harm is followed in its plan by one that mends it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Fault {
    /// Kill the host, dropping its unsynced writes where the run can.
    Crash(Host),
    Restart(Host, Disk),
    /// Copy the host's disk aside.
    Snapshot(Host),
    Pause(Host),
    Resume(Host),
    /// The host's next sync fails.
    FailSync(Host),
    FillDisk(Host),
    FreeDisk(Host),
    /// Shares of all datagrams, from 0 to 1. All zero is a sound network.
    Network {
        loss: f64,
        duplicate: f64,
        reorder: f64,
    },
    /// `side` cannot send to the other hosts, nor hear them unless the cut is `one_way`.
    Partition {
        side: Vec<Host>,
        one_way: bool,
    },
    /// End the partition.
    Reconnect,
    /// Set the host's wall clock this far from the true time.
    Clock {
        host: Host,
        offset_ms: i64,
    },
    /// Rewrite one source that is in use on the host.
    ChangeSource(Host),
}

/// A family of faults that a plan may draw.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultKind {
    Crash,
    /// Every host crashes at once.
    PowerCut,
    Pause,
    OldDisk,
    EmptyDisk,
    CorruptDisk,
    FailSync,
    FullDisk,
    Network,
    Partition,
    Clock,
    ChangeSource,
}

impl FaultKind {
    pub const ALL: [Self; 12] = [
        Self::Crash,
        Self::PowerCut,
        Self::Pause,
        Self::OldDisk,
        Self::EmptyDisk,
        Self::CorruptDisk,
        Self::FailSync,
        Self::FullDisk,
        Self::Network,
        Self::Partition,
        Self::Clock,
        Self::ChangeSource,
    ];
}

/// What a plan may do.
#[derive(Clone, Debug)]
pub struct Budget {
    pub hosts: Host,
    /// Faults begin within this time.
    pub duration_ms: u64,
    /// How many to draw. One that would clash with another is left out.
    pub faults: usize,
    /// Each lasts between 1 ms and this, evenly on a logarithmic scale.
    pub longest_ms: u64,
    pub clock_offset_ms: i64,
    /// How many hosts may lose synced state, each any number of times.
    pub forgetful_hosts: usize,
    pub kinds: Vec<FaultKind>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Step {
    pub at_ms: u64,
    pub fault: Fault,
}

/// Steps in time order. After the last, every host is up and the network is sound.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    pub steps: Vec<Step>,
}

impl Plan {
    pub fn draw(seed: u64, budget: &Budget) -> Self {
        let mut rng = Rng::with_seed(seed);
        let forgetful = rng.choose_multiple(0..budget.hosts, budget.forgetful_hosts);
        let mut draft = Draft {
            rng,
            budget,
            forgetful,
            busy: Vec::new(),
            steps: Vec::new(),
        };
        for _ in 0..budget.faults {
            if let Some(&kind) = draft.rng.choice(&budget.kinds) {
                draft.add(kind);
            }
        }
        draft.steps.sort_by_key(|step| step.at_ms);
        Self { steps: draft.steps }
    }

    /// When the last fault is mended.
    pub fn healed_ms(&self) -> u64 {
        self.steps.last().map_or(0, |step| step.at_ms)
    }
}

/// Something that only one fault can hold at a time.
#[derive(Clone, Copy, PartialEq)]
enum Target {
    Process(Host),
    Space(Host),
    Clock(Host),
    Network,
    Partition,
}

struct Draft<'a> {
    rng: Rng,
    budget: &'a Budget,
    forgetful: Vec<Host>,
    busy: Vec<(Target, u64, u64)>,
    steps: Vec<Step>,
}

impl Draft<'_> {
    fn add(&mut self, kind: FaultKind) {
        let start = self.rng.u64(..=self.budget.duration_ms);
        let end = start + (self.budget.longest_ms as f64).powf(self.rng.f64()) as u64;
        let span = (start, end);
        let host = self.rng.host(..self.budget.hosts);
        match kind {
            FaultKind::Crash => self.crash(host, Disk::Intact, span),
            FaultKind::PowerCut => {
                for host in 0..self.budget.hosts {
                    let back = self.rng.u64(start + 1..=end);
                    self.crash(host, Disk::Intact, (start, back));
                }
            }
            FaultKind::OldDisk => self.forget(Disk::Old, span),
            FaultKind::EmptyDisk => self.forget(Disk::Empty, span),
            FaultKind::CorruptDisk => self.forget(Disk::Corrupt, span),
            FaultKind::Pause => {
                let pair = [Fault::Pause(host), Fault::Resume(host)];
                self.hold(Target::Process(host), span, pair);
            }
            FaultKind::FullDisk => {
                let pair = [Fault::FillDisk(host), Fault::FreeDisk(host)];
                self.hold(Target::Space(host), span, pair);
            }
            FaultKind::FailSync => self.step(start, Fault::FailSync(host)),
            FaultKind::ChangeSource => self.step(start, Fault::ChangeSource(host)),
            FaultKind::Network => {
                let mut share = |most: f64| most * self.rng.f64().powi(2);
                let pair = [(share(0.3), share(0.2), share(0.3)), (0.0, 0.0, 0.0)].map(
                    |(loss, duplicate, reorder)| Fault::Network {
                        loss,
                        duplicate,
                        reorder,
                    },
                );
                self.hold(Target::Network, span, pair);
            }
            FaultKind::Partition => {
                let count = self.rng.usize(1..(self.budget.hosts as usize).max(2));
                let side = self.rng.choose_multiple(0..self.budget.hosts, count);
                let one_way = self.rng.bool();
                let pair = [Fault::Partition { side, one_way }, Fault::Reconnect];
                self.hold(Target::Partition, span, pair);
            }
            FaultKind::Clock => {
                let most = self.budget.clock_offset_ms;
                let pair = [self.rng.i64(-most..=most), 0]
                    .map(|offset_ms| Fault::Clock { host, offset_ms });
                self.hold(Target::Clock(host), span, pair);
            }
        }
    }

    fn forget(&mut self, disk: Disk, span: (u64, u64)) {
        let Some(&host) = self.rng.choice(&self.forgetful) else {
            return;
        };
        if disk == Disk::Old {
            let earlier = self.rng.u64(..=span.0);
            self.step(earlier, Fault::Snapshot(host));
        }
        self.crash(host, disk, span);
    }

    fn crash(&mut self, host: Host, disk: Disk, span: (u64, u64)) {
        let pair = [Fault::Crash(host), Fault::Restart(host, disk)];
        self.hold(Target::Process(host), span, pair);
    }

    /// Schedules a fault and its mending, unless another fault has the target then.
    fn hold(&mut self, target: Target, (start, end): (u64, u64), [harm, mend]: [Fault; 2]) {
        let clashes = |&(other, from, to): &_| other == target && from <= end && start <= to;
        if !self.busy.iter().any(clashes) {
            self.busy.push((target, start, end));
            self.step(start, harm);
            self.step(end, mend);
        }
    }

    fn step(&mut self, at_ms: u64, fault: Fault) {
        self.steps.push(Step { at_ms, fault });
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn plans_repeat_heal_and_stay_within_their_budget() {
        let budget = Budget {
            hosts: 5,
            duration_ms: 1000,
            faults: 40,
            longest_ms: 500,
            clock_offset_ms: 100,
            forgetful_hosts: 1,
            kinds: FaultKind::ALL.to_vec(),
        };
        for seed in 0..200 {
            let plan = Plan::draw(seed, &budget);
            assert_eq!(plan, Plan::draw(seed, &budget));
            let (mut down, mut forgetful) = (BTreeSet::new(), BTreeSet::new());
            for step in &plan.steps {
                match step.fault {
                    Fault::Crash(host) | Fault::Pause(host) => assert!(down.insert(host)),
                    Fault::Restart(host, _) | Fault::Resume(host) => assert!(down.remove(&host)),
                    _ => {}
                }
                if let Fault::Restart(host, Disk::Old | Disk::Empty | Disk::Corrupt) = step.fault {
                    forgetful.insert(host);
                }
            }
            assert!(down.is_empty() && forgetful.len() <= 1, "seed {seed}");
        }
    }
}
