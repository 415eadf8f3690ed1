//! What a sender must show of a source that has no sum, unless it opens that during its call.
//! `journal/bytes-of-the-call.md` has the reasons.

use std::path::Path;
use std::sync::Mutex;
use std::time::Duration;

use tagflow_protocol::io::History;
use tagflow_protocol::request::Code;
use tagflow_protocol::{MILLISECOND, Nanos, SECOND};

use super::pinned::Pinned;
use super::{Fault, Roots, links, mounts, unusable};
use crate::clock;

/// How far two hosts' logical clocks may be apart. The steward answers no call so soon, unless the log has its sums.
const DATE_SLACK: Nanos = 25 * MILLISECOND;
/// A writeback that fails within this time of a call is like one that fails before it.
const MOST_UNWATCHED: Nanos = SECOND;
/// The same for a stop in the looking for late sources.
const MOST_UNSOUGHT: Nanos = 3 * SECOND;
/// The kernel writes a file out after half a minute, so by this age that has succeeded or failed.
const WRITTEN_OUT: Nanos = 600 * SECOND;

/// Since when late sources have been looked for with no stop, however long a round of them takes. The opener's threads
/// call it several times a second while any is awaited.
pub(super) fn looking_since() -> Nanos {
    static SPAN: Mutex<(Nanos, Nanos)> = Mutex::new((0, 0));
    let (since, until) = &mut *SPAN.lock().unwrap();
    let now = clock::now();
    if now - std::mem::replace(until, now) > MOST_UNSOUGHT {
        *since = now;
    }
    *since
}

/// One that an earlier release took has no date, and left no sums. It needs neither proof, so that its coflow resumes.
pub(super) struct Call {
    /// On the clock that dates files.
    at: Nanos,
    /// Its files had to be finished by then.
    binds: bool,
    /// They had to be, and it is old enough for a later change to show.
    pub is_past: bool,
    was_disturbed: bool,
    /// Only a sign of a change refuses it, and no mere doubt. It is unanswered, or its source was opened by 0.5.0,
    /// which took no sum even of a call that it heard.
    is_trusted: bool,
    pub is_unanswered: bool,
    /// A failed writeback may have gone unheard since.
    is_unwatched: bool,
    /// It is late, and was seen to appear. A sender that had heard the call would know no more.
    pub saw_arrival: bool,
}

impl Call {
    /// A late source was last known to be missing at `absent_at`.
    pub fn new(history: History, absent_at: Option<Nanos>) -> Self {
        let (now, wall) = clock::now_with(clock::kernel_time);
        let age = history.called_at.map(|at| (now as i64 - at).max(0) as u64);
        let is_overdue = match absent_at {
            Some(at) => at < looking_since(),
            None => age > Some(MOST_UNWATCHED),
        };
        let elapsed = Duration::from_nanos(age.unwrap_or(0));
        let events = mounts::events_within(elapsed);
        let is_unanswered = Some(now) < history.awaited_until && !history.is_late;
        let is_resumed = events.has_upgraded && history.footing.is_some();
        let is_unheard = history.heard_at.is_none() || is_overdue;
        Self {
            at: wall.saturating_sub(elapsed + events.clock_gain).as_nanos() as Nanos,
            is_trusted: is_resumed || is_unanswered,
            is_unanswered,
            binds: age.is_some() && !history.is_late,
            is_past: age > Some(DATE_SLACK) && !history.is_late,
            was_disturbed: history.was_disturbed,
            is_unwatched: age.is_some() && is_unheard && !is_resumed,
            saw_arrival: absent_at.is_some() && !is_overdue,
        }
    }

    /// Succeeds unless the file has been written, replaced or touched since.
    pub fn check_unchanged(&self, file: &Pinned) -> Result<(), Fault> {
        let cause = "has changed since its call, and its sender had yet to read it; submit it with \
                     `await_senders`, or declare its `crc32c`";
        match self.was_disturbed || (self.binds && file.changed_ns > self.at + DATE_SLACK) {
            true => Err(unusable(Code::SourceChanged, &file.path, cause)),
            false => Ok(()),
        }
    }

    /// Succeeds unless the file can have been mapped and stored to since, with no time moved.
    pub fn check_unmapped(&self, file: &Pinned) -> Result<(), Fault> {
        let cause = "is on tmpfs, where a memory map may have changed it unseen since its call, and its sender had \
                     yet to read it; submit it with `await_senders`, or declare its `crc32c`";
        match file.may_hide_map && !self.is_trusted {
            true => Err(unusable(Code::SourceChanged, &file.path, cause)),
            false => Ok(()),
        }
    }

    /// Succeeds unless a link, directory or mount on the way to this file may have been put there since.
    pub fn check_way(&self, file: &Pinned, roots: &Roots) -> Result<(), Fault> {
        let cause = "is behind a link, directory or mount that has changed since its call, and its sender had \
                     yet to read it; submit it with `await_senders`, or declare its `crc32c`";
        let path = Path::new(&*file.path);
        let look = || {
            let is_clients = |it: &Path| roots.contain(it) && !self.is_trusted;
            links::last_redirected(path, is_clients)
                .max(roots.above(path).map_or(0, links::last_swap))
        };
        let known = &file.redirected_ns[usize::from(self.is_trusted)];
        match *known.get_or_init(look) > self.at + DATE_SLACK {
            true => Err(unusable(Code::SourceChanged, &file.path, cause)),
            false => Ok(()),
        }
    }

    /// Whether a writeback of this file may have failed since, and left no sign.
    pub fn may_hide_loss(&self, file: &Pinned) -> bool {
        self.is_unwatched
            && file.may_lack_sign
            && file.changed_ns.saturating_add(WRITTEN_OUT) > self.at
    }
}
