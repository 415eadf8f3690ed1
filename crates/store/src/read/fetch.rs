//! Brings extents from the disks, or from frames that are still in memory, and checks them.
//!
//! `journal/store-reading.md` has the measurements behind its numbers.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::RecvTimeoutError;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tagflow_protocol::FlowKey;

use crate::buffer::{BUFFER_BYTES, Buffer, POOLED_BYTES, Pool};
use crate::directory::watch::{self, HUNG_TICKS, PATIENT_TICKS};
use crate::disk::{Access, BLOCK, File};
use crate::errand::Errands;
use crate::index::{Extent, SegmentId, VolumeId};
use crate::read::neighbourhood::{NEIGHBOURHOOD, ReadAhead};
use crate::segment::table::Entry;
use crate::storage::doubt::MISSING;
use crate::storage::stall::{Progress, Spot};
use crate::storage::volume::Volume;
use crate::storage::{Storage, replace};
use crate::{frame, segment};

/// How often a read that takes long looks whether its disk hangs.
const LOOK_PERIOD: Duration = Duration::from_millis(1_000 / LOOKS_PER_TICK as u64);
const LOOKS_PER_TICK: u32 = 4;
const PROBE_TICKS: u32 = 2;

/// Reading through a gap of this size is quicker than a second read: from a disk, and from the page cache.
const MOST_GAP: usize = 16 << 10;
const MOST_CACHED_GAP: usize = 4 << 10;

/// Flows that arrive together lie interleaved, and a disk runs out of operations long before it
/// runs out of bytes. So a call that needs several reads, of under this size on average, brings
/// whole neighbourhoods into the page cache, where the calls for the other flows find them.
/// So does a call whose reads would be mostly gaps.
const LEAST_DIRECT_READ: usize = 96 << 10;
const LEAST_SCATTERED_READS: usize = 4;

/// This many bytes are worth a huge page, which a disk fills several times as fast.
const LEAST_HUGE: usize = BUFFER_BYTES / 4;

/// Why a read gave no bytes.
#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    /// The stored copy is gone, short or corrupt, and must be fetched again.
    #[error("the saved copy {reason}")]
    Damaged { key: FlowKey, reason: String },
    /// The process is short of memory or descriptors, the store has stopped, or its only disk hangs,
    /// which is of the kind `TimedOut`. The copy may be sound.
    #[error("cannot read the saved copy: {0}")]
    Busy(io::Error),
}

/// Where a read may find its bytes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Medium {
    Any,
    /// A sound copy in memory says nothing of what a restart would find.
    Device,
}

/// An extent that must be read and checked whole, for the part of it that is wanted.
#[derive(Clone)]
pub struct Need {
    pub key: FlowKey,
    pub extent: Extent,
    pub wanted: Range<usize>,
}

impl Need {
    fn place(&self) -> Range<usize> {
        let Range { start, end } = self.extent.place();
        start as usize..end as usize
    }

    fn blocks(&self) -> Range<usize> {
        blocks_of(&self.place())
    }

    /// Checks the extent in `window`, which holds its segment from `start` on, and returns where
    /// the wanted bytes are in it.
    fn check(&self, window: &[u8], start: usize) -> Result<Range<usize>, ReadError> {
        let at = self.extent.position as usize - start;
        let bytes = window.get(at..at + self.extent.length as usize);
        if frame::checksum(bytes.ok_or_else(|| self.damaged("is cut short"))?)
            != self.extent.checksum
        {
            return Err(self.damaged("fails its checksum"));
        }
        Ok(at + self.wanted.start..at + self.wanted.end)
    }

    fn damaged(&self, what: impl std::fmt::Display) -> ReadError {
        let (name, position) = (segment::name(self.extent.segment), self.extent.position);
        ReadError::Damaged {
            key: self.key,
            reason: format!("{what} at byte {position} of {name}"),
        }
    }

    fn unreadable(&self, volume: &Volume, error: io::Error) -> ReadError {
        if error.kind() != io::ErrorKind::NotFound || !volume.is_up() {
            volume
                .doubts
                .note(self.key, format_args!("cannot be read ({error})"));
        }
        if frame::is_gone(&error) {
            self.damaged(format_args!("cannot be read ({error})"))
        } else {
            ReadError::Busy(error)
        }
    }
}

fn blocks_of(bytes: &Range<usize>) -> Range<usize> {
    bytes.start / BLOCK * BLOCK..bytes.end.next_multiple_of(BLOCK)
}

/// Those of the extents that pass their checks, with their bytes.
pub fn read_sound(
    storage: &Arc<Storage>,
    errands: &Errands,
    extents: &[(Entry, Extent)],
) -> Vec<(Entry, Extent, Bytes)> {
    let need = |&(Entry { key, .. }, extent): &(Entry, Extent)| Need {
        key,
        extent,
        wanted: 0..extent.length as usize,
    };
    match load(
        storage,
        errands,
        &extents.iter().map(need).collect::<Vec<_>>(),
        Medium::Any,
    ) {
        Ok(chunks) => {
            let mut all = Bytes::from(chunks.concat());
            let cut = |&(entry, e): &(Entry, Extent)| (entry, e, all.split_to(e.length as usize));
            extents.iter().map(cut).collect()
        }
        Err(_) if extents.len() == 1 => Vec::new(),
        Err(_) => {
            let halves = extents.chunks(extents.len().div_ceil(2));
            halves
                .flat_map(|half| read_sound(storage, errands, half))
                .collect()
        }
    }
}

/// From the frames that are still in memory, and the rest from the disk.
pub fn fetch(
    storage: &Arc<Storage>,
    needs: &[Need],
    medium: Medium,
) -> Result<Vec<Bytes>, ReadError> {
    let kept = match medium {
        Medium::Any => find_kept(storage, needs),
        Medium::Device => Vec::new(),
    };
    if kept.iter().all(Option::is_none) {
        return load(storage, &storage.readers, needs, medium);
    }
    let missed = needs.iter().zip(&kept).filter(|(_, kept)| kept.is_none());
    let missed: Vec<Need> = missed.map(|(need, _)| need.clone()).collect();
    let mut loaded = load(storage, &storage.readers, &missed, medium)?.into_iter();
    let (mut chunks, mut rest) = (Vec::new(), Bytes::new());
    for (need, kept) in needs.iter().zip(kept) {
        chunks.push(kept.unwrap_or_else(|| {
            if rest.is_empty() {
                rest = loaded.next().expect("a load returns every need");
            }
            rest.split_to(need.wanted.len())
        }));
    }
    Ok(chunks)
}

/// The same, if no call can wait for a device.
pub fn fetch_promptly(storage: &Storage, needs: &[Need]) -> Option<Vec<Bytes>> {
    let recent = storage.recent.lock();
    let are_kept = needs.iter().all(|need| recent.has(&need.extent));
    drop(recent);
    match are_kept {
        true => find_kept(storage, needs).into_iter().collect(),
        false if is_memory(storage) => {
            load_here(storage, needs, Medium::Any, &Progress::default()).ok()
        }
        false => None,
    }
}

fn is_memory(storage: &Storage) -> bool {
    storage.volumes.iter().all(|it| it.disk.is_memory())
}

fn find_kept(storage: &Storage, needs: &[Need]) -> Vec<Option<Bytes>> {
    let (now, mut recent) = (Instant::now(), storage.recent.lock());
    let find = |need: &Need| recent.read(now, &need.extent, need.wanted.len());
    let frames: Vec<_> = needs.iter().map(find).collect();
    drop(recent);
    let checked = |(need, found): (&Need, Option<(Bytes, usize)>)| {
        let (frame, start) = found?;
        Some(frame.slice(need.check(&frame, start).ok()?))
    };
    needs.iter().zip(frames).map(checked).collect()
}

/// Opens a segment on the volume that has it, which it leaves in `at` for the caller to watch.
fn open(
    storage: &Storage,
    need: &Need,
    access: Access,
    at: &Progress,
) -> Result<Box<dyn File>, ReadError> {
    let segment = need.extent.segment;
    let name = segment::name(segment);
    let open_on = |volume: VolumeId| {
        let spot = Spot {
            volume,
            segment,
            blocks: 0..0,
        };
        approach(storage, need, at, spot)?;
        let volume = &storage.volumes[volume];
        (volume.disk.open(&name, access)).map_err(|error| need.unreadable(volume, error))
    };
    // A mend places a returned disk's segments before that ceases to be missing.
    let missing = || storage.volumes.iter().filter(|it| it.is_missing());
    let was_missing: smallvec::SmallVec<[_; 4]> = missing().collect();
    let known = storage.ledger.lock().catalog.space.volume_of(segment);
    if let Some(volume) = known {
        return open_on(volume);
    }
    // It may have been put back, and then a mend takes it up.
    let mut others = (0..storage.volumes.len()).filter(|&volume| storage.volumes[volume].is_up());
    let found = others.find_map(|volume| Some((volume, open_on(volume).ok()?)));
    let Some((volume, file)) = found else {
        for volume in missing().chain(was_missing) {
            volume.doubts.note(need.key, MISSING);
        }
        return Err(need.damaged("is on no working disk"));
    };
    if storage.ledger.lock().catalog.space.knows(segment) {
        let seat = &mut storage.queue.lock().seats[volume];
        seat.mend_at = seat.mend_at.or((!seat.mending).then(Instant::now));
    }
    Ok(file)
}

/// Notes what a read is about to wait for, unless another is stuck there.
fn approach(storage: &Storage, need: &Need, at: &Progress, spot: Spot) -> Result<(), ReadError> {
    let is_silent = || storage.volumes[spot.volume].watch.unread_ticks() >= HUNG_TICKS;
    if storage.stuck.bars(&spot, is_silent) {
        return Err(hung(storage, need));
    }
    *at.lock() = spot;
    Ok(())
}

/// A copy whose read hangs is fetched again, if there is another disk to put it on.
fn hung(storage: &Storage, need: &Need) -> ReadError {
    match storage.volumes.len() {
        1 => ReadError::Busy(watch::hang()),
        _ => need.damaged("is on a disk that has stopped answering"),
    }
}

/// How many looks a read may spend in one spot. On a disk that has long answered none it gets few.
fn patience(storage: &Storage, volume: VolumeId) -> u32 {
    let watch = &storage.volumes[volume].watch;
    let ticks = if storage.volumes.len() == 1 || watch.is_slow() {
        PATIENT_TICKS
    } else {
        HUNG_TICKS
    };
    let is_silent = watch.unread_ticks() >= ticks;
    LOOKS_PER_TICK * if is_silent { PROBE_TICKS } else { ticks }
}

/// Reads on one of the `errands`, so that a disk which hangs keeps that thread and not the caller's.
fn load(
    storage: &Arc<Storage>,
    errands: &Errands,
    needs: &[Need],
    medium: Medium,
) -> Result<Vec<Bytes>, ReadError> {
    let at = Progress::default();
    if needs.is_empty() || is_memory(storage) {
        return load_or_inspect(storage, needs, medium, &at);
    }
    let own = (storage.clone(), needs.to_vec(), at.clone());
    let result = errands.run(move || load_or_inspect(&own.0, &own.1, medium, &own.2));
    let (mut last, mut looks) = (Spot::default(), 0);
    loop {
        match result.recv_timeout(LOOK_PERIOD) {
            Ok(loaded) => return loaded,
            Err(RecvTimeoutError::Timeout) if !storage.stopped.load(Relaxed) => {
                storage.keep_watch()
            }
            Err(error) => return Err(ReadError::Busy(io::Error::other(error))),
        }
        let spot = at.lock().clone();
        looks = if spot == last { looks + 1 } else { 1 };
        if looks >= patience(storage, spot.volume) {
            storage.stuck.add(&at);
            let is_there = |it: &&Need| {
                it.extent.segment == spot.segment && it.blocks().start >= spot.blocks.start
            };
            let need = needs
                .iter()
                .filter(is_there)
                .min_by_key(|it| it.extent.position);
            return Err(hung(storage, need.unwrap_or(&needs[0])));
        }
        last = spot;
    }
}

/// On a host that writes nothing, a read is the first to meet a disk that has failed.
fn load_or_inspect(
    storage: &Arc<Storage>,
    needs: &[Need],
    medium: Medium,
    at: &Progress,
) -> Result<Vec<Bytes>, ReadError> {
    load_here(storage, needs, medium, at).inspect_err(|_| {
        let volume = at.lock().volume;
        replace::inspect(storage, volume);
    })
}

/// No need is split between two chunks.
fn load_here(
    storage: &Storage,
    needs: &[Need],
    medium: Medium,
    at: &Progress,
) -> Result<Vec<Bytes>, ReadError> {
    let mut order: Vec<usize> = (0..needs.len()).collect();
    order.sort_unstable_by_key(|&i| (needs[i].extent.segment, needs[i].extent.position));
    let mut runs = join_neighbours(needs, &order, Need::blocks, MOST_GAP);
    let access = match medium {
        Medium::Device => Access::ReadDevice,
        Medium::Any if are_scattered(needs, &runs) => Access::ReadCached,
        Medium::Any => Access::Read,
    };
    let scattered = access == Access::ReadCached;
    if scattered {
        runs = join_neighbours(needs, &order, Need::place, MOST_CACHED_GAP);
    }
    let bytes: usize = runs.iter().map(|run| run.bytes.len()).sum();
    let mut answer = Answer::new(&storage.pool, needs, &runs, scattered);
    let mut ahead = ReadAhead::default();
    for runs in runs.chunk_by(|a, b| a.segment == b.segment) {
        let file = open(storage, &needs[runs[0].needs[0]], access, at)?;
        let volume = &storage.volumes[at.lock().volume];
        let places = runs
            .iter()
            .filter(|_| scattered && !volume.disk.is_memory())
            .map(|run| &run.bytes);
        let next =
            (storage.reads_ahead).prefetch(Instant::now(), (runs[0].segment, &*file), places);
        for run in runs {
            let spot = Spot {
                blocks: blocks_of(&run.bytes),
                ..at.lock().clone()
            };
            approach(storage, &needs[run.needs[0]], at, spot)?;
            answer.read((volume, &*file), run)?;
        }
        ahead.add(file, next);
    }
    ahead.start(storage);
    storage.meters.bytes_read.fetch_add(bytes as u64, Relaxed);
    Ok(answer.into_chunks())
}

fn are_scattered(needs: &[Need], runs: &[Run]) -> bool {
    let bytes: usize = runs.iter().map(|run| run.bytes.len()).sum();
    let needed: usize = needs.iter().map(|need| need.place().len()).sum();
    (runs.len() >= LEAST_SCATTERED_READS && bytes / runs.len() < LEAST_DIRECT_READ)
        || bytes > 2 * needed + NEIGHBOURHOOD
}

/// The wanted bytes, gathered in any order.
struct Answer<'a> {
    pool: &'a Pool,
    needs: &'a [Need],
    /// First those that copies go to, then those that dense runs are read into, end to end.
    buffers: Vec<Buffer>,
    /// What is left of the last of those, and the bytes of the dense runs that are still to come.
    room: usize,
    unread: usize,
    /// Where the other runs are read, to be copied.
    scratch: Option<Buffer>,
    /// For each need, its buffer and its place there. Copies lie in the order of the answer.
    places: Vec<(usize, Range<usize>)>,
}

impl<'a> Answer<'a> {
    fn new(pool: &'a Pool, needs: &'a [Need], runs: &[Run], cached: bool) -> Self {
        let (dense, sparse): (Vec<_>, Vec<_>) = runs.iter().partition(|run| run.is_dense(needs));
        let mut copied: Vec<usize> = sparse.iter().flat_map(|run| run.needs).copied().collect();
        copied.sort_unstable();
        let mut left: usize = copied.iter().map(|&i| needs[i].wanted.len()).sum();
        let (mut buffers, mut places) = (Vec::new(), vec![(0, 0..0); needs.len()]);
        let mut used = BUFFER_BYTES;
        for i in copied {
            let bytes = needs[i].wanted.len();
            if used + bytes > BUFFER_BYTES {
                buffers.push(pool.take(BUFFER_BYTES, left >= LEAST_HUGE));
                used = 0;
            }
            places[i] = (buffers.len() - 1, used..used + bytes);
            (used, left) = (used + bytes, left - bytes);
        }
        let bytes_of = |runs: &[&Run]| runs.iter().map(|run| run.bytes.len()).sum::<usize>();
        let scratch = || pool.take(BUFFER_BYTES, !cached && bytes_of(&sparse) >= LEAST_HUGE);
        Self {
            pool,
            needs,
            buffers,
            room: 0,
            unread: bytes_of(&dense),
            scratch: (!sparse.is_empty()).then(scratch),
            places,
        }
    }

    fn read(&mut self, file: (&Volume, &dyn File), run: &Run) -> Result<(), ReadError> {
        let bytes = run.bytes.len();
        if !run.is_dense(self.needs) {
            let scratch = self.scratch.as_mut().expect("`new` saw the run");
            for (i, found) in run.read(file, self.needs, &mut scratch[..bytes])? {
                let (number, place) = self.places[i].clone();
                self.buffers[number][place].copy_from_slice(&scratch[found]);
            }
            return Ok(());
        }
        if bytes > self.room {
            self.buffers
                .push(self.pool.take(POOLED_BYTES, self.unread >= LEAST_HUGE));
            self.room = POOLED_BYTES;
        }
        let (number, start) = (self.buffers.len() - 1, POOLED_BYTES - self.room);
        for (i, found) in run.read(
            file,
            self.needs,
            &mut self.buffers[number][start..][..bytes],
        )? {
            self.places[i] = (number, start + found.start..start + found.end);
        }
        (self.room, self.unread) = (self.room - bytes, self.unread - bytes);
        Ok(())
    }

    fn into_chunks(mut self) -> Vec<Bytes> {
        // Fewer chunks mean fewer writes to the client's socket.
        self.places.dedup_by(|next, last| {
            let adjacent = last.0 == next.0 && last.1.end == next.1.start;
            if adjacent {
                last.1.end = next.1.end;
            }
            adjacent
        });
        let buffers: Vec<Bytes> = self.buffers.into_iter().map(Bytes::from_owner).collect();
        self.places
            .into_iter()
            .map(|(number, place)| buffers[number].slice(place))
            .collect()
    }
}

/// One read, and the needs that it serves.
struct Run<'a> {
    segment: SegmentId,
    bytes: Range<usize>,
    needs: &'a [usize],
}

impl Run<'_> {
    /// Such a read is handed over as it is. Others are copied out, so that an answer takes little memory.
    fn is_dense(&self, needs: &[Need]) -> bool {
        let wanted: usize = self.needs.iter().map(|&i| needs[i].wanted.len()).sum();
        wanted >= self.bytes.len() * 3 / 4
    }

    /// Reads its blocks into `window`, checks them, and returns where each need's bytes are.
    fn read(
        &self,
        (volume, file): (&Volume, &dyn File),
        needs: &[Need],
        window: &mut [u8],
    ) -> Result<Vec<(usize, Range<usize>)>, ReadError> {
        let Range { start, end } = self.bytes;
        volume.way.make_way(window.len());
        let whole = match file.read_at(window, start as u64) {
            Ok(filled) => Some(filled),
            // Only the flows that lie on the sector are damaged, so each is tried by itself.
            Err(error) if self.needs.len() > 1 && frame::is_bad_sector(&error) => None,
            Err(error) => return Err(needs[self.needs[0]].unreadable(volume, error)),
        };
        let check = |&i: &usize| {
            let (need, blocks) = (&needs[i], needs[i].blocks());
            let blocks = blocks.start.max(start)..blocks.end.min(end);
            let at = blocks.start - start;
            let filled = match whole {
                Some(filled) => filled,
                None => {
                    let read = file.read_at(&mut window[at..][..blocks.len()], blocks.start as u64);
                    at + read.map_err(|error| need.unreadable(volume, error))?
                }
            };
            Ok((i, need.check(&window[..filled], start)?))
        };
        self.needs.iter().map(check).collect()
    }
}

/// `order` lists the needs as they lie on the disk, and `span` gives what must be read for each.
fn join_neighbours<'a>(
    needs: &[Need],
    order: &'a [usize],
    span: impl Fn(&Need) -> Range<usize>,
    most_gap: usize,
) -> Vec<Run<'a>> {
    let mut runs: Vec<Run> = Vec::new();
    for (at, &i) in order.iter().enumerate() {
        let (segment, bytes) = (needs[i].extent.segment, span(&needs[i]));
        match runs.last_mut() {
            Some(run)
                if run.segment == segment
                    && bytes.start <= run.bytes.end + most_gap
                    && bytes.end <= run.bytes.start + BUFFER_BYTES =>
            {
                run.bytes.end = run.bytes.end.max(bytes.end);
                run.needs = &order[at - run.needs.len()..=at];
            }
            _ => runs.push(Run {
                segment,
                bytes,
                needs: &order[at..=at],
            }),
        }
    }
    runs
}

#[cfg(test)]
mod tests {
    use tagflow_protocol::{FlowId, Ticket};

    use super::*;
    use crate::Options;
    use crate::directory::Directory;
    use crate::directory::mounts::Mounts;
    use crate::recover::recover;
    use crate::segment::table::Place;

    #[test]
    fn a_kept_frame_is_checked_like_the_disk() {
        let directory = tempfile::tempdir().unwrap();
        let disk = Directory::new(directory.path(), 0, true, Mounts::survey(&[], "", &[]));
        let opened = recover(vec![Box::new(disk)], Options::default(), Box::new(|| {}));
        let storage = opened.unwrap().0;
        let (ticket, flow) = (
            Ticket {
                micros: 0,
                host: 0,
                salt: 0,
            },
            FlowId { batch: 0, index: 0 },
        );
        let need = Need {
            key: FlowKey { ticket, flow },
            extent: Extent {
                offset: 0,
                segment: 0,
                position: 100,
                length: 3,
                checksum: frame::checksum(b"abc"),
            },
            wanted: 0..3,
        };
        let kept = || find_kept(&storage, std::slice::from_ref(&need)).remove(0);
        assert_eq!(kept(), None);
        for (bytes, expected) in [(b"abc", Some("abc".into())), (b"abd", None)] {
            let mut buffer = storage.pool.take(BLOCK, false);
            buffer[100..103].copy_from_slice(bytes);
            let place = Place {
                segment: 0,
                range: 0..BLOCK as u32,
                data_bytes: 3,
            };
            storage.recent.lock().offer(
                Instant::now(),
                place,
                crate::segment::lane::Lane::Bulk,
                buffer,
            );
            assert_eq!(kept(), expected);
        }
    }
}
