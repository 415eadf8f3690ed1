//! **A call succeeds only when every source that it names is bound:** the chosen log has its sum, or the manifest
//! alone binds it. So while the log has no sum of such a source, nobody has had a success, and the file is still the
//! call's. `journal/bound-sources.md` has the reasons.

use super::Steward;
use super::held::Held;
use crate::control::context::{Context, Stewardship};
use crate::control::message::{Ask, ToMember};
use crate::request::{Trouble, Troubles};
use crate::{HostId, Nanos, Ticket};

/// What a held call needs of the sources that it names.
pub struct Awaited {
    /// Its entry's position in the log.
    pub call: u32,
    /// When it is answered though they are unbound. `None` if it asks for no sums.
    pub until: Option<Nanos>,
    /// That is brought forward by trouble other than this.
    pub watch: Option<Troubles>,
}

impl Awaited {
    pub fn of(cx: &Context, ask: &Ask, call: u32) -> Option<Box<Self>> {
        let waits = !ask.caller.allows_unbound;
        Some(Box::new(Self {
            call,
            watch: ask.binding.as_ref()?.watch.clone().filter(|_| waits),
            until: waits.then(|| cx.now() + cx.config().call_timeout / 2),
        }))
    }
}

impl Steward {
    /// The senders that have yet to bind a call's sources, of which it asks for the sums if it waits for those.
    /// The chosen log must have been read for that.
    pub(super) fn pursue_sums(&mut self, cx: &mut Context, awaited: &Awaited) -> Vec<HostId> {
        let (log, unbound) = (&self.term.log, self.unbound.get_or_insert_default());
        let calls = Vec::from_iter(unbound.awaited(awaited.call));
        cx.count_looks(calls.len() as u64);
        if let Some(crew) = self.crew.as_mut().filter(|_| awaited.until.is_some()) {
            for calls in calls.chunk_by(|a, b| a.0 == b.0) {
                // A stand-in logs its sums unasked.
                let Some(batch) = log.get(calls[0].0).batch_number() else {
                    continue;
                };
                let senders = Vec::from_iter(calls.iter().map(|it| it.1));
                (senders.iter()).for_each(|&sender| crew.ask_for_sums(cx, sender, batch));
                crew.sum_for_finished(cx, &senders, |sender| unbound.sources(batch, sender));
            }
        }
        let mut senders = Vec::from_iter(calls.iter().map(|it| it.1));
        senders.sort_unstable();
        senders.dedup();
        senders
    }

    /// For a call that is otherwise ready for its answer, and that these senders have yet to bind.
    pub(super) fn waits_for_sums(
        &mut self,
        cx: &mut Context,
        held: &mut Held,
        senders: &[HostId],
    ) -> bool {
        let (Some(awaited), Some(crew)) = (&mut held.awaited, &self.crew) else {
            return false;
        };
        let news = (awaited.watch.iter())
            .flat_map(|known| crew.troubles(cx).filter(|it| !known.contains(it)));
        // Another host's trouble leaves its senders a moment, so that most such answers are successes.
        let grace = |(host, trouble)| match trouble == Trouble::Silent && senders.contains(&host) {
            true => 0,
            false => cx.link().patience() / 4,
        };
        if let Some(grace) = news.map(grace).min() {
            awaited.until = awaited.until.min(Some(cx.now() + grace));
            awaited.watch = None;
            // A deposed steward finds trouble too.
            held.write = self.term.touch();
            self.term.flush(cx);
            return true;
        }
        awaited.until > Some(cx.now())
    }

    /// Tells a sender how old some calls are. It may have doubts of their files that only their first second excuses.
    pub(super) fn tell_ages(
        &self,
        cx: &mut Context,
        (sender, ticket): (HostId, Ticket),
        question: u64,
        calls: Vec<u32>,
    ) {
        if self.ticket() == Some(ticket) {
            let age = |call| (call, self.age_of(cx, call).unwrap_or(Nanos::MAX));
            let ages = Vec::from_iter(calls.into_iter().map(age));
            cx.tell_member(sender, ticket, ToMember::Ages(question, ages));
        }
    }

    /// An era can end, and a host's own clock can stand still, so the greater age counts.
    fn age_of(&self, cx: &Context, call: u32) -> Option<Nanos> {
        let own = self.taken.binary_search_by_key(&call, |it| it.0).ok();
        let own = own.map(|at| (cx.now() as i64).abs_diff(self.taken[at].1));
        let log = Some(&self.term.log).filter(|log| call < log.len());
        own.max(log.and_then(|log| cx.age_of(log.get(call).date?)))
    }
}
