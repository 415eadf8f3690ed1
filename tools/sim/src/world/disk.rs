//! One host's disk, with the store's guarantees and no more.
//!
//! Records and discards form one journal, of which a crash keeps a prefix. Pieces form a second
//! log, which the journal can overtake, and are written in rank order. A piece is acknowledged only
//! after the journal entries made before it that concern it. Several disks count as one of their
//! summed rate, since any of them takes what another is too busy for.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use fastrand::Rng;
use rustc_hash::FxHashMap;
use tagflow_protocol::io::{Concern, Piece, StoredFlow};
use tagflow_protocol::transport::Ranges;
use tagflow_protocol::{
    Checksums, CoflowId, Digest, FlowId, FlowKey, FlowMeta, MILLISECOND, Nanos, SECOND, Ticket,
};

use super::{NEVER, Origin};

/// How long a journal entry that nobody waits for may stay unsynced.
const LAZY_SYNC: Nanos = 100 * MILLISECOND;

/// As in the store, the oldest piece goes next once this many have passed it.
const MOST_PASSES: u32 = 16;

#[derive(Clone, Copy, Debug)]
pub struct DiskSpeed {
    pub bytes_per_s: u64,
    pub sync: Nanos,
}

/// What would survive a power cut.
#[derive(Clone, Debug, Default)]
pub struct Image {
    pub records: BTreeMap<Vec<u8>, Arc<[u8]>>,
    pub flows: FxHashMap<Ticket, FxHashMap<FlowId, Replica>>,
    /// The IDs that were written with the flows.
    pub names: BTreeMap<Ticket, CoflowId>,
}

/// A receiver's copy of one flow.
#[derive(Clone, Debug)]
pub struct Replica {
    pub meta: FlowMeta,
    pub held: Ranges,
    /// The version of the source that every byte came from, or `None` for a mixture.
    pub version: Option<u32>,
    /// Where its first piece was read.
    origin: Option<Origin>,
    /// A bit has flipped, which the next read will notice.
    pub damaged: bool,
    /// The store has its digest, or will once it is whole.
    pub digested: bool,
}

/// Stands for that of a flow's bytes, which are those of one version of its source or a mixture.
pub fn digest_of(length: u64, version: Option<u32>) -> Digest {
    let version = version.map_or(u64::MAX, u64::from);
    u128::from(if length == 0 { 0 } else { version }).into()
}

impl Replica {
    /// Every version has the same CRC.
    pub fn sums(&self) -> Option<Checksums> {
        let digest = self
            .digested
            .then(|| digest_of(self.meta.length, self.version));
        (self.held.prefix() == self.meta.length).then_some(Checksums { crc32c: 0, digest })
    }

    /// Its version, if it is whole and no bit has flipped.
    pub fn sound_version(&self) -> Option<u32> {
        self.version
            .filter(|_| !self.damaged && self.sums().is_some())
    }

    /// What its bytes before `end` stand for, if they can be read.
    pub fn read(&self, end: u64) -> Option<Origin> {
        let origin = self
            .origin
            .filter(|_| !self.damaged && end <= self.held.prefix())?;
        Some(Origin {
            version: self.version.unwrap_or(u32::MAX),
            ..origin
        })
    }

    /// Forgets everything from the first gap on, and from `end` on.
    pub fn truncate(&mut self, end: u64) {
        self.held = Ranges::up_to(self.held.prefix().min(end));
    }
}

fn sound_flow(key: FlowKey, replica: &Replica) -> Option<(FlowId, u32)> {
    Some((key.with_copy(0).flow, replica.sound_version()?))
}

/// A piece and where its bytes were read. An empty flow has no origin.
#[derive(Clone, Copy, Debug)]
pub struct Append {
    pub piece: Piece,
    pub origin: Option<Origin>,
}

/// A piece that has reached the platter.
#[derive(Clone, Copy, Debug)]
pub struct Written {
    pub append: Append,
    /// The disk held none of it before.
    pub fresh: bool,
    /// The disk now holds the whole flow.
    pub whole: bool,
    /// The host heard of the sync, which it does not if the piece merely survived a crash.
    pub acknowledged: bool,
}

#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "one exists at a time")]
pub enum Done {
    Record(u64),
    /// The flow was discarded meanwhile if nothing was written.
    Piece(Piece, Option<Written>),
}

enum Entry {
    Record(Vec<u8>, Option<Arc<[u8]>>),
    /// Copies and their ID are hidden at once, and come back if a crash loses the entry.
    Discard(Vec<(FlowKey, Replica)>, Option<(Ticket, CoflowId)>),
}

struct Pending {
    /// When its first bytes came, and its last.
    came: (Nanos, Nanos),
    /// When its sync ends, once its write has begun.
    due: Nanos,
    /// The journal entries up to the last that concerns it.
    after: u64,
    append: Append,
    discarded: bool,
}

/// Group commit: one sync at a time, for everything written before it began.
#[derive(Default)]
struct Syncs {
    latest_start: Option<Nanos>,
}

impl Syncs {
    fn done(&mut self, written: Nanos, sync: Nanos) -> Nanos {
        let start = match self.latest_start {
            Some(start) if start >= written => start,
            Some(start) => written.max(start + sync),
            None => written,
        };
        self.latest_start = Some(start);
        start + sync
    }
}

pub struct Disk {
    pub image: Image,
    pub full: bool,
    /// For now, no read succeeds.
    pub reads_fail: bool,
    /// For now, no write ends.
    pub hangs: bool,
    /// While one of the host's disks is missing, the copies that have bytes on it.
    pub unmounted: Option<BTreeSet<FlowKey>>,
    speed: DiskSpeed,
    journal: VecDeque<(Nanos, Entry)>,
    journal_synced: u64,
    /// When each awaited record is due, the entries up to it, and its token.
    awaited: VecDeque<(Nanos, u64, u64)>,
    journal_syncs: Syncs,
    /// The entries up to the last unsynced one that concerns each coflow, and all of them.
    concerning: FxHashMap<Ticket, u64>,
    concerning_all: u64,
    /// Pieces whose writes have not begun, and those whose have.
    waiting: VecDeque<Pending>,
    passes: u32,
    pieces: VecDeque<Pending>,
    writing_until: Nanos,
    piece_syncs: Syncs,
}

impl Disk {
    pub fn new(speed: DiskSpeed) -> Self {
        Self {
            image: Image::default(),
            full: false,
            reads_fail: false,
            hangs: false,
            unmounted: None,
            speed,
            journal: VecDeque::new(),
            journal_synced: 0,
            awaited: VecDeque::new(),
            journal_syncs: Syncs::default(),
            concerning: FxHashMap::default(),
            concerning_all: 0,
            waiting: VecDeque::new(),
            passes: 0,
            pieces: VecDeque::new(),
            writing_until: 0,
            piece_syncs: Syncs::default(),
        }
    }

    pub fn persist(
        &mut self,
        now: Nanos,
        key: Vec<u8>,
        value: Option<Arc<[u8]>>,
        token: Option<u64>,
    ) {
        self.enter(now, Concern::of(&key), Entry::Record(key, value));
        if let Some(token) = token {
            let due = self.journal_syncs.done(now, self.speed.sync);
            self.awaited.push_back((due, self.journal_made(), token));
        }
    }

    pub fn unmount(&mut self, rng: &mut Rng) {
        let all = self.image.flows.iter();
        let keys = all
            .flat_map(|(&ticket, flows)| flows.keys().map(move |&flow| FlowKey { ticket, flow }));
        let mut keys = BTreeSet::from_iter(keys);
        keys.retain(|_| rng.bool());
        self.unmounted = Some(keys);
    }

    /// Whether a read would get to the copy's bytes, be they sound or not.
    pub fn reaches(&self, key: FlowKey) -> bool {
        !self.reads_fail && self.unmounted.as_ref().is_none_or(|it| !it.contains(&key))
    }

    /// The ticket's copies that no read would get to.
    pub fn unreached(&self, ticket: Ticket) -> Vec<FlowKey> {
        let flows = self
            .image
            .flows
            .get(&ticket)
            .into_iter()
            .flat_map(|it| it.keys());
        let keys = BTreeSet::from_iter(flows.map(|&flow| FlowKey { ticket, flow }));
        keys.into_iter().filter(|&it| !self.reaches(it)).collect()
    }

    /// Whether it may have flows that it cannot read now.
    pub fn is_in_doubt(&self) -> bool {
        self.reads_fail || self.hangs || self.unmounted.is_some()
    }

    pub fn name(&mut self, ticket: Ticket, id: CoflowId) {
        self.image.names.insert(ticket, id);
    }

    /// Queues a piece whose first bytes came at `since`, and whose last came `now`.
    pub fn append(&mut self, now: Nanos, since: Nanos, append: Append) {
        self.begin_writes(now);
        let own = self.concerning.get(&append.piece.key.ticket).copied();
        self.waiting.push_back(Pending {
            came: (since, now),
            due: NEVER,
            after: self.concerning_all.max(own.unwrap_or(0)),
            append,
            discarded: false,
        });
        self.begin_writes(now);
    }

    /// Begins the writes that the disk has been free for by `now`. Some piece is due whenever any
    /// waits, so this needs no deadline of its own.
    fn begin_writes(&mut self, now: Nanos) {
        while self.writing_until <= now || self.pieces.is_empty() {
            let ranks = self.waiting.iter().map(|pending| pending.append.piece.rank);
            let Some((_, best)) = ranks.zip(0..).min() else {
                return;
            };
            let passes = best > 0 && self.passes < MOST_PASSES;
            self.passes = if passes { self.passes + 1 } else { 0 };
            let next = self.waiting.remove(if passes { best } else { 0 });
            let mut next = next.expect("it was just found");
            let writing = u64::from(next.append.piece.length) * SECOND / self.speed.bytes_per_s;
            let (first, last) = next.came;
            self.writing_until = last.max(self.writing_until.max(first) + writing);
            next.due = self.piece_syncs.done(self.writing_until, self.speed.sync);
            self.pieces.push_back(next);
        }
    }

    /// Deletes one flow of a coflow, or all of them. Returns those that were sound, with their versions.
    pub fn discard(
        &mut self,
        now: Nanos,
        ticket: Ticket,
        only: Option<FlowId>,
    ) -> Vec<(FlowId, u32)> {
        for pending in self.pieces.iter_mut().chain(&mut self.waiting) {
            let key = pending.append.piece.key;
            pending.discarded |= key.ticket == ticket && only.is_none_or(|flow| flow == key.flow);
        }
        let mut flows = self.image.flows.remove(&ticket).unwrap_or_default();
        let gone = flows.extract_if(|&flow, _| only.is_none_or(|only| only == flow));
        let gone = Vec::from_iter(gone.map(|(flow, replica)| (FlowKey { ticket, flow }, replica)));
        let sound = gone
            .iter()
            .filter_map(|(key, it)| sound_flow(*key, it))
            .collect();
        if let Some(unmounted) = &mut self.unmounted {
            gone.iter().for_each(|it| _ = unmounted.remove(&it.0));
        }
        let name = only
            .is_none()
            .then(|| self.image.names.remove_entry(&ticket));
        self.enter(
            now,
            Concern::Coflow(ticket),
            Entry::Discard(gone, name.flatten()),
        );
        if !flows.is_empty() {
            self.image.flows.insert(ticket, flows);
        }
        sound
    }

    pub fn next_deadline(&self) -> Nanos {
        if self.hangs {
            return NEVER;
        }
        let lazy = self
            .journal
            .front()
            .map_or(NEVER, |entry| entry.0 + LAZY_SYNC);
        let awaited = self.awaited.front().map_or(NEVER, |awaited| awaited.0);
        let piece = self.pieces.front().filter(|_| !self.full);
        lazy.min(awaited)
            .min(piece.map_or(NEVER, |piece| piece.due))
    }

    /// The next thing whose sync has ended by `now`.
    pub fn poll(&mut self, now: Nanos) -> Option<Done> {
        if self.hangs {
            return None;
        }
        self.begin_writes(now);
        if self
            .journal
            .front()
            .is_some_and(|entry| entry.0 + LAZY_SYNC <= now)
        {
            self.sync_journal(self.journal_made());
        }
        if let Some((_, entries, token)) = self.awaited.pop_front_if(|awaited| awaited.0 <= now) {
            self.sync_journal(entries);
            return Some(Done::Record(token));
        }
        let pending = self
            .pieces
            .pop_front_if(|piece| piece.due <= now && !self.full)?;
        self.sync_journal(pending.after);
        let written = (!pending.discarded).then(|| self.image.write(pending.append, true));
        Some(Done::Piece(pending.append.piece, written))
    }

    /// Keeps a random prefix of each log's unsynced writes, and returns the pieces among them.
    pub fn crash(&mut self, rng: &mut Rng) -> Vec<Written> {
        let mut kept = |unsynced: usize| {
            if rng.bool() {
                0
            } else {
                rng.usize(..=unsynced)
            }
        };
        self.sync_journal(self.journal_synced + kept(self.journal.len()) as u64);
        let pieces = if self.full {
            0
        } else {
            kept(self.pieces.len())
        };
        let pieces = self.pieces.drain(..).take(pieces);
        let written = pieces
            .filter(|pending| !pending.discarded)
            .map(|pending| self.image.write(pending.append, false))
            .collect();
        for (_, entry) in self.journal.drain(..).rev() {
            if let Entry::Discard(gone, name) = entry {
                self.image.names.extend(name);
                for (key, replica) in gone {
                    let flows = self.image.flows.entry(key.ticket).or_default();
                    flows.insert(key.flow, replica);
                }
            }
        }
        self.awaited.clear();
        self.waiting.clear();
        self.concerning.clear();
        self.concerning_all = 0;
        written
    }

    fn enter(&mut self, now: Nanos, concern: Concern, entry: Entry) {
        if self.journal.is_empty() {
            self.concerning.clear();
        }
        self.journal.push_back((now, entry));
        match concern {
            Concern::Nothing => {}
            Concern::Coflow(ticket) => _ = self.concerning.insert(ticket, self.journal_made()),
            Concern::All => self.concerning_all = self.journal_made(),
        }
    }

    fn journal_made(&self) -> u64 {
        self.journal_synced + self.journal.len() as u64
    }

    fn sync_journal(&mut self, entries: u64) {
        while self.journal_synced < entries {
            self.journal_synced += 1;
            match self.journal.pop_front() {
                Some((_, Entry::Record(key, Some(value)))) => {
                    _ = self.image.records.insert(key, value)
                }
                Some((_, Entry::Record(key, None))) => _ = self.image.records.remove(&key),
                _ => {}
            }
        }
    }
}

impl Image {
    pub fn replica(&self, key: FlowKey) -> Option<&Replica> {
        self.flows.get(&key.ticket)?.get(&key.flow)
    }

    /// What it has of a flow, under this coflow's ticket or that of a copy.
    pub fn copies(&self, coflow: Ticket, wanted: FlowId) -> impl Iterator<Item = &Replica> {
        let all = self.flows.iter();
        let its = all.filter(move |it| *it.0 == coflow || it.0.is_copy_of(coflow));
        its.flat_map(move |(&ticket, flows)| {
            let is_it = move |flow| FlowKey { ticket, flow }.with_copy(0).flow == wanted;
            flows.iter().filter(move |it| is_it(*it.0)).map(|it| it.1)
        })
    }

    /// By ticket, each sound flow with its version.
    pub fn sound_flows(&self) -> BTreeMap<Ticket, Vec<(FlowId, u32)>> {
        let sound = |(&ticket, flows): (&Ticket, &FxHashMap<FlowId, Replica>)| {
            let sound = |(&flow, it)| sound_flow(FlowKey { ticket, flow }, it);
            (ticket, flows.iter().filter_map(sound).collect())
        };
        self.flows.iter().map(sound).collect()
    }

    pub fn reread(&mut self, key: FlowKey) -> Option<Checksums> {
        let replica = self.flows.get_mut(&key.ticket)?.get_mut(&key.flow);
        let replica = replica.filter(|replica| !replica.damaged)?;
        replica.digested = true;
        replica.sums()
    }

    /// The flows as a starting host finds them.
    pub fn recover(&mut self) -> Vec<StoredFlow> {
        let mut found = Vec::new();
        for (&ticket, flows) in &mut self.flows {
            for (&flow, replica) in flows {
                replica.truncate(u64::MAX);
                replica.digested &= replica.held.prefix() == replica.meta.length;
                found.push(StoredFlow {
                    key: FlowKey { ticket, flow },
                    meta: replica.meta,
                    durable: replica.held.prefix(),
                    sums: replica.sums(),
                });
            }
        }
        found.sort_by_key(|flow| flow.key);
        found
    }

    fn write(&mut self, append: Append, acknowledged: bool) -> Written {
        let Piece {
            key,
            meta,
            offset,
            length,
            ..
        } = append.piece;
        let version = Some(append.origin.map_or(0, |origin| origin.version));
        let flows = self.flows.entry(key.ticket).or_default();
        let mut first = false;
        let replica = flows.entry(key.flow).or_insert_with(|| {
            first = true;
            Replica {
                meta,
                held: Ranges::default(),
                version,
                origin: append.origin,
                damaged: false,
                digested: true,
            }
        });
        match replica.meta.joined(meta) {
            Some(joined) if replica.version == version => replica.meta = joined,
            joined => (replica.meta, replica.version) = (joined.unwrap_or(meta), None),
        }
        let range = offset..offset + u64::from(length);
        let fresh = match length {
            0 => first,
            _ => replica.held.first_gap(range.clone()) == Some(range.clone()),
        };
        replica.held.insert(range);
        Written {
            append,
            acknowledged,
            fresh,
            whole: replica.held.prefix() == meta.length,
        }
    }
}
