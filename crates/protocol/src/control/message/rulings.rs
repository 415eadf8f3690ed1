//! What a record says to a call, and to a member.

use crate::HostId;
use crate::control::message::{Decision, Op};
use crate::control::record::fates::not_independent;
use crate::control::record::{Entry, Record, expired, not_found, permit_owner, released};
use crate::request::{Caller, Code, Error};

impl Record {
    /// Refuses a call that can never succeed on this coflow.
    pub fn permit(&self, caller: &Caller, op: &Op) -> Result<(), Error> {
        if matches!(op, Op::Rejoin(ticket, _) if *ticket != self.ticket && !ticket.derives_from(self.ticket))
            && (self.is_void() || !self.released)
        {
            // A conflict makes the member delete its draft, which a lost quorum may have chosen over this record.
            let message = "this ID has been admitted under another ticket, or released";
            return Err(match self.has_gone_back() {
                true => expired(),
                false => Error::new(Code::Conflict, message),
            });
        } else if self.is_void() {
            let submits = matches!(op, Op::Submit { .. });
            let message = "this ID was released before it was admitted, and cannot be used";
            return Err(if submits {
                Error::new(Code::Released, message)
            } else {
                not_found()
            });
        }
        permit_owner(caller, &self.tenant, &self.key)?;
        match op {
            Op::Release | Op::Renew => Ok(()),
            Op::Submit { whole, .. } if whole.as_ref().map(|e| e.digest) != self.whole => Err(
                Error::new(Code::Conflict, "this ID is in use with another manifest"),
            ),
            Op::Submit { .. } if usize::from(caller.spare_copies) + 1 != self.wanted_copies() => {
                let message = "this ID is in use with another number of copies";
                Err(Error::new(Code::Conflict, message))
            }
            Op::Submit { lease, .. } if self.lease.falls_short_of(*lease) => Err(Error::new(
                Code::Conflict,
                "this ID is in use with a shorter lease",
            )),
            Op::Submit { .. } if caller.is_independent != self.independent.is_some() => {
                let message = "this ID is in use with another choice of `independent`";
                Err(Error::new(Code::Conflict, message))
            }
            _ if self.released && self.is_restored.is_some() => Err(released()),
            Op::Add(_) if caller.is_independent && self.independent.is_none() => {
                Err(not_independent())
            }
            Op::Add(Entry { task: Some(_), .. }) | Op::Withdraw(_) | Op::Follow(_)
                if self.independent.is_none() =>
            {
                Err(not_independent())
            }
            Op::Add(_)
            | Op::Withdraw(_)
            | Op::Follow(_)
            | Op::Reroute(_)
            | Op::Locate(..)
            | Op::Rejoin(..)
            | Op::Borrow(_)
            | Op::Inventory
            | Op::Partitions(_)
                if self.released =>
            {
                Err(released())
            }
            Op::Locate(_, _, Some(it))
                if it.ticket != self.ticket
                    && !(it.are_choices && it.ticket.is_copy_of(self.ticket)) =>
            {
                Err(not_found())
            }
            _ => Ok(()),
        }
    }

    pub fn decision_for(&self, host: HostId) -> Option<Decision> {
        let at = self.contents.binary_search_by_key(&host, |entry| entry.0);
        let concerns_host = || {
            let listed = &self.revised_hosts;
            listed.is_empty() || listed.contains(&host)
        };
        Some(Decision {
            verdict: self.verdict.clone()?,
            content: at.ok().map(|at| self.contents[at].1),
            revised: self.revised.map(|any| any && concerns_host()),
            keeps_formers: None,
        })
    }
}
