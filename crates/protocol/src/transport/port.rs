//! The control plane's end of the transport: commands go in, and events come out.
//!
//! The two halves run apart, and meet only in [`Port::exchange`], which is short. So no manifest or
//! vote holds up a burst. What a port says of the transport is as of the last exchange.

mod gait;

use std::collections::{BTreeMap, VecDeque};

use rustc_hash::FxHashMap;

use self::gait::Stride;
use super::coflows::SavedFlows;
use super::pieces::{FlowCopy, Piece, StoredFlow};
use super::types::{Counters, Event, Gait, Offered, Outgoing, Profile, Stake};
use super::{Transport, bundle};
use crate::small_map::SmallMap;
use crate::{FlowId, FlowKey, HostId, Nanos, Ticket};

/// Room that the queues keep while they are empty.
pub(super) const KEPT: usize = 64;
/// A table of more flows than this is not freed within an exchange: a million take 20 ms.
const MOST_FREED: usize = 4_096;
/// So many events take as long as a command about one flow.
const EVENTS_PER_STEP: usize = 8;

/// Each stands for the method of [`Transport`] that has its name.
enum Command {
    Open(Box<Profile>),
    Extend(Ticket, Box<Stake>),
    Restore(StoredFlow),
    Send(Outgoing),
    SendTogether(Vec<Outgoing>),
    Cancel(FlowKey),
    Bar(FlowKey, Option<HostId>),
    Forget(FlowKey),
    Abandon(FlowKey),
    Keep(FlowKey, Box<FlowCopy>),
    Allow(Ticket, u64),
    /// Says whether a [`Notice::Closed`] is to follow.
    Close(Ticket, bool),
    StrainedTimeout(Nanos),
    Rack(Vec<HostId>),
    TryAgain(HostId),
    Acquit(HostId),
}

/// The flows that a small one may share a bundle with, so that it waits for no other disk or server.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Company {
    Source(u64),
    Disk(u64),
}

/// What a command can make old news.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Subject {
    Coflow(Ticket),
    /// That a coflow has bytes on the disk.
    Stored(Ticket),
    Incoming(FlowKey),
    Outgoing(FlowKey),
}

impl Command {
    fn ticket(&self) -> Option<Ticket> {
        match *self {
            Self::Open(ref profile) => Some(profile.ticket),
            Self::Extend(ticket, _) | Self::Allow(ticket, _) | Self::Close(ticket, _) => {
                Some(ticket)
            }
            Self::Restore(StoredFlow { key, .. })
            | Self::Send(Outgoing { key, .. })
            | Self::Cancel(key)
            | Self::Bar(key, _)
            | Self::Forget(key)
            | Self::Abandon(key)
            | Self::Keep(key, _) => Some(key.ticket),
            Self::SendTogether(ref flows) => Some(flows[0].key.ticket),
            Self::StrainedTimeout(_) | Self::Rack(_) | Self::TryAgain(_) | Self::Acquit(_) => None,
        }
    }

    fn outdates(&self) -> impl Iterator<Item = Subject> {
        let (one, flows) = match *self {
            Self::Send(Outgoing { key, .. }) | Self::Cancel(key) => {
                (Some(Subject::Outgoing(key)), &[][..])
            }
            Self::SendTogether(ref flows) => (None, &flows[..]),
            Self::Forget(key) | Self::Keep(key, _) => {
                (Some(Subject::Incoming(key.with_copy(0))), &[][..])
            }
            Self::Close(ticket, _) => (Some(Subject::Coflow(ticket)), &[][..]),
            _ => (None, &[][..]),
        };
        let stored = match *self {
            Self::Close(ticket, false) => Some(Subject::Stored(ticket)),
            _ => None,
        };
        (one.into_iter().chain(stored)).chain(flows.iter().map(|flow| Subject::Outgoing(flow.key)))
    }
}

impl Event {
    fn subjects(&self) -> [Subject; 2] {
        let (ticket, flow) = match *self {
            Self::Saved { key, .. } => {
                return [Subject::Stored(key.ticket), Subject::Incoming(key)];
            }
            Self::Changed { key, .. }
            | Self::Abandoned { key, .. }
            | Self::Claimed { key, .. }
            | Self::AppendEmpty(Piece { key, .. }) => {
                (key.ticket, Subject::Incoming(key.with_copy(0)))
            }
            Self::Delivered { key, .. } => (key.ticket, Subject::Outgoing(key)),
            Self::WantsRoom(ticket) => (ticket, Subject::Coflow(ticket)),
        };
        [Subject::Coflow(ticket), flow]
    }
}

/// Why a coflow's member wants to know how it stands on the links.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Question {
    /// For a client's status.
    Report,
    /// To tell whether it has stalled.
    Check,
    /// The same, for saved flows that go to another holder.
    Supply,
}

#[derive(Clone, Copy, Debug)]
pub enum Notice {
    Event(Event),
    /// Follows [`Port::ask`]. The port's account of the links is fresh while this is handled.
    Answer(Ticket, Question),
    /// Follows [`Port::close_and_count`], with the bytes that the coflow has received here, synced or not.
    Closed(Ticket, u64),
}

/// What a receiver has of one coflow.
#[derive(Clone, Copy, Default, PartialEq)]
struct Totals {
    offered: (u64, u64),
    saved_bytes: u64,
}

/// How the links stood when a question was last answered.
#[derive(Default)]
struct Links {
    /// For each coflow that was asked about: the one ahead of it, whether it waits for that, and whether
    /// for each link's budget.
    places: FxHashMap<Ticket, (Option<Ticket>, bool, [bool; 2])>,
    counters: Counters,
    loss_bound: bool,
    rack_bound: [bool; 2],
    suspects: Vec<HostId>,
    unheard: FxHashMap<HostId, Nanos>,
    stalled: Vec<u64>,
}

#[derive(Default)]
pub struct Port {
    /// A coflow takes no offers between the first of these that concerns it and the last of all.
    commands: VecDeque<Command>,
    /// Those about outgoing flows. They go after the others, and hold up no offer.
    sends: VecDeque<Command>,
    /// Small flows that go after those, gathered until the next exchange or cancellation.
    gathered: BTreeMap<(Ticket, u32, HostId, Company), Vec<Outgoing>>,
    /// Whether offers are to wait even after the last command, and whether any may be waiting.
    defers_offers: bool,
    has_deferred: bool,
    /// How many of the commands outdate each subject. An event from before them is dropped.
    outdated: FxHashMap<Subject, u32>,
    /// The commands close a coflow, and they drop flows that may come again at once.
    closes: bool,
    reopens: bool,
    questions: Vec<(Ticket, Question)>,
    notices: VecDeque<Notice>,
    silent: Vec<HostId>,
    /// Only for coflows that have any.
    totals: FxHashMap<Ticket, Totals>,
    /// The changes that led to those, until their member takes them.
    offered: FxHashMap<Ticket, Vec<Offered>>,
    /// Flows that are wholly saved, until their member takes them.
    saved: BTreeMap<Ticket, SmallMap<FlowId, FlowCopy>>,
    disk_bound: bool,
    strides: [Stride; 2],
    gaits: [Gait; 2],
    links: Links,
    /// Large tables of closed coflows, which the next poll frees.
    litter: Vec<SavedFlows>,
}

impl Port {
    fn command(&mut self, command: Command) {
        for subject in command.outdates() {
            *self.outdated.entry(subject).or_default() += 1;
        }
        match command {
            Command::Cancel(_) => {
                self.end_gathering();
                self.sends.push_back(command);
            }
            _ => self.commands.push_back(command),
        }
    }

    fn end_gathering(&mut self) {
        let gathered = std::mem::take(&mut self.gathered).into_values();
        self.sends.extend(gathered.map(Command::SendTogether));
    }

    pub fn open(&mut self, profile: Profile) {
        self.reopens |= self.closes;
        self.command(Command::Open(Box::new(profile)));
    }

    pub fn extend(&mut self, ticket: Ticket, stake: &Stake) {
        self.command(Command::Extend(ticket, Box::new(stake.clone())));
    }

    /// Call it once for each stored flow of a coflow that has just been opened.
    pub fn restore(&mut self, flow: StoredFlow) {
        let totals = self.totals.entry(flow.key.ticket).or_default();
        let (flows, bytes) = totals.offered;
        totals.offered = (flows + 1, bytes.saturating_add(flow.meta.length));
        totals.saved_bytes += flow.durable;
        (self.offered.entry(flow.key.ticket).or_default()).push(Offered {
            flow: flow.key.with_copy(0).flow,
            bytes: flow.meta.length.cast_signed(),
        });
        if let Some(copy) = flow.whole() {
            self.note_saved(flow.key.with_copy(0), copy);
        }
        self.command(Command::Restore(flow));
    }

    pub fn send(&mut self, flow: Outgoing) {
        self.send_from(flow, None);
    }

    /// The same for a flow whose source may be all on one local `disk`. A flow changes its length or
    /// its receiver only after it has been cancelled.
    pub fn send_from(&mut self, flow: Outgoing, disk: Option<u64>) {
        let subject = Subject::Outgoing(flow.key);
        let commands = self.outdated.entry(subject).or_default();
        *commands += 1;
        if flow.meta.length > bundle::MOST_FLOW_BYTES {
            return self.sends.push_back(Command::Send(flow));
        }
        let company = disk.map_or(Company::Source(flow.source.token), Company::Disk);
        let lot = (flow.key.ticket, flow.key.flow.batch, flow.to, company);
        let flows = self.gathered.entry(lot).or_default();
        let is_repeat = *commands > 1 && flows.iter().any(|it| it.key.flow == flow.key.flow);
        if flows.len() == bundle::MOST_FLOWS || is_repeat {
            let full = std::mem::replace(flows, Vec::with_capacity(flows.len()));
            self.sends.push_back(Command::SendTogether(full));
        }
        flows.push(flow);
    }

    pub fn cancel(&mut self, key: FlowKey) {
        self.command(Command::Cancel(key));
    }

    pub fn bar(&mut self, key: FlowKey, sender: Option<HostId>) {
        self.command(Command::Bar(key, sender));
    }

    /// The coflow's totals fall at the next exchange, which raises [`Event::WantsRoom`].
    /// The flow's next bytes go to the copy that `key` names.
    pub fn forget(&mut self, key: FlowKey) {
        self.take_saved(key.with_copy(0));
        self.reopens = true;
        self.command(Command::Forget(key));
    }

    /// Has an unfinished flow named by an [`Event::Abandoned`], so that it can be forgotten.
    pub fn abandon(&mut self, key: FlowKey) {
        self.command(Command::Abandon(key));
    }

    pub fn keep(&mut self, key: FlowKey, copy: FlowCopy) {
        self.take_saved(key);
        self.reopens = true;
        self.command(Command::Keep(key, Box::new(copy)));
    }

    pub fn allow(&mut self, ticket: Ticket, bytes: u64) {
        // Each saved flow brings one, and only the last counts.
        (self.commands).pop_back_if(|last| matches!(last, Command::Allow(t, _) if *t == ticket));
        self.command(Command::Allow(ticket, bytes));
    }

    pub fn close(&mut self, ticket: Ticket) {
        self.end(ticket, false);
    }

    /// Closes a coflow whose bytes stay on the disk. Each flow that has all come is still [saved](Event::Saved).
    pub fn close_and_count(&mut self, ticket: Ticket) {
        self.end(ticket, true);
    }

    fn end(&mut self, ticket: Ticket, counted: bool) {
        self.totals.remove(&ticket);
        self.offered.remove(&ticket);
        if self.totals.is_empty() {
            self.offered.shrink_to(KEPT);
            self.totals.shrink_to(KEPT);
        }
        if !counted {
            self.saved.remove(&ticket);
        }
        self.end_gathering();
        self.sends.retain(|send| {
            send.ticket() != Some(ticket) || {
                uncount(&mut self.outdated, send.outdates());
                false
            }
        });
        self.closes = true;
        self.command(Command::Close(ticket, counted));
    }

    pub fn set_strained_timeout(&mut self, timeout: Nanos) {
        self.command(Command::StrainedTimeout(timeout));
    }

    pub fn set_rack(&mut self, mates: Vec<HostId>) {
        self.command(Command::Rack(mates));
    }

    /// Takes the peers that have stopped answering. Their flows sleep until [`Port::try_again`].
    pub fn take_silent(&mut self) -> Vec<HostId> {
        std::mem::take(&mut self.silent)
    }

    /// Says that a silent peer has been heard from.
    pub fn try_again(&mut self, peer: HostId) {
        self.command(Command::TryAgain(peer));
    }

    /// Says that a burst for the peer could not be read, and never left.
    pub fn acquit(&mut self, peer: HostId) {
        self.command(Command::Acquit(peer));
    }

    /// Has a [`Notice::Answer`] follow.
    pub fn ask(&mut self, ticket: Ticket, question: Question) {
        self.questions.push((ticket, question));
    }

    /// How many of a coflow's flows are offered, begun or saved here, and their whole lengths.
    pub fn offered(&self, ticket: Ticket) -> (u64, u64) {
        self.totals.get(&ticket).map_or((0, 0), |sums| sums.offered)
    }

    /// Which flows have changed [`Port::offered`] since the last call.
    pub fn take_offered(&mut self, ticket: Ticket) -> Vec<Offered> {
        self.offered.remove(&ticket).unwrap_or_default()
    }

    /// A coflow's durable bytes here, those of restored and unfinished flows included.
    pub fn saved_bytes(&self, ticket: Ticket) -> u64 {
        self.totals.get(&ticket).map_or(0, |sums| sums.saved_bytes)
    }

    /// What a flow holds, if it is wholly saved here. The port then forgets it.
    pub fn take_saved(&mut self, key: FlowKey) -> Option<FlowCopy> {
        let flows = self.saved.get_mut(&key.ticket)?;
        let copy = flows.remove(&key.flow);
        if flows.is_empty() {
            self.saved.remove(&key.ticket);
        }
        copy
    }

    fn note_saved(&mut self, key: FlowKey, copy: FlowCopy) {
        self.saved
            .entry(key.ticket)
            .or_default()
            .insert(key.flow, copy);
    }

    pub fn has_saved(&self, key: FlowKey) -> bool {
        (self.saved.get(&key.ticket)).is_some_and(|flows| flows.contains_key(&key.flow))
    }

    pub fn disk_bound(&self) -> bool {
        self.disk_bound
    }

    /// How this host fares in sending, and in receiving and saving.
    pub fn gaits(&self) -> [Gait; 2] {
        self.gaits
    }

    /// The better-ranked coflow that is served instead. This and the next seven need an answer.
    pub fn ahead_of(&self, ticket: Ticket) -> Option<Ticket> {
        self.links.places.get(&ticket)?.0
    }

    pub fn is_queued_behind(&self, ticket: Ticket) -> bool {
        self.links.places.get(&ticket).is_some_and(|place| place.1)
    }

    pub fn counters(&self) -> Counters {
        self.links.counters
    }

    pub fn loss_bound(&self) -> bool {
        self.links.loss_bound
    }

    /// Whether it waits for its rack's link or for the budget of control bytes, in sending and in receiving.
    pub fn rack_bound(&self, ticket: Ticket) -> [bool; 2] {
        let place = self.links.places.get(&ticket);
        [0, 1].map(|way| self.links.rack_bound[way] || place.is_some_and(|place| place.2[way]))
    }

    pub fn suspects(&self, peer: HostId) -> bool {
        self.links.suspects.binary_search(&peer).is_ok()
    }

    /// For how long the peer has granted credit and got none of the data.
    pub fn unheard(&self, peer: HostId) -> Nanos {
        self.links.unheard.get(&peer).copied().unwrap_or(0)
    }

    pub fn is_stalled(&self, token: u64) -> bool {
        self.links.stalled.contains(&token)
    }

    /// Whether commands or questions wait for an exchange.
    #[inline]
    pub fn has_requests(&self) -> bool {
        let has_commands =
            !self.commands.is_empty() || !self.sends.is_empty() || !self.gathered.is_empty();
        has_commands || !self.questions.is_empty() || self.has_deferred
    }

    pub fn has_notices(&self) -> bool {
        let is_swollen = self.commands.capacity() + self.sends.capacity() > MOST_FREED;
        !self.notices.is_empty() || !self.silent.is_empty() || !self.litter.is_empty() || is_swollen
    }

    /// Whether the commands drop flows that may come again. The discards that go with them must
    /// then reach the disk's queue after the commands, and before those coflows take offers.
    pub fn reopens(&self) -> bool {
        self.reopens
    }

    /// While this is on, the coflows that commands concern take no offers, and hold back the flows
    /// that lacked room. So no byte that the commands allow can come.
    pub fn defer_offers(&mut self, on: bool) {
        self.defers_offers = on;
    }

    /// Takes the next notice if it is a current event that `pick` makes something of.
    pub fn poll_if<T>(&mut self, pick: impl FnOnce(&Event) -> Option<T>) -> Option<T> {
        let notice @ Notice::Event(event) = self.notices.front()? else {
            return None;
        };
        let picked = pick(event).filter(|_| is_current(notice, &self.outdated))?;
        self.notices.pop_front();
        Some(picked)
    }

    pub fn poll(&mut self) -> Option<Notice> {
        while let Some(notice) = self.notices.pop_front() {
            if is_current(&notice, &self.outdated) {
                return Some(notice);
            }
        }
        self.notices.shrink_to(KEPT);
        if !self.has_requests() {
            self.commands.shrink_to(KEPT);
            self.sends.shrink_to(KEPT);
            self.outdated.shrink_to(KEPT);
        }
        self.litter.clear();
        if !self.links.places.is_empty() {
            self.links.places = FxHashMap::default();
        }
        None
    }

    /// Takes the events, and hands over the commands, in at most so many `steps` of one flow each.
    /// Returns whether all commands have gone, but for those about outgoing flows. While
    /// [`Port::has_requests`], call it again before [`Port::poll`].
    pub fn exchange(&mut self, now: Nanos, net: &mut Transport, mut steps: usize) -> bool {
        net.receiver.count_arrivals(now, &mut net.common);
        self.silent.append(&mut net.take_silent());
        let events = std::iter::from_fn(|| net.poll_event());
        for event in events.take(steps.saturating_mul(EVENTS_PER_STEP)) {
            if is_current(&Notice::Event(event), &self.outdated) {
                if let Event::Saved { key, copy } = event {
                    self.note_saved(key, copy);
                }
                self.notices.push_back(Notice::Event(event));
            }
        }
        // An event that is left behind could not be told from those that follow the commands.
        if net.has_events() {
            steps = 0;
        }
        while steps > 0
            && let Some(command) = self.commands.front()
        {
            net.unready.extend(command.ticket());
            if let Command::Close(ticket, _) = *command {
                steps -= net.shed(ticket, steps);
            }
            if let Some(command) = self.commands.pop_front_if(|_| steps > 0) {
                self.apply(now, net, command);
                steps -= 1;
            }
        }
        let is_done = self.commands.is_empty();
        self.has_deferred = !is_done || self.defers_offers;
        if !self.has_deferred {
            net.make_ready();
        }
        if !is_done {
            return false;
        }
        (self.closes, self.reopens) = (false, false);
        self.end_gathering();
        while steps > 0
            && let Some(send) = self.sends.pop_front()
        {
            // A command that breaks up a bundle starts many flows.
            let (flows, before) = (send.outdates().count(), net.sender.len());
            self.apply(now, net, send);
            let started = net.sender.len().saturating_sub(before);
            steps = steps.saturating_sub(started.max(flows.div_ceil(EVENTS_PER_STEP)));
        }
        self.look_at(now, net);
        true
    }

    fn apply(&mut self, now: Nanos, net: &mut Transport, command: Command) {
        uncount(&mut self.outdated, command.outdates());
        match command {
            Command::Open(profile) => net.open(now, *profile),
            Command::Extend(ticket, stake) => net.extend(now, ticket, &stake),
            Command::Restore(flow) => {
                net.restore(flow);
                // The port has counted it already, and the coflow has yet to take offers.
                net.take_offered(flow.key.ticket);
            }
            Command::Send(flow) => net.send(now, flow),
            Command::SendTogether(flows) => net.send_together(now, &flows),
            Command::Cancel(key) => net.cancel(now, key),
            Command::Bar(key, sender) => net.bar(now, key, sender),
            Command::Forget(key) => {
                net.forget(key);
                net.receiver.last_writes.forget(key);
                self.recount(net, key.ticket);
            }
            Command::Abandon(key) => net.abandon(key),
            Command::Keep(key, copy) => {
                net.keep(key, *copy);
                net.receiver.last_writes.forget(key);
                self.recount(net, key.ticket);
            }
            Command::Allow(ticket, bytes) => net.allow(ticket, bytes),
            Command::Close(ticket, counted) => {
                if counted && net.common.coflows.slot(ticket).is_some() {
                    (self.notices).push_back(Notice::Closed(ticket, net.saved(ticket).1));
                }
                let coflows = &mut net.common.coflows;
                if let Some(slot) = coflows.slot(ticket)
                    && coflows.all[slot].saved.len() > MOST_FREED
                {
                    self.litter
                        .push(std::mem::take(&mut coflows.all[slot].saved));
                }
                net.close(ticket);
                if !counted {
                    net.receiver.last_writes.forget_all(ticket);
                }
            }
            Command::StrainedTimeout(timeout) => net.set_strained_timeout(timeout),
            Command::Rack(mates) => net.set_rack(mates),
            Command::TryAgain(peer) => net.try_again(now, peer),
            Command::Acquit(peer) => net.common.paths.acquit(peer),
        }
    }

    fn recount(&mut self, net: &mut Transport, ticket: Ticket) {
        net.touched.insert(ticket);
        (self.notices).push_back(Notice::Event(Event::WantsRoom(ticket)));
    }

    fn look_at(&mut self, now: Nanos, net: &mut Transport) {
        for ticket in std::mem::take(&mut net.touched) {
            let totals = Totals {
                offered: net.offered(ticket),
                saved_bytes: net.saved(ticket).1,
            };
            let offered = net.take_offered(ticket);
            if !offered.is_empty() {
                self.offered.entry(ticket).or_default().extend(offered);
            }
            match totals == Totals::default() {
                true => self.totals.remove(&ticket),
                false => self.totals.insert(ticket, totals),
            };
        }
        self.disk_bound = net.disk_bound();
        let ([up, down], link) = (net.real_rates(), net.common.config.link_bytes_per_s);
        let disks = net.receiver.window.unsynced.bytes_per_s();
        let (counters, [sends, saves]) = (&net.common.counters, &mut self.strides);
        self.gaits = [
            sends.gait(now, Some(up), link, counters.bytes_sent),
            saves.gait(
                now,
                disks.map(|it| it.min(down)),
                link,
                counters.bytes_saved,
            ),
        ];
        if self.questions.is_empty() {
            return;
        }
        for (ticket, question) in std::mem::take(&mut self.questions) {
            let by_budget = net.waits_for_budget(now, ticket);
            let place = (
                net.ahead_of(ticket),
                net.is_queued_behind(ticket),
                by_budget,
            );
            self.links.places.insert(ticket, place);
            self.notices.push_back(Notice::Answer(ticket, question));
        }
        self.links.counters = net.counters();
        self.links.loss_bound = net.loss_bound();
        self.links.rack_bound = net.common.rack.holds_back();
        self.links.stalled = net.sender.stalled_sources().collect();
        self.links.unheard = net.common.paths.unheard(now).collect();
        self.links.suspects = net.common.paths.suspects().collect();
        self.links.suspects.sort_unstable();
    }
}

fn uncount(outdated: &mut FxHashMap<Subject, u32>, subjects: impl Iterator<Item = Subject>) {
    for subject in subjects {
        let count = outdated.get_mut(&subject).expect("it was counted");
        *count -= 1;
        if *count == 0 {
            outdated.remove(&subject);
        }
    }
}

fn is_current(notice: &Notice, outdated: &FxHashMap<Subject, u32>) -> bool {
    let is_outdated = |subject| outdated.contains_key(subject);
    match notice {
        Notice::Event(event) => outdated.is_empty() || !event.subjects().iter().any(is_outdated),
        Notice::Answer(..) | Notice::Closed(..) => true,
    }
}
