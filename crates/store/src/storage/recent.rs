//! Frames that were just written, kept for clients that read flows as soon as they are saved.
//! Reading them back would take the disk nearly as long as writing them did.
//!
//! `journal/spark-speed.md` has the measurements behind its numbers.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;

use crate::buffer::Buffer;
use crate::index::{Extent, SegmentId};
use crate::segment::lane::Lane;
use crate::segment::table::Place;

/// The most frames in memory, with those that only a reader still holds. Later ones are left out:
/// readers take the oldest first, so one that lags would never find a frame if those made way.
const MOST_FRAMES: usize = 32;
/// How long a frame waits for its readers.
const LIFE: Duration = Duration::from_secs(1);
/// A store that nobody has read for this long keeps nothing.
const INTEREST: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Recent {
    frames: Vec<Kept>,
    /// Each frame's memory holds a clone.
    in_memory: Arc<()>,
    last_read: Option<Instant>,
}

struct Kept {
    segment: SegmentId,
    place: Range<u32>,
    bytes: Bytes,
    unread: usize,
    lane: Lane,
    since: Instant,
}

struct Counted {
    buffer: Buffer,
    _count: Arc<()>,
}

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        &self.buffer
    }
}

impl Recent {
    /// Offers a written frame, which starts `buffer`. Gives that back if it is not wanted.
    pub fn offer(
        &mut self,
        now: Instant,
        place: Place,
        lane: Lane,
        buffer: Buffer,
    ) -> Option<Buffer> {
        self.expire(now);
        let wanted = self.last_read.is_some_and(|read| now < read + INTEREST);
        if wanted && lane == Lane::Short && self.is_full() {
            // Bulk that nobody reads yet would else keep every place.
            let latest = self.frames.iter().rposition(|it| it.lane == Lane::Bulk);
            latest.map(|at| self.frames.remove(at));
        }
        if !wanted || self.is_full() {
            return Some(buffer);
        }
        let _count = self.in_memory.clone();
        self.frames.push(Kept {
            segment: place.segment,
            place: place.range,
            bytes: Bytes::from_owner(Counted { buffer, _count }),
            unread: place.data_bytes,
            lane,
            since: now,
        });
        None
    }

    fn is_full(&self) -> bool {
        Arc::strong_count(&self.in_memory) > MOST_FRAMES
    }

    /// The frame that has `extent`, and its position in the segment. `wanted` more of its bytes
    /// count as read, and it is let go when all do.
    pub fn read(&mut self, now: Instant, extent: &Extent, wanted: usize) -> Option<(Bytes, usize)> {
        self.last_read = Some(now);
        let at = self.position(extent)?;
        let kept = &mut self.frames[at];
        let found = (kept.bytes.clone(), kept.place.start as usize);
        kept.unread = kept.unread.saturating_sub(wanted);
        if kept.unread == 0 {
            self.frames.remove(at);
        }
        Some(found)
    }

    pub fn has(&self, extent: &Extent) -> bool {
        self.position(extent).is_some()
    }

    fn position(&self, extent: &Extent) -> Option<usize> {
        let has =
            |kept: &Kept| kept.segment == extent.segment && kept.place.contains(&extent.position);
        self.frames.iter().position(has)
    }

    pub fn expire(&mut self, now: Instant) {
        self.frames.retain(|kept| now < kept.since + LIFE);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::buffer::Pool;

    fn offer(recent: &mut Recent, now: Instant, segment: SegmentId) {
        offer_in(recent, now, segment, Lane::Bulk);
    }

    fn offer_in(recent: &mut Recent, now: Instant, segment: SegmentId, lane: Lane) {
        let place = Place {
            segment,
            range: 0..4096,
            data_bytes: 0,
        };
        recent.offer(now, place, lane, Pool::default().take(4096, false));
    }

    fn read(recent: &mut Recent, now: Instant, segment: SegmentId) -> Option<(Bytes, usize)> {
        let extent = Extent {
            offset: 0,
            segment,
            position: 100,
            length: 1,
            checksum: 0,
        };
        recent.read(now, &extent, 1)
    }

    #[test]
    fn frames_are_kept_briefly_and_only_while_someone_reads() {
        let (mut recent, start) = (Recent::default(), Instant::now());
        offer(&mut recent, start, 0);
        assert!(read(&mut recent, start, 0).is_none());
        offer(&mut recent, start, 1);
        offer(&mut recent, start, 2);
        assert!(read(&mut recent, start, 1).is_some());
        assert!(read(&mut recent, start, 1).is_none());
        recent.expire(start + LIFE);
        assert!(read(&mut recent, start, 2).is_none());
        offer(&mut recent, start + INTEREST, 3);
        assert!(read(&mut recent, start + INTEREST, 3).is_none());
    }

    #[test]
    fn a_short_coflows_frame_takes_the_place_of_bulks_latest() {
        let (mut recent, now, short) = (Recent::default(), Instant::now(), MOST_FRAMES as u64);
        read(&mut recent, now, 0);
        (0..short).for_each(|segment| offer(&mut recent, now, segment));
        offer_in(&mut recent, now, short, Lane::Short);
        let missed = (0..=short).filter(|&segment| read(&mut recent, now, segment).is_none());
        assert_eq!(Vec::from_iter(missed), [short - 1]);
    }

    #[test]
    fn frames_that_stalled_readers_hold_count_towards_the_limit() {
        let (mut recent, now) = (Recent::default(), Instant::now());
        read(&mut recent, now, 0);
        let mut pass = |segment| {
            offer(&mut recent, now, segment);
            read(&mut recent, now, segment)
        };
        let held: Vec<_> = (0..100).filter_map(&mut pass).collect();
        assert_eq!(held.len(), MOST_FRAMES);
        drop(held);
        assert!(pass(100).is_some());
    }
}
