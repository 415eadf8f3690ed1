//! Tells a shallow link to the core from a full one. The constants are from `journal/shallow-racks.md`.
//!
//! A link is not full while it is offered less than it has delivered before. What it loses even then is
//! *stray*: bursts that met in a short queue, or noise. Holding the rack back would not stop that.

use super::Rate;

/// The share is a mean over so many rounds. While it cannot be measured it fades, four times as slowly.
const ROUNDS: f32 = 64.0;
const FADING_ROUNDS: f32 = 4.0 * ROUNDS;
/// One round is at most this part of the evidence. A flood's last losses would otherwise raise the limit by
/// themselves, and so keep the link full, where nothing can be measured.
const ONE_ROUND: f32 = 1.0 / 16.0;
/// Beyond this share, the limit rises by so many times the rest, and at most by so much.
const USUAL: f32 = 0.02;
const GAIN: f32 = 6.0;
const MOST: f32 = 0.25;

#[derive(Default)]
pub struct Stray {
    moved: Rate,
    lost: Rate,
}

impl Stray {
    /// Counts a round in which the link had room.
    pub fn count(&mut self, moved: Rate, lost: Rate) {
        self.moved = self.moved.max(moved / ROUNDS / ONE_ROUND);
        self.moved += (moved - self.moved) / ROUNDS;
        self.lost += (lost - self.lost) / ROUNDS;
    }

    /// Counts one in which it may have been full.
    pub fn fade(&mut self) {
        self.lost -= self.lost / FADING_ROUNDS;
    }

    /// What the limit may be higher by, as a share of the proven rate.
    pub fn allowance(&self) -> f32 {
        let share = self.lost / self.moved.max(Rate::MIN_POSITIVE);
        (GAIN * (share - USUAL)).clamp(0.0, MOST)
    }
}

#[test]
fn one_lossy_round_raises_no_limit_and_many_do() {
    for idle_rounds in [0, 100] {
        let mut stray = Stray::default();
        (0..idle_rounds).for_each(|_| stray.count(0.001, 0.0));
        stray.count(0.25, 0.06);
        assert_eq!(stray.allowance(), 0.0);
        (0..8).for_each(|_| stray.count(0.25, 0.06));
        assert_eq!(stray.allowance(), MOST);
    }
}
