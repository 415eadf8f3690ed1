//! Checks and measures one source.
//!
//! A small manifest can ask for any amount of reading, so this is a future that pauses between
//! steps. It holds no descriptor or buffer while paused, and dropping it ends the work.

use std::fs::File;
use std::future::poll_fn;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::task::Poll;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use tagflow_protocol::io::Fingerprint;
use tagflow_protocol::manifest::{Extent, MAX_PATH_BYTES, MAX_SOURCE_BYTES, Source};
use tagflow_protocol::request::Code;
use tagflow_store::crc;

use super::opened::Basis;
use super::pinned::Pinned;
use super::run::{MOST_BLOCK_BYTES, Run, block_bytes};
use super::{Fault, Opened, Roots, Wait, unusable};

/// How long one source, and one coflow, keeps a thread while others may be waiting.
pub(super) const STINT: Duration = Duration::from_millis(1);
/// The size of an index file's entries.
const ENTRY_BYTES: u64 = 8;
const MAX_ENTRIES: u32 = 1 << 24;
const MAX_PINS: usize = 4_096;

/// The files of sources that were asked for together, so that each is pinned once. A later request
/// must not reuse these, because the client may have rewritten a file in between.
pub(super) type Pins = Arc<Mutex<FxHashMap<Box<str>, Arc<Pinned>>>>;

pub(super) struct Measure {
    roots: Arc<Roots>,
    pins: Pins,
    opened: Opened,
    /// The path that was tried last, and so the one that a fault is about.
    pub path: String,
    resumed: Instant,
}

impl Measure {
    pub fn new(roots: Arc<Roots>, pins: Pins) -> Self {
        Self {
            roots,
            pins,
            opened: Opened::default(),
            path: String::new(),
            resumed: Instant::now(),
        }
    }

    /// `earlier` is what the source was when this host opened it before, if it did.
    pub async fn open(
        &mut self,
        source: &Source,
        parts: u32,
        earlier: Option<Fingerprint>,
    ) -> Result<Opened, Fault> {
        self.opened.parts = parts;
        let source = source.unwrapped();
        self.lay_out(source).await?;
        let declared = match source {
            Source::Extents { crc32c, .. } => *crc32c,
            _ => None,
        };
        let mut basis = Basis::Times;
        if declared.is_some() || !self.opened.runs.iter().all(Run::is_vouched_for) {
            let found = self.sum_all().await?;
            if let Some(declared) = declared.filter(|&declared| declared != found) {
                let cause = format!("has the CRC-32C {found}, and the manifest says {declared}");
                return Err(unusable(Code::SourceChanged, &self.path, cause));
            }
            basis = Basis::Content;
        }
        if let Some(earlier) = earlier {
            basis = self.basis_of(earlier, basis).await?.unwrap_or(basis);
        }
        self.opened.stamp_by(basis);
        Ok(std::mem::take(&mut self.opened))
    }

    /// A source that is the same may have been stamped another way before, as when its writer had
    /// yet to close it.
    async fn basis_of(&mut self, earlier: Fingerprint, now: Basis) -> Result<Option<Basis>, Fault> {
        let fits = |opened: &mut Opened, basis| {
            opened.stamp_by(basis);
            earlier.matches(&opened.info())
        };
        // A writer that has a file in memory mapped may have moved no time.
        let untimed = |run: &Run| run.file.is_in_memory() && !run.file.is_quiet();
        let timed = now == Basis::Times || !self.opened.runs.iter().any(untimed);
        let bases = [Basis::Times, Basis::Format1].into_iter().filter(|_| timed);
        if let Some(basis) = { bases }.find(|&basis| fits(&mut self.opened, basis)) {
            return Ok(Some(basis));
        }
        self.sum_all().await?;
        Ok(fits(&mut self.opened, Basis::Content).then_some(Basis::Content))
    }

    async fn lay_out(&mut self, source: &Source) -> Result<(), Fault> {
        match source {
            Source::Extents { extents, .. } => {
                for Extent {
                    path,
                    offset,
                    length,
                } in extents
                {
                    let file = self.pin_data("", path)?;
                    let end = length.map(|length| offset.saturating_add(length));
                    let end = end.unwrap_or(file.version.length.max(*offset));
                    self.push(file, *offset..end, Vec::new())?;
                    self.pause_if_due().await;
                }
            }
            Source::Partitioned { path, index } => {
                let (parts, mut bounds) = (self.opened.parts, Vec::new());
                let (file, index) = self.pin_index("", index)?;
                if index.version.length != (u64::from(parts) + 1) * ENTRY_BYTES {
                    let cause = format!("is not an index of exactly {parts} partitions");
                    return Err(unusable(Code::BadManifest, &index.path, cause));
                }
                let keep = |bound| bounds.push(bound);
                self.read_index(file, &index, (0, parts), keep).await?;
                // The empty run makes the index part of the stamp.
                self.push(index, 0..0, Vec::new())?;
                let data = self.pin_data("", path)?;
                self.push(data, 0..bounds[parts as usize], Vec::new())?;
                self.opened.bounds = bounds;
            }
            &Source::Slices {
                ref prefix,
                ref files,
                first,
                end,
            } => {
                for (data, index) in files {
                    let (file, index) = self.pin_index(prefix, index)?;
                    let (mut from, mut to) = (None, 0);
                    let keep = |bound| (from, to) = (from.or(Some(bound)), bound);
                    let sums = self.read_index(file, &index, (first, end), keep).await?;
                    self.push(index, entries(first, end), sums)?;
                    let data = self.pin_data(prefix, data)?;
                    self.push(data, from.unwrap_or(to)..to, Vec::new())?;
                }
            }
            Source::AsUser { .. } => unreachable!("the source is unwrapped"),
        }
        Ok(())
    }

    fn name(&mut self, prefix: &str, name: &str) -> Result<(), Fault> {
        if prefix.len() + name.len() > MAX_PATH_BYTES {
            let cause = format!("has a path of over {MAX_PATH_BYTES} bytes");
            return Err(unusable(Code::BadManifest, name, cause));
        }
        self.path.clear();
        self.path.extend([prefix, name]);
        Ok(())
    }

    fn pin_data(&mut self, prefix: &str, name: &str) -> Result<Arc<Pinned>, Fault> {
        self.name(prefix, name)?;
        let mut pins = self.pins.lock().unwrap();
        if let Some(pinned) = pins.get(self.path.as_str()) {
            return Ok(pinned.clone());
        }
        let pinned = Pinned::open(&self.roots, &self.path, true)?.1;
        if pins.len() < MAX_PINS {
            pins.insert(pinned.path.clone(), pinned.clone());
        }
        Ok(pinned)
    }

    /// An index is read now anyway, so its checksums cost less than a guard would.
    fn pin_index(&mut self, prefix: &str, name: &str) -> Result<(File, Arc<Pinned>), Fault> {
        self.name(prefix, name)?;
        Pinned::open(&self.roots, &self.path, false)
    }

    fn push(&mut self, file: Arc<Pinned>, range: Range<u64>, sums: Vec<u32>) -> Result<(), Fault> {
        let (length, needed) = (file.version.length, range.end);
        if length < needed {
            let cause = format!("has {length} bytes, and the flow needs it to have {needed}");
            return Err(unusable(Code::SourceChanged, &file.path, cause));
        }
        let end = self.opened.length() + (range.end - range.start);
        if end > MAX_SOURCE_BYTES {
            let cause = format!("makes its flow longer than {MAX_SOURCE_BYTES} bytes");
            return Err(unusable(Code::TooLarge, &file.path, cause));
        }
        let (runs, sums) = (&mut self.opened.runs, sums.into());
        runs.reserve_exact(usize::from(runs.is_empty()));
        runs.push(Run {
            file,
            range,
            end,
            sums,
        });
        Ok(())
    }

    /// Shows entries `first` to `last` to `each`. There is at least one, and they never fall.
    async fn read_index(
        &mut self,
        file: File,
        index: &Pinned,
        (first, last): (u32, u32),
        mut each: impl FnMut(u64),
    ) -> Result<Vec<u32>, Fault> {
        let range = entries(first, last);
        if first > last || index.version.length < range.end || last - first > MAX_ENTRIES {
            let cause = format!("is not an index with entries {first} to {last}");
            return Err(unusable(Code::BadManifest, &index.path, cause));
        }
        let mut previous = 0;
        let parse = |bytes: &[u8]| {
            for bound in bytes.as_chunks().0.iter().copied().map(u64::from_be_bytes) {
                if bound < std::mem::replace(&mut previous, bound) {
                    let cause = "is not an index: its big-endian offsets do not rise";
                    return Err(unusable(Code::BadManifest, &index.path, cause));
                }
                each(bound);
            }
            Ok(())
        };
        self.sum(Some(file), index, range, parse).await
    }

    /// Takes the checksums that the runs lack, and returns that of the whole source.
    async fn sum_all(&mut self) -> Result<u32, Fault> {
        let mut whole = 0;
        for at in 0..self.opened.runs.len() {
            let Run {
                file, range, sums, ..
            } = &self.opened.runs[at];
            let (file, range) = (file.clone(), range.clone());
            if sums.is_empty() {
                let sums = self.sum(None, &file, range.clone(), |_| Ok(())).await?;
                self.opened.runs[at].sums = sums.into();
            }
            let block = block_bytes(&range);
            let starts = range.clone().step_by(block as usize);
            for (start, &sum) in starts.zip(&self.opened.runs[at].sums) {
                whole = crc::join(whole, sum, block.min(range.end - start) as u32);
            }
        }
        Ok(whole)
    }

    /// Reads a range in steps, shows each to `each`, and returns the checksums of its blocks.
    async fn sum(
        &mut self,
        mut open: Option<File>,
        pinned: &Pinned,
        range: Range<u64>,
        mut each: impl FnMut(&[u8]) -> Result<(), Fault>,
    ) -> Result<Vec<u32>, Fault> {
        let (block, mut sums) = (block_bytes(&range) as usize, Vec::new());
        for at in range.clone().step_by(MOST_BLOCK_BYTES as usize) {
            let file = match open.take() {
                Some(file) => file,
                None => self.roots.open(&pinned.path, Wait::AsNeeded)?.0,
            };
            let mut bytes = vec![0; MOST_BLOCK_BYTES.min(range.end - at) as usize];
            pinned.read(&file, at, &mut bytes, Wait::AsNeeded)?;
            each(&bytes)?;
            sums.extend(bytes.chunks(block).map(crc_fast::crc32_iscsi));
            drop((file, bytes));
            self.pause_if_due().await;
        }
        Ok(sums)
    }

    async fn pause_if_due(&mut self) {
        let mut due = self.resumed.elapsed() > STINT;
        if due {
            poll_fn(|_| match std::mem::take(&mut due) {
                true => Poll::Pending,
                false => Poll::Ready(()),
            })
            .await;
            self.resumed = Instant::now();
        }
    }
}

/// The bytes of an index file's entries `first` to `last`.
fn entries(first: u32, last: u32) -> Range<u64> {
    u64::from(first) * ENTRY_BYTES..(u64::from(last) + 1) * ENTRY_BYTES
}
