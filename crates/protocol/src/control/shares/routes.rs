//! Which host has each entry of a batch, once the log's reroutes are applied.
//!
//! A batch is always shared out as it was submitted, and each later reroute as a change to that. So
//! the rank stays, and every steward deals the same shares. An entry never returns to a host that
//! has had it. What a host was once told to give up therefore stays so, however late it hears.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};

use crate::control::chain::Chain;
use crate::control::record::{Entry, Log};
use crate::control::shares::{self, Change, Feed, Part, Receives, Retarget, Sends, Targets, sizes};
use crate::manifest::{Batch, Group, Source};
use crate::request::{Code, Error};
use crate::reroute::{Move, Reroute, SenderMove};
use crate::transport::Load;
use crate::{FlowId, HostId, Nanos};

const SENDS: usize = 0;
const RECEIVES: usize = 1;

/// A reroute, with its moves by what they name. Arrays are for senders, then receivers.
pub struct Plan {
    position: u32,
    reroute: Reroute,
    by_host: [FxHashMap<HostId, usize>; 2],
    by_flow: [BTreeMap<FlowId, usize>; 2],
}

impl Plan {
    pub fn new(position: u32, reroute: Reroute) -> Self {
        let (mut by_host, mut by_flow) = <([FxHashMap<_, _>; 2], [BTreeMap<_, _>; 2])>::default();
        let senders = reroute.senders.iter().map(|it| (SENDS, &it.hosts));
        let receivers = reroute.receivers.iter().map(|it| (RECEIVES, it));
        for (at, (side, one)) in senders.enumerate().chain(receivers.enumerate()) {
            match one.flow {
                Some(flow) => by_flow[side].insert(flow, at),
                None => by_host[side].insert(one.from, at),
            };
        }
        Self {
            position,
            reroute,
            by_host,
            by_flow,
        }
    }

    /// The moves that name a flow of this batch.
    fn named(&self, side: usize, batch: u32) -> impl Iterator<Item = (&FlowId, &usize)> {
        let flow = |index| FlowId { batch, index };
        self.by_flow[side].range(flow(0)..=flow(u32::MAX))
    }

    fn hosts(&self, side: usize, at: usize) -> Move {
        match side {
            SENDS => self.reroute.senders[at].hosts,
            _ => self.reroute.receivers[at],
        }
    }
}

/// A log's reroutes, by the batches that they may concern.
#[derive(Default)]
pub struct Plans {
    all: Vec<Plan>,
    /// Places in `all`: of those that move a whole host, and of the others by the batches that they name.
    general: Vec<usize>,
    named: BTreeSet<(u32, usize)>,
}

impl Plans {
    /// Those among the first `len` entries of the log.
    pub fn of(log: &Log, len: u32) -> Result<Self, Error> {
        let mut this = Self::default();
        for position in log.reroutes().into_iter().filter(|&at| at < len) {
            this.push(log, position)?;
        }
        Ok(this)
    }

    /// Adds the log's next reroute, which is at this position.
    pub fn push(&mut self, log: &Log, position: u32) -> Result<(), Error> {
        let reroute = log.get(position).unpack_reroute().ok_or_else(undecodable)?;
        let at = self.all.len();
        match reroute.moves().any(|one| one.flow.is_none()) {
            true => self.general.push(at),
            false => (self.named).extend(
                reroute
                    .moves()
                    .filter_map(|one| Some((one.flow?.batch, at))),
            ),
        }
        self.all.push(Plan::new(position, reroute));
        Ok(())
    }

    /// About how long it takes to unpack this batch and to apply those that concern it.
    pub fn work_on(&self, batch: &Entry) -> Nanos {
        batch.work() + batch.work() / 16 * self.concerning(batch.number()).len() as u64
    }

    /// In the log's order.
    pub fn concerning(&self, batch: u32) -> impl ExactSizeIterator<Item = &Plan> {
        let named = self.named.range((batch, 0)..=(batch, usize::MAX));
        let mut places = Vec::from_iter(named.map(|it| it.1).chain(self.general.iter().copied()));
        places.sort_unstable();
        places.into_iter().map(|at| &self.all[at])
    }
}

/// The entries of one group that move, each with the number of its move.
type Moving = [BTreeMap<usize, usize>; 2];

/// A batch, as some of the reroutes after it have left it.
pub struct Routed {
    number: u32,
    position: u32,
    pub batch: Batch,
    /// Each group's first flow.
    firsts: Vec<u32>,
    /// Group, side and entry, with a host that has had it.
    formers: FxHashSet<(usize, usize, usize, HostId)>,
    /// Groups with a source of another name, whose receivers' sizes are no longer promises.
    resized: FxHashSet<usize>,
    /// For each side, the position in the log from which no reroute moves its entries.
    fixed_from: [u32; 2],
}

impl Routed {
    pub fn new(number: u32, position: u32, mut batch: Batch) -> Self {
        (batch.groups).retain(|group| !group.senders.is_empty() && !group.receivers.is_empty());
        Self {
            number,
            position,
            firsts: sizes::groups(&batch).map(|(first, _)| first).collect(),
            batch,
            formers: FxHashSet::default(),
            resized: FxHashSet::default(),
            fixed_from: [u32::MAX; 2],
        }
    }

    /// The batch at this position. Once it is saved it needs no sender, and once it is dropped no host at all.
    pub fn in_log(log: &Log, position: u32, batch: Batch) -> Self {
        let number = log.get(position).number();
        let fixed_from = [log.settled_at(number), log.dropped_at(number)];
        Self {
            fixed_from: fixed_from.map(|at| at.unwrap_or(u32::MAX)),
            ..Self::new(number, position, batch)
        }
    }

    /// The batch with this number, as the first `len` entries of the log have it. `plans` are theirs.
    pub fn of(log: &Log, len: u32, plans: &Plans, number: u32) -> Option<Batch> {
        let position = log.position_of(number).filter(|&at| at < len)?;
        if log.dropped_at(number).is_some_and(|at| at < len) {
            return None;
        }
        let mut routed = Self::in_log(log, position, log.get(position).unpack()?);
        for plan in plans.concerning(number) {
            routed.apply(plan, |_| false).ok()?;
        }
        Some(routed.batch)
    }

    /// Applies the log's next reroute, and returns what that means for the hosts that are `wanted`.
    pub fn apply(
        &mut self,
        plan: &Plan,
        wanted: impl Fn(HostId) -> bool,
    ) -> Result<BTreeMap<HostId, Part>, Error> {
        let mut parts = Parts {
            all: BTreeMap::new(),
            batch: self.number,
            position: plan.position,
            wanted,
        };
        if plan.position > self.position {
            for (at, moving) in self.moving(plan)? {
                self.move_entries(plan, at, &moving, &mut parts)?;
            }
        }
        Ok(parts.all)
    }

    /// Refuses a move that would not take effect whole, or would have more rights than its caller.
    /// It is only for a new plan: one that is in the log was chosen, by whichever release.
    fn vet(&self, plan: &Plan, by_root: bool) -> Result<(), Error> {
        let moving = self.moving(plan)?;
        for side in [SENDS, RECEIVES] {
            for (&flow, &one) in plan.named(side, self.number) {
                if plan.position > self.fixed_from[side] {
                    let message = format!("batch {} has been saved or dropped", self.number);
                    return Err(Error::new(Code::Conflict, message));
                }
                let (at, entry) = self.find(flow, side).ok_or_else(|| no_flow(flow))?;
                let (group, wanted) = (&self.batch.groups[at], plan.hosts(side, one));
                let taken = moving.get(&at).and_then(|sides| sides[side].get(&entry));
                let files = |one: usize| {
                    let one = plan.reroute.senders.get(one).filter(|_| side == SENDS);
                    one.map(|one| (&one.source, one.late))
                };
                let reason = if host_of(group, side, entry) == wanted.from {
                    let is_same = |&other: &usize| {
                        plan.hosts(side, other).to == wanted.to && files(other) == files(one)
                    };
                    (!taken.is_some_and(is_same)).then(|| "has two moves that differ".into())
                } else {
                    let differs = |(source, late): (&Option<(Source, _)>, bool)| {
                        let now = &group.senders[entry];
                        let is_other = |(files, bytes): &(Source, _)| {
                            !cut_like(files.clone(), &now.source)
                                .is_ok_and(|it| it.unwrapped() == now.source.unwrapped())
                                || *bytes != now.bytes
                        };
                        source.as_ref().is_some_and(is_other) || (late && !now.late)
                    };
                    let to = wanted.to;
                    (files(one).is_some_and(differs))
                        .then(|| format!("is on host {to} already, and keeps its source there"))
                };
                if let Some(reason) = reason {
                    let FlowId { batch, index } = flow;
                    let message = format!("the entry of flow {index} of batch {batch} {reason}");
                    return Err(Error::new(Code::Conflict, message));
                }
            }
        }
        // A token is no user, and may have fewer rights than any.
        let by_token = plan.reroute.user.is_none() && !by_root;
        for (&at, sides) in moving.iter().filter(|_| by_token) {
            for (&entry, &one) in &sides[SENDS] {
                let source = &self.batch.groups[at].senders[entry].source;
                if let (Some(user), None) = (source.user(), &plan.reroute.senders[one].source) {
                    return Err(named_by(user, source));
                }
            }
        }
        Ok(())
    }

    fn moving(&self, plan: &Plan) -> Result<BTreeMap<usize, Moving>, Error> {
        let mut moving: BTreeMap<usize, Moving> = BTreeMap::new();
        for side in [SENDS, RECEIVES] {
            if plan.position > self.fixed_from[side] {
                continue;
            }
            let by_host = &plan.by_host[side];
            let groups = self.batch.groups.iter().take_while(|_| !by_host.is_empty());
            for (at, group) in groups.enumerate() {
                for entry in 0..entries(group, side) {
                    if let Some(&one) = by_host.get(&host_of(group, side, entry)) {
                        moving.entry(at).or_default()[side].insert(entry, one);
                    }
                }
            }
            let batch = self.number;
            for (&flow, &one) in plan.named(side, batch) {
                let (at, entry) = self.find(flow, side).ok_or_else(|| no_flow(flow))?;
                let (host, wanted) = (
                    host_of(&self.batch.groups[at], side, entry),
                    plan.hosts(side, one),
                );
                if host == wanted.from {
                    moving.entry(at).or_default()[side].insert(entry, one);
                } else if host != wanted.to {
                    let (verb, index) = (["sent", "received"][side], flow.index);
                    let message = format!("flow {index} of batch {batch} is {verb} by host {host}");
                    return Err(Error::new(Code::Conflict, message).at(host));
                }
            }
        }
        Ok(moving)
    }

    /// A flow's group, and its entry there.
    fn find(&self, flow: FlowId, side: usize) -> Option<(usize, usize)> {
        let at = (self.firsts.partition_point(|&first| first <= flow.index)).checked_sub(1)?;
        let (group, offset) = (
            &self.batch.groups[at],
            (flow.index - self.firsts[at]) as usize,
        );
        let entries = [
            offset / group.receivers.len(),
            offset % group.receivers.len(),
        ];
        (entries[SENDS] < group.senders.len()).then_some((at, entries[side]))
    }

    fn move_entries(
        &mut self,
        plan: &Plan,
        at: usize,
        moving: &Moving,
        parts: &mut Parts<impl Fn(HostId) -> bool>,
    ) -> Result<(), Error> {
        let group = &mut self.batch.groups[at];
        let shape = Grid::of(self.firsts[at], group);
        for side in [SENDS, RECEIVES] {
            for (&entry, &one) in &moving[side] {
                let Move { from, to, .. } = plan.hosts(side, one);
                if self.formers.contains(&(at, side, entry, to)) {
                    let (index, batch) = (shape.first_of(side, entry), self.number);
                    let message =
                        format!("flow {index} of batch {batch} cannot go back to host {to}");
                    return Err(Error::new(Code::Conflict, message).at(to));
                }
                self.formers.insert((at, side, entry, from));
            }
        }
        let renamed = |&one: &usize| plan.reroute.senders[one].source.is_some();
        let resized = moving[SENDS].values().any(renamed);
        if resized {
            self.resized.insert(at);
        }
        let checked = !self.resized.contains(&at);

        for (&entry, &one) in &moving[RECEIVES] {
            let (receiver, to) = (&mut group.receivers[entry], plan.hosts(RECEIVES, one).to);
            let run = shape.run(entry, receiver.bytes.filter(|_| checked));
            let reserve = sizes::declared(receiver.bytes, shape.total.unwrap_or(0), shape.stride);
            parts.change(std::mem::replace(&mut receiver.host, to), |change| {
                change.leaving.push((run, to));
                change.unreserve = change.unreserve.saturating_add(reserve);
            });
            parts.add(to, RECEIVES, shape.load(RECEIVES, reserve), |part| {
                part.receives.push(run);
                part.reserve = part.reserve.saturating_add(reserve);
            });
        }
        tell_of_other_ends(group, shape, moving, resized, parts);

        let hosts = group
            .receivers
            .iter()
            .map(|receiver| receiver.host)
            .collect();
        let targets = Arc::new(Targets {
            hosts,
            loads: Vec::new(),
        });
        for (&entry, &one) in &moving[SENDS] {
            let (sender, first) = (&mut group.senders[entry], shape.first_of(SENDS, entry));
            let SenderMove {
                hosts,
                source,
                late,
            } = &plan.reroute.senders[one];
            parts.change(std::mem::replace(&mut sender.host, hosts.to), |change| {
                change.closing.push(first);
                change.flows_out += shape.stride as u64;
                change.source_bytes += sender.source.expanded_bytes();
            });
            let (files, bytes) = (source.clone()).unwrap_or((sender.source.clone(), sender.bytes));
            let files = cut_like(files, &sender.source)?;
            (sender.source, sender.bytes) = (as_user(files, plan.reroute.user)?, bytes);
            sender.late = *late || (sender.late && source.is_none());
            let bytes = sizes::declared(bytes, shape.total.unwrap_or(0), shape.count);
            parts.add(hosts.to, SENDS, shape.load(SENDS, bytes), |part| {
                let feed = Feed {
                    first,
                    source: sender.source.clone(),
                    late: sender.late,
                    bytes: sender.bytes,
                };
                match part
                    .sends
                    .last_mut()
                    .filter(|sends| Arc::ptr_eq(&sends.targets, &targets))
                {
                    Some(sends) => sends.feeds.push(feed),
                    None => part.sends.push(Sends {
                        targets: targets.clone(),
                        feeds: vec![feed],
                    }),
                }
            });
        }
        Ok(())
    }
}

/// Tells the entries that stay of those that move. The group has its new receivers and old senders.
fn tell_of_other_ends(
    group: &Group,
    shape: Grid,
    moving: &Moving,
    resized: bool,
    parts: &mut Parts<impl Fn(HostId) -> bool>,
) {
    let staying = |side: usize| {
        let concerned = (0..entries(group, side)).take_while(move |_| !moving[1 - side].is_empty());
        concerned.filter(move |entry| !moving[side].contains_key(entry))
    };
    let mut sources: BTreeMap<HostId, Vec<u32>> = BTreeMap::new();
    for entry in staying(SENDS) {
        let firsts = sources.entry(group.senders[entry].host).or_default();
        firsts.push(shape.first_of(SENDS, entry));
    }
    let target = |&entry: &usize| (entry as u32, group.receivers[entry].host);
    for (host, firsts) in sources {
        parts.change(host, |change| {
            let targets = moving[RECEIVES].keys().map(target).collect();
            change.retargets.push(Retarget { firsts, targets });
        });
    }
    for column in staying(RECEIVES) {
        parts.change(group.receivers[column].host, |change| {
            let former = |&row: &usize| {
                (
                    shape.first_of(SENDS, row) + column as u32,
                    group.senders[row].host,
                )
            };
            change.barred.extend(moving[SENDS].keys().map(former));
            change
                .resized
                .extend(resized.then(|| shape.first_of(RECEIVES, column)));
        });
    }
}

/// A group's flows.
#[derive(Clone, Copy)]
struct Grid {
    first: u32,
    stride: usize,
    count: usize,
    total: Option<u64>,
}

impl Grid {
    fn of(first: u32, group: &Group) -> Self {
        Self {
            first,
            stride: group.receivers.len(),
            count: group.senders.len(),
            total: sizes::total(group),
        }
    }

    fn first_of(self, side: usize, entry: usize) -> u32 {
        self.first + (entry * [self.stride, 1][side]) as u32
    }

    fn run(self, entry: usize, bytes: Option<u64>) -> Receives {
        Receives {
            first: self.first_of(RECEIVES, entry),
            stride: self.stride as u32,
            count: self.count as u32,
            bytes,
        }
    }

    fn load(self, side: usize, bytes: u64) -> Load {
        Load {
            flows: [self.stride, self.count][side] as u32,
            bytes: self.total.and(Some(bytes)),
        }
    }
}

/// What one reroute means for each host in one batch.
struct Parts<F> {
    all: BTreeMap<HostId, Part>,
    batch: u32,
    position: u32,
    wanted: F,
}

impl<F: Fn(HostId) -> bool> Parts<F> {
    fn of(&mut self, host: HostId) -> Option<&mut Part> {
        let fresh = || {
            let mut part = Part {
                batch: self.batch,
                ..Part::default()
            };
            part.change.get_or_insert_default().position = self.position;
            part.stake.loads = [Load {
                flows: 0,
                bytes: Some(0),
            }; 2];
            part
        };
        (self.wanted)(host).then(|| self.all.entry(host).or_insert_with(fresh))
    }

    fn change(&mut self, host: HostId, edit: impl FnOnce(&mut Change)) {
        if let Some(change) = self.of(host).and_then(|part| part.change.as_mut()) {
            edit(change);
        }
    }

    fn add(&mut self, host: HostId, side: usize, more: Load, edit: impl FnOnce(&mut Part)) {
        if let Some(part) = self.of(host) {
            let load = &mut part.stake.loads[side];
            load.flows += more.flows;
            load.bytes = (load.bytes.zip(more.bytes)).map(|(had, more)| had.saturating_add(more));
            edit(part);
        }
    }
}

fn entries(group: &Group, side: usize) -> usize {
    [group.senders.len(), group.receivers.len()][side]
}

fn host_of(group: &Group, side: usize, entry: usize) -> HostId {
    match side {
        SENDS => group.senders[entry].host,
        _ => group.receivers[entry].host,
    }
}

/// Readers find a range's partitions by the bounds of its shuffle, so a stand-in's files have the same.
fn cut_like(files: Source, former: &Source) -> Result<Source, Error> {
    let Some(bounds) = former.bounds() else {
        return Ok(files);
    };
    let message = "a sender of a shuffle with partitions needs path and index";
    files
        .with_bounds(bounds)
        .ok_or_else(|| Error::new(Code::BadManifest, message))
}

/// Files that keep their names must be open both to whoever named them and to whoever moves them.
fn as_user(source: Source, mover: Option<u32>) -> Result<Source, Error> {
    match (&source, mover) {
        (Source::AsUser { user, .. }, Some(mover)) if *user != mover => {
            Err(named_by(*user, &source))
        }
        (Source::AsUser { .. }, _) | (_, None) => Ok(source),
        (_, Some(user)) => Ok(Source::AsUser {
            user,
            source: source.into(),
        }),
    }
}

fn named_by(user: u32, source: &Source) -> Error {
    let name = source.name();
    let message = format!("user {user} named {name:?}, so give a source of your own");
    Error::new(Code::SourceForbidden, message)
}

pub fn undecodable() -> Error {
    Error::new(Code::BadManifest, "a batch or a reroute cannot be decoded")
}

pub fn wrong_host(FlowId { batch, index }: FlowId, receiver: HostId) -> Error {
    let message = format!("flow {index} of batch {batch} goes to host {receiver}");
    Error::new(Code::WrongHost, message).at(receiver)
}

pub fn no_flow(FlowId { batch, index }: FlowId) -> Error {
    let message = format!("the coflow has no flow {index} in batch {batch}");
    Error::new(Code::NotFound, message)
}

/// What a batch counts for in a reroute's cost beside its expanded bytes, for each reroute that concerns it.
const BYTES_PER_PASS: u64 = 4;

/// Finds out whether a reroute can follow a log, an entry at a time.
pub struct Check {
    new: Plan,
    /// Its caller may send any file.
    by_root: bool,
    plans: Plans,
    /// The positions still to be looked at, last first: the log's reroutes, and then the batches that it may concern.
    left: Vec<u32>,
    /// What those batches have come to so far.
    pub bytes: u64,
}

impl Check {
    pub fn new(log: &Log, reroute: Reroute, by_root: bool) -> Result<Self, Error> {
        let position = |flow: FlowId| log.position_of(flow.batch).ok_or_else(|| no_flow(flow));
        let named = reroute.moves().filter_map(|one| one.flow).map(position);
        let mut left = Vec::from_iter(named.collect::<Result<BTreeSet<_>, _>>()?);
        if reroute.moves().any(|one| one.flow.is_none()) {
            left =
                Vec::from_iter((0..log.len()).filter(|&at| log.get(at).batch_number().is_some()));
        }
        left.splice(..0, log.reroutes());
        left.reverse();
        Ok(Self {
            new: Plan::new(log.len(), reroute),
            by_root,
            plans: Plans::default(),
            left,
            bytes: 0,
        })
    }

    /// The most that [`Self::bytes`] can come to.
    pub fn most_bytes(log: &mut Log) -> u64 {
        let passes = u64::from(log.len()) * (log.reroutes().len() as u64 + 1);
        log.expanded_bytes() + BYTES_PER_PASS * passes
    }

    /// About how long the next step takes, unless the reroute has passed.
    pub fn next_work(&self, log: &Log) -> Option<Nanos> {
        Some(self.plans.work_on(log.get(*self.left.last()?)))
    }

    pub fn step(&mut self, log: &Log) -> Result<(), Error> {
        let Some(position) = self.left.pop() else {
            return Ok(());
        };
        let entry = log.get(position);
        let Some(number) = entry.batch_number() else {
            return self.plans.push(log, position);
        };
        let batch = entry.unpack().ok_or_else(undecodable)?;
        let mut plans = self.plans.concerning(number);
        self.bytes += batch.expanded_bytes() + BYTES_PER_PASS * (plans.len() as u64 + 1);
        let mut routed = Routed::in_log(log, position, batch);
        plans.try_for_each(|plan| routed.apply(plan, |_| false).map(drop))?;
        routed.vet(&self.new, self.by_root)?;
        routed.apply(&self.new, |_| false).map(drop)
    }
}

#[cfg(test)]
pub fn check(log: &Log, reroute: Reroute, by_root: bool) -> Result<(), Error> {
    let mut check = Check::new(log, reroute, by_root)?;
    (0..log.len()).try_for_each(|_| check.step(log))
}

/// Refuses a reroute that no coflow could take.
pub fn check_alone(reroute: &Reroute, chain: &Chain) -> Result<(), Error> {
    shares::check_paths(reroute.sources())?;
    shares::check_hosts(reroute.moves().map(|one| one.to), chain)?;
    let unnamed = |it: &SenderMove| it.source.is_some() && it.hosts.flow.is_none();
    let reason = if reroute.moves().next().is_none() {
        "the reroute has no senders or receivers".into()
    } else if let Some(one) = reroute.moves().find(|one| one.from == one.to) {
        format!("host {} cannot stand in for itself", one.to)
    } else if reroute.senders.iter().any(unnamed) {
        "a new source is for one entry, so name one of its flows".into()
    } else if has_repeats(reroute.senders.iter().map(|it| &it.hosts))
        || has_repeats(reroute.receivers.iter())
    {
        "the reroute names a host or a flow twice on one side".into()
    } else {
        return Ok(());
    };
    Err(Error::new(Code::BadManifest, reason))
}

fn has_repeats<'a>(mut moves: impl Iterator<Item = &'a Move>) -> bool {
    let mut seen = FxHashSet::default();
    !moves.all(|one| seen.insert(one.flow.ok_or(one.from)))
}

#[cfg(test)]
#[test]
fn a_move_widens_no_users_rights() {
    let plain = || Source::Extents {
        extents: Default::default(),
        crc32c: None,
    };
    let of = |user| Source::AsUser {
        user,
        source: plain().into(),
    };
    assert_eq!(as_user(plain(), None), Ok(plain()));
    for (source, mover) in [(plain(), Some(1)), (of(1), Some(1)), (of(1), None)] {
        assert_eq!(as_user(source, mover), Ok(of(1)));
    }
    assert!(as_user(of(1), Some(2)).is_err());
}

#[cfg(test)]
#[test]
fn a_new_reroute_takes_effect_whole_and_with_its_callers_rights() {
    use crate::manifest::{Receiver, Sender};

    let file = |name: &str| Source::Partitioned {
        path: name.into(),
        index: name.into(),
    };
    let sender = Sender {
        host: 3,
        source: file("/a"),
        late: false,
        bytes: None,
    };
    let receivers = (0..2).map(|host| Receiver { host, bytes: None }).collect();
    let senders = [sender].into();
    let mut batch = Batch {
        groups: vec![Group { senders, receivers }],
    };
    batch.limit_to(7);
    let one = |to, index, name: Option<&str>, late| SenderMove {
        hosts: Move {
            from: 3,
            to,
            flow: Some(FlowId { batch: 0, index }),
        },
        source: name.map(|name| (file(name), None)),
        late,
    };
    let plan = |senders: &[SenderMove], user| Reroute {
        senders: senders.into(),
        receivers: Vec::new(),
        user,
    };
    let code = |log: &Log, plan, by_root| check(log, plan, by_root).err().map(|it| it.code);
    let mut log = Log::from_iter([Entry::pack(0, &batch).unwrap()]);
    let (by_name, named) = (one(5, 0, None, false), one(5, 0, Some("/b"), false));
    let (conflict, forbidden) = (Some(Code::Conflict), Some(Code::SourceForbidden));
    for (moves, user, by_root, expected) in [
        (vec![by_name.clone()], Some(7), false, None),
        (vec![by_name.clone()], None, true, None),
        (vec![by_name.clone()], None, false, forbidden),
        (vec![named.clone()], None, false, None),
        (
            vec![by_name.clone(), one(5, 1, None, false)],
            None,
            true,
            None,
        ),
        (
            vec![by_name.clone(), one(6, 1, None, false)],
            None,
            true,
            conflict,
        ),
        (
            vec![named.clone(), one(5, 1, None, false)],
            None,
            true,
            conflict,
        ),
    ] {
        assert_eq!(
            code(&log, plan(&moves, user), by_root),
            expected,
            "{moves:?}"
        );
    }
    let first = plan(std::slice::from_ref(&named), Some(7));
    log.push(Entry::pack_reroute(0, &first).unwrap());
    for (again, expected) in [
        (by_name, None),
        (named, None),
        (one(5, 0, Some("/c"), false), conflict),
        (one(5, 0, None, true), conflict),
    ] {
        assert_eq!(code(&log, plan(&[again], Some(7)), false), expected);
    }
}
