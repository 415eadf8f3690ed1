//! Has holders read from their disks, and remembers when each was last asked to and has done so.
//!
//! A holder has one question at a time, so calls that come together share a probe, and a silent host's do not pile up.

use super::super::Crew;
use crate::control::context::Context;
use crate::control::message::{Order, Report};
use crate::{HostId, Nanos, Ticket};

#[derive(Default)]
pub struct Probing {
    /// Somebody waits for the answer to a question from then or later.
    wanted: Nanos,
    /// When the open question was asked, and the serial of the share that the holder had.
    asked: Option<(Nanos, u32)>,
    answered: Option<Nanos>,
}

impl Crew {
    /// Whether the holder's last report follows a probe that was asked for `since` then.
    pub(super) fn is_probed(&self, holder: (HostId, Ticket), since: Nanos) -> bool {
        (self.probes.get(&holder)).is_some_and(|it| it.answered >= Some(since))
    }

    pub(super) fn probe(&mut self, cx: &mut Context, holder: (HostId, Ticket), since: Nanos) {
        let (host, ticket) = holder;
        let brief = self.holding(host, ticket).and_then(|it| it.1);
        let must_ask = self.probes.edit(|all| {
            let it = all.entry(holder).or_default();
            it.wanted = it.wanted.max(since);
            // The question may have been lost with the earlier share.
            it.asked.take_if(|asked| Some(asked.1) != brief);
            let brief = brief.filter(|_| it.asked.is_none() && it.answered < Some(it.wanted));
            it.asked = it.asked.or(brief.map(|brief| (cx.now(), brief)));
            brief.is_some()
        });
        if must_ask {
            self.order_holder(cx, host, ticket, Order::Probe(cx.now()));
        }
    }

    pub(in super::super) fn hear_probe(
        &mut self,
        cx: &mut Context,
        holder: (HostId, Ticket),
        report: &Report,
    ) {
        if self.probes.contains_key(&holder) {
            self.probes.edit(|all| {
                let it = all.entry(holder).or_default();
                if (it.asked.take_if(|asked| Some(asked.0) == report.probed)).is_some() {
                    it.answered = report.probed;
                }
            });
            self.probe(cx, holder, 0);
        }
    }
}
