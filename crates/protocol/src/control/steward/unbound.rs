//! Which sources are not bound, by the log alone. So every term finds the same.

use std::collections::{BTreeMap, BTreeSet};

use crate::control::context::Context;
use crate::control::context::turns::Pause;
use crate::control::record::receipt::Receipt;
use crate::control::record::{Entry, Log};
use crate::control::shares::routes::{Plans, Routed};
use crate::control::shares::sizes;
use crate::reroute::{Move, Reroute};
use crate::{FlowId, HostId};

/// The sources that [hold their calls](crate::manifest::Source::holds_call), whose present senders have no sum of them
/// in the log, and whose batches have no fate.
#[derive(Default)]
pub struct Unbound {
    /// How much of the log has been read.
    read: u32,
    plans: Plans,
    /// The reroute that is being read, and the batches that it has yet to be applied to.
    moving: Option<Box<(Reroute, BTreeSet<u32>)>>,
    /// The batches that have no fate.
    batches: BTreeSet<u32>,
    /// By first flow.
    sources: BTreeMap<FlowId, Named>,
    /// How many of them there are, by call and sender.
    counts: BTreeMap<(u32, HostId), u32>,
    /// The same by call alone.
    totals: BTreeMap<u32, usize>,
    /// A reroute may repeat a move under another number. It then stands for the earlier call, and so for its sender.
    repeats: BTreeSet<(u32, (u32, HostId))>,
    /// The calls that have ceased to wait for any sender.
    bound: BTreeSet<u32>,
    /// See [`Stats::looks`](crate::control::Stats::looks).
    looks: u64,
}

#[derive(Clone, Copy)]
struct Named {
    /// The position of the batch or the reroute that gave it its sender.
    call: u32,
    sender: HostId,
    is_moved: bool,
}

impl Unbound {
    /// The log's first `len` entries must have been chosen.
    pub fn read_up_to(&mut self, cx: &mut Context, log: &Log, len: u32) -> Result<(), Pause> {
        while self.read < len {
            let entry = log.get(self.read);
            match entry.batch_number() {
                Some(number) if log.settled_at(number).is_some_and(|at| at < len) => {}
                Some(number) => {
                    cx.spend(2 * entry.work())?;
                    self.take_batch(log, number)
                }
                None if entry.is_reroute() => self.take_reroute(cx, log)?,
                None => {
                    cx.spend(entry.work())?;
                    self.take_note(entry)
                }
            }
            self.read += 1;
        }
        Ok(())
    }

    /// The calls that have ceased to wait for any sender, since this was last asked.
    pub fn take_bound(&mut self) -> BTreeSet<u32> {
        std::mem::take(&mut self.bound)
    }

    pub fn take_looks(&mut self) -> u64 {
        std::mem::take(&mut self.looks)
    }

    /// The senders that the call at this position waits for, each after the call that gave it its sources.
    pub fn awaited(&self, call: u32) -> impl Iterator<Item = (u32, HostId)> {
        let own = self.counts.range((call, 0)..=(call, HostId::MAX));
        let repeated = self.repeats.range((call, (0, 0))..(call + 1, (0, 0)));
        let repeated = repeated
            .map(|it| it.1)
            .filter(|it| self.counts.contains_key(it));
        own.map(|it| *it.0).chain(repeated)
    }

    /// How many sources the call at this position has named.
    pub fn sources_of(&self, call: Option<u32>) -> usize {
        call.and_then(|it| self.totals.get(&it).copied())
            .unwrap_or(0)
    }

    /// This sender's in one batch, that no reroute has moved.
    pub fn sources(&self, batch: u32, sender: HostId) -> impl Iterator<Item = FlowId> {
        let all = self.sources.range(FlowId::all_of(batch));
        all.filter(move |it| it.1.sender == sender && !it.1.is_moved)
            .map(|it| *it.0)
    }

    fn take_batch(&mut self, log: &Log, number: u32) {
        self.batches.insert(number);
        self.looks += 1;
        let Some(batch) = log.get(self.read).unpack() else {
            return;
        };
        let flow = |index| FlowId {
            batch: number,
            index,
        };
        for (first, group) in sizes::groups(&batch) {
            let firsts = (first..).step_by(group.receivers.len());
            for (it, first) in group.senders.iter().zip(firsts) {
                let named = Named {
                    call: self.read,
                    sender: it.host,
                    is_moved: false,
                };
                self.set(flow(first), it.source.holds_call(it.late).then_some(named));
            }
        }
    }

    fn take_reroute(&mut self, cx: &mut Context, log: &Log) -> Result<(), Pause> {
        if self.moving.is_none() {
            cx.spend(log.get(self.read).work())?;
            let reroute = log.get(self.read).unpack_reroute();
            // A log that cannot be decoded fails its coflow.
            let (Some(reroute), Ok(())) = (reroute, self.plans.push(log, self.read)) else {
                return Ok(());
            };
            let named = reroute.senders.iter().map(|it| Some(it.hosts.flow?.batch));
            let batches = match named.collect::<Option<BTreeSet<_>>>() {
                Some(named) => &named & &self.batches,
                None => self.batches.clone(),
            };
            self.moving = Some(Box::new((reroute, batches)));
        }
        while let Some(moving) = &mut self.moving
            && let Some(&number) = moving.1.first()
        {
            let added = log.position_of(number);
            cx.spend(added.map_or(0, |at| self.plans.work_on(log.get(at))))?;
            moving.1.pop_first();
            self.take_moves(log, number);
        }
        if let Some(moving) = self.moving.take() {
            self.take_repeats(log, &moving.0);
        }
        Ok(())
    }

    /// Gives a batch's sources the senders that the last reroute has for them.
    fn take_moves(&mut self, log: &Log, number: u32) -> Option<()> {
        self.looks += 1;
        let position = log.position_of(number)?;
        let mut routed = Routed::in_log(log, position, log.get(position).unpack()?);
        let mut plans = Vec::from_iter(self.plans.concerning(number));
        let last = plans.pop()?;
        (plans.into_iter()).for_each(|plan| _ = routed.apply(plan, |_| false));
        for (sender, part) in routed.apply(last, |_| true).ok()? {
            let named = part.change.map(|change| Named {
                call: change.position,
                sender,
                is_moved: true,
            });
            for it in part.sends.iter().flat_map(|it| &it.feeds) {
                let first = FlowId {
                    batch: number,
                    index: it.first,
                };
                self.set(first, named.filter(|_| it.source.holds_call(it.late)));
            }
        }
        Some(())
    }

    fn take_repeats(&mut self, log: &Log, reroute: &Reroute) {
        for Move { to, flow, .. } in reroute.senders.iter().map(|it| it.hosts) {
            let earlier = match flow {
                Some(flow) => {
                    let entry = self.sources.range(..=flow).next_back();
                    Vec::from_iter(
                        entry
                            .filter(|it| it.0.batch == flow.batch)
                            .map(|it| it.1.call),
                    )
                }
                None => log.reroutes(),
            };
            let calls = earlier
                .into_iter()
                .filter(|&it| it < self.read)
                .map(|it| (it, to));
            let calls = calls.filter(|it| self.counts.contains_key(it));
            self.repeats.extend(calls.map(|it| (self.read, it)));
        }
    }

    fn take_note(&mut self, entry: &Entry) {
        if entry.is_fate() {
            self.batches.remove(&entry.number());
            let all = self.sources.range(FlowId::all_of(entry.number()));
            for first in Vec::from_iter(all.map(|it| *it.0)) {
                self.set(first, None);
            }
        }
        if self.sources.is_empty() {
            return;
        }
        for reopening in entry.unpack_reopenings().unwrap_or_default() {
            self.bind_if(reopening.sum.0, |it| it.sender == reopening.sender);
        }
        for receipt in entry.unpack_receipts().unwrap_or_default() {
            if let Receipt::Firsts(sums) = receipt {
                // A stand-in's opening is always a later one.
                (sums.iter()).for_each(|sum| self.bind_if(sum.0, |it| !it.is_moved));
            }
        }
    }

    fn bind_if(&mut self, first: FlowId, is_its: impl FnOnce(&Named) -> bool) {
        if self.sources.get(&first).is_some_and(is_its) {
            self.set(first, None);
        }
    }

    fn end_wait(&mut self, key: (u32, HostId)) {
        self.counts.remove(&key);
        let repeats = self.repeats.iter().filter(|it| it.1 == key).map(|it| it.0);
        for call in Vec::from_iter(repeats).into_iter().chain([key.0]) {
            if self.awaited(call).next().is_none() {
                self.bound.insert(call);
            }
        }
    }

    fn set(&mut self, first: FlowId, named: Option<Named>) {
        let old = match named {
            Some(named) => {
                *self.counts.entry((named.call, named.sender)).or_default() += 1;
                *self.totals.entry(named.call).or_default() += 1;
                self.sources.insert(first, named)
            }
            None => self.sources.remove(&first),
        };
        if let Some(key) = old.map(|it| (it.call, it.sender)) {
            match self.totals[&key.0] {
                1 => self.totals.remove(&key.0),
                total => self.totals.insert(key.0, total - 1),
            };
            match self.counts[&key] {
                1 => self.end_wait(key),
                count => _ = self.counts.insert(key, count - 1),
            }
        }
    }
}
