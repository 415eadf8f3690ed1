//! Checks and measures a source. The result holds no descriptor, so any number can be live.

use std::ops::Range;
use std::sync::Arc;

use crc_fast::{CrcAlgorithm, Digest};
use tagflow_protocol::io::SourceInfo;
use tagflow_protocol::manifest::{Extent, Source};
use tagflow_protocol::request::Code;

use super::pinned::{Pinned, Pins};
use super::roots::{Roots, Version};
use super::{Fault, Wait, unusable};

/// The size of an index file's entries.
const ENTRY_BYTES: u64 = 8;

/// Bytes of one file, and where they end among the source's.
#[derive(Debug)]
pub(super) struct Run {
    pub file: Arc<Pinned>,
    pub range: Range<u64>,
    pub end: u64,
}

/// A source's bytes: its runs, joined.
#[derive(Debug, Default)]
pub struct Opened {
    pub(super) runs: Vec<Run>,
    /// Where each receiver's bytes start, and the last one's end. Empty if each gets them all.
    bounds: Vec<u64>,
    parts: u32,
}

impl Opened {
    pub(super) fn open(pins: &mut Pins, source: &Source, parts: u32) -> Result<Self, Fault> {
        let roots = &pins.roots.clone();
        let mut opened = Self {
            parts,
            ..Self::default()
        };
        match source {
            Source::Extents { extents, .. } => {
                for Extent {
                    path,
                    offset,
                    length,
                } in extents
                {
                    let file = pins.get(path)?;
                    let end = length.map(|length| offset.saturating_add(length));
                    let end = end.unwrap_or(file.version.length.max(*offset));
                    opened.push(file, *offset..end)?;
                }
            }
            Source::AsUser { source, .. } => return Self::open(pins, source, parts),
            Source::Partitioned { path, index } => {
                let (index, bounds) = read_index(roots, index, 0, parts)?;
                if index.version.length != (u64::from(parts) + 1) * ENTRY_BYTES {
                    let cause = format!("is not an index of exactly {parts} partitions");
                    return Err(unusable(Code::BadManifest, &index.path, cause));
                }
                // The empty run makes the index part of the stamp.
                opened.push(index, 0..0)?;
                opened.push(Pinned::open(roots, path)?.1, 0..bounds[parts as usize])?;
                opened.bounds = bounds;
            }
            Source::Slices {
                prefix,
                files,
                first,
                end,
            } => {
                for (data, index) in files {
                    let (index, bounds) =
                        read_index(roots, &(prefix.clone() + index), *first, *end)?;
                    let data = Pinned::open(roots, &(prefix.clone() + data))?.1;
                    opened.push(index, entries(*first, *end))?;
                    opened.push(data, bounds[0]..bounds[bounds.len() - 1])?;
                }
            }
        }
        Ok(opened)
    }

    fn push(&mut self, file: Arc<Pinned>, range: Range<u64>) -> Result<(), Fault> {
        check_length(&file, range.end)?;
        let end = self.length().checked_add(range.end - range.start);
        let end = end.ok_or_else(|| unusable(Code::TooLarge, &file.path, "is too long"))?;
        self.runs.reserve_exact(usize::from(self.runs.is_empty()));
        self.runs.push(Run { file, range, end });
        Ok(())
    }

    pub(super) fn length(&self) -> u64 {
        self.runs.last().map_or(0, |run| run.end)
    }

    /// Where one receiver's bytes are among the source's.
    pub(super) fn part(&self, part: u32) -> Range<u64> {
        match self.bounds.get(part as usize..part as usize + 2) {
            Some(&[start, end]) => start..end,
            _ if self.bounds.is_empty() => 0..self.length(),
            _ => 0..0,
        }
    }

    pub fn info(&self) -> SourceInfo {
        // The stamp is stored, so it needs a hash that no release changes.
        let mut stamp = Digest::new(CrcAlgorithm::Crc64Nvme);
        for Run { file, range, .. } in &self.runs {
            let Version {
                inode,
                length,
                modified_ns,
            } = file.version;
            let fields = [inode, length, modified_ns, range.start, range.end];
            stamp.update(fields.map(u64::to_le_bytes).as_flattened());
        }
        let parts = (0..self.parts).map(|part| self.part(part));
        SourceInfo {
            lengths: parts.map(|range| range.end - range.start).collect(),
            stamp: stamp.finalize(),
        }
    }
}

fn check_length(file: &Pinned, needed: u64) -> Result<(), Fault> {
    let length = file.version.length;
    if length < needed {
        let cause = format!("has {length} bytes, and the flow needs it to have {needed}");
        return Err(unusable(Code::SourceChanged, &file.path, cause));
    }
    Ok(())
}

/// The bytes of an index file's entries `first` to `last`.
fn entries(first: u32, last: u32) -> Range<u64> {
    u64::from(first) * ENTRY_BYTES..(u64::from(last) + 1) * ENTRY_BYTES
}

/// Reads entries `first` to `last`, of which there is at least one, and which never fall.
fn read_index(
    roots: &Roots,
    path: &str,
    first: u32,
    last: u32,
) -> Result<(Arc<Pinned>, Vec<u64>), Fault> {
    let (file, pinned) = Pinned::open(roots, path)?;
    let range = entries(first, last);
    if first > last || pinned.version.length < range.end || last - first > 1 << 24 {
        let cause = format!("is not an index with entries {first} to {last}");
        return Err(unusable(Code::BadManifest, path, cause));
    }
    let mut bytes = vec![[0; ENTRY_BYTES as usize]; (last - first) as usize + 1];
    pinned.read(&file, range.start, bytes.as_flattened_mut(), Wait::AsNeeded)?;
    let bounds: Vec<_> = bytes.into_iter().map(u64::from_be_bytes).collect();
    if !bounds.is_sorted() {
        let cause = "is not an index: its big-endian offsets do not rise";
        return Err(unusable(Code::BadManifest, path, cause));
    }
    Ok((pinned, bounds))
}
