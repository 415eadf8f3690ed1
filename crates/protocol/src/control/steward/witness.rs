//! Tells a sender whether it took its digests before their call was answered. Nothing else shows that
//! a file with a writer had the bytes that its caller meant: `docs/sources.md`.

use std::collections::BTreeMap;

use super::calls::Hold;
use super::{NO_CALL, Steward};
use crate::control::context::Context;
use crate::control::message::{DigestStage, Digesting, ToMember};
use crate::sparse::Sparse;
use crate::{HostId, Nanos, Ticket};

/// The calls that this term took first and has not answered, by their positions in the log.
#[derive(Default)]
pub struct Unanswered(Sparse<BTreeMap<u32, Call>>);

/// In patiences, how long a sender that has been getting through sources may then spend on one. A source
/// that hangs costs its call this, so it is below the 5 s after which Spark suspects a host.
const SEARCH_GAP: u64 = 3;

struct Call {
    /// It waits no longer than this for digests. Its own host may soon give up on it.
    due: Nanos,
    /// The senders that have asked it to wait, and have yet to check their sources.
    holders: BTreeMap<HostId, Holder>,
    /// When to see whether they are still alive.
    probe_at: Nanos,
}

/// A sender may never have checked all its sources, so that cannot be all that ends its hold.
#[derive(Default)]
struct Holder {
    is_digesting: bool,
    /// Otherwise its hold ends then.
    until: Nanos,
}

impl Call {
    fn waits(&mut self, cx: &mut Context, has_checked: impl Fn(HostId) -> bool) -> bool {
        let now = cx.now();
        (self.holders)
            .retain(|&host, it| !has_checked(host) && (it.is_digesting || now < it.until));
        if self.probe_at <= now {
            self.probe_at = now + cx.link().patience() / 2;
            self.holders.keys().for_each(|&host| cx.probe(host));
        }
        now < self.due && (self.holders.keys()).any(|&host| !cx.link().is_silent(host))
    }
}

impl Unanswered {
    /// For a call whose senders are about to hear of it.
    pub fn add(&mut self, cx: &Context, position: u32) {
        let call = Call {
            due: cx.now() + cx.config().call_timeout / 2,
            holders: BTreeMap::new(),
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
        let waiting = self.0.values().filter(|call| !call.holders.is_empty());
        let times = waiting.flat_map(|call| {
            let ends = call.holders.values().map(|holder| holder.until);
            ends.chain([call.due, call.probe_at])
        });
        times.filter(|&at| at > now).min()
    }

    /// Returns whether the sender is in time.
    fn note(&mut self, cx: &Context, sender: HostId, word: Digesting) -> bool {
        self.0.edit(|all| {
            all.get_mut(&word.call).is_some_and(|call| {
                let holder = call.holders.entry(sender).or_default();
                let (is_digesting, patiences) = match word.stage {
                    DigestStage::Begun | DigestStage::Taken(_) => (true, 0),
                    DigestStage::Stored => (false, 0),
                    DigestStage::Searching => (holder.is_digesting, SEARCH_GAP),
                };
                holder.is_digesting = is_digesting;
                holder.until = (holder.until).max(cx.now() + patiences * cx.link().patience());
                cx.now() < call.due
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
        let in_time = crew.unanswered.note(cx, from, word) && !decided;
        let DigestStage::Taken(question) = word.stage else {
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
