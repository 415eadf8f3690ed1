//! When this host next renews the coflow's lease for its readers.

use super::Member;
use crate::Nanos;
use crate::control::context::{Context, Timer};
use crate::control::record::renewal_period;
use crate::request::Lapse;

#[derive(Default)]
pub struct Lease {
    period: Nanos,
    /// The earliest time for the next renewal, unless one is under way.
    due: Option<Nanos>,
    /// There has been a reader since the last renewal started.
    pub owed: bool,
    /// The last renewal did not succeed.
    has_failed: bool,
    /// The steward has said that it deletes no flow.
    pub keeps_flows: bool,
    /// See [`Brief::is_undecided`](crate::control::message::Brief::is_undecided).
    pub is_undecided: bool,
    /// It has run out, and the steward may let it lapse without asking again.
    pub is_closing: bool,
}

impl Lease {
    /// A first share follows a call by the owner. Of a share sent `again`, nothing is known.
    pub fn new(cx: &Context, lease_ms: u64, again: bool) -> Self {
        let period = renewal_period(lease_ms);
        let due = Some(cx.now() + if again { 0 } else { period });
        Self {
            period,
            due,
            owed: false,
            has_failed: false,
            keeps_flows: false,
            is_undecided: false,
            is_closing: false,
        }
    }

    /// Whether the flows could be deleted before the steward hears of a read that begins now.
    pub fn bars_reads(&self) -> bool {
        self.is_closing && !self.keeps_flows
    }

    /// Until when the last renewal covers a read.
    pub fn covered_until(&self, now: Nanos) -> Nanos {
        self.due
            .filter(|_| !self.has_failed)
            .map_or(now, |due| due.max(now))
    }

    /// Returns false if a renewal is under way already.
    pub fn start_renewal(&mut self) -> bool {
        let starts = self.due.take().is_some();
        self.owed &= !starts;
        starts
    }

    pub fn end_renewal(&mut self, cx: &Context, renewed: bool) {
        self.has_failed = !renewed;
        let retry = self.period.min(cx.link().patience());
        self.due = Some(cx.now() + if renewed { self.period } else { retry });
    }
}

impl Member {
    pub fn lapse(&self) -> Lapse {
        match self.lease.keeps_flows {
            false => Lapse::MayDelete,
            true if self.is_decided() && !self.lease.is_undecided => Lapse::Never,
            true => Lapse::Fails,
        }
    }

    pub fn note_reader(&mut self, cx: &mut Context) {
        self.lease.owed = true;
        if let Some(due) = self.lease.due {
            cx.hasten_timer(Timer::Renewal(self.ticket), due);
        }
    }
}
