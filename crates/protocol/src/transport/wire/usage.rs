//! A rack-mate's report as fields on the wire.

use std::num::NonZeroU16;

use serde::{Deserialize, Serialize};

/// Flow bytes a nanosecond.
pub type Rate = f32;

/// A report has room for this many coflows.
pub const MOST_WANTS: usize = 4;

/// The high half of a rate's bits, which is right to within 0.4%.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rough([u8; 2]);

impl Rough {
    /// More than any link carries, and small enough to add up.
    const MOST: Rate = 1e9;

    pub fn of(rate: Rate) -> Self {
        Self((((rate.to_bits() + 0x8000) >> 16) as u16).to_le_bytes())
    }

    /// It has no sign, and what is not a number counts as infinite.
    pub fn get(self) -> Rate {
        let bits = u32::from(u16::from_le_bytes(self.0) & 0x7fff) << 16;
        Rate::from_bits(bits.min(Rate::INFINITY.to_bits()))
    }

    pub fn finite(self) -> Rate {
        self.get().min(Self::MOST)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct UsageFields {
    pub cuts: [u8; 2],
    pub proven: Rough,
    pub top: Rough,
    pub peak: Rough,
    pub rounds: u8,
    pub trust: u8,
    pub moved: Rough,
    pub lost: Rough,
    pub blamed: Rough,
    pub held_back: bool,
    pub wants: [Option<WantFields>; MOST_WANTS],
}

/// The rank, the name and the rate. Then the priority, weight and tenant, unless they are the usual.
pub type WantFields = (u64, [u8; 2], Rough, Option<(i8, NonZeroU16, u32)>);
