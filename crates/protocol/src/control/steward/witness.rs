//! Tells a sender whether it took its digests before their call was answered. Nothing else shows that
//! a file with a writer had the bytes that its caller meant: `docs/sources.md`.

use std::collections::{BTreeMap, BTreeSet};

use super::calls::Hold;
use super::{NO_CALL, Steward};
use crate::control::context::Context;
use crate::control::message::{Digesting, ToMember};
use crate::sparse::Sparse;
use crate::{HostId, Nanos, Ticket};

/// The calls that this term took first and has not answered, by their positions in the log.
#[derive(Default)]
pub struct Unanswered(Sparse<BTreeMap<u32, Call>>);

struct Call {
    /// It waits no longer than this for digests. Its own host may soon give up on it.
    due: Nanos,
    /// The senders that have asked it to wait until they have checked their sources.
    digesting: BTreeSet<HostId>,
    /// When to see whether they are still alive.
    probe_at: Nanos,
}

impl Call {
    fn waits(&mut self, cx: &mut Context, has_checked: impl Fn(HostId) -> bool) -> bool {
        self.digesting.retain(|&host| !has_checked(host));
        if self.probe_at <= cx.now() {
            self.probe_at = cx.now() + cx.link().patience() / 2;
            self.digesting.iter().for_each(|&host| cx.probe(host));
        }
        cx.now() < self.due && (self.digesting.iter()).any(|&host| !cx.link().is_silent(host))
    }
}

impl Unanswered {
    pub fn add(&mut self, cx: &Context, position: u32, since: Nanos) {
        let call = Call {
            due: since + cx.config().call_timeout / 2,
            digesting: BTreeSet::new(),
            probe_at: 0,
        };
        self.0.edit(|all| _ = all.entry(position).or_insert(call));
    }

    pub fn has(&self, position: u32) -> bool {
        self.0.contains_key(&position)
    }

    /// For a call that is otherwise ready for its answer. Returns false if it must wait for digests.
    pub fn end(
        &mut self,
        cx: &mut Context,
        position: u32,
        has_checked: impl Fn(HostId) -> bool,
    ) -> bool {
        self.0.edit(|all| {
            let waits = all
                .get_mut(&position)
                .is_some_and(|call| call.waits(cx, has_checked));
            if !waits {
                all.remove(&position);
            }
            !waits
        })
    }

    pub fn deadline(&self, now: Nanos) -> Option<Nanos> {
        let waiting = self.0.values().filter(|call| !call.digesting.is_empty());
        let times = waiting.flat_map(|call| [call.due, call.probe_at]);
        times.filter(|&at| at > now).min()
    }

    /// Returns whether the sender is in time.
    fn note(&mut self, now: Nanos, sender: HostId, position: u32) -> bool {
        self.0.edit(|all| {
            all.get_mut(&position).is_some_and(|call| {
                call.digesting.insert(sender);
                now < call.due
            })
        })
    }
}

impl Steward {
    pub(super) fn on_digesting(
        &mut self,
        cx: &mut Context,
        from: HostId,
        ticket: Ticket,
        word: Digesting,
    ) {
        let Some(crew) = self.crew.as_mut().filter(|crew| crew.ticket() == ticket) else {
            return;
        };
        let decided = (self.term.value.as_ref()).is_some_and(|record| record.verdict.is_some());
        let in_time = crew.unanswered.note(cx.now(), from, word.call) && !decided;
        let Some(question) = word.question else {
            return;
        };
        if in_time && self.draft.is_none() {
            // Another term may have answered a repeat. None can have for a draft's ticket.
            self.hold(cx, from, NO_CALL, Hold::Witness(question));
        } else {
            cx.tell_member(from, ticket, ToMember::Witnessed { question, in_time });
        }
    }
}
