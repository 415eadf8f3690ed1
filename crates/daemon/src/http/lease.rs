//! Keeps a coflow's lease alive while a call's body is parsed, and until a reader has taken its bytes.

use std::convert::Infallible;
use std::time::Duration;

use tagflow_api::CoflowId;
use tagflow_protocol::request::{Call, Caller, Request, Response};
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use super::App;
use super::connections::Connection;
use super::stream::drained;
use super::threads::rationed;
use super::upload::Upload;
use crate::Engine;

/// Most reads end sooner than this, and cost the engine nothing. It is a fifth of the least lease.
const FIRST_PAUSE: Duration = Duration::from_millis(20);
/// A hold that ends is asked for again.
const PAUSE: Duration = Duration::from_millis(50);
/// So is one that lasts, to learn whether the coflow has since completed and needs it no more.
const REVIEW: Duration = Duration::from_secs(5);

pub fn request(id: CoflowId, caller: &Caller, call: Call) -> Request {
    Request {
        coflow: tagflow_protocol::CoflowId(id.into_bytes()),
        caller: caller.clone(),
        call,
    }
}

/// Has a call with a long body count for the lease from now, until the result is dropped.
pub fn announce(app: &App, id: CoflowId, caller: &Caller, body: &Upload) -> impl Send + use<> {
    (body.may_wait()).then(|| app.engine.request(request(id, caller, Call::Announce)))
}

/// Holds the lease while this is awaited. On any host it counts as a call in progress, which the
/// steward asks about before a lapse. On a member it also counts as a reader, which spares that question.
pub async fn hold_for_good(engine: &Engine, id: CoflowId, caller: &Caller) -> Infallible {
    let _announced = engine.request(request(id, caller, Call::Announce));
    loop {
        engine.request(request(id, caller, Call::Hold)).await;
        sleep(REVIEW).await;
    }
}

/// The coflow counts as being read until this is dropped, and then until the client has emptied
/// its socket, made another call or left, or the coflow has no lease to hold.
pub struct Hold {
    _writing: watch::Sender<()>,
}

/// The task behind a [`Hold`], which its connection ends by dropping this.
pub struct Renewal {
    task: JoinHandle<()>,
    /// Only its closing shows that a TCP client, and not just its kernel, has the bytes. One that is
    /// not told to close may hold the lease while it idles, which only the default lease can afford.
    pub wants_close: bool,
}

impl Hold {
    pub fn start(app: &App, id: CoflowId, caller: &Caller, connection: &Connection) -> Self {
        let engine = app.engine.clone();
        let request = request(id, caller, Call::Hold);
        let (writing, mut written) = watch::channel(());
        let is_written = {
            let written = written.clone();
            move || written.has_changed().is_err()
        };
        let renew = async move {
            loop {
                // Until the read has been served, this host may have yet to get its share.
                let was_written = is_written();
                match timeout(REVIEW, engine.request(request.clone())).await {
                    Ok(Response::NothingToHold) if was_written => return,
                    Ok(_) => sleep(PAUSE).await,
                    Err(_) => {}
                }
            }
        };
        let (socket, is_tcp) = (connection.socket(), connection.is_tcp());
        let taken = async move {
            let _ = written.changed().await;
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
            task,
            wants_close: is_tcp,
        });
        Self { _writing: writing }
    }
}

impl Renewal {
    pub async fn ended(mut self) {
        let _ = (&mut self.task).await;
    }
}

impl Drop for Renewal {
    fn drop(&mut self) {
        self.task.abort();
    }
}
