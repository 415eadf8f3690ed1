//! Keeps a coflow's lease alive until a reader has taken its bytes.

use std::time::Duration;

use tagflow_api::CoflowId;
use tagflow_protocol::request::{Call, Caller, Request};
use tokio::sync::oneshot;
use tokio::task::AbortHandle;
use tokio::time::sleep;

use super::App;
use super::connections::Connection;
use super::stream::drained;
use super::threads::rationed;

/// Most reads end sooner than this, and cost the engine nothing. It is a fifth of the least lease.
const FIRST_PAUSE: Duration = Duration::from_millis(20);
/// A hold that ends is asked for again.
const PAUSE: Duration = Duration::from_millis(50);

/// The coflow counts as being read until this is dropped, and then until the client has emptied
/// its socket, made another call or left.
pub struct Hold {
    _writing: oneshot::Sender<()>,
}

/// The task behind a [`Hold`], which its connection ends by dropping this.
pub struct Renewal {
    task: AbortHandle,
    /// Only its closing shows that a TCP client, and not just its kernel, has the bytes. One that is
    /// not told to close may hold the lease while it idles, which only the default lease can afford.
    pub wants_close: bool,
}

impl Hold {
    pub fn start(app: &App, id: CoflowId, caller: &Caller, connection: &Connection) -> Self {
        let engine = app.engine.clone();
        let request = Request {
            coflow: tagflow_protocol::CoflowId(id.into_bytes()),
            caller: caller.clone(),
            call: Call::Hold,
        };
        let renew = async move {
            loop {
                engine.request(request.clone()).await;
                sleep(PAUSE).await;
            }
        };
        let (writing, written) = oneshot::channel();
        let (socket, is_tcp) = (connection.socket(), connection.is_tcp());
        let taken = async move {
            let _ = written.await;
            drained(socket, is_tcp).await;
        };
        let task = tokio::spawn(rationed(async move {
            sleep(FIRST_PAUSE).await;
            tokio::select! {
                biased;
                () = taken => {}
                () = renew => {}
            }
        }));
        connection.keep(Renewal {
            task: task.abort_handle(),
            wants_close: is_tcp,
        });
        Self { _writing: writing }
    }
}

impl Drop for Renewal {
    fn drop(&mut self) {
        self.task.abort();
    }
}
