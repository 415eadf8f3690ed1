//! Tells a sender whether it took its digests before their call was answered. Nothing else shows that
//! a file with a writer had the bytes that its caller meant: `docs/sources.md`. The sums of those that
//! were in time go into the log before the call is answered, so they outlast the sender's disk.

use std::collections::BTreeMap;

use super::calls::Hold;
use super::{NO_CALL, Steward};
use crate::control::context::Context;
use crate::control::message::{DigestStage, Digesting, Finding, ToMember};
use crate::control::shares::date::{CallDate, LEAST_DATED_CALL};
use crate::sparse::Sparse;
use crate::{HostId, Nanos, SECOND, Ticket};

/// The calls that this term took first and has not answered, by their positions in the log.
#[derive(Default)]
pub struct Unanswered(Sparse<BTreeMap<u32, Call>>);

/// The senders that the repeats of other terms' calls wait for, by the calls' positions, and until when.
#[derive(Default)]
pub struct Inherited(Sparse<BTreeMap<(u32, HostId), Nanos>>);

/// It covers a takeover. Any such call may have been answered, so a dead sender must not hold its repeat for long.
const LONGEST_INHERITED: Nanos = 15 * SECOND;

impl Inherited {
    /// For a call with `await_senders`, whose share is about to go out with this date.
    pub fn expect(&mut self, cx: &Context, (position, sender): (u32, HostId), date: &mut CallDate) {
        let left = date.await_for(LONGEST_INHERITED.min(cx.config().host_timeout));
        self.0.edit(|all| {
            while let Some(over) = all.first_entry().filter(|it| *it.get() <= cx.now()) {
                over.remove();
            }
            all.extend(left.map(|left| ((position, sender), cx.now() + left)));
        });
    }

    pub fn waits(&self, now: Nanos, position: u32, has_checked: impl Fn(HostId) -> bool) -> bool {
        let mut senders = self.0.range((position, 0)..=(position, HostId::MAX));
        senders.any(|(&(_, sender), &until)| now < until && !has_checked(sender))
    }

    pub fn deadline(&self, now: Nanos) -> Option<Nanos> {
        self.0.values().next_back().copied().filter(|&at| at > now)
    }
}

/// In patiences, how long a sender that has been getting through sources may then spend on one. A source
/// that hangs costs its call this, so it is below the 5 s after which Spark suspects a host.
const SEARCH_GAP: u64 = 3;
/// A sparse file looks like one whose writeback has failed. It counts as submitted that way only if its
/// sender has watched it since this far into the call.
const MOST_UNWATCHED: Nanos = SECOND;

#[derive(Default)]
struct Call {
    began: Nanos,
    /// The senders that it waits for, and that have yet to check their sources.
    holders: BTreeMap<HostId, Holder>,
    /// When to see whether they are still alive.
    probe_at: Nanos,
    /// A length of the log that has all the sums which its senders have told.
    sums_below: Option<u32>,
}

/// How far senders' sums have come on their way into the log.
#[derive(Clone, Copy)]
pub struct Logged {
    /// A length of the log that has them all, unless some have yet to be written.
    pub written_below: Option<u32>,
    pub chosen_below: u32,
}

/// A sender holds a call for as long as it says that it is getting on. So a slow source is waited for,
/// and one that hangs is not.
#[derive(Default)]
struct Holder {
    /// While the call waits its turn there, when it must next be heard from. That is so from the start and
    /// until the sender denies it, because a busy sender cannot speak of a share that it has yet to reach.
    queued_until: Option<Nanos>,
    /// The same while it takes digests.
    digests_until: Option<Nanos>,
    /// The same while it looks for writers.
    searches_until: Nanos,
    /// The owner has asked for it to be awaited, whatever it says, until it is lost.
    is_expected: bool,
}

impl Holder {
    fn until(&self) -> Nanos {
        let longest = self.queued_until.max(self.digests_until);
        self.searches_until.max(longest.unwrap_or(0))
    }
}

impl Call {
    fn waits(&mut self, cx: &mut Context, has_checked: impl Fn(HostId) -> bool) -> bool {
        let now = cx.now();
        let is_overdue = now >= self.began + cx.config().host_timeout;
        self.holders.retain(|&host, it| {
            let is_awaited = it.is_expected && !(is_overdue && cx.is_lost(host));
            !has_checked(host) && (now < it.until() || is_awaited)
        });
        if self.probe_at <= now {
            self.probe_at = now + cx.link().patience() / 2;
            self.holders.keys().for_each(|&host| cx.probe(host));
        }
        let is_young = now < self.young_until();
        (self.holders.iter())
            .any(|(&host, it)| is_young || it.is_expected || !cx.link().is_silent(host))
    }

    /// Until then, only sums can tell its bytes from those that are written after its answer.
    fn young_until(&self) -> Nanos {
        self.began + LEAST_DATED_CALL
    }

    /// Once it waits for no sender.
    fn awaits_log(&mut self, now: Nanos, logged: Logged) -> bool {
        self.sums_below = self.sums_below.or(logged.written_below);
        now < self.young_until() && self.sums_below.is_none_or(|it| it > logged.chosen_below)
    }
}

impl Unanswered {
    /// For a call whose senders are about to hear of it.
    pub fn add(&mut self, position: u32, began: Nanos) {
        (self.0).edit(|all| all.entry(position).or_default().began = began);
    }

    /// The same for a whole submission. Its sums share the write of its admission, which follows its end.
    pub fn add_draft(&mut self, began: Nanos) {
        let call = Call {
            began,
            sums_below: Some(0),
            ..Call::default()
        };
        self.0.edit(|all| all.insert(0, call));
    }

    pub fn began(&self, position: u32) -> Option<Nanos> {
        Some(self.0.get(&position)?.began)
    }

    /// Until when some call's answer may need its sums in the log.
    pub fn young_until(&self) -> Nanos {
        self.0.values().next_back().map_or(0, Call::young_until)
    }

    /// For a sender whose share of the call is about to go out.
    pub fn expect(&mut self, cx: &Context, position: u32, sender: HostId, is_awaited: bool) {
        self.0.edit(|all| {
            let call = all.entry(position).or_default();
            let holder = call.holders.entry(sender).or_insert_with(|| Holder {
                queued_until: Some(cx.now() + cx.config().call_timeout / 2),
                ..Holder::default()
            });
            holder.is_expected = is_awaited;
        });
    }

    /// Has the call wait for no sender.
    pub fn call_off(&mut self, position: u32) {
        self.0.edit(|all| all.remove(&position));
    }

    /// A sender that one of the calls waits for.
    pub fn first_holder(&self) -> Option<HostId> {
        (self.0.values()).find_map(|call| call.holders.keys().next().copied())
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
        logged: Logged,
    ) -> bool {
        self.0.edit(|all| {
            let waits = all.get_mut(&position).is_some_and(|call| {
                call.waits(cx, has_checked) || call.awaits_log(cx.now(), logged)
            });
            if !waits {
                all.remove(&position);
            }
            !waits
        })
    }

    pub fn deadline(&self, now: Nanos) -> Option<Nanos> {
        let times = self.0.values().flat_map(|call| {
            let ends = call.holders.values().map(Holder::until);
            ends.chain([call.probe_at, call.young_until()])
        });
        times.filter(|&at| at > now).min()
    }

    fn note(&mut self, cx: &Context, sender: HostId, word: &Digesting) -> Finding {
        self.0.edit(|all| {
            let Some(call) = all.get_mut(&word.call) else {
                return Finding::Late;
            };
            let holder = call.holders.entry(sender).or_default();
            let renewed = Some(cx.now() + cx.config().call_timeout / 2);
            match word.stage {
                DigestStage::Begun | DigestStage::Taken(..) => holder.digests_until = renewed,
                DigestStage::Done => holder.digests_until = None,
                DigestStage::Queued => holder.queued_until = renewed,
                DigestStage::Unqueued => holder.queued_until = None,
                DigestStage::Working => {
                    holder.digests_until = holder.digests_until.and(renewed);
                    holder.searches_until = cx.now() + SEARCH_GAP * cx.link().patience();
                }
            }
            match word.stage {
                // A delay of the question counts against the sender, and so does a stop of its clock.
                DigestStage::Taken(.., Some(watched_for))
                    if cx.now().saturating_sub(watched_for) > call.began + MOST_UNWATCHED =>
                {
                    Finding::Unwatched
                }
                _ => Finding::InTime,
            }
        })
    }
}

impl Steward {
    /// A sender that holds a call, if the keepers hold up nothing.
    pub fn awaited_sender(&self) -> Option<HostId> {
        let term = &self.term;
        let is_written = term.is_prepared() && term.chosen.number == term.latest_write();
        (self.crew.as_ref().filter(|_| is_written)?.unanswered).first_holder()
    }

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
        let finding = crew.unanswered.note(cx, from, &word);
        let finding = if decided { Finding::Late } else { finding };
        let in_time = finding == Finding::InTime;
        let DigestStage::Taken(question, sums, _) = word.stage else {
            return;
        };
        if !crew.has_routed(from, word.routed) || (!in_time && !decided && crew.owes_share(from)) {
            // Its next share is on its way, and starts it again.
            return;
        }
        if in_time {
            crew.on_reopened(from, sums);
        }
        if in_time && self.draft.is_none() {
            // Another term may have answered a repeat. None can have for a draft's ticket, whose
            // sums share the write of its admission.
            self.hold(cx, from, NO_CALL, Hold::Witness(question));
        } else {
            cx.tell_member(from, ticket, ToMember::Witnessed { question, finding });
        }
    }
}
