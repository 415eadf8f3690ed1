//! Which parts of the segments are in use, and which can go back to the file system.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::ops::Range;

use rangemap::RangeSet;

use crate::disk::BLOCK;
use crate::index::{Extent, Flow, SegmentId, VolumeId};
use crate::segment::blank::{Allowance, Blanks};
use crate::segment::listed::Listed;
use crate::segment::reused::Layout;
use crate::segment::table::Entry;

/// This fraction of the space is never offered, since headers and padding take some too.
pub const OVERHEAD_SHARE: u64 = 64;

/// Smaller holes, such as those between frames, would cost more in fragments than they free.
const LEAST_HOLE: u32 = 16 << 10;

/// Sparse segments are compacted once that would free this much (`journal/store-space.md`).
const LEAST_COMPACTED_WASTE: u64 = 256 << 10;
/// One compaction takes no further segment once it has this much to move.
const MOST_COMPACTED_BYTES: u64 = 16 << 20;

/// One look for holes takes no further segment once it has walked so many runs of live bytes, since
/// every write waits for it (`journal/many-flows.md`).
const MOST_WALKED: usize = 2_048;

/// Space to give back, once the journal says that it is unused.
#[derive(Debug)]
pub enum Reclaim {
    Remove(SegmentId),
    /// Keeps the file as a blank of this length.
    Reuse(SegmentId, u32),
    RemoveBlank(SegmentId),
    Punch(SegmentId, Vec<Range<u32>>),
}

#[derive(Default)]
struct Segment {
    /// `None` while no disk is known to have its file.
    volume: Option<VolumeId>,
    /// The end of the last indexed frame.
    end: u32,
    /// More frames may follow, so the file must stay even if all of it is unused.
    open: bool,
    /// What a compaction has taken from it, and is yet to be freed.
    moved_bytes: u64,
    /// The bytes that the index points at.
    live: RangeSet<u32>,
    /// How many [anchors](crate::index::Flow::anchor) lie in the blocks that start here.
    anchors: BTreeMap<u32, u32>,
    live_bytes: u64,
    live_extents: u64,
    /// Bytes from here on may be flows that the index has lost, and are never freed.
    kept_from: Option<u32>,
    /// [Only the journal](Listed::is_opaque) can find its flows, until a compaction has moved them.
    is_opaque: bool,
    /// Its file was found, and not made by this start.
    is_adopted: bool,
    /// How many more extents than one start at each of these positions.
    shared: BTreeMap<u32, u32>,
    /// The bytes that take disk space.
    held: RangeSet<u32>,
    held_bytes: u64,
    /// What its frames take besides their pieces and entries, unless a compaction has given up on that.
    padding_bytes: u64,
}

impl Segment {
    fn is_unused(&self) -> bool {
        self.live.is_empty() && self.anchors.is_empty()
    }

    /// The unused ranges that still take some space. They include the holes in them, so that a frame
    /// which is freed in parts is at last seen to be wholly unused.
    fn holes(&self) -> Vec<Range<u32>> {
        let (block, end) = (BLOCK as u32, self.held.last().map_or(0, |last| last.end));
        let takes_space = |gap: &Range<u32>| {
            let free: usize = self.held.gaps(gap).map(|hole| hole.len()).sum();
            gap.len() - free >= LEAST_HOLE as usize
        };
        let mut used = Cow::Borrowed(&self.live);
        (self.anchors.keys()).for_each(|&at| used.to_mut().insert(at..at + 1));
        (used.gaps(&(0..end.min(self.kept_from.unwrap_or(end)))))
            .map(|gap| gap.start.next_multiple_of(block)..gap.end - gap.end % block)
            .filter(|gap| !gap.is_empty() && takes_space(gap))
            .collect()
    }

    /// Where the file system [keeps holes](crate::disk::Disk::keeps_holes), only a compaction is sure to free them.
    fn count_held(&mut self, keeps_holes: bool) {
        self.held_bytes = match keeps_holes {
            true => self.held.last().map_or(0, |last| last.end.into()),
            false => self.held.iter().map(|range| range.len() as u64).sum(),
        };
    }

    /// The most that a compaction writes for it.
    fn compacted_bytes(&self) -> u64 {
        self.needed_bytes() + 2 * BLOCK as u64
    }

    fn needed_bytes(&self) -> u64 {
        self.live_bytes + self.live_extents * Entry::BYTES as u64
    }

    /// What a compaction would free.
    fn waste(&self) -> u64 {
        let waste = self.held_bytes.saturating_sub(self.needed_bytes());
        self.kept_from.map_or(waste, |_| 0)
    }

    /// Most of its space holds nothing, so a copy of the rest frees more than it moves.
    fn is_sparse(&self) -> bool {
        self.waste() > self.live_bytes
    }
}

fn block_of(extent: &Extent) -> u32 {
    extent.position - extent.position % BLOCK as u32
}

/// Returns whether there was a count to lower.
fn count_down(counts: &mut BTreeMap<u32, u32>, at: u32) -> bool {
    let count = counts.remove(&at);
    counts.extend(count.filter(|count| *count > 1).map(|it| (at, it - 1)));
    count.is_some()
}

#[derive(Default)]
pub struct Space {
    segments: BTreeMap<SegmentId, Segment>,
    /// Segments that have lost bytes or been closed since the last look.
    changed: BTreeSet<SegmentId>,
    /// Segments that are still needed, and may have holes to punch.
    thinned: BTreeSet<SegmentId>,
    /// Closed segments that were sparse even after that.
    sparse: BTreeSet<SegmentId>,
    /// The bytes that have fallen out of use since holes were last punched.
    pub vacated_bytes: u64,
    /// Of all the segments.
    pub moved_bytes: u64,
    /// Some empty flows have no anchor on any disk, and the next compaction is to write theirs.
    pub lacks_anchors: bool,
    /// The log has said that the rewrite of opaque segments waits for room.
    pub has_told_of_rewrite: bool,
    /// The segments that only the journal describes, until each is removed.
    opaque: BTreeSet<SegmentId>,
    /// Of the reused segments, until the [files](crate::segment::salt_name) that have them are removed.
    pub salts: BTreeMap<SegmentId, u64>,
    held_bytes: Vec<u64>,
    pub blanks: Blanks,
    /// The segments with more padding than the room allows for, each with its bytes, and their sum.
    padded: BTreeMap<SegmentId, u64>,
    padded_bytes: u64,
}

impl Space {
    pub fn segment_count(&self) -> u64 {
        self.segments.len() as u64
    }

    pub fn opaque_count(&self) -> u64 {
        self.opaque.len() as u64
    }

    /// Each segment, with the end of its last indexed frame.
    pub fn ends(&self) -> impl Iterator<Item = (SegmentId, u32)> {
        self.segments.iter().map(|(id, segment)| (*id, segment.end))
    }

    pub fn end(&self, id: SegmentId) -> u32 {
        self.segments.get(&id).map_or(0, |segment| segment.end)
    }

    pub fn knows(&self, id: SegmentId) -> bool {
        self.segments.contains_key(&id)
    }

    /// Whether a disk has the extent's file, and that goes as far.
    pub fn has_file_of(&self, extent: &Extent) -> bool {
        let segment = (self.segments.get(&extent.segment)).filter(|it| it.volume.is_some());
        let last = segment.and_then(|it| it.held.last());
        last.is_some_and(|last| last.end >= extent.place().end)
    }

    /// The same, and no hole has been punched in the extent.
    pub fn is_intact(&self, extent: &Extent) -> bool {
        let has_hole = |it: &Segment| it.held.gaps(&extent.place()).next().is_some();
        self.has_file_of(extent) && !has_hole(&self.segments[&extent.segment])
    }

    /// Whether it is an empty flow that no disk names, as when 0.3.0 has freed its frame.
    pub fn is_adrift(&self, flow: &Flow) -> bool {
        let anchor = flow.anchor.as_ref();
        flow.meta.length == 0 && anchor.is_none_or(|it| self.volume_of(it.segment).is_none())
    }

    pub fn volume_of(&self, id: SegmentId) -> Option<VolumeId> {
        self.segments.get(&id)?.volume
    }

    fn on(&self, volume: VolumeId) -> impl Iterator<Item = (&SegmentId, &Segment)> {
        (self.segments.iter()).filter(move |(_, segment)| segment.volume == Some(volume))
    }

    /// The closed segments of a volume that are in use, each with the most that a move of it writes.
    pub fn movable_on(&self, volume: VolumeId) -> impl Iterator<Item = (SegmentId, u64)> {
        let movable = self
            .on(volume)
            .filter(|(_, it)| !it.open && !it.is_unused());
        movable.map(|(id, it)| (*id, it.compacted_bytes()))
    }

    /// Whether a segment or a blank of this volume is yet to be removed.
    pub fn has_unused_on(&self, volume: VolumeId) -> bool {
        (self.on(volume)).any(|(_, it)| it.is_unused() && it.kept_from.is_none())
            || self.blanks.bytes_on(volume) > 0
    }

    pub fn keeps_any_on(&self, volume: VolumeId) -> bool {
        self.on(volume).any(|(_, it)| it.kept_from.is_some())
    }

    /// Counts a volume's segments as on no disk, and returns them.
    pub fn lose_all_on(&mut self, volume: VolumeId) -> BTreeSet<SegmentId> {
        let own = BTreeSet::from_iter(self.on(volume).map(|(id, _)| *id));
        own.iter().for_each(|&id| self.place(id, None));
        own
    }

    /// The segments of a volume that are in use, each with the last of those bytes.
    pub fn in_use_on(&self, volume: VolumeId) -> Vec<(SegmentId, u32)> {
        let own = self.on(volume);
        let last = |it: &Segment| {
            let anchor = it.anchors.keys().next_back().copied();
            it.live.last().map(|run| run.end - 1).or(anchor)
        };
        Vec::from_iter(own.filter_map(|(id, segment)| Some((*id, last(segment)?))))
    }

    pub fn uses(&self, id: SegmentId) -> bool {
        self.segments.get(&id).is_some_and(|it| !it.is_unused())
    }

    /// Whether a segment that is in use passes this test of its number and volume.
    pub fn uses_any(&self, test: impl Fn(SegmentId, Option<VolumeId>) -> bool) -> bool {
        (self.segments.iter()).any(|(id, it)| !it.is_unused() && test(*id, it.volume))
    }

    pub fn held_bytes(&self, volume: VolumeId) -> u64 {
        self.held_bytes.get(volume).copied().unwrap_or(0) + self.blanks.bytes_on(volume)
    }

    /// Makes a change to where a segment is, or to what it holds.
    fn edit(&mut self, id: SegmentId, change: impl FnOnce(&mut Segment)) {
        let segment = self.segments.entry(id).or_default();
        if let Some(volume) = segment.volume {
            self.held_bytes[volume] -= segment.held_bytes;
        }
        change(segment);
        if let Some(volume) = segment.volume {
            let volumes = self.held_bytes.len().max(volume + 1);
            self.held_bytes.resize(volumes, 0);
            self.held_bytes[volume] += segment.held_bytes;
        }
    }

    /// Notes which volume has a segment's file, if any does.
    pub fn place(&mut self, id: SegmentId, volume: Option<VolumeId>) {
        self.edit(id, |segment| segment.volume = volume);
        if volume.is_none() {
            self.set_padding(id, 0);
            self.settle_moves(id);
            self.sparse.remove(&id);
        }
    }

    /// Notes that a segment's frames are indexed up to `end`.
    pub fn extend(&mut self, id: SegmentId, end: u32) {
        self.blanks.fill(id, end);
        self.edit(id, |segment| {
            segment.open = true;
            if end > segment.end {
                segment.held.insert(segment.end..end);
                segment.held_bytes += u64::from(end - segment.end);
                segment.end = end;
            }
        });
    }

    pub fn note_salt(&mut self, id: SegmentId, layout: Layout) {
        self.salts.extend(layout.salt().map(|salt| (id, salt)));
    }

    pub fn layout(&self, id: SegmentId) -> Layout {
        (self.salts.get(&id)).map_or(Layout::Fresh, |&salt| Layout::Reused { salt })
    }

    /// Closes a segment whose file was found, and takes the file system's word for its space.
    pub fn adopt(&mut self, id: SegmentId, volume: VolumeId, file: &Listed) {
        let fit = |at: u64| at.min(u32::MAX.into()) as u32;
        let ranges = file.allocated.iter().map(|r| fit(r.start)..fit(r.end));
        let is_opaque = file.is_opaque && file.kept_from.is_none();
        self.opaque.extend(is_opaque.then_some(id));
        self.note_salt(id, file.layout);
        self.edit(id, |segment| {
            (segment.volume, segment.kept_from) = (Some(volume), file.kept_from);
            (segment.is_opaque, segment.is_adopted) = (is_opaque, true);
            segment.held = ranges.filter(|range| !range.is_empty()).collect();
            segment.count_held(file.keeps_holes);
        });
        self.set_padding(id, self.segments[&id].waste());
        self.close(id);
    }

    /// Forgets the segments that no disk has and nothing points at.
    pub fn forget_absent(&mut self) {
        let is_void = |segment: &Segment| segment.volume.is_none() && segment.is_unused();
        let void = self.segments.iter().filter(|(_, segment)| is_void(segment));
        (Vec::from_iter(void.map(|(id, _)| *id)).into_iter()).for_each(|id| self.forget(id));
    }

    pub fn close(&mut self, id: SegmentId) {
        if let Some(length) = self.blanks.close(id) {
            // What is left of its blank is now a hole like any other.
            self.edit(id, |segment| {
                segment.held.insert(segment.end..length);
                segment.held_bytes += u64::from(length - segment.end);
            });
        }
        self.segments.entry(id).or_default().open = false;
        self.changed.insert(id);
    }

    pub fn close_all_on(&mut self, volume: VolumeId) {
        let own = self.on(volume);
        (Vec::from_iter(own.map(|(id, _)| *id)).into_iter()).for_each(|id| self.close(id));
    }

    /// Whether an open segment has nothing in use, or is worth compacting.
    pub fn is_wasteful(&self, id: SegmentId) -> bool {
        self.segments.get(&id).is_none_or(|segment| {
            segment.is_unused() || (segment.is_sparse() && segment.waste() >= LEAST_COMPACTED_WASTE)
        })
    }

    /// Whether it is about to be punched, which would hold up its writes, or must be squeezed.
    pub fn is_in_the_way(&self, id: SegmentId, punching: bool, squeezing: bool) -> bool {
        (punching && self.thinned.contains(&id)) || (squeezing && self.padded.contains_key(&id))
    }

    pub fn occupy(&mut self, extent: &Extent) {
        let segment = self.segments.entry(extent.segment).or_default();
        if extent.length == 0 {
            *segment.anchors.entry(block_of(extent)).or_default() += 1;
        } else if segment.live.contains(&extent.position) {
            *segment.shared.entry(extent.position).or_default() += 1;
            return;
        } else {
            segment.live.insert(extent.place());
        }
        segment.live_bytes += u64::from(extent.length);
        segment.live_extents += 1;
    }

    /// The same for extents that lie end to end, at the cost of one.
    pub fn occupy_run(&mut self, extents: impl Iterator<Item = Extent> + Clone) {
        let join = |run: Extent, next: Extent| Extent {
            length: run.length + next.length,
            ..run
        };
        let is_free = |run: &Extent| !self.segments[&run.segment].live.overlaps(&run.place());
        match extents.clone().reduce(join).filter(is_free) {
            Some(run) => {
                self.occupy(&run);
                let segment = self.segments.entry(run.segment).or_default();
                segment.live_extents += extents.count() as u64 - 1;
            }
            None => extents.for_each(|extent| self.occupy(&extent)),
        }
    }

    pub fn vacate(&mut self, extent: &Extent) {
        if let Some(segment) = self.segments.get_mut(&extent.segment) {
            if extent.length == 0 {
                count_down(&mut segment.anchors, block_of(extent));
            } else if count_down(&mut segment.shared, extent.position) {
                return;
            } else {
                segment.live.remove(extent.place());
            }
            segment.live_bytes = segment.live_bytes.saturating_sub(extent.length.into());
            segment.live_extents = segment.live_extents.saturating_sub(1);
            self.changed.insert(extent.segment);
            self.vacated_bytes += u64::from(extent.length);
        }
    }

    pub fn relocate(&mut self, from: &Extent, to: &Extent) {
        self.vacate(from);
        self.occupy(to);
        if let Some(old) = (self.segments.get_mut(&from.segment)).filter(|it| it.volume.is_some()) {
            let bytes = u64::from(from.length) + Entry::BYTES as u64;
            old.moved_bytes += bytes;
            self.moved_bytes += bytes;
        }
    }

    fn settle_moves(&mut self, id: SegmentId) {
        let segment = self.segments.get_mut(&id);
        self.moved_bytes -= segment.map_or(0, |it| take(&mut it.moved_bytes));
    }

    fn forget(&mut self, id: SegmentId) {
        self.place(id, None);
        self.segments.remove(&id);
        self.opaque.remove(&id);
        for set in [&mut self.changed, &mut self.thinned, &mut self.sparse] {
            set.remove(&id);
        }
    }

    pub fn has_changed(&self) -> bool {
        !self.changed.is_empty()
    }

    pub fn may_have_holes(&self) -> bool {
        !self.thinned.is_empty()
    }

    /// Lists the segments that have fallen out of use, which it counts as free or as blanks, and with
    /// `punch` the unused parts of the others, which count until [`Space::punched`].
    pub fn take_reclaims(&mut self, punch: bool, blanks: Allowance) -> Vec<(VolumeId, Reclaim)> {
        let mut reclaims = Vec::new();
        for id in take(&mut self.changed) {
            let segment = &self.segments[&id];
            if !segment.is_unused() || segment.open || segment.kept_from.is_some() {
                self.thinned.insert(id);
            } else if let Some(volume) = segment.volume {
                // An absent one stays known, or its frames would be news when its disk returns.
                let is_whole = (segment.held.get(&0)).is_some_and(|run| run.end >= blanks.length);
                let reclaim = match is_whole
                    && !segment.is_adopted
                    && self.blanks.offer(volume, id, blanks)
                {
                    true => Reclaim::Reuse(id, blanks.length),
                    false => Reclaim::Remove(id),
                };
                reclaims.push((volume, reclaim));
                self.forget(id);
            }
        }
        if punch {
            let mut walked = 0;
            while walked < MOST_WALKED
                && let Some(id) = self.thinned.pop_first()
            {
                let segment = &self.segments[&id];
                walked += segment.live.len() + segment.anchors.len();
                match (segment.volume, segment.holes()) {
                    (Some(volume), holes) if !holes.is_empty() => {
                        reclaims.push((volume, Reclaim::Punch(id, holes)));
                    }
                    _ => self.review(id),
                }
            }
            // That brings the next look at once.
            self.changed.extend(self.thinned.first());
        }
        if self.thinned.is_empty() {
            self.vacated_bytes = 0;
        }
        reclaims
    }

    /// Counts as free those of a segment's holes that could be punched.
    pub fn punched(&mut self, id: SegmentId, holes: &[Range<u32>], keeps_holes: bool) {
        if self.knows(id) {
            self.edit(id, |segment| {
                (holes.iter()).for_each(|hole| segment.held.remove(hole.clone()));
                segment.count_held(keeps_holes);
            });
            self.review(id);
        }
    }

    /// All that punches can free of it is free.
    fn review(&mut self, id: SegmentId) {
        self.settle_moves(id);
        self.add_padding(id, 0);
        self.offer(id);
    }

    /// Offers a segment for compaction, if it is worth that.
    pub fn offer(&mut self, id: SegmentId) {
        let is_due =
            |it: &Segment| it.volume.is_some() && !it.open && (it.is_sparse() || it.is_opaque);
        if self.segments.get(&id).is_some_and(is_due) {
            self.sparse.insert(id);
        }
    }

    pub fn is_worth_compacting(&self) -> bool {
        let mut waste = 0;
        self.lacks_anchors
            || self.sparse.iter().any(|id| {
                waste += self.segments[id].waste();
                waste >= LEAST_COMPACTED_WASTE || self.segments[id].is_opaque
            })
    }

    /// The room that the smallest of the [opaque](Listed::is_opaque) segments that wait would take.
    pub fn least_rewrite_bytes(&self) -> Option<u64> {
        let waiting = self.sparse.iter().map(|id| &self.segments[id]);
        (waiting
            .filter(|it| it.is_opaque)
            .map(Segment::compacted_bytes))
        .min()
    }

    pub fn add_padding(&mut self, id: SegmentId, bytes: u64) {
        let before = self.segments.get(&id).map_or(0, |it| it.padding_bytes);
        self.set_padding(id, before + bytes);
    }

    pub fn set_padding(&mut self, id: SegmentId, bytes: u64) {
        self.padded_bytes -= self.padded.remove(&id).unwrap_or(0);
        if let Some(segment) = self.segments.get_mut(&id) {
            segment.padding_bytes = bytes.min(segment.waste());
            if segment.padding_bytes > segment.needed_bytes() / OVERHEAD_SHARE {
                self.padded.insert(id, segment.padding_bytes);
                self.padded_bytes += segment.padding_bytes;
            }
        }
    }

    /// Gives up on the padding of a volume's segments.
    pub fn forget_padding(&mut self, volume: VolumeId) {
        let own = self
            .padded
            .keys()
            .filter(|id| self.segments[id].volume == Some(volume));
        (Vec::from_iter(own.copied()).into_iter()).for_each(|id| self.set_padding(id, 0));
    }

    /// The padding that compactions can win back, if that is worth one.
    pub fn padded_bytes(&self) -> u64 {
        Some(self.padded_bytes)
            .filter(|&it| it >= LEAST_COMPACTED_WASTE)
            .unwrap_or(0)
    }

    fn squeezable(&self) -> impl Iterator<Item = (SegmentId, &Segment)> {
        let padded = self.padded.keys().map(|id| (*id, &self.segments[id]));
        padded.filter(|(_, it)| !it.open && !it.is_unused())
    }

    pub fn can_squeeze(&self) -> bool {
        self.squeezable().next().is_some()
    }

    /// Offers the most padded segments for one compaction, and gives up on those that it could not move.
    pub fn squeeze(&mut self, room: u64, answers: impl Fn(VolumeId) -> bool) {
        let cost = |it: &Segment| it.needed_bytes() * OVERHEAD_SHARE / it.padding_bytes;
        let mut ranked = Vec::from_iter(self.squeezable().map(|(id, it)| (cost(it), id)));
        ranked.sort_unstable();
        let mut bytes = 0;
        for (_, id) in ranked {
            let segment = &self.segments[&id];
            if segment.compacted_bytes() > room || !segment.volume.is_some_and(&answers) {
                self.set_padding(id, 0);
            } else if bytes < MOST_COMPACTED_BYTES {
                bytes += segment.compacted_bytes();
                self.sparse.insert(id);
            }
        }
    }

    /// The segments to compact next, of those on volumes that `answer`, and the `room` that this takes.
    /// It stops at `enough` bytes. Each is offered again only after it has changed.
    pub fn take_sparse(
        &mut self,
        room: u64,
        enough: u64,
        answers: impl Fn(VolumeId) -> bool,
    ) -> (BTreeSet<SegmentId>, u64) {
        let mut bytes = 0;
        let taken = self.sparse.extract_if(.., |id| {
            let segment = &self.segments[id];
            // Where holes cannot be punched, to move a part would only take more space.
            let more = bytes + segment.compacted_bytes();
            let fits = bytes < enough.min(MOST_COMPACTED_BYTES) && more <= room;
            let is_taken = fits && segment.volume.is_some_and(&answers);
            bytes = if is_taken { more } else { bytes };
            is_taken
        });
        (taken.collect(), bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holes_among_very_many_flows_are_found_a_segment_at_a_time() {
        let mut space = Space::default();
        for id in 0..3 {
            let runs = (0..MOST_WALKED as u32).map(|n| n << 15..(n << 15) + 1);
            space.place(id, Some(0));
            space.extend(id, 1 << 27);
            space.edit(id, |segment| segment.live = runs.collect());
            space.close(id);
        }
        for id in 0..3 {
            assert!(space.has_changed());
            let found = space.take_reclaims(true, Allowance::default());
            assert!(matches!(found[..], [(0, Reclaim::Punch(of, _))] if of == id));
        }
        assert!(!space.has_changed() && !space.may_have_holes());
    }
}
