//! When this host next renews the coflow's lease for its readers, and for how long it may serve them without.

use super::Member;
use crate::Nanos;
use crate::control::context::{Context, Timer};
use crate::control::message::Brief;
use crate::control::record::{permit_span, renewal_period};
use crate::request::{Caller, Lapse};

#[derive(Default)]
pub struct Lease {
    ms: u64,
    /// How long a permit lasts.
    span: Nanos,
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
    /// The end of its [permit](crate::control::steward::lease) to serve reads.
    serves_until: Nanos,
    /// When it got its share, until it serves under a verdict that came later.
    joined_at: Option<Nanos>,
}

impl Lease {
    /// A first share follows a call by the owner. Of a share sent again, nothing is known.
    pub fn new(cx: &Context, brief: &Brief) -> Self {
        let covered = if brief.again {
            0
        } else {
            renewal_period(brief.lease_ms)
        };
        Self {
            ms: brief.lease_ms,
            span: permit_span(brief.lease_ms, brief.permit_ms),
            due: Some(cx.now() + covered),
            joined_at: brief.decision.is_none().then_some(cx.now()),
            ..Self::default()
        }
    }

    /// Whether the flows could be deleted within a lease of a read that is answered now.
    pub fn bars_reads(&self, now: Nanos) -> bool {
        !self.keeps_flows && self.serves_until <= now
    }

    /// A steward has renewed the lease at this time or later.
    pub fn note_renewal(&mut self, at: Nanos) {
        self.serves_until = (self.serves_until).max(at + self.span);
    }

    pub fn give_up_permit(&mut self) {
        (self.serves_until, self.joined_at) = (0, None);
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
        let period = renewal_period(self.ms);
        let retry = period.min(cx.link().patience());
        self.due = Some(cx.now() + if renewed { period } else { retry });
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

    /// A loan serves one read, whose own call has renewed the lease.
    pub fn bars_reads(&self, now: Nanos) -> bool {
        !self.is_loan() && self.lease.bars_reads(now)
    }

    /// Whether only a renewal keeps it from serving this caller. An idle one holds no lease.
    pub fn needs_permit(&self, now: Nanos, caller: &Caller) -> bool {
        self.bars_reads(now) && self.admission.key().is_some() && !caller.waits_idly
    }

    /// Sees to a first permit, so that reads after the verdict need no keeper.
    ///
    /// A verdict renews the lease, and a complete one follows the word of each receiver. Nothing shows that any
    /// other came after this host's share, which may have been on its way for any time.
    pub(super) fn seek_permit(&mut self, cx: &mut Context) {
        let serves = self.is_decided() && self.admission.key().is_some();
        let Some(joined_at) = self.lease.joined_at.take_if(|_| serves) else {
            return;
        };
        if self.failure().is_none() && self.derived_from.is_none() && self.content.first_hand {
            self.lease.note_renewal(joined_at);
        }
        if self.bars_reads(cx.now()) && !self.incoming.is_empty() {
            self.lease.due = self.lease.due.map(|_| cx.now());
            self.note_reader(cx);
        }
    }

    pub fn note_reader(&mut self, cx: &mut Context) {
        self.lease.owed = true;
        if let Some(due) = self.lease.due {
            cx.hasten_timer(Timer::Renewal(self.ticket), due);
        }
    }
}
