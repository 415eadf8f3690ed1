//! Takes on sources, and acts on what the driver finds of them.

use super::{Links, Sources};
use crate::control::context::Context;
use crate::control::member::source::{Phase, Source};
use crate::control::shares::{Part, Sends};
use crate::io::SourceInfo;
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
        // stream were never sent before, so only the steward's answer to this boot's greeting marks their end.
        let is_greeted = steward.is_some_and(|host| cx.greetings.has_heard(host));
        // A fresh one may name a call that has waited since before this boot.
        let age = part.called.and_then(|date| cx.age_of(date));
        let is_current = !again
            && (is_greeted || !cx.link().is_young(cx.now()))
            && age.is_some_and(|age| cx.link().born_at + age <= cx.now());
        let again = again || part.change.is_some();
        if let Some(before) = part.call.and(start) {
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
        let gathers = start.is_some() && is_fresh && !self.are_independent;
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
            if self.are_independent {
                source.keep_terms(found.terms);
            }
            let stored = found.fingerprint;
            let expected = self.own.expected.get(&flow).copied();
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
                self.own.checking.edit(|all| all.insert((before, flow)));
            }
            self.own.sources.insert(flow, Box::new(source));

            self.with(flow, |source| {
                source.expected = expected;
                source.history.footing = found.footing;
                source.call = part.call.unwrap_or_default();
                source.history.is_current = is_current;
                (source.fingerprint, source.again) = (stored, again || stored.is_some());
                if start.is_some() {
                    source.named_at = cx.now();
                    source.open(cx, tokens, net, Phase::Undecided);
                }
            });
            if start.is_some() && (stored.is_some() || expected.is_some()) {
                self.note_if_late(flow);
            }
        }
    }

    /// A source that has outlasted its own call's wait, as for a writer, must not hold up later calls.
    fn pass_over_blocked(&mut self, cx: &Context) {
        let Some(own) = self.own.made() else { return };
        let is_over = |it: &Source| it.named_at + cx.link().patience() <= cx.now();
        while (own.checking.first()).is_some_and(|first| is_over(&own.sources[&first.1])) {
            own.checking.edit(|all| all.pop_first());
        }
    }

    /// When the same holds for the first source that a call has found in its way.
    pub(super) fn pass_over_at(&self) -> Option<Nanos> {
        let (call, patience) = self.own.latest_call?;
        let (_, first) = self.own.checking.first().filter(|it| **it < call)?;
        Some(self.own.sources[first].named_at + patience)
    }

    /// Takes the driver's answer, or its word that a source that is open could not be read.
    pub fn on_opened(
        &mut self,
        cx: &mut Context,
        (net, tokens): Links,
        first: FlowId,
        result: Result<SourceInfo, Error>,
    ) -> Result<(), Error> {
        let Some(source) = self.own.sources.get(&first) else {
            return Ok(());
        };
        let has_changed = (result.as_ref()).is_err_and(|it| it.code == Code::SourceChanged);
        let was_open = !source.is_opening() || source.doubted.is_some();
        // No age helps a source whose call did not wait for it.
        let may_ask = source.history.excused_until.is_none() && source.call.is_binding;
        match result {
            Ok(info) if !source.is_opening() => self.on_digests(cx, (net, tokens), first, &info),
            _ if source.is_rechecked_sheaf() => self.break_up(cx, (net, tokens), first),
            Ok(info) if info.doubted_until.is_some() && may_ask => self.doubt(first, info),
            _ if has_changed && source.is_sheaf() => self.break_up(cx, (net, tokens), first),
            _ if has_changed && was_open => self.shake(cx, (net, tokens), first),
            result => return self.settle_opening(cx, (net, tokens), first, result),
        }
        Ok(())
    }

    /// Accepts an opening, or has it tried once more, or fails the source.
    fn settle_opening(
        &mut self,
        cx: &mut Context,
        (net, tokens): Links,
        first: FlowId,
        mut result: Result<SourceInfo, Error>,
    ) -> Result<(), Error> {
        let (phase, source) = (self.phase_of(first), &self.own.sources[&first]);
        let (before, parts, is_free) = (source.before, source.parts(), source.content().is_none());
        if let Ok(info) = result.as_ref()
            && phase == Phase::Undecided
        {
            result = source
                .check_vouched_for(info, self.has_gone_back)
                .and(result);
        } else if let Ok(info) = result.as_ref()
            && let Some(doubt) = info.files.iter().find_map(|it| it.doubt.as_deref())
            && source.sum_of(info) != source.recorded
        {
            result = Err(doubt.clone());
        }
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
        accepted.inspect_err(|_| self.forgo_sum(first))?;
        self.note_if_late(first);
        self.pursue_sum(cx, (net, tokens), first);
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

    pub fn on_absent(&mut self, first: FlowId) {
        let own = &mut *self.own;
        if let Some(source) = own.sources.get(&first) {
            own.checking.edit(|all| all.remove(&(source.before, first)));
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
        let opened = (self.own.sources.iter())
            .filter(|it| it.1.fingerprint.is_some() && it.1.recorded.is_none());
        for first in Vec::from_iter(opened.map(|it| *it.0)) {
            self.with(first, |source| {
                source.open(cx, tokens, net, Phase::Undecided)
            });
        }
    }
}
