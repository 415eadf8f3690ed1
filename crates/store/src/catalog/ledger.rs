//! The catalog, and how far the journal's copies and the reports lag behind it.

use std::collections::VecDeque;
use std::mem::take;

use rustc_hash::FxHashMap;
use tagflow_protocol::Ticket;

use crate::catalog::history::{DiskId, Header, Version};
use crate::catalog::space::Reclaim;
use crate::catalog::update::Update;
use crate::catalog::{Catalog, Change};
use crate::disk::BLOCK;
use crate::event::Event;
use crate::index::{STEP_ITEMS, SegmentId, Target, VolumeId};
use crate::segment::table::Frame;

/// A copy that is further behind than this gets a snapshot instead.
const MOST_UNJOURNALED_BYTES: usize = 16 << 20;

/// A snapshot that is being written beside a volume's commits.
#[derive(Default)]
pub struct Draft {
    /// Once all but its ends is on the disk.
    pub update: Option<Update>,
    /// The encoded changes that it lacks, unless they are too many.
    pub since: Option<Vec<u8>>,
}

#[derive(Default)]
pub struct Ledger {
    pub catalog: Catalog,
    /// For each volume, the encoded changes that its copy lacks, or `None` if it needs a snapshot.
    pub unjournaled: Vec<Option<Vec<u8>>>,
    pub drafts: Vec<Draft>,
    /// Room to encode one change.
    encoded: Vec<u8>,
    /// The bytes of the frames that no copy has, which recovery would have to read.
    pub unjournaled_data_bytes: u64,
    /// Records and discards that have left the queue and are not yet in the catalog, with their tokens.
    pub unapplied: VecDeque<(Change<'static>, Option<u64>)>,
    /// How many records and discards are in the catalog, and how many are synced.
    pub changes_applied: u64,
    changes_synced: u64,
    /// Reports, each with the count of changes that must be synced first.
    tokens: VecDeque<(u64, u64)>,
    /// The same, and with the count of the version that every working copy must have.
    held_back: Vec<(u64, u64, Vec<Event>)>,
    /// The coflows with changes that no frame shows and later pieces count on, each with the count of
    /// the last. A start from a copy that lacked one would mix two versions, or leave a gap.
    unshared: FxHashMap<Ticket, u64>,
    /// The count at which the header last changed, until every working copy has it.
    unshared_header: Option<u64>,
    /// Space to free, each once every working copy has the version with this count.
    pub reclaims: VecDeque<(u64, VolumeId, Reclaim)>,
    /// Bytes that are [kept](crate::segment::hold_name), where the disk had no room for the file that says so.
    pub unmarked_holds: Vec<(VolumeId, SegmentId, u32)>,
    /// Tidyings since holes first waited to be punched.
    pub holes_age: u32,
    /// For each volume, the ID that its directory gets if it needs a new one. No journal's name has it.
    pub unused_ids: Vec<DiskId>,
    /// Each volume's ID, if this start has read it and still uses it.
    pub disk_ids: Vec<Option<DiskId>>,
}

impl Ledger {
    pub fn record(&mut self, change: Change) {
        if let Change::Frame(frame) = &change {
            self.unjournaled_data_bytes += u64::from(frame.end - frame.start);
        }
        self.journal(&change);
        if let Change::Flow { key, .. }
        | Change::Discard {
            target: Target::Flow(key),
            ..
        } = change
            && self.unjournaled.len() > 1
        {
            self.unshared.insert(key.ticket, self.catalog.version.count);
        }
        self.catalog.apply(change);
    }

    /// Changes the header, and so has every copy start again from a snapshot. No piece or record is reported until
    /// every working copy has that, since a start from one that did not could miss a disk unawares.
    pub fn amend(&mut self, change: impl FnOnce(&mut Header)) {
        let before = self.catalog.header.clone();
        change(&mut self.catalog.header);
        if self.catalog.header != before {
            self.unjournaled.fill(None);
            for draft in &mut self.drafts {
                draft.since = None;
            }
            // A new header is a new version.
            self.count_pieces(self.catalog.next_piece);
            self.unshared_header = Some(self.catalog.version.count);
        }
    }

    /// Puts a volume's disk on the roster, or renews an entry of an earlier start.
    pub fn enter(&mut self, volume: VolumeId, path: &str) {
        let Version { start, count } = self.catalog.version;
        let since = Version {
            start,
            count: count + 1,
        };
        let roster = &self.catalog.header.roster;
        let is_renewed =
            |disk| (roster.entries.iter()).any(|it| it.disk == disk && it.since.start == start);
        if let Some(disk) = self.disk_ids[volume]
            && !(roster.has_in_use(disk, path) && is_renewed(disk))
        {
            self.amend(|header| header.roster.enter(disk, path, since));
        }
    }

    /// Strikes off the disks that this start has read and no longer uses, since it has all that they do.
    pub fn strike_off_former(&mut self) {
        let mut former = self.catalog.header.disks.clone();
        former.retain(|&disk| !self.disk_ids.contains(&Some(disk)));
        self.amend(|header| header.roster.strike_off(|it| former.contains(&it)));
    }

    /// Notes that every piece with a lower number is indexed, or never will be.
    pub fn count_pieces(&mut self, next_piece: u64) {
        let next_segment = self.catalog.next_segment;
        self.record(Change::Counters {
            next_piece,
            next_segment,
        });
    }

    fn journal(&mut self, change: &Change) {
        self.catalog.version.count += 1;
        change.encode(&mut self.encoded);
        let drafts = self.drafts.iter_mut().map(|draft| &mut draft.since);
        for copy in self.unjournaled.iter_mut().chain(drafts) {
            (copy.iter_mut()).for_each(|copy| copy.extend_from_slice(&self.encoded));
            copy.take_if(|copy| copy.len() > MOST_UNJOURNALED_BYTES);
        }
        self.encoded.clear();
        self.encoded.shrink_to(16 * BLOCK);
    }

    /// Gives the catalog a step's worth of the unapplied changes.
    pub fn apply_some(&mut self) {
        let (first, extents) = (self.changes_applied, self.catalog.index.extent_count);
        while let Some((change, token)) = self.unapplied.pop_front() {
            self.record(change);
            self.changes_applied += 1;
            (self.tokens).extend(token.map(|token| (self.changes_applied, token)));
            let removed = extents - self.catalog.index.extent_count;
            if self.changes_applied - first + removed >= STEP_ITEMS as u64 {
                return;
            }
        }
        self.unapplied = VecDeque::new();
    }

    /// Indexes a synced frame, and lists the flows that it makes whole.
    pub fn index(&mut self, frame: Frame, events: &mut Vec<Event>) {
        self.record(Change::Frame(frame));
        for event in self.take_completed() {
            if let Event::Whole(key, sums) = event {
                Change::sums(key, Some(sums)).inspect(|sums| self.journal(sums));
            }
            events.push(event);
        }
    }

    pub fn take_completed(&mut self) -> Vec<Event> {
        let completed = take(&mut self.catalog.index.completed).into_iter();
        let whole = |key| Some(Event::Whole(key, self.catalog.index.get(key)?.sums?));
        completed.filter_map(whole).collect()
    }

    /// Gives the events back if `awaits` changes are synced and their coflows have none unshared,
    /// and else keeps them until then.
    pub fn pass(&mut self, awaits: u64, events: Vec<Event>) -> Vec<Event> {
        let unshared = events.iter().filter_map(|event| match event {
            Event::Saved(piece) | Event::Salvaged(piece, _) => self.unshared.get(&piece.key.ticket),
            _ => None,
        });
        let unshared = unshared
            .copied()
            .chain(self.unshared_header)
            .max()
            .unwrap_or(0);
        if awaits <= self.changes_synced && unshared == 0 {
            return events;
        }
        self.held_back.push((awaits, unshared, events));
        Vec::new()
    }

    /// Whether a record's or a piece's report waits for the journal.
    pub fn has_reports(&self) -> bool {
        !self.tokens.is_empty() || !self.held_back.is_empty()
    }

    /// The tokens that can be reported now that some copy has `count` changes.
    pub fn synced(&mut self, count: u64) -> Vec<Event> {
        self.changes_synced = self.changes_synced.max(count);
        let mut events = Vec::new();
        let is_due =
            |it: &mut (u64, u64)| it.0 <= self.changes_synced && self.unshared_header.is_none();
        while let Some((_, token)) = self.tokens.pop_front_if(is_due) {
            events.push(Event::Persisted(token));
        }
        events
    }

    /// What can be reported now that every working copy has the version with `count`.
    pub fn shared(&mut self, count: u64) -> Vec<Event> {
        self.unshared.retain(|_, unshared| *unshared > count);
        self.unshared_header.take_if(|unshared| *unshared <= count);
        let (mut events, synced) = (self.synced(0), self.changes_synced);
        let is_due = |held: &mut (u64, u64, _)| held.0 <= synced && held.1 <= count;
        let due = self.held_back.extract_if(.., is_due);
        events.extend(due.flat_map(|(.., events)| events));
        events
    }

    /// The count of the version that something waits for every working copy to have.
    pub fn awaited_of_all(&self) -> Option<u64> {
        let freed = self.reclaims.back().map(|(count, ..)| count);
        let unshared = self.unshared.values().chain(&self.unshared_header);
        unshared.chain(freed).copied().max()
    }
}
