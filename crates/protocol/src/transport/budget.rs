//! Keeps control bytes under 1% of each link, where messages bring little data or none.
//!
//! A flow costs its messages however short it is. So a coflow that has sent many more offers or grants
//! than its bytes are worth is *chatty*, and sends more only while all control bytes are within the
//! budget. Other coflows have the link meanwhile. See `journal/bugs/small-flows-pass-control-budget.md`.

use super::config::Config;
use super::side::Side;
use crate::{MILLISECOND, Nanos, SECOND};

/// The rest of the 1% is for what may be spent ahead, and for answers that are on their way.
const SHARE: f64 = 0.0085;
const AHEAD: Nanos = 500 * MILLISECOND;
/// What others have spent beyond that is remembered only so far.
const MOST_OWED: Nanos = 2 * SECOND;
/// A slower link has the budget of this one, 100 Mbit/s.
const LEAST_RATE: u64 = 12_500_000;
/// Chatty coflows may always ask once in the link's time for so many bytes. Where others spend far
/// beyond the budget, waiting saves little, and they may once for `ASK_BYTES`.
const LINK_BYTES_PER_ASK: u32 = 100_000;

/// The flow bytes beside which a flow's messages stay within the budget. It is under any quantum.
const ASK_BYTES: u32 = 16_000;
/// A coflow is chatty once so many of its offers or grants have not brought as much.
const FREE_ASKS: u32 = 512;

/// The bytes that a coflow's offers or grants on one link have yet to bring.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Chatter(u32);

impl Chatter {
    pub fn ask(&mut self) {
        self.0 = (self.0 + ASK_BYTES).min(2 * FREE_ASKS * ASK_BYTES);
    }

    pub fn bring(&mut self, bytes: u64) {
        self.0 -= bytes.min(self.0.into()) as u32;
    }

    pub fn is_chatty(self) -> bool {
        self.0 > FREE_ASKS * ASK_BYTES
    }
}

pub(super) struct Budget {
    nanos_per_byte: f64,
    /// When each link's control bytes will have been paid for.
    paid_at: [Nanos; 2],
    /// When a chatty coflow last asked on each.
    asked_at: [Nanos; 2],
}

impl Budget {
    pub fn new(config: &Config) -> Self {
        Self {
            nanos_per_byte: SECOND as f64 / config.link_bytes_per_s.max(LEAST_RATE) as f64,
            paid_at: [0; 2],
            asked_at: [0; 2],
        }
    }

    /// Counts control bytes that went out or came in.
    pub fn spend(&mut self, now: Nanos, side: Side, bytes: usize) {
        let time = (bytes as f64 * self.nanos_per_byte / SHARE) as Nanos;
        let paid_at = &mut self.paid_at[side as usize];
        *paid_at = (now.max(*paid_at) + time).min(now + MOST_OWED);
    }

    pub fn note_chatty_ask(&mut self, now: Nanos, side: Side) {
        self.asked_at[side as usize] = now;
    }

    /// Whether a chatty coflow has lately been kept to the budget, so that this link may idle on purpose.
    pub fn holds_back(&self, now: Nanos, side: Side) -> bool {
        let asked_at = self.asked_at[side as usize];
        asked_at > 0 && now < asked_at + AHEAD
    }

    /// When a chatty coflow may next ask. The answer takes the other link.
    pub fn opens_at(&self, now: Nanos, side: Side) -> Nanos {
        let paid_at = self.paid_at[0].max(self.paid_at[1]);
        let bytes = match paid_at > now + 2 * AHEAD {
            true => ASK_BYTES,
            false => LINK_BYTES_PER_ASK,
        };
        let least = (f64::from(bytes) * self.nanos_per_byte) as Nanos;
        (paid_at.saturating_sub(AHEAD)).min(self.asked_at[side as usize] + least)
    }
}
