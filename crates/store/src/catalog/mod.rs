//! All that the journal describes: records, the index and the segments' space. A running store
//! and a recovering one change it through the same [`Catalog::apply`].

pub mod format_3;
pub mod format_4;
pub mod history;
pub mod ledger;
pub mod owner;
pub mod records;
pub mod roster;
pub mod salvage;
pub mod space;
pub mod spare;
pub mod update;

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufWriter, Write};

use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tagflow_protocol::{Checksums, Digest, FlowKey, FlowMeta};

use self::history::{Header, State, Version};
use self::records::Records;
use self::space::Space;
use crate::digest::Partial;
use crate::index::{Extent, Flow, FlowRef, Index, STEP_ITEMS, SegmentId, Target};
use crate::random::random;
use crate::segment::scan::LEAST_RANDOM_STREAM;
use crate::segment::table::{Entry, Frame};

/// Each start skips up to this fraction of the segments' numbers that are left (`journal/several-disks.md`).
const SKIPPED_SHARE: SegmentId = 1 << 18;

/// More segments than a store begins before its journal knows of any.
const UNJOURNALED_SEGMENTS: SegmentId = 1 << 16;

/// What the journal has of a removal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Departure {
    /// It ends only when all that the disk has is elsewhere.
    Leaving,
    /// What cannot be read is left behind.
    GivingUp,
    /// Nothing is awaited from the disk.
    Gone,
}

/// An item of the journal. A snapshot is a list of these too.
#[derive(Debug, Serialize, Deserialize)]
pub enum Change<'a> {
    Record {
        key: Bytes,
        value: Option<Bytes>,
    },
    /// Deletes the target's pieces with numbers below `before`, whenever they are indexed.
    Discard {
        target: Target,
        before: u64,
    },
    Frame(Frame),
    Flow {
        key: FlowKey,
        meta: FlowMeta,
        extents: Cow<'a, [Extent]>,
    },
    Segment {
        id: SegmentId,
        end: u32,
    },
    Counters {
        next_piece: u64,
        next_segment: SegmentId,
    },
    /// Of a whole flow, as its extents now are.
    Sums {
        key: FlowKey,
        crc32c: u32,
        digest: Digest,
    },
    Format3Version(format_3::Version),
    /// A copy of an extent takes its place. One of no bytes is an [anchor](Flow::anchor), which a flow
    /// with none takes too. 0.3.0 ignores those.
    Move {
        key: FlowKey,
        from: Extent,
        segment: SegmentId,
        position: u32,
    },
    /// Starts each frame of the journal, with the state that the frame leads to.
    Version(Version),
    Format4Header(Box<format_4::Header>),
    /// Begins, advances or ends the [removal](crate::storage::removal) of the disk with this name.
    Departure {
        disk: String,
        departure: Option<Departure>,
    },
    Header(Cow<'a, Header>),
}

impl Change<'_> {
    pub fn record(key: Vec<u8>, value: Vec<u8>) -> Self {
        let (key, value) = (key.into(), Some(value.into()));
        Self::Record { key, value }
    }

    pub fn moved(key: FlowKey, from: Extent, to: Extent) -> Self {
        Self::Move {
            key,
            from,
            segment: to.segment,
            position: to.position,
        }
    }

    /// What the journal must hold of a flow's sums. Its extents give the CRC alone.
    pub fn sums(key: FlowKey, sums: Option<Checksums>) -> Option<Self> {
        let Checksums { crc32c, digest } = sums?;
        digest.map(|digest| Self::Sums {
            key,
            crc32c,
            digest,
        })
    }

    pub fn encode(&self, out: impl Write) {
        postcard::to_io(self, out).expect("changes can be encoded, and are given room");
    }
}

/// Where a snapshot goes on: after this key.
pub enum Step {
    Records(Option<Bytes>),
    Flows(FlowKey),
}

#[derive(Default)]
pub struct Catalog {
    pub records: Records,
    pub index: Index,
    pub space: Space,
    pub departures: BTreeMap<String, Departure>,
    /// Discards that overtook pieces on their way to the disk, and must still catch them.
    tombstones: FxHashMap<Target, u64>,
    /// Every piece with a lower number is indexed, or never will be.
    pub next_piece: u64,
    /// Past the numbers of this start's segments.
    pub next_segment: SegmentId,
    /// The segments of other starts, each with its end, until its removal is synced. Snapshots name them
    /// that long, or a crash that undid the removal would make news of their frames.
    pub inherited: BTreeMap<SegmentId, u32>,
    /// Past the numbers of all the pieces and discards that it has seen.
    pub unused_piece: u64,
    pub version: Version,
    pub header: Header,
}

impl Catalog {
    pub fn apply(&mut self, change: Change) {
        match change {
            Change::Record { key, value } => self.records.set(&key, value.as_deref()),
            Change::Discard { target, before } => {
                self.remove(target);
                self.unused_piece = self.unused_piece.max(before);
                if before > self.next_piece {
                    self.tombstones.insert(target, before);
                }
            }
            Change::Frame(frame) => self.add_frame(frame),
            Change::Flow { key, meta, extents } => {
                let (meta, _) = self.make_way(key, meta);
                extents.iter().for_each(|extent| self.space.occupy(extent));
                self.index.add(key, meta, &extents, None);
            }
            Change::Sums {
                key,
                crc32c,
                digest,
            } => self.index.set_sums(key, crc32c, digest),
            Change::Segment { id, end } => self.space.extend(id, end),
            Change::Departure { disk, departure } => match departure {
                Some(departure) => _ = self.departures.insert(disk, departure),
                None => _ = self.departures.remove(&disk),
            },
            Change::Counters {
                next_piece,
                next_segment,
            } => {
                (self.next_piece, self.next_segment) = (next_piece, next_segment);
                self.unused_piece = self.unused_piece.max(next_piece);
                self.tombstones.retain(|_, before| *before > next_piece);
                self.tombstones.shrink_to(2 * self.tombstones.len());
            }
            // A journal's reader takes these for itself.
            Change::Format3Version(_)
            | Change::Format4Header(_)
            | Change::Version(_)
            | Change::Header(_) => {}
            Change::Move {
                key,
                from,
                segment,
                position,
            } => {
                let to = Extent {
                    segment,
                    position,
                    ..from
                };
                let takes = |flow: FlowRef| {
                    flow.meta.length == 0 && flow.anchor.as_deref().is_none_or(|it| *it == from)
                };
                if from.length == 0 && self.index.get(key).is_some_and(takes) {
                    self.anchor(key, to);
                } else if self.index.relocate(key, from, to) {
                    self.space.relocate(&from, &to);
                }
            }
        }
    }

    /// The first of the changes that build this catalog from an empty one.
    pub fn begin_snapshot(&self, mut out: impl Write) -> Step {
        Change::Header(Cow::Borrowed(&self.header)).encode(&mut out);
        Change::Counters {
            next_piece: self.next_piece,
            next_segment: self.next_segment,
        }
        .encode(&mut out);
        for (&target, &before) in &self.tombstones {
            Change::Discard { target, before }.encode(&mut out);
        }
        let removed = (self.inherited.iter()).filter(|(id, _)| !self.space.knows(**id));
        for (id, end) in (self.space.ends()).chain(removed.map(|(id, end)| (*id, *end))) {
            Change::Segment { id, end }.encode(&mut out);
        }
        for (disk, &departure) in &self.departures {
            let (disk, departure) = (disk.clone(), Some(departure));
            Change::Departure { disk, departure }.encode(&mut out);
        }
        Step::Records(None)
    }

    /// Some more of them. Returns where to go on, unless they were the last.
    pub fn continue_snapshot(&self, step: Step, out: impl Write) -> Option<Step> {
        // Each integer is a write of its own.
        let mut out = BufWriter::new(out);
        let after = match step {
            Step::Records(after) => match self.snapshot_records(after, &mut out) {
                Some(last) => return Some(Step::Records(Some(last))),
                None => None,
            },
            Step::Flows(after) => Some(after),
        };
        self.snapshot_flows(after, out).map(Step::Flows)
    }

    fn snapshot_records(&self, after: Option<Bytes>, mut out: impl Write) -> Option<Bytes> {
        for (count, (key, value)) in (1..).zip(self.records.after(after.as_deref())) {
            let (key, value) = (
                Bytes::copy_from_slice(key),
                Some(Bytes::copy_from_slice(value)),
            );
            let last = (count == STEP_ITEMS).then(|| key.clone());
            Change::Record { key, value }.encode(&mut out);
            if last.is_some() {
                return last;
            }
        }
        None
    }

    fn snapshot_flows(&self, after: Option<FlowKey>, mut out: impl Write) -> Option<FlowKey> {
        let mut count = 0;
        for (key, flow) in self.index.flows_after(after) {
            let extents = Cow::Borrowed(&flow.extents[..]);
            Change::Flow {
                key,
                meta: flow.meta,
                extents,
            }
            .encode(&mut out);
            if let Some(&at) = flow.anchor.as_deref() {
                Change::moved(key, at, at).encode(&mut out);
            }
            Change::sums(key, flow.sums).inspect(|sums| sums.encode(&mut out));
            count += flow.extents.len().max(1);
            if count >= STEP_ITEMS {
                return Some(key);
            }
        }
        None
    }

    /// The most that a snapshot could take, with every integer at its longest.
    pub fn snapshot_bytes(&self) -> u64 {
        let small = 1 + self.records.iter().len() as u64 + self.space.segment_count();
        let small = small + self.inherited.len() as u64;
        let large = self.index.flow_count() + self.tombstones.len() as u64;
        let names: usize = self.departures.keys().map(|disk| disk.len() + 16).sum();
        self.records.bytes
            + names as u64
            + self.header.most_bytes()
            + 16 * small
            + 64 * large
            + 32 * self.index.extent_count
            + 64 * self.index.flow_count()
            + 96 * self.index.anchor_count
    }

    pub fn state(&self) -> State {
        let (version, header) = (self.version, self.header.clone());
        State { version, header }
    }

    /// A number far from those of all other starts' segments, wherever they are.
    pub fn distant_segment(&self) -> SegmentId {
        let known = self.space.ends().map(|(id, _)| id);
        let least = known.fold(self.next_segment.max(LEAST_RANDOM_STREAM), SegmentId::max);
        let most = (SegmentId::MAX - least) / SKIPPED_SHARE;
        (least + random() % most.max(1)).saturating_add(2 * UNJOURNALED_SEGMENTS)
    }

    /// Whether the start that wrote this journal began that segment. Only then do the numbers in its frames
    /// say anything of this catalog's discards.
    pub fn began(&self, id: SegmentId) -> bool {
        let first = self.header.first_segment;
        let end = (self.next_segment.max(first)).saturating_add(UNJOURNALED_SEGMENTS);
        (first..end).contains(&id)
    }

    /// Of a segment that this start [began](Self::began).
    pub fn extend_segment(&mut self, id: SegmentId, end: u32) {
        self.space.extend(id, end);
        self.next_segment = self.next_segment.max(id.saturating_add(1));
    }

    /// The flows with bytes in any of these segments.
    pub fn flows_in(&self, segments: &BTreeSet<SegmentId>) -> Vec<FlowKey> {
        let is_hit = |flow: &Flow| flow.extents.iter().any(|e| segments.contains(&e.segment));
        let flows = self.index.flows().filter(|(_, flow)| is_hit(flow));
        Vec::from_iter(flows.map(|(key, _)| key))
    }

    fn remove(&mut self, target: Target) {
        self.index
            .remove(target, |extent| self.space.vacate(extent));
    }

    /// Frees some of what large discards have left. Returns whether any is still left.
    pub fn sweep(&mut self) -> bool {
        self.index.sweep(|extent| self.space.vacate(extent))
    }

    /// Whether a discard has overtaken the piece with this number.
    pub fn is_discarded(&self, key: FlowKey, number: u64) -> bool {
        let covers = |target| self.tombstones.get(target).is_some_and(|b| number < *b);
        Target::covering(key).iter().any(covers)
    }

    fn add_frame(&mut self, mut frame: Frame) {
        let mut partials = std::mem::take(&mut frame.partials).into_iter();
        self.extend_segment(frame.segment, frame.end);
        let extents = frame.pieces().map(|(.., extent)| extent);
        self.space.occupy_run(extents.filter(|it| it.length > 0));
        for (number, entry, extent) in frame.pieces() {
            let partial = partials.next();
            let is_discarded = self.is_discarded(entry.key, number);
            if (is_discarded || !self.add_piece(entry, extent, partial)) && extent.length > 0 {
                self.space.vacate(&extent);
            }
        }
        let needed = frame.place().data_bytes + frame.entries.len() * Entry::BYTES;
        let padding = ((frame.end - frame.start) as usize).saturating_sub(needed);
        self.space.add_padding(frame.segment, padding as u64);
        let after = frame.first_piece + frame.entries.len() as u64;
        self.unused_piece = self.unused_piece.max(after);
    }

    /// Returns false if the flow has it: a load that was written twice may be found twice, and a
    /// snapshot may have the frame.
    fn add_piece(&mut self, entry: &Entry, at: Extent, sum: Option<Partial>) -> bool {
        let digest = sum.as_ref().and_then(|sum| sum.finish(entry.meta.length));
        if digest.is_some_and(|digest| self.index.add_whole(entry.key, entry.meta, at, digest)) {
            return true;
        }
        let (meta, flow) = self.make_way(entry.key, entry.meta);
        if flow.is_some_and(|flow| flow.twins(&at).next().is_some()) {
            return false;
        }
        let extent = (at.length > 0).then_some(at);
        self.index.add(entry.key, meta, extent.as_slice(), sum);
        if meta.length == 0 {
            self.anchor(entry.key, at);
        }
        true
    }

    fn anchor(&mut self, key: FlowKey, at: Extent) {
        match self.index.anchor(key, at) {
            Some(old) if old == at => {}
            Some(old) => self.space.relocate(&old, &at),
            None => self.space.occupy(&at),
        }
    }

    /// Removes what `key` has if bytes under `meta` cannot join it. Returns what they make together.
    fn make_way(&mut self, key: FlowKey, meta: FlowMeta) -> (FlowMeta, Option<FlowRef<'_>>) {
        while self.index.is_discarded(key.ticket) && self.sweep() {}
        match self.index.get(key).map(|flow| flow.meta.joined(meta)) {
            Some(Some(joined)) => return (joined, self.index.get(key)),
            Some(None) => self.remove(Target::Flow(key)),
            None => {}
        }
        (meta, None)
    }
}
