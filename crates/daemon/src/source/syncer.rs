//! The thread that notes each open source's [`Footing`] once it is synced, so that no call and no flow waits for that.
//!
//! It syncs a file only once the producer or the kernel has written it out, which leaves the disk
//! nothing to do but flush. A file that is sent and deleted within half a minute never reaches it.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::sync::{Arc, Weak};
use std::time::Duration;

use tagflow_protocol::io::Footing;
use tagflow_protocol::{MILLISECOND, Nanos, SECOND};

use super::footing;
use super::pinned::Pinned;
use super::writeback::has_pending;
use super::{Opened, Wait};
use crate::clock;

/// The pauses before a source's first look, which short stages never get, and between later ones.
const FIRST_PAUSE: Nanos = 10 * MILLISECOND;
const PAUSE: Nanos = SECOND;

/// Footings, by their sources' tokens.
pub type Footings = Vec<(u64, Footing)>;

struct Followed {
    token: u64,
    source: Weak<Opened>,
}

/// Sources that were opened together.
struct Job {
    sources: Vec<Followed>,
    due: Nanos,
}

/// The thread ends when this is dropped.
pub struct Syncer {
    jobs: mpsc::Sender<Job>,
    /// Those in their first pause, which the thread is not woken for.
    fresh: VecDeque<Job>,
}

impl Syncer {
    /// `report` gets each source's footing.
    pub fn start(report: impl Fn(Footings) + Send + 'static) -> io::Result<Self> {
        let (jobs, queue) = mpsc::channel();
        let builder = std::thread::Builder::new().name("source-syncs".into());
        builder.spawn(move || serve(&queue, report))?;
        let fresh = VecDeque::new();
        Ok(Self { jobs, fresh })
    }

    /// Their footings are reported together, so they must be of one file if they are several.
    pub fn follow(&mut self, now: Nanos, sources: &[(u64, Arc<Opened>)]) {
        let at_risk = sources.iter().filter(|it| !it.1.at_risk.is_empty());
        let sources = Vec::from_iter(at_risk.map(|(token, source)| Followed {
            token: *token,
            source: Arc::downgrade(source),
        }));
        if !sources.is_empty() {
            let due = now + FIRST_PAUSE;
            self.fresh.push_back(Job { sources, due });
        }
    }

    /// Hands the thread the sources that have outlasted their first pause. Returns when to call again.
    pub fn hand_over(&mut self, now: Nanos) -> Option<Nanos> {
        while let Some(job) = self
            .fresh
            .pop_front_if(|job| job.due <= now || !job.is_open())
        {
            if job.is_open() {
                let _ = self.jobs.send(job);
            }
        }
        Some(self.fresh.front()?.due)
    }
}

/// New sources and those that are due for another look take turns.
fn serve(queue: &Receiver<Job>, report: impl Fn(Footings)) {
    let mut unsynced = VecDeque::<Job>::new();
    loop {
        let new = match queue.recv_timeout(unsynced.front().map_or(Duration::MAX, Job::wait)) {
            Err(RecvTimeoutError::Disconnected) => return,
            new => new.ok(),
        };
        let old = unsynced.pop_front_if(|job| job.wait().is_zero());
        for job in old.into_iter().chain(new).filter(Job::is_open) {
            unsynced.extend(job.look(&report));
        }
    }
}

impl Job {
    fn wait(&self) -> Duration {
        Duration::from_nanos(self.due.saturating_sub(clock::now()))
    }

    fn is_open(&self) -> bool {
        self.sources.iter().any(|it| it.source.strong_count() > 0)
    }

    /// Gives the job back if some of its sources are still open, and not yet synced.
    fn look(mut self, report: impl Fn(Footings)) -> Option<Self> {
        let (mut footings, mut last) = (Footings::new(), LastFile(None));
        self.sources.retain_mut(|it| {
            let Some(source) = it.source.upgrade() else {
                return false;
            };
            let synced = sync_if_written(&source, &mut last);
            footings.extend(synced.map(|footing| (it.token, footing)));
            synced.is_none()
        });
        if !footings.is_empty() {
            report(footings);
        }
        self.due = clock::now() + PAUSE;
        (!self.sources.is_empty()).then_some(self)
    }
}

/// Spares a job's sources an opening of their file each.
struct LastFile(Option<(Arc<Pinned>, File)>);

impl LastFile {
    fn open(&mut self, source: &Opened, pinned: &Arc<Pinned>) -> Option<&File> {
        if !self.0.as_ref().is_some_and(|it| Arc::ptr_eq(&it.0, pinned)) {
            self.0 = Some((pinned.clone(), reopen(source, pinned)?));
        }
        self.0.as_ref().map(|it| &it.1)
    }
}

/// `None` unless all the source's files are synced now.
fn sync_if_written(source: &Opened, last: &mut LastFile) -> Option<Footing> {
    for (pinned, bytes) in source.ranges().filter(|it| it.0.awaits_sync()) {
        (!has_pending(last.open(source, pinned)?, bytes)).then_some(())?;
    }
    for pinned in source.at_risk.iter().filter(|it| it.awaits_sync()) {
        pinned.sync(&reopen(source, pinned)?).ok()?;
    }
    Some(footing::of_synced(&source.at_risk))
}

fn reopen(source: &Opened, pinned: &Pinned) -> Option<File> {
    let file = pinned.reopen(&source.roots, Wait::AsNeeded).ok()?;
    pinned.has_its_length(&file).ok().and(Some(file))
}
