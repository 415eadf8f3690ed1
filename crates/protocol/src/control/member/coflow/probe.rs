//! Shows that this host still has its flows, in the verdict's version, with no reader to ask for them.
//!
//! An index remembers flows whose disk has died. So a word that a host may be removed on follows a *probe*: a read
//! from each disk that has some of them. The flows of a disk that fails it are damaged, like any that cannot be read.

use super::Member;
use crate::control::context::{Context, Flows};
use crate::io::Output;
use crate::{Digest, FlowKey, Nanos};

/// The probe that is under way.
pub struct Probe {
    began: Nanos,
    /// The steward's question that it answers, and one that has come since it began.
    question: Option<Nanos>,
    next: Option<Nanos>,
    /// When to tell the steward that it has not ended.
    alarm_at: Nanos,
}

impl Member {
    pub(super) fn probe(&mut self, cx: &mut Context, question: Option<Nanos>) {
        if let Some(probe) = &mut self.probe {
            probe.next = question.or(probe.next);
            return;
        }
        cx.output(Output::Probe(self.ticket, cx.now()));
        self.probe = Some(Box::new(Probe {
            began: cx.now(),
            question,
            next: None,
            alarm_at: cx.now() + cx.config().host_timeout,
        }));
    }

    pub fn on_probed(&mut self, cx: &mut Context, began: Nanos, unread: Vec<FlowKey>) {
        let was_overdue = self.is_probe_overdue(cx);
        let Some(probe) = self.probe.take_if(|it| it.began == began) else {
            return;
        };
        unread.into_iter().for_each(|key| self.on_damage(cx, key));
        self.answer_vouchings(cx);
        if probe.question.is_some() || was_overdue {
            (self.probed, self.report_at) = (probe.question, Some(cx.now()));
        }
        if probe.next.is_some() {
            self.probe(cx, probe.next);
        }
    }

    pub(super) fn is_probe_overdue(&self, cx: &Context) -> bool {
        (self.probe.as_ref()).is_some_and(|it| it.began + cx.config().host_timeout <= cx.now())
    }

    pub(super) fn probe_deadline(&self) -> Option<Nanos> {
        Some(self.probe.as_ref()?.alarm_at)
    }

    pub(super) fn report_overdue_probe(&mut self, cx: &Context) {
        if let Some(probe) = self.probe.as_mut().filter(|it| it.alarm_at <= cx.now()) {
            probe.alarm_at = cx.now() + cx.config().host_timeout;
            self.report_at = Some(cx.now());
        }
    }

    /// See [`Upkeep::sum`](crate::control::message::Upkeep::sum).
    pub(super) fn sum_while_reading(&self) -> Option<Digest> {
        let is_routine = self.copies.any_being_read() && !self.copies.any_questioned();
        self.content_sum().filter(|_| is_routine)
    }

    /// After the verdict, reads the copies that have no digest, and asks for proof of those that may be other versions.
    pub fn seek_proofs(&mut self, cx: &mut Context) {
        if !self.is_complete() || self.is_loan() || self.incoming.is_empty() {
            return;
        }
        if !self.lacks_flows() && self.content_sum().is_none() && !self.copies.any_being_read() {
            self.reread_all(cx, |it| it.digest().is_none());
        }
        let is_unproven = self.copies.any_unproven();
        if std::mem::replace(&mut self.seeks_proof, is_unproven) != is_unproven {
            // Its own sum proves most of them by then, and costs no sender a read.
            let soon = cx.now() + cx.link().patience() / 10;
            self.report_at.get_or_insert(soon);
            if is_unproven {
                self.fetch_at.get_or_insert(soon);
            }
        }
    }
}
