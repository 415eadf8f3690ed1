//! Cuts the log into each host's share, and hands the shares out.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use super::receipts::Written;
use super::sums::sum_of;
use super::{Crew, MemberView, Phase};
use crate::control::context::Context;
use crate::control::link::Watch;
use crate::control::message::{Brief, Order, Role, Share, ToMember};
use crate::control::record::fates::Fates;
use crate::control::record::sums::SourceSum;
use crate::control::record::{Entry, Log, Reading, Record, Saved};
use crate::control::register::Ballot;
use crate::control::shares::packed_call::Cut;
use crate::control::shares::routes::{Plans, Routed, undecodable};
use crate::control::shares::sizes;
use crate::control::shares::survey::Survey;
use crate::control::shares::{self, Naming, Part};
use crate::manifest::Batch;
use crate::request::{Error, Verdict};
use crate::{CoflowId, Digest, FlowId, HostId};

/// Whether a member may have had its share before. If so, it may not refuse it.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Sending {
    First,
    Again,
}

/// What a member is dealt.
#[derive(Default)]
struct Hand {
    parts: Vec<Part>,
    /// The readings of its flows, and the sums that its sources must have.
    read: Vec<Reading>,
    sums: Vec<SourceSum>,
    /// See [`MemberView::unnoted`].
    unnoted: BTreeSet<FlowId>,
    fates: Fates,
    /// The position in the log just past the last drop of a batch that it has received in.
    moved: u32,
}

/// The first flows of the sources that a part gives its host.
pub(super) fn sources_of(part: &Part) -> impl Iterator<Item = FlowId> {
    let (batch, feeds) = (part.batch, part.sends.iter().flat_map(|it| &it.feeds));
    feeds.map(move |feed| FlowId {
        batch,
        index: feed.first,
    })
}

/// Those of the terms that are of flows which these parts receive.
pub(super) fn of_flows(parts: &[Part], terms: &BTreeMap<FlowId, Digest>) -> Vec<Reading> {
    let flows = parts.iter().filter(|_| !terms.is_empty()).flat_map(|part| {
        let batch = part.batch;
        part.incoming().map(move |index| FlowId { batch, index })
    });
    Vec::from_iter(flows.filter_map(|flow| Some((flow, *terms.get(&flow)?))))
}

/// These hosts' parts of the batch at this position: as it was added, and then the changes to it.
pub(super) fn parts_of(
    survey: &mut Survey,
    (log, plans): (&Log, &Plans),
    (position, batch): (u32, Batch),
    wanted: impl Fn(HostId) -> bool,
) -> Result<BTreeMap<HostId, Vec<Part>>, Error> {
    let number = log.get(position).number();
    let plans = plans.concerning(number);
    let routed = (plans.len() > 0).then(|| Routed::in_log(log, position, batch.clone()));
    let firsts = shares::split(survey, number, batch, &wanted).into_iter();
    let mut parts = BTreeMap::from_iter(firsts.map(|(host, part)| (host, vec![part])));
    if let Some(mut routed) = routed {
        for plan in plans {
            for (host, change) in routed.apply(plan, &wanted)? {
                parts.entry(host).or_default().push(change);
            }
        }
    }
    Ok(parts)
}

impl Crew {
    /// Shares out the log's next batch.
    pub fn share(&mut self, cx: &mut Context, record: &Record, entry: &Entry, batch: Batch) {
        let number = entry.number();
        self.note_sources(number, sizes::fans(number, &batch));
        if let Some(batches) = &mut self.batches {
            batches.track(number, &batch, cx.now());
        }
        let parts = shares::split(&mut self.survey, number, batch, |_| true);
        self.hand_out(
            cx,
            record,
            (Phase::Admitted, entry.is_binding == Some(true)),
            parts,
        );
    }

    /// Gathers the crew of a whole coflow's draft, and shares that out.
    pub fn for_whole(
        cx: &mut Context,
        id: CoflowId,
        ballot: Ballot,
        record: &Record,
        cut: Cut,
    ) -> Self {
        let mut crew = Self::new(cx, id, ballot, record, cut.survey);
        crew.note_sources(0, cut.fans);
        crew.hand_out(cx, record, (Phase::Draft, true), cut.parts);
        crew
    }

    fn hand_out(
        &mut self,
        cx: &mut Context,
        record: &Record,
        (phase, is_binding): (Phase, bool),
        parts: BTreeMap<HostId, Part>,
    ) {
        let (position, ticket) = (self.shared, self.ticket());
        self.members.reserve(parts.len());
        // A host joins an independent coflow with no part, so that it takes or refuses each batch on its own.
        for &host in parts.keys() {
            let Some(batches) = &self.batches else { break };
            // One that has refused to join is asked afresh, once its earlier batches have been dropped.
            let is_out = |it: &MemberView| batches.refusal(host).is_some() && it.is_replaced();
            if self.member(host).is_none_or(is_out) {
                self.join(cx, record, phase, Sending::First, host, Hand::default());
            }
        }
        self.shared += 1;
        for (host, mut part) in parts {
            part.call = (!part.sends.is_empty()).then_some(Naming {
                position,
                is_binding,
            });
            let Some(at) = self.find(host) else {
                let hand = Hand {
                    parts: vec![part],
                    ..Hand::default()
                };
                self.join(cx, record, phase, Sending::First, host, hand);
                continue;
            };
            if let Some(batches) = &mut self.batches {
                batches.set_refusal(host, batches.refusal(host).cloned());
            }
            let (mut member, parts) = (self.members.edit(at), vec![part]);
            if member.checked >= member.shared {
                member.checked = position;
            }
            member.rouse(cx);
            member.is_settled &= parts[0].sends.is_empty();
            member.take_on(&parts, self.shared);
            self.rounds.edit(|all| all.remove(&host));
            let upto = self.shared;
            member.order(cx, ticket, Order::Add(Share { upto, parts }));
        }
    }

    /// Sends these hosts their whole shares, and forgets what they had reported.
    pub fn share_again(
        &mut self,
        cx: &mut Context,
        log: &Log,
        record: &Record,
        phase: Phase,
        wanted: impl Fn(HostId) -> bool,
    ) {
        for (host, hand) in self.deal(log, record, wanted) {
            self.join(cx, record, phase, Sending::Again, host, hand);
        }
    }

    /// Shares out the reroutes that come next in the log. Each host that they concern gets its
    /// whole share, so that it cannot act on one and lack what came before.
    pub fn share_reroutes(&mut self, cx: &mut Context, log: &Log, record: &Record) {
        let before = self.shared;
        let is_unawaited = |it: &&MemberView| {
            self.batches.is_some() && cx.link().is_suspect(it.host) && !self.waits_for(cx, it, 0)
        };
        let unawaited =
            BTreeSet::from_iter(self.members.iter().filter(is_unawaited).map(|it| it.host));
        while self.shared < record.tip.len && log.get(self.shared).is_reroute() {
            self.shared += 1;
        }
        self.survey_batches(log);
        for (host, hand) in self.deal(log, record, |_| true) {
            if shares::routed(&hand.parts) > before {
                // It reports its fault again, if that is in work that it still has.
                self.faults
                    .edit(|all| all.retain(|fault| fault.0 != Some(host)));
                let sending = if self.has(host) {
                    Sending::Again
                } else {
                    Sending::First
                };
                if let Some(at) = self.find(host).filter(|_| unawaited.contains(&host)) {
                    self.members.edit(at).awaited_since = cx.now();
                }
                self.join(cx, record, Phase::Admitted, sending, host, hand);
            }
        }
    }

    /// These hosts' parts of all that has been shared out: each batch's, and then the changes to it.
    fn deal(
        &mut self,
        log: &Log,
        record: &Record,
        wanted: impl Fn(HostId) -> bool,
    ) -> BTreeMap<HostId, Hand> {
        self.survey.rewind();
        let mut hands = BTreeMap::<HostId, Hand>::new();
        let plans = Plans::of(log, self.shared).unwrap_or_else(|error| {
            self.note_fault(None, error);
            Plans::default()
        });
        for position in 0..self.shared {
            let entry = log.get(position);
            let Some((number, batch)) = entry
                .batch_number()
                .and_then(|n| Some((n, self.unpack(entry)?)))
            else {
                continue;
            };
            let is_settled = log.settled_at(number).is_some_and(|at| at < self.shared);
            let dropped_at = log.dropped_at(number).filter(|&at| at < self.shared);
            match dropped_at {
                Some(_) => self.forget_batch(number),
                None => self.note_sources(number, sizes::fans(number, &batch)),
            }
            if let Some(batches) = &mut self.batches {
                batches.note_shape(number, &batch);
            }
            let parts = parts_of(&mut self.survey, (log, &plans), (position, batch), &wanted);
            let parts = parts.unwrap_or_else(|error| {
                self.note_fault(None, error);
                BTreeMap::new()
            });
            for (host, parts) in parts {
                let hand = hands.entry(host).or_default();
                if let Some(batches) = &self.batches {
                    batches.tell((log, self.shared), &parts, &mut hand.fates);
                }
                if let Some(at) = dropped_at {
                    hand.fates.routed = hand.fates.routed.max(shares::routed(&parts));
                    if parts.iter().any(|part| !part.receives.is_empty()) {
                        hand.moved = hand.moved.max(at + 1);
                    }
                    continue;
                }
                for mut part in parts {
                    let named_at = part.change.as_ref().map_or(position, |it| it.position);
                    part.call = (!part.sends.is_empty()).then(|| Naming {
                        position: named_at,
                        is_binding: log.get(named_at).is_binding == Some(true),
                    });
                    if record.is_relieved(host) {
                        part.drop_receives();
                    }
                    if !is_settled && (part.change.is_some() || position < record.unnoted_below) {
                        hand.unnoted.extend(sources_of(&part));
                    }
                    for &index in part.change.iter().flat_map(|it| &it.closing) {
                        let batch = part.batch;
                        hand.unnoted.remove(&FlowId { batch, index });
                    }
                    hand.parts.push(part);
                }
            }
        }
        for &host in self.rejoined.iter().filter(|&&it| wanted(it)) {
            hands.entry(host).or_default();
        }
        let read = self.readings(log, self.shared, record);
        for hand in hands.values_mut() {
            hand.read = of_flows(&hand.parts, &read);
        }
        self.deal_sums(log, record, &mut hands);
        hands
    }

    /// Gives each sender the sums that its sources are known to have had, since it may have lost its own.
    fn deal_sums(&self, log: &Log, record: &Record, hands: &mut BTreeMap<HostId, Hand>) {
        let Some(gathering) = self.gathering.as_ref().filter(|_| record.verdict.is_none()) else {
            for hand in hands.values_mut() {
                hand.unnoted.clear();
            }
            return;
        };
        let received = LazyCell::new(|| {
            let written = Written::of(log, self.shared).receivers;
            let told = self.members.iter().map(MemberView::summands);
            gathering.received(told.chain(written.values().map(|it| &it.0[..])))
        });
        for (&host, hand) in hands {
            for first in hand.parts.iter().flat_map(sources_of) {
                let sum = match self.noted(first) {
                    Some(noted) if noted.sender == host => {
                        hand.unnoted.remove(&first);
                        Some(noted.sum)
                    }
                    None if !hand.unnoted.contains(&first) => {
                        let told = gathering.firsts.get(&first).copied();
                        told.or_else(|| sum_of(&received, first))
                    }
                    _ => None,
                };
                hand.sums.extend(sum.map(|sum| (first, sum)));
            }
        }
    }

    /// Once the coflow is complete, they only prove copies. A steward of 0.3.0 may
    /// have let it complete with other bytes.
    pub fn readings(&mut self, log: &Log, len: u32, record: &Record) -> BTreeMap<FlowId, Digest> {
        let mut read = BTreeMap::new();
        if record.verdict == Some(Verdict::Complete) {
            read.extend(self.batches.iter().flat_map(|it| it.kept_terms()));
            if !record.fits_readings {
                return read;
            }
        }
        read.extend(record.unpaged.iter().copied());
        for page in (0..len).map(|at| log.get(at)).filter(|it| it.is_readings()) {
            match page.unpack_readings() {
                Some(page) => read.extend(page),
                None => self.note_fault(None, undecodable()),
            }
        }
        read
    }

    /// A batch that cannot be read fails the coflow, which must never complete without it.
    pub fn unpack(&mut self, entry: &Entry) -> Option<Batch> {
        let batch = entry.unpack();
        if batch.is_none() {
            self.note_fault(None, undecodable());
        }
        batch
    }

    fn join(
        &mut self,
        cx: &mut Context,
        record: &Record,
        phase: Phase,
        sending: Sending,
        host: HostId,
        hand: Hand,
    ) {
        let (parts, read) = (hand.parts, hand.read);
        let again = sending == Sending::Again;
        // A member that takes a share for an earlier boot's, key and all, doubts what readers have seen.
        let confirmed = phase == Phase::Admitted && (again || cx.greetings.has_answered(host));
        self.has_shared_again |= self.has(host);
        let at = self.find(host).unwrap_or_else(|| {
            cx.rewatch(None, Some(host), Watch::Loose);
            self.members.add(host)
        });
        self.rounds.edit(|all| all.remove(&host));
        self.forget_reopenings_of(host);
        if let Some(batches) = &mut self.batches {
            batches.forget_words_of(host);
        }
        self.stir(host);
        self.compare_again();
        let mut member = self.members.edit(at);
        member.rouse(cx);
        let received = member.receives;
        *member = MemberView {
            host,
            serial: member.serial,
            is_in_debt: member.is_in_debt || record.debtors.binary_search(&host).is_ok(),
            progress: member.progress,
            progress_below: member.progress_below,
            speaker: member.next_speaker(),
            told: member.told.take(),
            awaited_since: member.awaited_since,
            confirmed,
            knows_verdict: record.verdict.is_some(),
            checked: if again {
                0
            } else {
                self.shared.saturating_sub(1)
            },
            moved: hand.moved,
            routed: hand.fates.routed,
            is_settled: (self.batches.as_ref()).is_some_and(|it| !it.needs_sender(host)),
            ..MemberView::default()
        };
        member.take_on(&parts, self.shared);
        member.may_have_delivered = again && phase == Phase::Admitted;
        member.unnoted.edit(|all| *all = hand.unnoted);
        if let Some(told) = &mut member.told {
            told.start_again();
        }
        if member.is_replaced() {
            member.checked = self.shared;
        }
        if member.receives < received {
            member.progress = Saved::default();
        }
        member.serial += 1;
        member.brief_serial = Some(member.serial);
        let brief = Brief {
            id: self.id,
            ballot: self.ballot,
            serial: member.serial,
            profile: self.survey.profile,

            tenant: record.tenant.clone(),
            key: confirmed.then_some(record.key),
            label: record.label.clone(),
            lease_ms: record.lease.shortest_ms(),
            permit_ms: record.lease.permit_ms,
            kept: confirmed && record.lease.keeps_flows(),
            decision: member.decision(record),
            again,
            replayed: false,
            dealt: (!again).then(|| cx.date()),
            sealed: record.sealed,
            is_in_debt: member.is_in_debt,
            sums: hand.sums,
            is_undecided: None,
            has_gone_back: record.has_gone_back().then_some(true),
            role: record.is_relieved(host).then_some(Role::Relieved),
            fates: self.batches.is_some().then(|| Box::new(hand.fates)),
            read,
        };
        let upto = self.shared;
        cx.tell_member(
            host,
            record.ticket,
            ToMember::Join(Box::new(brief), Share { upto, parts }),
        );
    }
}
