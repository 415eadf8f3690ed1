//! The longest gap between durable advances of a stage with data ready, found from outside.
//!
//! Hosts' queues are read in rounds, which sends nothing over the links. Asking for a stage's status
//! would, and so would add to the control bytes that the same run measures.

use std::collections::HashMap;

use tagflow_api::{CoflowId, HostId, HostInfo};
use tagflow_measure::history::Outages;
use tagflow_measure::workload::Stage;

pub struct Waits<'a> {
    stages: HashMap<CoflowId, &'a Stage>,
    /// Each host's count of synced bytes, in the last round.
    synced: HashMap<HostId, u64>,
    /// The stages that were in some queue then.
    queued: HashMap<CoflowId, Queued>,
    last_round_ms: Option<f64>,
    /// Each stage's longest gap while its hosts were live and connected.
    longest_ms: HashMap<CoflowId, f64>,
    /// The longest time between two rounds, which is how far off a gap may be.
    pub step_ms: f64,
}

#[derive(Default)]
struct Queued {
    /// What each receiver had of it when that host last synced.
    moved: HashMap<HostId, u64>,
    /// When it last advanced, if it has had data ready since.
    waiting_since_ms: Option<f64>,
}

impl<'a> Waits<'a> {
    pub fn new(stages: impl Iterator<Item = (CoflowId, &'a Stage)>) -> Self {
        Self {
            stages: stages.collect(),
            synced: HashMap::new(),
            queued: HashMap::new(),
            last_round_ms: None,
            longest_ms: HashMap::new(),
            step_ms: 0.0,
        }
    }

    pub fn longest_ms(&self, counts: impl Fn(&Stage) -> bool) -> f64 {
        let counted = (self.longest_ms.iter()).filter(|(id, _)| counts(self.stages[id]));
        counted.map(|(_, &ms)| ms).fold(0.0, f64::max)
    }

    /// Takes one round of answers.
    pub fn observe(&mut self, now_ms: f64, hosts: &[HostInfo], outages: &Outages) {
        let last_ms = self.last_round_ms.replace(now_ms).unwrap_or(now_ms);
        self.step_ms = self.step_ms.max(now_ms - last_ms);
        let mut round = HashMap::<CoflowId, Queued>::new();
        for info in hosts {
            let saved = info.counters.bytes_saved;
            let has_synced = self.synced.insert(info.host, saved) != Some(saved);
            for entry in &info.downlink {
                let found = entry.coflow.and_then(|id| self.stages.get_key_value(&id));
                let Some((&id, stage)) = found else { continue };
                let before = self.queued.get(&id).and_then(|q| q.moved.get(&info.host));
                let moved = match has_synced {
                    true => entry.bytes_moved,
                    false => before.copied().unwrap_or(0),
                };
                let queued = round.entry(id).or_default();
                queued.moved.insert(info.host, moved);
                if queued.waiting_since_ms.is_none() && moved < ready(stage, info.host, now_ms) {
                    queued.waiting_since_ms = Some(now_ms);
                }
            }
        }
        for (id, before) in self.queued.drain() {
            let Some(since_ms) = before.waiting_since_ms else {
                continue;
            };
            // Whether the gap has ended in this round or is still open, it is this long.
            let stage = self.stages[&id];
            let gap_ms = outages.longest_calm_ms(since_ms..now_ms, |host| stage.involves(host));
            let longest_ms = self.longest_ms.entry(id).or_default();
            *longest_ms = longest_ms.max(gap_ms);
            let Some(now) = round.get_mut(&id) else {
                continue;
            };
            let rose = |(host, &moved)| moved > before.moved.get(host).copied().unwrap_or(0);
            let is_done = |info: &HostInfo| {
                before.moved.contains_key(&info.host) && !now.moved.contains_key(&info.host)
            };
            if !now.moved.iter().any(rose) && !hosts.iter().any(is_done) {
                now.waiting_since_ms = now.waiting_since_ms.and(Some(since_ms));
            }
        }
        self.queued = round;
    }
}

/// The bytes of `stage` that exist by `now_ms`, and that must cross the link to `host`.
fn ready(stage: &Stage, host: HostId, now_ms: f64) -> u64 {
    let entries = (0..stage.receivers.len()).filter(|&entry| stage.receivers[entry].host == host);
    entries
        .flat_map(|entry| stage.received_by(entry).zip(&stage.senders))
        .filter(|(_, sender)| sender.host != host && stage.arrival_ms + sender.ready_ms <= now_ms)
        .map(|(bytes, _)| bytes)
        .sum()
}

#[cfg(test)]
mod tests {
    use tagflow_api::{Ticket, new_id};
    use tagflow_measure::workload::Workload;

    use super::*;

    /// Hosts 2 and 3 each get 100 bytes that are ready at once, and 100 that are at 1,000 ms. A
    /// round is its time, and each host's bytes of the stage and synced bytes of any.
    fn longest(rounds: &[(f64, [(u64, u64); 2])]) -> f64 {
        let text = r#"{"hosts": 4, "link_gbps": 1}
            {"id": "s", "arrival_ms": 0, "senders": [[0, 1, 0], [1, 1, 1000]], "receivers": [[2, 200], [3, 200]]}"#;
        let (workload, id) = (Workload::parse(text).unwrap(), new_id());
        let mut waits = Waits::new([(id, &workload.stages[0])].into_iter());
        for &(now_ms, hosts) in rounds {
            let info = |(host, (bytes_moved, synced)): (HostId, (u64, u64))| {
                let mut info = HostInfo {
                    host,
                    ..HostInfo::default()
                };
                info.counters.bytes_saved = synced;
                info.downlink
                    .extend((bytes_moved < 200).then_some(tagflow_api::Queued {
                        priority: 0,
                        overdue: false,
                        label: None,
                        coflow: Some(id),
                        ticket: Ticket { micros: 0, host: 0 },
                        rank: 0,
                        flows: 2,
                        bytes_left: 200 - bytes_moved,
                        bytes_moved,
                        idle_ms: 0.0,
                    }));
                info
            };
            waits.observe(
                now_ms,
                &Vec::from_iter((2..).zip(hosts).map(info)),
                &Outages::default(),
            );
        }
        waits.longest_ms(|_| true)
    }

    #[test]
    fn an_advance_on_any_host_ends_a_gap() {
        let rounds = [0, 1, 2, 3].map(|n| (n as f64 * 50.0, [(n, n), (0, 0)]));
        assert_eq!(longest(&rounds), 50.0);
    }

    #[test]
    fn a_gap_that_is_still_open_counts() {
        let rounds = [0, 1, 2, 3].map(|n| (n as f64 * 50.0, [(7, 7 + n), (0, 0)]));
        assert_eq!(longest(&rounds), 150.0);
    }

    #[test]
    fn bytes_that_arrive_while_the_disk_stands_still_are_no_advance() {
        let rounds = [0, 1, 2, 3].map(|n| (n as f64 * 50.0, [(n, 0), (0, 0)]));
        assert_eq!(longest(&rounds), 150.0);
    }

    #[test]
    fn a_late_sender_is_no_wait_until_it_is_ready() {
        let half = [(100, 100); 2];
        let rounds = [(50.0, half), (900.0, half), (1000.0, half), (1030.0, half)];
        assert_eq!(longest(&rounds), 30.0);
    }
}
