//! When a coflow's lease runs out. It counts only time in which its steward could have heard the
//! owner, so a pause of the steward, or a lack of keepers, lapses nothing.

use super::term::Term;
use crate::Nanos;
use crate::control::context::Context;

/// The steward looks at a lease this many times in its length, and as often again in its last
/// stretch. If a look is late by one such step, the steward was paused, and the lease starts afresh.
const STEPS: u64 = 8;

#[derive(Default)]
pub struct Lease {
    began: Nanos,
    looked_at: Nanos,
    /// The write that the last look made, until it is chosen.
    proof: Option<u32>,
}

/// The end of a lease, in which the term must show that it leads. A call keeps trying for as long.
fn last_stretch(cx: &Context, length: Nanos) -> Nanos {
    length.min(cx.config().call_timeout)
}

impl Lease {
    /// Starts it afresh.
    pub fn renew(&mut self, now: Nanos) {
        (self.began, self.looked_at, self.proof) = (now, now, None);
    }

    /// Each look in the last stretch makes a write, and the lease starts afresh unless that is chosen
    /// promptly. Links alone would not tell: they show silence late, and a stalled disk never.
    pub fn has_lapsed(&mut self, cx: &Context, term: &mut Term, length: Nanos) -> bool {
        let (now, stretch) = (cx.now(), last_stretch(cx, length));
        let is_late = |due: Nanos, step: Nanos| now > due + step.max(cx.link().patience() / 10);
        if let Some(write) = self.proof {
            if term.chosen.number < write {
                return false;
            } else if is_late(self.looked_at, stretch / STEPS) {
                self.renew(now);
            } else if self.began + length <= self.looked_at {
                return true;
            }
            self.proof = None;
        }
        let due = self.next_look(cx, length);
        if now < due {
            return false;
        }
        let ends_soon = self.began + length <= now + stretch;
        if is_late(due, if ends_soon { stretch } else { length } / STEPS) || !term.hears_quorum(cx)
        {
            self.renew(now);
        } else {
            (self.looked_at, self.proof) = (now, ends_soon.then(|| term.touch()));
        }
        false
    }

    pub fn next_look(&self, cx: &Context, length: Nanos) -> Nanos {
        let (end, stretch) = (self.began + length, last_stretch(cx, length));
        match self.looked_at + stretch < end {
            true => (end - stretch).min(self.looked_at + length / STEPS),
            false => end.min(self.looked_at + stretch / STEPS),
        }
    }
}
