//! Checks a batch, sizes it up, and cuts it into one part for each host.

use std::collections::BTreeMap;
use std::hash::Hash;
use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::config::MAX_FLOWS;
use super::placement::Placement;
use crate::manifest::{Batch, Group, Receiver, Source};
use crate::request::{Code, Error, Estimate};
use crate::transport::{Level, Load, Profile, Size};
use crate::{HostId, Ticket};

/// What one host does in one batch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Part {
    pub batch: u32,
    pub sends: Vec<Sends>,
    pub receives: Vec<Receives>,
    /// Declared bytes to receive.
    pub reserve: u64,
}

/// One host's sources that go to the same targets.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sends {
    pub targets: Arc<Targets>,
    pub feeds: Vec<Feed>,
}

/// A group's receivers, and their hosts' declared loads if those are known.
#[derive(Debug, Serialize, Deserialize)]
pub struct Targets {
    pub hosts: Vec<HostId>,
    pub loads: Vec<Level>,
}

/// A source, whose flow to target `r` has index `first + r`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Feed {
    pub first: u32,
    pub source: Source,
    pub late: bool,
}

/// One receiver's flows in one group.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Receives {
    first: u32,
    stride: u32,
    count: u32,
}

impl Part {
    pub fn flows_in(&self) -> u64 {
        self.receives.iter().map(|run| u64::from(run.count)).sum()
    }

    pub fn flows_out(&self) -> u64 {
        let of = |sends: &Sends| (sends.feeds.len() * sends.targets.hosts.len()) as u64;
        self.sends.iter().map(of).sum()
    }

    pub fn incoming(&self) -> impl Iterator<Item = u32> + '_ {
        self.receives.iter().flat_map(|run| {
            (0..run.count).map(|n| run.first.wrapping_add(n.wrapping_mul(run.stride)))
        })
    }
}

pub fn check(batch: &Batch, placement: &Placement) -> Result<(), Error> {
    let flows = flows(batch);
    if flows > MAX_FLOWS {
        let message = format!("the batch has {flows} flows, and the limit is {MAX_FLOWS}");
        return Err(Error::new(Code::TooLarge, message));
    }
    let mut hosts = batch.groups.iter().flat_map(|group| {
        let senders = group.senders.iter().map(|sender| sender.host);
        senders.chain(group.receivers.iter().map(|receiver| receiver.host))
    });
    match hosts.find(|&host| !placement.contains(host)) {
        Some(host) => {
            let message = format!("host {host} is not in the cluster's host list");
            Err(Error::new(Code::BadManifest, message))
        }
        None => Ok(()),
    }
}

pub fn flows(batch: &Batch) -> u64 {
    batch.groups.iter().map(width).sum()
}

/// The batch's bytes, if every group declares them.
pub fn bytes(batch: &Batch) -> Option<u64> {
    groups(batch).try_fold(0u64, |sum, (_, group)| {
        Some(sum.saturating_add(total(group)?))
    })
}

/// The sending and receiving host of each flow. `indexes` must be in ascending order.
pub fn ends<'a>(
    batch: &'a Batch,
    indexes: impl Iterator<Item = u32> + 'a,
) -> impl Iterator<Item = (u32, HostId, HostId)> + 'a {
    let mut groups = groups(batch).peekable();
    indexes.map_while(move |index| {
        let before =
            |(first, group): &(u32, &Group)| u64::from(*first) + width(group) <= index.into();
        while groups.next_if(before).is_some() {}
        let (first, group) = groups.peek()?;
        let (at, receivers) = (index.checked_sub(*first)? as usize, &group.receivers);
        let sender = group.senders[at / receivers.len()].host;
        Some((index, sender, receivers[at % receivers.len()].host))
    })
}

/// What is known of a coflow's size and shape when it is admitted.
pub struct Survey {
    pub profile: Profile,
    /// In order of host.
    loads: Vec<(HostId, Load)>,
}

impl Survey {
    pub fn new(ticket: Ticket, whole: Option<&Batch>, estimate: Option<Estimate>) -> Self {
        let mut survey = Self {
            profile: Profile {
                ticket,
                size: estimate.map(|estimate| Size {
                    total: estimate.total_bytes,
                    most_sent: estimate.bottleneck_bytes,
                    most_received: estimate.bottleneck_bytes,
                }),
                senders: 0,
                receivers: 0,
                mesh: false,
            },
            loads: Vec::new(),
        };
        if let Some(batch) = whole {
            survey.measure_shape(batch);
            if bytes(batch).is_some() {
                survey.measure_loads(batch);
            }
        }
        survey
    }

    pub fn load(&self, host: HostId) -> Option<Load> {
        let at = self.loads.binary_search_by_key(&host, |entry| entry.0);
        Some(self.loads[at.ok()?].1)
    }

    fn measure_shape(&mut self, batch: &Batch) {
        let groups = || groups(batch).map(|(_, group)| group);
        let from = distinct(groups().flat_map(|group| group.senders.iter().map(|s| s.host)));
        let to = distinct(groups().flat_map(|group| group.receivers.iter().map(|r| r.host)));
        let pairs = || {
            groups().flat_map(|group| {
                group
                    .senders
                    .iter()
                    .flat_map(|s| group.receivers.iter().map(|r| (s.host, r.host)))
            })
        };
        (self.profile.senders, self.profile.receivers) = (from as u32, to as u32);
        // A host knows its own progress, so it needs no flow to itself.
        let hosts = distinct(pairs().flat_map(|(from, to)| [from, to]));
        self.profile.mesh = groups().count() == 1
            || distinct(pairs().filter(|(from, to)| from != to)) == from * to - (from + to - hosts);
    }

    fn measure_loads(&mut self, batch: &Batch) {
        let mut loads: BTreeMap<HostId, Load> = BTreeMap::new();
        let mut gross: FxHashMap<HostId, (u64, u64)> = FxHashMap::default();
        for (_, group) in groups(batch) {
            let total = total(group).unwrap_or(0);

            for sender in &group.senders {
                let sum = &mut gross.entry(sender.host).or_default().0;
                *sum = sum.saturating_add(declared(sender.bytes, total, group.senders.len()));
            }
            for receiver in &group.receivers {
                let sum = &mut gross.entry(receiver.host).or_default().1;
                *sum = sum.saturating_add(declared(receiver.bytes, total, group.receivers.len()));
            }
            for (host, (sends, receives)) in gross.drain() {
                // A flow is taken to be in proportion to the totals of its two ends.
                let local = u128::from(sends) * u128::from(receives) / u128::from(total.max(1));
                let local = local.min(sends.min(receives).into()) as u64;
                let load = loads.entry(host).or_default();
                load.sends = load.sends.saturating_add(sends - local);
                load.receives = load.receives.saturating_add(receives - local);
            }
        }
        self.loads = loads.into_iter().collect();
        let loads = self.loads.iter().map(|entry| entry.1);
        self.profile.size = Some(Size {
            total: loads
                .clone()
                .map(|l| l.receives)
                .fold(0, u64::saturating_add),
            most_sent: loads.clone().map(|load| load.sends).max().unwrap_or(0),
            most_received: loads.map(|load| load.receives).max().unwrap_or(0),
        });
    }

    /// Cuts a batch into parts, for the hosts that are `wanted`.
    pub fn split(
        &self,
        number: u32,
        batch: Batch,
        wanted: impl Fn(HostId) -> bool,
    ) -> BTreeMap<HostId, Part> {
        let mut parts: BTreeMap<HostId, Part> = BTreeMap::new();
        // Where a host's sources for some targets are listed. Lone flows to one host share a list.
        let mut listed = FxHashMap::default();
        let mut first = 0u32;
        for group in batch.groups.into_iter().filter(|group| width(group) > 0) {
            let total = total(&group).unwrap_or(0);
            let (stride, count) = (group.receivers.len() as u32, group.senders.len() as u32);
            for (receiver, first) in group.receivers.iter().zip(first..) {
                if wanted(receiver.host) {
                    let part = parts.entry(receiver.host).or_default();
                    let bytes = declared(receiver.bytes, total, group.receivers.len());
                    part.reserve = part.reserve.saturating_add(bytes);
                    part.receives.push(Receives {
                        first,
                        stride,
                        count,
                    });
                }
            }
            let same = match &group.receivers[..] {
                [only] => (true, only.host.into()),
                _ => (false, first),
            };
            let mut targets = None;
            for (sender, first) in group
                .senders
                .into_iter()
                .zip((first..).step_by(stride as usize))
            {
                if !wanted(sender.host) {
                    continue;
                }
                let sends = &mut parts.entry(sender.host).or_default().sends;
                let at = *listed.entry((sender.host, same)).or_insert_with(|| {
                    let targets = targets
                        .get_or_insert_with(|| self.targets(&group.receivers))
                        .clone();
                    sends.push(Sends {
                        targets,
                        feeds: Vec::new(),
                    });
                    sends.len() - 1
                });
                let (source, late) = (sender.source, sender.late);
                sends[at].feeds.push(Feed {
                    first,
                    source,
                    late,
                });
            }
            first += stride * count;
        }
        parts.values_mut().for_each(|part| part.batch = number);
        parts
    }

    fn targets(&self, receivers: &[Receiver]) -> Arc<Targets> {
        let hosts: Vec<_> = receivers.iter().map(|r| r.host).collect();
        let level = |&host| self.load(host).map(|load| Level::of(load.receives));
        let loads = hosts.iter().map_while(level).collect();
        Arc::new(Targets { hosts, loads })
    }
}

/// The groups that have flows, each with the index of its first.
fn groups(batch: &Batch) -> impl Iterator<Item = (u32, &Group)> {
    let filled = batch.groups.iter().filter(|group| width(group) > 0);
    filled.scan(0u32, |next, group| {
        let first = *next;
        *next = first.saturating_add(width(group) as u32);
        Some((first, group))
    })
}

fn width(group: &Group) -> u64 {
    group.senders.len() as u64 * group.receivers.len() as u64
}

/// A group's size is declared if either of its sides is.
fn total(group: &Group) -> Option<u64> {
    let add = |sum: u64, bytes: Option<u64>| Some(sum.saturating_add(bytes?));
    let received = group.receivers.iter().map(|r| r.bytes).try_fold(0, add);
    received.or_else(|| group.senders.iter().map(|s| s.bytes).try_fold(0, add))
}

/// An entry's declared bytes, or else an even share of its group's.
fn declared(bytes: Option<u64>, total: u64, entries: usize) -> u64 {
    bytes.unwrap_or(total / entries as u64)
}

fn distinct<T: Eq + Hash>(items: impl Iterator<Item = T>) -> usize {
    let mut seen = FxHashSet::default();
    items.for_each(|item| _ = seen.insert(item));
    seen.len()
}
