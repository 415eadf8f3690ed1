//! The mover's role: end a group's generation, and hand all that it keeps to the next.
//!
//! Invariants:
//!
//! 1. **One successor.** A move is a term on the generation's `next` register, so any number of
//!    movers choose at most one.
//! 2. **Nothing is left behind.** A successor is proposed only once a quorum of it has synced a copy
//!    that a complete [census](crate::control::register::Census) made.
//! 3. **A seal is never withdrawn.** Every sealed voter keeps trying to finish the move, if need be to
//!    the voters that the group already has. So a mover seals only after a look shows that it can finish.
//! 4. **Suspicion changes no quorum.** Only hosts that an operator has declared destroyed are excused.
//!
//! This file decides when a host starts a move, and [`term`] carries one out.

mod plan;
mod term;

use std::collections::{BTreeMap, BTreeSet};

use self::plan::Plan;
use self::term::{End, Move};
use super::chain::{Change, GroupId};
use super::context::{Context, Timer};
use super::keeper::Keeper;
use super::link::Watch;
use super::message::Message;
use super::register::Ballot;
use crate::control::link::timers::Timers;
use crate::control::message::groups::ToMover;
use crate::{HostId, Nanos};

/// The most groups that one host moves at once. The calls of each wait while it moves.
const MAX_MOVES: usize = 16;
/// A host that holds up a departure is evicted so many times sooner: by default, after 10 s.
const EVICTION_SPEEDUP: u64 = 30;

/// A group that this host votes in, and that should move or has moved without the chain's knowledge.
#[derive(Clone, Copy)]
struct Duty {
    generation: u32,
    /// The last pause after an attempt that failed.
    pause: Nanos,
    /// The highest round that has refused this host.
    round: u32,
}

#[derive(Default)]
pub struct Movers {
    duties: BTreeMap<GroupId, Duty>,
    /// Each duty is either under way, or due at some time.
    moves: BTreeMap<GroupId, Move>,
    due: Timers<GroupId>,
    /// Silent hosts that moves have given up on.
    awaited: BTreeSet<HostId>,
    /// Those of them that are [obstacles](Plan::obstacles).
    obstacles: BTreeSet<HostId>,
    /// The root's voters that an operator has declared destroyed. The chain cannot say so while it needs them.
    declared: BTreeSet<HostId>,
}

impl Movers {
    /// How many of this host's groups have yet to move, or to be recorded.
    pub fn duties(&self) -> usize {
        self.duties.len()
    }

    /// Has the root's voters move it without these hosts.
    pub fn declare_destroyed(cx: &mut Context, hosts: &[HostId]) {
        let Some(voters) = cx.generation(GroupId::ROOT).cloned() else {
            return;
        };
        for &voter in voters.hosts.iter().filter(|it| !hosts.contains(it)) {
            cx.send(voter, Message::Destroyed(voters.generation, hosts.to_vec()));
        }
    }

    /// A declaration counts only in the generation that it was made for.
    pub fn on_destroyed(
        &mut self,
        cx: &mut Context,
        keeper: &mut Keeper,
        from: HostId,
        (generation, hosts): (u32, Vec<HostId>),
    ) {
        if keeper.is_in(cx, from, GroupId::ROOT, generation) {
            let before = self.declared.len();
            self.declared.extend(hosts);
            if self.declared.len() > before {
                self.review(cx, keeper, [GroupId::ROOT]);
            }
        }
    }

    /// Something has changed that may call for these groups to move, or let them.
    pub fn review(
        &mut self,
        cx: &mut Context,
        keeper: &Keeper,
        groups: impl IntoIterator<Item = GroupId>,
    ) {
        for group in groups {
            let generation = keeper.office(group).map(|tenure| tenure.generation());
            if (self.duties.get(&group)).is_some_and(|it| Some(it.generation) != generation) {
                self.end_duty(cx, group);
            }
            let Some(plan) = Plan::of(cx, keeper, group, &self.declared).filter(Plan::is_duty)
            else {
                self.end_duty(cx, group);
                continue;
            };
            if (self.moves.get(&group)).is_some_and(|it| it.is_outdated(&plan)) {
                self.end_move(cx, group);
            }
            let duty = self.duties.entry(group).or_insert(Duty {
                generation: plan.old.generation,
                pause: 0,
                round: 0,
            });
            if !self.moves.contains_key(&group) {
                // Two movers that have deposed each other still pause.
                let pause = duty.pause.min(cx.link().patience());
                self.due.hasten(group, cx.now() + pause + plan.delay(cx));
            }
        }
        self.schedule(cx);
    }

    fn schedule(&self, cx: &mut Context) {
        if let Some(at) = self.due.earliest().filter(|_| self.moves.len() < MAX_MOVES) {
            cx.hasten_timer(Timer::Moves, at);
        }
    }

    fn end_duty(&mut self, cx: &mut Context, group: GroupId) {
        if self.duties.remove(&group).is_some() {
            self.end_move(cx, group);
            self.due.set(group, None);
            if group == GroupId::ROOT {
                self.declared.clear();
            }
            if self.duties.is_empty() {
                for host in std::mem::take(&mut self.awaited) {
                    cx.rewatch(Some(host), None, Watch::Loose);
                }
            }
        }
    }

    fn end_move(&mut self, cx: &mut Context, group: GroupId) {
        if let Some(ended) = self.moves.remove(&group) {
            ended.end(cx);
        }
    }

    pub fn on_timer(&mut self, cx: &mut Context, keeper: &mut Keeper) {
        for group in Vec::from_iter(self.moves.keys().copied()) {
            if self.moves[&group].is_due(cx) {
                self.with_move(cx, keeper, group, Move::on_timer);
            }
        }
        while self.moves.len() < MAX_MOVES
            && let Some(group) = self.due.pop_due(cx.now())
        {
            self.attend(cx, keeper, group);
        }
        if let Some(at) = self.moves.values().map(|it| it.deadline(cx)).min() {
            cx.hasten_timer(Timer::Moves, at);
        }
        self.schedule(cx);
    }

    fn attend(&mut self, cx: &mut Context, keeper: &Keeper, group: GroupId) {
        let Some(plan) = Plan::of(cx, keeper, group, &self.declared).filter(Plan::is_duty) else {
            return self.end_duty(cx, group);
        };
        let yields_until =
            (plan.mover_heard_at).map_or(0, |at| at + 3 * cx.link().patience() + plan.delay(cx));
        if cx.now() < yields_until {
            self.due.set(group, yields_until);
        } else if !plan.should_move() {
            if !plan.is_recorded {
                let voters = plan.old;
                cx.propose(Change::Moved { group, voters });
            }
            self.due.set(group, cx.now() + cx.config().host_timeout);
        } else if plan.is_hopeless(cx) {
            self.rest(cx, group, &plan);
        } else {
            let round = self.duties[&group].round;
            self.moves
                .insert(group, Move::start(cx, group, plan, round));
        }
    }

    /// Pauses after an attempt, for longer each time, unless a host that it lacked is heard again.
    fn rest(&mut self, cx: &mut Context, group: GroupId, plan: &Plan) {
        for host in plan.hosts() {
            if cx.link().is_suspect(host) && self.awaited.insert(host) {
                cx.rewatch(None, Some(host), Watch::Loose);
                cx.listen_for(host);
            }
        }
        self.obstacles.extend(plan.obstacles(cx));
        let (patience, duty) = (cx.link().patience(), self.duties.get_mut(&group));
        let duty = duty.expect("every attempt is for a duty");
        let longest = match plan.is_sealed {
            true => 2 * patience,
            false => cx.config().host_timeout.max(patience),
        };
        duty.pause = (2 * duty.pause).clamp(patience / 2, longest);
        self.due
            .set(group, cx.now() + cx.rng().u64(duty.pause / 2..=duty.pause));
    }

    /// Asks for the eviction of the obstacles that have stayed silent, so that their groups want other hosts.
    pub fn on_silence(&mut self, cx: &mut Context) {
        self.obstacles.retain(|host| self.awaited.contains(host));
        let patience = cx.config().evict_after / EVICTION_SPEEDUP;
        let is_overdue = |&host: &HostId| cx.link().silence(host) >= patience;
        for host in Vec::from_iter(self.obstacles.extract_if(.., is_overdue)) {
            cx.propose(Change::Evict(host));
        }
    }

    pub fn on_heard(&mut self, cx: &mut Context, keeper: &Keeper, peer: HostId) {
        if self.awaited.remove(&peer) {
            cx.rewatch(Some(peer), None, Watch::Loose);
            self.review(cx, keeper, Vec::from_iter(self.duties.keys().copied()));
        }
    }

    pub fn handle(
        &mut self,
        cx: &mut Context,
        keeper: &mut Keeper,
        from: HostId,
        (group, ballot): (GroupId, Ballot),
        message: ToMover,
    ) {
        if (self.moves.get(&group)).is_some_and(|it| it.ballot() == ballot) {
            self.with_move(cx, keeper, group, |it, cx, _| it.handle(cx, from, message));
        }
    }

    /// The peer restarted, or messages to or from it were lost.
    pub fn on_reset(&mut self, cx: &mut Context, keeper: &mut Keeper, peer: HostId) {
        for group in Vec::from_iter(self.moves.keys().copied()) {
            self.with_move(cx, keeper, group, |it, cx, _| it.on_reset(cx, peer));
        }
        self.on_heard(cx, keeper, peer);
    }

    /// Runs an event on a move, and all that follows from it.
    fn with_move(
        &mut self,
        cx: &mut Context,
        keeper: &mut Keeper,
        group: GroupId,
        event: impl FnOnce(&mut Move, &mut Context, &Keeper),
    ) {
        let Some(running) = self.moves.get_mut(&group) else {
            return;
        };
        event(running, cx, keeper);
        let Some(end) = running.advance(cx, keeper) else {
            return;
        };
        self.end_move(cx, group);
        if let (End::Deposed(by), Some(duty)) = (end, self.duties.get_mut(&group)) {
            duty.round = duty.round.max(by.round);
        }
        match Plan::of(cx, keeper, group, &self.declared) {
            Some(plan) => self.rest(cx, group, &plan),
            None => self.end_duty(cx, group),
        }
        self.schedule(cx);
    }
}
