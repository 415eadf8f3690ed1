//! What a client is told of a running coflow: how much is saved, and whom it is waiting for.

use super::{Crew, MemberView};
use crate::control::context::Context;
use crate::control::message::Order;
use crate::control::record::Saved;
use crate::request::Holdup;
use crate::{HostId, MILLISECOND, Nanos};

const MAX_HOLDUPS: usize = 16;

impl Crew {
    pub fn saved(&self) -> Saved {
        self.members
            .iter()
            .fold(Saved::default(), |sum, member| Saved {
                flows: sum.flows + member.progress.flows,
                bytes: sum.bytes.saturating_add(member.progress.bytes),
            })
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
            for member in self.members.iter_mut().filter(|member| member.is_needed()) {
                if member.is_done() {
                    cx.probe(member.host);
                // A second poll would only queue behind the first.
                } else if member.answer_by.is_none() && !cx.link().is_suspect(member.host) {
                    member.order(cx, ticket, Order::Poll(Vec::new()));
                    member.answer_by = Some(answer_by);
                }
            }
        }
        answer_by
    }

    pub fn has_answered(&self, cx: &Context) -> bool {
        self.members.iter().all(|member| {
            member.heard_serial >= member.serial
                || member.is_done()
                || cx.link().is_silent(member.host)
        })
    }

    /// Whom the coflow is waiting for, with the more telling reasons first.
    pub fn holdups(&self, cx: &Context) -> Vec<(HostId, Holdup)> {
        let busy = self.members.iter().filter(|member| !member.is_done());
        let mut holdups: Vec<_> = busy
            .map(|member| (member.host, member.holdup(cx)))
            .collect();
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
        holdups.sort_by_key(|(_, holdup)| match holdup {
            Holdup::Silent => 0,
            Holdup::LateSource => 1,
            Holdup::NoRoom | Holdup::SlowDisk | Holdup::BlockedSource => 2,
            Holdup::NoAnswer => 3,
            Holdup::Behind(_) => 4,
            Holdup::LossyLink => 5,
            Holdup::Transferring => 6,
        });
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
