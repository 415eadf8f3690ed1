//! Whether the kernel can have lost bytes of a source that has no sum, checksum or `final`, since its call.
//!
//! A power cut or a failed writeback changes a file and moves none of its times. Each proof here gives a time after
//! which that cannot have happened unseen. The steward excuses any up to the end of the call's first second, and for a
//! later one the source is opened again, with proofs that cost more. `journal/lost-pages.md` has the reasons.

use std::fs::File;
use std::io;
use std::time::{Duration, SystemTime};

use tagflow_protocol::io::History;
use tagflow_protocol::request::Code;
use tagflow_protocol::{MILLISECOND, Nanos, SECOND};

use super::footing::{self, Mounts};
use super::mounts::{self, Mount};
use super::pace::{Pace, give_way};
use super::pinned::Pinned;
use super::writeback::Written;
use super::{Fault, Opened, Wait, lost_writes, sentinel, unusable};
use crate::clock;

/// A share is taken to have been on its way for so long, though the host timeout ends that far sooner.
const LONGEST_WAY: Nanos = 600 * SECOND;
/// The kernel writes a file out after half a minute, so by this age that has succeeded or failed.
const WRITTEN_OUT: Nanos = 600 * SECOND;
/// Time for a read that is under way to be counted.
const BETWEEN_LOOKS: Nanos = 20 * MILLISECOND;

/// Judges one opening. Its times are on [`clock::now`], and may precede the process.
pub(super) struct Inquest {
    history: History,
    is_late: bool,
    /// When a late source was last seen not to be in place. Its rename, which stands for its call, came later.
    absent_at: Option<Nanos>,
    doubted_until: Option<i64>,
}

impl Inquest {
    pub fn new(history: History, is_late: bool, absent_at: Option<Nanos>) -> Self {
        Self {
            history,
            is_late,
            absent_at,
            doubted_until: None,
        }
    }

    /// Whether the source must have been read before [`Self::hold`].
    pub fn needs_bytes(&self, opened: &Opened) -> bool {
        let needs_proof = |it: &Pinned, deadline| it.may_lack_sign && exposed_until(it) > deadline;
        (self.deadline()).is_some_and(|at| opened.at_risk.iter().any(|it| needs_proof(it, at)))
    }

    /// Gives the time until which bytes may have been lost, unless that is known to be excused. Also says whether
    /// the source could not be shown whole again after a restart.
    pub async fn hold(
        mut self,
        opened: &Opened,
        pace: &mut Pace,
    ) -> Result<(Option<i64>, bool), Fault> {
        let (files, roots, mut is_fragile) = (&opened.at_risk, &opened.roots, false);
        if (self.history.footing).is_some_and(|it| footing::were_synced(it, files)) {
            return Ok((None, false));
        }
        self.check_mounts(opened, pace).await?;
        let may_be_cut = self.doubted_until.is_some();
        for pinned in files {
            let visit = pace.visit(pinned, || ()).await?;
            pinned.check_writeback(roots)?;
            pinned.check_first_block(roots)?;
            let written = pinned.may_lack_sign.then(|| pinned.written(roots));
            drop(visit);
            if let Some(written) = written.transpose()? {
                is_fragile |= written != Written::All;
                if written != Written::Nothing {
                    self.check_uncounted((pinned, written), opened, pace)
                        .await?;
                }
            }
            pace.pause_if_due().await;
        }
        let suspects = opened.ranges().filter(|it| it.0.is_suspect());
        for (pinned, bytes) in Vec::from_iter(suspects) {
            // Sparse files show the same signs, and only a call can vouch for one.
            if self.is_late || !self.excuses(pinned.watched_since() as i64) {
                let _visit = pace.visit(pinned, || ()).await?;
                let blame = |fault| match fault {
                    Fault::Unusable(_) if may_be_cut => remounted(pinned),
                    other => other,
                };
                pinned.clear_suspicion(roots, bytes).map_err(blame)?;
            }
            pace.pause_if_due().await;
        }
        Ok((self.doubted_until, is_fragile))
    }

    /// A power cut cannot have changed a file whose file system has stayed mounted.
    async fn check_mounts(&mut self, opened: &Opened, pace: &mut Pace) -> Result<(), Fault> {
        let (footing, mut mounts) = (self.history.footing, Mounts::default());
        let newest = (!opened.at_risk.is_empty()).then(|| ago(mounts::least_age()));
        // A mount from the call's first second is excused only if this opening is from then too.
        let counted_at = |mounted_at: i64| (mounted_at + SECOND as i64).min(ago(Duration::ZERO));
        let is_any_new = newest.map(counted_at) > self.surely_excused();
        for pinned in &opened.at_risk {
            if footing.is_none() && !(is_any_new && born_at(pinned) < newest) {
                continue;
            } else if pinned.mount.get().is_none() {
                let _visit = pace.visit(pinned, || ()).await?;
                let file = pinned.reopen(&opened.roots, Wait::AsNeeded)?;
                let _ = pinned.mount.set(Mount::of(&file));
            }
            let mount = pinned.mount.get().copied().flatten();
            mounts.add(pinned, mount);
            let mounted_at = ago(mounts::age(mount));
            let is_exposed = footing.is_none() && born_at(pinned) < Some(mounted_at);
            if is_exposed && !self.excuses(counted_at(mounted_at)) {
                return Err(remounted(pinned));
            }
            pace.pause_if_due().await;
        }
        match footing.zip(opened.at_risk.first()) {
            Some((footing, first)) if footing.mounts != mounts.hash() => Err(remounted(first)),
            _ => Ok(()),
        }
    }

    /// For a file that may have been written out, where a failure can leave older bytes and no sign.
    async fn check_uncounted(
        &mut self,
        (pinned, written): (&Pinned, Written),
        opened: &Opened,
        pace: &Pace,
    ) -> Result<(), Fault> {
        let (watched_since, until) = (pinned.watched_since(), exposed_until(pinned));
        if Some(until) <= self.surely_excused() {
            return Ok(());
        }
        let Some(deadline) = self.deadline() else {
            self.doubted_until = self.doubted_until.max(Some(until));
            return Ok(());
        };
        // Nothing of a file is lost before it is made.
        let deadline = deadline.max(born_at(pinned).unwrap_or(deadline));
        if until <= deadline {
            return Ok(());
        }
        if written == Written::Reserved {
            let _visit = pace.visit(pinned, || ()).await?;
            if pinned.fills_its_blocks(&opened.roots)? {
                return Ok(());
            }
        }
        let mut cached_since = None;
        for look in 0.. {
            // The count of reads needs two looks, and one sync then serves all of the coflow's sources.
            if look > 0 {
                give_way(false).await;
            }
            let _visit = pace.visit(pinned, || ()).await?;
            let file = pinned.reopen(&opened.roots, Wait::AsNeeded)?;
            let now = clock::now();
            let is_cached = !opened.digests.is_empty() && is_cached(&file, pinned, deadline);
            cached_since = is_cached.then(|| cached_since.unwrap_or(now));
            if cached_since.is_some_and(|since| now - since >= BETWEEN_LOOKS) {
                break;
            } else if look == 0 || cached_since.is_some() {
                continue;
            }
            let cause = "its sender opened it too long after its call to tell, since its file system \
                         counts no failed writes; submit a new coflow, or declare `final` or its `crc32c`";
            match sentinel::vouches(pinned, deadline, watched_since) {
                Some(true) => break,
                Some(false) => return Err(pinned.unwritten(io::Error::other(cause))),
                None => {}
            }
        }
        Ok(())
    }

    /// The time up to which a failed writeback is excused, if no steward need be asked.
    fn deadline(&self) -> Option<i64> {
        let of_rename = self.absent_at.map(|at| (at + SECOND) as i64);
        self.history.excused_until.max(of_rename)
    }

    /// A time that precedes the end of the call's first second.
    fn surely_excused(&self) -> Option<i64> {
        let called_after = (self.history.heard_at).map(|at| at.saturating_sub(LONGEST_WAY) as i64);
        self.history.excused_until.max(called_after)
    }

    /// Whether a loss until then is excused, or the steward has yet to say.
    fn excuses(&mut self, until: i64) -> bool {
        if Some(until) <= self.surely_excused() {
            return true;
        } else if self.history.excused_until.is_none() {
            self.doubted_until = self.doubted_until.max(Some(until));
        }
        self.history.excused_until.is_none()
    }
}

fn remounted(file: &Pinned) -> Fault {
    let cause = "may have lost bytes: its file system has been mounted again, perhaps after a power cut, and \
                 it is not known to have been synced before; write it again, and submit a new coflow";
    unusable(Code::SourceChanged, &file.path, cause)
}

/// The end of the time in which a writeback of this file can have failed unheard.
fn exposed_until(file: &Pinned) -> i64 {
    let settled_at = dated(Duration::from_nanos(file.changed_ns)) + WRITTEN_OUT as i64;
    settled_at.min(file.watched_since() as i64)
}

/// Whether all that has been read of a file was in the page cache at this time, or was written since.
fn is_cached(file: &File, pinned: &Pinned, then: i64) -> bool {
    lost_writes::needs_disk(file, pinned.length)
        && mounts::unread_for(file).is_some_and(|it| ago(it) <= then)
}

fn ago(age: Duration) -> i64 {
    clock::now() as i64 - age.as_nanos() as i64
}

/// For a time on the clock that dates files.
fn dated(time: Duration) -> i64 {
    ago(clock::kernel_time().saturating_sub(time))
}

fn born_at(file: &Pinned) -> Option<i64> {
    Some(dated(
        file.born()?.duration_since(SystemTime::UNIX_EPOCH).ok()?,
    ))
}
