//! How an opening or a sum shares its thread and its disks.
//!
//! A small manifest can ask for any amount of reading, so such work is a future that pauses between
//! steps. It holds no file or buffer while paused, and dropping it ends the work. It wakes
//! itself if it can go on at once, and otherwise wants to be polled a little later.

use std::future::poll_fn;
use std::task::Poll;
use std::time::{Duration, Instant};

use tagflow_protocol::request::{Code, Error};
use tagflow_protocol::{Nanos, SECOND};

use super::pinned::Pinned;
use super::visits::Visit;
use super::{Fault, error};
use crate::clock::Awake;

/// How long one source, and one coflow, keeps a thread while others may be waiting.
pub(super) const STINT: Duration = Duration::from_millis(1);
/// One read. It fits a core's own cache.
pub(super) const STEP_BYTES: u64 = 256 << 10;

pub(super) struct Pace {
    /// For how long a device may hang.
    patience: Nanos,
    resumed: Instant,
}

impl Pace {
    pub fn new(patience: Nanos) -> Self {
        let resumed = Instant::now();
        Self { patience, resumed }
    }

    /// If it has to wait, `rest` first gives up what may not be held meanwhile.
    pub async fn visit(&self, file: &Pinned, rest: impl FnOnce()) -> Result<Visit, Fault> {
        if let Ok(visit) = Visit::to(file.device()) {
            return Ok(visit);
        }
        rest();
        self.persist(&file.path, || Visit::to(file.device())).await
    }

    /// What is only slow is waited for, for as long as its refusals differ. A device's do so whenever a visit ends.
    pub async fn persist<T, Progress: PartialEq>(
        &self,
        path: &str,
        mut attempt: impl FnMut() -> Result<T, Progress>,
    ) -> Result<T, Fault> {
        let (mut clock, mut last) = (Awake::default(), None);
        loop {
            let (progress, now) = match attempt() {
                Ok(done) => return Ok(done),
                Err(progress) => (progress, clock.now()),
            };
            last.take_if(|(before, _)| *before != progress);
            if now - last.get_or_insert((progress, now)).1 >= self.patience {
                return Err(Fault::Unusable(unanswered(path, self.patience)));
            }
            give_way(false).await;
        }
    }

    pub fn is_pause_due(&self) -> bool {
        self.resumed.elapsed() > STINT
    }

    pub async fn pause_if_due(&mut self) {
        if self.is_pause_due() {
            give_way(true).await;
            self.resumed = Instant::now();
        }
    }
}

/// Returns `Pending` once. Unless it `is_ready`, it goes on only once the coflow's other sources have been tried.
pub(super) async fn give_way(is_ready: bool) {
    let mut due = true;
    poll_fn(|cx| match std::mem::take(&mut due) {
        true => {
            is_ready.then(|| cx.waker().wake_by_ref());
            Poll::Pending
        }
        false => Poll::Ready(()),
    })
    .await
}

/// For a source that has hung for so long. Like a silent host, it may yet come back.
pub fn unanswered(path: &str, waited: Nanos) -> Error {
    let cause = format_args!("has not answered for {} s", waited / SECOND);
    error(Code::HostLost, path, cause)
}
