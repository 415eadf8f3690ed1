//! Gathers what holds a coflow up, and explains it once its verdict is chosen: `journal/explanations.md`.
//!
//! Members sample their own holdups. The steward adds those that only it can see: the silent and the slow.

use std::cmp::Reverse;
use std::mem::discriminant;

use super::Steward;
use crate::control::context::{Context, Flows};
use crate::io::Output;
use crate::request::{Code, Delay, Explanation, Hindrance, Holdup, Trouble, Verdict, Waits};
use crate::{HostId, MICROSECOND, MILLISECOND, Nanos};

const STEP: Nanos = Explanation::FIRST_LOOK_MS * MILLISECOND;
const MOST_TROUBLED: usize = 8;
/// Of moves, and of restarts.
const MOST_LISTED: usize = 4;

/// It lasts until the verdict is chosen.
#[derive(Default)]
pub(super) struct Story {
    /// When it was last seen to be open.
    open_at: Option<Nanos>,
    looked_at: Nanos,
    /// The members that were in trouble then, each with how long that had lasted.
    troubled: Vec<Delay>,
    delays: Vec<Delay>,
    restarted: Vec<HostId>,
    /// From the verdict's proposal.
    ending: Option<Explanation>,
}

impl Story {
    pub fn deadline(&self) -> Option<Nanos> {
        let longest = self.troubled.iter().map(|it| u64::from(it.ms)).max()?;
        Some(self.looked_at + STEP.max(longest * MILLISECOND / 16))
    }

    /// Takes one host's delays of one kind, unless another host's were longer.
    fn weigh(&mut self, own: &[Delay]) {
        let is_alike = |it: &Delay| match (it.cause, own[0].cause) {
            (Hindrance::Holdup(a), Hindrance::Holdup(b)) => discriminant(&a) == discriminant(&b),
            (a, b) => a == b,
        };
        let ms = |it: &Delay| u64::from(it.ms);
        let longest: u64 = self.delays.iter().filter(|it| is_alike(it)).map(ms).sum();
        if own.iter().map(ms).sum::<u64>() > longest {
            self.delays.retain(|it| !is_alike(it));
            self.delays.extend(own);
        }
    }
}

impl Steward {
    pub(super) fn on_waits(&mut self, host: HostId, waits: Waits) {
        let is_decided = (self.term.chosen.value.as_ref()).is_some_and(|it| it.verdict.is_some());
        if is_decided && self.story.is_none() {
            return;
        }
        let story = self.story.get_or_insert_default();
        let mut behind = Vec::new();
        for (holdup, ms) in waits {
            let cause = Hindrance::Holdup(holdup);
            match holdup {
                Holdup::Behind(_) => behind.push(Delay { host, cause, ms }),
                _ => story.weigh(&[Delay { host, cause, ms }]),
            }
        }
        if !behind.is_empty() {
            story.weigh(&behind);
        }
    }

    pub(super) fn note_restart(&mut self, host: HostId) {
        let is_undecided = (self.term.value.as_ref()).is_some_and(|it| it.verdict.is_none());
        if is_undecided && self.crew.as_ref().is_some_and(|crew| crew.has(host)) {
            let restarted = &mut self.story.get_or_insert_default().restarted;
            if restarted.len() < MOST_LISTED && !restarted.contains(&host) {
                restarted.push(host);
            }
        }
    }

    /// Call it before the events since the last call take effect.
    pub(super) fn follow_story(&mut self, cx: &Context) {
        let (Some(record), Some(crew)) = (&self.term.value, &self.crew) else {
            return;
        };
        let (now, age) = (cx.now(), cx.now() - crew.gathered_at);
        if record.verdict.is_some() || (record.sealed && age < STEP) {
            return;
        }
        let story = self.story.get_or_insert_default();
        if !record.sealed {
            story.open_at = Some(now);
        }
        // A member that falls silent wakes the steward only once.
        let is_due = match story.deadline() {
            Some(at) => at <= now,
            None => story.looked_at + STEP <= now || !cx.link().doubted().is_empty(),
        };
        if !is_due || age < STEP {
            return;
        }
        let before = std::mem::take(&mut story.troubled);
        for (host, trouble) in crew.troubles(cx).take(MOST_TROUBLED) {
            let (cause, so_far) = match trouble {
                Trouble::Silent => (Hindrance::Holdup(Holdup::Silent), cx.link().silence(host)),
                Trouble::Slow => (Hindrance::Slow, 0),
                // It says so itself.
                Trouble::Full => continue,
            };
            let earlier = before
                .iter()
                .find(|it| (it.host, it.cause) == (host, cause));
            let lasted = earlier.map_or(so_far, |it| {
                u64::from(it.ms) * MILLISECOND + (now - story.looked_at)
            });
            let ms = (lasted.min(age) / MILLISECOND) as u32;
            story.troubled.push(Delay { host, cause, ms });
            story.weigh(&[Delay { host, cause, ms }]);
        }
        story.looked_at = now;
    }

    /// Notes a verdict that is being proposed, so many `micros` after the admission.
    pub(super) fn end_story(&mut self, cx: &Context, verdict: &Verdict, bytes: u64, micros: u64) {
        let failure = match verdict {
            Verdict::Complete => None,
            Verdict::Failed(error) => Some(error.code),
        };
        // That code only stands for the release of an ID that was never admitted.
        let Some(record) = (self.term.value.as_ref()).filter(|_| failure != Some(Code::NotFound))
        else {
            return;
        };
        let story = self.story.get_or_insert_default();
        let bottleneck = self.crew.as_ref().and_then(|crew| crew.link_kilobytes);
        let kilobytes_per_s = u64::from(record.basis.rate);
        let moved = record.sparing.iter().flat_map(|it| &it.moved);
        story.troubled.clear();
        story.ending = Some(Explanation {
            id: self.id,
            ticket: record.ticket,
            tenant: record.tenant.clone(),
            label: record.label.clone(),
            failure,
            bytes,
            duration_micros: micros,
            alone_micros: (bottleneck.filter(|_| failure.is_none()))
                .and_then(|it| it.saturating_mul(1_000_000).checked_div(kilobytes_per_s)),
            open_micros: (story.open_at)
                .map(|at| micros.saturating_sub((cx.now() - at) / MICROSECOND)),
            was_taken_over: !self.admitted_here,
            delays: Vec::new(),
            restarted: std::mem::take(&mut story.restarted),
            moved: moved.take(MOST_LISTED).copied().collect(),
        });
    }

    /// Senders' last totals come while the keepers choose.
    pub(super) fn tell_story(&mut self, cx: &mut Context) {
        let is_decided = (self.term.chosen.value.as_ref()).is_some_and(|it| it.verdict.is_some());
        let Some(story) = self.story.take_if(|_| is_decided) else {
            return;
        };
        let (Some(ending), mut delays) = (story.ending, story.delays) else {
            return;
        };
        // To its peers, a dead host looks like a link that loses everything.
        let has = |it: &Delay, holdup| it.cause == Hindrance::Holdup(holdup);
        let is_absence = |it: &Delay| has(it, Holdup::Silent) || has(it, Holdup::NoAnswer);
        // A link that loses data still carries most of it.
        let lost_ms =
            (ending.duration_micros).saturating_sub(ending.alone_micros.unwrap_or(0)) / 1_000;
        for it in delays.iter_mut().filter(|it| has(it, Holdup::LossyLink)) {
            it.ms = it.ms.min(lost_ms.try_into().unwrap_or(u32::MAX));
        }
        delays.sort_by_key(|it| Reverse(it.ms));
        // A frozen host is silent too.
        if let Some(longest) = delays.iter().copied().find(is_absence) {
            let is_repeat =
                |it: &Delay| is_absence(it) && it.host == longest.host && *it != longest;
            let is_echo = |it: &Delay| has(it, Holdup::LossyLink) && it.ms / 2 <= longest.ms;
            delays.retain(|it| !is_repeat(it) && !is_echo(it));
        }
        delays.retain(|it| it.ms > 0);
        cx.output(Output::Explained(Box::new(Explanation {
            delays,
            ..ending
        })));
    }
}
