//! The member's role: send and receive this host's share of each coflow, and report on it.
//!
//! Invariants:
//!
//! 1. **Only admitted bytes are served.** Bytes may arrive before the admission. They are stored under the
//!    ticket, and no reader gets them until that ticket is chosen.
//! 2. **A member obeys one term.** It takes orders only from the steward that last briefed it, and no
//!    brief of an earlier term while that one leads.
//! 3. **No flow gets credit before its whole length has room.**
//! 4. **Saved bytes are deleted only on proof.** That a steward or keeper does not know them is none.
//!
//! A member stores only which coflows it is in, their room, its proofs, and what its sources looked like.
//! After a restart it asks each steward for its share again, so an old disk and a current one take the
//! same path.
//!
//! [`Members`] is all of a host's coflows, and several modules here add methods to it. `coflow` is one
//! coflow. The other modules are its parts.

mod boot;
mod coflow;
mod content;
mod copy_states;
mod departure;
mod events;
mod intake;
mod lease;
mod ledger;
mod loans;
mod notes;
mod orders;
mod readers;
mod reserves;
mod resources;
mod restart;
mod room;
mod shared_files;
mod shortfall;
mod source;
mod sources;
mod state;
mod summands;
mod supplies;
mod unclaimed;

use std::collections::BTreeMap;
use std::ops::RangeBounds;

use smallvec::SmallVec;

use self::coflow::Member;
pub use self::coflow::{Borrowed, Completion, ProofPage};
#[cfg(test)]
pub use self::notes::Note;
pub use self::notes::NotePage;
use self::resources::Resources;
pub use self::source::Fingerprint;
use self::state::Tie;
pub use self::supplies::PATIENCES_PER_RENEWAL;
use self::unclaimed::Unclaimed;
use super::context::{Clients, Context, Timer};
use super::message::{Readings, Standing};
use super::record;
use super::register::Ballot;
use crate::request::{Caller, Listed, RequestId, Response};
use crate::transport::Port;
use crate::{CoflowId, FlowId, HostId, Nanos, Ticket};

#[derive(Default)]
pub struct Members {
    members: BTreeMap<Ticket, Box<Member>>,
    /// An ID has several tickets while admissions race.
    tickets: BTreeMap<CoflowId, SmallVec<[Ticket; 1]>>,
    all: Resources,
    unclaimed: Unclaimed,
    /// Since when the disk has had less free than is promised.
    short_since: Option<Nanos>,
    /// A coflow that needed this host when it last looked.
    needy: Option<Ticket>,
    booted_draining: bool,
}

impl Members {
    fn enrol(&mut self, cx: &Context, id: CoflowId, ticket: Ticket) -> &mut Member {
        self.members.entry(ticket).or_insert_with(|| {
            self.tickets.entry(id).or_default().push(ticket);
            Box::new(Member::new(id, ticket, cx.now()))
        })
    }

    /// Returns how many things it looked at.
    pub fn audit(&self) -> usize {
        let members = || self.members.values();
        let listed = |member: &Member| self.tickets[&member.id].contains(&member.ticket);
        assert!(members().all(|member| listed(member)));
        assert_eq!(
            self.tickets.values().map(SmallVec::len).sum::<usize>(),
            self.len()
        );
        let open = members().map(|member| member.sources.open_count());
        assert_eq!(self.all.tokens.len(), open.sum::<usize>());
        let charges = members().filter_map(|member| Some((member.ticket, member.charge()?)));
        self.all.ledger.audit(&charges.collect());
        members().map(|member| member.audit()).sum()
    }

    pub fn len(&self) -> usize {
        self.members.len()
    }

    /// A draining host leaves out those in which it has no part, and can get none.
    pub fn joined(&self, cx: &Context) -> usize {
        match cx.is_draining() {
            true => self.members.values().filter(|it| it.has_part(cx)).count(),
            false => self.len(),
        }
    }

    /// Coflows that an earlier format completed, whose sums this host has and the register lacks.
    pub fn unrecorded_sums(&self) -> usize {
        self.members
            .values()
            .filter(|it| it.has_unrecorded_sum())
            .count()
    }

    /// The coflows that are undecided, have saved flows here, or may need the sources here.
    pub fn unmoved(&self, cx: &Context) -> usize {
        self.members.values().filter(|it| it.needs_host(cx)).count()
    }

    /// Some flow that is saved here under this ticket.
    pub fn sample(&self, ticket: Ticket) -> Option<FlowId> {
        let stored = self.all.stored.get(&ticket).into_iter().flatten();
        let mut whole = stored
            .filter(|it| it.whole().is_some())
            .map(|it| it.key.with_copy(0).flow);
        whole.next().or_else(|| self.members.get(&ticket)?.sample())
    }

    pub fn report_all(&mut self, cx: &mut Context, net: &mut Port) {
        self.each(
            cx,
            net,
            |cx, member| member.needs_host(cx) || member.holds_flows(),
            Member::report_now,
        );
    }

    pub fn account(&self, accounts: &mut crate::request::Accounts) {
        self.all.ledger.account(accounts);
    }

    pub fn reserved(&self) -> u64 {
        self.all.ledger.reserved()
    }

    pub fn tenant_of(&self, ticket: Ticket) -> Option<&str> {
        self.members.get(&ticket).map(|member| &*member.tenant)
    }

    pub fn coflow_ticket(&self, ticket: Ticket) -> Option<Ticket> {
        self.members.get(&ticket).map(|it| it.coflow_ticket())
    }

    pub fn id_of(&self, ticket: Ticket) -> Option<CoflowId> {
        self.members.get(&ticket).map(|member| member.id)
    }

    pub fn ids(&self, range: impl RangeBounds<CoflowId>) -> impl Iterator<Item = CoflowId> {
        self.tickets.range(range).map(|(id, _)| *id)
    }

    pub fn describe(&self, cx: &Context, id: CoflowId) -> Option<Listed> {
        let member = self.of(id).max_by_key(|member| {
            (
                member.admission.key().is_some(),
                member.derived_from.is_none(),
            )
        })?;
        let copies = self
            .of(id)
            .filter(|it| it.derived_from.is_some() && it.ticket != member.ticket);
        let charges = copies.chain([member]).map(|it| it.room.charge.bytes());
        let unclaimed = self.all.stored.get(&member.ticket).into_iter().flatten();
        let unclaimed = unclaimed.filter(restart::takes_room);
        Some(Listed {
            id,
            ticket: member.coflow_ticket(),
            age_ms: cx.running_ms() - member.since_ms,
            tenant: member.term().map(|_| member.tenant.to_string()),
            label: member.label.to_string(),
            all_bytes: None,
            stray: self.steward_of(id).is_none(),
            bytes: charges.chain(unclaimed.map(|flow| flow.durable)).sum(),
        })
    }

    fn of(&self, id: CoflowId) -> impl Iterator<Item = &Member> {
        let tickets = self.tickets.get(&id).into_iter().flatten();
        tickets.filter_map(|ticket| self.members.get(ticket).map(|member| &**member))
    }

    /// The term that this host last took orders from, unless it is known to be over.
    pub fn steward_of(&self, id: CoflowId) -> Option<Ballot> {
        self.of(id).filter_map(|member| member.tie.leader()).max()
    }

    /// That of its last share, even if it seems to be over.
    pub fn term_of(&self, ticket: Ticket) -> Option<Ballot> {
        self.members.get(&ticket)?.term()
    }

    /// Runs an event on one coflow, then sends the report and sets the timer that it calls for.
    fn with<T>(
        &mut self,
        cx: &mut Context,
        net: &mut Port,
        ticket: Ticket,
        event: impl FnOnce(&mut Member, &mut Context, &mut Resources, &mut Port) -> T,
    ) -> Option<T> {
        let member = self.members.get_mut(&ticket)?;
        let before = member.deadline(cx);
        let result = event(member, cx, &mut self.all, net);
        member.tend_denials(cx, &mut self.all, net);
        member.seek_proofs(cx);
        member.sources.store_notes(cx);
        member.note_admission(cx);
        member.store_proofs(cx, &mut self.all);
        member.tell_batches(cx);
        member.ask_ages(cx);
        member.tell_debt(cx);
        member.tell_sums(cx);
        member.retract_doubt(cx);
        let mut after = member.deadline(cx);
        if member.is_report_due(cx.now()) {
            let ahead = net.ahead_of(ticket).and_then(|ahead| self.id_of(ahead));
            let member = self.members.get_mut(&ticket)?;
            member.report(cx, net, ahead);
            after = member.deadline(cx);
        }
        if after != before || before.is_some_and(|at| at <= cx.now()) {
            cx.set_timer(Timer::Member(ticket), after);
        }
        Some(result)
    }

    /// Starts looking for a new steward for the coflows whose term is `over`.
    pub fn lose_stewards(
        &mut self,
        cx: &mut Context,
        net: &mut Port,
        over: impl Fn(&Context, Ballot) -> bool,
    ) {
        let adrift =
            |cx: &Context, member: &Member| member.tie.leader().is_some_and(|term| over(cx, term));
        self.each(cx, net, adrift, |member, cx| member.lose_steward(cx, true));
    }

    /// The peer restarted, or messages to or from it were lost.
    pub fn on_reset(&mut self, cx: &mut Context, net: &mut Port, peer: HostId) {
        let is_led = |_: &Context, member: &Member| member.term().is_some_and(|it| it.host == peer);
        self.each(cx, net, is_led, |member, cx| member.miss_orders(cx));
    }

    pub fn on_vacant(&mut self, cx: &mut Context, net: &mut Port, id: CoflowId, term: Ballot) {
        let served = self.of(id).filter(|member| member.term() == Some(term));
        for ticket in served.map(|member| member.ticket).collect::<Vec<_>>() {
            self.with(cx, net, ticket, |member, cx, _, _| {
                member.lose_steward(cx, false)
            });
        }
    }

    fn each(
        &mut self,
        cx: &mut Context,
        net: &mut Port,
        wanted: impl Fn(&Context, &Member) -> bool,
        event: impl Fn(&mut Member, &Context),
    ) {
        let members = self.members.values().filter(|member| wanted(cx, member));
        for ticket in members.map(|member| member.ticket).collect::<Vec<_>>() {
            self.with(cx, net, ticket, |member, cx, _, _| event(member, cx));
        }
    }

    /// Its turn to ask for a steward has come, if it still has none.
    pub fn hasten_rejoin(&mut self, cx: &mut Context, net: &mut Port, ticket: Ticket) {
        self.with(cx, net, ticket, |member, cx, _, _| {
            member.tie.postpone(cx.now())
        });
    }

    /// Returns the coflow's ID if this host should ask for its share again.
    pub fn on_timer(
        &mut self,
        cx: &mut Context,
        net: &mut Port,
        ticket: Ticket,
    ) -> Option<CoflowId> {
        self.with(cx, net, ticket, |member, cx, all, net| {
            member.on_timer(cx, all, net).then_some(member.id)
        })?
    }

    /// Answers a reader, now or later. If the steward must be asked first, returns why.
    pub fn locate(
        &mut self,
        cx: &mut Context,
        net: &mut Port,
        (request, caller): (RequestId, &Caller),
        id: CoflowId,
        flow: FlowId,
        may_borrow: bool,
    ) -> Option<Standing> {
        let receives = |it: &&Member| it.incoming.contains_key(&flow) && it.is_seen_by(caller);
        let must_borrow = |it: &Member| may_borrow && it.sends_on(cx, flow);
        let turns_away = |it: &Member| it.turns_away(flow);
        let ready = self
            .of(id)
            .filter(|member| receives(member) && !member.needs_permit(cx.now(), caller))
            .filter(|member| !turns_away(member))
            .filter(|member| !must_borrow(member) && member.admission.key().is_some())
            // It may hold the flow's lot and a retired copy, or have borrowed the flow.
            .min_by_key(|member| (member.incoming.get(&flow) == Some(&None), !member.is_loan()))
            .and_then(|m| Some((m.ticket, m.admission.key()?)));
        let Some((ticket, owner_key)) = ready else {
            let standing = |member: &Member| match member.tie {
                Tie::Unbriefed { .. } => Standing::Outside,
                _ if turns_away(member) => Standing::Lacks,
                _ if receives(&member) && must_borrow(member) => Standing::Lacks,
                _ if receives(&member) => Standing::Receives,
                _ => Standing::Joined,
            };
            // A record that has gone back confirms no other ticket.
            if self.of(id).any(|it| it.has_gone_back() && turns_away(it)) {
                return Some(Standing::Lacks);
            }
            return Some(self.of(id).map(standing).max().unwrap_or(Standing::Outside));
        };
        self.with(cx, net, ticket, |member, cx, all, net| {
            if let Err(error) = record::permit_owner(caller, &member.tenant, &owner_key) {
                return cx.reply(request, Response::Error(error));
            }
            let is_saved = member.is_decided() || member.is_saved_batch(flow.batch);
            let is_on_its_way = is_saved && member.incoming.get(&flow) == Some(&None);
            if caller.waits_idly && (member.loan.is_some() || is_on_its_way) {
                return cx.reply(request, Response::Fetching);
            }
            member.locate(cx, all, net, request, flow);
            if caller.waits_idly {
                all.readers.make_idle(request);
            }
            member.note_reader(cx);
        });
        None
    }

    /// Whether this host may have the flow by a verdict that the record lacks, and cannot tell yet.
    pub fn awaits_share_for(&self, id: CoflowId, flow: FlowId) -> bool {
        self.of(id).any(|it| it.awaits_share_for(flow))
    }

    /// Returns the coflow's ID, if it has readings to record.
    pub fn start_readings(
        &mut self,
        cx: &mut Context,
        net: &mut Port,
        ticket: Ticket,
    ) -> Option<(CoflowId, Readings)> {
        self.with(cx, net, ticket, |member, cx, all, _| {
            Some((member.id, member.start_readings(cx, all)?))
        })?
    }

    pub fn end_readings(
        &mut self,
        cx: &mut Context,
        net: &mut Port,
        ticket: Ticket,
        end: Response,
    ) {
        self.with(cx, net, ticket, |member, cx, all, _| {
            member.end_readings(cx, all, end)
        });
    }

    pub fn abandon(&mut self, request: RequestId) {
        self.all.readers.abandon(request);
    }
}
