//! Keeps bursts off the stripes that lose them all, as those do that a network hashes to a dead link.
//!
//! A receiver grants lost bytes again, so a sender learns of each loss with no message of its own. It
//! remembers one burst of each stripe, the *witness*. See `journal/dead-paths.md`.

use super::shape::{LONGEST_PAUSE, TRUST};
use crate::Nanos;
use crate::transport::wire::{Grant, Handle};

/// Successive bursts take successive stripes. A stripe has its own source port, and so perhaps its
/// own path, and picks the thread that receives it.
pub const STRIPES: u8 = 16;

#[derive(Clone, Copy)]
struct Witness {
    flow: Handle,
    offset: u64,
    /// If it has not been asked for again by then, it came.
    due: Nanos,
}

#[derive(Clone, Copy, Default)]
struct Stripe {
    witness: Option<Witness>,
    /// Witnesses lost in a row. One proves nothing, since a full queue drops bursts of any stripe.
    strikes: u8,
    shunned_until: Nanos,
}

impl Stripe {
    /// After a pause, it gets only one burst until that is known to have come.
    fn is_usable(&self, now: Nanos) -> bool {
        self.strikes <= 1 || (self.witness.is_none() && now >= self.shunned_until)
    }
}

/// Those to one peer.
#[derive(Default)]
pub(super) struct Stripes([Stripe; STRIPES as usize]);

impl Stripes {
    /// The first usable stripe from `next` on, for a burst that may be a `repeat`. If none is, the
    /// stripes are not the cause.
    pub fn choose(
        &mut self,
        now: Nanos,
        next: u8,
        (burst, repeat): (Grant, bool),
        timeout: Nanos,
    ) -> u8 {
        let is_again =
            |it: &mut Witness| it.flow == burst.sender && burst.range().contains(&it.offset);
        for stripe in &mut self.0 {
            if repeat && stripe.witness.take_if(is_again).is_some() {
                let pause = TRUST << (2 * stripe.strikes.min(8)).saturating_sub(2);
                stripe.strikes = stripe.strikes.saturating_add(1);
                stripe.shunned_until = now + pause.min(LONGEST_PAUSE);
            } else if stripe.witness.take_if(|it| it.due <= now).is_some() {
                *stripe = Stripe::default();
            }
        }
        let mut in_turn = (next..next + STRIPES).map(|number| number % STRIPES);
        let usable = in_turn.find(|&number| self.0[usize::from(number)].is_usable(now));
        let number = usable.unwrap_or(next);
        self.0[usize::from(number)].witness.get_or_insert(Witness {
            flow: burst.sender,
            offset: burst.offset,
            due: now + TRUST.max(2 * timeout),
        });
        number
    }

    /// Whether it knows of no stripe to avoid.
    pub fn is_at_rest(&self, now: Nanos) -> bool {
        let is_known = |it: &Stripe| it.strikes > 1 && now < it.shunned_until + LONGEST_PAUSE;
        !self.0.iter().any(is_known)
    }
}
