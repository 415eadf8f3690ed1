//! The members that hold flows for one read. See [`crate::control::front::borrower`].

use std::collections::BTreeSet;

use super::room::Room;
use super::{Borrowed, Members};
use crate::control::context::Context;
use crate::control::message::{Brief, Share};
use crate::control::shares::Receives;
use crate::request::{Code, Error};
use crate::transport::Port;
use crate::{FlowId, Run, Ticket};

impl Members {
    /// A draining host may borrow too, since the loan ends with its read.
    pub fn borrow(
        &mut self,
        cx: &mut Context,
        net: &mut Port,
        loan: Borrowed,
        brief: Brief,
        mut share: Share,
    ) -> Result<(), Error> {
        let ticket = brief.profile.ticket;
        if let Some(member) = self.members.get(&ticket) {
            // After a reroute, a lot's part can have both new flows and some that the loan has taken on.
            for part in &mut share.parts {
                let batch = part.batch;
                let flows = part.incoming().map(|index| FlowId { batch, index });
                let new = BTreeSet::from_iter(flows.filter(|it| !member.incoming.contains_key(it)));
                part.receives = Run::cover(new).iter().map(Receives::of).collect();
            }
            share.parts.retain(|it| !it.receives.is_empty());
        }
        let demand = Room::default().with(share.parts.iter(), |_| false);
        match self.all.ledger.admit(cx, &brief.tenant, None, demand) {
            Err(error) if error.code != Code::Draining && !self.members.contains_key(&ticket) => {
                Err(error)
            }
            _ => {
                self.join(cx, net, ticket, brief, share);
                (self.members.entry(ticket))
                    .and_modify(|member| _ = member.loan.get_or_insert(Box::new(loan)));
                Ok(())
            }
        }
    }

    /// The flows that a loan has yet to get: all of them, or else those that a reader waits for.
    pub fn lacking(&self, ticket: Ticket, all: bool) -> Option<Vec<Run>> {
        let member = self.members.get(&ticket).filter(|it| it.lacks_flows())?;
        let (loan, mut flows) = (member.loan.as_ref()?, self.all.readers.flows(ticket));
        if all && !loan.is_short {
            flows.extend(
                member
                    .incoming
                    .iter()
                    .map(|it| it.0)
                    .filter(|it| !loan.spent.contains(it)),
            );
        }
        let is_early = loan.too_early(&flows);
        flows.retain(|&flow| member.incoming.get(&flow) == Some(&None) && !is_early(flow));
        flows.sort_unstable();
        flows.dedup();
        Some(Run::cover(flows))
    }

    /// A loan's read has had these flows. Returns whether others wait for their room.
    pub fn spend(&mut self, ticket: Ticket, flows: Vec<FlowId>) -> bool {
        let loan = self
            .members
            .get_mut(&ticket)
            .and_then(|it| it.loan.as_mut());
        loan.is_some_and(|loan| {
            loan.spend(flows);
            loan.is_short
        })
    }

    pub fn refuse_readers(&mut self, cx: &mut Context, ticket: Ticket, error: &Error) {
        self.all.readers.refuse_all(cx, ticket, error);
    }
}
