//! Reads a source for the digests of its parts.

use std::io::IoSliceMut;
use std::ops::Range;

use tagflow_protocol::request::Code;
use tagflow_protocol::{Digest, Nanos};
use tagflow_store::crc;
use tagflow_store::digest::Partial;

use super::pace::{Pace, STEP_BYTES};
use super::{Cursor, Fault, Opened, Wait, unusable};

/// A second read goes from the source's end to meet its bursts. Each stride takes this fraction of what is left, and is
/// read forwards, so a disk has few seeks.
const STRIDE_SHARE: u64 = 4;

/// Reads what bursts have not [counted](super::tally) of a quiet source. Gives its layout, with the digests.
pub(super) async fn sum(opened: &Opened, patience: Nanos) -> Result<Opened, Fault> {
    opened.expect_sum();
    let (pace, tally) = (&mut Pace::new(patience), &opened.tally);
    let mut steps = Steps::new(opened, pace, true);
    let mut left = opened.part(0).start..opened.part(opened.distinct_parts() - 1).end;
    while let bytes @ 1.. = left.end - left.start {
        let stride = left.end - (bytes / STRIDE_SHARE).max(STEP_BYTES).min(bytes)..left.end;
        left.end = stride.start;
        while let Some(gap) = tally.first_gap(stride.clone()) {
            let (at, part) = (gap.start, opened.part_at(gap.start));
            let whole = opened.part(part);
            let step = steps.read(at..gap.end.min(whole.end)).await?;
            let partial = Partial::of(whole.end - whole.start, at - whole.start, step);
            tally.add(part, at..at + step.len() as u64, partial);
        }
    }
    // Only another sum of the same opening can have ended the tally.
    let digests = tally.finish(opened).ok_or(Fault::Busy)?;
    Ok(Opened {
        digests,
        ..opened.layout()
    })
}

/// Reads a source a step at a time. It holds no descriptor or buffer while it is paused.
struct Steps<'a> {
    opened: &'a Opened,
    pace: &'a mut Pace,
    guarded: bool,
    cursor: Cursor,
    buffer: Vec<u8>,
}

impl<'a> Steps<'a> {
    fn new(opened: &'a Opened, pace: &'a mut Pace, guarded: bool) -> Self {
        Self {
            opened,
            pace,
            guarded,
            cursor: Cursor::new(opened.roots.clone(), Wait::AsNeeded),
            buffer: Vec::new(),
        }
    }

    /// Gives the start of these bytes.
    async fn read(&mut self, Range { start, end }: Range<u64>) -> Result<&[u8], Fault> {
        let mut rest = || {
            self.cursor.close();
            self.buffer = Vec::new();
        };
        if self.pace.is_pause_due() {
            rest();
            self.pace.pause_if_due().await;
        }
        let run = &self.opened.runs_from(start)[0];
        let bytes = STEP_BYTES.min(run.end.min(end) - start) as usize;
        let _visit = self.pace.visit(&run.file, rest).await?;
        self.buffer.resize(self.buffer.len().max(bytes), 0);
        let step = &mut self.buffer[..bytes];
        (self.cursor).read_runs(
            self.opened,
            start,
            &mut [IoSliceMut::new(step)],
            self.guarded,
        )?;
        Ok(step)
    }
}

pub(super) struct Digester<'a> {
    pub opened: &'a Opened,
    pub pace: &'a mut Pace,
    /// The manifest's CRC-32C, and the path to name if the source has another.
    pub declared: Option<(u32, &'a str)>,
}

impl Digester<'_> {
    /// A writer can overtake a pass, which then sees a mixture. Bytes that are sent after the pass
    /// will not match it, but those sent before might. So in a check, a pass counts only if no
    /// writer came, or if the next agrees. They may agree on what a writer has left half done, so
    /// a file that should be `closed` must have none between them. Its files `may_grow` if their
    /// lengths decide none of its bytes.
    pub async fn take(
        mut self,
        is_check: bool,
        closed: bool,
        may_grow: bool,
    ) -> Result<Vec<Digest>, Fault> {
        let Opened { runs, roots, .. } = self.opened;
        let quiet = runs.iter().all(|run| run.file.is_quiet());
        if quiet {
            match self.pass(true).await {
                Err(Fault::Passing(_)) => {}
                outcome => return outcome,
            }
        }
        let digests = self.pass(false).await;
        let reads_twice = is_check || quiet;
        for run in runs {
            if closed || (reads_twice && run.file.is_quiet()) {
                let _visit = self.pace.visit(&run.file, || ()).await?;
                run.file.is_at_rest(roots, may_grow)?;
            }
            self.pace.pause_if_due().await;
        }
        let digests = digests?;
        if reads_twice && self.pass(false).await? != digests {
            return Err(runs[0].file.changed());
        }
        Ok(digests)
    }

    /// Gives the digest of each distinct part.
    async fn pass(&mut self, guarded: bool) -> Result<Vec<Digest>, Fault> {
        let opened = self.opened;
        let mut steps = Steps::new(opened, self.pace, guarded);
        let (mut digests, mut crc32c) = (Vec::new(), 0);
        for part in 0..opened.distinct_parts() {
            let Range { start, end } = opened.part(part);
            let (mut partial, mut at) = (Partial::default(), start);
            while at < end {
                let step = steps.read(at..end).await?;
                partial.add(end - start, at - start, step);
                if self.declared.is_some() {
                    crc32c = crc::join(crc32c, crc_fast::crc32_iscsi(step), step.len() as u32);
                }
                at += step.len() as u64;
            }
            digests.push(partial.finish(end - start).expect("each byte was read"));
        }
        match self.declared.filter(|it| it.0 != crc32c) {
            Some((declared, path)) => {
                let cause = format!("has the CRC-32C {crc32c}, and the manifest says {declared}");
                Err(unusable(Code::SourceChanged, path, cause))
            }
            None => Ok(digests),
        }
    }
}
