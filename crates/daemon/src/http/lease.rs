//! Keeps a coflow's lease alive while its bytes are streamed to a reader.

use std::time::Duration;

use tagflow_api::CoflowId;
use tagflow_protocol::request::{Call, Caller, Request};
use tokio::task::AbortHandle;

use super::App;
use super::threads::rationed;

/// Most reads end sooner than this, and cost the engine nothing. It is a fifth of the least lease.
const FIRST_PAUSE: Duration = Duration::from_millis(20);
/// A hold that ends is asked for again.
const PAUSE: Duration = Duration::from_millis(50);

/// The coflow counts as being read until this is dropped.
pub struct Hold(AbortHandle);

impl Hold {
    pub fn start(app: &App, id: CoflowId, caller: &Caller) -> Self {
        let engine = app.engine.clone();
        let request = Request {
            coflow: tagflow_protocol::CoflowId(id.into_bytes()),
            caller: caller.clone(),
            call: Call::Hold,
        };
        let task = tokio::spawn(rationed(async move {
            tokio::time::sleep(FIRST_PAUSE).await;
            loop {
                engine.request(request.clone()).await;
                tokio::time::sleep(PAUSE).await;
            }
        }));
        Self(task.abort_handle())
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        self.0.abort();
    }
}
