//! Which [cues](super::held::Cue) a call that cannot be answered waits for, and which have come.
//!
//! **Whatever could change a held call's [answer](super::answers) is one of its cues,** or else is the seal, the
//! verdict or the release. Those three wake every call. Waking one for nothing costs only time.

use super::Steward;
use super::held::{Cue, Cues, Held, Hold, Place, Topic, all_of};
use crate::HostId;
use crate::control::context::Context;
use crate::control::record::Record;
use crate::request::Troubles;

/// What the events that calls wait for are told by.
#[derive(Default)]
pub struct Seen {
    /// Whether the chosen record is sealed, decided and released, if there is one.
    stage: Option<[bool; 3]>,
    log_len: u32,
    /// These two are kept only while some call waits for them to change.
    troubles: Troubles,
    past_asking: Vec<HostId>,
}

impl Steward {
    /// For a call that has just been left unanswered.
    pub(super) fn cues_of(&self, cx: &Context, held: &Held) -> Cues {
        let mut cues = Cues::new();
        let mut add = |topic, number: u64| {
            if !self.has_come(cx, (topic, number)) {
                cues.push((topic, number));
            }
        };
        if held.write > self.term.chosen.number {
            held.first_cues().iter().for_each(|it| add(it.0, it.1));
            return cues;
        }
        match held.hold {
            Hold::Progress { until } => {
                add(Topic::Time, until);
                add(Topic::Progress, 0);
            }
            Hold::Holders { since, until } => {
                add(Topic::Time, until);
                add(Topic::Holders, since);
            }
            Hold::Added { position, until } => {
                add(Topic::Checked, position.into());
                add(Topic::Health, 0);
                match until {
                    Some(until) if cx.now() < until => add(Topic::Time, until),
                    Some(until) => {
                        add(Topic::Time, until + cx.link().patience());
                        add(Topic::Certainty, 0);
                    }
                    None => {}
                }
                let batch = self.term.log.get(position).batch_number();
                batch.inspect(|&number| add(Topic::Drop, number.into()));
            }
            Hold::Verdict {
                until, ref watch, ..
            } => {
                add(Topic::Time, until);
                watch.as_ref().inspect(|_| add(Topic::Trouble, 0));
            }
            Hold::Withdrawn { until } => {
                until.inspect(|&until| add(Topic::Time, until));
                add(Topic::Drops, 0);
            }
            Hold::Inventory(Some(ref round)) => {
                add(Topic::Time, round.until);
                add(Topic::Stock, 0);
            }
            Hold::Loan { until, .. } | Hold::Partitions { until, .. } => add(Topic::Time, until),
            Hold::Readings(_) => add(Topic::Turn, 0),
            // These wait for their write, and perhaps for sums.
            Hold::Error(_)
            | Hold::Status
            | Hold::Quiet { .. }
            | Hold::Inventory(None)
            | Hold::Locate(..)
            | Hold::Confirm
            | Hold::Rejoin
            | Hold::Dropped(_)
            | Hold::Debt(_) => {}
        }
        held.follows.inspect(|_| add(Topic::Fate, 0));
        if let Some(awaited) = &held.awaited {
            add(Topic::Sums, awaited.call.into());
            awaited.watch.as_ref().inspect(|_| add(Topic::Trouble, 0));
            let next_turn = self.crew.as_ref().and_then(|crew| crew.sum_at);
            for at in awaited.until.into_iter().chain(next_turn) {
                add(Topic::Time, at);
            }
        }
        cues
    }

    /// Whether this state holds. If not, nor does any of its topic with a higher number.
    fn has_come(&self, cx: &Context, (topic, number): Cue) -> bool {
        match (
            topic,
            self.crew.as_ref().zip(self.term.chosen.value.as_ref()),
        ) {
            (Topic::Write, _) => number <= self.term.chosen.number.into(),
            (Topic::Time, _) => number <= cx.now(),
            (Topic::Checked, Some((crew, _))) => number < crew.checked(cx).into(),
            (Topic::Certainty, Some((crew, _))) => crew.is_beyond_doubt(cx),
            (Topic::Health, Some((crew, _))) => crew.fault().is_none() && !crew.seeks_relays(),
            (Topic::Progress, Some((crew, _))) => crew.has_answered(cx),
            (Topic::Drops, Some((crew, _))) => crew.has_heard_drops(cx),
            (Topic::Holders, Some((crew, record))) => {
                crew.has_heard_all_holders(cx, record, number)
            }
            _ => false,
        }
    }

    /// The calls with a cue that has come, in order. The rest is for when they have been dealt with.
    pub(super) fn wake(&mut self, cx: &Context) -> (Vec<Place>, Seen) {
        let (before, record) = (self.held.take_seen(), self.term.chosen.value.clone());
        let stage = |it: &Record| [it.sealed, it.verdict.is_some(), it.released];
        let mut seen = Seen {
            stage: record.as_deref().map(stage),
            log_len: record.as_ref().map_or(0, |it| it.tip.len),
            ..Seen::default()
        };
        let Some(before) = before.filter(|it| it.stage == seen.stage) else {
            return (self.held.places(), seen);
        };
        let (mut woken, mut next) = (Vec::new(), self.held.first_cue());
        while let Some(cue) = next {
            let has_come = self.has_come(cx, cue);
            woken.extend(
                has_come
                    .then(|| self.held.awaiting(cue..=cue))
                    .into_iter()
                    .flatten(),
            );
            next = (self.held).cue_after(if has_come { cue } else { (cue.0, u64::MAX) });
        }
        for cues in self.events_since(cx, &before, &mut seen) {
            woken.extend(self.held.awaiting(cues));
        }
        woken.sort_unstable();
        woken.dedup();
        (woken, seen)
    }

    fn events_since(
        &mut self,
        cx: &Context,
        before: &Seen,
        seen: &mut Seen,
    ) -> Vec<std::ops::RangeInclusive<Cue>> {
        let (log, mut events) = (&self.term.log, Vec::new());
        let one = |topic, number: u32| (topic, number.into())..=(topic, number.into());
        let fates = (before.log_len..seen.log_len).map(|at| log.get(at));
        let fates = fates.filter(|it| it.is_fate());
        events.extend(fates.clone().next().map(|_| all_of(Topic::Fate)));
        events.extend(
            fates
                .filter(|it| it.is_drop())
                .map(|it| one(Topic::Drop, it.number())),
        );
        events.extend(self.held.awaits(Topic::Stock).then(|| all_of(Topic::Stock)));
        let Some(crew) = &mut self.crew else {
            return events;
        };
        if self.held.awaits(Topic::Trouble) {
            seen.troubles = crew.troubles(cx).collect();
            let is_new = |it: &(HostId, _)| {
                let at = before.troubles.partition_point(|known| known.0 < it.0);
                before.troubles.get(at) != Some(it)
            };
            if seen.troubles.iter().any(is_new) {
                events.push(all_of(Topic::Trouble));
            }
        }
        if let Some(unbound) = self
            .unbound
            .as_mut()
            .filter(|_| self.held.awaits(Topic::Sums))
        {
            events.extend(
                unbound
                    .take_bound()
                    .into_iter()
                    .map(|call| one(Topic::Sums, call)),
            );
            seen.past_asking = crew.past_asking(cx);
            if crew.take_need_to_ask() || seen.past_asking != before.past_asking {
                events.push(all_of(Topic::Sums));
            }
        }
        events
    }
}
