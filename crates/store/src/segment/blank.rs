//! Files of freed segments, kept briefly as *blanks* for the next segments to [overwrite](crate::segment::reused).
//! That spares the file system freeing their space and allocating it again (`journal/store-reuse.md`).
//!
//! A blank counts as held until it is overwritten or removed, so no promise of room rests on it.

use std::io;
use std::time::{Duration, Instant};

use crate::buffer::Pool;
use crate::disk::{Access, BLOCK, Disk};
use crate::index::{SegmentId, VolumeId};
use crate::random::random;
use crate::segment;
use crate::segment::{primed, reused};

/// It does not match `segment-*`, since a blank has nothing to move or to recover.
pub const PREFIX: &str = "blank-";

/// Released space that has not been overwritten by then goes back to the file system.
pub const LIFE: Duration = Duration::from_secs(3);
const MOST_BLANKS: usize = 64;

/// `former` is the segment that the file has held.
pub fn name(former: SegmentId) -> String {
    format!("{PREFIX}{former:08}")
}

/// Makes a blank of a freed segment. It is on the disk, with its name and its salt, before any frame
/// overwrites it.
pub fn make(disk: &dyn Disk, pool: &Pool, former: SegmentId, length: u32) -> io::Result<()> {
    let name = name(former);
    disk.rename(&segment::name(former), &name)?;
    disk.sync()?;
    let file = disk.open(&name, Access::Write)?;
    // A reader or a backup that has the file must go on seeing the old bytes.
    file.check_sole_use()?;
    file.truncate(length.into())?;
    let mut buffer = pool.take(2 * BLOCK, false);
    file.write_at(reused::empty(&mut buffer, random()), 0)?;
    file.sync()
}

/// What may be kept at one moment.
#[derive(Clone, Copy, Default)]
pub struct Allowance {
    /// Of each blank. A shorter segment makes none.
    pub length: u32,
    pub total_bytes: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Unmade,
    Ready,
    /// It is this open segment's file.
    Taken(SegmentId),
}

struct Blank {
    volume: VolumeId,
    /// The segment that its file has held, or the one that it was primed for.
    former: SegmentId,
    state: State,
    length: u32,
    /// How much of it the new segment counts as its own.
    filled: u32,
    until: Instant,
}

impl Blank {
    /// With room for the last end mark.
    fn bytes(&self) -> u64 {
        (self.length.saturating_sub(self.filled))
            .max(BLOCK as u32)
            .into()
    }
}

/// Oldest first.
#[derive(Default)]
pub struct Blanks(Vec<Blank>);

impl Blanks {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn bytes_on(&self, volume: VolumeId) -> u64 {
        let own = self.0.iter().filter(|it| it.volume == volume);
        own.map(Blank::bytes).sum()
    }

    fn bytes(&self) -> u64 {
        self.0.iter().map(Blank::bytes).sum()
    }

    /// Returns whether a blank is to be [made](make) of this segment.
    pub fn offer(&mut self, volume: VolumeId, former: SegmentId, allowance: Allowance) -> bool {
        let fits = self.0.len() < MOST_BLANKS
            && self.bytes() + u64::from(allowance.length) < allowance.total_bytes;
        self.0.extend(fits.then(|| Blank {
            volume,
            former,
            state: State::Unmade,
            length: allowance.length,
            filled: 0,
            until: Instant::now() + LIFE,
        }));
        fits
    }

    /// Counts a [primed](super::primed) segment's file as a blank of `length`, which lives while it is written.
    /// Returns false if that would take more than `total_bytes` in all.
    pub fn prime(
        &mut self,
        volume: VolumeId,
        id: SegmentId,
        length: u32,
        total_bytes: u64,
    ) -> bool {
        if self.bytes() + u64::from(primed::STEP_BYTES) >= total_bytes {
            return false;
        }
        match self.0.iter_mut().find(|it| it.former == id) {
            Some(blank) => blank.length = length,
            None => self.0.push(Blank {
                volume,
                former: id,
                state: State::Taken(id),
                length,
                filled: 0,
                until: Instant::now() + LIFE,
            }),
        }
        true
    }

    pub fn note_made(&mut self, former: SegmentId) {
        for blank in self.0.iter_mut().filter(|it| it.former == former) {
            blank.state = State::Ready;
        }
    }

    pub fn forget(&mut self, former: SegmentId) {
        self.0.retain(|it| it.former != former);
    }

    /// Gives the new segment `id` a blank, and returns the number in its name.
    pub fn take(&mut self, volume: VolumeId, id: SegmentId) -> Option<SegmentId> {
        let is_ready = |it: &&mut Blank| it.volume == volume && it.state == State::Ready;
        let blank = self.0.iter_mut().rfind(is_ready)?;
        blank.state = State::Taken(id);
        Some(blank.former)
    }

    pub fn fill(&mut self, id: SegmentId, end: u32) {
        for blank in self.0.iter_mut().filter(|it| it.state == State::Taken(id)) {
            blank.filled = blank.filled.max(end);
            if blank.former == id {
                blank.until = Instant::now() + LIFE;
            }
        }
    }

    /// Returns the length of a closed segment's file, if that was a blank.
    pub fn close(&mut self, id: SegmentId) -> Option<u32> {
        let at = self.0.iter().position(|it| it.state == State::Taken(id))?;
        let blank = self.0.remove(at);
        Some(blank.filled + blank.bytes() as u32)
    }

    /// Ends the blanks that are too old, or all if they exceed `total_bytes`. Returns the unused ones, to be
    /// removed, and the segments that have the others, to be closed.
    pub fn expire(&mut self, total_bytes: u64) -> (Vec<(VolumeId, SegmentId)>, Vec<SegmentId>) {
        let (now, are_too_many) = (Instant::now(), self.bytes() > total_bytes);
        let (mut unused, mut open) = (Vec::new(), Vec::new());
        for blank in self.0.iter().filter(|it| are_too_many || it.until <= now) {
            match blank.state {
                State::Unmade => {}
                State::Ready => unused.push((blank.volume, blank.former)),
                State::Taken(id) => open.push(id),
            }
        }
        for &(_, former) in &unused {
            self.forget(former);
        }
        (unused, open)
    }
}
