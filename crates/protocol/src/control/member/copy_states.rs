//! The state of each copy of a flow that a member has on its disks.
//!
//! Invariants, which a debug build [audits](CopyStates::audit):
//!
//! 1. **A copy is in one state,** and leaves it only as [`State::may_become`] allows.
//! 2. **Only the copy that counts as saved is questioned,** and it is neither set aside nor on the shelf.
//! 3. **A flow has at most one copy set aside.**
//!
//! A read by the driver is no state. It can begin in any, and outlasts them all.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::RangeInclusive;

use crate::io::FlowCopy;
use crate::request::Error;
use crate::{Checksums, FlowId, FlowMeta, HostId, Nanos};

/// A whole copy that does not count as saved. It stays on the disk until another has taken its place.
#[derive(Clone, Copy)]
pub struct Aside {
    pub copy: FlowCopy,
    /// It may not be the verdict's.
    pub unproven: bool,
    /// It can be read, and a stand-in has other bytes, which may take its place.
    pub superseded: bool,
    /// The number of its replacement, unless that was begun before it was found.
    pub next: Option<u8>,
    /// How many other copies could not be read just before its turn.
    pub turn: u8,
    pub last_read: LastRead,
}

/// What came of the last try to read a copy.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LastRead {
    /// It succeeded, or there has been none.
    Sound,
    /// It failed while a disk was away or faulty. That proves nothing, even once the disk is back.
    Doubted,
    /// It failed on disks that worked.
    Damaged,
}

/// What a sender says of a saved flow before the verdict.
pub type Claim = (FlowMeta, HostId);

impl Aside {
    pub fn new(copy: FlowCopy, unproven: bool, next: Option<u8>) -> Self {
        Self {
            copy,
            unproven,
            superseded: false,
            next,
            turn: 0,
            last_read: LastRead::Sound,
        }
    }
}

#[derive(Clone, Copy, Default)]
enum State {
    /// Nothing is held against it: it counts as saved, is on its way, or is gone. That takes no memory.
    #[default]
    Plain,
    /// It lost bytes before it was whole, whatever the store says of its digest.
    Tainted,
    /// It counts as saved, and has some question open.
    Questioned(Questions),
    /// It counts again if it can be read before it is [replaced](super::coflow).
    Aside(Aside),
    /// It waits for its turn at that, in the order of these numbers. So do the copies of a flow that was rerouted.
    Shelved(Aside, u64),
}

#[derive(Clone, Copy, Default)]
struct Questions {
    /// It is withheld until it has been read again, or compared.
    is_unjudged: bool,
    /// It is withheld until it is shown to be the verdict's.
    is_unproven: bool,
    /// This waits for its digest.
    claim: Option<Claim>,
}

impl State {
    fn may_become(&self, next: &Self) -> bool {
        match (self, next) {
            // It is judged, has arrived, is revived, or is deleted.
            (_, Self::Plain) => true,
            // Any whole copy may be rerouted away.
            (_, Self::Shelved(..)) => true,
            (Self::Plain | Self::Tainted, Self::Tainted) => true,
            (Self::Plain | Self::Questioned(_), Self::Questioned(_)) => true,
            // One that is put back is served only once it has been judged.
            (Self::Aside(_), Self::Questioned(it)) => it.is_unjudged,
            (Self::Tainted, Self::Aside(_)) => false,
            (_, Self::Aside(_)) => true,
            (_, Self::Tainted | Self::Questioned(_)) => false,
        }
    }

    fn questions(&self) -> Questions {
        match *self {
            Self::Questioned(it) => it,
            _ => Questions::default(),
        }
    }

    fn uncounted(&self) -> Option<&Aside> {
        match self {
            Self::Aside(it) | Self::Shelved(it, _) => Some(it),
            _ => None,
        }
    }
}

/// A flow, and the number of one of its copies.
type Key = (FlowId, u8);

#[derive(Default)]
struct Tracked {
    state: State,
    read: Option<Read>,
}

/// The driver is reading the copy.
#[derive(Default)]
struct Read {
    /// What readers are told if it still cannot be read.
    refusal: Option<Box<Error>>,
}

/// What a copy is counted as, so that no event must look at all of them.
#[derive(Clone, Copy)]
enum Mark {
    Unjudged,
    Unproven,
    Claimed,
    Aside,
    Shelved,
    Doubted,
    BeingRead,
}

type Tally = [u32; Mark::BeingRead as usize + 1];

impl Tracked {
    fn marks(&self) -> Tally {
        let (state, questions) = (&self.state, self.state.questions());
        let is_doubted = |it: &Aside| it.last_read == LastRead::Doubted;
        let marks = [
            questions.is_unjudged,
            questions.is_unproven,
            questions.claim.is_some(),
            matches!(state, State::Aside(_)),
            matches!(state, State::Shelved(..)),
            state.uncounted().is_some_and(is_doubted),
            self.read.is_some(),
        ];
        marks.map(u32::from)
    }

    fn is_idle(&self) -> bool {
        matches!(self.state, State::Plain) && self.read.is_none()
    }
}

/// Few coflows ever have a copy that is not plain.
#[derive(Default)]
pub struct CopyStates(Option<Box<Table>>);

#[derive(Default)]
struct Table {
    copies: BTreeMap<Key, Tracked>,
    tally: Tally,
    shelvings: u64,
    /// Saved flows to look at before the present event ends.
    due: Vec<FlowId>,
    /// When to try again to read the copies that do not count, and the pause after that.
    retry: Option<(Nanos, Nanos)>,
}

/// What the states are.
impl CopyStates {
    fn within(&self, flows: RangeInclusive<FlowId>) -> impl Iterator<Item = (Key, &Tracked)> {
        let keys = (*flows.start(), 0)..=(*flows.end(), u8::MAX);
        let all = (self.0.iter()).flat_map(move |it| it.copies.range(keys.clone()));
        all.map(|(&key, it)| (key, it))
    }

    fn of(&self, flow: FlowId) -> impl Iterator<Item = (Key, &Tracked)> {
        self.within(flow..=flow)
    }

    fn count(&self, mark: Mark) -> usize {
        (self.0.as_ref()).map_or(0, |it| it.tally[mark as usize] as usize)
    }

    fn marked(&self, mark: Mark) -> impl Iterator<Item = (FlowId, &State)> {
        let all = self.0.iter().flat_map(|it| &it.copies);
        (all.filter(move |it| it.1.marks()[mark as usize] > 0))
            .take(self.count(mark))
            .map(|(key, it)| (key.0, &it.state))
    }

    fn marked_uncounted(&self, mark: Mark) -> impl Iterator<Item = (FlowId, &Aside)> {
        (self.marked(mark)).filter_map(|(flow, state)| Some((flow, state.uncounted()?)))
    }

    fn questioned(&self, flow: FlowId) -> Option<(Key, Questions)> {
        self.of(flow).find_map(|(key, it)| match it.state {
            State::Questioned(questions) => Some((key, questions)),
            _ => None,
        })
    }

    pub fn are_all_plain(&self) -> bool {
        self.0.as_ref().is_none_or(|it| it.copies.is_empty())
    }

    pub fn withholds(&self, flow: FlowId) -> bool {
        (self.questioned(flow)).is_some_and(|(_, it)| it.is_unjudged || it.is_unproven)
    }

    pub fn is_unproven(&self, flow: FlowId) -> bool {
        self.questioned(flow).is_some_and(|it| it.1.is_unproven)
    }

    pub fn claim_on(&self, flow: FlowId) -> Option<Claim> {
        self.questioned(flow)?.1.claim
    }

    pub fn any_unjudged(&self) -> bool {
        self.count(Mark::Unjudged) > 0
    }

    pub fn any_unjudged_in(&self, batch: u32) -> bool {
        let mut all = self.within(FlowId::all_of(batch));
        self.any_unjudged() && all.any(|it| it.1.state.questions().is_unjudged)
    }

    pub fn any_unproven(&self) -> bool {
        self.count(Mark::Unproven) > 0
    }

    pub fn any_questioned(&self) -> bool {
        self.any_unjudged() || self.any_unproven() || self.count(Mark::Claimed) > 0
    }

    pub fn unproven(&self) -> impl Iterator<Item = FlowId> {
        self.marked(Mark::Unproven).map(|it| it.0)
    }

    pub fn aside(&self, flow: FlowId) -> Option<Aside> {
        self.of(flow).find_map(|it| match it.1.state {
            State::Aside(aside) => Some(aside),
            _ => None,
        })
    }

    pub fn asides(&self) -> impl Iterator<Item = (FlowId, &Aside)> {
        self.marked_uncounted(Mark::Aside)
    }

    /// The first to come is the first.
    pub fn shelf(&self, flow: FlowId) -> Vec<Aside> {
        let mut all = Vec::from_iter(self.of(flow).filter_map(|it| match it.1.state {
            State::Shelved(copy, place) => Some((place, copy)),
            _ => None,
        }));
        all.sort_unstable_by_key(|it| it.0);
        all.into_iter().map(|it| it.1).collect()
    }

    /// In the order of their flows.
    pub fn shelved(&self) -> impl Iterator<Item = (FlowId, &Aside)> {
        self.marked_uncounted(Mark::Shelved)
    }

    /// The flow of each.
    pub fn shelved_in(&self, batch: u32) -> impl Iterator<Item = FlowId> {
        (self.within(FlowId::all_of(batch)))
            .filter_map(|(key, it)| matches!(it.state, State::Shelved(..)).then_some(key.0))
    }

    /// The flow's copies that do not count, from the one that is set aside.
    pub fn others(&self, flow: FlowId) -> impl Iterator<Item = Aside> + use<> {
        self.aside(flow).into_iter().chain(self.shelf(flow))
    }

    /// The copies whose last read has proved nothing.
    pub fn doubted(&self) -> impl Iterator<Item = (FlowId, FlowCopy)> {
        (self.marked_uncounted(Mark::Doubted)).map(|(flow, it)| (flow, it.copy))
    }

    pub fn any_being_read(&self) -> bool {
        self.count(Mark::BeingRead) > 0
    }

    pub fn is_being_read(&self, flow: FlowId, copy: FlowCopy) -> bool {
        let found = (self.0.as_ref()).and_then(|it| it.copies.get(&(flow, copy.number)));
        found.is_some_and(|it| it.read.is_some())
    }

    /// Given the copy that counts of each flow. Returns how many things it looked at.
    pub fn audit(&self, counted: impl Fn(FlowId) -> Option<FlowCopy>) -> usize {
        let Some(table) = &self.0 else { return 0 };
        let (mut tally, mut last_aside) = (Tally::default(), None);
        for (&(flow, number), it) in &table.copies {
            let counts = counted(flow).is_some_and(|copy| copy.number == number);
            let is_right = match it.state {
                State::Plain => it.read.is_some(),
                State::Tainted => !counts,
                State::Questioned(_) => counts,
                State::Aside(_) => !counts && last_aside.replace(flow) != Some(flow),
                State::Shelved(..) => !counts,
            };
            assert!(is_right, "copy {number} of {flow:?} is in two states");
            assert!((it.state.uncounted()).is_none_or(|it| it.copy.number == number));
            (tally.iter_mut().zip(it.marks())).for_each(|(sum, mark)| *sum += mark);
        }
        assert_eq!(tally, table.tally);
        table.copies.len()
    }
}

/// How they change.
impl CopyStates {
    /// Every change goes through here.
    fn edit<T>(&mut self, key: Key, change: impl FnOnce(&mut Tracked) -> T) -> T {
        let table = self.0.get_or_insert_default();
        let mut entry = match table.copies.entry(key) {
            Entry::Occupied(it) => it,
            Entry::Vacant(it) => it.insert_entry(Tracked::default()),
        };
        let copy = entry.get_mut();
        let (before, marks) = (copy.state, copy.marks());
        let result = change(copy);
        debug_assert!(before.may_become(&copy.state), "copy {key:?}");
        for ((sum, old), new) in table.tally.iter_mut().zip(marks).zip(copy.marks()) {
            *sum = *sum + new - old;
        }
        if copy.is_idle() {
            entry.remove();
        }
        result
    }

    fn set(&mut self, key: Key, state: State) {
        self.edit(key, |it| it.state = state);
    }

    fn ask(&mut self, key: Key, change: impl FnOnce(&mut Questions)) {
        self.edit(key, |copy| {
            let mut it = copy.state.questions();
            change(&mut it);
            copy.state = match it.is_unjudged || it.is_unproven || it.claim.is_some() {
                true => State::Questioned(it),
                false => State::Plain,
            };
        });
    }

    fn answer(&mut self, flow: FlowId, change: impl FnOnce(&mut Questions)) {
        if let Some((key, _)) = self.questioned(flow) {
            self.ask(key, change);
        }
    }

    /// A copy that does not count has lost bytes. If it is whole, its next read finds that.
    pub fn taint(&mut self, flow: FlowId, number: u8) {
        self.edit((flow, number), |it| {
            if matches!(it.state, State::Plain) {
                it.state = State::Tainted;
            }
        });
    }

    /// A whole copy is about to count. It loses its sums if it was tainted.
    pub fn take_in(&mut self, flow: FlowId, copy: &mut FlowCopy) {
        if self.0.is_some() {
            self.edit((flow, copy.number), |it| {
                let was_tainted = matches!(std::mem::take(&mut it.state), State::Tainted);
                copy.sums.take_if(|_| was_tainted);
            });
        }
    }

    /// Withholds the copy that counts until it has been looked at.
    pub fn withhold(&mut self, flow: FlowId, copy: FlowCopy) {
        self.ask((flow, copy.number), |it| it.is_unjudged = true);
    }

    /// The same, and that happens before the present event ends.
    pub fn question(&mut self, flow: FlowId, copy: FlowCopy) {
        self.withhold(flow, copy);
        self.make_due([flow]);
    }

    pub fn pass(&mut self, flow: FlowId) {
        self.answer(flow, |it| it.is_unjudged = false);
    }

    /// The copy that counts may not be the verdict's.
    pub fn suspect(&mut self, flow: FlowId, copy: FlowCopy) {
        self.ask((flow, copy.number), |it| it.is_unproven = true);
    }

    pub fn prove(&mut self, flow: FlowId) {
        self.answer(flow, |it| it.is_unproven = false);
    }

    /// The copy that counts is compared with this once it has its digest.
    pub fn note_claim(&mut self, flow: FlowId, copy: FlowCopy, claim: Claim) {
        self.ask((flow, copy.number), |it| it.claim = Some(claim));
        self.make_due([flow]);
    }

    pub fn take_claim(&mut self, flow: FlowId) -> Option<Claim> {
        let claim = self.claim_on(flow)?;
        self.answer(flow, |it| it.claim = None);
        Some(claim)
    }

    /// The flow must have no other copy set aside.
    pub fn set_aside(&mut self, flow: FlowId, aside: Aside) {
        self.set((flow, aside.copy.number), State::Aside(aside));
    }

    pub fn amend_aside(&mut self, flow: FlowId, change: impl FnOnce(&mut Aside)) {
        if let Some(mut aside) = self.aside(flow) {
            change(&mut aside);
            self.set_aside(flow, aside);
        }
    }

    /// The copy that was set aside counts again, and is [questioned](Self::question).
    pub fn put_back(&mut self, flow: FlowId, copy: FlowCopy, is_unproven: bool) {
        self.question(flow, copy);
        if is_unproven {
            self.suspect(flow, copy);
        }
    }

    /// Puts a copy last on the shelf. It loses its sums if it was tainted.
    pub fn shelve(&mut self, flow: FlowId, mut other: Aside) {
        let shelvings = &mut self.0.get_or_insert_default().shelvings;
        *shelvings += 1;
        let place = *shelvings;
        self.edit((flow, other.copy.number), |it| {
            (other.copy.sums).take_if(|_| matches!(it.state, State::Tainted));
            it.state = State::Shelved(other, place);
        });
    }

    /// The copy is deleted, or is of no more concern.
    pub fn forget(&mut self, flow: FlowId, number: u8) {
        if self.0.is_some() {
            self.set((flow, number), State::Plain);
        }
    }

    /// The same for all of a flow's copies.
    pub fn forget_all(&mut self, flow: FlowId) {
        for (_, number) in Vec::from_iter(self.of(flow).map(|it| it.0)) {
            self.forget(flow, number);
        }
    }

    /// Returns whether the driver must be asked, which it has been if a read is under way.
    pub fn begin_read(&mut self, flow: FlowId, copy: FlowCopy, refusal: Option<Error>) -> bool {
        self.edit((flow, copy.number), |it| {
            let is_new = it.read.is_none();
            let read = it.read.get_or_insert_default();
            read.refusal = refusal.map(Box::new).or(read.refusal.take());
            is_new
        })
    }

    /// Returns the refusal that waited for it.
    pub fn end_read(&mut self, flow: FlowId, number: u8) -> Option<Error> {
        self.edit((flow, number), |it| Some(*it.read.take()?.refusal?))
    }

    /// Notes what a read has found, if it was of a copy that does not count.
    pub fn note_read(&mut self, flow: FlowId, number: u8, sums: Option<Checksums>, end: LastRead) {
        self.edit((flow, number), |copy| {
            if let State::Aside(it) | State::Shelved(it, _) = &mut copy.state {
                (it.copy.sums, it.last_read) = (sums.or(it.copy.sums), end);
            }
        });
    }
}

/// The work that they wait for.
impl CopyStates {
    pub fn make_due(&mut self, flows: impl IntoIterator<Item = FlowId>) {
        self.0.get_or_insert_default().due.extend(flows);
    }

    pub fn next_due(&mut self) -> Option<FlowId> {
        self.0.as_mut()?.due.pop()
    }

    /// Has the copies that do not count read again after this pause, unless a time is set.
    pub fn retry_after(&mut self, now: Nanos, pause: Nanos) {
        (self.0.get_or_insert_default().retry).get_or_insert((now + pause, pause));
    }

    /// The pause that has just ended, if any.
    pub fn take_due_retry(&mut self, now: Nanos) -> Option<Nanos> {
        Some(self.0.as_mut()?.retry.take_if(|it| it.0 <= now)?.1)
    }

    pub fn deadline(&self) -> Option<Nanos> {
        Some(self.0.as_ref()?.retry?.0)
    }

    /// Ends that work, and frees its memory, if all copies are plain.
    pub fn rest_if_settled(&mut self) {
        self.0.take_if(|it| it.copies.is_empty());
    }
}
