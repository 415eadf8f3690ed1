//! Sizes in one byte.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// A size rounded up to a quarter of an octave, in one byte.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    Encode,
    Decode,
)]
#[cbor(transparent)]
pub struct Level(#[n(0)] pub(super) u8);

impl Level {
    const TOP: Self = Self(240);
    /// Above the level of any size.
    pub(super) const UNKNOWN: Self = Self(u8::MAX);

    pub fn of(bytes: u64) -> Self {
        if bytes <= 4 {
            return Self(bytes as u8);
        }
        // The two bits after the leading one pick the quarter.
        let shift = (bytes - 1).ilog2() - 2;
        Self((4 * shift as u8 + ((bytes - 1) >> shift) as u8 + 1).min(Self::TOP.0))
    }

    pub(super) fn times(self, factor: f64) -> Self {
        match self {
            Self::UNKNOWN => self,
            _ => Self::of((self.bytes() as f64 * factor) as u64),
        }
    }

    /// The largest size of this level.
    pub fn bytes(self) -> u64 {
        match self.0.min(Self::TOP.0) {
            small @ ..4 => small.into(),
            level => u64::from(4 + level % 4) << (level / 4 - 1),
        }
    }
}
