//! A member's sending side: opens its sources, and offers their flows until they are delivered.

mod checks;
mod doubts;
mod fates;
mod offers;
mod opening;
mod sheaves;
mod summing;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use super::intake::Intake;
use super::notes::{Note, Notes};
use super::shared_files::SharedFiles;
use super::source::{Phase, Source, Tokens};
use super::summands::Untold;
use crate::control::context::Context;
use crate::control::record::sums::SourceSum;
use crate::control::shares::Part;
use crate::io::Footing;
use crate::on_demand::{Blank, OnDemand};
use crate::sparse::Sparse;
use crate::transport::Port;
use crate::{Digest, FlowId, HostId, Nanos, Ticket};

type Links<'a> = (&'a mut Port, &'a mut Tokens);

pub struct Sources {
    ticket: Ticket,
    phase: Phase,
    is_sealed: bool,
    pub are_independent: bool,
    /// The log may have lost sums.
    pub has_gone_back: bool,
    /// For [`Output::SumSource`](crate::io::Output::SumSource).
    pub rank: u64,
    /// What the steward has yet to hear, of these sources and of the flows that this host receives.
    pub untold: Untold,
    /// Apart, because a host only receives in many of its coflows.
    own: OnDemand<Own>,
}

#[derive(Default)]
struct Own {
    /// By first flow.
    sources: BTreeMap<FlowId, Box<Source>>,
    /// Those of them that are sheaves. Other sources' flows may lie between theirs.
    sheaves: Sparse<BTreeSet<FlowId>>,
    notes: Notes,
    /// The sums in the share that is being taken on.
    expected: Sparse<BTreeMap<FlowId, Digest>>,
    /// Sources being checked, each after the length of log that came before it.
    checking: Sparse<BTreeSet<(u32, FlowId)>>,
    /// Where the sources of the last call begin among those, and for how long an earlier one may hold it up.
    latest_call: Option<((u32, FlowId), Nanos)>,
    /// Those whose sums a call's answer waits for, until they have them.
    due: Sparse<BTreeSet<FlowId>>,
    /// Late sources that have not appeared. Every report asks, so it must not search them all.
    absent: Sparse<BTreeSet<FlowId>>,
    /// Late sources that are in place and whose sums the log may lack, and when `ready` asked for each.
    unlogged: Sparse<BTreeMap<FlowId, Option<Nanos>>>,
    doubts: Option<Box<doubts::Doubts>>,
    intake: Intake,
    flows: u32,
    opened: u32,
    /// How many have flows to send, and how many the driver is opening for a second time.
    busy: u32,
    reopening: u32,
    /// Until the verdict.
    shared: SharedFiles,
    /// Sources that may have been written to, and when to open them again.
    shaken: Option<Box<(Vec<FlowId>, Nanos)>>,
}

impl Blank for Own {
    fn blank() -> &'static Self {
        static BLANK: LazyLock<Own> = LazyLock::new(Own::default);
        &BLANK
    }
}

impl Sources {
    pub fn new(ticket: Ticket) -> Self {
        Self {
            ticket,
            phase: Phase::Undecided,
            is_sealed: false,
            are_independent: false,
            has_gone_back: false,
            rank: 0,
            untold: Untold::default(),
            own: OnDemand::default(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.own.sources.is_empty()
    }

    pub fn notes(&mut self) -> &mut Notes {
        &mut self.own.notes
    }

    pub fn store_notes(&mut self, cx: &mut Context) {
        if let Some(own) = self.own.made() {
            own.notes.store(cx, self.ticket);
        }
    }

    pub fn on_footing(&mut self, first: FlowId, footing: Footing) {
        let unsummed = self.with(first, |source| {
            if let Some(doubted) = &mut source.doubted {
                doubted.footing = Some(footing);
                return Vec::new();
            }
            source.history.footing = Some(footing);
            source.unsummed()
        });
        for first in unsummed.unwrap_or_default() {
            self.own.notes.add(first, Note::Footing(footing));
        }
    }

    pub fn complete(&mut self, cx: &mut Context, (net, tokens): Links) {
        let was_complete = std::mem::replace(&mut self.phase, Phase::Complete) == Phase::Complete;
        if let Some(own) = self.own.made() {
            own.shared = SharedFiles::default();
            own.unlogged.clear();
            own.due.clear();
        }
        // The log takes no more sums, and a receiver that lacks a flow will ask for it.
        let is_idle = |it: &Source| it.is_opening() || it.unnoted_sum().is_some();
        let idle = self
            .own
            .sources
            .iter()
            .filter(|it| !was_complete && is_idle(it.1));
        for first in Vec::from_iter(idle.map(|it| *it.0)) {
            self.with(first, |source| source.close(cx, tokens, net));
        }
    }

    /// Takes the sums that the steward knows, for the sources that are added next.
    pub fn expect(&mut self, sums: Vec<SourceSum>) {
        if !sums.is_empty() || !self.own.expected.is_empty() {
            (self.own.expected).edit(|all| *all = sums.into_iter().collect());
        }
    }

    fn unnoted_sums(&self) -> Vec<SourceSum> {
        let sources = self.own.sources.iter();
        let reopened = sources.filter_map(|(&first, it)| Some((first, it.unnoted_sum()?)));
        let readied = self.own.unlogged.iter().filter(|it| it.1.is_some());
        let readied = readied
            .filter_map(|(&first, _)| Some((first, self.own.sources.get(&first)?.content()?)));
        Vec::from_iter(reopened.chain(readied))
    }

    /// Takes what the register says that some sources must sum to, and what receivers know of their flows.
    pub fn set_recorded(
        &mut self,
        cx: &mut Context,
        (net, tokens): Links,
        sums: Vec<SourceSum>,
        terms: Vec<(FlowId, Digest)>,
    ) {
        for &(flow, _) in sums.iter().chain(&terms) {
            self.break_up(cx, (net, tokens), flow);
        }
        for (flow, term) in terms {
            if let Some((first, part)) = self.find(flow) {
                self.with(first, |source| source.ask_by_term(part, term));
            }
        }
        for (first, sum) in sums {
            self.with(first, |source| source.recorded = Some(sum));
        }
    }

    /// Lists again the sums that this host speaks for.
    pub fn retell(&mut self) {
        let (sources, unnoted) = (self.own.sources.iter(), self.unnoted_sums());
        let firsts = sources.filter_map(|(&first, it)| Some((first, it.wide_sum()?)));
        self.untold.firsts.edit(|all| all.extend(firsts));
        self.untold.reopened.edit(|all| all.extend(unnoted));
    }

    /// Runs an event on one source, and keeps the totals.
    fn with<T>(&mut self, first: FlowId, event: impl FnOnce(&mut Source) -> T) -> Option<T> {
        let own = self.own.made()?;
        let source = own.sources.get_mut(&first)?;
        let (before, old_sum) = (shares(source), source.wide_sum());
        let result = event(source);
        let (after, new_sum) = (shares(source), source.wide_sum());
        if std::mem::take(&mut source.is_unstored)
            && let Some(fingerprint) = source.fingerprint
        {
            self.own.notes.add(first, Note::Stamp(fingerprint));
        }
        if let Some(sum) = new_sum.filter(|_| new_sum != old_sum && self.phase == Phase::Undecided)
        {
            self.untold.firsts.edit(|all| all.push((first, sum)));
        }
        self.own.busy = self.own.busy + after.0 - before.0;
        self.own.reopening = self.own.reopening + after.1 - before.1;
        self.own.opened = self.own.opened + after.2 - before.2;
        Some(result)
    }

    pub fn has(&self, part: &Part) -> bool {
        let feed = part.sends.first().and_then(|sends| sends.feeds.first());
        let first = feed.map(|feed| FlowId {
            batch: part.batch,
            index: feed.first,
        });
        first.is_some_and(|first| self.find(first).is_some())
    }

    /// How many flows the steward may count on: none while a source is being checked, or is about to be.
    pub fn opened(&self) -> u32 {
        let owes_check = self.own.shaken.is_some() && self.phase == Phase::Undecided;
        match self.own.reopening {
            0 if !owes_check => self.own.opened,
            _ => 0,
        }
    }

    pub fn is_vouched_for(&self) -> bool {
        self.opened() == self.own.flows
    }

    fn has_opened_all(&self) -> bool {
        self.own.opened == self.own.flows
    }

    pub fn open_count(&self) -> usize {
        self.own
            .sources
            .values()
            .filter(|source| source.is_open())
            .count()
    }

    /// Returns how many things it looked at.
    pub fn audit(&self) -> usize {
        let sources = || self.own.sources.values();
        let add = |(a, b, c): (u32, u32, u32), more: (u32, u32, u32)| {
            (a + more.0, b + more.1, c + more.2)
        };
        let totals = sources()
            .map(|source| shares(source))
            .fold(Default::default(), add);
        assert_eq!((self.own.busy, self.own.reopening, self.own.opened), totals);
        sources().map(|source| source.audit()).sum()
    }

    pub fn is_busy(&self) -> bool {
        self.own.busy > 0 || self.own.shaken.is_some()
    }

    pub fn undelivered(&self) -> u32 {
        let wanted = self
            .own
            .sources
            .values()
            .flat_map(|source| source.wanted_parts());
        wanted.count() as u32
    }

    pub fn awaits_late(&self) -> bool {
        !self.has_opened_all() && !self.own.absent.is_empty()
    }

    /// Whether a source that is not late has yet to open, or a read of one hangs.
    pub fn is_blocked(&self, net: &Port) -> bool {
        let mut present = self
            .own
            .sources
            .iter()
            .filter(|(first, _)| !self.own.absent.contains(first));
        present.any(|(_, source)| source.is_opening() || source.is_stalled(net))
    }

    /// How much of a log of length `upto` has had its sources checked.
    pub fn checked(&self, upto: u32) -> u32 {
        self.own.checking.first().map_or(upto, |it| it.0)
    }

    pub fn awaited(&self) -> BTreeSet<HostId> {
        self.own
            .sources
            .values()
            .flat_map(|source| source.awaited())
            .collect()
    }

    pub fn on_timer(&mut self, cx: &mut Context, (net, tokens): Links) {
        if self.own.made().is_none() {
            return;
        }
        while self.pass_over_at().is_some_and(|at| at <= cx.now()) {
            self.own.checking.edit(|all| all.pop_first());
        }
        self.offer_opened(cx, net);
        self.check_shared_if_due(cx, (net, tokens));
        let shaken = self.own.shaken.take_if(|it| it.1 <= cx.now());
        for first in shaken.into_iter().flat_map(|shaken| shaken.0) {
            let phase = self.phase_of(first);
            self.with(first, |source| source.open(cx, tokens, net, phase));
        }
    }

    /// When to call [`Self::on_timer`].
    pub fn deadline(&self) -> Option<Nanos> {
        let times = [
            (self.own.intake.deadline()).filter(|_| !self.own.shared.bars_offers()),
            self.own.shaken.as_ref().map(|shaken| shaken.1),
            self.own.shared.deadline(),
            self.pass_over_at(),
        ];
        times.into_iter().flatten().min()
    }

    /// Gives up a source that another host now sends.
    pub fn remove(&mut self, cx: &mut Context, (net, tokens): Links, first: FlowId) {
        self.break_up(cx, (net, tokens), first);
        self.with(first, |source| {
            source.close(cx, tokens, net);
            source.fingerprint = None;
        });
        if let Some(source) = self.own.sources.remove(&first) {
            self.own.flows -= source.parts() as u32;
            self.own
                .checking
                .edit(|all| all.remove(&(source.before, first)));
            self.own.absent.edit(|all| all.remove(&first));
            self.own.shared.take_due(first);
            self.own.notes.add(first, Note::Gone);
            self.forgo_sum(first);
        }
    }

    pub fn close_all(&mut self, cx: &mut Context, (net, tokens): Links) {
        let Some(own) = self.own.made() else {
            return;
        };
        for source in own.sources.values_mut() {
            source.close(cx, tokens, net);
        }
        (own.doubts, own.shared) = (None, SharedFiles::default());
        own.checking.clear();
        own.due.clear();
        own.unlogged.clear();
        own.absent.clear();
        (own.busy, own.reopening, own.shaken) = (0, 0, None);
    }

    /// A flow's source, and which of its parts the flow is.
    fn find(&self, flow: FlowId) -> Option<(FlowId, usize)> {
        let (&first, source) = self.own.sources.range(..=flow).next_back()?;
        source.part_of(flow).map(|part| (first, part)).or_else(|| {
            let first = self.own.sheaves.range(..=flow).next_back()?;
            Some((*first, self.own.sources[first].part_of(flow)?))
        })
    }

    pub fn erase(&self, cx: &mut Context) {
        self.own.notes.erase(cx, self.ticket);
    }
}

/// What a source adds to `busy`, `reopening` and `opened`.
fn shares(source: &Source) -> (u32, u32, u32) {
    let reopening = source.is_opening() && source.fingerprint.is_some();
    (
        (source.is_open() && source.is_wanted()).into(),
        reopening.into(),
        source.fingerprint.map_or(0, |_| source.parts() as u32),
    )
}
