//! What only some roles may do. A role imports its own traits, and so sees no other's methods.
//!
//! | Role | Traits |
//! |---|---|
//! | front | [`Clients`] |
//! | steward | [`Stewardship`] |
//! | keeper | [`Records`], [`Settings`] |
//! | member | [`Records`], [`Clients`], [`Flows`] |
//! | membership | [`Records`], [`Clients`], [`Epochs`] |

use std::sync::Arc;

use minicbor::Encode;

use super::Context;
use crate::control::chain::{Chain, Change};
use crate::control::context::portion::Holders;
use crate::control::context::stewarded::Stewarded;
use crate::control::context::turns::Turns;
use crate::control::disk::{self, Key};
use crate::control::link::Pace;
use crate::io::Output;
use crate::request::{Code, RequestId, Response, Verdict};
use crate::{CoflowId, HostId, MICROSECOND, Nanos, Ticket};

/// Polls for watching clients are this far apart, however many coflows are waiting.
const TIME_PER_POLL: Nanos = 200 * MICROSECOND;
/// They also take at most 1% of the link.
const LINK_BYTES_PER_POLL: u64 = 20_000;

/// The requests whose clients are still waiting.
pub trait Clients {
    /// It counts against `tenant`, if there is one.
    fn open_request(&mut self, id: RequestId, tenant: Option<&str>);
    fn abandon_request(&mut self, id: RequestId);
    fn is_waiting(&self, id: RequestId) -> bool;
    fn requesters(&self) -> &Holders;
    /// Does nothing if the request has been answered or abandoned.
    fn reply(&mut self, id: RequestId, response: Response);
}

impl Clients for Context {
    fn open_request(&mut self, id: RequestId, tenant: Option<&str>) {
        self.abandon_request(id);
        let tenant = tenant.map(|tenant| self.requesters.add(tenant, 1));
        self.requests.insert(id, tenant);
    }

    fn abandon_request(&mut self, id: RequestId) {
        if let Some(Some(tenant)) = self.requests.remove(&id) {
            self.requesters.remove(&tenant, 1);
        }
    }

    fn is_waiting(&self, id: RequestId) -> bool {
        self.requests.contains_key(&id)
    }

    fn requesters(&self) -> &Holders {
        &self.requesters
    }

    fn reply(&mut self, id: RequestId, response: Response) {
        if self.is_waiting(id) {
            self.abandon_request(id);
            let refusal = matches!(&response, Response::Error(e) if e.retry_after_ms.is_some());
            self.stats.refused += u64::from(refusal);
            self.outputs.push_back(Output::Reply { id, response });
        }
    }
}

/// Tickets, and the accounts that all of a host's stewards share.
pub trait Stewardship {
    fn issue_ticket(&mut self) -> Ticket;
    fn count_admission(&mut self);
    fn count_looks(&mut self, looks: u64);
    fn count_verdict(&mut self, coflow: CoflowId, verdict: &Verdict);
    fn note_dispute(&mut self, coflow: CoflowId);
    fn stewarded(&self) -> &Stewarded;
    fn stewarded_mut(&mut self) -> &mut Stewarded;
    /// Charges for polls of so many members, and returns when they will have been paid for.
    fn book_polls(&mut self, members: usize) -> Nanos;
    fn turns(&mut self) -> (&mut Turns, &Pace);
}

impl Stewardship for Context {
    fn issue_ticket(&mut self) -> Ticket {
        Ticket {
            micros: self.clock.issue(self.now),
            host: self.host,
            salt: self.rng.u32(..),
        }
    }

    fn count_looks(&mut self, looks: u64) {
        self.stats.looks += looks;
    }

    fn count_admission(&mut self) {
        self.stats.admitted += 1;
    }

    fn count_verdict(&mut self, coflow: CoflowId, verdict: &Verdict) {
        match verdict {
            Verdict::Complete => self.stats.completed += 1,
            Verdict::Failed(error) => {
                self.stats.failed += 1;
                if let (Code::HostLost, Some(host)) = (error.code, error.host) {
                    self.outputs.push_back(Output::Blame { coflow, host });
                }
            }
        }
    }

    fn note_dispute(&mut self, coflow: CoflowId) {
        self.outputs.push_back(Output::Disputed(coflow));
    }

    fn stewarded(&self) -> &Stewarded {
        &self.stewarded
    }

    fn stewarded_mut(&mut self) -> &mut Stewarded {
        &mut self.stewarded
    }

    fn book_polls(&mut self, members: usize) -> Nanos {
        let cost = TIME_PER_POLL.max(self.link.pace().time_of(LINK_BYTES_PER_POLL));
        self.polls_paid_at = self.polls_paid_at.max(self.now) + members as u64 * cost;
        self.polls_paid_at
    }

    fn turns(&mut self) -> (&mut Turns, &Pace) {
        (&mut self.turns, self.link.pace())
    }
}

/// The records on this host's disk, which are written in order.
pub trait Records {
    /// Writes a record, or with `None` deletes it. The driver returns the `token` once it is synced.
    fn persist(&mut self, key: Key, value: Option<Vec<u8>>, token: Option<u64>);

    /// Writes a record with the [running time](crate::control::context::running) at which the host got it.
    fn store_since(&mut self, key: Key, value: &impl Encode<()>, since_ms: u64) {
        self.persist(key, Some(disk::encode_since(value, since_ms)), None);
    }

    /// Writes a record without waiting for it.
    fn store(&mut self, key: Key, value: &impl Encode<()>) {
        self.persist(key, Some(disk::encode(value)), None);
    }

    fn erase(&mut self, key: Key) {
        self.persist(key, None, None);
    }

    /// Deletes a record of an earlier format.
    fn erase_old(&mut self, key: Vec<u8>);
}

impl Records for Context {
    fn persist(&mut self, key: Key, value: Option<Vec<u8>>, token: Option<u64>) {
        let value = value.map(|bytes| self.as_own_version(bytes));
        let key = key.to_bytes();
        self.outputs
            .push_back(Output::Persist { key, value, token });
    }

    fn erase_old(&mut self, key: Vec<u8>) {
        let (value, token) = (None, None);
        self.outputs
            .push_back(Output::Persist { key, value, token });
    }
}

/// The drain. Only the keeper changes it, because it stores it.
pub trait Settings {
    fn set_draining(&mut self, draining: bool);
}

impl Settings for Context {
    fn set_draining(&mut self, draining: bool) {
        self.draining = draining;
    }
}

/// The chain, and what this host asks of it.
pub trait Epochs {
    fn chain_mut(&mut self) -> &mut Arc<Chain>;
    /// Tells the links of the chain as it now stands.
    fn publish_chain(&mut self);
    fn confirm(&mut self);
    /// See [`Context::is_young`].
    fn be_young(&mut self);
    fn vouch_for(&mut self, contacts: &[HostId]);
    fn take_proposals(&mut self) -> Vec<Change>;
}

impl Epochs for Context {
    fn chain_mut(&mut self) -> &mut Arc<Chain> {
        &mut self.chain
    }

    fn publish_chain(&mut self) {
        let recorded = |group| self.chain.voters(group).map(|it| it.generation);
        (self.ahead).retain(|&group, voters| Some(voters.generation) > recorded(group));
        self.has_moved = true;
        self.link.set_chain(self.host, &self.chain);
        self.contacts.clear();
    }

    fn vouch_for(&mut self, contacts: &[HostId]) {
        self.contacts.extend(contacts);
    }

    fn confirm(&mut self) {
        self.confirmed = true;
    }

    fn be_young(&mut self) {
        self.young = true;
    }

    fn take_proposals(&mut self) -> Vec<Change> {
        std::mem::take(&mut self.proposals)
    }
}

/// What moving flows needs from outside the transport.
pub trait Flows {
    /// Has the driver open or close a source, or store or discard flows.
    fn output(&mut self, output: Output);
}

impl Flows for Context {
    fn output(&mut self, output: Output) {
        self.outputs.push_back(output);
    }
}
