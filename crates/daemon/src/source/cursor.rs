//! Reads opened sources, with few descriptors.

use std::io::IoSliceMut;
use std::ops::Range;
use std::sync::Arc;

use tagflow_protocol::request::Error;

use super::descriptors::Descriptors;
use super::pinned::{Pinned, length_of};
use super::{Fault, Obstacle, Opened, Place, Roots, Stretch, Wait};

#[derive(Clone, Copy)]
struct Reads {
    end: u64,
    guarded: bool,
}

pub struct Cursor {
    roots: Arc<Roots>,
    wait: Wait,
    open: Descriptors,
    /// What has been read of the last of those since it was last checked.
    unvouched: Option<Reads>,
    pub place: Arc<Place>,
}

impl Cursor {
    pub fn new(roots: Arc<Roots>, wait: Wait) -> Self {
        Self {
            roots,
            wait,
            open: Descriptors::default(),
            unvouched: None,
            place: Arc::default(),
        }
    }

    pub fn is_open(&self) -> bool {
        !self.open.is_empty()
    }

    pub fn close(&mut self) {
        self.open.close_if(|_| true);
    }

    /// The same, for a thread that is about to count as idle. It never waits.
    pub fn close_aside(&mut self) {
        self.open.close_aside();
    }

    /// Fills `buffers` with the stretches, or returns false if the bytes cannot be read just now, or
    /// lie outside their parts. An error comes with its source's token. `SourceChanged` means that the
    /// source must be opened again.
    pub fn read(
        &mut self,
        stretches: &[Stretch],
        buffers: &mut [IoSliceMut],
    ) -> Result<bool, (u64, Error)> {
        // A source that is on no disk shares its bundles with no other.
        if let Some(first) = stretches.first()
            && let Some(saved) = &first.source.saved
        {
            debug_assert!(stretches.iter().all(|it| it.token == first.token));
            return (saved.read(stretches, buffers, self.wait))
                .map_err(|error| (first.token, error));
        }
        let outcome = if stretches.is_sorted_by_key(|it| it.token) {
            self.read_stretches(stretches, buffers)
        } else {
            let (stretches, mut buffers) = by_source(stretches, buffers);
            self.read_stretches(&stretches, &mut buffers)
        };
        self.unvouched = None;
        self.place.leave();
        match outcome {
            Ok(()) => Ok(true),
            Err((_, Fault::Busy)) => Ok(false),
            Err((token, Fault::Absent(error) | Fault::Passing(error) | Fault::Unusable(error))) => {
                Err((token, error))
            }
        }
    }

    fn read_stretches(
        &mut self,
        stretches: &[Stretch],
        mut buffers: &mut [IoSliceMut],
    ) -> Result<(), (u64, Fault)> {
        let mut token = stretches.first().map_or(0, |first| first.token);
        if self.wait == Wait::Never && Stretch::are_scattered(stretches) {
            return Err((token, Fault::Busy));
        }
        let adjoin = |a: &Stretch, b: &Stretch| {
            a.token == b.token
                && a.place()
                    .zip(b.place())
                    .is_some_and(|(a, b)| a.end == b.start)
        };
        for adjoining in stretches.chunk_by(adjoin) {
            let (first, source) = (&adjoining[0], adjoining[0].source);
            // One check covers the reads of all sources that have pinned a file together.
            let next = first.place().map(|it| &source.runs_from(it.start)[0].file);
            if !next.is_some_and(|file| self.goes_on_with(file, source.digests.is_empty())) {
                self.vouch().map_err(|fault| (token, fault))?;
            }
            token = first.token;
            (self.read_adjoining(adjoining, &mut buffers)).map_err(|fault| (token, fault))?;
        }
        self.vouch().map_err(|fault| (token, fault))
    }

    /// Reads stretches that lie end to end in one source.
    fn read_adjoining(
        &mut self,
        stretches: &[Stretch],
        buffers: &mut &mut [IoSliceMut],
    ) -> Result<(), Fault> {
        let (source, ends) = (stretches[0].source, [0, stretches.len() - 1]);
        let [Some(first), Some(last)] = ends.map(|at| stretches[at].place()) else {
            return Err(Fault::Busy);
        };
        let bytes = first.start..last.end;
        source.roots.check_in_force(source.name())?;
        let cuts = (stretches.iter()).filter_map(|it| source.cut_ended_by(it.part, &it.place()?));
        let (mut cuts, ends_slices) = (cuts.peekable(), source.ends_slices(&bytes));
        if cuts.peek().is_none() && !ends_slices {
            return self.fetch_runs(source, bytes, buffers, source.digests.is_empty());
        }
        // A descriptor outlasts its file's name.
        self.vouch()?;
        (self.open).close_if(|file| source.runs.iter().any(|run| run.file.is_same_file(file)));
        if ends_slices {
            if self.wait == Wait::Never && source.obstacle_in(0..bytes.end) != Obstacle::Other {
                return Err(Fault::Busy);
            }
            source.check_slices(bytes.start, &self.roots, self.wait, &self.place)?;
        }
        self.fetch_runs(source, bytes, buffers, source.digests.is_empty())?;
        self.vouch()?;
        cuts.try_for_each(|cut| cut.check(&self.roots, self.wait, &self.place))
    }

    /// With `guarded`, gives only the bytes that the source had when it was opened.
    pub(super) fn read_runs(
        &mut self,
        source: &Opened,
        at: u64,
        mut buffers: &mut [IoSliceMut],
        guarded: bool,
    ) -> Result<(), Fault> {
        self.fetch_runs(source, at..at + length_of(buffers), &mut buffers, guarded)?;
        self.vouch()
    }

    /// Advances the buffers past what it reads. [`Self::vouch`] must follow.
    fn fetch_runs(
        &mut self,
        source: &Opened,
        bytes: Range<u64>,
        buffers: &mut &mut [IoSliceMut],
        guarded: bool,
    ) -> Result<(), Fault> {
        let (mut at, mut runs) = (bytes.start, source.runs_from(bytes.start).iter());
        if self.wait == Wait::Never && source.obstacle_in(bytes.clone()) != Obstacle::Other {
            return Err(Fault::Busy);
        }
        while at < bytes.end {
            let run = runs.next().expect("the bytes are the source's");
            if !self.goes_on_with(&run.file, guarded) {
                self.vouch()?;
            }
            self.place.enter(&run.file);
            let left = run.end - at;
            let (start, count) = (run.range.end - left, left.min(bytes.end - at));
            let file = match self.open.take(&run.file) {
                Some(file) => file,
                None => run.file.reopen(&self.roots, self.wait)?,
            };
            let now = &mut start_of(buffers, count as usize);
            (run.file).fetch(&file, start, now, self.wait, guarded)?;
            self.open.push(run.file.clone(), file);
            let end = self.unvouched.map_or(0, |it| it.end).max(start + count);
            self.unvouched = Some(Reads { end, guarded });
            at += count;
            IoSliceMut::advance_slices(buffers, count as usize);
        }
        Ok(())
    }

    /// Whether such a read can share its check with the last.
    fn goes_on_with(&self, file: &Arc<Pinned>, guarded: bool) -> bool {
        let last = self.open.last().zip(self.unvouched);
        last.is_some_and(|(pinned, reads)| Arc::ptr_eq(pinned, file) && reads.guarded == guarded)
    }

    /// Succeeds if all that has been read may be used.
    fn vouch(&mut self) -> Result<(), Fault> {
        let Some(Reads { end, guarded }) = self.unvouched.take() else {
            return Ok(());
        };
        let (pinned, file) = self.open.pop().expect("it has just been read");
        pinned.vouch(&file, end, self.wait, guarded)?;
        self.open.push(pinned, file);
        Ok(())
    }
}

/// The same stretches with those of each source together, and their parts of the buffers in that order.
fn by_source<'a, 'b>(
    stretches: &[Stretch<'a>],
    buffers: &'b mut [IoSliceMut],
) -> (Vec<Stretch<'a>>, Vec<IoSliceMut<'b>>) {
    let mut parts = Vec::with_capacity(stretches.len() + buffers.len());
    let (mut buffers, mut rest) = (buffers.iter_mut(), &mut [][..]);
    for stretch in stretches {
        let mut left = stretch.length() as usize;
        while left > 0 {
            if rest.is_empty() {
                rest = buffers.next().expect("the buffers are as long");
            }
            let part;
            (part, rest) = rest.split_at_mut(left.min(rest.len()));
            left -= part.len();
            parts.push((stretch.token, IoSliceMut::new(part)));
        }
    }
    let mut stretches = stretches.to_vec();
    stretches.sort_by_key(|it| it.token);
    parts.sort_by_key(|it| it.0);
    (stretches, parts.into_iter().map(|it| it.1).collect())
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
