//! Works out each source's sum, and whether the receivers have saved one version of each.
//!
//! A narrow source's sum comes from its receivers' summands, and a wide one's from its sender. A source
//! that was [opened again](super::reopenings) must have the sum that the log gives it. One check covers
//! all three: the sources' sums must make the same total as the receivers'.

use std::collections::{BTreeMap, BTreeSet};

use super::receipts::Receipts;
use super::reopenings::Noted;
use super::{Crew, Mark, MemberView};
use crate::control::context::Context;
use crate::control::context::turns::Pause;
use crate::control::message::Order;
use crate::control::record::sums::{MOST_NARROW_FLOWS, SourceSum, Summand, Sums};
use crate::control::shares::sizes::Fan;
use crate::sparse::Sparse;
use crate::{Digest, FlowId, HostId, Nanos, Ticket};

/// The pause before senders are asked to check doubles so many times, since their offers may wait
/// behind other coflows.
const MOST_DOUBLINGS: u8 = 6;

#[derive(Default)]
pub struct Gathering {
    /// In order.
    fans: Sparse<Vec<Fan>>,
    /// See [`Sums::firsts`].
    pub firsts: Sparse<BTreeMap<FlowId, Digest>>,
    /// From a comparison that gave no verdict, until anything that it rested on changes.
    impasse: Option<Box<Impasse>>,
    /// For the next comparison, until the same.
    summing: Option<Box<Summing>>,
    pub receipts: Receipts,
    /// The batches that have been dropped.
    left_out: Sparse<BTreeSet<u32>>,
}

enum Comparison {
    Agrees(Vec<SourceSum>),
    /// These are right, and nobody has told the sums of these other sources, which have one version.
    Lacks(Vec<SourceSum>, BTreeSet<FlowId>),
    /// Some receiver may have another version than one of these senders has.
    Differs(BTreeSet<HostId>),
}

struct Impasse {
    comparison: Comparison,
    ask_at: Nanos,
    asks: u8,
    /// No member before this place in the roster has more terms to tell.
    told_below: usize,
}

impl Impasse {
    /// Takes a first opening's sum, unless that may end it. A wide stage's senders tell theirs one by one.
    fn stands_with(&mut self, cx: &Context, sum: SourceSum) -> bool {
        match &mut self.comparison {
            Comparison::Lacks(sums, lacking) if lacking.len() > 1 => {
                sums.extend(lacking.remove(&sum.0).then_some(sum));
                (self.ask_at, self.asks) = (cx.now() + cx.link().patience() / 4, 0);
                true
            }
            _ => false,
        }
    }
}

impl Gathering {
    /// Notes which of a batch's flows share a source. It may have been noted before.
    fn survey(&mut self, number: u32, fans: Vec<Fan>) {
        let at = self.fans.partition_point(|fan| fan.first.batch < number);
        if self.fans.get(at).is_some_and(|it| it.first.batch == number) {
            return;
        }
        self.fans.edit(|all| drop(all.splice(at..at, fans)));
    }

    pub fn leave_out(&mut self, batch: u32) {
        if self.left_out.edit(|all| all.insert(batch)) {
            let start = self.fans.partition_point(|fan| fan.first.batch < batch);
            let end = self.fans.partition_point(|fan| fan.first.batch <= batch);
            self.fans.edit(|all| drop(all.drain(start..end)));
        }
    }

    /// The first flow of a flow's source, and how many flows that has.
    pub fn source_of(&self, mut flow: FlowId) -> (FlowId, usize) {
        let before = &self.fans[..self.fans.partition_point(|fan| fan.first <= flow)];
        if let Some(fan) = before.last().filter(|fan| fan.first.batch == flow.batch)
            && let at = flow.index - fan.first.index
            && at < fan.flows
        {
            flow.index -= at % fan.receivers;
            return (flow, fan.receivers as usize);
        }
        (flow, 1)
    }

    fn wide_sources(&self) -> impl Iterator<Item = FlowId> {
        let wide = (self.fans.iter()).filter(|fan| fan.receivers as usize > MOST_NARROW_FLOWS);
        wide.flat_map(|fan| {
            let (batch, end) = (fan.first.batch, fan.first.index + fan.flows);
            let indexes = (fan.first.index..end).step_by(fan.receivers as usize);
            indexes.map(move |index| FlowId { batch, index })
        })
    }

    /// The sums, in order, of the sources whose flows all have terms in these receivers' lists.
    pub fn received<'a>(&self, lists: impl Iterator<Item = &'a [Summand]>) -> Vec<SourceSum> {
        let mut summing = Summing::default();
        lists.for_each(|list| summing.take(self, list));
        while let Some((_, terms)) = summing.heaps.pop_first() {
            summing.add_up(self, terms);
        }
        summing.sums
    }
}

/// About how long it takes to sort a term.
const TERM_WORK: Nanos = 50;
/// A heap has the terms of the sources that begin within so many flows.
const HEAP_FLOWS: u32 = 16_384;

/// Works out what is [received](Gathering::received), in steps.
#[derive(Default)]
pub struct Summing {
    /// How many lists it has taken.
    lists: usize,
    heaps: BTreeMap<(u32, u32), Vec<Summand>>,
    sums: Vec<SourceSum>,
}

impl Summing {
    /// The lists must be the same at each call.
    pub fn go_on<'a>(
        &mut self,
        cx: &mut Context,
        gathering: &Gathering,
        lists: impl Iterator<Item = &'a [Summand]>,
    ) -> Result<Vec<SourceSum>, Pause> {
        for list in lists.skip(self.lists) {
            if !list.is_empty() {
                cx.spend(2 * TERM_WORK * list.len() as u64)?;
            }
            self.take(gathering, list);
        }
        while let Some(heap) = self.heaps.first_entry() {
            cx.spend(TERM_WORK * heap.get().len() as u64)?;
            let terms = heap.remove();
            self.add_up(gathering, terms);
        }
        Ok(std::mem::take(&mut self.sums))
    }

    fn take(&mut self, gathering: &Gathering, list: &[Summand]) {
        self.lists += 1;
        let mut list = list.to_vec();
        list.sort_unstable_by_key(|it| it.0);
        for parts in list.chunk_by(|a, b| a.0 == b.0) {
            let (flow, term) = (parts[0].0, total(parts));
            if term != Digest::default() && !gathering.left_out.contains(&flow.batch) {
                let key = (flow.batch, gathering.source_of(flow).0.index / HEAP_FLOWS);
                self.heaps.entry(key).or_default().push((flow, term));
            }
        }
    }

    fn add_up(&mut self, gathering: &Gathering, mut terms: Vec<Summand>) {
        terms.sort_by_key(|it| it.0);
        // A receipt may have a flow that has moved since.
        terms.dedup_by_key(|it| it.0);
        let mut rest = &terms[..];
        while let Some(&(flow, _)) = rest.first() {
            let (first, width) = gathering.source_of(flow);
            let is_its = |it: &&Summand| ((it.0.index - first.index) as usize) < width;
            let count = rest.iter().take_while(is_its).count();
            if count == width {
                self.sums.push((first, total(&rest[..count])));
            }
            rest = &rest[count..];
        }
    }
}

fn total(parts: &[(FlowId, Digest)]) -> Digest {
    (parts.iter().map(|it| it.1)).fold(Digest::default(), Digest::plus)
}

pub fn sum_of(sums: &[SourceSum], first: FlowId) -> Option<Digest> {
    let at = sums.binary_search_by_key(&first, |it| it.0).ok()?;
    Some(sums[at].1)
}

impl Crew {
    pub(super) fn note_sources(&mut self, number: u32, fans: Vec<Fan>) {
        if let Some(gathering) = &mut self.gathering {
            gathering.survey(number, fans);
        }
    }

    pub fn on_sums(&mut self, cx: &Context, from: HostId, ticket: Ticket, sums: Sums) {
        let at = self.find(from).filter(|_| ticket == self.ticket());
        let Some(at) = at.filter(|&at| self.members[at].routed == sums.routed) else {
            return;
        };
        self.on_reopened(from, sums.reopened);
        if let Some(summands) = sums.received.filter(|_| self.gathering.is_some()) {
            self.members.edit(at).hear_from();
            self.members
                .edit(at)
                .told
                .get_or_insert_default()
                .hear(summands);
            self.compare_again();
        }
        self.hear_firsts(cx, sums.firsts);
    }

    /// The first that is heard of a source stands.
    pub(super) fn hear_firsts(&mut self, cx: &Context, sums: Vec<SourceSum>) {
        for (first, sum) in sums {
            if let Some(gathering) = &mut self.gathering
                && !gathering.firsts.contains_key(&first)
            {
                gathering.firsts.edit(|all| all.insert(first, sum));
                gathering.receipts.hear_first(cx, (first, sum));
                let impasse = gathering
                    .impasse
                    .as_mut()
                    .filter(|_| self.reopenings.is_none());
                if !impasse.is_some_and(|it| it.stands_with(cx, (first, sum))) {
                    self.compare_again();
                }
            }
        }
    }

    /// Something that the last comparison rested on has changed.
    pub(super) fn compare_again(&mut self) {
        let Some(gathering) = &mut self.gathering else {
            return;
        };
        gathering.summing = None;
        if gathering.impasse.take().is_some() {
            (self.members).edit_each(|it| it.is_questioned, |it| it.is_questioned = false);
        }
    }

    /// The log's sum for a source, unless that only repeats its first opening's, as one for `ready` does.
    fn later_opening(&self, first: FlowId) -> Option<Noted> {
        let has_one = self.reopenings.as_ref().is_some_and(|it| !it.have_differed);
        let told = self.gathering.as_ref().and_then(|it| it.firsts.get(&first));
        self.noted(first)
            .filter(|it| !has_one || told != Some(&it.sum))
    }

    /// Whether the flow's source may have had another version.
    pub(super) fn is_reopened(&self, flow: FlowId) -> bool {
        (self.gathering.as_ref())
            .is_some_and(|it| self.later_opening(it.source_of(flow).0).is_some())
    }

    /// Whether the flow has a stand-in that has yet to say which bytes it has.
    pub(super) fn awaits_opening(&self, flow: FlowId) -> bool {
        let first = self.gathering.as_ref().map(|it| it.source_of(flow).0);
        first.is_some_and(|first| {
            self.members
                .marked(Mark::Unnoted)
                .any(|it| it.unnoted.contains(&first))
        })
    }

    pub fn comparison_deadline(&self) -> Option<Nanos> {
        Some(self.gathering.as_ref()?.impasse.as_ref()?.ask_at)
    }

    /// Once every receiver has given its own sum, the sources' in order. If those are not to hand,
    /// or show two versions of a source, it asks for what would settle that.
    pub fn take_sums(&mut self, cx: &mut Context) -> Result<Option<Vec<SourceSum>>, Pause> {
        let mut received = Vec::new();
        if let Some(gathering) = self.gathering.as_mut().filter(|it| it.impasse.is_none()) {
            let mut summing = gathering.summing.take().unwrap_or_default();
            let lists = self.members.iter().map(MemberView::summands);
            let outcome = summing.go_on(cx, gathering, lists);
            gathering.summing = outcome.is_err().then_some(summing);
            received = outcome?;
        }
        Ok(self.settle_sums(cx, received))
    }

    fn settle_sums(
        &mut self,
        cx: &mut Context,
        received: Vec<SourceSum>,
    ) -> Option<Vec<SourceSum>> {
        let known = self.gathering.as_mut()?.impasse.take();
        let mut impasse = known.unwrap_or_else(|| {
            let gathering = self.gathering.as_ref().expect("it was just seen");
            let comparison = self.compare(gathering, received);
            // A sender's sum, or its offers of other bytes, may be on their way.
            let pause = match &comparison {
                Comparison::Differs(senders) if !senders.is_empty() => cx.link().patience(),
                _ => cx.link().patience() / 4,
            };
            Box::new(Impasse {
                comparison,
                ask_at: cx.now() + pause,
                asks: 0,
                told_below: 0,
            })
        });
        match impasse.comparison {
            // The receivers' sums still prove the flows of those sources.
            Comparison::Lacks(mut sums, _) if self.has_all_terms(cx, &mut impasse.told_below) => {
                sums.sort_by_key(|it| it.0);
                return self.end_gathering(sums);
            }
            Comparison::Agrees(sums) => return self.end_gathering(sums),
            _ if impasse.ask_at <= cx.now() => {
                self.ask_about(cx, &impasse.comparison);
                impasse.asks = MOST_DOUBLINGS.min(impasse.asks + 1);
                impasse.ask_at = cx.now() + (cx.link().patience() << impasse.asks);
            }
            _ => {}
        }
        self.gathering.as_mut()?.impasse = Some(impasse);
        None
    }

    /// Whether every receiver has told all its terms, or is lost. It goes on from the place `from`.
    fn has_all_terms(&self, cx: &Context, from: &mut usize) -> bool {
        let has_no_more = |at: &usize| {
            let it = &self.members[*at];
            let has_answered = it.retell_serial.is_some_and(|at| it.heard_serial >= at);
            it.receives == 0 || has_answered || cx.is_lost(it.host)
        };
        *from += (*from..self.members.len()).take_while(has_no_more).count();
        // A lost host may have returned.
        if *from == self.members.len() {
            *from = (0..*from).take_while(has_no_more).count();
        }
        *from == self.members.len()
    }

    fn end_gathering(&mut self, sums: Vec<SourceSum>) -> Option<Vec<SourceSum>> {
        if let Err(error) = self.check_firsts(&sums) {
            self.note_fault(None, error);
            return None;
        }
        self.gathering = None;
        self.members.edit_each(
            |_| true,
            |member| (member.told, member.is_questioned) = (None, false),
        );
        Some(sums)
    }

    fn compare(&self, gathering: &Gathering, mut sums: Vec<SourceSum>) -> Comparison {
        let noted = self.reopenings.iter().flat_map(|it| &it.noted);
        let differing = noted.filter(|(first, noted)| {
            sum_of(&sums, **first).is_some_and(|received| received != noted.sum)
        });
        let differing = BTreeSet::from_iter(differing.map(|it| it.1.sender));
        if !differing.is_empty() {
            return Comparison::Differs(differing);
        }
        // Only the total can show that the receivers have these senders' versions.
        let (mut unproved, mut wide, mut lacks) = (BTreeSet::new(), Vec::new(), BTreeSet::new());
        for first in (gathering.wide_sources()).filter(|&it| sum_of(&sums, it).is_none()) {
            if let Some(sum) = self.saved_sum(first) {
                wide.push((first, sum));
                continue;
            }
            match (self.later_opening(first), gathering.firsts.get(&first)) {
                (Some(noted), _) => {
                    unproved.insert(noted.sender);
                    wide.push((first, noted.sum));
                }
                (None, Some(&sum)) => wide.push((first, sum)),
                (None, None) => _ = lacks.insert(first),
            }
        }
        sums.append(&mut wide);
        sums.sort_by_key(|it| it.0);
        let contents = self.members.iter().filter_map(|member| member.content);
        if lacks.is_empty() && total(&sums) == contents.fold(Digest::default(), Digest::plus) {
            Comparison::Agrees(sums)
        } else if !lacks.is_empty() && unproved.is_empty() && self.has_narrow_sums(gathering, &sums)
        {
            Comparison::Lacks(sums, lacks)
        } else {
            Comparison::Differs(unproved)
        }
    }

    /// Whether only wide sources are missing from `sums`.
    fn has_narrow_sums(&self, gathering: &Gathering, sums: &[SourceSum]) -> bool {
        let missing = (gathering.wide_sources()).filter(|&it| sum_of(sums, it).is_none());
        let sources = sums.iter().map(|it| it.0).chain(missing);
        let flows: usize = sources.map(|first| gathering.source_of(first).1).sum();
        flows == self.members.iter().map(|it| it.receives as usize).sum()
    }

    /// Has receivers tell the terms of all their flows, and those senders offer their versions again.
    /// A receiver that has other bytes then takes the stand-in's, or fails the coflow.
    fn ask_about(&mut self, cx: &mut Context, comparison: &Comparison) {
        let ticket = self.ticket();
        if let Comparison::Differs(senders) = comparison {
            self.members.edit_each(
                |_| true,
                |member| {
                    let is_sender = senders.contains(&member.host);
                    if is_sender || member.receives > 0 {
                        member.rouse_to_answer(cx);
                        member.is_questioned = true;
                    }
                    if is_sender {
                        member.order(cx, ticket, Order::Recheck);
                    }
                },
            );
        }
        self.ask_for_all_terms(cx);
    }

    pub(super) fn ask_for_all_terms(&mut self, cx: &mut Context) {
        let ticket = self.ticket();
        let is_unasked = |it: &MemberView| it.receives > 0 && it.retell_serial.is_none();
        self.members.edit_each(is_unasked, |member| {
            member.order(cx, ticket, Order::Retell);
            member.retell_serial = Some(member.serial);
        });
    }
}
