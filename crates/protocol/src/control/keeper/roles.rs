//! Tells a host that drains which coflows name it as a sender.
//!
//! That is once in a boot, so a keeper keeps no index, and reads one group's logs for each question. A log that would
//! take long is said to name the host, and its steward finds out in steps.

use super::Keeper;
use crate::control::context::Context;
use crate::control::message::{Message, RolesQuestion};
use crate::control::record::Entry;
use crate::{HostId, MILLISECOND, Nanos};

const MOST_WORK: Nanos = 20 * MILLISECOND;

/// An entry that cannot be read may name any host.
fn names_sender(entry: &Entry, host: HostId) -> bool {
    if entry.is_reroute() {
        let reroute = entry.unpack_reroute();
        reroute.is_none_or(|it| it.senders.iter().any(|one| one.hosts.to == host))
    } else {
        entry.batch_number().is_some()
            && entry.unpack().is_none_or(|batch| {
                let mut senders = batch.groups.iter().flat_map(|it| &it.senders);
                senders.any(|it| it.host == host)
            })
    }
}

impl Keeper {
    /// It answers only if it has all that it voted on, and has no part in a move to later voters.
    pub fn on_which_roles(&self, cx: &mut Context, from: HostId, question: RolesQuestion) {
        let knows = self.office(question.group).is_some_and(|it| {
            it.generation() == question.generation
                && it.recall.is_whole()
                && !it.is_sealed()
                && !it.voters().inherits
        });
        if knows && cx.substitute(question.group).is_none() {
            let named = self
                .copies
                .of(question.group, None)
                .filter_map(|(id, copy)| {
                    let mut entries = (0..copy.log.len()).map(|at| copy.log.get(at));
                    let ticket = copy.value()?.ticket;
                    (copy.log.work() > MOST_WORK || entries.any(|it| names_sender(it, from)))
                        .then_some((id, ticket))
                });
            cx.send(from, Message::Roles(question, named.collect()));
        }
    }
}
