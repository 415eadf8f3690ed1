//! What a mover learns from the voters that it seals, and what it may conclude of each register.
//!
//! A seal is a promise on the generation's `next` register, and a promise for ever on every other.
//! So each register is counted as a term would count it, and news of any is news for all.
//! `journal/groups.md` has the races that each rule here closes.

use std::collections::BTreeMap;

use minicbor::{Decode, Encode};

use super::{Ballot, Keepers, Memory, Proposer, Slot, Version};
use crate::HostId;

/// What a voter has of one unreleased register.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub struct Holding {
    #[n(0)]
    pub version: Option<Version>,
    #[n(1)]
    pub is_sure: bool,
    #[n(2)]
    pub is_blank: bool,
}

/// What a voter had of a group when it answered a seal. Keys are in order of date.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub struct Holdings<K: Ord> {
    #[n(0)]
    pub boot: u32,
    #[n(1)]
    pub registers: BTreeMap<K, Holding>,
    /// It has a trace of every register that it voted on, unless that was released.
    #[n(2)]
    pub has_recalled: bool,
    /// It may have dropped the tombstones of keys before this one.
    #[cbor(
        n(3),
        decode_with = "crate::codec::strict",
        decode_bound = "K: Decode<'bytes, Ctx>"
    )]
    pub blank_before: Option<K>,
    /// It may have lost the tombstones of keys before this one, and not been sent them again.
    #[cbor(
        n(4),
        decode_with = "crate::codec::strict",
        decode_bound = "K: Decode<'bytes, Ctx>"
    )]
    pub unsure_before: Option<K>,
}

impl<K: Copy + Ord> Holdings<K> {
    fn of(&self, key: K) -> Holding {
        let is_blank = Some(key) < self.blank_before;
        self.registers.get(&key).copied().unwrap_or(Holding {
            version: None,
            is_sure: self.has_recalled && (is_blank || Some(key) >= self.unsure_before),
            is_blank,
        })
    }

    fn has_doubts(&self) -> bool {
        !self.has_recalled || self.registers.values().any(|it| !it.is_sure)
    }
}

/// What the next generation is to have of a register.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// This version or a later one.
    Kept(Version),
    /// The same, held as blank: a voter may have dropped its release, or may only have missed it.
    Disputed(Version),
    /// Nothing: it was never written, or has expired.
    Dropped,
}

#[derive(Clone, Debug)]
pub struct Census<K: Ord, V> {
    /// The term on `next`.
    pub next: Proposer<V>,
    keepers: Keepers,
    pub(super) answers: BTreeMap<HostId, Holdings<K>>,
    /// Each register that any answer has had, and its latest version.
    pub(super) latest: BTreeMap<K, Option<Version>>,
}

impl<K: Copy + Ord, V> Census<K, V> {
    pub fn new(ballot: Ballot, keepers: Keepers) -> Self {
        Self {
            next: strict_count(ballot, &keepers),
            keepers,
            answers: BTreeMap::new(),
            latest: BTreeMap::new(),
        }
    }

    pub fn on_sealed(
        &mut self,
        from: HostId,
        poll: u32,
        (next, standing): (Slot<V>, (Memory, u32)),
        holdings: Holdings<K>,
    ) {
        if !self.keepers.hosts.contains(&from) {
            return;
        }
        let before = self.answers.get(&from);
        let mut is_news = holdings.has_doubts()
            && !before.is_some_and(|it| it.boot == holdings.boot && it.has_doubts());
        for (&key, holding) in &holdings.registers {
            let latest = self.latest.entry(key).or_default();
            is_news |= holding.version > *latest;
            *latest = holding.version.max(*latest);
        }
        let turned_blank =
            |&key: &K| holdings.of(key).is_blank && !before.is_some_and(|it| it.of(key).is_blank);
        if is_news || self.latest.keys().any(turned_blank) {
            self.next.next_poll();
        }
        self.next.on_promise(from, poll, next, standing);
        self.answers.insert(from, holdings);
    }

    /// The voter must answer again.
    pub fn on_restart(&mut self, host: HostId) {
        self.next.on_restart(host);
        self.answers.remove(&host);
    }

    pub fn has_answer(&self, host: HostId) -> bool {
        self.answers.contains_key(&host)
    }

    /// The fate of each register that is not known to be released, once the answers settle them all.
    pub fn fates(&self, is_released: impl Fn(K) -> bool) -> Option<Vec<(K, Fate)>> {
        if !self.next.is_prepared() {
            return None;
        }
        let open = self.latest.iter().filter(|(key, _)| !is_released(**key));
        open.map(|(&key, &latest)| Some((key, self.fate(key, latest)?)))
            .collect()
    }

    /// The keys before which the next generation must be blank: those that a voter may have dropped,
    /// and those whose only tombstone may be with a voter that has not answered.
    pub fn blank_before(&self) -> Option<K> {
        let are_all = self.answers.len() == self.keepers.hosts.len();
        let of = |it: &Holdings<K>| it.blank_before.max(it.unsure_before.filter(|_| !are_all));
        self.answers.values().filter_map(of).max()
    }

    /// Whether the next generation would be blank for fewer keys, if the other voters answered.
    pub fn has_needless_doubts(&self) -> bool {
        let dropped = self.answers.values().filter_map(|it| it.blank_before).max();
        self.blank_before() > dropped
    }

    fn fate(&self, key: K, latest: Option<Version>) -> Option<Fate> {
        let count = self.count(key, true);
        let fate = if count.is_prepared() {
            Fate::Kept
        } else if count.is_expired() {
            return Some(Fate::Dropped);
        } else if self.count(key, false).is_prepared() {
            Fate::Disputed
        } else {
            return None;
        };
        Some(latest.map_or(Fate::Dropped, fate))
    }

    fn count(&self, key: K, heeds_blanks: bool) -> Proposer<()> {
        let mut count = strict_count(self.next.ballot, &self.keepers);
        // The first pass takes in all the news, so that the second finds none.
        for is_second in [false, true] {
            for (&host, holdings) in &self.answers {
                let holding = holdings.of(key);
                let slot = Slot {
                    promised: self.next.ballot,
                    accepted: holding.version.map(|version| (version, ())),
                    blank: holding.is_blank && heeds_blanks,
                };
                let memory = match self.next.vote(host).and_then(|vote| vote.substitute) {
                    Some(substitute) => Memory::Substitute(substitute),
                    None if holding.is_sure => Memory::Sure,
                    None => Memory::Unsure {
                        boot: holdings.boot,
                    },
                };
                let is_informed = is_second && self.next.is_informed(host);
                let poll = count.poll().wrapping_sub((!is_informed).into());
                count.on_promise(host, poll, slot, (memory, 0));
            }
        }
        count
    }
}

/// A count with no shortcut for a sure quorum that has the latest value, as that is of one register only.
fn strict_count<V>(ballot: Ballot, keepers: &Keepers) -> Proposer<V> {
    let mut count = Proposer::new(ballot, keepers.clone());
    count.mixed = true;
    count
}
