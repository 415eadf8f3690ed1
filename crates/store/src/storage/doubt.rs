//! Tells a copy that is lost from one whose disk is only away or unreadable for now.
//!
//! A copy is lost only if a working disk has shown that: its bytes were read and are wrong, or its file is
//! on none of the disks. Any other failure leaves a *doubt* with the disk that is to blame
//! (`journal/absent-disks.md`).

use std::collections::BTreeMap;
use std::time::Instant;

use tagflow_protocol::{FlowKey, Ticket};

use crate::directory::watch::AFTERMATH;
use crate::index::Target;
use crate::latch::Latch;

pub const MISSING: &str = "is not mounted, or has failed";

/// Why a disk may still have what could not be read.
#[derive(Clone, Debug)]
pub struct Doubt {
    /// Its directory.
    pub disk: String,
    pub cause: String,
}

struct Failure {
    cause: String,
    at: Instant,
    /// When the disk came to work again.
    mended_at: Option<Instant>,
}

#[derive(Default)]
struct State {
    /// The copies whose last read has failed on this disk.
    failures: BTreeMap<Ticket, BTreeMap<FlowKey, Failure>>,
    /// When it was first read, if a start had missed it.
    returned_at: Option<Instant>,
}

/// Those of one disk. Each outlasts its cause for a while, in which the owner may still be acting on the failure.
#[derive(Default)]
pub struct Doubts(Latch<State>);

impl Doubts {
    pub fn note(&self, key: FlowKey, cause: impl ToString) {
        let failure = Failure {
            cause: cause.to_string(),
            at: Instant::now(),
            mended_at: None,
        };
        let failures = &mut self.0.lock().failures;
        failures.entry(key.ticket).or_default().insert(key, failure);
    }

    /// Forgets the failures from `before` a discard, or a read of a whole copy.
    pub fn forget(&self, target: Target, before: Instant) {
        let failures = &mut self.0.lock().failures;
        let Some(own) = failures.get_mut(&target.ticket()) else {
            return;
        };
        match target {
            Target::Flow(key) if own.get(&key).is_some_and(|it| it.at < before) => {
                own.remove(&key);
            }
            Target::Flow(_) => {}
            Target::Coflow(_) => own.clear(),
        }
        if own.is_empty() {
            failures.remove(&target.ticket());
        }
    }

    /// The disk, or one in its place, works again.
    pub fn note_mend(&self) {
        let (now, mut state) = (Instant::now(), self.0.lock());
        for failure in state.failures.values_mut().flat_map(BTreeMap::values_mut) {
            failure.mended_at.get_or_insert(now);
        }
    }

    pub fn note_return(&self) {
        self.0.lock().returned_at = Some(Instant::now());
    }

    pub fn has_just_returned(&self) -> bool {
        (self.0.lock().returned_at).is_some_and(|at| at.elapsed() < AFTERMATH)
    }

    /// Why a copy of a coflow that `is_meant` could not be read.
    pub fn cause(&self, is_meant: impl Fn(Ticket) -> bool) -> Option<String> {
        let state = self.0.lock();
        let meant = state.failures.iter().filter(|(it, _)| is_meant(**it));
        let mut failures = meant.flat_map(|(_, own)| own.values());
        let stands = |it: &&Failure| it.mended_at.is_none_or(|at| at.elapsed() < AFTERMATH);
        failures.find(stands).map(|it| it.cause.clone())
    }
}
