//! Sizes up a coflow for its rank: as a whole at admission, and host by host in each batch.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::{FxHashMap, FxHashSet};
use xxhash_rust::xxh3::xxh3_64;

use crate::control::record::Record;
use crate::control::shares::outline::Outline;
use crate::control::shares::sizes::{declared, total};
use crate::manifest::Batch;
use crate::request::Estimate;
use crate::transport::{Basis, Line, Load, Profile, Size, Stake};
use crate::{HostId, Ticket};

#[derive(Clone, Debug)]
pub struct Survey {
    pub profile: Profile,
    /// The receivers' work in an open coflow's batches so far.
    line: Option<Line>,
    /// The hosts that send and receive in those batches, if the profile does not give the width.
    hosts: Option<Box<[FxHashSet<HostId>; 2]>>,
}

impl Survey {
    /// Gives it the ticket and the tenant of its coflow, on which no stake depends.
    pub fn of(mut self, record: &Record) -> Self {
        (self.profile.ticket, self.profile.basis) = (record.ticket, record.basis);
        self.profile.tenant = xxh3_64(record.tenant.as_bytes()) as u32;
        self
    }

    pub fn new(whole: Option<&Batch>, estimate: Option<Estimate>) -> Self {
        let (micros, host, salt) = Default::default();
        let mut profile = Profile {
            ticket: Ticket { micros, host, salt },
            basis: Basis::default(),
            tenant: 0,
            size: estimate.map(|estimate| Size {
                total: estimate.total_bytes,
                most_sent: estimate.bottleneck_bytes,
                most_received: estimate.bottleneck_bytes,
            }),
            senders: 0,
            receivers: 0,
            mesh: false,
        };
        if let Some(batch) = &whole.map(Outline::of) {
            let mut hosts = Default::default();
            list_hosts(batch, &mut hosts);
            [profile.senders, profile.receivers] = hosts.each_ref().map(|side| side.len() as u32);
            if batch.bytes.is_some() {
                profile.size = Some(size(&loads(batch)));
                profile.mesh = is_mesh(batch, &hosts);
            }
        }
        Self {
            profile,
            line: None,
            hosts: Default::default(),
        }
    }

    /// Starts again from before the first batch. The same batches then give the same stakes.
    pub fn rewind(&mut self) {
        (self.line, self.hosts) = Default::default();
    }

    /// Every host's stake in the log's next batch.
    pub fn stakes(&mut self, batch: &Batch) -> BTreeMap<HostId, Stake> {
        let batch = &Outline::of(batch);
        if self.profile.width().is_none() {
            list_hosts(batch, self.hosts.get_or_insert_default());
        }
        let width =
            (self.hosts.as_ref()).map_or(0, |hosts| hosts[0].len().min(hosts[1].len()) as u32);
        let (loads, whole) = (loads(batch), self.profile.senders > 0);
        let spread = (loads.values().filter(|[_, load]| load.flows > 0)).count() > 1;
        // News cannot pass between hosts that no chain of flows joins, so each island of a whole
        // coflow gets marks of its own. An open coflow's later batches may join them.
        let islands = match whole && !self.profile.mesh {
            true => islands(batch),
            false => vec![loads.keys().copied().collect()],
        };
        let mut stakes = BTreeMap::new();
        for hosts in islands {
            let stretches = stretches(hosts.iter().map(|host| loads[host][1].work()));
            let mut line = self.line.take().unwrap_or_else(|| {
                let first = stretches.iter().copied().fold(0, u64::saturating_add);
                let estimate = (self.profile.size).filter(|_| !whole && batch.bytes.is_some());
                Line::new(first.max(estimate.map_or(0, |size| size.total)))
            });
            let (span, marks) = line.extend(&stretches);
            self.line = (!whole).then_some(line);
            for (host, marks) in hosts.into_iter().zip(marks) {
                let loads = loads[&host];
                stakes.insert(
                    host,
                    Stake {
                        loads,
                        span,
                        marks,
                        width,
                        spread,
                    },
                );
            }
        }
        stakes
    }
}

/// Shares out the sum of receivers' work by its square, since the busiest decide when it ends.
fn stretches(work: impl Iterator<Item = u64> + Clone) -> Vec<u64> {
    let work = work.map(|work| work as f64);
    let squares: f64 = work.clone().map(|work| work * work).sum();
    let scale = work.clone().sum::<f64>() / squares.max(1.0);
    work.map(|work| (work * work * scale) as u64).collect()
}

/// The sets of hosts that a batch's flows join together.
fn islands(batch: &Outline) -> Vec<Vec<HostId>> {
    fn root(parents: &mut FxHashMap<HostId, HostId>, mut host: HostId) -> HostId {
        loop {
            let parent = *parents.entry(host).or_insert(host);
            if parent == host {
                return host;
            }
            let above = parents[&parent];
            parents.insert(host, above);
            host = above;
        }
    }
    let mut parents = FxHashMap::default();
    for &(sender, receiver) in batch.pairs.keys() {
        let [first, other] = [sender, receiver].map(|host| root(&mut parents, host));
        parents.insert(other, first);
    }
    for group in &batch.others {
        let first = root(&mut parents, group.senders[0].host);
        let senders = group.senders.iter().map(|sender| sender.host);
        for host in senders.chain(group.receivers.iter().map(|receiver| receiver.host)) {
            let other = root(&mut parents, host);
            parents.insert(other, first);
        }
    }
    let mut islands: BTreeMap<HostId, Vec<HostId>> = BTreeMap::new();
    for host in parents.keys().copied().collect::<BTreeSet<_>>() {
        islands
            .entry(root(&mut parents, host))
            .or_default()
            .push(host);
    }
    islands.into_values().collect()
}

fn list_hosts(batch: &Outline, [senders, receivers]: &mut [FxHashSet<HostId>; 2]) {
    senders.extend(batch.senders());
    receivers.extend(batch.receivers());
}

fn is_mesh(batch: &Outline, [senders, receivers]: &[FxHashSet<HostId>; 2]) -> bool {
    if batch.pairs.len() + batch.others.len() == 1 {
        return true;
    }
    let mut pairs = FxHashSet::from_iter(batch.pairs.keys().copied());
    for group in &batch.others {
        for sender in &group.senders {
            let remote = group.receivers.iter().filter(|r| r.host != sender.host);
            pairs.extend(remote.map(|receiver| (sender.host, receiver.host)));
        }
    }
    // A host knows its own progress, so it needs no flow to itself.
    pairs.len() == senders.len() * receivers.len() - senders.intersection(receivers).count()
}

fn size(loads: &BTreeMap<HostId, [Load; 2]>) -> Size {
    let bytes = |side: usize| loads.values().filter_map(move |loads| loads[side].bytes);
    Size {
        total: bytes(1).fold(0, u64::saturating_add),
        most_sent: bytes(0).max().unwrap_or(0),
        most_received: bytes(1).max().unwrap_or(0),
    }
}

/// What a batch puts on each host's uplink and downlink. Bytes count only if all are declared.
fn loads(batch: &Outline) -> BTreeMap<HostId, [Load; 2]> {
    let none = Load {
        flows: 0,
        bytes: batch.bytes.map(|_| 0),
    };
    let mut loads = FxHashMap::default();
    let mut add = |host: HostId, side: usize, flows: u32, bytes: u64| {
        let load = &mut loads.entry(host).or_insert([none; 2])[side];
        load.flows += flows;
        load.bytes = load.bytes.map(|sum| sum.saturating_add(bytes));
    };
    for (&(sender, receiver), listed) in &batch.pairs {
        add(sender, 0, listed.flows, listed.bytes[0]);
        add(receiver, 1, listed.flows, listed.bytes[1]);
    }
    // A host's entries in one group, and their bytes: as a sender, then as a receiver.
    let mut gross: FxHashMap<HostId, [(u32, u64); 2]> = FxHashMap::default();
    for group in &batch.others {
        let total = total(group).unwrap_or(0);
        let entries = [group.senders.len(), group.receivers.len()];
        let senders = group.senders.iter().map(|s| (0, s.host, s.bytes));
        let receivers = group.receivers.iter().map(|r| (1, r.host, r.bytes));
        for (side, host, bytes) in senders.chain(receivers) {
            let sum = &mut gross.entry(host).or_default()[side];
            let bytes = declared(bytes, total, entries[side]);
            *sum = (sum.0 + 1, sum.1.saturating_add(bytes));
        }
        for (host, own) in gross.drain() {
            // A flow is taken to be in proportion to the totals of its two ends.
            let (sends, receives) = (own[0].1, own[1].1);
            let local = u128::from(sends) * u128::from(receives) / u128::from(total.max(1));
            let local = local.min(sends.min(receives).into()) as u64;
            for side in 0..2 {
                let remote_ends = entries[1 - side] as u32 - own[1 - side].0;
                add(host, side, own[side].0 * remote_ends, own[side].1 - local);
            }
        }
    }
    loads.into_iter().collect()
}

#[cfg(test)]
mod tests {
    use smallvec::smallvec;

    use super::*;
    use crate::manifest::{Group, Receiver, Sender, Source};

    fn batch(flows: &[(HostId, HostId, u64)]) -> Batch {
        let group = |&(from, to, bytes): &(HostId, HostId, u64)| Group {
            senders: smallvec![Sender {
                host: from,
                source: Source::Partitioned {
                    path: String::new(),
                    index: String::new(),
                },
                late: false,
                bytes: Some(bytes),
            }],
            receivers: smallvec![Receiver {
                host: to,
                bytes: Some(bytes),
            }],
        };
        let groups = flows.iter().map(group).collect();
        Batch { groups }
    }

    #[test]
    fn flows_within_a_host_change_neither_size_nor_stakes() {
        let remote = [(0, 1, 100), (0, 2, 200), (1, 0, 260), (1, 2, 400)];
        let local = [(0, 0, 5000), (1, 1, 5000)];
        for batch in [batch(&remote), batch(&[&remote[..], &local].concat())] {
            let mut survey = Survey::new(Some(&batch), None);
            let size = survey.profile.size.unwrap();
            assert_eq!(
                (size.total, size.most_sent, size.most_received),
                (960, 660, 600)
            );
            assert!(survey.profile.mesh);
            let stakes = survey.stakes(&batch);
            let loads = stakes[&1].loads.map(|load| (load.flows, load.bytes));
            assert_eq!(loads, [(2, Some(660)), (1, Some(100))]);
            let marks: Vec<_> = stakes.into_values().map(|stake| stake.marks).collect();
            assert_eq!(marks, [0..5, 5..6, 6..32]);
        }
        assert!(!Survey::new(Some(&batch(&remote[..3])), None).profile.mesh);
    }

    #[test]
    fn listed_flows_count_by_pair_as_they_would_one_by_one() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..500 {
            let count = rng.usize(1..12);
            let flow = |_| (rng.u32(..3), rng.u32(..5), rng.u64(..1_000));
            let mut batch = batch(&Vec::from_iter((0..count).map(flow)));
            batch.groups[0].senders[0].bytes.take_if(|_| rng.bool());
            batch.groups[0].receivers[0].bytes.take_if(|_| rng.bool());
            let singly = Outline {
                pairs: Default::default(),
                others: batch.groups.iter().collect(),
                bytes: crate::control::shares::sizes::bytes(&batch),
            };
            let [ours, theirs] = [Outline::of(&batch), singly].map(|outline| {
                let mut hosts = Default::default();
                list_hosts(&outline, &mut hosts);
                let (mut islands, is_mesh) = (islands(&outline), is_mesh(&outline, &hosts));
                islands.sort();
                (
                    outline.bytes,
                    format!("{:?}", loads(&outline)),
                    islands,
                    is_mesh,
                    hosts,
                )
            });
            assert_eq!(ours, theirs);
        }
    }

    #[test]
    fn a_new_steward_deals_the_same_stakes() {
        let log = [&[(0, 1, 70)][..], &[(2, 1, 900), (3, 4, 50)], &[(0, 4, 9)]].map(batch);
        let mut survey = Survey::new(None, None);
        let first = log.each_ref().map(|batch| survey.stakes(batch));
        assert_eq!((first[0][&1].width, first[2][&4].width), (1, 2));
        assert_eq!((first[0][&1].spread, first[1][&1].spread), (false, true));
        survey.rewind();
        assert_eq!(log.each_ref().map(|batch| survey.stakes(batch)), first);
    }
}
