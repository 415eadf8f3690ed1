//! Checks and measures one source.
//!
//! A small manifest can ask for any amount of reading, so this is a future that pauses between
//! steps. It holds no descriptor or buffer while paused, and dropping it ends the work.

use std::fs::File;
use std::future::poll_fn;
use std::io::IoSliceMut;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::task::Poll;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use tagflow_protocol::Digest;
use tagflow_protocol::manifest::{Extent, MAX_PATH_BYTES, MAX_SOURCE_BYTES, Source};
use tagflow_protocol::request::Code;
use tagflow_store::crc;
use tagflow_store::digest::Partial;

use super::format_2::Stamper;
use super::opened::Run;
use super::pinned::Pinned;
use super::{Cursor, Fault, Opened, Roots, Wait, unusable};

/// How long one source, and one coflow, keeps a thread while others may be waiting.
pub(super) const STINT: Duration = Duration::from_millis(1);
/// One read. It fits a core's own cache.
const STEP_BYTES: u64 = 256 << 10;
/// The size of an index file's entries.
const ENTRY_BYTES: u64 = 8;
const MOST_PROMPT_INDEX_BYTES: u64 = 32 << 10;
const MAX_ENTRIES: u32 = 1 << 24;
const MAX_PINS: usize = 4_096;

/// The files of sources that were asked for together, so that each is pinned once. A later request
/// must not reuse these, because the client may have rewritten a file in between.
pub(super) type Pins = Arc<Mutex<FxHashMap<Box<str>, Arc<Pinned>>>>;

pub(super) struct Measure {
    roots: Arc<Roots>,
    pins: Pins,
    opened: Opened,
    stamper: Stamper,
    /// The path that was tried last, and so the one that a fault is about.
    pub path: String,
    resumed: Instant,
    wait: Wait,
}

impl Measure {
    pub fn new(roots: Arc<Roots>, pins: Pins, wait: Wait) -> Self {
        Self {
            roots,
            pins,
            opened: Opened::default(),
            stamper: Stamper::new(),
            path: String::new(),
            resumed: Instant::now(),
            wait,
        }
    }

    /// With `check`, an earlier opening may have sent some of the source.
    pub async fn open(
        &mut self,
        source: &Source,
        parts: u32,
        check: bool,
    ) -> Result<Opened, Fault> {
        self.opened.parts = parts;
        let source = source.unwrapped();
        self.lay_out(source).await?;
        let declared = match source {
            Source::Extents { crc32c, .. } => *crc32c,
            _ => None,
        };
        let quiet = self.opened.runs.iter().all(|run| run.file.is_quiet());
        if check || declared.is_some() || !quiet {
            self.may_wait()?;
            self.opened.digests = self.digest(declared, check, quiet).await?;
        } else {
            let first_bound = self.opened.bounds.first().copied().unwrap_or(0);
            self.opened.format_2_stamp = self.stamper.finish(first_bound);
        }
        Ok(std::mem::take(&mut self.opened))
    }

    fn may_wait(&self) -> Result<(), Fault> {
        (self.wait == Wait::AsNeeded)
            .then_some(())
            .ok_or(Fault::Busy)
    }

    /// A writer can overtake a pass, which then sees a mixture. Bytes that are sent after the pass
    /// will not match it, but those sent before might. So with `check`, a pass counts only if no
    /// writer came, or if the next agrees.
    async fn digest(
        &mut self,
        declared: Option<u32>,
        check: bool,
        quiet: bool,
    ) -> Result<Vec<Digest>, Fault> {
        if check && quiet {
            match self.pass(declared, true).await {
                Err(Fault::Unusable(error)) if error.code == Code::SourceChanged => {}
                outcome => return outcome,
            }
        }
        let digests = self.pass(declared, false).await?;
        if check && self.pass(declared, false).await? != digests {
            return Err(self.opened.runs[0].file.changed());
        }
        Ok(digests)
    }

    /// Reads the whole source, and gives the digest of each distinct part.
    async fn pass(&mut self, declared: Option<u32>, guarded: bool) -> Result<Vec<Digest>, Fault> {
        let (mut cursor, mut buffer) =
            (Cursor::new(self.roots.clone(), Wait::AsNeeded), Vec::new());
        let (mut digests, mut crc32c) = (Vec::new(), 0);
        for part in 0..self.opened.bounds.len().max(2) as u32 - 1 {
            let Range { start, end } = self.opened.part(part);
            let (mut partial, mut at) = (Partial::default(), start);
            while at < end {
                let bytes = STEP_BYTES.min(self.opened.runs_from(at)[0].end.min(end) - at) as usize;
                buffer.resize(buffer.len().max(bytes), 0);
                let step = &mut buffer[..bytes];
                cursor.read_runs(&self.opened, at, &mut [IoSliceMut::new(step)], guarded)?;
                partial.add(end - start, at - start, step);
                if declared.is_some() {
                    crc32c = crc::join(crc32c, crc_fast::crc32_iscsi(step), bytes as u32);
                }
                at += bytes as u64;
                if self.is_pause_due() {
                    cursor.close();
                    buffer = Vec::new();
                    self.pause().await;
                }
            }
            digests.push(partial.finish(end - start).expect("each byte was read"));
        }
        match declared.filter(|&declared| declared != crc32c) {
            Some(declared) => {
                let cause = format!("has the CRC-32C {crc32c}, and the manifest says {declared}");
                Err(unusable(Code::SourceChanged, &self.path, cause))
            }
            None => Ok(digests),
        }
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
                    let file = self.pin("", path)?.1;
                    let end = length.map(|length| offset.saturating_add(length));
                    let end = end.unwrap_or(file.length.max(*offset));
                    self.push(file, *offset..end)?;
                    self.pause_if_due().await;
                }
            }
            Source::Partitioned { path, index } => {
                let (parts, mut bounds) = (self.opened.parts, Vec::new());
                self.name("", index)?;
                let (file, index) = Pinned::open(&self.roots, &self.path, false, self.wait)?;
                if index.length != (u64::from(parts) + 1) * ENTRY_BYTES {
                    let cause = format!("is not an index of exactly {parts} partitions");
                    return Err(unusable(Code::BadManifest, &index.path, cause));
                }
                let keep = |bound| bounds.push(bound);
                self.read_index(Some(file), &index, (0, parts), keep)
                    .await?;
                index.stamp(&mut self.stamper, &(0..0));
                let data = self.pin("", path)?.1;
                self.push(data, 0..bounds[parts as usize])?;
                self.opened.bounds = bounds;
            }
            &Source::Slices {
                ref prefix,
                ref files,
                first,
                end,
            } => {
                for (data, index) in files {
                    let (file, index) = self.pin(prefix, index)?;
                    let (mut from, mut to) = (None, 0);
                    let keep = |bound| (from, to) = (from.or(Some(bound)), bound);
                    self.read_index(file, &index, (first, end), keep).await?;
                    self.push(index, entries(first, end))?;
                    let data = self.pin(prefix, data)?.1;
                    self.push(data, from.unwrap_or(to)..to)?;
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

    /// Also gives the file, if it had to be opened.
    fn pin(&mut self, prefix: &str, name: &str) -> Result<(Option<File>, Arc<Pinned>), Fault> {
        self.name(prefix, name)?;
        let mut pins = self.pins.lock().unwrap();
        if let Some(pinned) = pins.get(self.path.as_str()) {
            return Ok((None, pinned.clone()));
        }
        let (file, pinned) = Pinned::open(&self.roots, &self.path, true, self.wait)?;
        if pins.len() < MAX_PINS {
            pins.insert(pinned.path.clone(), pinned.clone());
        }
        Ok((Some(file), pinned))
    }

    fn push(&mut self, file: Arc<Pinned>, range: Range<u64>) -> Result<(), Fault> {
        let (length, needed) = (file.length, range.end);
        if length < needed {
            let cause = format!("has {length} bytes, and the flow needs it to have {needed}");
            return Err(unusable(Code::SourceChanged, &file.path, cause));
        }
        let end = self.opened.length() + (range.end - range.start);
        if end > MAX_SOURCE_BYTES {
            let cause = format!("makes its flow longer than {MAX_SOURCE_BYTES} bytes");
            return Err(unusable(Code::TooLarge, &file.path, cause));
        }
        file.stamp(&mut self.stamper, &range);
        let runs = &mut self.opened.runs;
        if !range.is_empty() {
            runs.reserve_exact(usize::from(runs.is_empty()));
            runs.push(Run { file, range, end });
        }
        Ok(())
    }

    /// Shows entries `first` to `last` to `each`. There is at least one, and they never fall.
    async fn read_index(
        &mut self,
        mut open: Option<File>,
        index: &Pinned,
        (first, last): (u32, u32),
        mut each: impl FnMut(u64),
    ) -> Result<(), Fault> {
        let range = entries(first, last);
        if first > last || index.length < range.end || last - first > MAX_ENTRIES {
            let cause = format!("is not an index with entries {first} to {last}");
            return Err(unusable(Code::BadManifest, &index.path, cause));
        }
        if range.end - range.start > MOST_PROMPT_INDEX_BYTES {
            self.may_wait()?;
        }
        let mut previous = 0;
        for at in range.clone().step_by(STEP_BYTES as usize) {
            let file = match open.take() {
                Some(file) => file,
                None => index.reopen(&self.roots, self.wait)?,
            };
            let mut bytes = vec![0; STEP_BYTES.min(range.end - at) as usize];
            index.read(
                &file,
                at,
                &mut [IoSliceMut::new(&mut bytes)],
                self.wait,
                false,
            )?;
            for bound in bytes.as_chunks().0.iter().copied().map(u64::from_be_bytes) {
                if bound < std::mem::replace(&mut previous, bound) {
                    let cause = "is not an index: its big-endian offsets do not rise";
                    return Err(unusable(Code::BadManifest, &index.path, cause));
                }
                each(bound);
            }
            drop((file, bytes));
            self.pause_if_due().await;
        }
        Ok(())
    }

    fn is_pause_due(&self) -> bool {
        self.resumed.elapsed() > STINT
    }

    async fn pause_if_due(&mut self) {
        if self.is_pause_due() {
            self.pause().await;
        }
    }

    async fn pause(&mut self) {
        let mut due = true;
        poll_fn(|_| match std::mem::take(&mut due) {
            true => Poll::Pending,
            false => Poll::Ready(()),
        })
        .await;
        self.resumed = Instant::now();
    }
}

/// The bytes of an index file's entries `first` to `last`.
fn entries(first: u32, last: u32) -> Range<u64> {
    u64::from(first) * ENTRY_BYTES..(u64::from(last) + 1) * ENTRY_BYTES
}
