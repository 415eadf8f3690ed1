//! The uplink's half of the matching. It wants its peers in order, down to the first that says
//! `go`, and plans what the lanes send to that one.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use super::progress::{Report, Side};
use super::wire::{Epoch, Frame, Handle, is_stale};
use super::{Chunk, Event, Outgoing, PATIENCE, Plan, Run, Shared};
use crate::{FlowKey, HostId, MILLISECOND, Nanos, SECOND, Ticket};

/// A want is repeated after this long without an answer, and then less often.
const RETRY: Nanos = 4 * MILLISECOND;
/// An answered want is repeated in case the receiver forgot it.
const REFRESH: Nanos = 2 * PATIENCE;
/// A flow that was all sent this long ago is asked after.
const PROBE_AFTER: Nanos = SECOND;
/// A plan lasts the lanes this long if the engine is held up.
const PLAN_TIME: Nanos = 10 * MILLISECOND;
const MOST_HANDOVER: Nanos = 4 * MILLISECOND;
const WANT_TIME: Nanos = 500 * crate::MICROSECOND;
/// A starved coflow's turn needs no `go`. Turns take at most 3% of the uplink.
const TURN_BYTES: u64 = 8 << 10;
const PLAN_RUNS: usize = 96;
const REPORT_TIME: Nanos = MILLISECOND;

struct Flow {
    spec: Outgoing,
    /// The end of what the lanes have claimed, and the furthest that it has been.
    sent: u64,
    counted: u64,
    state: State,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// In its pair's queue.
    Waiting,
    /// In `tail` or `local`, where it needs no `go`.
    Committed,
    Sent,
}

/// One coflow's waiting flows to one peer.
struct Pair {
    ticket: Ticket,
    flows: VecDeque<Handle>,
    bytes: u64,
    far_load: u8,
    /// The peer is known to have the coflow open.
    open: bool,
}

#[derive(Default)]
struct Peer {
    pairs: Vec<Pair>,
    want: Option<Want>,
    /// The latest answer's epoch.
    heard: Option<Epoch>,
    go: bool,
}

#[derive(Clone, Copy)]
struct Want {
    ticket: Ticket,
    /// The first statement of this spell of wanting, and the first for this ticket.
    spell: Epoch,
    since: Epoch,
    left: u8,
    using: bool,
    /// Statements since the last answer.
    unanswered: u8,
    asked_at: Nanos,
    due: Nanos,
}

#[derive(Default)]
pub(super) struct Sender {
    flows: FxHashMap<Handle, Flow>,
    handles: FxHashMap<FlowKey, Handle>,
    last_handle: Handle,
    peers: FxHashMap<HostId, Peer>,
    /// The ends of pairs whose `go` has been passed on.
    tail: VecDeque<Handle>,
    local: VecDeque<Handle>,
    probes: VecDeque<(Nanos, Handle)>,
    matched: Option<(HostId, Ticket)>,
    next_retry: Option<Nanos>,
    /// How long answers take of late, queues and busy cores included.
    round_trip: Nanos,
    /// The flow that has a turn and where that ends, and when to look for the next.
    turn: Option<(Handle, u64)>,
    next_turn: Option<Nanos>,
    pub stirred: bool,
    replan: bool,
}

impl Sender {
    pub fn add(&mut self, shared: &mut Shared, spec: Outgoing) {
        if let Some(left) = spec.receiver_load {
            let hear =
                |p: &mut super::progress::Progress| p.hear_left(spec.to, Side::Receives, left);
            shared.coflows.update(spec.key.ticket, hear);
        }
        let counted = self.remove(spec.key).map_or(0, |old| old.counted);
        self.enqueue(shared, spec, 0, counted);
    }

    fn enqueue(&mut self, shared: &Shared, spec: Outgoing, sent: u64, counted: u64) {
        self.last_handle += 1;
        let (handle, ticket) = (self.last_handle, spec.key.ticket);
        let state = if spec.to == shared.host {
            self.local.push_back(handle);
            State::Committed
        } else {
            let pairs = &mut self.peers.entry(spec.to).or_default().pairs;
            let at = pairs.iter().rposition(|pair| pair.ticket == ticket);
            let at = at.unwrap_or_else(|| {
                pairs.push(Pair {
                    ticket,
                    flows: VecDeque::new(),
                    bytes: 0,
                    far_load: spec.receiver_load.map_or(0, |load| load.step()),
                    open: false,
                });
                pairs.len() - 1
            });
            pairs[at].flows.push_back(handle);
            pairs[at].bytes += spec.meta.length - sent;
            State::Waiting
        };
        self.handles.insert(spec.key, handle);
        self.flows.insert(
            handle,
            Flow {
                spec,
                sent,
                counted,
                state,
            },
        );
        self.stirred = true;
    }

    fn remove(&mut self, key: FlowKey) -> Option<Flow> {
        let handle = self.handles.remove(&key)?;
        self.unlist(handle);
        self.flows.remove(&handle)
    }

    /// Takes a flow out of whichever queue has it.
    fn unlist(&mut self, handle: Handle) {
        let take = |queue: &mut VecDeque<Handle>| {
            let at = queue.iter().position(|&listed| listed == handle);
            at.and_then(|at| queue.remove(at))
        };
        let Some(flow) = self.flows.get_mut(&handle) else {
            return;
        };
        match std::mem::replace(&mut flow.state, State::Sent) {
            State::Sent => return,
            State::Committed => _ = take(&mut self.tail).or_else(|| take(&mut self.local)),
            State::Waiting => {
                let peer = self
                    .peers
                    .get_mut(&flow.spec.to)
                    .expect("a waiting flow has a peer");
                let pair = peer
                    .pair(flow.spec.key.ticket)
                    .expect("a waiting flow has a pair");
                take(&mut pair.flows);
                pair.bytes -= flow.spec.meta.length - flow.sent;
                if pair.flows.is_empty() {
                    peer.pairs.retain(|pair| !pair.flows.is_empty());
                }
            }
        }
        self.stirred = true;
    }

    pub fn cancel(&mut self, key: FlowKey) {
        self.remove(key);
    }

    pub fn close(&mut self, ticket: Ticket) {
        let keys = self.handles.keys().filter(|key| key.ticket == ticket);
        let mut flows: Vec<_> = keys.map(|key| (self.handles[key], *key)).collect();
        flows.sort_unstable();
        flows.into_iter().for_each(|(_, key)| self.cancel(key));
    }

    /// The lanes have taken a flow's bytes up to `end`.
    pub fn handle_claimed(&mut self, now: Nanos, shared: &mut Shared, handle: Handle, end: u64) {
        self.stirred = true;
        let Some(flow) = self.flows.get_mut(&handle) else {
            return;
        };
        let Outgoing { key, to, meta, .. } = flow.spec;
        let (bytes, new_bytes) = (
            end.saturating_sub(flow.sent),
            end.saturating_sub(flow.counted),
        );
        flow.sent += bytes;
        flow.counted += new_bytes;
        shared.counters.bytes_sent += bytes;
        self.turn.take_if(|turn| turn.0 == handle);
        if let Some(coflow) = shared.coflows.all.get_mut(&key.ticket) {
            coflow.last_sent = now;
        }
        shared.coflows.advance(key, Side::Sends, to, new_bytes);
        if flow.state == State::Waiting
            && let Some(pair) = self
                .peers
                .get_mut(&to)
                .and_then(|peer| peer.pair(key.ticket))
        {
            pair.bytes -= bytes;
        }
        if end == meta.length {
            self.unlist(handle);
            self.probes.push_back((now + PROBE_AFTER, handle));
        }
    }

    pub fn handle_saved(
        &mut self,
        shared: &mut Shared,
        from: HostId,
        key: FlowKey,
        report: Report,
    ) {
        if self.flow(key).is_some_and(|flow| flow.spec.to == from)
            && let Some(flow) = self.remove(key)
        {
            let skipped = flow.spec.meta.length.saturating_sub(flow.counted);
            shared.coflows.advance(key, Side::Sends, from, skipped);
            shared
                .coflows
                .hear(key.ticket, from, Side::Receives, report);
            shared.events.push_back(Event::Delivered { key });
            while self
                .probes
                .pop_front_if(|probe| !self.flows.contains_key(&probe.1))
                .is_some()
            {}
        }
    }

    fn flow(&self, key: FlowKey) -> Option<&Flow> {
        self.flows.get(self.handles.get(&key)?)
    }

    pub fn handle_missing(&mut self, shared: &mut Shared, from: HostId, key: FlowKey, offset: u64) {
        let lacks = |flow: &Flow| {
            flow.spec.to == from && flow.state == State::Sent && offset <= flow.spec.meta.length
        };
        if self.flow(key).is_some_and(lacks)
            && let Some(flow) = self.remove(key)
        {
            shared.counters.bytes_lost += flow.spec.meta.length - offset;
            self.enqueue(shared, flow.spec, offset, flow.counted);
        }
    }

    pub fn handle_answer(&mut self, now: Nanos, shared: &mut Shared, from: HostId, frame: Frame) {
        let Frame::Answer {
            want: about,
            epoch,
            go,
            ask,
            report,
        } = frame
        else {
            return;
        };
        let peer = self.peers.entry(from).or_default();
        if peer.heard.is_some_and(|heard| is_stale(epoch, heard)) {
            return;
        }
        peer.heard = Some(epoch);
        let Some(want) = &mut peer.want else {
            if ask {
                let epoch = shared.next_epoch();
                shared.outbox.push(from, Frame::Unwant { epoch });
            }
            return;
        };
        if ask {
            want.due = now;
            self.stirred = true;
        }
        if is_stale(about, want.spell) {
            return;
        }
        (peer.go, self.stirred) = (go, true);
        want.using &= go;
        if is_stale(about, want.since) {
            return;
        }
        if (1..=2).contains(&std::mem::take(&mut want.unanswered)) {
            self.round_trip = (7 * self.round_trip + (now - want.asked_at)) / 8;
        }
        if !ask {
            want.due = now + if report.is_some() { REFRESH } else { 4 * RETRY };
        }
        let ticket = want.ticket;
        if let Some(report) = report {
            shared.coflows.hear(ticket, from, Side::Receives, report);
            if let Some(pair) = peer.pair(ticket) {
                (pair.open, pair.far_load) = (true, report.left());
            }
        }
    }

    pub fn suspects(&self, peer: HostId) -> bool {
        let want = self.peers.get(&peer).and_then(|peer| peer.want);
        want.is_some_and(|want| want.unanswered > 3)
    }

    pub fn serving(&self) -> Option<Ticket> {
        self.matched.map(|matched| matched.1)
    }

    pub fn settle(&mut self, now: Nanos, shared: &mut Shared) {
        if !std::mem::take(&mut self.stirred) {
            return;
        }
        self.replan = true;
        if !self.flows.is_empty() {
            self.next_turn.get_or_insert(now + PATIENCE);
        }
        let order = loop {
            let order = self.order(shared);
            let going = |&&(_, host): &&_| self.peers[&host].go;
            let host = order.iter().find(going).map(|entry| entry.1);
            self.matched = host.map(|host| (host, self.peers[&host].pairs[0].ticket));
            if !self.commit_tail(shared) {
                break order;
            }
        };
        let (mut unanswered, mut passed) = (0, false);
        // Each `go` that is not taken up stops another sender, so a short path asks one at a time.
        let window =
            (1 + (self.round_trip / WANT_TIME) as usize).min(shared.config.most_unanswered);
        self.next_retry = None;
        for (_, host) in order {
            let peer = self.peers.get_mut(&host).expect("it was just listed");
            let using = self.matched.is_some_and(|matched| matched.0 == host);
            if passed {
                peer.unwant(shared, host);
            } else if peer.want.is_some() || unanswered < window {
                let want = peer.want(now, shared, host, using);
                unanswered += usize::from(want.unanswered == 1 && !using);
                self.next_retry = Some(self.next_retry.map_or(want.due, |due| due.min(want.due)));
            }
            passed |= using;
        }
        for (&host, peer) in self
            .peers
            .iter_mut()
            .filter(|(_, peer)| peer.pairs.is_empty())
        {
            peer.unwant(shared, host);
        }
    }

    /// The peers that have flows waiting, best first. Each one's best pair is moved to its front.
    fn order(&mut self, shared: &Shared) -> Vec<((super::coflows::Key, HostId), HostId)> {
        let mut order = Vec::new();
        for (&host, peer) in &mut self.peers {
            let holds = self.matched.is_some_and(|matched| matched.0 == host);
            let bonus = if holds { shared.config.stickiness } else { 0 };
            let key = |pair: &Pair| shared.coflows.all[&pair.ticket].key(pair.far_load, bonus);
            if let Some((key, at)) = peer.pairs.iter().map(key).zip(0..).min() {
                peer.pairs.swap(0, at);
                order.push(((key, host.wrapping_sub(shared.host)), host));
            }
        }
        order.sort_unstable();
        order
    }

    fn handover_bytes(&self, shared: &Shared) -> u64 {
        let lead = (self.round_trip * shared.config.handover_percent / 100).min(MOST_HANDOVER);
        shared.config.bytes_in(lead.max(shared.config.handover))
    }

    fn tail_bytes(&self) -> u64 {
        let flows = self.tail.iter().map(|handle| &self.flows[handle]);
        flows.map(|flow| flow.spec.meta.length - flow.sent).sum()
    }

    /// Near its end a pair no longer needs its `go`, so the next match is made while it drains.
    fn commit_tail(&mut self, shared: &Shared) -> bool {
        let Some((host, _)) = self.matched else {
            return false;
        };
        let room = self.handover_bytes(shared).checked_sub(self.tail_bytes());
        let pairs = &mut self.peers.get_mut(&host).expect("it is matched").pairs;
        let fits = room.is_some_and(|room| pairs[0].bytes <= room);
        if !fits || !pairs[0].open || self.tail.len() + pairs[0].flows.len() > PLAN_RUNS {
            return false;
        }
        for handle in pairs.swap_remove(0).flows {
            self.flows
                .get_mut(&handle)
                .expect("a listed flow exists")
                .state = State::Committed;
            self.tail.push_back(handle);
        }
        true
    }

    pub fn poll_plan(&mut self, shared: &Shared) -> Option<Plan> {
        if !std::mem::take(&mut self.replan) {
            return None;
        }
        let config = &shared.config;
        let pairs = self
            .matched
            .map_or(&[][..], |(host, _)| &self.peers[&host].pairs);
        let matched = pairs
            .iter()
            .filter(|pair| pair.open)
            .flat_map(|pair| &pair.flows);
        let run = |&handle: &Handle| {
            let Flow { spec, sent, .. } = self.flows[&handle];
            let report = shared
                .coflows
                .report(spec.key.ticket, Side::Sends)
                .unwrap_or_default();
            let next = Chunk {
                key: spec.key,
                meta: spec.meta,
                offset: sent,
                length: 0,
                report,
            };
            Run {
                handle,
                to: spec.to,
                source: spec.source,
                next,
                end: spec.meta.length,
            }
        };
        let (mut bytes, most) = (0, config.bytes_in(PLAN_TIME));
        let remote = self.tail.iter().chain(matched).take(PLAN_RUNS).map(run);
        let remote = remote.take_while(|run| {
            let before = bytes;
            bytes += run.next.meta.length - run.next.offset;
            before < most
        });
        let mut runs: Vec<_> = remote
            .chain(self.local.iter().take(PLAN_RUNS).map(run))
            .collect();
        if let Some((handle, end)) = self.turn
            && self.flows.contains_key(&handle)
            && runs.iter().all(|run| run.handle != handle)
        {
            runs.insert(
                0,
                Run {
                    end,
                    ..run(&handle)
                },
            );
        }
        let to_handover = pairs.first().map_or(u64::MAX, |pair| {
            (self.tail_bytes() + pair.bytes).saturating_sub(self.handover_bytes(shared))
        });
        let report_after = to_handover
            .min(config.bytes_in(REPORT_TIME).max(64 << 10))
            .min(bytes / 2);
        Some(Plan { runs, report_after })
    }

    pub fn handle_timeout(&mut self, now: Nanos, shared: &mut Shared) {
        self.stirred |= self.next_retry.is_some_and(|due| due <= now);
        if self.next_turn.is_some_and(|due| due <= now) {
            self.take_turn(now, shared);
        }
        while let Some((_, handle)) = self.probes.pop_front_if(|probe| probe.0 <= now) {
            if let Some(Flow { spec, .. }) = self.flows.get(&handle) {
                shared.outbox.push(spec.to, Frame::Probe { key: spec.key });
                self.probes.push_back((now + PROBE_AFTER, handle));
            }
        }
    }

    /// Lets the coflow that has waited longest send a little, if it starves.
    fn take_turn(&mut self, now: Nanos, shared: &mut Shared) {
        let live = self
            .peers
            .values()
            .filter(|peer| peer.want.is_none_or(|want| want.unanswered < 3));
        let pairs = live.flat_map(|peer| &peer.pairs);
        let waits = pairs.map(|pair| (shared.coflows.all[&pair.ticket].last_sent, pair.flows[0]));
        self.next_turn = waits.min().map(|(since, handle)| {
            if since + PATIENCE > now {
                return since + PATIENCE;
            }
            let Flow { spec, sent, .. } = self.flows[&handle];
            (self.turn, self.stirred) = (
                Some((handle, spec.meta.length.min(sent + TURN_BYTES))),
                true,
            );
            shared.counters.turns += 1;
            now + shared.config.time_of(TURN_BYTES * 100 / 3).max(MILLISECOND)
        });
    }

    pub fn deadlines(&self) -> [Option<Nanos>; 3] {
        [
            self.next_retry,
            self.next_turn,
            self.probes.front().map(|probe| probe.0),
        ]
    }
}

impl Peer {
    fn pair(&mut self, ticket: Ticket) -> Option<&mut Pair> {
        self.pairs.iter_mut().find(|pair| pair.ticket == ticket)
    }

    /// Says that the best pair is wanted, unless that would be no news.
    fn want(&mut self, now: Nanos, shared: &mut Shared, to: HostId, using: bool) -> Want {
        let ticket = self.pairs[0].ticket;
        let report = shared
            .coflows
            .report(ticket, Side::Sends)
            .unwrap_or_default();
        let same = self.want.filter(|want| want.ticket == ticket);
        // The holder's reports ride on its data.
        let fallen = |want: &Want| !using && want.left.saturating_sub(report.left()) >= 2;
        if let Some(want) =
            same.filter(|want| now < want.due && want.using == using && !fallen(want))
        {
            return want;
        }
        let epoch = shared.next_epoch();
        let (unanswered, due) = match same {
            Some(want) if now < want.due => (want.unanswered, want.due),
            _ => {
                let tries = same.map_or(0, |want| want.unanswered);
                (
                    tries.saturating_add(1),
                    now + (RETRY << (tries / 2).min(8)).min(PATIENCE),
                )
            }
        };
        shared.outbox.push(
            to,
            Frame::Want {
                epoch,
                ticket,
                report,
                using,
            },
        );
        shared.counters.offers += 1;
        *self.want.insert(Want {
            ticket,
            spell: self.want.map_or(epoch, |want| want.spell),
            since: same.map_or(epoch, |want| want.since),
            left: report.left(),
            using,
            unanswered,
            asked_at: same
                .filter(|want| want.unanswered > 0)
                .map_or(now, |want| want.asked_at),
            due,
        })
    }

    fn unwant(&mut self, shared: &mut Shared, to: HostId) {
        if self.want.take().is_some() {
            shared.counters.grants_returned += u64::from(std::mem::take(&mut self.go));
            let epoch = shared.next_epoch();
            shared.outbox.push(to, Frame::Unwant { epoch });
        }
    }
}
