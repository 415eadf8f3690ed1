//! A disk in memory that loses power, fails syncs and fills up as unkindly as a real one may.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};

use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::io::Errno;
use tagflow_store::disk::{Access, BLOCK, Disk, File};

const SECTOR: usize = 512;

#[derive(Clone, Default)]
pub struct Contents {
    /// What a read sees.
    pub cached: Vec<u8>,
    /// What a power cut is sure to leave.
    pub durable: Vec<u8>,
    /// Whether each block takes space.
    allocated: Vec<bool>,
    /// Differs for a copy.
    pub born: u64,
}

impl Contents {
    /// A new file, which is synced.
    pub fn of(bytes: Vec<u8>) -> Self {
        Self {
            allocated: vec![true; bytes.len().div_ceil(BLOCK)],
            cached: bytes.clone(),
            durable: bytes,
            born: fastrand::u64(1..),
        }
    }
}

/// Whether a fault for this prefix hits a file. That of a journal is `journal`, and not `segment`.
fn is_hit(name: &str, prefix: &str) -> bool {
    let kind = if crate::is_journal(name) {
        "journal"
    } else if name.starts_with("blank-") {
        "segment"
    } else {
        name
    };
    kind.starts_with(prefix) || name == prefix
}

/// All of a disk's files, by name.
pub type Image = BTreeMap<String, Contents>;

#[derive(Default)]
pub struct State {
    pub name: Option<&'static str>,
    pub files: Vec<Contents>,
    pub names: BTreeMap<String, usize>,
    durable_names: BTreeMap<String, usize>,
    pub capacity: Option<usize>,
    /// Free space that the disk claims beyond what it has, as when another program races for it.
    pub overstated: u64,
    /// After this many more changes to the disk, every call fails, as if the process had died.
    pub fuse: Option<u32>,
    /// The same, for the changes to all the disks that share it.
    pub shared_fuse: Option<Arc<AtomicI32>>,
    /// What has been mounted in its place. Every call fails until that is attached.
    pub mounted: Option<Image>,
    /// After this many more syncs, one fails and loses its writes.
    pub bad_sync: Option<u32>,
    /// Syncs of files whose names start with this wait.
    held: Option<&'static str>,
    /// Reads that cover this byte of a segment fail.
    pub bad_sector: Option<u64>,
    /// Reads of files whose names start with this fail, and so do this many more of any file.
    pub unreadable: Option<&'static str>,
    pub failing_reads: u32,
    /// For a test's own use: whether the store is given this disk.
    pub listed: bool,
    pub bytes_read: usize,
    /// Every call fails.
    pub dead: bool,
    pub read_only: bool,
    pub cannot_punch: bool,
    /// A punch outlasts any power cut, as when the file system's own journal has it.
    pub punches_durably: bool,
    /// No block of a segment can be written twice, for lack of space.
    pub cannot_overwrite: bool,
    /// No journal can be written for lack of space, as where an overwrite takes new blocks.
    pub journal_is_full: bool,
    /// There is no room for another file.
    pub takes_no_file: bool,
    /// If set, only this many more syncs are held, and how many are.
    pub holds_left: Option<u32>,
    pub holding: u32,
    /// The next opening waits until syncs are next held or let go.
    pub holds_opening: bool,
    opening_is_held: bool,
    /// Every read waits until syncs are next held or let go, and so does any question about space.
    pub hangs: bool,
    /// What a dead disk's calls fail with, if not `EIO`.
    pub errno: Option<Errno>,
    /// How long each block of a segment takes to write.
    pub block_time: std::time::Duration,
    /// How many writes to segments have been of zeros alone, and how many of a frame that took new blocks.
    pub zero_writes: u32,
    pub appended_frames: u32,
    /// The blocks of files that have been written, and how many a journal's frame was the first to write.
    written: BTreeSet<(usize, usize)>,
    pub unwritten_journal_blocks: u32,
    /// Writes of so many bytes or more to a segment wait until syncs are next held or let go, and so many are waiting.
    pub holds_writes_from: Option<usize>,
    pub held_writes: u32,
    /// How long each read takes.
    pub read_time: std::time::Duration,
}

impl State {
    pub fn used(&self) -> usize {
        let blocks = self
            .names
            .values()
            .flat_map(|file| &self.files[*file].allocated);
        blocks.filter(|allocated| **allocated).count() * BLOCK
    }

    pub fn works(&self) -> bool {
        self.listed && self.answer().is_ok() && self.unreadable.is_none() && !self.read_only
    }

    pub fn image(&self) -> Image {
        let copy = |(name, file): (&String, &usize)| (name.clone(), self.files[*file].clone());
        (self.mounted.clone()).unwrap_or_else(|| self.names.iter().map(copy).collect())
    }

    pub fn attach(&mut self) {
        if let Some(image) = self.mounted.take() {
            self.names = image.keys().cloned().zip(self.files.len()..).collect();
            self.durable_names.clone_from(&self.names);
            self.files.extend(image.into_values());
        }
    }

    pub fn recover(&mut self) {
        (self.dead, self.unreadable, self.read_only) = (false, None, false);
    }

    fn answer(&self) -> io::Result<()> {
        if self.dead || self.mounted.is_some() {
            Err(self.errno.unwrap_or(Errno::IO).into())
        } else {
            Ok(())
        }
    }

    fn step(&mut self) -> io::Result<()> {
        self.answer()?;
        if self.read_only {
            return Err(Errno::ROFS.into());
        }
        if (self.shared_fuse.as_ref()).is_some_and(|left| left.fetch_sub(1, Relaxed) <= 0) {
            self.fuse = Some(0);
        }
        match &mut self.fuse {
            Some(0) => return Err(io::Error::other("the fuse has blown")),
            Some(left) => *left -= 1,
            None => {}
        }
        Ok(())
    }

    fn allocate(&mut self, file: usize, start: usize, end: usize) -> io::Result<()> {
        let blocks = start / BLOCK..end.div_ceil(BLOCK);
        let allocated = &self.files[file].allocated;
        let new = blocks
            .clone()
            .filter(|block| allocated.get(*block) != Some(&true))
            .count();
        if new > 0
            && self
                .capacity
                .is_some_and(|capacity| self.used() + new * BLOCK > capacity)
        {
            return Err(Errno::NOSPC.into());
        }
        let Contents {
            cached, allocated, ..
        } = &mut self.files[file];
        allocated.resize(allocated.len().max(blocks.end), false);
        allocated[blocks].fill(true);
        cached.resize(cached.len().max(end), 0);
        Ok(())
    }
}

/// Whether a frame in one of the files starts with these flow bytes.
pub fn has_frame_of(image: &Image, bytes: &[u8]) -> bool {
    let mut blocks = (image.values()).flat_map(|file| file.durable.chunks_exact(BLOCK));
    blocks.any(|block| block[48..80] == bytes[..32])
}

/// With whether it passes for a device that is written directly.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<(Mutex<State>, Condvar)>, bool);

impl MemoryDisk {
    pub fn device() -> Self {
        Self(Arc::default(), true)
    }

    /// The names of its files, but for the empty one that notes how far the journal has come.
    pub fn files(&self) -> Vec<String> {
        let mut names = self.list().unwrap();
        names.retain(|name| !name.starts_with("reached-"));
        names
    }

    /// The files of its journal, in order.
    pub fn journals(&self) -> Vec<String> {
        let names = self.state().names.keys().cloned().collect::<Vec<_>>();
        Vec::from_iter(names.into_iter().filter(|name| crate::is_journal(name)))
    }

    /// Whether a file whose name starts so has been synced with the lead of a reused one.
    pub fn has_reused(&self, prefix: &str) -> bool {
        let state = self.state();
        let mut files = state
            .names
            .iter()
            .filter(|(name, _)| name.starts_with(prefix));
        files.any(|(_, &file)| state.files[file].durable.starts_with(b"TagflowR"))
    }

    pub fn mount(&self, image: Image) {
        let mut state = self.state();
        state.mounted = Some(image);
        state.attach();
    }

    pub fn lose_journal(&self) {
        for name in self.journals() {
            self.remove(&name).unwrap();
        }
    }

    pub fn edit_journal(&self, edit: impl Fn(&mut Vec<u8>)) {
        for name in self.journals() {
            self.edit(&name, &edit);
        }
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.0.0.lock()
    }

    pub fn hold_syncs(&self, prefix: Option<&'static str>) {
        let mut state = self.state();
        (state.held, state.opening_is_held, state.hangs) = (prefix, false, false);
        state.holds_writes_from = None;
        self.0.1.notify_all();
    }

    /// Keeps any subset of the unsynced sectors and names.
    pub fn cut_power(&self, rng: &mut fastrand::Rng) {
        let state = &mut *self.state();
        for Contents {
            cached,
            durable,
            allocated,
            ..
        } in &mut state.files
        {
            let odds = [0.0, 0.5, 0.99, 1.0][rng.usize(..4)];
            if rng.f64() < odds {
                durable.resize(cached.len(), 0);
            }
            for (old, new) in durable.chunks_mut(SECTOR).zip(cached.chunks(SECTOR)) {
                if old.len() == new.len() && rng.f64() < odds {
                    old.copy_from_slice(new);
                }
            }
            cached.clone_from(durable);
            allocated.resize(cached.len().div_ceil(BLOCK), true);
        }
        // Each file has its synced name or its latest, or none if either is none.
        let [latest, synced] = [&state.names, &state.durable_names].map(|names| {
            BTreeMap::from_iter(names.iter().map(|(name, file)| (*file, name.clone())))
        });
        let name = |file| Some(([&latest, &synced][rng.usize(..2)].get(&file)?.clone(), file));
        state.names = (0..state.files.len()).filter_map(name).collect();
        state.durable_names.clone_from(&state.names);
    }

    pub fn contents(&self, name: &str) -> Vec<u8> {
        let state = self.state();
        state.files[state.names[name]].durable.clone()
    }

    /// Whether these bytes have been synced to any file.
    pub fn holds(&self, wanted: &[u8]) -> bool {
        let has = |file: &Contents| file.durable.windows(wanted.len()).any(|at| at == wanted);
        self.state().files.iter().any(has)
    }

    /// Changes a file behind the store's back.
    pub fn edit(&self, name: &str, edit: impl FnOnce(&mut Vec<u8>)) {
        let state = &mut *self.state();
        let contents = &mut state.files[state.names[name]];
        edit(&mut contents.cached);
        contents.durable.clone_from(&contents.cached);
    }
}

impl Disk for MemoryDisk {
    fn name(&self) -> String {
        self.state().name.unwrap_or("memory").into()
    }

    fn attach(&self) -> Result<(), tagflow_store::Error> {
        self.state().attach();
        Ok(())
    }

    fn is_replaced(&self) -> bool {
        self.state().mounted.is_some()
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.state().answer()?;
        // A real directory has no order, so nothing may count on the oldest coming first.
        Ok(self.state().names.keys().rev().cloned().collect())
    }

    fn open(&self, name: &str, access: Access) -> io::Result<Box<dyn File>> {
        let mut state = self.state();
        if std::mem::take(&mut state.holds_opening) {
            (state.holding, state.opening_is_held) = (1, true);
            self.0
                .1
                .wait_while(&mut state, |state| state.opening_is_held);
        }
        let state = &mut *state;
        state.answer()?;
        if state.read_only && matches!(access, Access::Write | Access::Create) {
            return Err(Errno::ROFS.into());
        }
        if access == Access::Create && !state.names.contains_key(name) {
            if state.takes_no_file {
                return Err(Errno::NOSPC.into());
            }
            state.step()?;
            state.names.insert(name.into(), state.files.len());
            state.files.push(Contents::of(Vec::new()));
        }
        let number = *state.names.get(name).ok_or(io::ErrorKind::NotFound)?;
        Ok(Box::new(MemoryFile {
            disk: self.clone(),
            name: name.into(),
            number,
            is_direct: access != Access::ReadCached,
        }))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut state = self.state();
        state.step()?;
        state
            .names
            .remove(name)
            .map(drop)
            .ok_or(io::ErrorKind::NotFound.into())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.state();
        state.step()?;
        let file = state.names.remove(from).ok_or(io::ErrorKind::NotFound)?;
        state.names.insert(to.into(), file);
        Ok(())
    }

    fn birthmarks(&self, name: &str) -> io::Result<Vec<u64>> {
        let state = self.state();
        state.answer()?;
        let file = state.names.get(name).ok_or(io::ErrorKind::NotFound)?;
        Ok(vec![state.files[*file].born])
    }

    fn sync(&self) -> io::Result<()> {
        let state = &mut *self.state();
        state.step()?;
        state.durable_names.clone_from(&state.names);
        Ok(())
    }

    fn available_bytes(&self) -> io::Result<u64> {
        let mut state = self.state();
        self.0.1.wait_while(&mut state, |state| state.hangs);
        let free = state
            .capacity
            .map_or(1 << 40, |capacity| capacity.saturating_sub(state.used()));
        Ok(free as u64 + state.overstated)
    }

    fn total_bytes(&self) -> io::Result<u64> {
        let state = self.state();
        Ok(state.capacity.unwrap_or(1 << 40) as u64 + state.overstated)
    }

    fn is_direct(&self) -> bool {
        self.1
    }
}

struct MemoryFile {
    disk: MemoryDisk,
    name: String,
    number: usize,
    is_direct: bool,
}

fn assert_aligned(bytes: &[u8], offset: u64) {
    let parts = [bytes.as_ptr() as usize, bytes.len(), offset as usize];
    assert!(
        parts.iter().all(|part| part % BLOCK == 0),
        "direct I/O would refuse {parts:?}"
    );
}

impl File for MemoryFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        if self.is_direct {
            assert_aligned(buffer, offset);
        }
        let read_time = self.disk.state().read_time;
        std::thread::sleep(read_time);
        let mut state = self.disk.state();
        self.disk.0.1.wait_while(&mut state, |state| state.hangs);
        state.answer()?;
        let fails = state.failing_reads > 0;
        state.failing_reads -= u32::from(fails);
        if fails || (state.unreadable).is_some_and(|prefix| is_hit(&self.name, prefix)) {
            return Err(Errno::IO.into());
        }
        let covered = |at| (offset..offset + buffer.len() as u64).contains(&at);
        if is_hit(&self.name, "segment") && state.bad_sector.is_some_and(covered) {
            return Err(Errno::IO.into());
        }
        let rest = state.files[self.number]
            .cached
            .get(offset as usize..)
            .unwrap_or_default();
        let count = rest.len().min(buffer.len());
        buffer[..count].copy_from_slice(&rest[..count]);
        state.bytes_read += count;
        Ok(count)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        assert_aligned(bytes, offset);
        let (start, end) = (offset as usize, offset as usize + bytes.len());
        if is_hit(&self.name, "segment") {
            let block_time = self.disk.state().block_time;
            std::thread::sleep(block_time * (bytes.len() / BLOCK) as u32);
        }
        let mut state = self.disk.state();
        let is_held = |state: &mut State| {
            is_hit(&self.name, "segment")
                && state
                    .holds_writes_from
                    .is_some_and(|least| bytes.len() >= least)
        };
        state.held_writes += 1;
        self.disk.0.1.wait_while(&mut state, is_held);
        state.held_writes -= 1;
        state.step()?;
        if state.journal_is_full && is_hit(&self.name, "journal") {
            return Err(Errno::NOSPC.into());
        }
        let overwrites = start < state.files[self.number].cached.len();
        if state.cannot_overwrite && overwrites && is_hit(&self.name, "segment") {
            return Err(Errno::NOSPC.into());
        }
        let extends = end > state.files[self.number].cached.len();
        state.allocate(self.number, start, end)?;
        if is_hit(&self.name, "segment") {
            state.zero_writes += u32::from(bytes.iter().all(|byte| *byte == 0));
            state.appended_frames += u32::from(extends && bytes.starts_with(b"Tagflow1"));
        } else {
            for block in start / BLOCK..end / BLOCK {
                let is_first = state.written.insert((self.number, block));
                state.unwritten_journal_blocks +=
                    u32::from(is_first && bytes.starts_with(b"Tagflow1"));
            }
        }
        state.files[self.number].cached[start..end].copy_from_slice(bytes);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.disk.state();
        let held = |state: &mut State| state.held.is_some_and(|held| is_hit(&self.name, held));
        if held(&mut state) && state.holds_left != Some(0) {
            state.holds_left = state.holds_left.map(|left| left - 1);
            state.holding += 1;
            self.disk.0.1.wait_while(&mut state, held);
            state.holding -= 1;
        }
        state.step()?;
        let fails = state.bad_sync == Some(0);
        state.bad_sync = state.bad_sync.and_then(|left| left.checked_sub(1));
        let Contents {
            cached, durable, ..
        } = &mut state.files[self.number];
        if fails {
            cached.clone_from(durable);
            return Err(Errno::IO.into());
        }
        durable.clone_from(cached);
        Ok(())
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.disk.state().files[self.number].cached.len() as u64)
    }

    fn allocated(&self) -> io::Result<Vec<Range<u64>>> {
        let state = self.disk.state();
        let blocks = (0..)
            .step_by(BLOCK)
            .zip(&state.files[self.number].allocated);
        let taken = blocks.filter(|(_, allocated)| **allocated);
        Ok(taken.map(|(at, _)| at..at + BLOCK as u64).collect())
    }

    fn reserve(&self, size: u64) -> io::Result<()> {
        let mut state = self.disk.state();
        state.step()?;
        state.allocate(self.number, 0, size as usize)
    }

    /// It hides its readers, so that their checksums are tested too.
    fn check_sole_use(&self) -> io::Result<()> {
        self.disk.state().answer()
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        let mut state = self.disk.state();
        state.step()?;
        let contents = &mut state.files[self.number];
        contents.cached.truncate(size as usize);
        contents.allocated.truncate(size as usize / BLOCK);
        Ok(())
    }

    fn punch(&self, offset: u64, length: u64) -> io::Result<()> {
        let mut state = self.disk.state();
        if state.cannot_punch {
            return Err(Errno::OPNOTSUPP.into());
        }
        state.step()?;
        let is_durable = state.punches_durably;
        let Contents {
            cached,
            durable,
            allocated,
            ..
        } = &mut state.files[self.number];
        let end = cached.len().min((offset + length) as usize);
        let start = end.min(offset as usize);
        if is_durable {
            durable[start..end].fill(0);
        }
        cached[start..end].fill(0);
        allocated[start / BLOCK..end / BLOCK].fill(false);
        Ok(())
    }
}
