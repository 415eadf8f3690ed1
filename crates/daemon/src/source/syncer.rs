//! The thread that finds each open source's [`Footing`], so that no call and no flow waits for that.
//!
//! It syncs a file only once the producer or the kernel has written it out, which leaves the disk
//! nothing to do but flush. A file that is sent and deleted within half a minute never reaches it.

use std::collections::VecDeque;
use std::io;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use tagflow_protocol::io::Footing;

use super::footing::{Mounts, hash_versions};
use super::pinned::Pinned;
use super::writeback::has_pending;
use super::{Opened, Wait};

/// The pauses before a source's first look, which short stages never get, and between later ones.
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const PAUSE: Duration = Duration::from_secs(1);

struct Job {
    token: u64,
    source: Weak<Opened>,
    due: Instant,
    /// From the first look on.
    mounts: Option<u64>,
}

/// The thread ends when this is dropped.
pub struct Syncer(mpsc::Sender<Job>);

impl Syncer {
    /// `report` gets each source's footing, and gets it again once the source is synced.
    pub fn start(report: impl Fn(u64, Footing) + Send + 'static) -> io::Result<Self> {
        let (jobs, queue) = mpsc::channel();
        let builder = std::thread::Builder::new().name("source-syncs".into());
        builder.spawn(move || serve(&queue, report))?;
        Ok(Self(jobs))
    }

    pub fn follow(&self, token: u64, source: &Arc<Opened>) {
        if !source.at_risk.is_empty() {
            let _ = self.0.send(Job {
                token,
                source: Arc::downgrade(source),
                due: Instant::now() + FIRST_PAUSE,
                mounts: None,
            });
        }
    }
}

/// New sources and those that are due for another look take turns.
fn serve(queue: &Receiver<Job>, report: impl Fn(u64, Footing)) {
    let mut unsynced = VecDeque::<Job>::new();
    loop {
        let new = match queue.recv_timeout(unsynced.front().map_or(Duration::MAX, Job::wait)) {
            Err(RecvTimeoutError::Disconnected) => return,
            new => new.ok(),
        };
        let old = unsynced.pop_front_if(|job| job.wait().is_zero());
        let is_open = |job: &Job| job.source.strong_count() > 0;
        for job in old.into_iter().chain(new).filter(is_open) {
            std::thread::sleep(job.wait());
            unsynced.extend(job.look(&report));
        }
    }
}

impl Job {
    fn wait(&self) -> Duration {
        self.due.saturating_duration_since(Instant::now())
    }

    /// Gives the job back if its source is still open, and not yet synced.
    fn look(mut self, report: impl Fn(u64, Footing)) -> Option<Self> {
        let (source, is_first) = (self.source.upgrade()?, self.mounts.is_none());
        self.mounts = self.mounts.or_else(|| hash_mounts(&source));
        let synced = self.mounts.and_then(|_| sync_if_written(&source));
        if let Some(mounts) = self.mounts.filter(|_| is_first || synced.is_some()) {
            report(self.token, Footing { mounts, synced });
        }
        self.due = Instant::now() + PAUSE;
        synced.is_none().then_some(self)
    }
}

fn hash_mounts(source: &Opened) -> Option<u64> {
    let mut mounts = Mounts::default();
    for pinned in &source.at_risk {
        if mounts.lacks(pinned) {
            mounts.add(pinned, &reopen(source, pinned)?);
        }
    }
    Some(mounts.hash())
}

/// Gives [`Footing::synced`], if all the source's files are synced now.
fn sync_if_written(source: &Opened) -> Option<u64> {
    for (pinned, bytes) in source.ranges().filter(|it| it.0.awaits_sync()) {
        (!has_pending(&reopen(source, pinned)?, bytes)).then_some(())?;
    }
    for pinned in source.at_risk.iter().filter(|it| it.awaits_sync()) {
        pinned.sync(&reopen(source, pinned)?).ok()?;
    }
    Some(hash_versions(&source.at_risk))
}

fn reopen(source: &Opened, pinned: &Pinned) -> Option<std::fs::File> {
    let file = pinned.reopen(&source.roots, Wait::AsNeeded).ok()?;
    pinned.has_its_length(&file).ok().and(Some(file))
}
