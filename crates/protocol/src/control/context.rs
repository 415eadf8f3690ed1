//! What every role of the control plane shares: time, the host list, links, timers and the disk.

use std::collections::{BTreeSet, VecDeque};

use serde::Serialize;

use super::clock::Clock;
use super::disk::{self, Key};
use super::link::{Link, Watch};
use super::message::{Answer, Message, ToKeeper, ToMember, ToSteward};
use super::packed::Packed;
use super::placement::Placement;
use super::stewarded::Stewarded;
use super::timers::Timers;
use super::{Config, Stats};
use crate::io::Output;
use crate::request::{RequestId, Response};
use crate::{CoflowId, HostId, Nanos, Ticket};

/// A share that fits one datagram is not worth compressing.
const PACK_OVER_BYTES: usize = 1_024;

/// Every timer of the control plane, apart from those of its links.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Timer {
    Call(u64),
    Steward(CoflowId),
    Keeper(CoflowId),
    Member(Ticket),
    /// Renews the lease of a coflow that has had a reader.
    Renewal(Ticket),
    /// Expires the oldest released coflows.
    Expiry,
    /// Sends peers more of the registers that they should keep.
    Supply,
    /// Forgets the previous host list.
    PreviousList,
    /// Discards stored flows that no coflow has claimed since the host started.
    Orphans,
}

pub struct Context {
    pub host: HostId,
    pub now: Nanos,
    pub config: Config,
    pub placement: Placement,
    pub draining: bool,
    pub clock: Clock,
    pub rng: fastrand::Rng,
    pub link: Link,
    pub timers: Timers<Timer>,
    /// Messages from one of this host's roles to another.
    pub local: VecDeque<Message>,
    pub outputs: VecDeque<Output>,
    /// Requests whose clients are still waiting.
    pub requests: BTreeSet<RequestId>,
    pub stewarded: Stewarded,
    pub stats: Stats,
}

impl Context {
    pub fn send(&mut self, to: HostId, message: Message) {
        if to == self.host {
            self.local.push_back(message);
        } else {
            let mut bytes = disk::encode(&message);
            if matches!(message, Message::Member(..)) && bytes.len() > PACK_OVER_BYTES {
                bytes = disk::encode(&Message::Packed(Packed::new(&bytes)));
            }
            self.link.send(self.now, to, &bytes);
        }
    }

    pub fn tell_keeper(&mut self, to: HostId, id: CoflowId, message: ToKeeper) {
        self.send(to, Message::Keeper(id, message));
    }

    pub fn tell_steward(&mut self, to: HostId, id: CoflowId, message: ToSteward) {
        self.send(to, Message::Steward(id, message));
    }

    pub fn tell_member(&mut self, to: HostId, ticket: Ticket, message: ToMember) {
        self.send(to, Message::Member(ticket, message));
    }

    pub fn answer(&mut self, to: HostId, call: u64, answer: Answer) {
        self.send(to, Message::Answer(call, answer));
    }

    pub fn reply(&mut self, id: RequestId, response: Response) {
        if self.requests.remove(&id) {
            let refusal = matches!(&response, Response::Error(e) if e.retry_after_ms.is_some());
            self.stats.refused += u64::from(refusal);
            self.outputs.push_back(Output::Reply { id, response });
        }
    }

    /// Moves a watch from one peer to another. Either may be none.
    pub fn rewatch(&mut self, old: Option<HostId>, new: Option<HostId>, watch: Watch) {
        if old == new {
            return;
        }
        if let Some(host) = new.filter(|&host| host != self.host) {
            self.link.watch(self.now, host, watch);
        }
        if let Some(host) = old.filter(|&host| host != self.host) {
            self.link.unwatch(host, watch);
        }
    }

    /// Whether the peer has been silent for long enough to fail the coflows that need it.
    pub fn is_lost(&self, host: HostId) -> bool {
        self.link.silence(host) >= self.config.host_timeout
    }

    /// Writes a record without waiting for it.
    pub fn store(&mut self, key: Key, value: &impl Serialize) {
        self.persist(key, Some(disk::encode(value)), None);
    }

    pub fn erase(&mut self, key: Key) {
        self.persist(key, None, None);
    }

    pub fn persist(&mut self, key: Key, value: Option<Vec<u8>>, token: Option<u64>) {
        let key = disk::encode(&key);
        self.outputs
            .push_back(Output::Persist { key, value, token });
    }
}
