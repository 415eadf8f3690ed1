//! The calls that sources have in progress. Each tenant has its portion of them, and waits in a line of its own.

use std::sync::{Arc, Mutex};

use tagflow_protocol::control::Holders;
use tokio::sync::Notify;

use crate::Engine;
use crate::http::lines::Lines;
use crate::http::shares::{Client, Group};

/// Sources may take this fraction of the host's calls, so that clients are never locked out.
const CALLS_DIVISOR: u64 = 4;

#[derive(Default)]
pub struct Places {
    lines: Lines,
    taken: Mutex<Holders>,
    freed: Notify,
}

/// Leave for one call, until it is dropped.
pub struct Place<'a>(&'a Places, Arc<str>);

impl Places {
    /// Each `kind` of question has a line within its tenant's.
    pub async fn take(&self, engine: &Engine, tenant: &str, kind: Group) -> Place<'_> {
        let _front = self.lines.front([kind, Client::group_of(tenant)]).await;
        loop {
            let freed = self.freed.notified();
            if !self.are_taken(engine, tenant) {
                return Place(self, self.taken.lock().unwrap().add(tenant, 1));
            }
            freed.await;
        }
    }

    /// Whether the tenant's next call would have to wait.
    pub fn are_taken(&self, engine: &Engine, tenant: &str) -> bool {
        let config = engine.config().control();
        let limit = config.max_calls as u64 / CALLS_DIVISOR;
        self.taken.lock().unwrap().is_full(&config, tenant, limit)
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.0.taken.lock().unwrap().remove(&self.1, 1);
        self.0.freed.notify_waiters();
    }
}
