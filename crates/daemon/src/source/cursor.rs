//! Reads opened sources, with one descriptor.

use std::fs::File;
use std::io::IoSliceMut;
use std::sync::Arc;

use tagflow_protocol::request::Error;

use super::pinned::{Pinned, length_of};
use super::{Fault, Obstacle, Opened, Place, Roots, Wait};

pub struct Cursor {
    roots: Arc<Roots>,
    wait: Wait,
    /// The file read last, which is likely to be read next.
    open: Option<(Arc<Pinned>, File)>,
    pub place: Arc<Place>,
}

impl Cursor {
    pub fn new(roots: Arc<Roots>, wait: Wait) -> Self {
        Self {
            roots,
            wait,
            open: None,
            place: Arc::default(),
        }
    }

    pub fn is_open(&self) -> bool {
        self.open.is_some()
    }

    pub fn close(&mut self) {
        self.open = None;
    }

    /// Fills `buffers` from one receiver's part, or returns false if the bytes cannot be read just
    /// now, or lie outside the part. `SourceChanged` means that the source must be opened again.
    pub fn read(
        &mut self,
        source: &Opened,
        part: u32,
        offset: u64,
        buffers: &mut [IoSliceMut],
    ) -> Result<bool, Error> {
        let (whole, length) = (source.part(part), length_of(buffers));
        if offset.saturating_add(length) > whole.end - whole.start {
            return Ok(false);
        }
        let at = whole.start + offset;
        let mut read = || {
            source.roots.check_in_force(source.name())?;
            let bytes = at..at + length;
            let (cut, ends_slices) = (
                source.cut_ended_by(part, &bytes),
                source.ends_slices(&bytes),
            );
            if cut.is_some() || ends_slices {
                // A descriptor outlasts its file's name.
                self.close();
            }
            if ends_slices {
                if self.wait == Wait::Never && source.obstacle_in(0..bytes.end) != Obstacle::Other {
                    return Err(Fault::Busy);
                }
                source.check_slices(at, &self.roots, self.wait, &self.place)?;
            }
            self.read_runs(source, at, buffers, source.digests.is_empty())?;
            cut.map_or(Ok(()), |cut| cut.check(&self.roots, self.wait, &self.place))
        };
        let outcome = read();
        self.place.leave();
        match outcome {
            Ok(()) => Ok(true),
            Err(Fault::Busy) => Ok(false),
            Err(Fault::Absent(error) | Fault::Passing(error) | Fault::Unusable(error)) => {
                Err(error)
            }
        }
    }

    /// With `guarded`, gives only the bytes that the source had when it was opened.
    pub(super) fn read_runs(
        &mut self,
        source: &Opened,
        mut at: u64,
        mut buffers: &mut [IoSliceMut],
        guarded: bool,
    ) -> Result<(), Fault> {
        let mut runs = source.runs_from(at).iter();
        let bytes = at..at + length_of(buffers);
        if self.wait == Wait::Never && source.obstacle_in(bytes.clone()) != Obstacle::Other {
            return Err(Fault::Busy);
        }
        while at < bytes.end {
            let run = runs.next().expect("the bytes are the source's");
            self.place.enter(&run.file);
            let left = run.end - at;
            let count = left.min(bytes.end - at);
            let open = match self
                .open
                .take()
                .filter(|(pinned, _)| pinned.is_same_file(&run.file))
            {
                Some(open) => open,
                None => (run.file.clone(), run.file.reopen(&self.roots, self.wait)?),
            };
            let now = &mut start_of(buffers, count as usize);
            (run.file).read(&open.1, run.range.end - left, now, self.wait, guarded)?;
            self.open = Some(open);
            at += count;
            IoSliceMut::advance_slices(&mut buffers, count as usize);
        }
        Ok(())
    }
}

/// The first `bytes` of the buffers.
fn start_of<'a>(buffers: &'a mut [IoSliceMut], mut bytes: usize) -> Vec<IoSliceMut<'a>> {
    let mut start = Vec::with_capacity(buffers.len());
    start.extend(buffers.iter_mut().map_while(|buffer| {
        let (any, count) = (bytes > 0, bytes.min(buffer.len()));
        bytes -= count;
        any.then(|| IoSliceMut::new(&mut buffer[..count]))
    }));
    start
}
