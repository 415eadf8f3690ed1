//! Calls to a running process over a Unix socket: one JSON request and one reply a connection.

use std::io::{self, BufReader, Read, Write};
use std::net::Shutdown;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::model::Faults;
use crate::relay::{Relay, Status};

const MAX_MESSAGE_BYTES: u64 = 16 << 20;

/// Callers are served in turn, so one that stalls is cut off.
const CALLER_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
enum Request {
    Status,
    SetFaults(Faults),
}

/// The faults and counters of the relay at `socket`.
pub fn status(socket: &Path) -> io::Result<Status> {
    call(socket, &Request::Status)
}

/// Replaces the faults of the relay at `socket`. They hold once this returns.
pub fn set_faults(socket: &Path, faults: Faults) -> io::Result<()> {
    call::<Status>(socket, &Request::SetFaults(faults)).map(drop)
}

/// Answers [`status`] and [`set_faults`] until the listener fails.
pub fn serve_relay(listener: &UnixListener, relay: &Relay) -> io::Error {
    serve(listener, |request| {
        if let Request::SetFaults(faults) = request {
            relay.set_faults(faults)?;
        }
        Ok(relay.status())
    })
}

/// Makes one call to a process that runs [`serve`].
pub fn call<R: DeserializeOwned>(socket: &Path, request: &impl Serialize) -> io::Result<R> {
    let stream = UnixStream::connect(socket)?;
    write(&stream, request)?;
    read::<Result<R, String>>(&stream)?.map_err(io::Error::other)
}

/// Answers calls until the listener fails.
pub fn serve<Q: DeserializeOwned, R: Serialize>(
    listener: &UnixListener,
    mut answer: impl FnMut(Q) -> Result<R, String>,
) -> io::Error {
    loop {
        let stream = match listener.accept() {
            Ok((stream, _)) => stream,
            Err(error) => return error,
        };
        let request = stream
            .set_read_timeout(Some(CALLER_TIMEOUT))
            .and_then(|()| stream.set_write_timeout(Some(CALLER_TIMEOUT)))
            .and_then(|()| read(&stream));
        let reply = request.map_err(|error| error.to_string());
        // A caller that has gone needs no reply.
        let _ = write(&stream, &reply.and_then(&mut answer));
    }
}

fn write(mut stream: &UnixStream, message: &impl Serialize) -> io::Result<()> {
    stream.write_all(&serde_json::to_vec(message)?)?;
    stream.shutdown(Shutdown::Write)
}

fn read<T: DeserializeOwned>(stream: &UnixStream) -> io::Result<T> {
    let reader = BufReader::new(stream.take(MAX_MESSAGE_BYTES));
    Ok(serde_json::from_reader(reader)?)
}
