//! What a client is told of a running coflow: how much is saved, and whom it is waiting for.

use std::collections::BTreeMap;

use super::{Crew, Mark, MemberView};
use crate::control::context::Context;
use crate::control::message::Order;
use crate::control::record::Saved;
use crate::request::Holdup;
use crate::{HostId, MILLISECOND, Nanos};

const MAX_HOLDUPS: usize = 16;

/// Lower is more telling.
pub fn urgency(holdup: Holdup) -> u8 {
    match holdup {
        Holdup::Silent => 0,
        Holdup::LateSource => 1,
        Holdup::NoRoom | Holdup::SlowDisk | Holdup::BlockedSource => 2,
        Holdup::NoAnswer => 3,
        Holdup::Behind(_) => 4,
        Holdup::LossyLink => 5,
        Holdup::Transferring => 6,
    }
}

/// As many of these members' holdups with this urgency as a status could show.
fn first_of<'a>(
    cx: &Context,
    members: impl Iterator<Item = &'a MemberView>,
    wanted: u8,
) -> BTreeMap<HostId, Holdup> {
    let holdups = members.map(|member| (member.host, member.holdup(cx)));
    let holdups = holdups.filter(|it| urgency(it.1) == wanted);
    holdups.take(MAX_HOLDUPS).collect()
}

impl Crew {
    pub fn saved(&self) -> Saved {
        self.members.saved()
    }

    /// Asks the busy members how they stand, unless that would take 1% of the link. Returns when
    /// their answers are due.
    pub fn poll(&mut self, cx: &mut Context) -> Nanos {
        // Under overload the link's timeout can outgrow the call's. Old progress beats no answer.
        let wait = cx.link().pace().timeout().min(cx.link().suspect_after());
        let answer_by = cx.now() + wait.max(50 * MILLISECOND);
        let (ticket, bytes) = (self.ticket(), 100 * self.members.len() as u64);
        let interval = cx.link().pace().time_of(200 * bytes).max(50 * MILLISECOND);
        if self.polled_at.is_none_or(|at| at + interval <= cx.now()) {
            self.polled_at = Some(cx.now());
            self.find_stragglers(cx);
            self.members.edit_each(MemberView::is_needed, |member| {
                if member.is_done() {
                    cx.probe(member.host);
                // A second poll would only queue behind the first.
                } else if member.answer_by.is_none() && !cx.link().is_suspect(member.host) {
                    member.order(cx, ticket, Order::Poll(Vec::new()));
                    member.answer_by = Some(answer_by);
                }
            });
        }
        answer_by
    }

    pub fn has_answered(&self, cx: &Context) -> bool {
        (self.members.marked(Mark::Unanswered)).all(|member| cx.link().is_silent(member.host))
    }

    /// Whom the coflow is waiting for, with the more telling reasons first.
    pub fn holdups(&self, cx: &Context) -> Vec<(HostId, Holdup)> {
        let silent = self.members.doubted(cx).filter(|it| !it.is_done());
        let late = (self.members).marked_within(Mark::Polled(0)..=Mark::Polled(cx.now()));
        let mut first = first_of(cx, silent, urgency(Holdup::Silent));
        first.extend(first_of(cx, late, urgency(Holdup::NoAnswer)));
        for urgency in 0..=urgency(Holdup::Transferring) {
            first.extend(first_of(
                cx,
                self.members.marked(Mark::Busy(urgency)),
                urgency,
            ));
        }
        let mut holdups = Vec::from_iter(first);
        for (host, holdup) in self.holdups_of_copies(cx) {
            if holdup != Holdup::Transferring || self.member(host).is_none_or(MemberView::is_done) {
                holdups.push((host, holdup));
            }
        }
        // To its peers, a dead host looks like a link that loses everything.
        if holdups.iter().any(|(_, holdup)| *holdup == Holdup::Silent) {
            for (_, holdup) in holdups.iter_mut().filter(|(_, h)| *h == Holdup::LossyLink) {
                *holdup = Holdup::Transferring;
            }
        }
        holdups.sort_by_key(|it| urgency(it.1));
        holdups.truncate(MAX_HOLDUPS);
        holdups
    }
}

impl MemberView {
    fn holdup(&self, cx: &Context) -> Holdup {
        if cx.link().is_silent(self.host) {
            Holdup::Silent
        } else if self.answer_by.is_some_and(|at| at <= cx.now()) {
            Holdup::NoAnswer
        } else {
            self.holdup.unwrap_or(Holdup::Transferring)
        }
    }
}
