//! Hands the news of the transport, the sources and the store to the coflows that it concerns.

use super::Members;
use super::coflow::Member;
use super::orders::moved_away;
use crate::control::context::{Context, Flows, Timer};
use crate::io::{Footing, Output, SourceInfo, StoredFlow};
use crate::request::Error;
use crate::transport::{Event, Notice, Port, Question};
use crate::{Checksums, FlowKey, Ticket};

impl Members {
    pub fn on_persisted(&mut self, cx: &mut Context, net: &mut Port, token: u64) -> bool {
        let Some(ticket) = self.all.unsynced.remove(&token) else {
            return false;
        };
        self.with(cx, net, ticket, |member, cx, _, _| {
            member.on_proofs_synced(cx, token);
        });
        true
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

    pub fn on_absent_source(&mut self, cx: &mut Context, net: &mut Port, token: u64) {
        if let Some(first) = self.all.tokens.get(token) {
            self.with(cx, net, first.ticket, |member, _, _, _| {
                member.sources.on_absent(first.flow)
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

    pub fn on_probed(
        &mut self,
        cx: &mut Context,
        net: &mut Port,
        (ticket, number): (Ticket, u64),
        unread: Vec<FlowKey>,
    ) {
        self.with(cx, net, ticket, |member, cx, _, _| {
            member.on_probed(cx, number, unread)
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
        match self.members.get(&ticket) {
            Some(member) if member.is_relieved && found.whole().is_none() => return,
            // It may be the last copy by now, so the host starts over as one that a boot has found with it.
            Some(member) if member.is_relieved => {
                let (id, reason) = (member.id, moved_away(cx));
                self.dissolve(cx, net, ticket, &reason);
                self.ask_under(cx, id, ticket);
            }
            Some(member) if member.term().is_some() => {
                self.with(cx, net, ticket, |member, cx, all, net| {
                    member.on_found(cx, all, net, found)
                });
                return;
            }
            Some(_) => {}
            None if ticket.is_loan() => return cx.output(Output::Discard(ticket)),
            None => cx.hasten_timer(Timer::Inquiry, cx.now() + cx.config().host_timeout),
        }
        self.all.stored.entry(ticket).or_default().push(found);
    }
}
