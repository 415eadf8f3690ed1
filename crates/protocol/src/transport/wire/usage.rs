//! A rack-mate's report as fields on the wire.

use std::num::NonZeroU16;

use serde::{Deserialize, Serialize};

use crate::transport::rack::{Capacity, MOST_WANTS, Rate, Usage, Want};
use crate::transport::rank::Class;

/// The high half of a rate's bits, which is right to within 0.4%.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Rough([u8; 2]);

impl Rough {
    /// More than any link carries, and small enough to add up.
    const MOST: Rate = 1e9;

    pub fn of(rate: Rate) -> Self {
        Self((((rate.to_bits() + 0x8000) >> 16) as u16).to_le_bytes())
    }

    /// It has no sign, and what is not a number counts as infinite.
    fn get(self) -> Rate {
        let bits = u32::from(u16::from_le_bytes(self.0) & 0x7fff) << 16;
        Rate::from_bits(bits.min(Rate::INFINITY.to_bits()))
    }

    pub fn finite(self) -> Rate {
        self.get().min(Self::MOST)
    }
}

#[derive(Serialize, Deserialize)]
pub struct Fields {
    cuts: [u8; 2],
    proven: Rough,
    top: Rough,
    peak: Rough,
    rounds: u8,
    trust: u8,
    moved: Rough,
    lost: Rough,
    blamed: Rough,
    held_back: bool,
    wants: [Option<WantFields>; MOST_WANTS],
}

/// The rank, the name and the rate. Then the priority, weight and tenant, unless they are the usual.
type WantFields = (u64, [u8; 2], Rough, Option<(i8, NonZeroU16, u32)>);

impl From<Usage> for Fields {
    fn from(usage: Usage) -> Self {
        let want = |Want {
                        key,
                        name,
                        class,
                        rate,
                    }| {
            let weight = NonZeroU16::new(class.weight).filter(|_| class != Class::USUAL);
            let class = weight.map(|weight| (class.priority, weight, class.tenant));
            (key, name.to_le_bytes(), Rough::of(rate), class)
        };
        Self {
            cuts: usage.capacity.cuts.to_le_bytes(),
            proven: Rough::of(usage.capacity.proven),
            top: Rough::of(usage.capacity.top),
            peak: Rough::of(usage.capacity.peak),
            rounds: usage.capacity.rounds,
            trust: usage.capacity.trust,
            moved: Rough::of(usage.moved),
            lost: Rough::of(usage.lost),
            blamed: Rough::of(usage.blamed),
            held_back: usage.held_back,
            wants: usage.wants.map(|each| each.map(want)),
        }
    }
}

impl From<Fields> for Usage {
    fn from(fields: Fields) -> Self {
        let want = |(key, name, rate, class): WantFields| Want {
            key,
            name: u16::from_le_bytes(name),
            class: class.map_or(Class::USUAL, |(priority, weight, tenant)| Class {
                priority,
                weight: weight.get(),
                tenant,
            }),
            rate: rate.finite(),
        };
        Self {
            capacity: Capacity {
                cuts: u16::from_le_bytes(fields.cuts),
                proven: fields.proven.get(),
                top: fields.top.get(),
                peak: fields.peak.finite(),
                rounds: fields.rounds,
                trust: fields.trust,
            },
            moved: fields.moved.finite(),
            lost: fields.lost.finite(),
            blamed: fields.blamed.finite(),
            held_back: fields.held_back,
            wants: fields.wants.map(|each| each.map(want)),
        }
    }
}
