//! The sentinel's life: it serves daemons, and ends when none has come for a while.

use std::io::{self, BufReader};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{fs, thread};

use tagflow_protocol::{Nanos, SECOND};

use super::disks::{self, Disks};
use super::{Reading, Request, Welcome, check_peer, receive, record_of, send};
use crate::source::mounts::Changes;
use crate::{clock, priority, random};

const TICK: Duration = Duration::from_secs(1);
const FIRST_LINGER: Nanos = 120 * SECOND;

struct Sentinel {
    record: PathBuf,
    disks: Mutex<Disks>,
    stay: Mutex<Stay>,
}

struct Stay {
    daemons: usize,
    /// If there is no daemon.
    until: Nanos,
    reading: Option<Reading>,
}

/// Serves the daemons whose API is at `socket`. One that `is_supervised` replaces any that a daemon has started.
pub fn run(socket: &Path, is_supervised: bool) -> io::Result<()> {
    // What a daemon's parent has left open, such as a lock or a pipe, must close with the daemon.
    // SAFETY: nothing in this process uses any of those.
    unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, 0) };
    let (record, changes) = (record_of(socket), Changes::new()?);
    std::env::set_current_dir("/")?;
    let name = format!("tagflow-{:016x}", random::random());
    let listener = UnixListener::bind_addr(&SocketAddr::from_abstract_name(&name)?)?;
    let sentinel = Arc::new(Sentinel {
        record,
        disks: Mutex::new(Disks::new()?),
        stay: Mutex::new(Stay {
            daemons: 0,
            until: clock::now() + FIRST_LINGER,
            reading: None,
        }),
    });
    let serving = sentinel.clone();
    thread::Builder::new().spawn(move || serving.accept(&listener))?;
    let following = sentinel.clone();
    thread::Builder::new().spawn(move || following.follow(&changes))?;
    let mut has_announced = false;
    loop {
        let (is_alone, until) = {
            let stay = sentinel.stay.lock().unwrap();
            (stay.daemons == 0, stay.until)
        };
        match fs::read_to_string(&sentinel.record) {
            _ if is_alone && clock::now() >= until => return Ok(()),
            Ok(found) if found == name => {}
            Ok(_) if has_announced && !is_supervised => return Ok(()),
            Err(error) if has_announced && is_alone && error.kind() == io::ErrorKind::NotFound => {
                return Ok(());
            }
            _ if has_announced => drop(announce(&sentinel.record, &name)),
            _ => announce(&sentinel.record, &name)?,
        }
        has_announced = true;
        thread::sleep(TICK);
    }
}

fn announce(record: &Path, name: &str) -> io::Result<()> {
    let draft = record.with_added_extension(name);
    let written = fs::write(&draft, name).and_then(|()| fs::rename(&draft, record));
    written.inspect_err(|_| drop(fs::remove_file(&draft)))
}

impl Sentinel {
    fn follow(&self, changes: &Changes) {
        // A disk that has been unmounted stays in use until this thread has let go of it.
        let _ = priority::schedule(Some(1), false);
        loop {
            changes.wait(TICK.try_into().ok());
            self.disks.lock().unwrap().refresh();
        }
    }

    fn accept(self: Arc<Self>, listener: &UnixListener) {
        for stream in listener.incoming() {
            match stream {
                Ok(stream) if check_peer(&stream).is_ok() => {
                    let this = self.clone();
                    let _ = thread::Builder::new().spawn(move || this.serve(&stream));
                }
                Ok(_) => {}
                Err(_) => thread::sleep(Duration::from_millis(100)),
            }
        }
    }

    fn serve(&self, stream: &UnixStream) -> io::Result<()> {
        let mut lines = BufReader::new(stream);
        let terms = match receive(&mut lines)? {
            Request::Vouch(question) => return send(stream, &disks::vouch(&self.disks, &question)),
            Request::Attach(terms) if terms.record == self.record => terms,
            Request::Attach(_) | Request::Date(_) => return Ok(()),
        };
        self.disks.lock().unwrap().set_roots(terms.roots);
        let mut stay = self.stay.lock().unwrap();
        stay.daemons += 1;
        let (now, reading) = (clock::to_machine(clock::now() as i64), stay.reading);
        drop(stay);
        let _ = send(stream, &Welcome { now, reading });
        while let Ok(Request::Date(reading)) = receive(&mut lines) {
            self.stay.lock().unwrap().reading = Some(reading);
        }
        let mut stay = self.stay.lock().unwrap();
        stay.daemons -= 1;
        stay.until = clock::now().saturating_add(terms.linger);
        Ok(())
    }
}
