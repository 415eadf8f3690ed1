//! The sessions in use, for every thread that seals or opens. [`Peers`](super::Peers) fills it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use rustc_hash::FxHashMap;
use tagflow_protocol::{HostId, Nanos, SECOND};

use super::session::Session;
use crate::latch::Latch;

#[derive(Default)]
pub(super) struct Sessions {
    /// Every session that may receive, by this host's number for it.
    pub opening: FxHashMap<u32, Arc<Session>>,
    pub sealing: FxHashMap<HostId, Arc<Session>>,
}

#[derive(Clone)]
pub struct Keyring {
    pub(super) host: HostId,
    pub(super) sessions: Arc<Latch<Sessions>>,
}

impl Keyring {
    /// The keys to seal for a peer with, if there are any.
    pub fn sealing(&self, now: Nanos, to: HostId) -> Option<Arc<Session>> {
        let session = self.sessions.lock().sealing.get(&to).cloned()?;
        if session.used_at.load(Relaxed) + SECOND < now {
            session.used_at.store(now, Relaxed);
        }
        Some(session)
    }

    pub(super) fn opening(&self, id: u32) -> Option<Arc<Session>> {
        self.sessions.lock().opening.get(&id).cloned()
    }
}
