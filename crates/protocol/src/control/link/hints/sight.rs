//! What this host has seen for itself of one peer that it asks for signs of life.
//!
//! **Silence counts only in missed questions, and only those during which some other host answered.** A host that is
//! paused misses one question, and a host that is cut off or far behind hears from no witness. So neither finds
//! anyone silent.

use crate::{HostId, MILLISECOND, Nanos, SECOND};

/// A peer is silent after so many misses, or with no session yet after the second number.
const MISSES: [u32; 2] = [4, 6];
/// Witnesses are called from this miss on. One datagram may just have been lost.
const MISSES_BEFORE_WITNESSES: u32 = 2;
/// Witnesses must have answered in so many misses for this host to believe in a silence, and to tell others of it.
const VOUCHED_TO_BELIEVE: u32 = 2;
const VOUCHED_TO_TELL: u32 = 6;
/// The misses after which others are told. That is 30 steps, or 600 ms on a calm network.
const MISSES_TO_TELL: u32 = 11;
pub const LONGEST_WAIT: Nanos = SECOND;
/// A peer stutters if so many lapses in a row, each at least so long, took half its time and so much in all.
const LAPSES: usize = 3;
const LEAST_TIME_AWAY: Nanos = 750 * MILLISECOND;
const SHORTEST_LAPSE: Nanos = 80 * MILLISECOND;
/// After a lapse it is watched for so long, to see whether another follows.
const PROBATION: Nanos = 1_500 * MILLISECOND;
/// A silent peer that nothing waits for is asked for so long. Its neighbours have told everyone by then.
const MEMORY: Nanos = 5 * SECOND;

/// Questions in a row that have had no answer.
#[derive(Clone, Copy, Default)]
pub struct Wait {
    pub since: Nanos,
    pub asked_at: Nanos,
    pub misses: u32,
    vouched: u32,
    /// The time between the questions, as this host meant it to be.
    counted: Nanos,
    is_believed: bool,
    /// Witnesses were called in the last miss, and none answered.
    pub is_unwitnessed: bool,
    /// That happened before the silence was believed, so this host may have been the one that was away.
    may_be_own_fault: bool,
}

#[derive(Default)]
pub struct Sight {
    /// How many roles look out for it.
    pub lookouts: u32,
    pub wait: Option<Wait>,
    /// The third host by which it last answered.
    pub via: Option<HostId>,
    has_answered: bool,
    /// See [`Purpose::Answer`](super::note::Purpose::Answer).
    pub pause: Nanos,
    /// When the latest began and ended, oldest first.
    lapses: [Option<[Nanos; 2]>; LAPSES],
}

impl Wait {
    pub fn new(now: Nanos) -> Self {
        Self {
            since: now,
            asked_at: now,
            ..Self::default()
        }
    }

    /// Counts a miss, and returns how long to wait for the next answer.
    pub fn miss(&mut self, now: Nanos, step: Nanos, is_vouched: bool, has_met: bool) -> Nanos {
        (self.asked_at, self.misses) = (now, self.misses.saturating_add(1));
        let had_witnesses = self.misses > MISSES_BEFORE_WITNESSES;
        self.vouched += u32::from(is_vouched && had_witnesses);
        self.is_believed |=
            self.misses >= MISSES[usize::from(!has_met)] && self.vouched >= VOUCHED_TO_BELIEVE;
        self.counted = self.counted.max(step);
        self.is_unwitnessed = had_witnesses && !is_vouched;
        if self.is_unwitnessed && !self.is_believed {
            (self.vouched, self.may_be_own_fault) = (0, true);
        }
        let next = step.max((self.counted / 3).min(LONGEST_WAIT));
        self.counted += next;
        next
    }

    pub fn is_believed(&self) -> bool {
        self.is_believed
    }

    pub fn is_worth_telling(&self) -> bool {
        self.misses >= MISSES_TO_TELL && self.vouched >= VOUCHED_TO_TELL
    }

    pub fn needs_witnesses(&self, is_neighbour: bool) -> bool {
        self.misses >= MISSES_BEFORE_WITNESSES && (is_neighbour || !self.is_believed)
    }

    /// Whether to ask by way of a third host too.
    pub fn needs_detour(&self) -> bool {
        self.is_believed && self.misses.is_multiple_of(2)
    }

    pub fn is_stale(&self, now: Nanos) -> bool {
        now >= self.since + MEMORY
    }
}

impl Sight {
    pub fn is_silent(&self) -> bool {
        self.wait.is_some_and(|wait| wait.is_believed)
    }

    /// Whether it answers looks that come so often that its death would soon show.
    pub fn is_seen_to_run(&self) -> bool {
        let is_late = self.wait.is_some_and(|wait| wait.misses >= MISSES[0]);
        self.lookouts > 0 && self.has_answered && !is_late
    }

    /// Returns how long the peer was away, if that was long and its own doing.
    pub fn on_answer(&mut self, now: Nanos, via: Option<HostId>) -> Option<Nanos> {
        let (wait, was_direct) = (self.wait.take()?, self.via.is_none());
        (self.via, self.has_answered) = (via, true);
        let took = now - wait.since;
        let is_its_doing =
            via.is_none() && was_direct && wait.is_believed && !wait.may_be_own_fault;
        (is_its_doing && took >= SHORTEST_LAPSE).then(|| {
            self.lapses.rotate_left(1);
            self.lapses[LAPSES - 1] = Some([wait.since, now]);
            took
        })
    }

    pub fn is_on_probation(&self, now: Nanos) -> bool {
        self.lapses[LAPSES - 1].is_some_and(|[_, ended]| now < ended + PROBATION)
    }

    pub fn stutters(&self, now: Nanos) -> bool {
        let away: Nanos = self.lapses.iter().flatten().map(|it| it[1] - it[0]).sum();
        away >= LEAST_TIME_AWAY && self.lapses[0].is_some_and(|[began, _]| 2 * away >= now - began)
    }
}
