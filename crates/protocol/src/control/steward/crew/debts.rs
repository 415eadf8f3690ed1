//! The senders that owe a check of shared files, which they make once they hear of the seal.

use super::{Crew, Mark};
use crate::control::context::Context;
use crate::control::message::{Debt, ToMember};
use crate::control::record::Record;
use crate::control::register::Ballot;
use crate::{HostId, Ticket};

impl Crew {
    /// A word to an earlier term may be repeated after the sender has told this one otherwise.
    pub fn on_debt(&mut self, cx: &Context, from: HostId, to: (Ticket, Ballot), word: Debt) {
        if let Some(at) = self
            .find(from)
            .filter(|_| to == (self.ticket(), self.ballot))
        {
            self.members.edit(at).rouse(cx);
            self.members.edit(at).is_in_debt = word != Debt::Paid;
            self.debts.edit(|all| all.push((from, word)));
        }
    }

    pub fn take_debts(&mut self) -> Vec<(HostId, Debt)> {
        self.debts.take()
    }

    pub fn debtors(&self) -> Vec<HostId> {
        let debtors = self.members.marked(Mark::InDebt);
        debtors.map(|member| member.host).collect()
    }

    /// `record` must have been chosen.
    pub fn tell_seal(&mut self, cx: &mut Context, record: &Record) {
        if record.sealed && !std::mem::replace(&mut self.has_told_seal, true) {
            for member in self.members.iter().filter(|member| member.sends > 0) {
                cx.tell_member(member.host, record.ticket, ToMember::Sealed);
            }
        }
    }
}
