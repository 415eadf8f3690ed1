//! Finds where a tenant's transits queue, from what the overdue ones wait for.
//!
//! **A jam is everywhere only if overdue transits wait for most of their members, have no host in common, and none
//! has been prompt since they began.** More load makes each of those surer, and no one host can cause them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use super::{Passage, Work};
use crate::{HostId, Nanos};

/// The overdue transits of a jam that is everywhere, each counted by its [`Wait::share`].
const WIDE_JAM: f64 = 2.5;
/// So many with a host in common show that such a jam has been mistaken, or is over.
const NARROW_JAM: usize = 8;
/// How many that have ended late are remembered.
const LATE_ENDS: usize = 16;

/// What a slow transit waits for.
pub struct Wait {
    /// The members that may be holding it up. With none, its keepers are.
    pub suspects: Vec<HostId>,
    /// Of its senders or of its receivers, whichever is more.
    pub share: f64,
}

impl Wait {
    pub fn for_all(suspects: Vec<HostId>) -> Self {
        let share = 1.0;
        Self { suspects, share }
    }
}

#[derive(Default)]
pub enum Jam {
    /// With how often a review has found an overdue transit waiting for each.
    At(BTreeMap<HostId, usize>),
    #[default]
    Everywhere,
}

impl Jam {
    pub fn holds(&self, hosts: &[HostId]) -> bool {
        match self {
            Self::At(jammed) => hosts.iter().any(|host| jammed.contains_key(host)),
            Self::Everywhere => true,
        }
    }

    /// Whether one of the `others` has all of its worst hosts among these. If not, they are tried, and may be cleared.
    pub fn is_shared<'a>(
        &self,
        hosts: &[HostId],
        mut others: impl Iterator<Item = &'a [HostId]>,
    ) -> bool {
        let Self::At(jammed) = self else { return true };
        others.any(|other| {
            let worst = other.iter().filter_map(|it| jammed.get(it)).max();
            worst.is_some()
                && (other.iter()).all(|it| jammed.get(it) != worst || hosts.contains(it))
        })
    }

    pub fn clear(&mut self, hosts: &[HostId]) {
        if let Self::At(jammed) = self {
            hosts.iter().for_each(|host| _ = jammed.remove(host));
        }
    }
}

/// What transits have shown by their ends. Each is dated by its beginning.
#[derive(Default)]
pub struct Clues {
    /// The last that was prompt, and the last that also moved its bytes.
    last_prompt: Nanos,
    last_moved: Nanos,
    /// The last that went through each host, and passed an older one.
    cleared: BTreeMap<HostId, Nanos>,
    /// Each late one, after the time until which it is a clue.
    late: VecDeque<(Nanos, Passage, Wait)>,
}

impl Clues {
    pub fn note_prompt(&mut self, Passage { began, work, .. }: Passage, cleared: &[HostId]) {
        self.last_prompt = self.last_prompt.max(began);
        if work != Work::Checks {
            self.last_moved = self.last_moved.max(began);
        }
        self.cleared.extend(cleared.iter().map(|&it| (it, began)));
    }

    pub fn note_late(&mut self, until: Nanos, passage: Passage, wait: Wait) {
        self.late.push_front((until, passage, wait));
        self.late.truncate(LATE_ENDS);
    }

    pub fn has_late(&self) -> bool {
        !self.late.is_empty()
    }

    /// Admissions can stay prompt while bytes starve.
    pub fn has_prompt_since(&self, time: Nanos, work: Work) -> bool {
        match work {
            Work::Checks | Work::Long => self.last_prompt > time,
            Work::Bytes | Work::Unknown => self.last_moved > time,
        }
    }

    /// `None` if nothing shows one. The `known` jam is kept or widened, since its limit hides it.
    pub fn find_jam<'a>(
        &'a mut self,
        now: Nanos,
        overdue: impl Iterator<Item = (Nanos, Work, &'a Wait)>,
        known: Option<&Jam>,
    ) -> Option<Jam> {
        self.late.retain(|it| now < it.0);
        let (mut named, mut weight) = (BTreeMap::<HostId, usize>::new(), 0.0);
        let mut waits = Vec::new();
        let late = self.late.iter().map(|it| (it.1.began, it.1.work, &it.2));
        for (began, work, wait) in overdue.chain(late) {
            let is_suspect = |host: &HostId| self.cleared.get(host).is_none_or(|&at| at <= began);
            let suspects = Vec::from_iter(wait.suspects.iter().copied().filter(is_suspect));
            (suspects.iter()).for_each(|&host| *named.entry(host).or_default() += 1);
            if !self.has_prompt_since(began, work) {
                weight += wait.share;
            }
            waits.push(suspects);
        }
        let most = named.values().copied().max().unwrap_or(0);
        let has_common = 4 * most >= 3 * waits.len();
        if weight >= WIDE_JAM && !has_common {
            return Some(Jam::Everywhere);
        } else if most == 0 {
            return None;
        }
        let mut jammed = match known {
            Some(Jam::At(jammed)) => jammed.clone(),
            Some(Jam::Everywhere) if !has_common || most < NARROW_JAM => {
                return Some(Jam::Everywhere);
            }
            _ => BTreeMap::new(),
        };
        // Each is put down to the suspects that have never been cleared, and would explain the most others.
        let guilt = |host: &HostId| (!self.cleared.contains_key(host), named[host]);
        waits.sort_by_cached_key(|suspects| Reverse(suspects.iter().map(guilt).max()));
        for suspects in waits {
            if !suspects.iter().any(|host| jammed.contains_key(host)) {
                let most = suspects.iter().map(guilt).max();
                let guilty = suspects.into_iter().filter(|it| Some(guilt(it)) == most);
                jammed.extend(guilty.map(|host| (host, 0)));
            }
        }
        for (host, count) in named {
            jammed.entry(host).and_modify(|sum| *sum += count);
        }
        Some(Jam::At(jammed))
    }
}
