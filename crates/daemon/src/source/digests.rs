//! Reads a whole source for the digests of its parts.

use std::io::IoSliceMut;
use std::ops::Range;

use tagflow_protocol::request::Code;
use tagflow_protocol::{Digest, Nanos};
use tagflow_store::crc;
use tagflow_store::digest::Partial;

use super::pace::{Pace, STEP_BYTES};
use super::{Cursor, Fault, Opened, Wait, unusable};

/// The second read of a quiet source, which may be being sent. Gives its layout, with the digests.
pub(super) async fn sum(opened: &Opened, patience: Nanos) -> Result<Opened, Fault> {
    let mut digester = Digester {
        opened,
        pace: &mut Pace::new(patience),
        declared: None,
    };
    Ok(Opened {
        digests: digester.pass(true).await?,
        ..opened.layout()
    })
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
        let mut cursor = Cursor::new(opened.roots.clone(), Wait::AsNeeded);
        let (mut buffer, mut digests, mut crc32c) = (Vec::new(), Vec::new(), 0);
        for part in 0..opened.bounds.len().max(2) as u32 - 1 {
            let Range { start, end } = opened.part(part);
            let (mut partial, mut at) = (Partial::default(), start);
            while at < end {
                let run = &opened.runs_from(at)[0];
                let bytes = STEP_BYTES.min(run.end.min(end) - at) as usize;
                let rest = || {
                    cursor.close();
                    buffer = Vec::new();
                };
                let visit = self.pace.visit(&run.file, rest).await?;
                buffer.resize(buffer.len().max(bytes), 0);
                let step = &mut buffer[..bytes];
                cursor.read_runs(opened, at, &mut [IoSliceMut::new(step)], guarded)?;
                drop(visit);
                partial.add(end - start, at - start, step);
                if self.declared.is_some() {
                    crc32c = crc::join(crc32c, crc_fast::crc32_iscsi(step), bytes as u32);
                }
                at += bytes as u64;
                if self.pace.is_pause_due() {
                    cursor.close();
                    buffer = Vec::new();
                    self.pace.pause_if_due().await;
                }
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
