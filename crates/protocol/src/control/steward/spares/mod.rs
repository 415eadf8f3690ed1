//! Gives the flows of [unfit](super::crew::Unfit) receivers to the coflow's spares, with no call from its owner.
//!
//! Invariants:
//!
//! 1. **It only adds to the log what a client could have.** That is a batch which [names other receivers](placing), or
//!    a reroute. So nothing here is stored, deletes a flow or decides a verdict, and a wrong guess costs only time.
//! 2. **A reroute goes only to hosts that have just said that they have room,** since no entry can go back.
//! 3. **A host is left for its silence only after a write has been chosen meanwhile.** A steward that is cut off finds
//!    everyone silent.
//! 4. **One [inquiry](inquiry) runs at a time,** for all the unfit hosts, and the pause after each reroute doubles.
//!
//! `journal/spare-receivers.md` has the measurements behind its numbers.

mod choice;
mod inquiry;
mod placing;

use std::collections::{BTreeMap, BTreeSet};

use self::choice::{Hosting, Merit};
use self::inquiry::Inquiry;
use super::Steward;
use super::crew::Unfit;
use crate::control::config::MAX_REROUTES;
use crate::control::context::Context;
use crate::control::record::Entry;
use crate::control::record::sparing::Sparing;
use crate::control::shares::routes;
use crate::request::{Caller, Moved, Stock, Unfitness};
use crate::reroute::{Move, Reroute};
use crate::{HostId, MILLISECOND, Nanos, SECOND};

/// The first pause after a reroute, and the last.
const LEAST_PAUSE: Nanos = 25 * MILLISECOND;
const LONGEST_PAUSE: Nanos = 2 * SECOND;
/// The first before a host's flows are looked at again. It outlasts a member's own look for room.
const LEAST_RETRY: Nanos = 200 * MILLISECOND;

#[derive(Default)]
pub struct Diversions {
    inquiry: Option<Inquiry>,
    inquiries: u32,
    /// For the unfit hosts that an inquiry has been about: when the next may be, and the pause before it.
    retries: BTreeMap<HostId, (Nanos, Nanos)>,
    /// By spare, the last inquiry in which it was asked in vain. So all are tried in turn.
    asked_in_vain: BTreeMap<HostId, u32>,
    /// No inquiry begins before then.
    rests_until: Nanos,
    pause: Nanos,
    /// Nor is any about silence before then, since the links to all hosts may be coming back.
    doubts_until: Nanos,
    /// The hosts that have refused a draft.
    refusers: BTreeSet<HostId>,
    wake_at: Option<Nanos>,
}

impl Diversions {
    pub fn deadline(&self) -> Option<Nanos> {
        self.wake_at
    }

    pub fn on_room(&mut self, from: HostId, inquiry: u32, room: u64) {
        if let Some(it) = self.inquiry.as_mut().filter(|_| inquiry == self.inquiries) {
            it.on_room(from, room);
        }
    }

    pub fn on_stock(&mut self, from: HostId, serial: u32, stock: &Stock) {
        if let Some(inquiry) = &mut self.inquiry {
            inquiry.on_stock(from, serial, stock);
        }
    }

    /// When an inquiry about this host may begin.
    fn turn_of(&self, unfit: &Unfit) -> Nanos {
        let retry_at = self.retries.get(&unfit.host).map_or(0, |it| it.0);
        let doubts_until = if unfit.is_silent {
            self.doubts_until
        } else {
            0
        };
        retry_at.max(doubts_until).max(self.rests_until)
    }

    fn put_off(&mut self, now: Nanos, host: HostId) {
        let pause = (self.retries.get(&host)).map_or(LEAST_RETRY, |it| LONGEST_PAUSE.min(2 * it.1));
        self.retries.insert(host, (now + pause, pause));
    }

    fn rest(&mut self, now: Nanos) {
        let is_fresh = self.rests_until + 2 * LONGEST_PAUSE <= now || self.pause == 0;
        self.pause = match is_fresh {
            true => LEAST_PAUSE,
            false => LONGEST_PAUSE.min(2 * self.pause),
        };
        self.rests_until = now + self.pause;
    }
}

impl Steward {
    /// Whether the verdict should wait, since it may be about to count flows on a silent host.
    pub(super) fn may_soon_divert(&self) -> bool {
        (self.diversions.as_ref()).is_some_and(|it| it.inquiry.is_some())
    }

    pub(super) fn watch_receivers(&mut self, cx: &mut Context) {
        if let Some(crew) = &mut self.crew {
            let is_over = self.term.value.as_ref().is_some_and(|it| !it.may_divert());
            crew.watch_receivers(cx, is_over);
        }
    }

    /// Begins or ends an inquiry, if it is time.
    pub(super) fn tend_spares(&mut self, cx: &mut Context) {
        let Some(record) = self.term.value.as_deref() else {
            return;
        };
        let record = Some(record).filter(|it| it.may_divert());
        let (Some(sparing), Some(crew)) = (record.and_then(|it| it.sparing.as_ref()), &self.crew)
        else {
            return self.diversions = None;
        };
        // What the members have said is about flows that they may no longer have.
        if crew.is_behind_on_reroutes(&self.term.log) {
            return;
        }
        let (now, unfit) = (cx.now(), crew.unfit_receivers(cx, &sparing.moved));
        if unfit.is_empty() && self.diversions.is_none() {
            return;
        }
        let all = self.diversions.get_or_insert_default();
        if !self.term.hears_quorum(cx) {
            all.doubts_until = now + 2 * cx.link().patience();
        }
        (all.retries).retain(|host, it| now < it.0 || unfit.iter().any(|it| it.host == *host));
        let is_over =
            |it: &mut Inquiry| unfit.is_empty() || it.is_over(cx, self.term.chosen.number);
        if let Some(inquiry) = all.inquiry.take_if(is_over) {
            self.end_inquiry(cx, inquiry, &unfit);
        } else if all.inquiry.is_none() {
            let due = Vec::from_iter(unfit.iter().filter(|it| all.turn_of(it) <= now));
            if !due.is_empty() {
                self.begin_inquiry(cx, &due, &unfit);
            }
        }
        let all = self.diversions.get_or_insert_default();
        all.wake_at = match &all.inquiry {
            Some(inquiry) => Some(inquiry.deadline(cx)),
            None => unfit.iter().map(|it| all.turn_of(it).max(now + 1)).min(),
        };
    }

    fn begin_inquiry(&mut self, cx: &mut Context, due: &[&Unfit], unfit: &[Unfit]) {
        let (Some(record), Some(crew), Some(all)) = (
            self.term.value.clone(),
            &mut self.crew,
            &mut self.diversions,
        ) else {
            return;
        };
        let sparing = record.sparing.as_deref().expect("it may divert");
        let needed = due.iter().map(|it| it.bytes).max().unwrap_or(0);
        let merit = |host| {
            let merit = Merit {
                asked_in_vain: all.asked_in_vain.get(&host).copied(),
                has_been_left: crew.has_given_up_flows(host),
                load: crew.unsaved_flows(host),
                ..Merit::of(
                    cx,
                    self.id,
                    host,
                    needed,
                    unfit.iter().map(|it| (it.host, it.why)),
                )
            };
            unfit.iter().all(|it| it.host != host).then_some(merit)
        };
        let spares = choice::best(cx, sparing, due.len(), merit);
        // Half of the reroutes are left to the owner.
        if spares.is_empty() || self.term.log.reroutes().len() >= MAX_REROUTES / 2 {
            for it in due {
                all.put_off(cx.now(), it.host);
                crew.find_no_spare_for(it.host);
            }
            return;
        }
        all.inquiries += 1;
        let write = (due.iter().any(|it| it.is_silent)).then(|| self.term.touch());
        let question = (self.id, &*record, all.inquiries);
        all.inquiry = Some(Inquiry::begin(cx, crew, question, write, due, spares));
    }

    fn end_inquiry(&mut self, cx: &mut Context, inquiry: Inquiry, unfit: &[Unfit]) {
        let is_proved = inquiry.has_proved_reach(self.term.chosen.number);
        let is_leaving = |it: &&Unfit| match it.is_silent {
            // The rest of a rack need not wait for a turn of its own.
            true => is_proved,
            false => inquiry.is_about(it.host),
        };
        let leaving = Vec::from_iter(unfit.iter().filter(is_leaving));
        let mut offers = inquiry.offers();
        offers.retain(|it| unfit.iter().all(|other| other.host != it.host));
        let moved = self
            .divert(cx, &inquiry, &leaving, offers)
            .unwrap_or_default();
        let (Some(crew), Some(all)) = (&mut self.crew, &mut self.diversions) else {
            return;
        };
        for host in inquiry
            .spares()
            .filter(|&it| moved.iter().all(|one| one.to != it))
        {
            all.asked_in_vain.insert(host, all.inquiries);
        }
        for it in unfit {
            let has_moved = moved.iter().any(|one| one.from == it.host);
            if has_moved && it.is_behind_peers {
                cx.tell_slow(it.host);
            } else if !has_moved && inquiry.is_about(it.host) {
                crew.find_no_spare_for(it.host);
            }
            if has_moved || inquiry.is_about(it.host) {
                all.put_off(cx.now(), it.host);
            }
        }
        if !moved.is_empty() {
            all.asked_in_vain.clear();
            all.rest(cx.now());
        }
    }

    /// Adds a reroute of all that these hosts must give up and the offers can take. Returns what it moves.
    fn divert(
        &mut self,
        cx: &mut Context,
        inquiry: &Inquiry,
        leaving: &[&Unfit],
        offers: Vec<choice::Offer>,
    ) -> Option<Vec<Moved>> {
        (!offers.is_empty() && !leaving.is_empty()).then_some(())?;
        let is_leaving = |host| leaving.iter().any(|it| it.host == host);
        let is_independent = self.term.value.as_ref()?.independent.is_some();
        let mut by_host = BTreeMap::<HostId, Vec<_>>::new();
        for column in routes::columns_of(&self.term.log, self.term.log.len(), is_leaving).ok()? {
            by_host.entry(column.host).or_default().push(column);
        }
        let (mut hosting, mut receivers, mut moved) =
            (Hosting::new(offers), Vec::new(), Vec::new());
        for unfit in leaving {
            let (from, why) = (unfit.host, unfit.why);
            let columns = by_host.remove(&from).unwrap_or_default();
            let had = columns.len();
            let columns = inquiry.those_to_move(unfit, columns, is_independent);
            // A spare with work of its own might end no sooner than a host that is only slow.
            let needs_idle = why == Unfitness::Slow;
            let Some(spares) = hosting.take(&columns, unfit.bytes_per_flow(), needs_idle) else {
                continue;
            };
            if columns.len() == had && spares.iter().all(|&it| it == spares[0]) {
                let flow = None;
                receivers.extend(spares.first().map(|&to| Move { from, to, flow }));
            } else {
                receivers.extend(columns.iter().zip(&spares).map(|(column, &to)| {
                    let flow = Some(column.flows.first);
                    Move { from, to, flow }
                }));
            }
            for (column, to) in columns.iter().zip(spares) {
                let flows = column.flows.count.into();
                Sparing::add(
                    &mut moved,
                    Moved {
                        from,
                        to,
                        why,
                        flows,
                    },
                );
            }
        }
        (!receivers.is_empty()).then_some(())?;
        let reroute = Reroute {
            receivers,
            ..Reroute::default()
        };
        let entry = Entry::pack_own_reroute(self.term.log.len(), &reroute).ok()?;
        let record = self.term.value.clone()?;
        // It names no source, so it needs nobody's rights.
        (self.reroute(cx, &record, &Caller::default(), entry)).ok()?;
        self.note_moved(&moved);
        Some(moved)
    }

    pub(super) fn note_moved(&mut self, moved: &[Moved]) {
        if !moved.is_empty() {
            self.change(|record| record.sparing.iter_mut().for_each(|it| it.note(moved)));
        }
    }

    /// Has the draft made again without a receiver that refuses it, unless that has been tried. Returns whether it does.
    pub(super) fn redraft_without(&mut self, cx: &mut Context, host: HostId) -> bool {
        const MOST_DRAFTS: usize = 8;
        let refusers = &mut self.diversions.get_or_insert_default().refusers;
        let is_new = refusers.len() < MOST_DRAFTS && refusers.insert(host);
        if is_new {
            self.scrap_draft(cx);
        }
        is_new
    }

    /// Why no new flows should go to a host, as far as this one knows without asking.
    fn known_unfitness(&self, cx: &Context, host: HostId) -> Option<Unfitness> {
        let has_refused = (self.diversions.as_ref()).is_some_and(|it| it.refusers.contains(&host));
        let is_short = (self.crew.as_ref()).is_some_and(|it| it.is_short_of_room(host));
        (choice::hinted_unfitness(cx, host))
            .or(has_refused.then_some(Unfitness::Refused))
            .or(is_short.then_some(Unfitness::Full))
    }
}
