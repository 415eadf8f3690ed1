//! Which host sends how much to which. A log says only what each host wrote, and what each read.

use std::collections::BTreeMap;

use tagflow_measure::fluid::Transfer;

use crate::application::{Application, ByHost, Stage};

/// A stage with more pairs of hosts than this is modelled with fewer flows, which load each link
/// just as much.
const MOST_PAIRS: usize = 256;
/// Each of those hosts then has about twice so many peers.
const PAIRINGS: u32 = 2;

/// What a stage's receivers take from other machines: each in proportion to what they wrote.
pub struct Traffic {
    /// What each machine wrote.
    wrote: ByHost,
    /// What each machine takes of every byte that another wrote.
    takes: ByHost,
    written: f64,
}

impl Traffic {
    /// `machines` has the machine of each of the application's hosts.
    pub fn of(application: &Application, stage: &Stage, machines: &[u32]) -> Self {
        let mut by_host = ByHost::new();
        if !stage.read.is_empty() {
            let outputs = (stage.inputs.iter()).filter_map(|rdd| application.outputs.get(rdd));
            for (&host, bytes) in outputs.flatten() {
                *by_host.entry(host).or_default() += bytes;
            }
            // Without its maps' events, every host is as likely to have sent.
            if by_host.is_empty() {
                by_host.extend((0..machines.len() as u32).map(|host| (host, 1.0)));
            }
        }
        let written: f64 = by_host.values().sum();
        let (mut wrote, mut takes) = (ByHost::new(), ByHost::new());
        for (&host, bytes) in &by_host {
            *wrote.entry(machines[host as usize]).or_default() += bytes;
        }
        for (&host, bytes) in &stage.read {
            // With none, it read from another executor of its own host.
            let elsewhere = written - by_host.get(&host).unwrap_or(&0.0);
            if elsewhere >= 1.0 {
                *takes.entry(machines[host as usize]).or_default() += bytes / elsewhere;
            }
        }
        Self {
            wrote,
            takes,
            written,
        }
    }

    fn uplinks(&self) -> impl Iterator<Item = (u32, f64)> {
        let taken: f64 = self.takes.values().sum();
        (self.wrote.iter()).map(move |(&at, bytes)| (at, bytes * but(taken, &self.takes, at)))
    }

    fn downlinks(&self) -> impl Iterator<Item = (u32, f64)> {
        (self.takes.iter()).map(|(&at, share)| (at, share * but(self.written, &self.wrote, at)))
    }

    pub fn bytes(&self) -> f64 {
        self.downlinks().map(|(_, bytes)| bytes).sum()
    }

    /// The most that one link carries.
    pub fn bottleneck(&self) -> f64 {
        let links = self.uplinks().chain(self.downlinks());
        links.map(|(_, bytes)| bytes).fold(0.0, f64::max)
    }

    pub fn transfers(&self) -> Vec<Transfer> {
        let pairs = self.wrote.len() * self.takes.len();
        let mut flows = BTreeMap::<(u32, u32), f64>::new();
        if pairs <= MOST_PAIRS {
            for (&from, bytes) in &self.wrote {
                let others = self.takes.iter().filter(|&(&to, _)| to != from);
                flows.extend(others.map(|(&to, share)| ((from, to), bytes * share)));
            }
        } else {
            self.pair_off(&mut flows);
        }
        flows.retain(|_, bytes| *bytes >= 1.0);
        let connections = match pairs <= MOST_PAIRS {
            true => 1.0,
            false => pairs as f64 / flows.len() as f64,
        };
        let transfer = |((from, to), bytes)| Transfer {
            from,
            to,
            bytes,
            ready: 0.0,
            connections,
        };
        flows.into_iter().map(transfer).collect()
    }

    /// Lays the senders' bytes end to end beside the receivers', in a few shuffled orders.
    fn pair_off(&self, flows: &mut BTreeMap<(u32, u32), f64>) {
        let part = |(at, bytes): (u32, f64)| (at, bytes / f64::from(PAIRINGS));
        let mut random = fastrand::Rng::with_seed(self.written as u64);
        for _ in 0..PAIRINGS {
            let mut senders = Vec::from_iter(self.uplinks().map(part));
            random.shuffle(&mut senders);
            for (to, mut wanted) in self.downlinks().map(part) {
                while let Some((from, left)) = senders.last_mut().filter(|_| wanted > 0.0) {
                    let bytes = wanted.min(*left);
                    *flows.entry((*from, to)).or_default() += bytes;
                    (wanted, *left) = (wanted - bytes, *left - bytes);
                    senders.pop_if(|(_, left)| *left <= 0.0);
                }
            }
        }
    }
}

/// The `sum` of `all`, but for one.
fn but(sum: f64, all: &ByHost, one: u32) -> f64 {
    (sum - all.get(&one).unwrap_or(&0.0)).max(0.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn few_flows_load_each_link_as_all_pairs_would() {
        let wrote = ByHost::from_iter((0..300).map(|at| (at, f64::from(1 + at % 7) * 1e6)));
        let traffic = Traffic {
            written: wrote.values().sum(),
            wrote,
            takes: (100..500).map(|at| (at, f64::from(1 + at % 5))).collect(),
        };
        let transfers = traffic.transfers();
        assert!(transfers.len() <= 1400);
        let (mut up, mut down) = ([0.0; 500], [0.0; 500]);
        for (&from, bytes) in &traffic.wrote {
            for (&to, share) in traffic.takes.iter().filter(|&(&to, _)| to != from) {
                up[from as usize] += bytes * share;
                down[to as usize] += bytes * share;
            }
        }
        for transfer in transfers {
            up[transfer.from as usize] -= transfer.bytes;
            down[transfer.to as usize] -= transfer.bytes;
        }
        assert!(up.iter().chain(&down).all(|missed| missed.abs() < 2.0));
    }
}
