//! The fields that data and credit datagrams have in common.

use serde::{Deserialize, Serialize};

/// One end's name for a flow, of 48 bits.
pub type Handle = u64;

/// Handles and offsets are this wide on the wire.
pub const FIELD_MASK: u64 = (1 << 48) - 1;

/// How much credit a sender wants for a flow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Demand {
    /// Counts the flow's offers, so that a late datagram cannot withdraw a newer one.
    #[serde(with = "postcard::fixint::le")]
    pub epoch: u16,
    /// Quanta that may be outstanding at once. Zero withdraws the offer.
    pub quanta: u8,
}

impl Demand {
    /// Takes in `news` of the standing offer. Only a newer offer undoes a withdrawal.
    pub fn update(&mut self, news: Self) {
        if news.epoch == self.epoch && self.quanta > 0 {
            *self = news;
        }
    }

    /// Takes in another offer, unless that was overtaken or repeated.
    pub fn renew(&mut self, offer: Self) {
        if offer.epoch.wrapping_sub(self.epoch) as i16 > 0 {
            *self = offer;
        }
    }
}

/// The low half of a [`Handle`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tail(pub(super) [u8; 3]);

impl Tail {
    /// Handles this far apart have the same tail.
    pub const LAP: u64 = 1 << 24;

    pub fn of(handle: Handle) -> Self {
        let [a, b, c, ..] = handle.to_le_bytes();
        Self([a, b, c])
    }

    /// The handles with this tail among the `count` that end at `last`, latest first.
    pub fn among(self, last: Handle, count: u64) -> impl Iterator<Item = Handle> {
        let Self([a, b, c]) = self;
        let age = last.wrapping_sub(u32::from_le_bytes([a, b, c, 0]).into()) % Self::LAP;
        let ages = (age..count).step_by(Self::LAP as usize);
        ages.map(move |age| last.wrapping_sub(age) & FIELD_MASK)
    }
}

/// A handle or an offset in six bytes.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Six(pub [u8; 6]);

impl Six {
    pub fn of(field: u64) -> Self {
        let [low @ .., _, _] = field.to_le_bytes();
        Self(low)
    }

    pub fn get(self) -> u64 {
        let mut wide = [0; 8];
        wide[..6].copy_from_slice(&self.0);
        u64::from_le_bytes(wide)
    }
}

/// Progress as it rides on offers, grants and data. `WIRE.md` gives the layout.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Report(pub [u8; 8]);

impl Report {
    /// The unit of a report's length on the wire.
    pub(super) const WORD: usize = 4;

    /// What is sent of a report: nothing if there is none, and one word if the second is zero.
    pub(super) fn trimmed(report: &Option<Self>) -> &[u8] {
        match report {
            None => &[],
            Some(Self(bytes @ [.., 0, 0, 0, 0])) => &bytes[..Self::WORD],
            Some(Self(bytes)) => bytes,
        }
    }

    /// The reverse of [`Report::trimmed`], for at most eight bytes.
    pub(super) fn padded(sent: &[u8]) -> Option<Self> {
        let mut report = Self::default();
        report.0[..sent.len()].copy_from_slice(sent);
        (!sent.is_empty()).then_some(report)
    }

    /// This report, unless it is the one that the peer was last `told`.
    pub fn unless_told(self, told: &mut Option<Self>) -> Option<Self> {
        (told.replace(self) != Some(self)).then_some(self)
    }
}
