//! A member's sending side: opens its sources, and offers their flows until they are delivered.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};

use smallvec::SmallVec;

use super::intake::Intake;
use super::notes::{Note, Notes};
use super::shared_files::SharedFiles;
use super::source::{Phase, Source, Tokens};
use super::summands::Untold;
use super::witness::{Found, Witness};
use crate::control::context::Context;
use crate::control::message::{Debt, DigestStage};
use crate::control::shares::{Part, Retarget};
use crate::control::sums::SourceSum;
use crate::io::{FileState, Footing, MOST_WOVEN_SOURCES, SourceInfo, SourceNews};
use crate::on_demand::{Blank, OnDemand};
use crate::request::{Code, Error};
use crate::sparse::Sparse;
use crate::transport::Port;
use crate::{Digest, FlowId, FlowKey, HostId, MILLISECOND, Nanos, Ticket};

/// Sources that are doubted within this time are opened again together, and so find their files in one state.
const DOUBT_PAUSE: Nanos = 5 * MILLISECOND;

/// Offering so many flows holds up control for a few milliseconds.
const MOST_WOVEN_FLOWS: usize = 8_192;

type Links<'a> = (&'a mut Port, &'a mut Tokens);

pub struct Sources {
    ticket: Ticket,
    phase: Phase,
    is_sealed: bool,
    /// What the steward has yet to hear, of these sources and of the flows that this host receives.
    pub untold: Untold,
    /// Apart, because a host only receives in many of its coflows.
    own: OnDemand<Own>,
}

#[derive(Default)]
struct Own {
    /// By first flow.
    sources: BTreeMap<FlowId, Box<Source>>,
    notes: Notes,
    /// The sums in the share that is being taken on.
    expected: Sparse<BTreeMap<FlowId, Digest>>,
    /// Sources being checked, each after the length of log that came before it.
    checking: Sparse<BTreeSet<(u32, FlowId)>>,
    /// Late sources that have not appeared. Every report asks, so it must not search them all.
    absent: Sparse<BTreeSet<FlowId>>,
    witness: Option<Box<Witness>>,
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
            untold: Untold::default(),
            own: OnDemand::default(),
        }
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
        self.with(first, |source| source.history.footing = Some(footing));
        self.own.notes.add(first, Note::Footing(footing));
    }

    pub fn complete(&mut self, cx: &mut Context, (net, tokens): Links) {
        let was_complete = std::mem::replace(&mut self.phase, Phase::Complete) == Phase::Complete;
        if let Some(own) = self.own.made() {
            own.shared = SharedFiles::default();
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
        Vec::from_iter(sources.filter_map(|(&first, it)| Some((first, it.unnoted_sum()?))))
    }

    /// Offers the flows of the later openings whose sums the log now has.
    pub fn offer_noted(&mut self, cx: &Context, net: &mut Port, sums: Vec<SourceSum>) {
        for (first, sum) in sums {
            let noted = self.with(first, |it| it.on_noted(sum).then(|| it.parts()));
            if let Some(parts) = noted.flatten() {
                self.own.intake.push(first, parts);
            }
        }
        self.offer_opened(cx, net);
    }

    /// Takes the flows on offer to these receivers as delivered.
    pub fn spare(&mut self, cx: &mut Context, (net, tokens): Links, receivers: &[HostId]) {
        let (ticket, sources) = (self.ticket, self.own.sources.values());
        for flow in Vec::from_iter(sources.flat_map(|it| it.offered_to_any(receivers))) {
            net.cancel(FlowKey { ticket, flow });
            self.on_delivered(cx, (net, tokens), flow, None);
        }
    }

    /// Takes what the register says that some sources must sum to, and what receivers know of their flows.
    pub fn set_recorded(&mut self, sums: Vec<SourceSum>, terms: Vec<(FlowId, Digest)>) {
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
        let source = self.own.made()?.sources.get_mut(&first)?;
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
        first.is_some_and(|first| self.own.sources.contains_key(&first))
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
        self.own.checking.first().map_or(upto, |first| first.0)
    }

    pub fn awaited(&self) -> BTreeSet<HostId> {
        self.own
            .sources
            .values()
            .flat_map(|source| source.awaited())
            .collect()
    }

    /// Takes on a part's sources. With `start`, the log's length before them, it sends them all.
    /// With `again`, an earlier boot may have begun to.
    pub fn add(
        &mut self,
        cx: &mut Context,
        (net, tokens): Links,
        part: Part,
        start: Option<u32>,
        (again, steward): (bool, Option<HostId>),
    ) {
        self.pass_over_blocked(cx);
        // A message that was made before this boot may name a call that is long over. Those that waited in a
        // stream were never sent before, so only the steward's answer to this boot's greeting marks their end.
        let is_current = match cx.link().is_young(cx.now()) {
            true => !again && steward.is_some_and(|host| cx.greetings.has_heard(host)),
            false => !again || part.call.is_some(),
        };
        let again = again || part.change.is_some();
        if let Some(call) = part.call {
            (self.own.witness.get_or_insert_default()).queue(call, cx.now(), cx.link().patience());
        }
        for sends in part.sends {
            for feed in sends.feeds {
                let flow = FlowId {
                    batch: part.batch,
                    index: feed.first,
                };
                if self.own.sources.contains_key(&flow) {
                    continue;
                }
                let first = FlowKey {
                    ticket: self.ticket,
                    flow,
                };
                let mut source =
                    Source::new(first, feed, sends.targets.clone(), start.unwrap_or(0));
                self.own.flows += source.parts() as u32;
                let found = self.own.notes.take_found(flow);
                let stored = found.fingerprint;
                let expected = self.own.expected.get(&flow).copied();
                let is_known = source.declares_crc() || stored.is_some() || expected.is_some();
                let call = part.call.filter(|_| !is_known);
                if let Some(before) = start {
                    if again || stored.is_some() {
                        source.looked_at = Some(0);
                        self.own.shared.recall(flow, source.paths());
                    }
                    if source.late {
                        self.own.absent.edit(|all| all.insert(flow));
                    }
                    // A call waits for a late source only if that is there at the first look.
                    if !source.late || call.is_some() {
                        self.own.checking.edit(|all| all.insert((before, flow)));
                    }
                }
                self.own.sources.insert(flow, Box::new(source));

                self.with(flow, |source| {
                    source.expected = expected;
                    source.history.footing = found.footing;
                    source.history.heard_at = is_current.then_some(cx.now());
                    (source.fingerprint, source.again) = (stored, again || stored.is_some());
                    if start.is_some() {
                        source.call = call;
                        source.named_at = cx.now();
                        source.open(cx, tokens, net, Phase::Undecided);
                    }
                });
            }
        }
    }

    /// A source that has outlasted its own call's wait, as for a writer, must not hold up later calls.
    fn pass_over_blocked(&mut self, cx: &Context) {
        let Some(own) = self.own.made() else { return };
        let is_over =
            |it: &Source| it.call.is_none() && it.named_at + cx.link().patience() <= cx.now();
        while (own.checking.first()).is_some_and(|first| is_over(&own.sources[&first.1])) {
            own.checking.edit(|all| all.pop_first());
        }
    }

    /// Takes the driver's answer, or its word that a source that is open could not be read.
    pub fn on_opened(
        &mut self,
        cx: &mut Context,
        (net, tokens): Links,
        first: FlowId,
        mut result: Result<SourceInfo, Error>,
    ) -> Result<(), Error> {
        let (phase, Some(source)) = (self.phase, self.own.sources.get(&first)) else {
            return Ok(());
        };
        let (before, parts) = (source.before, source.parts());
        let (call, named_at) = (source.call, source.named_at);
        if self.own.checking.contains(&(before, first)) {
            (tokens.turnover).note(named_at, cx.now(), cx.link().patience());
        }
        if let Some((call, witness)) = call.zip(self.own.witness.as_mut()) {
            witness.note_turn(call, cx.now());
        }
        let source = &self.own.sources[&first];
        let doubt = |error: &Error| error.code == Code::SourceChanged;
        if !source.is_opening() && result.as_ref().is_err_and(doubt) {
            self.shake(cx, (net, tokens), first);
            return Ok(());
        }
        let (is_free, raced) = (source.content().is_none(), source.races());
        if source.refuses_writers() && result.as_ref().is_err_and(doubt) {
            self.race(cx, (net, tokens), first);
            return Ok(());
        }
        // A call would give up on a sender that is still getting through many, and the last may have a writer.
        let pause = cx.link().patience() / 4;
        let is_slow = raced.is_some() || source.named_at + pause <= cx.now();
        if let Some(call) = source.call.filter(|_| is_slow) {
            self.work_on(call, (before, first), (cx.now(), pause));
        }
        self.with(first, |source| {
            source.call = raced.filter(|_| result.is_ok())
        });
        if let Some(call) = raced {
            let source = &self.own.sources[&first];
            // A file whose writer has just gone has no digests, and needs none.
            let sum = result.as_ref().ok().and_then(|info| source.sum_of(info));
            let taken = sum.zip(result.as_ref().ok().cloned());
            (self.own.witness.get_or_insert_default()).end(call, first, taken);
            if sum.is_some() {
                return Ok(());
            }
            self.with(first, |source| source.call = None);
        }
        let files = result.as_mut().map(|info| std::mem::take(&mut info.files));
        let files = files.ok().filter(|_| phase == Phase::Undecided);
        let accept = |source: &mut Source| {
            let Err(mut error) = result.and_then(|info| source.accept(cx, info, phase)) else {
                return Some(Ok(()));
            };
            if phase == Phase::Undecided {
                match error.code {
                    Code::SourceChanged | Code::BadManifest
                        if source.check_closed(cx, tokens, net) =>
                    {
                        return None;
                    }
                    // The source hangs, and its host is sound.
                    Code::HostLost => error.code = Code::SourceMissing,
                    _ => {}
                }
            }
            let error = error.at(cx.host());
            source.refuse(cx, &error);
            source.close(cx, tokens, net);
            Some(Err(error))
        };
        let Some(accepted) = self.with(first, accept).flatten() else {
            return Ok(());
        };
        self.own.checking.edit(|all| all.remove(&(before, first)));
        self.own.absent.edit(|all| all.remove(&first));
        accepted?;
        if let Some(files) = files {
            self.note_files(cx, tokens, first, files, is_free);
        }
        let source = &self.own.sources[&first];
        match source.unnoted_sum() {
            Some(sum) => self.untold.reopened.edit(|all| all.push((first, sum))),
            None if source.is_wanted() => {
                match source.is_small() && !self.own.checking.is_empty() {
                    true => self.own.intake.push_lingering(cx.now(), first, parts),
                    false => self.own.intake.push(first, parts),
                }
            }
            None => {
                self.with(first, |source| source.close(cx, tokens, net));
                self.close_if_delivered(cx, (net, tokens), first);
            }
        }
        self.offer_opened(cx, net);
        self.check_shared_if_due(cx, (net, tokens));
        Ok(())
    }

    /// Takes a source off offer until it is checked.
    fn shake(&mut self, cx: &mut Context, (net, tokens): Links, first: FlowId) {
        self.with(first, |source| source.withdraw(cx, tokens, net));
        let later = || Box::new((Vec::new(), cx.now() + DOUBT_PAUSE));
        self.own.shaken.get_or_insert_with(later).0.push(first);
    }

    pub fn on_news(&mut self, cx: &Context, first: FlowId, news: SourceNews) {
        let own = &mut *self.own;
        let Some(source) = own.sources.get_mut(&first).filter(|it| it.is_opening()) else {
            return;
        };
        match (news, source.call) {
            (SourceNews::Working, Some(call)) => {
                let times = (cx.now(), cx.link().patience() / 4);
                (own.witness.get_or_insert_default()).work_on(call, times, || true);
            }
            (SourceNews::Working, None) => {}
            (SourceNews::Absent, _) => {
                if let Some((call, witness)) = source.races().zip(own.witness.as_mut()) {
                    witness.end(call, first, None);
                }
                source.forgo_call();
                own.checking.edit(|all| all.remove(&(source.before, first)));
            }
        }
    }

    /// Holds the call of a source that is `done`, if another of its sources has yet to be looked at.
    fn work_on(&mut self, call: u32, done: (u32, FlowId), times: (Nanos, Nanos)) {
        let own = &mut *self.own;
        let has_more = || {
            let others = own
                .checking
                .range((done.0, FlowId { batch: 0, index: 0 })..);
            (others.take_while(|it| it.0 == done.0))
                .any(|it| *it != done && own.sources[&it.1].is_unseen_for(call))
        };
        (own.witness.get_or_insert_default()).work_on(call, times, has_more);
    }

    /// Has the digests of a source with a writer taken, if its call may still be unanswered.
    fn race(&mut self, cx: &mut Context, (net, tokens): Links, first: FlowId) {
        let phase = self.phase;
        let call = self.with(first, |source| {
            source.call.take_if(|_| phase == Phase::Complete);
            match source.call {
                Some(_) => source.allow_writers(cx, tokens, net),
                None => source.ask_afresh(cx, tokens, net, phase),
            }
            source.call
        });
        if let Some(call) = call.flatten() {
            self.own.witness.get_or_insert_default().begin(call, first);
        }
    }

    pub fn take_digesting(&mut self, cx: &mut Context) -> Vec<(u32, DigestStage)> {
        let Some(own) = self.own.made() else {
            return Vec::new();
        };
        let untold = own
            .witness
            .as_mut()
            .map(|witness| witness.take_untold(|| cx.rng().u64(..)));
        (own.witness).take_if(|_| own.checking.is_empty());
        untold.unwrap_or_default()
    }

    /// Returns the openings that now count. The others start again, and wait for the writers that they saw.
    pub fn on_witnessed(
        &mut self,
        cx: &mut Context,
        (net, tokens): Links,
        question: u64,
        in_time: bool,
    ) -> Option<Found> {
        let mut found = self.own.made()?.witness.as_mut()?.take_answered(question)?;
        found.retain(|&(first, _)| {
            let raced = self.with(first, |source| source.races().and(source.call.take()));
            let stands = raced.flatten().is_some();
            if stands && !in_time {
                self.race(cx, (net, tokens), first);
            }
            stands && in_time
        });
        Some(found)
    }

    /// For a whole share, before it is taken on. Questions or their answers may have been lost, and only
    /// the calls that it names are still unanswered.
    pub fn review_calls(&mut self, cx: &mut Context, (net, tokens): Links, parts: &[Part]) {
        let Some(own) = self.own.made() else { return };
        own.witness = None;
        let calls = BTreeSet::from_iter(parts.iter().filter_map(|part| part.call));
        for &call in &calls {
            (own.witness.get_or_insert_default()).queue(call, cx.now(), cx.link().patience());
        }
        let leaving = BTreeSet::from_iter(parts.iter().flat_map(|part| {
            let (batch, changes) = (part.batch, part.change.iter());
            changes.flat_map(move |it| it.closing.iter().map(move |&index| FlowId { batch, index }))
        }));
        let mut racing = Vec::new();
        for (&first, source) in &mut own.sources {
            racing.extend(source.races().map(|_| first));
            // An earlier term has found its digests in time, and its answer was lost.
            if let Some(&sum) = own
                .expected
                .get(&first)
                .filter(|_| source.races().is_some())
            {
                (source.expected, source.again, source.call) = (Some(sum), true, None);
            }
            (source.call).take_if(|call| !calls.contains(call) || leaving.contains(&first));
        }
        (racing.into_iter()).for_each(|first| self.race(cx, (net, tokens), first));
    }

    fn note_files(
        &mut self,
        cx: &mut Context,
        tokens: &mut Tokens,
        first: FlowId,
        files: Vec<FileState>,
        is_free: bool,
    ) {
        let own = &mut *self.own;
        if let Some(source) = own.sources.get_mut(&first) {
            let look = source.look(tokens, &files, is_free);
            let files = (files.into_iter().enumerate()).map(|(nth, it)| (it, source.start_in(nth)));
            own.shared.note(cx, &look, files);
        }
    }

    pub fn seal(&mut self, cx: &mut Context, (net, tokens): Links) {
        self.is_sealed = true;
        if self.own.made().is_some() {
            self.check_shared_if_due(cx, (net, tokens));
        }
    }

    /// Starts a round of checks after a lull, or once no further source can cause another.
    fn check_shared_if_due(&mut self, cx: &mut Context, (net, tokens): Links) {
        let is_last = self.is_sealed && self.has_opened_all();
        if is_last {
            self.own.shared.close();
        }
        if (self.own.shared.deadline()).is_some_and(|at| at <= cx.now() || is_last) {
            let own = &mut *self.own;
            for first in own.shared.start_round(|it| own.sources.get(&it)?.looked_at) {
                self.close_if_delivered(cx, (net, tokens), first);
            }
        }
    }

    /// A check that a source awaits starts once its flows are delivered, when its sum is known.
    fn close_if_delivered(&mut self, cx: &mut Context, (net, tokens): Links, first: FlowId) {
        let is_done = |source: &Source| !source.is_wanted() && !source.is_opening();
        if self.own.sources.get(&first).is_some_and(|it| is_done(it)) {
            let due = self.own.shared.take_due(first);
            self.with(first, |source| {
                source.close(cx, tokens, net);
                due.inspect(|&may_grow| source.verify(cx, tokens, net, may_grow));
            });
        }
    }

    /// For a whole share, once it is taken on.
    pub fn review_debt(&mut self, is_listed: bool) {
        if let Some(own) = self.own.made() {
            own.shared.review(is_listed);
        }
    }

    pub fn take_debt(&mut self, is_sound: bool) -> Option<Debt> {
        let has_opened_all = is_sound && self.is_vouched_for();
        self.own.made()?.shared.take_word(has_opened_all)
    }

    pub fn on_debt_noted(&mut self, cx: &Context, net: &mut Port, question: u64) {
        if let Some(own) = self.own.made() {
            own.shared.on_noted(question);
            self.offer_opened(cx, net);
        }
    }

    /// Offers the flows of the opened sources whose slice has come.
    fn offer_opened(&mut self, cx: &Context, net: &mut Port) {
        while !self.own.shared.bars_offers()
            && let Some(first) = self.own.intake.pop(cx.now())
        {
            let Own {
                sources, intake, ..
            } = &mut *self.own;
            let Some(source) = sources.get(&first) else {
                continue;
            };
            // A reducer reads one flow of each mapper, and flows are stored as they come.
            let mut woven = SmallVec::<[_; 1]>::from_buf([source]);
            let most = MOST_WOVEN_SOURCES.min(MOST_WOVEN_FLOWS / source.parts());
            let joins = |next| {
                sources
                    .get(&next)
                    .is_some_and(|it| Arc::ptr_eq(&it.targets, &source.targets) && it.is_small())
            };
            while source.parts() > 1
                && woven.len() < most
                && let Some(next) = intake.pop_if(joins)
            {
                woven.push(&sources[&next]);
            }
            for part in 0..source.parts() {
                for source in &woven {
                    source.offer(net, part);
                }
            }
        }
    }

    pub fn on_timer(&mut self, cx: &mut Context, (net, tokens): Links) {
        if self.own.made().is_none() {
            return;
        }
        let own = &mut *self.own;
        if let Some(witness) = &mut own.witness {
            let has_unseen =
                |call| (own.checking.iter()).any(|it| own.sources[&it.1].is_unseen_for(call));
            let times = (cx.now(), cx.link().patience());
            witness.review_queued(&tokens.turnover, times, has_unseen);
        }
        self.offer_opened(cx, net);
        self.check_shared_if_due(cx, (net, tokens));
        let (shaken, phase) = (self.own.shaken.take_if(|it| it.1 <= cx.now()), self.phase);
        for first in shaken.into_iter().flat_map(|shaken| shaken.0) {
            self.with(first, |source| source.open(cx, tokens, net, phase));
        }
    }

    /// When to call [`Self::on_timer`].
    pub fn deadline(&self) -> Option<Nanos> {
        let times = [
            (self.own.intake.deadline()).filter(|_| !self.own.shared.bars_offers()),
            self.own.shaken.as_ref().map(|shaken| shaken.1),
            self.own.shared.deadline(),
            self.own.witness.as_ref().and_then(|it| it.deadline()),
        ];
        times.into_iter().flatten().min()
    }

    /// Before the verdict, has the receivers compare their bytes with those of the chosen sources.
    pub fn check_again(
        &mut self,
        cx: &mut Context,
        (net, tokens): Links,
        chosen: impl Fn(FlowId, &Source) -> bool,
    ) {
        let sources = self
            .own
            .sources
            .iter()
            .filter(|_| self.phase == Phase::Undecided);
        let sources = sources
            .filter(|(first, source)| source.fingerprint.is_some() && chosen(**first, source));
        for first in sources.map(|(&first, _)| first).collect::<Vec<_>>() {
            self.with(first, |source| {
                source.open(cx, tokens, net, Phase::Undecided)
            });
        }
    }

    /// Gives up a source that another host now sends.
    pub fn remove(&mut self, cx: &mut Context, (net, tokens): Links, first: FlowId) {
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
        }
    }

    /// Takes flows off offer and aims them at other hosts. Returns those flows.
    pub fn retarget(&mut self, net: &mut Port, batch: u32, retarget: &Retarget) -> Vec<FlowId> {
        let (mut flows, mut shared) = (Vec::new(), None);
        for &index in &retarget.firsts {
            let Some(source) = self.own.sources.get_mut(&FlowId { batch, index }) else {
                continue;
            };
            let targets = shared.get_or_insert_with(|| {
                let mut targets = (*source.targets).clone();
                (retarget.targets.iter())
                    .for_each(|&(part, host)| targets.hosts[part as usize] = host);
                Arc::new(targets)
            });
            source.targets = targets.clone();
            let moved = retarget.targets.iter().map(|target| index + target.0);
            flows.extend(moved.map(|index| FlowId { batch, index }));
        }
        let ticket = self.ticket;
        (flows.iter()).for_each(|&flow| net.cancel(FlowKey { ticket, flow }));
        flows
    }

    /// Offers flows again.
    pub fn resend(&mut self, cx: &mut Context, (net, tokens): Links, flows: Vec<FlowId>) {
        let phase = self.phase;
        for flow in flows {
            let Some((first, part)) = self.find(flow) else {
                continue;
            };
            let is_barred = self.own.shared.bars_offers();
            self.with(first, |source| {
                let is_ready = source.carries_on(part, phase);
                source.want_again(part);
                match is_ready {
                    true if is_barred => {}
                    true => {
                        source.answer_with_terms(cx, vec![part]);
                        source.offer(net, part);
                    }
                    false => source.open(cx, tokens, net, phase),
                }
            });
            if is_barred {
                self.own.intake.push(first, 1);
            }
        }
    }

    pub fn on_delivered(
        &mut self,
        cx: &mut Context,
        (net, tokens): Links,
        flow: FlowId,
        digest: Option<Digest>,
    ) {
        if let Some((first, part)) = self.find(flow) {
            self.with(first, |source| source.on_delivered(part, digest));
            self.close_if_delivered(cx, (net, tokens), first);
        }
    }

    pub fn decline(&mut self, cx: &mut Context, (net, tokens): Links, flow: FlowId) {
        if let Some((first, part)) = self.find(flow) {
            self.with(first, |source| {
                source.decline(net, part);
                if !source.is_wanted() {
                    source.close(cx, tokens, net);
                }
            });
        }
    }

    pub fn offered_to(&self, receiver: HostId) -> Vec<FlowId> {
        let sources = self.own.sources.values();
        sources
            .flat_map(|source| source.offered_to(receiver))
            .collect()
    }

    pub fn close_all(&mut self, cx: &mut Context, (net, tokens): Links) {
        let Some(own) = self.own.made() else {
            return;
        };
        for source in own.sources.values_mut() {
            source.close(cx, tokens, net);
        }
        (own.witness, own.shared) = (None, SharedFiles::default());
        own.checking.clear();
        own.absent.clear();
        (own.busy, own.reopening, own.shaken) = (0, 0, None);
    }

    /// A flow's source, and which of its parts the flow is.
    fn find(&self, flow: FlowId) -> Option<(FlowId, usize)> {
        let (&first, source) = self.own.sources.range(..=flow).next_back()?;
        let part = flow.index.checked_sub(first.index)? as usize;
        (first.batch == flow.batch && part < source.parts()).then_some((first, part))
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
