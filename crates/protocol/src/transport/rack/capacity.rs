//! Learns how much a link to the core carries.
//!
//! A link never delivers more than its rate, and delivers just that while it is crowded. So the limit
//! is set near what was then delivered. It rises only while it holds traffic back, and the longer the
//! same rate has been found, the longer it waits. The constants are from `journal/shared-core.md`.

use super::Rate;

/// The limit after a cut, over the proven rate. Too high costs more than too low.
const KEPT: f32 = 0.91;
/// What the limit first rises by, and the rounds in which that doubles.
const STEP: f32 = 0.01;
const DOUBLING_ROUNDS: f32 = 4.0;
/// It waits this many rounds for each cut that found the same rate, up to so many cuts.
const CALM_ROUNDS: u8 = 12;
const MOST_TRUST: u8 = 8;
/// Until a rate has been found twice it is a guess, and a round counts so many times: `journal/shallow-racks.md`.
const HASTE: u8 = 4;
/// A rate up to this many times the proven one is much the same.
const SAME: f32 = 1.1;
/// Loss below this share of the proven rate was probably on another link.
const NEAR: f32 = 0.8;
/// A cut lowers the proven rate by this part of the share that was lost, near it and far below.
/// Shallow buffers lose at any rate, and a link that has really shrunk goes on losing.
const FALL: f32 = 0.08;
const FAR_FALL: f32 = 0.03;
/// Loss that goes on until the rate has fallen to this share does not come from the rack's own flows.
const FUTILE: f32 = 0.7;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Capacity {
    /// Counts the cuts, so that hosts can tell whose figures are the newest.
    pub cuts: u16,
    /// What the link has delivered while crowded, or infinity if it never was.
    pub proven: Rate,
    /// The most that it has delivered since it last went some rounds without a cut. It is 0 while cuts have
    /// proved futile: there is then no limit until the rounds run out.
    pub top: Rate,
    /// The most that it has delivered since the last cut. A host that was idle has seen none of it.
    pub peak: Rate,
    /// Rounds since the last cut in which the limit held traffic back, or was futile.
    pub rounds: u8,
    /// How many cuts in a row found much the same rate again after a calm.
    pub trust: u8,
}

impl Capacity {
    pub const UNKNOWN: Self = Self {
        cuts: 0,
        proven: Rate::INFINITY,
        top: Rate::INFINITY,
        peak: 0.0,
        rounds: 0,
        trust: 0,
    };

    pub fn limit(&self) -> Rate {
        if self.top == 0.0 {
            return Rate::INFINITY;
        }
        let calm = CALM_ROUNDS * self.trust.min(MOST_TRUST);
        let doublings = f32::from(self.rounds.saturating_sub(calm)) / DOUBLING_ROUNDS;
        (self.proven * (KEPT + STEP * doublings.exp2())).max(self.peak)
    }

    /// The limit, where so much more of the proven rate is allowed for stray loss.
    pub fn limit_with(&self, allowance: f32) -> Rate {
        self.limit().max(self.proven * (KEPT + allowance))
    }

    /// Whether the link has delivered so much before.
    pub fn has_room_for(&self, moved: Rate) -> bool {
        self.is_known() && moved <= self.proven
    }

    fn is_known(&self) -> bool {
        self.proven.is_finite()
    }

    pub fn is_resting(&self) -> bool {
        self.top == 0.0 && self.rounds < u8::MAX
    }

    /// Whether the link may be full when it carries so much.
    pub fn is_near(&self, moved: Rate) -> bool {
        self.limit().is_infinite() || moved >= NEAR * self.proven
    }

    pub fn rise(&mut self) {
        let is_guess = self.trust == 0 && self.top > 0.0;
        self.rounds = (self.rounds).saturating_add(if is_guess { HASTE } else { 1 });
        if self.rounds >= CALM_ROUNDS {
            self.top = self.top.min(self.proven);
        }
    }

    /// The link's traffic has lately `moved` so much, and lost this share. It carries at `least` so much.
    pub fn cut(&mut self, moved: Rate, least: Rate, loss: f32) {
        let (was, peak) = (self.proven, std::mem::take(&mut self.peak).max(least));
        let delivered = (moved * (1.0 - loss)).min(peak).max(Rate::MIN_POSITIVE);
        self.cuts = self.cuts.wrapping_add(1);
        if self.limit().is_infinite() || peak > SAME * was {
            (self.proven, self.top, self.rounds, self.trust) = (peak, delivered, 0, 0);
        } else if self.is_near(moved.max(peak)) {
            self.proven = peak.max(was * (1.0 - FALL * loss));
            self.top = self.top.max(delivered);
            let again = std::mem::take(&mut self.rounds) >= CALM_ROUNDS;
            self.trust = self.trust.saturating_add(again.into()).min(MOST_TRUST);
        } else {
            self.proven *= 1.0 - FAR_FALL * loss;
        }
        if self.proven < FUTILE * self.top {
            (self.top, self.rounds) = (0.0, 0);
        }
    }

    /// Takes in another host's figures for the same link.
    pub fn merge(&mut self, other: Self) {
        let ahead = other.cuts.wrapping_sub(self.cuts) as i16;
        if other.is_known() && (ahead > 0 || !self.is_known()) {
            *self = other;
        } else if ahead == 0 && other.is_known() == self.is_known() {
            self.proven = self.proven.max(other.proven);
            self.top = self.top.min(other.top);
            self.peak = self.peak.max(other.peak);
            self.rounds = self.rounds.max(other.rounds);
            self.trust = self.trust.max(other.trust);
        }
    }
}
