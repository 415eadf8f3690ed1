//! The one deadline of a waiting read, so that a fault which nothing else notices ends in an error.
//!
//! It runs only while the read can give its client nothing, and all that it waits for has been saved once. Only bytes
//! that this host saves for the read start it again. It outlasts every wait that can name its cause.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use tagflow_api::FlowId;
use tagflow_protocol::request::{Call, Code, Error, Response};

use super::Reading;
use crate::http::Refusal;

/// The deadline is this much more than the host timeout.
const GRACE: Duration = Duration::from_secs(30);
/// It is counted in so many checks, so a pause of this host or of the client takes at most one of them.
const CHECKS: u32 = 6;

/// The flows that a read is locating, and how many times each.
#[derive(Default)]
pub struct Awaited(Mutex<BTreeMap<FlowId, u32>>);

impl Awaited {
    /// Counts the flow until the result is dropped.
    pub fn add(&self, flow: FlowId) -> impl Drop {
        *self.0.lock().unwrap().entry(flow).or_default() += 1;
        Wait(self, flow)
    }

    pub fn first(&self) -> Option<FlowId> {
        self.0.lock().unwrap().keys().next().copied()
    }

    fn batches(&self) -> Vec<u32> {
        let mut batches = Vec::from_iter(self.0.lock().unwrap().keys().map(|it| it.batch));
        batches.dedup();
        batches
    }
}

struct Wait<'a>(&'a Awaited, FlowId);

impl Drop for Wait<'_> {
    fn drop(&mut self) {
        let mut all = self.0.0.lock().unwrap();
        if let Some(count) = all.remove(&self.1).filter(|&it| it > 1) {
            all.insert(self.1, count - 1);
        }
    }
}

impl Reading {
    /// Takes the read's next step, unless the deadline passes first.
    pub async fn in_time<T>(&self, step: impl Future<Output = T>) -> Result<T, Refusal> {
        tokio::select! {
            biased;
            outcome = step => Ok(outcome),
            refusal = self.stalled() => Err(refusal),
        }
    }

    async fn stalled(&self) -> Refusal {
        let limit = Duration::from_millis(self.app.engine.config().limits.host_timeout_ms) + GRACE;
        let (mut most, mut in_vain) = (None, 0);
        while in_vain < CHECKS {
            tokio::time::sleep(limit / CHECKS).await;
            // Flows that are deleted and fetched again are no progress.
            match Box::pin(self.headway()).await {
                Some(bytes) if Some(bytes) <= most => in_vain += 1,
                bytes => (most, in_vain) = (bytes, 0),
            }
        }
        let what = match self.awaited.first() {
            Some(FlowId { batch, index }) => format!("flow {index} of batch {batch}"),
            None => "this host's disk or memory".into(),
        };
        let message = format!(
            "the read has waited {} s for {what}, and no byte has come",
            limit.as_secs()
        );
        Error::new(Code::Unavailable, message)
            .retry_after(1_000)
            .into()
    }

    /// What this host has saved for the read, unless that may be waiting for its producers.
    async fn headway(&self) -> Option<u64> {
        let call = |call| self.app.call(self.id, &self.caller, call);
        let Ok(Response::Headway { bytes, is_owed }) =
            call(Call::Headway(self.awaited.batches())).await
        else {
            return None;
        };
        let is_owed = is_owed
            || (self.loan.is_open()
                && matches!(call(Call::Status).await, Ok(Response::Status(it)) if it.verdict.is_some()));
        is_owed.then_some(bytes)
    }
}
