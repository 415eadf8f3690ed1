//! What can befall a datagram besides a full queue.

use fastrand::Rng;
use serde::{Deserialize, Serialize};

use super::{HostId, Nanos};

/// The longest delay that can be set, which also bounds the datagrams in flight.
const MAX_DELAY: Nanos = 10_000_000_000;

/// The network's current faults. The default has none. Chances are from 0 to 1, per datagram.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Faults {
    pub loss: f64,
    pub duplicate: f64,
    /// The chance of being held for up to `reorder_nanos`, so that later datagrams pass.
    pub reorder: f64,
    pub reorder_nanos: Nanos,
    /// The chance of one flipped bit.
    pub corrupt: f64,
    /// Added to every datagram.
    pub delay_nanos: Nanos,
    pub cuts: Vec<Cut>,
}

/// A one-way partition: nothing passes from a host in `from` to a host in `to`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cut {
    pub from: Vec<HostId>,
    pub to: Vec<HostId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Cut,
    Lost,
    Once(Arrival),
    Twice(Arrival, Arrival),
}

/// How one copy of a datagram reaches the link after its uplink.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Arrival {
    pub delay: Nanos,
    /// The bit to flip, counted from the start of the datagram.
    pub flipped_bit: Option<u64>,
}

impl Default for Faults {
    fn default() -> Self {
        Self {
            loss: 0.0,
            duplicate: 0.0,
            reorder: 0.0,
            reorder_nanos: 5_000_000,
            corrupt: 0.0,
            delay_nanos: 0,
            cuts: Vec::new(),
        }
    }
}

impl Faults {
    /// Draws a datagram's fate. With no faults set it leaves `rng` untouched.
    pub fn fate(&self, rng: &mut Rng, from: HostId, to: HostId, bytes: u64) -> Fate {
        if self.is_cut(from, to) {
            Fate::Cut
        } else if happens(rng, self.loss) {
            Fate::Lost
        } else if happens(rng, self.duplicate) {
            Fate::Twice(self.arrival(rng, bytes), self.arrival(rng, bytes))
        } else {
            Fate::Once(self.arrival(rng, bytes))
        }
    }

    pub fn is_cut(&self, from: HostId, to: HostId) -> bool {
        let cuts = |cut: &Cut| cut.from.contains(&from) && cut.to.contains(&to);
        self.cuts.iter().any(cuts)
    }

    /// Names the first value that makes no sense.
    pub fn check(&self) -> Result<(), &'static str> {
        let chances = [self.loss, self.duplicate, self.reorder, self.corrupt];
        if !chances.iter().all(|chance| (0.0..=1.0).contains(chance)) {
            Err("a chance must be between 0 and 1")
        } else if self.delay_nanos.max(self.reorder_nanos) > MAX_DELAY {
            Err("a delay can be 10 s at most")
        } else {
            Ok(())
        }
    }

    fn arrival(&self, rng: &mut Rng, bytes: u64) -> Arrival {
        let held = happens(rng, self.reorder).then(|| rng.u64(..=self.reorder_nanos));
        Arrival {
            delay: self.delay_nanos + held.unwrap_or(0),
            flipped_bit: (bytes > 0 && happens(rng, self.corrupt)).then(|| rng.u64(..bytes * 8)),
        }
    }
}

impl Cut {
    /// The cuts that stop `side` from reaching the rest of `hosts` hosts, and from hearing them
    /// unless `one_way`.
    pub fn around(side: &[HostId], hosts: HostId, one_way: bool) -> Vec<Self> {
        let rest: Vec<_> = (0..hosts).filter(|host| !side.contains(host)).collect();
        let cut = |from: &[HostId], to: &[HostId]| Self {
            from: from.to_vec(),
            to: to.to_vec(),
        };
        let back = (!one_way).then(|| cut(&rest, side));
        std::iter::once(cut(side, &rest)).chain(back).collect()
    }
}

impl Fate {
    /// The copies that travel on: none, one or two.
    pub fn arrivals(self) -> impl Iterator<Item = Arrival> {
        let copies = match self {
            Self::Cut | Self::Lost => [None, None],
            Self::Once(only) => [Some(only), None],
            Self::Twice(first, second) => [Some(first), Some(second)],
        };
        copies.into_iter().flatten()
    }
}

impl Arrival {
    /// Flips this copy's bit, if it has one.
    pub fn damage(&self, datagram: &mut [u8]) {
        if let Some(bit) = self.flipped_bit {
            datagram[(bit / 8) as usize] ^= 1 << (bit % 8);
        }
    }
}

fn happens(rng: &mut Rng, chance: f64) -> bool {
    chance > 0.0 && rng.f64() < chance
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cut_is_one_way() {
        let faults = Faults {
            cuts: vec![Cut {
                from: vec![1],
                to: vec![2],
            }],
            ..Faults::default()
        };
        assert_eq!(faults.fate(&mut Rng::with_seed(1), 1, 2, 9), Fate::Cut);
        assert!(!faults.is_cut(2, 1) && !faults.is_cut(1, 3));
    }

    #[test]
    fn faults_come_at_their_rates() {
        let faults = Faults {
            loss: 0.2,
            duplicate: 0.25,
            reorder: 0.1,
            corrupt: 0.05,
            ..Faults::default()
        };
        let mut rng = Rng::with_seed(1);
        let copies: Vec<_> = (0..100_000)
            .flat_map(|_| faults.fate(&mut rng, 0, 1, 100).arrivals())
            .collect();
        let held = copies.iter().filter(|copy| copy.delay > 0).count();
        let flipped = copies.iter().filter_map(|copy| copy.flipped_bit).count();
        assert!(copies.len().abs_diff(100_000) < 1000);
        assert!(held.abs_diff(10_000) < 400);
        assert!(flipped.abs_diff(5000) < 300);
    }
}
