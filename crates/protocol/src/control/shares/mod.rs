//! Checks a batch, and cuts it into one part for each host.
//!
//! Invariants:
//!
//! 1. **The same log gives the same parts.** Cutting reads no clock and draws nothing, so a steward that takes
//!    over hands out what the last one did.
//! 2. **Each flow has one sender and one receiver** at each length of the log. Only a [reroute](routes) changes them.

mod feeds;
pub(super) mod footprint;
pub(super) mod layout;
#[cfg(test)]
mod model;
mod outline;
pub(super) mod packed_call;
pub mod routes;
pub(super) mod sizes;
pub(super) mod survey;

use std::collections::BTreeMap;
use std::sync::Arc;

use minicbor::{Decode, Encode};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use self::sizes::{declared, total, width};
use self::survey::Survey;
use super::chain::Chain;
use super::config::{MAX_EXPANDED_BATCH_BYTES, MAX_FLOWS};
use super::positional;
use super::record::Date;
use crate::manifest::{Batch, MAX_PATH_BYTES, Receiver, Source};
use crate::request::{Code, Error};
use crate::transport::{Level, Stake};
use crate::{FlowId, HostId, Nanos, Run, codec};

/// What one host does in one batch.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub struct Part {
    #[n(0)]
    pub batch: u32,
    #[n(1)]
    pub sends: Vec<Sends>,
    #[cbor(n(2), with = "positional::field")]
    pub receives: Vec<Receives>,
    /// Declared bytes to receive.
    #[n(3)]
    pub reserve: u64,
    #[n(4)]
    pub stake: Stake,
    /// Set if the part is what a reroute changes. The rest of it is then what the host gains.
    #[n(5)]
    pub change: Option<Box<Change>>,
    /// The call that named its sources, if it has any.
    #[n(6)]
    pub call: Option<Naming>,
    /// That call's [date](crate::control::record::Entry::date).
    #[n(7)]
    pub called: Option<Date>,
}

/// A batch or a reroute, as the sources that it names know it.
#[derive(Clone, Copy, Debug, Default, Encode, Decode)]
pub struct Naming {
    /// In the log.
    #[n(0)]
    pub position: u32,
    /// See [`Entry::is_binding`](crate::control::record::Entry::is_binding).
    #[n(1)]
    pub is_binding: bool,
}

/// What one reroute takes from a host in one batch, and what it does to the other ends of its flows.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub struct Change {
    /// The reroute's, in the log.
    #[n(0)]
    pub position: u32,
    /// Flows that it no longer receives, with the host that does, and their declared bytes.
    #[n(1)]
    pub leaving: Vec<(Receives, HostId)>,
    #[n(2)]
    pub unreserve: u64,
    /// The first flows of the sources that it no longer sends, and what those counted for.
    #[n(3)]
    pub closing: Vec<u32>,
    #[n(4)]
    pub flows_out: u64,
    #[n(5)]
    pub source_bytes: u64,
    #[n(6)]
    pub retargets: Vec<Retarget>,
    /// Flows that it receives from another host now, each with the one before.
    #[n(7)]
    pub barred: Vec<(u32, HostId)>,
    /// The first flows of the entries whose declared sizes no longer bind.
    #[n(8)]
    pub resized: Vec<u32>,
}

impl Change {
    pub fn flows_in(&self) -> u64 {
        self.leaving
            .iter()
            .map(|(run, _)| u64::from(run.count))
            .sum()
    }
}

/// New hosts for some of the targets of one group's sources.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Retarget {
    /// The first flow of each source.
    #[n(0)]
    pub firsts: Vec<u32>,
    #[n(1)]
    pub targets: Vec<(u32, HostId)>,
}

/// One host's sources that go to the same targets.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Sends {
    #[cbor(n(0), with = "codec::arc")]
    pub targets: Arc<Targets>,
    #[cbor(n(1), with = "feeds")]
    pub feeds: Vec<Feed>,
}

/// A group's receivers, and in a declared mesh their hosts' loads.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Targets {
    #[cbor(n(0), with = "positional::field")]
    pub hosts: Vec<HostId>,
    #[cbor(n(1), with = "positional::field")]
    pub loads: Vec<Level>,
}

/// A source, whose flow to target `r` has index `first + r`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Feed {
    pub first: u32,
    pub source: Source,
    pub late: bool,
    /// The declared total of its flows.
    pub bytes: Option<u64>,
}

/// One receiver's flows in one group.
#[derive(Clone, Copy, Debug, Encode, Decode, Serialize, Deserialize)]
pub struct Receives {
    #[n(0)]
    pub first: u32,
    #[n(1)]
    pub stride: u32,
    #[n(2)]
    pub count: u32,
    /// Their declared total.
    #[n(3)]
    pub bytes: Option<u64>,
}

impl Receives {
    /// With no declared size.
    pub fn of(run: &Run) -> Self {
        Self {
            first: run.first.index,
            stride: run.stride,
            count: run.count,
            bytes: None,
        }
    }

    pub fn indexes(self) -> impl Iterator<Item = u32> {
        (0..self.count).map(move |n| self.nth(n))
    }

    fn nth(self, n: u32) -> u32 {
        self.first.wrapping_add(n.wrapping_mul(self.stride))
    }

    /// The indexes of all `runs`, each with its run's position. Those of a group come sender by
    /// sender, since a large table is several times as quick in its keys' order.
    pub fn woven(runs: &[Self]) -> impl Iterator<Item = (usize, u32)> + '_ {
        let groups = runs.chunk_by(|a, b| (a.stride, a.count) == (b.stride, b.count));
        let mut passed = 0;
        groups.flat_map(move |group| {
            let first = passed;
            passed += group.len();
            let row = move |n| (first..).zip(group.iter().map(move |run| run.nth(n)));
            (0..group[0].count).flat_map(row)
        })
    }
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
        Receives::woven(&self.receives).map(|(_, index)| index)
    }

    /// The flows that it receives.
    pub fn runs(&self) -> impl Iterator<Item = Run> {
        let batch = self.batch;
        self.receives.iter().map(move |run| Run {
            first: FlowId {
                batch,
                index: run.first,
            },
            count: run.count,
            stride: run.stride,
        })
    }

    /// About how long it takes to make, or to send.
    pub fn work(&self) -> Nanos {
        let sends = (self.sends.iter()).map(|it| 500 * it.feeds.len() + 5 * it.targets.hosts.len());
        (1_000 + 50 * self.receives.len() + sends.sum::<usize>()) as u64
    }

    /// Leaves only what its host sends.
    pub fn drop_receives(&mut self) {
        (self.receives, self.reserve) = Default::default();
        if let Some(change) = &mut self.change {
            (
                change.leaving,
                change.unreserve,
                change.barred,
                change.resized,
            ) = Default::default();
        }
    }

    /// How many of its sources its call's answer needs the sums of.
    pub fn sums_needed(&self) -> usize {
        let feeds = self.sends.iter().flat_map(|sends| &sends.feeds);
        feeds.filter(|it| it.source.holds_call(it.late)).count()
    }

    pub fn source_bytes(&self) -> u64 {
        let feeds = self.sends.iter().flat_map(|sends| &sends.feeds);
        feeds.map(|feed| feed.source.expanded_bytes()).sum()
    }
}

/// Checks all but its hosts, and returns what it expands to.
pub fn check(batch: &Batch) -> Result<u64, Error> {
    let flows = flows(batch);
    if flows > MAX_FLOWS {
        let message = format!("the batch has {flows} flows, and the limit is {MAX_FLOWS}");
        return Err(Error::new(Code::TooLarge, message));
    }
    check_paths(batch.senders().map(|sender| &sender.source))?;
    let expanded = batch.expanded_bytes();
    if expanded > MAX_EXPANDED_BATCH_BYTES {
        let message = format!(
            "the batch expands to {expanded} bytes, and the limit is {MAX_EXPANDED_BATCH_BYTES}"
        );
        return Err(Error::new(Code::TooLarge, message));
    }
    Ok(expanded)
}

/// Every host that the batch names, some perhaps often.
pub fn hosts(batch: &Batch) -> impl Iterator<Item = HostId> {
    batch.groups.iter().flat_map(|group| {
        let senders = group.senders.iter().map(|sender| sender.host);
        senders.chain(group.receivers.iter().map(|receiver| receiver.host))
    })
}

pub fn check_paths<'a>(sources: impl Iterator<Item = &'a Source>) -> Result<(), Error> {
    let mut longest = 0;
    sources.for_each(|source| source.path_lengths(|length| longest = longest.max(length)));
    if longest > MAX_PATH_BYTES {
        let message = format!("a path has {longest} bytes, and the limit is {MAX_PATH_BYTES}");
        return Err(Error::new(Code::BadManifest, message));
    }
    Ok(())
}

fn unknown(host: HostId) -> String {
    format!("host {host} is not in the cluster's host list")
}

/// The front's check. It passes a host that has left, since the call may repeat one that took effect.
pub fn check_hosts(mut hosts: impl Iterator<Item = HostId>, chain: &Chain) -> Result<(), Error> {
    let found = hosts.find(|&host| !chain.may_have_used(host));
    found.map_or(Ok(()), |host| {
        Err(Error::new(Code::BadManifest, unknown(host)))
    })
}

/// The steward's check, of work that is new.
pub fn check_none_left(
    mut hosts: impl Iterator<Item = HostId>,
    chain: &Chain,
) -> Result<(), Error> {
    let left = |host| match chain.has_used(host) {
        true => format!("host {host} has left the cluster"),
        false => unknown(host),
    };
    let found = hosts.find(|&host| !chain.is_member(host) && chain.may_have_used(host));
    found.map_or(Ok(()), |host| {
        Err(Error::new(Code::BadManifest, left(host)))
    })
}

pub fn flows(batch: &Batch) -> u64 {
    batch.groups.iter().map(width).sum()
}

/// What sources have in common if they share a list of targets.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum SameTargets {
    Host(HostId),
    Group { first: u32 },
}

/// The position in the log just past the last reroute that these parts tell of.
pub fn routed(parts: &[Part]) -> u32 {
    let changes = parts.iter().filter_map(|part| part.change.as_ref());
    changes.map(|change| change.position + 1).max().unwrap_or(0)
}

/// Cuts the log's next batch into parts, for the hosts that are `wanted`.
pub fn split(
    survey: &mut Survey,
    number: u32,
    batch: Batch,
    wanted: impl Fn(HostId) -> bool,
) -> BTreeMap<HostId, Part> {
    let mut parts: FxHashMap<HostId, Part> = FxHashMap::default();
    // Where a host's sources for some targets are listed. Lone flows to one host share a list.
    let mut listed = FxHashMap::default();
    let mut first = 0u32;
    let mut stakes = survey.stakes(&batch);
    let load = |host| {
        stakes.get(&host)?.loads[1]
            .bytes
            .filter(|_| survey.profile.mesh)
    };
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
                    bytes: receiver.bytes,
                });
            }
        }
        let same = match &group.receivers[..] {
            [only] => SameTargets::Host(only.host),
            _ => SameTargets::Group { first },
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
                    .get_or_insert_with(|| list_targets(&group.receivers, load))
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
                bytes: sender.bytes,
            });
        }
        first += stride * count;
    }
    for (host, part) in &mut parts {
        (part.batch, part.stake) = (number, stakes.remove(host).unwrap_or_default());
    }
    parts.into_iter().collect()
}

fn list_targets(receivers: &[Receiver], load: impl Fn(HostId) -> Option<u64>) -> Arc<Targets> {
    let hosts: Vec<_> = receivers.iter().map(|r| r.host).collect();
    let level = |&host| load(host).map(Level::of);
    let loads = hosts.iter().map_while(level).collect();
    Arc::new(Targets { hosts, loads })
}
