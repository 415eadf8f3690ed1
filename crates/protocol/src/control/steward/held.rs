//! The calls that a steward has yet to answer, indexed by what each waits for.
//!
//! **A call is looked at only when one of its [cues](Cue) has come.** So a thousand that wait for a verdict cost the
//! coflow's other events nothing. [`waking`](super::waking) says which cues a call has, and when they come.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use smallvec::{SmallVec, smallvec};

use super::binding::Awaited;
use super::crew::Stocktaking;
use super::term::Write;
use super::waking::Seen;
use crate::control::message::{Answer, Borrowing, Readings, Standing};
use crate::request::{Error, PartitionQuery, Troubles};
use crate::sparse::{Collection, Sparse};
use crate::{FlowId, HostId, Nanos, Ticket};

/// A call that waits for a write to be chosen, and perhaps for more.
pub struct Held {
    pub from: HostId,
    pub call: u64,
    pub write: u32,
    /// The first that was sent after it came.
    pub first_write: u32,
    pub hold: Hold,
    /// It came after the coflow was complete, so its status is to wait for the holders' word.
    pub asks_holders: bool,
    /// The lease does not run while it waits.
    pub renews: bool,
    /// It is answered with the fates from this position in the log, and as soon as there is one.
    pub follows: Option<u32>,
    /// Set if it names sources, and its answer goes to its client.
    pub awaited: Option<Box<Awaited>>,
}

pub enum Hold {
    Error(Error),
    Status,
    /// The same for a submission or a seal, whose write may wait until then for a verdict to share it, or for so
    /// many sums.
    Quiet {
        until: Nanos,
        sums: usize,
    },
    /// For members to say how far they are.
    Progress {
        until: Nanos,
    },
    /// For a complete coflow's holders to have spoken `since` then, or to prove silent.
    Holders {
        since: Nanos,
        until: Nanos,
    },
    /// For members to check the batch at this position in the log.
    Added {
        position: u32,
        /// Set once the write is chosen, since members hear of the batch only then.
        until: Option<Nanos>,
    },
    Verdict {
        until: Nanos,
        /// Or for trouble other than this.
        watch: Option<Troubles>,
        /// There was some before its write was sent.
        troubled: bool,
    },
    /// For members to hear of a withdrawal. The time is set once its write is chosen.
    Withdrawn {
        until: Option<Nanos>,
    },
    /// For receivers to say what they have. They are asked once the write is chosen.
    Inventory(Option<Stocktaking>),
    Locate(FlowId, Standing),
    /// For a receiver that needs only the owner's key, and the verdict if there is one.
    Confirm,
    /// The same, once these are recorded.
    Readings(Box<Readings>),
    Rejoin,
    /// For the verdict, as long as a wait for it lasts.
    Loan {
        borrowing: Box<Borrowing>,
        /// A source asks only for flows that are saved, and does not wait.
        is_for_sources: bool,
        until: Nanos,
    },
    /// For its answer to be final, as long as a wait for the verdict lasts.
    Partitions {
        query: PartitionQuery,
        until: Nanos,
    },
    /// For a host to hear that it no longer has a part in this copy.
    Dropped(Ticket),
    /// For a sender to hear that the register has its debt.
    Debt(u64),
}

impl Held {
    /// Whether it may have this answer, which is from the `chosen` write.
    ///
    /// **Only a write that was sent after the call came shows that this term still led then.** Without one, a
    /// status could be stale, and the leader's lease would not count the call.
    pub fn may_get(&self, answer: &Answer, chosen: &Write) -> bool {
        let record = chosen.value.as_deref();
        self.first_write <= chosen.number
            || record.is_some_and(|it| it.released)
            || match answer {
                // No client hears of these, and they earn no permit.
                Answer::Waiting | Answer::Confirmed => true,
                // These only lead to flows, which have the right bytes or none.
                Answer::Columns(_) | Answer::Lent(..) => {
                    record.is_some_and(|it| it.lease.keeps_flows())
                }
                _ => false,
            }
    }

    /// For a term that has `heard` so many sums.
    pub fn can_wait(&self, now: Nanos, heard: usize) -> bool {
        matches!(self.hold, Hold::Quiet { until, sums } if now < until && heard < sums)
    }

    /// In the order of [`Need`].
    fn needs(&self) -> [bool; NEEDS] {
        let awaited = self.awaited.as_deref();
        [
            self.renews,
            matches!(self.hold, Hold::Verdict { watch: Some(_), .. })
                || awaited.is_some_and(|it| it.watch.is_some()),
            awaited.is_some_and(|it| it.until.is_some()),
            matches!(self.hold, Hold::Added { .. }),
        ]
    }

    /// Those until its write is chosen.
    pub fn first_cues(&self) -> Cues {
        let mut cues: Cues = smallvec![(Topic::Write, self.write.into())];
        match self.hold {
            Hold::Quiet { until, .. } => cues.push((Topic::Time, until)),
            Hold::Readings(_) => cues.push((Topic::Turn, 0)),
            _ => {}
        }
        cues
    }
}

/// What a steward does for as long as some call needs it.
#[derive(Clone, Copy)]
pub enum Need {
    Renewal,
    Lookout,
    Sums,
    Checks,
}

const NEEDS: usize = 4;

/// What a call may wait for. The cue's number is 0 unless it is given here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Topic {
    /// The write with this number is chosen.
    Write,
    Time,
    /// The members have checked the batch at this position.
    Checked,
    /// No member that has yet to check a batch is in doubt.
    Certainty,
    /// The coflow has no fault, and seeks no relay.
    Health,
    /// The members have answered their polls.
    Progress,
    /// They have heard of the drops.
    Drops,
    /// The holders have spoken since this time.
    Holders,
    // Those above are states, and these are events.
    /// Any batch's is chosen.
    Fate,
    /// That of the batch with this number.
    Drop,
    Trouble,
    /// The sources of the call at this position are bound, or their senders must be asked again.
    Sums,
    /// Anything happens, while receivers take stock.
    Stock,
    /// The turn of its readings.
    Turn,
}

pub type Cue = (Topic, u64);
pub type Cues = SmallVec<[Cue; 4]>;

/// A call's place in the order in which they came.
pub type Place = u64;

#[derive(Default)]
struct Index {
    calls: BTreeMap<Place, Box<(Held, Cues)>>,
    cues: BTreeSet<(Cue, Place)>,
    needs: [u32; NEEDS],
    seen: Option<Seen>,
}

impl Collection for Index {
    const EMPTY: &Self = &Self {
        calls: BTreeMap::new(),
        cues: BTreeSet::new(),
        needs: [0; NEEDS],
        seen: None,
    };

    fn is_empty(&self) -> bool {
        self.calls.is_empty()
    }
}

#[derive(Default)]
pub struct HeldCalls {
    index: Sparse<Index>,
    /// No place is given twice, so a call that is taken out keeps its own.
    next: Place,
}

impl HeldCalls {
    pub fn is_empty(&self) -> bool {
        self.index.calls.is_empty()
    }

    pub fn only(&self) -> Option<&Held> {
        self.iter().next().filter(|_| self.index.calls.len() == 1)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Held> {
        self.index.calls.values().map(|it| &it.0)
    }

    pub fn get(&self, place: Place) -> &Held {
        &self.index.calls[&place].0
    }

    pub fn places(&self) -> Vec<Place> {
        self.index.calls.keys().copied().collect()
    }

    pub fn have(&self, need: Need) -> bool {
        self.index.needs[need as usize] > 0
    }

    pub fn push(&mut self, held: Held) {
        self.next += 1;
        self.put(self.next, held.first_cues(), held);
    }

    /// For the call that has just been pushed.
    pub fn replace_last(&mut self, hold: Hold) {
        let held = Held {
            hold,
            ..self.take(self.next)
        };
        self.put(self.next, held.first_cues(), held);
    }

    pub fn take(&mut self, place: Place) -> Held {
        self.index.edit(|index| {
            let (held, cues) = *index.calls.remove(&place).expect("it is held");
            for cue in cues {
                index.cues.remove(&(cue, place));
            }
            for (count, has) in index.needs.iter_mut().zip(held.needs()) {
                *count -= u32::from(has);
            }
            held
        })
    }

    pub fn put(&mut self, place: Place, cues: Cues, held: Held) {
        self.index.edit(|index| {
            index.cues.extend(cues.iter().map(|&cue| (cue, place)));
            for (count, has) in index.needs.iter_mut().zip(held.needs()) {
                *count += u32::from(has);
            }
            index.calls.insert(place, Box::new((held, cues)));
        });
    }

    /// Changes the calls that wait for this, in nothing that their cues or needs rest on.
    pub fn edit(&mut self, cue: Cue, mut change: impl FnMut(&mut Hold)) {
        let places = Vec::from_iter(self.awaiting(cue..=cue));
        self.index.edit(|index| {
            for place in places {
                (index.calls.entry(place)).and_modify(|it| change(&mut it.0.hold));
            }
        });
    }

    /// In order of cue, and then of place.
    pub fn awaiting(&self, cues: RangeInclusive<Cue>) -> impl Iterator<Item = Place> {
        let keys = (*cues.start(), 0)..=(*cues.end(), Place::MAX);
        self.index.cues.range(keys).map(|it| it.1)
    }

    /// The first after this one that any call has.
    pub fn cue_after(&self, cue: Cue) -> Option<Cue> {
        let mut later = self.index.cues.range((cue, Place::MAX)..);
        later.next().map(|it| it.0)
    }

    pub fn first_cue(&self) -> Option<Cue> {
        self.index.cues.first().map(|it| it.0)
    }

    pub fn awaits(&self, topic: Topic) -> bool {
        self.awaiting(all_of(topic)).next().is_some()
    }

    pub fn deadline(&self, now: Nanos) -> Option<Nanos> {
        let next = self.cue_after((Topic::Time, now))?;
        (next.0 == Topic::Time).then_some(next.1)
    }

    /// How things stood when the calls were last woken, unless all have come since.
    pub fn take_seen(&mut self) -> Option<Seen> {
        self.index.edit(|index| index.seen.take())
    }

    pub fn set_seen(&mut self, seen: Seen) {
        self.index.edit(|index| index.seen = Some(seen));
    }

    /// Returns how many things it looked at.
    pub fn audit(&self) -> usize {
        let (mut cues, mut needs) = (BTreeSet::new(), [0; NEEDS]);
        for (&place, call) in &self.index.calls {
            cues.extend(call.1.iter().map(|&cue| (cue, place)));
            for (count, has) in needs.iter_mut().zip(call.0.needs()) {
                *count += u32::from(has);
            }
        }
        assert_eq!((&cues, needs), (&self.index.cues, self.index.needs));
        self.index.calls.len()
    }
}

pub fn all_of(topic: Topic) -> RangeInclusive<Cue> {
    (topic, 0)..=(topic, u64::MAX)
}
