//! A coflow's log: its batches, its reroutes and the notes about them, named by a chained hash.

use std::collections::BTreeMap;
use std::sync::Arc;

use minicbor::{Decode, Encode};
use smallvec::SmallVec;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::Value;
use super::receipt::{Receipt, Reopening};
use super::sums::SourceSum;
use super::term_list::TermList;
use crate::codec::{self, Owned};
use crate::control::config::MAX_BATCH_BYTES;
use crate::control::packed::Packed;
use crate::control::positional;
use crate::manifest::Batch;
use crate::request::{Code, Error, Fate};
use crate::reroute::Reroute;
use crate::sparse::Sparse;
use crate::{Digest, FlowId, Nanos};

/// Names a log by its length and a hash of all its entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Tip {
    #[n(0)]
    pub len: u32,
    #[n(1)]
    pub chain: u64,
}

impl Tip {
    pub fn of(value: &Value) -> Self {
        value.as_ref().map(|record| record.tip).unwrap_or_default()
    }

    pub fn after(self, entry: &Entry) -> Self {
        let seed = self.chain ^ entry.key;
        Self {
            len: self.len.saturating_add(1),
            chain: xxh3_64_with_seed(&entry.digest.to_le_bytes(), seed),
        }
    }
}

/// Added to a reroute's number, to keep it apart from the batches'.
const REROUTE: u64 = 1 << 32;

/// The same for a page of [`SourceSums`].
const SUMS: u64 = 2 << 32;

/// The same for the kinds of notes: readings, reopenings and [receipts](crate::control::record::receipt).
const READINGS: u64 = 3 << 32;

const REOPENINGS: u64 = 4 << 32;

const RECEIPTS: u64 = 5 << 32;

/// The same for the kinds of [fates](crate::control::record::fates), which have their batch's number.
const SAVED: u64 = 6 << 32;

const LOST: u64 = 7 << 32;

const DROPPED: u64 = 8 << 32;

/// A flow that was read before the verdict or after a failure, with its [`content_term`](crate::control::record::sums::content_term).
/// The coflow neither completes with other bytes in it, nor serves any.
pub type Reading = (FlowId, Digest);

/// A reading of the steady clock in milliseconds, wrapping, as every control datagram carries it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Date {
    /// Its era's name.
    #[n(0)]
    pub era: u32,
    #[n(1)]
    pub ms: u32,
}

/// A batch, a reroute, or a page of sums or notes, as it is stored and sent: encoded and compressed.
/// Batches and reroutes are [positional], and pages are [tagged](codec).
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Entry {
    #[n(0)]
    key: u64,
    /// Of the body as it was first encoded. Logs are named by it, so it outlasts a change of format.
    #[n(1)]
    pub digest: u64,
    #[cbor(n(2), with = "codec::arc")]
    body: Arc<Packed>,
    /// The task that its batch is an attempt at.
    #[n(3)]
    pub task: Option<u32>,
    /// The steady clock's reading when the first host took its call. Tag 4 had one with no era in formats 4 and 5,
    /// and is skipped: an upgrade stops all hosts, which ends every era.
    #[n(6)]
    pub date: Option<Date>,
    /// Set if its call got no success before the log had its sources' sums. Releases before 0.7.0 gave no such promise.
    #[n(5)]
    pub is_binding: Option<bool>,
}

impl Entry {
    pub fn pack(number: u32, batch: &Batch) -> Result<Self, Error> {
        Self::of(number.into(), positional::encode(batch))
    }

    pub fn pack_reroute(number: u32, reroute: &Reroute) -> Result<Self, Error> {
        Self::of(REROUTE + u64::from(number), positional::encode(reroute))
    }

    pub fn pack_sums(number: u32, page: &[SourceSum]) -> Self {
        Self::of_page(SUMS, number, &TermList(page.into()))
    }

    pub fn pack_readings(number: u32, page: &[Reading]) -> Self {
        Self::of_page(READINGS, number, &page)
    }

    pub fn pack_reopenings(number: u32, page: &[Reopening]) -> Self {
        Self::of_page(REOPENINGS, number, &page)
    }

    pub fn pack_receipts(number: u32, receipts: &[Receipt]) -> Self {
        Self::of_page(RECEIPTS, number, &receipts)
    }

    pub fn pack_saved(batch: u32, sums: &[SourceSum]) -> Self {
        Self::of_page(SAVED, batch, &sums)
    }

    pub fn pack_lost(batch: u32, cause: &Error) -> Self {
        Self::of_page(LOST, batch, cause)
    }

    pub fn pack_dropped(batch: u32, cause: &Error) -> Self {
        Self::of_page(DROPPED, batch, cause)
    }

    /// The digest covers the task, so a repeat must name the same one.
    pub fn of_task(self, task: u32) -> Self {
        Self {
            digest: xxh3_64_with_seed(&task.to_le_bytes(), self.digest),
            task: Some(task),
            ..self
        }
    }

    /// A batch or a reroute, whose call was taken at this reading of the steady clock.
    pub fn taken_at(self, date: Option<Date>) -> Self {
        Self {
            date,
            is_binding: Some(true),
            ..self
        }
    }

    /// Its kind and number, by which [`Log::find`] knows it.
    pub fn key(&self) -> u64 {
        self.key
    }

    pub fn fate(&self) -> Option<Fate> {
        match self.kind() {
            SAVED => Some(Fate::Saved),
            LOST => Some(Fate::Lost(self.cause())),
            DROPPED => Some(Fate::Dropped(self.cause())),
            _ => None,
        }
    }

    /// Why its batch was lost or dropped.
    pub fn cause(&self) -> Error {
        let unknown = || Error::new(Code::Cancelled, "a later release has recorded the cause");
        self.page(self.kind()).unwrap_or_else(unknown)
    }

    pub fn is_fate(&self) -> bool {
        matches!(self.kind(), SAVED | LOST | DROPPED)
    }

    pub fn is_drop(&self) -> bool {
        self.kind() == DROPPED
    }

    fn kind(&self) -> u64 {
        self.key >> 32 << 32
    }

    /// The sums of a saved batch's sources.
    pub fn unpack_saved(&self) -> Option<Vec<SourceSum>> {
        self.page(SAVED)
    }

    pub fn unpack_readings(&self) -> Option<Vec<Reading>> {
        self.page(READINGS)
    }

    pub fn unpack_reopenings(&self) -> Option<Vec<Reopening>> {
        self.page(REOPENINGS)
    }

    pub fn unpack_receipts(&self) -> Option<Vec<Receipt>> {
        self.page(RECEIPTS)
    }

    /// An entry of an earlier disk format, with its body as that is encoded now.
    pub fn renewed(key: u64, digest: u64, body: Packed) -> Self {
        let body = Arc::new(body);
        Self {
            key,
            digest,
            body,
            task: None,
            date: None,
            is_binding: None,
        }
    }

    fn of_page(kind: u64, number: u32, page: &impl Encode<()>) -> Self {
        Self::of(kind + u64::from(number), codec::encode(page)).expect("a page is small")
    }

    fn page<T: Owned>(&self, kind: u64) -> Option<T> {
        (self.kind() == kind).then(|| codec::decode(&self.body.unpack()?))?
    }

    pub(super) fn of(key: u64, plain: Vec<u8>) -> Result<Self, Error> {
        if plain.len() > MAX_BATCH_BYTES {
            let message = format!(
                "the batch encodes to {} bytes, and the limit is {MAX_BATCH_BYTES}",
                plain.len()
            );
            return Err(Error::new(Code::TooLarge, message));
        }

        Ok(Self {
            key,
            digest: xxh3_64(&plain),
            body: Arc::new(Packed::new(&plain)),
            task: None,
            date: None,
            is_binding: None,
        })
    }

    /// Its number among those of its kind.
    pub fn number(&self) -> u32 {
        self.key as u32
    }

    /// `None` unless it is a batch.
    pub fn batch_number(&self) -> Option<u32> {
        self.key.try_into().ok()
    }

    pub fn unpack(&self) -> Option<Batch> {
        self.batch_number()?;
        positional::decode(&self.body.unpack()?)
    }

    pub fn unpack_reroute(&self) -> Option<Reroute> {
        self.is_reroute()
            .then(|| positional::decode(&self.body.unpack()?))?
    }

    pub fn is_reroute(&self) -> bool {
        (REROUTE..SUMS).contains(&self.key)
    }

    pub fn is_reopenings(&self) -> bool {
        (REOPENINGS..RECEIPTS).contains(&self.key)
    }

    pub fn is_readings(&self) -> bool {
        (READINGS..REOPENINGS).contains(&self.key)
    }

    /// Whether it only records something, and gives no member flows.
    pub fn is_note(&self) -> bool {
        self.key >= READINGS
    }

    /// What it counts for in the limits on manifests. Notes are no client's doing.
    pub fn manifest_bytes(&self) -> usize {
        if self.is_note() { 0 } else { self.body.len() }
    }

    /// About how long it takes to unpack and go through.
    pub fn work(&self) -> Nanos {
        2_000 + 10 * self.body.plain_len() as u64
    }

    /// What it counts for in the limit on readings.
    fn reading_bytes(&self) -> u64 {
        match self.is_readings() {
            true => self.body.len() as u64 + ENTRY_BYTES,
            false => 0,
        }
    }

    /// `None` for a note, or if it cannot be decoded.
    pub fn expanded_bytes(&self) -> Option<u64> {
        let batch = self.unpack().map(|batch| batch.expanded_bytes());
        (batch.or_else(|| Some(self.unpack_reroute()?.expanded_bytes())))
            .or_else(|| Some(size_of_val(&self.page::<TermList>(SUMS)?.0[..]) as u64))
    }
}

/// About the memory of an entry, beside its body.
const ENTRY_BYTES: u64 = 200;

/// The same for a batch or a reroute at a keeper, whose store indexes it too. The count of coflows covers the first few.
const CALL_BYTES: u64 = 400;
const FREE_CALLS: u32 = 64;

/// A coflow's batches, reroutes and notes, in the order that they were added, and then its pages of sums.
#[derive(Clone, Debug, Default)]
pub struct Log {
    entries: SmallVec<[(Tip, Entry); 1]>,
    /// Positions by key. Most logs have one entry, so the first is left out.
    later: Sparse<BTreeMap<u64, u32>>,
    bytes: usize,
    reading_bytes: u64,
    work: Nanos,
    /// How many entries are no notes.
    calls: u32,
    /// What the first so many entries expand to.
    expanded: (u32, u64),
    /// Its record has gone back, so a drop may be one that the lost quorum overruled. Such a batch has no fate.
    pub doubts_drops: bool,
}

impl Log {
    pub fn len(&self) -> u32 {
        self.entries.len() as u32
    }

    pub fn tip(&self) -> Tip {
        self.tip_at(self.len())
    }

    /// The tip of the first `len` entries.
    pub fn tip_at(&self, len: u32) -> Tip {
        let last = len.min(self.len()).checked_sub(1);
        last.map_or_else(Tip::default, |last| self.entries[last as usize].0)
    }

    pub fn starts_with(&self, tip: Tip) -> bool {
        self.tip_at(tip.len) == tip
    }

    pub fn get(&self, position: u32) -> &Entry {
        &self.entries[position as usize].1
    }

    pub fn position_of(&self, number: u32) -> Option<u32> {
        self.find(number.into())
    }

    pub fn saved_at(&self, batch: u32) -> Option<u32> {
        let is_doubted = self.doubts_drops && self.find(DROPPED + u64::from(batch)).is_some();
        self.find(SAVED + u64::from(batch)).filter(|_| !is_doubted)
    }

    pub fn lost_at(&self, batch: u32) -> Option<u32> {
        self.find(LOST + u64::from(batch))
    }

    pub fn dropped_at(&self, batch: u32) -> Option<u32> {
        (self.find(DROPPED + u64::from(batch))).filter(|_| !self.doubts_drops)
    }

    /// The position of the entry that has this one's kind and number.
    pub fn position_like(&self, entry: &Entry) -> Option<u32> {
        self.find(entry.key)
    }

    pub fn find(&self, key: u64) -> Option<u32> {
        match self.entries.first() {
            Some((_, first)) if first.key == key => Some(0),
            _ => self.later.get(&key).copied(),
        }
    }

    /// Their positions, in order.
    pub fn reroutes(&self) -> Vec<u32> {
        let first = self.entries.first().filter(|(_, first)| first.is_reroute());
        let later = self
            .later
            .range(REROUTE..SUMS)
            .map(|(_, &position)| position);
        let mut positions = Vec::from_iter(first.map(|_| 0).into_iter().chain(later));
        positions.sort_unstable();
        positions
    }

    /// Whether any source has been opened again, and so may have been sent in two versions.
    pub fn has_reopenings(&self) -> bool {
        self.later.range(REOPENINGS..RECEIPTS).next().is_some()
    }

    pub fn has_pages_of_readings(&self, count: usize) -> bool {
        self.later.range(READINGS..REOPENINGS).take(count).count() == count
    }

    pub fn sums(&self, page: u32) -> Option<Vec<SourceSum>> {
        let entry = self.get(self.find(SUMS + u64::from(page))?);
        Some(entry.page::<TermList>(SUMS)?.0)
    }

    pub fn since(&self, len: u32) -> Vec<Entry> {
        (len..self.len()).map(|at| self.get(at).clone()).collect()
    }

    pub fn bytes(&self) -> u64 {
        self.bytes as u64
    }

    /// What its manifests count for in a host's memory.
    pub fn held_bytes(&self) -> u64 {
        self.bytes() + CALL_BYTES * u64::from(self.calls.saturating_sub(FREE_CALLS))
    }

    pub fn held_bytes_with(&self, entry: &Entry) -> u64 {
        self.held_bytes()
            + entry.body.len() as u64
            + CALL_BYTES * u64::from(self.calls >= FREE_CALLS)
    }

    pub fn reading_bytes(&self) -> u64 {
        self.reading_bytes
    }

    /// The [work](Entry::work) of all its entries.
    pub fn work(&self) -> Nanos {
        self.work
    }

    /// The next entry that [`Self::expanded_bytes`] has yet to count.
    pub fn uncounted(&self) -> Option<&Entry> {
        (self.expanded.0 < self.len()).then(|| self.get(self.expanded.0))
    }

    /// Counts that entry. It is unpacked, unless the caller knows what it expands to.
    pub fn count_next(&mut self, known: Option<u64>) {
        if let Some(entry) = self.uncounted() {
            let bytes = known.or_else(|| (!entry.is_note()).then(|| entry.expanded_bytes())?);
            self.expanded = (self.expanded.0 + 1, self.expanded.1 + bytes.unwrap_or(0));
        }
    }

    /// What the entries expand to. Each is unpacked once, and only if this is asked.
    pub fn expanded_bytes(&mut self) -> u64 {
        while self.uncounted().is_some() {
            self.count_next(None);
        }
        self.expanded.1
    }

    pub fn bytes_with(&self, entry: &Entry) -> u64 {
        (self.bytes + entry.body.len()) as u64
    }

    pub fn push(&mut self, entry: Entry) {
        if let position @ 1.. = self.len() {
            self.later.edit(|all| all.insert(entry.key, position));
        }
        self.bytes += entry.manifest_bytes();
        self.reading_bytes += entry.reading_bytes();
        self.work += entry.work();
        self.calls += u32::from(!entry.is_note());
        self.entries.push((self.tip().after(&entry), entry));
    }

    /// Removes the last entry, and returns the tip that it had.
    pub fn pop(&mut self) -> Option<Tip> {
        let (tip, entry) = self.entries.pop()?;
        self.later.edit(|all| all.remove(&entry.key));
        self.bytes -= entry.manifest_bytes();
        self.reading_bytes -= entry.reading_bytes();
        self.work -= entry.work();
        self.calls -= u32::from(!entry.is_note());
        self.expanded = (0, 0);
        Some(tip)
    }
}

impl FromIterator<Entry> for Log {
    fn from_iter<I: IntoIterator<Item = Entry>>(entries: I) -> Self {
        let mut log = Self::default();
        entries.into_iter().for_each(|entry| log.push(entry));
        log
    }
}
