//! Runs one host: its protocol state, socket, store and sources.
#![allow(unused_variables)]

mod snapshot;

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use tagflow_protocol::CoflowId;
use tagflow_protocol::request::{Error, Request, Response};

use crate::config::{Config, HostList};
pub use snapshot::{QueueEntry, SealingCounters, Snapshot, Traffic};

/// A handle on a running host. Cheap to clone, and usable from any thread or async runtime.
#[derive(Clone)]
pub struct Engine {}

impl Engine {
    /// Loads the configuration, recovers the disk, binds the socket and starts the host's threads.
    pub fn start(config_path: &Path) -> Result<Self> {
        todo!()
    }

    /// The configuration in force, which [`Engine::reload`] may replace.
    pub fn config(&self) -> Arc<Config> {
        todo!()
    }

    pub fn hosts(&self) -> HostList {
        todo!()
    }

    /// Starts a call at once. Dropping the future abandons it. While the host is stopping or
    /// recovering its disk, the answer is `Unavailable`.
    pub fn request(&self, request: Request) -> impl Future<Output = Response> + Send + use<> {
        async { todo!() }
    }

    /// Returns the checked bytes of flows that `Locate` has found. It blocks on the disk.
    /// If they are damaged or gone, the answer is `Unavailable` and a refetch starts: call `Locate`
    /// again, then repeat the read.
    pub fn read(&self, spans: &[tagflow_store::Span]) -> Result<Vec<bytes::Bytes>, Error> {
        todo!()
    }

    /// Looks now for the late sources of a coflow.
    pub fn look_for_sources(&self, coflow: CoflowId) {
        todo!()
    }

    /// Counters, and up to `limit` coflows of each queue. Fails while the disk is being recovered.
    pub async fn snapshot(&self, limit: usize) -> Result<Snapshot, Error> {
        todo!()
    }

    /// Reads the configuration and host list again, and applies the hosts, limits and tenants. An
    /// error changes nothing. It blocks on the disk.
    pub fn reload(&self) -> Result<()> {
        todo!()
    }

    pub fn set_draining(&self, draining: bool) {
        todo!()
    }

    /// Stops the host, and blocks until its threads have ended.
    pub fn shutdown(&self) {
        todo!()
    }
}
