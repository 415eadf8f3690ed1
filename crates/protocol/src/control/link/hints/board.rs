//! The latest word on each host, in the order in which this host learned it.
//!
//! **Of two words on one host the greater wins,** so boards that have swapped all their words agree. Only the host
//! itself raises the version. Others can only call that version silent, which outranks whatever else it said.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::HostId;

/// Why to put no work on a host, from the least reason to the greatest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Ailment {
    /// It has lately held up a coflow.
    Slow,
    /// All the room on its disk is taken or promised.
    Full,
    /// It answers, but for most of the time it does not run.
    Stuttering,
    /// It drains, or cannot write its disk.
    Closed,
    Silent,
}

/// A number of bytes in two, rounded down by under 1%.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Room([u8; 2]);

impl Room {
    /// The low bits of the code are the number's leading ones. The rest say how many follow.
    const LEADING_BITS: u32 = 8;

    pub fn of(bytes: u64) -> Self {
        let shift = (u64::BITS - bytes.leading_zeros()).saturating_sub(Self::LEADING_BITS);
        Self([shift as u8, (bytes >> shift) as u8])
    }

    pub fn bytes(self) -> u64 {
        u64::from(self.0[1]) << u32::from(self.0[0]).min(u64::BITS - Self::LEADING_BITS)
    }
}

/// What is said of a host. The default goes without saying.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Word {
    pub version: u32,
    pub ailment: Option<Ailment>,
    pub room: Option<Room>,
}

impl Word {
    pub fn is_silent(self) -> bool {
        self.ailment == Some(Ailment::Silent)
    }
}

/// Counts the words that a board has taken.
pub type Serial = u64;

#[derive(Default)]
pub struct Board {
    words: BTreeMap<HostId, (Word, Serial)>,
    order: BTreeMap<Serial, HostId>,
    last: Serial,
}

impl Board {
    pub fn get(&self, host: HostId) -> Word {
        self.words.get(&host).map_or(Word::default(), |it| it.0)
    }

    pub fn len(&self) -> usize {
        self.words.len()
    }

    pub fn last(&self) -> Serial {
        self.last
    }

    pub fn iter(&self) -> impl Iterator<Item = (HostId, Word)> {
        self.words.iter().map(|(&host, it)| (host, it.0))
    }

    /// Returns the word that it replaces, if it is news.
    pub fn post(&mut self, host: HostId, word: Word) -> Option<Word> {
        let old = Some(self.get(host)).filter(|&old| old < word)?;
        self.remove(host);
        self.last += 1;
        self.words.insert(host, (word, self.last));
        self.order.insert(self.last, host);
        Some(old)
    }

    pub fn remove(&mut self, host: HostId) {
        if let Some((_, serial)) = self.words.remove(&host) {
            self.order.remove(&serial);
        }
    }

    /// At most so many of the words after `serial`, and the serial that they reach.
    pub fn after(&self, serial: Serial, most: usize) -> (Vec<(HostId, Word)>, Serial) {
        let mut later = self.order.range(serial + 1..);
        let page = later.by_ref().take(most);
        let words = page.map(|(_, &host)| (host, self.get(host))).collect();
        (words, later.next().map_or(self.last, |next| next.0 - 1))
    }
}

#[test]
fn room_is_rounded_down_by_under_a_hundredth() {
    let mut rng = fastrand::Rng::with_seed(1);
    let sizes = (0..1_000).map(|_| rng.u64(..) >> rng.u32(..64));
    for bytes in sizes.chain([0, 1, 255, 256, u64::MAX]) {
        let lost = bytes - Room::of(bytes).bytes();
        assert!(lost <= bytes / 128, "{bytes}");
    }
}
