//! Cuts a batch into each host's part, and hands parts and shares out.

use std::collections::{BTreeMap, BTreeSet};

use super::deal::is_large;
use super::{Crew, MemberView, Phase};
use crate::control::context::Context;
use crate::control::link::Watch;
use crate::control::message::{Brief, Order, Role, Share, ToMember};
use crate::control::record::fates::Fates;
use crate::control::record::sums::SourceSum;
use crate::control::record::{Date, Entry, Log, Reading, Record, Saved};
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
pub(super) enum Sending {
    First,
    Again,
}

/// What a member is dealt.
#[derive(Default)]
pub(super) struct Hand {
    pub parts: Vec<Part>,
    /// The readings of its flows, and the sums that its sources must have.
    pub read: Vec<Reading>,
    pub sums: Vec<SourceSum>,
    /// See [`MemberView::unnoted`].
    pub unnoted: BTreeSet<FlowId>,
    pub fates: Fates,
    /// The position in the log just past the last drop of a batch that it has received in.
    pub moved: u32,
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
    log: (&Log, &Plans),
    added: (u32, Batch),
    wanted: impl Fn(HostId) -> bool,
) -> Result<BTreeMap<HostId, Vec<Part>>, Error> {
    cut(survey, log, added, wanted, |_| {})
}

/// The same. It also `shows` the batch as those changes leave it.
pub(super) fn cut(
    survey: &mut Survey,
    (log, plans): (&Log, &Plans),
    (position, batch): (u32, Batch),
    wanted: impl Fn(HostId) -> bool,
    mut shows: impl FnMut(&Batch),
) -> Result<BTreeMap<HostId, Vec<Part>>, Error> {
    let number = log.get(position).number();
    let plans = plans.concerning(number);
    let routed = (plans.len() > 0).then(|| Routed::in_log(log, position, batch.clone()));
    if routed.is_none() {
        shows(&batch);
    }
    let firsts = shares::split(survey, number, batch, &wanted).into_iter();
    let mut parts = BTreeMap::from_iter(firsts.map(|(host, part)| (host, vec![part])));
    if let Some(mut routed) = routed {
        for plan in plans {
            for (host, change) in routed.apply(plan, &wanted)? {
                parts.entry(host).or_default().push(change);
            }
        }
        shows(&routed.batch);
    }
    Ok(parts)
}

impl Crew {
    /// Shares out the log's next batch.
    pub fn share(&mut self, cx: &mut Context, (log, record): (&Log, &Record), entry: &Entry) {
        let (number, Some(batch)) = (entry.number(), self.unpack(entry)) else {
            return self.shared += 1;
        };
        if is_large(cx, log) {
            (self.layouts.get_or_insert_default()).note(log, self.shared, number, &batch);
        }
        self.note_sources(number, sizes::fans(number, &batch));
        if let Some(batches) = &mut self.batches {
            batches.track(number, &batch, cx.now());
        }
        let parts = shares::split(&mut self.survey, number, batch, |_| true);
        cx.charge_step(2 * parts.values().map(Part::work).sum::<u64>());
        self.hand_out(
            cx,
            record,
            (Phase::Admitted, entry.is_binding == Some(true), entry.date),
            parts,
        );
    }

    /// Gathers the crew of a whole coflow's draft, and shares that out.
    pub fn for_whole(
        cx: &mut Context,
        id: CoflowId,
        ballot: Ballot,
        record: &Record,
        (cut, date): (Cut, Option<Date>),
    ) -> Self {
        let mut crew = Self::new(cx, id, ballot, record, cut.survey);
        crew.note_sources(0, cut.fans);
        crew.hand_out(cx, record, (Phase::Draft, true, date), cut.parts);
        crew
    }

    fn hand_out(
        &mut self,
        cx: &mut Context,
        record: &Record,
        (phase, is_binding, date): (Phase, bool, Option<Date>),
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
            part.called = part.call.and(date);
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

    /// Once the coflow is complete, they only prove copies.
    pub fn readings(&mut self, log: &Log, len: u32, record: &Record) -> BTreeMap<FlowId, Digest> {
        let mut read = self.unpaged_readings(record);
        let entries = (0..len).map(|at| log.get(at));
        for page in entries.filter(|it| it.is_readings() && record.heeds_readings()) {
            self.add_readings(page, &mut read);
        }
        read
    }

    pub(super) fn unpaged_readings(&self, record: &Record) -> BTreeMap<FlowId, Digest> {
        let is_complete = record.verdict == Some(Verdict::Complete);
        let kept = (self.batches.iter().filter(|_| is_complete)).flat_map(|it| it.kept_terms());
        let unpaged = record.unpaged.iter().filter(|_| record.heeds_readings());
        kept.chain(unpaged.copied()).collect()
    }

    pub(super) fn add_readings(&mut self, page: &Entry, read: &mut BTreeMap<FlowId, Digest>) {
        match page.unpack_readings() {
            Some(page) => read.extend(page),
            None => self.note_fault(None, undecodable()),
        }
    }

    /// A batch that cannot be read fails the coflow, which must never complete without it.
    pub fn unpack(&mut self, entry: &Entry) -> Option<Batch> {
        let batch = entry.unpack();
        if batch.is_none() {
            self.note_fault(None, undecodable());
        }
        batch
    }

    pub(super) fn join(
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
