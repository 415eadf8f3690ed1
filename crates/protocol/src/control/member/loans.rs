//! The members that hold flows for one read. See [`crate::control::borrower`].

use super::Members;
use super::room::Room;
use crate::control::context::Context;
use crate::control::message::{Brief, Share};
use crate::request::{Code, Error};
use crate::transport::Port;
use crate::{Run, Ticket};

impl Members {
    /// A draining host may borrow too, since the loan ends with its read.
    pub fn borrow(
        &mut self,
        cx: &mut Context,
        net: &mut Port,
        loan: u64,
        brief: Brief,
        share: Share,
    ) -> Result<(), Error> {
        let ticket = brief.profile.ticket;
        let demand = Room::default().with(share.parts.iter(), |_| false);
        match self.all.ledger.admit(cx, &brief.tenant, None, demand) {
            Err(error) if error.code != Code::Draining && !self.members.contains_key(&ticket) => {
                Err(error)
            }
            _ => {
                self.join(cx, net, ticket, brief, share);
                (self.members.entry(ticket)).and_modify(|member| member.loan = Some(loan));
                Ok(())
            }
        }
    }

    /// The flows that a loan has yet to get: all of them, or else those that a reader waits for.
    pub fn lacking(&self, ticket: Ticket, all: bool) -> Option<Vec<Run>> {
        let member = self.members.get(&ticket).filter(|it| it.lacks_flows())?;
        let mut flows = match all {
            true => Vec::from_iter(member.incoming.iter().map(|it| *it.0)),
            false => self.all.readers.flows(ticket),
        };
        flows.retain(|flow| member.incoming.get(flow) == Some(&None));
        flows.sort_unstable();
        flows.dedup();
        Some(Run::cover(flows))
    }

    pub fn refuse_readers(&mut self, cx: &mut Context, ticket: Ticket, error: &Error) {
        self.all.readers.refuse_all(cx, ticket, error);
    }
}
