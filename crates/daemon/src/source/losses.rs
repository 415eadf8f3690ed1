//! Whether a source that has no sum, checksum or `final` still has the bytes of its call, as far as the kernel goes.
//!
//! A power cut, a failed writeback or an unmount changes what a path gives, and moves no file's times.
//! Invariant: **from the end of its call's first second, some descriptor has been open that would have heard of it.**
//! That is the file's own, or until that one was opened, the [sentinel]'s on the same mount. `journal/lost-pages.md`
//! has the reasons.

use std::io;
use std::path::Path;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use tagflow_protocol::io::History;
use tagflow_protocol::request::Code;
use tagflow_protocol::{MILLISECOND, Nanos, SECOND};

use super::pace::{Pace, give_way};
use super::pinned::{Identity, Pinned};
use super::roots::io_fault;
use super::sentinel::{self, Finding};
use super::visits::Visit;
use super::writeback::Writeback;
use super::{Fault, Opened, footing, mounts, unusable};
use crate::clock;

/// A file that has been read within this time of its opening is not worth a sync.
const PROMPT: Nanos = 100 * MILLISECOND;

/// What the tries of a late source have found so far.
#[derive(Default)]
pub(super) struct Tries {
    /// One has found it missing or unfinished.
    pub has_waited: bool,
    /// When it was last seen not to be in place. Its rename, which stands for its call, came later.
    pub absent_at: Option<Nanos>,
    /// The first descriptor of each file that has been in place since, while it waits for its writer or for `ready`.
    pub kept: FxHashMap<Identity, Arc<Writeback>>,
}

/// Judges one opening. Its times are on [`clock::now`], and may precede the process.
pub(super) struct Inquest<'a> {
    pub history: History,
    pub tries: &'a Tries,
    /// Its files have been read for their digests, if they have to be.
    pub opened: &'a Opened,
    pub in_memory: &'a [Arc<Pinned>],
}

impl Inquest<'_> {
    /// Gives the time until which bytes may have been lost, if the steward has yet to say when the call was.
    pub async fn hold(self, pace: &mut Pace) -> Result<Option<i64>, Fault> {
        let History {
            is_current,
            footing,
            excused_until,
        } = self.history;
        let at_risk = match footing.is_some_and(|it| footing::were_synced(it, &self.opened.at_risk))
        {
            true => &[][..],
            false => &self.opened.at_risk,
        };
        let is_settled = self.in_memory.is_empty() || (is_current && mounts::have_never_changed());
        let in_memory = if is_settled { &[] } else { self.in_memory };
        let absent_at = self.tries.absent_at.map(|at| at as i64);
        let deadline = excused_until.max(absent_at.map(|at| at + SECOND as i64));
        let (mut doubted_until, mut late) = (None, Vec::new());
        for pinned in at_risk.iter().chain(in_memory) {
            let watch = match self.watch(pinned, deadline, pace).await? {
                Ok(watch) => watch,
                Err(fault) => {
                    // The sentinel dates a failure by the sync that hears of it, so let that be now.
                    if matches!(fault, Fault::Unusable(_)) {
                        let now = clock::now();
                        let _ = sentinel::ask(pinned, now as i64, now, false, pace).await;
                    }
                    return Err(fault);
                }
            };
            let ((watched_since, visit), path) = (watch, Path::new(&*pinned.path));
            // A miss dates no file that has come with a mount since.
            let since = absent_at.unwrap_or(watched_since as i64 - SECOND as i64);
            // A change must precede the call, and not only the end of its first second.
            let after =
                |at: Option<Nanos>| watched_since.max(at.map_or(0, |at| at + SECOND)) as i64;
            let until = after(mounts::changed_at(path, since));
            match deadline {
                None => doubted_until = doubted_until.max(Some(until)),
                Some(deadline) if until > deadline => {
                    let is_prompt =
                        absent_at.is_none() && after(mounts::unmounted_at(path, since)) <= deadline;
                    late.push((pinned, deadline, watched_since, is_prompt))
                }
                Some(_) => {}
            }
            drop(visit);
            pace.pause_if_due().await;
        }
        if !late.is_empty() {
            // So that one sync serves all of the coflow's sources.
            give_way(false).await;
        }
        for (pinned, deadline, watched_since, is_prompt) in late {
            let answer = sentinel::ask(pinned, deadline, watched_since, is_prompt, pace).await?;
            check_answer(pinned, answer, is_prompt)?;
            pace.pause_if_due().await;
        }
        Ok(doubted_until)
    }

    /// Looks for a loss, and gives [`Self::watched_since`]. The outer fault is that of a disk that hangs.
    async fn watch(
        &self,
        pinned: &Pinned,
        deadline: Option<i64>,
        pace: &Pace,
    ) -> Result<Result<(Nanos, Visit), Fault>, Fault> {
        let mut visit = pace.visit(pinned, || ()).await?;
        let now = clock::now();
        match self.check_traces(pinned) {
            Err(fault) => return Ok(Err(fault)),
            Ok(None) => {}
            Ok(Some(from)) => {
                drop(visit);
                if let Ok(Finding::Failed) =
                    sentinel::ask(pinned, from as i64, now, false, pace).await?
                {
                    let cause = "it has holes, and a write to its disk has failed; write it again";
                    return Ok(Err(pinned.unwritten(io::Error::other(cause))));
                }
                visit = pace.visit(pinned, || ()).await?;
            }
        }
        Ok((self.watched_since(pinned, deadline, now)).map(|since| (since, visit)))
    }

    /// Holes are all that many failures leave. They are worth a sync, even where no proof is needed, so for a late
    /// source that has any, this gives the time since which no write may have failed.
    fn check_traces(&self, pinned: &Pinned) -> Result<Option<Nanos>, Fault> {
        pinned.check_traces(&self.opened.roots)?;
        match self.tries.absent_at {
            Some(at) if pinned.has_holes(&self.opened.roots)? => Ok(Some(at)),
            _ => Ok(None),
        }
    }

    /// Since when a descriptor of this file would have heard of any loss in what has been read of it.
    fn watched_since(
        &self,
        pinned: &Pinned,
        deadline: Option<i64>,
        now: Nanos,
    ) -> Result<Nanos, Fault> {
        let kept = self.tries.kept.get(&pinned.identity).into_iter();
        let earliest = kept
            .filter(|it| !it.is_synced())
            .chain(&pinned.writeback)
            .next();
        let Some(writeback) = earliest else {
            return Ok(now);
        };
        let heard = match pinned.is_on_local_disk {
            true => writeback.check(),
            false
                if now < writeback.since + PROMPT && deadline.is_none_or(|at| now as i64 <= at) =>
            {
                return Ok(now);
            }
            // Other file systems may tell only a sync.
            false => writeback.flush(),
        };
        heard.map_err(|cause| pinned.unwritten(cause))?;
        Ok(writeback.since)
    }
}

fn check_answer(
    pinned: &Pinned,
    answer: io::Result<Finding>,
    is_prompt: bool,
) -> Result<(), Fault> {
    let finding = match answer {
        Ok(finding) => finding,
        Err(error) => match io_fault(&pinned.path, error) {
            Fault::Busy => return Err(Fault::Busy),
            _ => Finding::Unwatched,
        },
    };
    let (code, cause) = match finding {
        Finding::Sound => return Ok(()),
        _ if is_prompt => {
            let cause = "may not be the file of its call: a mount on its path is not known to have come before that, \
                         or to cover nothing; submit a new coflow, or declare `final` or its `crc32c`";
            return Err(unusable(Code::SourceChanged, &pinned.path, cause));
        }
        Finding::Moved => (
            Code::SourceChanged,
            "its path is not known to have stayed on one mount since, as after a power cut",
        ),
        Finding::Unwatched => (
            Code::SourceMissing,
            "nothing watched its file system meanwhile",
        ),
        Finding::Failed => (Code::SourceMissing, "a write to its disk has failed"),
    };
    let cause = format_args!(
        "may have lost bytes: its sender opened it over a second after its call, and {cause}; write it again and \
         submit a new coflow, or declare `final` or its `crc32c`"
    );
    Err(unusable(code, &pinned.path, cause))
}
