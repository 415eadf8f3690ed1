//! What a host tells its rack-mates of its traffic on one of the rack's links to the core.

use serde::{Deserialize, Serialize};

use crate::transport::gate::{Capacity, Rate, Want};

/// Any further coflows count with the last.
const MOST_WANTS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Usage {
    pub capacity: Capacity,
    /// In the last round.
    pub moved: Rate,
    pub lost: Rate,
    /// The limit kept one of its coflows waiting.
    pub held_back: bool,
    pub(in crate::transport) wants: [Option<Want>; MOST_WANTS],
}

/// The high half of a float, which is right to within 0.4%.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Rough([u8; 2]);

impl Rough {
    fn of(value: f32) -> Self {
        Self((((value.to_bits() + 0x8000) >> 16) as u16).to_le_bytes())
    }

    /// It has no sign, and what is not a number counts as infinite.
    fn get(self) -> f32 {
        let bits = u32::from(u16::from_le_bytes(self.0) & 0x7fff) << 16;
        f32::from_bits(bits.min(f32::INFINITY.to_bits()))
    }

    fn finite(self) -> f32 {
        self.get().min(1e20)
    }
}

type WantFields = Option<(u64, [u8; 2], Rough, Rough)>;
pub type Fields = (
    ([u8; 2], Rough, u8, u8),
    Rough,
    Rough,
    bool,
    [WantFields; MOST_WANTS],
);

impl Usage {
    pub const IDLE: Self = Self {
        capacity: Capacity::UNKNOWN,
        moved: 0.0,
        lost: 0.0,
        held_back: false,
        wants: [None; MOST_WANTS],
    };

    pub fn with(mut self, wants: impl Iterator<Item = Want>) -> Self {
        for (at, want) in wants.enumerate() {
            match &mut self.wants[at.min(MOST_WANTS - 1)] {
                Some(last) => last.rate = last.rate.max(want.rate),
                free => *free = Some(want),
            }
        }
        self
    }

    pub fn wants(&self) -> impl Iterator<Item = &Want> + Clone {
        self.wants.iter().flatten()
    }

    pub(super) fn fields(self) -> Fields {
        let Capacity {
            cuts,
            proven,
            rounds,
            trust,
        } = self.capacity;
        let want = |want: Want| {
            let name = want.name.to_le_bytes();
            (
                want.key,
                name,
                Rough::of(want.rate),
                Rough::of(want.bytes_left),
            )
        };
        (
            (cuts.to_le_bytes(), Rough::of(proven), rounds, trust),
            Rough::of(self.moved),
            Rough::of(self.lost),
            self.held_back,
            self.wants.map(|each| each.map(want)),
        )
    }

    pub(super) fn of(
        ((cuts, proven, rounds, trust), moved, lost, held_back, wants): Fields,
    ) -> Self {
        let want = |(key, name, rate, bytes_left): (_, _, Rough, Rough)| Want {
            key,
            name: u16::from_le_bytes(name),
            rate: rate.finite(),
            bytes_left: bytes_left.finite(),
        };
        Self {
            capacity: Capacity {
                cuts: u16::from_le_bytes(cuts),
                proven: proven.get(),
                rounds,
                trust,
            },
            moved: moved.finite(),
            lost: lost.finite(),
            held_back,
            wants: wants.map(|each| each.map(want)),
        }
    }
}
