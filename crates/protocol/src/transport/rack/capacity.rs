//! Learns how much a link to the core carries.
//!
//! A link never delivers more than its rate, and delivers just that while it is crowded. So the limit
//! is set near what was then delivered. It rises only while it holds traffic back, and the longer the
//! same rate has been found, the longer it waits. The constants are from `journal/shared-core.md`.

use super::Rate;

/// The limit after a cut, over the proven rate. Too high costs more than too low.
const KEPT: f32 = 0.96;
/// What the limit first rises by, and the rounds in which that doubles.
const STEP: f32 = 0.01;
const DOUBLING_ROUNDS: f32 = 4.0;
/// It waits this many rounds for each cut that found the same rate, up to so many cuts.
const CALM_ROUNDS: u8 = 12;
const MOST_TRUST: u8 = 8;
/// Loss below this share of the proven rate was probably on another link. A rate up to its inverse
/// is much the same.
const NEAR: f32 = 0.8;
/// The most that a cut lowers the proven rate by, near it and far below. A link that has really shrunk
/// goes on losing, and so is found all the same.
const FALL: f32 = 0.01;
const FAR_FALL: f32 = 0.003;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Capacity {
    /// Counts the cuts, so that hosts can tell whose figures are the newest.
    pub cuts: u16,
    /// What the link has delivered while crowded, or infinity if it never was.
    pub proven: Rate,
    /// Rounds since the last cut in which the limit held traffic back.
    pub rounds: u8,
    /// How many cuts in a row found much the same rate.
    pub trust: u8,
}

impl Capacity {
    pub const UNKNOWN: Self = Self {
        cuts: 0,
        proven: Rate::INFINITY,
        rounds: 0,
        trust: 0,
    };

    pub fn limit(&self) -> Rate {
        let calm = CALM_ROUNDS.saturating_mul(self.trust.min(MOST_TRUST));
        let doublings = f32::from(self.rounds.saturating_sub(calm)) / DOUBLING_ROUNDS;
        self.proven * (KEPT + STEP * doublings.exp2())
    }

    pub fn is_known(&self) -> bool {
        self.proven.is_finite()
    }

    pub fn rise(&mut self) {
        self.rounds = self.rounds.saturating_add(1);
    }

    /// The link's traffic lost bytes, having lately delivered up to `peak`.
    pub fn cut(&mut self, peak: Rate) {
        let was = self.proven;
        self.cuts = self.cuts.wrapping_add(1);
        if !self.is_known() || peak * NEAR > was {
            (self.proven, self.rounds, self.trust) = (peak, 0, 0);
        } else {
            let fall = if peak >= NEAR * was { FALL } else { FAR_FALL };
            self.proven = peak.max(was * (1.0 - fall));
            if peak >= NEAR * self.proven {
                (self.rounds, self.trust) = (0, self.trust.saturating_add(1).min(MOST_TRUST));
            }
        }
    }

    /// Takes in another host's figures for the same link.
    pub fn merge(&mut self, other: Self) {
        let ahead = other.cuts.wrapping_sub(self.cuts) as i16;
        if other.is_known() && (ahead > 0 || !self.is_known()) {
            *self = other;
        } else if other.is_known() && ahead == 0 {
            self.proven = self.proven.max(other.proven);
            self.rounds = self.rounds.max(other.rounds);
            self.trust = self.trust.max(other.trust);
        }
    }
}
