//! Works out members' whole shares from the log, and sends them, a [step](crate::control::steward::steps) at a time.

use std::collections::{BTreeMap, BTreeSet};

use super::dealing::{Hand, Sending, cut, of_flows, sources_of};
use super::receipts::Written;
use super::sums::{Summing, sum_of};
use super::{Crew, MemberView, Phase};
use crate::control::context::Context;
use crate::control::context::turns::Pause;
use crate::control::packed::Packed;
use crate::control::record::sums::SourceSum;
use crate::control::record::{Log, Record};
use crate::control::shares::layout::{Layout, Layouts};
use crate::control::shares::routes::Plans;
use crate::control::shares::{self, Naming, Part, sizes};
use crate::{Digest, FlowId, HostId, Nanos, codec};

/// A host's parts are packed once they come to such a part of a step.
const PAGES_PER_STEP: u64 = 128;

/// Who is dealt, and why.
pub(super) enum Purpose {
    /// Everyone, by a new term.
    Resume,
    Again(BTreeSet<HostId>),
    /// Those that the reroutes from this position on concern.
    Reroutes {
        from: u32,
        /// The silent members that nothing waited for.
        unawaited: BTreeSet<HostId>,
    },
}

impl Purpose {
    fn wants(&self, host: HostId) -> bool {
        !matches!(self, Self::Again(hosts) if !hosts.contains(&host))
    }
}

/// A hand that is being dealt. Its parts would take twenty times the memory if they were not packed.
#[derive(Default)]
struct Pile {
    hand: Hand,
    /// These come before the hand's own parts.
    pages: Vec<Packed>,
    /// The [work](Part::work) of the hand's own parts, and of all.
    loose: Nanos,
    work: Nanos,
    routed: u32,
}

impl Pile {
    fn push(&mut self, part: Part) {
        self.routed = (self.routed).max(shares::routed(std::slice::from_ref(&part)));
        self.loose += part.work();
        self.work += part.work();
        self.hand.parts.push(part);
    }

    fn pack(&mut self) {
        let parts = std::mem::take(&mut self.hand.parts);
        self.pages.push(Packed::new(&codec::encode(&parts)));
        self.loose = 0;
    }

    fn into_hand(mut self) -> Hand {
        let unpack = |page: Packed| codec::decode::<Vec<Part>>(&page.unpack()?);
        let pages = (self.pages.into_iter()).flat_map(|it| unpack(it).expect("it was just packed"));
        self.hand.parts.splice(..0, pages);
        self.hand
    }
}

pub(super) struct Deal {
    purpose: Purpose,
    phase: Phase,
    /// How far it has come in each of its passes over the log.
    noted: u32,
    cut: u32,
    paged: u32,
    plans: Plans,
    written: Written,
    layouts: BTreeMap<u32, Layout>,
    piles: BTreeMap<HostId, Pile>,
    has_sources: bool,
    read: Option<BTreeMap<FlowId, Digest>>,
    summing: Summing,
    /// The sources' sums by their receivers' terms.
    received: Option<Vec<SourceSum>>,
}

/// What a crew has dealt in its steward's present round.
#[derive(Default)]
pub(super) struct Dealing {
    under_way: Option<Deal>,
    /// These have had their whole shares, and nothing has been heard since.
    done: BTreeSet<HostId>,
}

impl Crew {
    pub(super) fn begin_deal(&mut self, purpose: Purpose, phase: Phase) {
        self.survey.rewind();
        let dealing = self.dealing.get_or_insert_default();
        assert!(dealing.under_way.is_none(), "one deal at a time");
        dealing.under_way = Some(Deal {
            purpose,
            phase,
            noted: 0,
            cut: 0,
            paged: 0,
            plans: Plans::default(),
            written: Written::default(),
            layouts: BTreeMap::new(),
            piles: BTreeMap::new(),
            has_sources: false,
            read: None,
            summing: Summing::default(),
            received: None,
        });
    }

    /// Sends these hosts their whole shares, and forgets what they had reported. After a pause, the same call
    /// finds that done.
    pub fn share_again(
        &mut self,
        cx: &mut Context,
        log: &Log,
        record: &Record,
        hosts: impl IntoIterator<Item = HostId>,
    ) -> Result<(), Pause> {
        let is_done = |host: &HostId| (self.dealing.iter()).any(|it| it.done.contains(host));
        let hosts = BTreeSet::from_iter(hosts.into_iter().filter(|it| !is_done(it)));
        if !hosts.is_empty() {
            self.begin_deal(Purpose::Again(hosts), Phase::Admitted);
        }
        self.deal(cx, log, record)
    }

    /// A draft has at most one batch, and so takes no more than any step may.
    pub fn share_draft_again(&mut self, cx: &mut Context, log: &Log, record: &Record, to: HostId) {
        self.begin_deal(Purpose::Again([to].into()), Phase::Draft);
        while self.deal(cx, log, record).is_err() {
            cx.begin_step();
        }
        self.end_round();
    }

    /// Shares out the reroutes that come next in the log. Each host that they concern gets its
    /// whole share, so that it cannot act on one and lack what came before.
    pub fn share_reroutes(
        &mut self,
        cx: &mut Context,
        log: &Log,
        record: &Record,
    ) -> Result<(), Pause> {
        let is_unawaited = |it: &&MemberView| {
            self.batches.is_some() && cx.link().is_suspect(it.host) && !self.waits_for(cx, it, 0)
        };
        let purpose = Purpose::Reroutes {
            from: self.shared,
            unawaited: (self.members.iter().filter(is_unawaited).map(|it| it.host)).collect(),
        };
        while self.shared < record.tip.len && log.get(self.shared).is_reroute() {
            self.shared += 1;
        }
        // The log has grown, so earlier shares are no longer whole.
        self.end_round();
        self.begin_deal(purpose, Phase::Admitted);
        self.deal(cx, log, record)
    }

    pub fn is_resuming(&self) -> bool {
        let deal = self.dealing.as_ref().and_then(|it| it.under_way.as_ref());
        deal.is_some_and(|it| matches!(it.purpose, Purpose::Resume))
    }

    pub fn end_round(&mut self) {
        self.dealing = None;
    }

    /// Goes on with the deal that is under way, if there is one.
    pub fn deal(&mut self, cx: &mut Context, log: &Log, record: &Record) -> Result<(), Pause> {
        let Some(mut deal) = self.dealing.as_mut().and_then(|it| it.under_way.take()) else {
            return Ok(());
        };
        let outcome = self.go_on_with(cx, (log, record), &mut deal);
        let dealing = self.dealing.get_or_insert_default();
        match deal.purpose {
            _ if outcome.is_err() => dealing.under_way = Some(deal),
            Purpose::Again(hosts) => dealing.done.extend(hosts),
            purpose => {
                self.layouts = is_large(cx, log)
                    .then(|| Box::new(Layouts::with(deal.plans, self.shared, deal.layouts)));
                if matches!(purpose, Purpose::Resume) {
                    self.gathered_at = cx.now();
                    self.find_receipts(deal.written);
                }
            }
        }
        outcome
    }

    fn go_on_with(
        &mut self,
        cx: &mut Context,
        (log, record): (&Log, &Record),
        deal: &mut Deal,
    ) -> Result<(), Pause> {
        while deal.noted < self.shared {
            let entry = log.get(deal.noted);
            if entry.is_note() || entry.is_reroute() {
                cx.spend(entry.work())?;
                self.take_note(log, deal);
            }
            deal.noted += 1;
        }
        while deal.cut < self.shared {
            let entry = log.get(deal.cut);
            if let Some(number) = entry.batch_number() {
                cx.spend(deal.plans.work_on(entry))?;
                if !matches!(deal.purpose, Purpose::Again(_)) {
                    self.survey_batch((log, &deal.plans), number);
                }
                self.cut_batch(cx, (log, record), deal);
            }
            deal.cut += 1;
        }
        if deal.read.is_none() {
            for &host in self.rejoined.iter().filter(|&&it| deal.purpose.wants(it)) {
                deal.piles.entry(host).or_default();
            }
        }
        let read = (deal.read).get_or_insert_with(|| self.unpaged_readings(record));
        while deal.paged < self.shared && record.heeds_readings() {
            let entry = log.get(deal.paged);
            if entry.is_readings() {
                cx.spend(entry.work())?;
                self.add_readings(entry, read);
            }
            deal.paged += 1;
        }
        if let Some(gathering) = self.gathering.as_ref().filter(|_| record.verdict.is_none())
            && deal.has_sources
            && deal.received.is_none()
        {
            let told = self.members.iter().map(MemberView::summands);
            let lists = told.chain(deal.written.receivers.values().map(|it| &it.0[..]));
            deal.received = Some(deal.summing.go_on(cx, gathering, lists)?);
        }
        while let Some(next) = deal.piles.first_entry() {
            cx.spend(next.get().work)?;
            let (host, pile) = next.remove_entry();
            self.hand_over(cx, record, deal, host, pile);
        }
        Ok(())
    }

    /// Takes in the reroute or the note that the deal has come to.
    fn take_note(&mut self, log: &Log, deal: &mut Deal) {
        let (position, entry) = (deal.noted, log.get(deal.noted));
        if entry.is_reroute()
            && let Err(error) = deal.plans.push(log, position)
        {
            self.note_fault(None, error);
        }
        if let Some(gathering) = &mut self.gathering {
            let firsts = deal.written.take(entry);
            if matches!(deal.purpose, Purpose::Resume) {
                gathering.firsts.edit(|all| all.extend(firsts));
                self.recall_reopenings(position, entry);
            }
        }
        if let Some(batches) = &mut self.batches
            && !matches!(deal.purpose, Purpose::Again(_))
        {
            batches.recall_sums(entry);
        }
    }

    /// Adds to the piles each host's parts of the batch that the deal has come to, and then the changes to it.
    fn cut_batch(&mut self, cx: &mut Context, (log, record): (&Log, &Record), deal: &mut Deal) {
        let (position, number) = (deal.cut, log.get(deal.cut).number());
        let Some(batch) = self.unpack(log.get(position)) else {
            return;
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
        let is_large = is_large(cx, log);
        let lay_out = |batch: &_| {
            if is_large && dropped_at.is_none() && !matches!(deal.purpose, Purpose::Again(_)) {
                deal.layouts.insert(number, Layout::of(batch));
            }
        };
        let (plans, wanted) = (&deal.plans, |host| deal.purpose.wants(host));
        let added = (position, batch);
        let parts = cut(&mut self.survey, (log, plans), added, wanted, lay_out);
        let parts = parts.unwrap_or_else(|error| {
            self.note_fault(None, error);
            BTreeMap::new()
        });
        for (host, parts) in parts {
            cx.charge_step(parts.iter().map(Part::work).sum());
            let pile = deal.piles.entry(host).or_default();
            if let Some(batches) = &self.batches {
                batches.tell((log, self.shared), &parts, &mut pile.hand.fates);
            }
            if let Some(at) = dropped_at {
                let hand = &mut pile.hand;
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
                part.called = part.call.and_then(|_| log.get(named_at).date);
                deal.has_sources |= part.call.is_some();
                if record.is_relieved(host) {
                    part.drop_receives();
                }
                if !is_settled && (part.change.is_some() || position < record.unnoted_below) {
                    pile.hand.unnoted.extend(sources_of(&part));
                }
                for &index in part.change.iter().flat_map(|it| &it.closing) {
                    let batch = part.batch;
                    pile.hand.unnoted.remove(&FlowId { batch, index });
                }
                pile.push(part);
            }
            let is_last = position + 1 == self.shared;
            if is_large && !is_last && pile.loose > cx.config().step / PAGES_PER_STEP {
                pile.pack();
            }
        }
    }

    fn hand_over(
        &mut self,
        cx: &mut Context,
        record: &Record,
        deal: &Deal,
        host: HostId,
        pile: Pile,
    ) {
        let mut sending = Sending::Again;
        if let Purpose::Reroutes { from, unawaited } = &deal.purpose {
            if pile.routed <= *from {
                return;
            }
            // It reports its fault again, if that is in work that it still has.
            (self.faults).edit(|all| all.retain(|fault| fault.0 != Some(host)));
            match self.find(host) {
                None => sending = Sending::First,
                Some(at) if unawaited.contains(&host) => {
                    self.members.edit(at).awaited_since = cx.now()
                }
                Some(_) => {}
            }
        }
        let mut hand = pile.into_hand();
        hand.read = (deal.read.as_ref()).map_or(Vec::new(), |it| of_flows(&hand.parts, it));
        match &deal.received {
            Some(received) => self.deal_sums(received, host, &mut hand),
            None => hand.unnoted.clear(),
        }
        self.join(cx, record, deal.phase, sending, host, hand);
        if sending == Sending::Again {
            self.dealing.get_or_insert_default().done.insert(host);
        }
    }

    /// Gives a sender the sums that its sources are known to have had, since it may have lost its own.
    fn deal_sums(&self, received: &[SourceSum], host: HostId, hand: &mut Hand) {
        for first in hand.parts.iter().flat_map(sources_of) {
            let sum = match self.noted(first) {
                Some(noted) if noted.sender == host => {
                    hand.unnoted.remove(&first);
                    Some(noted.sum)
                }
                None if !hand.unnoted.contains(&first) => {
                    let told = self.gathering.as_ref().and_then(|it| it.firsts.get(&first));
                    told.copied().or_else(|| sum_of(received, first))
                }
                _ => None,
            };
            hand.sums.extend(sum.map(|sum| (first, sum)));
        }
    }
}

/// Whether it takes more than a step to read the log.
pub(super) fn is_large(cx: &Context, log: &Log) -> bool {
    log.work() > cx.config().step
}
