//! When this host next renews the coflow's lease for its readers.

use super::Member;
use crate::control::context::{Context, Timer};
use crate::{MILLISECOND, Nanos};

#[derive(Default)]
pub struct Lease {
    period: Nanos,
    /// The earliest time for the next renewal, unless one is under way.
    due: Option<Nanos>,
}

impl Lease {
    /// A first share follows a call by the owner. Of a share sent `again`, nothing is known.
    pub fn new(cx: &Context, lease_ms: u64, again: bool) -> Self {
        let period = lease_ms.saturating_mul(MILLISECOND) / 8;
        let due = Some(cx.now() + if again { 0 } else { period });
        Self { period, due }
    }

    /// Returns false if a renewal is under way already.
    pub fn start_renewal(&mut self) -> bool {
        self.due.take().is_some()
    }

    pub fn end_renewal(&mut self, cx: &Context, renewed: bool) {
        let retry = self.period.min(cx.link().patience());
        self.due = Some(cx.now() + if renewed { self.period } else { retry });
    }
}

impl Member {
    pub fn note_reader(&self, cx: &mut Context) {
        if let Some(due) = self.lease.due {
            cx.hasten_timer(Timer::Renewal(self.ticket), due);
        }
    }
}
