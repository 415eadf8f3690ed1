//! A process beside the daemon, which has a descriptor on each disk of the roots and outlasts the daemon's restarts.
//!
//! A `syncfs` through a descriptor hears of every failed writeback since it was opened, whoever else has been told.
//! The two talk in lines of JSON, on an abstract socket whose random name is in a file beside the API's socket.
//! Times there are on the machine's monotonic clock, so a slow message moves none.

mod disks;
mod link;
mod process;

use std::io::{self, BufRead, Write};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};

use rustix::net::sockopt::socket_peercred;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tagflow_protocol::Nanos;

pub(super) use self::link::ask;
pub use self::link::{attach, earlier_date, note_date};
pub use self::process::run;
use crate::user_ids;

#[derive(Serialize, Deserialize)]
enum Request {
    /// A daemon keeps this connection for as long as it runs. The answer is a [`Welcome`].
    Attach(Terms),
    /// On that connection, with no answer.
    Date(Reading),
    /// The answer is a [`Finding`].
    Vouch(Question),
}

#[derive(Clone, Serialize, Deserialize)]
struct Terms {
    /// A copy of that file leads another host's daemon here.
    record: PathBuf,
    roots: Vec<PathBuf>,
    /// For how long to stay once the daemon has gone.
    linger: Nanos,
}

#[derive(Serialize, Deserialize)]
struct Welcome {
    now: i64,
    reading: Option<Reading>,
}

/// A daemon's steady clock. With it, the next daemon knows the age of a call though every host has restarted.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Reading {
    era: u32,
    ms: u32,
    at: i64,
}

#[derive(Serialize, Deserialize)]
struct Question {
    path: PathBuf,
    /// The device and inode that the daemon has found there.
    file: (u64, u64),
    /// It has no writeback, so only its path is in question.
    is_in_memory: bool,
    /// It was opened in time and nothing was unmounted, so only new mounts on its path are in question.
    #[serde(default)]
    is_prompt: bool,
    /// The end of the call's first second, and the time since which the file's own descriptor has heard no failure.
    excused_until: i64,
    watched_since: i64,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Finding {
    Sound,
    /// The path is not known to have led to this file's mount ever since the call.
    Moved,
    Unwatched,
    Failed,
}

fn record_of(socket: &Path) -> PathBuf {
    let record = socket.with_added_extension("mounts");
    std::path::absolute(&record).unwrap_or(record)
}

/// Anybody can bind an abstract socket, or connect to one.
fn check_peer(stream: &UnixStream) -> io::Result<()> {
    match user_ids::is_operator(socket_peercred(stream)?.uid.as_raw()) {
        true => Ok(()),
        false => Err(io::ErrorKind::PermissionDenied.into()),
    }
}

fn send(mut stream: &UnixStream, message: &impl Serialize) -> io::Result<()> {
    let mut line = serde_json::to_vec(message)?;
    line.push(b'\n');
    stream.write_all(&line)
}

fn receive<T: DeserializeOwned>(mut lines: impl BufRead) -> io::Result<T> {
    let mut line = String::new();
    lines.read_line(&mut line)?;
    Ok(serde_json::from_str(&line)?)
}
