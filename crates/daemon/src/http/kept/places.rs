//! A limit on what sources have in progress. Each tenant has its portion of it, and waits in a line of its own.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use tagflow_protocol::control::{Config, Holders};
use tokio::sync::Notify;

use crate::Engine;
use crate::http::lines::Lines;
use crate::http::shares::{Client, Group};

/// Sources may take this fraction of the host's calls, so that clients are never locked out.
const CALLS_DIVISOR: u64 = 4;
/// Whatever only waits gives its place up after so long, if that is wanted.
pub const TURN: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Places {
    lines: Lines,
    waiting: Tally,
    taken: Tally,
}

#[derive(Default)]
struct Tally {
    holders: Mutex<Holders>,
    fallen: Notify,
}

/// Counts for its tenant until it is dropped.
pub struct Place<'a>(&'a Tally, Arc<str>);

impl Places {
    /// Each `kind` of work has a line within its tenant's.
    pub async fn take(&self, engine: &Engine, tenant: &str, kind: Group) -> Place<'_> {
        let _waiting = self.waiting.add(tenant);
        let _front = self.lines.front([kind, Client::group_of(tenant)]).await;
        loop {
            let freed = self.taken.fallen.notified();
            if !self.judge(engine, tenant, Holders::is_full) {
                return self.taken.add(tenant);
            }
            freed.await;
        }
    }

    /// Whether the tenant should give a place up: for its own that wait, or as others have made its portion smaller.
    pub fn are_wanted(&self, engine: &Engine, tenant: &str) -> bool {
        let are_awaited = self.waiting.holders.lock().unwrap().of(tenant) > 0;
        are_awaited || self.judge(engine, tenant, Holders::is_over)
    }

    fn judge(
        &self,
        engine: &Engine,
        tenant: &str,
        test: fn(&Holders, &Config, &str, u64) -> bool,
    ) -> bool {
        let config = engine.config().control();
        let limit = config.max_calls as u64 / CALLS_DIVISOR;
        test(&self.taken.holders.lock().unwrap(), &config, tenant, limit)
    }
}

impl Tally {
    fn add(&self, tenant: &str) -> Place<'_> {
        Place(self, self.holders.lock().unwrap().add(tenant, 1))
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.0.holders.lock().unwrap().remove(&self.1, 1);
        self.0.fallen.notify_waiters();
    }
}
