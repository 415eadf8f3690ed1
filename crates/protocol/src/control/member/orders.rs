//! Takes what stewards say: joins coflows, passes on their orders, and leaves them.

use super::Members;
use super::room::Room;
use crate::control::context::{Context, Flows, Records};
use crate::control::disk::Key;
use crate::control::message::{Brief, Report, Role, Share, ToMember, ToSteward};
use crate::control::{record, shares};
use crate::io::Output;
use crate::request::{Code, Error};
use crate::step::Step;
use crate::transport::Port;
use crate::{CoflowId, FlowId, FlowKey, HostId, Ticket};

impl Members {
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
            ToMember::Cleared
                if self
                    .members
                    .get(&ticket)
                    .and_then(|it| it.term())
                    .is_some_and(|it| it.host == from) =>
            {
                self.leave_for(cx, net, ticket, &moved_away(cx))
            }
            ToMember::Cleared | ToMember::Dropped => match self.id_of(ticket) {
                Some(id) if self.sample(ticket).is_some() => self.ask_to_be_listed(cx, id, ticket),
                _ => self.leave_for(cx, net, ticket, &moved_away(cx)),
            },
            ToMember::Supply(order) => self.supply(cx, net, (from, ticket), *order),
            ToMember::Unsupply(to) => self.all.supplies.stop(cx, net, (to, ticket)),
            ToMember::Vouch(departure, flows) => {
                self.with(cx, net, ticket, |member, cx, _, _| {
                    member.vouch(cx, from, departure, flows)
                });
            }
            ToMember::Sought(question, found) => {
                self.with(cx, net, ticket, |member, cx, all, net| {
                    member.on_sought(cx, all, net, question, found)
                });
            }
            ToMember::Guess(question, flows) => {
                self.with(cx, net, ticket, |member, cx, _, _| {
                    member.tell_guesses(cx, from, question, flows)
                });
            }
            ToMember::TellTerms(sender, flows) => {
                self.with(cx, net, ticket, |member, cx, _, _| {
                    member.tell_terms(cx, sender, flows)
                });
            }
            ToMember::SavedTerms(terms) => {
                self.with(cx, net, ticket, |member, cx, _, _| {
                    member.on_saved_terms(cx, terms)
                });
            }
            ToMember::Proved(terms, unheard) => {
                self.with(cx, net, ticket, |member, cx, all, net| {
                    member.note_unheard(unheard);
                    member.on_proved(cx, all, net, terms)
                });
            }
            ToMember::Chosen(readings, elsewhere) => {
                self.with(cx, net, ticket, |member, cx, all, net| {
                    member.on_chosen(cx, all, net, readings, elsewhere)
                });
            }
            ToMember::Excused(excuse) => {
                self.with(cx, net, ticket, |member, _, _, _| {
                    member.on_excused(from, excuse)
                });
            }
            ToMember::AskAgain => {
                self.with(cx, net, ticket, |member, cx, _, _| member.ask_again(cx));
            }
            ToMember::Order(serial, order) => {
                self.with(cx, net, ticket, |member, cx, all, net| {
                    if member.term().is_some_and(|term| term.host == from) {
                        member.obey(cx, all, net, serial, order);
                    }
                });
            }
            ToMember::Ages(question, ages) => {
                self.with(cx, net, ticket, |member, cx, all, net| {
                    member.on_ages(cx, all, net, question, &ages)
                });
            }
            ToMember::SumsDue(batch) => {
                self.with(cx, net, ticket, |member, cx, all, net| {
                    member.on_sums_due(cx, all, net, batch)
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

    pub(super) fn join(
        &mut self,
        cx: &mut Context,
        net: &mut Port,
        ticket: Ticket,
        brief: Brief,
        share: Share,
    ) {
        Step::Shared.log(brief.id);
        self.name(cx, ticket, brief.id);
        if brief.role == Some(Role::Relieved) && self.sample(ticket).is_some() {
            return self.ask_to_be_listed(cx, brief.id, ticket);
        }
        let holds_flows = self
            .members
            .get(&ticket)
            .is_some_and(|it| it.holds_flows() || self.all.stored.contains_key(&ticket));
        // Restored keepers may have forgotten that it was relieved.
        let is_reinstated = (self.members.get(&ticket)).is_some_and(|it| {
            it.is_relieved && brief.role.is_none() && it.tie.leader() <= Some(brief.ballot)
        });
        if (brief.role == Some(Role::Relieved) && holds_flows) || is_reinstated {
            self.leave_for(cx, net, ticket, &moved_away(cx));
        }
        let repeat = self.check_is_repeat(cx, ticket, (&brief, &share));
        let mut excess = None;
        match self.members.get(&ticket) {
            Some(member) if member.tie.leader() > Some(brief.ballot) => {
                return;
            }
            _ if let Err(error) = repeat => return refuse(cx, ticket, (&brief, &share), error),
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
                match admitted {
                    Err(error) if brief.again && !self.may_judge(ticket, &brief, &error) => {}
                    // Its saved batches may have to be fetched again.
                    Err(error) if brief.again && brief.fates.is_some() => excess = Some(error),
                    Err(error) => return refuse(cx, ticket, (&brief, &share), error),
                    Ok(()) => {}
                }
                self.ask_again(cx, brief.id);
                let since_ms = cx.start_ageing();
                cx.store_since(Key::Member(ticket), &brief.id, since_ms);
                let is_repeat = !brief.again
                    && brief.role.is_none()
                    && self
                        .of(brief.id)
                        .any(|it| it.room.offered > 0 && it.ticket != ticket);
                let member = self.enrol(cx, brief.id, ticket);
                member.since_ms = since_ms;
                member.room.yields_until = is_repeat.then(|| cx.now() + cx.link().patience() / 10);
            }
        }
        self.all.supplies.stop_from(cx, net, ticket);
        self.with(cx, net, ticket, |member, cx, all, net| {
            if member.term().is_none() {
                cx.output(Output::Name(ticket, brief.id));
            }

            member.join(cx, all, net, brief, share);
            if let Some(error) = excess {
                member.refuse_newcomers(cx, all, net, &error);
            }
        });
    }

    /// Whether a share that may have come before, and of which this host has no record, is held to the limits
    /// of a new one. It is unless the host has some of its flows, or its coflow may be complete.
    fn may_judge(&self, ticket: Ticket, brief: &Brief, refusal: &Error) -> bool {
        let is_open = brief.decision.is_none() && brief.has_gone_back != Some(true);
        let is_unknown = brief.role.is_none() && !self.all.stored.contains_key(&ticket);
        // A drain waits for a coflow that was admitted before it.
        is_open && is_unknown && refusal.code != Code::Draining
    }

    fn ask_to_be_listed(&mut self, cx: &mut Context, id: CoflowId, ticket: Ticket) {
        self.ask_under(cx, id, ticket);
        self.enrol(cx, id, ticket).is_unlisted = true;
    }

    /// A flow that it has, if it has been told that the record lacks that. An earlier claim could cross its clearance.
    pub fn unlisted_flow(&self, ticket: Ticket) -> Option<FlowId> {
        self.members.get(&ticket).filter(|it| it.is_unlisted)?;
        self.sample(ticket)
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
        if self.dissolve(cx, net, ticket, reason) {
            cx.output(Output::Discard(ticket));
        }
    }

    /// The same, but its flows stay on the disk. Returns whether it had a member.
    pub(super) fn dissolve(
        &mut self,
        cx: &mut Context,
        net: &mut Port,
        ticket: Ticket,
        reason: &Error,
    ) -> bool {
        let Some(member) = self.members.remove(&ticket) else {
            return false;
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
        true
    }
}

fn refuse(cx: &mut Context, ticket: Ticket, (brief, share): (&Brief, &Share), error: Error) {
    let report = Report {
        routed: shares::routed(&share.parts).max(brief.fates.as_ref().map_or(0, |it| it.routed)),
        fault: Some(Box::new(error)),
        ..Report::default()
    };
    cx.tell_steward(
        brief.ballot.host,
        brief.id,
        ToSteward::Report(ticket, report),
    );
}

/// For the readers of flows that other hosts have taken over. Their next try is told which.
pub(super) fn moved_away(cx: &Context) -> Error {
    let message = format!("the flow has just been moved off host {}", cx.host());
    Error::new(Code::Unavailable, message).retry_after(0)
}
