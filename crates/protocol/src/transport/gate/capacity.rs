//! Learns how much a link carries that is not known beforehand.
//!
//! A link never delivers more than its rate, and delivers just that while it is crowded. So the limit
//! is set a little below what was then delivered, and is raised only while it holds traffic back:
//! slowly at first, and ever faster. The constants are from `journal/shared-core.md`.

use super::Rate;
use crate::knob;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Capacity {
    /// Counts the cuts, so that hosts can tell whose figures are the newest.
    pub cuts: u16,
    /// What the link delivered when it was last crowded, or infinity if it never was.
    pub proven: Rate,
    /// Rounds since then in which the limit held traffic back.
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
        let (rounds, step) = (f32::from(self.rounds), knob!("STEP", 0.01) as f32);
        let calm = knob!("CALM", 8) as f32 * f32::from(self.trust);
        let doublings = (rounds - calm).max(0.0) / knob!("DOUBLING", 2) as f32;
        let creep = knob!("CREEP", 0.03) as f32 * (rounds / calm.max(1.0)).min(1.0);
        self.proven * (knob!("KEPT", 0.92) as f32 + creep + step * doublings.exp2())
    }

    pub fn is_known(&self) -> bool {
        self.proven.is_finite()
    }

    pub fn held_back(&mut self) {
        self.rounds = self.rounds.saturating_add(1);
    }

    /// Whether a link that delivers so much may well be full.
    pub fn is_near(&self, delivered: Rate) -> bool {
        !self.is_known() || delivered >= knob!("NEAR", 0.75) as f32 * self.proven
    }

    /// The link's traffic met trouble. Far below the proven rate that was probably on another link.
    pub fn crowded(&mut self, peak: Rate, loss: f32) {
        let old = *self;
        if !self.is_known() {
            self.set(peak);
        } else if self.is_near(peak) {
            let peak = if old.trust >= 2 && peak > old.proven && peak < 1.3 * old.proven {
                old.proven + (peak - old.proven) * knob!("JUMP", 1) as f32
            } else {
                peak
            };
            self.set(peak.max((1.0 - (knob!("FALL", 0.5) as f32 * loss).min(0.05)) * old.proven));
            if peak < knob!("SAME", 1.1) as f32 * old.proven {
                self.trust = (old.trust + 1).min(knob!("TRUST", 8) as u8);
            }
        } else {
            self.set(knob!("FAR", 0.995) as f32 * old.proven);
            (self.rounds, self.trust) = (old.rounds, old.trust);
        }
    }

    pub fn set(&mut self, proven: Rate) {
        *self = Self {
            cuts: self.cuts.wrapping_add(1),
            proven,
            rounds: 0,
            trust: 0,
        };
    }

    /// Takes in another host's figures for the same link. Returns whether they had a newer cut.
    pub fn merge(&mut self, other: Self) -> bool {
        let ahead = other.cuts.wrapping_sub(self.cuts) as i16;
        let is_newer = other.is_known() && (ahead > 0 || !self.is_known());
        if is_newer {
            *self = other;
        } else if ahead == 0 && other.is_known() {
            self.proven = self.proven.max(other.proven);
            self.rounds = self.rounds.max(other.rounds);
        }
        is_newer
    }
}
