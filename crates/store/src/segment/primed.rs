//! Segments whose files are filled with zeros ahead of their frames, for small writes to a device.
//!
//! A synced append must also commit the file system's own journal, which an overwrite need not. Such a
//! segment has the layout of a [reused](super::reused) one, and its zeros count as its [blank]. The constants
//! are from `journal/short-writes.md`.

use std::time::Instant;

use crate::buffer::Pool;
use crate::disk::{Access, BLOCK, Disk};
use crate::error::{Context, Error};
use crate::index::SegmentId;
use crate::random::random;
use crate::segment::lane::Lane;
use crate::segment::{Writer, blank, reused};

/// A larger write's zeros would take a device about as long as they save.
pub const MOST_BYTES: usize = 128 << 10;
/// So many zeros are added at a time.
pub const STEP_BYTES: u32 = 1 << 20;
/// Zeros are written only for a run of so many small writes, each within a blank's life of the last.
const LEAST_RUN: u32 = 8;

/// A volume's latest small writes.
#[derive(Default)]
pub struct Run(Option<(u32, Instant)>);

impl Run {
    /// Counts one more, and returns whether they are worth zeros.
    pub fn add(&mut self, now: Instant) -> bool {
        let unbroken = self.0.filter(|(_, last)| now < *last + blank::LIFE);
        let count = unbroken.map_or(1, |(count, _)| count.saturating_add(1));
        self.0 = Some((count, now));
        count >= LEAST_RUN
    }
}

impl Writer {
    /// Starts a segment in a new file of `length` bytes. That is a blank until it is synced, so a crash leaves
    /// no segment that lacks its end mark.
    pub fn primed(disk: &dyn Disk, pool: &Pool, id: SegmentId, length: u32) -> Result<Self, Error> {
        let (name, mut buffer) = (blank::name(id), pool.take(length as usize, false));
        let contents = &mut buffer[..length as usize];
        contents.fill(0);
        reused::empty(contents, random());
        let file = disk.open(&name, Access::Create).to("create", &name)?;
        file.write_at(contents, 0).to("write", &name)?;
        file.sync().map_err(|cause| Error::sync(&name, cause))?;
        let mut writer = Self::reuse(disk, pool, id, id).to("rename", &name)?;
        (writer.lane, writer.primed_to) = (Lane::Short, Some(length));
        writer.sync(disk)?;
        Ok(writer)
    }

    /// Adds zeros up to `length`, past the frames and their end mark.
    pub fn prime(&mut self, disk: &dyn Disk, pool: &Pool, length: u32) -> Result<(), Error> {
        let start = self.primed_end();
        let mut buffer = pool.take((length - start) as usize, false);
        let zeros = &mut buffer[..(length - start) as usize];
        zeros.fill(0);
        (self.file.write_at(zeros, start.into())).to("write", &self.name)?;
        self.primed_to = Some(length);
        self.sync(disk)
    }

    /// Where a primed segment's file ends.
    pub fn primed_end(&self) -> u32 {
        (self.primed_to.unwrap_or(0)).max(self.end + BLOCK as u32)
    }

    /// Whether the next small write could pass its zeros.
    pub fn is_running_out(&self) -> bool {
        self.primed_to.is_some() && self.primed_end() - self.end < (MOST_BYTES + BLOCK) as u32
    }
}
