//! Takes on sources, and acts on what the driver finds of them.

use super::{Links, Sources};
use crate::control::context::Context;
use crate::control::member::source::{Phase, Source};
use crate::control::shares::{Part, Sends};
use crate::io::{SourceInfo, SourceNews};
use crate::request::{Code, Error};
use crate::{FlowId, FlowKey, HostId, MILLISECOND, Nanos};

/// Sources that are doubted within this time are opened again together, and so find their files in one state.
const DOUBT_PAUSE: Nanos = 5 * MILLISECOND;

impl Sources {
    /// Takes on a part's sources. With `start`, the log's length before them, it sends them all.
    /// With `again`, an earlier boot may have begun to.
    pub fn add(
        &mut self,
        cx: &mut Context,
        (net, tokens): Links,
        mut part: Part,
        start: Option<u32>,
        (again, steward): (bool, Option<HostId>),
    ) {
        self.pass_over_blocked(cx);
        // A message that was made before this boot may name a call that is long over. Those that waited in a
        // stream were never sent before, so only a date, or the steward's answer to this boot's greeting, marks their end.
        let called_at = part.date.map(|it| cx.called_at(it));
        let is_current = match cx.link().is_young(cx.now()) {
            _ if part.call.is_some() && called_at > Some(cx.link().born_at as i64) => true,
            true => !again && steward.is_some_and(|host| cx.greetings.has_heard(host)),
            false => !again || part.call.is_some(),
        };
        let again = again || part.change.is_some();
        if let Some(call) = part.call {
            (self.own.witness.get_or_insert_default()).queue(call, cx.now(), cx.link().patience());
        }
        if let Some(before) = part.call.and(start) {
            self.note_young_call(cx, before, part.batch);
            let (batch, index) = (part.batch, 0);
            self.own.latest_call = Some(((before, FlowId { batch, index }), cx.link().patience()));
        }
        let (ticket, batch) = (self.ticket, part.batch);
        let key = |index| FlowKey {
            ticket,
            flow: FlowId { batch, index },
        };
        let is_fresh = !again && self.own.expected.is_empty() && !self.own.notes.has_found();
        // An independent batch's sources are each given a sum as soon as it is saved.
        let gathers = start.and(part.call).is_some() && is_fresh && !self.are_independent;
        let gathered = match gathers {
            true => Source::gather(&mut part.sends, key),
            false => Vec::new(),
        };
        let others = part.sends.into_iter().flat_map(|Sends { targets, feeds }| {
            (feeds.into_iter()).map(move |feed| Source::new(key(feed.first), feed, targets.clone()))
        });
        for mut source in gathered.into_iter().chain(others) {
            let flow = source.first_flow();
            if self.find(flow).is_some() {
                continue;
            } else if source.is_sheaf() {
                self.own.sheaves.edit(|all| all.insert(flow));
            }
            source.before = start.unwrap_or(0);
            self.own.flows += source.parts() as u32;
            let found = self.own.notes.take_found(flow);
            let stored = found.fingerprint;
            let expected = self.own.expected.get(&flow).copied();
            let is_known = source.declares_crc() || stored.is_some() || expected.is_some();
            let call = part.call.filter(|_| !is_known);
            if let Some(before) = start {
                if again || stored.is_some() {
                    source.looked_at = Some(0);
                    let paths =
                        Vec::from_iter(source.paths().iter().map(|it| it ^ self.salt(flow)));
                    self.own.shared.recall(flow, paths);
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
                (source.history.called_at, source.history.is_late) = (called_at, source.late);
                source.history.awaited_until = part.date.and_then(|it| cx.awaited_until(it));
                source.history.heard_at = is_current.then_some(cx.now());
                (source.fingerprint, source.again) = (stored, again || stored.is_some());
                if start.is_some() {
                    source.call = call;
                    source.named_at = cx.now();
                    source.open(cx, tokens, net, Phase::Undecided);
                }
            });
            if start.is_some() {
                self.note_unlogged(flow);
            }
        }
    }

    /// A source that has outlasted its own call's wait, as for a writer, must not hold up later calls.
    fn pass_over_blocked(&mut self, cx: &Context) {
        let Some(own) = self.own.made() else { return };
        let is_over =
            |it: &Source| (it.awaited_until(cx.link().patience())).is_some_and(|at| at <= cx.now());
        while (own.checking.first()).is_some_and(|first| is_over(&own.sources[&first.1])) {
            own.checking.edit(|all| all.pop_first());
        }
    }

    /// When the same holds for the first source that a call has found in its way.
    pub(super) fn pass_over_at(&self) -> Option<Nanos> {
        let (call, patience) = self.own.latest_call?;
        let (_, first) = self.own.checking.first().filter(|it| **it < call)?;
        self.own.sources[first].awaited_until(patience)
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
        if let Some(info) = result.as_ref().ok().filter(|_| !source.is_opening()) {
            self.on_digests(first, info);
            return Ok(());
        }
        let (before, parts) = (source.before, source.parts());
        let (call, named_at) = (source.call, source.named_at);
        if self.own.checking.contains(&(before, first)) {
            (tokens.turnover).note(named_at, cx.now(), cx.link().patience());
        }
        if let Some((call, witness)) = call.zip(self.own.witness.as_mut()) {
            witness.note_turn(call, cx.now());
        }
        let doubt = |error: &Error| error.code == Code::SourceChanged;
        self.with(first, |source| {
            source.history.was_disturbed |= !source.is_opening()
        });
        let source = &self.own.sources[&first];
        if source.is_sheaf() && result.as_ref().is_err_and(doubt) {
            self.break_up(cx, (net, tokens), first);
            return Ok(());
        } else if !source.is_opening() && result.as_ref().is_err_and(doubt) {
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
        let digests_follow = result.as_ref().is_ok_and(|info| info.digests_follow);
        let files = result.as_mut().map(|info| std::mem::take(&mut info.files));
        let files = files.ok().filter(|_| phase == Phase::Undecided);
        let accept = |source: &mut Source| {
            let Err(error) = result.and_then(|info| source.accept(cx, info, phase)) else {
                return Some(Ok(()));
            };
            if phase == Phase::Undecided
                && matches!(error.code, Code::SourceChanged | Code::BadManifest)
                && source.check_closed(cx, tokens, net)
            {
                return None;
            }
            let mut error = error.at(cx.host());
            // Room to borrow a kept flow may yet come.
            let code = match error.code {
                Code::NoSpace | Code::OverQuota => Code::HostLost,
                code => code,
            };
            source.refuse(
                cx,
                &Error {
                    code,
                    ..error.clone()
                },
            );
            // The source hangs, and its host is sound. A receiver would take this code for a final answer.
            if phase == Phase::Undecided && error.code == Code::HostLost {
                error.code = Code::SourceMissing;
            }
            source.close(cx, tokens, net);
            Some(Err(error))
        };
        let Some(accepted) = self.with(first, accept).flatten() else {
            return Ok(());
        };
        self.own.checking.edit(|all| all.remove(&(before, first)));
        self.own.absent.edit(|all| all.remove(&first));
        accepted?;
        if let Some(call) = call.filter(|_| digests_follow) {
            self.hold_call(cx, first, call);
        }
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
    pub(super) fn shake(&mut self, cx: &mut Context, (net, tokens): Links, first: FlowId) {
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

    /// Before the verdict, has the receivers compare their bytes with those of the sources.
    pub fn check_again(&mut self, cx: &mut Context, (net, tokens): Links) {
        if self.phase == Phase::Complete {
            return;
        }
        for first in Vec::from_iter(self.own.sheaves.iter().copied()) {
            self.break_up(cx, (net, tokens), first);
        }
        if let Some(own) = self.own.made() {
            own.shaken = None;
        }
        let opened = (self.own.sources.iter()).filter(|it| it.1.fingerprint.is_some());
        for first in Vec::from_iter(opened.map(|it| *it.0)) {
            self.with(first, |source| {
                source.open(cx, tokens, net, Phase::Undecided)
            });
        }
    }
}
