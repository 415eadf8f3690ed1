//! When a coflow's lease runs out. It counts only time in which its steward could have heard the
//! owner, so a pause of the steward, a lack of keepers or a backlog lapses nothing.
//!
//! **No flow is deleted sooner than a lease after a call that was answered.** Only reads are answered without the steward.
//! A holder does that under a *permit*, which lasts a [fixed span](permit_span) from a renewal that this or an
//! earlier term has had. So the lease lapses once each holder has given its permit up in a roll call, or that span
//! and a lease have passed.

use std::collections::BTreeMap;

use super::Steward;
use super::crew::Crew;
use super::held::{Held, Hold, Need};
use super::holds::Review;
use super::roll_call::{Claims, RollCall, has_hold, is_gone, time_for_unasked};
use super::term::Term;
use crate::control::context::Context;
use crate::control::record::{Record, permit_span, renewal_period};
use crate::control::register::Ballot;
use crate::request::{Code, Error};
use crate::sparse::Sparse;
use crate::{CoflowId, HostId, MILLISECOND, Nanos};

/// The steward looks at a lease this many times in its length, and as often again in its last
/// stretch. If a look is late by one such step, the steward was paused, and the lease starts afresh.
const STEPS: u64 = 8;
/// A term that takes over does not know where the owner waits. That host finds it within so many
/// patiences, so the lease lasts at least as long.
const PATIENCES_TO_BE_FOUND: u64 = 6;

#[derive(Default)]
pub struct Lease {
    /// No permit is from a later time.
    renewed_at: Nanos,
    /// No earlier than that.
    began: Nanos,
    looked_at: Nanos,
    /// How long the next roll call may take, since the last was late. So steady delay ends no
    /// lease at once, and keeps none for ever.
    excused: Nanos,
    /// The other hosts at which the owner has called in this term, and where each one's last answer
    /// is in its link. The lease starts when those have arrived.
    callers: Sparse<BTreeMap<HostId, u64>>,
    /// At the last look, one had not.
    held_up: bool,
    /// It outlasts a renewal, or its answers would pass for those of the next.
    roll_call: Option<Box<RollCall>>,
    pub review: Option<Box<Review>>,
}

/// How long the steward lets a lease of `ms` run. A receiver may stop with a read that it has yet to tell of.
fn length_of(cx: &Context, record: &Record, ms: u64) -> Nanos {
    let untold = (record.flows > 0).then(|| renewal_period(record.lease.shortest_ms()));
    ms * MILLISECOND + untold.unwrap_or(0) + time_for_unasked(cx)
}

/// The end of a lease, in which the keepers must answer promptly. A call keeps trying for as long.
fn last_stretch(cx: &Context, length: Nanos) -> Nanos {
    length.min(cx.config().call_timeout)
}

/// The delay that makes something late, between looks that are a step of `span` apart.
fn slack(cx: &Context, span: Nanos) -> Nanos {
    (span / STEPS).max(cx.link().patience() / 10)
}

impl Lease {
    /// Starts it afresh.
    pub fn renew(&mut self, now: Nanos) {
        (self.began, self.looked_at, self.excused) = (now, now, 0);
        self.renewed_at = now;
    }

    fn permits_end(&self, term: &Term) -> Nanos {
        let lease = term.value.as_ref().map(|it| it.lease);
        self.renewed_at + lease.map_or(0, |it| permit_span(it.shortest_ms(), it.permit_ms))
    }

    pub fn on_reset(&mut self, cx: &mut Context, term: &Term, peer: HostId) {
        // A daemon takes up its stored holds only after it has begun to answer.
        if has_hold(term, peer) {
            self.renew(cx.now());
        }
        if let Some(roll_call) = &mut self.roll_call {
            roll_call.on_reset(cx, term, peer);
        }
    }

    pub fn close(&mut self, cx: &mut Context) {
        self.end_roll_call(cx);
        self.end_review(cx);
    }

    pub fn end_review(&mut self, cx: &mut Context) {
        if let Some(mut review) = self.review.take() {
            review.watch(cx, Default::default());
        }
    }

    fn end_roll_call(&mut self, cx: &mut Context) {
        if let Some(roll_call) = self.roll_call.take() {
            roll_call.end(cx);
        }
    }

    /// It lapses only on a roll call that began after its end, and that was answered promptly.
    fn has_lapsed(
        &mut self,
        cx: &mut Context,
        id: CoflowId,
        (term, crew): (&mut Term, &Crew),
        length: Nanos,
    ) -> bool {
        let (now, stretch) = (cx.now(), last_stretch(cx, length));
        if self.next_look(cx, length) <= now {
            (self.callers).edit(|all| all.retain(|&host, _| !is_gone(cx, host)));
        }
        let counts = self.is_closing(length);
        let reads_until = self.permits_end(term) + length;
        let claims = Claims { term, reads_until };
        if let Some(took) = self.roll_call.as_mut().and_then(|it| it.took(cx, claims)) {
            self.end_roll_call(cx);
            if counts && took <= slack(cx, stretch).max(self.excused) && term.hears_quorum(cx) {
                return true;
            } else if counts {
                (self.began, self.looked_at) = (now, now);
                self.excused = self.excused.max(2 * took);
            }
        }
        let due = self.next_look(cx, length);
        if now < due {
            return false;
        }
        self.looked_at = now;
        if self.is_closing(length) {
            return false;
        }
        let ends_soon = self.began + length <= now + stretch;
        let slack = slack(cx, if ends_soon { stretch } else { length });
        let has_quorum = term.hears_quorum(cx) && (!ends_soon || is_prompt(cx, term, slack));
        let held_up = (self.callers.iter()).any(|(&host, &at)| cx.link().is_held_up(host, at));
        let was_held_up = std::mem::replace(&mut self.held_up, held_up);
        if now > due + slack || !has_quorum || held_up || was_held_up {
            self.began = now;
        } else if self.began + length <= now && self.roll_call.is_none() {
            self.roll_call = RollCall::start(cx, id, term, crew);
        }
        false
    }

    /// Whether it has run out, and waits only for its roll call.
    fn is_closing(&self, length: Nanos) -> bool {
        (self.roll_call.as_ref()).is_some_and(|it| self.began + length <= it.began)
    }

    fn next_look(&self, cx: &Context, length: Nanos) -> Nanos {
        let (end, stretch) = (self.began + length, last_stretch(cx, length));
        if self.looked_at + stretch < end {
            (end - stretch).min(self.looked_at + length / STEPS)
        } else if self.looked_at < end {
            end.min(self.looked_at + stretch / STEPS)
        } else {
            self.looked_at + cx.link().patience()
        }
    }
}

/// Whether a quorum of keepers answers within `slack`. It probes them for the next look, and one
/// probe serves all the leases that need that keeper.
fn is_prompt(cx: &mut Context, term: &Term, slack: Nanos) -> bool {
    let now = cx.now();
    for keeper in term.keepers() {
        if cx
            .link()
            .is_quiet_since(now.saturating_sub(slack / 4), keeper)
        {
            cx.probe(keeper);
        }
    }
    term.has_quorum_of(|keeper| cx.link().stall(now, keeper) < slack)
}

impl Steward {
    pub(super) fn review_lease(&mut self, cx: &mut Context) {
        self.review_holds(cx);
        self.end_if_abandoned(cx);
    }

    /// This call's answer is about to be sent.
    pub(super) fn note_answer(&mut self, cx: &Context, held: &Held) {
        let is_owners = held.renews || matches!(held.hold, Hold::Quiet { .. });
        if is_owners && held.from != cx.host() && self.lease_length(cx).is_some() {
            let position = cx.link().position(held.from);
            (self.lease.callers).edit(|all| all.insert(held.from, position));
        }
    }

    fn lease_length(&self, cx: &Context) -> Option<Nanos> {
        let record = self.term.value.as_ref()?;
        Some(length_of(cx, record, record.lease_ms()?))
    }

    /// A lease that runs out fails the coflow. Only one that someone chose also deletes its flows.
    fn end_if_abandoned(&mut self, cx: &mut Context) {
        let record = self.term.value.as_deref();
        let Some((ms, record)) = record.and_then(Record::lease_ms).zip(record) else {
            return self.lease.close(cx);
        };
        let length = length_of(cx, record, ms);
        let releases = record.lapse_releases();
        let is_renewed = self.held.have(Need::Renewal);
        // A term that takes over gathers its crew once its first write is chosen.
        let grace = (PATIENCES_TO_BE_FOUND * cx.link().patience()).saturating_sub(length);
        let is_found = |crew: &&Crew| self.admitted_here || crew.gathered_at + grace <= cx.now();
        let Some(crew) = self.crew.as_ref().filter(is_found).filter(|_| !is_renewed) else {
            return self.lease.renew(cx.now());
        };
        if (self.lease).has_lapsed(cx, self.id, (&mut self.term, crew), length) {
            let message = format!("its owner made no call for {ms} ms");
            let error = Error::new(Code::LeaseExpired, message);
            match releases {
                true => self.release(cx, error),
                false => self.fail(cx, error),
            }
        }
    }

    pub(super) fn next_look_at_lease(&self, cx: &Context) -> Option<Nanos> {
        let look = self.lease.next_look(cx, self.lease_length(cx)?);
        Some((self.lease.review.as_ref()).map_or(look, |it| it.due.min(look)))
    }

    /// A host has answered a roll call, and has run for so long.
    pub fn on_present(&mut self, cx: &mut Context, host: HostId, term: Ballot, uptime: Nanos) {
        if self.paused.is_some() {
            return self.put_off(super::Input::Present(host, term, uptime));
        } else if term != self.ballot() {
            return;
        }
        let lease = &mut self.lease;
        // Its last boot may have served a read that it never told of.
        if (lease.roll_call.as_ref()).is_some_and(|it| it.servers.contains(&host)) {
            let read_at = lease
                .permits_end(&self.term)
                .min(cx.now().saturating_sub(uptime));
            lease.began = lease.began.max(read_at);
        }
        if let Some(roll_call) = &mut lease.roll_call {
            roll_call.on_answer(cx, host);
        }
    }
}
