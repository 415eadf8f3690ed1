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

mod choice;
mod coflow;
mod content;
mod intake;
mod lease;
mod ledger;
mod loans;
mod notes;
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
mod turnover;
mod unclaimed;
mod witness;

use std::collections::BTreeMap;
use std::ops::RangeBounds;

use smallvec::SmallVec;

use self::coflow::Member;
pub use self::coflow::{Borrowed, ProofPage};
#[cfg(test)]
pub use self::notes::Note;
pub use self::notes::NotePage;
use self::resources::Resources;
use self::room::Room;
pub use self::source::Fingerprint;
use self::state::{Admission, Tie};
pub use self::supplies::PATIENCES_PER_RENEWAL;
use self::unclaimed::Unclaimed;
use super::context::{Clients, Context, Flows, Records, Timer};
use super::message::{Brief, Readings, Report, Role, Share, Standing, ToMember, ToSteward};
use super::register::Ballot;
use super::{record, shares};
use crate::control::disk::{self, Key, StoredCharge};
use crate::control::shares::footprint::Weights;
use crate::io::{Footing, Output, SourceInfo, SourceNews, StoredFlow};
use crate::request::{Caller, Code, Error, Listed, RequestId, Response};
use crate::transport::{Event, Notice, Port, Question};
use crate::{Checksums, CoflowId, FlowId, FlowKey, HostId, Nanos, Ticket};

#[derive(Default)]
pub struct Members {
    members: BTreeMap<Ticket, Box<Member>>,
    /// An ID has several tickets while admissions race.
    tickets: BTreeMap<CoflowId, SmallVec<[Ticket; 1]>>,
    all: Resources,
    unclaimed: Unclaimed,
    /// Since when the disk has had less free than is promised.
    short_since: Option<Nanos>,
}

impl Members {
    pub fn boot(cx: &mut Context, records: &[(Key, Vec<u8>)], flows: Vec<StoredFlow>) -> Self {
        let mut this = Self::default();
        this.all.booted_at = cx.now();
        for (key, bytes) in records {
            if let Key::Member(ticket) | Key::Admitted(ticket) = *key
                && let Some(id) = disk::decode(bytes)
            {
                let member = this.enrol(cx, id, ticket);
                member.since_ms = cx.running.since_ms(*key);
                if *key == Key::Admitted(ticket) {
                    member.admission = Admission::Restored;
                }
                this.all.rejoining.insert(ticket);
                cx.set_timer(Timer::Member(ticket), cx.now());
            }
        }
        for (key, bytes) in records {
            if let Key::Stamp(ticket, first) = *key {
                match this.members.get_mut(&ticket).zip(disk::decode(bytes)) {
                    Some((member, fingerprint)) => {
                        member.sources.notes().restore_lone(first, fingerprint)
                    }
                    None => cx.erase(*key),
                }
            } else if let Key::Proofs(ticket, number) = *key {
                match this.members.get_mut(&ticket).zip(disk::decode(bytes)) {
                    Some((member, page)) => member.restore_proofs(number, page),
                    None => cx.erase(*key),
                }
            } else if let Key::Notes(ticket, number) = *key {
                match this.members.get_mut(&ticket).zip(disk::decode(bytes)) {
                    Some((member, page)) => member.sources.notes().restore_page(number, page),
                    None => cx.erase(*key),
                }
            } else if let Key::Charge(ticket) = *key {
                match this.members.get_mut(&ticket).zip(disk::decode(bytes)) {
                    Some((
                        member,
                        StoredCharge {
                            tenant,
                            promise,
                            is_weighed,
                        },
                    )) => {
                        (member.tenant, member.room.promise) = (tenant, Some(promise));
                        if !is_weighed {
                            member.room.charge.weights = Weights::NamesOnly;
                        }
                    }
                    None => cx.erase(*key),
                }
            }
        }
        for flow in flows {
            this.all
                .stored
                .entry(flow.key.ticket)
                .or_default()
                .push(flow);
        }
        this.restore_charges();
        this
    }

    pub fn on_persisted(&mut self, cx: &mut Context, net: &mut Port, token: u64) -> bool {
        let Some(ticket) = self.all.unsynced.remove(&token) else {
            return false;
        };
        self.with(cx, net, ticket, |member, cx, _, _| {
            member.on_proofs_synced(cx, token);
        });
        true
    }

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

    /// Those that need this host only if a copy which cannot be read now may be later.
    pub fn unreadable(&self, cx: &Context) -> usize {
        (self.members.values())
            .filter(|it| it.may_have_unreadable_copies() && !it.needs_host(cx))
            .count()
    }

    pub fn report_all(&mut self, cx: &mut Context, net: &mut Port) {
        self.each(
            cx,
            net,
            |cx, member| member.needs_host(cx),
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

    pub fn id_of(&self, ticket: Ticket) -> Option<CoflowId> {
        self.members.get(&ticket).map(|member| member.id)
    }

    pub fn ids(&self, range: impl RangeBounds<CoflowId>) -> impl Iterator<Item = CoflowId> {
        self.tickets.range(range).map(|(id, _)| *id)
    }

    pub fn describe(&self, cx: &Context, id: CoflowId) -> Option<Listed> {
        let member = self
            .of(id)
            .max_by_key(|member| (member.admission.key().is_some(), member.copy_of.is_none()))?;
        let copies = self
            .of(id)
            .filter(|it| it.copy_of.is_some() && it.ticket != member.ticket);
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
        member.sources.store_notes(cx);
        member.note_admission(cx);
        member.store_proofs(cx, &mut self.all);
        member.tell_batches(cx);
        member.tell_digesting(cx);
        member.tell_debt(cx);
        member.tell_sums(cx);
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

    pub fn handle(
        &mut self,
        cx: &mut Context,
        net: &mut Port,
        from: HostId,
        ticket: Ticket,
        message: ToMember,
    ) {
        match message {
            ToMember::Join(brief, share) => self.join(cx, net, ticket, *brief, share),
            ToMember::Leave => self.leave(cx, net, ticket),
            ToMember::Dropped => self.leave_for(cx, net, ticket, &moved_away(cx)),
            ToMember::Supply(order) => self.supply(cx, net, (from, ticket), *order),
            ToMember::Unsupply(to) => self.all.supplies.stop(cx, net, (to, ticket)),
            ToMember::Vouch(departure, flows) => {
                self.with(cx, net, ticket, |member, cx, _, _| {
                    member.vouch(cx, from, departure, flows)
                });
            }
            ToMember::Excused(excuse) => {
                self.with(cx, net, ticket, |member, _, _, _| {
                    member.on_excused(from, excuse)
                });
            }
            ToMember::AskAgain(silent) => {
                self.with(cx, net, ticket, |member, cx, _, _| {
                    member.ask_again(cx, silent)
                });
            }
            ToMember::Order(serial, order) => {
                self.with(cx, net, ticket, |member, cx, all, net| {
                    if member.term().is_some_and(|term| term.host == from) {
                        member.obey(cx, all, net, serial, order);
                    }
                });
            }
            ToMember::Witnessed { question, finding } => {
                self.with(cx, net, ticket, |member, cx, all, net| {
                    member.on_witnessed(cx, all, net, question, finding)
                });
            }
            ToMember::DebtNoted(question) => {
                self.with(cx, net, ticket, |member, cx, _, net| {
                    member.sources.on_debt_noted(cx, net, question)
                });
            }
            ToMember::Sealed => {
                self.with(cx, net, ticket, |member, cx, all, net| {
                    member.sources.seal(cx, (net, &mut all.tokens))
                });
            }
            ToMember::Terms(terms) => {
                self.with(cx, net, ticket, |member, cx, all, net| {
                    member.on_terms(cx, all, net, terms)
                });
            }
            ToMember::Lost(flows, cause) => {
                for &flow in &flows {
                    let key = FlowKey { ticket, flow };
                    if self.all.supplies.on_unwanted(cx, key) {
                        net.cancel(key);
                    }
                }
                self.with(cx, net, ticket, |member, cx, all, net| {
                    member.on_lost(cx, all, net, flows, &cause)
                });
            }
        }
    }

    fn join(
        &mut self,
        cx: &mut Context,
        net: &mut Port,
        ticket: Ticket,
        brief: Brief,
        share: Share,
    ) {
        self.name(cx, ticket, brief.id);
        let holds_flows = self
            .members
            .get(&ticket)
            .is_some_and(|it| it.holds_flows() || self.all.stored.contains_key(&ticket));
        if brief.role == Some(Role::Relieved) && holds_flows {
            self.leave_for(cx, net, ticket, &moved_away(cx));
        }
        match self.members.get(&ticket) {
            Some(member) if member.tie.leader() > Some(brief.ballot) => {
                return;
            }
            Some(_) => {}
            None => {
                let demand = Room::default().with(share.parts.iter(), |_| false);
                let admit = |this: &Self, cx: &Context| {
                    (this.all.ledger).admit(cx, &brief.tenant, None, demand)
                };
                let admitted = admit(self, cx).or_else(|_| {
                    self.drop_refused_drafts(cx, net, brief.id);
                    admit(self, cx)
                });
                if let Some(error) = admitted.err().filter(|_| !brief.again) {
                    let fault = Some(Box::new(error));
                    let refusal = ToSteward::Report(
                        ticket,
                        Report {
                            routed: shares::routed(&share.parts),
                            fault,
                            ..Report::default()
                        },
                    );
                    return cx.tell_steward(brief.ballot.host, brief.id, refusal);
                }
                self.ask_again(cx, brief.id);
                let since_ms = cx.start_ageing();
                cx.store_since(Key::Member(ticket), &brief.id, since_ms);
                self.enrol(cx, brief.id, ticket).since_ms = since_ms;
            }
        }
        self.all.supplies.stop_from(cx, net, ticket);
        self.with(cx, net, ticket, |member, cx, all, net| {
            if member.term().is_none() {
                cx.output(Output::Name(ticket, brief.id));
            }

            member.join(cx, all, net, brief, share)
        });
    }

    /// Leaves a released coflow, and all its copies.
    pub fn release(&mut self, cx: &mut Context, net: &mut Port, id: CoflowId, ticket: Ticket) {
        let copies = self
            .of(id)
            .map(|it| it.ticket)
            .filter(|it| it.derives_from(ticket));
        for ticket in Vec::from_iter(copies).into_iter().chain([ticket]) {
            self.leave(cx, net, ticket);
        }
    }

    pub fn leave(&mut self, cx: &mut Context, net: &mut Port, ticket: Ticket) {
        self.leave_for(cx, net, ticket, &record::released());
    }

    /// Frees all that the ticket has here, and tells its readers why.
    fn leave_for(&mut self, cx: &mut Context, net: &mut Port, ticket: Ticket, reason: &Error) {
        let Some(member) = self.members.remove(&ticket) else {
            return;
        };
        if let Some(tickets) = self.tickets.get_mut(&member.id) {
            tickets.retain(|other| *other != ticket);
            if tickets.is_empty() {
                self.tickets.remove(&member.id);
            }
        }
        self.all.readers.refuse_all(cx, ticket, reason);
        self.all.supplies.stop_from(cx, net, ticket);
        self.all.supplies.stop_to(cx, net, ticket);
        member.leave(cx, &mut self.all, net);
    }

    pub fn on_notice(&mut self, cx: &mut Context, net: &mut Port, notice: Notice) {
        match notice {
            Notice::Event(event) => self.on_event(cx, net, event),
            Notice::Closed(ticket, bytes) => {
                self.with(cx, net, ticket, |member, cx, all, _| {
                    member.on_closed(cx, all, bytes)
                });
            }
            Notice::Answer(ticket, Question::Supply) => self.check_supplies(cx, net, ticket),
            Notice::Answer(ticket, question) => {
                self.with(cx, net, ticket, |member, cx, all, net| {
                    member.on_answer(cx, all, net, question)
                });
            }
        }
    }

    fn on_event(&mut self, cx: &mut Context, net: &mut Port, event: Event) {
        match event {
            // The coflow may have been discarded since, and nothing would delete this piece.
            Event::AppendEmpty(piece)
                if (self.members.get(&piece.key.ticket)).is_none_or(|it| it.is_relieved) => {}
            Event::AppendEmpty(piece) => cx.output(Output::AppendEmpty(piece)),
            Event::WantsRoom(ticket) => _ = self.with(cx, net, ticket, Member::recharge),
            Event::Saved { key, .. } => {
                let next = || {
                    net.poll_if(|event| match *event {
                        Event::Saved { key: it, .. } if it.ticket == key.ticket => Some(it.flow),
                        _ => None,
                    })
                };
                let flows = Vec::from_iter([key.flow].into_iter().chain(std::iter::from_fn(next)));
                self.with(cx, net, key.ticket, |member, cx, all, net| {
                    member.on_saved(cx, all, net, flows)
                });
            }
            Event::Delivered { key, digest } => {
                self.all.supplies.on_unwanted(cx, key);
                self.with(cx, net, key.ticket, |member, cx, all, net| {
                    let mut next = Some((key.flow, digest));
                    while let Some((flow, digest)) = next {
                        all.supplies.on_unwanted(cx, FlowKey { flow, ..key });
                        member.on_delivered(cx, all, net, flow, digest);
                        next = net.poll_if(|event| match *event {
                            Event::Delivered { key: it, digest } if it.ticket == key.ticket => {
                                Some((it.flow, digest))
                            }
                            _ => None,
                        });
                    }
                });
            }
            Event::Changed {
                key,
                sender,
                resized,
            } => {
                self.with(cx, net, key.ticket, |member, cx, _, net| {
                    member.on_changed(cx, net, key, resized.then_some(sender))
                });
            }
            Event::Abandoned { key, sender } => {
                self.with(cx, net, key.ticket, |member, cx, all, net| {
                    member.on_abandoned(cx, all, net, key, sender)
                });
            }
            Event::Claimed { key, meta, sender } => {
                self.with(cx, net, key.ticket, |member, cx, all, net| {
                    member.on_claim(cx, all, net, key.flow, (meta, sender))
                });
            }
        }
    }

    /// Those of one coflow that follow each other are one event.
    pub fn on_sources(
        &mut self,
        cx: &mut Context,
        net: &mut Port,
        results: impl Iterator<Item = (u64, Result<SourceInfo, Error>)>,
    ) {
        let mut results = results.peekable();
        while let Some((token, result)) = results.next() {
            let Some(FlowKey { ticket, flow }) = self.all.tokens.get(token) else {
                if result.is_err() {
                    self.on_unreadable_supply(cx, net, token);
                }
                continue;
            };
            self.with(cx, net, ticket, |member, cx, all, net| {
                member.on_opened(cx, all, net, flow, result);
                while let Some(first) = results.peek().and_then(|it| all.tokens.get(it.0))
                    && let Some((_, result)) = results.next_if(|_| first.ticket == ticket)
                {
                    member.on_opened(cx, all, net, first.flow, result);
                }
            });
        }
    }

    pub fn on_source_news(
        &mut self,
        cx: &mut Context,
        net: &mut Port,
        token: u64,
        news: SourceNews,
    ) {
        if let Some(first) = self.all.tokens.get(token) {
            self.with(cx, net, first.ticket, |member, cx, _, _| {
                member.sources.on_news(cx, first.flow, news)
            });
        }
    }

    pub fn on_footings(&mut self, cx: &mut Context, footings: &[(u64, Footing)]) {
        let open = |&(token, footing)| Some((self.all.tokens.get(token)?, footing));
        let footings = Vec::from_iter(footings.iter().filter_map(open));
        for footings in footings.chunk_by(|a, b| a.0.ticket == b.0.ticket) {
            if let Some(member) = self.members.get_mut(&footings[0].0.ticket) {
                for &(first, footing) in footings {
                    member.sources.on_footing(first.flow, footing);
                }
                member.sources.store_notes(cx);
            }
        }
    }

    pub fn on_reread(
        &mut self,
        cx: &mut Context,
        net: &mut Port,
        key: FlowKey,
        sums: Option<Checksums>,
    ) {
        self.with(cx, net, key.ticket, |member, cx, all, net| {
            member.on_reread(cx, all, net, key, sums)
        });
    }

    pub fn on_damage(&mut self, cx: &mut Context, net: &mut Port, key: FlowKey) {
        if self.all.stored.contains_key(&key.ticket) {
            self.all.damaged.entry(key.ticket).or_default().insert(key);
            return;
        }
        self.with(cx, net, key.ticket, |member, cx, _, _| {
            member.on_damage(cx, key)
        });
    }

    pub fn on_found(&mut self, cx: &mut Context, net: &mut Port, found: StoredFlow) {
        let ticket = found.key.ticket;
        let member = self.members.get(&ticket);
        if member.is_some_and(|member| member.term().is_some()) {
            self.with(cx, net, ticket, |member, cx, all, net| {
                member.on_found(cx, all, net, found)
            });
            return;
        }
        if member.is_none() {
            cx.hasten_timer(Timer::Inquiry, cx.now() + cx.config().host_timeout);
        }
        self.all.stored.entry(ticket).or_default().push(found);
    }

    /// Starts looking for a new steward for the coflows whose term is `over`.
    pub fn lose_stewards(
        &mut self,
        cx: &mut Context,
        net: &mut Port,
        over: impl Fn(&Context, Ballot) -> bool,
    ) {
        let adrift =
            |cx: &Context, member: &Member| member.term().is_some_and(|term| over(cx, term));
        self.each(cx, net, adrift, |member, cx| member.lose_steward(cx));
    }

    /// The peer restarted, or messages to or from it were lost.
    pub fn on_reset(&mut self, cx: &mut Context, net: &mut Port, peer: HostId) {
        let is_led = |_: &Context, member: &Member| member.term().is_some_and(|it| it.host == peer);
        self.each(cx, net, is_led, |member, cx| member.miss_orders(cx));
    }

    pub fn on_vacant(&mut self, cx: &mut Context, net: &mut Port, id: CoflowId, term: Ballot) {
        let served = self.of(id).filter(|member| member.term() == Some(term));
        for ticket in served.map(|member| member.ticket).collect::<Vec<_>>() {
            self.with(cx, net, ticket, |member, cx, _, _| member.lose_steward(cx));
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
    ) -> Option<Standing> {
        let receives = |member: &&Member| {
            let may_borrow = caller.loan.is_some() && member.never_inherited(flow);
            member.incoming.contains_key(&flow) && member.is_seen_by(caller) && !may_borrow
        };
        let ready = self
            .of(id)
            .filter(|member| receives(member) && !member.lease.bars_reads())
            .find_map(|m| Some((m.ticket, m.admission.key()?)));
        let Some((ticket, owner_key)) = ready else {
            let standing = |member: &Member| match member.tie {
                Tie::Unbriefed { .. } => Standing::Outside,
                _ if receives(&member) && !member.lease.bars_reads() => Standing::Receives,
                _ => Standing::Joined,
            };
            return Some(self.of(id).map(standing).max().unwrap_or(Standing::Outside));
        };
        self.with(cx, net, ticket, |member, cx, all, net| {
            if let Err(error) = record::permit_owner(caller, &member.tenant, &owner_key) {
                return cx.reply(request, Response::Error(error));
            }
            member.locate(cx, all, net, request, flow);
            if caller.waits_idly {
                all.readers.make_idle(request);
            }
            member.note_reader(cx);
        });
        None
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

/// For the readers of flows that other hosts have taken over. Their next try is told which.
fn moved_away(cx: &Context) -> Error {
    let message = format!("the flow has just been moved off host {}", cx.host());
    Error::new(Code::Unavailable, message).retry_after(0)
}
