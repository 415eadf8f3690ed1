//! Reads opened sources, with one descriptor.

use std::fs::File;
use std::sync::Arc;

use tagflow_protocol::request::Error;

use super::pinned::Pinned;
use super::{Fault, Opened, Roots, Wait};

pub struct Cursor {
    roots: Arc<Roots>,
    wait: Wait,
    /// The file read last, which is likely to be read next.
    open: Option<(Arc<Pinned>, File)>,
}

impl Cursor {
    pub fn new(roots: Arc<Roots>, wait: Wait) -> Self {
        Self {
            roots,
            wait,
            open: None,
        }
    }

    pub fn is_open(&self) -> bool {
        self.open.is_some()
    }

    pub fn close(&mut self) {
        self.open = None;
    }

    /// Fills `buffer` from one receiver's part, with the bytes that the source had when it was
    /// opened. Returns false if they cannot be read just now, or lie outside the part.
    pub fn read(
        &mut self,
        source: &Opened,
        part: u32,
        offset: u64,
        buffer: &mut [u8],
    ) -> Result<bool, Error> {
        let part = source.part(part);
        if offset.saturating_add(buffer.len() as u64) > part.end - part.start {
            return Ok(false);
        }
        match self.read_runs(source, part.start + offset, buffer) {
            Ok(()) => Ok(true),
            Err(Fault::Busy) => Ok(false),
            Err(Fault::Absent(error) | Fault::Unusable(error)) => Err(error),
        }
    }

    fn read_runs(
        &mut self,
        source: &Opened,
        mut at: u64,
        mut buffer: &mut [u8],
    ) -> Result<(), Fault> {
        while !buffer.is_empty() {
            let run = &source.runs[source.runs.partition_point(|run| run.end <= at)];
            if self.wait == Wait::Never && !run.file.seems_cached() {
                return Err(Fault::Busy);
            }
            let left = run.end - at;
            let (now, later) = buffer.split_at_mut(left.min(buffer.len() as u64) as usize);
            let open = match self
                .open
                .take()
                .filter(|(pinned, _)| pinned.is_same_file(&run.file))
            {
                Some(open) => open,
                None => (
                    run.file.clone(),
                    self.roots.open(&run.file.path, self.wait)?.0,
                ),
            };
            run.read(&open.1, run.range.end - left, now, self.wait)?;
            self.open = Some(open);
            at += now.len() as u64;
            buffer = later;
        }
        Ok(())
    }
}
