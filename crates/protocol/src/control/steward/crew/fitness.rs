//! Watches the receivers of a coflow that has spares, and says which it would do better without.

use std::collections::{BTreeMap, BTreeSet};

use super::laggards::Laggards;
use super::{Crew, Mark, MemberView};
use crate::control::context::{Context, Stewardship};
use crate::control::link::Ailment;
use crate::control::message::Order;
use crate::request::{Error, Holdup, Moved, Unfitness};
use crate::{HostId, MILLISECOND, Nanos, earlier};

/// Receivers are first polled after so long, which spares most stages that. Then the pause is a part of their time so far.
const FIRST_LOOK: Nanos = 100 * MILLISECOND;
const LOOKS: std::ops::RangeInclusive<Nanos> = 50 * MILLISECOND..=250 * MILLISECOND;
const LOOKS_PER_AGE: u64 = 8;
/// So many of the senders that have flows left speak for the rest.
const SAMPLED_SENDERS: usize = 8;

/// A receiver that a spare should stand in for.
pub struct Unfit {
    pub host: HostId,
    pub why: Unfitness,
    /// It does not answer, so it can keep nothing.
    pub is_silent: bool,
    /// This coflow has shown it to be slow, which other stewards may not know.
    pub is_behind_peers: bool,
    /// All its flows, and their bytes as far as it has said.
    flows: u32,
    pub bytes: u64,
}

impl Unfit {
    pub fn bytes_per_flow(&self) -> u64 {
        self.bytes / u64::from(self.flows)
    }
}

#[derive(Default)]
pub struct Lookout {
    /// The hosts that the link looks out for, as of this much of the log.
    watched: BTreeSet<HostId>,
    shared: Option<(u32, bool)>,
    /// The receivers that the hints call silent, each with when that will have lasted as long as a reroute would cost.
    silences: BTreeMap<HostId, Nanos>,
    /// The hosts whose refusals stand, since no spare would take their flows.
    without_spare: BTreeSet<HostId>,
    look_at: Option<Nanos>,
    pub(super) laggards: Laggards,
}

impl Crew {
    /// Keeps the watch up to date, until the coflow `is_over`.
    pub fn watch_receivers(&mut self, cx: &mut Context, is_over: bool) {
        if is_over {
            return self.end_watch(cx);
        }
        let Some(mut lookout) = self.lookout.take() else {
            return;
        };
        let (now, shared) = (cx.now(), Some((self.shared, self.has_told_seal)));
        let is_due = lookout.look_at.take_if(|at| *at <= now).is_some();
        let has_work = self.members.marked(Mark::Unsaved).next().is_some();
        if is_due || lookout.shared != shared || (has_work && lookout.look_at.is_none()) {
            lookout.shared = shared;
            self.follow_receivers(cx, &mut lookout);
        }
        if is_due {
            self.look_at_receivers(cx, &mut lookout);
        }
        if has_work {
            lookout.look_at.get_or_insert(now + FIRST_LOOK);
        }
        let is_silent = |host| cx.link().ailment(host) == Some(Ailment::Silent);
        lookout.silences.retain(|&host, _| is_silent(host));
        let receivers = self
            .members
            .doubted(cx)
            .filter(|it| it.receives > 0 || it.has_former_copies);
        for member in receivers.filter(|it| is_silent(it.host)) {
            let cost = cx.link().pace().time_of(member.progress.bytes);
            (lookout.silences).entry(member.host).or_insert(now + cost);
        }
        self.lookout = Some(lookout);
    }

    pub(super) fn end_watch(&mut self, cx: &mut Context) {
        for host in self.lookout.take().into_iter().flat_map(|it| it.watched) {
            cx.stop_looking_out_for(host);
        }
    }

    /// An open coflow may be idle for hours, so until the seal only the receivers with work are watched.
    fn follow_receivers(&self, cx: &mut Context, lookout: &mut Lookout) {
        let unsaved = Vec::from_iter(self.members.marked(Mark::Unsaved));
        let wanted = match self.has_told_seal {
            true => BTreeSet::from_iter(self.members.receivers().iter().copied()),
            false => BTreeSet::from_iter(unsaved.iter().map(|it| it.host)),
        };
        (wanted.difference(&lookout.watched)).for_each(|&it| cx.look_out_for(it));
        (lookout.watched.difference(&wanted)).for_each(|&it| cx.stop_looking_out_for(it));
        lookout.watched = wanted;
        let busy = unsaved
            .iter()
            .map(|it| (it.host, it.progress.bytes, it.saved));
        lookout.laggards.follow(cx.now(), busy);
    }

    fn look_at_receivers(&mut self, cx: &mut Context, lookout: &mut Lookout) {
        let mut polled = Vec::from_iter(self.members.marked(Mark::Unsaved).map(|it| it.host));
        let any_behind = (lookout.laggards).judge(cx.now(), self.members.receivers().len());
        let busy = self
            .members
            .marked_within(Mark::Busy(0)..=Mark::Busy(u8::MAX));
        let senders = busy.take_while(|_| any_behind).filter(|it| it.sending);
        let senders = Vec::from_iter(senders.take(SAMPLED_SENDERS).map(|it| it.host));
        let is_hindered = |host| {
            let holdup = self.member(host).and_then(|it| it.holdup);
            matches!(holdup, Some(Holdup::LateSource | Holdup::BlockedSource))
                || cx.link().is_doubtful(host)
        };
        lookout.laggards.sample(cx.now(), &senders, is_hindered);
        polled.extend(senders);
        let (ticket, paid_at) = (self.ticket(), cx.book_polls(polled.len()));
        for host in polled {
            let mut member = self.members.edit_host(host).expect("it is marked");
            // A second poll would only queue behind the first.
            if member.answer_by.is_none() && !cx.link().is_suspect(host) {
                member.order(cx, ticket, Order::Poll(Vec::new()));
                member.answer_by = Some(cx.now() + cx.link().suspect_after());
            }
        }
        lookout.look_at = lookout.laggards.youngest(cx.now()).map(|age| {
            paid_at.max(cx.now() + (age / LOOKS_PER_AGE).clamp(*LOOKS.start(), *LOOKS.end()))
        });
    }

    pub fn watch_deadline(&self, now: Nanos) -> Option<Nanos> {
        let lookout = self.lookout.as_ref()?;
        let silences = lookout.silences.values().copied();
        earlier(lookout.look_at, silences.filter(|&at| at > now).min())
    }

    /// Whether no call should wait for this member's answer, since a spare will stand in for it.
    pub(super) fn is_written_off(&self, host: HostId) -> bool {
        (self.lookout.as_ref()).is_some_and(|it| it.silences.contains_key(&host))
    }

    /// In order of host.
    pub fn unfit_receivers(&self, cx: &Context, moved: &[Moved]) -> Vec<Unfit> {
        let Some(lookout) = &self.lookout else {
            return Vec::new();
        };
        let faults = self.faults.iter().map(|it| &it.1);
        let faults = faults.chain(self.batches.iter().flat_map(|it| it.faults()));
        let refusers = BTreeSet::from_iter(faults.filter_map(|it| self.refusing_receiver(it)));
        let marked = [Mark::Short, Mark::Lagging].map(|mark| self.members.marked(mark));
        let odd = (self.members.doubted(cx)).chain(marked.into_iter().flatten());
        let odd = odd.map(|it| it.host).chain(lookout.laggards.found());
        let odd = BTreeSet::from_iter(odd.chain(refusers.iter().copied()));
        let receivers = odd.into_iter().filter_map(|it| self.member(it));
        let unfit = |member: &MemberView| {
            let host = member.host;
            let is_silent = self.is_worth_leaving_for_silence(cx, lookout, member);
            let ailment = cx.link().ailment(host);
            let is_ailing = matches!(ailment, Some(Ailment::Slow | Ailment::Stuttering));
            // If its stand-in is behind too, the fault is elsewhere.
            let is_stand_in = |it: &Moved| it.to == host && it.why == Unfitness::Slow;
            let is_behind_peers =
                lookout.laggards.found().any(|it| it == host) && !moved.iter().any(is_stand_in);
            let is_slow = is_behind_peers
                || ((is_ailing || self.has_lagging_gait(member, 1))
                    && lookout.laggards.has_most_to_do(cx.now(), host));
            let why = if is_silent {
                Unfitness::Silent
            } else if refusers.contains(&host) {
                Unfitness::Refused
            } else if self.is_short_of_room(host) {
                Unfitness::Full
            } else {
                (is_slow && !member.is_saved()).then_some(Unfitness::Slow)?
            };
            Some(Unfit {
                host,
                why,
                is_silent,
                is_behind_peers: is_behind_peers && why == Unfitness::Slow,
                flows: member.receives,
                bytes: (member.outlook.map_or(0, |it| it.bytes)).max(member.progress.bytes),
            })
        };
        let needed = receivers.filter(|it| it.receives > 0 && !self.has_heir(cx, it.host));
        needed.filter_map(unfit).collect()
    }

    /// A reroute sends a host's saved bytes again, so a short silence is waited out for as long as that would take.
    fn is_worth_leaving_for_silence(&self, cx: &Context, all: &Lookout, it: &MemberView) -> bool {
        let has_lasted = all.silences.get(&it.host).is_some_and(|&at| at <= cx.now());
        // A verdict can do without a receiver that has all its flows, and a reroute cannot do without their senders.
        let is_absent = |it: &MemberView| {
            let ailment = cx.link().ailment(it.host);
            it.sends > 0 && (ailment == Some(Ailment::Silent) || cx.link().is_suspect(it.host))
        };
        (has_lasted || cx.link().is_suspect(it.host))
            && !(it.seems_finished() && !it.owes_copy && self.members.doubted(cx).any(is_absent))
    }

    pub fn is_short_of_room(&self, host: HostId) -> bool {
        (self.member(host)).is_some_and(MemberView::is_short)
    }

    /// The receiver whose refusal this is, if that would do no harm once it received nothing.
    pub fn refusing_receiver(&self, fault: &Error) -> Option<HostId> {
        let member = self
            .member(fault.refuser()?)
            .filter(|_| self.lookout.is_some())?;
        // Its next share could not be refused.
        (member.receives > 0 && !(member.has_refused && member.sends > 0)).then_some(member.host)
    }

    /// Whether a fault should fail nothing yet, since a spare may mend it.
    pub fn may_mend(&self, fault: &Error) -> bool {
        let refuser = self.refusing_receiver(fault).zip(self.lookout.as_ref());
        refuser.is_some_and(|(host, lookout)| !lookout.without_spare.contains(&host))
    }

    pub fn find_no_spare_for(&mut self, host: HostId) {
        if let Some(lookout) = &mut self.lookout {
            lookout.without_spare.insert(host);
        }
    }

    /// Spares may have come since they were last sought for this host.
    pub(super) fn seek_spares_afresh(&mut self, host: HostId) {
        if let Some(lookout) = &mut self.lookout {
            lookout.without_spare.remove(&host);
        }
    }

    pub fn has_given_up_flows(&self, host: HostId) -> bool {
        self.member(host).is_some_and(|it| it.has_former_copies)
    }

    pub fn unsaved_flows(&self, host: HostId) -> u64 {
        (self.member(host)).map_or(0, |it| it.receives.saturating_sub(it.saved).into())
    }

    /// Returns the serial of the order, unless the host takes none.
    pub fn ask_for_stock(&mut self, cx: &mut Context, host: HostId) -> Option<u32> {
        let ticket = self.ticket();
        let mut member = self.members.edit_host(host).filter(|it| !it.has_refused)?;
        member.order(cx, ticket, Order::TakeStock);
        Some(member.serial)
    }
}
