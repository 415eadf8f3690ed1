//! Disk faults for tests of real processes, switched from outside by files.
//!
//! A store obeys them only with [`Options::fault_switches`](crate::Options::fault_switches).

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use rustix::io::Errno;

use crate::disk::{Access, Disk, File};
use crate::error::Error;
use crate::journal;
use crate::latch::Latch;

const FOLDER: &str = "faults";
const FAIL_SYNC: &str = "fail-sync";
const FAIL_WRITES: &str = "fail-writes";
const FAIL_READS: &str = "fail-reads";
const FULL: &str = "full";
const CLOCK_OFFSET: &str = "clock-offset";
const SLOW: &str = "slow";

/// The fault switches of one store's directory.
#[derive(Clone, Debug)]
pub struct Switches {
    folder: PathBuf,
}

impl Switches {
    /// Makes the folder for the switches of the store in `directory`.
    pub fn install(directory: &Path) -> io::Result<Self> {
        let folder = directory.join(FOLDER);
        fs::create_dir_all(&folder)?;
        Ok(Self { folder })
    }

    /// Fails the next sync that has something to save, and destroys what it should have saved.
    pub fn fail_next_sync(&self) -> io::Result<()> {
        fs::write(self.folder.join(FAIL_SYNC), "")
    }

    /// Takes that order back.
    pub fn spare_next_sync(&self) -> io::Result<()> {
        match self.sync_will_fail() {
            true => fs::remove_file(self.folder.join(FAIL_SYNC)),
            false => Ok(()),
        }
    }

    /// Whether the sync that was ordered to fail is still to come.
    pub fn sync_will_fail(&self) -> bool {
        self.folder.join(FAIL_SYNC).exists()
    }

    /// Fails every write to the files whose names start with `prefix`, until this is `None`.
    pub fn fail_writes(&self, prefix: Option<&str>) -> io::Result<()> {
        self.set(FAIL_WRITES, prefix.map(str::to_owned))
    }

    /// The same for reads.
    pub fn fail_reads(&self, prefix: Option<&str>) -> io::Result<()> {
        self.set(FAIL_READS, prefix.map(str::to_owned))
    }

    /// While the disk is full no file can be created or grow, and no space shows as free.
    pub fn set_full(&self, full: bool) -> io::Result<()> {
        self.set(FULL, full.then(String::new))
    }

    /// Limits the rate of writes.
    pub fn set_rate(&self, bytes_per_s: Option<u64>) -> io::Result<()> {
        self.set(SLOW, bytes_per_s.map(|rate| rate.to_string()))
    }

    /// Shifts the wall clock of the daemon that has this store.
    pub fn set_clock_offset(&self, offset_ms: i64) -> io::Result<()> {
        self.set(CLOCK_OFFSET, Some(offset_ms.to_string()))
    }

    fn set(&self, name: &str, contents: Option<String>) -> io::Result<()> {
        let path = self.folder.join(name);
        match contents {
            Some(contents) => {
                // A store must never see the file empty.
                let draft = path.with_extension("new");
                fs::write(&draft, contents).and_then(|()| fs::rename(draft, path))
            }
            None if path.exists() => fs::remove_file(path),
            None => Ok(()),
        }
    }

    fn is_full(&self) -> bool {
        self.folder.join(FULL).exists()
    }

    /// Whether a switch that holds a prefix applies to a file.
    fn names(&self, switch: &str, name: &str) -> bool {
        let prefix = fs::read_to_string(self.folder.join(switch));
        let name = journal::stem_of(name).map_or(name, |_| "journal");
        prefix.is_ok_and(|prefix| name.starts_with(prefix.trim()))
    }

    fn rate(&self) -> Option<u64> {
        let text = fs::read_to_string(self.folder.join(SLOW)).ok()?;
        text.trim().parse().ok().filter(|rate| *rate > 0)
    }
}

/// Puts `disk` under the switches in `directory`.
pub(crate) fn wrap(directory: &Path, disk: impl Disk + 'static) -> Box<dyn Disk> {
    let folder = directory.join(FOLDER);
    let faults = Faults {
        switches: Switches { folder },
        busy_until: Latch::new(Instant::now()),
    };
    Box::new(FaultyDisk {
        disk,
        faults: Arc::new(faults),
    })
}

struct Faults {
    switches: Switches,
    busy_until: Latch<Instant>,
}

impl Faults {
    fn refuse_if_full(&self, grows: impl FnOnce() -> io::Result<bool>) -> io::Result<()> {
        if self.switches.is_full() && grows()? {
            return Err(Errno::NOSPC.into());
        }
        Ok(())
    }

    /// Waits as if all files shared one queue at the set rate.
    fn throttle(&self, bytes: usize) {
        let Some(rate) = self.switches.rate() else {
            return;
        };
        let now = Instant::now();
        let done = {
            let mut busy_until = self.busy_until.lock();
            *busy_until =
                now.max(*busy_until) + Duration::from_secs_f64(bytes as f64 / rate as f64);
            *busy_until
        };
        // A disk that is slow enough to seem hung wakes when its switch is changed.
        while Instant::now() < done {
            thread::sleep((done - Instant::now()).min(Duration::from_millis(50)));
            if self.switches.rate() != Some(rate) {
                *self.busy_until.lock() = Instant::now();
                return;
            }
        }
    }
}

struct FaultyDisk<D> {
    disk: D,
    faults: Arc<Faults>,
}

impl<D: Disk> Disk for FaultyDisk<D> {
    fn name(&self) -> String {
        self.disk.name()
    }

    fn attach(&self) -> Result<(), Error> {
        self.disk.attach()
    }

    fn detach(&self) {
        self.disk.detach();
    }

    fn accept_empty(&self) {
        self.disk.accept_empty();
    }

    fn is_replaced(&self) -> bool {
        self.disk.is_replaced()
    }

    fn file_system(&self) -> Option<u64> {
        self.disk.file_system()
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.disk.list()
    }

    fn open(&self, name: &str, access: Access) -> io::Result<Box<dyn File>> {
        let create = access == Access::Create;
        self.faults
            .refuse_if_full(|| Ok(create && !self.list()?.iter().any(|n| n == name)))?;
        Ok(Box::new(FaultyFile {
            name: name.into(),
            file: self.disk.open(name, access)?,
            faults: self.faults.clone(),
            unsynced: Latch::default(),
        }))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.disk.remove(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(from, to)
    }

    fn birthmarks(&self, name: &str) -> io::Result<Vec<u64>> {
        self.disk.birthmarks(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.disk.sync()
    }

    fn available_bytes(&self) -> io::Result<u64> {
        if self.faults.switches.is_full() {
            Ok(0)
        } else {
            self.disk.available_bytes()
        }
    }

    fn total_bytes(&self) -> io::Result<u64> {
        self.disk.total_bytes()
    }

    fn is_direct(&self) -> bool {
        self.disk.is_direct()
    }

    fn keeps_holes(&self) -> bool {
        self.disk.keeps_holes()
    }

    fn writes_by_copying(&self) -> bool {
        self.disk.writes_by_copying()
    }
}

struct FaultyFile {
    name: String,
    file: Box<dyn File>,
    faults: Arc<Faults>,
    unsynced: Latch<Vec<Range<u64>>>,
}

impl File for FaultyFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        if self.faults.switches.names(FAIL_READS, &self.name) {
            return Err(Errno::IO.into());
        }
        self.file.read_at(buffer, offset)
    }

    fn is_cached(&self, offset: u64) -> bool {
        self.file.is_cached(offset)
    }

    fn prefetch(&self, offset: u64, length: u64) {
        self.file.prefetch(offset, length);
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        if self.faults.switches.names(FAIL_WRITES, &self.name) {
            return Err(Errno::IO.into());
        }
        let end = offset + bytes.len() as u64;
        self.faults.refuse_if_full(|| Ok(end > self.size()?))?;
        self.faults.throttle(bytes.len());
        self.unsynced.lock().push(offset..end);
        self.file.write_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        let unsynced = std::mem::take(&mut *self.unsynced.lock());
        let switch = self.faults.switches.folder.join(FAIL_SYNC);
        if unsynced.is_empty() || !switch.exists() || fs::remove_file(switch).is_err() {
            return self.file.sync();
        }
        for range in unsynced {
            self.file.punch(range.start, range.end - range.start)?;
        }
        Err(Errno::IO.into())
    }

    fn size(&self) -> io::Result<u64> {
        self.file.size()
    }

    fn allocated(&self) -> io::Result<Vec<Range<u64>>> {
        self.file.allocated()
    }

    fn reserve(&self, size: u64) -> io::Result<()> {
        self.faults.refuse_if_full(|| Ok(size > self.size()?))?;
        self.file.reserve(size)
    }

    fn check_sole_use(&self) -> io::Result<()> {
        self.file.check_sole_use()
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.file.truncate(size)
    }

    fn punch(&self, offset: u64, length: u64) -> io::Result<()> {
        self.file.punch(offset, length)
    }
}
