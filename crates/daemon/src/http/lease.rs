//! Keeps a coflow's lease alive while a call's body is parsed, and until a reader has taken its bytes.

use std::convert::Infallible;
use std::time::Duration;

use tagflow_api::{Code, CoflowId};
use tagflow_protocol::request::{Call, Caller, Request, Response};
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::sleep;

use super::connections::Connection;
use super::stream::drained;
use super::threads::rationed;
use super::upload::Upload;
use super::{App, Refusal};
use crate::Engine;

/// Most reads end sooner than this, and cost the engine nothing. It is a fifth of the least lease.
const FIRST_PAUSE: Duration = Duration::from_millis(20);
/// A hold that the engine cannot take is asked for again.
const PAUSE: Duration = Duration::from_millis(20);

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

/// The same for a read, which counts for an operator too.
pub fn announce_read(app: &App, id: CoflowId, caller: &Caller, body: &Upload) -> impl Send + use<> {
    (body.may_wait()).then(|| app.engine.request(request(id, caller, Call::Hold)))
}

/// Holds the lease while this is awaited. Returns once there is nothing to hold.
pub async fn hold(engine: &Engine, id: CoflowId, caller: &Caller) {
    while let Response::Error(_) = engine.request(request(id, caller, Call::Hold)).await {
        sleep(PAUSE).await;
    }
}

pub async fn hold_for_good(engine: &Engine, id: CoflowId, caller: &Caller) -> Infallible {
    hold(engine, id, caller).await;
    std::future::pending().await
}

/// Has a call that no steward hears of count for the lease, as a read does.
pub async fn renewing(
    app: &App,
    id: CoflowId,
    caller: &Caller,
    call: impl Future<Output = Result<(), Refusal>>,
) -> Result<(), Refusal> {
    let held = async {
        sleep(FIRST_PAUSE).await;
        hold_for_good(&app.engine, id, caller).await
    };
    tokio::select! {
        outcome = call => outcome?,
        never = held => match never {},
    }
    match app.call(id, caller, Call::ReadOn).await {
        Err(refusal) if matches!(refusal.0.code, Code::Unavailable | Code::Overloaded) => {
            Err(refusal)
        }
        _ => Ok(()),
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
        let (engine, caller) = (app.engine.clone(), caller.clone());
        let (writing, mut written) = watch::channel(());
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
                () = hold(&engine, id, &caller) => {}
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
