//! Sends this host's saved flows to their other holders.
//!
//! A flow goes under its new holder's ticket, with the digest that it has here. It is stamped as proven
//! only if this host knows the verdict and would serve the flow to a reader. Nothing here is stored, and
//! a new share ends a member's supplies, since the steward then has the holders ask again.

use std::collections::{BTreeMap, BTreeSet};

use super::Members;
use super::coflow::{Availability, Member};
use crate::control::context::{Context, Flows, Timer};
use crate::control::message::{Shortage, Supply, ToSteward};
use crate::control::record::holdings::cut_off;
use crate::control::register::Ballot;
use crate::io::{Output, SourceRef};
use crate::request::Code;
use crate::transport::{Outgoing, Port, Question};
use crate::{CoflowId, FlowId, FlowKey, HostId, Nanos, Run, Ticket};

/// A loan asks for all that it lacks once in so many patiences, which keeps them on offer.
pub const PATIENCES_PER_RENEWAL: u64 = 4;
/// The most flows that one supply has on offer. The rest wait here, where they cost less.
const MOST_OFFERED: usize = 2_048;
/// The most flows that share a token. If one cannot be read, all of them are read again.
const MOST_PARTS: usize = 64;
/// Keeps supplies' tokens apart from those of sources, which count up from 1.
const FIRST_TOKEN: u64 = 1 << 61;

/// The ticket that flows are sent under, and the one that they are saved under here.
type Route = (Ticket, Ticket);

#[derive(Default)]
pub struct Supplies {
    all: BTreeMap<Route, Feeding>,
    /// The same routes, the other way round.
    by_holding: BTreeSet<(Ticket, Ticket)>,
    /// Those that may have more to offer, or be over.
    due: BTreeSet<Route>,
    /// By token, its route and how many of its flows are on offer.
    tokens: BTreeMap<u64, (Route, usize)>,
    issued: u64,
}

struct Feeding {
    /// The latest order, without its flows, and the host that gave it.
    order: Supply,
    steward: HostId,
    /// Flows to look at, and those that wait until they are saved or judged here.
    unseen: BTreeSet<FlowId>,
    waiting: BTreeSet<FlowId>,
    /// Each with the copy that it is read from.
    offered: BTreeMap<FlowId, (Outgoing, FlowKey)>,
    /// Those of them that have been asked for since. The word that ends such an offer may be older than the request.
    reordered: BTreeSet<FlowId>,
    /// When its first order came, and its latest.
    since: Nanos,
    ordered_at: Nanos,
    /// When a flow last came off offer, or else when it began.
    moved_at: Nanos,
}

impl Feeding {
    /// Gives these flows of the order back to the steward, for the next holder.
    fn give_back(&self, cx: &mut Context, id: CoflowId, flows: Vec<FlowId>, shortage: Shortage) {
        let mut rest = self.order.clone();
        (rest.terms).retain(|it| flows.binary_search(&it.0).is_ok());
        rest.flows = Run::cover(flows);
        // The flows are lost only if every holder says so.
        let hope = |shortage: &Shortage| match shortage {
            Shortage::Lasting(error) => match error.code {
                Code::WrongHost => 0,
                Code::DataLost => 1,
                Code::Unavailable => 3,
                _ => 2,
            },
            Shortage::Passing => 4,
        };
        rest.shortage = rest.shortage.into_iter().chain([shortage]).max_by_key(hope);
        cx.tell_steward(self.steward, id, ToSteward::Lacks(rest.into()));
    }
}

fn starting_with(first: Ticket) -> std::ops::RangeInclusive<(Ticket, Ticket)> {
    let end = |n: u64| Ticket {
        micros: n,
        host: n as HostId,
        salt: n as u32,
    };
    (first, end(0))..=(first, end(u64::MAX))
}

/// The silence after which a holder counts as out of this host's reach.
fn longest_cut(cx: &Context) -> Nanos {
    (cx.config().host_timeout / 8).max(2 * cx.link().patience())
}

impl Supplies {
    /// A flow has been saved here, or judged.
    pub fn on_settled(&mut self, key: FlowKey) {
        if self.all.is_empty() {
            return;
        }
        for &(from, to) in self.by_holding.range(starting_with(key.ticket)) {
            if let Some(feeding) = self.all.get_mut(&(to, from))
                && feeding.waiting.remove(&key.flow)
            {
                feeding.unseen.insert(key.flow);
                self.due.insert((to, from));
            }
        }
    }

    fn routes_to(&self, ticket: Ticket) -> Vec<Route> {
        Vec::from_iter(self.all.range(starting_with(ticket)).map(|it| *it.0))
    }

    /// The holder has saved the flow, or no longer wants it. Returns whether it was on offer.
    pub fn on_unwanted(&mut self, cx: &mut Context, key: FlowKey) -> bool {
        let has_it = |it: &(_, &mut Feeding)| it.1.offered.contains_key(&key.flow);
        let found = self.all.range_mut(starting_with(key.ticket)).find(has_it);
        let Some((&route, feeding)) = found else {
            return false;
        };
        feeding.unseen.extend(feeding.reordered.take(&key.flow));
        feeding.moved_at = cx.now();
        self.take_off_offer(cx, route, key.flow).is_some()
    }

    /// Returns the copy that it was read from.
    fn take_off_offer(&mut self, cx: &mut Context, route: Route, flow: FlowId) -> Option<FlowKey> {
        let (outgoing, copy) = self.all.get_mut(&route)?.offered.remove(&flow)?;
        let token = outgoing.source.token;
        let (_, left) = self.tokens.get_mut(&token)?;
        *left -= 1;
        if *left == 0 {
            self.tokens.remove(&token);
            cx.output(Output::CloseSource { token });
        }
        self.due.insert(route);
        Some(copy)
    }

    pub fn stop(&mut self, cx: &mut Context, net: &mut Port, route: Route) {
        let Some(feeding) = self.all.get_mut(&route) else {
            return;
        };
        (feeding.unseen, feeding.waiting, feeding.reordered) = Default::default();
        for flow in Vec::from_iter(feeding.offered.keys().copied()) {
            let ticket = route.0;
            net.cancel(FlowKey { ticket, flow });
            self.take_off_offer(cx, route, flow);
        }
        self.due.insert(route);
    }

    /// Stops those that read the flows of this ticket.
    pub fn stop_from(&mut self, cx: &mut Context, net: &mut Port, ticket: Ticket) {
        for (from, to) in Vec::from_iter(self.by_holding.range(starting_with(ticket)).copied()) {
            self.stop(cx, net, (to, from));
        }
    }

    /// Stops those that send under this ticket.
    pub fn stop_to(&mut self, cx: &mut Context, net: &mut Port, ticket: Ticket) {
        for route in self.routes_to(ticket) {
            self.stop(cx, net, route);
        }
    }
}

impl Members {
    pub(super) fn supply(
        &mut self,
        cx: &mut Context,
        net: &mut Port,
        (steward, from): (HostId, Ticket),
        mut order: Supply,
    ) {
        // A former steward's order would have the answers sent where nobody waits for them.
        let is_present = |term: Ballot| term.host == steward;
        let holder = (self.members.get(&from)).filter(|it| it.term().is_some_and(is_present));
        let can_vouch = |it: &Member| {
            it.is_complete()
                || (it.goes_by_readings() && order.profile.ticket.is_loan_of(it.ticket))
        };
        // Its own loan may have ended, and no member would delete what came.
        let is_unwanted =
            order.to == cx.host() && !self.members.contains_key(&order.profile.ticket);
        let Some(holder) =
            holder.filter(|it| !is_unwanted && (can_vouch(it) || !order.is_complete))
        else {
            return;
        };
        // Loans repeat their requests, and so does every holder after the verdict.
        let asks_once =
            !order.is_complete && order.profile.ticket.is_copy_of(holder.coflow_ticket());
        let (supplies, route) = (&mut self.all.supplies, (order.profile.ticket, from));
        net.open(order.profile);
        if let Some(stake) = order.stake.take() {
            net.extend(route.0, &stake);
        }
        let flows = std::mem::take(&mut order.flows);
        let feeding = supplies.all.entry(route).or_insert_with(|| Feeding {
            order: order.clone(),
            steward,
            unseen: BTreeSet::new(),
            waiting: BTreeSet::new(),
            offered: BTreeMap::new(),
            reordered: BTreeSet::new(),
            since: cx.now(),
            ordered_at: cx.now(),
            moved_at: cx.now(),
        });
        // The new receivers of moved batches share a route. The others ask again for what is not on offer yet.
        if feeding.order.to != order.to {
            (feeding.unseen, feeding.waiting, feeding.since) =
                (BTreeSet::new(), BTreeSet::new(), cx.now());
        }
        let mut misdirected = Vec::new();
        // A new offer gives up the flow's credit, so it is only for a holder that may have restarted.
        // That may yet find damage in a flow that it does not ask for now.
        if (feeding.order.to, feeding.order.brief) != (order.to, order.brief) {
            (feeding.offered.values()).for_each(|&(outgoing, _)| net.send(outgoing));
        }
        (feeding.order, feeding.steward, feeding.ordered_at) = (order, steward, cx.now());
        let (is_idle, mut stuck) = (
            feeding.moved_at + 2 * cx.link().patience() <= cx.now(),
            Vec::new(),
        );
        for flow in flows.into_iter().flat_map(Run::flows) {
            let offered = feeding.offered.get(&flow).map(|it| it.0);
            if is_idle
                && offered.map_or_else(
                    || holder.is_reading(flow),
                    |it| net.is_stalled(it.source.token),
                )
            {
                stuck.push(flow);
            }
            if offered.is_none_or(|it| it.to != feeding.order.to) {
                misdirected.extend(offered.map(|it| it.key));
                feeding.waiting.remove(&flow);
                feeding.unseen.insert(flow);
            } else if asks_once {
                feeding.reordered.insert(flow);
            }
        }
        if !stuck.is_empty() {
            // The disk may hang for good, so the next holder tries too. This one goes on if its read ends.
            let has_lasted = feeding.moved_at + cx.config().host_timeout <= cx.now();
            let fault = cx.disk_in_doubt(from).filter(|_| has_lasted);
            feeding.give_back(
                cx,
                holder.id,
                stuck,
                fault.map_or(Shortage::Passing, Shortage::Lasting),
            );
        }
        for key in misdirected {
            net.cancel(key);
            supplies.take_off_offer(cx, route, key.flow);
        }
        supplies.by_holding.insert((from, route.0));
        supplies.due.insert(route);
        cx.hasten_timer(Timer::Supplies, cx.now() + longest_cut(cx) / 2);
    }

    /// Offers what has become due, and ends the supplies that have nothing left.
    pub fn tend_supplies(&mut self, cx: &mut Context, net: &mut Port) {
        while let Some(route @ (to, from)) = self.all.supplies.due.pop_first() {
            self.offer_saved(cx, net, route);
            let supplies = &mut self.all.supplies;
            let is_over = |it: &Feeding| {
                it.unseen.is_empty() && it.waiting.is_empty() && it.offered.is_empty()
            };
            if supplies.all.get(&route).is_some_and(is_over) {
                supplies.all.remove(&route);
                supplies.by_holding.remove(&(from, to));
                let is_members = self.members.get(&to).is_some_and(|it| it.term().is_some());
                if !is_members && supplies.routes_to(to).is_empty() {
                    net.close(to);
                }
            }
        }
    }

    fn offer_saved(&mut self, cx: &mut Context, net: &mut Port, route: Route) {
        let supplies = &mut self.all.supplies;
        let found = (self.members.get_mut(&route.1)).zip(supplies.all.get_mut(&route));
        let Some((member, feeding)) = found else {
            return;
        };
        let (mut lacking, loan) = (Vec::new(), Some(route.0).filter(|it| it.is_loan()));
        while feeding.offered.len() + MOST_PARTS <= MOST_OFFERED && !feeding.unseen.is_empty() {
            let (token, mut flows) = (FIRST_TOKEN + supplies.issued, Vec::new());
            while flows.len() < MOST_PARTS
                && let Some(flow) = feeding.unseen.pop_first()
            {
                match member.availability_for(cx, flow, loan) {
                    Availability::Now(copy, meta) => {
                        let (ticket, part) = (route.0, flows.len() as u32);
                        let outgoing = Outgoing {
                            key: FlowKey { ticket, flow },
                            to: feeding.order.to,
                            meta,
                            source: SourceRef { token, part },
                            receiver_load: None,
                        };
                        net.send(outgoing);
                        feeding.offered.insert(flow, (outgoing, copy));
                        flows.push((copy, meta.length));
                    }
                    Availability::Later => _ = feeding.waiting.insert(flow),
                    Availability::Lacking(shortage) => lacking.push((flow, shortage)),
                }
            }
            if !flows.is_empty() {
                supplies.issued += 1;
                supplies.tokens.insert(token, (route, flows.len()));
                cx.output(Output::OpenSaved { token, flows });
            }
        }
        for alike in lacking.chunk_by(|a, b| a.1 == b.1) {
            let flows = alike.iter().map(|it| it.0).collect();
            feeding.give_back(cx, member.id, flows, alike[0].1.clone());
        }
        if !lacking.is_empty() {
            // It has questions to ask, and timers to set.
            self.with(cx, net, route.1, |_, _, _, _| ());
        }
    }

    /// The driver could not read some flow of this token. Each is read again before it is offered.
    pub(super) fn on_unreadable_supply(&mut self, cx: &mut Context, net: &mut Port, token: u64) {
        let supplies = &mut self.all.supplies;
        let Some(&(route, _)) = supplies.tokens.get(&token) else {
            return;
        };
        let offered = supplies.all[&route].offered.values();
        let keys = offered.filter(|it| it.0.source.token == token);
        for (key, copy) in Vec::from_iter(keys.map(|it| (it.0.key, it.1))) {
            net.cancel(key);
            self.all.supplies.take_off_offer(cx, route, key.flow);
            if let Some(feeding) = self.all.supplies.all.get_mut(&route) {
                feeding.unseen.insert(key.flow);
                // The other holder is not to blame for the data that it did not get.
                feeding.since = cx.now();
                net.acquit(feeding.order.to);
            }
            self.with(cx, net, route.1, |member, cx, _, _| {
                member.on_unreadable_supply(cx, copy)
            });
        }
    }

    pub fn ask_after_supplies(&mut self, cx: &mut Context, net: &mut Port) {
        for route in self.all.supplies.all.keys() {
            cx.hasten_timer(Timer::Supplies, cx.now() + longest_cut(cx) / 2);
            net.ask(route.0, Question::Supply);
        }
    }

    /// Gives up on a holder that this host cannot reach, though the steward may hear them both.
    pub(super) fn check_supplies(&mut self, cx: &mut Context, net: &mut Port, ticket: Ticket) {
        for route in self.all.supplies.routes_to(ticket) {
            let feeding = &self.all.supplies.all[&route];
            let (to, Some(member)) = (feeding.order.to, self.members.get(&route.1)) else {
                continue;
            };
            let silence = cx.link().direct_silence(to).max(net.unheard(to));
            let is_loan = ticket.is_loan_of(member.coflow_ticket());
            // Nobody says when a loan has ended.
            let ends_at = feeding.ordered_at + 3 * PATIENCES_PER_RENEWAL * cx.link().patience();
            if is_loan && ends_at <= cx.now() {
                self.all.supplies.stop(cx, net, route);
            } else if feeding.offered.is_empty() {
                continue;
            } else if silence.min(cx.now() - feeding.since) >= longest_cut(cx) {
                if is_loan || member.is_independent_and_open() {
                    let offered = feeding.offered.iter().filter(|(_, it)| it.0.to == to);
                    let flows =
                        BTreeSet::from_iter(offered.map(|it| it.0).chain(&feeding.unseen).copied());
                    let shortage = Shortage::Lasting(cut_off(cx.host(), to).at(cx.host()));
                    // A reader may go on from another holder now, and is refused only after the host timeout.
                    if is_loan && silence < cx.config().host_timeout {
                        feeding.give_back(cx, member.id, Vec::from_iter(flows), Shortage::Passing);
                        cx.probe(to);
                        continue;
                    }
                    feeding.give_back(cx, member.id, Vec::from_iter(flows), shortage);
                } else {
                    cx.tell_steward(feeding.steward, member.id, ToSteward::CutOff(ticket, to));
                }
                self.all.supplies.stop(cx, net, route);
            } else if net.suspects(to) {
                cx.probe(to);
            }
        }
    }
}
